//! The cost of a table must depend on its rows, not on the number of its past commits.

use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use clap::{Args, value_parser};
use pinrank_catalog::{Catalog, KeyRange, KeyValue, RangeQuery};
use pinrank_client::api::{CollectGarbage, GetClusterStatus, RowSelector};
use pinrank_client::{Client, Table};
use serde_json::Value;
use tokio::time::{Instant, sleep, timeout};

use super::set_retention;
use crate::ClusterHarness;
use crate::dataset::{Dataset, Row};
use crate::options::Shard;
use crate::record::Histogram;
use crate::scenario::ScenarioOptions;

const ROUND_COUNT: u64 = 10;
const REQUEST_KEY_PREFIX: &str = "requests/";
const READINESS_TIMEOUT: Duration = Duration::from_secs(120);
const READINESS_POLL_INTERVAL: Duration = Duration::from_millis(10);

#[derive(Args)]
pub struct HistoryOptions {
    /// The number of sequential commits
    #[arg(long, value_name = "N", default_value_t = 100_000, value_parser = value_parser!(u64).range(ROUND_COUNT..))]
    commits: u64,
    /// The one-row deletes before each upsert, which restores those rows and replaces one more
    #[arg(long, value_name = "N", default_value_t = 49)]
    deletes_per_upsert: u16,
    /// How long the table retains a superseded version
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    retention_seconds: u64,
    #[command(flatten)]
    scenario: ScenarioOptions,
}

impl HistoryOptions {
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let scenario =
            async |cluster: &mut _, client: &_| self.measure_rounds(cluster, client).await;
        self.scenario.run_scenario(stop_signal, scenario).await
    }

    async fn measure_rounds(&self, cluster: &mut ClusterHarness, client: &Client) -> Result<()> {
        let dataset = Arc::new(Dataset::open(&self.scenario.dataset)?);
        let (table, catalog) = (&dataset.options.table, cluster.connect_catalog().await?);
        set_retention(client, table, self.retention_seconds).await?;
        let mut restarted_index = 0;
        for index in 0..ROUND_COUNT {
            let commit_indexes = Shard { index, count: ROUND_COUNT }.select_range(self.commits);
            let latencies = self.commit_rows(client, &dataset, commit_indexes.clone()).await?;
            println!("after {} commits:", commit_indexes.end);
            let [p50, p99] = [0.5, 0.99].map(|quantile| latencies.get_quantile_ms(quantile));
            println!("  commit    p50 {p50:.2} ms, p99 {p99:.2} ms");
            client.call_action(&CollectGarbage { table: table.clone() }).await?;
            self.measure_queries(client).await?;
            measure_catalog(&catalog).await?;
            if index == 0 {
                restarted_index = find_smallest_node(cluster, client).await?;
            }
            measure_startup(cluster, client, restarted_index).await?;
        }
        Ok(())
    }

    async fn measure_queries(&self, client: &Client) -> Result<()> {
        let arguments = "--duration=3 --editor-rate=200 --query-seed=1 --monitor";
        let driver = self.scenario.prepare_driver(client, arguments).await?;
        let report = driver.run().await?.verify_and_report().await?;
        report.check_answers()?;
        report.check_requests("editor", 1)?;
        let (p50, p99) = (report.get_figure("editor p50")?, report.get_figure("editor p99")?);
        println!("  query     p50 {p50:.2} ms, p99 {p99:.2} ms");
        let statuses = list_node_statuses(client).await?;
        let segment_counts =
            statuses.iter().filter_map(|status| status["search"]["loaded_segment_count"].as_u64());
        println!(
            "  memory    peak {:.0} MiB and {} loaded segments on one node",
            report.get_figure("server peak memory")?,
            segment_counts.max().context("no search node reported its status")?
        );
        Ok(())
    }

    /// Makes commits that leave the rows as they were, so that only the history grows.
    async fn commit_rows(
        &self,
        client: &Client,
        dataset: &Arc<Dataset>,
        commit_indexes: Range<u64>,
    ) -> Result<Histogram> {
        let table = Table::new(client.clone(), &dataset.options.table);
        let (mut latencies, mut rows) = (Histogram::default(), Vec::new());
        for index in commit_indexes.clone() {
            let (row_index, start_time) = (index % dataset.options.row_count, Instant::now());
            rows.push(Row::new(row_index));
            if rows.len() > usize::from(self.deletes_per_upsert) || index + 1 == commit_indexes.end
            {
                let rows = std::mem::take(&mut rows).into_iter();
                table.upsert(dataset.stream_rows(rows, ())).await?;
            } else {
                table.delete(RowSelector::Ids(vec![dataset.get_id(row_index)])).await?;
            }
            latencies.add_latency(start_time.elapsed());
        }
        Ok(latencies)
    }
}

async fn measure_catalog(catalog: &Catalog) -> Result<()> {
    let listing = catalog.read_range(RangeQuery::new(KeyRange::new("\0", char::MAX))).await?;
    let (requests, others): (Vec<_>, Vec<_>) =
        listing.entries.into_iter().partition(|entry| entry.key.starts_with(REQUEST_KEY_PREFIX));
    let format_size = |entries: &[KeyValue]| {
        let byte_count: usize =
            entries.iter().map(|entry| entry.key.len() + entry.value.len()).sum();
        format!("{} keys ({:.1} kB)", entries.len(), byte_count as f64 / 1e3)
    };
    println!(
        "  catalog   {}, plus request IDs in {}",
        format_size(&others),
        format_size(&requests)
    );
    Ok(())
}

/// Returns the index of the node with the lowest peak memory. Restarting the node that commits,
/// which is larger, would hide its growth.
async fn find_smallest_node(cluster: &ClusterHarness, client: &Client) -> Result<usize> {
    let nodes = list_nodes(client).await?;
    let smallest = nodes.iter().min_by_key(|node| node["status"]["peak_resident_bytes"].as_u64());
    let address = smallest
        .and_then(|node| node["address"].as_str())
        .context("the cluster status has no `address`")?;
    let index = cluster.manifest().nodes.iter().position(|node| node.flight.ends_with(address));
    index.with_context(|| format!("node {address} is not in the manifest"))
}

/// Kills a node, and times its restart until every node has loaded its segments.
async fn measure_startup(
    cluster: &mut ClusterHarness,
    client: &Client,
    node_index: usize,
) -> Result<()> {
    let node_count = cluster.manifest().nodes.len();
    cluster.kill_node(node_index).await?;
    let start_time = Instant::now();
    cluster.restart_node(node_index).await?;
    let wait_until_ready = async {
        let is_ready = |status: &&Value| status["is_ready"] == true;
        while list_node_statuses(client).await?.iter().filter(is_ready).count() < node_count {
            sleep(READINESS_POLL_INTERVAL).await;
        }
        anyhow::Ok(())
    };
    timeout(READINESS_TIMEOUT, wait_until_ready)
        .await
        .with_context(|| format!("the nodes are not ready after {READINESS_TIMEOUT:?}"))??;
    println!("  start-up  {} ms", start_time.elapsed().as_millis());
    Ok(())
}

async fn list_node_statuses(client: &Client) -> Result<Vec<Value>> {
    Ok(list_nodes(client).await?.iter().map(|node| node["status"].clone()).collect())
}

async fn list_nodes(client: &Client) -> Result<Vec<Value>> {
    let cluster = client.call_action(&GetClusterStatus {}).await?;
    cluster["nodes"].as_array().cloned().context("the cluster status has no `nodes`")
}
