//! The memory that a process's requests share. See journal/memory-pool.md.
//!
//! A write holds the memory of one consumer while it waits for that of the next. That cannot deadlock,
//! because a consumer that holds little else gets its request even if the pool is full. So the pool
//! can be exceeded by about one request for each consumer.

use std::pin::pin;
use std::sync::{Arc, LazyLock, Mutex, MutexGuard, PoisonError};

use tokio::sync::Notify;

use crate::memory_limit::get_usable_memory;
use crate::{Error, Result};

const CONSUMER_COUNT: usize = Consumer::ALL.len();
/// A request may exceed the pool if it is this many times what its consumer already holds.
const OVERCOMMIT_RATIO: usize = 64;

/// What holds memory of the pool.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub enum Consumer {
    /// Reads of up to a few MiB without a stream.
    SmallReads,
    /// Streams and larger reads.
    BulkReads,
    /// What open streams need for their large rows, beyond the limits of [`Self::BulkReads`].
    LargeRows,
    /// Large native requests that are being received.
    RequestFrames,
    /// Large `DoPut` messages as they were received.
    FlightMessages,
    /// The same after decompression.
    DecompressedMessages,
    /// The Arrow dictionaries of open uploads.
    Dictionaries,
    /// The parsed rows of JSON merges.
    JsonRows,
    /// The batches that are converted from them.
    JsonBatches,
    /// The rows of uploads that are not in a segment yet.
    UploadRows,
    /// The IDs of uploads that are not committed yet.
    UncommittedIds,
    /// The list items and the leaves that are being encoded into segments.
    Encoders,
    /// Other conversions of list items, on blocking threads.
    Conversions,
    /// The large steps that index or merge the histories of tables.
    HistorySteps,
    /// The pages of histories and change feeds, and the long lists of versions, that are being read.
    HistoryPages,
}

impl Consumer {
    /// All consumers.
    pub const ALL: [Self; 15] = [
        Self::SmallReads,
        Self::BulkReads,
        Self::LargeRows,
        Self::RequestFrames,
        Self::FlightMessages,
        Self::DecompressedMessages,
        Self::Dictionaries,
        Self::JsonRows,
        Self::JsonBatches,
        Self::UploadRows,
        Self::UncommittedIds,
        Self::Encoders,
        Self::Conversions,
        Self::HistorySteps,
        Self::HistoryPages,
    ];

    /// Returns its name in metrics and errors.
    pub fn as_str(self) -> &'static str {
        match self {
            Self::SmallReads => "small_reads",
            Self::BulkReads => "bulk_reads",
            Self::LargeRows => "large_rows",
            Self::RequestFrames => "request_frames",
            Self::FlightMessages => "flight_messages",
            Self::DecompressedMessages => "decompressed_messages",
            Self::Dictionaries => "dictionaries",
            Self::JsonRows => "json_rows",
            Self::JsonBatches => "json_batches",
            Self::UploadRows => "upload_rows",
            Self::UncommittedIds => "uncommitted_ids",
            Self::Encoders => "encoders",
            Self::Conversions => "conversions",
            Self::HistorySteps => "history_steps",
            Self::HistoryPages => "history_pages",
        }
    }

    /// Returns the bytes that other consumers leave to it.
    fn get_guaranteed_bytes(self, capacity_bytes: usize) -> usize {
        match self {
            Self::SmallReads | Self::BulkReads | Self::UploadRows => {
                (capacity_bytes / 8).min(self.get_max_bytes(capacity_bytes))
            }
            _ => 0,
        }
    }

    /// Returns the most that it may hold. The work of the consumers with a fixed amount is limited by
    /// the processor, so more memory would only lengthen its queues.
    fn get_max_bytes(self, capacity_bytes: usize) -> usize {
        match self {
            Self::SmallReads => capacity_bytes / 2,
            Self::BulkReads => capacity_bytes / 8 * 5,
            Self::HistoryPages => capacity_bytes / 4,
            Self::UncommittedIds => usize::MAX,
            Self::JsonRows | Self::JsonBatches => 256 << 20,
            Self::RequestFrames | Self::Encoders | Self::HistorySteps => 512 << 20,
            Self::UploadRows => 768 << 20,
            Self::LargeRows | Self::Conversions => 1 << 30,
            Self::FlightMessages | Self::DecompressedMessages | Self::Dictionaries => {
                i32::MAX as usize
            }
        }
    }
}

/// Bytes that named consumers share.
pub struct MemoryPool {
    state: Mutex<PoolState>,
    /// Indexed by consumer. The holder is the next to get memory, so small requests starve no large one.
    queues: [tokio::sync::Mutex<()>; CONSUMER_COUNT],
    release_signal: Notify,
}

struct PoolState {
    capacity_bytes: usize,
    /// Both are indexed by consumer.
    used_bytes: [usize; CONSUMER_COUNT],
    waiter_counts: [usize; CONSUMER_COUNT],
}

impl PoolState {
    fn get_limit(&self, consumer: Consumer) -> usize {
        let capacity_bytes = self.capacity_bytes;
        let taken_bytes =
            (Consumer::ALL.into_iter().filter(|&other| other != consumer)).map(|other| {
                self.used_bytes[other as usize].max(other.get_guaranteed_bytes(capacity_bytes))
            });
        capacity_bytes.saturating_sub(taken_bytes.sum()).clamp(
            consumer.get_guaranteed_bytes(capacity_bytes),
            consumer.get_max_bytes(capacity_bytes),
        )
    }

    /// Returns whether a reservation may have `new_bytes` beside `other_bytes` of its consumer.
    fn can_grant(&self, consumer: Consumer, other_bytes: usize, new_bytes: usize) -> bool {
        let total_bytes = other_bytes.saturating_add(new_bytes);
        total_bytes <= self.get_limit(consumer)
            || other_bytes <= new_bytes / OVERCOMMIT_RATIO
                && total_bytes <= consumer.get_max_bytes(self.capacity_bytes)
    }
}

impl MemoryPool {
    /// Creates a pool apart from the process's.
    pub fn new(capacity_bytes: usize) -> Arc<Self> {
        let (used_bytes, waiter_counts, queues, release_signal) = Default::default();
        let state = Mutex::new(PoolState { capacity_bytes, used_bytes, waiter_counts });
        Arc::new(Self { state, queues, release_signal })
    }

    /// Returns the pool of this process.
    pub fn get_global() -> &'static Arc<Self> {
        static POOL: LazyLock<Arc<MemoryPool>> =
            LazyLock::new(|| MemoryPool::new(MemoryPool::compute_default_capacity(false)));
        &POOL
    }

    /// Returns half of the process's memory, or a quarter if it also holds segments.
    pub fn compute_default_capacity(has_search_role: bool) -> usize {
        (get_usable_memory() / if has_search_role { 4 } else { 2 }) as usize
    }

    /// Returns the bytes that all consumers share.
    pub fn get_capacity(&self) -> usize {
        self.lock_state().capacity_bytes
    }

    /// Changes the capacity. Existing reservations stay.
    pub fn set_capacity(&self, capacity_bytes: usize) {
        self.lock_state().capacity_bytes = capacity_bytes;
        self.release_signal.notify_waiters();
    }

    /// Returns the bytes that `consumer` holds.
    pub fn get_used_bytes(&self, consumer: Consumer) -> usize {
        self.lock_state().used_bytes[consumer as usize]
    }

    /// Returns the bytes that `consumer` may hold beside what the others hold now.
    pub fn get_limit(&self, consumer: Consumer) -> usize {
        self.lock_state().get_limit(consumer)
    }

    /// Returns a reservation of no bytes.
    pub fn create_reservation(self: &Arc<Self>, consumer: Consumer) -> PoolReservation {
        PoolReservation { pool: self.clone(), consumer, byte_count: 0 }
    }

    /// Returns what [`Self::reserve_bytes`] would, unless that would wait.
    pub fn try_reserve_bytes(
        self: &Arc<Self>,
        consumer: Consumer,
        byte_count: usize,
    ) -> Option<PoolReservation> {
        let has_waiters = self.lock_state().waiter_counts[consumer as usize] > 0;
        if has_waiters { None } else { self.grant_bytes(consumer, byte_count) }
    }

    /// Waits for `byte_count` bytes, or for the most that `consumer` may hold if that is less. The
    /// requests of one consumer are granted in order.
    pub async fn reserve_bytes(
        self: &Arc<Self>,
        consumer: Consumer,
        byte_count: usize,
    ) -> PoolReservation {
        self.lock_state().waiter_counts[consumer as usize] += 1;
        let _waiter = WaiterGuard(self, consumer);
        let _turn = self.queues[consumer as usize].lock().await;
        loop {
            let release = pin!(self.release_signal.notified());
            match self.grant_bytes(consumer, byte_count) {
                Some(reservation) => return reservation,
                None => release.await,
            }
        }
    }

    fn grant_bytes(
        self: &Arc<Self>,
        consumer: Consumer,
        byte_count: usize,
    ) -> Option<PoolReservation> {
        let max_bytes = consumer.get_max_bytes(self.lock_state().capacity_bytes);
        let mut reservation = self.create_reservation(consumer);
        reservation.try_resize(byte_count.min(max_bytes)).ok().map(|()| reservation)
    }

    fn lock_state(&self) -> MutexGuard<'_, PoolState> {
        self.state.lock().unwrap_or_else(PoisonError::into_inner)
    }
}

struct WaiterGuard<'a>(&'a MemoryPool, Consumer);

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        self.0.lock_state().waiter_counts[self.1 as usize] -= 1;
    }
}

/// Bytes of a [`MemoryPool`], which are returned on drop.
pub struct PoolReservation {
    pool: Arc<MemoryPool>,
    consumer: Consumer,
    byte_count: usize,
}

impl PoolReservation {
    /// Returns the consumer that holds it.
    pub fn consumer(&self) -> Consumer {
        self.consumer
    }

    /// Returns its size.
    pub fn byte_count(&self) -> usize {
        self.byte_count
    }

    /// Changes its size, or keeps it and fails with `OVERLOADED`.
    pub fn try_resize(&mut self, byte_count: usize) -> Result<()> {
        if byte_count <= self.byte_count {
            self.shrink_to(byte_count);
            return Ok(());
        }
        let (mut state, consumer) = (self.pool.lock_state(), self.consumer);
        let other_bytes = state.used_bytes[consumer as usize] - self.byte_count;
        if !state.can_grant(consumer, other_bytes, byte_count) {
            return Err(Error::overloaded(format!(
                "{} would take {} bytes of this node's --request-memory of {}, which leaves them {}",
                consumer.as_str(),
                other_bytes.saturating_add(byte_count),
                state.capacity_bytes,
                state.get_limit(consumer)
            )));
        }
        state.used_bytes[consumer as usize] = other_bytes + byte_count;
        self.byte_count = byte_count;
        Ok(())
    }

    /// Returns the bytes beyond `byte_count` to the pool.
    pub fn shrink_to(&mut self, byte_count: usize) {
        let released_bytes = self.byte_count.saturating_sub(byte_count);
        if released_bytes == 0 {
            return;
        }
        self.byte_count = byte_count;
        let mut state = self.pool.lock_state();
        state.used_bytes[self.consumer as usize] -= released_bytes;
        let has_waiters = state.waiter_counts != [0; CONSUMER_COUNT];
        drop(state);
        if has_waiters {
            self.pool.release_signal.notify_waiters();
        }
    }

    /// Takes over the bytes of `other`, which has the same pool and consumer.
    pub fn merge_reservation(&mut self, mut other: Self) {
        assert!(Arc::ptr_eq(&self.pool, &other.pool) && self.consumer == other.consumer);
        self.byte_count += std::mem::take(&mut other.byte_count);
    }

    /// Moves up to `byte_count` bytes to a new reservation.
    pub fn split_off(&mut self, byte_count: usize) -> Self {
        let byte_count = byte_count.min(self.byte_count);
        self.byte_count -= byte_count;
        Self { pool: self.pool.clone(), consumer: self.consumer, byte_count }
    }
}

impl Drop for PoolReservation {
    fn drop(&mut self) {
        self.shrink_to(0);
    }
}

#[cfg(test)]
mod tests {
    use std::task::{Context, Waker};

    use super::Consumer::*;
    use super::*;

    const MIB: usize = 1 << 20;

    fn reserve_all(pool: &Arc<MemoryPool>, consumer: Consumer) -> Vec<PoolReservation> {
        Vec::from_iter(std::iter::from_fn(|| pool.try_reserve_bytes(consumer, MIB)))
    }

    #[test]
    fn consumers_together_stay_within_the_pool_and_keep_their_guarantees() {
        for first_index in 0..CONSUMER_COUNT {
            let (pool, mut consumers) = (MemoryPool::new(2048 * MIB), Consumer::ALL);
            consumers.rotate_left(first_index);
            let reservations = consumers.map(|consumer| reserve_all(&pool, consumer));
            let total_mib: usize = reservations.iter().map(Vec::len).sum();
            assert!((2048..=2048 + CONSUMER_COUNT).contains(&total_mib), "{total_mib}");
            for consumer in [SmallReads, BulkReads, UploadRows] {
                assert!(pool.get_used_bytes(consumer) >= 256 * MIB, "{consumer:?}");
            }
            drop(reservations);
            assert_eq!(Consumer::ALL.map(|consumer| pool.get_used_bytes(consumer)), [0; _]);
        }
    }

    #[test]
    fn each_stage_of_a_write_proceeds_in_a_full_pool_one_request_at_a_time() {
        let (pool, context) = (MemoryPool::new(256 * MIB), &mut Context::from_waker(Waker::noop()));
        let _messages = reserve_all(&pool, FlightMessages);
        let first = pool.try_reserve_bytes(DecompressedMessages, 1000 * MIB).unwrap();
        let mut second = pin!(pool.reserve_bytes(DecompressedMessages, 1000 * MIB));
        assert!(second.as_mut().poll(context).is_pending());
        drop(first);
        assert!(pool.try_reserve_bytes(DecompressedMessages, 1).is_none());
        assert!(second.poll(context).is_ready());
    }

    #[test]
    fn refused_growth_keeps_the_reservation_and_names_the_option() {
        let pool = MemoryPool::new(256 * MIB);
        let [mut first, mut second] = [(); 2].map(|()| pool.create_reservation(Dictionaries));
        first.try_resize(100 * MIB).unwrap();
        second.try_resize(60 * MIB).unwrap();
        let message = second.try_resize(61 * MIB).unwrap_err().message;
        assert!(message.starts_with("dictionaries") && message.contains("--request-memory"));
        first.merge_reservation(second.split_off(10 * MIB));
        drop(second);
        assert_eq!(pool.get_used_bytes(Dictionaries), 110 * MIB);
    }
}
