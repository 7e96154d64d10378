//! Reserves the memory of uploads in the pool. A small upload, such as a takedown's, takes none, so it
//! neither waits nor is refused.

use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use pinrank_core::{Error, Result};

/// Waits for `byte_count` bytes that are held for one step of an upload.
pub(crate) async fn reserve_if_large(
    consumer: Consumer,
    byte_count: usize,
    max_exempt_bytes: usize,
) -> Option<PoolReservation> {
    if byte_count <= max_exempt_bytes {
        return None;
    }
    Some(MemoryPool::get_global().reserve_bytes(consumer, byte_count).await)
}

/// What an upload keeps until it ends. One that waited for more could deadlock with another, or wait
/// for an idle client, so it is refused instead.
pub(crate) struct RetainedMemory {
    reservation: PoolReservation,
    max_exempt_bytes: usize,
}

impl RetainedMemory {
    pub fn new(consumer: Consumer, max_exempt_bytes: usize) -> Self {
        Self {
            reservation: MemoryPool::get_global().create_reservation(consumer),
            max_exempt_bytes,
        }
    }

    /// Replaces the reserved size, or keeps it and fails with `OVERLOADED`.
    pub fn set_size(&mut self, byte_count: usize) -> Result<()> {
        let byte_count = if byte_count <= self.max_exempt_bytes { 0 } else { byte_count };
        self.reservation.try_resize(byte_count).map_err(|error| {
            let (name, cause) = (self.reservation.consumer().as_str(), error.message);
            Error::overloaded(format!(
                "this upload has reached {byte_count} bytes of {name}, and {cause}; split the write, \
                 or run fewer at a time"
            ))
        })
    }
}
