//! Selects the segments to rewrite, from their metadata alone.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use pinrank_core::{FileId, TableSchema};

use crate::{MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, SegmentEntry, SegmentRef, ShardId};

/// The exclusive upper bound of each tier's weight. A heavier segment is full and is never merged.
const TIER_LIMITS: [u64; 4] = [200, 1600, 12_800, 90_000];
const FULL_TIER: usize = TIER_LIMITS.len();
/// Merges below this tier take milliseconds.
const FIRST_LARGE_TIER: usize = 2;
/// A tier is merged when it has this many segments.
const MERGE_SEGMENT_COUNT: usize = 8;
/// A job takes no more segments once it has this weight, so its output fits one segment.
pub(crate) const TARGET_WEIGHT: u64 = MAX_SEGMENT_ROWS / 2;
/// A segment is rewritten automatically when one row in this many is deleted...
const DELETED_ROW_DIVISOR: u64 = 5;
/// ...and those rows, with their blobs, take about this much space.
const MIN_DELETED_BYTES: u64 = 1 << 20;

/// A segment with a larger patch file is rewritten, because each compaction of its patches would be.
const MAX_PATCH_FILE_BYTES: u64 = 64 << 20;

/// What a compaction rewrites.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Policy {
    /// The small tiers that have too many segments.
    SmallSegments,
    /// The shards whose small segments add up to a full one, the large tiers that have too many
    /// segments, and segments with many deleted rows or with values in dropped columns.
    LargeSegments,
    /// Every segment that is not full, and full segments with many deleted rows.
    AllSegments,
    /// The packs of which segments reference less than half.
    SparsePacks,
    /// What `AllSegments` does, and every segment and pack that holds a deleted row, a
    /// replaced value or a dead blob.
    Purge,
}

impl Policy {
    /// Returns sets of segments that each become one segment. `references_sparse_pack` selects
    /// segments besides those of the policy.
    pub(super) fn plan_jobs(
        self,
        schema: &TableSchema,
        segments: &[Arc<SegmentEntry>],
        references_sparse_pack: impl Fn(FileId) -> bool,
    ) -> Vec<BTreeSet<FileId>> {
        let needs_rewrite = |entry: &SegmentEntry| {
            self.drops_deleted_rows(entry)
                || self.drops_patches(entry)
                || self.frees_dropped_columns() && entry.segment.has_dropped_values(schema)
                || references_sparse_pack(entry.segment.file.id)
        };
        let mut tiers: [Vec<&SegmentEntry>; FULL_TIER + 1] = Default::default();
        let mut filled_shards = find_filled_shards(segments);
        // A job of `SmallSegments` that took one of these segments would make their merge start over.
        filled_shards.retain(|_, _| self != Self::SparsePacks);
        for entry in segments {
            let tier = get_size_tier(entry);
            if tier == FULL_TIER || !filled_shards.contains_key(&entry.segment.shard) {
                tiers[tier].push(entry);
            }
        }
        let mut jobs = Vec::from_iter(tiers[FULL_TIER].iter().map(|&entry| vec![entry]));
        // Adjacent shards are on the same search nodes, so concurrent jobs take distant ones.
        let mut filled_shards = Vec::from_iter(filled_shards);
        filled_shards.sort_by_key(|(shard, _)| shard.get_index().reverse_bits());
        let shard_jobs = filled_shards.into_iter().map(|(_, entries)| entries);
        jobs.extend(shard_jobs.filter(|_| self != Self::SmallSegments));
        let mut candidates = Vec::new();
        for (tier, entries) in tiers[..FULL_TIER].iter().enumerate() {
            let merges_tier = self.merges_tier(tier, entries.len());
            candidates.extend(entries.iter().filter(|entry| merges_tier || needs_rewrite(entry)));
        }
        jobs.extend(group_by_weight(candidates));
        jobs.retain(|job| job.len() > 1 || needs_rewrite(job[0]));
        jobs.iter().map(|job| job.iter().map(|entry| entry.segment.file.id).collect()).collect()
    }

    /// Returns whether it rewrites the segments that have values in dropped columns.
    fn frees_dropped_columns(self) -> bool {
        !matches!(self, Self::SmallSegments | Self::SparsePacks)
    }

    fn merges_tier(self, tier: usize, segment_count: usize) -> bool {
        match self {
            Self::SmallSegments => tier < FIRST_LARGE_TIER && segment_count >= MERGE_SEGMENT_COUNT,
            Self::LargeSegments => tier >= FIRST_LARGE_TIER && segment_count >= MERGE_SEGMENT_COUNT,
            Self::AllSegments | Self::Purge => true,
            Self::SparsePacks => false,
        }
    }

    fn drops_patches(self, entry: &SegmentEntry) -> bool {
        match self {
            Self::SmallSegments | Self::SparsePacks => false,
            Self::LargeSegments | Self::AllSegments => {
                entry.patches.list_files().any(|file| file.length > MAX_PATCH_FILE_BYTES)
            }
            Self::Purge => !entry.patches.is_empty(),
        }
    }

    fn drops_deleted_rows(self, entry: &SegmentEntry) -> bool {
        let (segment, deleted_count) = (&entry.segment, entry.deleted.len());
        let row_count = u64::from(segment.row_count);
        let has_many = deleted_count * DELETED_ROW_DIVISOR >= row_count;
        deleted_count > 0
            && match self {
                Self::SmallSegments if deleted_count == row_count => true,
                Self::SmallSegments | Self::SparsePacks => false,
                Self::LargeSegments => {
                    has_many
                        && (segment.memory_bytes + segment.blob_bytes) / row_count * deleted_count
                            >= MIN_DELETED_BYTES
                }
                Self::AllSegments => has_many || get_size_tier(entry) < FULL_TIER,
                Self::Purge => true,
            }
    }
}

impl SegmentRef {
    /// Returns whether the segment is too large for compaction to merge it, unless rows are deleted.
    pub fn is_full(&self) -> bool {
        get_size_tier(&SegmentEntry::new(*self)) == FULL_TIER
    }
}

impl SegmentEntry {
    /// Returns the segment with the size that it has once automatic compaction has run.
    pub fn estimate_compacted_segment(&self) -> SegmentRef {
        let policies = [Policy::SmallSegments, Policy::LargeSegments];
        if !policies.iter().any(|policy| policy.drops_deleted_rows(self)) {
            return self.segment;
        }
        let row_count = self.count_live_rows();
        let memory_bytes =
            self.segment.memory_bytes * row_count / u64::from(self.segment.row_count);
        SegmentRef { row_count: row_count as u32, memory_bytes, ..self.segment }
    }
}

/// Returns the size class of a segment's live rows; 0 is the smallest.
pub(crate) fn get_size_tier(entry: &SegmentEntry) -> usize {
    let weight = compute_weight(entry);
    TIER_LIMITS.partition_point(|&limit| limit <= weight)
}

/// Returns the weight of a segment that compaction may merge, and 0 for a full one.
pub(crate) fn compute_mergeable_weight(entry: &SegmentEntry) -> u64 {
    if get_size_tier(entry) == FULL_TIER { 0 } else { compute_weight(entry) }
}

/// Returns the segments that are not full, for each shard in which they make a full one.
fn find_filled_shards(segments: &[Arc<SegmentEntry>]) -> BTreeMap<ShardId, Vec<&SegmentEntry>> {
    let mut shards = BTreeMap::<_, Vec<&SegmentEntry>>::new();
    for entry in segments.iter().filter(|entry| get_size_tier(entry) < FULL_TIER) {
        shards.entry(entry.segment.shard).or_default().push(entry);
    }
    shards.retain(|_, entries| {
        entries.iter().copied().map(compute_weight).sum::<u64>() >= TARGET_WEIGHT
    });
    shards
}

/// Returns the live row count, scaled up for rows so wide that a segment's byte limit applies.
pub(crate) fn compute_weight(entry: &SegmentEntry) -> u64 {
    let live_row_count = entry.count_live_rows();
    let live_bytes =
        entry.segment.memory_bytes * live_row_count / u64::from(entry.segment.row_count.max(1));
    live_row_count.max(live_bytes / (MAX_SEGMENT_BYTES / MAX_SEGMENT_ROWS))
}

/// Groups segments with nearby IDs, which keeps ID ranges useful for skipping segments.
fn group_by_weight(mut entries: Vec<&SegmentEntry>) -> Vec<Vec<&SegmentEntry>> {
    entries.sort_by_key(|entry| entry.segment.min_id);
    let mut groups: Vec<Vec<&SegmentEntry>> = Vec::new();
    let mut weight = 0;
    for entry in entries {
        match groups.last_mut() {
            Some(group) if weight < TARGET_WEIGHT => group.push(entry),
            _ => {
                groups.push(vec![entry]);
                weight = 0;
            }
        }
        weight += compute_weight(entry);
    }
    groups
}

#[cfg(test)]
pub(crate) mod tests {
    use std::sync::LazyLock;

    use arrow::datatypes::{DataType, Field, Schema};
    use pinrank_core::{FileRef, GroupId, Metric};

    use super::*;

    static SCHEMA: LazyLock<TableSchema> = LazyLock::new(|| {
        let vector = Field::new_fixed_size_list(
            "vector",
            Field::new_list_field(DataType::Float32, true),
            2,
            false,
        );
        let schema = Schema::new(vec![Field::new("id", DataType::Int64, false), vector]);
        TableSchema::new(&schema, "id", "vector", None, Metric::Dot, &[]).unwrap()
    });

    /// Returns the metadata of a segment without deleted rows.
    pub fn create_entry(row_count: u32, row_bytes: u64) -> Arc<SegmentEntry> {
        let memory_bytes = u64::from(row_count) * row_bytes;
        let file = FileRef {
            id: FileId::generate(),
            group: GroupId(0),
            length: memory_bytes,
            checksum: 0,
        };
        let segment = SegmentRef {
            file,
            pack_list: None,
            row_count,
            min_id: 0,
            max_id: 0,
            dropped_column_count: 0,
            blob_bytes: 0,
            memory_bytes,
            shard: ShardId::default(),
        };
        Arc::new(SegmentEntry::new(segment))
    }

    #[test]
    fn a_day_of_ingest_keeps_few_small_segments_and_rewrites_rows_few_times() {
        let mut segments = Vec::new();
        let (mut written_rows, mut rewritten_rows, mut max_small_count) = (0, 0, 0);
        for poll_index in 0..43_200 {
            let row_counts = [1; 10].into_iter().chain((poll_index % 5 == 0).then_some(1000));
            written_rows += row_counts.clone().sum::<u32>();
            segments.extend(row_counts.map(|row_count| create_entry(row_count, 700)));
            max_small_count = segments.len().max(max_small_count);
            for policy in [Policy::SmallSegments, Policy::LargeSegments] {
                for job in policy.plan_jobs(&SCHEMA, &segments, |_| false) {
                    let inputs =
                        segments.extract_if(.., |entry| job.contains(&entry.segment.file.id));
                    let row_count = inputs.map(|entry| entry.segment.row_count).sum();
                    assert!(u64::from(row_count) <= MAX_SEGMENT_ROWS);
                    segments.push(create_entry(row_count, 700));
                    rewritten_rows += row_count;
                }
            }
            segments.retain(|entry| get_size_tier(entry) < FULL_TIER);
        }
        println!(
            "{max_small_count} small segments; {rewritten_rows} rewrites of {written_rows} rows"
        );
        assert!(max_small_count <= 40 && rewritten_rows < 4 * written_rows);
    }

    #[test]
    fn filled_shards_are_merged_by_themselves_and_distant_ones_first() {
        let create_segment = |index: usize| {
            let segment = create_entry(50_000, 700).segment;
            Arc::new(SegmentEntry::new(SegmentRef {
                shard: ShardId::from_index(index % 7),
                ..segment
            }))
        };
        let segments = Vec::from_iter((0..20).map(create_segment));
        let list_shard = |shard| {
            segments.iter().skip(shard).step_by(7).map(|entry| entry.segment.file.id).collect()
        };
        let expected: [BTreeSet<_>; 6] = [0, 4, 2, 1, 5, 3].map(list_shard);
        assert_eq!(Policy::LargeSegments.plan_jobs(&SCHEMA, &segments, |_| false), expected);
        assert!(Policy::SmallSegments.plan_jobs(&SCHEMA, &segments, |_| false).is_empty());
    }

    #[test]
    fn segments_of_wide_rows_are_full_at_fewer_rows() {
        let segments = Vec::from_iter((0..20).map(|_| create_entry(8000, 16 << 10)));
        assert!(Policy::AllSegments.plan_jobs(&SCHEMA, &segments, |_| false).is_empty());
    }
}
