//! `pinrank import`: loads files into a table, in parallel and resumably.
//!
//! A first pass counts the rows, refuses repeated IDs and infers the types of JSON. The second
//! cuts each split into chunks, and commits each chunk as one upsert that a progress file records.

mod blobs;
mod chunks;
mod duplicates;
mod progress;
mod survey;
mod target;
mod upload;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use bytesize::ByteSize;
use clap::{Args, value_parser};
use parking_lot::Mutex;
use pinrank_client::Table;
use serde_json::json;

use self::blobs::{BlobLoader, BlobOptions};
use self::chunks::RowConverter;
use self::progress::ProgressFile;
use self::survey::Survey;
use self::target::{TableOptions, Target};
use self::upload::Uploader;
use super::connection::CommonOptions;
use super::input::{Format, Split, list_input_files, open_splits};
use super::output::{create_progress_bar, print_result};
use crate::process::create_state_directory;

#[derive(Args)]
pub struct ImportCommand {
    /// The table's name
    table: String,
    /// Files, or directories to search for them
    #[arg(required = true, value_name = "PATH")]
    paths: Vec<PathBuf>,
    /// The ID of the first row of the .npy files [default: 0, for an empty table]
    #[arg(long, value_name = "ID", allow_negative_numbers = true)]
    first_id: Option<i64>,
    /// The number of chunks that are being read or committed at a time
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..=256))]
    jobs: u16,
    /// The size of one commit
    #[arg(long, value_name = "SIZE", default_value = "60MiB")]
    chunk_size: ByteSize,
    /// Accept some of the files of an export without the others
    #[arg(long)]
    allow_partial: bool,
    /// Where committed chunks are recorded [default: in $XDG_STATE_HOME/pinrank/imports]
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    /// Write all rows again instead of resuming
    #[arg(long)]
    restart: bool,
    /// Write chunks again even if the cluster no longer knows whether they were committed
    #[arg(long)]
    repeat_unconfirmed: bool,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    blob_options: BlobOptions,
}

impl ImportCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let splits = self.list_splits()?;
        let blob_loader = BlobLoader::open(&self.blob_options)?;
        let client = options.connect().await?;
        let target =
            Target::find(&client, &self.table, &self.table_options, &self.blob_options, &splits)
                .await?;
        let survey = Survey::run(splits, target.get_id_column(), self.jobs.into()).await?;
        if !self.allow_partial {
            survey.check_exports()?;
        }
        let hints = target.create_hints(&survey)?;
        let (description, schema) =
            target.open_table(&survey, &hints, blob_loader.as_ref()).await?;

        let progress_path = match &self.progress_file {
            Some(path) => path.clone(),
            None => {
                create_state_directory("imports")?.join(format!("{}.jsonl", description.table_id))
            }
        };
        let progress = ProgressFile::open(&progress_path, description.table_id)
            .with_context(|| format!("progress file {}", progress_path.display()))?;
        let files = survey.list_files();
        let is_resumed = files.iter().any(|file| progress.has_chunks(file));
        let has_default_ids = self.first_id.is_none()
            && files.iter().any(|file| matches!(file.format, Format::Npy { .. }));
        ensure!(
            !has_default_ids || is_resumed || description.row_count == 0,
            "a .npy file has no IDs, and table '{}' has rows that it could replace; pass --first-id",
            self.table
        );
        if self.restart {
            progress.remove_files(&files)?;
        }
        let skipped_row_count = progress.count_committed_rows(&files)?;
        let row_count = survey.count_rows() - skipped_row_count;

        let uploader = Arc::new(Uploader {
            client: client.clone(),
            table: self.table.clone(),
            converter: RowConverter {
                schema,
                hints,
                blob_loader,
                chunk_bytes: self.chunk_size.as_u64() as usize,
            },
            progress,
            progress_bar: create_progress_bar("Importing rows", row_count),
            repeat_unconfirmed: self.repeat_unconfirmed,
            first_error: Mutex::default(),
        });
        uploader.upload_splits(survey.splits, self.jobs.into()).await?;
        let latest = Table::new(client, &self.table).describe().await?;
        ensure!(
            latest.table_id == description.table_id,
            "table '{}' was dropped during the import",
            self.table
        );
        uploader.progress.remove_files(&files)?;
        let summary = json!({
            "table": self.table,
            "version": latest.version,
            "row_count": row_count,
            "skipped_row_count": skipped_row_count,
        });
        print_result(&summary, options.is_json)
    }

    fn list_splits(&self) -> Result<Vec<Split>> {
        let (mut splits, mut next_id) = (Vec::new(), self.first_id.unwrap_or(0));
        for path in list_input_files(&self.paths)? {
            splits.extend(
                open_splits(&path, &mut next_id).with_context(|| path.display().to_string())?,
            );
        }
        Ok(splits)
    }
}
