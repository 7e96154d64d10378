//! Reads the files that rows reference, from under one directory or S3 prefix.

use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryBuilder, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use clap::Args;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_storage::{ObjectRoot, StorageConfig, StoreLocation};

use crate::commands::parse_pair;

/// The number of rows whose files one job reads at a time.
const CONCURRENT_ROW_COUNT: usize = 16;

#[derive(Args, Default)]
#[command(next_help_heading = "Options for referenced files")]
pub(super) struct BlobOptions {
    /// Fill a blob column with the files that a column of relative paths names; may be repeated
    #[arg(long = "blob-from", value_name = "BLOB_COLUMN=PATH_COLUMN", value_parser = parse_reference, requires = "blob_root")]
    pub references: Vec<BlobReference>,
    /// The directory or s3://BUCKET/PREFIX that holds those files; nothing outside it is read
    #[arg(long, value_name = "LOCATION", requires = "references")]
    blob_root: Option<StoreLocation>,
}

impl BlobOptions {
    /// Returns the options as arguments, in a form that does not depend on the working directory.
    pub fn list_arguments(&self) -> Result<Vec<String>> {
        let root = match &self.blob_root {
            Some(StoreLocation::Directory(path)) => path.canonicalize()?.display().to_string(),
            Some(location) => location.to_string(),
            None => return Ok(Vec::new()),
        };
        let references =
            self.references.iter().map(|BlobReference { blob_column, path_column }| {
                format!("--blob-from={blob_column}={path_column}")
            });
        Ok(references.sorted().chain([format!("--blob-root={root}")]).collect())
    }
}

#[derive(Clone)]
pub(super) struct BlobReference {
    pub blob_column: String,
    pub path_column: String,
}

fn parse_reference(text: &str) -> Result<BlobReference> {
    let (blob_column, path_column) = parse_pair(text)?;
    ensure!(blob_column != path_column, "the two columns must have different names");
    Ok(BlobReference { blob_column, path_column })
}

pub(super) struct BlobLoader {
    /// `None` in a dry run.
    root: Option<ObjectRoot>,
    references: Vec<BlobReference>,
}

impl BlobLoader {
    /// Returns `None` without `--blob-from`.
    pub fn open(options: &BlobOptions) -> Result<Option<Self>> {
        let Some(location) = &options.blob_root else { return Ok(None) };
        let root =
            ObjectRoot::open(location, &StorageConfig::new(PathBuf::new(), location.clone()));
        let root = Some(root.with_context(|| format!("--blob-root {location}"))?);
        Ok(Some(Self { root, references: options.references.clone() }))
    }

    /// Returns a loader that gives each path an empty blob, without reading its file.
    pub fn create_dry_run(&self) -> Self {
        Self { root: None, references: self.references.clone() }
    }

    pub fn is_path_column(&self, name: &str) -> bool {
        self.references.iter().any(|reference| reference.path_column == name)
    }

    /// Returns the first rows of `batch` with their blob columns, stopping after the row with which
    /// the blobs exceed `max_bytes`. Errors number the rows from `first_row`.
    pub async fn append_blobs(
        &self,
        batch: &RecordBatch,
        first_row: u64,
        max_bytes: usize,
    ) -> Result<RecordBatch> {
        let path_columns: &Vec<_> = &self
            .references
            .iter()
            .map(|reference| get_paths(batch, &reference.path_column))
            .try_collect()?;
        let read_row = |row| async move {
            let paths =
                path_columns.iter().map(|paths| paths.is_valid(row).then(|| paths.value(row)));
            let blobs = try_join_all(paths.map(|path| self.read_blob(path))).await;
            blobs.with_context(|| format!("row {}", first_row + row as u64))
        };
        let mut reads =
            stream::iter(0..batch.num_rows()).map(read_row).buffered(CONCURRENT_ROW_COUNT);
        let (mut rows, mut byte_count) = (Vec::new(), 0);
        while byte_count <= max_bytes
            && let Some(blobs) = reads.try_next().await?
        {
            byte_count += blobs.iter().flatten().map(Bytes::len).sum::<usize>();
            rows.push(blobs);
        }

        let (schema, mut columns, _) = batch.slice(0, rows.len()).into_parts();
        let mut fields = schema.fields().to_vec();
        for (index, reference) in self.references.iter().enumerate() {
            fields.push(Field::new(&reference.blob_column, DataType::LargeBinary, true).into());
            columns
                .push(build_blob_array(rows.iter_mut().map(|blobs| blobs[index].take()).collect()));
        }
        Ok(RecordBatch::try_new(Schema::new(fields).into(), columns)?)
    }

    /// A null path gives a null blob.
    async fn read_blob(&self, path: Option<&str>) -> Result<Option<Bytes>> {
        let Some(path) = path else { return Ok(None) };
        let read = async {
            let path = normalize_path(path)?;
            let Some(root) = &self.root else { return Ok(Bytes::new()) };
            anyhow::Ok(root.read_latest(&path).await?)
        };
        read.await.map(Some).with_context(|| format!("cannot read '{path:.500}'"))
    }
}

/// Removes `.` components, and refuses a path that is not strictly below the root.
fn normalize_path(path: &str) -> Result<String> {
    let components = Path::new(path)
        .components()
        .filter(|component| *component != Component::CurDir)
        .collect_vec();
    let is_below_root = !components.is_empty()
        && components.iter().all(|component| matches!(component, Component::Normal(_)));
    ensure!(
        is_below_root && !path.contains("://"),
        "the path must be relative to --blob-root, without '..'"
    );
    Ok(components.iter().map(|component| component.as_os_str().display()).join("/"))
}

fn get_paths(batch: &RecordBatch, name: &str) -> Result<StringArray> {
    let column = batch
        .column_by_name(name)
        .with_context(|| format!("--blob-from: column '{name}' does not exist"))?;
    let options = CastOptions { safe: false, ..CastOptions::default() };
    Ok(cast_with_options(column, &DataType::Utf8, &options)?.as_string().clone())
}

fn build_blob_array(blobs: Vec<Option<Bytes>>) -> ArrayRef {
    let mut builder = LargeBinaryBuilder::with_capacity(
        blobs.len(),
        blobs.iter().flatten().map(Bytes::len).sum(),
    );
    builder.extend(blobs);
    Arc::new(builder.finish())
}
