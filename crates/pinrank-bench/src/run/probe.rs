//! Reads the applied steps from the table itself, by looking up one row of each.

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
use crate::record::VersionObservation;
use crate::workload::{Progress, Step, StepSet, Workload, Writer};

const STEPS_PER_LOOKUP: usize = 1024;
const PERIODIC_PROBE_STEPS: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a recent snapshot and the steps that it includes.
pub async fn find_applied_steps(
    client: &Client,
    workload: &Workload,
) -> Result<(SnapshotId, StepSet)> {
    let mut applied_steps = StepSet::default();
    loop {
        let steps = list_next_steps(workload, applied_steps.progress, STEPS_PER_LOOKUP);
        let (snapshot, observations) = look_up_steps(client, workload, steps).await?;
        let previous = applied_steps.progress;
        applied_steps.extend(list_applied_steps(&observations));
        // A lookup must reach well past the first gap, because later writes may have overtaken it.
        let mut advances = applied_steps.progress.iter().zip(previous).map(|(new, old)| new - old);
        if advances.all(|count| count < STEPS_PER_LOOKUP as u64 / 2) {
            return Ok((snapshot, applied_steps));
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

/// Returns a recent snapshot, and whether it includes each of `steps`.
async fn look_up_steps(
    client: &Client,
    workload: &Workload,
    steps: Vec<Step>,
) -> Result<(SnapshotId, Vec<(Step, bool)>)> {
    let Workload { dataset, schedule, .. } = workload;
    let get_id = |step| dataset.get_id(schedule.get_first_row(step));
    let prerequisites = steps.iter().filter_map(|&step| schedule.get_prerequisite(step));
    let ids = steps.iter().copied().chain(prerequisites).map(get_id).unique().collect();
    let table = Table::new(client.clone(), &dataset.options.table);
    let mut stream = table.get(ids).columns(["generation", "rights_status"]).await?;
    let mut states = HashMap::new();
    while let Some(batch) = stream.try_next().await? {
        let ids = get_column::<Int64Array>(&batch, "id")?.values();
        states.extend(ids.iter().copied().zip(read_row_states(&batch)?));
    }
    let exists = |step| states.contains_key(&get_id(step));
    let is_applied = |step: Step| match step.writer {
        Writer::Ingest => exists(step),
        _ => {
            schedule.get_prerequisite(step).is_none_or(exists)
                && states.get(&get_id(step)) != Some(&RowState::default())
        }
    };
    Ok((stream.snapshot(), steps.into_iter().map(|step| (step, is_applied(step))).collect()))
}

impl LoadDriver {
    pub(super) async fn follow_progress(self: Arc<Self>) {
        let follow = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let progress = self.get_progress();
                // Probes are not part of the measured load, so a failure is not recorded.
                let steps = list_next_steps(&self.workload, progress, PERIODIC_PROBE_STEPS);
                let _ = self.observe_steps(steps).await;
            }
        };
        self.stop.run_until_cancelled(follow).await;
    }

    /// Looks up every step of this run once more, so that the report notices a lost commit.
    pub(super) async fn check_final_progress(&self) {
        let steps = self.output.lock().writes.iter().map(|write| write.step).collect_vec();
        for steps in steps.chunks(STEPS_PER_LOOKUP) {
            if let Err(error) = self.observe_steps(steps.to_vec()).await {
                self.record_violation(format!(
                    "the acknowledged writes are unreadable after the run: {error:#}"
                ));
            }
        }
    }

    async fn observe_steps(&self, steps: Vec<Step>) -> Result<()> {
        let last_send_time = get_time();
        let (snapshot, observations) = look_up_steps(&self.client, &self.workload, steps).await?;
        self.applied_steps.lock().extend(list_applied_steps(&observations));
        let observation = VersionObservation { last_send_time, first_reply_time: get_time() };
        self.output.lock().observe_version(snapshot.version, observation, observations);
        Ok(())
    }
}
