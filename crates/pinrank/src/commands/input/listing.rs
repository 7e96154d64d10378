//! Expands the paths on the command line to files.

use std::collections::HashSet;
use std::ffi::OsStr;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use percent_encoding::percent_decode_str;
use walkdir::{DirEntry, WalkDir};

use super::table_formats::check_not_table;
use crate::commands::output::print_message;

pub(super) const BINARY_EXTENSIONS: &[&str] =
    &["parquet", "pq", "arrow", "arrows", "feather", "ipc", "npy"];
pub(super) const CSV_EXTENSIONS: &[&str] = &["csv", "tsv"];
const JSON_EXTENSIONS: &[&str] = &["jsonl", "ndjson", "json"];
const NULL_PARTITION_VALUE: &str = "__HIVE_DEFAULT_PARTITION__";
const MAX_PRINTED_PATH_COUNT: usize = 5;

/// The columns that directories named `KEY=VALUE` give to the files below them.
pub type Partition = Vec<(String, Option<String>)>;

pub struct ListedFile {
    /// The canonical path.
    pub path: PathBuf,
    pub partition: Partition,
}

/// Returns distinct files, in the order of `paths` and by name and number within a directory.
pub fn list_input_files(paths: &[PathBuf]) -> Result<Vec<ListedFile>> {
    check_matrix_order(paths)?;
    let (mut files, mut checked_directories) = (Vec::new(), HashSet::new());
    for root in paths {
        let mut add_files = || {
            for path in expand_path(root)? {
                let file = ListedFile {
                    path: path.canonicalize()?,
                    partition: parse_partition(root, &path)?,
                };
                let directories = file.path.ancestors().skip(1);
                directories
                    .take_while(|directory| checked_directories.insert(directory.to_path_buf()))
                    .try_for_each(check_not_table)?;
                files.push(file);
            }
            anyhow::Ok(())
        };
        add_files().with_context(|| root.display().to_string())?;
    }
    Ok(files.into_iter().unique_by(|file| file.path.clone()).collect())
}

fn expand_path(path: &Path) -> Result<Vec<PathBuf>> {
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        ensure!(metadata.is_file(), "not a regular file; an import reads its input twice");
        return Ok(vec![path.to_owned()]);
    }
    let extensions = [BINARY_EXTENSIONS, JSON_EXTENSIONS, CSV_EXTENSIONS].concat();
    let (mut files, mut skipped_paths) = (Vec::new(), Vec::new());
    let mut entries = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
    while let Some(entry) = entries.next().transpose()? {
        let is_directory = entry.file_type().is_dir();
        if is_hidden(&entry) {
            if is_directory {
                entries.skip_current_dir();
            }
            skipped_paths.push(entry.into_path());
        } else if is_directory {
            check_not_table(entry.path())?;
        } else if entry.file_type().is_file() && has_extension(entry.path(), &extensions) {
            files.push(entry.into_path());
        } else {
            skipped_paths.push(entry.into_path());
        }
    }
    if !skipped_paths.is_empty() {
        let names = skipped_paths.iter().take(MAX_PRINTED_PATH_COUNT).map(|path| path.display());
        print_message(format_args!(
            "Skipped {} paths that are hidden, temporary or of another extension, such as {}",
            skipped_paths.len(),
            names.format(", ")
        ));
    }
    ensure!(!files.is_empty(), "no file has one of the extensions {}", extensions.join(", "));
    Ok(sort_numbered_paths(files))
}

/// Spark and `export` keep unfinished output in such directories.
fn is_hidden(entry: &DirEntry) -> bool {
    let name = entry.file_name();
    entry.depth() > 0 && (name.as_encoded_bytes().starts_with(b".") || name == "_temporary")
}

/// Orders paths that differ only in their numbers by those numbers. Other paths keep their indexes,
/// and so do names of a fixed width, which may be hexadecimal.
fn sort_numbered_paths(mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
    let groups =
        paths.clone().into_iter().enumerate().into_group_map_by(|(_, path)| split_numbers(path).0);
    for group in groups.into_values() {
        if !group.iter().map(|(_, path)| path.as_os_str().len()).all_equal() {
            let (indexes, mut members): (Vec<_>, Vec<_>) = group.into_iter().unzip();
            members.sort_by_cached_key(|path| split_numbers(path).1);
            indexes.into_iter().zip(members).for_each(|(index, path)| paths[index] = path);
        }
    }
    paths
}

/// Returns the text around the numbers in `path`, and the numbers.
fn split_numbers(path: &Path) -> (Vec<String>, Vec<u128>) {
    let text = path.to_string_lossy();
    let parts =
        text.split(|character: char| character.is_ascii_digit()).filter(|part| !part.is_empty());
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    (parts.map(str::to_owned).collect(), numbers.filter_map(|digits| digits.parse().ok()).collect())
}

/// The order of .npy files decides their IDs, and a shell expands `*` to shard_10 before shard_2.
fn check_matrix_order(paths: &[PathBuf]) -> Result<()> {
    if !paths.iter().any(|path| has_extension(path, &["npy"])) {
        return Ok(());
    }
    let sorted_paths = sort_numbered_paths(paths.to_vec());
    if let Some((actual, expected)) =
        paths.iter().zip(&sorted_paths).find(|(actual, expected)| actual != expected)
    {
        bail!(
            "{} precedes {}, but rows of .npy files are numbered in the order of the files; \
             pass their directory, or list them in numeric order",
            actual.display(),
            expected.display()
        );
    }
    Ok(())
}

/// Parses the directories between `root` and the file `path`, and the partitions that enclose `root`.
fn parse_partition(root: &Path, path: &Path) -> Result<Partition> {
    let inner_count = path.components().count().saturating_sub(root.components().count() + 1);
    let (path, mut partition) = (std::path::absolute(path)?, Partition::new());
    for (index, name) in path.iter().rev().skip(1).map(OsStr::to_str).enumerate() {
        let decode = |text| percent_decode_str(text).decode_utf8().map(String::from);
        match name.and_then(|name| name.split_once('=')).filter(|(key, _)| !key.is_empty()) {
            Some((key, NULL_PARTITION_VALUE)) => partition.push((decode(key)?, None)),
            Some((key, value)) => partition.push((decode(key)?, Some(decode(value)?))),
            None if index < inner_count => {}
            None => break,
        }
    }
    partition.reverse();
    Ok(partition)
}

pub(super) fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|actual| {
        extensions.iter().any(|expected| actual.eq_ignore_ascii_case(expected))
    })
}
