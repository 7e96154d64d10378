//! The per-row terms of the bound, packed into 8 bytes.

use bytemuck::{Pod, Zeroable};

use super::quantize::ZERO_POINT;
use crate::kernel::{TILE_ROWS, TileTerms};
use crate::memory::LINE_BYTES;

pub const TERM_LINES_PER_TILE: usize = TILE_ROWS * size_of::<RowTerms>() / LINE_BYTES;

/// How much of a row's codes a bound uses.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Precision {
    Full,
    /// The high 4 bits of each row code.
    Half,
}

impl Precision {
    pub const ALL: [Self; 2] = [Self::Full, Self::Half];

    /// Returns the stored byte that means zero. A truncated code stands for the middle of its 16 values.
    pub fn get_zero_point(self) -> u8 {
        match self {
            Self::Full => ZERO_POINT,
            Self::Half => ZERO_POINT - 8,
        }
    }
}

/// From the high bits down: the bias (32 bits), the high half of the scale (16 bits), and the
/// error norms for [`Precision::Half`] and [`Precision::Full`] as multiples of the scale.
#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(transparent)]
pub struct RowTerms(u64);

impl RowTerms {
    /// Packs a `scale` whose low 16 bits are zero, and the error norms at full and half precision,
    /// which are rounded up.
    #[inline(always)]
    pub fn new(bias: f64, scale: f32, errors: [f64; 2]) -> Self {
        let [full, half] = errors.map(|error| (error / f64::from(scale)).ceil() as u64);
        assert!(full.max(half) <= u8::MAX.into(), "errors {errors:?} exceed 255 * scale {scale}");
        Self(
            u64::from((bias as f32).to_bits()) << 32
                | u64::from(scale.to_bits())
                | half << 8
                | full,
        )
    }

    #[inline(always)]
    pub fn bias(self) -> f32 {
        f32::from_bits((self.0 >> 32) as u32)
    }

    #[inline(always)]
    pub fn scale(self) -> f32 {
        f32::from_bits(self.0 as u32 & 0xFFFF_0000)
    }

    #[inline(always)]
    pub fn error(self, precision: Precision) -> f32 {
        self.scale() * f32::from((self.0 as u32 >> (8 * precision as u32)) as u8)
    }
}

/// Expands [`TILE_ROWS`] packed terms.
#[inline(always)]
pub fn unpack_terms(terms: &[RowTerms], precision: Precision, output: &mut TileTerms) {
    for (lane, terms) in terms[..TILE_ROWS].iter().enumerate() {
        output.scales[lane] = terms.scale();
        output.biases[lane] = terms.bias();
        output.errors[lane] = terms.error(precision);
    }
}
