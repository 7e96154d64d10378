//! The order in which scan structures hold a segment's rows.

use crate::stored::implement_stored;

/// Maps each slot, which is the index of a row in the codes, to its position in the segment.
#[derive(Debug)]
pub struct RowOrder {
    pub positions: Vec<u32>,
    /// The slot of each position.
    pub slots: Vec<u32>,
}

implement_stored!(RowOrder { positions, slots });

impl RowOrder {
    /// Returns the order with this permutation of the positions.
    pub fn from_positions(positions: Vec<u32>) -> Self {
        let mut slots = vec![0; positions.len()];
        (0..).zip(&positions).for_each(|(slot, &position)| slots[position as usize] = slot);
        Self { positions, slots }
    }
}
