//! Lists every committed file for the storage controller.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;

use async_trait::async_trait;
use futures::{FutureExt, StreamExt, TryFutureExt, TryStreamExt, stream};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{BlobHandle, Error, ErrorCode, FileId, FileRef, Result, TableId};
use pinrank_storage::{LiveFileListing, LiveFiles, UnreadableFile};

use super::inventory::{Inventory, collect_auxiliary_files, collect_segments};
use super::stamps::TableStamp;
use super::view::TableView;
use crate::backup::RestoredFileCache;
use crate::commit::list_fingerprint_key_files;
use crate::keys::{REGISTRY_PREFIX, parse_key_suffix};
use crate::log::TableLog;
use crate::segment::read_pack_lists;
use crate::{Segment, SegmentRef, Tables};

/// Changed tables are listed concurrently, so that their round trips and their waits for unreadable
/// files overlap.
const CONCURRENT_TABLE_COUNT: usize = 16;

/// What earlier listings read, so that a listing reads only changed tables, and only their new
/// log records and pack lists.
#[derive(Default)]
pub(crate) struct LiveFileCache {
    tables: BTreeMap<TableId, TableFiles>,
    restores: RestoredFileCache,
}

#[derive(Default)]
struct TableFiles {
    /// The last complete listing, with the stamp from before it.
    last_listing: Option<(TableStamp, Vec<Arc<[FileRef]>>)>,
    inventory: Inventory,
    pack_lists: HashMap<FileId, (SegmentRef, Arc<[FileRef]>)>,
}

#[async_trait]
impl LiveFiles for Tables {
    /// Garbage is listed until a collector commits a plan for it, because planning reads it.
    async fn list_live_files(&self) -> Result<LiveFileListing> {
        self.inner.live_files.lock().await.list_files(self, true).await
    }

    async fn list_root_files(&self) -> Result<Vec<FileRef>> {
        Ok(LiveFileCache::default().list_files(self, false).await?.file_lists.concat())
    }

    /// Searches the segments of the last listing.
    async fn list_blobs(&self, pack: FileId) -> Result<Vec<BlobHandle>> {
        // The lock also bounds the memory, at one segment.
        let cache = self.inner.live_files.lock().await;
        let mut pack_lists = Vec::new();
        for table in cache.tables.values() {
            pack_lists.extend(table.pack_lists.values().cloned());
        }
        let referencing = run_blocking(move || {
            pack_lists.retain(|(_, packs)| packs.iter().any(|file| file.id == pack));
            Ok(pack_lists)
        });
        let mut handles = BTreeSet::new();
        for (reference, _) in referencing.await? {
            // The handles are only hints for a repair, which verifies its result.
            let Ok(segment) = Segment::load(self.storage(), &reference).await else { continue };
            handles.extend(run_blocking(move || Ok(segment.list_handles(pack))).await?);
        }
        Ok(Vec::from_iter(handles))
    }
}

impl LiveFileCache {
    async fn list_files(
        &mut self,
        tables: &Tables,
        includes_packs: bool,
    ) -> Result<LiveFileListing> {
        let mut all_files = self.restores.list_files(tables).await?;
        let entries = tables.catalog().list(REGISTRY_PREFIX).await?.entries;
        let table_ids = entries.iter().map(|entry| parse_key_suffix(&entry.key));
        let table_ids: Vec<TableId> = table_ids.collect::<Result<_>>()?;
        self.tables.retain(|table_id, _| table_ids.binary_search(table_id).is_ok());
        for &table_id in &table_ids {
            self.tables.entry(table_id).or_default();
        }
        let stamps = tables.read_stamps(&Vec::from_iter(self.tables.keys().copied())).await?;
        let (mut listings, mut updates) = (BTreeMap::new(), Vec::new());
        for ((&table_id, table), stamp) in self.tables.iter_mut().zip(stamps) {
            if let Some((_, lists)) = table.last_listing.as_ref().filter(|last| last.0 == stamp) {
                let listing = LiveFileListing { file_lists: lists.clone(), ..Default::default() };
                listings.insert(table_id, listing);
            } else {
                updates.push((table_id, table, stamp));
            }
        }
        let updates = stream::iter(updates).map(|(table_id, table, stamp)| {
            let update = table.update_listing(tables, table_id, stamp, includes_packs);
            update.map_ok(move |listing| (table_id, listing)).boxed()
        });
        let mut updates = updates.buffer_unordered(CONCURRENT_TABLE_COUNT).boxed();
        while let Some((table_id, listing)) = updates.try_next().await? {
            listings.insert(table_id, listing);
        }
        // Blockers and `status` name the unreadable files, so their order must not vary.
        for listing in listings.into_values() {
            all_files.file_lists.extend(listing.file_lists);
            all_files.unreadable_files.extend(listing.unreadable_files);
            all_files.may_omit_segments |= listing.may_omit_segments;
        }
        all_files.file_lists.push(tables.list_dropped_blocklist_files().await?.into());
        all_files.file_lists.push(list_fingerprint_key_files(tables).await?.into());
        Ok(all_files)
    }
}

/// Returns the listing of a table with a damaged catalog key, which may hide any of its files.
async fn describe_damaged_key(log: &TableLog, error: Error) -> LiveFileListing {
    let state = log.read_state().await;
    let source = UnreadableFile {
        table: state.map_or_else(|_| log.table_id().to_string(), |(state, _)| state.name),
        table_tag: Some(log.table_id().into()),
        file_id: UnreadableFile::CATALOG_KEY_ID,
        error: error.to_string(),
    };
    LiveFileListing {
        file_lists: Vec::new(),
        unreadable_files: vec![source],
        may_omit_segments: true,
    }
}

impl TableFiles {
    /// Lists the files of a table whose `stamp` was read before the call.
    async fn update_listing(
        &mut self,
        tables: &Tables,
        table_id: TableId,
        stamp: TableStamp,
        includes_packs: bool,
    ) -> Result<LiveFileListing> {
        let log = tables.open_log(table_id);
        let list_files = async {
            let mut listing = self.list_files(&log, includes_packs).await?;
            listing.file_lists.push(tables.list_history_files(table_id).await?.into());
            Result::<_>::Ok(listing)
        };
        let listing = match list_files.await {
            Err(error) if error.code == ErrorCode::DataCorrupted => {
                describe_damaged_key(&log, error).await
            }
            listing => listing?,
        };
        self.last_listing = (listing.unreadable_files.is_empty() && stamp.has_head())
            .then(|| (stamp, listing.file_lists.clone()));
        Ok(listing)
    }

    async fn list_files(
        &mut self,
        log: &TableLog,
        includes_packs: bool,
    ) -> Result<LiveFileListing> {
        let mut failed_attempt = None;
        loop {
            let view = match log.read_view().await {
                Err(error) if error.code == ErrorCode::NotFound => {
                    return Ok(LiveFileListing::default());
                }
                view => view?,
            };
            // A step of a collector may have deleted a file that the failed attempt was reading.
            if let Some((revision, result)) = failed_attempt
                && revision == view.collector_revision
            {
                return result;
            }
            match self.list_files_in_view(log, &view, includes_packs).await {
                Ok(listing) if listing.unreadable_files.is_empty() => return Ok(listing),
                result => failed_attempt = Some((view.collector_revision, result)),
            }
        }
    }

    async fn list_files_in_view(
        &mut self,
        log: &TableLog,
        view: &TableView,
        includes_packs: bool,
    ) -> Result<LiveFileListing> {
        // A checkpoint after the base version has no segment that the base and the log lack.
        self.inventory.refresh(log, view, view.collector.base_version).await?;
        let Inventory { checkpoints, checkpoint_files, records, .. } = &self.inventory;
        let references = Vec::from_iter(checkpoints.values().chain(records.values()));
        let segments = collect_segments(&references).await;
        let describe_failure = |file: FileRef, error: Error| UnreadableFile {
            table: view.state.name.clone(),
            table_tag: Some(log.table_id().into()),
            file_id: file.id,
            error: error.to_string(),
        };
        let mut unreadable_files = Vec::from_iter(references.iter().filter_map(|source| {
            source.read_error.clone().map(|(file, error)| describe_failure(file, error))
        }));
        let may_omit_segments = !unreadable_files.is_empty();

        self.pack_lists.retain(|segment_id, _| segments.contains_key(segment_id));
        let mut unread_segments = Vec::from_iter(segments.values().copied());
        unread_segments
            .retain(|segment| includes_packs && !self.pack_lists.contains_key(&segment.file.id));
        let mut pack_lists = read_pack_lists(&log.storage, unread_segments);
        while let Some((segment, packs)) = pack_lists.next().await {
            match packs {
                Ok(usages) => {
                    let packs = usages.iter().map(|usage| usage.pack).collect();
                    self.pack_lists.insert(segment.file.id, (segment, packs));
                }
                Err(error) => unreadable_files
                    .push(describe_failure(segment.pack_list.unwrap_or(segment.file), error)),
            }
        }

        let other_files = (segments.values().map(|segment| segment.file))
            .chain(segments.values().filter_map(|segment| segment.pack_list))
            .chain(collect_auxiliary_files(&references))
            .chain(records.values().filter_map(|record| record.payload_file))
            .chain(checkpoint_files.values().filter_map(|files| files.payload_file))
            .chain(checkpoint_files.values().flat_map(|files| &files.base_files).copied())
            .chain(view.collector.sweep.as_ref().and_then(|sweep| sweep.files.get_file()));
        let packs = self.pack_lists.values().map(|(_, packs)| packs.clone());
        Ok(LiveFileListing {
            file_lists: packs.chain([other_files.collect()]).collect(),
            unreadable_files,
            may_omit_segments,
        })
    }
}
