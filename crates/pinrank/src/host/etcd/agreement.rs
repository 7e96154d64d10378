//! Checks that the disks of stopped members belong to one history. Every function is pure.
//!
//! Log positions can be compared only within one cluster, and say nothing about the database that
//! a member serves and copies. journal/etcd-disk-agreement.md has the alternatives.

use std::collections::BTreeMap;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::decision::{Blocker, PeerUrl, QuorumState, Report};

/// The revisions that a database can answer, including both ends.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub struct RevisionRange {
    pub first: u64,
    pub last: u64,
}

/// The record that holds the catalog's random ID. It distinguishes clusters that were bootstrapped
/// without a random token, which share etcd's cluster ID if they had the same hosts.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CatalogId {
    /// The revision that created the key.
    pub revision: u64,
    /// Covers the value's format version, which `upgrade finalize` changes. Hosts of 0.2.0 compare it.
    pub hash: u64,
    /// Omits the format version. Hosts of 0.2.0 report none.
    pub unversioned_hash: Option<u64>,
}

impl PartialEq for CatalogId {
    fn eq(&self, other: &Self) -> bool {
        self.revision == other.revision
            && match (self.unversioned_hash, other.unversioned_hash) {
                (Some(hash), Some(other_hash)) => hash == other_hash,
                _ => self.hash == other.hash,
            }
    }
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct DatabaseSummary {
    pub range: RevisionRange,
    pub catalog_id: Option<CatalogId>,
    /// A digest of the overlap with each other database that the host has seen a report of.
    pub digests: Vec<(RevisionRange, u64)>,
    /// Whether any record is damaged, judging by this database alone.
    #[serde(default)]
    pub has_damaged_record: bool,
}

impl RevisionRange {
    pub fn intersect(self, other: Self) -> Option<Self> {
        let (first, last) = (self.first.max(other.first), self.last.min(other.last));
        (first <= last).then_some(Self { first, last })
    }
}

impl DatabaseSummary {
    /// Returns `None` until both hosts have published a digest of their overlap.
    fn agrees_with(&self, other: &Self) -> Option<bool> {
        let revision = self.range.last.min(other.range.last);
        let get_id = |database: &Self| database.catalog_id.filter(|id| id.revision <= revision);
        let has_same_id = get_id(self) == get_id(other);
        let Some(overlap) = self.range.intersect(other.range) else { return Some(has_same_id) };
        let find_digest = |database: &Self| {
            database.digests.iter().find(|(range, _)| *range == overlap).map(|(_, digest)| *digest)
        };
        Some(has_same_id && find_digest(self)? == find_digest(other)?)
    }
}

/// Succeeds if all disks have one cluster ID, and every two databases agree where they overlap.
pub fn check_disk_agreement(reports: &BTreeMap<PeerUrl, Report>) -> Result<(), Blocker> {
    let cluster_ids =
        reports.iter().filter_map(|(url, report)| Some((url, get_cluster_id(report)?)));
    if !cluster_ids.clone().map(|(_, id)| id).all_equal() {
        return Err(Blocker::DifferentClusters(
            cluster_ids.map(|(url, id)| (url.clone(), id)).collect(),
        ));
    }
    let databases =
        reports.iter().filter_map(|(url, report)| Some((url, report.database.as_ref()?)));
    let mut differing_pairs = Vec::new();
    for [(url, database), (other_url, other_database)] in databases.array_combinations() {
        if !database.agrees_with(other_database).ok_or(Blocker::MissingDigests)? {
            differing_pairs.push((url.clone(), other_url.clone()));
        }
    }
    if differing_pairs.is_empty() {
        Ok(())
    } else {
        Err(Blocker::DifferentDatabases(differing_pairs))
    }
}

/// Returns whether the database of `url` has a damaged record, and differs from one that has none.
/// It then counts as a lost disk.
pub fn is_proven_damaged(url: &str, reports: &BTreeMap<PeerUrl, Report>) -> bool {
    let Err(Blocker::DifferentDatabases(pairs)) = check_disk_agreement(reports) else {
        return false;
    };
    let is_damaged = |url: &str| {
        reports[url].database.as_ref().is_some_and(|database| database.has_damaged_record)
    };
    is_damaged(url)
        && pairs.iter().any(|(first, second)| {
            (first == url || second == url) && is_damaged(first) != is_damaged(second)
        })
}

/// Succeeds if the disk of `report` may be an earlier state of the running cluster.
pub fn check_quorum_agreement(report: &Report, quorum: QuorumState) -> Result<(), Blocker> {
    let is_foreign = get_cluster_id(report).is_some_and(|id| id != quorum.cluster_id);
    let is_ahead =
        report.database.as_ref().is_some_and(|database| database.range.last > quorum.revision);
    if is_foreign || is_ahead { Err(Blocker::DifferentFromQuorum) } else { Ok(()) }
}

/// A disk that an interrupted bootstrap left belongs to no cluster.
fn get_cluster_id(report: &Report) -> Option<u64> {
    report.log.as_ref().filter(|_| !report.is_blank())?.cluster_id
}
