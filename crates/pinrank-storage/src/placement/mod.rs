//! Placement groups: the map, its copy on each node, and the policies that change and use it.

mod change;
mod drain;
mod growth;
mod locate;
mod map;
mod moves;
mod spread;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::time::Duration;

pub(crate) use change::{propose_map, update_map};
pub(crate) use drain::{cancel_drain, set_worker_state, start_drain};
pub(crate) use growth::{
    WritableGroups, add_missing_groups, add_writable_groups, compute_group_limit,
};
pub(crate) use locate::{
    choose_store_group, list_zone_workers, locate_group, locate_holders, locate_nearest,
};
pub(crate) use map::{Epoch, Group, PlacementMap, WorkerState};
pub(crate) use moves::{MoveInputs, plan_moves};
use pinrank_catalog::{
    Catalog, Compare, Mirror, Operation, Revision, Transaction, TransactionResult,
};
use pinrank_core::{Error, Result};
pub(crate) use spread::{WorkerSet, count_shared_pairs, count_zone_peers};
use tokio::sync::watch;

const PLACEMENT_KEY: &str = "storage/placement";

/// How long a node waits for its watch before it reads a map that a peer has already seen.
const WATCH_TIMEOUT: Duration = Duration::from_millis(100);

/// This node's copy of the placement map. It only moves forward.
#[derive(Clone)]
pub(crate) struct Placement {
    catalog: Catalog,
    current_map: watch::Sender<Arc<PlacementMap>>,
}

impl Placement {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, current_map: watch::Sender::default() }
    }

    /// Loads the map, and returns the task that keeps it current.
    pub async fn start_watch(&self) -> Result<impl Future<Output = ()> + use<>> {
        let mirror = Mirror::<PlacementMap>::start(self.catalog.clone(), PLACEMENT_KEY).await?;
        let mut updates = mirror.subscribe();
        let placement = self.clone();
        let copy_mirror = move || {
            if let Some(entry) = mirror.get_state().entries.values().next() {
                placement.publish_map(entry.value.clone(), entry.mod_revision);
            }
        };
        copy_mirror();
        Ok(async move {
            while updates.changed().await.is_ok() {
                copy_mirror();
            }
        })
    }

    pub fn get_map(&self) -> Arc<PlacementMap> {
        self.current_map.borrow().clone()
    }

    /// Returns the latest map. The catalog sends the value only if it has changed.
    pub async fn refresh_map(&self) -> Result<Arc<PlacementMap>> {
        self.transact_if_current(self.get_map().revision, Vec::new()).await?;
        Ok(self.get_map())
    }

    /// Returns once the local map is newer than `map`.
    pub async fn wait_for_change(&self, map: &PlacementMap) {
        drop(
            self.current_map
                .subscribe()
                .wait_for(|current_map| current_map.epoch > map.epoch)
                .await,
        );
    }

    /// Returns once the local map has reached `epoch`, which a peer has read from the catalog.
    pub async fn wait_for_epoch(&self, epoch: Epoch) -> Result<()> {
        let mut maps = self.current_map.subscribe();
        let has_arrived =
            tokio::time::timeout(WATCH_TIMEOUT, maps.wait_for(|map| map.epoch >= epoch))
                .await
                .is_ok();
        if has_arrived || self.refresh_map().await?.epoch >= epoch {
            return Ok(());
        }
        Err(Error::unavailable(format!("the catalog has no placement epoch {epoch}")))
    }

    /// Runs `operations` if the stored map is at `revision`, and loads the stored map otherwise.
    async fn transact_if_current(
        &self,
        revision: Revision,
        operations: Vec<Operation>,
    ) -> Result<TransactionResult> {
        let transaction = Transaction::new([compare_revision(revision)], operations)
            .with_failure([Operation::get(PLACEMENT_KEY)]);
        let result = self.catalog.transact_idempotent(transaction).await?;
        if let Some(entry) = result.get_entry(0) {
            self.publish_map(entry.decode()?, entry.mod_revision);
        }
        if !result.succeeded && self.get_map().revision == revision {
            return Err(Error::unavailable(format!(
                "the catalog's placement map is older than revision {revision}, which this node has seen"
            )));
        }
        Ok(result)
    }

    fn publish_map(&self, mut map: PlacementMap, revision: Revision) {
        map.revision = revision;
        self.current_map.send_if_modified(|current_map| {
            let is_newer = revision > current_map.revision;
            if is_newer {
                *current_map = Arc::new(map);
            }
            is_newer
        });
    }
}

/// Requires that the placement map, and so every group's epoch, is unchanged since `revision`.
pub(crate) fn compare_revision(revision: Revision) -> Compare {
    Compare::mod_revision(PLACEMENT_KEY, revision)
}
