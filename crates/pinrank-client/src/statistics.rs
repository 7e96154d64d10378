//! What one result stream did to deliver its rows.

use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_core::Error;

use crate::metrics;

/// Counts the work and the faults of one [`ResultStream`](crate::ResultStream).
#[derive(Clone, Debug, Default)]
pub struct StreamStatistics {
    /// The requests sent to fetch workers.
    pub request_count: u64,
    /// The blob bytes in those requests. Reuse lowers it, and hedges and retries raise it.
    pub requested_bytes: u64,
    /// The late blobs that were also requested from another replica.
    pub hedged_blob_count: u64,
    /// The blobs that were requested again after a failure.
    pub retried_blob_count: u64,
    /// How often the read was reopened, to resume it or to locate blobs again.
    pub reopen_count: u64,
    /// The most memory that the plan, running fetches, finished batches and kept blobs took at once,
    /// until the latest batch was complete. It is 0 for a result that needed no lease.
    pub peak_buffer_bytes: u64,
    /// The latest error that caused a retry.
    pub last_error: Option<Error>,
}

/// Updates a stream's statistics and the process's metrics.
#[derive(Clone, Default)]
pub(crate) struct Recorder(Arc<Mutex<StreamStatistics>>);

impl Recorder {
    pub fn get_statistics(&self) -> StreamStatistics {
        self.0.lock().clone()
    }

    pub fn record_request(&self, byte_count: usize) {
        let mut statistics = self.0.lock();
        statistics.request_count += 1;
        statistics.requested_bytes += byte_count as u64;
    }

    pub fn record_hedge(&self) {
        self.0.lock().hedged_blob_count += 1;
        metrics::HEDGED_BLOBS.inc();
    }

    pub fn record_retry(&self) {
        self.0.lock().retried_blob_count += 1;
        metrics::RETRIED_BLOBS.inc();
    }

    pub fn record_reopen(&self) {
        self.0.lock().reopen_count += 1;
        metrics::REOPENED_READS.inc();
    }

    pub fn record_peak_buffer_bytes(&self, byte_count: usize) {
        self.0.lock().peak_buffer_bytes = byte_count as u64;
    }

    pub fn record_error(&self, error: Error) {
        tracing::debug!(%error, "retrying part of a read");
        self.0.lock().last_error = Some(error);
    }
}
