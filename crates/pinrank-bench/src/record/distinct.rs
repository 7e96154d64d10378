//! Estimates the number of distinct rows from their smallest hashes, within about 3%.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::random::RandomKey;

const HASH_COUNT: usize = 1024;

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct DistinctCounter {
    /// The number of rows, with repeats.
    pub row_count: u64,
    smallest_hashes: BTreeSet<u64>,
}

impl DistinctCounter {
    pub fn add_ids(&mut self, ids: &[i64]) {
        self.row_count += ids.len() as u64;
        ids.iter().for_each(|&id| self.add_hash(RandomKey(0).derive_key(id as u64).0));
    }

    pub fn merge(&mut self, other: &Self) {
        self.row_count += other.row_count;
        other.smallest_hashes.iter().for_each(|&hash| self.add_hash(hash));
    }

    pub fn estimate_count(&self) -> f64 {
        match self.smallest_hashes.last() {
            Some(&hash) if self.smallest_hashes.len() == HASH_COUNT => {
                ((HASH_COUNT - 1) as f64 * u64::MAX as f64 / hash as f64).min(self.row_count as f64)
            }
            _ => self.smallest_hashes.len() as f64,
        }
    }

    fn add_hash(&mut self, hash: u64) {
        let hashes = &mut self.smallest_hashes;
        if (hashes.len() < HASH_COUNT || Some(&hash) < hashes.last())
            && hashes.insert(hash)
            && hashes.len() > HASH_COUNT
        {
            hashes.pop_last();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merged_counters_count_shared_rows_once() {
        let [mut left, right] = [0..60_000, 40_000..100_000].map(|ids| {
            let mut counter = DistinctCounter::default();
            counter.add_ids(&Vec::from_iter(ids));
            counter
        });
        left.merge(&right);
        assert_eq!(left.row_count, 120_000);
        assert!((90_000.0..110_000.0).contains(&left.estimate_count()));
    }
}
