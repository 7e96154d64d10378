//! The hits that a search node returns for the queries of one part.

use std::ops::Range;

use bytes::Bytes;
use itertools::Itertools;
use pinrank_core::compare_ranks;
use pinrank_core::{RowIdRef, RowIds, RowIdsBuilder};
use pinrank_index::Hit;
use serde::{Deserialize, Serialize};

use super::grouping::{GroupCounts, GroupKey, Grouping};

/// The score, the ID, and the target index above the position, as little-endian words.
type EncodedHit = [[u8; 8]; 3];

/// The hits of each query in rank order, at a fixed width so that a merge decodes only those that
/// it uses. [`Hit::target_index`] is the segment's index in the snapshot.
#[derive(Serialize, Deserialize)]
pub struct HitLists {
    /// The index of each list's first hit, and the number of all hits.
    offsets: Vec<usize>,
    pub(crate) bytes: Bytes,
    /// The [`GroupKey`] of each hit, if the ranking has groups.
    #[serde(default, skip_serializing_if = "Bytes::is_empty")]
    group_keys: Bytes,
    /// The ID of each hit, unless they are integers, which [`Hit::id`] has.
    #[serde(default, skip_serializing_if = "RowIds::is_empty")]
    ids: RowIds,
}

impl HitLists {
    /// `segment_indexes` has the index in the snapshot of each target of the scan.
    pub fn encode(lists: &[Vec<Hit>], segment_indexes: &[u32]) -> Self {
        Self::encode_with(lists, |target_index| segment_indexes[target_index as usize])
    }

    /// Adds the ID of each hit, or none if they are integers.
    pub fn with_ids(self, ids: RowIds) -> Self {
        Self { ids, ..self }
    }

    pub fn with_group_keys(self, group_keys: &[GroupKey]) -> Self {
        Self { group_keys: Bytes::copy_from_slice(group_keys.as_flattened()), ..self }
    }

    /// Returns the best `quota` hits of each query in one or more `parts` of disjoint segments.
    pub fn merge_lists(parts: &[Self], quota: usize, grouping: Option<Grouping>) -> Self {
        let (mut ids, mut group_keys) = (RowIdsBuilder::default(), Vec::new());
        let merge_list = |list_index| {
            let mut group_counts = grouping.map(GroupCounts::new);
            (parts.iter())
                .map(|part| part.get_range(list_index).map(move |hit_index| (part, hit_index)))
                .kmerge_by(|left, right| {
                    compare_ranks(left.0.get_rank_key(left.1), right.0.get_rank_key(right.1))
                        .is_lt()
                })
                .filter(|&(part, hit_index)| part.admit_hit(hit_index, &mut group_counts))
                .take(quota)
                .inspect(|&(part, hit_index)| group_keys.extend(part.find_group_key(hit_index)))
                .inspect(|&(part, hit_index)| ids.extend(part.ids.get(hit_index)))
                .map(|(part, hit_index)| part.get_hit(hit_index))
                .collect_vec()
        };
        let lists = (0..parts[0].offsets.len() - 1).map(merge_list).collect_vec();
        Self::encode_with(&lists, |segment_index| segment_index)
            .with_ids(ids.finish())
            .with_group_keys(&group_keys)
    }

    fn encode_with(lists: &[Vec<Hit>], get_segment_index: impl Fn(u32) -> u32) -> Self {
        let encode_hit = |hit: &Hit| -> EncodedHit {
            let address =
                u64::from(get_segment_index(hit.target_index)) << 32 | u64::from(hit.position);
            [hit.score.to_le_bytes(), hit.id.to_le_bytes(), address.to_le_bytes()]
        };
        let mut hits = Vec::with_capacity(lists.iter().map(Vec::len).sum());
        let mut offsets = Vec::with_capacity(lists.len() + 1);
        offsets.push(0);
        for list in lists {
            hits.extend(list.iter().map(encode_hit));
            offsets.push(hits.len());
        }
        Self {
            offsets,
            bytes: hits.into_flattened().into_flattened().into(),
            group_keys: Bytes::new(),
            ids: RowIds::default(),
        }
    }

    fn find_group_key(&self, hit_index: usize) -> Option<&GroupKey> {
        self.group_keys.as_chunks().0.get(hit_index)
    }

    /// Returns whether a hit is in the result, given the `counts` of the earlier ones if it has groups.
    #[inline]
    pub fn admit_hit(&self, hit_index: usize, counts: &mut Option<GroupCounts>) -> bool {
        counts
            .as_mut()
            .is_none_or(|counts| counts.admit_row(&self.group_keys.as_chunks().0[hit_index]))
    }

    pub fn count_hits(&self) -> usize {
        self.bytes.len() / size_of::<EncodedHit>()
    }

    /// Returns the indexes of the hits of one list.
    pub fn get_range(&self, list_index: usize) -> Range<usize> {
        self.offsets[list_index]..self.offsets[list_index + 1]
    }

    /// Returns the index of a hit among the first `prefix_length` hits of each list, if it is one.
    pub fn find_prefix_index(&self, hit_index: usize, prefix_length: usize) -> Option<usize> {
        let list_index = self.offsets.partition_point(|&offset| offset <= hit_index) - 1;
        let rank =
            Some(hit_index - self.offsets[list_index]).filter(|&rank| rank < prefix_length)?;
        let lengths = (0..list_index).map(|index| self.get_range(index).len().min(prefix_length));
        Some(lengths.sum::<usize>() + rank)
    }

    /// Appends the IDs of consecutive hits to `ids`.
    pub fn append_ids(&self, hit_indexes: Range<usize>, ids: &mut RowIdsBuilder) {
        match self.ids.is_empty() {
            true => ids.extend(hit_indexes.map(|index| RowIdRef::Integer(self.get_hit(index).id))),
            false => ids.append(&self.ids.slice(hit_indexes)),
        }
    }

    /// Returns the score and the ID of a hit.
    #[inline]
    pub fn get_rank_key(&self, hit_index: usize) -> (f64, RowIdRef<'_>) {
        let hit = self.get_hit(hit_index);
        (hit.score, self.ids.get(hit_index).unwrap_or(RowIdRef::Integer(hit.id)))
    }

    #[inline]
    pub fn get_hit(&self, hit_index: usize) -> Hit {
        let [score, id, address]: EncodedHit = self.bytes.as_chunks().0.as_chunks().0[hit_index];
        let address = u64::from_le_bytes(address);
        Hit {
            score: f64::from_le_bytes(score),
            id: i64::from_le_bytes(id),
            target_index: (address >> 32) as u32,
            position: address as u32,
        }
    }
}
