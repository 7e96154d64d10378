//! Reads and commits chunks concurrently.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use pinrank_client::{Client, Table, WriteData};
use pinrank_core::ErrorCode;
use pinrank_core::api::MAX_LISTED_IDS;
use pinrank_core::api::{TableDescription, WriteCommand, WriteRows};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::{block_in_place, spawn_blocking};
use tokio::time::sleep;

use super::chunks::{Chunk, ChunkReader, RowConverter};
use super::progress::ProgressFile;
use super::survey::CountedSplit;
use crate::commands::output::print_message;
use crate::process::listen_for_stop_signal;

/// The delays before repeating a refused write. The client itself repeats a failed one.
const RETRY_DELAYS_MS: [u64; 6] = [250, 500, 1000, 2000, 4000, 8000];
const INTERRUPTED_EXIT_CODE: i32 = 130;

pub(super) struct Uploader {
    pub client: Client,
    /// The table at the start of this run.
    pub description: TableDescription,
    pub converter: RowConverter,
    pub progress: ProgressFile,
    pub progress_bar: ProgressBar,
    pub repeat_unconfirmed: bool,
    /// If set, a chunk that would replace a row fails with this message.
    pub replacement_error: Option<String>,
    /// Once this is set, no more chunks are read.
    pub first_error: Mutex<Option<Error>>,
    /// The number of rows that were skipped because their IDs are barred, and the first of those IDs.
    pub barred_rows: Mutex<(u64, Vec<i64>)>,
    /// The number of exported rows that were refused because an object does not match its record.
    pub stale_row_count: Mutex<u64>,
}

impl Uploader {
    /// After an error or a signal, the chunks in flight still finish, so that none is unconfirmed.
    pub async fn upload_splits(
        self: &Arc<Self>,
        splits: Vec<CountedSplit>,
        job_count: usize,
    ) -> Result<()> {
        let permits = Semaphore::new(job_count);
        let uploads = stream::iter(splits)
            .flat_map_unordered(job_count, |split| Box::pin(self.read_chunks(split, &permits)))
            .for_each_concurrent(None, |job| async {
                let commit = async {
                    let ((chunk, _permit), uploader) = (job?, self.clone());
                    tokio::spawn(async move { uploader.upload_chunk(chunk).await }).await?
                };
                if let Err(error) = commit.await {
                    self.first_error.lock().get_or_insert(error);
                }
            });
        tokio::select! {
            biased;
            outcome = self.handle_signals() => outcome?,
            () = uploads => {}
        }
        let row_count = self.progress_bar.position();
        self.progress_bar.finish_and_clear();
        let error = match (self.first_error.lock().take(), *self.stale_row_count.lock()) {
            (Some(error), _) => error,
            (None, 0) => return Ok(()),
            (None, count) => anyhow!(
                "all rows are restored except the {count} listed above, whose referenced objects have \
                 changed or vanished since the export; put the objects back before you resume"
            ),
        };
        print_message(format_args!(
            "This run committed {row_count} rows. Repeat the command to resume."
        ));
        Err(error)
    }

    /// Returns the number of barred rows, and some of their IDs, ascending.
    pub fn summarize_barred_rows(&self) -> (u64, Vec<i64>) {
        let (count, mut ids) = self.barred_rows.lock().clone();
        ids.sort_unstable();
        (count, ids)
    }

    /// Stops the import on the first signal, and exits on the second.
    async fn handle_signals(&self) -> Result<()> {
        listen_for_stop_signal()?.await;
        self.first_error.lock().get_or_insert(anyhow!("the import was interrupted"));
        self.progress_bar.suspend(|| {
            print_message("Finishing the chunks in flight. Interrupt again to exit now.")
        });
        listen_for_stop_signal()?.await;
        std::process::exit(INTERRUPTED_EXIT_CODE)
    }

    /// Yields each chunk with the permit that covers its memory.
    fn read_chunks<'a>(
        self: &Arc<Self>,
        split: CountedSplit,
        permits: &'a Semaphore,
    ) -> impl Stream<Item = Result<(Chunk, SemaphorePermit<'a>)>> {
        stream::try_unfold(ChunkReader::new(split), move |mut reader| async move {
            let permit = permits.acquire().await?;
            if self.first_error.lock().is_some() {
                return Ok(None);
            }
            let uploader = self.clone();
            let read_chunk =
                move || (reader.read_chunk(&uploader.converter, &uploader.progress), reader);
            let (chunk, reader) = spawn_blocking(read_chunk).await?;
            Ok(chunk?.map(|chunk| ((chunk, permit), reader)))
        })
    }

    /// One changed object must not block the restore of the other rows, so an export's chunk that
    /// is refused for one is bisected. The refused rows stay uncommitted in the progress file.
    async fn upload_chunk(&self, chunk: Chunk) -> Result<()> {
        let mut chunks = vec![chunk];
        while let Some(mut chunk) = chunks.pop() {
            match self.commit_chunk(&mut chunk).await {
                Err(error) if chunk.file.export.is_some() && is_stale_reference(&error) => {
                    let Range { start, end } = chunk.rows;
                    let middle = start.midpoint(end);
                    if middle == start {
                        self.report_stale_row(&chunk, &error);
                    } else {
                        chunks.extend(
                            [middle..end, start..middle].map(|rows| chunk.slice_rows(rows)),
                        );
                    }
                }
                outcome => outcome?,
            }
            if self.first_error.lock().is_some() {
                break;
            }
        }
        Ok(())
    }

    fn report_stale_row(&self, chunk: &Chunk, error: &Error) {
        *self.stale_row_count.lock() += 1;
        let id = chunk.list_ids(&self.description.id_column)[0];
        self.progress_bar
            .suspend(|| print_message(format_args!("ID {id} is not restored: {error:#}")));
    }

    async fn commit_chunk(&self, chunk: &mut Chunk) -> Result<()> {
        let version = self.write_chunk(chunk).await?;
        // A repeat is acknowledged with the earlier run's commit, even if a restore has undone it.
        if version <= self.description.version && self.description.is_rolled_back(version) {
            chunk.unconfirmed = None;
            self.write_chunk(chunk).await?;
        }
        self.progress_bar.inc(chunk.rows.end - chunk.rows.start);
        Ok(())
    }

    /// Returns the version that committed the chunk.
    async fn write_chunk(&self, chunk: &Chunk) -> Result<u64> {
        let Chunk { file, rows, unconfirmed, .. } = chunk;
        let location = format!("{}: rows {} to {}", file.path.display(), rows.start, rows.end - 1);
        let request_id = match unconfirmed {
            Some(record) if record.is_expired() && !self.repeat_unconfirmed => bail!(
                "{location} may have been committed, too long ago for the cluster to recognize a repeat; \
                 --repeat-unconfirmed writes them again, which undoes any later delete or update of them"
            ),
            Some(record) => {
                self.check_replacement(chunk).await?;
                record.request_id.clone()
            }
            None => {
                self.check_replacement(chunk).await?;
                block_in_place(|| self.progress.start_chunk(file, rows.clone()))?
            }
        };
        let outcome = self.send_chunk(chunk, request_id).await;
        // `INVALID_ARGUMENT` is final: no attempt with this request ID has committed, and none can.
        // Other refusals say nothing about the attempt of an earlier run.
        if outcome.as_ref().err().is_none_or(|error| {
            error.code == ErrorCode::InvalidArgument
                || is_refusal(error.code) && unconfirmed.is_none()
        }) {
            block_in_place(|| {
                self.progress.finish_chunk(file, rows.start, outcome.as_ref().ok().copied())
            })?;
        }
        outcome.map_err(|error| match error.code {
            ErrorCode::AlreadyExists => anyhow!("an earlier run committed them with other contents, such as a referenced file that has changed; --restart writes all rows again"),
            _ => error.into(),
        }).context(location)
    }

    async fn check_replacement(&self, chunk: &Chunk) -> Result<()> {
        let Some(error) = &self.replacement_error else { return Ok(()) };
        // Only `--repeat-unconfirmed` sends an expired chunk, and it asks to replace the rows.
        let is_expired = chunk.unconfirmed.as_ref().is_some_and(|record| record.is_expired());
        let table = Table::new(self.client.clone(), &self.description.table);
        if is_expired
            || self.progress.is_replacement_allowed(&chunk.file)
            || !chunk.overlaps_table(&table, &self.description.id_column, None).await?
        {
            return Ok(());
        }
        if let Some(record) = &chunk.unconfirmed {
            // An empty write with the chunk's request ID is refused if the chunk has committed, and
            // its repeat then changes nothing. If it succeeds, the chunk can never commit.
            let command = self.create_command(record.request_id.clone());
            let data = WriteData::from_batches(chunk.batches[0].schema(), Vec::new());
            match self.client.write_rows(command, data).await {
                Err(error) if error.code == ErrorCode::AlreadyExists => return Ok(()),
                // A record of release 0.1.0 answers any repeat with the chunk's acknowledgment.
                Ok(repeat) if repeat.row_count + repeat.barred_count > 0 => return Ok(()),
                outcome => outcome?,
            };
            block_in_place(|| self.progress.finish_chunk(&chunk.file, chunk.rows.start, None))?;
        }
        bail!("{error}")
    }

    fn create_command(&self, request_id: String) -> WriteCommand {
        WriteCommand::Upsert(WriteRows {
            table: self.description.table.clone(),
            request_id: Some(request_id),
            base_version: None,
            table_id: Some(self.description.table_id),
        })
    }

    async fn send_chunk(&self, chunk: &Chunk, request_id: String) -> pinrank_core::Result<u64> {
        let command = self.create_command(request_id);
        let mut delays = RETRY_DELAYS_MS.into_iter().map(Duration::from_millis);
        loop {
            let data = WriteData::from_batches(chunk.batches[0].schema(), chunk.batches.clone());
            match (self.client.write_rows(command.clone(), data).await, delays.next()) {
                (Err(error), Some(delay)) if error.code == ErrorCode::Overloaded => {
                    sleep(delay).await
                }
                (outcome, _) => {
                    let (acknowledgment, (count, ids)) = (outcome?, &mut *self.barred_rows.lock());
                    *count += acknowledgment.barred_count;
                    ids.extend(
                        acknowledgment.barred_ids.into_iter().take(MAX_LISTED_IDS - ids.len()),
                    );
                    return Ok(acknowledgment.version);
                }
            }
        }
    }
}

/// Returns whether a write that failed with `code` certainly committed nothing.
fn is_refusal(code: ErrorCode) -> bool {
    use ErrorCode::*;
    matches!(
        code,
        InvalidArgument | NotFound | Conflict | Overloaded | Unauthenticated | PermissionDenied
    )
}

/// Returns whether a write was refused for the object that one of its references names.
fn is_stale_reference(error: &Error) -> bool {
    error.downcast_ref::<pinrank_core::Error>().is_some_and(|error| {
        error.code == ErrorCode::InvalidArgument && error.message.contains("': object '")
    })
}
