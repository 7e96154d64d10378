//! Tells recurring filters from those that differ on every request, in constant memory.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU64, Ordering};

use foldhash::quality::RandomState;

const ENTRY_COUNT: usize = 1 << 15;
const MAX_COUNT: u64 = u8::MAX as u64;

/// Counts recent uses of keys. A key that collides with another restarts its count, so a count may
/// decide only what is cached.
pub(crate) struct UseCounts {
    /// The high bits of a key's hash, and its count in the lowest byte.
    entries: Box<[AtomicU64]>,
    hasher: RandomState,
}

impl Default for UseCounts {
    fn default() -> Self {
        let entries = (0..ENTRY_COUNT).map(|_| AtomicU64::new(0)).collect();
        Self { entries, hasher: RandomState::default() }
    }
}

impl UseCounts {
    /// Returns the number of recent uses of `key`, including this one, up to 255.
    pub fn record_use(&self, key: impl Hash) -> u64 {
        let hash = self.hasher.hash_one(key);
        let (entry, tag) = (&self.entries[hash as usize % ENTRY_COUNT], hash & !MAX_COUNT);
        let previous_count = Some(entry.load(Ordering::Relaxed) ^ tag).filter(|&n| n <= MAX_COUNT);
        let count = MAX_COUNT.min(previous_count.unwrap_or(0) + 1);
        entry.store(tag | count, Ordering::Relaxed);
        count
    }
}
