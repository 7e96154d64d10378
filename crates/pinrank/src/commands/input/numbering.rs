//! The numbers in the paths of the files of one side of a join: the matrices, or the other files.

use std::path::{Path, PathBuf};

use itertools::Itertools;

use super::listing::remove_extensions;

/// Returns each of `paths` without its extensions, and without the directories that all share.
pub(super) fn list_stems(paths: &[&Path]) -> Vec<PathBuf> {
    let paths = paths
        .iter()
        .map(|path| std::path::absolute(path).unwrap_or_else(|_| path.into()))
        .collect_vec();
    let Some(first) = paths.first() else { return Vec::new() };
    let mut directories = first.ancestors().skip(1);
    let root = directories.find(|directory| paths.iter().all(|path| path.starts_with(directory)));
    let shared_count = root.map_or(0, |root| root.components().count());
    let remove_root = |path: &PathBuf| PathBuf::from_iter(path.components().skip(shared_count));
    paths.iter().map(|path| remove_extensions(&remove_root(path))).collect()
}

/// Removes the text before the first digit from `stems`, if all have a digit after the same text.
pub(super) fn remove_common_prefix(stems: Vec<PathBuf>) -> Vec<PathBuf> {
    let split_stem = |stem: &PathBuf| {
        let text = stem.to_str()?;
        let (prefix, rest) =
            text.split_at(text.find(|character: char| character.is_ascii_digit())?);
        Some((prefix.to_owned(), PathBuf::from(rest)))
    };
    match stems.iter().map(split_stem).collect::<Option<Vec<_>>>() {
        Some(parts) if parts.iter().map(|(prefix, _)| prefix).all_equal() => {
            parts.into_iter().map(|(_, rest)| rest).collect()
        }
        _ => stems,
    }
}

/// Returns the text around the numbers of `stem`, and the numbers.
pub(super) fn split_numbers(stem: &Path) -> (Vec<String>, Vec<u128>) {
    let (mut texts, mut numbers) = (vec![String::new()], Vec::new());
    for (_, part) in &stem.to_string_lossy().chars().chunk_by(char::is_ascii_digit) {
        let part = String::from_iter(part);
        match part.parse() {
            Ok(number) => {
                numbers.push(number);
                texts.push(String::new());
            }
            Err(_) => texts[numbers.len()].push_str(&part),
        }
    }
    (texts, numbers)
}

/// Returns the numbers of each of `stems`, if those differ in nothing else.
fn list_numbers(stems: &[PathBuf]) -> Option<Vec<Vec<u128>>> {
    let (texts, numbers): (Vec<_>, Vec<_>) = stems.iter().map(|stem| split_numbers(stem)).unzip();
    (texts.iter().all_equal() && numbers.iter().all_unique()).then_some(numbers)
}

/// Returns the number of each of `paths`, if they differ in exactly one number and in nothing else.
/// Only such files have an order: that of `1_2` and `2_1` depends on which number is the month.
pub(super) fn list_sequence_numbers(paths: &[&Path]) -> Option<Vec<u128>> {
    let numbers = list_numbers(&list_stems(paths))?;
    let is_varying = |&index: &usize| !numbers.iter().map(|numbers| numbers[index]).all_equal();
    let index = (0..numbers.first()?.len()).filter(is_varying).exactly_one().ok()?;
    Some(numbers.iter().map(|numbers| numbers[index]).collect())
}
