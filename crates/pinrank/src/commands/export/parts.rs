//! Writes consecutive ranges of a scan to Parquet files, in parallel.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::datatypes::{Schema, SchemaRef};
use futures::TryStreamExt;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use itertools::Itertools;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use pinrank_client::Snapshot;
use pinrank_core::api::TableDescription;
use tokio::task::spawn_blocking;

use super::ExportMetadata;
use crate::commands::output::create_progress_bar;

/// Each job buffers one row group.
const MAX_ROW_GROUP_BYTES: usize = 24 << 20;
const MIN_ROWS_PER_JOB: u64 = 1000;

pub(super) struct PartWriter<'a> {
    snapshot: &'a Snapshot,
    description: &'a TableDescription,
    directory: &'a Path,
    max_part_bytes: usize,
    progress_bar: ProgressBar,
}

impl<'a> PartWriter<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        description: &'a TableDescription,
        directory: &'a Path,
        max_part_bytes: usize,
    ) -> Self {
        let progress_bar = create_progress_bar("Exporting rows", description.row_count);
        Self { snapshot, description, directory, max_part_bytes, progress_bar }
    }

    /// Writes and syncs at least one file, and returns the paths.
    pub async fn write_parts(self, max_job_count: u64) -> Result<Vec<PathBuf>> {
        let row_count = self.description.row_count;
        let job_count = (row_count / MIN_ROWS_PER_JOB).clamp(1, max_job_count);
        let boundaries = (0..=job_count).map(|index| row_count * index / job_count);
        let jobs = boundaries.tuple_windows().map(|(start, end)| self.write_range(start..end));
        Ok(try_join_all(jobs).await?.concat())
    }

    async fn write_range(&self, rows: Range<u64>) -> Result<Vec<PathBuf>> {
        let scan = self.snapshot.scan().columns(["*"]);
        let mut stream = scan.offset(rows.start).limit(rows.end - rows.start).await?;
        // A result has the ID column first, but a restored table must have the original order.
        let result_schema = stream.schema();
        let projection: Vec<_> = self
            .description
            .columns
            .iter()
            .map(|column| result_schema.index_of(&column.name))
            .try_collect()?;
        let schema = Arc::new(Schema::new(result_schema.project(&projection)?.fields));

        let mut paths = Vec::new();
        let mut start_part = |first_row: u64| {
            let path = self.directory.join(format!("part-{first_row:012}.parquet"));
            paths.push(path.clone());
            self.create_writer(&path, &schema)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let (mut writer, mut next_row) = (start_part(rows.start)?, rows.start);
        while let Some(batch) = stream.try_next().await? {
            if writer.bytes_written() >= self.max_part_bytes {
                finish_part(writer).await?;
                writer = start_part(next_row)?;
            }
            let (batch, row_count) = (batch.project(&projection)?, batch.num_rows() as u64);
            writer = spawn_blocking(move || writer.write(&batch).map(|()| writer)).await??;
            next_row += row_count;
            self.progress_bar.inc(row_count);
        }
        ensure!(next_row == rows.end, "the scan ended at row {next_row} instead of {}", rows.end);
        finish_part(writer).await?;
        Ok(paths)
    }

    fn create_writer(&self, path: &Path, schema: &SchemaRef) -> Result<ArrowWriter<File>> {
        let mut properties = WriterProperties::builder()
            .set_key_value_metadata(Some(vec![ExportMetadata::new(self.description).encode()]))
            .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES))
            .set_compression(Compression::SNAPPY);
        // Vectors and blobs neither repeat nor compress, and no reader filters on them.
        for column in ArrowSchemaConverter::new().convert(schema)?.columns() {
            let name = &column.path().parts()[0];
            if *name == self.description.vector_column
                || self.description.blob_columns.contains(name)
            {
                properties = properties
                    .set_column_dictionary_enabled(column.path().clone(), false)
                    .set_column_statistics_enabled(column.path().clone(), EnabledStatistics::None)
                    .set_column_compression(column.path().clone(), Compression::UNCOMPRESSED);
            }
        }
        Ok(ArrowWriter::try_new(File::create_new(path)?, schema.clone(), Some(properties.build()))?)
    }
}

async fn finish_part(writer: ArrowWriter<File>) -> Result<()> {
    spawn_blocking(|| Ok(writer.into_inner()?.sync_all()?)).await?
}
