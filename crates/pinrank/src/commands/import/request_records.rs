//! The cluster's records of an import's chunks, which are committed and restored with their rows.

use std::collections::HashSet;
use std::sync::Arc;

use anyhow::Result;
use pinrank_client::Client;
use pinrank_core::api::{
    ListImportRecords, MAX_LISTED_REQUEST_IDS, ReleaseImportRecords, TableDescription,
};

use super::progress::ProgressFile;
use crate::commands::input::InputFile;
use crate::commands::output::print_message;

/// Fails if the table lacks a chunk of `files` that `progress` records as committed.
pub(super) async fn check_committed_chunks(
    client: &Client,
    description: &TableDescription,
    progress: &ProgressFile,
    files: &[Arc<InputFile>],
) -> Result<()> {
    let mut recorded_request_ids = HashSet::new();
    for request_ids in progress.list_committed_request_ids(files).chunks(MAX_LISTED_REQUEST_IDS) {
        let action =
            ListImportRecords { table: description.table.clone(), request_ids: request_ids.into() };
        recorded_request_ids.extend(client.call_action(&action).await?.request_ids);
    }
    progress.check_history(files, &recorded_request_ids, description.version)
}

/// Lets the records of the imported `files` expire. A failure costs only space in the catalog.
pub(super) async fn release_records(
    client: &Client,
    table: &str,
    progress: &ProgressFile,
    files: &[Arc<InputFile>],
) {
    for request_ids in progress.list_releasable_request_ids(files).chunks(MAX_LISTED_REQUEST_IDS) {
        let action = ReleaseImportRecords { table: table.into(), request_ids: request_ids.into() };
        if let Err(error) = client.call_action(&action).await {
            return print_message(format_args!(
                "The import is complete, but the catalog keeps its request records: {error}"
            ));
        }
    }
}
