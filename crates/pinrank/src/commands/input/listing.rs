//! Expands the paths on the command line to files.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use walkdir::{DirEntry, WalkDir};

use crate::commands::output::print_message;

pub(super) const BINARY_EXTENSIONS: &[&str] =
    &["parquet", "pq", "arrow", "arrows", "feather", "ipc", "npy"];
const JSON_EXTENSIONS: &[&str] = &["jsonl", "ndjson", "json"];

/// Returns distinct canonical paths, in the order of `paths` and by name within a directory.
pub fn list_input_files(paths: &[PathBuf]) -> Result<Vec<PathBuf>> {
    let mut files = Vec::new();
    for path in paths {
        files.extend(expand_path(path).with_context(|| path.display().to_string())?);
    }
    Ok(files.into_iter().unique().collect())
}

fn expand_path(path: &Path) -> Result<Vec<PathBuf>> {
    let metadata = path.metadata()?;
    if !metadata.is_dir() {
        ensure!(metadata.is_file(), "not a regular file; an import reads its input twice");
        return Ok(vec![path.canonicalize()?]);
    }
    let extensions = [BINARY_EXTENSIONS, JSON_EXTENSIONS].concat();
    let (mut files, mut ignored_count) = (Vec::new(), 0);
    let entries = WalkDir::new(path).follow_links(true).sort_by_file_name().into_iter();
    for entry in entries.filter_entry(|entry| entry.depth() == 0 || !is_hidden(entry)) {
        let entry = entry?;
        if entry.file_type().is_file() && has_extension(entry.path(), &extensions) {
            files.push(entry.path().canonicalize()?);
        } else if !entry.file_type().is_dir() {
            ignored_count += 1;
        }
    }
    ensure!(!files.is_empty(), "no file has one of the extensions {}", extensions.join(", "));
    if ignored_count > 0 {
        print_message(format_args!(
            "{}: files ignored for their extension: {ignored_count}",
            path.display()
        ));
    }
    Ok(files)
}

/// Spark and pyarrow use these prefixes for markers and unfinished output, and so does `export`.
fn is_hidden(entry: &DirEntry) -> bool {
    matches!(entry.file_name().as_encoded_bytes(), [b'.' | b'_', ..])
}

pub(super) fn has_extension(path: &Path, extensions: &[&str]) -> bool {
    path.extension().is_some_and(|actual| {
        extensions.iter().any(|expected| actual.eq_ignore_ascii_case(expected))
    })
}
