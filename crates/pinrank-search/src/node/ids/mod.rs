//! The index from ID to row, over all segments that a search node has loaded. See
//! journal/id-index.md.
//!
//! It maps a hash of the table and the ID to a segment's slot and a position, so it depends on no
//! version and on no type of ID. A lookup keeps the candidates that are in the caller's segments and
//! have the ID. So entries of other segments, tables or IDs cost time, but change no result.

mod partition;
#[cfg(test)]
mod tests;

use std::hash::BuildHasher;
use std::sync::Arc;

use foldhash::quality::FixedState;
use parking_lot::Mutex;
use pinrank_core::{Error, Result, RowIds, TableId};

use self::partition::{ENTRY_HASH_BITS, ENTRY_VALUE_BITS, Partition};

/// The mean size of the index for each row, with the entries that wait for their removal.
pub(crate) const ID_INDEX_BYTES_PER_ROW: usize = 11;
/// Hashing and probing this many IDs takes about half a millisecond.
pub(crate) const MAX_INLINE_ID_COUNT: usize = 4096;

/// The top bits of a hash select the partition, and the next ones are stored in the entry.
const PARTITION_BITS: u32 = 10;
/// An entry's value is a slot, and then a position.
const POSITION_BITS: u32 = 18;
const SLOT_BITS: u32 = ENTRY_VALUE_BITS - POSITION_BITS;
/// A removal reads the whole index, so it waits until the released rows are this part of the others.
const RELEASED_ROW_DIVISOR: usize = 16;
const MAX_RELEASED_SLOT_COUNT: usize = 1 << (SLOT_BITS - 4);

pub(crate) struct IdIndex {
    partitions: Vec<Partition>,
    slots: Mutex<Slots>,
}

/// The numbers by which entries name segments. They start at 1.
#[derive(Default)]
struct Slots {
    last_slot: u32,
    /// Those that no entry has.
    free: Vec<u32>,
    /// Those of dropped segments, which entries may still have.
    released: Vec<u32>,
    row_count: usize,
    released_row_count: usize,
}

/// The IDs of one loaded segment, and its slot in the index.
pub(crate) struct SegmentIds {
    index: Arc<IdIndex>,
    slot: u32,
    table_id: TableId,
    ids: RowIds,
}

impl IdIndex {
    pub fn new() -> Arc<Self> {
        let count = 1 << PARTITION_BITS;
        let partitions =
            (0..count).map(|index| Partition::new(f64::from(index) / f64::from(count)));
        Arc::new(Self { partitions: partitions.collect(), slots: Mutex::default() })
    }

    /// Frees the memory of dropped segments' entries, if there are many.
    pub async fn run_maintenance(self: &Arc<Self>) {
        if self.needs_removal() {
            let index = self.clone();
            tokio::task::spawn_blocking(move || index.remove_released_rows()).await.ok();
        }
    }

    fn needs_removal(&self) -> bool {
        let slots = self.slots.lock();
        slots.released_row_count > slots.row_count / RELEASED_ROW_DIVISOR
            || slots.released.len() > MAX_RELEASED_SLOT_COUNT
    }

    /// Removes the entries of dropped segments, and only then lets their slots be reused. It blocks.
    fn remove_released_rows(&self) {
        let mut slots = self.slots.lock();
        let (released, last_slot) = (std::mem::take(&mut slots.released), slots.last_slot);
        slots.released_row_count = 0;
        drop(slots);
        let mut is_released = vec![false; last_slot as usize + 1];
        released.iter().for_each(|&slot| is_released[slot as usize] = true);
        let is_retained = |entry| is_released.get(decode_entry(entry).0 as usize) != Some(&true);
        self.partitions.iter().for_each(|partition| partition.retain_entries(is_retained));
        self.slots.lock().free.extend(released);
    }

    fn insert_ids(&self, table_id: TableId, slot: u32, ids: &RowIds) {
        let create_entry = |&(hash, position): &(u64, u32)| {
            get_key(hash) | u64::from(slot) << POSITION_BITS | u64::from(position)
        };
        for (partition, hashes) in self.group_hashes(&hash_ids(table_id, ids)) {
            partition.insert_entries(hashes.iter().map(create_entry));
        }
    }

    /// Returns the entries that may belong to `ids`, each with the index of that ID.
    fn find_candidates(&self, table_id: TableId, ids: &RowIds) -> Vec<(u64, u32)> {
        let mut candidates = Vec::new();
        for (partition, hashes) in self.group_hashes(&hash_ids(table_id, ids)) {
            let array = partition.get_array();
            array.prefetch_entries(hashes.iter().map(|&(hash, _)| get_key(hash)));
            for &(hash, id_index) in hashes {
                (array.find_entries(get_key(hash)))
                    .for_each(|entry| candidates.push((entry, id_index)));
            }
        }
        candidates
    }

    fn group_hashes<'a>(
        &self,
        sorted_hashes: &'a [(u64, u32)],
    ) -> impl Iterator<Item = (&Partition, &'a [(u64, u32)])> {
        let get_index = |&(hash, _): &(u64, u32)| (hash >> (u64::BITS - PARTITION_BITS)) as usize;
        (sorted_hashes.chunk_by(move |left, right| get_index(left) == get_index(right)))
            .map(move |hashes| (&self.partitions[get_index(&hashes[0])], hashes))
    }
}

impl SegmentIds {
    /// Takes a slot for `ids`, which are unique and in the order of their positions. A lookup finds
    /// them only after [`Self::insert_rows`].
    pub fn new(index: Arc<IdIndex>, table_id: TableId, ids: RowIds) -> Result<Self> {
        if ids.len() > 1 << POSITION_BITS {
            return Err(Error::data_corrupted(format!(
                "a segment has {} rows; the limit is {}",
                ids.len(),
                1 << POSITION_BITS
            )));
        }
        let mut slots = index.slots.lock();
        let slot = slots.free.pop().unwrap_or(slots.last_slot + 1);
        if slot >> SLOT_BITS > 0 {
            return Err(Error::overloaded(format!(
                "a search node holds its limit of {} segments; add search nodes",
                slots.last_slot
            )));
        }
        slots.last_slot = slots.last_slot.max(slot);
        slots.row_count += ids.len();
        drop(slots);
        Ok(Self { index, slot, table_id, ids })
    }

    /// Returns the IDs, by position.
    pub fn ids(&self) -> &RowIds {
        &self.ids
    }

    /// Returns the segment's share of the index. The IDs belong to its ID column.
    pub fn memory_bytes(&self) -> usize {
        self.ids.len() * ID_INDEX_BYTES_PER_ROW
    }

    /// Adds the rows to the index. It blocks, and other loads can wait for it, so it must not run at
    /// a low priority.
    pub fn insert_rows(&self) {
        self.index.insert_ids(self.table_id, self.slot, &self.ids);
    }
}

impl Drop for SegmentIds {
    fn drop(&mut self) {
        let mut slots = self.index.slots.lock();
        slots.released.push(self.slot);
        slots.row_count -= self.ids.len();
        slots.released_row_count += self.ids.len();
    }
}

/// Returns the rows of each of `segments`, which belong to one table, that have one of the unique
/// `ids`, deleted ones included. Each is a position and an index into `ids`, ascending by position.
pub(crate) fn find_id_rows<'a>(
    segments: impl IntoIterator<Item = &'a SegmentIds>,
    ids: &RowIds,
) -> Vec<Vec<(u32, u32)>> {
    let segments = Vec::from_iter(segments);
    let Some(first) = segments.first() else { return Vec::new() };
    let mut candidates = first.index.find_candidates(first.table_id, ids);
    candidates.sort_unstable_by_key(|&(entry, _)| entry << ENTRY_HASH_BITS);
    let select_rows = |segment: &&SegmentIds| {
        let start = candidates.partition_point(|&(entry, _)| decode_entry(entry).0 < segment.slot);
        (candidates[start..].iter().map(|&(entry, id_index)| (decode_entry(entry), id_index)))
            .take_while(|&((slot, _), _)| slot == segment.slot)
            .map(|((_, position), id_index)| (position, id_index))
            .filter(|&(position, id_index)| {
                segment.ids.get_id(position as usize) == ids.get_id(id_index as usize)
            })
            .collect()
    };
    segments.iter().map(select_rows).collect()
}

/// Returns the hash and the index of each of `ids`, ascending, so that probes ascend in memory.
fn hash_ids(table_id: TableId, ids: &RowIds) -> Vec<(u64, u32)> {
    let hasher = FixedState::with_seed(FixedState::default().hash_one(table_id));
    let mut hashes = Vec::from_iter(ids.iter().map(|id| hasher.hash_one(id)).zip(0..));
    hashes.sort_unstable_by_key(|&(hash, _)| hash);
    hashes
}

/// Returns the bits of an entry that come from `hash`.
fn get_key(hash: u64) -> u64 {
    hash << PARTITION_BITS >> ENTRY_VALUE_BITS << ENTRY_VALUE_BITS
}

/// Returns the slot and the position.
fn decode_entry(entry: u64) -> (u32, u32) {
    let slot = (entry >> POSITION_BITS) as u32 & ((1 << SLOT_BITS) - 1);
    (slot, entry as u32 & ((1 << POSITION_BITS) - 1))
}
