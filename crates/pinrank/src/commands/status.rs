//! `pinrank status`, `drain`, `declare-destroyed` and `remove-node`.

use std::time::Duration;

use anyhow::{Context, Result};
use bytesize::ByteSize;
use clap::Args;
use pinrank_client::Client;
use pinrank_core::NodeId;
use pinrank_core::api::{
    CancelDrain, DeclareNodeDestroyed, DeclareUnknownNodesDestroyed, DrainNode, GetClusterStatus,
    RemoveNode,
};
use serde_json::{Value, json};
use tokio::time::{Instant, sleep, timeout};

use super::connection::CommonOptions;
use super::output::print_result;
use crate::process::ExitStatus;

/// Each status call contacts every node and makes the controller inspect every disk.
const MIN_POLL_INTERVAL: Duration = Duration::from_secs(1);
const MAX_POLL_INTERVAL: Duration = Duration::from_secs(10);
const SILENT_WAIT_DURATION: Duration = Duration::from_secs(5);
const DEGRADED_EXIT_STATUS: u8 = 3;
const FAILING_EXIT_STATUS: u8 = 4;

#[derive(Args)]
pub struct StatusCommand {
    /// First wait until every file and shard has all its replicas, spread over the zones, no node is draining and every etcd member
    /// votes. The exit status then ignores the state
    #[arg(long)]
    wait_replicated: bool,
    /// Fail after waiting this long [default: no limit]
    #[arg(long, value_name = "N", requires = "wait_replicated")]
    timeout_seconds: Option<u64>,
}

#[derive(Args)]
pub struct DrainCommand {
    /// The node's ID, as `status` prints it
    node_id: NodeId,
    /// Let the node hold files and shards again, and withdraw a `declare-destroyed`
    #[arg(long)]
    cancel: bool,
}

#[derive(Args)]
pub struct DeclareDestroyedCommand {
    /// The node's ID, as `status` or a blocker prints it
    #[arg(required_unless_present = "unknown_nodes")]
    node_id: Option<NodeId>,
    /// After an accepted rollback with `--store none`: declare that every node which joined after the
    /// backup has been started since, or is destroyed. A node that a blocker names needs its own declaration
    #[arg(long, conflicts_with = "node_id")]
    unknown_nodes: bool,
}

#[derive(Args)]
pub struct RemoveNodeCommand {
    /// The node's ID, as `status` prints it
    node_id: NodeId,
}

impl StatusCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let client = options.connect().await?;
        let status = if self.wait_replicated {
            let (seconds, mut blockers) = (self.timeout_seconds.unwrap_or(u64::MAX), Vec::new());
            let wait = wait_until_replicated(&client, &mut blockers);
            timeout(Duration::from_secs(seconds), wait).await.ok().with_context(|| {
                let causes = blockers.iter().map(|blocker| format!("; {blocker}"));
                format!(
                    "the files or shards are not fully replicated after {seconds} s{}",
                    String::from_iter(causes)
                )
            })??
        } else {
            client.call_action(&GetClusterStatus {}).await?
        };
        let exit_status = match status["state"].as_str() {
            _ if self.wait_replicated => None,
            Some("degraded") => Some(DEGRADED_EXIT_STATUS),
            Some("failing") => Some(FAILING_EXIT_STATUS),
            _ => None,
        };
        print_result(
            &if options.is_json { status } else { summarize_cluster(&status) },
            options.is_json,
        )?;
        exit_status.map_or(Ok(()), |code| Err(ExitStatus(code).into()))
    }
}

impl DrainCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let node_id = self.node_id;
        if self.cancel {
            options.run_action(CancelDrain { node_id }).await
        } else {
            options.run_action(DrainNode { node_id }).await
        }
    }
}

impl DeclareDestroyedCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        match self.node_id {
            Some(node_id) => options.run_action(DeclareNodeDestroyed { node_id }).await,
            None => options.run_action(DeclareUnknownNodesDestroyed {}).await,
        }
    }
}

impl RemoveNodeCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        options.run_action(RemoveNode { node_id: self.node_id }).await
    }
}

/// Keeps what the wait lacks in `blockers`, and prints each change once the wait has become long.
async fn wait_until_replicated(client: &Client, blockers: &mut Vec<String>) -> Result<Value> {
    let (start_time, mut printed) = (Instant::now(), Vec::new());
    loop {
        let wait_duration = start_time.elapsed();
        match client.call_action(&GetClusterStatus {}).await {
            Ok(status) => {
                *blockers = list_blockers(&status, wait_duration);
                if blockers.is_empty() {
                    return Ok(status);
                }
            }
            Err(error) if error.is_retryable() => *blockers = vec![error.to_string()],
            Err(error) => return Err(error.into()),
        }
        if wait_duration >= SILENT_WAIT_DURATION && *blockers != printed {
            eprintln!("waiting: {}", blockers.join("; "));
            printed.clone_from(blockers);
        }
        // A longer interval could leave much of a timeout without a poll.
        sleep((wait_duration / 10).clamp(MIN_POLL_INTERVAL, MAX_POLL_INTERVAL)).await;
    }
}

fn list_blockers(status: &Value, wait_duration: Duration) -> Vec<String> {
    let list_items = |value: &Value| value.as_array().cloned().unwrap_or_default().into_iter();
    let get_text = |value: &Value| value.as_str().unwrap_or_default().to_owned();
    let search = &status["search"];
    let mut blockers = Vec::from_iter(list_items(&search["blockers"]).map(|item| get_text(&item)));
    if blockers.is_empty() {
        // A coordinator of release 0.3.0 reports a stored assignment, which can be outdated. One of 0.2.0
        // reports none, so a node that has yet to start again is only among `down_nodes`.
        let down_nodes = list_items(&status["down_nodes"]).filter(|_| search.is_null());
        let is_unready = |node: &Value| {
            node["roles"]["search"] == true
                && node["status"]["is_ready"] != true
                && !list_items(&search["drained_nodes"]).any(|id| id == node["id"])
        };
        let nodes = list_items(&status["nodes"]).chain(down_nodes).filter(is_unready);
        blockers.extend(
            nodes.map(|node| format!("search node {} is down or not ready", get_text(&node["id"]))),
        );
    }
    if !is_replicated(&status["storage"], wait_duration) {
        blockers.push("files lack copies or zones, or a worker is down or draining".to_owned());
    }
    let problems =
        list_items(&status["problems"]).filter(|item| item["cause"] == "catalog_member_down");
    blockers.extend(problems.map(|problem| get_text(&problem["message"])));
    blockers
}

/// Where a round outlasts a status call, one that began during the last `wait_duration` counts too.
fn is_replicated(storage: &Value, wait_duration: Duration) -> bool {
    let replication = &storage["replication"];
    let age = replication["age_ms"].as_u64().map(Duration::from_millis);
    storage["is_replicated"] == true
        || replication["was_replicated"] == true && age.is_some_and(|age| age < wait_duration)
}

/// Flattens the status into scalars, a list of nodes and, without a store, a list of disks.
fn summarize_cluster(status: &Value) -> Value {
    let storage = &status["storage"];
    let list_items = |name: &str| status[name].as_array().into_iter().flatten();
    let down_nodes = list_items("down_nodes").map(|node| summarize_node(node, "down"));
    let members = list_items("nodes").map(|node| summarize_node(node, "unreachable"));
    let mut summary = json!({
        "state": status["state"],
        "problems": status["problems"],
        "remedies": status["remedies"],
        "cluster_id": status["cluster_id"],
        "format_level": status["format_level"],
        "store": storage["store"],
        "replica_count": storage["replica_count"],
        "is_replicated": storage["is_replicated"],
        "search_blockers": status["search"]["blockers"],
        "nodes": Vec::from_iter(down_nodes.chain(members)),
    });
    if list_items("unfinished_restores").next().is_some() {
        summary["unfinished_restores"] = status["unfinished_restores"].clone();
    }
    for (name, value) in storage["replication"].as_object().into_iter().flatten() {
        summary[name] = value.clone();
    }
    summary
}

/// `silent_state` describes a node that has reported no status.
fn summarize_node(node: &Value, silent_state: &str) -> Value {
    let status = &node["status"];
    let roles = node["roles"].as_object().into_iter().flatten();
    let state = match status["is_ready"].as_bool() {
        Some(true) => "ready",
        Some(false) => "not ready",
        None => silent_state,
    };
    json!({
        "node_id": node["id"],
        "address": node["address"],
        "zone": node["zone"],
        "roles": Vec::from_iter(roles.filter(|(_, has_role)| **has_role == true).map(|(role, _)| role)),
        "state": state,
        "segments": status["search"]["loaded_segment_count"],
        "peak_memory": status["peak_resident_bytes"].as_u64().map(|bytes| ByteSize(bytes).to_string()),
        "release": status["software_version"],
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn stale_round_counts_only_if_it_began_during_the_wait() {
        for (was_replicated, age_ms, expected) in
            [(true, 9_000, true), (true, 11_000, false), (false, 9_000, false)]
        {
            let replication = json!({"was_replicated": was_replicated, "age_ms": age_ms});
            let storage = json!({"is_replicated": false, "replication": replication});
            assert_eq!(is_replicated(&storage, Duration::from_secs(10)), expected);
        }
    }
}
