//! Quantized forms of rows and queries, and the score bounds that they give.

#[cfg(test)]
mod bound_tests;
mod frame;
mod nibbles;
mod prefix;
mod quantize;
mod rows;
mod terms;

pub use frame::{Frame, LinearQuery, sample_rows};
pub use nibbles::NibbleCodes;
pub use prefix::{Basis, PrefixCodes};
pub use quantize::QueryCode;
pub use rows::RowCodes;
pub use terms::{Precision, RowTerms};

use crate::kernel::{Kernel, Tile, TileBuffer};
use crate::memory::Line;

/// Shorter codes in tile order. A scan streams them instead of the row codes, and reads the row
/// codes only of the rows that they cannot discard.
pub enum Prefilter {
    /// Every dimension at 4 bits: half the memory traffic.
    Nibbles(NibbleCodes),
    /// The leading principal components at 8 bits: less memory traffic and less arithmetic.
    Prefix(PrefixCodes),
}

impl Prefilter {
    /// Returns the number of products in one row-query bound.
    pub fn dimension(&self) -> usize {
        match self {
            Self::Nibbles(nibbles) => nibbles.dimension(),
            Self::Prefix(prefix) => prefix.dimension(),
        }
    }

    pub fn memory_bytes(&self) -> usize {
        match self {
            Self::Nibbles(nibbles) => nibbles.memory_bytes(),
            Self::Prefix(prefix) => prefix.memory_bytes(),
        }
    }

    #[inline(always)]
    pub fn encode_query(&self, kernel: Kernel, query: &LinearQuery) -> QueryCode {
        match self {
            Self::Nibbles(nibbles) => nibbles.encode_query(kernel, query),
            Self::Prefix(prefix) => prefix.encode_query(kernel, query),
        }
    }

    /// Returns a tile. What is not stored in the kernel's format is decoded into `buffer`.
    pub fn load_tile<'a>(
        &'a self,
        kernel: Kernel,
        tile_index: usize,
        buffer: &'a mut TileBuffer,
    ) -> Tile<'a> {
        match self {
            Self::Nibbles(nibbles) => nibbles.load_tile(kernel, tile_index, buffer),
            Self::Prefix(prefix) => prefix.load_tile(kernel, tile_index, buffer),
        }
    }

    /// Returns the memory that [`Self::load_tile`] reads: the codes and the terms.
    #[inline(always)]
    pub fn get_tile_lines(&self, tile_index: usize) -> [&[Line]; 2] {
        match self {
            Self::Nibbles(nibbles) => nibbles.get_tile_lines(tile_index),
            Self::Prefix(prefix) => prefix.get_tile_lines(tile_index),
        }
    }
}

/// Returns the inner product, summed in an order that vectorizes.
#[inline(always)]
fn compute_dot(left: &[f64], right: &[f64]) -> f64 {
    let (left_chunks, left_rest) = left.as_chunks::<16>();
    let (right_chunks, right_rest) = right.as_chunks::<16>();
    let mut sums = [0.0; 16];
    for (left, right) in left_chunks.iter().zip(right_chunks) {
        for lane in 0..16 {
            sums[lane] += left[lane] * right[lane];
        }
    }
    for width in [8, 4, 2, 1] {
        for lane in 0..width {
            sums[lane] += sums[lane + width];
        }
    }
    for (left, right) in left_rest.iter().zip(right_rest) {
        sums[0] += left * right;
    }
    sums[0]
}

/// Returns 2 to the power of `exponent`, which must be in the normal range of `f64`.
const fn power_of_two(exponent: i32) -> f64 {
    f64::from_bits(((1023 + exponent) as u64) << 52)
}
