//! Scenarios that run for minutes on a local cluster. docs/endurance.md describes them.

mod history;
mod long_batch;
mod pauses;

use anyhow::Result;
use clap::Subcommand;
use pinrank_client::Client;
use pinrank_client::api::SetRetention;

use self::history::HistoryOptions;
use self::long_batch::LongBatchOptions;
use self::pauses::PauseOptions;

const RETAINED_VERSION_COUNT: u64 = 6;

#[derive(Subcommand)]
pub enum EnduranceCommand {
    /// Verify one batch without faults and one while the nodes pause in turn.
    Pauses(PauseOptions),
    /// Verify a slowly consumed batch while compaction and garbage collection delete files.
    LongBatch(LongBatchOptions),
    /// Measure latency, start-up time, memory and catalog size as commits accumulate.
    History(HistoryOptions),
}

impl EnduranceCommand {
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        match self {
            Self::Pauses(options) => options.run(stop_signal).await,
            Self::LongBatch(options) => options.run(stop_signal).await,
            Self::History(options) => options.run(stop_signal).await,
        }
    }
}

async fn set_retention(client: &Client, table: &str, seconds: u64) -> Result<()> {
    let (versions, seconds) = (Some(RETAINED_VERSION_COUNT), Some(seconds));
    client.call_action(&SetRetention { table: table.to_owned(), versions, seconds }).await?;
    Ok(())
}
