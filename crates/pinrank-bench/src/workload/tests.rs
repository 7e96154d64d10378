use std::collections::BTreeMap;

use clap::Parser;
use itertools::Itertools;
use pinrank_client::Metric;
use pinrank_client::api::RowSelector;

use super::*;
use crate::check::{OracleQuery, Scorer, compute_squared_norm, rank_rows};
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
        RowSelector::RowIds(_) => unreachable!("the dataset has integer IDs"),
        RowSelector::Predicate(text) => match text.strip_prefix("id IN (") {
            Some(list) => list
                .trim_end_matches(')')
                .split(", ")
                .contains(&&*dataset.get_id(index).to_string()),
            None => *text == format!("shoot_id = {}", index / SHOOT_ROWS),
        },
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
        Write::TakeDown(ids) => change_rows(RowSelector::Ids(ids), None),
        Write::Delete(selector) => change_rows(selector, None),
        Write::Revoke(selector) => change_rows(selector, Some(RowState::REVOKED)),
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
fn recurring_filters_are_many_and_mostly_broad() {
    let dataset = Workload::from_arguments("--seed=3").dataset;
    let choose_filter = |index| {
        FilterChoice::Recurring.choose_filter(&dataset, RandomKey(1).derive_key(index), None)
    };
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
fn new_filters_differ_and_match_from_a_thousandth_to_nine_tenths() {
    let dataset = Workload::from_arguments("--rows=40000 --seed=3").dataset;
    for choice in [FilterChoice::Dates, FilterChoice::Lists, FilterChoice::New] {
        let filters = (0..300)
            .map(|index| choice.choose_filter(&dataset, RandomKey(1).derive_key(index), None))
            .collect_vec();
        assert!(filters.iter().unique().count() > 270, "{choice:?}");
        let count_matches = |filter: &Filter| {
            let rows = (0..40_000).map(|index| dataset.get_attributes(Row::new(index)));
            rows.filter(|&row| filter.matches_row(row)).count()
        };
        let counts = filters.iter().map(count_matches).sorted().collect_vec();
        assert!((20..80).contains(&counts[10]), "{choice:?}: {counts:?}");
        assert!((700..2200).contains(&counts[150]), "{choice:?}: {counts:?}");
        assert!((32_000..37_000).contains(&counts[299]), "{choice:?}: {counts:?}");
    }
}

#[test]
fn correlated_lists_keep_or_remove_the_best_matches() {
    let workload = Workload::from_arguments("--rows=100000 --dimension=64 --owned-topic-share=1");
    let dataset = &workload.dataset;
    let seed = QuerySeed { row_index: 900, noise_seed: 1, language: None };
    let (vector, steps) = (workload.generate_query(seed), StepSet::default());
    let query = OracleQuery { vector, k: 20, filter: Filter::Cleared, steps };
    let best_rows = rank_rows(&workload, &[query]).remove(0);
    let agency_id = dataset.topics.get_owner(seed.row_index).unwrap();
    for (index, is_selected) in (0..100).cartesian_product([false, true]) {
        let correlation = Some(Correlation { agency_id, is_selected });
        let filter =
            FilterChoice::Lists.choose_filter(dataset, RandomKey(1).derive_key(index), correlation);
        for row in best_rows.iter().map(|&(_, row)| dataset.get_attributes(row)) {
            assert_eq!(filter.matches_row(row), is_selected && row.get_agency_id().is_some());
        }
    }
}

#[test]
fn each_language_has_its_own_offset() {
    let workload = Workload::from_arguments("--rows=20000");
    let [first, second] = [0, 1].map(|language| {
        workload.generate_query(QuerySeed { row_index: 3, noise_seed: 1, language: Some(language) })
    });
    let squared_norm = compute_squared_norm(Metric::Cosine, &second);
    assert!(
        Scorer::<1>::new(Metric::Cosine, &[first]).compute_scores(&second, squared_norm)[0] < 0.5
    );
}

#[test]
fn text_queries_resemble_each_other_more_than_any_row() {
    let workload = Workload::from_arguments("--rows=20000");
    let [first, second] = [3, 900].map(|row_index| {
        workload.generate_query(QuerySeed { row_index, noise_seed: 1, language: Some(2) })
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
        .map(|index| workload.choose_query(RandomKey(1).derive_key(index), [0, 1 << 20, 0], None));
    assert!(queried_rows.map(|seed| seed.row_index).filter(is_taken_down).count() > 200);
    let last_rows = (999_900..1_000_000).map(|position| workload.dataset.get_loaded_row(position));
    assert!(last_rows.map(|row| row.index).filter(is_taken_down).count() > 50);
}

#[test]
fn filters_have_their_documented_selectivity() {
    let dataset = Workload::from_arguments("--seed=3 --owned-topic-share=0").dataset;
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
        .map(|index| workload.choose_query(RandomKey(1).derive_key(index), [5, 500, 0], Some(0)))
        .collect_vec();
    let counts = seeds.iter().map(|seed| seed.row_index).counts();
    assert!(counts.len() > 3000 && counts.values().max() > Some(&300));
    let next_takedown = Step { writer: Writer::Takedown, index: 500 };
    assert!(counts[&workload.schedule.get_first_row(next_takedown)] > 20);
}
