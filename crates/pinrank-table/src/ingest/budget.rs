//! Reserves the rows that uploads buffer in the memory pool.
//!
//! An upload waits for its memory. That cannot deadlock, and an idle client cannot block others,
//! because an upload that makes no progress while another waits writes its rows, which frees them.

use std::sync::Arc;

use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use pinrank_core::{Error, Result};
use tokio::sync::watch;

/// A waiting upload holds a received message, which the budget does not count. One that has already
/// reserved memory is refused only at twice this number, because more work would be lost.
const MAX_WAITING_UPLOADS: usize = 48;

pub(crate) struct UploadBudget {
    pool: Arc<MemoryPool>,
    waiter_count: watch::Sender<usize>,
}

impl Default for UploadBudget {
    fn default() -> Self {
        Self::new(MemoryPool::get_global().clone())
    }
}

impl UploadBudget {
    pub(super) fn new(pool: Arc<MemoryPool>) -> Self {
        Self { pool, waiter_count: watch::Sender::new(0) }
    }

    /// Waits for `byte_count` bytes, or for all that uploads may hold if that is less.
    pub(super) async fn reserve_bytes(
        &self,
        byte_count: u64,
        is_first: bool,
    ) -> Result<Reservation> {
        if let Some(permit) = self.pool.try_reserve_bytes(Consumer::UploadRows, byte_count as usize)
        {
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
        Ok(Reservation(Some(
            self.pool.reserve_bytes(Consumer::UploadRows, byte_count as usize).await,
        )))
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
pub(super) struct Reservation(Option<PoolReservation>);

impl Reservation {
    pub fn count_bytes(&self) -> u64 {
        self.0.as_ref().map_or(0, |permit| permit.byte_count() as u64)
    }

    pub fn add_reservation(&mut self, other: Self) {
        match (&mut self.0, other.0) {
            (Some(permit), Some(other)) => permit.merge_reservation(other),
            (None, other) => self.0 = other,
            (Some(_), None) => {}
        }
    }

    /// Removes up to `byte_count` bytes, and returns them.
    pub fn take_bytes(&mut self, byte_count: u64) -> Self {
        Self(self.0.as_mut().map(|permit| permit.split_off(byte_count as usize)))
    }
}
