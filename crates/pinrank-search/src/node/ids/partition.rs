//! One partition of the ID index: a hash table with linear probing, whose readers never wait.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};

use memmap2::{MmapOptions, MmapRaw};
use parking_lot::{Mutex, RwLock};

/// The high bits of an entry, which are a part of its ID's hash. A resize needs nothing else.
pub(super) const ENTRY_HASH_BITS: u32 = 26;
/// The low bits of an entry. They are never all zero.
pub(super) const ENTRY_VALUE_BITS: u32 = u64::BITS - ENTRY_HASH_BITS;
const EMPTY_ENTRY: u64 = 0;
/// With these two, an entry takes 9.4 to 11.8 bytes. See journal/id-index.md.
const MAX_LOAD_FACTOR: f64 = 0.85;
const GROWTH_FACTOR: f64 = 1.25;
/// One page.
const MIN_CAPACITY: usize = 512;

/// An entry is never moved or removed in place, so a reader finds all that were inserted before it
/// took the array. At least one entry is empty, which ends every probe.
///
/// It is a mapping of its own: from the allocator, arrays of so many sizes took twice their memory.
pub(super) struct EntryArray(MmapRaw);

impl EntryArray {
    fn new(capacity: usize) -> Self {
        let mapping = MmapOptions::new().len(capacity * size_of::<u64>()).populate().map_anon();
        Self(mapping.expect("memory for the ID index is available").into())
    }

    fn get_entries(&self) -> &[AtomicU64] {
        // SAFETY: The mapping is page-aligned, writable, zeroed and private, and lives as long as
        // `self`. It is accessed only through these atomics.
        unsafe {
            std::slice::from_raw_parts(self.0.as_mut_ptr().cast(), self.0.len() / size_of::<u64>())
        }
    }

    /// Yields the entries from the first one that can have the hash of `key`, and wraps around.
    fn probe_entries(&self, key: u64) -> impl Iterator<Item = &AtomicU64> {
        let start =
            ((key >> ENTRY_VALUE_BITS) * self.get_entries().len() as u64) >> ENTRY_HASH_BITS;
        let (before, after) = self.get_entries().split_at(start as usize);
        after.iter().chain(before)
    }

    /// Loads the first entry of each of `keys`. Unlike in probes, the cache misses overlap.
    pub fn prefetch_entries(&self, keys: impl Iterator<Item = u64>) {
        let entries = keys.filter_map(|key| self.probe_entries(key).next());
        std::hint::black_box(entries.fold(0, |all, entry| all | entry.load(Ordering::Relaxed)));
    }

    /// Yields the entries that have the hash of `key`.
    pub fn find_entries(&self, key: u64) -> impl Iterator<Item = u64> {
        (self.probe_entries(key).map(|entry| entry.load(Ordering::Relaxed)))
            .take_while(|&entry| entry != EMPTY_ENTRY)
            .filter(move |entry| (entry ^ key) >> ENTRY_VALUE_BITS == 0)
    }

    /// Writers must take turns.
    fn insert_entry(&self, entry: u64) {
        (self.probe_entries(entry).find(|other| other.load(Ordering::Relaxed) == EMPTY_ENTRY))
            .expect("the load factor is below 1")
            .store(entry, Ordering::Relaxed);
    }

    fn iter_entries(&self) -> impl Iterator<Item = u64> {
        let entries = self.get_entries().iter().map(|entry| entry.load(Ordering::Relaxed));
        entries.filter(|&entry| entry != EMPTY_ENTRY)
    }
}

pub(super) struct Partition {
    /// It is locked only to clone or to replace the pointer.
    array: RwLock<Arc<EntryArray>>,
    /// A writer holds its lock throughout.
    entry_count: Mutex<usize>,
    /// From 0 to 1. It shifts the capacities, so that the partitions are resized at different times.
    phase: f64,
}

impl Partition {
    pub fn new(phase: f64) -> Self {
        Self {
            array: Arc::new(EntryArray::new(MIN_CAPACITY)).into(),
            entry_count: Mutex::new(0),
            phase,
        }
    }

    pub fn get_array(&self) -> Arc<EntryArray> {
        self.array.read().clone()
    }

    #[cfg(test)]
    pub fn memory_bytes(&self) -> usize {
        self.get_array().0.len()
    }

    pub fn insert_entries(&self, entries: impl ExactSizeIterator<Item = u64> + Clone) {
        let mut entry_count = self.entry_count.lock();
        *entry_count += entries.len();
        let mut array = self.get_array();
        if *entry_count as f64 > array.get_entries().len() as f64 * MAX_LOAD_FACTOR {
            array = self.replace_array(*entry_count, array.iter_entries());
        }
        array.prefetch_entries(entries.clone());
        entries.for_each(|entry| array.insert_entry(entry));
    }

    pub fn retain_entries(&self, is_retained: impl Fn(u64) -> bool) {
        let mut entry_count = self.entry_count.lock();
        let entries =
            Vec::from_iter(self.get_array().iter_entries().filter(|&entry| is_retained(entry)));
        if std::mem::replace(&mut *entry_count, entries.len()) > entries.len() {
            self.replace_array(entries.len(), entries.into_iter());
        }
    }

    /// Publishes an array that holds `entries` and has room for `entry_count`.
    fn replace_array(
        &self,
        entry_count: usize,
        entries: impl Iterator<Item = u64>,
    ) -> Arc<EntryArray> {
        let min_capacity = (entry_count as f64 / MAX_LOAD_FACTOR).max(MIN_CAPACITY as f64);
        let exponent = (min_capacity.log(GROWTH_FACTOR) - self.phase).ceil() + self.phase;
        let array = Arc::new(EntryArray::new(GROWTH_FACTOR.powf(exponent).ceil() as usize));
        entries.for_each(|entry| array.insert_entry(entry));
        // The previous array is freed after the lock is released.
        let _previous = std::mem::replace(&mut *self.array.write(), array.clone());
        array
    }
}
