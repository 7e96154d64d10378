//! The division of a snapshot's segments into shards, which requests name instead of segments.

use std::sync::Arc;
use std::time::Duration;

use itertools::Itertools;
use moka::policy::EvictionPolicy;
use moka::sync::Cache;
use pinrank_core::{FileId, SnapshotId};
use pinrank_table::{SegmentRef, ShardId, Snapshot};
use twox_hash::XxHash3_64;

const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// Each searched version has a map, which takes about 100 kB for a large table.
const MAX_CACHE_BYTES: u64 = if cfg!(test) { 1 << 20 } else { 64 << 20 };
/// A shard with the header of its list.
const SHARD_BYTES: usize = size_of::<Shard>() + 32;

/// Some segments of one snapshot that are in one shard.
#[derive(Clone)]
pub(crate) struct Shard {
    pub id: ShardId,
    /// Ascending indexes into [`Snapshot::segments`].
    pub segment_indexes: Arc<[u32]>,
    pub live_row_count: u64,
    /// The result of [`compute_digest`] for the segments.
    pub digest: u64,
}

impl Shard {
    pub fn new(id: ShardId, snapshot: &Snapshot, segment_indexes: Arc<[u32]>) -> Self {
        let entries = segment_indexes.iter().map(|&index| &snapshot.segments[index as usize]);
        let live_row_count = entries.clone().map(|entry| entry.count_live_rows()).sum();
        let segment_ids = entries.map(|entry| entry.segment.file.id);
        let digest = compute_digest(segment_indexes.iter().copied().zip(segment_ids));
        Self { id, segment_indexes, live_row_count, digest }
    }
}

/// Returns a sum of hashes of segments with their indexes. A reply carries that of the segments that
/// its node has read, so a missing or repeated segment is detected.
pub(crate) fn compute_digest(segments: impl IntoIterator<Item = (u32, FileId)>) -> u64 {
    let hash_segment =
        |(index, id): (u32, FileId)| XxHash3_64::oneshot_with_seed(index.into(), &id.0);
    segments.into_iter().map(hash_segment).fold(0, u64::wrapping_add)
}

pub(crate) struct ShardMap {
    /// Nonempty shards, sorted by ID.
    pub shards: Vec<Shard>,
    /// The segment with the largest rows.
    pub widest_segment: Option<SegmentRef>,
    pub blob_bytes: u64,
}

impl ShardMap {
    /// Divides the segments at the distinct `segment_indexes` of `snapshot`.
    pub fn new(snapshot: &Snapshot, segment_indexes: impl IntoIterator<Item = u32>) -> Self {
        let get_segment = |index: u32| snapshot.segments[index as usize].segment;
        let mut pairs = segment_indexes
            .into_iter()
            .map(|index| (get_segment(index).shard, index))
            .collect_vec();
        pairs.sort_unstable();
        let create_shard = |pairs: &[(ShardId, u32)]| {
            Shard::new(pairs[0].0, snapshot, pairs.iter().map(|pair| pair.1).collect())
        };
        Self {
            shards: pairs.chunk_by(|left, right| left.0 == right.0).map(create_shard).collect(),
            widest_segment: (pairs.iter().map(|pair| get_segment(pair.1)))
                .max_by_key(|segment| segment.memory_bytes / u64::from(segment.row_count.max(1))),
            blob_bytes: pairs.iter().map(|pair| get_segment(pair.1).blob_bytes).sum(),
        }
    }

    pub fn find_shard(&self, id: ShardId) -> Option<&Shard> {
        self.shards
            .binary_search_by_key(&id, |shard| shard.id)
            .ok()
            .map(|index| &self.shards[index])
    }
}

/// The shards of the segments with live rows, for each snapshot in use.
pub(crate) struct ShardMapCache(Cache<SnapshotId, Arc<ShardMap>>);

impl Default for ShardMapCache {
    fn default() -> Self {
        let count_bytes = |_: &SnapshotId, map: &Arc<ShardMap>| {
            let sizes =
                map.shards.iter().map(|shard| SHARD_BYTES + size_of_val(&*shard.segment_indexes));
            (size_of::<ShardMap>() + sizes.sum::<usize>()) as u32
        };
        let builder = Cache::builder().max_capacity(MAX_CACHE_BYTES).weigher(count_bytes);
        Self(
            builder
                .eviction_policy(EvictionPolicy::lru())
                .time_to_idle(SNAPSHOT_IDLE_TIMEOUT)
                .build(),
        )
    }
}

impl ShardMapCache {
    pub fn get_shards(&self, snapshot: &Snapshot) -> Arc<ShardMap> {
        let snapshot = snapshot.get_committed_version();
        self.0.get_with(snapshot.id, || {
            let indexes = snapshot.segments.iter().positions(|entry| entry.count_live_rows() > 0);
            Arc::new(ShardMap::new(snapshot, indexes.map(|index| index as u32)))
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster::TestCluster;
    use crate::testing::table::TestTable;

    #[tokio::test]
    async fn maps_of_many_versions_stay_within_the_cache() {
        let table = TestTable::create_random(&TestCluster::start().await, &[1; 8]).await;
        let (cache, mut snapshot) = (ShardMapCache::default(), Snapshot::clone(&table.snapshot));
        for version in 0..10_000 {
            snapshot.id.version = version;
            cache.get_shards(&snapshot);
        }
        cache.0.run_pending_tasks();
        let shard_count: usize = cache.0.iter().map(|(_, map)| map.shards.len()).sum();
        assert!(shard_count * SHARD_BYTES <= MAX_CACHE_BYTES as usize, "{shard_count}");
    }
}
