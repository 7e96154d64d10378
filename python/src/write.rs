//! Streams a Python source of record batches into one commit.

use futures::stream;
use pinrank_client::api::{Acknowledgment, WriteCommand};
use pinrank_client::{Client, Error, WriteData};
use pyo3::prelude::*;
use tokio::sync::mpsc;
use tokio_util::task::AbortOnDropHandle;

use crate::capsule::{import_batch, import_schema};
use crate::runtime::{block_on, get_runtime};

/// Writes a `pyarrow.RecordBatchReader` whose batches are all in memory, so that they can be resent.
pub fn write_batches(
    client: &Client,
    command: WriteCommand,
    reader: &Bound<'_, PyAny>,
) -> PyResult<Acknowledgment> {
    let batches = reader.try_iter()?.map(|batch| import_batch(&batch?)).collect::<PyResult<_>>()?;
    let data = WriteData::from_batches(import_schema(&reader.getattr("schema")?)?, batches);
    block_on(reader.py(), client.write_rows(command, data))
}

/// Writes the batches of a `pyarrow.RecordBatchReader` as they are read.
///
/// The calling thread reads the source while a task sends it, so the source's exceptions propagate
/// unchanged. Only an explicit `None` ends the rows: a channel that closes early commits nothing.
pub fn write_rows(
    client: Client,
    command: WriteCommand,
    reader: &Bound<'_, PyAny>,
) -> PyResult<Acknowledgment> {
    let py = reader.py();
    let (sender, receiver) = mpsc::channel(1);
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
        // The write ends early if it is refused, or if its request ID is already committed.
        let early_acknowledgment = block_on(py, async {
            tokio::select! {
                Ok(()) = sender.send(message) => Ok(None),
                outcome = &mut outcome => outcome.map(Some),
            }
        })?;
        if let Some(acknowledgment) = early_acknowledgment {
            return Ok(acknowledgment);
        }
    }
    block_on(py, outcome)
}
