//! Catches up after a start or an absence. The controller keeps searches away from the node until
//! then, as long as another replica can serve them. See journal/search-placement.md.

use std::sync::Arc;
use std::time::Duration;

use pinrank_core::{Error, Result};
use pinrank_table::HeadSnapshots;
use tokio::sync::watch;
use tokio::time::{sleep, timeout};

use super::SearchService;
use super::ownership::OwnershipTracker;
use crate::placement::{Assignment, GetNodeReport, NodeReport};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A table that is unreadable or has been dropped never reaches its listed version.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);

pub(crate) struct Recovery {
    service: Arc<SearchService>,
    tracker: Arc<OwnershipTracker>,
    is_running: watch::Sender<bool>,
}

impl Recovery {
    pub fn new(service: Arc<SearchService>, tracker: Arc<OwnershipTracker>) -> Arc<Self> {
        Arc::new(Self { service, tracker, is_running: watch::Sender::new(true) })
    }

    /// Catches up now, sets `is_ready`, and catches up again after each absence. Never returns.
    pub async fn run(self: Arc<Self>, is_ready: watch::Sender<bool>) {
        loop {
            while let Err(error) = self.catch_up().await {
                tracing::debug!(%error, "cannot catch up with the tables");
                sleep(RETRY_DELAY).await;
            }
            is_ready.send_replace(true);
            self.is_running.send_replace(false);
            self.is_running.subscribe().wait_for(|is_running| *is_running).await.ok();
        }
    }

    pub fn create_report(&self, request: GetNodeReport) -> Result<NodeReport> {
        let (GetNodeReport { node_id, was_missing }, local_id) = (request, self.tracker.local_id);
        if node_id != local_id {
            return Err(Error::not_found(format!("node {local_id} has replaced node {node_id}")));
        }
        if was_missing {
            self.is_running.send_replace(true);
        }
        let is_running = *self.is_running.borrow();
        Ok(self.tracker.create_report(is_running))
    }

    /// It prepares one version of each table, so it ends however many commits follow.
    async fn catch_up(&self) -> Result<()> {
        let (mut assignments, local_id) =
            (self.tracker.assignment.subscribe(), self.tracker.local_id);
        // A node with a new ID may get the shards of its predecessor together with its group.
        let is_placed = |assignment: &Arc<Assignment>| {
            assignment.has_member(local_id) || assignment.layout.0.drained_nodes.contains(&local_id)
        };
        assignments.wait_for(|current| current.as_ref().is_some_and(is_placed)).await.ok();
        let (latest, mut heads) =
            (self.service.tables.list_heads().await?, self.tracker.heads.clone());
        let has_latest = |heads: &HeadSnapshots| {
            (latest.iter()).all(|(_, id)| {
                heads.get(&id.table_id).is_some_and(|head| head.id.version >= id.version)
            })
        };
        timeout(HEAD_TIMEOUT, heads.wait_for(has_latest)).await.ok();
        self.tracker.prepare_routed_segments().await;
        if self.service.segments.loader.find_peers().is_some() {
            self.load_all_patches().await?;
        }
        self.service.update_all_codes(&heads).await;
        Ok(())
    }

    /// Without the store, they cannot wait for a request: the peer that has them may restart next.
    async fn load_all_patches(&self) -> Result<()> {
        let heads = Vec::from_iter(self.tracker.heads.borrow().values().cloned());
        for head in heads {
            for entry in head.segments.iter() {
                if let Some(segment) = self.service.segments.find_segment(entry.segment.file.id) {
                    let (segments, patch_lists) = ([segment], [entry.patches.clone()]);
                    self.service.patch_loader.load_patches(&head, &segments, &patch_lists).await?;
                }
            }
        }
        Ok(())
    }
}
