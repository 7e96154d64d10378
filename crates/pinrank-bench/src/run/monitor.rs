//! Resource usage of the nodes and of this process, and the progress line.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use anyhow::Result;
use itertools::Itertools;
use nix::sys::resource::{UsageWho, getrusage};
use nix::sys::time::TimeValLike;
use pinrank_client::api::GetClusterStatus;
use pinrank_client::{Client, Table};
use serde::Deserialize;
use tokio::time::sleep;

use super::LoadDriver;
use crate::clock::{Timestamp, get_time, sleep_until};
use crate::record::{MachineLoad, RequestKind, ResourceUsage};

/// A node that is killed loses at most this much of its CPU time from the record.
const STATUS_INTERVAL: Duration = Duration::from_secs(2);
/// Large clusters are polled less often, because a poll sends a message to each node.
const STATUS_INTERVAL_PER_NODE: Duration = Duration::from_millis(25);
const MAX_RSS_UNIT_BYTES: u64 = if cfg!(target_os = "macos") { 1 } else { 1024 };

pub fn get_process_usage() -> Result<ResourceUsage> {
    let usage = getrusage(UsageWho::RUSAGE_SELF)?;
    let cpu_seconds = (usage.user_time() + usage.system_time()).num_microseconds() as f64 / 1e6;
    Ok(ResourceUsage {
        cpu_seconds,
        peak_resident_bytes: usage.max_rss() as u64 * MAX_RSS_UNIT_BYTES,
    })
}

/// Returns this machine's load in each second of Unix time until `end` completes.
pub async fn record_machine_loads(end: impl Future<Output = ()>) -> BTreeMap<u64, MachineLoad> {
    let mut loads = BTreeMap::new();
    let record_loads = async {
        let mut previous = MachineLoad::read_totals()?;
        for second in get_time().as_secs()..u64::MAX {
            sleep_until(Duration::from_secs(second + 1)).await;
            let totals = MachineLoad::read_totals()?;
            loads.insert(second, totals.combine(previous, u64::saturating_sub));
            previous = totals;
        }
        Some(())
    };
    tokio::select! {
        () = end => {}
        Some(()) = record_loads => {}
    }
    loads
}

#[derive(Deserialize)]
struct ClusterStatus {
    nodes: Vec<MemberStatus>,
}

#[derive(Deserialize)]
struct MemberStatus {
    address: String,
    roles: BTreeMap<String, bool>,
    status: Option<ResourceUsage>,
}

struct NodeRecord {
    roles: String,
    last_cpu_seconds: f64,
    usage: ResourceUsage,
}

/// Accumulates each node's usage over the run, across restarts.
#[derive(Default)]
pub struct NodeMonitor {
    nodes: BTreeMap<String, NodeRecord>,
}

impl NodeMonitor {
    pub async fn run(mut self, driver: Arc<LoadDriver>) {
        loop {
            let is_last_poll = driver.stop.is_cancelled();
            if let Err(error) = self.poll_nodes(&driver.client).await {
                eprintln!("warning: get_cluster_status failed: {error:#}");
            }
            let table = Table::new(driver.client.clone(), driver.get_table_name());
            if let Ok(description) = table.describe().await {
                let segment_counts = &mut driver.output.lock().segment_counts;
                segment_counts.insert(get_time().as_secs(), description.segment_count);
            }
            if is_last_poll {
                break;
            }
            let interval = STATUS_INTERVAL.max(STATUS_INTERVAL_PER_NODE * self.nodes.len() as u32);
            driver.stop.run_until_cancelled(sleep(interval)).await;
        }
        driver.output.lock().node_usage = self
            .nodes
            .into_iter()
            .map(|(address, node)| (address, (node.roles, node.usage)))
            .collect();
    }

    async fn poll_nodes(&mut self, client: &Client) -> Result<()> {
        let cluster: ClusterStatus =
            serde_json::from_value(client.call_action(&GetClusterStatus {}).await?)?;
        for MemberStatus { address, roles, status } in cluster.nodes {
            let Some(ResourceUsage { cpu_seconds, peak_resident_bytes }) = status else { continue };
            let node = self.nodes.entry(address).or_insert_with(|| NodeRecord {
                roles: roles
                    .iter()
                    .filter(|(_, is_enabled)| **is_enabled)
                    .map(|(role, _)| role)
                    .join("+"),
                last_cpu_seconds: cpu_seconds,
                usage: ResourceUsage::default(),
            });
            let has_restarted = cpu_seconds < node.last_cpu_seconds;
            node.usage.cpu_seconds +=
                cpu_seconds - if has_restarted { 0.0 } else { node.last_cpu_seconds };
            node.usage.peak_resident_bytes =
                node.usage.peak_resident_bytes.max(peak_resident_bytes);
            node.last_cpu_seconds = cpu_seconds;
        }
        Ok(())
    }
}

impl LoadDriver {
    /// Prints each kind's totals, with the throughput or the latency of the last interval.
    pub(super) async fn print_progress(self: Arc<Self>, start_time: Timestamp) {
        let interval = u64::from(self.options.progress_interval);
        while interval > 0
            && self.stop.run_until_cancelled(sleep(Duration::from_secs(interval))).await.is_some()
        {
            let (now, output) = (get_time(), self.output.lock());
            let window = now.as_secs() - interval..now.as_secs();
            let mut parts = output.series.iter().map(|(&kind, series)| {
                let error_count: u64 = series.errors.values().map(|(count, _)| count).sum();
                let figures = if kind == RequestKind::Batch {
                    let rate =
                        series.sum_seconds(window.clone()).byte_count as f64 / interval as f64;
                    format!(
                        "{} done, {:.3} GB/s",
                        series.sum_seconds(..).latencies.count_successes(),
                        rate / 1e9
                    )
                } else {
                    let latencies = series.sum_seconds(window.clone()).latencies;
                    let rate = latencies.count_successes() as f64 / interval as f64;
                    format!("{rate:.1}/s, p99 {:.1} ms", latencies.get_quantile_ms(0.99))
                };
                format!("{kind}: {figures}, {error_count} errors")
            });
            eprintln!("{:4} s | {}", (now - start_time).as_secs(), parts.join(" | "));
        }
    }
}
