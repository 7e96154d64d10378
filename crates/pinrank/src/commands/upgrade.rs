//! `pinrank upgrade`.

use anyhow::Result;
use clap::Subcommand;
use pinrank_core::api::{DescribeUpgrade, FinalizeUpgrade};

use super::connection::CommonOptions;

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
            Self::Status => options.run_action(DescribeUpgrade {}).await,
            Self::Finalize => options.run_action(FinalizeUpgrade {}).await,
        }
    }
}
