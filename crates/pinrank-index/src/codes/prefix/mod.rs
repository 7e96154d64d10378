//! 8-bit codes of the leading principal components, in cluster order.

mod basis;
mod quantizer;

use bytemuck::{cast_slice, cast_slice_mut};

pub use self::quantizer::{PrefixQuantizer, PrefixQuery};
use super::{Frame, Precision, RowOrder};
use crate::kernel::{Kernel, PrefixTile, TILE_ROWS, TermLanes, count_tile_lines, write_tile_row};
use crate::memory::{LINE_BYTES, Line, allocate_zeroed, prefetch_element, prefetch_elements};

const TERM_LINES: usize = size_of::<TermLanes>() / LINE_BYTES;

/// Tiles of similar rows. For most queries, the first half of the components discards a whole tile.
pub struct PrefixCodes {
    pub quantizer: PrefixQuantizer,
    /// The first half of the components, with its error norms and the biases.
    head: Plane<2>,
    /// The other components, with the error norms of all. They are stored apart, so that hardware
    /// prefetching does not load them.
    rest: Plane<1>,
    /// For each tile, the rows whose terms are out of range.
    unbounded_rows: Vec<u64>,
}

impl PrefixCodes {
    /// Returns the codes of `vectors`, and their order if `clusters_rows` is set.
    pub fn build(
        frame: &Frame,
        quantizer: PrefixQuantizer,
        vectors: &[f32],
        clusters_rows: bool,
    ) -> (Self, Option<RowOrder>) {
        let row_count = vectors.len() / frame.dimension();
        let [length, head_length] = Precision::ALL.map(|precision| quantizer.count_axes(precision));
        let (mut row_codes, mut row_terms) =
            (vec![0; row_count * length], Vec::with_capacity(row_count));
        let mut scratch = vec![0.0; 2 * length];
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
                    },
                );
            },
        );
        let order = clusters_rows.then(|| RowOrder::cluster_rows(&row_codes, &quantizer.scales));

        let tile_count = row_count.div_ceil(TILE_ROWS);
        let mut head = Plane::new(tile_count, head_length);
        let mut rest = Plane::new(tile_count, length - head_length);
        let mut unbounded_rows = vec![0; tile_count];
        for slot in 0..row_count {
            let position = order.as_ref().map_or(slot, |order| order.positions[slot] as usize);
            let (head_codes, rest_codes) =
                row_codes[position * length..][..length].split_at(head_length);
            if let Some(terms) = row_terms[position] {
                let [full_error, half_error] = terms.errors;
                head.write_row(slot, head_codes, [half_error, terms.bias]);
                rest.write_row(slot, rest_codes, [full_error]);
            } else {
                unbounded_rows[slot / TILE_ROWS] |= 1 << (slot % TILE_ROWS);
            }
        }
        (Self { quantizer, head, rest, unbounded_rows }, order)
    }

    pub fn dimension(&self) -> usize {
        self.quantizer.count_axes(Precision::Full)
    }

    pub fn memory_bytes(&self) -> usize {
        (self.head.lines.len() + self.rest.lines.len()) * LINE_BYTES
            + size_of_val(self.unbounded_rows.as_slice())
            + self.quantizer.basis.memory_bytes()
    }

    /// Returns the rows of a tile whose keys mean nothing. A scan must keep them.
    #[inline(always)]
    pub fn get_unbounded_rows(&self, tile_index: usize) -> u64 {
        self.unbounded_rows[tile_index]
    }

    /// Returns a tile at [`Precision::Half`].
    #[inline(always)]
    pub fn get_half_tile(&self, tile_index: usize) -> PrefixTile<'_, 1> {
        let ([errors, biases], codes) = self.head.get_tile(tile_index);
        PrefixTile { codes: [codes], biases, errors }
    }

    /// Returns a tile at [`Precision::Full`].
    #[inline(always)]
    pub fn get_full_tile(&self, tile_index: usize) -> PrefixTile<'_, 2> {
        let ([_, biases], head_codes) = self.head.get_tile(tile_index);
        let ([errors], rest_codes) = self.rest.get_tile(tile_index);
        PrefixTile { codes: [head_codes, rest_codes], biases, errors }
    }

    /// Prefetches the terms that `precision` adds to a tile, and returns its codes for the kernel to
    /// prefetch.
    #[inline(always)]
    pub fn prefetch_terms(&self, tile_index: usize, precision: Precision) -> &[Line] {
        match precision {
            Precision::Half => {
                prefetch_element(&self.unbounded_rows, tile_index);
                self.head.prefetch_terms(tile_index)
            }
            Precision::Full => self.rest.prefetch_terms(tile_index),
        }
    }
}

/// Tiles that each hold `TERMS` terms of their rows, followed by codes.
struct Plane<const TERMS: usize> {
    lines_per_tile: usize,
    lines: Vec<Line>,
}

impl<const TERMS: usize> Plane<TERMS> {
    fn new(tile_count: usize, dimension: usize) -> Self {
        let lines_per_tile = TERMS * TERM_LINES + count_tile_lines(dimension);
        Self { lines_per_tile, lines: allocate_zeroed(tile_count * lines_per_tile) }
    }

    fn write_row(&mut self, slot: usize, codes: &[u8], terms: [i16; TERMS]) {
        let tile = &mut self.lines[slot / TILE_ROWS * self.lines_per_tile..][..self.lines_per_tile];
        let (term_lines, code_lines) = tile.split_at_mut(TERMS * TERM_LINES);
        write_tile_row(code_lines, slot % TILE_ROWS, codes);
        for (lanes, term) in cast_slice_mut::<_, TermLanes>(term_lines).iter_mut().zip(terms) {
            lanes.0[slot % TILE_ROWS] = term;
        }
    }

    #[inline(always)]
    fn get_tile(&self, tile_index: usize) -> (&[TermLanes; TERMS], &[Line]) {
        let tile = &self.lines[tile_index * self.lines_per_tile..][..self.lines_per_tile];
        let (term_lines, code_lines) = tile.split_at(TERMS * TERM_LINES);
        (&cast_slice(term_lines)[0], code_lines)
    }

    #[inline(always)]
    fn prefetch_terms(&self, tile_index: usize) -> &[Line] {
        let (terms, codes) = self.get_tile(tile_index);
        prefetch_elements::<Line>(cast_slice(terms));
        codes
    }
}
