//! The principal axes of a segment, and projections onto them.

use nalgebra::DMatrix;

use crate::codes::{Frame, compute_dot, power_of_two};
use crate::kernel::GROUP_DIMENSIONS;

/// Fitting a basis takes time cubic in the dimension, and the proof assumes this limit.
const MAX_DIMENSION: usize = 1024;
/// A vector is projected onto this many axes at once, so that the sums stay in registers.
const MIN_AXIS_COUNT: usize = 16;
/// Rows are projected in matrices of this many, which fit the L2 cache.
const PROJECTED_ROWS: usize = 128;

/// The leading orthonormal principal axes of a segment's residuals, by decreasing variance.
#[derive(Clone)]
pub struct Basis {
    /// One axis in each row.
    axes: DMatrix<f64>,
}

/// The components of a vector along the axes of a [`Basis`].
#[derive(Clone, Copy)]
pub struct Projection<'a> {
    pub components: &'a [f64],
    /// The squared norm of the whole vector.
    pub squared_norm: f64,
}

impl Basis {
    /// Returns the leading principal axes of the rows in `sample`, or `None` if the dimension is out
    /// of range or the computed axes are not as close to orthonormal as the bound requires.
    pub fn fit(frame: &Frame, sample: &[f32]) -> Option<Self> {
        let dimension = frame.dimension();
        if !(MIN_AXIS_COUNT..=MAX_DIMENSION).contains(&dimension) {
            return None;
        }
        // A longer prefix, with its terms and order, would take more memory than 4-bit codes.
        let axis_count =
            (dimension * 13 / 32 / GROUP_DIMENSIONS * GROUP_DIMENSIONS).max(MIN_AXIS_COUNT);
        let (residuals, _) = transform_rows(frame, sample);
        let moments = &residuals * residuals.transpose();
        let eigen = moments.try_symmetric_eigen(f64::EPSILON, 100 * dimension)?;
        let mut order: Vec<usize> = (0..dimension).collect();
        order.sort_by(|&left, &right| eigen.eigenvalues[right].total_cmp(&eigen.eigenvalues[left]));
        let columns = eigen.eigenvectors.select_columns(&order[..axis_count]);
        let axes = columns.transpose();
        let deviation = (&axes * columns - DMatrix::identity(axis_count, axis_count)).norm();
        (deviation <= power_of_two(-32)).then_some(Self { axes })
    }

    pub fn axis_count(&self) -> usize {
        self.axes.nrows()
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.axes.as_slice())
    }

    /// Returns the components of `vector`.
    #[inline(always)]
    pub fn project_vector(&self, vector: &[f64]) -> Vec<f64> {
        let mut components = vec![0.0; self.axis_count()];
        let weights = self.axes.as_slice();
        for start in (0..components.len()).step_by(MIN_AXIS_COUNT) {
            // The last run of axes may overlap the one before.
            let start = start.min(components.len() - MIN_AXIS_COUNT);
            let mut sums = [0.0; MIN_AXIS_COUNT];
            for (column, value) in weights.chunks_exact(components.len()).zip(vector) {
                for (sum, weight) in sums.iter_mut().zip(&column[start..][..MIN_AXIS_COUNT]) {
                    *sum += weight * value;
                }
            }
            components[start..][..MIN_AXIS_COUNT].copy_from_slice(&sums);
        }
        components
    }

    /// Calls `visit_row` with the projected residual and the bias of each of `rows`.
    #[inline(always)]
    pub fn project_rows(
        &self,
        frame: &Frame,
        rows: &[f32],
        mut visit_row: impl FnMut(Projection, f64),
    ) {
        for rows in rows.chunks(PROJECTED_ROWS * frame.dimension()) {
            let (residuals, biases) = transform_rows(frame, rows);
            let projections = &self.axes * &residuals;
            let residuals = residuals.as_slice().chunks_exact(frame.dimension());
            let projections = projections.as_slice().chunks_exact(self.axis_count());
            for ((residual, components), bias) in residuals.zip(projections).zip(biases) {
                let squared_norm = compute_dot(residual, residual);
                visit_row(Projection { components, squared_norm }, bias);
            }
        }
    }
}

impl Projection<'_> {
    /// Bounds the squared norm of the part of the vector that is orthogonal to `axis_count` axes.
    #[inline(always)]
    pub fn bound_squared_tail(self, axis_count: usize) -> f64 {
        let components = &self.components[..axis_count];
        (self.squared_norm * (1.0 + power_of_two(-26)) - compute_dot(components, components))
            .max(0.0)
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
