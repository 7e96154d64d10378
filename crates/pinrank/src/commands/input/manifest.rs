//! The order of the input files: that of a manifest, or else that of their numbers.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;

use super::listing::ListedFile;
use super::numbering::list_sequence_numbers;
use super::object::is_url;

/// Where a file is read.
#[derive(Clone, Copy)]
pub(super) struct Position {
    pub index: usize,
    pub manifest_line: Option<u64>,
}

/// Returns the position of each of `files`. `is_matrix` says which of them are .npy files.
pub(super) fn order_files(
    files: &[ListedFile],
    is_matrix: &[bool],
    manifest: Option<&Path>,
) -> Result<Vec<Position>> {
    if let Some(path) = manifest {
        ensure!(is_matrix.contains(&true), "--manifest is for .npy files, but the input has none");
        return read_manifest(path, files, is_matrix)
            .with_context(|| format!("manifest {}", path.display()));
    }
    let create_position = |index| Position { index, manifest_line: None };
    let mut positions = (0..files.len()).map(create_position).collect_vec();
    for side in split_sides(0..files.len(), is_matrix) {
        for (&slot, index) in side.iter().zip(sort_by_number(&side, files).into_iter().flatten()) {
            positions[index].index = slot;
        }
    }
    Ok(positions)
}

/// Divides `indexes` into those of matrices and the others.
fn split_sides(indexes: impl Iterator<Item = usize>, is_matrix: &[bool]) -> [Vec<usize>; 2] {
    let sides: (Vec<_>, Vec<_>) = indexes.partition(|&index| is_matrix[index]);
    sides.into()
}

/// Sorts `indexes` of `files`, or returns `None` if the names give them no order.
fn sort_by_number(indexes: &[usize], files: &[ListedFile]) -> Option<Vec<usize>> {
    if indexes.len() <= 1 {
        return Some(indexes.to_vec());
    }
    let paths = indexes.iter().map(|&index| &*files[index].listed_path).collect_vec();
    let numbers = list_sequence_numbers(&paths)?;
    Some(numbers.into_iter().zip(indexes).sorted().map(|(_, &index)| index).collect())
}

/// Fails unless the manifest at `path` lists each of `files` exactly once.
fn read_manifest(path: &Path, files: &[ListedFile], is_matrix: &[bool]) -> Result<Vec<Position>> {
    let (resolver, directory) = (PathResolver::new(files)?, path.parent().unwrap_or(path));
    // With the default terminator, a record that follows CRLF has the line number of its predecessor.
    let terminator = csv::Terminator::Any(b'\n');
    let mut reader = csv::ReaderBuilder::new()
        .has_headers(false)
        .flexible(true)
        .terminator(terminator)
        .from_path(path)?;
    let (mut positions, mut next_index) = (vec![None; files.len()], 0);
    for record in reader.records() {
        let record = record?;
        let line = record.position().map_or(0, csv::Position::line);
        let mut add_entry = |entry: &str| {
            let path = if is_url(entry.as_ref()) { entry.into() } else { directory.join(entry) };
            let indexes = resolver.find_files(&path)?;
            for side in split_sides(indexes.into_iter(), is_matrix) {
                let side = sort_by_number(&side, files).context(
                    "the files of this directory have no order, because their names differ in \
                     more than one number; list each of them",
                )?;
                for index in side {
                    let position = Position { index: next_index, manifest_line: Some(line) };
                    ensure!(
                        positions[index].replace(position).is_none(),
                        "{} is listed twice; files that share a matrix belong on one line",
                        files[index].listed_path.display()
                    );
                    next_index += 1;
                }
            }
            Ok(())
        };
        for entry in record.iter().map(str::trim).filter(|entry| !entry.is_empty()) {
            add_entry(entry).with_context(|| format!("line {line}: '{entry}'"))?;
        }
    }
    let positions = positions.into_iter().zip(files).map(|(position, file)| {
        position.with_context(|| format!("no line lists {}", file.listed_path.display()))
    });
    positions.collect()
}

/// Finds the input files at or below a path.
struct PathResolver {
    /// The sorted paths of the files, with their indexes. Only their directories are canonical,
    /// because a symlink into a cache belongs to the directory that holds the link.
    paths: Vec<(PathBuf, usize)>,
}

impl PathResolver {
    fn new(files: &[ListedFile]) -> Result<Self> {
        let paths = files
            .iter()
            .zip(0..)
            .map(|(file, index)| anyhow::Ok((resolve_directories(&file.listed_path)?, index)));
        Ok(Self { paths: paths.process_results(|paths| paths.sorted().collect())? })
    }

    fn find_files(&self, path: &Path) -> Result<Vec<usize>> {
        let path = resolve_directories(path)?;
        let paths = &self.paths[self.paths.partition_point(|(listed, _)| *listed < path)..];
        match paths.partition_point(|(listed, _)| listed.starts_with(&path)) {
            0 => bail!("it is not among the input files, and contains none"),
            count => Ok(paths[..count].iter().map(|&(_, index)| index).collect()),
        }
    }
}

fn resolve_directories(path: &Path) -> Result<PathBuf> {
    if is_url(path) {
        return Ok(path.to_owned());
    }
    let path = std::path::absolute(path)?;
    Ok(match (path.metadata()?.is_file(), path.parent(), path.file_name()) {
        (true, Some(directory), Some(name)) => directory.canonicalize()?.join(name),
        _ => path.canonicalize()?,
    })
}
