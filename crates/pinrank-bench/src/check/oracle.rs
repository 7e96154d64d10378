//! Recomputes sampled queries by brute force over generated rows, on all cores.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::score::{Scorer, compute_squared_norm};
use super::{History, RankingDigest};
use crate::dataset::{Dataset, Row};
use crate::options::Shard;
use crate::record::{OracleOutput, QuerySample, RunOutput};
use crate::workload::{Filter, Step, StepSet, Workload, Writer};

const LANE_COUNT: usize = 16;
/// Each write with an unknown outcome doubles a sample's cost. Beyond these, it is not verified.
const MAX_UNCERTAIN_STEPS: usize = 4;

/// One query at one point of the write schedule.
pub struct OracleQuery {
    pub vector: Vec<f32>,
    pub k: usize,
    pub filter: Filter,
    pub steps: StepSet,
}

/// Compares `shard`'s part of the samples in `outputs` with the true top K.
pub fn verify_samples(workload: &Workload, outputs: &[RunOutput], shard: Shard) -> OracleOutput {
    let history = History::new(outputs);
    let samples: Vec<&QuerySample> = outputs.iter().flat_map(|output| &output.samples).collect();
    let range = shard.select_range(samples.len() as u64);
    let samples = &samples[range.start as usize..range.end as usize];

    // A sample has several acceptable answers only if the outcome of a write is unknown.
    let (mut queries, mut sample_indexes) = (Vec::new(), Vec::new());
    for (index, sample) in samples.iter().enumerate() {
        let (applied_steps, uncertain_steps) = history.list_steps(sample.version);
        if uncertain_steps.len() > MAX_UNCERTAIN_STEPS {
            continue;
        }
        for further_steps in uncertain_steps.into_iter().powerset() {
            let (vector, mut steps) = (workload.generate_query(sample.seed), applied_steps.clone());
            steps.extend(further_steps);
            queries.push(OracleQuery { vector, k: sample.k, filter: sample.filter, steps });
            sample_indexes.push(index);
        }
    }
    let compute_digest = |ranking: Vec<(f64, Row)>| {
        ranking.iter().fold(RankingDigest::default(), |digest, (score, row)| {
            digest.add_row(*score, workload.dataset.get_id(row.index))
        })
    };
    let digests = rank_rows(workload, &queries).into_iter().map(compute_digest);
    let expected = sample_indexes.into_iter().zip(digests).into_group_map();
    let violations = (samples.iter().enumerate())
        .filter(|(index, sample)| {
            expected.get(index).is_some_and(|digests| !digests.contains(&sample.digest))
        })
        .map(|(index, sample)| {
            format!("not the exact top K: {sample:?}; expected {:?}", expected[&index])
        })
        .collect();
    OracleOutput { query_count: expected.len() as u64, violations }
}

/// Returns the top rows of each query with their scores, in rank order.
pub fn rank_rows<'a>(workload: &'a Workload, queries: &[OracleQuery]) -> Vec<Vec<(f64, Row)>> {
    let Some(index) = queries.iter().map(|query| query.steps.get_end_index(Writer::Ingest)).max()
    else {
        return Vec::new();
    };
    let row_count = workload.schedule.get_first_row(Step { writer: Writer::Ingest, index });
    let count = rayon::current_num_threads() as u64;
    let merge_parts = |mut left: Vec<TopRows<'a>>, right: Vec<TopRows<'a>>| {
        for (left, right) in left.iter_mut().zip(right) {
            right.rows.into_iter().for_each(|(score, row)| left.add_row(score, row));
        }
        left
    };
    let parts = (0..count)
        .into_par_iter()
        .map(|index| scan_rows(workload, queries, Shard { index, count }.select_range(row_count)));
    let mut rankings = parts.reduce_with(merge_parts).unwrap_or_default();
    rankings.iter_mut().for_each(TopRows::truncate_rows);
    rankings.into_iter().map(|ranking| ranking.rows).collect()
}

fn scan_rows<'a>(
    workload: &'a Workload,
    queries: &[OracleQuery],
    row_indexes: Range<u64>,
) -> Vec<TopRows<'a>> {
    let (dataset, metric) = (&workload.dataset, workload.dataset.options.metric);
    let vectors = queries.iter().map(|query| query.vector.clone()).collect_vec();
    let scorers = vectors
        .chunks(LANE_COUNT)
        .map(|vectors| Scorer::<LANE_COUNT>::new(metric, vectors))
        .collect_vec();
    let create_ranking = |query: &OracleQuery| TopRows {
        dataset,
        k: query.k,
        rows: Vec::new(),
        min_score: f64::NEG_INFINITY,
    };
    let mut rankings = queries.iter().map(create_ranking).collect_vec();
    let (mut vector, mut scores) = (vec![0.0; dataset.dimension], Vec::new());
    for index in row_indexes {
        let history = workload.schedule.get_history(index);
        for state in
            history.list_states().dedup_by(|left, right| left.generation == right.generation)
        {
            dataset.fill_vector(Row { index, state }, &mut vector);
            let squared_norm = compute_squared_norm(metric, &vector);
            scores.clear();
            scores
                .extend(scorers.iter().map(|scorer| scorer.compute_scores(&vector, squared_norm)));
            for ((&score, ranking), query) in
                scores.as_flattened().iter().zip(&mut rankings).zip(queries)
            {
                if score >= ranking.min_score
                    && let Some(row) =
                        history.get_state(&query.steps).map(|state| Row { index, state })
                    && row.state.generation == state.generation
                    && query.filter.matches_row(dataset.get_attributes(row))
                {
                    ranking.add_row(score, row);
                }
            }
        }
    }
    rankings
}

/// A superset of the best `k` rows that were added.
struct TopRows<'a> {
    dataset: &'a Dataset,
    k: usize,
    rows: Vec<(f64, Row)>,
    /// No row with a lower score is among the best `k`.
    min_score: f64,
}

impl TopRows<'_> {
    fn add_row(&mut self, score: f64, row: Row) {
        self.rows.push((score, row));
        if self.rows.len() >= 2 * self.k {
            self.truncate_rows();
            self.min_score = self.rows[self.k - 1].0;
        }
    }

    fn truncate_rows(&mut self) {
        let get_id = |row: Row| self.dataset.get_id(row.index);
        self.rows.sort_by(|left, right| {
            right.0.total_cmp(&left.0).then_with(|| get_id(left.1).cmp(&get_id(right.1)))
        });
        self.rows.truncate(self.k);
    }
}
