//! Row sets with one 64-bit word for each tile.

use std::sync::{Arc, Weak};

use arrow::buffer::BooleanBuffer;
use parking_lot::Mutex;

use crate::codes::RowOrder;
use crate::kernel::{Kernel, TILE_ROWS};

/// A mask with at most one selected row in this many is reordered by visiting only those rows.
const MIN_ROWS_PER_SCATTERED_BIT: usize = 8;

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
    /// Returns the mask of the positions set in `selection`, which has one bit for each row. The first
    /// scan that uses it may have to reorder it, which [`crate::SegmentIndex::create_mask`] avoids.
    pub fn from_selection(selection: &BooleanBuffer) -> Self {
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
            *reordered = (Arc::downgrade(order), self.reorder_words(order));
        }
        reordered.1.clone()
    }

    fn reorder_words(&self, order: &RowOrder) -> Arc<[u64]> {
        if self.row_count * MIN_ROWS_PER_SCATTERED_BIT <= order.slots.len() {
            let mut words = vec![0; self.words.len()];
            for position in self.iter_positions() {
                assign_bit(&mut words, order.slots[position as usize], true);
            }
            return words.into();
        }
        let kernel = Kernel::get_default();
        let gather_word = |positions| {
            kernel.vectorize(
                #[inline(always)]
                |_| gather_bits(&self.words, positions),
            )
        };
        order.positions.chunks(TILE_ROWS).map(gather_word).collect()
    }

    /// Returns the selected positions in ascending order.
    pub fn iter_positions(&self) -> impl Iterator<Item = u32> {
        let words = self.words.iter().zip((0..).step_by(TILE_ROWS));
        words.flat_map(|(&word, start)| iter_set_bits(word).map(move |bit| start + bit as u32))
    }

    /// Returns the rows that both masks select.
    pub fn intersect(&self, other: &Self) -> Self {
        let words = self.words.iter().zip(other.words()).map(|(left, right)| left & right);
        let words: Arc<[u64]> = words.collect();
        let row_count = words.iter().map(|word| word.count_ones() as usize).sum();
        Self { words, row_count, reordered: Mutex::default() }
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
        // Updating the reordered copy costs far less than deriving it again.
        let (weak_order, mut slot_words) = self.reordered.lock().clone();
        let order = weak_order.upgrade();
        let (copied_words, copied_slot_words) =
            (Arc::make_mut(&mut words), Arc::make_mut(&mut slot_words));
        for (position, is_selected) in bits {
            let is_in_range = (position as usize) < copied_words.len() * TILE_ROWS;
            if is_in_range && is_bit_set(copied_words, position as usize) != is_selected {
                row_count = if is_selected { row_count + 1 } else { row_count - 1 };
                assign_bit(copied_words, position, is_selected);
                if let Some(order) = &order {
                    assign_bit(copied_slot_words, order.slots[position as usize], is_selected);
                }
            }
        }
        Self { words, row_count, reordered: Mutex::new((weak_order, slot_words)) }
    }
}

fn assign_bit(words: &mut [u64], index: u32, is_set: bool) {
    let (word, shift) = (&mut words[index as usize / TILE_ROWS], index as usize % TILE_ROWS);
    *word = *word & !(1 << shift) | u64::from(is_set) << shift;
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reordered_copy_equals_the_mask_after_every_assignment() {
        let order =
            Arc::new(RowOrder::from_positions((0..1000).map(|slot| slot * 37 % 1000).collect()));
        for step in [2, 50] {
            let selection = BooleanBuffer::collect_bool(1000, |row| row.is_multiple_of(step));
            let mut mask = RowMask::from_selection(&selection);
            for position in [0, 1, 999] {
                let words = mask.get_slot_words(Some(&order));
                for (slot, &position) in order.positions.iter().enumerate() {
                    assert_eq!(is_bit_set(&words, slot), mask.contains(position));
                }
                assert_eq!(mask.iter_positions().count(), mask.row_count());
                mask = mask.assign_positions([(position, position == 1), (500, false)]);
            }
        }
    }
}
