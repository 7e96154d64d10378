//! Input files, divided into splits that can be read independently of each other.

mod ipc;
mod json;
mod json_types;
mod listing;
mod npy;
mod parquet;

use std::fs::File;
use std::io::{BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{AsArray, RecordBatch};
use arrow::compute::cast;
use arrow::datatypes::{DataType, Fields, Int64Type, Schema};
use itertools::Itertools;

pub use self::json_types::{merge_fields, replace_null_types};
pub use self::listing::list_input_files;
use super::export::ExportMetadata;

/// The approximate size of a split. Changing it changes the format of import progress files,
/// because a recorded chunk must lie in one split.
const SPLIT_BYTES: u64 = 48 << 20;
/// The approximate size of a decoded batch.
const BATCH_BYTES: u64 = 4 << 20;

pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Parquet,
    IpcFile,
    IpcStream,
    JsonLines,
    /// A matrix whose rows get consecutive IDs.
    Npy {
        first_id: i64,
    },
}

pub struct InputFile {
    pub path: PathBuf,
    pub format: Format,
    /// Changes when the file's rows may have changed.
    pub fingerprint: String,
    pub export: Option<ExportMetadata>,
}

#[derive(Clone)]
pub struct Split {
    pub file: Arc<InputFile>,
    /// Row groups of Parquet, batches of an IPC file, rows of .npy, or else bytes.
    range: Range<u64>,
}

/// The names and types of the columns of formats that declare none.
pub struct ColumnHints {
    pub id_column: String,
    pub vector_column: String,
    pub json_fields: Fields,
}

#[derive(Default)]
pub struct SplitSummary {
    pub row_count: u64,
    /// The inferred columns of JSON Lines.
    pub json_fields: Fields,
}

/// Returns the splits of a file, at least one. A .npy file takes its IDs from `next_id`.
pub fn open_splits(path: &Path, next_id: &mut i64) -> Result<Vec<Split>> {
    let format = detect_format(path, *next_id)?;
    let file = File::open(path)?;
    let (length, fingerprint) = (file.metadata()?.len(), compute_fingerprint(&file, format)?);
    let (ranges, export) = match format {
        Format::Parquet => parquet::list_splits(&file)?,
        Format::IpcFile => (ipc::list_splits(&file)?, None),
        Format::IpcStream => (divide_range(length, length), None),
        Format::JsonLines => (divide_range(length, SPLIT_BYTES), None),
        Format::Npy { first_id } => {
            let matrix = npy::Matrix::open(file)?;
            *next_id = first_id
                .checked_add_unsigned(matrix.row_count)
                .context("the IDs from --first-id exceed int64")?;
            (divide_range(matrix.row_count, SPLIT_BYTES / matrix.row_bytes), None)
        }
    };
    let file = Arc::new(InputFile { path: path.to_owned(), format, fingerprint, export });
    Ok(ranges.into_iter().map(|range| Split { file: file.clone(), range }).collect())
}

impl InputFile {
    /// Prefixes `error` with the file's path.
    pub fn locate_error(&self, error: anyhow::Error) -> anyhow::Error {
        error.context(self.path.display().to_string())
    }

    fn open(&self) -> Result<File> {
        let file = File::open(&self.path)?;
        ensure!(
            compute_fingerprint(&file, self.format)? == self.fingerprint,
            "the file changed during the import"
        );
        Ok(file)
    }
}

impl Split {
    /// Yields at least one batch, so that an empty file still has a schema.
    pub fn read_batches(&self, hints: &ColumnHints) -> Result<Batches> {
        let (file, range) = (self.file.open()?, self.range.clone());
        match self.file.format {
            Format::Parquet => parquet::read_batches(file, range, None),
            Format::IpcFile => ipc::read_file_batches(&file, range, None),
            Format::IpcStream => ipc::read_stream_batches(&file),
            Format::JsonLines => json::read_batches(file, range, &hints.json_fields),
            Format::Npy { first_id } => {
                Ok(npy::Matrix::open(file)?.read_batches(range, first_id, hints))
            }
        }
    }

    /// Counts the rows and passes their IDs to `visit_ids`, decoding as little as possible.
    pub fn inspect_rows(
        &self,
        id_column: &str,
        visit_ids: impl Fn(Vec<i64>) -> Result<()>,
    ) -> Result<SplitSummary> {
        let (file, range) = (self.file.open()?, self.range.clone());
        let mut summary = SplitSummary::default();
        let batches = match self.file.format {
            Format::Parquet => parquet::read_batches(file, range, Some(id_column))?,
            Format::IpcFile => ipc::read_file_batches(&file, range, Some(id_column))?,
            Format::IpcStream => ipc::read_stream_batches(&file)?,
            Format::JsonLines => return json::inspect_rows(file, range, id_column, visit_ids),
            Format::Npy { first_id } => {
                summary.row_count = range.end - range.start;
                return visit_ids(range.map(|row| first_id + row as i64).collect())
                    .and(Ok(summary));
            }
        };
        for batch in batches {
            let batch = batch?;
            // Invalid IDs become null here, and are reported with their row when it is converted.
            let ids = cast(
                batch.column(find_id_column(batch.schema_ref(), id_column)?),
                &DataType::Int64,
            )?;
            visit_ids(ids.as_primitive::<Int64Type>().iter().flatten().collect())?;
            summary.row_count += batch.num_rows() as u64;
        }
        Ok(summary)
    }
}

/// Reads a .npy matrix, or a sequence of JSON arrays.
pub fn read_query_vectors(path: &Path) -> Result<Vec<Vec<f32>>> {
    let file = File::open(path)?;
    if listing::has_extension(path, &["npy"]) {
        return npy::Matrix::open(file)?.read_query_vectors();
    }
    let vectors =
        serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter::<Vec<f64>>();
    vectors
        .map(|vector| Ok(vector?.into_iter().map(|component| component as f32).collect()))
        .collect()
}

fn detect_format(path: &Path, first_id: i64) -> Result<Format> {
    let mut magic = Vec::new();
    File::open(path)?.take(6).read_to_end(&mut magic)?;
    Ok(match &magic[..] {
        [b'P', b'A', b'R', b'1', ..] => Format::Parquet,
        b"ARROW1" => Format::IpcFile,
        [0xff, 0xff, 0xff, 0xff, ..] => Format::IpcStream,
        b"\x93NUMPY" => Format::Npy { first_id },
        [0xff, 0xfe, ..] | [0xfe, 0xff, ..] => {
            bail!("the file is UTF-16, but JSON Lines must be UTF-8")
        }
        [0x1f, 0x8b, ..] | [b'P', b'K', ..] => bail!("the file is compressed; decompress it first"),
        _ if listing::has_extension(path, listing::BINARY_EXTENSIONS) => {
            bail!("the file does not start with the magic number of Parquet, Arrow IPC or .npy")
        }
        _ => Format::JsonLines,
    })
}

fn compute_fingerprint(file: &File, format: Format) -> Result<String> {
    let metadata = file.metadata()?;
    let first_id = if let Format::Npy { first_id } = format { first_id } else { 0 };
    Ok(format!("{}/{}.{:09}/{first_id}", metadata.len(), metadata.mtime(), metadata.mtime_nsec()))
}

fn find_id_column(schema: &Schema, name: &str) -> Result<usize> {
    schema.index_of(name).ok().with_context(|| {
        let names = schema.fields().iter().map(|field| field.name()).join(", ");
        format!("ID column '{name}' is not among the columns ({names:.500}); see --id-column")
    })
}

/// Divides `0..length` into at least one range of at most `step`.
fn divide_range(length: u64, step: u64) -> Vec<Range<u64>> {
    let step = step.max(1);
    (0..length.max(1)).step_by(step as usize).map(|start| start..length.min(start + step)).collect()
}

/// Groups consecutive items into at least one range of one item or at most [`SPLIT_BYTES`].
fn group_by_size(item_bytes: impl Iterator<Item = i64>) -> Vec<Range<u64>> {
    let (mut ranges, mut range, mut range_bytes) = (Vec::new(), 0..0, 0_u64);
    for byte_count in item_bytes.map(i64::unsigned_abs) {
        if !range.is_empty() && range_bytes.saturating_add(byte_count) > SPLIT_BYTES {
            ranges.push(range.clone());
            (range.start, range_bytes) = (range.end, 0);
        }
        range.end += 1;
        range_bytes += byte_count;
    }
    ranges.push(range);
    ranges
}
