//! Extends the archive. The state of this is in the catalog, so any node can take the next step.

use std::time::{Duration, SystemTime};

use futures::FutureExt;
use pinrank_catalog::{
    Catalog, Compare, Event, FormatLevel, KeyRange, KeyValue, Operation, RangeQuery, Revision,
    Transaction, encode_record,
};
use pinrank_core::{ErrorCode, Result};
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep, sleep_until, timeout_at};

use super::changes::{ChangeWatch, select_all_keys};
use super::is_durable_key;
use super::object::{ArchiveObject, ArchivedKey, ObjectName, list_objects};
use crate::context::Context;
use crate::store::Store;
use crate::{Storage, controller, health};

const STATE_KEY: &str = "cluster/archive";
/// An object follows each write, but at most this often, which bounds the cost of the requests.
const MIN_INTERVAL: Duration = Duration::from_millis(100);
/// Without writes, objects only show that the cluster runs.
const IDLE_INTERVAL: Duration = Duration::from_secs(2);
/// The promised 10 s, and the intervals of the two stored times that are compared.
const MAX_LAG: Duration = Duration::from_secs(14);
/// What reading one more object costs a recovery.
const OBJECT_OVERHEAD_BYTES: u64 = 4 << 10;
/// A snapshot follows once the deltas cost more than this and than the last snapshot. So all
/// snapshots together cost no more than the changes.
const MIN_DELTA_BYTES: u64 = 2 << 20;

#[derive(Clone, Copy, Default, Serialize, Deserialize)]
struct ArchiveState {
    epoch: u64,
    /// The history of the catalog when the epoch began.
    history_id: Option<u64>,
    /// The epoch has all changes up to this revision. It is 0 before the first snapshot.
    revision: Revision,
    snapshot_revision: Revision,
    snapshot_bytes: u64,
    delta_bytes: u64,
    /// The stored cluster time before the last object of any epoch was read, or the first epoch began.
    #[serde(default)]
    cluster_time_ms: u64,
}

/// What a step must achieve.
#[derive(Clone, Copy, PartialEq)]
enum Goal {
    /// Starts an epoch. The catalog may be a restored copy that no node has recognized.
    NewEpoch,
    Revision(Revision),
    /// A snapshot from this revision on, and no older object.
    Snapshot(Revision),
}

/// Archives the catalog continuously whenever this node is elected. Never returns.
pub(crate) async fn run_when_elected(context: &Context) {
    if context.store.is_none() || !context.is_coordinator {
        return std::future::pending().await;
    }
    let archive_until_failure = || async {
        let (mut goal, mut watch) = (Goal::NewEpoch, None);
        loop {
            let start_time = Instant::now();
            reach_goal(context, goal, &mut watch).await?;
            sleep_until(start_time + MIN_INTERVAL).await;
            match &mut watch {
                Some(watch) => {
                    drop(timeout_at(start_time + IDLE_INTERVAL, watch.wait_for_write()).await)
                }
                None => sleep_until(start_time + IDLE_INTERVAL).await,
            }
            goal = Goal::Revision(context.catalog.get_revision().await?);
        }
    };
    loop {
        // After a failure the node resigns, because another may be able to reach the store.
        let outcome: Result<()> =
            context.catalog.run_as_leader("archive", archive_until_failure).await;
        if let Err(error) = outcome {
            tracing::warn!(%error, "cannot archive the catalog, so a recovery would lack the last writes");
        }
        sleep(IDLE_INTERVAL).await;
    }
}

/// Returns once the archive has the catalog's `revision`, or if the store is full, which only
/// deletions can end.
pub(crate) async fn archive_revision(context: &Context, revision: Revision) -> Result<()> {
    match reach_goal(context, Goal::Revision(revision), &mut None).await {
        Err(error) if error.code == ErrorCode::Overloaded => {
            tracing::warn!(%error, "deleting files that the archive of the catalog may name");
            Ok(())
        }
        outcome => outcome,
    }
}

/// Returns once the archive has no value that was overwritten or deleted up to `revision`.
pub(crate) async fn replace_archive(context: &Context, revision: Revision) -> Result<()> {
    reach_goal(context, Goal::Snapshot(revision), &mut None).await
}

impl Storage {
    /// Describes what a recovery would lose, if the archive is further behind than promised.
    pub async fn describe_archive_lag(&self) -> Result<Option<String>> {
        let catalog = &self.context.catalog;
        // In this order, a delay between the reads only shortens the lag.
        let time_ms = catalog.read_stored_time_ms().await?;
        let Some(entry) = catalog.get(STATE_KEY).await? else { return Ok(None) };
        let archived_ms = entry.decode_record::<ArchiveState>()?.cluster_time_ms;
        let lag = Duration::from_millis(time_ms.saturating_sub(archived_ms));
        Ok((lag > MAX_LAG).then(|| {
            format!(
                "the archive in store {} lacks the catalog's changes of the last {} s",
                self.context.config.store,
                lag.as_secs()
            )
        }))
    }
}

/// It uses and leaves a `watch` that starts at the archive's revision, because etcd takes up to 100 ms
/// to open one in the past.
async fn reach_goal(context: &Context, goal: Goal, watch: &mut Option<ChangeWatch>) -> Result<()> {
    let Some(store) = &context.store else { return Ok(()) };
    // Nodes of release 0.2.0 delete files without regard to an archive.
    if context.catalog.read_format_level().await? < FormatLevel::RELEASE_0_3 {
        return Ok(());
    }
    health::verify_shared_store(context).boxed().await?;
    let outcome = take_steps(&context.catalog, store, goal, watch).boxed().await;
    outcome.map_err(|error| error.with_context("the archive of the catalog"))
}

async fn take_steps(
    catalog: &Catalog,
    store: &Store,
    mut goal: Goal,
    watch: &mut Option<ChangeWatch>,
) -> Result<()> {
    loop {
        let time = SystemTime::now();
        let (listing, history_id, cluster_time_ms) = tokio::try_join!(
            catalog.read_range(RangeQuery::new(KeyRange::key(STATE_KEY))),
            controller::read_history_id(catalog),
            catalog.read_stored_time_ms()
        )?;
        let entry = listing.entries.first();
        let initial_state = ArchiveState { cluster_time_ms, ..Default::default() };
        let mut state = entry.map(KeyValue::decode_record).transpose()?.unwrap_or(initial_state);
        let store_state = async |state: ArchiveState| {
            let compare =
                Compare::mod_revision(STATE_KEY, entry.map_or(0, |entry| entry.mod_revision));
            let transaction =
                Transaction::new([compare], [Operation::put(STATE_KEY, encode_record(&state))]);
            catalog.transact_idempotent(transaction).await.map(|result| result.succeeded)
        };
        if goal == Goal::NewEpoch || entry.is_none() || state.history_id != history_id {
            // The catalog names an epoch before any object does, so the highest one is the current.
            let stored_epoch = list_objects(store).await?.last().map_or(0, |name| name.epoch);
            let epoch = state.epoch.max(stored_epoch) + 1;
            let is_stored = store_state(ArchiveState {
                epoch,
                history_id,
                cluster_time_ms: state.cluster_time_ms,
                ..Default::default()
            })
            .await?;
            if is_stored && goal == Goal::NewEpoch {
                goal = Goal::Revision(listing.revision);
            }
            continue;
        }
        watch.take_if(|watch| watch.start != state.revision);
        // It makes no request until it is read.
        let watch = watch.get_or_insert_with(|| ChangeWatch::new(catalog, state.revision));
        let mut needs_snapshot =
            state.revision == 0 || state.delta_bytes > state.snapshot_bytes.max(MIN_DELTA_BYTES);
        match goal {
            Goal::Revision(revision) if state.revision >= revision => return Ok(()),
            Goal::Snapshot(revision) if state.snapshot_revision >= revision => {
                return delete_replaced_objects(store, state).await;
            }
            Goal::Snapshot(_) => needs_snapshot = true,
            _ => {}
        }
        let delta = match needs_snapshot {
            true => None,
            false => watch.take_delta(listing.revision).await,
        };
        let (start, (end, keys)) = match delta {
            Some(delta) => (state.revision, delta),
            None => (0, read_snapshot(catalog).await?),
        };
        let name = ObjectName { epoch: state.epoch, start, end };
        let unix_time_ms =
            time.duration_since(SystemTime::UNIX_EPOCH).unwrap_or_default().as_millis() as u64;
        let byte_count = ArchiveObject { unix_time_ms, keys }.write(store, name).await?;
        (state.revision, state.cluster_time_ms) = (end, cluster_time_ms);
        if name.is_snapshot() {
            (state.snapshot_revision, state.snapshot_bytes, state.delta_bytes) =
                (end, byte_count, 0);
        } else {
            state.delta_bytes += byte_count + OBJECT_OVERHEAD_BYTES;
        }
        if store_state(state).await?
            && name.is_snapshot()
            && let Err(error) = delete_replaced_objects(store, state).await
        {
            tracing::warn!(%error, "the next snapshot of the catalog will delete the replaced objects");
        }
    }
}

async fn read_snapshot(catalog: &Catalog) -> Result<(Revision, Vec<ArchivedKey>)> {
    let listing = catalog.read_range(RangeQuery::new(select_all_keys())).await?;
    let entries = listing.entries.into_iter().filter(|entry| is_durable_key(&entry.key));
    Ok((listing.revision, entries.map(|entry| Event::Put(entry).into()).collect()))
}

/// Deletes the objects that the snapshot of `state` makes unnecessary.
async fn delete_replaced_objects(store: &Store, state: ArchiveState) -> Result<()> {
    let snapshot = ObjectName { epoch: state.epoch, start: 0, end: state.snapshot_revision };
    let is_replaced = move |name: &str| {
        ObjectName::parse(name).is_some_and(|name| {
            name != snapshot && (name.epoch, name.end) <= (snapshot.epoch, snapshot.end)
        })
    };
    store.delete_archive_objects(is_replaced).await
}
