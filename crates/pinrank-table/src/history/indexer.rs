//! Replaces the records of commits by runs. Each step compares the progress, so any number of nodes
//! may index one table.

use std::cmp::Reverse;
use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;

use pinrank_catalog::{
    Compare, KeyRange, KeyValue, Operation, RangeQuery, Revision, Transaction, encode_record,
};
use pinrank_core::api::ChangeType;
use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use pinrank_core::{Error, ErrorCode, FileId, FileRef, IdType, MAX_ID_BYTES, Result, TableId};
use pinrank_storage::UploadKind;
use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

use super::entry::{Entry, Key, RowChange, WriteDetails, WritePosition};
use super::record::{CommitRecord, PatchFileRows, RowName, WriteRecord};
use super::run::{PartWriter, Run};
use crate::keys::{TableKeys, parse_key_suffix};
use crate::log::PayloadUpload;
use crate::{RowAddress, Tables};

/// The number of records in memory at once: at most 16 MiB, or 80 MiB of the longest takedowns.
const PAGE_RECORD_COUNT: usize = 256;
/// Bounds the memory of a step.
const MAX_STEP_ROW_COUNT: usize = if cfg!(test) { 1000 } else { 1 << 17 };
/// This many steps are encoded and uploaded while the rows of the next are read.
const BACKGROUND_STEP_COUNT: usize = 2;
/// Up to this many rows are indexed without a reservation, so that no takedown waits for a bulk load.
const MAX_UNRESERVED_ROW_COUNT: usize = 16_384;

/// What the runs contain.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(super) struct Progress {
    /// The last version that had no record, or whose entries are partly lost; or 0.
    pub unrecorded_version: u64,
    /// The last version that is indexed completely.
    pub version: u64,
    /// The number of indexed rows of the next record.
    pub row_count: u64,
    /// The modification revision of the key, or 0.
    #[serde(skip)]
    revision: Revision,
}

impl Progress {
    pub fn decode(entry: Option<&KeyValue>) -> Result<Self> {
        let Some(entry) = entry else { return Ok(Self::default()) };
        Ok(Self { revision: entry.mod_revision, ..entry.decode_record()? })
    }

    pub fn compare_revision(self, keys: TableKeys) -> Compare {
        Compare::mod_revision(keys.progress_key(), self.revision)
    }
}

/// What becomes of a record that needs a file which is `DATA_CORRUPTED`.
#[derive(Clone, Copy, PartialEq)]
pub(super) enum LossPolicy {
    Fail,
    /// Only an admin decides that the file will not return.
    Skip,
}

impl Tables {
    /// Returns once no version up to `last_version` has a record.
    pub(crate) async fn index_history(&self, table_id: TableId, last_version: u64) -> Result<()> {
        self.index_records(table_id, last_version, LossPolicy::Fail).await
    }

    pub(super) async fn index_records(
        &self,
        table_id: TableId,
        last_version: u64,
        loss_policy: LossPolicy,
    ) -> Result<()> {
        let (keys, mut failed_attempt) = (TableKeys(table_id), None);
        let lock = self.inner.histories.indexer_locks.get_with(table_id, Arc::default);
        let range = KeyRange::new(keys.record_prefix(), keys.record_key(last_version) + "\0");
        let mut guard = None;
        loop {
            // A call with nothing to do must not wait for the indexing of later versions.
            let query = RangeQuery::new(range.clone());
            let count = Operation::Get(query.clone().with_limit(0));
            let reads = [Operation::get(keys.progress_key()), count];
            let result = self.catalog().transact(Transaction::new([], reads)).await?;
            if result.reads[1].key_count == 0 {
                return Ok(());
            }
            if guard.is_none() {
                guard = Some(lock.lock().await);
                continue;
            }
            let progress = Progress::decode(result.get_entry(0))?;
            // After a step of another node, the files that the attempt was reading may be deleted.
            if let Some((revision, outcome)) = failed_attempt.take()
                && revision == progress.revision
            {
                self.open_log(table_id).read_state().await?;
                return outcome;
            }
            let query = query.with_limit(PAGE_RECORD_COUNT).with_revision(result.revision);
            let records = self.catalog().read_large_values(query).await?.entries;
            let mut indexer = Indexer {
                tables: self,
                keys,
                loss_policy,
                progress,
                entries: Vec::new(),
                rows: Vec::new(),
                addresses: Vec::new(),
                reservation: None,
                files: Vec::new(),
                steps: VecDeque::new(),
            };
            if let Err(error) = Box::pin(indexer.index_page(&records)).await {
                let error = error.with_context("cannot index the history");
                failed_attempt = Some((indexer.progress.revision, Err(error)));
            }
        }
    }
}

struct Indexer<'a> {
    tables: &'a Tables,
    keys: TableKeys,
    loss_policy: LossPolicy,
    /// The progress after the next step, with the revision of the last committed one.
    progress: Progress,
    /// The times and the writes of the next step.
    entries: Vec<Entry>,
    /// The rows of the next step.
    rows: Vec<RowChange>,
    /// The buffer of [`Self::add_rows`].
    addresses: Vec<RowAddress>,
    /// Covers all steps, once one is large.
    reservation: Option<PoolReservation>,
    /// The files of the records that the next step deletes.
    files: Vec<FileRef>,
    /// The uncommitted steps before the next, oldest first.
    steps: VecDeque<Step>,
}

struct Step {
    progress: Progress,
    files: Vec<FileRef>,
    run: AbortOnDropHandle<Result<(Run, PayloadUpload, Vec<RowChange>)>>,
}

/// Consecutive addresses with one write, type of change and segment.
struct AddressRun {
    source: (WritePosition, ChangeType, FileId),
    indexes: Range<usize>,
}

impl Indexer<'_> {
    async fn index_page(&mut self, records: &[KeyValue]) -> Result<()> {
        for entry in records {
            self.index_record(parse_key_suffix(&entry.key)?, entry.decode_record()?).await?;
        }
        self.start_step(self.progress.version);
        self.commit_steps(0).await
    }

    async fn index_record(&mut self, version: u64, record: CommitRecord) -> Result<()> {
        if version != self.progress.version + 1 {
            self.progress.unrecorded_version = self.progress.unrecorded_version.max(version - 1);
        }
        let writes = record.writes.read(self.tables.storage()).await;
        let writes = self.apply_loss_policy(version, writes)?;
        let total_count: u64 = writes.iter().map(|write| write.rows.count_rows()).sum();
        let mut rows = iter_rows(version, &writes).skip(self.progress.row_count as usize);
        while self.progress.row_count < total_count {
            if self.rows.len() >= MAX_STEP_ROW_COUNT {
                self.start_step(version);
                self.commit_steps(BACKGROUND_STEP_COUNT).await?;
            }
            let unread_count = (total_count - self.progress.row_count) as usize;
            let row_count = unread_count.min(MAX_STEP_ROW_COUNT - self.rows.len());
            self.reserve_rows(version, row_count).await?;
            self.add_rows(version, row_count, &mut rows).await?;
            self.progress.row_count += row_count as u64;
        }
        drop(rows);
        let CommitRecord { commit_id, unix_time_ms, clock_time_ms, .. } = record;
        self.entries.push(Key::Time(Reverse((unix_time_ms, version))).into());
        self.entries
            .extend(clock_time_ms.map(|time_ms| Key::create_clock_time(time_ms, version).into()));
        let token_ids = writes.iter().filter_map(|write| write.token_id).collect();
        let token_names = self.tables.read_token_names(token_ids).await?;
        for WriteRecord { sequence, operation, token_id, reason, .. } in writes {
            let token_name = token_id.and_then(|token_id| token_names.get(&token_id).cloned());
            let details =
                WriteDetails { commit_id, unix_time_ms, token_id, token_name, operation, reason };
            let key = Key::Write((version, sequence));
            self.entries.push(Entry { key, details: Some(details.into()) });
        }
        self.files.extend(record.writes.get_file());
        (self.progress.version, self.progress.row_count) = (version, 0);
        Ok(())
    }

    /// Allocates for `row_count` more rows of `version`.
    async fn reserve_rows(&mut self, version: u64, row_count: usize) -> Result<()> {
        if self.reservation.is_none() && self.rows.len() + row_count > MAX_UNRESERVED_ROW_COUNT {
            let snapshot = self.tables.open_cache(self.keys.0).await?.get_version(version).await?;
            let id_bytes = match snapshot.schema.id_type() {
                IdType::Integer => 0,
                _ => MAX_ID_BYTES,
            };
            // The addresses and the IDs that are being read take as much as another step.
            let step_bytes = MAX_STEP_ROW_COUNT * (size_of::<RowChange>() + id_bytes);
            let byte_count = (BACKGROUND_STEP_COUNT + 2) * step_bytes;
            let pool = MemoryPool::get_global();
            self.reservation = Some(pool.reserve_bytes(Consumer::HistorySteps, byte_count).await);
        }
        // The copies of a vector that doubles stay resident until the allocator purges them.
        match self.reservation {
            Some(_) => self.rows.reserve_exact(MAX_STEP_ROW_COUNT - self.rows.len()),
            None => self.rows.reserve(row_count),
        }
        Ok(())
    }

    /// Adds the next `row_count` of `rows`.
    async fn add_rows<'r>(
        &mut self,
        version: u64,
        row_count: usize,
        rows: &mut impl Iterator<Item = ChangedRow<'r>>,
    ) -> Result<()> {
        let (mut addresses, mut runs) =
            (std::mem::take(&mut self.addresses), Vec::<AddressRun>::new());
        addresses.clear();
        let mut patch_ranges = Vec::<(_, &PatchFileRows, Range<usize>)>::new();
        for (write, change_type, name) in rows.take(row_count) {
            match name {
                RowName::Id(id) => self.rows.push((write, id, change_type)),
                RowName::Address(address) => {
                    addresses.reserve_exact(row_count - addresses.len());
                    let (source, index) = ((write, change_type, address.segment), addresses.len());
                    match runs.last_mut() {
                        Some(run) if run.source == source => run.indexes.end += 1,
                        _ => runs.push(AddressRun { source, indexes: index..index + 1 }),
                    }
                    addresses.push(address);
                }
                RowName::PatchRow(file_rows, index) => match patch_ranges.last_mut() {
                    Some((_, _, range)) if index > 0 => range.end = index + 1,
                    _ => patch_ranges.push((write, file_rows, index..index + 1)),
                },
            }
        }
        for (write, file_rows, range) in patch_ranges {
            let snapshot = self.tables.open_cache(self.keys.0).await?.get_version(version).await?;
            let ids = self.tables.read_patched_ids(&snapshot.schema, file_rows, range).await;
            let ids = self.apply_loss_policy(version, ids)?;
            self.rows.extend(ids.into_iter().map(|id| (write, id, ChangeType::Update)));
        }
        // Only a segment that the commit removed is read from the previous version.
        for read_version in [version, version - 1] {
            if runs.is_empty() {
                break;
            }
            let snapshot =
                self.tables.open_cache(self.keys.0).await?.get_version(read_version).await?;
            let is_present = |run: &mut AddressRun| snapshot.find_segment(run.source.2).is_some();
            let present_runs = Vec::from_iter(runs.extract_if(.., is_present));
            // One lost segment must not hide the IDs of the others.
            let loss_policy = self.loss_policy;
            for runs in present_runs.chunk_by(|left, right| {
                left.indexes.end == right.indexes.start
                    && (loss_policy == LossPolicy::Fail || left.source.2 == right.source.2)
            }) {
                let indexes = runs[0].indexes.start..runs[runs.len() - 1].indexes.end;
                let ids = self.tables.read_row_ids(&snapshot, &addresses[indexes]).await;
                let mut ids = self.apply_loss_policy(version, ids)?.into_iter();
                for AddressRun { source: (write, change_type, _), indexes } in runs {
                    let ids = ids.by_ref().take(indexes.len());
                    self.rows.extend(ids.map(|id| (*write, id, *change_type)));
                }
            }
        }
        self.addresses = addresses;
        runs.first().map_or(Ok(()), |run| {
            Err(Error::data_corrupted(format!(
                "the record of version {version} names the absent segment {}",
                run.source.2
            )))
        })
    }

    fn apply_loss_policy<T>(&mut self, version: u64, outcome: Result<Vec<T>>) -> Result<Vec<T>> {
        match outcome {
            Err(error)
                if error.code == ErrorCode::DataCorrupted
                    && self.loss_policy == LossPolicy::Skip =>
            {
                tracing::warn!(%error, version, "the history lacks lost rows");
                self.progress.unrecorded_version = self.progress.unrecorded_version.max(version);
                Ok(Vec::new())
            }
            outcome => outcome,
        }
    }

    /// Begins to store the entries, which end by `last_version`, as a run.
    fn start_step(&mut self, last_version: u64) {
        let (entries, files) = (std::mem::take(&mut self.entries), std::mem::take(&mut self.files));
        let rows = std::mem::take(&mut self.rows);
        let storage = self.tables.storage().for_table(self.keys.0);
        let write_run = async move {
            let (writer, rows) = PartWriter::from_unsorted(entries, rows).await?;
            let entry_count = writer.entry_count;
            let (part, upload) = writer.finish(&storage, UploadKind::Metadata).await?;
            Ok((
                Run { entry_count, last_version, parts: Vec::from_iter(part), merge: None },
                upload,
                rows,
            ))
        };
        let run = AbortOnDropHandle::new(tokio::spawn(write_run));
        self.steps.push_back(Step { progress: self.progress, files, run });
    }

    /// Commits the oldest steps until `kept_count` remain. Each deletes the records that it completes.
    /// The next step must be empty.
    async fn commit_steps(&mut self, kept_count: usize) -> Result<()> {
        let (keys, storage) = (self.keys, self.tables.storage().for_table(self.keys.0));
        while self.steps.len() > kept_count
            && let Some(Step { progress, files, run }) = self.steps.pop_front()
        {
            let (run, upload, rows) = run.await.map_err(Error::internal)??;
            // The allocator would give each new buffer other pages, and keep the freed ones resident.
            self.rows = rows;
            let end_key = keys.record_key(progress.version) + "\0";
            let mut operations = storage.create_tombstones(&files);
            operations.extend([
                Operation::put(keys.generate_run_key(), encode_record(&run)),
                Operation::put(keys.progress_key(), encode_record(&progress)),
                Operation::Delete(KeyRange::new(keys.record_prefix(), end_key)),
            ]);
            let compares = [self.progress.compare_revision(keys), keys.compare_not_dropped()];
            let transaction = Transaction::new(compares, operations);
            let revision = self.tables.commit_history_step(transaction, upload).await?;
            self.progress.revision = revision.ok_or_else(|| {
                Error::unavailable("another node has taken a step, or the upload expired")
            })?;
        }
        Ok(())
    }
}

type ChangedRow<'a> = (WritePosition, ChangeType, RowName<'a>);

fn iter_rows(
    version: u64,
    writes: &[WriteRecord],
) -> Box<dyn Iterator<Item = ChangedRow<'_>> + Send + '_> {
    Box::new(writes.iter().flat_map(move |write| {
        let position = (version, write.sequence);
        write.rows.iter().map(move |(change_type, name)| (position, change_type, name))
    }))
}
