//! Numbers the distinct values of a column, alike for all segments of a table.
//!
//! A filter therefore translates its constants to keys once, and not for each segment.

use std::cmp::Reverse;
use std::collections::BinaryHeap;
use std::sync::{Arc, PoisonError, RwLock, RwLockReadGuard, RwLockWriteGuard};

use foldhash::HashMap;

/// Keys fit in two bytes.
const MAX_KEY_COUNT: usize = 1 << 16;
/// The memory of a value besides its bytes.
const ENTRY_OVERHEAD_BYTES: usize = 80;

/// Maps the bytes of values to small integers. It holds a value only while a [`KeyLease`] does,
/// so the values of a dropped segment leave memory with it.
#[derive(Default)]
pub struct KeyDictionary(RwLock<Entries>);

#[derive(Default)]
struct Entries {
    keys: HashMap<Arc<[u8]>, u16>,
    /// The value of each key, and the number of leases that hold it.
    values: Vec<Option<(Arc<[u8]>, usize)>>,
    free_keys: BinaryHeap<Reverse<u16>>,
}

/// Keeps the meaning of some keys of a dictionary.
pub struct KeyLease {
    dictionary: Arc<KeyDictionary>,
    /// Ascending.
    keys: Vec<u16>,
    memory_bytes: usize,
}

impl KeyDictionary {
    /// Returns the key of each of `values`, which are distinct, or `None` if the dictionary is full.
    pub(super) fn add_values(self: &Arc<Self>, values: &[&[u8]]) -> Option<(Vec<u16>, KeyLease)> {
        let mut entries = self.write_entries();
        let new_count = values.iter().filter(|&&value| !entries.keys.contains_key(value)).count();
        if entries.keys.len() + new_count > MAX_KEY_COUNT {
            return None;
        }
        let keys = Vec::from_iter(values.iter().map(|value| entries.insert_value(value)));
        Some((keys.clone(), self.create_lease(&mut entries, keys)))
    }

    /// Returns the keys of those `values` that the dictionary has.
    pub(super) fn find_keys(&self, values: impl IntoIterator<Item: AsRef<[u8]>>) -> Vec<u16> {
        let entries = self.read_entries();
        values.into_iter().filter_map(|value| entries.keys.get(value.as_ref()).copied()).collect()
    }

    /// Returns the keys of all values for which `is_match` holds.
    pub(super) fn select_keys(&self, is_match: impl Fn(&[u8]) -> bool) -> Vec<u16> {
        let entries = self.read_entries();
        entries.keys.iter().filter(|(value, _)| is_match(value)).map(|(_, &key)| key).collect()
    }

    fn create_lease(self: &Arc<Self>, entries: &mut Entries, mut keys: Vec<u16>) -> KeyLease {
        keys.sort_unstable();
        keys.dedup();
        let mut memory_bytes = 0;
        for &key in &keys {
            let (value, lease_count) = entries.get_entry(key);
            *lease_count += 1;
            memory_bytes += value.len() + ENTRY_OVERHEAD_BYTES;
        }
        KeyLease { dictionary: self.clone(), keys, memory_bytes }
    }

    fn read_entries(&self) -> RwLockReadGuard<'_, Entries> {
        self.0.read().unwrap_or_else(PoisonError::into_inner)
    }

    fn write_entries(&self) -> RwLockWriteGuard<'_, Entries> {
        self.0.write().unwrap_or_else(PoisonError::into_inner)
    }
}

impl Entries {
    fn insert_value(&mut self, value: &[u8]) -> u16 {
        if let Some(&key) = self.keys.get(value) {
            return key;
        }
        // The lowest free key keeps codes narrow.
        let Reverse(key) = self.free_keys.pop().unwrap_or_else(|| {
            self.values.push(None);
            Reverse((self.values.len() - 1) as u16)
        });
        let value = Arc::<[u8]>::from(value);
        self.keys.insert(value.clone(), key);
        self.values[usize::from(key)] = Some((value, 0));
        key
    }

    fn get_entry(&mut self, key: u16) -> &mut (Arc<[u8]>, usize) {
        self.values[usize::from(key)].as_mut().expect("a leased key has a value")
    }
}

impl KeyLease {
    /// Returns a lease of the keys of both leases, which must be of one dictionary.
    pub fn merge(self: &Arc<Self>, other: &Self) -> Arc<Self> {
        assert!(Arc::ptr_eq(&self.dictionary, &other.dictionary), "the dictionaries differ");
        if other.keys.iter().all(|key| self.keys.binary_search(key).is_ok()) {
            return self.clone();
        }
        let keys = [&self.keys[..], &other.keys].concat();
        Arc::new(self.dictionary.create_lease(&mut self.dictionary.write_entries(), keys))
    }

    /// Returns the size of the leased values, as if no other lease shared them.
    pub fn memory_bytes(&self) -> usize {
        self.memory_bytes
    }
}

impl Drop for KeyLease {
    fn drop(&mut self) {
        let mut entries = self.dictionary.write_entries();
        for &key in &self.keys {
            let (_, lease_count) = entries.get_entry(key);
            *lease_count -= 1;
            if *lease_count == 0
                && let Some((value, _)) = entries.values[usize::from(key)].take()
            {
                entries.keys.remove(&value);
                entries.free_keys.push(Reverse(key));
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_value_is_held_exactly_as_long_as_a_lease_of_it() {
        let dictionary = Arc::new(KeyDictionary::default());
        let (_, first) = dictionary.add_values(&[b"a", b"b"]).unwrap();
        let (keys, second) = dictionary.add_values(&[b"c", b"b"]).unwrap();
        assert_eq!(keys, [2, 1]);
        drop(first);
        let values = [b"a", b"b", b"c"];
        assert_eq!(dictionary.find_keys(values), [1, 2]);

        let (keys, third) = dictionary.add_values(&[b"d"]).unwrap();
        assert_eq!(keys, [0]);
        let merged = Arc::new(second).merge(&third);
        drop(third);
        assert_eq!(dictionary.select_keys(|_| true).len(), 3);
        drop(merged);
        assert!(dictionary.select_keys(|_| true).is_empty());
    }

    #[test]
    fn a_full_dictionary_refuses_only_new_values() {
        let dictionary = Arc::new(KeyDictionary::default());
        let values = Vec::from_iter((0..=u16::MAX).map(u16::to_le_bytes));
        let _lease = dictionary.add_values(&Vec::from_iter(values.iter().map(|value| &value[..])));
        assert!(dictionary.add_values(&[b"new"]).is_none());
        assert_eq!(dictionary.add_values(&[&[255, 255]]).unwrap().0, [u16::MAX]);
    }
}
