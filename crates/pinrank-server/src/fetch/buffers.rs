//! Recycles the memory of replies, because faulting in fresh pages costs more than filling them.

use std::sync::Arc;

use parking_lot::Mutex;

/// Holds an assembler's largest request for several blobs, with the padding of direct reads.
pub(super) const BUFFER_BYTES: usize = 9 << 18;
/// Bounds the memory that slow receivers can hold, and that an idle worker keeps.
const MAX_BUFFER_COUNT: usize = 48;

#[derive(Clone, Default)]
pub(super) struct BufferPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    /// The last is the most likely to be in a CPU cache.
    idle_buffers: Vec<Vec<u8>>,
    buffer_count: usize,
}

/// Returns to its pool, if it has one, when it is dropped.
pub(super) struct Buffer {
    pub bytes: Vec<u8>,
    pool: Option<BufferPool>,
}

impl BufferPool {
    /// Returns a buffer of [`BUFFER_BYTES`] with any contents, or `None` if all are in use.
    pub fn acquire_buffer(&self) -> Option<Buffer> {
        let mut state = self.0.lock();
        let idle_bytes = state.idle_buffers.pop();
        if idle_bytes.is_none() {
            if state.buffer_count == MAX_BUFFER_COUNT {
                return None;
            }
            state.buffer_count += 1;
        }
        drop(state);
        let bytes = idle_bytes.unwrap_or_else(|| vec![0; BUFFER_BYTES]);
        Some(Buffer { bytes, pool: Some(self.clone()) })
    }
}

impl Buffer {
    pub fn allocate_unpooled(length: usize) -> Self {
        Self { bytes: vec![0; length], pool: None }
    }
}

impl AsRef<[u8]> for Buffer {
    fn as_ref(&self) -> &[u8] {
        &self.bytes
    }
}

impl Drop for Buffer {
    fn drop(&mut self) {
        if let Some(pool) = &self.pool {
            pool.0.lock().idle_buffers.push(std::mem::take(&mut self.bytes));
        }
    }
}
