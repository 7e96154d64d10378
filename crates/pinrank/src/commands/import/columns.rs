//! Completes a file's rows with the columns that come from its directory, from .npy files and from
//! referenced files.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::array::{Array, ArrayRef, AsArray, Int64Array, RecordBatch, StructArray, UInt32Array};
use arrow::compute::{concat, take};
use arrow::datatypes::{DataType, Field, FieldRef, Schema};
use itertools::Itertools;
use pinrank_client::{find_batch_end, measure_rows};
use tokio::runtime::Handle;

use super::blobs::BlobLoader;
use super::profile::CountedSplit;
use crate::commands::input::{ColumnHints, Format, InputFile, PartitionColumn, parse_cell};

type Column = (FieldRef, ArrayRef);

pub(super) struct RowAssembler {
    pub hints: ColumnHints,
    pub blob_columns: Vec<String>,
    pub blob_loader: Option<BlobLoader>,
    /// The vectors of the other files' rows, if those have none.
    pub matrix_splits: Vec<CountedSplit>,
    /// The ID of the first of those rows, if they have no IDs either.
    pub first_id: Option<i64>,
}

impl RowAssembler {
    /// Blocks. Completes the first rows of `batch`: at least one if it has any, and about
    /// `max_bytes` at most. `first_row` is the index of the batch within the file of `source`.
    pub fn complete_prefix(
        &self,
        source: &CountedSplit,
        batch: &RecordBatch,
        first_row: u64,
        max_bytes: usize,
    ) -> Result<RecordBatch> {
        let vector_bytes = match self.matrix_splits.first().map(|matrix| matrix.split.file.format) {
            Some(Format::Npy { dimension, .. }) => dimension * size_of::<f32>(),
            _ => 0,
        };
        let measure = |rows: Range<usize>| rows.len() * vector_bytes + measure_rows(batch, rows);
        let mut batch = match batch.num_rows() {
            0 => batch.clone(),
            row_count => batch.slice(0, find_batch_end(0..row_count, max_bytes, measure)),
        };
        if let Some(loader) = &self.blob_loader {
            batch =
                Handle::current().block_on(loader.append_blobs(&batch, first_row, max_bytes))?;
        }

        let mut columns = Vec::new();
        for (field, array) in batch.schema_ref().fields().iter().zip(batch.columns()) {
            match array.as_struct_opt() {
                Some(files)
                    if self.blob_columns.contains(field.name()) && is_file_struct(files) =>
                {
                    let [bytes, paths] = split_file_struct(field.name(), files, first_row)?;
                    columns.push(bytes);
                    columns.extend(batch.column_by_name(paths.0.name()).is_none().then_some(paths));
                }
                _ => columns.push((field.clone(), array.clone())),
            }
        }
        if !self.matrix_splits.is_empty() {
            let start = source.preceding_row_count + first_row;
            let rows = start..start + batch.num_rows() as u64;
            if let Some(first_id) = self.first_id {
                let ids =
                    Int64Array::from_iter_values(rows.clone().map(|row| first_id + row as i64));
                columns.insert(0, create_column(&self.hints.id_column, Arc::new(ids)));
            }
            columns.push(create_column(&self.hints.vector_column, self.read_vectors(rows)?));
        }
        for PartitionColumn { key, value, .. } in &source.split.file.partition {
            let (_, field) =
                self.hints.text_fields.find(key).context("a partition key has no type")?;
            let value = parse_cell(field, value.as_deref())
                .with_context(|| format!("partition '{key}'"))?;
            let values = take(&value, &UInt32Array::from_value(0, batch.num_rows()), None)?;
            // Only the rows of JSON can have a partition key too.
            match columns.iter_mut().find(|(field, _)| field.name() == key) {
                Some((_, existing)) if existing.null_count() == existing.len() => {
                    *existing = values
                }
                Some((_, existing)) => ensure!(
                    *existing == values,
                    "column '{key}' differs from the directory of its partition"
                ),
                None => columns.push((field.clone(), values)),
            }
        }
        if columns.is_empty() {
            return Ok(batch);
        }
        let (fields, arrays): (Vec<_>, Vec<_>) = columns.into_iter().unzip();
        Ok(RecordBatch::try_new(Schema::new(fields).into(), arrays)?)
    }

    /// Returns an assembler that reads no referenced file.
    pub fn create_dry_run(&self) -> Self {
        Self {
            hints: self.hints.clone(),
            blob_columns: self.blob_columns.clone(),
            blob_loader: self.blob_loader.as_ref().map(BlobLoader::create_dry_run),
            matrix_splits: self.matrix_splits.clone(),
            first_id: self.first_id,
        }
    }

    /// Returns whether column `name` of `file` is omitted if the table lacks it, instead of refused.
    pub fn is_optional(&self, file: &InputFile, name: &str) -> bool {
        let is_image_path = file.fields.find(name).is_none()
            && name.strip_suffix("_path").is_some_and(|stem| {
                file.fields
                    .find(stem)
                    .is_some_and(|(_, field)| matches!(field.data_type(), DataType::Struct(_)))
            });
        is_image_path
            || is_pandas_index(file, name)
            || file.partition.iter().any(|column| column.key == name)
            || self.blob_loader.as_ref().is_some_and(|loader| loader.is_path_column(name))
    }

    /// Reads `rows` of all matrices together.
    fn read_vectors(&self, rows: Range<u64>) -> Result<ArrayRef> {
        let mut arrays = Vec::new();
        for matrix in &self.matrix_splits {
            let [start, end] = [rows.start, rows.end].map(|row| {
                row.saturating_sub(matrix.preceding_row_count)
                    .clamp(matrix.rows.start, matrix.rows.end)
            });
            // The first matrix is always read, so that a different dimension in another is an error.
            if start < end || arrays.is_empty() {
                arrays.push(matrix.split.file.read_vectors(start..end)?);
            }
        }
        concat(&arrays.iter().map(AsRef::as_ref).collect_vec())
            .context("the .npy files differ in their dimension")
    }
}

/// pandas saves an unnamed index under such a name, but only in shards where it is not a range.
pub(super) fn is_pandas_index(file: &InputFile, name: &str) -> bool {
    file.export.is_none() && name.starts_with("__index_level_") && name.ends_with("__")
}

fn create_column(name: &str, array: ArrayRef) -> Column {
    (Field::new(name, array.data_type().clone(), true).into(), array)
}

/// Hugging Face datasets store images and audio as such structs.
fn is_file_struct(array: &StructArray) -> bool {
    array.column_names().into_iter().sorted().eq(["bytes", "path"])
}

/// Returns the bytes as column `name`, and the paths as column `NAME_path`.
fn split_file_struct(name: &str, files: &StructArray, first_row: u64) -> Result<[Column; 2]> {
    // The children of a null struct may hold anything.
    let indexes = UInt32Array::new((0..files.len() as u32).collect(), files.nulls().cloned());
    let (bytes, paths) =
        (take(&files["bytes"], &indexes, None)?, take(&files["path"], &indexes, None)?);
    let [byte_nulls, path_nulls] = [&bytes, &paths].map(|array| array.logical_nulls());
    let is_reference = |&row: &usize| {
        byte_nulls.as_ref().is_some_and(|nulls| nulls.is_null(row))
            && path_nulls.as_ref().is_none_or(|nulls| nulls.is_valid(row))
    };
    if let Some(row) = (0..files.len()).find(is_reference) {
        bail!(
            "row {}, column '{name}': the value has a path but no bytes; embed the files, or import them from a column of paths",
            first_row + row as u64
        );
    }
    Ok([create_column(name, bytes), create_column(&format!("{name}_path"), paths)])
}
