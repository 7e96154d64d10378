//! Input files, divided into splits that can be read independently of each other.

mod ambiguity;
mod compression;
mod contents;
mod csv;
mod ids;
mod inference;
mod ipc;
mod json;
mod json_coercion;
mod json_types;
mod layout;
mod listing;
mod manifest;
mod mapping;
mod npy;
mod null_markers;
mod numbering;
mod object;
mod pairing;
mod parquet;
mod parquet_pages;
mod range_index;
mod spark_calendar;
mod spelling;
mod table_formats;
mod text;
mod types;

use std::collections::HashMap;
use std::fs::File;
use std::io::BufReader;
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use ::parquet::file::reader::Length;
use anyhow::{Context, Result, ensure};
use arrow::array::{Array, ArrayRef, RecordBatch};
use arrow::buffer::Buffer;
use arrow::datatypes::{DataType, Field, FieldRef, Fields};
use itertools::Itertools;
use pinrank_core::{IdType, RowIds, RowIdsBuilder};
use rayon::prelude::*;

pub use self::ambiguity::TextOptions;
pub use self::contents::Contents;
pub use self::inference::ValueStatistics;
use self::layout::Layout;
pub use self::layout::open_splits;
use self::listing::NULL_PARTITION_VALUE;
pub use self::listing::{ListingOptions, PartitionColumn, PartitionSource};
use self::object::InputObject;
pub use self::pairing::{Shard, check_generated_ids, order_matrices};
pub use self::table_formats::remove_descriptor_marks;
pub use self::text::parse_cell;
pub use self::types::{get_list_item, map_leaf_types, merge_fields};
use super::export::ExportMetadata;

/// The approximate size of a split. Changing it changes the format of import progress files,
/// because a recorded chunk must lie in one split.
const SPLIT_BYTES: u64 = 48 << 20;
/// The approximate size of a decoded batch.
pub const BATCH_BYTES: u64 = 4 << 20;

pub type Batches = Box<dyn Iterator<Item = Result<RecordBatch>> + Send>;

#[derive(Clone, Copy, PartialEq)]
pub enum Format {
    Parquet,
    IpcFile,
    IpcStream,
    /// JSON Lines, unless `is_document`.
    Json {
        is_document: bool,
    },
    Csv,
    /// A matrix whose rows get consecutive IDs.
    Npy {
        first_id: i64,
        row_count: u64,
        dimension: usize,
    },
}

#[derive(Clone)]
pub struct InputFile {
    /// The canonical path, or the URL of `object`.
    pub path: PathBuf,
    object: Option<Arc<InputObject>>,
    /// The path from the command line's argument, with the names of symlinks.
    pub listed_path: PathBuf,
    pub format: Format,
    /// Changes when the file's rows may have changed.
    fingerprint: String,
    /// The declared columns, without dictionary types. Those of CSV have the type `Null`, and JSON
    /// and .npy declare none.
    pub fields: Fields,
    /// The partition keys that are not among `fields`.
    pub partition: Vec<PartitionColumn>,
    pub export: Option<ExportMetadata>,
    /// The name of a pandas range index, unless it is among `fields`.
    pub range_index: Option<String>,
    text_options: TextOptions,
    /// The decompressed text of a compressed file.
    decompressed: Option<Buffer>,
    /// The line of the manifest that lists the file.
    manifest_line: Option<u64>,
}

#[derive(Clone)]
pub struct Split {
    pub file: Arc<InputFile>,
    /// Row groups of Parquet, batches of an IPC file, rows of .npy, or else bytes.
    range: Range<u64>,
}

/// The names and types of the columns of formats that declare none.
#[derive(Clone)]
pub struct ColumnHints {
    pub id_column: String,
    pub vector_column: String,
    /// The keys of each JSON file. Like any other file, it omits the columns that only others have.
    pub json_fields: HashMap<PathBuf, Fields>,
    /// The columns of all JSON files, CSV files and partitions together.
    pub text_fields: Fields,
}

/// The parameters of the first pass over the rows.
pub struct Inspection {
    pub id_column: String,
    pub id_type: IdType,
    pub is_id_required: bool,
    /// Whether options can still choose the ID column and its type.
    pub is_new_table: bool,
    /// The columns whose types need no inference.
    pub typed_columns: HashMap<String, DataType>,
}

#[derive(Default)]
pub struct SplitSummary {
    pub row_count: u64,
    /// The IDs that were not yet passed to the caller.
    ids: RowIdsBuilder,
    /// The columns of JSON and CSV.
    pub columns: ValueStatistics,
}

impl InputFile {
    /// Prefixes `error` with the file's path.
    pub fn locate_error(&self, error: anyhow::Error) -> anyhow::Error {
        error.context(self.path.display().to_string())
    }

    /// Returns the columns of the file's rows.
    pub fn get_fields(&self, hints: &ColumnHints) -> Fields {
        match self.format {
            Format::Json { .. } => hints.json_fields.get(&self.path).cloned().unwrap_or_default(),
            Format::Csv => {
                let find_type = |field| {
                    hints.text_fields.find(Field::name(field)).map_or(field, |(_, typed)| &**typed)
                };
                self.fields.iter().map(|field| find_type(field).clone()).collect()
            }
            Format::Npy { dimension, .. } => Fields::from(vec![
                Field::new(&hints.id_column, DataType::Int64, false),
                Field::new(
                    &hints.vector_column,
                    DataType::new_fixed_size_list(DataType::Float32, dimension as i32, true),
                    false,
                ),
            ]),
            _ => self.fields.clone(),
        }
    }

    /// Renames each column of a CSV header to the one of `names` from which it differs only in case,
    /// unless another column or another of `names` matches too.
    pub fn match_header(&mut self, names: &[&str]) {
        let header = self.fields.iter().map(|field| field.name().to_lowercase()).counts();
        let names = names.iter().into_group_map_by(|name| name.to_lowercase());
        let rename_field = |field: &FieldRef| {
            let key = field.name().to_lowercase();
            match names.get(&key).map(Vec::as_slice) {
                Some(&[name]) if header[&key] == 1 => Field::clone(field).with_name(*name).into(),
                _ => field.clone(),
            }
        };
        self.fields = self.fields.iter().map(rename_field).collect();
        self.partition.retain(|column| self.fields.find(&column.key).is_none());
    }

    /// Fails if a value of this file's `columns` has two readings in its type among `fields`.
    pub fn check_unambiguous(&self, columns: &ValueStatistics, fields: &Fields) -> Result<()> {
        let bytes = self.map_text(&self.open()?)?;
        let allows_decimal_comma =
            self.format == Format::Csv && csv::allows_decimal_comma(bytes.clone());
        let is_dump = columns.list_members().any(|(_, column)| column.ambiguities.markers.is_dump);
        let has_unescaped_quote =
            columns.list_members().any(|(_, column)| column.ambiguities.has_unescaped_quote);
        for (name, ValueStatistics { ambiguities, .. }) in columns.list_members() {
            let data_type = fields.find(name).context("a column has no type")?.1.data_type();
            let error = (ambiguities.find_quoting_error(data_type).filter(|_| has_unescaped_quote))
                .or_else(|| {
                    ambiguities.find_error(data_type, allows_decimal_comma, self.text_options)
                });
            if let Some((offset, error)) =
                error.or_else(|| ambiguities.markers.find_error(data_type, is_dump))
            {
                let error = error.context(format!("column '{name}'"));
                return Err(text::locate_error(&bytes, offset, error));
            }
        }
        Ok(())
    }

    /// Fails if the value of a partition has two readings in its type among `fields`.
    pub fn check_partition(&self, fields: &Fields) -> Result<()> {
        for PartitionColumn { key, value, may_be_text, .. } in &self.partition {
            let Some((_, field)) = fields.find(key) else { continue };
            ensure!(
                !(*may_be_text && field.data_type().is_string()),
                "the directory '{key}=NULL' may stand for null, as DuckDB 1.1 writes it, or for text; \
                 rename it to '{key}={NULL_PARTITION_VALUE}' for null, or to '{key}=%4EULL' for text"
            );
            if let Some(value) = value {
                ambiguity::check_integer_text(value, field.data_type(), self.text_options)
                    .with_context(|| format!("partition '{key}'"))?;
            }
        }
        Ok(())
    }

    /// Blocks. Returns a hash of the file's bytes, or of an object's version. The catalog stores it.
    pub fn hash_contents(&self) -> Result<blake3::Hash> {
        if let Some(object) = &self.object {
            return Ok(object.hash_identity());
        }
        let hash_range = |range| {
            Ok(blake3::Hasher::new()
                .update_reader(self.open()?.open_range(range))?
                .finalize()
                .into())
        };
        let ranges = divide_range(self.open()?.len(), SPLIT_BYTES);
        let hashes: Vec<[u8; 32]> =
            ranges.into_par_iter().map(hash_range).collect::<Result<_>>()?;
        Ok(blake3::hash(hashes.as_flattened()))
    }

    /// Announces that this process will read all rows, so that an object is verified as a whole.
    pub fn expect_whole_read(&self) {
        self.object.iter().for_each(|object| object.expect_whole_read());
    }

    pub fn is_matrix(&self) -> bool {
        matches!(self.format, Format::Npy { .. })
    }

    /// Reads `rows` of a .npy file.
    pub fn read_vectors(&self, rows: Range<u64>) -> Result<ArrayRef> {
        let vectors =
            self.open().and_then(npy::Matrix::open).and_then(|matrix| matrix.read_vectors(rows));
        vectors.map_err(|error| self.locate_error(error))
    }

    pub fn open(&self) -> Result<Contents> {
        let file = Contents::open(&self.path, self.object.as_ref())?;
        self.check_unchanged(&file).and(Ok(file))
    }

    /// Opens the file at `path`, which is in the same directory or bucket.
    pub fn open_sibling(&self, path: &Path) -> Result<Contents> {
        let find_object = |object: &Arc<InputObject>| {
            object.bucket.find_object(path)?.context("the object does not exist")
        };
        Contents::open(path, self.object.as_ref().map(find_object).transpose()?.as_ref())
    }

    /// Returns the JSON or CSV text of `file`, which is this file.
    fn map_text(&self, file: &Contents) -> Result<Buffer> {
        self.decompressed.clone().map_or_else(|| file.map_bytes(), Ok)
    }

    fn check_unchanged(&self, file: &Contents) -> Result<()> {
        ensure!(
            file.compute_fingerprint()? == self.fingerprint,
            "the file changed during the import"
        );
        Ok(())
    }
}

impl Split {
    /// Yields at least one batch, so that an empty file still has a schema.
    pub fn read_batches(&self, hints: &ColumnHints) -> Result<Batches> {
        let (input, file) = (self.file.clone(), self.file.open()?);
        let batches = self.decode_batches(file.clone(), hints)?;
        // A file that is rewritten in place gives a mixture of its versions, or zeros.
        Ok(Box::new(batches.map(move |batch| input.check_unchanged(&file).and(batch))))
    }

    fn decode_batches(&self, file: Contents, hints: &ColumnHints) -> Result<Batches> {
        let range = self.range.clone();
        match self.file.format {
            Format::Parquet => parquet::read_batches(file, range, &self.file.fields, None),
            Format::IpcFile => ipc::read_file_batches(&file, range, None),
            Format::IpcStream => ipc::read_stream_batches(&file),
            Format::Json { is_document } => json::read_batches(
                self.file.map_text(&file)?,
                range,
                is_document,
                &self.file.get_fields(hints),
            ),
            Format::Csv => csv::read_batches(
                self.file.map_text(&file)?,
                range,
                self.file.get_fields(hints),
                self.file.text_options,
            ),
            Format::Npy { first_id, .. } => {
                Ok(npy::Matrix::open(file)?.read_batches(range, first_id, hints))
            }
        }
    }

    /// Reads one column of Parquet or Arrow IPC.
    pub fn read_column(&self, index: usize) -> Result<impl Iterator<Item = Result<ArrayRef>>> {
        let (file, range) = (self.file.open()?, self.range.clone());
        let (batches, index) = match self.file.format {
            Format::Parquet => {
                (parquet::read_batches(file, range, &self.file.fields, Some(index))?, 0)
            }
            Format::IpcFile => (ipc::read_file_batches(&file, range, Some(index))?, 0),
            _ => (ipc::read_stream_batches(&file)?, index),
        };
        Ok(batches.map(move |batch| {
            Ok(batch?.columns().get(index).context("the file has no columns")?.clone())
        }))
    }

    /// Returns whether the declared column `name` has a value that is not null.
    pub fn has_values(&self, name: &str) -> Result<bool> {
        let field = self.file.fields.find(name).filter(|(_, field)| !field.data_type().is_null());
        let Some((index, _)) = field else { return Ok(false) };
        self.read_column(index)?.process_results(|mut arrays| {
            arrays.any(|array| array.logical_null_count() < array.len())
        })
    }

    /// Counts the rows and passes their IDs to `visit_ids`, decoding as little as possible.
    pub fn inspect_rows(
        &self,
        inspection: &Inspection,
        visit_ids: impl Fn(RowIds) -> Result<()>,
    ) -> Result<SplitSummary> {
        let (file, range) = (self.file.open()?, self.range.clone());
        let mut summary = SplitSummary::default();
        match self.file.format {
            Format::Json { is_document } => {
                summary = json::inspect_rows(
                    self.file.map_text(&file)?,
                    range,
                    is_document,
                    self.file.text_options,
                    inspection,
                )?
            }
            Format::Csv => {
                summary = csv::inspect_rows(
                    self.file.map_text(&file)?,
                    range,
                    &self.file.fields,
                    self.file.text_options,
                    inspection,
                )?
            }
            // Whether these rows get consecutive IDs depends on the other files.
            Format::Npy { .. } => summary.row_count = range.end - range.start,
            Format::Parquet | Format::IpcFile | Format::IpcStream => {
                let id_index = match &self.file.range_index {
                    // `InputProfile` refuses such a file unless it is empty.
                    Some(name) if *name == inspection.id_column => None,
                    _ => inspection.find_id_column(&self.file.fields)?,
                };
                for array in self.read_column(id_index.unwrap_or(0))? {
                    let array = array?;
                    summary.row_count += array.len() as u64;
                    if id_index.is_some() {
                        visit_ids(inspection.convert_ids(&array)?)?;
                    }
                }
            }
        }
        visit_ids(std::mem::take(&mut summary.ids).finish()).and(Ok(summary))
    }
}

/// Fails if one of `options` is set, but no file `is_affected`. `file_kind` names such files.
pub fn check_options_apply(
    options: &[(&str, bool)],
    splits: &[Split],
    file_kind: &str,
    is_affected: impl Fn(&InputFile) -> bool,
) -> Result<()> {
    let Some((name, _)) = options.iter().find(|(_, is_set)| *is_set) else { return Ok(()) };
    ensure!(
        splits.iter().any(|split| is_affected(&split.file)),
        "{name} has no effect, because the input has no {file_kind}; remove the option"
    );
    Ok(())
}

impl Inspection {
    /// Fails if `text`, a value of the column `name`, has a repeated key or a string with two readings.
    fn check_nested_value(&self, name: &str, text: &str, options: TextOptions) -> Result<()> {
        // Inference checks the keys itself, and never gives nested strings a numeric type.
        match self.typed_columns.get(name) {
            Some(data_type) if data_type.is_nested() => {
                ambiguity::check_nested_value(text.trim(), data_type, options)
                    .with_context(|| format!("column '{name}'"))
            }
            _ => Ok(()),
        }
    }

    /// Returns the end of the error for a missing ID column.
    fn get_id_advice(&self) -> &'static str {
        if self.is_new_table { "; see --id-column" } else { "" }
    }

    fn find_id_column(&self, fields: &Fields) -> Result<Option<usize>> {
        let index = fields.find(&self.id_column).map(|(index, _)| index);
        ensure!(
            index.is_some() || !self.is_id_required,
            "ID column '{}' is not among the columns ({:.500}){}",
            self.id_column,
            fields.iter().map(|field| field.name()).join(", "),
            self.get_id_advice()
        );
        Ok(index)
    }
}

/// Reads a .npy matrix, or a sequence of JSON arrays.
pub fn read_query_vectors(path: &Path) -> Result<Vec<Vec<f32>>> {
    if listing::has_extension(path, &["npy"]) {
        return npy::Matrix::open(Contents::open(path, None)?)?.read_query_vectors();
    }
    let file = File::open(path)?;
    let vectors =
        serde_json::Deserializer::from_reader(BufReader::new(file)).into_iter::<Vec<f64>>();
    vectors
        .map(|vector| Ok(vector?.into_iter().map(|component| component as f32).collect()))
        .collect()
}

/// Fails if `boundary`, the end of one file and the start of another, follows the data that the
/// footer describes. That footer is the last file's, so the other files' rows would be lost.
fn check_not_concatenated(
    file: &Contents,
    footer_start: u64,
    data_ends: impl Iterator<Item = i64>,
    boundary: &[u8],
) -> Result<()> {
    for start in (data_ends.max().unwrap_or(0) as u64..footer_start).step_by(BATCH_BYTES as usize) {
        let end = footer_start.min(start + BATCH_BYTES + boundary.len() as u64);
        ensure!(
            !file.read_range(start..end)?.windows(boundary.len()).any(|window| window == boundary),
            "the file consists of several concatenated files; import them separately"
        );
    }
    Ok(())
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
