//! Codes of the leading principal components, in cluster order.

mod basis;
mod features;
mod quantizer;
mod stages;

use bytemuck::{Zeroable, cast_slice, cast_slice_mut};

pub use self::features::FeatureWeights;
pub use self::quantizer::{PrefixQuantizer, PrefixQuery};
pub use self::stages::{MAX_STAGE_COUNT, Stage};
use super::{Frame, RowOrder};
use crate::kernel::{
    Kernel, PrefixTile, TILE_ROWS, TermLanes, count_tile_lines, pack_nibbles, unpack_nibbles,
    write_tile_row,
};
use crate::memory::{LINE_BYTES, Line, allocate_zeroed, prefetch_element, prefetch_elements};
use crate::stored::implement_stored;

/// Tiles of similar rows. A scan reads only as many components of a tile as it takes to discard
/// nearly all of its rows.
#[derive(Clone)]
pub struct PrefixCodes {
    pub quantizer: PrefixQuantizer,
    /// The index of the stage that suits the table's queries on average.
    pub typical_stage_index: usize,
    /// The tiles' 8-bit codes. Each array is separate, so that hardware prefetching loads little that
    /// a short stage does not use.
    wide_lines: Vec<Line>,
    /// The tiles' 4-bit codes, packed by [`pack_nibbles`].
    narrow_lines: Vec<Line>,
    /// The biases of all tiles, and then their error norms for each stage.
    terms: Vec<TermLanes>,
    /// For each tile, the rows whose terms are out of range.
    unbounded_rows: Vec<u64>,
}

implement_stored!(PrefixCodes {
    quantizer,
    typical_stage_index,
    wide_lines,
    narrow_lines,
    terms,
    unbounded_rows
});

impl PrefixCodes {
    /// Returns the codes of `vectors`. With `feature_weights`, they are in the returned cluster order.
    pub fn build(
        frame: &Frame,
        quantizer: PrefixQuantizer,
        vectors: &[f32],
        feature_weights: Option<&FeatureWeights>,
    ) -> (Self, Option<RowOrder>) {
        let (row_count, stage) = (vectors.len() / frame.dimension(), quantizer.get_last_stage());
        let length = stage.axis_count();
        let (mut row_codes, mut row_terms) =
            (allocate_zeroed::<u8>(row_count * length), Vec::with_capacity(row_count));
        let (mut scratch, mut features) = (vec![0.0; 2 * length], Vec::new());
        Kernel::get_default().vectorize(
            #[inline(always)]
            |_| {
                quantizer.basis.project_rows(
                    frame,
                    vectors,
                    #[inline(always)]
                    |row, bias| {
                        let codes = &mut row_codes[row_terms.len() * length..][..length];
                        row_terms.push(quantizer.encode_row(row, bias, codes, &mut scratch));
                        if let Some(weights) = feature_weights {
                            features.push(weights.compute_features(row, bias));
                        }
                    },
                );
            },
        );
        let order = feature_weights.map(|_| RowOrder::cluster_rows(features));
        let get_position =
            |slot: usize| order.as_ref().map_or(slot, |order| order.positions[slot] as usize);

        let tile_count = row_count.div_ceil(TILE_ROWS);
        let mut terms = allocate_zeroed::<TermLanes>((1 + quantizer.stages.len()) * tile_count);
        let [wide_count, narrow_count] = count_lines(stage);
        let mut wide_lines = allocate_zeroed::<Line>(tile_count * wide_count);
        let mut narrow_lines = allocate_zeroed::<Line>(tile_count * narrow_count);
        let (mut tile, mut unbounded_rows) =
            (vec![Line::zeroed(); count_tile_lines(length)], vec![0; tile_count]);
        for tile_index in 0..tile_count {
            for (lane, slot) in (tile_index * TILE_ROWS..row_count).take(TILE_ROWS).enumerate() {
                let upcoming = get_position((slot + 8).min(row_count - 1));
                prefetch_elements(&row_codes[upcoming * length..][..length]);
                prefetch_element(&row_terms, upcoming);
                let position = get_position(slot);
                write_tile_row(&mut tile, lane, &row_codes[position * length..][..length]);
                let lanes = terms[tile_index..].iter_mut().step_by(tile_count);
                let values = row_terms[position].unwrap_or_default();
                lanes.zip(values).for_each(|(lanes, value)| lanes.0[lane] = value);
                unbounded_rows[tile_index] |= u64::from(row_terms[position].is_none()) << lane;
            }
            let (wide, narrow) = tile.split_at(wide_count);
            wide_lines[tile_index * wide_count..][..wide_count].copy_from_slice(wide);
            let outputs = narrow_lines[tile_index * narrow_count..].iter_mut();
            outputs.zip(narrow.as_chunks().0).for_each(|(line, &pair)| *line = pack_nibbles(pair));
        }
        let typical_stage_index = quantizer.stages.len() - 1;
        let codes = Self {
            quantizer,
            typical_stage_index,
            wide_lines,
            narrow_lines,
            terms,
            unbounded_rows,
        };
        (codes, order)
    }

    pub fn with_typical_stage(self, typical_stage_index: usize) -> Self {
        Self { typical_stage_index, ..self }
    }

    pub fn get_typical_stage(&self) -> Stage {
        self.quantizer.stages[self.typical_stage_index]
    }

    pub fn memory_bytes(&self) -> usize {
        (self.wide_lines.len() + self.narrow_lines.len()) * LINE_BYTES
            + size_of_val(&*self.terms)
            + size_of_val(&*self.unbounded_rows)
            + self.quantizer.basis.memory_bytes()
    }

    /// Returns the rows of a tile whose keys mean nothing. A scan must keep them.
    #[inline(always)]
    pub fn get_unbounded_rows(&self, tile_index: usize) -> u64 {
        self.unbounded_rows[tile_index]
    }

    /// Returns one stage of a tile. Its narrow codes are unpacked into `buffer` if there is one, and
    /// must be unless [`Kernel::reads_packed_tiles`].
    #[inline(always)]
    pub fn load_tile<'a>(
        &'a self,
        tile_index: usize,
        stage_index: usize,
        buffer: Option<&'a mut Vec<Line>>,
    ) -> PrefixTile<'a> {
        let [biases, errors] = self.get_terms(tile_index, stage_index);
        let codes = self.get_codes(tile_index, stage_index);
        let mut tile = PrefixTile { codes, is_packed: true, biases, errors };
        if let Some(buffer) = buffer {
            if buffer.len() < 2 * codes[1].len() {
                buffer.resize(2 * codes[1].len(), Line::zeroed());
            }
            let lines = &mut buffer[..2 * codes[1].len()];
            for (pair, &packed) in cast_slice_mut(lines).iter_mut().zip(codes[1]) {
                *pair = unpack_nibbles(packed);
            }
            (tile.codes[1], tile.is_packed) = (lines, false);
        }
        tile
    }

    /// Prefetches the terms of one stage of a tile, and returns its codes for the kernel to prefetch.
    #[inline(always)]
    pub fn prefetch_terms(&self, tile_index: usize, stage_index: usize) -> [&[Line]; 2] {
        prefetch_element(&self.unbounded_rows, tile_index);
        for lanes in self.get_terms(tile_index, stage_index) {
            prefetch_elements::<Line>(cast_slice(&lanes.0));
        }
        self.get_codes(tile_index, stage_index)
    }

    /// Returns the biases and the error norms.
    #[inline(always)]
    fn get_terms(&self, tile_index: usize, stage_index: usize) -> [&TermLanes; 2] {
        let tile_count = self.unbounded_rows.len();
        [&self.terms[tile_index], &self.terms[(1 + stage_index) * tile_count + tile_index]]
    }

    /// Returns the wide and the packed narrow codes.
    #[inline(always)]
    fn get_codes(&self, tile_index: usize, stage_index: usize) -> [&[Line]; 2] {
        let [wide_stride, narrow_stride] = count_lines(self.quantizer.get_last_stage());
        let [wide_count, narrow_count] = count_lines(self.quantizer.stages[stage_index]);
        [
            &self.wide_lines[tile_index * wide_stride..][..wide_count],
            &self.narrow_lines[tile_index * narrow_stride..][..narrow_count],
        ]
    }
}

/// Returns the lines of a tile's wide codes and of its packed narrow codes.
#[inline(always)]
fn count_lines(stage: Stage) -> [usize; 2] {
    [count_tile_lines(stage.wide_axes), count_tile_lines(stage.narrow_axes) / 2]
}
