//! The matching rows of a target, in the order of its codes.

use std::ops::Range;
use std::sync::Arc;

use super::plan::MaskGroup;
use crate::kernel::{TILE_ROWS, convert_to_tiles};
use crate::mask::{create_full_word, is_bit_set, iter_set_bits};
use crate::memory::prefetch_element;
use crate::{Kernel, ScanTarget};

/// Each mask is on another page. Touching it this many groups early overlaps the page table walks.
const PREFETCH_GROUPS: usize = 4;

/// The slots that are in all row sets of a target.
pub struct Selection {
    row_count: usize,
    masks: Vec<Arc<[u64]>>,
}

impl Selection {
    pub fn new(target: &ScanTarget) -> Self {
        Self { row_count: target.index.row_count(), masks: target.list_slot_words() }
    }

    /// Starts loading the word of one tile.
    #[inline(always)]
    pub fn prefetch_word(&self, tile_index: usize) {
        self.masks.iter().for_each(|mask| prefetch_element(mask, tile_index));
    }

    /// Sets `output` to the selected rows of each of `tiles`.
    #[inline(always)]
    pub fn write_words(&self, tiles: Range<usize>, output: &mut [u64]) {
        let mut masks = self.masks.iter().map(|mask| &mask[tiles.clone()]);
        let Some(first) = masks.next() else {
            output.fill(u64::MAX);
            output[tiles.len() - 1] = create_full_word(self.row_count, tiles.end - 1);
            return;
        };
        let words = first.iter().zip(masks.next().unwrap_or(first));
        output.iter_mut().zip(words).for_each(|(output, (left, right))| *output = left & right);
        for mask in masks {
            output.iter_mut().zip(mask).for_each(|(output, word)| *output &= word);
        }
    }

    /// Appends the selected ones of `slots` to `output`, tile by tile until it has `max_length`.
    #[inline(always)]
    pub fn append_slots(&self, slots: Range<usize>, max_length: usize, output: &mut Vec<u32>) {
        for tile_index in convert_to_tiles(&slots) {
            if output.len() >= max_length {
                break;
            }
            let start = tile_index * TILE_ROWS;
            let word = create_full_word(slots.end, tile_index)
                & u64::MAX << slots.start.saturating_sub(start);
            let word = self.masks.iter().fold(word, |word, mask| word & mask[tile_index]);
            output.extend(iter_set_bits(word).map(|row| (start + row) as u32));
        }
    }

    pub fn contains(&self, slot: usize) -> bool {
        self.masks.iter().all(|mask| is_bit_set(mask, slot))
    }
}

/// The selections of a block's mask groups.
#[derive(Default)]
pub struct BlockSelections<'a> {
    /// It never shrinks, which saves initializing the words of each block.
    words: Vec<u64>,
    length: usize,
    /// The words of the masks in the tiles that follow the block.
    pub upcoming_words: Vec<&'a [u64]>,
}

impl<'a> BlockSelections<'a> {
    /// Lists, for each of `groups`, the matching rows of each of `tiles`.
    pub fn list_words(&mut self, kernel: Kernel, groups: &'a [MaskGroup], tiles: Range<usize>) {
        self.length = groups.len() * tiles.len();
        self.words.resize(self.words.len().max(self.length), 0);
        self.upcoming_words.clear();
        let first_masks = &groups[0].get_selection().masks;
        kernel.vectorize(
            #[inline(always)]
            |_| {
                for (index, words) in self.words[..self.length].chunks_mut(tiles.len()).enumerate()
                {
                    if let Some(group) = groups.get(index + PREFETCH_GROUPS) {
                        group.get_selection().prefetch_word(tiles.start);
                    }
                    let selection = groups[index].get_selection();
                    selection.write_words(tiles.clone(), words);
                    // Most groups have the same live rows.
                    let is_new = |mask: &&Arc<[u64]>| {
                        index == 0 || !first_masks.iter().any(|first| Arc::ptr_eq(first, mask))
                    };
                    let rests =
                        selection.masks.iter().filter(is_new).map(|mask| &mask[tiles.end..]);
                    self.upcoming_words
                        .extend(rests.map(|rest| &rest[..rest.len().min(tiles.len())]));
                }
            },
        );
    }

    pub fn words(&self) -> &[u64] {
        &self.words[..self.length]
    }
}
