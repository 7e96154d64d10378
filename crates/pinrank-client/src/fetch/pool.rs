//! Recycles blob buffers, because faulting in fresh pages costs more than receiving into them.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use bytes::{Bytes, BytesMut};
use parking_lot::Mutex;
use rustix::mm::{Advice, madvise};

/// What the pool keeps for the next stream while none is open.
const RETAINED_BYTES: usize = 64 << 20;

/// Charged and idle buffers together stay within the sum of the open streams' budgets.
#[derive(Clone, Default)]
pub(crate) struct BufferPool(Arc<Mutex<PoolState>>);

#[derive(Default)]
struct PoolState {
    /// Non-empty stacks by capacity, with the `return_count` at which each buffer came back. The
    /// top of a stack is the most likely to be in a CPU cache.
    idle_buffers: BTreeMap<usize, VecDeque<(u64, BytesMut)>>,
    return_count: u64,
    /// The capacity of the idle buffers, and all charges.
    total_bytes: usize,
    budget_bytes: u128,
}

impl PoolState {
    fn pop_idle_buffer(&mut self, capacity: usize, is_oldest: bool) -> Option<BytesMut> {
        let stack = self.idle_buffers.get_mut(&capacity)?;
        let (_, buffer) = if is_oldest { stack.pop_front() } else { stack.pop_back() }?;
        if stack.is_empty() {
            self.idle_buffers.remove(&capacity);
        }
        self.total_bytes -= capacity;
        Some(buffer)
    }

    /// Returns the buffer that has been idle longest, so that the sizes in use stay in the pool.
    fn pop_excess_buffer(&mut self) -> Option<BytesMut> {
        let limit = if self.budget_bytes == 0 { RETAINED_BYTES as u128 } else { self.budget_bytes };
        if self.total_bytes as u128 <= limit {
            return None;
        }
        let stacks = self.idle_buffers.iter();
        let (&capacity, _) = stacks.min_by_key(|(_, stack)| stack[0].0)?;
        self.pop_idle_buffer(capacity, true)
    }
}

impl BufferPool {
    pub fn add_budget(&self, byte_count: usize) -> Arc<Budget> {
        self.update_state(|state| state.budget_bytes += byte_count as u128);
        Arc::new(Budget { pool: self.clone(), byte_count, usage: Arc::default() })
    }

    /// Applies `change`, then frees the buffers above the limit outside the lock.
    fn update_state<T>(&self, change: impl FnOnce(&mut PoolState) -> T) -> T {
        let mut state = self.0.lock();
        let output = change(&mut state);
        let excess_buffers: Vec<_> = std::iter::from_fn(|| state.pop_excess_buffer()).collect();
        drop(state);
        excess_buffers.into_iter().for_each(discard_pages);
        output
    }
}

/// Frees `buffer`, and returns its whole pages to the kernel. The allocator would keep them
/// resident for buffers of the same size, beyond the budget.
fn discard_pages(mut buffer: BytesMut) {
    // SAFETY: `sysconf` has no preconditions.
    let page_bytes = unsafe { libc::sysconf(libc::_SC_PAGESIZE) } as usize;
    let bytes = buffer.spare_capacity_mut();
    let start = bytes.as_ptr().align_offset(page_bytes).min(bytes.len());
    let length = (bytes.len() - start) / page_bytes * page_bytes;
    #[cfg(target_os = "linux")]
    let advice = Advice::LinuxDontNeed;
    #[cfg(not(target_os = "linux"))]
    let advice = Advice::DontNeed;
    if length > 0 {
        // SAFETY: the range is within `bytes`, which is borrowed exclusively and holds no value.
        let _ = unsafe { madvise(bytes[start..].as_mut_ptr().cast(), length, advice) };
    }
}

/// Rounds `length` up to its size class, which wastes at most an eighth.
pub(super) fn compute_capacity(length: usize) -> usize {
    length.next_multiple_of((length.next_power_of_two() / 16).max(1))
}

/// One stream's share of the pool's limit. The stream itself keeps its charges within it.
pub(crate) struct Budget {
    pool: BufferPool,
    byte_count: usize,
    usage: Arc<Usage>,
}

/// The sum of one stream's charges. It changes only under the pool's lock.
#[derive(Default)]
struct Usage {
    charged_bytes: AtomicUsize,
    peak_bytes: AtomicUsize,
}

impl Budget {
    /// Returns the largest sum that the stream's charges have had.
    pub fn get_peak_bytes(&self) -> usize {
        self.usage.peak_bytes.load(Ordering::Relaxed)
    }

    /// Returns a charge of 0 bytes, for memory that the pool does not allocate.
    pub fn create_charge(&self) -> Charge {
        Charge { pool: self.pool.clone(), usage: self.usage.clone(), byte_count: 0 }
    }

    /// Returns an empty buffer for at least `length` bytes.
    pub(super) fn allocate_buffer(&self, length: usize) -> (BytesMut, Charge) {
        let (capacity, mut charge) = (compute_capacity(length), self.create_charge());
        let recycled_buffer = self.pool.update_state(|state| {
            charge.update_totals(state, capacity);
            state.pop_idle_buffer(capacity, false)
        });
        let buffer = recycled_buffer.unwrap_or_else(|| BytesMut::with_capacity(capacity));
        (buffer, charge)
    }
}

impl Drop for Budget {
    fn drop(&mut self) {
        self.pool.update_state(|state| state.budget_bytes -= self.byte_count as u128);
    }
}

/// Counts memory against the pool's limit. That of a buffer is dropped when the consumer takes it.
pub(crate) struct Charge {
    pool: BufferPool,
    usage: Arc<Usage>,
    byte_count: usize,
}

impl Charge {
    pub fn set_byte_count(&mut self, byte_count: usize) {
        if byte_count != self.byte_count {
            self.pool.clone().update_state(|state| self.update_totals(state, byte_count));
        }
    }

    fn update_totals(&mut self, state: &mut PoolState, byte_count: usize) {
        let old_bytes = std::mem::replace(&mut self.byte_count, byte_count);
        state.total_bytes = state.total_bytes + byte_count - old_bytes;
        let Usage { charged_bytes, peak_bytes } = &*self.usage;
        let sum = charged_bytes.load(Ordering::Relaxed) + byte_count - old_bytes;
        charged_bytes.store(sum, Ordering::Relaxed);
        peak_bytes.fetch_max(sum, Ordering::Relaxed);
    }

    /// Makes `buffer` immutable. It returns to the pool when its last reference is dropped.
    pub(super) fn freeze_buffer(&self, buffer: BytesMut) -> Bytes {
        let process_id = std::process::id();
        Bytes::from_owner(RecyclableBuffer { pool: self.pool.clone(), buffer, process_id })
    }
}

impl Drop for Charge {
    fn drop(&mut self) {
        self.set_byte_count(0);
    }
}

struct RecyclableBuffer {
    pool: BufferPool,
    buffer: BytesMut,
    /// The process that owns `pool`.
    process_id: u32,
}

impl AsRef<[u8]> for RecyclableBuffer {
    fn as_ref(&self) -> &[u8] {
        &self.buffer
    }
}

impl Drop for RecyclableBuffer {
    fn drop(&mut self) {
        // In a forked child, the pool's lock may be held by a thread that does not exist.
        if self.process_id != std::process::id() {
            return;
        }
        let mut buffer = std::mem::take(&mut self.buffer);
        buffer.clear();
        self.pool.update_state(|state| {
            state.total_bytes += buffer.capacity();
            state.return_count += 1;
            let stack = state.idle_buffers.entry(buffer.capacity()).or_default();
            stack.push_back((state.return_count, buffer));
        });
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn buffer_of_another_process_does_not_return_to_the_pool() {
        let (pool, buffer) = (BufferPool::default(), BytesMut::with_capacity(1024));
        drop(RecyclableBuffer { pool: pool.clone(), buffer, process_id: std::process::id() + 1 });
        assert_eq!(pool.0.lock().return_count, 0);
    }

    #[test]
    fn idle_buffers_are_freed_to_stay_within_the_budget() {
        let pool = BufferPool::default();
        let budget = pool.add_budget(4096);
        let consume_buffer = |length| {
            let (buffer, charge) = budget.allocate_buffer(length);
            charge.freeze_buffer(buffer)
        };
        let consumed_buffers = [1024; 10].map(consume_buffer);
        assert_eq!(pool.0.lock().total_bytes, 0);
        drop(consumed_buffers);
        assert_eq!(pool.0.lock().total_bytes, 4096);

        let _allocation = budget.allocate_buffer(2500);
        assert_eq!(pool.0.lock().total_bytes, 2560 + 1024);
        let mut charge = budget.create_charge();
        charge.set_byte_count(1000);
        assert_eq!(pool.0.lock().total_bytes, 2560 + 1000);
        drop(charge);
        assert_eq!(budget.get_peak_bytes(), 2560 + 1000);
    }
}
