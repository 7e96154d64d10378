//! Bounds the memory of all reads on one coordinator.

use std::sync::Arc;

use pinrank_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BUDGET_BYTES: usize = 1536 << 20;

/// Returns its bytes to the budget when dropped.
pub(super) type Reservation = OwnedSemaphorePermit;

pub(super) struct MemoryBudget(Arc<Semaphore>);

impl Default for MemoryBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl MemoryBudget {
    /// Never waits: another coordinator may have room now.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation> {
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(permit_count).map_err(|_| {
            Error::overloaded(format!(
                "the read needs {byte_count} bytes, but only {} of the coordinator's {BUDGET_BYTES} are free",
                self.0.available_permits()
            ))
        })
    }
}
