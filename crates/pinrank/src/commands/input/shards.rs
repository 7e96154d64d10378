//! Finds a missing shard in the names of two sides that have equally many.

use std::collections::{HashMap, HashSet};
use std::path::{Path, PathBuf};

use anyhow::{Result, bail};
use itertools::{Itertools, izip};
use regex::{Captures, Regex};

use super::listing::NULL_PARTITION_VALUE;
use super::order::split_numbers;

/// Replaces every spelling of a null key.
pub(super) const NULL_TOKEN: &str = "null";
/// A date, a month, and the time that follows a date. Each group is a part of one number.
const DATE_PATTERNS: [&str; 3] = [
    r"(^|\D)((?:19|20)\d\d)(?:[-_./]|/month=)(1[0-2]|0?[1-9])(?:[-_./]|/day=)([12]\d|3[01]|0?[1-9])(\D)",
    r"(^|\D)((?:19|20)\d\d)(?:[-_./]|/month=)(1[0-2]|0[1-9])(\D)",
    r"((?:19|20)\d{6}[-_T ])([0-2]\d)[-_.:]([0-5]\d)(?:[-_.:]([0-5]\d))?(\D)",
];
/// A number that is no month, because it ends a model's name or counts the shards.
const UNRELATED_NUMBER_PATTERN: &str = r"(\pL|[-_.]of[-_.]0*)[1-9]\d?\D";

/// Fails if a missing shard pairs a matrix with another file than the one of its own number or name.
/// Each of `row_counts` is that of both a matrix and a file.
pub fn check_shard_numbers(
    matrices: &[PathBuf],
    files: &[PathBuf],
    row_counts: &[u64],
) -> Result<()> {
    if list_distinct_tokens(matrices) == list_distinct_tokens(files) {
        return Ok(());
    }
    if let Some(index) = find_mismatched_shard(matrices, files, row_counts)
        .or_else(|| find_mismatched_name(matrices, files, list_text_keys))
        .or_else(|| find_mismatched_name(matrices, files, list_word_keys))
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

/// Returns whether both sides count from 0, or both from 1, without a gap.
pub fn have_consecutive_numbers(matrices: &[PathBuf], files: &[PathBuf]) -> bool {
    let sides = [matrices, files].map(list_number_columns);
    [0, 1].into_iter().any(|origin| {
        sides.iter().all(|columns| {
            (skip_constant_columns(columns).first())
                .is_some_and(|numbers| izip!(numbers, origin..).all(|(&left, right)| left == right))
        })
    })
}

/// Rewrites 2024-01-30 as 20240130, and likewise for each of [`DATE_PATTERNS`] that all `paths` have.
fn normalize_dates(paths: &[PathBuf]) -> Vec<PathBuf> {
    let mut names = paths.iter().map(|path| path.to_string_lossy().into_owned()).collect_vec();
    let join_parts = |captures: &Captures| {
        let groups = captures.iter().skip(1).flatten().map(|group| group.as_str()).collect_vec();
        let [prefix, parts @ .., suffix] = &groups[..] else { unreachable!() };
        format!("{prefix}{:0>2}{suffix}", parts.iter().format(""))
    };
    for pattern in DATE_PATTERNS {
        let pattern = Regex::new(pattern).expect("the pattern is valid");
        if names.iter().all(|name| pattern.is_match(name)) {
            names = names.iter().map(|name| pattern.replace_all(name, join_parts).into()).collect();
        }
    }
    names.into_iter().map_into().collect()
}

/// Compares the first varying number of each side and, unless it identifies the shards, all of them.
/// Sides that count differently must have their gaps at the same indexes.
fn find_mismatched_shard(
    matrices: &[PathBuf],
    files: &[PathBuf],
    row_counts: &[u64],
) -> Option<usize> {
    let sides = [matrices, files].map(normalize_dates);
    let columns = sides.each_ref().map(|paths| list_number_columns(paths));
    let keys = columns.each_ref().map(|columns| skip_constant_columns(columns));
    if keys[0] == keys[1] {
        return None;
    }
    if let [[left, ..], [right, ..]] = keys {
        if are_numbered_independently(left, right, row_counts) {
            return None;
        }
        match find_mismatched_number(left, right) {
            Some(index) if have_same_unit(left, right) => return Some(index),
            None if left.iter().all_unique() => {
                let is_shifted = left[1] == right[0] || right[1] == left[0];
                let may_count_from_0_and_1 = left[0].min(right[0]) == 0
                    && !have_common_stem(matrices, files)
                    && ![matrices, files].into_iter().any(lacks_shards);
                return (is_shifted && !may_count_from_0_and_1).then_some(0);
            }
            _ => {}
        }
        if let Some([left, right]) = align_date_parts(matrices, files, [left, right])
            && !are_numbered_independently(&left, &right, row_counts)
        {
            return izip!(left, right).position(|(left, right)| left != right);
        }
        // A date may lack its year on one side, so the original names are tried too.
        if let Some([left, right]) = align_composite_keys(&sides[0], &sides[1])
            .or_else(|| align_composite_keys(matrices, files))
        {
            let columns = left.iter().zip(&right);
            return columns.filter_map(|(left, right)| find_mismatched_number(left, right)).min();
        }
    }
    // Unless most shards have one size, a missing one would have paired different row counts.
    if row_counts.iter().counts().into_values().max()? * 2 < row_counts.len() {
        return None;
    }
    let left_gaps = list_gaps(&sides[0], keys[0], row_counts).unwrap_or_default();
    let right_gaps = list_gaps(&sides[1], keys[1], row_counts).unwrap_or_default();
    left_gaps.symmetric_difference(&right_gaps).min().copied()
}

/// Returns the first varying number of the original names, if one of `normalized_columns` has dates
/// and the other has days or months, as for 2024-05 beside month=5.
fn align_date_parts(
    matrices: &[PathBuf],
    files: &[PathBuf],
    normalized_columns: [&[u128]; 2],
) -> Option<[Vec<u128>; 2]> {
    let is_date_part = |numbers: &&[u128]| numbers.iter().all(|number| (1..=31).contains(number));
    let parts = normalized_columns.into_iter().filter(is_date_part).exactly_one().ok()?;
    let sides = [matrices, files].map(list_number_columns);
    let [left, right] = sides.each_ref().map(|columns| skip_constant_columns(columns).first());
    let (left, right) = (left?, right?);
    // Numbers from 1 are indexes unless the dates begin at 1 too, or share their year or month. An
    // enclosing directory's numbers show neither, nor do those of `dinov2` or `1-of-5`.
    let depth = izip!(&matrices[0], &files[0]).take_while(|(left, right)| left == right).count();
    let unrelated_number = Regex::new(UNRELATED_NUMBER_PATTERN).expect("the pattern is valid");
    let [left_numbers, right_numbers] = [matrices, files].map(|paths| {
        let [first, second] = [&paths[0], &paths[1]].map(|path| {
            let name = path.iter().skip(depth).map(|name| name.display()).join("/") + "/";
            split_numbers(Path::new(&*unrelated_number.replace_all(&name, "_"))).1
        });
        izip!(first, second)
            .filter_map(|(first, second)| (first == second).then_some(first))
            .collect_vec()
    });
    let is_index = is_index_or_offset(parts)
        && left[0] != right[0]
        && !left_numbers.iter().any(|number| *number > 1 && right_numbers.contains(number));
    let has_dates = [&left[..], right] != normalized_columns;
    (has_dates
        && !is_index
        && left.iter().all_unique()
        && right.iter().all_unique()
        && have_same_unit(left, right))
    .then(|| [left.clone(), right.clone()])
}

/// Returns whether one number names shards with different row counts on the two sides.
fn are_numbered_independently(left: &[u128], right: &[u128], row_counts: &[u64]) -> bool {
    let left_counts: HashMap<_, _> = left.iter().zip(row_counts).collect();
    [left, right].iter().all(|numbers| numbers.is_sorted_by(|first, second| first < second))
        && izip!(right, row_counts)
            .any(|(number, count)| left_counts.get(number).is_some_and(|other| *other != count))
}

/// Returns whether there are fewer `paths` than a name such as `00001-of-00004` declares.
fn lacks_shards(paths: &[PathBuf]) -> bool {
    let name = paths[0].file_name().unwrap_or_default().to_string_lossy();
    name.split(['-', '_', '.']).tuple_windows().any(|(word, total)| {
        word == "of" && total.parse().is_ok_and(|total: usize| total > paths.len())
    })
}

/// Returns whether both sides have a shard of one name, as shard_1.npy and shard_1.parquet do, or
/// the files of a directory shard_1.
fn have_common_stem(matrices: &[PathBuf], files: &[PathBuf]) -> bool {
    let [left, right]: [HashSet<_>; 2] = [matrices, files].map(|paths| {
        let depth =
            izip!(&paths[0], &paths[1]).take_while(|(first, second)| first == second).count();
        paths.iter().filter_map(|path| Path::new(path.iter().nth(depth)?).file_stem()).collect()
    });
    !left.is_disjoint(&right)
}

/// Returns equally many number columns of both sides, if a key has several numbers, as 01-29 and
/// rank_0_part_1 do, and one key is on both. The digits of a hash are no key.
fn align_composite_keys(matrices: &[PathBuf], files: &[PathBuf]) -> Option<[Vec<Vec<u128>>; 2]> {
    if !has_one_pattern(matrices) || !has_one_pattern(files) {
        return None;
    }
    let sides = [matrices, files].map(list_number_columns);
    let keys = sides.each_ref().map(|columns| skip_constant_columns(columns));
    let width = keys[0].len().max(keys[1].len());
    // The constant number before a day is its month. The one before an index is not in the key.
    if width == 1 || keys.iter().any(|key| key.len() < width && is_index_or_offset(&key[0])) {
        return None;
    }
    let [left, right] = sides.each_ref().map(|columns| columns.rchunks_exact(width).next());
    let aligned_sides = [left?, right?];
    let [left_keys, right_keys]: [HashSet<_>; 2] =
        aligned_sides.map(|columns| list_number_keys(columns).collect());
    (!left_keys.is_disjoint(&right_keys)).then(|| aligned_sides.map(Vec::from))
}

/// Returns the numbers of each shard.
fn list_number_keys(columns: &[Vec<u128>]) -> impl Iterator<Item = Vec<u128>> {
    (0..columns[0].len()).map(|index| columns.iter().map(|column| column[index]).collect())
}

/// Returns the index of each shard that follows a gap, if the varying `columns` of `paths` count in
/// constant steps from 0 or 1, or from one step later.
fn list_gaps(
    paths: &[PathBuf],
    columns: &[Vec<u128>],
    row_counts: &[u64],
) -> Option<HashSet<usize>> {
    // The digits of a hash count nothing.
    if !has_one_pattern(paths) && !has_one_pattern(&list_text_keys(paths)) {
        return None;
    }
    let width =
        (1..=columns.len()).find(|&width| list_number_keys(&columns[..width]).all_unique())?;
    let (mut column_steps, mut gaps) = (vec![Vec::new(); width], HashSet::new());
    for (index, (previous, key)) in (1..).zip(list_number_keys(columns).tuple_windows()) {
        let part = izip!(&previous, &key).position(|(first, second)| first != second)?;
        column_steps[part].push((index, key[part].checked_sub(previous[part])?));
        // The later parts of the key either continue or return to their first values.
        if (part + 1..width).any(|part| columns[part][0] < key[part] && key[part] <= previous[part])
        {
            gaps.insert(index);
        }
    }
    for (column, steps) in columns.iter().zip(column_steps) {
        let unit = steps.iter().map(|&(_, step)| step).min().filter(|&step| step > 2).unwrap_or(1);
        if column[0].saturating_sub(1) > unit || steps.iter().any(|(_, step)| step % unit != 0) {
            return None;
        }
        for (index, step) in steps {
            if step > unit && step != row_counts[index - 1].into() {
                gaps.insert(index);
            }
        }
    }
    Some(gaps)
}

/// Compares keys that are not decimal, such as categories or hashes, if both sides have at least
/// half of them.
fn find_mismatched_name(
    matrices: &[PathBuf],
    files: &[PathBuf],
    list_keys: fn(&[PathBuf]) -> Vec<String>,
) -> Option<usize> {
    if has_one_pattern(matrices) || has_one_pattern(files) {
        return None;
    }
    let [left, right] = [matrices, files].map(list_keys);
    let right_keys: HashSet<_> = right.iter().collect();
    let shared_keys: HashSet<_> = left.iter().filter(|key| right_keys.contains(key)).collect();
    // Hexadecimal indexes may count from 0 on one side and from 1 on the other.
    let first_indexes = [&left[0], &right[0]].map(|key| key.parse::<u8>());
    if shared_keys.len() * 2 < left.len()
        || matches!(first_indexes, [Ok(0), Ok(1)] | [Ok(1), Ok(0)])
    {
        return None;
    }
    // If `val_0` is joined with `val_0`, both sides count `train` from the same number too.
    let has_equal_origins = izip!(&left, &right).any(|(left, right)| {
        left == right && left.ends_with(|character: char| character.is_ascii_digit())
    });
    // One key may abbreviate the other, as `val` does `validation`.
    left.iter().zip(&right).position(|(left, right)| {
        let is_abbreviated = (left.starts_with(right) || right.starts_with(left))
            && !shared_keys.contains(left)
            && !shared_keys.contains(right);
        let is_shifted = has_equal_origins
            && left != right
            && (shared_keys.contains(left) || shared_keys.contains(right));
        is_shifted || (!has_one_pattern(&[left, right]) && !is_abbreviated)
    })
}

/// Returns the name of the partition column, if any, and the rest of each component, in lowercase.
pub(super) fn split_path(path: &str) -> impl Iterator<Item = (String, String)> {
    path.split_inclusive('/').map(|component| {
        let partition = component.split_once('=').filter(|_| component.ends_with('/'));
        let (column_name, text) = partition.unwrap_or(("", component));
        (column_name.to_lowercase(), text.replace(NULL_PARTITION_VALUE, NULL_TOKEN).to_lowercase())
    })
}

pub(super) fn normalize_null(token: &str) -> &str {
    if ["none", "nan", "nat"].contains(&token) { NULL_TOKEN } else { token }
}

/// Removes the leading and trailing tokens that all `lists` have.
pub(super) fn strip_common_ends(lists: &mut [&mut Vec<String>]) {
    while let Ok(Some(_)) = lists.iter().map(|tokens| tokens.first()).all_equal_value() {
        lists.iter_mut().for_each(|tokens| _ = tokens.remove(0));
    }
    while let Ok(Some(_)) = lists.iter().map(|tokens| tokens.last()).all_equal_value() {
        lists.iter_mut().for_each(|tokens| _ = tokens.pop());
    }
}

/// Returns the alphanumeric tokens of each path, without the leading and trailing ones that all have.
fn list_distinct_tokens(paths: &[PathBuf]) -> Vec<Vec<String>> {
    let is_separator = |character: char| !character.is_alphanumeric();
    let keys = paths.iter().map(|path| {
        let name = split_path(&path.to_string_lossy()).map(|(_, text)| text).join("/");
        let tokens = name.split(is_separator).filter(|token| !token.is_empty());
        tokens.map(normalize_null).map_into().collect_vec()
    });
    let mut keys = keys.collect_vec();
    strip_common_ends(&mut keys.iter_mut().collect_vec());
    keys
}

/// Joins the distinct tokens of each path, or takes only the first if that is unique.
fn list_text_keys(paths: &[PathBuf]) -> Vec<String> {
    let mut keys = list_distinct_tokens(paths);
    if keys.iter().map(|tokens| tokens.first()).all_unique() {
        keys.iter_mut().for_each(|tokens| tokens.truncate(1));
    }
    keys.iter().map(|tokens| tokens.iter().join("_")).collect()
}

/// Joins the distinct tokens of each path that precede the first with a digit.
fn list_word_keys(paths: &[PathBuf]) -> Vec<String> {
    let is_word = |token: &&String| token.chars().all(char::is_alphabetic);
    list_distinct_tokens(paths)
        .iter()
        .map(|tokens| tokens.iter().take_while(is_word).join("_"))
        .collect()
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

fn skip_constant_columns(columns: &[Vec<u128>]) -> &[Vec<u128>] {
    &columns[columns.iter().take_while(|column| !is_varying(column)).count()..]
}

fn is_varying(numbers: &[u128]) -> bool {
    !numbers.iter().all_equal()
}
