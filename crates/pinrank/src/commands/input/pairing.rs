//! Pairs .npy files with the files that hold the other columns of their rows. Only a manifest or
//! equal names pair them, never their order: a missing shard would shift every later one.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use anyhow::{Result, bail, ensure};
use itertools::Itertools;

use super::InputFile;
use super::numbering::{list_sequence_numbers, list_stems, remove_common_prefix, split_numbers};

/// An input file whose rows were counted.
pub struct Shard<'a> {
    path: &'a Path,
    row_count: u64,
    manifest_line: Option<u64>,
    pub is_matrix: bool,
}

impl<'a> Shard<'a> {
    pub fn new(file: &'a InputFile, row_count: u64) -> Self {
        let InputFile { listed_path, manifest_line, .. } = file;
        Self {
            path: listed_path,
            row_count,
            manifest_line: *manifest_line,
            is_matrix: file.is_matrix(),
        }
    }
}

/// What the matrices and the files of the same rows have in common.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
enum Key {
    ManifestLine(u64),
    OnlyFile,
    Directory(PathBuf),
    Stem(PathBuf),
    Number(u128),
}

/// Returns the indexes of `matrices` in the order in which the rows of `files` get their vectors.
/// Both sides are in the order of the manifest, if there is one.
pub fn order_matrices(matrices: &[Shard], files: &[Shard]) -> Result<Vec<usize>> {
    let sides = [matrices, files];
    let keys = choose_keys(sides);
    let mut groups = BTreeMap::<_, [Vec<&Shard>; 2]>::new();
    for side in 0..2 {
        for (key, shard) in keys[side].iter().zip(sides[side]) {
            groups.entry(key).or_default()[side].push(shard);
        }
    }
    groups.iter().try_for_each(|(key, group)| check_group(key, group, sides))?;
    // Files and matrices without rows may lack a partner, and may be anywhere.
    let file_indexes: BTreeMap<_, _> = keys[1].iter().zip(0_usize..).collect();
    Ok((0..matrices.len()).sorted_by_key(|&index| file_indexes.get(&keys[0][index])).collect())
}

/// Returns the key of each file of both sides. Only the files of a manifest's line share one.
fn choose_keys(sides: [&[Shard]; 2]) -> [Vec<Key>; 2] {
    if sides[0][0].manifest_line.is_some() {
        let lines = sides.map(|side| side.iter().filter_map(|shard| shard.manifest_line));
        return lines.map(|lines| lines.map(Key::ManifestLine).collect());
    }
    if sides.map(<[_]>::len) == [1, 1] {
        return [vec![Key::OnlyFile], vec![Key::OnlyFile]];
    }
    let paths = sides.map(list_paths);
    let directories = paths.each_ref().map(|paths| list_directories(paths));
    if directories.iter().all(|side| side.iter().all_unique())
        && directories[0].iter().sorted().eq(directories[1].iter().sorted())
    {
        return directories.map(|side| side.into_iter().map(Key::Directory).collect());
    }
    // Two numbers may have another order on each side, so only one may differ.
    if let [Some(matrices), Some(files)] =
        paths.each_ref().map(|paths| list_sequence_numbers(paths))
    {
        return [matrices, files].map(|side| side.into_iter().map(Key::Number).collect());
    }
    paths.map(|paths| remove_common_prefix(list_stems(&paths)).into_iter().map(Key::Stem).collect())
}

fn list_directories(paths: &[&Path]) -> Vec<PathBuf> {
    let get_directory = |path: &&Path| {
        let mut path = std::path::absolute(path).unwrap_or_else(|_| path.into());
        path.pop();
        path
    };
    paths.iter().map(get_directory).collect()
}

/// Fails unless the matrices and the files that have `key` hold equally many rows.
fn check_group(key: &Key, group: &[Vec<&Shard>; 2], sides: [&[Shard]; 2]) -> Result<()> {
    let [vector_count, row_count] =
        group.each_ref().map(|side| side.iter().map(|shard| shard.row_count).sum::<u64>());
    let advise_manifest = || {
        format!(
            "add the missing file, rename the files, or pass --manifest FILE. Each line of that \
             CSV file lists .npy files and the files or directories with their rows, as in '{},{}'",
            sides[0][0].path.display(),
            sides[1][0].path.display()
        )
    };
    match (key, &group[0][..], &group[1][..]) {
        (Key::ManifestLine(line), ..) => ensure!(
            vector_count == row_count,
            "line {line} of the manifest lists {row_count} rows, but {vector_count} vectors for them"
        ),
        (_, [first, second, ..], _) | (_, _, [first, second, ..]) => bail!(
            "{} and {} have the same stem; {}",
            first.path.display(),
            second.path.display(),
            advise_manifest()
        ),
        _ if vector_count == row_count => {}
        (_, [matrix], [file]) if sides[0].len() == sides[1].len() => bail!(
            "{} has {row_count} rows, but {} has {vector_count} vectors for them",
            file.path.display(),
            matrix.path.display()
        ),
        (_, [matrix], [file]) => bail!(
            "{} has {row_count} rows, but {} has {vector_count} vectors for them; {}",
            file.path.display(),
            matrix.path.display(),
            advise_manifest()
        ),
        (_, [shard], _) | (_, _, [shard]) => bail!(
            "{} has no {} with its stem or its number; {}",
            shard.path.display(),
            if shard.is_matrix { "file of rows" } else { ".npy file" },
            advise_manifest()
        ),
        (_, [], []) => unreachable!("a key belongs to a file"),
    }
    Ok(())
}

/// Fails if the names of `shards`, whose rows get consecutive IDs in this order, have numbers that
/// leave room for a missing file. `has_first_id` is whether the user gave the ID of the first row.
pub fn check_generated_ids(shards: &[Shard], has_first_id: bool) -> Result<()> {
    const ADVICE: &str =
        "pass --manifest FILE, a file that lists the input files in order, one on each line";
    let paths = list_paths(shards);
    let is_unnumbered = list_stems(&paths).iter().map(|stem| split_numbers(stem).1).all_equal();
    if is_unnumbered || shards[0].manifest_line.is_some() {
        return Ok(());
    }
    let Some(numbers) = list_sequence_numbers(&paths) else {
        bail!(
            "rows get consecutive IDs in the order of the files, but names such as {} and {} differ \
             in more than one number; rename the files, or {ADVICE}",
            paths[0].display(),
            paths[1].display()
        );
    };
    ensure!(
        has_first_id || numbers[0] <= 1,
        "the files are numbered from {}, so earlier ones may be missing; pass the ID of the first \
         row of {} as --first-id",
        numbers[0],
        paths[0].display()
    );
    // A number is the index of its file, or the offset of the file's first row.
    let find_gap = |get_step: fn(&Shard) -> u64| {
        (1..shards.len()).find(|&index| {
            numbers[index] - numbers[index - 1] != get_step(&shards[index - 1]).into()
        })
    };
    if let (Some(first), Some(second)) = (find_gap(|_| 1), find_gap(|shard| shard.row_count)) {
        let index = first.max(second);
        bail!(
            "a file is missing between {} and {}, so later rows would get other IDs; add it, or {ADVICE}",
            paths[index - 1].display(),
            paths[index].display()
        );
    }
    Ok(())
}

fn list_paths<'a>(shards: &[Shard<'a>]) -> Vec<&'a Path> {
    shards.iter().map(|shard| shard.path).collect()
}
