//! What a coordinator has recently learned about each search node.

use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_core::{FileId, NodeId};
use pinrank_rpc::RpcClient;
use tokio::time::Instant;

use crate::search::placement::Member;

/// A node that does not answer a ping in this time is suspect until it answers again.
const PING_TIMEOUT: Duration = Duration::from_millis(100);
/// After a node reports that it is loading a segment, other owners are preferred for this long.
const LOADING_BACKOFF: Duration = Duration::from_millis(250);
const CONTACT_RETENTION: Duration = Duration::from_secs(60);

/// Why a node may be slow to serve a segment, from best to worst.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    Loading,
    Suspect,
}

pub(super) struct NodeHealth {
    pub rpc_client: RpcClient,
    loading_segments: Cache<(NodeId, FileId), ()>,
    /// The time of the last reply from, or ping to, each node.
    contact_times: Cache<NodeId, Arc<Mutex<Option<Instant>>>>,
}

impl NodeHealth {
    pub fn new(rpc_client: RpcClient) -> Self {
        Self {
            rpc_client,
            loading_segments: Cache::builder().time_to_live(LOADING_BACKOFF).build(),
            contact_times: Cache::builder().time_to_idle(CONTACT_RETENTION).build(),
        }
    }

    pub fn is_suspect(&self, node: &Member) -> bool {
        self.rpc_client.is_suspect(&node.address)
    }

    pub fn get_availability(&self, node: &Member, segment: FileId) -> Availability {
        if self.is_suspect(node) {
            Availability::Suspect
        } else if self.loading_segments.contains_key(&(node.id, segment)) {
            Availability::Loading
        } else {
            Availability::Ready
        }
    }

    pub fn record_loading(&self, node: &Member, segment: FileId) {
        self.loading_segments.insert((node.id, segment), ());
    }

    pub fn record_contact(&self, node: &Member) {
        *self.contact_times.get_with(node.id, Arc::default).lock() = Some(Instant::now());
    }

    /// Pings `node` unless it has replied or been pinged within `max_silence`. This tells a paused
    /// or unreachable node, which becomes suspect, from one that is only busy.
    pub fn probe_if_silent(&self, node: &Arc<Member>, max_silence: Duration) {
        let contact_time = self.contact_times.get_with(node.id, Arc::default);
        let mut contact_time = contact_time.lock();
        if contact_time.is_none_or(|time| time.elapsed() >= max_silence) {
            *contact_time = Some(Instant::now());
            let (rpc_client, node) = (self.rpc_client.clone(), node.clone());
            tokio::spawn(async move { rpc_client.ping(&node.address, PING_TIMEOUT).await });
        }
    }
}
