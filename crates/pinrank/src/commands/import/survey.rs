//! The first pass over the input, before anything is written.

use std::collections::HashMap;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::Arc;

use anyhow::{Context, Result, bail, ensure};
use arrow::datatypes::Fields;
use futures::{StreamExt, stream};
use itertools::{Itertools, izip};
use percent_encoding::percent_decode_str;
use rayon::prelude::*;
use tokio::task::{block_in_place, spawn_blocking};

use super::duplicates::{Duplicate, DuplicateFinder};
use crate::commands::input::{
    Division, Format, InputFile, Inspection, PartitionColumn, PartitionSource, Split, SplitSummary,
    ValueStatistics, check_numeric_order, check_shard_groups, check_shard_keys,
    check_shard_numbers, have_consecutive_numbers, list_divisions, order_matrices_by_key,
    split_numbers,
};
use crate::commands::output::{create_progress_bar, print_message};

#[derive(Clone)]
pub(super) struct CountedSplit {
    pub split: Split,
    /// The split's rows within its file.
    pub rows: Range<u64>,
    /// The number of rows in earlier files. Matrices are counted separately from other files.
    pub preceding_row_count: u64,
}

/// The rows of one JSON or CSV file.
pub(super) struct TextFile {
    pub file: Arc<InputFile>,
    pub columns: ValueStatistics,
    row_count: u64,
}

#[derive(Default)]
pub(super) struct Survey {
    pub splits: Vec<CountedSplit>,
    /// The columns of all JSON files, CSV files and partitions together.
    pub text_columns: ValueStatistics,
    pub text_files: Vec<TextFile>,
    /// The splits of the .npy files that hold the vectors of `splits`, if those have none.
    pub matrix_splits: Vec<CountedSplit>,
    /// Whether rows get consecutive IDs, because the input has none for them.
    pub has_generated_ids: bool,
}

impl Survey {
    /// Refuses a repeated ID, because the order of commits would decide which row is kept.
    /// `matrix_column` is the name of the column that .npy files hold.
    pub async fn run(
        splits: Vec<Split>,
        inspection: Inspection,
        matrix_column: &str,
        job_count: usize,
    ) -> Result<Self> {
        let progress_bar = create_progress_bar("Checking input", splits.len() as u64);
        let (finder, inspection) = (Arc::new(DuplicateFinder::new()), Arc::new(inspection));
        let tasks = (0..).zip(splits.clone()).map(|(index, split)| {
            let (finder, inspection) = (finder.clone(), inspection.clone());
            let add_ids =
                move |ids: Vec<i64>| finder.add_ids(&ids, index).context("cannot write to TMPDIR");
            async move { spawn_blocking(move || split.inspect_rows(&inspection, add_ids)).await? }
        });
        let mut summaries = stream::iter(tasks).buffered(job_count).zip(stream::iter(splits));
        let (mut survey, mut row_counts) = (Self::default(), [0, 0]);
        while let Some((summary, split)) = summaries.next().await {
            let locate_error = |error| split.file.locate_error(error);
            let summary = summary.map_err(locate_error)?;
            survey.add_columns(&split.file, &summary, &inspection).map_err(locate_error)?;
            let previous = survey
                .splits
                .last()
                .filter(|previous| Arc::ptr_eq(&previous.split.file, &split.file));
            let start = previous.map_or(0, |previous| previous.rows.end);
            let row_count = &mut row_counts[usize::from(split.file.is_matrix())];
            let (rows, preceding_row_count) =
                (start..start + summary.row_count, *row_count - start);
            *row_count += summary.row_count;
            survey.splits.push(CountedSplit { split, rows, preceding_row_count });
            progress_bar.inc(1);
        }
        survey.check_range_indexes(&inspection)?;
        let has_matrices = survey.splits.iter().any(|counted| counted.split.file.is_matrix());
        let is_joined = has_matrices && row_counts[0] > 0 && !survey.has_column(matrix_column);
        survey.has_generated_ids =
            has_matrices && !(is_joined && survey.has_column(&inspection.id_column));
        block_in_place(|| survey.check_ids(&finder, !is_joined))?;
        if is_joined {
            survey.matrix_splits =
                survey.splits.extract_if(.., |counted| counted.split.file.is_matrix()).collect();
        }
        survey.check_file_order()?;
        if is_joined {
            survey.sort_matrices();
            survey.check_join(matrix_column)?;
        }
        Ok(survey)
    }

    fn add_columns(
        &mut self,
        file: &Arc<InputFile>,
        summary: &SplitSummary,
        inspection: &Inspection,
    ) -> Result<()> {
        let SplitSummary { columns, row_count, .. } = summary;
        self.text_columns.merge(columns)?;
        match self.text_files.last_mut() {
            Some(last) if Arc::ptr_eq(&last.file, file) => {
                last.columns.merge(columns)?;
                last.row_count += row_count;
            }
            _ if matches!(file.format, Format::Json { .. } | Format::Csv) => {
                let (file, columns) = (file.clone(), columns.clone());
                self.text_files.push(TextFile { file, columns, row_count: *row_count });
            }
            _ => {}
        }
        for PartitionColumn { key, value, .. } in &file.partition {
            let column = self.text_columns.add_member(key)?;
            if let Some(value) =
                value.as_ref().filter(|_| !inspection.typed_columns.contains_key(key))
            {
                column.add_untyped(value);
            }
        }
        Ok(())
    }

    /// Fails if a range index is a declared column or one of another file. Any other is omitted.
    fn check_range_indexes(&self, inspection: &Inspection) -> Result<()> {
        let splits = self.splits.iter().filter(|counted| !counted.rows.is_empty());
        let indexes = splits.filter_map(|CountedSplit { split, .. }| {
            Some((split.file.range_index.as_ref()?, split.file.path.display()))
        });
        for (name, path) in indexes.unique_by(|(name, _)| *name) {
            let is_partition = self.text_columns.list_members().any(|(key, _)| key == name);
            let message = format!(
                "{path}: the pandas range index '{name}' cannot be stored, because the rows do not \
                 hold its values; save it as a column, with reset_index() or index=True"
            );
            ensure!(
                !inspection.typed_columns.contains_key(name)
                    && !is_partition
                    && !self.has_column(name),
                message
            );
            print_message(message);
        }
        Ok(())
    }

    fn has_column(&self, name: &str) -> bool {
        self.text_files
            .iter()
            .flat_map(|text| text.columns.list_members())
            .any(|(key, _)| key == name)
            || self.splits.iter().any(|counted| counted.split.file.fields.find(name).is_some())
    }

    fn check_ids(&self, finder: &DuplicateFinder, has_matrix_ids: bool) -> Result<()> {
        for (index, CountedSplit { split, rows, .. }) in (0..).zip(&self.splits) {
            if has_matrix_ids && let Format::Npy { first_id, .. } = split.file.format {
                let ids = rows.clone().map(|row| first_id + row as i64).collect_vec();
                finder.add_ids(&ids, index).context("cannot write to TMPDIR")?;
            }
        }
        if let Some(Duplicate { id, split_indexes }) = finder.find_duplicate()? {
            let paths = split_indexes.map(|index| &self.splits[index as usize].split.file.path);
            let paths = paths.iter().dedup().map(|path| path.display()).join(" and ");
            bail!("ID {id} is repeated in {paths}; no row was written");
        }
        Ok(())
    }

    /// Fails if rows get their IDs or vectors from an order of files that is not numeric.
    fn check_file_order(&self) -> Result<()> {
        let files =
            self.splits.iter().chain(&self.matrix_splits).map(|counted| &counted.split.file);
        let [matrices, others] = [true, false].map(|is_matrix| {
            let files = files.clone().filter(|file| file.is_matrix() == is_matrix);
            files.map(|file| file.listed_path.clone()).dedup().collect_vec()
        });
        // Shards with IDs may have any order, if each is joined with the matrix of its own number.
        let numbers = [&matrices, &others]
            .map(|paths| paths.iter().map(|path| split_numbers(path).1).collect_vec());
        if !self.has_generated_ids && numbers[0] == numbers[1] {
            return Ok(());
        }
        check_numeric_order(&matrices)?;
        if !self.matrix_splits.is_empty() {
            check_numeric_order(&others)?;
        }
        Ok(())
    }

    /// Returns the splits of each matrix and of each joined file. Files without rows are omitted if
    /// the sides differ in length, because often only one side's writer saves an empty shard.
    fn list_shards(&self) -> [Vec<&[CountedSplit]>; 2] {
        let mut sides =
            [&self.matrix_splits, &self.splits].map(|splits| group_by_file(splits).collect_vec());
        if sides[0].len() != sides[1].len() {
            sides.iter_mut().for_each(|shards| shards.retain(|shard| sum_row_counts(shard) > 0));
        }
        sides
    }

    /// Gives the matrices the order of the joined files, if their names pair them.
    fn sort_matrices(&mut self) {
        let [matrices, files] = self.list_shards();
        let order = order_matrices_by_key(&divide_side(&matrices), &divide_side(&files));
        let Some(order) = order.filter(|order| !order.is_sorted()) else { return };
        print_message("The .npy files are joined by name, because their order differs.");
        let (mut splits, mut preceding_row_count) = (Vec::new(), 0);
        for matrix in order.into_iter().map(|index| matrices[index]) {
            splits.extend(
                matrix.iter().map(|split| CountedSplit { preceding_row_count, ..split.clone() }),
            );
            preceding_row_count += sum_row_counts(matrix);
        }
        self.matrix_splits = splits;
    }

    /// Returns whether the sides differ in their numbers of files, including empty ones, and neither
    /// has a gap.
    fn is_divided_differently(&self) -> bool {
        let [matrices, files] = [&self.matrix_splits, &self.splits]
            .map(|splits| list_paths(&group_by_file(splits).collect_vec()));
        matrices.len() != files.len() && have_consecutive_numbers(&matrices, &files)
    }

    /// Vectors are matched to rows by index alone, so any difference in length misaligns them.
    fn check_join(&self, matrix_column: &str) -> Result<()> {
        let [matrices, files] = self.list_shards();
        if matrices.len() == files.len() && !self.is_divided_differently() {
            let row_counts = files.iter().map(|file| sum_row_counts(file)).collect_vec();
            for (matrix, file, &row_count) in izip!(&matrices, &files, &row_counts) {
                let vector_count = sum_row_counts(matrix);
                let [matrix, file] = [matrix, file].map(|shard| shard[0].split.file.path.display());
                ensure!(
                    vector_count == row_count,
                    "{file} has {row_count} rows without a column '{matrix_column}', but {matrix} has {vector_count} vectors for them"
                );
            }
            check_shard_numbers(&list_paths(&matrices), &list_paths(&files), &row_counts)?;
        }
        let vector_count = sum_row_counts(&self.matrix_splits);
        ensure!(
            vector_count == self.count_rows(),
            "the input has {} rows without a column '{matrix_column}', but the .npy files have {vector_count} vectors for them",
            self.count_rows()
        );
        let (matrix_divisions, file_divisions) = (divide_side(&matrices), divide_side(&files));
        check_shard_keys(&matrix_divisions, &file_divisions)?;
        if matrices.len() != files.len() {
            check_shard_groups(&matrix_divisions, &file_divisions)?;
        }
        Ok(())
    }

    /// Fails if a value of a text file has two readings in its type among `text_fields`, or that of a
    /// partition among `stored_fields`.
    pub fn check_unambiguous(&self, text_fields: &Fields, stored_fields: &Fields) -> Result<()> {
        for file in self.list_files() {
            file.check_partition(stored_fields).map_err(|error| file.locate_error(error))?;
        }
        self.text_files.iter().try_for_each(|TextFile { file, columns, .. }| {
            file.check_unambiguous(columns, text_fields).map_err(|error| file.locate_error(error))
        })
    }

    /// Describes a key that only some rows of a JSON file have. It is decoded as null in the others.
    pub fn describe_omitted_key(&self) -> Option<String> {
        self.text_files.iter().find_map(|TextFile { file, columns, row_count }| {
            let name = columns.find_sparse_member(*row_count)?;
            Some(format!("{}: some rows lack column '{name}'", file.path.display()))
        })
    }

    /// Describes a directory in one of `sources` whose name sets one of the columns `fields`.
    pub fn describe_partition(
        &self,
        sources: &[PartitionSource],
        fields: &Fields,
    ) -> Option<String> {
        self.list_files().iter().find_map(|file| {
            let mut columns =
                file.partition.iter().filter(|column| sources.contains(&column.source));
            let key = &columns.find(|column| fields.find(&column.key).is_some())?.key;
            Some(format!(
                "{}: the name of the enclosing directory '{key}=...' sets column '{key}'",
                file.path.display()
            ))
        })
    }

    pub fn count_rows(&self) -> u64 {
        sum_row_counts(&self.splits)
    }

    pub fn list_files(&self) -> Vec<Arc<InputFile>> {
        self.splits.iter().map(|counted| counted.split.file.clone()).dedup_by(Arc::ptr_eq).collect()
    }

    pub fn find_split(&self, file: &Arc<InputFile>, row: u64) -> Result<&CountedSplit> {
        let mut splits =
            self.splits.iter().filter(|counted| Arc::ptr_eq(&counted.split.file, file));
        splits
            .find(|counted| counted.rows.contains(&row))
            .with_context(|| format!("{} has no row {row}", file.path.display()))
    }

    /// Returns the splits of each file.
    pub fn group_splits(&self) -> impl Iterator<Item = &[CountedSplit]> {
        group_by_file(&self.splits)
    }

    /// Returns a fingerprint of all files if a row's vector depends on them, or else an empty string.
    pub fn compute_join_fingerprint(&self) -> String {
        if self.matrix_splits.is_empty() {
            return String::new();
        }
        let files =
            self.splits.iter().chain(&self.matrix_splits).map(|counted| &counted.split.file);
        let text = files.map(|file| format!("{:?} {}", file.path, file.fingerprint)).join("\n");
        format!("/{}", blake3::hash(text.as_bytes()))
    }

    /// Blocks. Returns a hash of the contents on which the rows of each file depend, by path.
    pub fn hash_files(&self) -> Result<HashMap<PathBuf, String>> {
        let files =
            self.splits.iter().chain(&self.matrix_splits).map(|counted| &counted.split.file);
        let files = files.dedup_by(|first, second| Arc::ptr_eq(first, second)).collect_vec();
        let hashes = files.par_iter().map(|file| {
            Ok(file.hash_contents().map_err(|error| file.locate_error(error))?.to_string())
        });
        let mut hashes: Vec<_> = hashes.collect::<Result<_>>()?;
        if !self.matrix_splits.is_empty() {
            let shared_hash = blake3::hash(hashes.concat().as_bytes());
            hashes.iter_mut().for_each(|hash| *hash = format!("{hash}/{shared_hash}"));
        }
        Ok(files.iter().map(|file| file.path.clone()).zip(hashes).collect())
    }

    /// Fails unless the input has all rows of each export that it has a file of.
    pub fn check_exports(&self) -> Result<()> {
        let row_counts = self.splits.iter().filter_map(|CountedSplit { split, rows, .. }| {
            Some((split.file.export.as_ref()?, rows.end - rows.start))
        });
        for (export, row_count) in row_counts.into_grouping_map().sum() {
            ensure!(
                row_count == export.row_count,
                "the export of table '{}' is incomplete: the files have {row_count} of its {} rows; --allow-partial imports them anyway",
                export.table,
                export.row_count
            );
        }
        Ok(())
    }
}

fn group_by_file(splits: &[CountedSplit]) -> impl Iterator<Item = &[CountedSplit]> {
    splits.chunk_by(|first, second| Arc::ptr_eq(&first.split.file, &second.split.file))
}

fn sum_row_counts(splits: &[CountedSplit]) -> u64 {
    splits.iter().map(|split| split.rows.end - split.rows.start).sum()
}

fn divide_side(files: &[&[CountedSplit]]) -> Vec<Division> {
    list_divisions(izip!(list_paths(files), files.iter().map(|file| sum_row_counts(file))))
}

/// Decodes the paths, because writers of partitions percent-encode their keys.
fn list_paths(shards: &[&[CountedSplit]]) -> Vec<PathBuf> {
    let names = shards.iter().map(|splits| splits[0].split.file.listed_path.to_string_lossy());
    names.map(|name| percent_decode_str(&name).decode_utf8_lossy().into_owned().into()).collect()
}
