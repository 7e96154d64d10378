//! Writes consecutive ranges of a scan to Parquet files, in parallel.

use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Schema, SchemaRef, TimeUnit};
use futures::TryStreamExt;
use futures::future::try_join_all;
use indicatif::ProgressBar;
use itertools::Itertools;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::file::metadata::KeyValue;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use pinrank_client::Snapshot;
use pinrank_core::api::TableDescription;
use tokio::task::spawn_blocking;

use super::ExportMetadata;
use super::checksum::{CREATED_BY, HashingFile};
use super::metadata::encode_table_schema;
use crate::commands::input::map_leaf_types;
use crate::commands::output::create_progress_bar;

/// Each job buffers one row group.
const MAX_ROW_GROUP_BYTES: usize = 24 << 20;
const MIN_ROWS_PER_JOB: u64 = 1000;

pub(super) struct PartWriter<'a> {
    snapshot: &'a Snapshot,
    description: &'a TableDescription,
    /// The footer entry, unless takedowns are omitted.
    takedowns: Option<KeyValue>,
    directory: &'a Path,
    max_part_bytes: usize,
    progress_bar: ProgressBar,
}

impl<'a> PartWriter<'a> {
    pub fn new(
        snapshot: &'a Snapshot,
        description: &'a TableDescription,
        takedowns: Option<KeyValue>,
        directory: &'a Path,
        max_part_bytes: usize,
    ) -> Self {
        let progress_bar = create_progress_bar("Exporting rows", description.row_count);
        Self { snapshot, description, takedowns, directory, max_part_bytes, progress_bar }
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
        let mut scan = self.snapshot.scan().columns(["*"]);
        scan.request.references = !self.description.reference_columns.is_empty();
        let mut stream = scan.offset(rows.start).limit(rows.end - rows.start).await?;
        // A result has the ID column first, but a restored table must have the original order.
        let result_schema = stream.schema();
        let projection: Vec<_> = self
            .description
            .columns
            .iter()
            .map(|column| result_schema.index_of(&column.name))
            .try_collect()?;
        let table_schema = Schema::new(result_schema.project(&projection)?.fields);
        let schema =
            Arc::new(Schema::new(map_leaf_types(table_schema.fields(), &mut get_parquet_type)));

        let mut paths = Vec::new();
        let mut start_part = |first_row: u64| {
            let path = self.directory.join(format!("part-{first_row:012}.parquet"));
            paths.push(path.clone());
            self.create_writer(&path, &schema, &table_schema)
                .with_context(|| format!("cannot write {}", path.display()))
        };
        let (mut writer, mut next_row) = (start_part(rows.start)?, rows.start);
        while let Some(batch) = stream.try_next().await? {
            if writer.bytes_written() >= self.max_part_bytes {
                finish_part(writer).await?;
                writer = start_part(next_row)?;
            }
            let (batch, row_count) = (batch.project(&projection)?, batch.num_rows() as u64);
            let schema = schema.clone();
            let write_batch = move || {
                writer.write(&cast_batch(&batch, schema)?)?;
                anyhow::Ok(writer)
            };
            writer = spawn_blocking(write_batch).await??;
            next_row += row_count;
            self.progress_bar.inc(row_count);
        }
        ensure!(next_row == rows.end, "the scan ended at row {next_row} instead of {}", rows.end);
        finish_part(writer).await?;
        Ok(paths)
    }

    fn create_writer(
        &self,
        path: &Path,
        schema: &SchemaRef,
        table_schema: &Schema,
    ) -> Result<ArrowWriter<HashingFile>> {
        let mut entries =
            vec![ExportMetadata::new(self.description).encode(), encode_table_schema(table_schema)];
        entries.extend(self.takedowns.clone());
        let mut properties = WriterProperties::builder()
            .set_created_by(CREATED_BY.to_owned())
            .set_key_value_metadata(Some(entries))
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
        let file = HashingFile::new(File::create_new(path)?);
        let mut writer = ArrowWriter::try_new(file, schema.clone(), Some(properties.build()))?;
        HashingFile::reserve_checksum(&mut writer)?;
        Ok(writer)
    }
}

/// Replaces the types that Parquet lacks, which other readers would see as integers.
fn get_parquet_type(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(TimeUnit::Second, zone) => {
            DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
        }
        DataType::Time32(_) => DataType::Time32(TimeUnit::Millisecond),
        // Parquet's dates are whole days, but a `Date64` can hold a time of day.
        DataType::Date64 => DataType::Timestamp(TimeUnit::Millisecond, None),
        other => other.clone(),
    }
}

fn cast_batch(batch: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let options = CastOptions { safe: false, ..CastOptions::default() };
    let columns = batch.columns().iter().zip(schema.fields()).map(|(column, field)| {
        cast_with_options(column, field.data_type(), &options)
            .with_context(|| format!("column '{}'", field.name()))
    });
    Ok(RecordBatch::try_new(schema.clone(), columns.try_collect()?)?)
}

async fn finish_part(writer: ArrowWriter<HashingFile>) -> Result<()> {
    spawn_blocking(|| Ok(writer.into_inner()?.finish()?)).await?
}
