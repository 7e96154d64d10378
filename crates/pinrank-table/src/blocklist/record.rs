//! A barred ID with its version and reason, and the two orders in which such records are stored.

use std::cmp::Ordering;
use std::ops::{Range, RangeInclusive};
use std::sync::Arc;

use pinrank_core::RowId;
use serde::{Deserialize, Serialize};

/// One bar. Records are ordered as they are listed: by version, newest first, then by reason and ID.
/// An ID keeps its record until its bar is lifted, so pages from different versions neither repeat
/// nor miss an ID that stays barred.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlocklistRecord {
    /// The barred ID.
    pub id: RowId,
    /// The first version that bars it.
    pub version: u64,
    /// The caller's text.
    pub reason: Arc<str>,
}

impl BlocklistRecord {
    /// Returns the range of the records that have one of `versions`. No bar has version 0.
    pub fn select_versions(versions: RangeInclusive<u64>) -> Range<Self> {
        let create_first = |version| Self { id: RowId::MIN, version, reason: Arc::default() };
        create_first(*versions.end())..create_first(versions.start().saturating_sub(1))
    }

    /// Returns the size of the ID's allocation and of the reason, which records may share.
    pub(super) fn count_heap_bytes(&self) -> usize {
        self.id.count_heap_bytes() + self.reason.len()
    }

    /// Returns the range of all records.
    pub fn select_all() -> Range<Self> {
        Self::select_versions(1..=u64::MAX)
    }
}

impl Ord for BlocklistRecord {
    fn cmp(&self, other: &Self) -> Ordering {
        (other.version.cmp(&self.version))
            .then_with(|| (&*self.reason, &self.id).cmp(&(&*other.reason, &other.id)))
    }
}

impl PartialOrd for BlocklistRecord {
    fn partial_cmp(&self, other: &Self) -> Option<Ordering> {
        Some(self.cmp(other))
    }
}

/// Every record is stored once in each order.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub(crate) enum RecordOrder {
    /// For lookups. The key is the ID.
    Id,
    /// For listings. The key is the whole record.
    Version,
}

impl RecordOrder {
    pub const ALL: [Self; 2] = [Self::Id, Self::Version];

    /// Returns the fields of `record` that are its key. Keys compare as records do.
    pub fn extract_key(self, record: &BlocklistRecord) -> BlocklistRecord {
        match self {
            Self::Id => BlocklistRecord { id: record.id.clone(), ..BlocklistRecord::default() },
            Self::Version => record.clone(),
        }
    }

    pub fn compare_keys(self, left: &BlocklistRecord, right: &BlocklistRecord) -> Ordering {
        match self {
            Self::Id => left.id.cmp(&right.id),
            Self::Version => left.cmp(right),
        }
    }

    /// Sorts `records`, and keeps those that occur an odd number of times. This combines files: a
    /// lifting stores the record a second time. It takes linear time for a few sorted runs.
    pub fn combine_records(self, mut records: Vec<BlocklistRecord>) -> Vec<BlocklistRecord> {
        let compare =
            |left: &_, right: &_| self.compare_keys(left, right).then_with(|| left.cmp(right));
        // The sort allocates a buffer even for sorted records.
        if !records.is_sorted_by(|left, right| compare(left, right).is_le()) {
            records.sort_by(compare);
        }
        let mut kept_count = 0;
        for index in 0..records.len() {
            if kept_count > 0 && records[kept_count - 1] == records[index] {
                kept_count -= 1;
            } else {
                records.swap(kept_count, index);
                kept_count += 1;
            }
        }
        records.truncate(kept_count);
        records
    }

    /// Splits sorted `records` into chunks of `length`, extended so that no key is in two chunks.
    pub fn split_records(
        self,
        mut records: &[BlocklistRecord],
        length: usize,
    ) -> impl Iterator<Item = &[BlocklistRecord]> {
        std::iter::from_fn(move || {
            let last = &records[length.min(records.len()).checked_sub(1)?];
            let end = records.partition_point(|record| self.compare_keys(record, last).is_le());
            records.split_off(..end)
        })
    }
}
