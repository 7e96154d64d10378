//! Applies the write schedule: ingest commits and takedowns.

use std::sync::Arc;
use std::time::Duration;

use pinrank_client::Result;
use pinrank_client::api::{Acknowledgment, Delete, TakeDown, Update};
use tokio::time::sleep;
use tokio_util::task::TaskTracker;

use super::LoadDriver;
use crate::clock::{Timestamp, get_time, sleep_until};
use crate::load::upsert_rows;
use crate::random::RandomKey;
use crate::record::{RequestKind, WriteRecord};
use crate::workload::{Step, Write, Writer};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long after the end of the run a writer still waits for its last acknowledgment.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);
/// The share of takedowns that name newly ingested rows, if there are any.
const RECENT_TAKEDOWN_SHARE: f64 = 1.0 / 3.0;

impl LoadDriver {
    /// Sends one step each `interval`, in an open loop. Takedowns are Poisson arrivals.
    ///
    /// The baseline profile instead waits for each acknowledgment, and times a write from its sending.
    pub(super) async fn run_writer(
        self: Arc<Self>,
        writer: Writer,
        key: RandomKey,
        start_time: Timestamp,
        interval: Duration,
    ) {
        let (schedule, initial_steps) =
            (&self.workload.schedule, self.output.lock().initial_steps.clone());
        let [mut steps, mut recent_steps] = [writer, Writer::RecentTakedown].map(|writer| {
            let steps = schedule.list_steps(writer, initial_steps.progress[writer as usize]);
            let reserved_count = self.options.reserved_takedown_count;
            let is_unreserved = move |step: &Step| {
                schedule.list_steps(writer, step.index + reserved_count).next().is_some()
            };
            steps.take_while(is_unreserved).filter(|&step| !initial_steps.contains(step)).peekable()
        });
        let (writes, mut scheduled_time) = (TaskTracker::new(), start_time);
        for index in 0.. {
            if self.stop.run_until_cancelled(sleep_until(scheduled_time)).await.is_none() {
                break;
            }
            let is_poisson = writer == Writer::Takedown && self.is_realistic();
            let is_recent = is_poisson && key.get_fraction(2 * index) < RECENT_TAKEDOWN_SHARE;
            let is_ready = |&step: &Step| {
                schedule
                    .get_prerequisite(step)
                    .is_none_or(|step| self.applied_steps.lock().contains(step))
            };
            let Some(step) =
                recent_steps.next_if(|step| is_recent && is_ready(step)).or_else(|| steps.next())
            else {
                let row_count = self.workload.dataset.options.row_count;
                eprintln!(
                    "warning: the takedowns of a table with --rows {row_count} are exhausted"
                );
                break;
            };
            if self.is_realistic() {
                writes.spawn(self.clone().run_write(step, scheduled_time));
            } else {
                self.clone().run_write(step, get_time()).await;
            }
            scheduled_time +=
                interval.mul_f64(if is_poisson { key.get_exponential(2 * index + 1) } else { 1.0 });
        }
        writes.close();
        writes.wait().await;
    }

    async fn run_write(self: Arc<Self>, step: Step, scheduled_time: Timestamp) {
        let send_time = get_time();
        let acknowledgment = self.commit_step(step, scheduled_time).await;
        self.applied_steps.lock().extend(acknowledgment.map(|_| step));
        self.output.lock().writes.push(WriteRecord { step, send_time, acknowledgment });
    }

    /// Repeats `step` until it is acknowledged, and returns the time and the version.
    async fn commit_step(&self, step: Step, scheduled_time: Timestamp) -> Option<(Timestamp, u64)> {
        let kind =
            if step.writer == Writer::Ingest { RequestKind::Ingest } else { RequestKind::Takedown };
        self.lock_series(kind).record_sending(scheduled_time, get_time());
        let mut drain_timeout = std::pin::pin!(async {
            self.stop.cancelled().await;
            sleep(DRAIN_TIMEOUT).await;
        });
        loop {
            let (write, expected_count) = self.workload.schedule.get_write(step);
            let outcome = tokio::select! {
                outcome = self.send_write(write, format!("bench-{:?}-{}", step.writer, step.index)) => outcome,
                () = &mut drain_timeout => {
                    let error = pinrank_client::Error::commit_unknown("no acknowledgment by the end of the run");
                    self.lock_series(kind).record_request(scheduled_time, get_time(), Some(&error));
                    return None;
                }
            };
            let reply_time = get_time();
            self.lock_series(kind).record_request(
                scheduled_time,
                reply_time,
                outcome.as_ref().err(),
            );
            if let Ok(Acknowledgment { version, row_count, .. }) = outcome {
                if row_count != expected_count {
                    self.record_violation(format!(
                        "{step:?} affected {row_count} rows; expected {expected_count}"
                    ));
                }
                return Some((reply_time, version));
            }
            sleep(RETRY_DELAY).await;
        }
    }

    async fn send_write(&self, write: Write, request_id: String) -> Result<Acknowledgment> {
        let (client, table) = (&self.client, self.workload.dataset.options.table.clone());
        match write {
            Write::Upsert(rows) => {
                upsert_rows(client, &self.workload.dataset, rows.into_iter(), request_id, ()).await
            }
            Write::TakeDown(ids) => {
                let (reason, request_id) = (request_id.clone(), Some(request_id));
                let (base_version, table_id) = (None, None);
                client
                    .call_action(&TakeDown {
                        table,
                        ids: ids.into(),
                        reason,
                        request_id,
                        base_version,
                        table_id,
                    })
                    .await
            }
            Write::Delete(selector) => {
                let (ids, filter) = selector.into_fields();
                client
                    .call_action(&Delete {
                        table,
                        ids,
                        filter,
                        request_id: Some(request_id),
                        base_version: None,
                        table_id: None,
                        dry_run: false,
                    })
                    .await
            }
            Write::Revoke(selector) => {
                let ((ids, filter), request_id) = (selector.into_fields(), Some(request_id));
                let values = [("rights_status".to_owned(), "revoked".into())].into_iter().collect();
                client
                    .call_action(&Update {
                        table,
                        ids,
                        filter,
                        values,
                        request_id,
                        base_version: None,
                        table_id: None,
                        dry_run: false,
                    })
                    .await
            }
        }
    }
}
