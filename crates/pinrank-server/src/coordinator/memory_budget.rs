//! Divides the pool's memory for reads among tokens. See journal/memory-pool.md.
//!
//! A read holds its memory for as long as its consumer stalls. So small reads have their own consumer
//! of the pool, one token must leave a share for the others, and a read that lacks memory evicts
//! stalled ones.

use std::cmp::Reverse;
use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::memory_pool::Consumer::{self, BulkReads, LargeRows, SmallReads};
use pinrank_core::memory_pool::{MemoryPool, PoolReservation};
use pinrank_core::{Error, Result, TokenId};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::reply::MAX_UNSENT_BYTES;

const MAX_SMALL_READ_BYTES: usize = 4 << 20;
/// One token leaves the others one part in this many of what its consumer may hold.
const TOKEN_HEADROOM_DIVISOR: usize = 5;
const MIN_EVICTED_STALL_DURATION: Duration = Duration::from_secs(5);

#[derive(Clone)]
pub(super) struct MemoryBudget(Arc<Mutex<BudgetState>>);

struct BudgetState {
    pool: Arc<MemoryPool>,
    entries: HashMap<u64, Entry>,
    last_id: u64,
    /// The sums of [`Entry::memory`]. A sum of 0 has no key.
    token_bytes: HashMap<(TokenId, Consumer), usize>,
}

struct Entry {
    token_id: TokenId,
    memory: PoolReservation,
    /// What an open stream needs beyond the limits of `memory`, until a large row is sent.
    excess: PoolReservation,
    stall_start_time: Option<Instant>,
    eviction: CancellationToken,
}

/// Returns its bytes to the budget when the last clone is dropped.
#[derive(Clone)]
pub(crate) struct Reservation(Arc<EntryGuard>);

struct EntryGuard {
    budget: MemoryBudget,
    id: u64,
}

impl MemoryBudget {
    pub fn new(pool: Arc<MemoryPool>) -> Self {
        let (entries, last_id, token_bytes) = Default::default();
        Self(Arc::new(Mutex::new(BudgetState { pool, entries, last_id, token_bytes })))
    }

    pub fn reserve_bytes(&self, token_id: TokenId, byte_count: usize) -> Result<Reservation> {
        let mut state = self.0.lock();
        let [memory, excess] =
            [SmallReads, LargeRows].map(|kind| state.pool.create_reservation(kind));
        let (stall_start_time, eviction) = Default::default();
        state.last_id += 1;
        let id = state.last_id;
        state.entries.insert(id, Entry { token_id, memory, excess, stall_start_time, eviction });
        drop(state);
        let reservation = Reservation(Arc::new(EntryGuard { budget: self.clone(), id }));
        reservation.grow_to(byte_count).map(|()| reservation)
    }
}

impl Reservation {
    /// Raises the size to at least `byte_count`, or fails with `OVERLOADED`. It never waits,
    /// because another coordinator may have the memory.
    pub fn grow_to(&self, byte_count: usize) -> Result<()> {
        let (mut state, id) = (self.0.budget.0.lock(), self.0.id);
        let memory = &state.entries[&id].memory;
        let consumer =
            if byte_count > MAX_SMALL_READ_BYTES { BulkReads } else { memory.consumer() };
        if byte_count <= memory.byte_count() {
            return Ok(());
        }
        state.grow_entry(id, consumer, byte_count)
    }

    /// Like [`Self::grow_to`], but takes an excess instead of evicting reads. Otherwise open streams
    /// that fill them, and all reach a larger row, would wait for each other.
    pub fn grow_with_excess(&self, byte_count: usize) -> Result<()> {
        let (mut state, id) = (self.0.budget.0.lock(), self.0.id);
        let Entry { memory, eviction, .. } = &state.entries[&id];
        if byte_count <= memory.byte_count() {
            return Ok(());
        } else if eviction.is_cancelled() {
            return Err(create_eviction_error());
        }
        state
            .try_grow_entry(id, BulkReads, byte_count)
            .or_else(|_| state.grow_excess(id, byte_count))
    }

    /// Reduces the excess to what this reservation otherwise lacks for `byte_count`.
    pub fn shrink_excess(&self, byte_count: usize) {
        self.update_entry(|entry| {
            entry.excess.shrink_to(byte_count.saturating_sub(entry.memory.byte_count()));
        });
    }

    /// Counts a read that is likely to stall as a bulk read, however small it is.
    pub fn mark_bulk(&self) -> Result<()> {
        let (mut state, id) = (self.0.budget.0.lock(), self.0.id);
        let byte_count = state.entries[&id].memory.byte_count();
        state.grow_entry(id, BulkReads, byte_count)
    }

    /// Returns a separate reservation of the same token.
    pub fn reserve_sibling(&self, byte_count: usize) -> Result<Self> {
        self.0.budget.reserve_bytes(self.update_entry(|entry| entry.token_id), byte_count)
    }

    /// Records whether the read waits for its consumer. Only then can it be evicted.
    pub fn set_stalled(&self, is_stalled: bool) {
        self.update_entry(|entry| entry.stall_start_time = is_stalled.then(Instant::now));
    }

    /// Once this returns, the read must free all but its unsent frames.
    pub fn wait_for_eviction(&self) -> impl Future<Output = Error> + use<> {
        let eviction = self.update_entry(|entry| entry.eviction.clone());
        async move {
            eviction.cancelled().await;
            create_eviction_error()
        }
    }

    /// Keeps only the memory of unsent frames, which a connection does not give back.
    pub fn release_buffers(&self) {
        self.0.budget.0.lock().evict_entry(self.0.id);
    }

    fn update_entry<T>(&self, update: impl FnOnce(&mut Entry) -> T) -> T {
        update(self.0.budget.0.lock().get_entry(self.0.id))
    }
}

impl Drop for EntryGuard {
    fn drop(&mut self) {
        let mut state = self.budget.0.lock();
        state.update_memory(self.id, |memory| memory.shrink_to(0));
        state.entries.remove(&self.id);
    }
}

impl BudgetState {
    fn get_entry(&mut self, id: u64) -> &mut Entry {
        self.entries.get_mut(&id).expect("an entry lasts as long as its guard")
    }

    fn get_token_bytes(&self, token_id: TokenId, consumer: Consumer) -> usize {
        self.token_bytes.get(&(token_id, consumer)).copied().unwrap_or(0)
    }

    /// Runs `update`, and keeps `token_bytes` consistent with it.
    fn update_memory<T>(&mut self, id: u64, update: impl FnOnce(&mut PoolReservation) -> T) -> T {
        let Entry { token_id, ref mut memory, .. } = *self.get_entry(id);
        let (old_consumer, old_bytes) = (memory.consumer(), memory.byte_count());
        let output = update(memory);
        let (new_consumer, new_bytes) = (memory.consumer(), memory.byte_count());
        if new_bytes > 0 {
            *self.token_bytes.entry((token_id, new_consumer)).or_default() += new_bytes;
        }
        match self.get_token_bytes(token_id, old_consumer) - old_bytes {
            0 => self.token_bytes.remove(&(token_id, old_consumer)),
            sum => self.token_bytes.insert((token_id, old_consumer), sum),
        };
        output
    }

    /// Gives entry `id` `byte_count` bytes of `consumer`, if necessary after evictions.
    fn grow_entry(&mut self, id: u64, consumer: Consumer, byte_count: usize) -> Result<()> {
        let Entry { token_id, ref eviction, .. } = self.entries[&id];
        if eviction.is_cancelled() {
            return Err(create_eviction_error());
        }
        while let Err((error, min_other_bytes)) = self.try_grow_entry(id, consumer, byte_count) {
            let victim = self.find_victim(id, |entry| {
                entry.memory.consumer() == consumer
                    && entry.memory.byte_count() > MAX_UNSENT_BYTES
                    && (entry.token_id == token_id
                        || self.get_token_bytes(entry.token_id, consumer) > min_other_bytes)
            });
            self.evict_entry(victim.ok_or(error)?);
        }
        Ok(())
    }

    /// An error comes with the bytes above which another token should lose its stalled reads.
    fn try_grow_entry(
        &mut self,
        id: u64,
        consumer: Consumer,
        byte_count: usize,
    ) -> Result<(), (Error, usize)> {
        let Entry { token_id, ref memory, .. } = self.entries[&id];
        let own_bytes = if memory.consumer() == consumer { memory.byte_count() } else { 0 };
        let token_bytes =
            (self.get_token_bytes(token_id, consumer) - own_bytes).saturating_add(byte_count);
        let limit = self.pool.get_limit(consumer);
        let token_limit = limit - limit / TOKEN_HEADROOM_DIVISOR;
        if token_bytes > token_limit {
            let error = Error::overloaded(format!(
                "the {} of token {token_id} would take {token_bytes} bytes on this coordinator, \
                 whose --request-memory leaves it {token_limit}",
                consumer.as_str()
            ));
            return Err((error, usize::MAX));
        }
        self.resize_memory(id, consumer, byte_count).map_err(|error| (error, token_bytes))
    }

    fn resize_memory(&mut self, id: u64, consumer: Consumer, byte_count: usize) -> Result<()> {
        if self.entries[&id].memory.consumer() == consumer {
            return self.update_memory(id, |memory| memory.try_resize(byte_count));
        }
        let mut new_memory = self.pool.create_reservation(consumer);
        new_memory.try_resize(byte_count)?;
        self.update_memory(id, |memory| *memory = new_memory);
        Ok(())
    }

    /// Raises the excess of entry `id` to what it lacks for `byte_count`.
    fn grow_excess(&mut self, id: u64, byte_count: usize) -> Result<()> {
        loop {
            let Entry { memory, excess, .. } = self.get_entry(id);
            let excess_bytes = byte_count.saturating_sub(memory.byte_count());
            let Err(error) = excess.try_resize(excess_bytes.max(excess.byte_count())) else {
                return Ok(());
            };
            let victim = self.find_victim(id, |entry| entry.excess.byte_count() > 0);
            self.evict_entry(victim.ok_or(error)?);
        }
    }

    /// Returns the eligible read, other than `id`, that has stalled longest in the token with the most
    /// memory.
    fn find_victim(&self, id: u64, is_eligible: impl Fn(&Entry) -> bool) -> Option<u64> {
        let now = Instant::now();
        let evaluate_entry = |(&other_id, entry): (&u64, &Entry)| {
            let start_time = entry.stall_start_time?;
            (other_id != id && now - start_time >= MIN_EVICTED_STALL_DURATION && is_eligible(entry))
                .then(|| {
                    (Reverse(self.get_token_bytes(entry.token_id, BulkReads)), start_time, other_id)
                })
        };
        self.entries.iter().filter_map(evaluate_entry).min().map(|(_, _, victim)| victim)
    }

    fn evict_entry(&mut self, id: u64) {
        let entry = self.get_entry(id);
        entry.eviction.cancel();
        entry.excess.shrink_to(0);
        self.update_memory(id, |memory| memory.shrink_to(MAX_UNSENT_BYTES));
    }
}

fn create_eviction_error() -> Error {
    Error::overloaded(format!(
        "the consumer read nothing for {MIN_EVICTED_STALL_DURATION:?} while another read needed \
         the coordinator's memory; resume the read"
    ))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn create_budget() -> MemoryBudget {
        MemoryBudget::new(MemoryPool::new(2 << 30))
    }

    fn reserve_all(budget: &MemoryBudget, token_index: u8, byte_count: usize) -> Vec<Reservation> {
        let token_id = TokenId([token_index; _]);
        Vec::from_iter(std::iter::from_fn(|| budget.reserve_bytes(token_id, byte_count).ok()))
    }

    fn count_evictions(streams: &[Reservation]) -> usize {
        streams.iter().filter_map(|stream| stream.wait_for_eviction().now_or_never()).count()
    }

    #[test]
    fn large_reads_leave_memory_to_small_ones() {
        let budget = create_budget();
        let large_reads = [1, 2].map(|token| reserve_all(&budget, token, 32 << 20));
        let small_reads = [1, 2].map(|token| reserve_all(&budget, token, 1 << 20));
        assert_eq!(large_reads.each_ref().map(Vec::len), [32, 8]);
        assert_eq!(small_reads.each_ref().map(Vec::len), [409, 103]);
        assert!(small_reads[1][0].mark_bulk().is_err());
        drop(large_reads);
        assert!(small_reads[1][0].mark_bulk().is_ok());
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_streams_leave_memory_to_another_client_of_their_token() {
        let budget = create_budget();
        let streams = reserve_all(&budget, 1, 32 << 20);
        streams[1..].iter().for_each(|stream| stream.set_stalled(true));
        tokio::time::sleep(MIN_EVICTED_STALL_DURATION).await;
        let new_stream = budget.reserve_bytes(TokenId([1; _]), 16 << 20).unwrap();
        assert_eq!(count_evictions(&streams), 1);
        drop(new_stream);
        assert_eq!((reserve_all(&budget, 1, 32 << 20).len(), count_evictions(&streams)), (30, 31));
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_reads_are_evicted_until_two_tokens_have_equal_shares() {
        let budget = create_budget();
        let streams = reserve_all(&budget, 1, 32 << 20);
        streams.iter().for_each(|stream| stream.set_stalled(true));
        assert_eq!((reserve_all(&budget, 2, 32 << 20).len(), count_evictions(&streams)), (8, 0));
        tokio::time::sleep(MIN_EVICTED_STALL_DURATION).await;
        assert_eq!((reserve_all(&budget, 2, 32 << 20).len(), count_evictions(&streams)), (20, 13));
        drop(streams);
        let state = budget.0.lock();
        let used_bytes = state.pool.get_used_bytes(BulkReads);
        assert_eq!((used_bytes, state.token_bytes.len(), state.entries.len()), (0, 0, 0));
    }
}
