//! Single-precision arithmetic in forms that compilers vectorize.

use bytemuck::{Zeroable, cast_slice_mut};

use crate::kernel::{GROUP_DIMENSIONS, LINE_LANES};
use crate::memory::Line;

pub type Lanes = [f32; LINE_LANES];

/// Adding this rounds a small value to an integer, which ends up in the low mantissa bits.
const ROUNDING_OFFSET: f32 = 1.5 * (1 << 23) as f32;

/// Returns the integer nearest to `value`, whose magnitude must be below 2^22.
#[inline(always)]
pub fn round_value(value: f32) -> i32 {
    (value + ROUNDING_OFFSET).to_bits().wrapping_sub(ROUNDING_OFFSET.to_bits()) as i32
}

/// Unlike `f32::max`, it is one instruction. It returns `right` if either is NaN.
#[inline(always)]
pub fn select_max(left: f32, right: f32) -> f32 {
    if left > right { left } else { right }
}

#[inline(always)]
pub fn select_min(left: f32, right: f32) -> f32 {
    if left < right { left } else { right }
}

#[inline(always)]
pub fn find_max_magnitude(values: &[f32]) -> f32 {
    f32::from_bits(values.iter().fold(0, |max, value| value.abs().to_bits().max(max)))
}

/// Returns the sum of `compute_term` over the pairs of elements of two slices of equal length.
#[inline(always)]
pub fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f32, f32) -> f32) -> f32 {
    let (left_lines, left_rest) = left.as_chunks::<LINE_LANES>();
    let (right_lines, right_rest) = right.as_chunks::<LINE_LANES>();
    let mut sums = Lanes::default();
    for (left, right) in left_lines.iter().zip(right_lines) {
        sums = compute_lanes(|lane| sums[lane] + compute_term(left[lane], right[lane]));
    }
    // Otherwise the compiler splits the loop above into the narrow registers of this reduction.
    let sum = sum_lanes(std::hint::black_box(sums));
    left_rest
        .iter()
        .zip(right_rest)
        .fold(sum, |sum, (&left, &right)| sum + compute_term(left, right))
}

#[inline(always)]
pub fn sum_squares(values: &[f32]) -> f32 {
    sum_terms(values, values, |value, _| value * value)
}

#[inline(always)]
pub fn compute_squared_distance(left: &[f32], right: &[f32]) -> f32 {
    sum_terms(left, right, |left, right| (left - right) * (left - right))
}

#[inline(always)]
pub fn sum_lanes<const COUNT: usize>(mut sums: [f32; COUNT]) -> f32 {
    for level in (0..COUNT.ilog2()).rev() {
        (0..1 << level).for_each(|lane| sums[lane] += sums[lane + (1 << level)]);
    }
    sums[0]
}

/// A vector's 8-bit codes in one lane of the columns of `Kernel::multiply_columns`.
pub struct ColumnCode {
    pub scale: f32,
    /// The inner product with a row of zeros.
    pub zero_dot: i32,
    /// The norm of the quantization error.
    pub error: f32,
}

impl ColumnCode {
    /// Writes the codes of `vector`, of at most `max_code` in magnitude, to `lane` of `columns`.
    /// `codes` has room for all of them, and ends with zeros.
    #[inline(always)]
    pub fn write_lane(
        vector: &[f32],
        max_code: i8,
        (columns, lane): (&mut [Line], usize),
        codes: &mut [[i8; GROUP_DIMENSIONS]],
    ) -> Self {
        let scale = (find_max_magnitude(vector) / f32::from(max_code)).max(1e-30);
        let (inverse_scale, mut code_sum) = (scale.recip(), 0);
        for (output, value) in codes.as_flattened_mut().iter_mut().zip(vector) {
            let code = round_value(value * inverse_scale);
            (*output, code_sum) = (code as i8, code_sum + code);
        }
        for (column, codes) in cast_slice_mut::<_, [_; LINE_LANES]>(columns).iter_mut().zip(codes) {
            column[lane] = *codes;
        }
        let square_error = |value: f32, _| {
            (value * inverse_scale - round_value(value * inverse_scale) as f32).powi(2)
        };
        let error = sum_terms(vector, vector, square_error).sqrt() * scale;
        Self { scale, zero_dot: code_sum * i32::from(crate::codes::quantize::ZERO_POINT), error }
    }
}

/// Like `array::from_fn`, which is not always inlined and then lacks the kernel's instructions.
#[inline(always)]
pub fn compute_lanes<T: Zeroable>(compute_lane: impl Fn(usize) -> T) -> [T; LINE_LANES] {
    let mut lanes = <[T; LINE_LANES]>::zeroed();
    for (lane, output) in lanes.iter_mut().enumerate() {
        *output = compute_lane(lane);
    }
    lanes
}
