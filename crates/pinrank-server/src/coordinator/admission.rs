//! Bounds the memory of all reads on one coordinator.
//!
//! A stream holds its memory for as long as its consumer stalls. So streams and large reads must
//! leave a headroom, which only small reads that finish at once may use.

use std::sync::Arc;

use pinrank_core::{Error, Result};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

const BUDGET_BYTES: usize = 1536 << 20;
const HEADROOM_BYTES: usize = 256 << 20;
const MAX_SMALL_READ_BYTES: usize = 4 << 20;

/// Returns its bytes to the budget when dropped.
pub(super) type Reservation = OwnedSemaphorePermit;

pub(super) struct MemoryBudget(Arc<Semaphore>);

impl Default for MemoryBudget {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(BUDGET_BYTES)))
    }
}

impl MemoryBudget {
    /// Never waits: another coordinator may have `byte_count` bytes free now.
    pub fn reserve_bytes(&self, byte_count: usize) -> Result<Reservation> {
        if byte_count > MAX_SMALL_READ_BYTES {
            self.check_headroom(byte_count)?;
        }
        let permit_count = u32::try_from(byte_count).unwrap_or(u32::MAX);
        self.0.clone().try_acquire_many_owned(permit_count).map_err(|_| {
            Error::overloaded(format!(
                "the read needs {byte_count} bytes, but only {} of the coordinator's {BUDGET_BYTES} are free",
                self.0.available_permits()
            ))
        })
    }

    /// Fails if reserving `byte_count` more would leave less than the headroom.
    pub fn check_headroom(&self, byte_count: usize) -> Result<()> {
        if self.0.available_permits().saturating_sub(byte_count) < HEADROOM_BYTES {
            return Err(Error::overloaded(format!(
                "streams and large reads would exceed their {} bytes on this coordinator",
                BUDGET_BYTES - HEADROOM_BYTES
            )));
        }
        Ok(())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn large_reads_leave_the_headroom_to_small_ones() {
        let budget = MemoryBudget::default();
        let reserve_all = |byte_count| {
            Vec::from_iter(std::iter::from_fn(|| budget.reserve_bytes(byte_count).ok()))
        };
        let large_reads = reserve_all(32 << 20);
        let small_reads = reserve_all(1 << 20);
        assert_eq!((large_reads.len(), small_reads.len()), (40, 256));
        assert!(budget.check_headroom(0).is_err());
        drop(small_reads);
        assert!(budget.check_headroom(0).is_ok());
    }
}
