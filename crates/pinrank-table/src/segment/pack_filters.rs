//! Finds the segments that reference a pack, without reading every pack list each time.
//!
//! Updates and compaction copy blob handles, so any segment may reference any pack. A cached
//! fingerprint of each of its packs rules most segments out.

use std::collections::{BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt, future};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Result, compute_checksum};
use pinrank_storage::Storage;

use super::{PackUsage, SegmentRef, read_pack_list};
use crate::{Tables, metrics};

const CONCURRENT_READ_COUNT: usize = 32;
const MAX_FAILED_READ_COUNT: usize = 32;
/// Each search uses the filters of all live segments, so those of removed ones become idle.
const FILTER_IDLE_TIMEOUT: Duration = Duration::from_secs(6 * 3600);

/// A segment with its pack list.
pub(crate) type PackListRead = (SegmentRef, Result<Vec<PackUsage>>);

/// A set of packs that takes 4 bytes for each, and has false positives.
#[derive(Clone, Default)]
pub(crate) struct PackFingerprints(Arc<[u32]>);

impl PackFingerprints {
    pub fn new(pack_ids: impl IntoIterator<Item = FileId>) -> Self {
        Self::from_values(pack_ids.into_iter().map(|id| compute_checksum(&id.0)))
    }

    pub fn unite<'a>(sets: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::from_values(sets.into_iter().flat_map(|set| set.0.iter().copied()))
    }

    /// Returns the members that any of `others` has too.
    pub fn intersect<'a>(&self, others: impl IntoIterator<Item = &'a Self>) -> Self {
        Self::from_values(others.into_iter().flat_map(|other| self.list_common_values(other)))
    }

    pub fn may_contain(&self, pack_id: FileId) -> bool {
        self.0.binary_search(&compute_checksum(&pack_id.0)).is_ok()
    }

    fn from_values(values: impl Iterator<Item = u32>) -> Self {
        let mut values = Vec::from_iter(values);
        values.sort_unstable();
        values.dedup();
        Self(values.into())
    }

    fn list_common_values<'a>(&'a self, other: &'a Self) -> impl Iterator<Item = u32> {
        let mut sets = [&*self.0, &*other.0];
        sets.sort_by_key(|set| set.len());
        let [shorter, longer] = sets;
        shorter.iter().copied().filter(|value| longer.binary_search(value).is_ok())
    }
}

/// The fingerprints of the segments whose pack lists this node has searched.
#[derive(Clone)]
pub(crate) struct PackFilterCache(moka::sync::Cache<FileId, PackFingerprints>);

impl PackFilterCache {
    pub fn new() -> Self {
        Self(moka::sync::Cache::builder().time_to_idle(FILTER_IDLE_TIMEOUT).build())
    }

    /// Caches and returns the fingerprints of the pack list of `segment`.
    pub fn insert_list(&self, segment: &SegmentRef, usages: &[PackUsage]) -> PackFingerprints {
        let filter = PackFingerprints::new(usages.iter().map(|usage| usage.pack.id));
        self.0.insert(segment.file.id, filter.clone());
        filter
    }
}

impl Tables {
    /// Returns the fingerprints of each of `segments`.
    pub(crate) async fn load_pack_filters(
        &self,
        mut segments: Vec<SegmentRef>,
    ) -> Result<HashMap<FileId, PackFingerprints>> {
        let (cache, mut filters) = (&self.inner.pack_filters, HashMap::new());
        segments.retain(|segment| {
            let id = segment.file.id;
            cache.0.get(&id).map(|filter| filters.insert(id, filter)).is_none()
        });
        let mut pack_lists = read_pack_lists(self.storage(), segments);
        while let Some((segment, usages)) = pack_lists.next().await {
            filters.insert(segment.file.id, cache.insert_list(&segment, &usages?));
        }
        Ok(filters)
    }

    /// Streams the pack lists of all `segments` that reference one of `packs`, and of a few others.
    pub(crate) fn read_possible_sharers(
        &self,
        mut segments: Vec<SegmentRef>,
        packs: PackFingerprints,
    ) -> BoxStream<'_, Result<(SegmentRef, Vec<PackUsage>)>> {
        let cache = self.inner.pack_filters.clone();
        let select_segments = run_blocking(move || {
            segments.retain(|segment| {
                let filter = cache.0.get(&segment.file.id);
                !packs.0.is_empty()
                    && filter
                        .is_none_or(|filter| packs.list_common_values(&filter).next().is_some())
            });
            Ok(segments)
        });
        let read_lists = move |segments| {
            read_pack_lists(self.storage(), segments).map(move |(segment, usages)| {
                let usages = usages?;
                self.inner.pack_filters.insert_list(&segment, &usages);
                Ok((segment, usages))
            })
        };
        stream::once(select_segments).map_ok(read_lists).try_flatten().boxed()
    }

    /// Maps each of `segments` that references any of `packs` to those that it references.
    pub(crate) async fn find_referencing_segments(
        &self,
        segments: Vec<SegmentRef>,
        packs: &BTreeSet<FileId>,
    ) -> Result<HashMap<FileId, Vec<FileId>>> {
        let mut referencing: HashMap<FileId, Vec<FileId>> = HashMap::new();
        if packs.is_empty() {
            return Ok(referencing);
        }
        let fingerprints = PackFingerprints::new(packs.iter().copied());
        let mut pack_lists = self.read_possible_sharers(segments, fingerprints);
        while let Some((segment, usages)) = pack_lists.try_next().await? {
            for usage in usages.iter().filter(|usage| packs.contains(&usage.pack.id)) {
                referencing.entry(segment.file.id).or_default().push(usage.pack.id);
            }
        }
        Ok(referencing)
    }
}

/// Streams each of `segments` with its pack list, in any order. The stream ends early after
/// [`MAX_FAILED_READ_COUNT`] errors, because each may have taken a timeout.
pub(crate) fn read_pack_lists(
    storage: &Storage,
    segments: Vec<SegmentRef>,
) -> BoxStream<'_, PackListRead> {
    let reads = stream::iter(segments).map(move |segment| async move {
        metrics::PACK_LIST_READS.inc_by((segment.blob_bytes > 0).into());
        (segment, read_pack_list(storage, &segment).await)
    });
    let mut failure_count = 0;
    let results = reads.buffer_unordered(CONCURRENT_READ_COUNT).take_while(move |(_, usages)| {
        failure_count += usize::from(usages.is_err());
        future::ready(failure_count <= MAX_FAILED_READ_COUNT)
    });
    results.boxed()
}
