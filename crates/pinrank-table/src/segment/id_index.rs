//! The lookup of a segment's positions by row ID.

use arrow::buffer::ScalarBuffer;
use roaring::RoaringBitmap;

/// The unique IDs of a segment, with their sort order.
pub struct IdIndex {
    ids: ScalarBuffer<i64>,
    /// All positions, ordered by ID.
    sorted_positions: Vec<u32>,
}

impl IdIndex {
    /// Indexes `ids`, which are in the order of their positions.
    pub fn new(ids: ScalarBuffer<i64>) -> Self {
        let mut sorted_positions = Vec::from_iter(0..ids.len() as u32);
        sorted_positions.sort_unstable_by_key(|&position| ids[position as usize]);
        Self { ids, sorted_positions }
    }

    /// Returns the IDs, by position.
    pub fn ids(&self) -> &ScalarBuffer<i64> {
        &self.ids
    }

    /// Returns the size of the index. The IDs belong to the segment's ID column.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.sorted_positions.as_slice())
    }

    /// Returns the positions of `sorted_ids`. It searches the longer of the two sorted lists for each
    /// element of the shorter.
    pub fn find_positions(&self, sorted_ids: &[i64]) -> RoaringBitmap {
        debug_assert!(sorted_ids.is_sorted());
        let get_id = |position: &u32| self.ids[*position as usize];
        if sorted_ids.len() > self.ids.len() {
            let is_selected = |position: &u32| sorted_ids.binary_search(&get_id(position)).is_ok();
            return (0..self.ids.len() as u32).filter(is_selected).collect();
        }
        let indexes = sorted_ids
            .iter()
            .filter_map(|id| self.sorted_positions.binary_search_by_key(id, get_id).ok());
        indexes.map(|index| self.sorted_positions[index]).collect()
    }
}
