//! Pairs the two sides of a join by the keys in their names, however many files each has for a key.

use std::collections::{HashMap, HashSet};
use std::hash::Hash;
use std::iter::successors;
use std::ops::Range;
use std::path::PathBuf;
use std::sync::LazyLock;

use anyhow::{Result, bail};
use itertools::{Itertools, iproduct, izip};
use regex::Regex;

use super::shards::{
    NULL_TOKEN, check_shard_numbers, normalize_null, split_path, strip_common_ends,
};

/// A UUID, letters and digits, a minus sign, or a symbol that is no separator.
static TOKEN_PATTERN: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(r"[0-9a-f]{8}(-[0-9a-f]{4}){4}[0-9a-f]{8}|[\pL\pN]+|(^|[_=])-|[^-/_=.\s]")
        .expect("the pattern is valid")
});

/// Adjacent files whose paths begin with `prefix`.
struct Shard {
    prefix: String,
    /// The path of one file or directory, or a pattern.
    path: PathBuf,
    file_indexes: Range<usize>,
    rows: Range<u64>,
}

/// The tokens that distinguish a name from the others of its side.
#[derive(Default)]
struct Tokens {
    words: Vec<String>,
    /// Symbols, hashes and other mixtures of letters and digits. They can be equal by coincidence.
    codes: Vec<String>,
    /// Each number with the last word before it.
    numbers: Vec<(String, u128)>,
}

/// A shard's numbers, and its words and codes that both sides have.
#[derive(Clone, Default, PartialEq, Eq, Hash)]
struct Key<'a> {
    words: Vec<&'a str>,
    codes: Vec<&'a str>,
    numbers: Vec<u128>,
}

/// One way to group the files of a side into shards.
pub struct Division {
    shards: Vec<Shard>,
    tokens: Vec<Tokens>,
}

/// Returns the division into single files, and then those by ever shorter prefixes of the paths.
pub fn list_divisions(files: impl Iterator<Item = (PathBuf, u64)>) -> Vec<Division> {
    let mut rows = 0..0;
    let shards = files.enumerate().map(|(index, (path, row_count))| {
        rows = rows.end..rows.end + row_count;
        let prefix = path.with_extension("").to_string_lossy().into_owned();
        Shard { prefix, path, file_indexes: index..index + 1, rows: rows.clone() }
    });
    successors(Some(shards.collect_vec()), |shards| shorten_prefixes(shards))
        .take_while(|shards| shards.len() > 1)
        .map(|shards| Division { tokens: list_varying_tokens(&shards), shards })
        .collect()
}

/// Returns the indexes of the matrices in the order of the files, if their keys pair them
/// unambiguously. The text around a key can change its order: `news.parquet` precedes
/// `news_archive.parquet`, but `news_emb.npy` follows `news_archive_emb.npy`.
pub fn order_matrices_by_key(matrices: &[Division], files: &[Division]) -> Option<Vec<usize>> {
    iproduct!(matrices, files).find_map(|(matrices, files)| {
        let [matrix_keys, file_keys] = list_keys([matrices, files]);
        // Words outside the keys must be a further column of one side. In any other position they
        // may name different shards, and beside them a number alone may be that of a writer's task.
        let extra_word_counts =
            [matrices.count_extra_words(&matrix_keys), files.count_extra_words(&file_keys)];
        let is_unambiguous = extra_word_counts == [0, 0]
            || [[matrix_keys.len(), 0], [0, file_keys.len()]].contains(&extra_word_counts)
                && file_keys.iter().any(|key| !key.words.is_empty());
        // Part numbers that repeat in each directory are no keys.
        let are_adjacent = file_keys.iter().dedup().all_unique()
            && matrix_keys
                .iter()
                .dedup()
                .filter(|key| key.words.is_empty() || !key.numbers.is_empty())
                .all_unique();
        let have_equal_sizes =
            matrices.sum_key_rows(&matrix_keys) == files.sum_key_rows(&file_keys);
        (is_unambiguous && are_adjacent && have_equal_sizes).then(|| {
            let shards = izip!(&matrix_keys, &matrices.shards).into_group_map();
            let shards = file_keys.iter().dedup().flat_map(|key| &shards[key]);
            shards.flat_map(|shard| shard.file_indexes.clone()).collect()
        })
    })
}

/// Fails if a key that both sides have covers different rows of the join.
pub fn check_shard_keys(matrices: &[Division], files: &[Division]) -> Result<()> {
    for (index, (matrices, files)) in iproduct!(matrices, files).enumerate() {
        let sides = [matrices, files];
        let mut keys = list_keys(sides);
        // The sides may have their columns, or the parts of a date, in different orders.
        for key in keys.iter_mut().flatten() {
            key.words.sort_unstable();
            key.numbers.sort_unstable();
        }
        if index == 0 {
            let get_words = |key: &Key| key.words.join(" ");
            check_key_rows(
                sides,
                &keys.each_ref().map(|keys| keys.iter().map(get_words).collect()),
            )?;
        }
        if are_keys_related(sides, &keys) {
            check_key_rows(sides, &keys)?;
        }
    }
    Ok(())
}

/// Compares the names of the finest divisions that have the same row counts, if there are any.
pub fn check_shard_groups(matrices: &[Division], files: &[Division]) -> Result<()> {
    let mut pairs = iproduct!(matrices, files).map(|(matrices, files)| {
        ([matrices, files], [matrices, files].map(Division::list_row_counts))
    });
    let equal_pairs = pairs.clone().filter(|(_, [left, right])| left == right);
    // The digits of a hash could be taken for indexes, so prefixes without one are preferred.
    let finest_pairs = equal_pairs.max_set_by_key(|(sides, [row_counts, _])| {
        let lacks_hashes =
            sides.map(|side| side.tokens.iter().any(|tokens| tokens.codes.is_empty()));
        (row_counts.len(), lacks_hashes)
    });
    if !finest_pairs.is_empty() {
        return finest_pairs.iter().try_for_each(|(sides, [row_counts, _])| {
            let [matrices, files] =
                sides.map(|side| side.shards.iter().map(|shard| shard.path.clone()).collect_vec());
            check_shard_numbers(&matrices, &files, row_counts)
        });
    }
    // Two row counts can be swapped by coincidence.
    let permutation = pairs.find(|(_, [left, right])| {
        left.len() > 2 && left.iter().sorted().eq(right.iter().sorted())
    });
    let Some(([matrices, files], _)) = permutation else { return Ok(()) };
    izip!(&matrices.shards, &files.shards)
        .find(|(matrix, file)| matrix.rows != file.rows)
        .map_or(Ok(()), |(matrix, file)| refuse_join(matrix, file, "another row count"))
}

fn refuse_join(matrix: &Shard, file: &Shard, difference: &str) -> Result<()> {
    bail!(
        "{} would be joined with {}, which has {difference}; a shard is missing, or the files of \
         each shard must be renamed to the same stem",
        matrix.path.display(),
        file.path.display()
    )
}

/// Fails if shards with different `keys` share a row, and one of these keys is on both sides.
fn check_key_rows<K: Default + Eq + Hash>(
    [matrices, files]: [&Division; 2],
    keys: &[Vec<K>; 2],
) -> Result<()> {
    let (vector_counts, row_counts) =
        (matrices.sum_key_rows(&keys[0]), files.sum_key_rows(&keys[1]));
    let is_shared = |key: &K| {
        *key != K::default() && vector_counts.contains_key(key) && row_counts.contains_key(key)
    };
    for (file, key) in izip!(&files.shards, &keys[1]) {
        if is_shared(key)
            && vector_counts[key] != row_counts[key]
            && let Some(index) = keys[0].iter().position(|other| other == key)
        {
            bail!(
                "the shard that begins with {} has {} rows, but that of {} has {} vectors for them; \
                 a shard is missing or incomplete, or the files of each shard must be renamed to the \
                 same stem",
                file.path.display(),
                row_counts[key],
                matrices.shards[index].path.display(),
                vector_counts[key]
            );
        }
    }
    for (matrix, matrix_key) in izip!(&matrices.shards, &keys[0]) {
        let start = files.shards.partition_point(|file| file.rows.end <= matrix.rows.start);
        let overlaps = izip!(&files.shards[start..], &keys[1][start..])
            .take_while(|(file, _)| file.rows.start.max(matrix.rows.start) < matrix.rows.end);
        for (file, file_key) in overlaps.filter(|(file, _)| !file.rows.is_empty()) {
            if matrix_key != file_key && (is_shared(matrix_key) || is_shared(file_key)) {
                return refuse_join(matrix, file, "another key");
            }
        }
    }
    Ok(())
}

/// Returns whether equal `keys` name the same shard. Equal numbers need not, because the sides may
/// count from different origins, in different units, or divide their rows differently.
fn are_keys_related(sides: [&Division; 2], keys: &[Vec<Key>; 2]) -> bool {
    if keys[0].len() != keys[1].len() && !keys.iter().all(|keys| keys.iter().dedup().all_unique()) {
        return false;
    }
    let [left, right] = [0, 1].map(|index| sides[index].sum_key_rows(&keys[index]));
    let shared_keys = left.keys().filter(|key| right.contains_key(*key)).collect_vec();
    let have_equal_sizes = shared_keys.iter().all(|key| left[*key] == right[*key]);
    let key_count = left.len().max(right.len());
    if shared_keys.len() == key_count {
        let mut numbers = shared_keys.iter().flat_map(|key| &key.numbers);
        return have_equal_sizes || numbers.any(|&number| number > key_count as u128);
    }
    // The other side may have a number such as 0 for null, which then precedes the others.
    let mut tokens = sides.iter().flat_map(|side| &side.tokens);
    let has_null = tokens.any(|tokens| tokens.words.iter().any(|word| word == NULL_TOKEN));
    have_equal_sizes
        && shared_keys.len() * 2 >= key_count
        && (has_null || sides[0].list_row_counts() != sides[1].list_row_counts())
}

impl Shard {
    fn count_rows(&self) -> u64 {
        self.rows.end - self.rows.start
    }
}

impl Division {
    fn list_row_counts(&self) -> Vec<u64> {
        self.shards.iter().map(Shard::count_rows).collect()
    }

    fn sum_key_rows<'a, K: Eq + Hash>(&self, keys: &'a [K]) -> HashMap<&'a K, u64> {
        izip!(keys, self.list_row_counts()).into_grouping_map().sum()
    }

    /// Counts the shards that have a word outside their key.
    fn count_extra_words(&self, keys: &[Key]) -> usize {
        izip!(&self.tokens, keys).filter(|(tokens, key)| tokens.words != key.words).count()
    }
}

/// Returns the key of each shard of both sides.
fn list_keys(sides: [&Division; 2]) -> [Vec<Key<'_>>; 2] {
    let find_shared = |get_texts: fn(&Tokens) -> &Vec<String>| {
        let [left, right]: [HashSet<_>; 2] =
            sides.map(|side| side.tokens.iter().flat_map(get_texts).collect());
        &left & &right
    };
    let shared_words = find_shared(|tokens| &tokens.words);
    let has_shared_code = !find_shared(|tokens| &tokens.codes).is_empty();
    // As in `rank=0/part-1` and `part_1_rank_0`.
    let [left_labels, right_labels] =
        sides.map(|side| side.tokens[0].numbers.iter().map(|(label, _)| label).sorted());
    let have_same_labels = left_labels.eq(right_labels);
    sides.map(|side| {
        let keys = side.tokens.iter().map(|Tokens { words, codes, numbers }| Key {
            words: words
                .iter()
                .filter(|word| shared_words.contains(word))
                .map(|word| &**word)
                .collect(),
            codes: codes.iter().filter(|_| has_shared_code).map(String::as_str).collect(),
            numbers: (numbers.iter().sorted_by_key(|(label, _)| have_same_labels.then_some(label)))
                .map(|&(_, number)| number)
                .collect(),
        });
        keys.collect()
    })
}

/// Cuts each prefix before the last token with a digit in its last component, or else before that
/// component, and merges the adjacent shards whose prefixes become equal.
fn shorten_prefixes(shards: &[Shard]) -> Option<Vec<Shard>> {
    let find_last_number = |prefix: &str| {
        let start = prefix.rfind('/').map_or(0, |index| index + 1);
        let tokens = TOKEN_PATTERN.find_iter(&prefix[start..]);
        let token = tokens.filter(|token| token.as_str().contains(is_digit)).last()?;
        Some(
            start + token.start() + split_label(token.as_str()).map_or(0, |(label, _)| label.len()),
        )
    };
    let has_number = shards.iter().any(|shard| find_last_number(&shard.prefix).is_some());
    let mut groups: Vec<Shard> = Vec::new();
    for Shard { prefix, file_indexes, rows, .. } in shards {
        let (prefix, suffix) = if has_number {
            (&prefix[..find_last_number(prefix).unwrap_or(prefix.len())], "*")
        } else {
            (prefix.rsplit_once('/')?.0, "/")
        };
        match groups.last_mut().filter(|group| group.prefix == prefix) {
            Some(group) => (group.file_indexes.end, group.rows.end) = (file_indexes.end, rows.end),
            None => groups.push(Shard {
                prefix: prefix.into(),
                path: format!("{prefix}{suffix}").into(),
                file_indexes: file_indexes.clone(),
                rows: rows.clone(),
            }),
        }
    }
    Some(groups)
}

/// Returns the tokens of each shard, without those that all have.
fn list_varying_tokens(shards: &[Shard]) -> Vec<Tokens> {
    let mut names = shards.iter().map(|shard| parse_tokens(&shard.prefix)).collect_vec();
    remove_common_texts(names.iter_mut().map(|tokens| &mut tokens.words).collect());
    remove_common_texts(names.iter_mut().map(|tokens| &mut tokens.codes).collect());
    for index in (0..names[0].numbers.len()).rev() {
        if names.iter().map(|tokens| Some(tokens.numbers.get(index)?.1)).all_equal() {
            names.iter_mut().for_each(|tokens| _ = tokens.numbers.remove(index));
        }
    }
    names
}

/// Removes the leading and trailing texts that all `lists` have, and then the repeated ones.
fn remove_common_texts(mut lists: Vec<&mut Vec<String>>) {
    strip_common_ends(&mut lists);
    lists.into_iter().for_each(|texts| *texts = texts.drain(..).unique().collect());
}

fn parse_tokens(name: &str) -> Tokens {
    let mut tokens = Tokens::default();
    for (column_name, text) in split_path(&format!("{name}/")) {
        let mut label = column_name;
        for token in TOKEN_PATTERN.find_iter(&text) {
            let token = normalize_null(token.as_str().trim_start_matches(['_', '=']));
            let (word, number) =
                split_label(token).map_or((token, None), |(word, number)| (word, Some(number)));
            if !word.chars().all(char::is_alphabetic) {
                tokens.codes.push(word.into());
            } else if !word.is_empty() {
                label = word.into();
                tokens.words.push(word.into());
            }
            tokens.numbers.extend(number.map(|number| (label.clone(), number)));
        }
    }
    tokens
}

/// Splits `part7` or `7` into its letters and its number, unless it may be hexadecimal, as `fa7` may.
fn split_label(token: &str) -> Option<(&str, u128)> {
    let (label, digits) = token.split_at(token.find(is_digit)?);
    let is_hexadecimal = !label.is_empty() && label.bytes().all(|byte| byte.is_ascii_hexdigit());
    Some((label, digits.parse().ok().filter(|_| !is_hexadecimal)?))
}

fn is_digit(character: char) -> bool {
    character.is_ascii_digit()
}
