//! Tests of the filter codes of one tile. Each returns one bit for each row.

#[cfg(target_arch = "x86_64")]
mod avx2;
#[cfg(target_arch = "x86_64")]
mod avx512;
mod portable;

use super::{InstructionSet, Kernel};
use crate::memory::Line;

impl Kernel {
    /// Returns the rows whose byte is at most `width` above `start`.
    #[inline(always)]
    pub(crate) fn match_byte_range(self, bytes: &Line, start: u8, width: u8) -> u64 {
        dispatch!(self, match_byte_range(bytes, start, width))
    }

    /// Returns the rows whose two bytes form a number at most `width` above `start`.
    #[inline(always)]
    pub(crate) fn match_pair_range(self, high: &Line, low: &Line, start: u16, width: u16) -> u64 {
        dispatch!(self, match_pair_range(high, low, start, width))
    }

    /// Returns the rows whose byte is the index of a set bit of `bits`.
    #[inline(always)]
    pub(crate) fn match_byte_set(self, bytes: &Line, bits: &[u8; 32]) -> u64 {
        dispatch!(self, match_byte_set(bytes, bits))
    }

    /// Returns the rows whose two bytes form the index of a set bit of `bits`.
    #[inline(always)]
    pub(crate) fn match_pair_set(self, high: &Line, low: &Line, bits: &PairSet) -> u64 {
        dispatch!(self, match_pair_set(high, low, bits))
    }
}

/// One bit for each 16-bit number.
pub(crate) type PairSet = [u32; 2048];

/// Byte `i` has only bit `i` set.
#[cfg(target_arch = "x86_64")]
const SINGLE_BITS: i64 = 0x8040_2010_0804_0201_u64 as i64;
