//! Row sets with one 64-bit word for each tile.

use std::ops::Range;

use arrow::buffer::BooleanBuffer;

use crate::kernel::TILE_ROWS;

/// A set of rows of one segment. It is valid for the index that created it and for that index's
/// optimized form.
#[derive(Clone, Debug)]
pub struct RowMask {
    /// Bits past the segment's last row are zero.
    words: Vec<u64>,
    row_count: usize,
}

impl RowMask {
    pub(crate) fn from_selection(selection: &BooleanBuffer) -> Self {
        let word_count = selection.len().div_ceil(TILE_ROWS);
        let words = selection.bit_chunks().iter_padded().take(word_count).collect();
        Self { words, row_count: selection.count_set_bits() }
    }

    /// Returns the number of selected rows, in constant time.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the heap size of the mask.
    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.words.as_slice())
    }

    pub(crate) fn words(&self) -> &[u64] {
        &self.words
    }

    /// Returns the rows of each of `tiles` that are in both masks.
    pub(crate) fn intersect_words(
        &self,
        other: &Self,
        tiles: Range<usize>,
    ) -> impl Iterator<Item = u64> {
        self.words[tiles.clone()].iter().zip(&other.words[tiles]).map(|(left, right)| left & right)
    }

    pub(crate) fn clear_position(&mut self, position: usize) {
        if let Some(word) = self.words.get_mut(position / TILE_ROWS) {
            let bit = 1 << (position % TILE_ROWS);
            self.row_count -= usize::from(*word & bit != 0);
            *word &= !bit;
        }
    }
}

/// Returns the word that selects every row of tile `tile_index` among `row_count` rows.
pub(crate) fn create_full_word(row_count: usize, tile_index: usize) -> u64 {
    u64::MAX >> ((tile_index + 1) * TILE_ROWS).saturating_sub(row_count)
}

/// Returns the indexes of the set bits of `word`, in ascending order.
#[inline(always)]
pub(crate) fn iter_set_bits(mut word: u64) -> impl Iterator<Item = usize> {
    std::iter::from_fn(move || {
        let index = (word != 0).then(|| word.trailing_zeros() as usize)?;
        word &= word - 1;
        Some(index)
    })
}
