use std::collections::BTreeMap;

use clap::Parser;
use itertools::Itertools;
use pinrank_client::api::RowSelector;

use super::*;
use crate::dataset::{Row, RowState, SHOOT_ROWS};
use crate::random::RandomKey;

type Table = BTreeMap<u64, RowState>;

impl Workload {
    pub fn from_arguments(arguments: &str) -> Self {
        Self::open(&DatasetOptions::parse_from(format!("dataset {arguments}").split(' ')), None)
            .unwrap()
    }
}

fn select_ids(table: &Table, selector: &RowSelector) -> Vec<u64> {
    let is_selected = |&id: &u64| match selector {
        RowSelector::Ids(ids) => ids.contains(&(id as i64)),
        RowSelector::Predicate(text) => *text == format!("shoot_id = {}", id / SHOOT_ROWS),
    };
    table.keys().copied().filter(is_selected).collect()
}

/// Returns the number of affected rows.
fn apply_write(table: &mut Table, write: Write) -> usize {
    let revoked = RowState { generation: 0, is_revoked: true };
    let changes = match write {
        Write::Upsert(rows) => rows.iter().map(|row| (row.id, Some(row.state))).collect_vec(),
        Write::Delete(selector) => {
            select_ids(table, &selector).into_iter().map(|id| (id, None)).collect()
        }
        Write::Revoke(selector) => {
            select_ids(table, &selector).into_iter().map(|id| (id, Some(revoked))).collect()
        }
    };
    for &(id, state) in &changes {
        table.remove(&id);
        table.extend(state.map(|state| (id, state)));
    }
    changes.len()
}

#[test]
fn row_histories_equal_a_replay_of_the_writes() {
    for (row_count, ingest_row_count) in [(1, 1), (127, 25), (640, 9), (1021, 30)] {
        let schedule = Workload::from_arguments(&format!(
            "--rows={row_count} --ingest-rows={ingest_row_count}"
        ))
        .schedule;
        let mut table: Table = (0..row_count).map(|id| (id, RowState::default())).collect();
        let mut progress = [0; 2];
        for step in schedule
            .list_steps(Writer::Takedown, 0)
            .interleave(schedule.list_steps(Writer::Ingest, 0).take(25))
        {
            let (write, expected_count) = schedule.get_write(step);
            assert_eq!(apply_write(&mut table, write) as u64, expected_count);
            progress[step.writer as usize] += 1;
            let find_row = |id| Some((id, schedule.get_history(id).get_state(progress)?));
            assert_eq!((0..2000).filter_map(find_row).collect::<Table>(), table, "{step:?}");
            assert_eq!(schedule.get_history(schedule.get_first_id(step)).change.unwrap().0, step);
        }
    }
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
        .map(|index| workload.choose_query(RandomKey(1).derive_key(index), [5, 500]))
        .collect_vec();
    let counts = seeds.iter().map(|seed| seed.row_id).counts();
    assert!(counts.len() > 3000 && counts.values().max() > Some(&300));
    let next_takedown = Step { writer: Writer::Takedown, index: 500 };
    assert!(counts[&workload.schedule.get_first_id(next_takedown)] > 20);
}
