//! Reads the writers' progress from the table itself, by looking up one row of each step.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use arrow::array::Int64Array;
use futures::TryStreamExt;
use pinrank_client::{Client, SnapshotId, Table};

use super::LoadDriver;
use crate::clock::get_time;
use crate::dataset::{get_column, read_row_states};
use crate::record::VersionObservation;
use crate::workload::{Progress, Workload, Writer};

pub const INITIAL_PROBE_STEPS: usize = 1024;
const PERIODIC_PROBE_STEPS: usize = 16;
const PROBE_INTERVAL: Duration = Duration::from_secs(1);

/// Returns a recent snapshot and its progress, which must be at least `progress`. Each lookup covers
/// `step_count` steps of each writer.
pub async fn probe_progress(
    client: &Client,
    workload: &Workload,
    mut progress: Progress,
    step_count: usize,
) -> Result<(SnapshotId, Progress)> {
    let (table, schedule) =
        (Table::new(client.clone(), &workload.dataset.options.table), &workload.schedule);
    loop {
        let ids = Writer::ALL.map(|writer| {
            let steps = schedule.list_steps(writer, progress[writer as usize]).take(step_count);
            steps.map(|step| schedule.get_first_id(step) as i64).collect::<Vec<_>>()
        });
        let mut stream = table.get(ids.concat()).columns(["generation", "rights_status"]).await?;
        let mut states = HashMap::new();
        while let Some(batch) = stream.try_next().await? {
            let ids = get_column::<Int64Array>(&batch, "id")?.values();
            states.extend(ids.iter().copied().zip(read_row_states(&batch)?));
        }
        let is_changed =
            |id: &i64| states.get(id).copied() != schedule.get_history(*id as u64).before;
        let applied_counts = ids.map(|ids| ids.into_iter().take_while(is_changed).count());
        progress = std::array::from_fn(|writer| progress[writer] + applied_counts[writer] as u64);
        if !applied_counts.contains(&step_count) {
            return Ok((stream.snapshot(), progress));
        }
    }
}

impl LoadDriver {
    pub(super) async fn follow_progress(self: Arc<Self>) {
        let follow = async {
            loop {
                tokio::time::sleep(PROBE_INTERVAL).await;
                let progress = *self.progress.lock();
                // Probes are not part of the measured load, so a failure is not recorded.
                let _ = self.observe_progress(progress, PERIODIC_PROBE_STEPS).await;
            }
        };
        self.stop.run_until_cancelled(follow).await;
    }

    /// Looks up every step of this run once more, so that the report notices a lost commit.
    pub(super) async fn check_final_progress(&self) {
        let initial_progress = self.output.lock().initial_progress;
        let has_writes = !self.output.lock().writes.is_empty();
        if has_writes
            && let Err(error) = self.observe_progress(initial_progress, INITIAL_PROBE_STEPS).await
        {
            self.record_violation(format!(
                "the acknowledged writes are unreadable after the run: {error:#}"
            ));
        }
    }

    async fn observe_progress(&self, known_progress: Progress, step_count: usize) -> Result<()> {
        let last_send_time = get_time();
        let (snapshot, progress) =
            probe_progress(&self.client, &self.workload, known_progress, step_count).await?;
        *self.progress.lock() = progress;
        let observation = VersionObservation {
            bounds: progress.into(),
            last_send_time,
            first_reply_time: get_time(),
        };
        self.output.lock().observe_version(snapshot.version, observation);
        Ok(())
    }
}
