//! Row sets with one 64-bit word for each tile.

use std::sync::{Arc, Weak};

use arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;

use crate::codes::RowOrder;
use crate::kernel::{Kernel, TILE_ROWS};

/// A set of rows of one segment. It is valid for every index of that segment.
#[derive(Debug)]
pub struct RowMask {
    /// One bit for each position. Bits past the segment's last row are zero.
    words: Arc<[u64]>,
    row_count: usize,
    /// The order of the latest scan of reordered codes, and one bit for each of its slots.
    reordered: Mutex<(Weak<RowOrder>, Arc<[u64]>)>,
}

impl RowMask {
    pub(crate) fn from_selection(selection: &BooleanBuffer) -> Self {
        let word_count = selection.len().div_ceil(TILE_ROWS);
        let words = selection.bit_chunks().iter_padded().take(word_count).collect();
        Self { words, row_count: selection.count_set_bits(), reordered: Mutex::default() }
    }

    /// Returns the number of selected rows, in constant time.
    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the heap size of the mask, including the reordered copy that a scan may add.
    pub fn memory_bytes(&self) -> usize {
        2 * size_of_val(self.words())
    }

    pub(crate) fn words(&self) -> &[u64] {
        &self.words
    }

    /// Returns one bit for each slot of `order`, or for each position if it is `None`.
    pub(crate) fn get_slot_words(&self, order: Option<&Arc<RowOrder>>) -> Arc<[u64]> {
        let Some(order) = order else { return self.words.clone() };
        let mut reordered = self.reordered.lock();
        if reordered.0.as_ptr() != Arc::as_ptr(order) {
            let tiles = order.positions.chunks(TILE_ROWS);
            let kernel = Kernel::get_default();
            let words = tiles.map(|positions| {
                kernel.vectorize(
                    #[inline(always)]
                    |_| gather_bits(&self.words, positions),
                )
            });
            *reordered = (Arc::downgrade(order), words.collect());
        }
        reordered.1.clone()
    }

    /// Returns this mask without `positions`.
    pub(crate) fn clear_positions(&self, positions: impl IntoIterator<Item = u32>) -> Self {
        self.assign_positions(positions.into_iter().map(|position| (position, false)))
    }

    /// Returns whether the row at `position`, which must be in the segment, is selected.
    pub fn contains(&self, position: u32) -> bool {
        is_bit_set(&self.words, position as usize)
    }

    /// Returns this mask with each position of `bits` selected or not. Only a position in the
    /// segment may be selected.
    pub fn assign_positions(&self, bits: impl IntoIterator<Item = (u32, bool)>) -> Self {
        let (mut words, mut row_count) = (self.words.clone(), self.row_count);
        let copied_words = Arc::make_mut(&mut words);
        for (position, is_selected) in bits {
            if let Some(word) = copied_words.get_mut(position as usize / TILE_ROWS) {
                let bit = 1 << (position as usize % TILE_ROWS);
                row_count = row_count + usize::from(is_selected) - usize::from(*word & bit != 0);
                *word = if is_selected { *word | bit } else { *word & !bit };
            }
        }
        Self { words, row_count, reordered: Mutex::default() }
    }
}

#[inline(always)]
pub(crate) fn is_bit_set(words: &[u64], index: usize) -> bool {
    words[index / TILE_ROWS] >> (index % TILE_ROWS) & 1 == 1
}

/// Returns the bits of `words` at up to 64 `positions`.
#[inline(always)]
fn gather_bits(words: &[u64], positions: &[u32]) -> u64 {
    let bits = positions.iter().map(|&position| u64::from(is_bit_set(words, position as usize)));
    bits.rfold(0, |word, bit| word << 1 | bit)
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
