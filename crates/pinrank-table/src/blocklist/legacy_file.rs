//! The bar file of format version 1, which holds all older bars of a table and is read whole.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use foldhash::HashMap;
use pinrank_core::{Error, Result, RowIds, positional_ids};
use serde::{Deserialize, Serialize};

use super::BlocklistRecord;

/// A magic number, then format version 1 as a little-endian `u32`. Postcard follows.
const HEADER: &[u8] = b"PRBR\x01\0\0\0";

#[derive(Default, Serialize, Deserialize)]
pub(super) struct LegacyFile {
    /// The distinct versions and reasons.
    entries: Vec<(u64, Arc<str>)>,
    /// Ascending and unique.
    #[serde(with = "positional_ids")]
    ids: RowIds,
    /// For each ID, an index into `entries`.
    entry_indexes: Vec<u32>,
    /// The indexes of `ids` in the order of their records. The first listing builds it.
    #[serde(skip)]
    listing_order: OnceLock<Vec<u32>>,
}

impl LegacyFile {
    pub fn encode(mut records: Vec<BlocklistRecord>) -> Result<Bytes> {
        records.sort_unstable_by(|left, right| left.id.cmp(&right.id));
        let (mut file, mut indexes) = (Self::default(), HashMap::default());
        file.ids = records.iter().map(|record| &record.id).collect();
        for BlocklistRecord { version, reason, .. } in records {
            let index = *indexes.entry((version, reason)).or_insert_with_key(|entry| {
                file.entries.push(entry.clone());
                file.entries.len() as u32 - 1
            });

            file.entry_indexes.push(index);
        }
        postcard::to_extend(&file, HEADER.to_vec()).map(Bytes::from).map_err(Error::internal)
    }

    pub fn decode(bytes: &[u8]) -> Result<Self> {
        let Some(body) = bytes.strip_prefix(HEADER) else {
            return Err(Error::data_corrupted("the header is not that of format version 1"));
        };
        let file: Self = postcard::from_bytes(body).map_err(Error::data_corrupted)?;
        let is_consistent = file.ids.is_ascending()
            && file.ids.len() == file.entry_indexes.len()
            && file.entry_indexes.iter().all(|&index| (index as usize) < file.entries.len());
        if !is_consistent {
            return Err(Error::data_corrupted("the IDs do not match their bars"));
        }
        Ok(file)
    }

    pub fn memory_bytes(&self) -> usize {
        let count_bytes = |entry: &(u64, Arc<str>)| 2 * size_of_val(entry) + entry.1.len();
        self.ids.len() * (8 + 4 + 4) + self.entries.iter().map(count_bytes).sum::<usize>()
    }

    pub fn count_ids(&self) -> usize {
        self.ids.len()
    }

    pub fn find_records(&self, sorted_ids: &RowIds) -> impl Iterator<Item = BlocklistRecord> {
        self.ids.intersect(sorted_ids).into_iter().map(|(index, _)| self.get_record(index))
    }

    pub fn iter_records(&self) -> impl Iterator<Item = BlocklistRecord> {
        (0..self.ids.len()).map(|index| self.get_record(index))
    }

    /// Yields the records from `start` on, ascending. It blocks.
    pub fn iter_records_from(
        &self,
        start: &BlocklistRecord,
    ) -> impl Iterator<Item = BlocklistRecord> + use<'_> {
        let get_record = |&index: &u32| self.get_record(index as usize);
        let order = self.listing_order.get_or_init(|| {
            let mut order = Vec::from_iter(0..self.ids.len() as u32);
            order.sort_by_cached_key(get_record);
            order
        });
        order[order.partition_point(|index| get_record(index) < *start)..].iter().map(get_record)
    }

    fn get_record(&self, index: usize) -> BlocklistRecord {
        let (version, reason) = self.entries[self.entry_indexes[index] as usize].clone();
        BlocklistRecord { id: self.ids.get_id(index).to_id(), version, reason }
    }
}
