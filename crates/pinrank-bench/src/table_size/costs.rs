//! Measures what a step costs the cluster, and collects the figures.

use std::collections::{BTreeMap, HashMap};
use std::path::PathBuf;
use std::time::Instant;

use anyhow::{Context, Result};
use pinrank_client::Client;
use pinrank_client::api::GetClusterStatus;
use serde_json::Value;
use walkdir::WalkDir;

use crate::ManifestNode;
use crate::metrics::read_metrics;
use crate::record::Histogram;

pub const UPLOADED_BYTES: &str = "pinrank_storage_uploaded_bytes_total";
/// The name of a figure, and the metric whose increase it is.
const COUNTERS: [(&str, &str); 3] = [
    ("uploaded bytes", UPLOADED_BYTES),
    ("search node calls", "pinrank_scatter_parts_total"),
    ("catalog calls", "pinrank_catalog_call_seconds_count"),
];

/// The figures of a run, by `STEP: FIGURE`.
#[derive(Default)]
pub struct TableSizeFigures(BTreeMap<String, f64>);

impl TableSizeFigures {
    /// Returns the figure with `name`, as it was printed.
    pub fn get_figure(&self, name: &str) -> Result<f64> {
        self.0.get(name).copied().with_context(|| format!("there is no figure '{name}'"))
    }

    /// Prints it at once, because a large run is long.
    pub(super) fn add_figure(&mut self, step: &str, figure: &str, value: f64) {
        let name = format!("{step}: {figure}");
        println!("{name:<50} {value:>16.2}");
        self.0.insert(name, value);
    }

    pub(super) fn add_latencies(&mut self, step: &str, latencies: &Histogram) {
        self.add_figure(step, "requests", latencies.count_successes() as f64);
        self.add_figure(step, "failures", latencies.count_failures() as f64);
        for (figure, quantile) in [("p50 ms", 0.5), ("p99 ms", 0.99), ("max ms", 1.0)] {
            self.add_figure(step, figure, latencies.get_quantile_ms(quantile));
        }
    }
}

pub(super) struct CostMeter {
    pub client: Client,
    pub nodes: Vec<ManifestNode>,
    pub store_directory: PathBuf,
}

/// The totals of the cluster at one time.
pub(super) struct Totals {
    pub time: Instant,
    counters: Vec<(&'static str, f64)>,
    file_lengths: HashMap<PathBuf, u64>,
}

impl CostMeter {
    /// Returns the sum over the nodes of the number at `pointer` in their status.
    pub async fn sum_status(&self, pointer: &str) -> Result<f64> {
        let status = self.client.call_action(&GetClusterStatus {}).await?;
        let nodes = status["nodes"].as_array().context("the status lists no nodes")?;
        let values =
            nodes.iter().map(|node| node["status"].pointer(pointer).and_then(Value::as_f64));
        values.sum::<Option<f64>>().with_context(|| format!("a node's status lacks {pointer}"))
    }

    /// Returns the sum over the nodes of all series of `family`.
    pub async fn sum_metric(&self, family: &str) -> Result<f64> {
        let mut total = 0.0;
        for node in &self.nodes {
            let metrics = read_metrics(&node.http).await.context("a node reports no metrics")?;
            let values = metrics.iter().filter(|(name, _)| name.starts_with(family));
            total += values.map(|(_, value)| value).sum::<f64>();
        }
        Ok(total)
    }

    pub async fn read_totals(&self) -> Result<Totals> {
        let mut counters = Vec::new();
        for (figure, family) in COUNTERS {
            counters.push((figure, self.sum_metric(family).await?));
        }
        counters.push(("CPU ms", 1000.0 * self.sum_status("/cpu_seconds").await?));
        // A file can be deleted during the listing.
        let files = WalkDir::new(&self.store_directory).into_iter().flatten();
        let files = files.filter(|entry| entry.file_type().is_file());
        let files =
            files.filter_map(|entry| Some((entry.path().into(), entry.metadata().ok()?.len())));
        Ok(Totals { time: Instant::now(), counters, file_lengths: files.collect() })
    }

    /// Adds the costs since `start`, those of background work included, divided by `request_count`.
    pub async fn add_costs(
        &self,
        figures: &mut TableSizeFigures,
        step: &str,
        start: &Totals,
        request_count: u64,
    ) -> Result<()> {
        figures.add_figure(step, "seconds", start.time.elapsed().as_secs_f64());
        let end = self.read_totals().await?;
        for (&(figure, total), (_, start_total)) in end.counters.iter().zip(&start.counters) {
            figures.add_figure(step, figure, (total - start_total) / request_count as f64);
        }
        let new_files =
            end.file_lengths.keys().filter(|path| !start.file_lengths.contains_key(*path));
        figures.add_figure(step, "new files", new_files.count() as f64 / request_count as f64);
        figures.add_figure(step, "store MB", end.file_lengths.values().sum::<u64>() as f64 / 1e6);
        let peak_bytes = self.sum_status("/peak_resident_bytes").await?;
        figures.add_figure(step, "peak memory MB", peak_bytes / 1e6);
        Ok(())
    }
}
