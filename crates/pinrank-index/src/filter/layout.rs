//! How the keys of a column in one segment map to codes.

use std::ops::RangeInclusive;

/// A code is `(key - min_key) << shift`, so codes have the order of their keys.
#[derive(Clone, Copy)]
pub struct CodeLayout {
    /// The least key that has a code. Up to two bytes, it is a multiple of 256, so that the lowest
    /// byte of a code is that of its key in every segment.
    pub min_key: i128,
    pub max_key: i128,
    /// 1, 2, 4, 6 or 8.
    pub byte_count: usize,
    /// Fills the first two bytes of a longer code, so that they decide nearly all comparisons.
    shift: u32,
}

impl CodeLayout {
    /// Returns the narrowest layout for `keys`, with its unused codes on both sides of them, or `None`
    /// if they span more than 64 bits.
    pub fn new(keys: &RangeInclusive<i128>) -> Option<Self> {
        let (&start, &end) = (keys.start(), keys.end());
        let (bit_count, min_key) = match (end >> 8) - (start >> 8) {
            0 => (8, start & !255),
            page_span @ ..256 => (16, (start & !255).checked_sub(((255 - page_span) / 2) << 8)?),
            _ => {
                let span = u64::try_from(end.abs_diff(start)).ok()?;
                let bit_count = u64::BITS.min(span.ilog2() + 2);
                let unused_count = (u64::MAX >> (u64::BITS - bit_count)) - span;
                (bit_count, start.checked_sub((unused_count / 2).into())?)
            }
        };
        let code_bits = if bit_count == 8 { 8 } else { bit_count.next_multiple_of(16) };
        Some(Self {
            min_key,
            max_key: min_key.checked_add((1 << bit_count) - 1)?,
            byte_count: code_bits as usize / 8,
            shift: code_bits - bit_count,
        })
    }

    /// Returns the code of `key`, or of the nearest key that has one.
    #[inline]
    pub fn encode_key(&self, key: i128) -> u64 {
        ((key.clamp(self.min_key, self.max_key) - self.min_key) as u64) << self.shift
    }

    #[inline]
    pub fn decode_key(&self, code: u64) -> i128 {
        self.min_key + i128::from(code >> self.shift)
    }
}
