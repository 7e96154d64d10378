//! Query shapes and their brute-force results.

use std::str::FromStr;
use std::sync::{Arc, OnceLock};

use anyhow::{Context, Error, Result, bail};
use arrow::buffer::BooleanBuffer;
use pinrank_core::{KeyCondition, compare_ranks, compute_score};
use pinrank_index::{ScanQuery, ScanTarget};
use rand::prelude::*;
use rand_distr::StandardNormal;
use rayon::prelude::*;

use crate::dataset::{Dataset, compute_norm};
use crate::new_filters::{Attributes, Correlation};
use crate::traffic;

const EDITOR_FILTER_COUNT: usize = 40;
const LIVE_RATE: f64 = 0.9999;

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
    /// If `true`, some of the queries are those of batches.
    Traffic(bool),
    Distant,
    Foreign,
    /// A new filter for each query of each call, with this fraction of the rows.
    New(Correlation, f64),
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
            ("traffic", "") => Variant::Traffic(false),
            ("node", "") => Variant::Traffic(true),
            ("distant", "") => Variant::Distant,
            ("foreign", "") => Variant::Foreign,
            (correlation, rate) if !rate.is_empty() => {
                Variant::New(correlation.parse()?, rate.parse()?)
            }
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

/// The queries of one or more calls.
pub struct Queries<'a> {
    queries: Vec<ScanQuery>,
    /// The condition of each query that has a new filter in every call.
    conditions: Option<(&'a Attributes, Vec<Option<Arc<KeyCondition>>>)>,
    /// What the first query must return.
    pub expected_ids: Vec<i64>,
}

impl Queries<'_> {
    pub fn has_new_filters(&self) -> bool {
        self.conditions.is_some()
    }

    /// Iterates without end over calls of `query_count` queries.
    pub fn iter_calls(&self, query_count: usize) -> impl Iterator<Item = Vec<ScanQuery>> {
        let create_query = |index: usize| {
            let (query, conditions) = (&self.queries[index], self.conditions.as_ref());
            let filtered = conditions.and_then(|(attributes, conditions)| {
                Some(attributes.add_filter(query, conditions[index].as_ref()?))
            });
            filtered.unwrap_or_else(|| query.clone())
        };
        let starts = (0..=self.queries.len() - query_count).step_by(query_count).cycle();
        starts.map(move |start| (start..start + query_count).map(create_query).collect())
    }
}

impl Workload {
    pub fn create_queries<'a>(
        &self,
        dataset: &Dataset,
        attributes: &'a [OnceLock<Attributes>; 2],
    ) -> Queries<'a> {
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
            Variant::Foreign | Variant::New(..) => [1.0].map(select_randomly).into(),
            Variant::Traffic(_) => [LIVE_RATE].map(select_randomly).into(),
            Variant::Distant => vec![select_distant_rows(dataset, &center)],
        };
        let total_count = vectors.len().max(self.query_count);
        let targets: Vec<_> = selections.iter().map(|rows| create_targets(dataset, rows)).collect();
        let inputs =
            vectors.into_iter().zip(targets.iter().cloned().cycle()).cycle().take(total_count);
        let mut queries = Vec::from_iter(inputs.map(|(vector, targets)| ScanQuery {
            vector,
            k: self.k,
            min_score: None,
            targets,
        }));
        let conditions: Option<(_, Vec<_>)> = match self.variant {
            Variant::New(correlation, rate) => {
                let attributes = attributes[0].get_or_init(|| Attributes::generate(dataset));
                let create = |query: &ScanQuery| {
                    attributes.create_condition(&mut rng, &query.vector, (correlation, rate))
                };
                Some((attributes, queries.iter().map(create).map(Arc::new).map(Some).collect()))
            }
            Variant::Traffic(has_batches) => {
                let attributes =
                    attributes[1].get_or_init(|| traffic::generate_attributes(dataset));
                let mut conditions = traffic::add_conditions(attributes, &mut queries);
                if has_batches {
                    traffic::add_batch_queries(
                        dataset,
                        (&targets[0], self.k),
                        &mut queries,
                        &mut conditions,
                    );
                }
                Some((attributes, conditions))
            }
            _ => None,
        };
        let mut first_selection = selections[0].clone();
        if let Some((attributes, conditions)) = &conditions {
            let condition = conditions[0].as_ref().expect("the first query has a new filter");
            first_selection &= &attributes.select_rows(condition);
        }
        let mut expected_ids = rank_all_rows(dataset, &queries[0].vector);
        expected_ids.retain(|&id| first_selection.value(id as usize));
        expected_ids.truncate(queries[0].k);
        Queries { queries, conditions, expected_ids }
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
