//! Writes consecutive ranges of a scan to Parquet files, in parallel.

use std::collections::HashSet;
use std::fs::File;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema, SchemaRef, TimeUnit};
use futures::{StreamExt, TryStreamExt, stream};
use indicatif::ProgressBar;
use itertools::Itertools;
use parquet::arrow::{ArrowSchemaConverter, ArrowWriter};
use parquet::basic::Compression;
use parquet::file::properties::{EnabledStatistics, WriterProperties};
use pinrank_client::Query;
use pinrank_core::api::TableDescription;
use tokio::task::spawn_blocking;

use super::ExportMetadata;
use super::checksum::{CREATED_BY, HashingFile};
use super::metadata::encode_table_schema;
use super::takedowns::embed_takedown_file;
use crate::commands::input::map_leaf_types;
use crate::commands::output::create_progress_bar;

/// Each job buffers one row group.
pub(super) const MAX_ROW_GROUP_BYTES: usize = 24 << 20;
const MIN_ROWS_PER_JOB: u64 = 1000;
/// A coordinator limits the memory of one token's streams, and refuses further ones.
const MAX_CONCURRENT_JOBS: usize = 32;

pub(super) struct PartWriter<'a> {
    /// The rows to export, of which `description` has the count.
    scan: Query,
    description: &'a TableDescription,
    metadata: &'a ExportMetadata,
    /// The takedown file that the only part of a single-file export embeds.
    embedded_path: Option<&'a Path>,
    directory: &'a Path,
    max_part_bytes: usize,
    progress_bar: ProgressBar,
}

impl<'a> PartWriter<'a> {
    pub fn new(
        scan: Query,
        description: &'a TableDescription,
        metadata: &'a ExportMetadata,
        embedded_path: Option<&'a Path>,
        directory: &'a Path,
        max_part_bytes: usize,
    ) -> Self {
        let progress_bar = create_progress_bar("Exporting rows", description.row_count);
        Self { scan, description, metadata, embedded_path, directory, max_part_bytes, progress_bar }
    }

    /// Writes and syncs at least one file, and returns the paths.
    pub async fn write_parts(self, max_job_count: u64) -> Result<Vec<PathBuf>> {
        let row_count = self.description.row_count;
        let job_count = (row_count / MIN_ROWS_PER_JOB).clamp(1, max_job_count);
        let boundaries = (0..=job_count).map(|index| row_count * index / job_count);
        let overflowing_columns = self.list_overflowing_columns().await?;
        let jobs = boundaries
            .tuple_windows()
            .map(|(start, end)| self.write_range(start..end, &overflowing_columns));
        stream::iter(jobs).buffer_unordered(MAX_CONCURRENT_JOBS).try_concat().await
    }

    /// Returns the columns with a value in seconds that does not fit its type as milliseconds.
    async fn list_overflowing_columns(&self) -> Result<HashSet<String>> {
        let schema = self.scan.clone().limit(0).columns(["*"]).await?.schema();
        let fields = map_leaf_types(schema.fields(), &mut replace_seconds);
        let fields =
            Vec::from_iter(fields.iter().filter(|field| !schema.fields().iter().contains(field)));
        let mut names = HashSet::new();
        if !fields.is_empty() {
            let mut stream =
                self.scan.clone().columns(fields.iter().map(|field| field.name())).await?;
            while let Some(batch) = stream.try_next().await? {
                let fields =
                    fields.iter().filter(|field| cast_column(&batch[field.name()], field).is_err());
                names.extend(fields.map(|field| field.name().clone()));
            }
        }
        Ok(names)
    }

    async fn write_range(
        &self,
        rows: Range<u64>,
        overflowing_columns: &HashSet<String>,
    ) -> Result<Vec<PathBuf>> {
        let mut scan = self.scan.clone().columns(["*"]);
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
        let fields = map_leaf_types(table_schema.fields(), &mut replace_date64);
        let millisecond_fields = map_leaf_types(&fields, &mut replace_seconds);
        let fields = fields.iter().zip(&millisecond_fields).map(|(field, millisecond_field)| {
            if overflowing_columns.contains(field.name()) { field } else { millisecond_field }
        });
        let schema = Arc::new(Schema::new(fields.cloned().collect_vec()));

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
        let entries = vec![self.metadata.encode(), encode_table_schema(table_schema)];
        let mut properties = WriterProperties::builder()
            .set_created_by(CREATED_BY.to_owned())
            .set_key_value_metadata(Some(entries))
            .set_max_row_group_bytes(Some(MAX_ROW_GROUP_BYTES))
            .set_compression(Compression::SNAPPY);
        // Vectors and blobs neither repeat nor compress, and no reader filters on them.
        for column in ArrowSchemaConverter::new().convert(schema)?.columns() {
            let name = &column.path().parts()[0];
            if *name == self.description.vector_column
                || self.description.vector_columns.iter().any(|column| column.name == *name)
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
        if let Some(path) = self.embedded_path {
            embed_takedown_file(&mut writer, path)?;
        }
        Ok(writer)
    }
}

/// Parquet has no unit of seconds, so other readers would see integers.
fn replace_seconds(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Timestamp(TimeUnit::Second, zone) => {
            DataType::Timestamp(TimeUnit::Millisecond, zone.clone())
        }
        DataType::Time32(_) => DataType::Time32(TimeUnit::Millisecond),
        other => other.clone(),
    }
}

/// Parquet's dates are whole days, but a `Date64` can hold a time of day.
fn replace_date64(data_type: &DataType) -> DataType {
    match data_type {
        DataType::Date64 => DataType::Timestamp(TimeUnit::Millisecond, None),
        other => other.clone(),
    }
}

fn cast_column(column: &ArrayRef, field: &Field) -> Result<ArrayRef> {
    let options = CastOptions { safe: false, ..CastOptions::default() };
    cast_with_options(column, field.data_type(), &options)
        .with_context(|| format!("column '{}'", field.name()))
}

fn cast_batch(batch: &RecordBatch, schema: SchemaRef) -> Result<RecordBatch> {
    let columns = batch
        .columns()
        .iter()
        .zip(schema.fields())
        .map(|(column, field)| cast_column(column, field));
    Ok(RecordBatch::try_new(schema.clone(), columns.try_collect()?)?)
}

async fn finish_part(writer: ArrowWriter<HashingFile>) -> Result<()> {
    spawn_blocking(|| Ok(writer.into_inner()?.finish()?)).await?
}
