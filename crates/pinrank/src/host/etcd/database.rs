//! Computes digests of the database of a stopped member, which [`super::agreement`] compares.
//!
//! etcd stores one record for each change of a key. Members differ in the last revision that they
//! have applied and in the last that they have compacted, so a digest covers a [`RevisionRange`].

use std::collections::{BTreeSet, HashMap};
use std::fs::File;
use std::io::{self, ErrorKind};
use std::path::Path;

use pinrank_catalog::{decode_stored_value, has_checksum_mismatch};
use prost::Message;

use super::agreement::{CatalogId, DatabaseSummary, RevisionRange};
use super::bolt::BoltFile;
use super::describe_damage;

/// The first node writes this key, and an upgrade changes only its stored form.
const CATALOG_ID_KEY: &str = "cluster/id";
const COMPACTION_KEYS: [&[u8]; 2] = [b"scheduledCompactRev", b"finishedCompactRev"];
/// The key of a record is its revision, `_` and its index in the transaction. That of a deletion
/// has one more byte.
const RECORD_KEY_BYTES: usize = 17;

#[derive(Message)]
struct Record {
    #[prost(bytes, tag = "1")]
    key: Vec<u8>,
    #[prost(uint64, tag = "2")]
    create_revision: u64,
    #[prost(bytes, tag = "5")]
    value: Vec<u8>,
}

/// Wrapping sums of the hashes of records, up to and including `revision`.
#[derive(Clone, Copy, Default)]
struct Sums {
    revision: u64,
    /// Covers the newest record of each key that exists.
    live_records: u64,
    all_records: u64,
}

#[derive(Default)]
pub struct Database {
    compacted_revision: u64,
    /// One element for each record, in the order of their revisions.
    sums: Vec<Sums>,
    catalog_id: Option<CatalogId>,
    /// The keys whose newest record is damaged, judging by this database alone.
    pub damaged_keys: BTreeSet<Vec<u8>>,
    /// Unlike `damaged_keys`, this covers superseded records too.
    has_damaged_record: bool,
}

impl Database {
    /// Reads the database that etcd would open. Only an error of the kind `InvalidData` proves
    /// that it is damaged.
    pub fn read(member_directory: &Path, snapshot_index: u64) -> io::Result<Self> {
        // etcd renames a database that it has received only after it has logged the snapshot.
        for name in [format!("{snapshot_index:016x}.snap.db"), "db".to_owned()] {
            let path = member_directory.join("snap").join(name);
            let file = match File::open(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => continue,
                file => file?,
            };
            let database = BoltFile::open(file).and_then(|file| Self::scan_file(&file));
            let add_path = |error: io::Error| {
                io::Error::new(error.kind(), format!("{}: {error}", path.display()))
            };
            return database.map_err(add_path);
        }
        // etcd builds it from the log, or fails if that has been truncated.
        Ok(Self::default())
    }

    fn scan_file(file: &BoltFile) -> io::Result<Self> {
        let mut database = Self::default();
        file.scan_bucket("meta", &mut |key, value| {
            if COMPACTION_KEYS.contains(&key) {
                database.compacted_revision =
                    database.compacted_revision.max(parse_revision(value)?);
            }
            Ok(())
        })?;
        let (mut sums, mut hashes_by_key) = (Sums::default(), HashMap::new());
        file.scan_bucket("key", &mut |record_key, value| {
            let (revision, hash) = (parse_revision(record_key)?, compute_hash(record_key, value));
            let Record { key, create_revision, value } = Record::decode(value)?;
            if key == CATALOG_ID_KEY.as_bytes() {
                let id = decode_stored_value(CATALOG_ID_KEY, &value).unwrap_or(&value);
                database.catalog_id = Some(CatalogId {
                    revision: create_revision,
                    hash: compute_hash(&key, id),
                    unversioned_hash: id.get(1..).map(|id| compute_hash(&key, id)),
                });
            }
            let is_deletion = record_key.len() > RECORD_KEY_BYTES;
            // A deletion has no checksum, but only a compaction removes the record that precedes it.
            let is_damaged = match is_deletion {
                true => revision > database.compacted_revision && !hashes_by_key.contains_key(&key),
                false => has_checksum_mismatch(&String::from_utf8_lossy(&key), &value),
            };
            if is_damaged {
                database.has_damaged_record = true;
                database.damaged_keys.insert(key.clone());
            } else {
                database.damaged_keys.remove(&key);
            }
            let live_hash = if is_deletion { 0 } else { hash };
            let replaced_hash = hashes_by_key.insert(key, live_hash).unwrap_or(0);
            sums = Sums {
                revision,
                live_records: sums.live_records.wrapping_add(live_hash).wrapping_sub(replaced_hash),
                all_records: sums.all_records.wrapping_add(hash),
            };
            database.sums.push(sums);
            Ok(())
        })?;
        Ok(database)
    }

    /// Returns a summary that has a digest for comparison with each of `other_ranges`.
    pub fn summarize(&self, other_ranges: impl Iterator<Item = RevisionRange>) -> DatabaseSummary {
        let first = self.compacted_revision;
        let last = self.sums.last().map_or(0, |sums| sums.revision).max(first);
        let range = RevisionRange { first, last };
        let overlaps = other_ranges.filter_map(|other_range| range.intersect(other_range));
        let digests = overlaps.map(|overlap| (overlap, self.compute_digest(overlap))).collect();
        let Self { catalog_id, has_damaged_record, .. } = *self;
        DatabaseSummary { range, catalog_id, digests, has_damaged_record }
    }

    /// Covers the keys at `range.first` and every later change up to `range.last`. A compaction up
    /// to `range.first` does not change it, even an unfinished one.
    fn compute_digest(&self, range: RevisionRange) -> u64 {
        let [first, last] = [range.first, range.last].map(|revision| {
            let record_count = self.sums.partition_point(|sums| sums.revision <= revision);
            self.sums[..record_count].last().copied().unwrap_or_default()
        });
        first.live_records.wrapping_add(last.all_records.wrapping_sub(first.all_records))
    }
}

fn compute_hash(key: &[u8], value: &[u8]) -> u64 {
    let digest = blake3::Hasher::new().update(key).update(value).finalize();
    u64::from_le_bytes(*digest.as_bytes().first_chunk().expect("a digest has 32 bytes"))
}

fn parse_revision(bytes: &[u8]) -> io::Result<u64> {
    let revision = bytes.first_chunk().filter(|_| bytes.len() >= RECORD_KEY_BYTES);
    let describe_error = || describe_damage(format!("{} is not a revision", hex::encode(bytes)));
    revision.map(|bytes| u64::from_be_bytes(*bytes)).ok_or_else(describe_error)
}
