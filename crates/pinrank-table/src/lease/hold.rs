//! The index of leases and tags by version, and the condition that a version is protected.

use std::fmt;
use std::time::SystemTime;

use pinrank_catalog::{Compare, KeyRange, Operation, RangeQuery, Transaction};
use pinrank_core::{Error, LeaseId, Result, SnapshotId, TableId, TokenId};
use serde::{Deserialize, Serialize};

use super::owner::LeaseOwner;
use super::range::{compare_starts_before, decode_first_version};
use crate::Tables;
use crate::keys::TableKeys;
use crate::log::{TableLog, TableState};

/// Protects exactly one version.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Hold {
    pub snapshot: SnapshotId,
    pub holder: Holder,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Holder {
    /// A lease without a token. Release 0.1.0 wrote these for reads.
    Lease(LeaseTerms),
    Tag(String),
    /// An explicit lease of release 0.1.0, with the token that requested it.
    OwnedLease(LeaseTerms, TokenId),
    TokenLease(LeaseTerms, LeaseOwner),
    /// With the expiry of its token, which follows the wall clock.
    ExpiringTokenLease(LeaseTerms, LeaseOwner, SystemTime),
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseTerms {
    pub id: LeaseId,
    pub ttl_seconds: u64,
    pub granted_at_ms: u64,
}

impl Hold {
    /// Returns `None` for a tag.
    pub fn get_terms(&self) -> Option<LeaseTerms> {
        match self.holder {
            Holder::Lease(terms)
            | Holder::OwnedLease(terms, _)
            | Holder::TokenLease(terms, _)
            | Holder::ExpiringTokenLease(terms, ..) => Some(terms),
            Holder::Tag(_) => None,
        }
    }

    pub fn format_key(&self) -> String {
        let prefix = TableKeys(self.snapshot.table_id).version_hold_prefix(self.snapshot.version);
        match &self.holder {
            Holder::Lease(terms)
            | Holder::OwnedLease(terms, _)
            | Holder::TokenLease(terms, _)
            | Holder::ExpiringTokenLease(terms, ..) => {
                format!("{prefix}lease/{}", terms.id)
            }
            Holder::Tag(tag) => format!("{prefix}tag/{tag}"),
        }
    }
}

impl fmt::Display for Hold {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let version = self.snapshot.version;
        match &self.holder {
            Holder::Lease(terms)
            | Holder::OwnedLease(terms, _)
            | Holder::TokenLease(terms, _)
            | Holder::ExpiringTokenLease(terms, ..) => {
                write!(formatter, "lease {} holds version {version}", terms.id)
            }
            Holder::Tag(tag) => write!(formatter, "tag '{tag}' holds version {version}"),
        }
    }
}

impl Tables {
    /// Returns a condition that holds only if no file of `version` has been collected, or
    /// `SNAPSHOT_EXPIRED`, or `NOT_FOUND` after a drop. The condition can also fail because another
    /// protection took over, so create a new one for each attempt.
    pub async fn create_version_guard(&self, table_id: TableId, version: u64) -> Result<Compare> {
        self.open_log(table_id).create_version_guard(version).await
    }

    /// Lists the distinct versions of a table that leases or tags hold, in ascending order.
    pub async fn list_held_snapshots(&self, table_id: TableId) -> Result<Vec<SnapshotId>> {
        let entries = self.catalog().list(&TableKeys(table_id).hold_prefix()).await?.entries;
        let ids = entries.iter().map(|entry| Ok(entry.decode::<Hold>()?.snapshot));
        let mut ids: Vec<_> = ids.collect::<Result<_>>()?;
        ids.dedup();
        Ok(ids)
    }
}

impl TableLog {
    /// See [`Tables::create_version_guard`].
    pub async fn create_version_guard(&self, version: u64) -> Result<Compare> {
        let reads = [
            Operation::Get(self.create_hold_query(version)),
            Operation::get(self.keys.state_key()),
            Operation::get_prefix(self.keys.range_lease_prefix()),
        ];
        let result = self.catalog.transact(Transaction::new([], reads)).await?;
        // A comparison of the whole range would take time for each of the version's holds.
        if let Some(entry) = result.get_entry(0) {
            return Ok(Compare::present(&entry.key));
        }
        let entry = result.get_entry(1).ok_or_else(|| self.create_dropped_error())?;
        match entry.decode::<TableState>()?.floor {
            TableState::DROPPED_FLOOR => return Err(self.create_dropped_error()),
            floor if floor <= version => {
                return Ok(Compare::mod_revision(&entry.key, entry.mod_revision));
            }
            _ => {}
        }
        for entry in &result.reads[2].entries {
            if decode_first_version(entry)? <= version {
                return Ok(compare_starts_before(&entry.key, version + 1));
            }
        }
        Err(Error::snapshot_expired(format!(
            "version {version} of table {} is no longer retained",
            self.table_id()
        )))
    }

    /// Returns whether a lease or a tag holds `version`.
    pub(super) async fn is_held(&self, version: u64) -> Result<bool> {
        Ok(!self.catalog.read_range(self.create_hold_query(version)).await?.entries.is_empty())
    }

    fn create_hold_query(&self, version: u64) -> RangeQuery {
        let range = KeyRange::prefix(self.keys.version_hold_prefix(version));
        RangeQuery::new(range).with_limit(1).with_keys_only()
    }
}
