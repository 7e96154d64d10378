//! Bounds the memory of all reads on one coordinator. See journal/bugs/stalled-streams.md.
//!
//! A read holds its memory for as long as its consumer stalls. So bulk reads must leave a headroom
//! for small ones, and one token must leave a share for the others. If that is too little, the
//! stalled reads of a token that holds more are evicted.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result, TokenId};
use tokio::time::Instant;
use tokio_util::sync::CancellationToken;

use crate::reply::MAX_UNSENT_BYTES;

const SMALL_READ_LIMITS: Limits = Limits { total_bytes: 1536 << 20, token_bytes: 1216 << 20 };
const BULK_READ_LIMITS: Limits = Limits { total_bytes: 1280 << 20, token_bytes: 1024 << 20 };
/// A limited excess may take part of the headroom. Otherwise the open streams of
/// several tokens, which can fill [`BULK_READ_LIMITS`], would get none.
const EXCESS_LIMITS: Limits = Limits { total_bytes: 1472 << 20, token_bytes: 256 << 20 };
const MAX_SMALL_READ_BYTES: usize = 4 << 20;
const MIN_EVICTED_STALL_DURATION: Duration = Duration::from_secs(5);
/// The owner of the memory that open streams hold beyond the limits of their tokens.
const EXCESS_TOKEN_ID: TokenId = TokenId([u8::MAX; _]);

/// A read may grow only while all reads, and all reads of its token, stay within these.
#[derive(PartialEq)]
struct Limits {
    total_bytes: usize,
    token_bytes: usize,
}

#[derive(Clone, Default)]
pub(super) struct MemoryBudget(Arc<Mutex<BudgetState>>);

#[derive(Default)]
struct BudgetState {
    entries: HashMap<u64, Entry>,
    last_id: u64,
    /// The sums of `entries`. A token without bytes has no key.
    total_bytes: usize,
    token_bytes: HashMap<TokenId, usize>,
    /// The entries that hold no rows while they wait for more memory.
    idle_ids: HashSet<u64>,
}

struct Entry {
    token_id: TokenId,
    byte_count: usize,
    is_bulk: bool,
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
    pub fn reserve_bytes(&self, token_id: TokenId, byte_count: usize) -> Result<Reservation> {
        let (is_bulk, stall_start_time, eviction) = Default::default();
        let entry = Entry { token_id, byte_count: 0, is_bulk, stall_start_time, eviction };
        let mut state = self.0.lock();
        state.last_id += 1;
        let id = state.last_id;
        state.entries.insert(id, entry);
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
        if byte_count > state.entries[&id].byte_count {
            state.admit_size(id, byte_count)?;
            state.set_size(id, byte_count);
        }
        Ok(())
    }

    /// Like [`Self::grow_to`], but puts in `excess` what the token's limit refuses. Otherwise open
    /// streams that fill that limit, and all reach a larger row, would wait for each other.
    pub fn grow_with_excess(&self, byte_count: usize, excess: &mut Option<Self>) -> Result<()> {
        if self.grow_to(byte_count).is_ok() {
            return Ok(());
        }
        let excess_bytes = byte_count.saturating_sub(self.update_entry(|entry| entry.byte_count));
        if let Some(excess) = excess {
            return excess.grow_to(excess_bytes);
        }
        let reservation = self.0.budget.reserve_bytes(EXCESS_TOKEN_ID, 0)?;
        reservation.mark_bulk()?;
        excess.insert(reservation).grow_to(excess_bytes)
    }

    /// Reduces `excess` to what this reservation lacks for `byte_count`.
    pub fn shrink_excess(&self, byte_count: usize, excess: &Self) {
        let mut state = self.0.budget.0.lock();
        let missing_bytes = byte_count.saturating_sub(state.entries[&self.0.id].byte_count);
        let excess_bytes = state.entries[&excess.0.id].byte_count.min(missing_bytes);
        state.set_size(excess.0.id, excess_bytes);
    }

    /// Lets small reads and the excess of open streams use this memory until [`Self::mark_active`]
    /// succeeds. New bulk reads do not get it.
    pub fn mark_idle(&self) {
        self.0.budget.0.lock().idle_ids.insert(self.0.id);
    }

    /// Reverses [`Self::mark_idle`], or fails with `OVERLOADED` while other reads use the memory.
    pub fn mark_active(&self) -> Result<()> {
        let mut state = self.0.budget.0.lock();
        if state.idle_ids.remove(&self.0.id)
            && let active_bytes = state.count_active_bytes()
            && active_bytes > EXCESS_LIMITS.total_bytes
        {
            state.idle_ids.insert(self.0.id);
            return Err(create_total_error(active_bytes, EXCESS_LIMITS.total_bytes));
        }
        Ok(())
    }

    /// Keeps a read that is likely to stall out of the headroom, however small it is.
    pub fn mark_bulk(&self) -> Result<()> {
        let byte_count = self.update_entry(|entry| {
            entry.is_bulk = true;
            entry.byte_count
        });
        self.0.budget.0.lock().admit_size(self.0.id, byte_count)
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
        state.set_size(self.id, 0);
        state.entries.remove(&self.id);
        state.idle_ids.remove(&self.id);
    }
}

impl BudgetState {
    fn get_entry(&mut self, id: u64) -> &mut Entry {
        self.entries.get_mut(&id).expect("an entry lasts as long as its guard")
    }

    fn get_token_bytes(&self, token_id: TokenId) -> usize {
        self.token_bytes.get(&token_id).copied().unwrap_or(0)
    }

    /// Of an idle entry, only the unsent frames count.
    fn count_active_bytes(&self) -> usize {
        let get_unused_bytes = |id| self.entries[id].byte_count.saturating_sub(MAX_UNSENT_BYTES);
        self.total_bytes - self.idle_ids.iter().map(get_unused_bytes).sum::<usize>()
    }

    fn set_size(&mut self, id: u64, byte_count: usize) {
        let entry = self.get_entry(id);
        let (token_id, old_bytes) =
            (entry.token_id, std::mem::replace(&mut entry.byte_count, byte_count));
        self.total_bytes = self.total_bytes - old_bytes + byte_count;
        match self.get_token_bytes(token_id) - old_bytes + byte_count {
            0 => self.token_bytes.remove(&token_id),
            sum => self.token_bytes.insert(token_id, sum),
        };
    }

    /// Succeeds if entry `id` may have `byte_count` bytes, if necessary after evictions.
    fn admit_size(&mut self, id: u64, byte_count: usize) -> Result<()> {
        let entry = &self.entries[&id];
        if entry.eviction.is_cancelled() {
            return Err(create_eviction_error());
        }
        let is_bulk = entry.is_bulk || byte_count > MAX_SMALL_READ_BYTES;
        let (token_id, added_bytes) = (entry.token_id, byte_count - entry.byte_count);
        let token_bytes = self.get_token_bytes(token_id).saturating_add(added_bytes);
        let limits = if token_id == EXCESS_TOKEN_ID && token_bytes <= EXCESS_LIMITS.token_bytes {
            EXCESS_LIMITS
        } else if is_bulk {
            BULK_READ_LIMITS
        } else {
            SMALL_READ_LIMITS
        };
        if token_bytes > limits.token_bytes {
            return Err(Error::overloaded(format!(
                "the reads of token {token_id} would take {token_bytes} bytes on this coordinator; \
                 the limit is {}",
                limits.token_bytes
            )));
        }
        let count_bytes = |state: &Self| match limits == BULK_READ_LIMITS {
            true => state.total_bytes + added_bytes,
            false => state.count_active_bytes() + added_bytes,
        };
        while count_bytes(self) > limits.total_bytes {
            let victim = self.find_victim(token_bytes);
            self.evict_entry(
                victim.ok_or_else(|| create_total_error(count_bytes(self), limits.total_bytes))?,
            );
        }
        Ok(())
    }

    /// Returns the read that has stalled longest among the tokens with more than `token_bytes`.
    fn find_victim(&self, token_bytes: usize) -> Option<u64> {
        let candidates = self.entries.iter().filter(|(_, entry)| {
            entry.byte_count > MAX_UNSENT_BYTES
                && self.get_token_bytes(entry.token_id) > token_bytes
        });
        let (start_time, id) =
            candidates.filter_map(|(&id, entry)| Some((entry.stall_start_time?, id))).min()?;
        (start_time.elapsed() >= MIN_EVICTED_STALL_DURATION).then_some(id)
    }

    fn evict_entry(&mut self, id: u64) {
        let entry = &self.entries[&id];
        entry.eviction.cancel();
        self.set_size(id, entry.byte_count.min(MAX_UNSENT_BYTES));
    }
}

fn create_total_error(byte_count: usize, limit_bytes: usize) -> Error {
    Error::overloaded(format!(
        "the reads on this coordinator would take {byte_count} bytes; the limit is {limit_bytes}"
    ))
}

fn create_eviction_error() -> Error {
    Error::overloaded(format!(
        "the consumer read nothing for {MIN_EVICTED_STALL_DURATION:?} while another token needed \
         the coordinator's memory; resume the read"
    ))
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    fn reserve_all(budget: &MemoryBudget, token_index: u8, byte_count: usize) -> Vec<Reservation> {
        let token_id = TokenId([token_index; _]);
        Vec::from_iter(std::iter::from_fn(|| budget.reserve_bytes(token_id, byte_count).ok()))
    }

    #[test]
    fn large_reads_leave_the_headroom_to_small_ones() {
        let budget = MemoryBudget::default();
        let large_reads = [1, 2].map(|token| reserve_all(&budget, token, 32 << 20));
        let small_reads = [1, 2].map(|token| reserve_all(&budget, token, 1 << 20));
        assert_eq!(large_reads.each_ref().map(Vec::len), [32, 8]);
        assert_eq!(small_reads.each_ref().map(Vec::len), [192, 64]);
        let stream = budget.reserve_bytes(TokenId::generate(), 0).unwrap();
        assert!(stream.mark_bulk().is_err());
        drop(small_reads);
        assert!(stream.mark_bulk().is_ok());
    }

    #[test]
    fn one_open_stream_grows_beyond_the_limit_of_its_token() {
        let (budget, mut excess) = (MemoryBudget::default(), None);
        let streams = reserve_all(&budget, 1, 32 << 20);
        streams[0].grow_with_excess(288 << 20, &mut excess).unwrap();
        assert!(streams[1].grow_with_excess(33 << 20, &mut None).is_err());
        assert_eq!(reserve_all(&budget, 1, 1 << 20).len(), 192);
        drop(excess);
        streams[1].grow_with_excess(288 << 20, &mut None).unwrap();
    }

    #[test]
    fn excess_of_several_tokens_leaves_part_of_the_headroom() {
        let (budget, mut excess) = (MemoryBudget::default(), None);
        let streams = [1, 2].map(|token| reserve_all(&budget, token, 32 << 20)).concat();
        streams[0].grow_with_excess(224 << 20, &mut excess).unwrap();
        assert!(streams[1].grow_with_excess(33 << 20, &mut None).is_err());
        assert_eq!(reserve_all(&budget, 1, 1 << 20).len(), 64);
        drop(excess);
        streams[1].grow_with_excess(224 << 20, &mut None).unwrap();
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "stalled streams keep the memory of their token")]
    async fn stalled_streams_leave_memory_to_another_client_of_their_token() {
        let budget = MemoryBudget::default();
        let streams = reserve_all(&budget, 1, 32 << 20);
        streams.iter().for_each(|stream| stream.set_stalled(true));
        tokio::time::sleep(Duration::from_secs(3600)).await;
        let new_streams = reserve_all(&budget, 1, 32 << 20);
        assert!(!new_streams.is_empty(), "stalled streams keep the memory of their token");
    }

    #[tokio::test(start_paused = true)]
    async fn stalled_reads_are_evicted_until_two_tokens_have_equal_shares() {
        let budget = MemoryBudget::default();
        let streams = reserve_all(&budget, 1, 32 << 20);
        let count_evictions = || {
            streams.iter().filter_map(|stream| stream.wait_for_eviction().now_or_never()).count()
        };
        streams.iter().for_each(|stream| stream.set_stalled(true));
        assert_eq!((reserve_all(&budget, 2, 32 << 20).len(), count_evictions()), (8, 0));
        tokio::time::sleep(MIN_EVICTED_STALL_DURATION).await;
        assert_eq!((reserve_all(&budget, 1, 32 << 20).len(), count_evictions()), (0, 0));
        assert_eq!((reserve_all(&budget, 2, 32 << 20).len(), count_evictions()), (20, 13));
        drop(streams);
        let state = budget.0.lock();
        assert_eq!((state.total_bytes, state.token_bytes.len(), state.entries.len()), (0, 0, 0));
    }
}
