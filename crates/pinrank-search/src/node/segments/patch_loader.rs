//! Loads patch values into segments. Each file is read once for all segments that need it, and only
//! a few files are in memory at a time.

use std::sync::{Arc, Weak};

use foldhash::HashMap;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_core::blocking::run_bulk_computation;
use pinrank_core::{Error, FileId, FileRef, Result, TableSchema};
use pinrank_table::{PatchFiles, PatchList, SegmentRef, SegmentValues, Snapshot};
use tokio::sync::Semaphore;

use super::cache::SegmentCache;
use super::loaded_segment::LoadedSegment;
use super::patches::PatchPin;
use super::peer_copies::PeerCopies;
use crate::node::ids::find_id_rows;

/// Files that are being read take at most this part of the budget. A larger file is read alone.
const READ_BUDGET_DIVISOR: usize = 32;
/// A permit stands for this many bytes. A smaller file needs none, so it never waits for large ones.
const BYTES_PER_PERMIT: u64 = 1 << 20;
const MAX_INLINE_FILE_BYTES: u64 = 16 << 10;
const CONCURRENT_FILE_COUNT: usize = 16;

pub(crate) struct PatchLoader {
    files: PatchFiles,
    segments: Arc<SegmentCache>,
    /// Loads of one file take turns, so that a later one finds the values of an earlier one.
    file_locks: Mutex<HashMap<FileId, Weak<tokio::sync::Mutex<()>>>>,
    permits: Arc<Semaphore>,
    permit_count: u64,
}

impl PatchLoader {
    pub fn new(files: PatchFiles, segments: Arc<SegmentCache>) -> Self {
        let permit_count =
            ((segments.budget_bytes / READ_BUDGET_DIVISOR) as u64 / BYTES_PER_PERMIT).max(1);
        let permits = Arc::new(Semaphore::new(permit_count as usize));
        Self { files, segments, file_locks: Mutex::default(), permits, permit_count }
    }

    /// Loads `patch_lists`, those of `segments` in `snapshot`. Their rows can be read while the
    /// result is alive.
    pub async fn load_patches(
        &self,
        snapshot: &Snapshot,
        segments: &[Arc<LoadedSegment>],
        patch_lists: &[PatchList],
    ) -> Result<Vec<PatchPin>> {
        if let Some(peers) = self.segments.loader.find_peers() {
            for (segment, patches) in segments.iter().zip(patch_lists) {
                let Some(entry) = snapshot.find_segment(segment.id) else { continue };
                Box::pin(self.copy_patches(peers, &entry.segment, segment, patches)).await?;
            }
        }
        for patches in patch_lists.iter().filter(|patches| !patches.has_inline_values_loaded()) {
            Box::pin(patches.load_inline_values(&self.files)).await?;
        }
        loop {
            let (mut pins, mut missing) = (Vec::new(), Vec::new());
            for (segment, patches) in segments.iter().zip(patch_lists) {
                match segment.patches.pin_values(patches, snapshot.id.version) {
                    Some(pin) => pins.extend((!patches.is_empty()).then_some(pin)),
                    None => {
                        missing
                            .extend(patches.list_value_files().map(|file| (file, segment.clone())));
                    }
                }
            }
            if missing.is_empty() {
                return Ok(pins);
            }
            Box::pin(self.load_files(&snapshot.schema, missing)).await?;
        }
    }

    /// Copies the values of `patches` that this node lacks and `peers` have.
    async fn copy_patches(
        &self,
        peers: &PeerCopies,
        reference: &SegmentRef,
        segment: &LoadedSegment,
        patches: &PatchList,
    ) -> Result<()> {
        for file in patches.list_value_files() {
            let _guard = self.get_file_lock(file.id).lock_owned().await;
            if !segment.patches.retain_values(file.id)
                && let Some(values) = peers.copy_values(reference, file).await
            {
                let byte_count = segment.patches.insert_values(file.id, values);
                self.segments.charge_patch_bytes(byte_count).await;
            }
        }
        Ok(())
    }

    /// Loads each file into the segment whose ID is listed with it, if that segment is loaded.
    pub async fn preload_files(
        &self,
        schema: &Arc<TableSchema>,
        files: Vec<(FileId, FileRef)>,
    ) -> Result<()> {
        let find_segment = |(id, file)| Some((file, self.segments.find_segment(id)?));
        self.load_files(schema, files.into_iter().filter_map(find_segment).collect()).await
    }

    async fn load_files(
        &self,
        schema: &Arc<TableSchema>,
        mut loads: Vec<(FileRef, Arc<LoadedSegment>)>,
    ) -> Result<()> {
        loads.retain(|(file, segment)| !segment.patches.retain_values(file.id));
        stream::iter(loads.into_iter().into_group_map())
            .map(Ok)
            .try_for_each_concurrent(CONCURRENT_FILE_COUNT, |(file, segments)| {
                self.load_file(schema.clone(), file, segments)
            })
            .await
    }

    /// A load that has its turn continues if its caller is cancelled.
    async fn load_file(
        &self,
        schema: Arc<TableSchema>,
        file: FileRef,
        mut segments: Vec<Arc<LoadedSegment>>,
    ) -> Result<()> {
        let guard = self.get_file_lock(file.id).lock_owned().await;
        segments.retain(|segment| !segment.patches.retain_values(file.id));
        if segments.is_empty() {
            return Ok(());
        }
        let (files, cache, permits) =
            (self.files.clone(), self.segments.clone(), self.permits.clone());
        let permit_count = (file.length / BYTES_PER_PERMIT).min(self.permit_count) as u32;
        let load = async move {
            let (_guard, permits) = (guard, permits.acquire_many_owned(permit_count).await);
            let batch = files.read_file(file).await?;
            let is_expensive = file.length > MAX_INLINE_FILE_BYTES;
            let insert_values = move || {
                let ids = SegmentValues::get_file_ids(&schema, &batch)?.unwrap_or_default();
                let id_rows = find_id_rows(segments.iter().map(|segment| &segment.id_index), &ids);
                segments.iter().zip(id_rows).try_fold(0, |byte_count, (segment, id_rows)| {
                    let row_count = segment.row_count();
                    let values = SegmentValues::select(&schema, &batch, id_rows, row_count)?;
                    Ok(byte_count + segment.patches.insert_values(file.id, values))
                })
            };
            let byte_count = run_bulk_computation(is_expensive, insert_values).await?;
            // The next file waits until the values of this one fit in the budget.
            tokio::spawn(async move {
                cache.charge_patch_bytes(byte_count).await;
                drop(permits);
            });
            Ok(())
        };
        tokio::spawn(load).await.map_err(Error::internal)?
    }

    fn get_file_lock(&self, file_id: FileId) -> Arc<tokio::sync::Mutex<()>> {
        let mut locks = self.file_locks.lock();
        locks.get(&file_id).and_then(Weak::upgrade).unwrap_or_else(|| {
            let lock = Arc::default();
            locks.retain(|_, lock| lock.strong_count() > 0);
            locks.insert(file_id, Arc::downgrade(&lock));
            lock
        })
    }
}
