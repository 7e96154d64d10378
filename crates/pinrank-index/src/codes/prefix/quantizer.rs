//! Integer codes and terms with one set of scales for a whole segment (docs/exact-search.md, "The
//! integer key").

use super::basis::{Basis, Projection};
use crate::codes::quantize::{INT8_RELATIVE_ERROR, MAX_ROW_CODE, ZERO_POINT, round_values};
use crate::codes::{Frame, LinearQuery, Precision, compute_dot, power_of_two};
use crate::kernel::{GROUP_DIMENSIONS, Kernel, PrefixQueries, PrefixTerms, TERM_FRACTION_BITS};

/// The largest magnitude of a row's stored bias and error norms.
const MAX_TERM: f64 = power_of_two(12);
/// The largest magnitude of a query's weights, apart from the share of its quantization error.
const MAX_WEIGHT: f64 = power_of_two(14);
/// A threshold beyond this key is beyond every row.
const MAX_THRESHOLD: f64 = power_of_two(24);
const TERMS_PER_KEY: f64 = power_of_two(TERM_FRACTION_BITS as i32);
/// The ratio of the range of the codes to that of the sample.
const CODE_HEADROOM: f64 = 1.15;

/// The scales on which the rows and the queries of a PCA prefix agree.
#[derive(Clone)]
pub struct PrefixQuantizer {
    pub(super) basis: Basis,
    /// The value of the row code 1, for each axis.
    pub(super) scales: Vec<f64>,
    bias_unit: f64,
    error_unit: f64,
    /// The weight of the squared norm of a row's codes in its squared error norm.
    code_weight: f64,
}

/// A quantized query for one segment's prefix.
pub struct PrefixQuery {
    /// Four signed codes in each word.
    codes: Vec<i32>,
    /// For each precision, the terms at a threshold of `offset`.
    terms: [PrefixTerms; 2],
    /// The score difference that corresponds to a key difference of 1.
    scale: f64,
    /// Includes all margins.
    offset: f64,
}

/// The integer terms of a row.
#[derive(Clone, Copy)]
pub struct PrefixRowTerms {
    pub bias: i16,
    /// One error norm for each precision.
    pub errors: [i16; 2],
}

impl PrefixQuantizer {
    /// Chooses axes and scales for the rows in `sample`, or returns `None` if no basis was found.
    pub fn fit(frame: &Frame, sample: &[f32]) -> Option<Self> {
        let basis = Basis::fit(frame, sample)?;
        let mut columns = vec![Vec::new(); basis.axis_count()];
        let (mut biases, mut norms) = (Vec::new(), Vec::new());
        basis.project_rows(frame, sample, |projection, bias| {
            let components = columns.iter_mut().zip(projection.components);
            components.for_each(|(column, &component)| column.push(component));
            biases.push(bias);
            norms.push(projection.squared_norm.sqrt());
        });
        let choose_scale = |column| estimate_range(column) * CODE_HEADROOM / MAX_ROW_CODE;
        let scales: Vec<f64> = columns.into_iter().map(choose_scale).collect();
        let max_scale = scales.iter().copied().fold(0.0, f64::max);
        let [bias_unit, error_unit] =
            [biases, norms].map(|values| 2.0 * estimate_range(values) / MAX_TERM);
        let code_weight =
            (INT8_RELATIVE_ERROR * max_scale.powi(2)).max((error_unit / 16.0).powi(2));
        Some(Self { basis, scales, bias_unit, error_unit, code_weight })
    }

    /// Returns the number of components that a bound of `precision` uses.
    #[inline(always)]
    pub fn count_axes(&self, precision: Precision) -> usize {
        (self.scales.len() >> precision as u32) / GROUP_DIMENSIONS * GROUP_DIMENSIONS
    }

    /// Writes a row's `codes`, and returns its terms unless one is out of range. `scratch` holds two
    /// values for each code.
    #[inline(always)]
    pub fn encode_row(
        &self,
        row: Projection,
        bias: f64,
        codes: &mut [u8],
        scratch: &mut [f64],
    ) -> Option<PrefixRowTerms> {
        let (rounded, errors) = scratch.split_at_mut(codes.len());
        let outputs = rounded.iter_mut().zip(errors.iter_mut());
        for ((code, error), (value, scale)) in outputs.zip(row.components.iter().zip(&self.scales))
        {
            *code = (value / scale).clamp(-MAX_ROW_CODE, MAX_ROW_CODE).round_ties_even();
            *error = value - *code * scale;
        }
        round_values(rounded, 1.0, ZERO_POINT, codes);
        let mut terms = [(bias / self.bias_unit).round_ties_even(); 3];
        for precision in Precision::ALL {
            let length = self.count_axes(precision);
            let (rounded, errors) = (&rounded[..length], &errors[..length]);
            let squared_error = compute_dot(errors, errors) / INT8_RELATIVE_ERROR
                + compute_dot(rounded, rounded) * self.code_weight
                + row.bound_squared_tail(length);
            terms[precision as usize] = (squared_error.sqrt() / self.error_unit).ceil();
        }
        let [errors @ .., bias] = terms.map(|term| term as i16);
        terms.iter().all(|term| term.abs() <= MAX_TERM).then_some(PrefixRowTerms { bias, errors })
    }

    #[inline(always)]
    pub fn encode_query(&self, kernel: Kernel, query: &LinearQuery) -> PrefixQuery {
        let components = &self.basis.project_vector(&query.direction);
        let squared_norm = compute_dot(&query.direction, &query.direction);
        let direction = Projection { components, squared_norm };
        let scale = self.choose_query_scale(kernel, query, direction);
        let (inverse_scale, terms_per_score) = (scale.recip(), TERMS_PER_KEY / scale);
        let bias_weight = (query.bias_weight * self.bias_unit * terms_per_score).round_ties_even();

        let scaled = components.iter().zip(&self.scales);
        let mut errors: Vec<f64> =
            scaled.map(|(value, scale)| value * scale * inverse_scale).collect();
        let mut words = vec![0; components.len() / GROUP_DIMENSIONS];
        round_values(&errors, 1.0, 0, bytemuck::cast_slice_mut(&mut words));
        let codes: &[i8] = bytemuck::cast_slice(&words);
        errors.iter_mut().zip(codes).for_each(|(error, &code)| *error -= f64::from(code));

        let mut terms: [PrefixTerms; 2] = bytemuck::Zeroable::zeroed();
        for precision in Precision::ALL {
            let length = self.count_axes(precision);
            let (components, errors) = (&components[..length], &errors[..length]);
            let squared_error = compute_dot(components, components) * INT8_RELATIVE_ERROR
                + compute_dot(errors, errors) * scale.powi(2) / self.code_weight
                + direction.bound_squared_tail(length);
            let error_norm = squared_error.sqrt() * (1.0 + power_of_two(-10));
            let error_weight = (error_norm + query.bias_error) * self.error_unit * terms_per_score;
            assert!(error_weight <= i16::MAX.into(), "error weight {error_weight} exceeds 16 bits");
            let code_sum: i32 = codes[..length].iter().map(|&code| i32::from(code)).sum();
            terms[precision as usize] = PrefixTerms {
                weights: [bias_weight as i16, error_weight.ceil() as i16],
                min_key: code_sum * i32::from(ZERO_POINT),
            };
        }
        // A row's bias and its weight are each rounded by up to a half.
        let rounding_margin = ((MAX_TERM + bias_weight.abs()) / 2.0 + 2.0) / terms_per_score;
        PrefixQuery {
            codes: words,
            terms,
            scale,
            offset: query.offset + (query.margin + rounding_margin),
        }
    }

    /// Returns the kernel's form of `queries`, which discards only rows below their `thresholds`.
    pub fn pack_queries(
        &self,
        queries: &[PrefixQuery],
        thresholds: &[f64],
        precision: Precision,
    ) -> PrefixQueries {
        let queries = queries.iter().zip(thresholds).map(|(query, threshold)| {
            let mut terms = query.terms[precision as usize];
            let min_key = (threshold - query.offset) / query.scale;
            // This quotient, its conversion and the kernel's shift each round by less than 1.
            terms.min_key += min_key.clamp(-MAX_THRESHOLD, MAX_THRESHOLD) as i32 - 3;
            (terms, query.codes.as_slice())
        });
        PrefixQueries::new(self.count_axes(precision) / GROUP_DIMENSIONS, queries)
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

/// Returns the largest magnitude of `values` without their outliers, but at least 2^-60.
fn estimate_range(mut values: Vec<f64>) -> f64 {
    values.iter_mut().for_each(|value| *value = value.abs());
    let percentile_index = values.len() * 95 / 100;
    let limit = 8.0 * *values.select_nth_unstable_by(percentile_index, f64::total_cmp).1;
    values.into_iter().filter(|&value| value <= limit).fold(power_of_two(-60), f64::max)
}
