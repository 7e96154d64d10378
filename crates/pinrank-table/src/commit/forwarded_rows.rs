//! Bounds the IDs that other nodes send to a table's coordinator. A message takes memory before its
//! handler runs, so the sender reserves its rows first. A write that has its reservation waits for no
//! other one, so waiting cannot deadlock.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_rpc::Request;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};
use tokio::time::sleep;

use super::idempotency::request_log::RequestKey;
use super::request::WriteRequest;
use super::write_lock::SharedValues;

/// A write of at most this many IDs is sent without a reservation.
const MAX_UNRESERVED_ROW_COUNT: usize = 100_000;
/// The limit is a quarter of the node's memory. A write above this many limits is left to other nodes.
const MAX_LIMIT_MULTIPLE: usize = 4;
/// A reservation ends if its write has not arrived by then, because the sender may have failed.
const RESERVATION_TIMEOUT: Duration = Duration::from_secs(30);

/// Succeeds once the node has the memory for the write with `request_key`.
#[derive(Serialize, Deserialize)]
pub(super) struct ReserveRows {
    request_key: String,
    row_count: usize,
}

impl Request for ReserveRows {
    const METHOD: &'static str = "table.reserve_rows";
    type Response = ();
}

impl ReserveRows {
    /// Returns `None` if `request` needs no reservation.
    pub fn for_request(request: &WriteRequest) -> Option<Self> {
        // A longer ID counts as several rows.
        let row_count = request.mutation.count_id_bytes() / size_of::<i64>();
        (row_count > MAX_UNRESERVED_ROW_COUNT)
            .then(|| Self { request_key: request.get_key().0, row_count })
    }
}

pub(super) struct ForwardedRows {
    max_row_count: u32,
    free_rows: Arc<Semaphore>,
    /// The reservations whose writes have not arrived.
    reservations: SharedValues<RequestKey, Mutex<Vec<OwnedSemaphorePermit>>>,
}

impl ForwardedRows {
    pub fn new(max_row_count: usize) -> Self {
        let max_row_count = u32::try_from(max_row_count).unwrap_or(u32::MAX);
        let free_rows = Arc::new(Semaphore::new(max_row_count as usize));
        Self { max_row_count, free_rows, reservations: SharedValues::default() }
    }

    /// Waits for the rows of `request`. One that exceeds the limit alone waits for all other writes.
    pub async fn reserve_rows(&self, request: ReserveRows) -> Result<()> {
        if request.row_count > MAX_LIMIT_MULTIPLE * self.max_row_count as usize {
            return Err(Error::overloaded(format!(
                "the table's coordinator lacks the memory for a write of {} rows",
                request.row_count
            )));
        }
        let row_count = request.row_count.min(self.max_row_count as usize) as u32;
        let permit = self.free_rows.clone().acquire_many_owned(row_count).await;
        let reservations = self.reservations.get_or_create(RequestKey(request.request_key));
        reservations.lock().push(permit.map_err(Error::internal)?);
        tokio::spawn(async move {
            sleep(RESERVATION_TIMEOUT).await;
            drop(reservations);
        });
        Ok(())
    }

    /// Returns the reservation of `request`, which ends when it is dropped.
    pub fn take_reservation(&self, request: &WriteRequest) -> Option<OwnedSemaphorePermit> {
        let key = RequestKey(ReserveRows::for_request(request)?.request_key);
        self.reservations.get_or_create(key).lock().pop()
    }
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::check_call_fixtures;
    use tokio::time::Instant;

    use super::*;

    fn create_request(request_key: &str, row_count: usize) -> ReserveRows {
        ReserveRows { request_key: request_key.to_owned(), row_count }
    }

    #[tokio::test(start_paused = true)]
    async fn a_reservation_without_a_write_expires() {
        let (rows, start_time) = (ForwardedRows::new(10), Instant::now());
        for (key, row_count, timeout_count) in [("a", 6, 0), ("b", 4, 0), ("c", 40, 1), ("d", 1, 2)]
        {
            rows.reserve_rows(create_request(key, row_count)).await.unwrap();
            assert_eq!(start_time.elapsed(), timeout_count * RESERVATION_TIMEOUT);
        }
    }

    #[test]
    fn messages_match_their_fixtures() {
        check_call_fixtures(&create_request("requests/table/id", 200_000), &());
    }
}
