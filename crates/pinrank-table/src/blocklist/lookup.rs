//! Finds the bars of given IDs. It reads a block only if that file's filter accepts one of them.

use std::sync::{Arc, Weak};

use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileRef, Result, RowIds};

use super::file::FileIndex;
use super::legacy_file::LegacyFile;
use super::{
    Blocklist, BlocklistChange, BlocklistFile, BlocklistRecord, BlocklistStore, Levels, RecordOrder,
};
use crate::segment::run_cpu_task;
use crate::{Pin, Tables};

const CONCURRENT_FILE_COUNT: usize = 16;
/// This many probes of filters take about half a millisecond.
const MAX_INLINE_PROBE_COUNT: usize = 8192;
/// Bounds the memory of a lookup that needs many blocks of one file.
const CONCURRENT_BLOCK_COUNT: usize = 64;

/// Reads the bars of one version. Its files must stay pinned while it is in use.
#[derive(Clone)]
pub struct BlocklistReader {
    pub(super) store: BlocklistStore,
    pub(super) levels: Arc<Levels>,
    pub(super) legacy_file: Arc<LegacyFile>,
    /// Oldest first.
    pub(super) changes: Arc<[Arc<BlocklistChange>]>,
    pub(super) delta: Arc<DeltaCell>,
    _pin: Option<Pin>,
}

/// The effect of the changes on the files.
pub(super) struct Delta {
    /// The new bars and the lifted ones, ascending.
    pub records: Arc<Vec<BlocklistRecord>>,
    /// The number of bars with the changes.
    pub id_count: u64,
}

type DeltaCell = tokio::sync::OnceCell<Arc<Delta>>;

/// Lets the concurrent readers of one version share a delta, which is large after a bulk takedown.
/// It is freed with the last of them, so cached versions hold none.
#[derive(Debug, Default)]
pub(super) struct SharedDelta(Mutex<Weak<DeltaCell>>);

impl SharedDelta {
    fn get_cell(&self) -> Arc<DeltaCell> {
        let mut shared = self.0.lock();
        let cell = shared.upgrade().unwrap_or_default();
        *shared = Arc::downgrade(&cell);
        cell
    }
}

impl Clone for SharedDelta {
    /// A blocklist is cloned to be changed, so the clone shares nothing.
    fn clone(&self) -> Self {
        Self::default()
    }
}

impl Tables {
    /// Returns a reader of `blocklist`. Only a file of format version 1 is read now.
    pub async fn open_blocklist(&self, blocklist: &Blocklist) -> Result<BlocklistReader> {
        let store = &self.inner.blocklist_store;
        let legacy_file = match blocklist.stored.get_legacy_file() {
            Some(file) => store.read_legacy_file(file).await?,
            None => Arc::default(),
        };
        let levels = blocklist.stored.get_levels().cloned().unwrap_or_default();
        let (changes, delta) = (blocklist.changes[..].into(), blocklist.delta.get_cell());
        Ok(BlocklistReader { levels, legacy_file, changes, delta, ..BlocklistReader::new(store) })
    }
}

impl Pin {
    /// Returns a reader of the pinned version's bars, which keeps the pin.
    pub async fn open_blocklist(self) -> Result<BlocklistReader> {
        let reader = self.tables().open_blocklist(&self.snapshot().blocklist).await?;
        Ok(BlocklistReader { _pin: Some(self), ..reader })
    }
}

impl BlocklistReader {
    /// Returns a reader without bars.
    pub(super) fn new(store: &BlocklistStore) -> Self {
        let (levels, legacy_file, changes, delta, _pin) = Default::default();
        Self { store: store.clone(), levels, legacy_file, changes, delta, _pin }
    }

    /// Returns whether it is known without I/O that no ID is barred.
    pub(crate) fn is_empty(&self) -> bool {
        self.count_stored_ids() == 0 && self.changes.is_empty()
    }

    /// Returns the bars of `sorted_ids`, which are unique, ascending by ID.
    pub async fn find_records(&self, sorted_ids: RowIds) -> Result<Vec<BlocklistRecord>> {
        let (stored, changes) =
            (self.find_stored_records(&sorted_ids).await?, self.changes.clone());
        let byte_count = sorted_ids.count_bytes() as u64;
        run_cpu_task(byte_count, move || Ok(apply_changes(&sorted_ids, &stored, &changes))).await
    }

    /// Returns the number of barred IDs.
    pub async fn count_ids(&self) -> Result<u64> {
        Ok(self.get_delta().await?.id_count)
    }

    fn count_stored_ids(&self) -> u64 {
        self.levels.id_count + self.legacy_file.count_ids() as u64
    }

    /// A takedown commits without reading the files, so only a lookup shows what it has changed.
    pub(super) async fn get_delta(&self) -> Result<&Arc<Delta>> {
        let compute_delta = async {
            let (changes, stored_count) = (self.changes.clone(), self.count_stored_ids());
            let byte_count = changes.iter().map(|change| change.ids.count_bytes() as u64).sum();
            let list_ids = move || {
                Ok((
                    RowIds::concat(changes.iter().map(|change| &change.ids)).sort_unique(),
                    changes,
                ))
            };
            let (ids, changes) = run_cpu_task(byte_count, list_ids).await?;
            let stored = self.find_stored_records(&ids).await?;
            run_cpu_task(byte_count, move || {
                let mut records = apply_changes(&ids, &stored, &changes);
                let id_count = (stored_count + records.len() as u64) - stored.len() as u64;
                records.extend(stored);
                let records = RecordOrder::Version.combine_records(records).into();
                Ok(Arc::new(Delta { records, id_count }))
            })
            .await
        };
        self.delta.get_or_try_init(|| Box::pin(compute_delta)).await
    }

    async fn find_stored_records(&self, ids: &RowIds) -> Result<Vec<BlocklistRecord>> {
        let mut files = Vec::from_iter(self.levels.iter_levels(RecordOrder::Id).flatten().cloned());
        files.retain(|file| !select_ids(ids, file).is_empty());
        let probe_count: usize = files.iter().map(|file| select_ids(ids, file).len()).sum();
        let reads = Vec::from_iter(files.iter().map(|file| self.store.read_index(file)));
        let indexes: Vec<_> =
            stream::iter(reads).buffered(CONCURRENT_FILE_COUNT).try_collect().await?;
        let probed_ids = ids.clone();
        let selections = run_computation(probe_count > MAX_INLINE_PROBE_COUNT, move || {
            let mut selections = Vec::new();
            for (file, index) in files.into_iter().zip(indexes) {
                let numbers = index.select_id_blocks(&select_ids(&probed_ids, &file));
                let chunks = numbers.chunks(CONCURRENT_BLOCK_COUNT);
                selections
                    .extend(chunks.map(|numbers| (file.file, index.clone(), numbers.to_vec())));
            }
            Ok(selections)
        });
        let searches = (selections.await?.into_iter())
            .map(|(file, index, numbers)| self.search_blocks(file, index, numbers, ids));
        let searches = stream::iter(Vec::from_iter(searches)).buffered(CONCURRENT_FILE_COUNT);
        let mut records: Vec<_> = searches.try_concat().await?;
        let (legacy_file, ids) = (self.legacy_file.clone(), ids.clone());
        let count = records.len() + ids.len().min(legacy_file.count_ids());
        run_cpu_task((count * size_of::<BlocklistRecord>()) as u64, move || {
            records.extend(legacy_file.find_records(&ids));
            Ok(RecordOrder::Id.combine_records(records))
        })
        .await
    }

    /// Returns the records with one of `sorted_ids` in the blocks of `file` that have `numbers`.
    async fn search_blocks(
        &self,
        file: FileRef,
        index: Arc<FileIndex>,
        numbers: Vec<usize>,
        sorted_ids: &RowIds,
    ) -> Result<Vec<BlocklistRecord>> {
        let entries = numbers.iter().map(|&number| &index.blocks[number]).collect();
        let mut records = Vec::new();
        for block in self.store.read_blocks(&file, entries).await? {
            let (Some(first), Some(last)) = (block.first(), block.last()) else { continue };
            let sorted_ids =
                sorted_ids.slice(sorted_ids.find_range(first.id.as_ref(), last.id.as_ref()));
            let is_selected = |record: &&BlocklistRecord| sorted_ids.contains(record.id.as_ref());
            records.extend(block.iter().filter(is_selected).cloned());
        }
        Ok(records)
    }
}

fn select_ids(sorted_ids: &RowIds, file: &BlocklistFile) -> RowIds {
    sorted_ids.slice(sorted_ids.find_range(file.first_key.id.as_ref(), file.last_key.id.as_ref()))
}

/// Returns the bars of `sorted_ids` after `changes`, given those before them. All are sorted by ID.
fn apply_changes(
    sorted_ids: &RowIds,
    stored: &[BlocklistRecord],
    changes: &[Arc<BlocklistChange>],
) -> Vec<BlocklistRecord> {
    // Each is an index into `sorted_ids`, and one into `changes`.
    let changed_count = changes.iter().map(|change| change.ids.len()).sum();
    let mut effects = Vec::with_capacity(sorted_ids.len().min(changed_count));
    for (change_index, change) in changes.iter().enumerate() {
        effects.extend(sorted_ids.intersect(&change.ids).iter().map(|pair| (pair.0, change_index)));
    }
    effects.sort_unstable();
    let (mut reasons, mut stored) = (vec![None; changes.len()], stored.iter().cloned().peekable());
    let mut records = Vec::with_capacity(sorted_ids.len().min(effects.len() + stored.len()));
    for effects in effects.chunk_by(|left, right| left.0 == right.0) {
        let id = sorted_ids.get_id(effects[0].0);
        records.extend(std::iter::from_fn(|| stored.next_if(|record| record.id.as_ref() < id)));
        let mut record = stored.next_if(|record| record.id.as_ref() == id);
        for &(_, index) in effects {
            record = changes[index].entry.as_ref().map(|entry| {
                record.unwrap_or_else(|| {
                    let reason = reasons[index].get_or_insert_with(|| Arc::from(&*entry.reason));
                    BlocklistRecord {
                        id: id.to_id(),
                        version: entry.version,
                        reason: Arc::clone(reason),
                    }
                })
            });
        }
        records.extend(record);
    }
    records.extend(stored);
    records
}
