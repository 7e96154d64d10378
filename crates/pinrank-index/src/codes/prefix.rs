//! 8-bit codes of the leading principal components, in tile order.

use std::sync::Arc;

use nalgebra::DMatrix;

use super::quantize::{CodeFormat, INT8_RELATIVE_ERROR, ZERO_POINT, quantize_row};
use super::terms::{Precision, RowTerms, TERM_LINES_PER_TILE, unpack_terms};
use super::{Frame, LinearQuery, QueryCode, compute_dot, power_of_two};
use crate::kernel::{
    GROUP_DIMENSIONS, Kernel, TILE_ROWS, Tile, TileBuffer, count_tile_lines, write_tile_row,
};
use crate::memory::{LINE_BYTES, Line, allocate_zeroed};

const FORMAT: CodeFormat =
    CodeFormat { zero_point: ZERO_POINT, relative_error: INT8_RELATIVE_ERROR, error_unit: 2.0 };
/// The largest ratio of a row's tail norm to its scale, with which its error norm fits a byte.
const MAX_RELATIVE_TAIL: f64 = 400.0;

/// Orthonormal principal axes of a segment's residuals, by decreasing variance.
#[derive(Clone)]
pub struct Basis {
    /// One axis in each row.
    axes: DMatrix<f64>,
}

impl Basis {
    /// Returns the principal axes of the rows in `sample`, or `None` if the computed axes are not
    /// as close to orthonormal as the bound requires.
    pub fn fit(frame: &Frame, sample: &[f32]) -> Option<Self> {
        let dimension = frame.dimension();
        let (residuals, _) = transform_rows(frame, sample);
        let moments = &residuals * residuals.transpose();
        let eigen = moments.try_symmetric_eigen(f64::EPSILON, 100 * dimension)?;
        let mut order: Vec<usize> = (0..dimension).collect();
        order.sort_by(|&left, &right| eigen.eigenvalues[right].total_cmp(&eigen.eigenvalues[left]));
        let columns = eigen.eigenvectors.select_columns(&order);
        let axes = columns.transpose();
        let deviation = (&axes * columns - DMatrix::identity(dimension, dimension)).norm();
        (deviation <= power_of_two(-32)).then_some(Self { axes })
    }

    /// Returns the first `axis_count` axes, which must be a multiple of 2 * [`GROUP_DIMENSIONS`].
    pub fn take_axes(&self, axis_count: usize) -> Self {
        assert!(axis_count.is_multiple_of(2 * GROUP_DIMENSIONS));
        Self { axes: self.axes.rows(0, axis_count).into_owned() }
    }
}

/// Tiles that each hold their [`RowTerms`], followed by their codes in the kernel's format.
pub struct PrefixCodes {
    pub basis: Basis,
    precision: Precision,
    lines_per_tile: usize,
    lines: Arc<Vec<Line>>,
}

impl PrefixCodes {
    pub fn build(frame: &Frame, basis: Basis, vectors: &[f32]) -> Self {
        let lines_per_tile = count_tile_lines(basis.axes.nrows()) + TERM_LINES_PER_TILE;
        let tiles = vectors.chunks(TILE_ROWS * frame.dimension());
        let mut lines = allocate_zeroed(tiles.len() * lines_per_tile);
        for (rows, lines) in tiles.zip(lines.chunks_exact_mut(lines_per_tile)) {
            Kernel::get_default().vectorize(
                #[inline(always)]
                |_| encode_tile(frame, &basis, rows, lines),
            );
        }
        Self { basis, precision: Precision::Full, lines_per_tile, lines: Arc::new(lines) }
    }

    /// Returns the codes of the first half of the components. They share this prefix's lines.
    pub fn take_half(&self) -> Self {
        let basis = Basis { axes: self.basis.axes.rows(0, self.dimension() / 2).into_owned() };
        Self { basis, precision: Precision::Half, lines: self.lines.clone(), ..*self }
    }

    pub fn dimension(&self) -> usize {
        self.basis.axes.nrows()
    }

    pub fn memory_bytes(&self) -> usize {
        let line_count = if self.precision == Precision::Full { self.lines.len() } else { 0 };
        line_count * LINE_BYTES + size_of_val(self.basis.axes.as_slice())
    }

    #[inline(always)]
    pub fn encode_query(&self, kernel: Kernel, query: &LinearQuery) -> QueryCode {
        let mut prefix = vec![0.0; self.dimension()];
        let columns = self.basis.axes.as_slice().chunks_exact(prefix.len());
        for (column, value) in columns.zip(&query.direction) {
            prefix.iter_mut().zip(column).for_each(|(sum, weight)| *sum += weight * value);
        }
        let tail_norm = bound_squared_tail(&query.direction, &prefix).sqrt();
        FORMAT.encode_query(kernel, query, &prefix, tail_norm)
    }

    pub fn get_tile_lines(&self, tile_index: usize) -> [&[Line]; 2] {
        let (terms, codes) =
            self.lines[tile_index * self.lines_per_tile..].split_at(TERM_LINES_PER_TILE);
        [&codes[..count_tile_lines(self.dimension())], terms]
    }

    pub fn load_tile<'a>(
        &'a self,
        kernel: Kernel,
        tile_index: usize,
        buffer: &'a mut TileBuffer,
    ) -> Tile<'a> {
        let [codes, term_lines] = self.get_tile_lines(tile_index);
        let tile = buffer.fill_tile(self.dimension(), |_, terms| {
            kernel.vectorize(
                #[inline(always)]
                |_| unpack_terms(bytemuck::cast_slice(term_lines), self.precision, terms),
            );
        });
        Tile { codes, ..tile }
    }
}

/// Returns the residuals of `rows` as columns, and their biases.
#[inline(always)]
fn transform_rows(frame: &Frame, rows: &[f32]) -> (DMatrix<f64>, Vec<f64>) {
    let dimension = frame.dimension();
    let mut residuals = DMatrix::zeros(dimension, rows.len() / dimension);
    let mut biases = Vec::with_capacity(residuals.ncols());
    let columns = residuals.as_mut_slice().chunks_exact_mut(dimension);
    for (row, residual) in rows.chunks_exact(dimension).zip(columns) {
        biases.push(frame.transform_row(row, residual));
    }
    (residuals, biases)
}

#[inline(always)]
fn encode_tile(frame: &Frame, basis: &Basis, rows: &[f32], lines: &mut [Line]) {
    let (term_lines, code_lines) = lines.split_at_mut(TERM_LINES_PER_TILE);
    let terms: &mut [RowTerms] = bytemuck::cast_slice_mut(term_lines);
    let (residuals, biases) = transform_rows(frame, rows);
    let prefixes = &basis.axes * &residuals;
    let (mut codes, mut scratch) = (vec![0; prefixes.nrows()], vec![0.0; prefixes.nrows()]);
    for (lane, bias) in biases.into_iter().enumerate() {
        let (residual, prefix) = (residuals.column(lane), prefixes.column(lane));
        let (residual, prefix) = (residual.as_slice(), prefix.as_slice());
        let half_prefix = &prefix[..prefix.len() / 2];
        let min_scale = bound_squared_tail(residual, half_prefix).sqrt() / MAX_RELATIVE_TAIL;
        let scale = quantize_row(prefix, min_scale, &mut codes);
        let mut errors = [0.0; 2];
        for (error, values) in errors.iter_mut().zip([prefix, half_prefix]) {
            let (squared_tail, scratch) =
                (bound_squared_tail(residual, values), &mut scratch[..values.len()]);
            *error = FORMAT.measure_row_error(values, &codes, scale, squared_tail, scratch);
        }
        write_tile_row(code_lines, lane, &codes);
        terms[lane] = RowTerms::new(bias, scale, errors);
    }
}

/// Bounds the squared norm of the part of `vector` that is orthogonal to the axes.
#[inline(always)]
fn bound_squared_tail(vector: &[f64], prefix: &[f64]) -> f64 {
    let padded_squared_norm = compute_dot(vector, vector) * (1.0 + power_of_two(-26));
    (padded_squared_norm - compute_dot(prefix, prefix)).max(0.0)
}
