//! The keys of one column of a segment, as narrow codes in scan order.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Arc;

use bytemuck::Zeroable;

use super::layout::CodeLayout;
use crate::SegmentIndex;
use crate::codes::RowOrder;
use crate::kernel::TILE_ROWS;
use crate::memory::Line;

/// A chunk is the unit of evaluation, in which a few columns fit the L1 cache, and of copying.
pub const CHUNK_TILES: usize = 128;
const CHUNK_ROWS: usize = CHUNK_TILES * TILE_ROWS;

/// One immutable version of a column. It is valid for indexes with the row order that it was built
/// for. Versions share the chunks in which they do not differ.
#[derive(Clone)]
pub struct ColumnCodes {
    pub(super) order: Option<Arc<RowOrder>>,
    pub(super) row_count: usize,
    pub(super) layout: CodeLayout,
    /// A range that contains all keys.
    pub(super) key_range: RangeInclusive<i128>,
    /// False only if no row is null.
    pub(super) may_have_nulls: bool,
    pub(super) chunks: Vec<Arc<Chunk>>,
}

#[derive(Clone)]
pub struct Chunk {
    /// The most significant byte of every row, then the next byte of every row, and so on.
    planes: Vec<Line>,
    /// For each tile, the rows that are not null.
    pub valid_rows: Vec<u64>,
}

impl ColumnCodes {
    /// Encodes the key at each position of `index`, where `None` is null. Returns `None` if the keys
    /// span more than 64 bits.
    pub fn build(index: &SegmentIndex, get_key: impl Fn(usize) -> Option<i128>) -> Option<Self> {
        let keys = (0..index.row_count()).filter_map(&get_key);
        let key_range = extend_range(None, keys).unwrap_or(0..=0);
        Self::encode_keys(index.get_row_order().cloned(), index.row_count(), key_range, get_key)
    }

    /// Returns the same keys in the row order of `index`, which must be of the same segment.
    pub fn reorder_rows(&self, index: &SegmentIndex) -> Self {
        let order = index.get_row_order().cloned();
        // In a loop of their own, the cache misses of these reads overlap.
        let find_slot = |slot| self.locate_row(get_position(order.as_deref(), slot)) as u32;
        let old_slots = Vec::from_iter((0..self.row_count).map(find_slot));
        let get_code = |slot: usize| self.get_code(old_slots[slot] as usize);
        let chunks = encode_chunks(self.row_count, &self.layout, get_code);
        Self { order, chunks, ..self.clone() }
    }

    /// Returns these codes with new keys at some positions, or `None` as [`Self::build`] does. It
    /// copies only their chunks, unless a key needs wider codes.
    pub fn assign_keys(
        &self,
        keys: impl Iterator<Item = (u32, Option<i128>)> + Clone,
    ) -> Option<Self> {
        let added = keys.clone().filter_map(|(_, key)| key);
        let key_range = extend_range(Some(self.key_range.clone()), added)?;
        let CodeLayout { min_key, max_key, .. } = self.layout;
        let mut codes = match min_key <= *key_range.start() && *key_range.end() <= max_key {
            true => Self { key_range, ..self.clone() },
            false => {
                let get_key = |position| {
                    Some(self.layout.decode_key(self.get_code(self.locate_row(position))?))
                };
                Self::encode_keys(self.order.clone(), self.row_count, key_range, get_key)?
            }
        };
        for (position, key) in keys {
            let slot = codes.locate_row(position as usize);
            let chunk = Arc::make_mut(&mut codes.chunks[slot / CHUNK_ROWS]);
            let code = key.map(|key| codes.layout.encode_key(key));
            chunk.write_code(&codes.layout, slot % CHUNK_ROWS, code);
            codes.may_have_nulls |= key.is_none();
        }
        Some(codes)
    }

    /// Returns whether the codes are in the row order of `index`.
    pub fn has_order_of(&self, index: &SegmentIndex) -> bool {
        self.order.as_ref().map(Arc::as_ptr) == index.get_row_order().map(Arc::as_ptr)
    }

    /// Returns the heap size of `versions`, in which a shared chunk counts once.
    pub fn count_bytes<'a>(versions: impl IntoIterator<Item = &'a Self>) -> usize {
        let mut counted = HashSet::new();
        let chunks = versions.into_iter().flat_map(|codes| &codes.chunks);
        (chunks.filter(|&chunk| counted.insert(Arc::as_ptr(chunk))))
            .map(|chunk| size_of_val(&*chunk.planes) + size_of_val(&*chunk.valid_rows))
            .sum()
    }

    fn encode_keys(
        order: Option<Arc<RowOrder>>,
        row_count: usize,
        key_range: RangeInclusive<i128>,
        get_key: impl Fn(usize) -> Option<i128>,
    ) -> Option<Self> {
        let (layout, mut may_have_nulls) = (CodeLayout::new(&key_range)?, false);
        let get_code = |slot| {
            let key = get_key(get_position(order.as_deref(), slot));
            may_have_nulls |= key.is_none();
            key.map(|key| layout.encode_key(key))
        };
        let chunks = encode_chunks(row_count, &layout, get_code);
        Some(Self { order, row_count, layout, key_range, may_have_nulls, chunks })
    }

    #[inline]
    fn get_code(&self, slot: usize) -> Option<u64> {
        self.chunks[slot / CHUNK_ROWS].read_code(&self.layout, slot % CHUNK_ROWS)
    }

    fn locate_row(&self, position: usize) -> usize {
        self.order.as_ref().map_or(position, |order| order.slots[position] as usize)
    }
}

impl Chunk {
    /// Returns, for each tile, the codes' byte `byte_index`, counted from the most significant.
    #[inline(always)]
    pub fn get_plane(&self, byte_index: usize) -> &[Line] {
        let tile_count = self.valid_rows.len();
        &self.planes[byte_index * tile_count..][..tile_count]
    }

    /// Returns the planes that decide nearly all tests.
    pub fn get_leading_planes(&self) -> &[Line] {
        &self.planes[..self.planes.len().min(2 * self.valid_rows.len())]
    }

    #[inline]
    fn write_code(&mut self, layout: &CodeLayout, row: usize, code: Option<u64>) {
        let (tile, lane) = (row / TILE_ROWS, row % TILE_ROWS);
        let mut bytes = code.unwrap_or(0);
        for byte_index in (0..layout.byte_count).rev() {
            self.planes[byte_index * self.valid_rows.len() + tile].0[lane] = bytes as u8;
            bytes >>= 8;
        }
        let word = &mut self.valid_rows[tile];
        *word = *word & !(1 << lane) | u64::from(code.is_some()) << lane;
    }

    #[inline]
    fn read_code(&self, layout: &CodeLayout, row: usize) -> Option<u64> {
        let (tile, lane) = (row / TILE_ROWS, row % TILE_ROWS);
        let bytes = (0..layout.byte_count).map(|index| self.get_plane(index)[tile].0[lane]);
        let code = bytes.fold(0, |code, byte| code << 8 | u64::from(byte));
        (self.valid_rows[tile] >> lane & 1 == 1).then_some(code)
    }
}

#[inline]
fn get_position(order: Option<&RowOrder>, slot: usize) -> usize {
    order.map_or(slot, |order| order.positions[slot] as usize)
}

/// Stores the code of each slot, where `None` is null.
fn encode_chunks(
    row_count: usize,
    layout: &CodeLayout,
    mut get_code: impl FnMut(usize) -> Option<u64>,
) -> Vec<Arc<Chunk>> {
    let encode_chunk = |start: usize| {
        let slots = start..row_count.min(start + CHUNK_ROWS);
        let tile_count = slots.len().div_ceil(TILE_ROWS);
        let planes = vec![Line::zeroed(); layout.byte_count * tile_count];
        let mut chunk = Chunk { planes, valid_rows: vec![0; tile_count] };
        for slot in slots {
            chunk.write_code(layout, slot - start, get_code(slot));
        }
        Arc::new(chunk)
    };
    (0..row_count).step_by(CHUNK_ROWS).map(encode_chunk).collect()
}

/// Returns the smallest range that contains `range` and `keys`.
fn extend_range(
    range: Option<RangeInclusive<i128>>,
    keys: impl Iterator<Item = i128>,
) -> Option<RangeInclusive<i128>> {
    let bounds = range.map_or((i128::MAX, i128::MIN), RangeInclusive::into_inner);
    let (start, end) = keys.fold(bounds, |(start, end), key| (start.min(key), end.max(key)));
    (start <= end).then_some(start..=end)
}
