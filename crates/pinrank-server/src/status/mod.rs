//! The state of the whole cluster, with its causes. See journal/cluster-status.md.

mod metrics;
mod node;
mod problems;
mod registry;
mod remedies;

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use pinrank_catalog::{Duty, FormatLevel, NodeInfo, Zone, encode_value};
use pinrank_core::{ClusterId, Error, Result};
use pinrank_rpc::RpcClient;
use pinrank_search::{SearchReplication, get_search_replication};
use pinrank_storage::StorageStatus;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

pub(crate) use self::node::NodeMonitor;
use self::node::{GetNodeStatus, NodeStatus};
use self::problems::{Problem, State, find_problems};
pub(crate) use self::registry::{cancel_drain, declare_node_destroyed, drain_node, remove_node};
use self::remedies::{Remedy, list_remedies};
use crate::context::NodeContext;

pub(crate) const NODE_STATUS_METHOD: &str = <GetNodeStatus as pinrank_rpc::Request>::METHOD;
/// Holds the [`Summary`] of the last evaluation.
const SUMMARY_KEY: &str = "cluster/summary";
const STATUS_TIMEOUT: Duration = Duration::from_secs(2);
const START_TIMEOUT: Duration = Duration::from_secs(60);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(20);
/// An evaluation calls every node and compares every disk, so it is as rare as the idle
/// controller's rounds, except after a change of the members and while there is a problem.
const HEALTHY_INTERVAL: Duration = Duration::from_secs(55);
const UNHEALTHY_INTERVAL: Duration = Duration::from_secs(10);
/// Precedes each evaluation, so that nodes that start together are evaluated once.
const SETTLING_DELAY: Duration = Duration::from_secs(5);

/// The worst state of each cause. It names no node or table, so it may be shown without a token.
#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Summary(BTreeMap<String, State>);

impl Summary {
    pub fn is_healthy(&self) -> bool {
        self.get_state() == State::Healthy
    }

    fn get_state(&self) -> State {
        self.0.values().copied().max().unwrap_or_default()
    }

    fn add_problems(&mut self, problems: &[Problem]) {
        for problem in problems {
            let state = self.0.entry(problem.cause.clone()).or_default();
            *state = problem.state.max(*state);
        }
    }
}

impl fmt::Display for Summary {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let causes = Vec::from_iter(self.0.keys().map(String::as_str));
        match self.get_state() {
            State::Healthy => write!(formatter, "ok"),
            state => write!(formatter, "{state}: {}", causes.join(", ")),
        }
    }
}

/// The result of the action `get_cluster_status`.
#[derive(Serialize)]
struct ClusterStatus {
    state: State,
    problems: Vec<Problem>,
    remedies: Vec<Remedy>,
    cluster_id: ClusterId,
    format_level: FormatLevel,
    catalog_alarms: BTreeSet<String>,
    nodes: Vec<MemberStatus>,
    down_nodes: Vec<NodeInfo>,
    storage: StorageStatus,
    search: SearchReplication,
    /// The tables whose restore from a backup runs, or has failed and keeps its files.
    unfinished_restores: Vec<String>,
}

/// A member of the cluster. `status` is null if the node did not answer.
#[derive(Serialize)]
struct MemberStatus {
    #[serde(flatten)]
    node: NodeInfo,
    zone: Option<Zone>,
    status: Option<NodeStatus>,
}

pub(crate) async fn get_cluster_status(context: &NodeContext) -> Result<Value> {
    serde_json::to_value(evaluate_cluster(context).await?).map_err(Error::internal)
}

/// Evaluates the cluster now, and publishes the summary to the other coordinators.
async fn evaluate_cluster(context: &NodeContext) -> Result<ClusterStatus> {
    let (members, down_nodes) = registry::list_nodes(context).await?;
    let calls = members.iter().cloned().map(|node| async move {
        let status =
            context.rpc_client.call(&node.address, &GetNodeStatus, STATUS_TIMEOUT).await.ok();
        MemberStatus { zone: node.zone.clone(), node, status }
    });
    let member_refs = Vec::from_iter(&members);
    let (nodes, search, storage, failing_endpoints) = tokio::join!(
        join_all(calls),
        get_search_replication(&context.tables, &context.rpc_client, &member_refs),
        context.tables.storage().get_status(),
        context.tables.catalog().list_failing_endpoints()
    );
    let (search, storage) = (search?, storage?);
    let reports = Vec::from_iter(nodes.iter().map(|MemberStatus { node, status, .. }| {
        (node, status.as_ref().map(|status| &status.problems[..]))
    }));
    let blockers = context.tables.storage().list_offline_blockers().await?;
    let mut problems = find_problems(&reports, &down_nodes, &blockers, &storage);
    if search.has_only_drained_nodes {
        let message = "every search node that runs is drained, and some shards have none";
        problems.insert(0, Problem::new_failing("too_few_nodes", message));
    }
    let blocker = context.tables.storage().find_unknown_nodes_blocker().await?;
    problems.extend(blocker.map(|message| Problem::new_degraded("erasure_blocked", message)));
    let archive_lag = context.tables.storage().describe_archive_lag().await?;
    problems.extend(archive_lag.map(|message| Problem::new_degraded("archive_behind", message)));
    let late_feeds = context.tables.list_late_backup_feeds().await?;
    problems
        .extend(late_feeds.iter().map(|message| Problem::new_degraded("backup_behind", message)));
    problems.extend(failing_endpoints.iter().map(|address| {
        let message = format!("the etcd member at {address} is down, disconnected or not a voter");
        Problem::new_degraded("catalog_member_down", message)
    }));
    let mut summary = Summary::default();
    summary.add_problems(&problems);
    // A catalog that refuses writes is one of the problems that this call must report.
    if !matches!(timeout(STATUS_TIMEOUT, publish_summary(context, &summary)).await, Ok(Ok(()))) {
        tracing::warn!(%summary, "cannot publish the cluster's state");
    }
    let statuses = nodes.iter().flat_map(|member| &member.status);
    Ok(ClusterStatus {
        search,
        unfinished_restores: context.tables.list_unfinished_restores().await?,
        state: summary.get_state(),
        remedies: list_remedies(&problems),
        problems,
        cluster_id: context.cluster_id,
        format_level: context.tables.catalog().read_format_level().await?,
        catalog_alarms: statuses.flat_map(|status| status.catalog_alarms.clone()).collect(),
        nodes,
        down_nodes,
        storage,
    })
}

async fn publish_summary(context: &NodeContext, summary: &Summary) -> Result<()> {
    let catalog = context.tables.catalog();
    let previous = catalog.get(SUMMARY_KEY).await?.map(|entry| entry.decode()).transpose()?;
    if *summary != previous.unwrap_or_default() {
        catalog.put(SUMMARY_KEY, encode_value(summary)).await?;
        tracing::info!(%summary, "the cluster's state changed");
    }
    Ok(())
}

/// Evaluates the cluster periodically while this coordinator is elected. Never returns.
pub(crate) async fn run_evaluations(context: Arc<NodeContext>) {
    let evaluate_repeatedly = || async {
        let mut members = context.membership.subscribe();
        loop {
            sleep(SETTLING_DELAY).await;
            members.mark_unchanged();
            let status = evaluate_cluster(&context).await;
            let is_healthy = status.is_ok_and(|status| status.state == State::Healthy);
            let interval = if is_healthy { HEALTHY_INTERVAL } else { UNHEALTHY_INTERVAL };
            let _ = timeout(interval, members.changed()).await;
        }
    };
    context.membership.watch_health().run_duty(Duty::Status, 1, evaluate_repeatedly).await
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
