//! The matching rows of a target, in the order of its codes.

use std::ops::Range;
use std::sync::Arc;

use crate::ScanTarget;
use crate::codes::RowCodes;
use crate::mask::{create_full_word, is_bit_set};
use crate::memory::prefetch_elements;

/// The slots that are in all row sets of a target.
pub struct Selection {
    row_count: usize,
    masks: Vec<Arc<[u64]>>,
}

impl Selection {
    pub fn new(target: &ScanTarget, codes: &RowCodes) -> Self {
        Self { row_count: codes.row_count(), masks: target.list_slot_words() }
    }

    /// Starts loading the words of `tiles`.
    pub fn prefetch_words(&self, tiles: Range<usize>) {
        self.masks.iter().for_each(|mask| prefetch_elements(&mask[tiles.clone()]));
    }

    /// Appends the selected rows of each of `tiles` to `output`.
    #[inline(always)]
    pub fn append_words(&self, tiles: Range<usize>, output: &mut Vec<u64>) {
        let start = output.len();
        output.resize(start + tiles.len() - 1, u64::MAX);
        output.push(create_full_word(self.row_count, tiles.end - 1));
        for mask in &self.masks {
            let words = output[start..].iter_mut().zip(&mask[tiles.clone()]);
            words.for_each(|(word, mask_word)| *word &= mask_word);
        }
    }

    pub fn contains(&self, slot: usize) -> bool {
        self.masks.iter().all(|mask| is_bit_set(mask, slot))
    }
}
