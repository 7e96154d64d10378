//! `pinrank upgrade`.

use anyhow::{Result, anyhow};
use clap::Subcommand;
use pinrank_client::Client;
use pinrank_core::api::{Action, DescribeUpgrade, FinalizeUpgrade};

use super::connection::CommonOptions;
use super::output::print_result;

#[derive(Subcommand)]
pub enum UpgradeCommand {
    /// Print the cluster's format level, and the highest one that each running node supports.
    Status,
    /// Enable the formats and features of this release. The previous release cannot run afterwards.
    Finalize,
}

impl UpgradeCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        match self {
            Self::Status => run_on_upgraded_node(options, DescribeUpgrade {}).await,
            Self::Finalize => run_on_upgraded_node(options, FinalizeUpgrade {}).await,
        }
    }
}

/// Tries the coordinators in turn. One of 0.2.0 refuses `action` with an error that no client retries.
async fn run_on_upgraded_node<A: Action>(options: &CommonOptions, action: A) -> Result<()> {
    let (urls, client_options) = options.resolve_connection()?;
    let missing_action_message = format!("action '{}' does not exist", A::NAME);
    let mut failure =
        anyhow!("every URL names a node of release 0.2.0; upgrade a coordinator first");
    for url in urls {
        let call = async {
            Client::connect(&[url], client_options.clone()).await?.call_action(&action).await
        };
        match call.await {
            Err(error) if error.message == missing_action_message => {}
            Err(error) if error.is_retryable() => failure = error.into(),
            outcome => return print_result(&outcome?, options.is_json),
        }
    }
    Err(failure)
}
