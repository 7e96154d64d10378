//! Pauses of fetch workers must change neither a batch's order nor the bound on its memory.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use pinrank_client::Client;
use tokio::time::sleep;

use crate::ClusterHarness;
use crate::main_job::{PAUSE_DURATION, check_client_memory};
use crate::scenario::ScenarioOptions;

/// The time between two pauses.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);

#[derive(Args)]
pub struct PauseOptions {
    /// The query vectors in a batch
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries: u16,
    #[command(flatten)]
    scenario: ScenarioOptions,
}

impl PauseOptions {
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let scenario = async |cluster: &mut ClusterHarness, client: &_| {
            self.compare_batches(cluster, client).await
        };
        self.scenario.run_scenario(stop_signal, scenario).await
    }

    async fn compare_batches(&self, cluster: &ClusterHarness, client: &Client) -> Result<()> {
        let queries = self.queries;
        let arguments = format!(
            "--batch-jobs=1 --batch-count=1 --batch-queries={queries} --oracle-samples={queries} \
             --query-seed=1 --monitor"
        );
        let mut measurements = Vec::new();
        for has_pauses in [false, true] {
            let driver = self.scenario.prepare_driver(client, &arguments).await?;
            let mut pause_count = 0;
            let pause_nodes = async {
                driver.wait_for_batch_rows(1).await;
                for node_index in (0..cluster.manifest().nodes.len()).cycle() {
                    if !has_pauses || driver.is_stopped() {
                        break;
                    }
                    cluster.pause_node(node_index)?;
                    pause_count += 1;
                    sleep(PAUSE_DURATION).await;
                    cluster.resume_node(node_index)?;
                    sleep(RECOVERY_DURATION).await;
                }
                Ok(())
            };
            let (measurement, ()) = tokio::try_join!(driver.run(), pause_nodes)?;
            ensure!(!has_pauses || pause_count > 0, "the batch ended before the first pause");
            measurements.push((pause_count, measurement));
        }
        // The oracle runs last, because its memory would count toward the client's peak.
        for (pause_count, measurement) in measurements {
            let report = measurement.verify_and_report().await?;
            println!("with {pause_count} pauses:\n{report}");
            report.check_answers()?;
            report.check_requests("batch", 1)?;
            check_client_memory(&report)?;
        }
        println!("pauses passed");
        Ok(())
    }
}
