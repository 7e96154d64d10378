//! Decides which of the blobs that miss the page cache are worth adding to it.

use std::hash::{BuildHasher, Hash};
use std::sync::atomic::{AtomicU32, Ordering};

use foldhash::quality::RandomState;

/// The low bits of an entry count misses. The others identify the blob.
const COUNT_MASK: u32 = 15;
/// Caching a blob costs the CPU time of about this many direct reads.
pub(super) const ADMISSION_MISS_COUNT: u32 = 12;

/// Counts recent misses in a direct-mapped table. A race or a collision costs only time.
pub(super) struct CacheAdmission {
    entries: Box<[AtomicU32]>,
    hasher: RandomState,
}

impl CacheAdmission {
    /// A miss is forgotten after about `entry_count` others, so that should be the number of blobs
    /// that the cache can hold.
    pub fn new(entry_count: usize) -> Self {
        let entries = (0..entry_count.max(1)).map(|_| AtomicU32::new(0)).collect();
        Self { entries, hasher: RandomState::default() }
    }

    /// Records a miss of the blob with `key`, and returns whether to cache it.
    pub fn record_miss(&self, key: impl Hash) -> bool {
        let hash = self.hasher.hash_one(key);
        let entry = &self.entries[(hash >> 32) as usize % self.entries.len()];
        let (tag, previous) = (hash as u32 & !COUNT_MASK, entry.load(Ordering::Relaxed));
        let miss_count = 1 + if previous & !COUNT_MASK == tag { previous & COUNT_MASK } else { 0 };
        let is_admitted = miss_count == ADMISSION_MISS_COUNT;
        entry.store(if is_admitted { 0 } else { tag | miss_count }, Ordering::Relaxed);
        is_admitted
    }
}
