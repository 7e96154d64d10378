//! `pinrank export`: writes one leased snapshot to Parquet.
//!
//! The files are written and synced in a hidden directory, and get the destination's name last.

mod checksum;
mod destination;
mod metadata;
mod parts;
mod takedowns;

use std::path::{Path, PathBuf};

use anyhow::{Result, anyhow};
use clap::{Args, value_parser};
use pinrank_client::{Client, PinOptions, Snapshot, StreamOptions, Table};
use pinrank_core::api::{DescribeLineage, DescribeTable, Lineage};
use pinrank_core::{Error, ErrorCode};
use serde_json::{Value, json};

pub use self::checksum::read_verified_footer;
use self::destination::Destination;
pub use self::destination::RECOVERY_DIRECTORY_NAME;
pub use self::metadata::{
    ExportMetadata, TableDefinition, decode_table_fields, find_entry, is_original_export,
    is_written_by_export,
};
use self::parts::PartWriter;
pub use self::takedowns::{TAKEDOWN_FILE_NAME, read_takedowns};
use self::takedowns::{TakedownSummary, write_takedown_file};
use super::connection::CommonOptions;
use super::output::print_result;
use crate::process::listen_for_stop_signal;

/// The read-ahead of each job.
const STREAM_BUFFER_BYTES: usize = 32 << 20;
const MAX_PART_BYTES: usize = 1 << 30;

#[derive(Args)]
pub struct ExportCommand {
    /// The table's name
    table: String,
    /// A new or empty directory, or a new file if the name ends with .parquet
    destination: PathBuf,
    /// Export this version instead of the latest
    #[arg(long)]
    version: Option<u64>,
    /// Export the version that this tag names
    #[arg(long, conflicts_with = "version")]
    tag: Option<String>,
    /// Omit the rows whose IDs are barred now, although an older version has them
    #[arg(long)]
    exclude_takedowns: bool,
    /// Write the bytes of referenced objects instead of their records, as ordinary blob columns
    #[arg(long)]
    copy_objects: bool,
    /// Leave out the barred IDs and their reasons, which need the write role
    #[arg(long)]
    omit_takedowns: bool,
    /// The number of files in a directory to write in parallel, at most 32 at a time
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u64).range(1..=256))]
    jobs: u64,
}

impl ExportCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let destination = Destination::open(&self.destination)?;
        let stream_options =
            StreamOptions { buffer_bytes: STREAM_BUFFER_BYTES, ..StreamOptions::default() };
        let client = options.connect().await?.with_stream_options(stream_options);
        let selector =
            PinOptions { version: self.version, tag: self.tag.clone(), ..PinOptions::default() };
        let snapshot = Table::new(client.clone(), &self.table).pin_with(selector).await?;
        let stop_signal = listen_for_stop_signal()?;
        // Its lease keeps the version whose bars apply to all parts.
        let mut takedown_snapshot = None;
        let write_files = async {
            if self.exclude_takedowns {
                let table = Table::new(client.clone(), &self.table);
                takedown_snapshot =
                    Some(table.with_table_id(snapshot.description().table_id).pin().await?);
            }
            let takedown_version = takedown_snapshot.as_ref().map(Snapshot::version);
            self.write_snapshot(&client, &snapshot, takedown_version, &destination).await
        };
        let outcome = tokio::select! {
            outcome = write_files => outcome,
            () = stop_signal => Err(anyhow!("the export was interrupted; nothing was written")),
        };
        // If the release fails, the lease expires.
        for snapshot in takedown_snapshot.into_iter().chain([snapshot]) {
            let _ = snapshot.release().await;
        }
        print_result(&outcome?, options.is_json)
    }

    async fn write_snapshot(
        &self,
        client: &Client,
        snapshot: &Snapshot,
        takedown_version: Option<u64>,
        destination: &Destination,
    ) -> Result<Value> {
        let action = DescribeTable { table: self.table.clone(), version: Some(snapshot.version()) };
        let table =
            Table::new(client.clone(), &self.table).with_table_id(snapshot.description().table_id);
        let mut description = table.call_action(&action).await?;
        if self.copy_objects {
            description.reference_columns.clear();
        }
        let mut scan = snapshot.scan();
        if takedown_version.is_some() {
            scan.request.exclude_takedowns = true;
            scan.request.takedown_version = takedown_version;
            description.row_count = scan.clone().count_rows().await?;
        }
        let staging_directory = destination.create_staging_directory()?;
        let is_single_file = destination.is_single_file;
        let (job_count, max_part_bytes) =
            if is_single_file { (1, usize::MAX) } else { (self.jobs, MAX_PART_BYTES) };
        // The lineage is read first, so that it claims no takedown that the file lacks.
        let lineage = read_lineage(&table).await?;
        let takedown_path = staging_directory.path().join(TAKEDOWN_FILE_NAME);
        let takedowns = self.write_takedowns(&table, &takedown_path).await?;
        let barred_count = takedowns.as_ref().map(|summary| summary.id_count);
        let takedown_path = (barred_count > Some(0)).then_some(&*takedown_path);
        let metadata = ExportMetadata::new(&description, takedowns, lineage);
        let writer = PartWriter::new(
            scan,
            &description,
            &metadata,
            takedown_path.filter(|_| is_single_file),
            staging_directory.path(),
            max_part_bytes,
        );
        let mut paths = writer.write_parts(job_count).await?;
        paths.extend(takedown_path.filter(|_| !is_single_file).map(Path::to_owned));
        let byte_count =
            paths.iter().map(|path| Ok(path.metadata()?.len())).sum::<Result<u64>>()?;

        destination.publish_files(staging_directory.path(), &paths)?;
        Ok(json!({
            "table": description.table,
            "version": description.version,
            "row_count": description.row_count,
            "barred_count": barred_count,
            "file_count": paths.len(),
            "file_bytes": byte_count,
        }))
    }

    /// Writes the current takedowns whichever version is exported, as a restore of it would obey
    /// those. It leaves no file at `path` if there are none.
    async fn write_takedowns(&self, table: &Table, path: &Path) -> Result<Option<TakedownSummary>> {
        if self.omit_takedowns {
            return Ok(None);
        }
        let summary = write_takedown_file(table, path).await.map_err(|error| {
            match error.downcast_ref::<Error>().map(|error| error.code) {
                Some(ErrorCode::PermissionDenied) => error.context(
                    "cannot list the barred IDs, which a backup needs; --omit-takedowns exports only the rows",
                ),
                _ => error,
            }
        })?;
        if summary.id_count == 0 {
            std::fs::remove_file(path)?;
        }
        Ok(Some(summary))
    }
}

async fn read_lineage(table: &Table) -> Result<Lineage> {
    match table.call_action(&DescribeLineage { table: table.name().to_owned() }).await {
        // A coordinator of release 0.2.0 lacks the action. A backup must not wait for its upgrade.
        Err(error) if error.code == ErrorCode::InvalidArgument => Ok(Lineage::default()),
        outcome => Ok(outcome?),
    }
}
