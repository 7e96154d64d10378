//! One search node as a coordinator sees it: its speed, its health and the shards that it lacks.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::{Mutex, MutexGuard};
use pinrank_core::{Error, Result, SnapshotId, TableId};
use pinrank_rpc::policy::PeerState;
use pinrank_rpc::{Request, RpcClient};
use tokio::time::{Instant, sleep};

use super::node_load::{Lane, NodeLoad};
use super::replica_choice::{Availability, ReplicaStatus};
use crate::search::placement::{Member, ShardId};
use crate::search::protocol::PreloadShards;

const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// After a preload fails, other replicas are preferred for this long.
const FAILURE_BACKOFF: Duration = Duration::from_millis(250);

/// The shards that a node is loading, each with a former owner that still holds it.
pub(super) type ShardLoads = HashMap<(TableId, ShardId), Option<Arc<Member>>>;

pub(super) struct RemoteNode {
    pub member: Arc<Member>,
    pub rpc_client: RpcClient,
    pub loads: Mutex<ShardLoads>,
    lanes: [Mutex<NodeLoad>; Lane::COUNT],
}

impl RemoteNode {
    pub fn new(member: Arc<Member>, rpc_client: RpcClient) -> Arc<Self> {
        Arc::new(Self { member, rpc_client, loads: Mutex::default(), lanes: Default::default() })
    }

    pub fn lock_lane(&self, lane: Lane) -> MutexGuard<'_, NodeLoad> {
        self.lanes[lane as usize].lock()
    }

    /// Returns the status for the shards that the node holds. Searches are its most frequent
    /// traffic, so they measure its speed for every lane.
    pub fn get_status(&self, lane: Lane, now: Instant) -> ReplicaStatus {
        // A brief stall costs a bulk scan less than repeating it would.
        let is_late = [lane, if lane == Lane::BulkScan { lane } else { Lane::Search }]
            .into_iter()
            .any(|lane| self.lock_lane(lane).is_late(lane, now));
        let expected_latency = self.lock_lane(Lane::Search).get_expected_latency(now);
        let availability = match self.get_availability() {
            Availability::Ready if is_late => Availability::Late,
            availability => availability,
        };
        ReplicaStatus { availability, expected_latency }
    }

    /// Returns what pings alone show.
    pub fn get_availability(&self) -> Availability {
        match self.rpc_client.get_peer_state(&self.member.address) {
            PeerState::Responsive | PeerState::Degraded => Availability::Ready,
            PeerState::Late => Availability::Late,
            PeerState::Unreachable => Availability::Unreachable,
        }
    }

    /// Counts `shards` as loading until the node has them. The end of a load is learned from a
    /// preload call, because probing with requests would cost each of them a second round.
    pub fn track_loads(
        self: &Arc<Self>,
        snapshot: SnapshotId,
        shards: impl IntoIterator<Item = (ShardId, Option<Arc<Member>>)>,
    ) {
        let (mut loads, mut request) =
            (self.loads.lock(), PreloadShards { snapshot, shards: Vec::new() });
        for (shard, former_owner) in shards {
            loads.entry((snapshot.table_id, shard)).or_insert_with(|| {
                request.shards.push(shard);
                former_owner
            });
        }
        if request.shards.is_empty() {
            return;
        }
        let node = self.clone();
        tokio::spawn(async move {
            if node.preload(&request).await.is_err() {
                sleep(FAILURE_BACKOFF).await;
            }
            let mut loads = node.loads.lock();
            request
                .shards
                .iter()
                .for_each(|&shard| drop(loads.remove(&(snapshot.table_id, shard))));
        });
    }

    /// Returns when the node has answered `request`. Fails once it is unreachable, so that a commit
    /// stops waiting for a dead node.
    pub async fn preload(&self, request: &impl Request<Response = ()>) -> Result<()> {
        let (rpc_client, address) = (&self.rpc_client, &self.member.address);
        if self.get_availability() != Availability::Unreachable {
            tokio::select! {
                biased;
                result = rpc_client.call(address, request, PRELOAD_TIMEOUT) => return result,
                () = rpc_client.wait_for_peer_state(address, PeerState::Unreachable) => {}
            }
        }
        Err(Error::unavailable(format!("{address} does not answer")))
    }
}
