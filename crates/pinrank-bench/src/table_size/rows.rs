//! The rows of the table. Each is a pure function of its number, so any answer can be checked.

use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{
    ArrayRef, AsArray, FixedSizeListArray, Float32Array, Int32Array, Int64Array, RecordBatch,
};
use arrow::datatypes::{DataType, Field, Float64Type, Int32Type, Int64Type};
use pinrank_client::Metric;
use rayon::prelude::*;

use crate::check::Scorer;
use crate::random::{Permutation, RandomKey};

pub const METRIC: Metric = Metric::L2;
/// Loaded rows have `rights` from 0 to 9, and those of the feed have this.
pub const FEED_RIGHTS: i32 = 100;
/// Searches select the rows with lower `rights`.
pub const FILTER_RIGHTS: i32 = 7;
pub const K: usize = 50;

#[derive(Clone, Copy)]
pub struct Rows {
    pub row_count: u64,
    dimension: usize,
    key: RandomKey,
    /// From a row's number to its ID. Numbers from `row_count` on give IDs without a row.
    ids: Permutation,
    /// Takedowns use the rows of its first half in order, and lookups those of the second.
    request_order: Permutation,
    feed_order: Permutation,
}

impl Rows {
    pub fn new(row_count: u64, dimension: usize, seed: u64) -> Self {
        let key = RandomKey(seed);
        let [ids, request_order, feed_order] = [(1, 1 << 62), (2, row_count), (3, row_count)]
            .map(|(index, limit)| Permutation::new(key.derive_key(index), limit));
        Self { row_count, dimension, key, ids, request_order, feed_order }
    }

    pub fn get_id(&self, number: u64) -> i64 {
        self.ids.map_value(number) as i64
    }

    pub fn get_takedown_id(&self, index: u64) -> i64 {
        self.get_id(self.request_order.map_value(index))
    }

    /// Returns the numbers of `count` distinct rows that no takedown names.
    pub fn sample_rows(&self, sample_index: u64, count: u64) -> Vec<u64> {
        let half = self.row_count / 2;
        let indexes = (sample_index * count..(sample_index + 1) * count).map(|index| index % half);
        indexes.map(|index| self.request_order.map_value(half + index)).collect()
    }

    pub fn count_feed_rows(&self) -> u64 {
        self.row_count / 10
    }

    fn is_in_feed(&self, number: u64) -> bool {
        self.feed_order.invert().map_value(number) < self.count_feed_rows()
    }

    /// Returns the number of the feed's rows that remain after `takedown_count` IDs.
    pub fn count_live_feed_rows(&self, takedown_count: u64) -> u64 {
        let numbers = (0..takedown_count).map(|index| self.request_order.map_value(index));
        self.count_feed_rows() - numbers.filter(|&number| self.is_in_feed(number)).count() as u64
    }

    fn get_rights(&self, number: u64) -> i32 {
        (self.key.get_word(number) % 10) as i32
    }

    fn fill_vector(&self, number: u64, vector: &mut [f32]) {
        vector.fill(0.0);
        self.key.derive_key(number).add_noise(vector, 1.0);
    }

    pub fn create_query(&self, index: u64) -> Vec<f32> {
        let mut vector = vec![0.0; self.dimension];
        self.fill_vector(!index, &mut vector);
        vector
    }

    pub fn create_batch(&self, numbers: &[u64]) -> RecordBatch {
        let mut components = vec![0.0; numbers.len() * self.dimension];
        for (&number, vector) in numbers.iter().zip(components.chunks_mut(self.dimension)) {
            self.fill_vector(number, vector);
        }
        let item = Field::new_list_field(DataType::Float32, true).into();
        let components = Arc::new(Float32Array::from(components));
        let vectors = FixedSizeListArray::new(item, self.dimension as i32, components, None);
        let rights = Int32Array::from_iter_values(numbers.iter().map(|&row| self.get_rights(row)));
        self.create_columns(numbers, [("vector", Arc::new(vectors)), ("rights", Arc::new(rights))])
    }

    pub fn create_feed_batch(&self, indexes: std::ops::Range<u64>) -> RecordBatch {
        let numbers = Vec::from_iter(indexes.map(|index| self.feed_order.map_value(index)));
        let rights = Int32Array::from_value(FEED_RIGHTS, numbers.len());
        self.create_columns(&numbers, [("rights", Arc::new(rights))])
    }

    fn create_columns<const N: usize>(
        &self,
        numbers: &[u64],
        columns: [(&str, ArrayRef); N],
    ) -> RecordBatch {
        let ids = Int64Array::from_iter_values(numbers.iter().map(|&number| self.get_id(number)));
        let columns = [("id", Arc::new(ids) as ArrayRef)].into_iter().chain(columns);
        RecordBatch::try_from_iter(columns).expect("the columns have one length")
    }

    /// Checks the count, order, scores and filter of a search's result, and returns its IDs.
    pub fn check_result(&self, query: Vec<f32>, result: &RecordBatch) -> Result<Vec<i64>> {
        let scores = result["_score"].as_primitive::<Float64Type>().values();
        let ids = result["id"].as_primitive::<Int64Type>().values();
        let ranks = Vec::from_iter(scores.iter().map(|score| -score).zip(ids));
        ensure!(ranks.len() == K && ranks.is_sorted_by(|a, b| a < b), "a ranking is {ranks:?}");
        let (scorer, mut vector) = (Scorer::<1>::new(METRIC, &[query]), vec![0.0; self.dimension]);
        for (&id, &score) in ids.iter().zip(scores) {
            let number = self.ids.invert().map_value(id.try_into().context("an ID is negative")?);
            self.fill_vector(number, &mut vector);
            ensure!(scorer.compute_scores(&vector, 1.0) == [score], "ID {id} has score {score}");
            ensure!(self.get_rights(number) < FILTER_RIGHTS, "ID {id} does not match the filter");
        }
        Ok(ids.to_vec())
    }

    /// Checks that `result` has the loaded rows with `numbers`, in that order.
    pub fn check_rows(&self, numbers: &[u64], result: &RecordBatch) -> Result<()> {
        let ids = result["id"].as_primitive::<Int64Type>().values().iter().copied();
        let rights = result["rights"].as_primitive::<Int32Type>().values().iter().copied();
        let expected = numbers.iter().map(|&row| (self.get_id(row), self.get_rights(row)));
        ensure!(ids.zip(rights).eq(expected), "a `get` returned other rows than it named");
        Ok(())
    }

    /// Returns the result of a search after the feed and `takedown_count` IDs, by brute force.
    pub fn rank_rows(&self, query: Vec<f32>, takedown_count: u64) -> Vec<i64> {
        let (scorer, requests) = (Scorer::<1>::new(METRIC, &[query]), self.request_order.invert());
        let add_row = |(mut best, mut vector): (Vec<(f64, i64)>, Vec<f32>), number| {
            self.fill_vector(number, &mut vector);
            let distance = -scorer.compute_scores(&vector, 1.0)[0];
            if best.get(K - 1).is_none_or(|last| distance <= last.0)
                && self.get_rights(number) < FILTER_RIGHTS
                && !self.is_in_feed(number)
                && requests.map_value(number) >= takedown_count
            {
                let rank = (distance, self.get_id(number));
                best.insert(best.partition_point(|other| *other < rank), rank);
                best.truncate(K);
            }
            (best, vector)
        };
        let create_state = || (Vec::new(), vec![0.0; self.dimension]);
        let states = (0..self.row_count).into_par_iter().fold(create_state, add_row);
        let mut ranks: Vec<_> = states.flat_map_iter(|(best, _)| best).collect();
        ranks.sort_by(|left, right| left.0.total_cmp(&right.0).then(left.1.cmp(&right.1)));
        ranks.iter().take(K).map(|rank| rank.1).collect()
    }
}
