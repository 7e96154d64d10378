//! Scalar quantization and the error norms of docs/design/exact-search.md, "Quantization".

use super::{LinearQuery, compute_dot, power_of_two};
use crate::kernel::{FINE_QUERY_BITS, Kernel, QueryTerms, TileQuery};
use crate::memory::{LINE_BYTES, Line, allocate_zeroed};

/// The stored byte of the row code 0.
pub const ZERO_POINT: u8 = 128;
/// The typical relative error of 8-bit codes. It affects only how tight the bound is.
pub const INT8_RELATIVE_ERROR: f64 = 0.0065;
pub const MAX_ROW_CODE: f64 = 127.0;

/// Adding this rounds a small value to an integer, which ends up in the low mantissa bits.
const ROUNDING_OFFSET: f64 = 1.5 * power_of_two(52);

/// The parameters on which the rows and the queries of one kind of code agree.
#[derive(Clone, Copy)]
pub struct CodeFormat {
    /// The stored byte that means zero.
    pub zero_point: u8,
    /// The typical ratio of a row's quantization error to its norm.
    pub relative_error: f64,
    /// If set, a query has a second code in each dimension, for [`FINE_QUERY_BITS`] more bits.
    pub is_fine: bool,
    /// The unit in which the rows' error norms are stored.
    pub error_unit: f64,
}

/// A quantized query for one segment and one code format.
pub struct QueryCode {
    /// Signed codes, padded with zeros. In a fine format, the second codes follow.
    codes: Vec<Line>,
    initial_dot: i32,
    bias_weight: f32,
    error_weight: f32,
    /// Times a row's error norm, the distance from its key down to its lower estimate.
    width_weight: f32,
    /// The score difference that corresponds to a key difference of 1.
    scale: f64,
    offset: f64,
    margin: f64,
}

/// Writes the 8-bit codes of `values` and returns their scale, whose low 16 bits are zero.
#[inline(always)]
pub fn quantize_row(values: &[f64], codes: &mut [u8]) -> f32 {
    let scale = (find_max_magnitude(values) / MAX_ROW_CODE).max(power_of_two(-60));
    let scale = f32::from_bits((scale as f32).to_bits().next_multiple_of(1 << 16));
    round_values(values, f64::from(scale).recip(), ZERO_POINT, codes);
    scale
}

/// The squared norms of a quantized row and of its quantization error.
#[derive(Clone, Copy)]
pub struct SquaredNorms {
    row: f64,
    error: f64,
}

impl CodeFormat {
    /// Measures `values` stored as `codes` times `scale`.
    #[inline(always)]
    pub fn measure_row(
        self,
        values: &[f64],
        codes: &[u8],
        scale: f32,
        scratch: &mut [f64],
    ) -> SquaredNorms {
        let (scale, mut squared_codes) = (f64::from(scale), 0);
        for (error, (value, &code)) in scratch.iter_mut().zip(values.iter().zip(codes)) {
            let code = i32::from(code) - i32::from(self.zero_point);
            *error = f64::from(code) * scale - value;
            squared_codes += code * code;
        }
        SquaredNorms {
            row: f64::from(squared_codes) * scale * scale,
            error: compute_dot(scratch, scratch),
        }
    }

    /// Returns a row's error norm in `error_unit`s.
    #[inline(always)]
    pub fn compute_row_error(self, norms: SquaredNorms) -> f64 {
        (norms.error / self.relative_error + norms.row * self.get_query_error()).sqrt()
            / self.error_unit
    }

    /// Returns the value of the first code 1 of a query, in units of the query's scale.
    #[inline(always)]
    fn get_first_code_value(self) -> f64 {
        if self.is_fine { power_of_two(FINE_QUERY_BITS as i32) } else { 1.0 }
    }

    /// Returns the typical ratio of a query's quantization error to its norm.
    #[inline(always)]
    fn get_query_error(self) -> f64 {
        INT8_RELATIVE_ERROR / self.get_first_code_value()
    }

    #[inline(always)]
    pub fn encode_query(self, kernel: Kernel, query: &LinearQuery) -> QueryCode {
        let (direction, first_code_value) = (&query.direction, self.get_first_code_value());
        let max_code = f64::from(kernel.max_query_code()) * first_code_value;
        // The lower limits keep every f32 weight, and so every key, far from overflow.
        let scale = (find_max_magnitude(direction) / max_code)
            .max(query.bias_weight.abs() * power_of_two(-40))
            .max(power_of_two(-400));
        let inverse_scale = scale.recip();
        let line_count = direction.len().div_ceil(LINE_BYTES);
        let mut codes = allocate_zeroed::<Line>(line_count << u32::from(self.is_fine));
        let mut errors: Vec<f64> = direction.iter().map(|value| value * inverse_scale).collect();
        let (squared_norm, mut code_sum) = (compute_dot(&errors, &errors), 0);
        for (lines, code_value) in codes.chunks_mut(line_count).zip([first_code_value, 1.0]) {
            round_values(&errors, code_value.recip(), 0, bytemuck::cast_slice_mut(lines));
            let signed_codes: &[i8] = bytemuck::cast_slice(lines);
            code_sum +=
                signed_codes.iter().map(|&code| i32::from(code)).sum::<i32>() * code_value as i32;
            for (error, &code) in errors.iter_mut().zip(signed_codes) {
                *error -= f64::from(code) * code_value;
            }
        }
        let error_norm = (squared_norm * self.relative_error
            + compute_dot(&errors, &errors) / self.get_query_error())
        .sqrt();
        let error_weight =
            error_norm * (1.0 + power_of_two(-10)) + query.bias_error * inverse_scale;
        // Errors in independent directions use about 0.8 / sqrt(dimension) of the proved width.
        let likely_fraction = (4.5 / (direction.len() as f64).sqrt()).min(1.0);
        QueryCode {
            codes,
            width_weight: (error_weight * self.error_unit * (1.0 + likely_fraction)) as f32,
            initial_dot: -code_sum * i32::from(self.zero_point),
            bias_weight: (query.bias_weight * inverse_scale) as f32,
            error_weight: (error_weight * self.error_unit) as f32,
            scale,
            offset: query.offset,
            margin: query.margin + scale * power_of_two(-90),
        }
    }
}

impl QueryCode {
    /// Returns the kernel's form of the query. A row whose key is below the result's `min_key`
    /// scores below `threshold`.
    pub fn with_threshold(&self, threshold: f64) -> TileQuery<'_> {
        let key = (threshold - (self.offset + self.margin)) / self.scale;
        let key = key.clamp(-power_of_two(100), power_of_two(100));
        let terms = QueryTerms {
            initial_dot: self.initial_dot,
            bias_weight: self.bias_weight,
            error_weight: self.error_weight,
            min_key: (key - key.abs() * power_of_two(-20)) as f32,
        };
        TileQuery { codes: &self.codes, terms }
    }

    /// Returns a proved upper bound of the score of a row with this `key`.
    pub fn compute_upper_bound(&self, key: f32) -> f64 {
        self.offset + self.margin + self.scale * f64::from(key)
    }

    /// Returns a score that a row almost certainly reaches. Exactness does not depend on it,
    /// because the thresholds derived from it are verified.
    pub fn estimate_lower_bound(&self, key: f32, row_error: f32) -> f64 {
        let width = self.width_weight * row_error + key.abs() * power_of_two(-17) as f32;
        self.offset - self.margin + self.scale * f64::from(key - width)
    }
}

#[inline(always)]
fn find_max_magnitude(values: &[f64]) -> f64 {
    f64::from_bits(values.iter().fold(0, |max, value| value.abs().to_bits().max(max)))
}

/// Writes `round(value * factor) + zero_point`, modulo 256, for each value.
#[inline(always)]
pub fn round_values(values: &[f64], factor: f64, zero_point: u8, codes: &mut [u8]) {
    for (code, value) in codes.iter_mut().zip(values) {
        *code = ((value * factor + ROUNDING_OFFSET).to_bits() as u8).wrapping_add(zero_point);
    }
}
