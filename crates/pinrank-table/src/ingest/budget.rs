//! Bounds the rows that all uploads of a node buffer.
//!
//! An upload waits for its memory. That cannot deadlock, and an idle client cannot block others,
//! because an upload that makes no progress while another waits writes its rows, which frees them.

use std::sync::Arc;

use pinrank_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore, watch};

const BUDGET_BYTES: u64 = 768 << 20;
/// A waiting upload holds a received message, which the budget does not count. One that has already
/// reserved memory is refused only at twice this number, because more work would be lost.
const MAX_WAITING_UPLOADS: usize = 48;

pub(crate) struct UploadBudget {
    capacity_bytes: u64,
    free_bytes: Arc<Semaphore>,
    waiter_count: watch::Sender<usize>,
}

impl Default for UploadBudget {
    fn default() -> Self {
        Self::new(BUDGET_BYTES)
    }
}

impl UploadBudget {
    pub(super) fn new(capacity_bytes: u64) -> Self {
        let free_bytes = Arc::new(Semaphore::new(capacity_bytes as usize));
        Self { capacity_bytes, free_bytes, waiter_count: watch::Sender::new(0) }
    }

    /// Waits for `byte_count` bytes, or for the whole budget if that is less.
    pub(super) async fn reserve_bytes(
        &self,
        byte_count: u64,
        is_first: bool,
    ) -> Result<Reservation> {
        let byte_count = byte_count.min(self.capacity_bytes) as u32;
        if let Ok(permit) = self.free_bytes.clone().try_acquire_many_owned(byte_count) {
            return Ok(Reservation(Some(permit)));
        }
        let waiter_count = *self.waiter_count.borrow();
        if waiter_count >= if is_first { MAX_WAITING_UPLOADS } else { 2 * MAX_WAITING_UPLOADS } {
            return Err(Error::overloaded(format!(
                "{waiter_count} uploads are waiting for this node's memory; run fewer at a time"
            )));
        }
        self.waiter_count.send_modify(|count| *count += 1);
        let _waiter = WaiterGuard(self);
        let permit = self.free_bytes.clone().acquire_many_owned(byte_count).await;
        Ok(Reservation(Some(permit.map_err(Error::internal)?)))
    }

    /// Returns once an upload is waiting for memory.
    pub(super) async fn wait_until_exhausted(&self) {
        self.waiter_count.subscribe().wait_for(|&count| count > 0).await.ok();
    }
}

struct WaiterGuard<'a>(&'a UploadBudget);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.waiter_count.send_modify(|count| *count -= 1);
    }
}

/// Bytes of an [`UploadBudget`], which are returned on drop.
#[derive(Default)]
pub(super) struct Reservation(Option<OwnedSemaphorePermit>);

impl Reservation {
    pub fn count_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |permit| permit.num_permits() as u64)
    }

    pub fn add_reservation(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (Some(permit), Some(other)) => permit.merge(other),
            (None, other) => self.0 = other,
            (Some(_), None) => {}
        }
    }

    /// Removes up to `byte_count` bytes, and returns them.
    pub fn take_bytes(&mut self, byte_count: u64) -> Self {
        let byte_count = byte_count.min(self.count_bytes()) as usize;
        Self(self.0.as_mut().and_then(|permit| permit.split(byte_count)))
    }
}
