//! Applies the write schedule: ingest commits and takedowns.

use std::sync::Arc;
use std::time::Duration;

use pinrank_client::Result;
use pinrank_client::api::{Acknowledgment, Delete, Update};
use tokio::time::sleep;

use super::LoadDriver;
use crate::clock::{Timestamp, get_time, sleep_until};
use crate::load::upsert_rows;
use crate::record::{RequestKind, WriteRecord};
use crate::workload::{Step, Write, Writer};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// How long after the end of the run a writer still waits for its last acknowledgment.
const DRAIN_TIMEOUT: Duration = Duration::from_secs(30);

impl LoadDriver {
    /// Sends one step each `interval`, but never before the previous one is acknowledged.
    pub(super) async fn run_writer(
        self: Arc<Self>,
        writer: Writer,
        start_time: Timestamp,
        interval: Duration,
    ) {
        let first_index = self.output.lock().initial_progress[writer as usize];
        let mut scheduled_time = start_time;
        for step in self.workload.schedule.list_steps(writer, first_index) {
            if self.stop.run_until_cancelled(sleep_until(scheduled_time)).await.is_none() {
                return;
            }
            let acknowledgment = self.commit_step(step).await;
            self.output.lock().writes.push(WriteRecord { step, acknowledgment });
            scheduled_time += interval;
        }
        eprintln!(
            "warning: the takedowns of a table with --rows {} are exhausted",
            self.workload.dataset.options.row_count
        );
    }

    /// Repeats `step` until it is acknowledged, and returns the time and the version.
    async fn commit_step(&self, step: Step) -> Option<(Timestamp, u64)> {
        let kind =
            if step.writer == Writer::Ingest { RequestKind::Ingest } else { RequestKind::Takedown };
        let mut drain_timeout = std::pin::pin!(async {
            self.stop.cancelled().await;
            sleep(DRAIN_TIMEOUT).await;
        });
        loop {
            let ((write, expected_count), send_time) =
                (self.workload.schedule.get_write(step), get_time());
            let outcome = tokio::select! {
                outcome = self.send_write(write, format!("bench-{kind}-{}", step.index)) => outcome,
                () = &mut drain_timeout => {
                    let error = pinrank_client::Error::commit_unknown("no acknowledgment by the end of the run");
                    self.lock_series(kind).record_request(send_time, get_time(), Some(&error));
                    return None;
                }
            };
            let reply_time = get_time();
            self.lock_series(kind).record_request(send_time, reply_time, outcome.as_ref().err());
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
                upsert_rows(client, &self.workload.dataset, rows.into_iter(), request_id).await
            }
            Write::Delete(selector) => {
                let (ids, filter) = selector.into_fields();
                client
                    .call_action(&Delete {
                        table,
                        ids,
                        filter,
                        request_id: Some(request_id),
                        dry_run: false,
                    })
                    .await
            }
            Write::Revoke(selector) => {
                let ((ids, filter), request_id) = (selector.into_fields(), Some(request_id));
                let values = [("rights_status".to_owned(), "revoked".into())].into_iter().collect();
                client
                    .call_action(&Update { table, ids, filter, values, request_id, dry_run: false })
                    .await
            }
        }
    }
}
