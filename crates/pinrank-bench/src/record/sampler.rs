//! Chooses the queries that the oracle recomputes.

use std::collections::{BTreeMap, HashMap};

use anyhow::{Result, ensure};
use serde::{Deserialize, Serialize};

use super::RequestKind;
use crate::check::RankingDigest;
use crate::workload::{Filter, QuerySeed};

/// One query and its answer.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct QuerySample {
    pub seed: QuerySeed,
    pub k: usize,
    pub filter: Filter,
    pub version: u64,
    pub digest: RankingDigest,
}

/// Keeps a uniform sample of each kind's queries, and enough to verify every count below K.
#[derive(Default)]
pub struct Sampler {
    capacity: usize,
    /// The number of queries seen, and the sample of them.
    reservoirs: BTreeMap<RequestKind, (usize, Vec<QuerySample>)>,
    /// Answers with fewer than K rows have all matching rows, so one for each version and filter
    /// determines the count of the others.
    short_answers: HashMap<(u64, Filter), QuerySample>,
}

impl Sampler {
    pub fn new(capacity: usize) -> Self {
        Self { capacity, ..Self::default() }
    }

    /// Fails if `sample` contradicts the row count of an earlier one.
    pub fn add_sample(&mut self, kind: RequestKind, sample: QuerySample) -> Result<()> {
        let row_count = sample.digest.row_count;
        if row_count < sample.k as u64 {
            let first = self.short_answers.entry((sample.version, sample.filter)).or_insert(sample);
            ensure!(
                row_count == first.digest.row_count,
                "the row counts of {sample:?} and {first:?} differ"
            );
            return Ok(());
        }
        let (seen_count, samples) = self.reservoirs.entry(kind).or_default();
        *seen_count += 1;
        if samples.len() < self.capacity {
            samples.push(sample);
        } else if let Some(replaced) = samples.get_mut(rand::random_range(0..*seen_count)) {
            *replaced = sample;
        }
        Ok(())
    }

    pub fn list_samples(&self) -> Vec<QuerySample> {
        self.reservoirs
            .values()
            .flat_map(|(_, samples)| samples)
            .chain(self.short_answers.values())
            .copied()
            .collect()
    }
}
