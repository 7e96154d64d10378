//! `pinrank recover`: reports what a store can recover, and the ID with which nodes then recover it.

use std::time::Duration;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pinrank_server::describe_recovery;
use pinrank_storage::{CatalogArchive, StorageConfig, StoreLocation};
use tokio::time::sleep;

use crate::commands::{print_message, print_result};

/// A running cluster extends its archive within this time, even if it loses a coordinator.
const QUIET_PERIOD: Duration = Duration::from_secs(10);

#[derive(Args)]
pub struct RecoverCommand {
    /// The cluster's store: s3://BUCKET/PREFIX or a directory
    #[arg(long, value_name = "URL")]
    store: StoreLocation,
    /// Ask the cloud's instance metadata service for S3 credentials
    #[arg(long)]
    allow_instance_credentials: bool,
    /// Print the report as JSON
    #[arg(long = "json")]
    is_json: bool,
}

impl RecoverCommand {
    pub async fn run(self) -> Result<()> {
        let Self { store, allow_instance_credentials, is_json } = self;
        if let StoreLocation::Directory(path) = &store {
            ensure!(path.is_dir(), "--store {store} is not a directory");
        }
        let config = StorageConfig {
            allow_instance_credentials,
            ..StorageConfig::new(Default::default(), store)
        };
        let open_archive = async || {
            CatalogArchive::open(&config).await?.with_context(|| {
                format!(
                    "--store {} has no archive of a catalog. A cluster writes one if it has a store, \
                     once its upgrade to 0.3.0 is finalized",
                    config.store
                )
            })
        };
        let archive = open_archive().await?;
        let (report, ()) = tokio::join!(describe_recovery(&archive), sleep(QUIET_PERIOD));
        ensure!(
            open_archive().await?.get_recovery_id() == archive.get_recovery_id(),
            "a running cluster is writing to --store {}; stop all its nodes first, because a \
             recovered cluster deletes the files that it does not know",
            config.store
        );
        let report = report?;
        print_result(&report, is_json)?;
        if report.unusable_object_count + report.missing_file_count > 0 {
            print_message("warning: the store is damaged or incomplete, so the recovery is too");
        }
        print_message(format_args!(
            "To recover this state and discard all later writes, start each node on an empty catalog \
             with --accept-rollback={}",
            report.recovery_id
        ));
        Ok(())
    }
}
