//! Reads the applied steps from the table itself, by looking up their rows.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::Int64Array;
use futures::TryStreamExt;
use itertools::Itertools;
use pinrank_client::{Client, SnapshotId, Table};

use super::LoadDriver;
use crate::clock::get_time;
use crate::dataset::{RowState, get_column, read_row_states};
use crate::record::{RunOutput, VersionObservation};
use crate::retry::retry_request;
use crate::workload::{Progress, Step, Workload, Writer};

const STEPS_PER_LOOKUP: usize = 1024;
const PERIODIC_PROBE_STEPS: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// How long the first and the last lookups wait for a cluster that is loading or overloaded.
const RETRY_TIMEOUT: Duration = Duration::from_secs(120);

/// What the rows of some steps show in one snapshot.
struct Lookup {
    snapshot: SnapshotId,
    observation: VersionObservation,
    /// Whether the snapshot includes each step.
    steps: Vec<(Step, bool)>,
    /// Names each step whose rows are neither all as before it nor all as after it.
    violations: Vec<String>,
}

/// Returns a recent snapshot, and an output that starts from it and from the steps that it includes.
pub async fn probe_initial_state(
    client: &Client,
    workload: &Workload,
) -> Result<(SnapshotId, RunOutput)> {
    let mut output = RunOutput::default();
    loop {
        let previous = output.initial_steps.progress;
        let steps = list_next_steps(workload, previous, STEPS_PER_LOOKUP);
        let look_up = || look_up_steps(client, workload, steps.clone(), usize::MAX);
        let lookup = retry_request(RETRY_TIMEOUT, look_up).await?;
        output.initial_version = lookup.snapshot.version;
        output.initial_steps.extend(list_applied_steps(&lookup.steps));
        output.observe_version(lookup.snapshot.version, lookup.observation, []);
        lookup.violations.into_iter().for_each(|message| output.record_violation(message));
        // A lookup must reach well past the first gap, because later writes may have overtaken it.
        let progress = output.initial_steps.progress;
        let mut advances = progress.iter().zip(previous).map(|(new, old)| new - old);
        if advances.all(|count| count < STEPS_PER_LOOKUP as u64 / 2) {
            return Ok((lookup.snapshot, output));
        }
    }
}

fn list_next_steps(workload: &Workload, progress: Progress, step_count: usize) -> Vec<Step> {
    let list_steps =
        |writer| workload.schedule.list_steps(writer, progress[writer as usize]).take(step_count);
    Writer::ALL.into_iter().flat_map(list_steps).collect()
}

fn list_applied_steps(observations: &[(Step, bool)]) -> impl Iterator<Item = Step> {
    observations.iter().filter(|(_, is_applied)| *is_applied).map(|&(step, _)| step)
}

/// Reads up to `rows_per_step` rows of each of `steps` from a recent snapshot.
async fn look_up_steps(
    client: &Client,
    workload: &Workload,
    steps: Vec<Step>,
    rows_per_step: usize,
) -> Result<Lookup> {
    let (Workload { dataset, schedule, .. }, last_send_time) = (workload, get_time());
    let list_rows = |step| schedule.list_final_rows(step).into_iter().take(rows_per_step);
    let prerequisites = steps.iter().filter_map(|&step| schedule.get_prerequisite(step));
    let row_indexes = steps.iter().copied().chain(prerequisites).flat_map(list_rows).unique();
    let ids = Vec::from_iter(row_indexes.map(|index| dataset.get_id(index)));
    let table = Table::new(client.clone(), &dataset.options.table);
    let mut stream = table.get(ids).columns(["generation", "rights_status"]).await?;
    let mut states = HashMap::new();
    while let Some(batch) = stream.try_next().await? {
        let ids = get_column::<Int64Array>(&batch, "id")?.values();
        states.extend(ids.iter().copied().zip(read_row_states(&batch)?));
    }
    let observation = VersionObservation { last_send_time, first_reply_time: get_time() };
    let get_state = |index| states.get(&dataset.get_id(index)).copied();
    let (snapshot, mut violations) = (stream.snapshot(), Vec::new());
    let mut observe_step = |step: Step| {
        let is_inserted = |step| get_state(schedule.get_first_row(step)).is_some();
        let (before, after) = match schedule.get_history(schedule.get_first_row(step)).change {
            None => (None, Some(RowState::default())),
            Some((_, after)) if schedule.get_prerequisite(step).is_none_or(is_inserted) => {
                (Some(RowState::default()), after)
            }
            Some(_) => (None, None),
        };
        let actual = list_rows(step).map(get_state).collect_vec();
        let are_all = |expected| actual.iter().all(|&state| state == expected);
        if !are_all(before) && !are_all(after) {
            violations.push(format!(
                "lost or changed rows: in version {}, those of {step:?} have the states {actual:?}; expected {before:?} or {after:?} for all",
                snapshot.version
            ));
        }
        (step, before != after && are_all(after))
    };
    let steps = steps.into_iter().map(&mut observe_step).collect();
    Ok(Lookup { snapshot, observation, steps, violations })
}

impl LoadDriver {
    pub(super) async fn follow_progress(self: Arc<Self>) {
        let follow = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let progress = self.get_progress();
                // Probes are not part of the measured load, so a failure is not recorded.
                let steps = list_next_steps(&self.workload, progress, PERIODIC_PROBE_STEPS);
                let _ = self.observe_steps(steps, 1).await;
            }
        };
        self.stop.run_until_cancelled(follow).await;
    }

    /// Looks up every step of this run once more, so that the report notices a lost commit.
    pub(super) async fn check_final_progress(&self) {
        let steps = self.output.lock().writes.iter().map(|write| write.step).collect_vec();
        for steps in steps.chunks(STEPS_PER_LOOKUP) {
            let observe = || self.observe_steps(steps.to_vec(), usize::MAX);
            if let Err(error) = retry_request(RETRY_TIMEOUT, observe).await {
                self.record_violation(format!(
                    "the acknowledged writes are unreadable after the run: {error:#}"
                ));
            }
        }
    }

    async fn observe_steps(&self, steps: Vec<Step>, rows_per_step: usize) -> Result<()> {
        let lookup = look_up_steps(&self.client, &self.workload, steps, rows_per_step).await?;
        self.applied_steps.lock().extend(list_applied_steps(&lookup.steps));
        let mut output = self.output.lock();
        output.observe_version(lookup.snapshot.version, lookup.observation, lookup.steps);
        lookup.violations.into_iter().for_each(|message| output.record_violation(message));
        Ok(())
    }
}
