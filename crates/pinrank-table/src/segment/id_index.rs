//! The lookup of a segment's positions by row ID.

use std::cmp::Ordering;
use std::sync::OnceLock;

use arrow::buffer::ScalarBuffer;
use roaring::RoaringBitmap;

use super::Segment;

/// The unique IDs of a segment, with their sort order.
pub(crate) struct IdIndex {
    ids: ScalarBuffer<i64>,
    /// All positions, ordered by ID. A search node has its own index, and never needs them.
    sorted_positions: OnceLock<Vec<u32>>,
}

impl IdIndex {
    /// Indexes `ids`, which are in the order of their positions.
    pub fn new(ids: ScalarBuffer<i64>) -> Self {
        Self { ids, sorted_positions: OnceLock::new() }
    }

    fn get_sorted_positions(&self) -> &[u32] {
        self.sorted_positions.get_or_init(|| {
            let mut positions = Vec::from_iter(0..self.ids.len() as u32);
            positions.sort_unstable_by_key(|&position| self.ids[position as usize]);
            positions
        })
    }

    /// Returns the IDs, by position.
    pub fn ids(&self) -> &ScalarBuffer<i64> {
        &self.ids
    }

    /// Returns the size of the index. The IDs belong to the segment's ID column.
    pub fn memory_bytes(&self) -> usize {
        self.ids.len() * size_of::<u32>()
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
        let positions = self.get_sorted_positions();
        let indexes =
            sorted_ids.iter().filter_map(|id| positions.binary_search_by_key(id, get_id).ok());
        indexes.map(|index| positions[index]).collect()
    }

    /// Returns each position whose ID is in `sorted_ids`, ascending, with the ID's index there.
    pub(crate) fn join_ids(&self, sorted_ids: &[i64]) -> Vec<(u32, u32)> {
        let get_id = |position: &u32| self.ids[*position as usize];
        let (mut pairs, mut positions, mut ids) =
            (Vec::new(), self.get_sorted_positions(), sorted_ids);
        while let (Some(position), Some(&id)) = (positions.first(), ids.first()) {
            let own_id = get_id(position);
            match own_id.cmp(&id) {
                Ordering::Less => positions = skip_prefix(positions, |other| get_id(other) < id),
                Ordering::Greater => ids = skip_prefix(ids, |&other| other < own_id),
                Ordering::Equal => {
                    pairs.push((*position, (sorted_ids.len() - ids.len()) as u32));
                    positions = &positions[1..];
                }
            }
        }
        pairs.sort_unstable();
        pairs
    }
}

impl Segment {
    pub(crate) fn id_index(&self) -> &IdIndex {
        &self.id_index
    }
}

/// Returns `items` without the prefix that satisfies `is_skipped`, by exponential search.
fn skip_prefix<T>(items: &[T], is_skipped: impl Fn(&T) -> bool) -> &[T] {
    let mut end = 1;
    while items.get(end).is_some_and(&is_skipped) {
        end *= 2;
    }
    let start = end / 2;
    &items[start + items[start..end.min(items.len())].partition_point(is_skipped)..]
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn join_finds_the_common_ids_at_any_density() {
        let index = IdIndex::new((0..1000).map(|position| position * 389 % 1000 * 3).collect());
        for (start, step) in [(-50, 1), (0, 2), (7, 97), (2997, 1), (3000, 1)] {
            let ids = Vec::from_iter((start..3100).step_by(step));
            let find_pair = |(position, id)| Some((position, ids.binary_search(id).ok()? as u32));
            let expected = Vec::from_iter((0..).zip(index.ids()).filter_map(find_pair));
            assert_eq!(index.join_ids(&ids), expected, "start {start}, step {step}");
        }
    }
}
