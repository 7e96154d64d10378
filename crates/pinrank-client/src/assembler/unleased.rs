//! Fetches the few blobs of a result that has no lease. See journal/small-reads.md.
//!
//! The rows come from one pinned snapshot, and each blob is verified against its handle. So a blob
//! that was collected in the meantime can only be missing, and the read then starts again.

use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::{LeaseGrant, PlanBlock, ReadHeader};
use tokio::time::timeout;

use super::StreamOptions;
use super::block::{attach_blobs, list_handles};
use crate::fetch::{BlobBuffer, BlobFetcher, Scheduler};
use crate::statistics::Recorder;

/// The first row of such a result waits for all its blobs.
const MAX_UNLEASED_BYTES: usize = 1 << 20;
const FETCH_TIMEOUT: Duration = Duration::from_secs(2);

pub(super) fn get_max_unleased_bytes(options: &StreamOptions) -> u64 {
    MAX_UNLEASED_BYTES.min(options.buffer_bytes / 2) as u64
}

/// Returns the rows of `block` with their blobs. It fails as soon as a blob is on none of its
/// replicas, because only a read with a lease can locate it again.
pub(super) async fn fetch_unleased_blobs(
    PlanBlock { rows, locations }: PlanBlock,
    (ReadHeader { blob_columns, zone_workers, .. }, schema): (&ReadHeader, SchemaRef),
    grant: LeaseGrant,
    fetcher: &BlobFetcher,
    options: &StreamOptions,
    recorder: &Recorder,
) -> Result<RecordBatch> {
    let budget = fetcher.add_budget(options.buffer_bytes);
    let blobs = BlobBuffer::new(list_handles(&rows, blob_columns), budget);
    let mut scheduler = Scheduler::new(
        fetcher.clone(),
        options.max_in_flight_bytes,
        zone_workers,
        recorder.clone(),
    );
    scheduler.update_locations(locations);
    scheduler.queue_blobs(&blobs, &[], 0);
    let fetch = async {
        loop {
            scheduler.start_transfers(u64::MAX, grant);
            if scheduler.has_failed_blob() && !blobs.is_complete() {
                return Err(Error::unavailable("a blob is on none of its replicas"));
            }
            tokio::select! {
                biased;
                () = blobs.wait_until_complete() => return Ok(()),
                outcome = scheduler.handle_next_event(u64::MAX) => outcome?,
            }
        }
    };
    let fetch = timeout(FETCH_TIMEOUT.min(options.progress_timeout), fetch);
    fetch.await.map_err(Error::unavailable)??;
    attach_blobs(&rows, blob_columns, blobs.take_bytes().0, schema)
}
