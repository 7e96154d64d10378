//! A sample of a table's queries, to which scan structures are fitted. It affects only speed.

use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_core::Metric;

use crate::codes::convert_vector;

const SAMPLE_SIZE: usize = 512;
/// Fewer queries than this say too little about the next ones.
const MIN_QUERY_COUNT: u64 = 256;
/// The sample represents about this many of the latest queries. A longer window rebuilds fewer
/// structures when one kind of traffic alternates with another.
const WINDOW_QUERY_COUNT: u64 = 65_536;
/// Two means are similar if their squared distance is at most this fraction of the variance.
const MAX_RELATIVE_MEAN_SHIFT: f64 = 0.25;

/// The recent queries of one table. Share it among the table's segments with
/// [`crate::SegmentIndex::with_query_sample`], and every scan of them adds to it.
#[derive(Default)]
pub struct QuerySample {
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    query_count: u64,
    reservoir: Vec<Arc<[f32]>>,
    profile: Option<Arc<QueryProfile>>,
}

impl QuerySample {
    /// Adds a query. The profile changes each time that the query count doubles, and then once in
    /// each window, which bounds how often structures are rebuilt.
    pub(crate) fn record_query(&self, metric: Metric, vector: &[f32]) {
        let mut state = self.state.lock();
        state.query_count += 1;
        let count = state.query_count;
        let hash = count.wrapping_mul(0x9E37_79B9_7F4A_7C15) >> 32;
        let index = ((hash * count.min(WINDOW_QUERY_COUNT)) >> 32) as usize;
        if state.reservoir.len() < SAMPLE_SIZE {
            state.reservoir.push(vector.into());
        } else if let Some(replaced) = state.reservoir.get_mut(index) {
            *replaced = vector.into();
        }
        let interval = count.next_power_of_two().clamp(MIN_QUERY_COUNT, WINDOW_QUERY_COUNT);
        if count.is_multiple_of(interval) {
            state.profile = Some(Arc::new(QueryProfile::new(metric, state.reservoir.clone())));
        }
    }

    /// Returns `None` until enough queries were recorded.
    pub(crate) fn get_profile(&self) -> Option<Arc<QueryProfile>> {
        self.state.lock().profile.clone()
    }
}

/// Some queries with their mean and variance. Unless the metric is l2, a query's length does not
/// affect its ranking, so these two describe the normalized queries.
pub(crate) struct QueryProfile {
    pub vectors: Vec<Arc<[f32]>>,
    pub mean: Arc<[f64]>,
    variance: f64,
}

impl QueryProfile {
    /// Summarizes one or more `vectors` of one dimension.
    pub fn new(metric: Metric, vectors: Vec<Arc<[f32]>>) -> Self {
        let metric = if metric == Metric::L2 { metric } else { Metric::Cosine };
        let (mut point, mut mean) = (vec![0.0; vectors[0].len()], vec![0.0; vectors[0].len()]);
        let (weight, mut mean_square) = ((vectors.len() as f64).recip(), 0.0);
        for vector in &vectors {
            convert_vector(metric, vector, &mut point);
            mean.iter_mut().zip(&point).for_each(|(sum, value)| *sum += weight * value);
            mean_square += weight * point.iter().map(|value| value * value).sum::<f64>();
        }
        let variance = mean_square - mean.iter().map(|value| value * value).sum::<f64>();
        Self { vectors, mean: mean.into(), variance: variance.max(0.0) }
    }

    /// Returns whether structures that were fitted to queries with this `mean` suit these too.
    pub fn has_similar_mean(&self, mean: &[f64]) -> bool {
        let squares = self.mean.iter().zip(mean).map(|(left, right)| (left - right).powi(2));
        squares.sum::<f64>() <= MAX_RELATIVE_MEAN_SHIFT * self.variance
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_profile_follows_a_lasting_change_but_not_a_burst() {
        let sample = QuerySample::default();
        let record_queries = |count: u64, offset: f32| {
            for index in 0..count {
                sample.record_query(Metric::L2, &[offset, (index % 7) as f32]);
            }
        };
        record_queries(MIN_QUERY_COUNT - 1, 0.0);
        assert!(sample.get_profile().is_none());
        record_queries(WINDOW_QUERY_COUNT, 0.0);
        let mean = sample.get_profile().unwrap().mean.clone();

        record_queries(500, 10.0);
        record_queries(WINDOW_QUERY_COUNT, 0.0);
        assert!(sample.get_profile().unwrap().has_similar_mean(&mean));

        record_queries(WINDOW_QUERY_COUNT, 10.0);
        assert!(!sample.get_profile().unwrap().has_similar_mean(&mean));
    }
}
