//! Scenarios that run for minutes on a local cluster. docs/benchmarks.md describes them.

mod history;
mod long_batch;
mod node_faults;

use anyhow::Result;
use clap::Subcommand;
use pinrank_client::Client;
use pinrank_client::api::SetRetention;

use self::history::HistoryOptions;
use self::long_batch::LongBatchOptions;
use self::node_faults::{NodeFault, NodeFaultOptions};
use crate::Report;

const RETAINED_VERSION_COUNT: u64 = 6;
/// The driver's arguments for the searches and writes that accompany a batch.
const MIXED_LOAD_ARGUMENTS: &str =
    "--editor-rate=20 --ingest-interval=10 --takedown-rate=2 --monitor";

#[derive(Subcommand)]
pub enum EnduranceCommand {
    /// Verify one batch without faults and one while the nodes pause in turn.
    Pauses(NodeFaultOptions),
    /// Verify one batch without faults and one while the nodes are killed and restarted in turn.
    Kills(NodeFaultOptions),
    /// Verify a slowly consumed batch while compaction and garbage collection delete files.
    LongBatch(LongBatchOptions),
    /// Measure latency, start-up time, memory and catalog size as commits accumulate.
    History(HistoryOptions),
}

impl EnduranceCommand {
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        match self {
            Self::Pauses(options) => options.run(NodeFault::Pause, stop_signal).await,
            Self::Kills(options) => options.run(NodeFault::Kill, stop_signal).await,
            Self::LongBatch(options) => options.run(stop_signal).await,
            Self::History(options) => options.run(stop_signal).await,
        }
    }
}

/// Requires right answers, and requests of every kind without a failure.
fn check_mixed_load(report: &Report) -> Result<()> {
    report.check_answers()?;
    ["batch", "editor", "ingest", "takedown"]
        .iter()
        .try_for_each(|kind| report.check_requests(kind, 1))
}

async fn set_retention(client: &Client, table: &str, seconds: u64) -> Result<()> {
    let (versions, seconds) = (Some(RETAINED_VERSION_COUNT), Some(seconds));
    client.call_action(&SetRetention { table: table.to_owned(), versions, seconds }).await?;
    Ok(())
}
