//! The data formats of the integer kernel, which bounds rows from their leading components.

use bytemuck::{Pod, Zeroable};

use super::TILE_ROWS;
use crate::memory::{LINE_BYTES, Line};

/// A weighted term has this many more fraction bits than an inner product of codes.
pub const TERM_FRACTION_BITS: u32 = 6;

/// One integer for each row of a tile.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C, align(64))]
pub struct TermLanes(pub [i16; TILE_ROWS]);

/// The leading components of [`TILE_ROWS`] rows, with one row in each SIMD lane.
#[derive(Clone, Copy)]
pub struct PrefixTile<'a> {
    /// Two runs of dimension groups in the format of a [`super::Tile`].
    pub codes: [&'a [Line]; 2],
    /// If set, [`pack_nibbles`] has packed the second run.
    pub is_packed: bool,
    pub biases: &'a TermLanes,
    pub errors: &'a TermLanes,
}

/// The per-query terms of the integer bound.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct PrefixTerms {
    /// The weights of a row's bias and error norm.
    pub weights: [i16; 2],
    /// A row with a lower key is discarded.
    pub min_key: i32,
}

/// Quantized queries with their thresholds, packed so that a large batch fits the L1 cache.
pub struct PrefixQueries {
    /// For each query, its terms and then one word of signed codes for each dimension group.
    words: Vec<i32>,
    group_count: u16,
}

const TERM_WORDS: usize = size_of::<PrefixTerms>() / size_of::<i32>();

impl PrefixQueries {
    /// Packs the terms and the first `group_count` words of codes of each query.
    pub fn new<'a>(
        group_count: usize,
        queries: impl ExactSizeIterator<Item = (PrefixTerms, &'a [i32])>,
    ) -> Self {
        let mut words = Vec::with_capacity(queries.len() * (TERM_WORDS + group_count));
        for (terms, codes) in queries {
            words.extend(bytemuck::cast::<_, [i32; TERM_WORDS]>(terms));
            words.extend(&codes[..group_count]);
        }
        Self { words, group_count: group_count as u16 }
    }

    #[inline(always)]
    pub fn group_count(&self) -> usize {
        self.group_count.into()
    }

    /// Returns the terms and the codes of a query.
    #[inline(always)]
    pub fn get_query(&self, index: u32) -> (&PrefixTerms, &[i32]) {
        let start = index as usize * self.words_per_query();
        let (terms, codes) = self.words[start..start + self.words_per_query()].split_at(TERM_WORDS);
        (&bytemuck::cast_slice(terms)[0], codes)
    }

    #[inline(always)]
    fn words_per_query(&self) -> usize {
        TERM_WORDS + self.group_count()
    }
}

/// Packs two lines of codes below 16 into one.
pub fn pack_nibbles([low, high]: [Line; 2]) -> Line {
    Line(std::array::from_fn(|index| low.0[index] | high.0[index] << 4))
}

/// Reverses [`pack_nibbles`].
#[inline(always)]
pub fn unpack_nibbles(packed: Line) -> [Line; 2] {
    let [mut low, mut high] = [packed; 2];
    for index in 0..LINE_BYTES {
        low.0[index] &= 0x0F;
        high.0[index] >>= 4;
    }
    [low, high]
}
