//! Decides which waiting part gets memory next.
//!
//! Reservations come from the *pool*, of which each flow leaves a share free for the others. One part at
//! a time may instead use the *overflow slot*, which has no limit and goes to the flows in turn. So the
//! parts take at most the capacity plus one part, any part can run, and parts that wait while they hold
//! memory cannot deadlock: the one in the slot never waits.

use std::collections::BTreeMap;

use foldhash::HashMap;

use super::Flow;

/// A flow holds at most this many times the bytes that it leaves free: three quarters, if it is alone.
const MAX_BYTES_PER_FREE_BYTE: usize = 3;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Source {
    Pool,
    Overflow,
}

pub(super) struct Waiter<S> {
    pub part_id: u64,
    /// Positive.
    pub byte_count: usize,
    /// The memory that the part takes while it waits, unless it has been admitted.
    pub message_bytes: Option<usize>,
    pub sender: S,
}

/// Orders the waiters of a flow: admitted parts first, and then older ones.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct WaiterKey {
    is_new_part: bool,
    part_id: u64,
    sequence_number: u64,
}

struct FlowEntry<S> {
    pool_bytes: usize,
    waiters: BTreeMap<WaiterKey, Waiter<S>>,
    /// The sum of [`Waiter::message_bytes`].
    message_bytes: usize,
    /// The sequence number of its creation, or of its last turn in the overflow slot.
    last_turn: u64,
}

/// The part in the overflow slot.
struct Overflow {
    flow: Flow,
    part_id: u64,
    byte_count: usize,
}

pub(super) struct Ledger<S> {
    capacity_bytes: usize,
    pool_bytes: usize,
    overflow: Option<Overflow>,
    /// Those with waiters or with bytes of the pool.
    flows: HashMap<Flow, FlowEntry<S>>,
    last_sequence_number: u64,
}

impl<S> Ledger<S> {
    pub fn new(capacity_bytes: usize) -> Self {
        let (pool_bytes, overflow, flows, last_sequence_number) = Default::default();
        Self { capacity_bytes, pool_bytes, overflow, flows, last_sequence_number }
    }

    pub fn count_reserved_bytes(&self) -> usize {
        self.pool_bytes + self.overflow.as_ref().map_or(0, |overflow| overflow.byte_count)
    }

    pub fn count_waiting_message_bytes(&self, flow: Flow) -> usize {
        self.flows.get(&flow).map_or(0, |entry| entry.message_bytes)
    }

    #[cfg(test)]
    pub fn count_waiters(&self) -> usize {
        self.flows.values().map(|entry| entry.waiters.len()).sum()
    }

    pub fn has_memory(&self, flow: Flow) -> bool {
        self.flows.get(&flow).is_some_and(|entry| entry.pool_bytes > 0)
            || self.overflow.as_ref().is_some_and(|overflow| overflow.flow == flow)
    }

    pub fn add_waiter(&mut self, flow: Flow, waiter: Waiter<S>) -> WaiterKey {
        let sequence_number = self.draw_sequence_number();
        let entry = self.flows.entry(flow).or_insert_with(|| FlowEntry {
            pool_bytes: 0,
            waiters: BTreeMap::new(),
            message_bytes: 0,
            last_turn: sequence_number,
        });
        let (is_new_part, part_id) = (waiter.message_bytes.is_some(), waiter.part_id);
        let key = WaiterKey { is_new_part, part_id, sequence_number };
        entry.message_bytes += waiter.message_bytes.unwrap_or(0);
        entry.waiters.insert(key, waiter);
        key
    }

    pub fn remove_waiter(&mut self, flow: Flow, key: WaiterKey) -> Option<Waiter<S>> {
        let entry = self.flows.get_mut(&flow)?;
        let waiter = entry.waiters.remove(&key)?;
        entry.message_bytes -= waiter.message_bytes.unwrap_or(0);
        self.remove_idle_flow(flow);
        Some(waiter)
    }

    pub fn release_bytes(&mut self, flow: Flow, pool_bytes: usize, overflow_bytes: usize) {
        self.pool_bytes -= pool_bytes;
        self.flows.entry(flow).and_modify(|entry| entry.pool_bytes -= pool_bytes);
        self.remove_idle_flow(flow);
        self.overflow.take_if(|overflow| {
            overflow.byte_count -= overflow_bytes;
            overflow.byte_count == 0
        });
    }

    /// Removes a waiter that can have its bytes now, and counts them as reserved.
    pub fn grant_next_waiter(&mut self) -> Option<(Flow, Source, Waiter<S>)> {
        let (flow, key, source) = match self.find_fitting_waiter() {
            Some((flow, key)) => (flow, key, Source::Pool),
            None => self.find_overflow_waiter().map(|(flow, key)| (flow, key, Source::Overflow))?,
        };
        let sequence_number = self.draw_sequence_number();
        let entry = self.flows.get_mut(&flow)?;
        let Waiter { part_id, byte_count, .. } = entry.waiters[&key];
        match (source, &mut self.overflow) {
            (Source::Pool, _) => {
                entry.pool_bytes += byte_count;
                self.pool_bytes += byte_count;
            }
            (Source::Overflow, Some(overflow)) => overflow.byte_count += byte_count,
            (Source::Overflow, None) => {
                entry.last_turn = sequence_number;
                self.overflow = Some(Overflow { flow, part_id, byte_count });
            }
        }
        Some((flow, source, self.remove_waiter(flow, key)?))
    }

    /// Prefers the flow with the least memory. A waiter overtakes larger ones, which get the overflow
    /// slot, but a new part no admitted one, because that would fill the pool with waiting parts.
    fn find_fitting_waiter(&self) -> Option<(Flow, WaiterKey)> {
        let free_bytes = self.capacity_bytes - self.pool_bytes;
        let find_waiter = |(&flow, entry): (&Flow, &FlowEntry<S>)| {
            let max_bytes = (MAX_BYTES_PER_FREE_BYTE * free_bytes).checked_sub(entry.pool_bytes)?
                / (MAX_BYTES_PER_FREE_BYTE + 1);
            let is_new_part = entry.waiters.keys().next()?.is_new_part;
            let (&key, _) = (entry.waiters.iter())
                .take_while(|(key, _)| key.is_new_part == is_new_part)
                .find(|(_, waiter)| waiter.byte_count <= max_bytes)?;
            Some((entry.pool_bytes, key, flow))
        };
        let candidates = self.flows.iter().filter_map(find_waiter);
        candidates.min_by_key(|&(bytes, key, _)| (bytes, key)).map(|(_, key, flow)| (flow, key))
    }

    fn find_overflow_waiter(&self) -> Option<(Flow, WaiterKey)> {
        if let Some(Overflow { flow, part_id, .. }) = self.overflow {
            let mut keys = self.flows.get(&flow)?.waiters.keys();
            return Some((flow, *keys.find(|key| key.part_id == part_id)?));
        }
        let candidates = (self.flows.iter()).filter_map(|(&flow, entry)| {
            Some((entry.last_turn, flow, *entry.waiters.keys().next()?))
        });
        candidates.min_by_key(|&(last_turn, ..)| last_turn).map(|(_, flow, key)| (flow, key))
    }

    fn remove_idle_flow(&mut self, flow: Flow) {
        let is_idle = |entry: &FlowEntry<S>| entry.pool_bytes == 0 && entry.waiters.is_empty();
        if self.flows.get(&flow).is_some_and(is_idle) {
            self.flows.remove(&flow);
        }
    }

    fn draw_sequence_number(&mut self) -> u64 {
        self.last_sequence_number += 1;
        self.last_sequence_number
    }
}
