use std::collections::BTreeMap;

use clap::Parser;
use itertools::Itertools;
use pinrank_client::Metric;
use pinrank_client::api::RowSelector;

use super::*;
use crate::check::{Scorer, compute_squared_norm};
use crate::dataset::{Row, RowState, SHOOT_ROWS};
use crate::random::RandomKey;

type Table = BTreeMap<u64, RowState>;

impl Workload {
    pub fn from_arguments(arguments: &str) -> Self {
        Self::open(&DatasetOptions::parse_from(format!("dataset {arguments}").split(' ')), None)
            .unwrap()
    }
}

fn select_rows(dataset: &Dataset, table: &Table, selector: &RowSelector) -> Vec<u64> {
    let is_selected = |&index: &u64| match selector {
        RowSelector::Ids(ids) => ids.contains(&dataset.get_id(index)),
        RowSelector::Predicate(text) => *text == format!("shoot_id = {}", index / SHOOT_ROWS),
    };
    table.keys().copied().filter(is_selected).collect()
}

/// Returns the number of affected rows.
fn apply_write(dataset: &Dataset, table: &mut Table, write: Write) -> usize {
    let change_rows = |selector, state| {
        select_rows(dataset, table, &selector).into_iter().map(|index| (index, state)).collect()
    };
    let changes = match write {
        Write::Upsert(rows) => rows.iter().map(|row| (row.index, Some(row.state))).collect_vec(),
        Write::Delete(selector) => change_rows(selector, None),
        Write::Revoke(selector) => {
            change_rows(selector, Some(RowState { generation: 0, is_revoked: true }))
        }
    };
    for &(index, state) in &changes {
        table.remove(&index);
        table.extend(state.map(|state| (index, state)));
    }
    changes.len()
}

#[test]
fn row_histories_equal_a_replay_of_the_writes_in_any_order() {
    let sizes = [(1, 1), (127, 25), (640, 9), (1021, 30), (300, 150)];
    for ((row_count, ingest_row_count), profile) in
        sizes.into_iter().cartesian_product(["realistic", "baseline"])
    {
        let Workload { dataset, schedule, .. } = Workload::from_arguments(&format!(
            "--rows={row_count} --ingest-rows={ingest_row_count} --profile={profile}"
        ));
        let mut table: Table = (0..row_count).map(|index| (index, RowState::default())).collect();
        let mut applied_steps = StepSet::default();
        let steps = (schedule.list_steps(Writer::Takedown, 0))
            .chain(schedule.list_steps(Writer::Ingest, 0).take(25))
            .sorted_by_key(|step| RandomKey(step.writer as u64).derive_key(step.index).0);
        for step in steps.chain(schedule.list_steps(Writer::RecentTakedown, 0).take(25)) {
            let (write, expected_count) = schedule.get_write(step);
            assert_eq!(apply_write(&dataset, &mut table, write) as u64, expected_count);
            applied_steps.insert(step);
            let find_row =
                |index| Some((index, schedule.get_history(index).get_state(&applied_steps)?));
            assert_eq!((0..5000).filter_map(find_row).collect::<Table>(), table, "{step:?}");
            let history = schedule.get_history(schedule.get_first_row(step));
            assert_eq!(history.change.map(|(step, _)| step).or(history.insertion), Some(step));
        }
        assert_eq!(applied_steps.progress[Writer::Ingest as usize], 25);
    }
}

#[test]
fn realistic_filters_are_many_and_mostly_broad() {
    let dataset = Workload::from_arguments("--seed=3").dataset;
    let choose_filter =
        |index| FilterChoice::Realistic.choose_filter(RandomKey(1).derive_key(index));
    let counts = (0..4000).map(choose_filter).counts();
    let is_broad = |filter: &Filter| {
        let matches_row =
            |&index: &u64| filter.matches_row(dataset.get_attributes(Row::new(index)));
        (0..2000).filter(matches_row).count() > 950
    };
    let broad_count: usize =
        counts.iter().filter(|(filter, _)| is_broad(filter)).map(|(_, count)| count).sum();
    assert!(counts.len() > 500 && (3000..3400).contains(&broad_count), "{broad_count}");
}

#[test]
fn text_queries_resemble_each_other_more_than_any_row() {
    let workload = Workload::from_arguments("--rows=20000");
    let [first, second] = [3, 900].map(|row_index| {
        workload.generate_query(QuerySeed { row_index, noise_seed: 1, is_text: true })
    });
    let scorer = Scorer::<1>::new(Metric::Cosine, &[first]);
    let compute_score = |vector: Vec<f32>| {
        scorer.compute_scores(&vector, compute_squared_norm(Metric::Cosine, &vector))[0]
    };
    let rows = (0..20_000).map(|index| workload.dataset.generate_vector(Row::new(index)));
    assert!(compute_score(second) > 0.6 && rows.map(compute_score).all(|score| score < 0.55));
}

#[test]
fn takedowns_favor_popular_and_recent_rows() {
    let workload = Workload::from_arguments("--rows=1000000");
    let is_taken_down = |index: &u64| {
        let change = workload.schedule.get_history(*index).change;
        change.is_some_and(|(step, _)| step.writer == Writer::Takedown && step.index < 1000)
    };
    // These steps name 0.5% of all rows.
    let queried_rows = (0..1000)
        .map(|index| workload.choose_query(RandomKey(1).derive_key(index), [0, 1 << 20, 0], 0.0));
    assert!(queried_rows.map(|seed| seed.row_index).filter(is_taken_down).count() > 200);
    let last_rows = (999_900..1_000_000).map(|position| workload.dataset.get_loaded_row(position));
    assert!(last_rows.map(|row| row.index).filter(is_taken_down).count() > 50);
}

#[test]
fn filters_have_their_documented_selectivity() {
    let dataset = Workload::from_arguments("--seed=3").dataset;
    for (filter, expected) in [
        (Filter::None, 1.0),
        (Filter::Cleared, 0.85),
        (Filter::Recent, 0.5),
        (Filter::Agencies, 0.15),
        (Filter::Keyword(7), 0.05),
        (Filter::FeeBelow(100), 0.01),
    ] {
        let count = (0..200_000)
            .filter(|&id| filter.matches_row(dataset.get_attributes(Row::new(id))))
            .count();
        assert!(
            (count as f64 / 200_000.0 / expected - 1.0).abs() < 0.07,
            "{filter:?}: {count} rows"
        );
    }
}

#[test]
fn a_few_rows_attract_many_queries() {
    let workload = Workload::from_arguments("--rows=1000000");
    let seeds = (0..10_000)
        .map(|index| workload.choose_query(RandomKey(1).derive_key(index), [5, 500, 0], 0.8))
        .collect_vec();
    let counts = seeds.iter().map(|seed| seed.row_index).counts();
    assert!(counts.len() > 3000 && counts.values().max() > Some(&300));
    let next_takedown = Step { writer: Writer::Takedown, index: 500 };
    assert!(counts[&workload.schedule.get_first_row(next_takedown)] > 20);
}
