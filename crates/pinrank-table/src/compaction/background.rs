//! Keeps a table's automatic compaction jobs running. See journal/load-compaction.md.
//!
//! Planning continues while jobs run, so no job waits for the slowest of an earlier plan.

use std::collections::{BTreeSet, HashMap, HashSet, VecDeque};
use std::time::Duration;

use pinrank_core::{FileId, Result};
use pinrank_rpc::trace::{RequestId, RequestTrace};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::sleep;

use super::Policy;
use crate::TableWriter;
use crate::commit::{COMPACTION_OPERATION, Mutation, log_failure};

/// How long a failed job keeps its slot and its segments.
const RETRY_DELAY: Duration = Duration::from_secs(2);

impl TableWriter {
    /// Runs the jobs of `policy` until the sender of `changes` is dropped.
    pub(crate) async fn repeat_compaction(
        &self,
        name: &str,
        policy: Policy,
        mut changes: watch::Receiver<u64>,
    ) {
        let (mut waiting, mut running) = (VecDeque::new(), HashMap::new());
        let mut tasks = JoinSet::new();
        loop {
            tokio::select! {
                outcome = changes.changed() => {
                    let Ok(()) = outcome else { return };
                    let claimed = waiting.iter().chain(running.values()).flatten().copied();
                    let plan = self.plan_further_jobs(name, policy, claimed.collect()).await;
                    match log_failure("compaction", Some(name), plan) {
                        Some(jobs) => waiting.extend(jobs),
                        None => {
                            sleep(RETRY_DELAY).await;
                            changes.mark_changed();
                        }
                    }
                }
                Some(outcome) = tasks.join_next_with_id() => {
                    let (task_id, has_committed) = outcome.unwrap_or_else(|error| (error.id(), false));
                    running.remove(&task_id);
                    // A commit changes the head, which causes the next plan.
                    if !has_committed {
                        changes.mark_changed();
                    }
                }
            }
            while tasks.len() < self.count_concurrent_jobs()
                && let Some(segments) = waiting.pop_front()
            {
                let job = self.clone().run_background_job(name.to_owned(), segments.clone());
                running.insert(tasks.spawn(job).id(), segments);
            }
        }
    }

    /// Plans the segments that no job has claimed. A shard that running writes will fill waits for
    /// them, because a merge with other shards would leave their segments without a partner.
    async fn plan_further_jobs(
        &self,
        name: &str,
        policy: Policy,
        claimed_ids: HashSet<FileId>,
    ) -> Result<Vec<BTreeSet<FileId>>> {
        let head = self.context.tables.get_head(name).await?;
        let filling_shards = match policy {
            Policy::LargeSegments => self.list_filling_shards(&head),
            _ => BTreeSet::new(),
        };
        let mut segments = head.segments.to_vec();
        segments.retain(|entry| {
            !claimed_ids.contains(&entry.segment.file.id)
                && !filling_shards.contains(&entry.segment.shard)
        });
        Ok(policy.plan_jobs(&head.schema, &segments, |_| false))
    }

    /// Returns whether the job has committed.
    async fn run_background_job(self, name: String, segments: BTreeSet<FileId>) -> bool {
        let mutation =
            Mutation::Compact { segments: Some(segments), packs: BTreeSet::new(), is_purge: false };
        let commit = Box::pin(self.commit_mutation(name.as_str().into(), mutation));
        let trace = RequestTrace::new(RequestId::generate());
        let outcome = trace.run_request(COMPACTION_OPERATION, commit).await;
        let has_committed = log_failure("compaction", Some(&name), outcome).is_some();
        if !has_committed {
            sleep(RETRY_DELAY).await;
        }
        has_committed
    }
}
