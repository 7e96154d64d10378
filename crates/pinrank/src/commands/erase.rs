//! `pinrank erase` and `pinrank erasure`.

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use clap::{Args, Subcommand};
use pinrank_client::Client;
use pinrank_core::api::{DescribeErasure, Erase, ErasureState, ErasureStatus, ListErasures};
use tokio::time::sleep;

use super::connection::CommonOptions;
use super::ids::IdOptions;
use super::output::{print_message, print_result};

const POLL_INTERVAL: Duration = Duration::from_millis(500);

#[derive(Args)]
#[command(mut_group("id_list", |group| group.required(true)))]
pub struct EraseCommand {
    /// The table's name
    table: String,
    #[command(flatten)]
    ids: IdOptions,
    /// The reason of the takedown, which outlives the erasure
    #[arg(long, value_name = "TEXT", default_value = "erased")]
    reason: String,
    /// Makes a repeat of the command report the first erasure
    #[arg(long, value_name = "TEXT")]
    request_id: Option<String>,
    #[command(flatten)]
    wait: WaitOptions,
}

#[derive(Subcommand)]
pub enum ErasureCommand {
    /// List a table's erasures, unfinished ones first.
    List { table: String },
    /// Print the state of an erasure and what blocks it.
    Describe {
        table: String,
        erasure_id: String,
        #[command(flatten)]
        wait: WaitOptions,
    },
}

#[derive(Args)]
pub struct WaitOptions {
    /// Wait until the erasure has finished, and print what blocks it
    #[arg(long)]
    wait: bool,
    /// Fail if it has not finished within this time; it then continues in the cluster
    #[arg(long, value_name = "SECONDS", requires = "wait")]
    timeout_seconds: Option<u64>,
}

impl EraseCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let Self { table, ids, reason, request_id, wait } = self;
        let client = options.connect().await?;
        let ids = ids.load_ids(&client, &table).await?.unwrap_or_default();
        let action = Erase { table, ids, reason, request_id };
        wait.report_erasure(&client, client.call_action(&action).await?, options).await
    }
}

impl ErasureCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        match self {
            Self::List { table } => options.run_action(ListErasures { table }).await,
            Self::Describe { table, erasure_id, wait } => {
                let client = options.connect().await?;
                let status = client.call_action(&DescribeErasure { table, erasure_id }).await?;
                wait.report_erasure(&client, status, options).await
            }
        }
    }
}

impl WaitOptions {
    async fn report_erasure(
        &self,
        client: &Client,
        mut status: ErasureStatus,
        options: &CommonOptions,
    ) -> Result<()> {
        let action =
            DescribeErasure { table: status.table.clone(), erasure_id: status.erasure_id.clone() };
        let (start_time, mut printed_message) = (Instant::now(), String::new());
        while self.wait && status.state != ErasureState::Finished {
            let message = describe_progress(&status);
            ensure!(
                self.timeout_seconds.is_none_or(|seconds| start_time.elapsed().as_secs() < seconds),
                "--timeout-seconds has passed, and the erasure continues. {message}"
            );
            if message != printed_message {
                print_message(format_args!("{message}"));
                printed_message = message;
            }
            sleep(POLL_INTERVAL).await;
            // The erasure survives an outage of the cluster, so the wait does too.
            match client.call_action(&action).await {
                Err(error) if error.is_retryable() => print_message(format_args!("{error}")),
                outcome => status = outcome?,
            }
        }
        print_result(&status, options.is_json)
    }
}

fn describe_progress(status: &ErasureStatus) -> String {
    let state = format!("{:?}", status.state).to_lowercase();
    let blockers = status.blockers.iter().map(|blocker| format!(" Blocker: {blocker}."));
    format!("Erasure {} is {state}.{}", status.erasure_id, String::from_iter(blockers))
}
