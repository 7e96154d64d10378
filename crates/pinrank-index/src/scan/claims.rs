//! The blocks of a pass: which are claimed, and which have results.
//! See docs/design/ranking.md, "Scheduling".
//!
//! A thread may be descheduled for any time, so others repeat its overdue block. A block has no effect
//! before its commit, and only the first commit counts, so each row reaches a collector at most once.

use std::mem;
use std::ops::Range;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::{Duration, Instant};

use parking_lot::Mutex;

use super::refine::KeptPair;

/// Invariant: each slot is unclaimed, in one of `State::running_blocks`, or committed.
pub struct BlockClaims {
    slot_count: usize,
    /// The first unclaimed slot. It changes only under the lock of `state`.
    next_slot: AtomicUsize,
    /// The slots whose pairs the collectors do not have yet.
    unflushed_count: AtomicUsize,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    running_blocks: Vec<RunningBlock>,
    /// The committed pairs that no thread has taken to flush, and the slots that they cover.
    pairs: Vec<KeptPair>,
    committed_count: usize,
}

struct RunningBlock {
    slots: Range<usize>,
    deadline: Instant,
    timeout: Duration,
}

impl BlockClaims {
    pub fn new(slot_count: usize) -> Self {
        let (next_slot, state) = Default::default();
        Self { slot_count, next_slot, unflushed_count: slot_count.into(), state }
    }

    pub fn count_unclaimed_slots(&self) -> usize {
        self.slot_count - self.next_slot.load(Ordering::Relaxed)
    }

    /// Returns whether the collectors have the pairs of all slots.
    pub fn is_complete(&self) -> bool {
        self.unflushed_count.load(Ordering::Acquire) == 0
    }

    /// Claims up to `max_length` unclaimed slots, which are overdue after `timeout`.
    pub fn claim_block(&self, max_length: usize, timeout: Duration) -> Option<Range<usize>> {
        let (deadline, mut state) = (Instant::now() + timeout, self.state.lock());
        let start = self.next_slot.load(Ordering::Relaxed);
        let slots = start..self.slot_count.min(start + max_length);
        if slots.is_empty() {
            return None;
        }
        self.next_slot.store(slots.end, Ordering::Relaxed);
        state.running_blocks.push(RunningBlock { slots: slots.clone(), deadline, timeout });
        Some(slots)
    }

    /// Claims once more a block that is overdue at `now`. Its timeout doubles, which bounds the
    /// repetitions on a machine that is merely slow.
    pub fn claim_overdue_block(&self, now: Instant) -> Option<Range<usize>> {
        let mut state = self.state.lock();
        let block = state.running_blocks.iter_mut().find(|block| block.deadline <= now)?;
        block.timeout *= 2;
        block.deadline = now + block.timeout;
        Some(block.slots.clone())
    }

    /// Takes the `pairs` of the claimed block `slots`, and discards them unless this is its first commit.
    /// If the pass then has at least `min_pair_count` pairs or no other block, it moves them all to
    /// `pairs` and returns the number of their slots. [`Self::record_flush`] must then follow.
    pub fn commit_block(
        &self,
        slots: Range<usize>,
        pairs: &mut Vec<KeptPair>,
        min_pair_count: usize,
    ) -> Option<usize> {
        let mut state = self.state.lock();
        let Some(index) = state.running_blocks.iter().position(|block| block.slots == slots) else {
            pairs.clear();
            return None;
        };
        state.running_blocks.swap_remove(index);
        state.committed_count += slots.len();
        let is_last = state.running_blocks.is_empty() && self.count_unclaimed_slots() == 0;
        if !is_last && state.pairs.len() + pairs.len() < min_pair_count {
            state.pairs.append(pairs);
            return None;
        }
        pairs.append(&mut state.pairs);
        Some(mem::take(&mut state.committed_count))
    }

    /// Records that the collectors have the pairs of `slot_count` more slots.
    pub fn record_flush(&self, slot_count: usize) {
        self.unflushed_count.fetch_sub(slot_count, Ordering::AcqRel);
    }
}

#[cfg(test)]
mod tests {
    use bytemuck::Zeroable;

    use super::*;

    #[test]
    fn only_the_first_commit_of_a_repeated_block_counts() {
        let (claims, timeout) = (BlockClaims::new(100), Duration::from_secs(3600));
        let create_pairs = |count| vec![KeptPair::zeroed(); count];
        assert_eq!(
            [(); 3].map(|()| claims.claim_block(64, timeout)),
            [Some(0..64), Some(64..100), None]
        );
        assert_eq!(claims.commit_block(64..100, &mut create_pairs(2), 10), None);
        assert_eq!(claims.claim_overdue_block(Instant::now()), None);

        let repeat_time = Instant::now() + timeout;
        assert_eq!(claims.claim_overdue_block(repeat_time), Some(0..64));
        assert_eq!(claims.claim_overdue_block(repeat_time + timeout), None);
        let (mut first_pairs, mut second_pairs) = (create_pairs(3), create_pairs(3));
        assert_eq!(claims.commit_block(0..64, &mut first_pairs, 10), Some(100));
        assert_eq!(claims.commit_block(0..64, &mut second_pairs, 0), None);
        assert_eq!((first_pairs.len(), second_pairs.len()), (5, 0));
        assert!(!claims.is_complete());
        claims.record_flush(100);
        assert!(claims.is_complete());
    }
}
