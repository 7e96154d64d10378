//! Catches up after a start or an absence. The controller keeps searches away from the node until
//! then, as long as another replica can serve them. See journal/search-placement.md.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pinrank_core::{Error, Result};
use pinrank_storage::StoreAccess;
use pinrank_table::HeadSnapshots;
use tokio::sync::watch;
use tokio::time::{Instant, sleep, timeout};

use super::SearchService;
use super::ownership::OwnershipTracker;
use crate::placement::{Assignment, GetNodeReport, NodeReport};

const RETRY_DELAY: Duration = Duration::from_millis(200);
/// A table that is unreadable or has been dropped never reaches its listed version.
const HEAD_TIMEOUT: Duration = Duration::from_secs(10);
const STORE_RETRY_DELAY: Duration = Duration::from_secs(2);
const STORE_PROBE_TIMEOUT: Duration = Duration::from_millis(1500);
/// A commit waits for only one replica, so under steady writes the others always lack a segment briefly.
const MISSING_SEGMENT_TIMEOUT: Duration = Duration::from_millis(500);
const MISSING_SEGMENT_POLL_INTERVAL: Duration = Duration::from_millis(20);

pub(crate) struct Recovery {
    service: Arc<SearchService>,
    tracker: Arc<OwnershipTracker>,
    is_running: watch::Sender<bool>,
}

impl Recovery {
    pub fn new(service: Arc<SearchService>, tracker: Arc<OwnershipTracker>) -> Arc<Self> {
        Arc::new(Self { service, tracker, is_running: watch::Sender::new(true) })
    }

    /// Catches up now, sets `is_ready`, and catches up again after each absence or drain. Never returns.
    pub async fn run(self: Arc<Self>, is_ready: watch::Sender<bool>) {
        let mut assignments = self.tracker.assignment.subscribe();
        let local_id = self.tracker.local_id;
        let is_member = |current: &Option<Arc<Assignment>>| {
            current.as_ref().is_some_and(|assignment| assignment.has_member(local_id))
        };
        // A node with a new ID may get the shards of its predecessor together with its group.
        let is_placed = |current: &Option<Arc<Assignment>>| {
            is_member(current)
                || current.iter().any(|item| item.layout.0.drained_nodes.contains(&local_id))
        };
        loop {
            let was_member =
                assignments.wait_for(is_placed).await.is_ok_and(|item| is_member(&item));
            while let Err(error) = self.catch_up().await {
                tracing::debug!(%error, "cannot catch up with the tables");
                sleep(RETRY_DELAY).await;
            }
            is_ready.send_replace(true);
            self.is_running.send_replace(false);
            // A node that joins a new group owns its shards at once, without moves.
            let rejoin_without_segments = async {
                assignments.wait_for(|current| !(was_member && is_member(current))).await.ok();
                while assignments.wait_for(is_member).await.is_ok()
                    && !self.tracker.lacks_routed_segment()
                {
                    assignments.wait_for(|current| !is_member(current)).await.ok();
                }
            };
            let mut is_running = self.is_running.subscribe();
            tokio::select! {
                () = is_running.wait_for(|is_running| *is_running).map(drop) => {}
                () = rejoin_without_segments => {
                    is_ready.send_replace(false);
                    self.is_running.send_replace(true);
                }
            }
        }
    }

    pub async fn create_report(self: Arc<Self>, request: GetNodeReport) -> Result<NodeReport> {
        let GetNodeReport { node_id, was_missing, mut segment_ids } = request;
        let local_id = self.tracker.local_id;
        if node_id != local_id {
            return Err(Error::not_found(format!("node {local_id} has replaced node {node_id}")));
        }
        if was_missing {
            self.is_running.send_replace(true);
        }
        let deadline = Instant::now() + MISSING_SEGMENT_TIMEOUT;
        loop {
            let segments = &self.service.segments;
            segment_ids.retain(|&id| segments.find_segment(id).is_none() && !segments.is_lost(id));
            let is_running = *self.is_running.borrow();
            if segment_ids.is_empty() || is_running || Instant::now() >= deadline {
                let missing_segment_count = Some(segment_ids.len());
                return Ok(NodeReport {
                    missing_segment_count,
                    ..self.tracker.create_report(is_running)
                });
            }
            sleep(MISSING_SEGMENT_POLL_INTERVAL).await;
        }
    }

    /// Fails if an outage of the store has left a table or a segment missing. Any other cause, such as
    /// a lost file or a lack of memory, may never end, and must not keep the other tables unserved.
    async fn catch_up(&self) -> Result<()> {
        let is_store_down = async || {
            let access = self.service.tables.storage().probe_store_access(STORE_PROBE_TIMEOUT);
            access.await == StoreAccess::None
        };
        let (is_complete, was_store_down) = tokio::join!(self.prepare_tables(), is_store_down());
        if !is_complete? && (was_store_down || is_store_down().await) {
            sleep(STORE_RETRY_DELAY).await;
            return Err(Error::unavailable("the store is down, and no other replica has the rows"));
        }
        Ok(())
    }

    /// Prepares one version of each table, so it ends however many commits follow. Returns whether
    /// every table and every routed segment of that version is loaded, as far as the memory allows.
    async fn prepare_tables(&self) -> Result<bool> {
        let (latest, mut heads) =
            (self.service.tables.list_heads().await?, self.tracker.heads.clone());
        let has_latest = |heads: &HeadSnapshots| {
            (latest.iter()).all(|(_, id)| {
                heads.get(&id.table_id).is_some_and(|head| head.id.version >= id.version)
            })
        };
        let has_heads = timeout(HEAD_TIMEOUT, heads.wait_for(has_latest)).await.is_ok();
        let has_segments = self.tracker.prepare_routed_segments().await;
        if self.service.segments.loader.find_peers().is_some() {
            self.load_all_patches().await?;
        }
        self.service.update_all_codes(&heads).await;
        Ok(has_heads && has_segments)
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
