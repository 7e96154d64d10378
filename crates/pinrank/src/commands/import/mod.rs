//! `pinrank import`: loads files into a table, in parallel and resumably.
//!
//! A first pass counts the rows, refuses repeated IDs and infers the types of text. Then each
//! file is checked against the table's schema. The second pass
//! cuts each split into chunks, and commits each chunk as one upsert that a progress file records.

mod blobs;
mod chunks;
mod columns;
mod duplicates;
mod merge;
mod progress;
mod request_records;
mod schema;
mod survey;
mod takedowns;
mod target;
mod upload;
mod verification;

use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::Fields;
use bytesize::ByteSize;
use clap::{Args, value_parser};
use parking_lot::Mutex;
use pinrank_client::Table;
use pinrank_core::api::Acknowledgment;
use serde_json::json;
use tokio::task::block_in_place;

use self::blobs::{BlobLoader, BlobOptions};
use self::chunks::RowConverter;
pub use self::merge::MergeCommand;
use self::progress::ProgressFile;
use self::request_records::{check_committed_chunks, release_records};
use self::schema::{check_files, list_file_schemas};
use self::survey::Survey;
use self::takedowns::{read_takedowns, restore_takedowns};
use self::target::{TableOptions, Target};
use self::upload::Uploader;
use self::verification::verify_chunk;
use super::connection::CommonOptions;
use super::input::{PartitionSource, TextOptions, open_splits};
use super::output::{OutputClosed, create_progress_bar, print_message, print_result};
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
    /// A CSV file without a header. Each line lists files or directories, whose rows get the
    /// vectors of its .npy files in that order
    #[arg(long, value_name = "FILE")]
    manifest: Option<PathBuf>,
    /// The number of chunks that are being read or committed at a time
    #[arg(long, value_name = "N", default_value_t = 8, value_parser = value_parser!(u16).range(1..=256))]
    jobs: u16,
    /// The size of one commit
    #[arg(long, value_name = "SIZE", default_value = "60MiB")]
    chunk_size: ByteSize,
    /// Accept some of the files of an export without the others
    #[arg(long)]
    allow_partial: bool,
    /// Do not restore the barred IDs of an export
    #[arg(long)]
    omit_takedowns: bool,
    /// Write null for a key that only some rows of a JSON file have, even if that replaces a value
    #[arg(long)]
    omitted_as_null: bool,
    /// Where committed chunks are recorded [default: in $XDG_STATE_HOME/pinrank/imports]
    #[arg(long, value_name = "FILE")]
    progress_file: Option<PathBuf>,
    /// Write all rows again instead of resuming
    #[arg(long)]
    restart: bool,
    /// Write the chunks that an earlier release left unconfirmed, even if they may have been committed
    #[arg(long)]
    repeat_unconfirmed: bool,
    #[command(flatten)]
    text_options: TextOptions,
    #[command(flatten)]
    table_options: TableOptions,
    #[command(flatten)]
    blob_options: BlobOptions,
}

impl ImportCommand {
    pub async fn run(self, options: &CommonOptions) -> Result<()> {
        let first_id = self.first_id.unwrap_or(0);
        let mut splits = block_in_place(|| {
            open_splits(&self.paths, first_id, self.manifest.as_deref(), self.text_options)
        })?;
        let blob_loader = BlobLoader::open(&self.blob_options)?;
        let client = options.connect().await?;
        let target = Target::find(
            &client,
            &self.table,
            &self.table_options,
            &self.blob_options,
            &mut splits,
        )
        .await?;
        let inspection = target.create_inspection(&splits);
        let survey =
            Survey::run(splits, inspection, target.get_matrix_column(), self.jobs.into()).await?;
        survey.check_generated_ids(self.first_id.is_some())?;
        if !self.allow_partial {
            survey.check_exports()?;
        }
        let assembler = target.create_assembler(&survey, blob_loader, first_id)?;
        let file_schemas = block_in_place(|| list_file_schemas(&survey, &assembler))?;
        let schema = target.choose_schema(&file_schemas, &survey, &assembler)?;
        let chunk_bytes = self.chunk_size.as_u64() as usize;
        let mut converter = RowConverter { schema, assembler, chunk_bytes };
        block_in_place(|| check_files(&file_schemas, &converter, !target.has_table()))?;
        let files = survey.list_files();
        let takedowns = if self.omit_takedowns {
            Vec::new()
        } else {
            block_in_place(|| read_takedowns(&files))?
        };
        let content_hashes = block_in_place(|| survey.hash_files())?;
        let (description, schema) = target.open_table(&converter.schema).await?;
        converter.schema = schema;

        let progress_path = match &self.progress_file {
            Some(path) => path.clone(),
            None => {
                create_state_directory("imports")?.join(format!("{}.jsonl", description.table_id))
            }
        };
        let mut value_options = self.blob_options.list_arguments()?;
        value_options.extend(self.text_options.list_value_arguments());
        let progress = ProgressFile::open(
            &progress_path,
            description.table_id,
            survey.compute_join_fingerprint(),
            content_hashes,
            value_options.join(" "),
        )
        .with_context(|| format!("progress file {}", progress_path.display()))?;
        let is_resumed = files.iter().any(|file| progress.has_chunks(file));
        if !self.restart {
            progress.check_not_moved(&files)?;
            if is_resumed {
                check_committed_chunks(&client, &description, &progress, &files).await?;
            }
        }
        let fields = converter.schema.arrow_schema().fields();
        let replacement_error = self.describe_unsafe_replacement(&survey, fields);
        if let Some(error) = &replacement_error {
            // A resumed run looks up the IDs of each chunk instead. `--restart` asks to replace
            // the import's rows, but not to erase the values of omitted keys.
            let erases_values = self.describe_omitted_key(&survey).is_some();
            ensure!(
                description.row_count == 0 || is_resumed && !(self.restart && erases_values),
                "{error}"
            );
        }
        let sources = [PartitionSource::Argument, PartitionSource::WorkingDirectory];
        if let Some(partition) = survey.describe_partition(&sources, fields) {
            print_message(partition);
        }
        let table = Table::new(client.clone(), &self.table);
        let restored_bar_count = restore_takedowns(&client, &table, takedowns).await?;
        if self.restart {
            progress.restart_files(&files)?;
            // A resume of this run finds the rows of the earlier run, whose records are gone.
            if replacement_error.is_some() && description.row_count > 0 {
                progress.allow_replacement(&files)?;
            }
        }
        let rolled_back_count = progress.remove_rolled_back(&files, &description)?;
        if rolled_back_count > 0 {
            print_message(format_args!(
                "A restore undid {rolled_back_count} imported rows, which are written again."
            ));
        }
        let skipped_row_count = progress.count_committed_rows(&files)?;
        if let Some(chunk) = progress.find_unverified_chunk(&files) {
            verify_chunk(&client, &description, &survey, &converter, chunk).await?;
        }
        let row_count = survey.count_rows() - skipped_row_count;

        let uploader = Arc::new(Uploader {
            client,
            description: description.clone(),
            converter,
            progress,
            progress_bar: create_progress_bar("Importing rows", row_count),
            repeat_unconfirmed: self.repeat_unconfirmed,
            replacement_error: replacement_error.filter(|_| is_resumed && !self.restart),
            first_error: Mutex::default(),
            barred_rows: Mutex::default(),
            stale_row_count: Mutex::default(),
        });
        uploader.upload_splits(survey.splits, self.jobs.into()).await?;
        let latest = table.describe().await?;
        ensure!(
            latest.table_id == description.table_id,
            "table '{}' was dropped during the import",
            self.table
        );
        check_committed_chunks(&uploader.client, &latest, &uploader.progress, &files).await?;
        let rolled_back_count = uploader.progress.remove_rolled_back(&files, &latest)?;
        ensure!(
            rolled_back_count == 0,
            "a restore during the import undid {rolled_back_count} rows; repeat the command to write them again"
        );
        let (barred_count, barred_ids) = uploader.summarize_barred_rows();
        let mut summary = json!({
            "table": self.table,
            "version": latest.version,
            "row_count": row_count - barred_count,
            "skipped_row_count": skipped_row_count,
        });
        if restored_bar_count > 0 {
            summary["restored_bar_count"] = restored_bar_count.into();
        }
        if barred_count > 0 {
            let mut barred = json!(Acknowledgment { barred_ids, ..Default::default() });
            (summary["barred_count"], summary["barred_ids"]) =
                (barred_count.into(), barred["barred_ids"].take());
        }
        // A command that fails is repeated, so its chunks must stay recorded.
        match print_result(&summary, options.is_json) {
            Err(error) if !error.is::<OutputClosed>() => Err(error),
            _ => {
                release_records(&uploader.client, &self.table, &uploader.progress, &files).await;
                uploader.progress.remove_files(&files)
            }
        }
    }

    /// Returns why the input may only add rows, if it has values that its author did not give.
    fn describe_unsafe_replacement(&self, survey: &Survey, fields: &Fields) -> Option<String> {
        let default_ids = (self.first_id.is_none() && survey.has_generated_ids).then(|| format!(
            "a .npy file has no IDs, and table '{}' has rows that it could replace; pass --first-id",
            self.table
        ));
        let partition = survey.describe_partition(&[PartitionSource::WorkingDirectory], fields);
        let partition = partition.map(|partition| format!(
            "{partition}, but no argument names that directory; to keep the column's values, copy \
             the file out of it, and to set them, pass an absolute path"
        ));
        self.describe_omitted_key(survey).or(default_ids).or(partition)
    }

    fn describe_omitted_key(&self, survey: &Survey) -> Option<String> {
        let omission = survey.describe_omitted_key().filter(|_| !self.omitted_as_null)?;
        Some(format!(
            "{omission}, and a null would erase its value in a row that table '{}' has; put rows \
             with different keys in different files, or pass --omitted-as-null",
            self.table
        ))
    }
}
