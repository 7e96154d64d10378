//! Recomputes sampled queries by brute force over generated rows, on all cores.

use std::ops::Range;

use itertools::Itertools;
use rayon::prelude::*;

use super::score::{Scorer, compute_norm};
use super::{History, RankingDigest};
use crate::dataset::Row;
use crate::options::Shard;
use crate::record::{OracleOutput, QuerySample, RunOutput};
use crate::workload::{Filter, Progress, Step, Workload, Writer};

const LANE_COUNT: usize = 16;

/// One query at one point of the write schedule.
pub struct OracleQuery {
    pub vector: Vec<f32>,
    pub k: usize,
    pub filter: Filter,
    pub progress: Progress,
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
        let bounds = history.get_bounds(sample.version);
        let [ingests, takedowns] =
            [0, 1].map(|writer| bounds.minimum[writer]..=bounds.maximum[writer]);
        for progress in ingests.cartesian_product(takedowns) {
            let vector = workload.generate_query(sample.seed);
            queries.push(OracleQuery {
                vector,
                k: sample.k,
                filter: sample.filter,
                progress: progress.into(),
            });
            sample_indexes.push(index);
        }
    }
    let compute_digest = |ranking: Vec<(f64, Row)>| {
        ranking.iter().fold(RankingDigest::default(), |digest, (score, row)| {
            digest.add_row(*score, row.id as i64)
        })
    };
    let digests = rank_rows(workload, &queries).into_iter().map(compute_digest);
    let expected = sample_indexes.into_iter().zip(digests).into_group_map();
    let violations = (samples.iter().enumerate())
        .filter(|(index, sample)| !expected[index].contains(&sample.digest))
        .map(|(index, sample)| {
            format!("not the exact top K: {sample:?}; expected {:?}", expected[&index])
        })
        .collect();
    OracleOutput { query_count: samples.len() as u64, violations }
}

/// Returns the top rows of each query with their scores, in rank order.
pub fn rank_rows(workload: &Workload, queries: &[OracleQuery]) -> Vec<Vec<(f64, Row)>> {
    let Some(index) = queries.iter().map(|query| query.progress[Writer::Ingest as usize]).max()
    else {
        return Vec::new();
    };
    let id_count = workload.schedule.get_first_id(Step { writer: Writer::Ingest, index });
    let count = rayon::current_num_threads() as u64;
    let merge_parts = |mut left: Vec<TopRows>, right: Vec<TopRows>| {
        for (left, right) in left.iter_mut().zip(right) {
            right.rows.into_iter().for_each(|(score, row)| left.add_row(score, row));
        }
        left
    };
    let parts = (0..count)
        .into_par_iter()
        .map(|index| scan_rows(workload, queries, Shard { index, count }.select_range(id_count)));
    let mut rankings = parts.reduce_with(merge_parts).unwrap_or_default();
    rankings.iter_mut().for_each(TopRows::truncate_rows);
    rankings.into_iter().map(|ranking| ranking.rows).collect()
}

fn scan_rows(workload: &Workload, queries: &[OracleQuery], ids: Range<u64>) -> Vec<TopRows> {
    let (dataset, metric) = (&workload.dataset, workload.dataset.options.metric);
    let vectors = queries.iter().map(|query| query.vector.clone()).collect_vec();
    let scorers = vectors
        .chunks(LANE_COUNT)
        .map(|vectors| Scorer::<LANE_COUNT>::new(metric, vectors))
        .collect_vec();
    let create_ranking = |query: &OracleQuery| TopRows {
        k: query.k,
        rows: Vec::new(),
        min_score: f64::NEG_INFINITY,
    };
    let mut rankings = queries.iter().map(create_ranking).collect_vec();
    let (mut vector, mut scores) = (vec![0.0; dataset.dimension], Vec::new());
    for id in ids {
        let history = workload.schedule.get_history(id);
        for state in
            history.list_states().dedup_by(|left, right| left.generation == right.generation)
        {
            dataset.fill_vector(Row { id, state }, &mut vector);
            let norm = compute_norm(metric, &vector);
            scores.clear();
            scores.extend(scorers.iter().map(|scorer| scorer.compute_scores(&vector, norm)));
            for ((&score, ranking), query) in
                scores.as_flattened().iter().zip(&mut rankings).zip(queries)
            {
                if score >= ranking.min_score
                    && let Some(row) =
                        history.get_state(query.progress).map(|state| Row { id, state })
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
struct TopRows {
    k: usize,
    rows: Vec<(f64, Row)>,
    /// No row with a lower score is among the best `k`.
    min_score: f64,
}

impl TopRows {
    fn add_row(&mut self, score: f64, row: Row) {
        self.rows.push((score, row));
        if self.rows.len() >= 2 * self.k {
            self.truncate_rows();
            self.min_score = self.rows[self.k - 1].0;
        }
    }

    fn truncate_rows(&mut self) {
        self.rows
            .sort_by(|left, right| right.0.total_cmp(&left.0).then(left.1.id.cmp(&right.1.id)));
        self.rows.truncate(self.k);
    }
}
