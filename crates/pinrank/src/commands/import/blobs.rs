//! Reads the files that rows reference, from under one directory or S3 prefix.
//!
//! Paths are data, possibly from a third party, so none may reach a file outside that root.

use std::io::Read;
use std::path::{Component, Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, LargeBinaryBuilder, RecordBatch, StringArray};
use arrow::compute::{CastOptions, cast_with_options};
use arrow::datatypes::{DataType, Field, Schema};
use bytes::Bytes;
use cap_std::fs::{Dir, OpenOptions, OpenOptionsExt};
use clap::Args;
use futures::future::try_join_all;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use object_store::{ObjectStore, ObjectStoreExt};
use pinrank_core::MAX_BLOB_BYTES;
use pinrank_storage::{StorageConfig, StoreLocation, create_s3_client};
use rustix::fs::OFlags;
use tokio::task::spawn_blocking;

use crate::commands::parse_pair;

/// The number of rows whose files one job reads at a time.
const CONCURRENT_ROW_COUNT: usize = 16;

#[derive(Args)]
#[command(next_help_heading = "Options for referenced files")]
pub(super) struct BlobOptions {
    /// Fill a blob column with the files that a column of relative paths names; may be repeated
    #[arg(long = "blob-from", value_name = "BLOB_COLUMN=PATH_COLUMN", value_parser = parse_reference, requires = "blob_root")]
    pub references: Vec<BlobReference>,
    /// The directory or s3://BUCKET/PREFIX that holds those files; nothing outside it is read
    #[arg(long, value_name = "LOCATION", requires = "references")]
    blob_root: Option<StoreLocation>,
}

#[derive(Clone)]
pub(super) struct BlobReference {
    pub blob_column: String,
    path_column: String,
}

fn parse_reference(text: &str) -> Result<BlobReference> {
    let (blob_column, path_column) = parse_pair(text)?;
    ensure!(blob_column != path_column, "the two columns must have different names");
    Ok(BlobReference { blob_column, path_column })
}

enum BlobRoot {
    Directory(Arc<Dir>),
    S3(Arc<dyn ObjectStore>),
    DryRun,
}

pub(super) struct BlobLoader {
    root: BlobRoot,
    references: Vec<BlobReference>,
}

impl BlobLoader {
    /// Returns `None` without `--blob-from`.
    pub fn open(options: &BlobOptions) -> Result<Option<Self>> {
        let Some(location) = &options.blob_root else { return Ok(None) };
        let root = BlobRoot::open(location).with_context(|| format!("--blob-root {location}"))?;
        Ok(Some(Self { root, references: options.references.clone() }))
    }

    /// Returns a loader that gives each path an empty blob, without reading its file.
    pub fn create_dry_run(&self) -> Self {
        Self { root: BlobRoot::DryRun, references: self.references.clone() }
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
        self.root
            .read_file(path)
            .await
            .map(Some)
            .with_context(|| format!("cannot read '{path:.500}'"))
    }
}

impl BlobRoot {
    fn open(location: &StoreLocation) -> Result<Self> {
        Ok(match location {
            StoreLocation::Directory(path) => {
                Self::Directory(Dir::open_ambient_dir(path, cap_std::ambient_authority())?.into())
            }
            StoreLocation::S3 { bucket, prefix } => Self::S3(create_s3_client(
                bucket,
                prefix,
                &StorageConfig::new(PathBuf::new(), location.clone()),
            )?),
            StoreLocation::None => bail!("expected a directory or s3://BUCKET/PREFIX"),
        })
    }

    async fn read_file(&self, path: &str) -> Result<Bytes> {
        let path = normalize_path(path)?;
        match self {
            Self::Directory(directory) => {
                let directory = directory.clone();
                spawn_blocking(move || read_local_file(&directory, &path)).await?
            }
            Self::DryRun => Ok(Bytes::new()),
            Self::S3(store) => {
                let object = store.get(&object_store::path::Path::parse(path)?).await?;
                check_length(object.meta.size)?;
                Ok(object.bytes().await?)
            }
        }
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

/// `Dir` refuses a symlink that leaves `directory`, even if it is replaced concurrently.
fn read_local_file(directory: &Dir, path: &str) -> Result<Bytes> {
    // Without `O_NONBLOCK`, opening a FIFO would wait for a writer.
    let mut file = directory
        .open_with(
            path,
            OpenOptions::new().read(true).custom_flags(OFlags::NONBLOCK.bits() as i32),
        )?
        .into_std();
    let metadata = file.metadata()?;
    ensure!(metadata.is_file(), "not a regular file");
    check_length(metadata.len())?;
    let mut bytes = Vec::new();
    file.read_to_end(&mut bytes)?;
    Ok(bytes.into())
}

fn check_length(length: u64) -> Result<()> {
    ensure!(
        length <= MAX_BLOB_BYTES as u64,
        "the file has {length} bytes; the limit is {MAX_BLOB_BYTES}"
    );
    Ok(())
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
