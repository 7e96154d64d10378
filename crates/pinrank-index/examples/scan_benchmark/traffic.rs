//! The editors' filters of `pinrank-bench`, over rows that are sorted by date.

use std::sync::Arc;

use pinrank_core::{KeyCondition, KeyPage};
use pinrank_index::{ScanQuery, ScanTarget, Scanner};
use rand::prelude::*;

use crate::dataset::{Dataset, compute_norm};
use crate::new_filters::{AGENCY_COUNT, Attributes, DAY_COUNT};

const CLEARED_RATE: f64 = 0.85;
const OWNED_TOPIC_SHARE: f64 = 0.8;
const NEW_FILTER_SHARE: f64 = 0.6;
/// The share of the queries whose `k` is up to four times the workload's.
const LARGE_K_SHARE: f64 = 0.05;
const SELECTIVITIES: [f64; 2] = [0.001, 0.9];
/// One query in this many is of a batch, whose `k` is this many times that of a search.
const BATCH_QUERY_INTERVAL: usize = 6;
const BATCH_K_RATIO: usize = 8;

/// Returns attributes in which one agency owns all rows of most topics.
pub fn generate_attributes(dataset: &Dataset) -> Attributes {
    let topics: Vec<u64> = match &dataset.topics {
        Some(topics) => topics.iter().map(|&topic| topic as u64).collect(),
        None => Attributes::generate(dataset).rows.iter().map(|row| row[2].into()).collect(),
    };
    let mut rng = SmallRng::seed_from_u64(6);
    let create_row = |(position, &topic): (usize, &u64)| {
        let mut topic_rng = SmallRng::seed_from_u64(topic);
        let is_owned = topic_rng.random_bool(OWNED_TOPIC_SHARE);
        let agency = choose_agency(if is_owned { &mut topic_rng } else { &mut rng });
        let day = position * DAY_COUNT / topics.len();
        [rng.random_bool(CLEARED_RATE).into(), day as u16, agency as u16]
    };
    Attributes::from_rows(dataset, topics.iter().enumerate().map(create_row).collect())
}

/// Gives some `queries` a recurring filter, and returns the condition of each of the others.
pub fn add_conditions(
    attributes: &Attributes,
    queries: &mut [ScanQuery],
) -> Vec<Option<Arc<KeyCondition>>> {
    let (rng, scanner) =
        (&mut SmallRng::seed_from_u64(7), Scanner::new(rayon::current_num_threads()));
    let best_hits = scanner.rank(queries);
    let mut conditions = Vec::new();
    for (query, hits) in queries.iter_mut().zip(best_hits) {
        let best_agency = usize::from(attributes.rows[hits[0].id as usize][2]);
        let correlation = rng.random_bool(0.5).then(|| (best_agency, rng.random_bool(0.5)));
        if rng.random_bool(LARGE_K_SHARE) {
            query.k = rng.random_range(query.k..4 * query.k);
        }
        if conditions.is_empty() || rng.random_bool(NEW_FILTER_SHARE) {
            conditions.push(Some(Arc::new(choose_new_condition(attributes, rng, correlation))));
        } else {
            let condition = Arc::new(choose_recurring_condition(rng, correlation));
            *query = attributes.add_filter(query, &condition);
            conditions.push(None);
        }
    }
    // This evaluates the recurring filters.
    scanner.rank(queries);
    conditions
}

/// Replaces some `queries` and their `conditions` by unfiltered queries that resemble rows.
pub fn add_batch_queries(
    dataset: &Dataset,
    (targets, k): (&Arc<[ScanTarget]>, usize),
    queries: &mut [ScanQuery],
    conditions: &mut [Option<Arc<KeyCondition>>],
) {
    let (mut rng, dimension) = (SmallRng::seed_from_u64(8), dataset.dimension);
    for (query, condition) in
        queries.iter_mut().zip(conditions).skip(1).step_by(BATCH_QUERY_INTERVAL)
    {
        let row =
            &dataset.vectors[rng.random_range(0..dataset.row_count()) * dimension..][..dimension];
        let amplitude = 0.3 * compute_norm(row) / (dimension as f32).sqrt();
        let vector =
            row.iter().map(|value| value + amplitude * rng.random_range(-1.0..1.0)).collect();
        *query =
            ScanQuery { vector, k: BATCH_K_RATIO * k, min_score: None, targets: targets.clone() };
        *condition = None;
    }
}

/// `correlation` is the agency of the query's best row, and whether the filter should select it.
fn choose_recurring_condition(
    rng: &mut SmallRng,
    correlation: Option<(usize, bool)>,
) -> KeyCondition {
    let random_agency = choose_agency(rng);
    let match_agency = |is_selected| {
        let correlated = correlation.filter(|correlation| correlation.1 == is_selected);
        let agency = correlated.map_or(random_agency, |correlation| correlation.0) as i128;
        KeyCondition::Range(2, agency..=agency)
    };
    let is_cleared = KeyCondition::Range(0, 1..=1);
    match rng.random_range(0..100) {
        0..60 => KeyCondition::And(vec![is_cleared, KeyCondition::Not(match_agency(false).into())]),
        60..75 => is_cleared,
        75..80 => KeyCondition::Range(1, DAY_COUNT as i128 / 2..=DAY_COUNT as i128),
        80..93 => match_agency(true),
        _ => KeyCondition::And(vec![is_cleared, KeyCondition::Range(2, 1..=3)]),
    }
}

/// Returns a range of days, a list of agencies or both, with a log-uniform selectivity.
fn choose_new_condition(
    attributes: &Attributes,
    rng: &mut SmallRng,
    correlation: Option<(usize, bool)>,
) -> KeyCondition {
    let [min_share, max_share] = SELECTIVITIES;
    let share = min_share * (max_share / min_share).powf(rng.random()) / CLEARED_RATE;
    let (list_weight, mut listed_share) = (f64::from(rng.random_range(0..3)) / 2.0, 1.0);
    let mut tests = vec![KeyCondition::Range(0, 1..=1)];
    if list_weight > 0.0 {
        let mut agencies = Vec::from_iter(0..AGENCY_COUNT);
        agencies.shuffle(rng);
        if let Some((agency, is_selected)) = correlation {
            agencies.retain(|&other| other != agency);
            agencies.splice(..0, is_selected.then_some(agency));
        }
        let (mut page, target_share) =
            (KeyPage { number: 0, bits: [0; 32] }, share.powf(list_weight));
        listed_share = 0.0;
        for agency in agencies {
            let added = attributes.agency_row_counts[agency] as f64 / attributes.rows.len() as f64;
            let fits = listed_share + added <= 1.1 * target_share + min_share;
            if listed_share < target_share && (fits || correlation == Some((agency, true))) {
                page.bits[agency / 8] |= 1 << (agency % 8);
                listed_share += added;
            }
        }
        tests.push(KeyCondition::Set(2, vec![page]));
    }
    if list_weight < 1.0 {
        let day_count = (DAY_COUNT as f64 * (share / listed_share).min(1.0)).ceil();
        let start = rng.random_range(0.0..4.0 / 3.0_f64).min(1.0) * (DAY_COUNT as f64 - day_count);
        tests.insert(1, KeyCondition::Range(1, start as i128..=(start + day_count) as i128 - 1));
    }
    KeyCondition::And(tests)
}

/// Agencies follow Zipf's law.
fn choose_agency(rng: &mut SmallRng) -> usize {
    (AGENCY_COUNT as f64).powf(rng.random()) as usize - 1
}
