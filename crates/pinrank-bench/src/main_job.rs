//! The main job in one command: a local cluster, a load, and a verified batch under writes and faults.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};
use pinrank_client::Client;
use tokio::sync::Mutex;

use crate::scenario::ScenarioOptions;
use crate::{ClusterHarness, LoadDriver, Report};

pub const K: u64 = 1000;
pub const PAUSE_DURATION: Duration = Duration::from_secs(2);
const PAUSED_NODE_INDEX: usize = 1;
const KILLED_NODE_INDEX: usize = 2;
const CLIENT_MEMORY_LIMIT_MIB: f64 = 512.0;

// The figures are compared with those of earlier releases, so the traffic is that of their runs.
#[derive(Args)]
#[command(mut_arg("profile", |argument| argument.default_value("baseline")))]
pub struct MainJobOptions {
    /// The query vectors in a batch
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries: u16,
    /// The number of consecutive batches; the faults occur during the first
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    batches: u16,
    /// Neither pause nor kill a node
    #[arg(long)]
    no_faults: bool,
    #[command(flatten)]
    scenario: ScenarioOptions,
}

impl MainJobOptions {
    /// Runs the job, and removes the cluster afterwards, also when `stop_signal` completes first.
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let scenario = async |cluster: &mut _, client: &_| self.measure_job(cluster, client).await;
        let report = self.scenario.run_scenario(stop_signal, scenario).await?;
        print!("{report}");
        self.check_report(&report)?;
        let seconds = 3600.0 / report.get_figure("batch rate")?;
        println!(
            "main job passed: {seconds:.3} s per batch, {:.3} GB/s",
            report.get_figure("batch throughput")?
        );
        Ok(())
    }

    async fn measure_job(&self, cluster: &mut ClusterHarness, client: &Client) -> Result<Report> {
        let Self { queries, batches, .. } = self;
        let arguments = format!(
            "--batch-jobs=1 --batch-count={batches} --batch-queries={queries} --batch-k={K} \
             --oracle-samples={queries} --query-seed=1 --ingest-interval=2 --takedown-rate=10 --monitor"
        );
        let driver = self.scenario.prepare_driver(client, &arguments).await?;
        let mut run = std::pin::pin!(driver.run());
        if self.no_faults {
            return run.await?.verify_and_report().await;
        }
        let row_count = u64::from(*queries) * K.min(self.scenario.dataset.row_count);
        let measurement = tokio::select! {
            measurement = &mut run => measurement?,
            Err(error) = inject_faults(cluster, &driver, row_count) => return Err(error),
        };
        let report = measurement.verify_and_report().await?;
        let is_killed = cluster.manifest().nodes[KILLED_NODE_INDEX].pid.is_none();
        ensure!(is_killed, "the batch ended before the faults were injected:\n{report}");
        Ok(report)
    }

    fn check_report(&self, report: &Report) -> Result<()> {
        report.check_answers()?;
        for (kind, expected_count) in [("batch", self.batches), ("ingest", 1), ("takedown", 1)] {
            report.check_requests(kind, expected_count)?;
        }
        check_client_memory(report)
    }
}

/// Fails if the client of a single batch exceeded its memory limit.
pub fn check_client_memory(report: &Report) -> Result<()> {
    let peak_memory = report.get_figure("client peak memory")?;
    ensure!(
        peak_memory < CLIENT_MEMORY_LIMIT_MIB,
        "the client used {peak_memory:.0} MiB; the limit is {CLIENT_MEMORY_LIMIT_MIB} MiB"
    );
    Ok(())
}

/// Pauses one node after 20% of a batch's `row_count` rows, and kills another after 60%.
async fn inject_faults(
    cluster: &mut ClusterHarness,
    driver: &LoadDriver,
    row_count: u64,
) -> Result<()> {
    let cluster = Mutex::new(cluster);
    let pause = async {
        driver.wait_for_batch_rows(row_count / 5).await;
        cluster.lock().await.pause_node(PAUSED_NODE_INDEX)?;
        println!("paused node {PAUSED_NODE_INDEX} for {PAUSE_DURATION:?}");
        tokio::time::sleep(PAUSE_DURATION).await;
        cluster.lock().await.resume_node(PAUSED_NODE_INDEX)
    };
    let kill = async {
        driver.wait_for_batch_rows(row_count * 3 / 5).await;
        println!("killing node {KILLED_NODE_INDEX}");
        cluster.lock().await.kill_node(KILLED_NODE_INDEX).await
    };
    tokio::try_join!(pause, kill).map(drop)
}
