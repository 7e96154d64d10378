//! The lookup of a segment's positions by row ID.

use std::sync::OnceLock;

use pinrank_core::RowIds;
use roaring::RoaringBitmap;

use super::Segment;

/// The unique IDs of a segment, with their sort order.
pub(crate) struct IdIndex {
    ids: RowIds,
    /// The IDs, ascending, and the position of each. A search node has its own index, and never needs them.
    sorted: OnceLock<(RowIds, Vec<u32>)>,
}

impl IdIndex {
    /// Indexes `ids`, which are in the order of their positions.
    pub fn new(ids: RowIds) -> Self {
        Self { ids, sorted: OnceLock::new() }
    }

    /// Returns the IDs, by position.
    pub fn ids(&self) -> &RowIds {
        &self.ids
    }

    /// Returns the size of the index. The IDs by position belong to the segment's ID column.
    pub fn memory_bytes(&self) -> usize {
        self.ids.len() * size_of::<u32>() + self.ids.count_bytes()
    }

    /// Returns the positions of `sorted_ids`.
    pub fn find_positions(&self, sorted_ids: &RowIds) -> RoaringBitmap {
        self.join_ids(sorted_ids).into_iter().map(|(position, _)| position).collect()
    }

    /// Returns each position whose ID is in `sorted_ids`, ascending, with the ID's index there.
    pub(crate) fn join_ids(&self, sorted_ids: &RowIds) -> Vec<(u32, u32)> {
        let (ids, positions) = self.sorted.get_or_init(|| self.ids.sort_with_indexes());
        let pairs = ids.intersect(sorted_ids).into_iter();
        let mut pairs = Vec::from_iter(pairs.map(|(own, other)| (positions[own], other as u32)));
        pairs.sort_unstable();
        pairs
    }
}

impl Segment {
    pub(crate) fn id_index(&self) -> &IdIndex {
        &self.id_index
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn join_finds_the_common_ids_at_any_density() {
        let index = IdIndex::new((0..1000).map(|position| position * 389 % 1000 * 3).collect());
        for (start, step) in [(-50, 1), (0, 2), (7, 97), (2997, 1), (3000, 1)] {
            let ids = Vec::from_iter((start..3100).step_by(step));
            let find_pair = |(position, id)| Some((position, ids.binary_search(&id).ok()? as u32));
            let expected =
                Vec::from_iter((0..).zip(index.ids().to_integers()).filter_map(find_pair));
            assert_eq!(index.join_ids(&ids.into()), expected, "start {start}, step {step}");
        }
    }
}
