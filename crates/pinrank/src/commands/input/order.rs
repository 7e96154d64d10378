//! The order of numbered files. It decides which rows get the vectors of .npy files.

use std::collections::{HashSet, VecDeque};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use itertools::Itertools;

/// Orders `paths`, which are sorted by name, by their numbers.
pub(super) fn sort_numbered_paths(paths: Vec<PathBuf>) -> Vec<PathBuf> {
    let mut paths = sort_within_groups(paths);
    if find_inversion(&paths).is_some() {
        paths.sort_by_cached_key(|path| {
            let (texts, numbers) = split_numbers(&Path::new(".").join(path));
            texts.into_iter().zip(numbers.into_iter().chain([0])).collect_vec()
        });
    }
    paths
}

/// Fails unless `paths` are in numeric order. A shell expands `*` to shard_10 before shard_2.
pub fn check_numeric_order(paths: &[PathBuf]) -> Result<()> {
    let sorted_paths = sort_within_groups(paths.to_vec());
    let difference = paths.iter().zip(&sorted_paths).find(|(actual, expected)| actual != expected);
    if let Some((actual, expected)) = difference.or_else(|| find_inversion(paths)) {
        bail!(
            "{} precedes {}, but rows of .npy files are numbered in the order of the files; \
             pass their parent directory, or list them in numeric order",
            actual.display(),
            expected.display()
        );
    }
    Ok(())
}

/// Fails if a missing shard pairs a matrix with another file than the one of its own number or name.
pub fn check_shard_numbers(matrices: &[PathBuf], files: &[PathBuf]) -> Result<()> {
    if matrices.len() == files.len()
        && let Some(index) =
            find_mismatched_shard(matrices, files).or_else(|| find_mismatched_name(matrices, files))
    {
        bail!(
            "{} would be joined with {}, which has another number or name; a shard is missing, \
             or the files of each shard must be renamed to the same number",
            matrices[index].display(),
            files[index].display()
        );
    }
    Ok(())
}

/// Compares the first varying number of each side and, unless it identifies the shards, all of them.
fn find_mismatched_shard(matrices: &[PathBuf], files: &[PathBuf]) -> Option<usize> {
    let [left, right] = [matrices, files].map(list_number_columns);
    let find_start = |columns: &[Vec<u128>]| columns.iter().position(|column| is_varying(column));
    let (left_start, right_start) = (find_start(&left)?, find_start(&right)?);
    match find_mismatched_number(&left[left_start], &right[right_start]) {
        Some(index) if have_same_unit(&left[left_start], &right[right_start]) => {
            return Some(index);
        }
        None if left[left_start].iter().all_unique() => return None,
        _ => {}
    }
    // A key has several numbers in 2024-01-29 or rank_0_part_1. The digits of a hash are no key.
    let width = (left.len() - left_start).max(right.len() - right_start);
    if width == 1 || !has_one_pattern(matrices) || !has_one_pattern(files) {
        return None;
    }
    // The constant number before a day is its month. The one before an index is not in the key.
    let keys = [&left[left_start..], &right[right_start..]];
    if keys.iter().any(|columns| columns.len() < width && is_index_or_offset(&columns[0])) {
        return None;
    }
    let left = &left[left.len().checked_sub(width)?..];
    let right = &right[right.len().checked_sub(width)?..];
    let [left_keys, right_keys]: [HashSet<Vec<u128>>; 2] = [left, right].map(|columns| {
        (0..files.len()).map(|index| columns.iter().map(|column| column[index]).collect()).collect()
    });
    if left_keys.is_disjoint(&right_keys) {
        return None;
    }
    left.iter().zip(right).filter_map(|(left, right)| find_mismatched_number(left, right)).min()
}

/// Compares keys that are not decimal, such as categories or hashes, if both sides have at least
/// half of them.
fn find_mismatched_name(matrices: &[PathBuf], files: &[PathBuf]) -> Option<usize> {
    if has_one_pattern(matrices) || has_one_pattern(files) {
        return None;
    }
    let [left, right] = [matrices, files].map(list_text_keys);
    let right_keys: HashSet<_> = right.iter().collect();
    let shared_keys: HashSet<_> = left.iter().filter(|key| right_keys.contains(key)).collect();
    // Hexadecimal indexes may count from 0 on one side and from 1 on the other.
    let first_indexes = [&left[0], &right[0]].map(|key| key.parse::<u8>());
    if shared_keys.len() * 2 < left.len()
        || matches!(first_indexes, [Ok(0), Ok(1)] | [Ok(1), Ok(0)])
    {
        return None;
    }
    // One key may abbreviate the other, as `val` does `validation`.
    left.iter().zip(&right).position(|(left, right)| {
        !(has_one_pattern(&[left, right]) || left.starts_with(right) || right.starts_with(left))
    })
}

/// Returns each path without the leading and trailing alphanumeric tokens that all `paths` have,
/// or only its first other token if that is unique.
fn list_text_keys(paths: &[PathBuf]) -> Vec<String> {
    let names = paths.iter().map(|path| path.to_string_lossy().to_lowercase()).collect_vec();
    let is_separator = |character: char| !character.is_alphanumeric();
    let mut keys: Vec<VecDeque<_>> =
        names.iter().map(|name| name.split(is_separator).collect()).collect();
    while let Ok(Some(_)) = keys.iter().map(VecDeque::front).all_equal_value() {
        keys.iter_mut().for_each(|tokens| _ = tokens.pop_front());
    }
    while let Ok(Some(_)) = keys.iter().map(VecDeque::back).all_equal_value() {
        keys.iter_mut().for_each(|tokens| _ = tokens.pop_back());
    }
    if keys.iter().map(VecDeque::front).all_unique() {
        keys.iter_mut().for_each(|tokens| tokens.truncate(1));
    }
    keys.iter().map(|tokens| tokens.iter().join("_")).collect()
}

/// Returns whether `paths` differ only in their numbers.
fn has_one_pattern(paths: &[impl AsRef<Path>]) -> bool {
    paths.iter().map(|path| split_numbers(path.as_ref()).0).all_equal()
}

/// Returns whether `numbers` may count shards or rows from 0 or 1, unlike the days 1, 8 and 15.
fn is_index_or_offset(numbers: &[u128]) -> bool {
    let is_consecutive = numbers.windows(2).all(|pair| pair[0].abs_diff(pair[1]) <= 1);
    let exceeds_month = numbers.iter().any(|&number| number > 31);
    numbers[0] == 0 || (numbers[0] == 1 && (is_consecutive || exceeds_month))
}

/// Returns the first index at which the numbers stop being equal, or 1 apart, throughout.
fn find_mismatched_number(left: &[u128], right: &[u128]) -> Option<usize> {
    (0..left.len()).find(|&index| {
        left[index].abs_diff(right[index]) > 1
            || left[index].cmp(&right[index]) != left[0].cmp(&right[0])
    })
}

/// Returns whether both sides count in one unit, such as shards, rows or dates.
fn have_same_unit(left: &[u128], right: &[u128]) -> bool {
    if left.first() == right.first() && left.last() == right.last() {
        return true;
    }
    if ![left, right].iter().all(|numbers| numbers.is_sorted_by(|first, second| first < second)) {
        return false;
    }
    let counts_shards = |numbers: &[u128]| numbers.windows(2).any(|pair| pair[1] - pair[0] <= 2);
    match (counts_shards(left), counts_shards(right)) {
        // The ranges overlap or are adjacent.
        (true, true) => {
            Some(&left[0].max(right[0]).saturating_sub(1)) <= left.last().min(right.last())
        }
        // A shard's index can equal another shard's row offset or day by coincidence.
        (true, false) if left[0] <= 1 => false,
        (false, true) if right[0] <= 1 => false,
        _ => left.iter().any(|number| right.binary_search(number).is_ok()),
    }
}

/// Returns the first number of each of `paths`, then the second, up to the last that varies.
fn list_number_columns(paths: &[PathBuf]) -> Vec<Vec<u128>> {
    let numbers = paths.iter().map(|path| split_numbers(path).1).collect_vec();
    let column_count = numbers.iter().map(Vec::len).min().unwrap_or(0);
    let get_column = |index: usize| numbers.iter().map(|numbers| numbers[index]).collect_vec();
    let mut columns = (0..column_count).map(get_column).collect_vec();
    while columns.pop_if(|column| !is_varying(column)).is_some() {}
    columns
}

fn is_varying(numbers: &[u128]) -> bool {
    !numbers.iter().all_equal()
}

/// Returns the text around the numbers in `path`, and the numbers.
pub fn split_numbers(path: &Path) -> (Vec<String>, Vec<u128>) {
    let text = path.to_string_lossy();
    let parts =
        text.split(|character: char| character.is_ascii_digit()).filter(|part| !part.is_empty());
    let numbers = text.split(|character: char| !character.is_ascii_digit());
    (parts.map(str::to_owned).collect(), numbers.filter_map(|digits| digits.parse().ok()).collect())
}

/// Orders paths that differ only in their numbers by those numbers. Other paths keep their indexes,
/// and so do names of a fixed width, which may be hexadecimal.
fn sort_within_groups(mut paths: Vec<PathBuf>) -> Vec<PathBuf> {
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

/// Returns adjacent paths whose first difference is that a number precedes a smaller and shorter
/// one, whatever follows it, as emb_19_f3a9 precedes emb_2_07bc.
fn find_inversion(paths: &[PathBuf]) -> Option<(&PathBuf, &PathBuf)> {
    paths.iter().tuple_windows().find(|&(first, second)| {
        let [first, second] = [first, second].map(|path| path.as_os_str().as_encoded_bytes());
        let prefix_length = first.iter().zip(second).take_while(|(a, b)| a == b).count();
        let start = first[..prefix_length].iter().rposition(|byte| !byte.is_ascii_digit());
        let start = start.map_or(0, |index| index + 1);
        let numbers = parse_number(&first[start..]).zip(parse_number(&second[start..]));
        numbers.is_some_and(|(first, second)| first.0 > second.0 && first.1 > second.1)
    })
}

/// Returns the number at the start of `bytes` and its digit count, unless it may be hexadecimal.
fn parse_number(bytes: &[u8]) -> Option<(u128, usize)> {
    let digit_count = bytes.iter().take_while(|byte| byte.is_ascii_hexdigit()).count();
    Some((str::from_utf8(&bytes[..digit_count]).ok()?.parse().ok()?, digit_count))
}
