//! Bounds the memory of a process's conversions between Arrow arrays and stored rows.
//!
//! Parquet and Arrow's row format convert at least a whole row at once, and take many bytes for each
//! list item, even for a boolean. So the size of the arrays does not bound that memory.

use futures::executor::block_on;
use pinrank_core::memory_pool::{Consumer, MemoryPool, PoolReservation};
use tokio::task::unconstrained;

/// A conversion up to this size never waits.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;

/// Waits until the encoder of a segment may take `byte_count` bytes. Encoders are a consumer of their
/// own: a cancelled write must stop waiting, and a blocked thread must never wait for a task.
pub(super) async fn reserve_encoder_memory(byte_count: usize) -> Option<PoolReservation> {
    if byte_count <= MAX_UNRESERVED_BYTES {
        return None;
    }
    Some(MemoryPool::get_global().reserve_bytes(Consumer::Encoders, byte_count).await)
}

/// The memory of a conversion other than the encoding of a segment. It is returned on drop.
pub struct ConversionMemory {
    _reservation: PoolReservation,
}

impl ConversionMemory {
    /// Blocks until a conversion may take `byte_count` bytes. While the caller holds the result, it must
    /// neither await nor reserve more.
    pub fn reserve_bytes(byte_count: usize) -> Option<Self> {
        (byte_count > MAX_UNRESERVED_BYTES).then(|| {
            let reservation =
                MemoryPool::get_global().reserve_bytes(Consumer::Conversions, byte_count);
            // A task that has used up its budget would otherwise wait for its own thread.
            Self { _reservation: block_on(unconstrained(reservation)) }
        })
    }
}
