//! A condition on keys, translated to tests of one segment's codes.

use std::ops::RangeInclusive;
use std::sync::Arc;
use std::{mem, ptr};

use bytemuck::cast_slice_mut;
use pinrank_core::{KeyCondition, KeyPage};

use super::column_codes::{CHUNK_TILES, Chunk, ColumnCodes};
use crate::Kernel;
use crate::kernel::PairSet;

/// A set of two-byte codes takes one pass for each page up to this many, and a gather beyond.
const MAX_SHUFFLED_PAGES: usize = 12;
/// Finding the shared tests takes time quadratic in the operands.
const MAX_COMPARED_OPERANDS: usize = 128;

/// One word for each tile of a chunk.
pub type ChunkWords = [u64; CHUNK_TILES];

/// Selects rows of a segment.
pub enum Program<'a> {
    Constant(bool),
    And(Vec<Self>),
    Not(Box<Self>),
    /// The rows that are not null and pass the test.
    Test(&'a ColumnCodes, CodeTest<'a>),
    /// The rows of the test at this index of [`Self::extract_shared_tests`].
    Shared(usize),
}

#[derive(PartialEq)]
pub enum CodeTest<'a> {
    Any,
    Range {
        start: u64,
        end: u64,
    },
    /// Pages within the layout of the codes.
    Pages(&'a [KeyPage]),
    Set(Box<PairSet>),
}

impl<'a> Program<'a> {
    /// Translates `condition`, without the tests that the key ranges of `columns` decide.
    pub fn new(condition: &'a KeyCondition, columns: &'a [Arc<ColumnCodes>]) -> Self {
        match condition {
            KeyCondition::And(conditions) => {
                let mut operands = Vec::with_capacity(conditions.len());
                for condition in conditions {
                    match Self::new(condition, columns) {
                        Self::Constant(false) => return Self::Constant(false),
                        Self::Constant(true) => {}
                        operand => operands.push(operand),
                    }
                }
                if operands.is_empty() { Self::Constant(true) } else { Self::And(operands) }
            }
            KeyCondition::Not(condition) => match Self::new(condition, columns) {
                Self::Constant(value) => Self::Constant(!value),
                operand => Self::Not(Box::new(operand)),
            },
            KeyCondition::Range(column, keys) => Self::from_range(&columns[*column], keys),
            KeyCondition::Set(column, pages) => Self::from_pages(&columns[*column], pages),
        }
    }

    fn from_range(codes: &'a ColumnCodes, keys: &RangeInclusive<i128>) -> Self {
        let (min_key, max_key) = (codes.key_range.start(), codes.key_range.end());
        if keys.start().max(min_key) > keys.end().min(max_key) {
            return Self::Constant(false);
        }
        if keys.start() > min_key || keys.end() < max_key {
            let [start, end] = [keys.start(), keys.end()].map(|&key| codes.layout.encode_key(key));
            return Self::Test(codes, CodeTest::Range { start, end });
        }
        if codes.may_have_nulls { Self::Test(codes, CodeTest::Any) } else { Self::Constant(true) }
    }

    fn from_pages(codes: &'a ColumnCodes, pages: &'a [KeyPage]) -> Self {
        assert!(
            codes.layout.byte_count <= 2,
            "codes of {} bytes have no sets",
            codes.layout.byte_count
        );
        let start = pages.partition_point(|page| page.number < codes.key_range.start() >> 8);
        let end = pages.partition_point(|page| page.number <= codes.key_range.end() >> 8);
        match &pages[start..end] {
            [] => Self::Constant(false),
            pages if pages.len() <= MAX_SHUFFLED_PAGES => Self::Test(codes, CodeTest::Pages(pages)),
            pages => {
                let mut set: Box<PairSet> = Box::new([0; _]);
                let tables: &mut [[u32; 8]] = cast_slice_mut(&mut *set);
                for page in pages {
                    let get_word = |index| u32::from_le_bytes(page.bits.as_chunks().0[index]);
                    tables[usize::from(get_high_byte(codes, page))] = std::array::from_fn(get_word);
                }
                Self::Test(codes, CodeTest::Set(set))
            }
        }
    }

    pub fn is_false(&self) -> bool {
        matches!(self, Self::Constant(false))
    }

    /// Appends the columns that this program tests, unless `columns` has them.
    pub fn list_columns(&self, columns: &mut Vec<&'a ColumnCodes>) {
        match self {
            Self::And(operands) => {
                operands.iter().for_each(|operand| operand.list_columns(columns))
            }
            Self::Not(operand) => operand.list_columns(columns),
            Self::Test(codes, _) if !columns.iter().any(|other| ptr::eq(*other, *codes)) => {
                columns.push(codes)
            }
            _ => {}
        }
    }

    /// Removes and returns the tests that are operands of several conjunctions in `programs`.
    pub fn extract_shared_tests(programs: &mut [Self]) -> Vec<Self> {
        let mut operands = Vec::new();
        for program in programs {
            if let Self::And(program_operands) = program {
                operands.extend(program_operands);
            }
        }
        operands.truncate(MAX_COMPARED_OPERANDS);
        let mut tests = Vec::new();
        while let Some(operand) = operands.pop() {
            let mut is_shared = false;
            for other in
                operands.extract_if(.., |other: &mut &mut Self| other.is_same_test(operand))
            {
                (*other, is_shared) = (Self::Shared(tests.len()), true);
            }
            if is_shared {
                tests.push(mem::replace(operand, Self::Shared(tests.len())));
            }
        }
        tests
    }

    fn is_same_test(&self, other: &Self) -> bool {
        matches!((self, other), (Self::Test(codes, test), Self::Test(other_codes, other_test))
            if ptr::eq(*codes, *other_codes) && test == other_test)
    }

    /// Clears the unselected rows in `words`, which has one word for each tile of a chunk. `chunk` is
    /// its index, and the rows of each shared test in it.
    pub fn retain_rows(&self, kernel: Kernel, chunk: (usize, &[ChunkWords]), words: &mut [u64]) {
        let (chunk_index, shared_words) = chunk;
        match self {
            Self::Shared(index) => kernel.vectorize(
                #[inline(always)]
                |_| {
                    words
                        .iter_mut()
                        .zip(&shared_words[*index])
                        .for_each(|(word, rows)| *word &= rows)
                },
            ),
            Self::Constant(true) => {}
            Self::Constant(false) => words.fill(0),
            Self::And(operands) => {
                for operand in operands {
                    if words.iter().any(|&word| word != 0) {
                        operand.retain_rows(kernel, chunk, words);
                    }
                }
            }
            Self::Not(operand) => {
                let excluded = &mut [0; CHUNK_TILES][..words.len()];
                excluded.copy_from_slice(words);
                operand.retain_rows(kernel, chunk, excluded);
                words.iter_mut().zip(excluded).for_each(|(word, excluded)| *word &= !*excluded);
            }
            Self::Test(codes, test) => kernel.vectorize(
                #[inline(always)]
                |kernel| test.retain_rows(kernel, codes, &codes.chunks[chunk_index], words),
            ),
        }
    }
}

impl CodeTest<'_> {
    #[inline(always)]
    fn retain_rows(&self, kernel: Kernel, codes: &ColumnCodes, chunk: &Chunk, words: &mut [u64]) {
        if codes.may_have_nulls {
            words.iter_mut().zip(&chunk.valid_rows).for_each(|(word, valid)| *word &= valid);
        }
        let byte_count = codes.layout.byte_count;
        let (high, low) = (chunk.get_plane(0), chunk.get_plane(byte_count - 1));
        let lines = high.iter().zip(low);
        match (self, byte_count) {
            (Self::Any, _) => {}
            (&Self::Range { start, end }, 1) => {
                for (word, bytes) in words.iter_mut().zip(low) {
                    *word &= kernel.match_byte_range(bytes, start as u8, (end - start) as u8);
                }
            }
            (&Self::Range { start, end }, 2) => {
                for (word, (high, low)) in words.iter_mut().zip(lines) {
                    *word &= kernel.match_pair_range(high, low, start as u16, (end - start) as u16);
                }
            }
            (&Self::Range { start, end }, _) => {
                retain_wide_range(kernel, chunk, byte_count, [start, end], words);
            }
            (Self::Pages(pages), 1) => {
                let bits = pages[0].bits;
                for (word, bytes) in words.iter_mut().zip(low) {
                    *word &= kernel.match_byte_set(bytes, &bits);
                }
            }
            (Self::Pages(pages), _) => {
                let mut matches = [0; CHUNK_TILES];
                for page in *pages {
                    let (high_byte, bits) = (get_high_byte(codes, page), page.bits);
                    for (word, (high, low)) in matches.iter_mut().zip(lines.clone()) {
                        *word |= kernel.match_byte_range(high, high_byte, 0)
                            & kernel.match_byte_set(low, &bits);
                    }
                }
                words.iter_mut().zip(&matches).for_each(|(word, matches)| *word &= matches);
            }
            (Self::Set(set), _) => {
                for (word, (high, low)) in words.iter_mut().zip(lines) {
                    if *word != 0 {
                        *word &= kernel.match_pair_set(high, low, set);
                    }
                }
            }
        }
    }
}

/// Returns the first byte of the two-byte codes of `page`.
fn get_high_byte(codes: &ColumnCodes, page: &KeyPage) -> u8 {
    (page.number - (codes.layout.min_key >> 8)) as u8
}

/// Compares the first two bytes, and the others only in tiles where a row shares those with a bound.
#[inline(always)]
fn retain_wide_range(
    kernel: Kernel,
    chunk: &Chunk,
    byte_count: usize,
    bounds: [u64; 2],
    words: &mut [u64],
) {
    let get_pair = |code: u64, byte_index| (code >> (8 * (byte_count - 2 - byte_index))) as u16;
    let [start, end] = [get_pair(bounds[0], 0), get_pair(bounds[1], 0)];
    let lines = chunk.get_plane(0).iter().zip(chunk.get_plane(1));
    for (tile, (word, (high, low))) in words.iter_mut().zip(lines).enumerate() {
        *word &= kernel.match_pair_range(high, low, start, end - start);
        let inner_rows = match end - start {
            ..2 => 0,
            width => kernel.match_pair_range(high, low, start + 1, width - 2),
        };
        if *word & !inner_rows == 0 {
            continue;
        }
        // The rows that equal the lower and the upper bound in all bytes so far.
        let [mut at_start, mut at_end] = [*word; 2];
        for index in (0..byte_count).step_by(2) {
            let (high, low) = (&chunk.get_plane(index)[tile], &chunk.get_plane(index + 1)[tile]);
            let [start, end] = [get_pair(bounds[0], index), get_pair(bounds[1], index)];
            *word &= !at_start | kernel.match_pair_range(high, low, start, u16::MAX - start);
            *word &= !at_end | kernel.match_pair_range(high, low, 0, end);
            at_start &= kernel.match_pair_range(high, low, start, 0);
            at_end &= kernel.match_pair_range(high, low, end, 0);
        }
    }
}
