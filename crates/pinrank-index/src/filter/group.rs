//! Evaluates several filters of one segment together, so that they share loads and tests.

use std::iter;
use std::mem::MaybeUninit;
use std::sync::Arc;

use super::Matches;
use super::column_codes::{CHUNK_TILES, ColumnCodes};
use super::program::{ChunkWords, Program};
use crate::Kernel;
use crate::kernel::TILE_ROWS;
use crate::mask::create_full_word;
use crate::memory::prefetch_elements;

/// Returns the matches of each of `programs` among `row_count` rows.
pub fn evaluate_programs(
    kernel: Kernel,
    mut programs: Vec<Program>,
    row_count: usize,
) -> Vec<Matches> {
    let tile_count = row_count.div_ceil(TILE_ROWS);
    let mut columns = Vec::new();
    programs.iter().for_each(|program| program.list_columns(&mut columns));
    let shared_tests = Program::extract_shared_tests(&mut programs);
    let mut shared_words: Vec<ChunkWords> = vec![[0; _]; shared_tests.len()];
    // A range of a sorted column excludes most segments, which then need no words.
    let count_words = |program: &Program| if program.is_false() { 0 } else { tile_count };
    let mut outputs =
        Vec::from_iter(programs.iter().map(|program| Arc::new_uninit_slice(count_words(program))));
    let mut match_counts = vec![0; programs.len()];
    let mut evaluations = Vec::from_iter(
        iter::zip(&programs, iter::zip(&mut outputs, &mut match_counts))
            .filter(|(program, _)| !program.is_false())
            .map(|(program, (output, count))| {
                (program, Arc::get_mut(output).expect("the output is not shared yet"), count)
            }),
    );
    let evaluation_count = evaluations.len();
    for (chunk_index, start) in (0..tile_count).step_by(CHUNK_TILES).enumerate() {
        let tiles = start..tile_count.min(start + CHUNK_TILES);
        let mut all_rows = [u64::MAX; CHUNK_TILES];
        all_rows[tiles.len() - 1] = create_full_word(row_count, tiles.end - 1);
        for (test, words) in iter::zip(&shared_tests, &mut shared_words) {
            *words = all_rows;
            test.retain_rows(kernel, (chunk_index, &[]), &mut words[..tiles.len()]);
        }
        for (index, (program, output, count)) in evaluations.iter_mut().enumerate() {
            let output = &mut output[tiles.clone()];
            prefetch_elements(output);
            prefetch_share(&columns, chunk_index + 1, (index, evaluation_count));
            kernel.vectorize(
                #[inline(always)]
                |kernel| {
                    let words = &mut { all_rows }[..tiles.len()];
                    program.retain_rows(kernel, (chunk_index, &shared_words), words);
                    let mut match_count = 0;
                    for (output, word) in iter::zip(output, words) {
                        match_count += output.write(*word).count_ones() as usize;
                    }
                    **count += match_count;
                },
            );
        }
    }
    let create_matches = |(output, row_count): (Arc<[MaybeUninit<u64>]>, usize)| Matches {
        // SAFETY: An output is empty, or the loop above wrote the words of all its tiles.
        words: unsafe { output.assume_init() },
        row_count,
    };
    iter::zip(outputs, match_counts).map(create_matches).collect()
}

/// Starts loading one of `share_count` equal shares of the `columns` in a chunk, if it exists.
fn prefetch_share(
    columns: &[&ColumnCodes],
    chunk_index: usize,
    (share, share_count): (usize, usize),
) {
    for chunk in columns.iter().filter_map(|codes| codes.chunks.get(chunk_index)) {
        let lines = chunk.get_leading_planes();
        let [start, end] = [share, share + 1].map(|share| lines.len() * share / share_count);
        prefetch_elements(&lines[start..end]);
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::{KeyCondition, Metric};
    use rand::prelude::*;

    use super::*;
    use crate::SegmentIndex;
    use crate::mask::is_bit_set;

    #[test]
    fn conjunctions_that_share_tests_select_their_own_rows() {
        let (rng, row_count) = (&mut StdRng::seed_from_u64(1), 2 * CHUNK_TILES * TILE_ROWS + 70);
        let ids = (0..row_count as i64).collect();
        let index = SegmentIndex::build(Metric::Dot, 1, vec![0.0; row_count].into(), ids);
        let keys: Vec<[i128; 2]> =
            (0..row_count).map(|_| [rng.random_range(0..4), rng.random_range(0..4)]).collect();
        let columns = [0, 1].map(|column| {
            Arc::new(ColumnCodes::build(&index, |row| Some(keys[row][column])).unwrap())
        });
        // Each test is a column and its least key. No row reaches the key 4.
        let mut choose_test = || (rng.random_range(0..2), rng.random_range(0..=4));
        let conjunctions = Vec::from_iter((0..100).map(|_| [choose_test(), choose_test()]));
        let conditions = Vec::from_iter(conjunctions.iter().map(|tests| {
            KeyCondition::And(
                tests.map(|(column, key)| KeyCondition::Range(column, key..=9)).into(),
            )
        }));
        for kernel in Kernel::list_supported() {
            let programs = conditions.iter().map(|condition| Program::new(condition, &columns));
            let results = evaluate_programs(kernel, programs.collect(), row_count);
            for (tests, matches) in iter::zip(&conjunctions, results) {
                let is_match =
                    |&row: &usize| tests.iter().all(|&(column, key)| keys[row][column] >= key);
                let expected = Vec::from_iter((0..row_count).filter(is_match));
                let slots = 0..matches.words.len() * TILE_ROWS;
                assert!(
                    slots
                        .filter(|&slot| is_bit_set(&matches.words, slot))
                        .eq(expected.iter().copied())
                );
                assert_eq!(matches.row_count, expected.len());
            }
        }
    }
}
