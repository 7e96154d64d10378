//! Reads and commits chunks concurrently.

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, bail};
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use pinrank_client::{Client, WriteData};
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
    /// Once this is set, no more chunks are read.
    pub first_error: Mutex<Option<Error>>,
    /// The number of rows that were skipped because their IDs are barred, and the first of those IDs.
    pub barred_rows: Mutex<(u64, Vec<i64>)>,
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
                    tokio::spawn(async move { uploader.commit_chunk(chunk).await }).await?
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
        let Some(error) = self.first_error.lock().take() else { return Ok(()) };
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

    async fn commit_chunk(&self, mut chunk: Chunk) -> Result<()> {
        let version = self.write_chunk(&chunk).await?;
        // A repeat is acknowledged with the earlier run's commit, even if a restore has undone it.
        if version <= self.description.version && self.description.is_rolled_back(version) {
            chunk.unconfirmed = None;
            self.write_chunk(&chunk).await?;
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
            Some(record) => record.request_id.clone(),
            None => block_in_place(|| self.progress.start_chunk(file, rows.clone()))?,
        };
        let outcome = self.send_chunk(chunk, request_id).await;
        // A refusal says nothing about the attempt of an earlier run.
        if outcome
            .as_ref()
            .err()
            .is_none_or(|error| is_refusal(error.code) && unconfirmed.is_none())
        {
            block_in_place(|| {
                self.progress.finish_chunk(file, rows.start, outcome.as_ref().ok().copied())
            })?;
        }
        outcome.map_err(|error| match error.code {
            ErrorCode::AlreadyExists => anyhow!("an earlier run committed them with other contents, such as a referenced file that has changed; --restart writes all rows again"),
            _ => error.into(),
        }).context(location)
    }

    async fn send_chunk(&self, chunk: &Chunk, request_id: String) -> pinrank_core::Result<u64> {
        let command = WriteCommand::Upsert(WriteRows {
            table: self.description.table.clone(),
            request_id: Some(request_id),
            base_version: None,
            table_id: Some(self.description.table_id),
        });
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
