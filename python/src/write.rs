//! Streams a Python source of record batches into one commit.

use std::iter;
use std::sync::{Arc, PoisonError, RwLock};

use futures::stream;
use pinrank_client::api::{Acknowledgment, WriteCommand};
use pinrank_client::{Client, Error, Result, WriteData, measure_rows};
use pyo3::prelude::*;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::capsule::{import_batch, import_schema};
use crate::copy::{CancellationFlag, SliceCopier};
use crate::runtime::{block_on, get_runtime};

/// A smaller write is copied whole, because the client hedges only batches that it holds.
const MIN_INCREMENTAL_COPY_BYTES: usize = 8 << 20;
/// The slices that can be sent while the source produces its next batch.
const QUEUED_SLICE_COUNT: usize = 8;

/// Writes a `pyarrow.RecordBatchReader` whose batches are all in memory, so that they can be resent.
pub fn write_batches(
    client: &Client,
    command: WriteCommand,
    reader: &Bound<'_, PyAny>,
    cancellation: CancellationFlag,
) -> PyResult<Acknowledgment> {
    let (py, schema) = (reader.py(), import_schema(&reader.getattr("schema")?)?);
    let batches: Vec<_> =
        reader.try_iter()?.map(|batch| import_batch(&batch?)).collect::<PyResult<_>>()?;
    let byte_counts = batches.iter().map(|batch| measure_rows(batch, 0..batch.num_rows()));
    if byte_counts.sum::<usize>() < MIN_INCREMENTAL_COPY_BYTES {
        let mut copier = SliceCopier::new(&cancellation);
        let slices = iter::from_fn(|| copier.copy_next_slice(&batches).transpose());
        return block_on(py, async {
            let data = WriteData::from_batches(schema, slices.collect::<Result<_>>()?);
            client.write_rows(command, data).await
        });
    }
    let batches = Arc::new(RwLock::new(Some(batches)));
    let shared_batches = batches.clone();
    let data = WriteData::from_repeatable_stream(schema, move || {
        let (batches, mut copier) = (shared_batches.clone(), SliceCopier::new(&cancellation));
        stream::iter(iter::from_fn(move || {
            match &*batches.read().unwrap_or_else(PoisonError::into_inner) {
                Some(batches) => copier.copy_next_slice(batches).transpose(),
                None => Some(Err(Error::invalid_argument("the write has returned"))),
            }
        }))
    });
    let outcome = block_on(py, client.write_rows(command, data));
    // The transport may still poll an abandoned attempt, which must neither read nor free the rows.
    let _batches = batches.write().unwrap_or_else(PoisonError::into_inner).take();
    outcome
}

/// Writes the batches of a `pyarrow.RecordBatchReader` as they are read.
///
/// The calling thread reads the source while a task sends it, so the source's exceptions propagate
/// unchanged. Only an explicit `None` ends the rows: a channel that closes early commits nothing.
/// Each batch is copied before the next is requested, so the source may reuse its buffers.
pub fn write_rows(
    client: Client,
    command: WriteCommand,
    reader: &Bound<'_, PyAny>,
    cancellation: CancellationFlag,
) -> PyResult<Acknowledgment> {
    let py = reader.py();
    let (sender, receiver) = mpsc::channel(QUEUED_SLICE_COUNT);
    let batches = stream::try_unfold(receiver, |mut receiver| async move {
        let batch: Option<_> =
            receiver.recv().await.ok_or_else(|| Error::invalid_argument("the source failed"))?;
        Ok(batch.map(|batch| (batch, receiver)))
    });
    let data = WriteData::from_stream(import_schema(&reader.getattr("schema")?)?, batches);
    let write = async move { client.write_rows(command, data).await };
    let task = AbortOnDropHandle::new(get_runtime(py)?.spawn(write));

    let messages = reader.try_iter()?.map(|batch| import_batch(&batch?).map(Some));
    let mut outcome = std::pin::pin!(async { task.await.map_err(Error::internal)? });
    for message in messages.chain([Ok(None)]) {
        let message = message?;
        py.check_signals()?;
        let send_message = async {
            let mut copier = SliceCopier::new(&cancellation);
            while let Some(slice) = copier.copy_next_slice(message.as_slice())? {
                if sender.send(Some(slice)).await.is_err() {
                    return Ok(false);
                }
            }
            Ok(message.is_some() || sender.send(None).await.is_ok())
        };
        // The write ends early if it is refused, or if its request ID is already committed.
        let early_acknowledgment = block_on(py, async {
            tokio::select! {
                is_sent @ (Ok(true) | Err(_)) = send_message => is_sent.map(|_| None),
                outcome = &mut outcome => outcome.map(Some),
            }
        })?;
        if let Some(acknowledgment) = early_acknowledgment {
            return Ok(acknowledgment);
        }
    }
    block_on(py, outcome)
}
