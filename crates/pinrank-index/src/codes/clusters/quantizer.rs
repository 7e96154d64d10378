//! The scales on which the residuals of a segment and its queries agree
//! (docs/design/exact-search.md, "The residual key").

use super::basis::{Basis, normalize_components};
use super::lanes::{round_value, select_max, select_min, sum_lanes, sum_squares, sum_terms};
use crate::codes::{LinearQuery, power_of_two};
use crate::kernel::{Kernel, MAX_STAGE_COUNT, MAX_TILE_CLUSTERS, STEP_AXES, WIDE_AXES, WIDE_STEPS};
use crate::stored::implement_stored;

/// The number of axes of each stage, in sixteenths of all.
const STAGE_SIXTEENTHS: [usize; MAX_STAGE_COUNT] = [1, 2, 4, 6, 8, 12, 16];
/// The stored value of the fraction 1.
pub const FRACTION_UNIT: f32 = 32_768.0;
/// The formats of the wide and of the narrow axes. The narrow step suits normal values best.
pub const WIDTHS: [CodeWidth; 2] = [
    CodeWidth { zero_code: 63.5, step: 0.067, relative_error: 0.022 },
    CodeWidth { zero_code: 7.5, step: 0.335, relative_error: 0.11 },
];
/// The proof assumes that each axis's share of an error norm has a weight in this range.
const ERROR_WEIGHTS: [f32; 2] = [0.001, 0.3];
/// The ratio of the range of each term to that of the sample.
const HEADROOM: f64 = 1.4;
/// Times a vector's squared norm, this covers the rounding errors of its projection.
pub const NORM_SLACK: f32 = 1.0 + 1.0 / 256.0;
/// Times an error norm, this covers its own rounding errors.
pub const ERROR_SLACK: f32 = 1.0 + 1.0 / 1024.0;

#[derive(Clone, Copy)]
pub struct CodeWidth {
    /// The code that would mean zero: half of the largest.
    pub zero_code: f32,
    /// The difference between adjacent codes over the root mean square of the values.
    pub step: f32,
    /// The typical ratio of the quantization error to the norm.
    relative_error: f32,
}

/// Returns the values of the wide and of the narrow axes.
#[inline(always)]
pub fn split_widths(values: &[f32]) -> [&[f32]; 2] {
    values.split_at(WIDE_AXES).into()
}

fn get_width(axis: usize) -> CodeWidth {
    WIDTHS[usize::from(axis >= WIDE_AXES)]
}

#[derive(Clone)]
pub struct Quantizer {
    pub basis: Basis,
    /// The steps of each stage. The last has all axes.
    pub step_counts: Vec<usize>,
    /// For each axis, the difference between adjacent codes of a row with the scale 1.
    pub scales: Vec<f32>,
    /// For each axis, the weight of a query's squared component in its squared error norm.
    pub error_weights: Vec<f32>,
    /// The length that a residual of norm 1 stands for.
    pub residual_unit: f64,
    /// The bias that the fraction 1 stands for. Its sign is that of the usual bias weight.
    pub bias_unit: f64,
}

/// The terms of a row as fractions, before they are rounded.
#[derive(Clone, Copy, Default)]
pub struct ResidualTerms {
    /// A multiple of 2^-15.
    pub scale: f32,
    pub bias: f32,
    /// The error norm without any axis.
    pub norm: f32,
    pub errors: [f32; MAX_STAGE_COUNT],
    pub code_norms: [f32; 2],
}

implement_stored!(Quantizer {
    basis,
    step_counts,
    scales,
    error_weights,
    residual_unit,
    bias_unit
});

impl ResidualTerms {
    /// Returns whether every term fits 16 bits, which none does if it is NaN.
    #[inline(always)]
    pub fn is_bounded(&self) -> bool {
        let is_in_range = |term: &f32| term.abs() < 0.9999;
        [self.scale, self.bias, self.norm].iter().all(is_in_range)
            && self.errors.iter().all(is_in_range)
    }
}

impl Quantizer {
    /// Chooses axes and scales for a sample of row-major `residuals` with their `biases`, and for
    /// `queries`. It returns `None` if no basis was found.
    pub fn fit(
        residuals: &[f32],
        (biases, bias_sign): (&[f64], f64),
        queries: &[LinearQuery],
    ) -> Option<Self> {
        let (kernel, dimension) = (Kernel::get_default(), residuals.len() / biases.len());
        let basis = Basis::fit(dimension, residuals, queries)?;
        let compute_norm =
            |row: &[f32]| row.iter().map(|&value| f64::from(value).powi(2)).sum::<f64>().sqrt();
        let residual_unit = estimate_range(residuals.chunks(dimension).map(compute_norm));
        let bias_unit = bias_sign * estimate_range(biases.iter().map(|bias| bias.abs()));

        let rows = Vec::from_iter(residuals.chunks(dimension).flat_map(normalize_components));
        let deviations = measure_deviations(&basis, &rows);
        let weights = deviations.iter().zip(measure_query_deviations(&basis, queries));
        let weights = weights
            .enumerate()
            .map(|(axis, (row, query))| get_width(axis).relative_error * row / query);
        let error_weights =
            weights.map(|weight| weight.clamp(ERROR_WEIGHTS[0], ERROR_WEIGHTS[1])).collect();
        let steps = Vec::from_iter(
            deviations.iter().enumerate().map(|(axis, deviation)| deviation * get_width(axis).step),
        );
        let rows = Vec::from_iter(
            residuals.iter().map(|&value| (f64::from(value) / residual_unit) as f32),
        );
        let components = basis.project_vectors(kernel, &rows);
        let row_scales =
            components.chunks(basis.axis_count()).map(|row| choose_row_scale(row, &steps));
        let max_scale = estimate_range(row_scales.map(f64::from)).clamp(1e-6, 1e6) as f32;
        let scales = steps.iter().map(|step| step * max_scale).collect();

        let step_count = basis.axis_count() / STEP_AXES;
        let count_steps = |sixteenths| usize::div_ceil(step_count * sixteenths, 16).max(WIDE_STEPS);
        let mut step_counts = Vec::from(STAGE_SIXTEENTHS.map(count_steps));
        step_counts.dedup();
        Some(Self { basis, step_counts, scales, error_weights, residual_unit, bias_unit })
    }

    /// Writes one byte of `codes` for each of the `components` of a row's `residual`, and returns
    /// its terms. `changes` has one value for each axis.
    #[inline(always)]
    pub fn encode_row(
        &self,
        (residual, components): (&[f32], &[f32]),
        (bias, tile_cluster): (f64, usize),
        codes: &mut [u8],
        changes: &mut [f32],
    ) -> ResidualTerms {
        let multiples = select_min(choose_row_scale(components, &self.scales), 1.0) * FRACTION_UNIT;
        let multiples = (multiples as usize + 1).next_multiple_of(MAX_TILE_CLUSTERS) + tile_cluster;
        let (scale, mut code_norms) = (multiples as f32 / FRACTION_UNIT, [0.0; 2]);
        for (width, axes) in [0..WIDE_AXES, WIDE_AXES..codes.len()].into_iter().enumerate() {
            let (zero_code, mut squared_codes) = (WIDTHS[width].zero_code, 0);
            let outputs = codes[axes.clone()].iter_mut().zip(&mut changes[axes.clone()]);
            let weights = self.scales[axes.clone()].iter().zip(&self.error_weights[axes.clone()]);
            for ((output, change), (value, (step, weight))) in
                outputs.zip(components[axes].iter().zip(weights))
            {
                let code = select_max(value / (step * scale) + zero_code, 0.0);
                let code = round_value(select_min(code, 2.0 * zero_code));
                let error = value - (code as f32 - zero_code) * (step * scale);
                (*output, *change) = (code as u8, error * error / weight - value * value);
                squared_codes += (2 * code - (2.0 * zero_code) as i32).pow(2);
            }
            code_norms[width] = (squared_codes as f32).sqrt() / 2.0;
        }
        let squared_norm = sum_squares(residual) * NORM_SLACK;
        ResidualTerms {
            scale,
            bias: (bias / self.bias_unit) as f32,
            norm: squared_norm.sqrt() * ERROR_SLACK,
            errors: self
                .sum_stages(changes)
                .map(|sum| (squared_norm + sum).abs().sqrt() * ERROR_SLACK),
            code_norms,
        }
    }

    /// Returns, for each stage, the sum of `values` over its axes.
    #[inline(always)]
    pub fn sum_stages(&self, values: &[f32]) -> [f32; MAX_STAGE_COUNT] {
        let (mut sums, mut output) = ([0.0; STEP_AXES], [0.0; MAX_STAGE_COUNT]);
        let (steps, mut start) = (values.as_chunks::<STEP_AXES>().0, 0);
        for (output, &end) in output.iter_mut().zip(&self.step_counts) {
            for step in &steps[std::mem::replace(&mut start, end)..end] {
                sums = std::array::from_fn(|lane| sums[lane] + step[lane]);
            }
            *output = sum_lanes(std::hint::black_box(sums));
        }
        output
    }
}

/// Returns the factor of `steps` at which the codes of `components` use their range best.
#[inline(always)]
fn choose_row_scale(components: &[f32], steps: &[f32]) -> f32 {
    let (values, width_steps, mut sum) = (split_widths(components), split_widths(steps), 0.0);
    for (width, CodeWidth { step, .. }) in WIDTHS.into_iter().enumerate() {
        sum += step
            * step
            * sum_terms(values[width], width_steps[width], |value, step| (value / step).powi(2));
    }
    (sum / steps.len() as f32).sqrt()
}

/// Returns the root mean square of each component of the unit directions of `queries`.
pub fn measure_query_deviations(basis: &Basis, queries: &[LinearQuery]) -> Vec<f32> {
    let directions = queries.iter().flat_map(|query| normalize_components(&query.direction));
    measure_deviations(basis, &Vec::from_iter(directions))
}

/// Returns the root mean square of each component of row-major unit `vectors`, and at least 0.001.
fn measure_deviations(basis: &Basis, vectors: &[f32]) -> Vec<f32> {
    let components = basis.project_vectors(Kernel::get_default(), vectors);
    let (rows, mut sums) = (components.chunks(basis.axis_count()), vec![0.0; basis.axis_count()]);
    let count = rows.len().max(1) as f32;
    for row in rows {
        sums.iter_mut().zip(row).for_each(|(sum, value)| *sum += value * value);
    }
    sums.into_iter().map(|sum| (sum / count).sqrt().max(1e-3)).collect()
}

/// Returns a magnitude, of at least 2^-60, that nearly all values like these `magnitudes` are below.
fn estimate_range(magnitudes: impl Iterator<Item = f64>) -> f64 {
    let mut values = Vec::from_iter(magnitudes.filter(|value| value.is_finite()).chain([0.0]));
    let percentile_index = values.len() * 95 / 100;
    let limit = 4.0 * *values.select_nth_unstable_by(percentile_index, f64::total_cmp).1;
    HEADROOM * values.into_iter().filter(|&value| value <= limit).fold(power_of_two(-60), f64::max)
}
