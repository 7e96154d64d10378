//! The main job in one command: a local cluster, a load, and a verified batch under writes and faults.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, anyhow, ensure};
use clap::{Args, Parser, value_parser};
use tokio::sync::Mutex;

use crate::{
    ClusterHarness, DatasetOptions, LoadDriver, LoadOptions, Report, RunOptions, load_table,
};

const K: u64 = 1000;
const PAUSE_DURATION: Duration = Duration::from_secs(2);
const PAUSED_NODE_INDEX: usize = 1;
const KILLED_NODE_INDEX: usize = 2;
const CLIENT_MEMORY_LIMIT_MIB: f64 = 512.0;

#[derive(Args)]
pub struct MainJobOptions {
    /// The pinrank executable [default: the one beside this executable]
    #[arg(long, value_name = "FILE")]
    binary: Option<PathBuf>,
    /// Where to create the cluster's temporary directory, which needs 14 GB by default
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    temp_dir: PathBuf,
    /// The number of node processes
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(3..))]
    nodes: u16,
    /// The query vectors in a batch
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries: u16,
    /// The number of consecutive batches; the faults occur during the first
    #[arg(long, value_name = "N", default_value_t = 1, value_parser = value_parser!(u16).range(1..))]
    batches: u16,
    /// Neither pause nor kill a node
    #[arg(long)]
    no_faults: bool,
    /// Options for `pinrank cluster up`
    #[arg(last = true)]
    cluster_options: Vec<String>,
    #[command(flatten)]
    dataset: DatasetOptions,
}

impl MainJobOptions {
    /// Runs the job, and removes the cluster afterwards, also when `stop_signal` completes first.
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let binary =
            self.binary.clone().unwrap_or(std::env::current_exe()?.with_file_name("pinrank"));
        let directory = tempfile::TempDir::with_prefix_in("pinrank-main-job-", &self.temp_dir)?;
        let mut cluster = ClusterHarness::start(
            &binary,
            directory.path(),
            self.nodes.into(),
            &self.cluster_options,
        )
        .await?;
        let outcome = tokio::select! {
            outcome = self.measure_job(&mut cluster) => outcome,
            () = stop_signal => Err(anyhow!("interrupted by a signal")),
        };
        let stop_outcome = cluster.stop().await;
        let report = outcome?;
        print!("{report}");
        self.check_report(&report).and(stop_outcome)?;
        let seconds = 3600.0 / report.get_figure("batch rate")?;
        println!(
            "main job passed: {seconds:.3} s per batch, {:.3} GB/s",
            report.get_figure("batch throughput")?
        );
        Ok(())
    }

    async fn measure_job(&self, cluster: &mut ClusterHarness) -> Result<Report> {
        let client = cluster.connect().await?;
        let load_options =
            LoadOptions::try_parse_from(["load", &format!("--commits={}", self.nodes)])?;
        println!("{}", load_table(&client, &self.dataset, &load_options).await?);

        let Self { queries, batches, .. } = self;
        let arguments = format!(
            "run --batch-jobs=1 --batch-count={batches} --batch-queries={queries} --batch-k={K} \
             --oracle-samples={queries} --query-seed=1 --ingest-interval=2 --takedown-rate=10 --monitor"
        );
        let driver = LoadDriver::prepare(
            client,
            &self.dataset,
            RunOptions::try_parse_from(arguments.split(' '))?,
        )
        .await?;
        let mut run = std::pin::pin!(driver.run());
        if self.no_faults {
            return run.await?.verify_and_report().await;
        }
        let row_count = u64::from(*queries) * K.min(self.dataset.row_count);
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
            let success_count = report.get_figure(&format!("{kind} successes"))?;
            let error_count = report.get_figure(&format!("{kind} errors"))?;
            ensure!(
                success_count >= expected_count.into() && error_count == 0.0,
                "{success_count} {kind} requests succeeded and {error_count} failed"
            );
        }
        let peak_memory = report.get_figure("client peak memory")?;
        ensure!(
            peak_memory < CLIENT_MEMORY_LIMIT_MIB,
            "the client used {peak_memory:.0} MiB; the limit is {CLIENT_MEMORY_LIMIT_MIB} MiB"
        );
        Ok(())
    }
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
