//! Runs the tile kernel over a block of tiles, with loads overlapping arithmetic.

use crate::Kernel;
use crate::codes::{Prefilter, RowCodes};
use crate::kernel::{TILE_ROWS, Tile, TileBuffer, TileQuery};
use crate::memory::prefetch_line;

/// The number of tiles by which prefetching runs ahead.
const PREFETCH_DISTANCE: usize = 2;
/// The kernels are fastest for multiples of this many queries.
const QUERY_GROUP: usize = 6;
/// A tile's prefetches are issued in up to this many parts, between groups of queries.
const MAX_PREFETCH_PARTS: usize = 8;

/// Where the tiles of a block come from. Tile indexes are relative to the block.
#[derive(Clone, Copy)]
pub enum TileSource<'a> {
    /// The row codes at `positions`.
    Rows { codes: &'a RowCodes, positions: &'a [u32] },
    /// Consecutive tiles of a prefilter.
    Prefilter { prefilter: &'a Prefilter, first_tile: usize },
}

impl<'a> TileSource<'a> {
    fn load_tile(self, kernel: Kernel, tile_index: usize, buffer: &'a mut TileBuffer) -> Tile<'a> {
        match self {
            Self::Rows { codes, positions } => {
                codes.gather_tile(kernel, get_chunk(positions, TILE_ROWS, tile_index), buffer)
            }
            Self::Prefilter { prefilter, first_tile } => {
                prefilter.load_tile(kernel, first_tile + tile_index, buffer)
            }
        }
    }

    fn prefetch_part(self, tile_index: usize, part_index: usize, part_count: usize) {
        match self {
            Self::Rows { codes, positions } => {
                let positions = get_chunk(positions, TILE_ROWS, tile_index);
                codes.prefetch_rows(get_chunk(
                    positions,
                    TILE_ROWS.div_ceil(part_count),
                    part_index,
                ));
            }
            Self::Prefilter { prefilter, first_tile } => {
                for lines in prefilter.get_tile_lines(first_tile + tile_index) {
                    let part = get_chunk(lines, lines.len().div_ceil(part_count), part_index);
                    part.iter().for_each(prefetch_line);
                }
            }
        }
    }
}

/// Finds, for each query, the rows of a block that its bound cannot discard.
#[derive(Default)]
pub struct BlockScanner {
    buffer: TileBuffer,
    query_count: usize,
    /// Indexed by tile, then query.
    words: Vec<u64>,
}

impl BlockScanner {
    /// Scans the tiles at `tile_indexes` of a block of `tile_count` tiles. The words of the other
    /// tiles are unspecified.
    pub fn scan_tiles(
        &mut self,
        kernel: Kernel,
        source: TileSource,
        tile_count: usize,
        tile_indexes: &[usize],
        queries: &[TileQuery],
    ) {
        self.query_count = queries.len();
        self.words.resize(tile_count * queries.len(), 0);
        let part_length = queries.len().div_ceil(MAX_PREFETCH_PARTS).next_multiple_of(QUERY_GROUP);
        let part_count = queries.len().div_ceil(part_length);
        for &tile_index in tile_indexes.iter().take(PREFETCH_DISTANCE) {
            source.prefetch_part(tile_index, 0, 1);
        }
        for (step, &tile_index) in tile_indexes.iter().enumerate() {
            let tile = source.load_tile(kernel, tile_index, &mut self.buffer);
            let words = &mut self.words[tile_index * queries.len()..][..queries.len()];
            let parts = queries.chunks(part_length).zip(words.chunks_mut(part_length));
            for (part_index, (queries, words)) in parts.enumerate() {
                if let Some(&upcoming_index) = tile_indexes.get(step + PREFETCH_DISTANCE) {
                    source.prefetch_part(upcoming_index, part_index, part_count);
                }
                kernel.scan_tile(tile, queries, words);
            }
        }
    }

    /// Returns the surviving rows of one query that are also in `selection`, one word a tile.
    pub fn intersect_survivors(
        &self,
        query_index: usize,
        selection: &[u64],
    ) -> impl ExactSizeIterator<Item = u64> {
        let (words, stride) = (&self.words[query_index..], self.query_count);
        selection.iter().enumerate().map(move |(index, selected)| words[index * stride] & selected)
    }
}

/// Returns chunk `index` of `elements`, which is short or empty at the end.
fn get_chunk<T>(elements: &[T], chunk_length: usize, index: usize) -> &[T] {
    elements.chunks(chunk_length).nth(index).unwrap_or_default()
}
