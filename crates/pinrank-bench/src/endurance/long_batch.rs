//! A lease must keep a snapshot readable beyond its retention, and no longer than it is held.

use std::collections::HashMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::{Args, value_parser};
use pinrank_client::api::{CollectGarbage, Compact, ListLeases, ReleaseLease};
use pinrank_client::{Client, Table};
use tokio::time::{Instant, sleep};
use walkdir::WalkDir;

use super::{MIXED_LOAD_ARGUMENTS, RETAINED_VERSION_COUNT, check_mixed_load, set_retention};
use crate::ClusterHarness;
use crate::main_job::K;
use crate::scenario::ScenarioOptions;

const PURGES_PER_BATCH: u32 = 10;
/// Reclaimed storage has at most this multiple of the loaded table's bytes per row.
const MAX_SPACE_AMPLIFICATION: f64 = 1.1;
const RECLAMATION_TIMEOUT: Duration = Duration::from_secs(120);
const RECLAMATION_POLL_INTERVAL: Duration = Duration::from_secs(1);

#[derive(Args)]
pub struct LongBatchOptions {
    /// The query vectors in the batch
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries: u16,
    /// How long the consumer takes for the batch
    #[arg(long, value_name = "SECONDS", default_value_t = 600, value_parser = value_parser!(u32).range(10..))]
    duration: u32,
    #[command(flatten)]
    scenario: ScenarioOptions,
}

impl LongBatchOptions {
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let dataset = &self.scenario.dataset;
        let scenario = async |cluster: &mut ClusterHarness, client: &Client| {
            set_retention(client, &dataset.table, 0).await?;
            let node_directory = &cluster.manifest().nodes[0].data_dir;
            let directory = node_directory.parent().context("data_dir has no parent")?;
            let row_bytes = measure_stored_bytes(directory) / dataset.row_count as f64;
            self.check_lease_loss(client).await?;
            self.check_batch(client, directory).await?;
            self.check_reclamation(client, directory, row_bytes).await
        };
        self.scenario.run_scenario(stop_signal, scenario).await?;
        println!("long batch passed");
        Ok(())
    }

    fn get_table_name(&self) -> String {
        self.scenario.dataset.table.clone()
    }

    fn format_batch_arguments(&self) -> String {
        let Self { queries, duration, scenario } = self;
        let row_count = u64::from(*queries) * K.min(scenario.dataset.row_count);
        let row_rate = row_count as f64 / f64::from(*duration);
        format!(
            "--batch-jobs=1 --batch-count=1 --batch-queries={queries} --batch-k={K} \
             --batch-row-rate={row_rate} --oracle-samples={queries} --query-seed=1 \
             --progress-interval=0"
        )
    }

    async fn check_lease_loss(&self, client: &Client) -> Result<()> {
        let driver = self.scenario.prepare_driver(client, &self.format_batch_arguments()).await?;
        let release_leases = async {
            driver.wait_for_batch_rows(1).await;
            let listing = client.call_action(&ListLeases { table: self.get_table_name() }).await?;
            ensure!(!listing.leases.is_empty(), "the open batch has no lease");
            for info in listing.leases {
                client.call_action(&ReleaseLease { lease: info.lease }).await?;
            }
            Ok(Instant::now())
        };
        let (measurement, release_time) = tokio::try_join!(driver.run(), release_leases)?;
        let delay = release_time.elapsed();
        let report = measurement.verify_and_report().await?;
        report.check_answers()?;
        let error_count = report.get_figure("batch errors LEASE_LOST");
        ensure!(error_count.is_ok(), "the batch did not stop with LEASE_LOST:\n{report}");
        println!("a batch stopped with LEASE_LOST {delay:.1?} after the release of its lease");
        Ok(())
    }

    async fn check_batch(&self, client: &Client, directory: &Path) -> Result<()> {
        let arguments = format!("{} {MIXED_LOAD_ARGUMENTS}", self.format_batch_arguments());
        let driver = self.scenario.prepare_driver(client, &arguments).await?;
        let mut deleted_file_count = 0;
        let measurement = tokio::select! {
            measurement = driver.run() => measurement?,
            Err(error) = self.repeat_purges(client, directory, &mut deleted_file_count) => {
                return Err(error);
            }
        };
        let report = measurement.verify_and_report().await?;
        print!("{report}");
        check_mixed_load(&report)?;
        ensure!(deleted_file_count > 0, "no file was deleted during the batch");
        Ok(())
    }

    /// Purges deleted rows, and counts the files that leave the disk. Returns only an error.
    async fn repeat_purges(
        &self,
        client: &Client,
        directory: &Path,
        deleted_file_count: &mut usize,
    ) -> Result<()> {
        let (mut files, mut deleted_bytes) = (list_stored_files(directory), 0);
        loop {
            sleep(Duration::from_secs(self.duration.into()) / PURGES_PER_BATCH).await;
            client.call_action(&Compact { table: self.get_table_name(), purge: true }).await?;
            client.call_action(&CollectGarbage { table: self.get_table_name() }).await?;
            let mut deleted_files = std::mem::replace(&mut files, list_stored_files(directory));
            deleted_files.retain(|path, _| !files.contains_key(path));
            *deleted_file_count += deleted_files.len();
            deleted_bytes += deleted_files.values().sum::<u64>();
            println!(
                "{:.2} GB stored; at least {deleted_file_count} files ({:.2} GB) deleted",
                files.values().sum::<u64>() as f64 / 1e9,
                deleted_bytes as f64 / 1e9
            );
        }
    }

    async fn check_reclamation(
        &self,
        client: &Client,
        directory: &Path,
        row_bytes: f64,
    ) -> Result<()> {
        let (start_time, initial_bytes) = (Instant::now(), measure_stored_bytes(directory));
        client.call_action(&Compact { table: self.get_table_name(), purge: true }).await?;
        // These commits end the retention of the versions from before the purge.
        let arguments = format!("--duration=2 --takedown-rate={RETAINED_VERSION_COUNT}");
        self.scenario.prepare_driver(client, &arguments).await?.run().await?;
        let description = Table::new(client.clone(), &self.get_table_name()).describe().await?;
        let live_bytes = description.row_count as f64 * row_bytes;
        loop {
            let garbage =
                client.call_action(&CollectGarbage { table: self.get_table_name() }).await?;
            let stored_bytes = measure_stored_bytes(directory);
            let summary = format!(
                "storage went from {:.2} GB to {:.2} GB in {:.1?}; the live rows need {:.2} GB",
                initial_bytes / 1e9,
                stored_bytes / 1e9,
                start_time.elapsed(),
                live_bytes / 1e9
            );
            if stored_bytes <= MAX_SPACE_AMPLIFICATION * live_bytes {
                println!("{summary}");
                return Ok(());
            }
            ensure!(
                start_time.elapsed() < RECLAMATION_TIMEOUT,
                "{summary}; blockers: {:?}",
                garbage.blockers
            );
            sleep(RECLAMATION_POLL_INTERVAL).await;
        }
    }
}

/// Returns the length of each file in the store and in the nodes' directories.
fn list_stored_files(cluster_directory: &Path) -> HashMap<PathBuf, u64> {
    // Errors are skipped, because files are deleted concurrently.
    let entries = WalkDir::new(cluster_directory).min_depth(2).into_iter().flatten();
    entries
        .filter(|entry| entry.file_type().is_file())
        .filter_map(|entry| Some((entry.path().to_owned(), entry.metadata().ok()?.len())))
        .collect()
}

fn measure_stored_bytes(cluster_directory: &Path) -> f64 {
    list_stored_files(cluster_directory).values().sum::<u64>() as f64
}
