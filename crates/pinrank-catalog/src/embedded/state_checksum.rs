//! The checksum of everything that the catalog file holds.
//!
//! SQLite has no checksums in its file, and applies a write-ahead log to whichever file has the
//! matching name. Only a checksum of the whole state detects a missing or an outdated row.

use std::collections::HashMap;

use crate::local::{Change, DurableState};
use crate::{CatalogLeaseId, Event, KeyValue, Revision};

#[derive(PartialEq, Eq, Hash)]
enum RowKey {
    Entry(String),
    Lease(i64),
}

/// Follows the committed changes, and never rereads a row, which the disk may have damaged.
#[derive(Default)]
pub(super) struct StateChecksum {
    row_hashes: HashMap<RowKey, i64>,
    /// The wrapping sum of `row_hashes`.
    row_sum: i64,
    last_lease_id: i64,
}

impl StateChecksum {
    pub(super) fn new(state: &DurableState) -> Self {
        let mut checksum = Self { last_lease_id: state.last_lease_id, ..Self::default() };
        state.entries.iter().for_each(|entry| checksum.insert_entry(entry));
        state.leases.iter().for_each(|&(id, ttl_seconds)| checksum.insert_lease(id, ttl_seconds));
        checksum
    }

    /// Repeating the changes of a failed transaction gives the same result as applying them once.
    pub(super) fn apply_change(&mut self, change: &Change) {
        match change {
            Change::Key(Event::Put(entry)) => self.insert_entry(entry),
            Change::Key(Event::Delete { key, .. }) => self.remove_row(&RowKey::Entry(key.clone())),
            &Change::GrantLease { id, ttl_seconds } => {
                self.last_lease_id = id.0;
                self.insert_lease(id, ttl_seconds);
            }
            Change::RevokeLease(id) => self.remove_row(&RowKey::Lease(id.0)),
            Change::Compact => {}
        }
    }

    /// Returns the value that the file stores together with `revision`.
    pub(super) fn compute_value(&self, revision: Revision) -> i64 {
        self.row_sum.wrapping_add(hash_fields(&[0, revision, self.last_lease_id], &[]))
    }

    fn insert_entry(&mut self, entry: &KeyValue) {
        let KeyValue { key, value, create_revision, mod_revision, lease } = entry;
        let lease_id = lease.map_or(-1, |id| id.0);
        let integers = [1, *create_revision, *mod_revision, lease_id, key.len() as i64];
        let hash = hash_fields(&integers, &[key.as_bytes(), value]);
        self.insert_row(RowKey::Entry(key.clone()), hash);
    }

    fn insert_lease(&mut self, id: CatalogLeaseId, ttl_seconds: u32) {
        self.insert_row(RowKey::Lease(id.0), hash_fields(&[2, id.0, ttl_seconds.into()], &[]));
    }

    fn insert_row(&mut self, key: RowKey, hash: i64) {
        let replaced_hash = self.row_hashes.insert(key, hash).unwrap_or(0);
        self.row_sum = self.row_sum.wrapping_add(hash).wrapping_sub(replaced_hash);
    }

    fn remove_row(&mut self, key: &RowKey) {
        self.row_sum = self.row_sum.wrapping_sub(self.row_hashes.remove(key).unwrap_or(0));
    }
}

/// The first of `integers` identifies the table.
fn hash_fields(integers: &[i64], byte_strings: &[&[u8]]) -> i64 {
    let mut hasher = blake3::Hasher::new();
    for integer in integers {
        hasher.update(&integer.to_le_bytes());
    }
    for bytes in byte_strings {
        hasher.update(bytes);
    }
    i64::from_le_bytes(*hasher.finalize().as_bytes().first_chunk().expect("a digest has 32 bytes"))
}
