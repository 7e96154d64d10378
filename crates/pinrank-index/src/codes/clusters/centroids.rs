//! The centroids from which residuals are measured.

use bytemuck::{Pod, Zeroable, cast_slice, cast_slice_mut};

use crate::codes::quantize::{ZERO_POINT, quantize_row};
use crate::codes::{Frame, compute_dot};
use crate::memory::{LINE_BYTES, Line, allocate_zeroed, prefetch_element};
use crate::stored::implement_stored;

#[derive(Clone, Copy, Pod, Zeroable)]
#[repr(C)]
pub struct CentroidTerms {
    pub scale: f32,
    /// The biases of the cluster's rows are stored relative to this.
    pub bias: f32,
    pub norm: f32,
}

/// A centroid is defined as its 8-bit codes times its scale, so it has no quantization error.
pub struct Centroids {
    lines_per_row: usize,
    lines: Vec<Line>,
    pub terms: Vec<CentroidTerms>,
}

implement_stored!(Centroids { lines_per_row, lines, terms });

impl Centroids {
    /// Returns centroids close to the row-major `means`, with these `biases`.
    pub fn new(dimension: usize, means: &[f32], biases: &[f64]) -> Self {
        let lines_per_row = dimension.div_ceil(LINE_BYTES);
        let mut lines = allocate_zeroed::<Line>(biases.len() * lines_per_row);
        let rows = lines.chunks_mut(lines_per_row).zip(means.chunks(dimension).zip(biases));
        let encode_mean = |(lines, (mean, &bias)): (&mut [Line], (&[f32], &f64))| {
            let mut values = Vec::from_iter(mean.iter().map(|&value| f64::from(value)));
            let scale = quantize_row(&values, cast_slice_mut(lines));
            values.fill(0.0);
            subtract_codes(&mut values, lines, scale);
            CentroidTerms {
                scale,
                bias: bias as f32,
                norm: compute_dot(&values, &values).sqrt() as f32,
            }
        };
        let terms = rows.map(encode_mean).collect();
        Self { lines_per_row, lines, terms }
    }

    /// Returns the centroids at `indexes`.
    pub fn select_centroids(&self, indexes: &[usize]) -> Self {
        let lines = indexes.iter().flat_map(|&index| self.get_lines(index)).copied().collect();
        Self { lines, terms: indexes.iter().map(|&index| self.terms[index]).collect(), ..*self }
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.lines) + size_of_val(&*self.terms)
    }

    #[inline(always)]
    pub fn get_lines(&self, index: usize) -> &[Line] {
        &self.lines[index * self.lines_per_row..][..self.lines_per_row]
    }

    /// Starts loading up to `count` centroids from `start`.
    #[inline(always)]
    pub fn prefetch_centroids(&self, start: usize, count: usize) {
        prefetch_element(&self.terms, start);
        let lines = start * self.lines_per_row..(start + count) * self.lines_per_row;
        lines.for_each(|index| prefetch_element(&self.lines, index));
    }

    /// Writes the residual of `row` from a centroid in multiples of `unit`, and returns its bias
    /// relative to the centroid's. `scratch` has one value for each dimension.
    #[inline(always)]
    pub fn subtract_centroid(
        &self,
        (frame, row): (&Frame, &[f32]),
        (index, unit): (usize, f64),
        scratch: &mut [f64],
        residual: &mut [f32],
    ) -> f64 {
        let (bias, terms) = (frame.transform_row(row, scratch), self.terms[index]);
        subtract_codes(scratch, self.get_lines(index), terms.scale);
        let factor = unit.recip();
        residual
            .iter_mut()
            .zip(scratch)
            .for_each(|(output, value)| *output = (*value * factor) as f32);
        bias - f64::from(terms.bias)
    }
}

#[inline(always)]
fn subtract_codes(values: &mut [f64], codes: &[Line], scale: f32) {
    for (value, &code) in values.iter_mut().zip(cast_slice::<_, u8>(codes)) {
        *value -= f64::from(i32::from(code) - i32::from(ZERO_POINT)) * f64::from(scale);
    }
}
