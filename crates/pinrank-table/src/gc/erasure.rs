//! Carries out erasures: a purge, the expiry of all earlier versions, and the deletion of their
//! files. Each step is recorded by CAS, so any coordinator can resume it. See journal/erasure.md.

use std::collections::{BTreeSet, HashMap, HashSet};
use std::time::Duration;

use pinrank_catalog::Revision;
use pinrank_core::{Error, ErrorCode, Result, TableId};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::erasure_record::{Erasure, Stage};
use super::list_protections;
use crate::compaction::PurgeKind;
use crate::{TableSelector, TableWriter, Tables};

const POLL_INTERVAL: Duration = Duration::from_secs(1);
/// The pause after an attempt that left every erasure of a table blocked.
const RETRY_INTERVAL: Duration = Duration::from_secs(2);
/// Lets watches and running reads pass a revision before its history is discarded.
const HISTORY_DELAY: Duration = Duration::from_secs(2);
/// A longer indexing of the history, or a longer collection, is reported as a blocker.
const BLOCKER_DELAY: Duration = Duration::from_secs(10);

/// The task that advances some erasures of one table.
struct ErasureTask {
    erasure_ids: HashSet<String>,
    handle: AbortOnDropHandle<()>,
}

impl TableWriter {
    /// Keeps one task running for each table that has unfinished erasures and that this node
    /// coordinates. Never returns. [`Self::run_maintenance`] includes it.
    pub async fn run_erasures(&self) {
        let mut tasks = HashMap::<TableId, ErasureTask>::new();
        loop {
            sleep(POLL_INTERVAL).await;
            tasks.retain(|&table_id, task| {
                !task.handle.is_finished() && self.is_table_coordinator(table_id)
            });
            if !self.may_coordinate_tables() {
                continue;
            }
            let listing = Erasure::list_unfinished(self.context.tables.catalog()).await;
            let listing =
                listing.inspect_err(|error| tracing::warn!(%error, "cannot list erasures"));
            let mut erasures_by_table = HashMap::<_, Vec<_>>::new();
            for erasure in listing.unwrap_or_default() {
                erasures_by_table.entry(erasure.status.table_id).or_default().push(erasure);
            }
            for (table_id, erasures) in erasures_by_table {
                if let Some(task) = tasks.get(&table_id) {
                    self.describe_waits(task, erasures).await;
                } else if self.is_table_coordinator(table_id) {
                    let erasure_ids =
                        erasures.iter().map(|erasure| erasure.status.erasure_id.clone()).collect();
                    let handle = tokio::spawn(self.clone().advance_erasures(erasures));
                    let handle = AbortOnDropHandle::new(handle);
                    tasks.insert(table_id, ErasureTask { erasure_ids, handle });
                }
            }
        }
    }

    /// Gives the `erasures` that wait for the end of `task` the blockers of its purge.
    async fn describe_waits(&self, task: &ErasureTask, mut erasures: Vec<Erasure>) {
        erasures.retain(|erasure| erasure.stage == Stage::Purging);
        let (running, waiting): (Vec<_>, Vec<_>) = (erasures.into_iter())
            .partition(|erasure| task.erasure_ids.contains(&erasure.status.erasure_id));
        let first = running.iter().min_by_key(|erasure| erasure.start_revision);
        let blockers = first.map_or(Vec::new(), describe_precedence);
        for mut erasure in waiting {
            // The next poll repeats a failed update.
            let _ = erasure
                .update(self.context.tables.catalog(), Stage::Purging, blockers.clone())
                .await;
        }
    }

    /// Advances the `erasures` of one table as far as possible. They share each step. A purge can
    /// take hours or wait for a lease, so those that are past it go first, and continue beside it.
    async fn advance_erasures(self, mut erasures: Vec<Erasure>) {
        let tables = &self.context.tables;
        tables.finish_erasures(&mut erasures).await;
        let mut purged =
            Vec::from_iter(erasures.extract_if(.., |erasure| erasure.stage == Stage::Purging));
        if !purged.is_empty() {
            let finish_earlier_erasures = async {
                loop {
                    sleep(RETRY_INTERVAL).await;
                    tables.finish_erasures(&mut erasures).await;
                }
            };
            let outcome = tokio::select! {
                outcome = self.purge_table(&mut purged) => outcome,
                outcome = finish_earlier_erasures => outcome,
            };
            tables.record_failure(outcome, &mut purged).await;
            tables.finish_erasures(&mut purged).await;
        }
        if erasures.iter().chain(&purged).all(|erasure| erasure.stage != Stage::Finished) {
            sleep(RETRY_INTERVAL).await;
        }
    }

    async fn purge_table(&self, erasures: &mut [Erasure]) -> Result<()> {
        let (tables, name) = (&self.context.tables, erasures[0].status.table.clone());
        // A write that began before the takedown can still commit the rows, as deleted ones.
        let revisions = erasures.iter().map(|erasure| erasure.start_revision).collect();
        let (ready_revision, blockers) = find_unblocked_revision(revisions, |revision| {
            tables.storage().list_upload_blockers(revision)
        })
        .await?;
        erasures.sort_by_key(|erasure| erasure.start_revision);
        let ready_count =
            erasures.partition_point(|erasure| Some(erasure.start_revision) <= ready_revision);
        for (index, erasure) in erasures.iter_mut().enumerate() {
            let blockers = if index < ready_count { Vec::new() } else { blockers.clone() };
            erasure.update(tables.catalog(), Stage::Purging, blockers).await?;
        }
        let (erasures @ [_, ..], later_erasures) = erasures.split_at_mut(ready_count) else {
            return Ok(());
        };
        let Some(start_version) = tables.read_erased_head(erasures).await? else { return Ok(()) };
        let table = TableSelector::with_id(&name, erasures[0].status.table_id);
        let ids = Erasure::read_ids(tables.catalog(), erasures).await?;
        let (blockers, mut blocker_updates) = watch::channel(Vec::new());
        let kind = PurgeKind::Erasure { version: erasures[0].status.version, blockers };
        let record_blockers = async {
            while blocker_updates.changed().await.is_ok() {
                let blockers = blocker_updates.borrow_and_update().clone();
                for erasure in erasures.iter_mut() {
                    // The update after the purge reports a failure that lasts.
                    let _ =
                        erasure.update(tables.catalog(), Stage::Purging, blockers.clone()).await;
                }
                // Their uploads may have ended, but they cannot start before this purge ends.
                let blockers = describe_precedence(&erasures[0]);
                for erasure in later_erasures.iter_mut().filter(|_| !blockers.is_empty()) {
                    let _ =
                        erasure.update(tables.catalog(), Stage::Purging, blockers.clone()).await;
                }
            }
        };
        tokio::join!(self.erase_rows(table, ids, kind), record_blockers).0?;
        let head = tables.get_head(&name).await?;
        if head.id.table_id != erasures[0].status.table_id {
            return Ok(());
        }
        // Each version since the last removal of a segment has only segments that the head has too.
        let clean_version = head.summary.last_removal_version;
        for erasure in erasures {
            let stage = Stage::Expiring { start_version, clean_version };
            erasure.update(tables.catalog(), stage, Vec::new()).await?;
        }
        Ok(())
    }
}

impl Tables {
    /// Takes the steps that follow the purge.
    async fn finish_erasures(&self, erasures: &mut Vec<Erasure>) {
        let is_expiring = |erasure: &mut Erasure| matches!(erasure.stage, Stage::Expiring { .. });
        let mut expiring = Vec::from_iter(erasures.extract_if(.., is_expiring));
        if !expiring.is_empty() {
            let outcome = self.expire_erased_versions(&mut expiring).await;
            self.record_failure(outcome, &mut expiring).await;
        }
        erasures.extend(expiring);
        let is_deleting = |erasure: &mut Erasure| matches!(erasure.stage, Stage::Deleting { .. });
        let mut deleting = Vec::from_iter(erasures.extract_if(.., is_deleting));
        let outcome = self.confirm_deletions(&mut deleting).await;
        self.record_failure(outcome, &mut deleting).await;
        erasures.extend(deleting);
    }

    /// Returns the newest version of the table of `erasures`. If the table is dropped, it advances
    /// them instead: all its files are garbage then.
    async fn read_erased_head(&self, erasures: &mut [Erasure]) -> Result<Option<u64>> {
        let table_id = erasures[0].status.table_id;
        match self.read_head(&erasures[0].status.table).await {
            Ok(head) if head.table_id == table_id => return Ok(Some(head.version)),
            Err(error) if error.code != ErrorCode::NotFound => return Err(error),
            _ => self.collect_dropped_table(table_id).await?,
        }
        let revision = self.catalog().get_revision().await?;
        for erasure in erasures {
            erasure.update(self.catalog(), Stage::Deleting { revision }, Vec::new()).await?;
        }
        Ok(None)
    }

    /// Expires the versions that may hold the rows, whatever the table's retention rule is.
    async fn expire_erased_versions(&self, erasures: &mut [Erasure]) -> Result<()> {
        let Some(head_version) = self.read_erased_head(erasures).await? else { return Ok(()) };
        let get_versions = |erasure: &Erasure| match erasure.stage {
            Stage::Expiring { start_version, clean_version } => (start_version, clean_version),
            stage => unreachable!("the stage is {stage:?}"),
        };
        let min_floor = erasures.iter().map(|erasure| get_versions(erasure).1).fold(0, u64::max);
        let log = self.open_log(erasures[0].status.table_id);
        // No version expires before it is indexed, which takes minutes after a bulk load.
        let blocker = format!("the history up to version {min_floor} is being indexed");
        let indexing = Box::pin(self.index_history(log.table_id(), min_floor));
        self.run_with_blockers(indexing, erasures, async { Ok(vec![blocker]) }).await?;
        let list_blockers = async {
            let blockers = list_protections(&log.read_view().await?, min_floor, min_floor);
            let blocker = format!("the versions before {min_floor} are being collected");
            Ok(if blockers.is_empty() { vec![blocker] } else { blockers })
        };
        let expiry = Box::pin(self.expire_versions(&log, head_version, min_floor));
        let (view, floor) = self.run_with_blockers(expiry, erasures, list_blockers).await?;
        // A version never regains protection. So if `view` shows none for the old versions, no
        // restore of them can follow it. A restore from its head has changed nothing, or will be in
        // the next view.
        let restores = self.list_restores(log.table_id(), view.head_version).await?;
        // A drop deletes the restores' keys.
        log.read_state().await?;
        for erasure in erasures {
            let (start_version, clean_version) = get_versions(erasure);
            let is_restored = restores.iter().any(|restore| {
                restore.from_version >= start_version && restore.to_version < clean_version
            });
            let is_collected = view.collector.base_version >= clean_version
                && view.checkpoints.range(..clean_version).next().is_none();
            let (stage, blockers) = match (is_restored, is_collected) {
                (true, _) => (Stage::Purging, Vec::new()),
                (false, true) => (Stage::Deleting { revision: view.revision }, Vec::new()),
                (false, false) => (erasure.stage, list_protections(&view, clean_version, floor)),
            };
            erasure.update(self.catalog(), stage, blockers).await?;
        }
        Ok(())
    }

    /// Runs `step`, and gives the `erasures` the result of `blockers` if it is slow.
    async fn run_with_blockers<T>(
        &self,
        mut step: impl Future<Output = Result<T>> + Unpin,
        erasures: &mut [Erasure],
        blockers: impl Future<Output = Result<Vec<String>>>,
    ) -> Result<T> {
        if let Ok(outcome) = timeout(BLOCKER_DELAY, &mut step).await {
            return outcome;
        }
        let record_blockers = async {
            let blockers = blockers.await?;
            for erasure in erasures {
                erasure.update(self.catalog(), erasure.stage, blockers.clone()).await?;
            }
            Ok::<_, Error>(())
        };
        let (outcome, recording) = tokio::join!(step, record_blockers);
        outcome.and_then(|value| recording.map(|()| value))
    }

    /// Finishes the erasures whose files are on no disk and in no cache, oldest first.
    async fn confirm_deletions(&self, erasures: &mut [Erasure]) -> Result<()> {
        let get_revision = |erasure: &Erasure| match erasure.stage {
            Stage::Deleting { revision } => Some(revision),
            _ => None,
        };
        let revisions = erasures.iter().filter_map(get_revision).collect();
        let Some(first) = erasures.first() else { return Ok(()) };
        let storage = &self.storage().for_table(first.status.table_id);
        let mut blockers = self.list_restore_blockers(first.status.table_id).await?;
        blockers.extend(self.list_dropped_table_blockers(first.status.table_id).await?);
        if !blockers.is_empty() {
            // The erasures must then also wait for the uploads that have begun by now.
            let revision = self.catalog().get_revision().await?;
            for erasure in erasures {
                let stage = Stage::Deleting { revision };
                erasure.update(self.catalog(), stage, blockers.clone()).await?;
            }
            return Ok(());
        }
        let list_blockers = |revision| async move {
            let blockers = storage.list_deletion_blockers(revision).await?;
            match blockers.is_empty() {
                true => self.storage().remove_query_data(revision).await,
                false => Ok(blockers),
            }
        };
        let (confirmed_revision, blockers) =
            find_unblocked_revision(revisions, list_blockers).await?;
        if let Some(revision) = confirmed_revision {
            // Deleted log records and checkpoints of format version 2 hold unencrypted values.
            sleep(HISTORY_DELAY).await;
            self.storage().discard_catalog_history(revision).await?;
        }
        for erasure in erasures {
            if get_revision(erasure) <= confirmed_revision {
                erasure.update(self.catalog(), Stage::Finished, Vec::new()).await?;
                let status = &erasure.status;
                tracing::info!(status.table, status.erasure_id, "an erasure has finished");
            } else {
                erasure.update(self.catalog(), erasure.stage, blockers.clone()).await?;
            }
        }
        Ok(())
    }

    /// Makes the error of a step the blocker of the `erasures` that it has left unfinished.
    async fn record_failure(&self, outcome: Result<()>, erasures: &mut [Erasure]) {
        let Err(error) = outcome else { return };
        tracing::warn!(%error, "a step of an erasure failed and will be retried");
        for erasure in erasures.iter_mut().filter(|erasure| erasure.stage != Stage::Finished) {
            let blockers = vec![format!("the last attempt failed: {error}")];
            // The next attempt reads the record again.
            let _ = erasure.update(self.catalog(), erasure.stage, blockers).await;
        }
    }
}

/// Returns the blockers of an erasure that waits for the purge of the given one.
fn describe_precedence(Erasure { status, .. }: &Erasure) -> Vec<String> {
    let describe = |blocker| format!("erasure {} goes first: {blocker}", status.erasure_id);
    status.blockers.iter().map(describe).collect()
}

/// Returns the last of `revisions` that has no blockers, and the blockers of the next one. So an
/// erasure never waits for an upload that only concerns later erasures.
async fn find_unblocked_revision<F: Future<Output = Result<Vec<String>>>>(
    revisions: BTreeSet<Revision>,
    list_blockers: impl Fn(Revision) -> F,
) -> Result<(Option<Revision>, Vec<String>)> {
    let mut unblocked_revision = None;
    for revision in revisions {
        let blockers = list_blockers(revision).await?;
        if !blockers.is_empty() {
            return Ok((unblocked_revision, blockers));
        }
        unblocked_revision = Some(revision);
    }
    Ok((unblocked_revision, Vec::new()))
}
