//! Tests of filter codes for any CPU.

use std::array;

use super::PairSet;
use crate::kernel::TILE_ROWS;
use crate::memory::Line;

#[inline]
pub fn match_byte_range(bytes: &Line, start: u8, width: u8) -> u64 {
    match_rows(|row| bytes.0[row].wrapping_sub(start) <= width)
}

#[inline]
pub fn match_pair_range(high: &Line, low: &Line, start: u16, width: u16) -> u64 {
    match_rows(|row| u16::from_be_bytes([high.0[row], low.0[row]]).wrapping_sub(start) <= width)
}

#[inline]
pub fn match_byte_set(bytes: &Line, bits: &[u8; 32]) -> u64 {
    match_rows(|row| bits[usize::from(bytes.0[row] >> 3)] >> (bytes.0[row] & 7) & 1 == 1)
}

#[inline]
pub fn match_pair_set(high: &Line, low: &Line, bits: &PairSet) -> u64 {
    match_rows(|row| {
        let code = u16::from_be_bytes([high.0[row], low.0[row]]);
        bits[usize::from(code >> 5)] >> (code & 31) & 1 == 1
    })
}

/// Tests into bytes first, which vectorizes.
#[inline(always)]
fn match_rows(is_match: impl Fn(usize) -> bool) -> u64 {
    let bytes: [u8; TILE_ROWS] = array::from_fn(|row| is_match(row).into());
    // The product moves the low bit of byte `i` to bit `56 + i`.
    let pack = |bytes| (u64::from_le_bytes(bytes).wrapping_mul(0x0102_0408_1020_4080) >> 56) as u8;
    u64::from_le_bytes(array::from_fn(|index| pack(bytes.as_chunks().0[index])))
}
