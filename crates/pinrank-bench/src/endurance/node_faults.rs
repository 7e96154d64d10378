//! Paused and killed nodes must change neither a batch's rows nor the bound on its memory.

use std::time::Duration;

use anyhow::{Result, ensure};
use clap::Args;
use pinrank_client::Client;
use tokio::time::sleep;

use super::{MIXED_LOAD_ARGUMENTS, check_mixed_load};
use crate::ClusterHarness;
use crate::main_job::{PAUSE_DURATION, check_client_memory};
use crate::scenario::ScenarioOptions;

/// The time between two faults.
const RECOVERY_DURATION: Duration = Duration::from_millis(500);

#[derive(Clone, Copy)]
pub enum NodeFault {
    Pause,
    Kill,
}

impl NodeFault {
    async fn inject_and_recover(self, cluster: &mut ClusterHarness, index: usize) -> Result<()> {
        match self {
            Self::Pause => {
                cluster.pause_node(index)?;
                sleep(PAUSE_DURATION).await;
                cluster.resume_node(index)?;
            }
            Self::Kill => {
                cluster.kill_node(index).await?;
                cluster.restart_node(index).await?;
            }
        }
        sleep(RECOVERY_DURATION).await;
        Ok(())
    }
}

#[derive(Args)]
pub struct NodeFaultOptions {
    /// The query vectors in a batch
    #[arg(long, value_name = "N", default_value_t = 500)]
    queries: u16,
    #[command(flatten)]
    scenario: ScenarioOptions,
}

impl NodeFaultOptions {
    pub async fn run(&self, fault: NodeFault, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let scenario = async |cluster: &mut ClusterHarness, client: &_| {
            self.compare_batches(fault, cluster, client).await
        };
        self.scenario.run_scenario(stop_signal, scenario).await
    }

    async fn compare_batches(
        &self,
        fault: NodeFault,
        cluster: &mut ClusterHarness,
        client: &Client,
    ) -> Result<()> {
        let node_count = cluster.manifest().nodes.len();
        // Only killing every node is certain to kill the stream's coordinator.
        let min_fault_count = if matches!(fault, NodeFault::Kill) { node_count } else { 1 };
        let queries = self.queries;
        let arguments = format!(
            "--batch-jobs=1 --batch-count=1 --batch-queries={queries} --oracle-samples={queries} \
             --query-seed=1 {MIXED_LOAD_ARGUMENTS}"
        );
        let mut measurements = Vec::new();
        for has_faults in [false, true] {
            let driver = self.scenario.prepare_driver(client, &arguments).await?;
            let mut fault_count = 0;
            let inject_faults = async {
                driver.wait_for_batch_rows(1).await;
                for node_index in (0..node_count).cycle() {
                    if !has_faults || driver.is_stopped() {
                        break;
                    }
                    fault.inject_and_recover(cluster, node_index).await?;
                    fault_count += 1;
                }
                Ok(())
            };
            let (measurement, ()) = tokio::try_join!(driver.run(), inject_faults)?;
            ensure!(
                !has_faults || fault_count >= min_fault_count,
                "the batch ended after {fault_count} of {min_fault_count} faults; raise --queries"
            );
            measurements.push((fault_count, measurement));
        }
        // The oracle runs last, because its memory would count toward the client's peak.
        for (fault_count, measurement) in measurements {
            let report = measurement.verify_and_report().await?;
            println!("with {fault_count} faults:\n{report}");
            check_mixed_load(&report)?;
            check_client_memory(&report)?;
        }
        println!("both batches passed");
        Ok(())
    }
}
