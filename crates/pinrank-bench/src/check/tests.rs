//! Plants wrong answers, and expects the checks to find each.

use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::{ArrayRef, Float64Array, RecordBatch, UInt32Array};
use itertools::Itertools;
use pinrank_client::Metric;

use super::score::{Scorer, compute_squared_norm};
use super::*;
use crate::dataset::Row;
use crate::options::Shard;
use crate::record::{QuerySample, RunOutput, VersionObservation, WriteRecord};
use crate::workload::{Columns, Filter, QuerySeed, Search, Step, StepSet, Workload, Writer};

const K: usize = 20;
const INGEST: Step = Step { writer: Writer::Ingest, index: 0 };
const DELETE: Step = Step { writer: Writer::Takedown, index: 0 };
const REVOKE: Step = Step { writer: Writer::Takedown, index: 1 };
/// A row that `INGEST` replaces.
const REPLACED_INDEX: u64 = 121;

/// The number of applied ingest commits and takedowns.
type Progress = [u64; 2];

fn create_steps([ingest_count, takedown_count]: Progress) -> StepSet {
    [ingest_count, takedown_count, 0].into()
}

/// One search, and an answer to it that a test may change.
struct Answer {
    workload: Workload,
    search: Search,
    rows: Vec<(f64, Row)>,
    announced_count: u64,
    /// A column whose values are taken from other rows.
    wrong_column: &'static str,
}

impl Answer {
    /// Returns the right answer at `progress` to a query near the row that `step` changes.
    fn new(step: Step, filter: Filter, columns: Columns, progress: Progress) -> Self {
        let workload = Workload::from_arguments("--rows=2000 --dimension=19 --blob-bytes=100");
        let row_index = workload.schedule.get_first_row(step);
        let seed = QuerySeed { row_index, noise_seed: 1, language: None };
        let search = workload.create_search(vec![seed], K, filter, columns);
        let query = OracleQuery {
            vector: search.vectors[0].clone(),
            k: K,
            filter,
            steps: create_steps(progress),
        };
        let rows = rank_rows(&workload, &[query]).remove(0);
        Self { announced_count: rows.len() as u64, workload, search, rows, wrong_column: "" }
    }

    fn build_batch(&self) -> RecordBatch {
        let (scores, mut rows): (Vec<_>, Vec<_>) = self.rows.iter().copied().unzip();
        let right = self.workload.dataset.build_batch(&rows);
        rows.reverse();
        let wrong = self.workload.dataset.build_batch(&rows);
        let mut columns: Vec<(&str, ArrayRef)> = vec![
            ("_query_index", Arc::new(UInt32Array::from(vec![0; rows.len()]))),
            ("_rank", Arc::new(UInt32Array::from_iter_values(0..rows.len() as u32))),
            ("_score", Arc::new(Float64Array::from(scores))),
        ];
        for name in right.schema_ref().fields().iter().map(|field| field.name()) {
            columns.push((
                name,
                (if name == self.wrong_column { &wrong } else { &right })[name].clone(),
            ));
        }
        RecordBatch::try_from_iter(columns).unwrap()
    }

    /// Runs a reader's checks on an answer that names `version`, for a search sent at `send_ms`.
    fn check_as_reader(&self, version: u64, send_ms: u64) -> Result<RunOutput> {
        let (batch, search) = (self.build_batch(), &self.search);
        let mut order = OrderChecker::new(search, &[self.announced_count])?;
        order.check_batch(&batch)?;
        order.check_end()?;
        let required_steps = check_rows(&self.workload, search, &batch, 0.0)?.required_steps;
        let digest = order.list_complete_digests().next().unwrap().1;
        let samples = vec![QuerySample {
            seed: search.seeds[0],
            k: K,
            filter: search.filter,
            version,
            digest,
        }];
        let [last_send_time, first_reply_time] = [send_ms, send_ms + 1].map(Duration::from_millis);
        let observation = VersionObservation { last_send_time, first_reply_time };
        let mut output = RunOutput { samples, ..RunOutput::default() };
        output.observe_version(version, observation, required_steps);
        Ok(output)
    }

    /// Runs all checks against [`create_writer_output`], and returns the violations.
    fn find_violations(&self, version: u64) -> String {
        let outputs = match self.check_as_reader(version, version * 1000) {
            Ok(output) => [output, create_writer_output()],
            Err(violation) => return format!("{violation:#}"),
        };
        let oracle = verify_samples(&self.workload, &outputs, Shard::WHOLE);
        check_history(&outputs) + &oracle.violations.concat()
    }
}

/// Version 1 is the loaded table. Versions 2, 3 and 4 are acknowledged at 2, 3 and 4 s.
fn create_writer_output() -> RunOutput {
    let create_record = |(step, version)| WriteRecord {
        step,
        send_time: Duration::from_secs(version) - Duration::from_millis(10),
        acknowledgment: Some((Duration::from_secs(version), version)),
    };
    RunOutput {
        writes: [(DELETE, 2), (REVOKE, 3), (INGEST, 4)].map(create_record).into(),
        ..RunOutput::default()
    }
}

fn check_history(outputs: &[RunOutput]) -> String {
    History::new(outputs).find_violations(Duration::from_millis(100)).concat()
}

#[track_caller]
fn assert_contains(actual: String, expected: &str) {
    assert!(actual.contains(expected), "expected {expected:?} in {actual:?}");
}

#[test]
fn scores_follow_their_definitions() {
    let compute_scores = |metric, row: [f32; 2]| {
        Scorer::<2>::new(metric, &[vec![2.0, 0.0], vec![3.0, 4.0]])
            .compute_scores(&row, compute_squared_norm(metric, &row))
    };
    assert_eq!(compute_scores(Metric::Dot, [3.0, 4.0]), [6.0, 25.0]);
    assert_eq!(compute_scores(Metric::Cosine, [3.0, 4.0]), [0.6, 1.0]);
    assert_eq!(
        compute_scores(Metric::L2, [3.0, 4.0]).map(f64::to_bits),
        [-17.0, 0.0].map(f64::to_bits)
    );
}

#[test]
fn right_answers_pass() {
    for (version, progress) in [(1, [0, 0]), (2, [0, 1]), (3, [0, 2]), (4, [1, 2]), (5, [1, 2])] {
        for (step, columns) in
            [INGEST, DELETE, REVOKE].into_iter().cartesian_product([Columns::Ids, Columns::All])
        {
            for filter in [Filter::None, Filter::Cleared, Filter::FeeBelow(30), Filter::FeeBelow(0)]
            {
                assert_eq!(
                    Answer::new(step, filter, columns, progress).find_violations(version),
                    ""
                );
            }
        }
    }
}

#[test]
fn changed_answers_are_caught() {
    let check_change = |expected, change_answer: &dyn Fn(&mut Answer)| {
        let mut answer = Answer::new(DELETE, Filter::None, Columns::All, [0, 0]);
        change_answer(&mut answer);
        assert_contains(answer.find_violations(1), expected);
    };
    check_change("out of order", &|answer| answer.rows.swap(3, 4));
    check_change("out of order", &|answer| answer.rows[4] = answer.rows[3]);
    check_change("ended after 19 of 20 rows", &|answer| answer.rows.truncate(K - 1));
    check_change("more than 19 rows", &|answer| answer.announced_count -= 1);
    check_change("row_counts is [21]", &|answer| answer.announced_count += 1);
    check_change("score is wrong", &|answer| answer.rows[0].0 = answer.rows[0].0.next_up());
    check_change("does not match the filter", &|answer| answer.search.filter = Filter::Recent);
    check_change("never had this generation", &|answer| answer.rows[0].1.state.generation = 2);
    check_change("not the exact top K", &|answer| {
        answer.rows.truncate(K - 1);
        answer.announced_count -= 1;
    });
    for (column, expected) in [
        ("caption", "caption"),
        ("keywords", "keywords"),
        ("embedding", "vector"),
        ("image", "blob"),
    ] {
        check_change(expected, &|answer| answer.wrong_column = column);
    }
}

#[test]
fn skipped_matches_are_caught_by_the_oracle() {
    let mut answer = Answer::new(DELETE, Filter::Recent, Columns::All, [0, 0]);
    answer.search.filter = Filter::None;
    assert_contains(answer.find_violations(1), "not the exact top K");
}

#[test]
fn rows_of_another_version_are_caught_without_the_oracle() {
    for (step, filter, columns, progress, version) in [
        (DELETE, Filter::None, Columns::Ids, [0, 0], 2),
        (REVOKE, Filter::Cleared, Columns::Ids, [0, 1], 3),
        (REVOKE, Filter::None, Columns::Narrow, [0, 1], 3),
        (REVOKE, Filter::None, Columns::Narrow, [0, 2], 2),
        (INGEST, Filter::None, Columns::Ids, [1, 2], 3),
    ] {
        assert_contains(
            Answer::new(step, filter, columns, progress).find_violations(version),
            "wrong snapshot",
        );
    }
}

#[test]
fn two_generations_of_one_row_fit_no_snapshot() -> Result<()> {
    let mut answer = Answer::new(DELETE, Filter::None, Columns::Ids, [0, 0]);
    let vector = &answer.search.vectors[0];
    let create_query = |progress| OracleQuery {
        vector: vector.clone(),
        k: 5000,
        filter: Filter::None,
        steps: create_steps(progress),
    };
    answer.rows = rank_rows(&answer.workload, &[[0, 0], [1, 0]].map(create_query)).concat();
    answer.rows.retain(|(_, row)| row.index == REPLACED_INDEX);
    let summary = check_rows(&answer.workload, &answer.search, &answer.build_batch(), 0.0)?;
    assert_eq!(summary.required_steps, [(INGEST, false), (INGEST, true)].into_iter().collect());
    Ok(())
}

#[test]
fn stale_reads_are_caught_beyond_the_clock_tolerance() -> Result<()> {
    let [old, new] =
        [[0, 0], [0, 1]].map(|progress| Answer::new(DELETE, Filter::None, Columns::Ids, progress));
    assert_eq!(check_history(&[old.check_as_reader(1, 2050)?, create_writer_output()]), "");
    assert_contains(
        check_history(&[old.check_as_reader(1, 2150)?, create_writer_output()]),
        "stale read",
    );
    let on_one_machine =
        RunOutput { writes: create_writer_output().writes, ..old.check_as_reader(1, 2001)? };
    assert_contains(check_history(&[on_one_machine]), "stale read");
    let before_acknowledgment =
        [new.check_as_reader(2, 500)?, old.check_as_reader(1, 900)?, create_writer_output()];
    assert_contains(check_history(&before_acknowledgment), "stale read");
    Ok(())
}

#[test]
fn unacknowledged_write_may_or_may_not_be_visible() -> Result<()> {
    let mut writer = create_writer_output();
    writer.writes[2].acknowledgment = None;
    for progress in [[0, 2], [1, 2]] {
        let answer = Answer::new(INGEST, Filter::None, Columns::All, progress);
        let outputs = [answer.check_as_reader(4, 4000)?, writer.clone()];
        assert_eq!(check_history(&outputs), "");
        assert_eq!(
            verify_samples(&answer.workload, &outputs, Shard::WHOLE).violations.concat(),
            ""
        );
    }
    Ok(())
}

#[test]
fn overlapping_writes_may_commit_in_either_order() -> Result<()> {
    let mut writer = create_writer_output();
    (writer.writes[0].step, writer.writes[1].step) = (REVOKE, DELETE);
    let [right, wrong] =
        [[0, 0], [0, 1]].map(|progress| Answer::new(DELETE, Filter::None, Columns::Ids, progress));
    for (answer, version, expected_count) in [(&right, 2, 0), (&wrong, 2, 1), (&wrong, 3, 0)] {
        let outputs = [answer.check_as_reader(version, 0)?, writer.clone()];
        let oracle = verify_samples(&answer.workload, &outputs, Shard::WHOLE);
        assert_eq!(oracle.violations.len(), expected_count);
    }
    assert_contains(check_history(&[right.check_as_reader(3, 0)?, writer]), "wrong snapshot");
    Ok(())
}

#[test]
fn inconsistent_acknowledgments_are_caught() -> Result<()> {
    let mut writer = create_writer_output();
    writer.writes[1].acknowledgment = writer.writes[0].acknowledgment;
    assert_contains(check_history(&[writer.clone()]), "was sent after version 2");
    writer.writes.remove(2);
    let answer = Answer::new(INGEST, Filter::None, Columns::Ids, [1, 2]);
    assert_contains(check_history(&[answer.check_as_reader(4, 0)?, writer]), "in no version");
    Ok(())
}

#[test]
fn versions_of_different_writers_must_ascend() {
    let mut takedowns = create_writer_output();
    let mut ingest = RunOutput { writes: takedowns.writes.split_off(2), ..RunOutput::default() };
    assert_eq!(check_history(&[takedowns.clone(), ingest.clone()]), "");
    ingest.writes[0].acknowledgment = Some((Duration::from_secs(4), 3));
    assert_contains(check_history(&[takedowns, ingest]), "was sent after version 3");
}

#[test]
fn gaps_in_the_writes_are_caught() {
    let mut writer = create_writer_output();
    writer.writes.remove(0);
    assert_contains(check_history(&[writer]), "gap in the writes: the outputs have");
    let mut writer = create_writer_output();
    writer.writes.remove(1);
    writer.initial_steps.insert(REVOKE);
    assert_contains(check_history(&[writer]), "gap in the writes: rows were lost");
}

#[test]
fn rows_of_the_next_delete_that_are_lost_between_two_runs_are_caught() {
    let first = RunOutput { initial_version: 1, ..RunOutput::default() };
    let mut second = RunOutput { initial_version: 2, ..RunOutput::default() };
    second.initial_steps.insert(DELETE);
    assert_eq!(check_history(&[create_writer_output(), second.clone()]), "");
    assert_contains(check_history(&[first, second]), "which no output has sent");
}
