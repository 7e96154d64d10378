//! Reads and commits chunks concurrently.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Error, Result, anyhow, ensure};
use futures::{Stream, StreamExt, stream};
use indicatif::ProgressBar;
use parking_lot::Mutex;
use pinrank_client::{Client, Table, WriteData};
use pinrank_core::api::MAX_LISTED_IDS;
use pinrank_core::api::{TableDescription, WriteChunk, WriteCommand};
use pinrank_core::{ErrorCode, RowId, RowIdRef, RowIds};
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::task::spawn_blocking;
use tokio::time::sleep;

use super::chunks::{Chunk, ChunkReader, RowConverter};
use super::profile::CountedSplit;
use super::progress::{Progress, explain_earlier_node};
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
    pub progress: Progress,
    pub progress_bar: ProgressBar,
    /// If set, a chunk that would replace a row fails with this message.
    pub replacement_error: Option<String>,
    /// Once this is set, no more chunks are read.
    pub first_error: Mutex<Option<Error>>,
    /// The number of rows that were skipped because their IDs are barred, and the first of those IDs.
    pub barred_rows: Mutex<(u64, Vec<RowId>)>,
    /// The number of exported rows that were refused because an object does not match its record.
    pub stale_row_count: Mutex<u64>,
}

impl Uploader {
    /// After an error or a signal, the chunks in flight still finish, so that their work is kept.
    pub async fn upload_splits(
        self: &Arc<Self>,
        sequences: Vec<Vec<CountedSplit>>,
        job_count: usize,
    ) -> Result<()> {
        let permits = Semaphore::new(job_count);
        let uploads = stream::iter(sequences)
            .flat_map_unordered(job_count, |splits| Box::pin(self.read_chunks(splits, &permits)))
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
    pub fn summarize_barred_rows(&self) -> (u64, RowIds) {
        let (count, ids) = &*self.barred_rows.lock();
        (*count, RowIds::from_iter(ids).sort_unique())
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
        splits: Vec<CountedSplit>,
        permits: &'a Semaphore,
    ) -> impl Stream<Item = Result<(Chunk, SemaphorePermit<'a>)>> {
        stream::try_unfold(ChunkReader::new(splits), move |mut reader| async move {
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
    /// is refused for one is bisected. The refused rows stay uncommitted.
    async fn upload_chunk(&self, chunk: Chunk) -> Result<()> {
        let mut chunks = vec![chunk];
        while let Some(chunk) = chunks.pop() {
            match self.commit_chunk(&chunk).await {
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
        let id = chunk.list_ids(&self.description.id_column).get_id(0).to_id();
        self.progress_bar
            .suspend(|| print_message(format_args!("ID {id} is not restored: {error:#}")));
    }

    async fn commit_chunk(&self, chunk: &Chunk) -> Result<()> {
        let Chunk { file, rows, .. } = chunk;
        if let Some(error) = &self.replacement_error {
            let table = Table::new(self.client.clone(), &self.description.table);
            ensure!(!chunk.overlaps_table(&table, &self.description.id_column).await?, "{error}");
        }
        self.send_chunk(chunk).await.map_err(explain_earlier_node).with_context(|| {
            format!("{}: rows {} to {}", file.path.display(), rows.start, rows.end - 1)
        })?;
        self.progress_bar.inc(rows.end - rows.start);
        Ok(())
    }

    async fn send_chunk(&self, chunk: &Chunk) -> pinrank_core::Result<()> {
        let command = WriteCommand::Import(WriteChunk {
            table: self.description.table.clone(),
            table_id: self.description.table_id,
            chunk: self.progress.create_chunk(&chunk.file, chunk.rows.clone()),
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
                        acknowledgment
                            .barred_ids
                            .iter()
                            .map(RowIdRef::to_id)
                            .take(MAX_LISTED_IDS - ids.len()),
                    );
                    return Ok(());
                }
            }
        }
    }
}

/// Returns whether a write was refused for the object that one of its references names.
fn is_stale_reference(error: &Error) -> bool {
    error.downcast_ref::<pinrank_core::Error>().is_some_and(|error| {
        error.code == ErrorCode::InvalidArgument && error.message.contains("': object '")
    })
}
