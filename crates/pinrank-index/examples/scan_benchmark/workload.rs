//! Query shapes and their brute-force results.

use std::str::FromStr;
use std::sync::Arc;

use anyhow::{Context, Error, Result, bail};
use arrow::buffer::BooleanBuffer;
use pinrank_core::{compare_ranks, compute_score};
use pinrank_index::{ScanQuery, ScanTarget};
use rand::prelude::*;
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::dataset::{Dataset, compute_norm};

const EDITOR_FILTER_COUNT: usize = 40;

#[derive(Clone)]
pub struct Workload {
    pub name: String,
    pub query_count: usize,
    k: usize,
    variant: Variant,
}

#[derive(Clone, Copy, PartialEq)]
enum Variant {
    /// One random mask with this fraction of the rows. Filters and deletions cost the same.
    Masked(f64),
    Mixed,
    Editors,
    Distant,
    Foreign,
}

impl FromStr for Workload {
    type Err = Error;

    fn from_str(name: &str) -> Result<Self> {
        let (shape, variant) = name.split_once(':').unwrap_or((name, "filter=1"));
        let (query_count, k) = shape.split_once('x').context("expected QUERIESxK")?;
        let variant = match variant.split_once('=').unwrap_or((variant, "")) {
            ("filter", rate) => Variant::Masked(rate.parse()?),
            ("deleted", rate) => Variant::Masked(1.0 - rate.parse::<f64>()?),
            ("mixed", "") => Variant::Mixed,
            ("editors", "") => Variant::Editors,
            ("distant", "") => Variant::Distant,
            ("foreign", "") => Variant::Foreign,
            _ => bail!("unknown variant {variant:?}"),
        };
        Ok(Self {
            name: name.to_owned(),
            query_count: query_count.parse()?,
            k: k.parse()?,
            variant,
        })
    }
}

impl Workload {
    /// Returns the queries of one or more calls, and the IDs that the first query must return.
    pub fn create_queries(&self, dataset: &Dataset) -> (Vec<ScanQuery>, Vec<i64>) {
        let mut rng = SmallRng::seed_from_u64(4);
        let mut vectors: Vec<_> =
            dataset.queries.chunks(dataset.dimension).map(Vec::from).collect();
        let center = vectors[0].clone();
        let deviation = compute_norm(&center) / (center.len() as f32).sqrt();
        for (value, center) in vectors.iter_mut().flatten().zip(center.iter().cycle()) {
            let noise: f32 = rng.sample(StandardNormal);
            match self.variant {
                Variant::Distant => *value = center + deviation * noise / 10.0,
                Variant::Foreign => *value = deviation * noise.powi(3),
                _ => {}
            }
        }
        let select_randomly =
            |rate| BooleanBuffer::collect_bool(dataset.row_count(), |_| rng.random_bool(rate));
        let selections: Vec<BooleanBuffer> = match self.variant {
            Variant::Masked(rate) => [rate].map(select_randomly).into(),
            Variant::Mixed => [1.0, 0.05, 0.5, 0.01, 0.85, 0.15].map(select_randomly).into(),
            Variant::Editors => {
                (0..EDITOR_FILTER_COUNT).map(get_editor_filter_rate).map(select_randomly).collect()
            }
            Variant::Foreign => [1.0].map(select_randomly).into(),
            Variant::Distant => vec![select_distant_rows(dataset, &center)],
        };
        let mut expected_ids = rank_all_rows(dataset, &vectors[0]);
        expected_ids.retain(|&id| selections[0].value(id as usize));
        expected_ids.truncate(self.k);

        let targets: Vec<_> = selections.iter().map(|rows| create_targets(dataset, rows)).collect();
        let total_count = vectors.len().max(self.query_count);
        let inputs = vectors.into_iter().zip(targets.into_iter().cycle()).cycle().take(total_count);
        let queries = inputs.map(|(vector, targets)| ScanQuery {
            vector,
            k: self.k,
            min_score: None,
            targets,
        });
        (queries.collect(), expected_ids)
    }
}

/// Returns the fraction of the rows that a filter matches, in the proportions of `pinrank-bench`.
fn get_editor_filter_rate(index: usize) -> f64 {
    match (index % 5, index / 5) {
        (4, rank) => [0.05, 0.12, 0.002, 0.15, 0.02, 0.05, 0.005, 0.15][rank],
        (3, 0 | 4) => 0.5,
        _ => 0.82,
    }
}

fn select_distant_rows(dataset: &Dataset, query: &[f32]) -> BooleanBuffer {
    let mut selection = vec![true; dataset.row_count()];
    for &id in &rank_all_rows(dataset, query)[..dataset.row_count() / 10] {
        selection[id as usize] = false;
    }
    selection.into()
}

fn rank_all_rows(dataset: &Dataset, query: &[f32]) -> Vec<i64> {
    let score_row = |(id, row)| (compute_score(dataset.metric, query, row), id as i64);
    let mut ranks: Vec<_> =
        dataset.vectors.par_chunks(dataset.dimension).enumerate().map(score_row).collect();
    ranks.par_sort_unstable_by(|&left, &right| compare_ranks(left, right));
    ranks.into_iter().map(|(_, id)| id).collect()
}

fn create_targets(dataset: &Dataset, selection: &BooleanBuffer) -> Arc<[ScanTarget]> {
    let targets = dataset.segments.iter().map(|(rows, index)| {
        let mask = index.create_mask(&selection.slice(rows.start, rows.len()));
        let filter = (mask.row_count() < rows.len()).then(|| Arc::new(mask));
        ScanTarget { filter, ..ScanTarget::new(index.clone()) }
    });
    targets.collect()
}
