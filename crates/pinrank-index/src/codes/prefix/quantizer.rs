//! Integer codes and terms with one set of scales for a whole segment (docs/exact-search.md, "The
//! integer key").

use super::basis::{Basis, Projection};
use super::stages::{MAX_STAGE_COUNT, Stage};
use crate::codes::quantize::{INT8_RELATIVE_ERROR, round_values};
use crate::codes::{Frame, LinearQuery, compute_dot, power_of_two};
use crate::kernel::{GROUP_DIMENSIONS, Kernel, PrefixQueries, PrefixTerms, TERM_FRACTION_BITS};
use crate::stored::implement_stored;

/// The largest magnitude of a row's stored bias and error norms.
const MAX_TERM: f64 = power_of_two(12);
/// The largest magnitude of a query's weights, apart from the share of its quantization error.
const MAX_WEIGHT: f64 = power_of_two(14);
/// A threshold beyond this key is beyond every row.
const MAX_THRESHOLD: f64 = power_of_two(24);
const TERMS_PER_KEY: f64 = power_of_two(TERM_FRACTION_BITS as i32);
/// The ratio of the range of wide codes to that of the sample.
const WIDE_HEADROOM: f64 = 1.15;
/// The step of narrow codes over the root mean square of the sample. For normal values, 0.335 has the
/// least error, and real components have heavier tails.
const NARROW_STEP: f64 = 0.37;

/// The two widths of codes. Each is symmetric about `zero_point`, the code that would mean zero.
#[derive(Clone, Copy)]
struct CodeWidth {
    zero_point: f64,
    /// The typical ratio of the quantization error to the norm.
    relative_error: f64,
}

const WIDTHS: [CodeWidth; 2] = [
    CodeWidth { zero_point: 127.5, relative_error: INT8_RELATIVE_ERROR },
    CodeWidth { zero_point: 7.5, relative_error: 0.11 },
];

/// The scales on which the rows and the queries of a PCA prefix agree.
#[derive(Clone)]
pub struct PrefixQuantizer {
    pub(super) basis: Basis,
    pub stages: Vec<Stage>,
    /// The difference between adjacent row codes, for each axis.
    scales: Vec<f64>,
    bias_unit: f64,
    error_unit: f64,
    /// For each width, the weight of the squared norm of a row's codes in its squared error norm.
    code_weights: [f64; 2],
}

/// A quantized query for one segment's prefix.
pub struct PrefixQuery {
    /// Four signed codes in each word.
    codes: Vec<i32>,
    /// For each stage, the terms at a threshold of `offset`.
    terms: [PrefixTerms; MAX_STAGE_COUNT],
    /// The score difference that corresponds to a key difference of 1.
    scale: f64,
    /// Includes all margins.
    offset: f64,
}

/// A row's bias, and then its error norm for each stage.
pub type PrefixRowTerms = [i16; 1 + MAX_STAGE_COUNT];

implement_stored!(PrefixQuantizer { basis, stages, scales, bias_unit, error_unit, code_weights });

impl PrefixQuantizer {
    /// Chooses axes and scales for the rows in `sample` and for `queries`, or returns `None` if no
    /// basis was found.
    pub fn fit(frame: &Frame, sample: &[f32], queries: &[LinearQuery]) -> Option<Self> {
        let basis = Basis::fit(frame, sample, queries)?;
        let mut columns = vec![Vec::new(); basis.axis_count()];
        let (mut biases, mut norms) = (Vec::new(), Vec::new());
        basis.project_rows(frame, sample, |projection, bias| {
            let components = columns.iter_mut().zip(projection.components);
            components.for_each(|(column, &component)| column.push(component));
            biases.push(bias);
            norms.push(projection.squared_norm.sqrt());
        });
        let stages = Stage::list_stages(basis.axis_count());
        let wide_axes = stages.last()?.wide_axes;
        let choose_scale = |(axis, column)| match Spread::estimate(column) {
            spread if axis < wide_axes => spread.max * WIDE_HEADROOM / WIDTHS[0].zero_point,
            spread => spread.root_mean_square * NARROW_STEP,
        };
        let scales: Vec<f64> = columns.into_iter().enumerate().map(choose_scale).collect();
        let [bias_unit, error_unit] =
            [biases, norms].map(|values| 2.0 * Spread::estimate(values).max / MAX_TERM);
        let code_weights = <[_; 2]>::from(scales.split_at(wide_axes)).map(|scales| {
            let max_scale = scales.iter().copied().fold(0.0, f64::max);
            (INT8_RELATIVE_ERROR * max_scale.powi(2)).max((error_unit / 8.0).powi(2))
        });
        Some(Self { basis, stages, scales, bias_unit, error_unit, code_weights })
    }

    /// Keeps the first `stage_count` stages.
    pub fn truncate_stages(&mut self, stage_count: usize) {
        self.stages.truncate(stage_count);
        self.scales.truncate(self.get_last_stage().axis_count());
        self.basis.truncate_axes(self.scales.len());
    }

    #[inline(always)]
    pub fn get_last_stage(&self) -> Stage {
        self.stages[self.stages.len() - 1]
    }

    /// Writes one byte of `codes` for each axis, and returns the row's terms unless one is out of
    /// range. `scratch` holds two values for each axis.
    #[inline(always)]
    pub fn encode_row(
        &self,
        row: Projection,
        bias: f64,
        codes: &mut [u8],
        scratch: &mut [f64],
    ) -> Option<PrefixRowTerms> {
        let (rounded, changes) = scratch.split_at_mut(codes.len());
        for (axes, CodeWidth { zero_point, relative_error }, code_weight) in self.list_widths() {
            let outputs = rounded[axes.clone()].iter_mut().zip(&mut changes[axes.clone()]);
            let inputs = row.components[axes.clone()].iter().zip(&self.scales[axes]);
            let error_weight = relative_error.recip();
            for ((rounded, change), (value, scale)) in outputs.zip(inputs) {
                *rounded =
                    (value / scale + zero_point).clamp(0.0, 2.0 * zero_point).round_ties_even();
                let code = *rounded - zero_point;
                let error = value - code * scale;
                *change = error * error * error_weight + code * code * code_weight - value * value;
            }
        }
        round_values(rounded, 1.0, 0, codes);
        let mut terms = [(bias / self.bias_unit).round_ties_even(); 1 + MAX_STAGE_COUNT];
        for (term, norm) in terms[1..].iter_mut().zip(self.compute_error_norms(row, changes)) {
            *term = (norm / self.error_unit).ceil();
        }
        terms.iter().all(|term| term.abs() <= MAX_TERM).then(|| terms.map(|term| term as i16))
    }

    #[inline(always)]
    pub fn encode_queries(&self, kernel: Kernel, queries: &[LinearQuery]) -> Vec<PrefixQuery> {
        let (components, mut codes) = (self.basis.project_queries(queries), Vec::new());
        for (query, components) in queries.iter().zip(components.chunks(self.scales.len())) {
            let squared_norm = compute_dot(&query.direction, &query.direction);
            codes.push(self.encode_query(kernel, query, Projection { components, squared_norm }));
        }
        codes
    }

    /// Returns the kernel's form of `queries`, which discards only rows below their `thresholds`.
    pub fn pack_queries(
        &self,
        queries: &[PrefixQuery],
        thresholds: &[f64],
        stage_index: usize,
    ) -> PrefixQueries {
        let queries = queries.iter().zip(thresholds).map(|(query, threshold)| {
            let mut terms = query.terms[stage_index];
            let min_key = (threshold - query.offset) / query.scale;
            // This quotient, its conversion and the kernel's shift each round by less than 1.
            terms.min_key += min_key.clamp(-MAX_THRESHOLD, MAX_THRESHOLD) as i32 - 3;
            (terms, query.codes.as_slice())
        });
        PrefixQueries::new(self.stages[stage_index].axis_count() / GROUP_DIMENSIONS, queries)
    }

    #[inline(always)]
    fn encode_query(
        &self,
        kernel: Kernel,
        query: &LinearQuery,
        direction: Projection,
    ) -> PrefixQuery {
        let scale = self.choose_query_scale(kernel, query, direction);
        let (inverse_scale, terms_per_score) = (scale.recip(), TERMS_PER_KEY / scale);
        let bias_weight = (query.bias_weight * self.bias_unit * terms_per_score).round_ties_even();

        let scaled = direction.components.iter().zip(&self.scales);
        let mut values: Vec<f64> =
            scaled.map(|(value, scale)| value * scale * inverse_scale).collect();
        let mut words = vec![0; values.len() / GROUP_DIMENSIONS];
        round_values(&values, 1.0, 0, bytemuck::cast_slice_mut(&mut words));
        let codes: &[i8] = bytemuck::cast_slice(&words);
        for (axes, width, code_weight) in self.list_widths() {
            let inputs = codes[axes.clone()].iter().zip(&direction.components[axes.clone()]);
            for (value, (&code, component)) in values[axes].iter_mut().zip(inputs) {
                let error = (*value - f64::from(code)) * scale;
                *value = error * error / code_weight
                    + component * component * (width.relative_error - 1.0);
            }
        }

        let mut terms: [PrefixTerms; MAX_STAGE_COUNT] = bytemuck::Zeroable::zeroed();
        let norms = self.compute_error_norms(direction, &values);
        for ((terms, stage), norm) in terms.iter_mut().zip(&self.stages).zip(norms) {
            let error_norm = norm * (1.0 + power_of_two(-10));
            let error_weight = (error_norm + query.bias_error) * self.error_unit * terms_per_score;
            assert!(error_weight <= i16::MAX.into(), "error weight {error_weight} exceeds 16 bits");
            let (wide_codes, narrow_codes) = codes[..stage.axis_count()].split_at(stage.wide_axes);
            let sum_codes = |codes: &[i8]| codes.iter().map(|&code| i32::from(code)).sum::<i32>();
            let zero_key = f64::from(sum_codes(wide_codes)) * WIDTHS[0].zero_point
                + f64::from(sum_codes(narrow_codes)) * WIDTHS[1].zero_point;
            *terms = PrefixTerms {
                weights: [bias_weight as i16, error_weight.ceil() as i16],
                min_key: zero_key.floor() as i32,
            };
        }
        // A row's bias and its weight are each rounded by up to a half.
        let rounding_margin = ((MAX_TERM + bias_weight.abs()) / 2.0 + 2.0) / terms_per_score;
        let offset = query.offset + (query.margin + rounding_margin);
        PrefixQuery { codes: words, terms, scale, offset }
    }

    /// Returns the axes, the format and the code weight of each width.
    #[inline(always)]
    fn list_widths(&self) -> [(std::ops::Range<usize>, CodeWidth, f64); 2] {
        let wide_axes = self.get_last_stage().wide_axes;
        [
            (0..wide_axes, WIDTHS[0], self.code_weights[0]),
            (wide_axes..self.scales.len(), WIDTHS[1], self.code_weights[1]),
        ]
    }

    /// Returns the error norm of each stage. Without any axis it is the norm of `vector`, and each
    /// axis adds one of `changes` to its square.
    #[inline(always)]
    fn compute_error_norms(&self, vector: Projection, changes: &[f64]) -> [f64; MAX_STAGE_COUNT] {
        let (mut sums, mut squared_norms) = ([0.0; GROUP_DIMENSIONS], [0.0; MAX_STAGE_COUNT]);
        let (groups, mut start) = (changes.as_chunks::<GROUP_DIMENSIONS>().0, 0);
        for (squared_norm, stage) in squared_norms.iter_mut().zip(&self.stages) {
            let end = stage.axis_count() / GROUP_DIMENSIONS;
            for group in &groups[std::mem::replace(&mut start, end)..end] {
                sums.iter_mut().zip(group).for_each(|(sum, change)| *sum += change);
            }
            *squared_norm = vector.squared_norm * (1.0 + power_of_two(-26))
                + ((sums[0] + sums[2]) + (sums[1] + sums[3]));
        }
        squared_norms.map(|squared_norm| squared_norm.max(0.0).sqrt())
    }

    /// Returns the smallest scale at which the query's codes and weights are in range.
    #[inline(always)]
    fn choose_query_scale(
        &self,
        kernel: Kernel,
        query: &LinearQuery,
        direction: Projection,
    ) -> f64 {
        let scaled = direction.components.iter().zip(&self.scales);
        let max_bits =
            scaled.fold(0, |max, (value, scale)| (value * scale).abs().to_bits().max(max));
        let max_weight = f64::max(
            query.bias_weight.abs() * self.bias_unit,
            (direction.squared_norm.sqrt() + query.bias_error) * self.error_unit,
        );
        (f64::from_bits(max_bits) / f64::from(kernel.max_query_code()))
            .max(max_weight * TERMS_PER_KEY / MAX_WEIGHT)
            .max(power_of_two(-400))
    }
}

/// The magnitudes of some values without their outliers. Both are at least 2^-60.
pub(super) struct Spread {
    pub max: f64,
    pub root_mean_square: f64,
}

impl Spread {
    pub fn estimate(mut values: Vec<f64>) -> Self {
        values.iter_mut().for_each(|value| *value = value.abs());
        let percentile_index = values.len() * 95 / 100;
        let limit = 8.0 * *values.select_nth_unstable_by(percentile_index, f64::total_cmp).1;
        values.retain(|&value| value <= limit);
        let mean_square = compute_dot(&values, &values) / values.len() as f64;
        Self {
            max: values.into_iter().fold(power_of_two(-60), f64::max),
            root_mean_square: mean_square.sqrt().max(power_of_two(-60)),
        }
    }
}
