//! The order of numbered files. It decides which rows get the vectors of .npy files.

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
