//! The state of one node, and of the whole cluster.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::future::join_all;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pinrank_catalog::{Membership, NodeInfo};
use pinrank_core::{Error, Result};
use pinrank_rpc::{Request, Router, RpcClient};
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};
use tokio::sync::watch;
use tokio::time::{Instant, sleep};
use tokio_util::sync::CancellationToken;

use crate::context::NodeContext;
use crate::search::{SearchNode, SearchStatus};

const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(60);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
const MAX_RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };

#[derive(Serialize, Deserialize)]
struct GetNodeStatus;

impl Request for GetNodeStatus {
    const METHOD: &'static str = "get_node_status";
    type Response = NodeStatus;
}

#[derive(Serialize, Deserialize)]
struct NodeStatus {
    is_ready: bool,
    /// The number of members that a coordinator knows.
    member_count: Option<usize>,
    software_version: String,
    cpu_seconds: f64,
    peak_resident_bytes: u64,
    search: Option<SearchStatus>,
    #[serde(default)]
    catalog_alarms: Vec<String>,
}

/// A member of the cluster. `status` is null if the node did not answer.
#[derive(Serialize)]
struct MemberStatus {
    #[serde(flatten)]
    node: NodeInfo,
    status: Option<NodeStatus>,
}

/// Reports whether this node should receive traffic.
#[derive(Clone)]
pub(crate) struct Readiness {
    pub membership: Membership,
    pub search: Option<SearchNode>,
    pub shutdown: CancellationToken,
    pub catalog_alarms: watch::Receiver<Vec<String>>,
}

impl Readiness {
    /// A node is ready once it has loaded its segments, and until it starts to shut down. It is
    /// not while etcd has an alarm, which fails every write.
    pub fn is_ready(&self) -> bool {
        !self.shutdown.is_cancelled()
            && self.catalog_alarms.borrow().is_empty()
            && self.search.as_ref().is_none_or(SearchNode::is_ready)
    }

    pub fn add_routes(&self, router: &mut Router) {
        let readiness = self.clone();
        router.add(move |GetNodeStatus| std::future::ready(readiness.get_node_status()));
    }

    fn get_node_status(&self) -> Result<NodeStatus> {
        let is_coordinator = self.membership.local_node().roles.coordinator;
        let usage = getrusage(UsageWho::RUSAGE_SELF).map_err(Error::internal)?;
        Ok(NodeStatus {
            is_ready: self.is_ready(),
            member_count: is_coordinator.then(|| self.membership.get_nodes().len()),
            software_version: env!("CARGO_PKG_VERSION").to_owned(),
            cpu_seconds: (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6,
            peak_resident_bytes: usage.max_rss() as u64 * MAX_RSS_UNIT_BYTES,
            search: self.search.as_ref().map(SearchNode::get_status),
            catalog_alarms: self.catalog_alarms.borrow().clone(),
        })
    }
}

pub(crate) async fn get_cluster_status(context: &NodeContext) -> Result<Value> {
    let nodes = context.membership.refresh().await?;
    let members = nodes.iter().cloned().map(|node| async move {
        let status =
            context.rpc_client.call(&node.address, &GetNodeStatus, STATUS_TIMEOUT).await.ok();
        MemberStatus { node, status }
    });
    let (members, storage) = tokio::join!(join_all(members), context.tables.storage().get_status());
    let statuses = members.iter().flat_map(|member| &member.status);
    let catalog_alarms = BTreeSet::from_iter(statuses.flat_map(|status| &status.catalog_alarms));
    Ok(json!({
        "cluster_id": context.cluster_id,
        "catalog_alarms": catalog_alarms,
        "nodes": members,
        "storage": storage?,
    }))
}

/// Waits until each node at `addresses` is ready and sees at least that many members. Loading
/// segments may take any time, but a node that does not answer for a minute is an error.
pub async fn wait_until_ready(client: &RpcClient, addresses: &[String]) -> Result<()> {
    for address in addresses {
        let mut last_reply_time = Instant::now();
        loop {
            match client.call(address, &GetNodeStatus, STATUS_TIMEOUT).await {
                Ok(status)
                    if status.is_ready
                        && status.member_count.is_none_or(|count| count >= addresses.len()) =>
                {
                    break;
                }
                Ok(_) => last_reply_time = Instant::now(),
                Err(error) if last_reply_time.elapsed() > START_TIMEOUT => return Err(error),
                Err(_) => {}
            }
            sleep(READINESS_POLL_INTERVAL).await;
        }
    }
    Ok(())
}
