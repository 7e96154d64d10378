//! Tracks the segments that their owners are still loading, so that requests go to other holders.
//!
//! The end of a load is learned from a preload call. Probing with requests would cost each of them
//! a second round. See journal/search-stalls.md.

use std::sync::Arc;
use std::time::Duration;

use foldhash::{HashMap, HashSet};
use parking_lot::RwLock;
use pinrank_core::{Error, FileId, NodeId, Result};
use pinrank_table::Snapshot;
use tokio::time::sleep;

use super::health::NodeHealth;
use crate::search::placement::Member;
use crate::search::protocol::{EncodedSchema, PreloadRequest};

const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a node that has not finished is pinged, so that a commit stops waiting for a dead one.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);
/// After a preload fails, other holders are preferred for this long.
const FAILURE_BACKOFF: Duration = Duration::from_millis(250);

pub(super) struct LoadTracker {
    health: Arc<NodeHealth>,
    /// No set is empty.
    segments_by_node: RwLock<HashMap<NodeId, HashSet<FileId>>>,
}

impl LoadTracker {
    pub fn new(health: Arc<NodeHealth>) -> Self {
        Self { health, segments_by_node: RwLock::default() }
    }

    pub fn has_loads(&self, node: &Member) -> bool {
        self.segments_by_node.read().contains_key(&node.id)
    }

    pub fn is_loading(&self, node: &Member, segment: FileId) -> bool {
        self.segments_by_node.read().get(&node.id).is_some_and(|ids| ids.contains(&segment))
    }

    /// Counts those of `segment_ids` that belong to `snapshot` as loading until `node` has them.
    pub fn track_loads(
        self: &Arc<Self>,
        node: &Arc<Member>,
        snapshot: &Snapshot,
        segment_ids: &[FileId],
    ) {
        let mark_loading =
            |id| self.segments_by_node.write().entry(node.id).or_default().insert(id);
        let segments: Vec<_> = (segment_ids.iter())
            .filter_map(|&id| Some(snapshot.find_segment(id)?.segment))
            .filter(|segment| mark_loading(segment.file.id))
            .collect();
        if segments.is_empty() {
            return;
        }
        let (tracker, node, schema) = (self.clone(), node.clone(), snapshot.schema.clone());
        tokio::spawn(async move {
            let ids: HashSet<_> = segments.iter().map(|segment| segment.file.id).collect();
            let preload = async {
                let request = PreloadRequest { schema: EncodedSchema::encode(&schema)?, segments };
                tracker.preload_on_node(&node, &request).await
            };
            if preload.await.is_err() {
                sleep(FAILURE_BACKOFF).await;
            }
            let mut segments_by_node = tracker.segments_by_node.write();
            segments_by_node.entry(node.id).or_default().retain(|id| !ids.contains(id));
            segments_by_node.retain(|_, loading_ids| !loading_ids.is_empty());
        });
    }

    /// Returns when `node` has loaded the segments of `request`, or fails when it becomes suspect.
    pub async fn preload_on_node(
        &self,
        node: &Arc<Member>,
        request: &impl pinrank_rpc::Request<Response = ()>,
    ) -> Result<()> {
        let health = &self.health;
        let suspicion = async {
            while !health.is_suspect(node) {
                sleep(PROBE_INTERVAL).await;
                health.probe_if_silent(node, PROBE_INTERVAL);
            }
        };
        tokio::select! {
            biased;
            () = suspicion => Err(Error::unavailable(format!("{} does not answer", node.address))),
            result = health.rpc_client.call(&node.address, request, PRELOAD_TIMEOUT) => result,
        }
    }
}
