//! What the commands that start their own cluster share.

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Result, anyhow};
use clap::{Args, Parser, value_parser};
use pinrank_client::Client;

use crate::options::BinaryOption;
use crate::{ClusterHarness, DatasetOptions, LoadDriver, LoadOptions, RunOptions, load_table};

/// A temporary local cluster.
#[derive(Args)]
pub struct LocalClusterOptions {
    #[command(flatten)]
    binary: BinaryOption,
    /// Where to create the cluster's temporary directory; the main job's default table needs 14 GB
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    temp_dir: PathBuf,
    /// Options for `pinrank cluster up`
    #[arg(last = true)]
    cluster_options: Vec<String>,
}

impl LocalClusterOptions {
    /// Starts the cluster with `extra_options`, and runs `scenario`. Removes the cluster afterwards,
    /// also when `stop_signal` completes first.
    pub async fn run_on_cluster<T>(
        &self,
        node_count: u16,
        extra_options: &[String],
        stop_signal: impl Future<Output = ()>,
        scenario: impl AsyncFnOnce(&mut ClusterHarness, &Client) -> Result<T>,
    ) -> Result<T> {
        let (binary, options) =
            (self.binary.get_path()?, [extra_options, &self.cluster_options].concat());
        let directory = tempfile::TempDir::with_prefix_in("pinrank-bench-", &self.temp_dir)?;
        let mut cluster =
            ClusterHarness::start(&binary, directory.path(), node_count.into(), &options).await?;
        let connect_and_run = async {
            let client = cluster.connect().await?;
            scenario(&mut cluster, &client).await
        };
        let outcome = tokio::select! {
            outcome = connect_and_run => outcome,
            () = stop_signal => Err(anyhow!("interrupted by a signal")),
        };
        let stop_outcome = cluster.stop().await;
        outcome.and_then(|value| stop_outcome.map(|()| value))
    }
}

/// A temporary local cluster and its table.
#[derive(Args)]
pub struct ScenarioOptions {
    #[command(flatten)]
    cluster: LocalClusterOptions,
    /// The number of node processes
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(3..))]
    nodes: u16,
    #[command(flatten)]
    pub dataset: DatasetOptions,
}

impl ScenarioOptions {
    /// Loads the table into a temporary cluster, and runs `scenario`.
    pub async fn run_scenario<T>(
        &self,
        stop_signal: impl Future<Output = ()>,
        scenario: impl AsyncFnOnce(&mut ClusterHarness, &Client) -> Result<T>,
    ) -> Result<T> {
        let load_and_run = async |cluster: &mut ClusterHarness, client: &Client| {
            let load_options =
                LoadOptions::try_parse_from(["load", &format!("--commits={}", self.nodes)])?;
            println!("{}", load_table(client, &self.dataset, &load_options).await?);
            scenario(cluster, client).await
        };
        self.cluster.run_on_cluster(self.nodes, &[], stop_signal, load_and_run).await
    }

    /// Prepares a load from `arguments`, which are options of the `run` command.
    pub async fn prepare_driver(
        &self,
        client: &Client,
        arguments: &str,
    ) -> Result<Arc<LoadDriver>> {
        let options = RunOptions::try_parse_from(["run"].into_iter().chain(arguments.split(' ')))?;
        LoadDriver::prepare(client.clone(), &self.dataset, options).await
    }
}
