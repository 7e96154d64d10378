//! The connection to a cluster.

use std::path::PathBuf;
use std::time::Duration;

use arrow::array::RecordBatch;
use pinrank_client::api::PinSnapshot;
use pinrank_client::{ClientOptions, ClientTls, Partition, PinOptions, Table};
use pyo3::prelude::*;
use serde_json::Value;

use crate::capsule::ExportedBatch;
use crate::error::reject_argument;
use crate::json::{EncodedRequest, decode_json, encode_json};
use crate::pending::PendingCall;
use crate::result::ResultStream;
use crate::runtime::{ProcessLocal, block_on};
use crate::snapshot::Snapshot;
use crate::write::{write_batches, write_rows};

/// Wraps [`pinrank_client::Client`].
#[pyclass(frozen, module = "pinrank._native")]
pub struct Client(ProcessLocal<pinrank_client::Client>);

#[pymethods]
impl Client {
    #[new]
    fn connect(
        py: Python<'_>,
        urls: Vec<String>,
        token: String,
        tls_ca: Option<PathBuf>,
        retry_timeout: Option<f64>,
        buffer_bytes: Option<usize>,
    ) -> PyResult<Self> {
        let mut options = ClientOptions::new(token);
        if let Some(seconds) = retry_timeout {
            options.retry_timeout = Duration::try_from_secs_f64(seconds)
                .map_err(|error| reject_argument(py, "retry_timeout", error))?;
        }
        options.stream.buffer_bytes = buffer_bytes.unwrap_or(options.stream.buffer_bytes);
        let client = block_on(py, async {
            options.tls = tls_ca.map(|path| ClientTls::load(Some(&path))).transpose()?;
            pinrank_client::Client::connect(&urls, options).await
        })?;
        ProcessLocal::new(py, client).map(Self)
    }

    fn is_inherited(&self, py: Python<'_>) -> bool {
        self.0.is_inherited(py)
    }

    fn call_action(&self, py: Python<'_>, name: &str, body: &str) -> PyResult<String> {
        let call = self.0.get(py)?.call_action_by_name::<Value>(name, decode_json(py, name, body)?);
        Ok(encode_json(&block_on(py, call)?))
    }

    /// Returns a batch without rows that has the schema of the request's result.
    fn describe_result(&self, py: Python<'_>, request: EncodedRequest) -> PyResult<ExportedBatch> {
        let schema = block_on(py, self.0.get(py)?.get_schema(&request.decode(py)?))?;
        Ok(ExportedBatch(RecordBatch::new_empty(schema)))
    }

    fn read_rows(&self, py: Python<'_>, request: EncodedRequest) -> PyResult<ResultStream> {
        ResultStream::new(py, block_on(py, self.0.get(py)?.read_rows(request.decode(py)?))?)
    }

    fn start_read(&self, py: Python<'_>, request: EncodedRequest) -> PyResult<PendingCall> {
        let (client, request) = (self.0.get(py)?.clone(), request.decode(py)?);
        PendingCall::spawn(py, async move { client.read_rows(request).await.map(Some) })
    }

    fn read_partition(
        &self,
        py: Python<'_>,
        partition: &str,
        offset: u64,
    ) -> PyResult<ResultStream> {
        let partition: Partition = decode_json(py, "partition", partition)?;
        ResultStream::new(py, block_on(py, partition.read(self.0.get(py)?, offset))?)
    }

    fn write_rows(
        &self,
        command: &str,
        reader: &Bound<'_, PyAny>,
        is_in_memory: bool,
    ) -> PyResult<String> {
        let py = reader.py();
        let command = decode_json(py, "write", command)?;
        Ok(encode_json(&match is_in_memory {
            true => write_batches(self.0.get(py)?, command, reader)?,
            false => write_rows(self.0.get(py)?.clone(), command, reader)?,
        }))
    }

    fn pin_snapshot(&self, py: Python<'_>, body: &str) -> PyResult<Snapshot> {
        let PinSnapshot { table, version, tag, ttl_seconds } = decode_json(py, "pin", body)?;
        let table = Table::new(self.0.get(py)?.clone(), &table);
        Snapshot::new(py, block_on(py, table.pin_with(PinOptions { version, tag, ttl_seconds }))?)
    }

    fn open_snapshot(&self, py: Python<'_>, lease: &str) -> PyResult<Snapshot> {
        let lease = decode_json(py, "lease", &encode_json(&lease))?;
        Snapshot::new(py, block_on(py, self.0.get(py)?.open_snapshot(lease))?)
    }
}
