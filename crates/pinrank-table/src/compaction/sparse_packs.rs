//! Finds the packs that hold dead blobs.

use std::collections::HashMap;

use futures::{StreamExt, TryStreamExt};
use pinrank_core::{FileId, Result};

use super::Policy;
use crate::segment::{PackFingerprints, read_pack_lists};
use crate::{
    PACK_HEADER_BYTES, PackUsage, RowAddress, SegmentRef, Snapshot, Tables, WriterContext,
    decode_handles,
};

const MAX_HANDLES_PER_READ: usize = 16 << 10;

#[derive(Default)]
struct PackStatistics {
    blob_bytes: u64,
    live_bytes: u64,
    /// The size of the largest segment that a rewrite of the pack would also rewrite.
    segment_bytes: u64,
}

impl PackStatistics {
    fn add_usage(&mut self, segment: &SegmentRef, usage: &PackUsage) {
        self.blob_bytes = usage.pack.length - PACK_HEADER_BYTES;
        self.live_bytes += usage.referenced_bytes;
        self.segment_bytes = self.segment_bytes.max(segment.memory_bytes);
    }

    fn needs_rewrite(&self, policy: Policy) -> bool {
        let dead_bytes = self.blob_bytes.saturating_sub(self.live_bytes);
        match policy {
            Policy::Purge => dead_bytes > 0,
            _ => dead_bytes > self.live_bytes.max(self.segment_bytes / 16),
        }
    }
}

/// The segments of the last scan for sparse packs. Only a commit that adds or removes a segment
/// changes the referenced bytes of a pack, so the next scan examines the packs of those segments.
#[derive(Default)]
pub(crate) struct PackScan(HashMap<FileId, PackFingerprints>);

impl PackScan {
    /// Returns the packs of `snapshot` that have become sparse since this scan, and the scan that
    /// replaces it once they are rewritten.
    pub async fn find_sparse_packs(
        &self,
        tables: &Tables,
        snapshot: &Snapshot,
    ) -> Result<(Vec<FileId>, Self)> {
        let (mut filters, mut added) = (self.0.clone(), snapshot.list_segments());
        added.retain(|segment| !filters.contains_key(&segment.file.id));
        let removed = filters.extract_if(|&id, _| snapshot.find_segment(id).is_none());
        let mut candidates = Vec::from_iter(removed.map(|(_, filter)| filter));
        let mut pack_lists = read_pack_lists(tables.storage(), added);
        while let Some((segment, usages)) = pack_lists.next().await {
            let usages = usages?;
            filters
                .insert(segment.file.id, tables.inner.pack_filters.insert_list(&segment, &usages));
            // No segment references half of a sparse pack.
            let minor =
                usages.iter().filter(|usage| 2 * usage.referenced_bytes < usage.pack.length);
            candidates.push(PackFingerprints::new(minor.map(|usage| usage.pack.id)));
        }
        let candidates = PackFingerprints::unite(&candidates);
        let mut packs: HashMap<FileId, PackStatistics> = HashMap::new();
        let mut sharers =
            tables.read_possible_sharers(snapshot.list_segments(), candidates.clone());
        while let Some((segment, usages)) = sharers.try_next().await? {
            for usage in usages.iter().filter(|usage| candidates.may_contain(usage.pack.id)) {
                packs.entry(usage.pack.id).or_default().add_usage(&segment, usage);
            }
        }
        Ok((select_packs(packs, Policy::SparsePacks), Self(filters)))
    }
}

/// Returns the packs of `snapshot` that hold any dead blob.
pub(super) async fn find_purged_packs(
    context: &WriterContext,
    snapshot: &Snapshot,
) -> Result<Vec<FileId>> {
    let mut packs: HashMap<FileId, PackStatistics> = HashMap::new();
    let mut pack_lists = read_pack_lists(context.tables.storage(), snapshot.list_segments());
    while let Some((segment, usages)) = pack_lists.next().await {
        for usage in usages? {
            packs.entry(usage.pack.id).or_default().add_usage(&segment, &usage);
        }
    }
    // Pack lists also count deleted rows, and an updated row shares its blob with its deleted
    // predecessor; but no two live rows share a blob.
    for entry in snapshot.segments.iter().filter(|entry| entry.segment.blob_bytes > 0) {
        let rows = Vec::from_iter(RowAddress::list_rows(entry.segment.file.id, &entry.deleted));
        for (pack_id, byte_count) in list_stored_blobs(context, snapshot, &rows).await? {
            packs.entry(pack_id).and_modify(|statistics| statistics.live_bytes -= byte_count);
        }
    }
    Ok(select_packs(packs, Policy::Purge))
}

/// Returns the pack and the stored length of each blob of the rows at `addresses`.
pub(super) async fn list_stored_blobs(
    context: &WriterContext,
    snapshot: &Snapshot,
    addresses: &[RowAddress],
) -> Result<Vec<(FileId, u64)>> {
    let (columns, mut blobs) = (snapshot.schema.blob_columns(), Vec::new());
    for addresses in addresses.chunks(MAX_HANDLES_PER_READ) {
        let batch = context.row_source.take_rows(snapshot, addresses, columns).await?;
        let handles = batch.columns().iter().flat_map(|column| decode_handles(column)).flatten();
        let parts = handles.map(|handle| handle.get_stored_part()).filter(|part| part.length > 0);
        blobs.extend(parts.map(|part| (part.pack, u64::from(part.length))));
    }
    Ok(blobs)
}

/// Returns the packs that `policy` rewrites, by the order of magnitude of their live bytes and
/// then by ID, which keeps the packs of one segment together.
fn select_packs(mut packs: HashMap<FileId, PackStatistics>, policy: Policy) -> Vec<FileId> {
    packs.retain(|_, statistics| statistics.needs_rewrite(policy));
    let mut pack_ids = Vec::from_iter(packs.keys().copied());
    pack_ids.sort_by_cached_key(|id| (packs[id].live_bytes.checked_ilog2(), *id));
    pack_ids
}
