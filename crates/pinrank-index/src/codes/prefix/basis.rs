//! The principal axes of a segment and its queries, and projections onto them.

use nalgebra::DMatrix;

use crate::codes::{Frame, LinearQuery, compute_dot, power_of_two};
use crate::kernel::GROUP_DIMENSIONS;
use crate::stored::{Sink, Stored};

/// Fitting a basis takes time cubic in the dimension, and the proof assumes this limit.
const MAX_DIMENSION: usize = 1024;
/// Rows are clustered by this many axes, and a shorter prefix discards almost nothing.
pub const MIN_AXIS_COUNT: usize = 16;
/// Rows are projected in matrices of this many, which fit the L2 cache.
const PROJECTED_ROWS: usize = 128;
/// A matrix product first copies the axes, which pays for at least this many vectors.
const MIN_MATRIX_VECTORS: usize = 8;
/// The weight of the queries' moments, relative to the rows'. The bound of the omitted axes is the
/// product of a row's norm and a query's norm in them, so both should be small.
const QUERY_WEIGHT: f64 = 0.25;

/// Orthonormal axes, by decreasing mean square of the residuals' and the queries' components.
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

impl Stored for Basis {
    fn write_to(&self, sink: &mut Sink) -> std::io::Result<()> {
        self.axes.nrows().write_to(sink)?;
        self.axes.as_slice().to_vec().write_to(sink)
    }

    fn read_from(bytes: &mut &[u8]) -> Option<Self> {
        let (axis_count, weights) = (usize::read_from(bytes)?, Vec::<f64>::read_from(bytes)?);
        let dimension = weights.len().checked_div(axis_count)?;
        (axis_count * dimension == weights.len())
            .then(|| Self { axes: DMatrix::from_vec(axis_count, dimension, weights) })
    }
}

impl Basis {
    /// Returns the principal axes of the rows in `sample` and of `queries`, or `None` if the dimension
    /// is out of range or the computed axes are not as close to orthonormal as the bound requires.
    pub fn fit(frame: &Frame, sample: &[f32], queries: &[LinearQuery]) -> Option<Self> {
        let dimension = frame.dimension();
        if !(MIN_AXIS_COUNT..=MAX_DIMENSION).contains(&dimension) {
            return None;
        }
        let axis_count = dimension / GROUP_DIMENSIONS * GROUP_DIMENSIONS;
        let (residuals, _) = transform_rows(frame, sample);
        let mut moments = &residuals * residuals.transpose();
        let mut directions = collect_directions(dimension, queries);
        for mut direction in directions.column_iter_mut() {
            direction.try_normalize_mut(0.0);
        }
        // The moments of fewer queries than dimensions are mostly noise.
        let query_weight = QUERY_WEIGHT * moments.trace() / queries.len().max(dimension) as f64;
        moments += &directions * directions.transpose() * query_weight;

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

    /// Keeps the first `axis_count` axes.
    pub fn truncate_axes(&mut self, axis_count: usize) {
        self.axes = self.axes.rows(0, axis_count).into_owned();
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(self.axes.as_slice())
    }

    /// Returns the components of each query's direction, one query after another.
    #[inline(always)]
    pub fn project_queries(&self, queries: &[LinearQuery]) -> Vec<f64> {
        if queries.len() >= MIN_MATRIX_VECTORS {
            return (&self.axes * collect_directions(self.axes.ncols(), queries)).data.into();
        }
        let mut components = vec![0.0; queries.len() * self.axis_count()];
        for (query, components) in queries.iter().zip(components.chunks_mut(self.axis_count())) {
            self.project_vector(&query.direction, components);
        }
        components
    }

    #[inline(always)]
    fn project_vector(&self, vector: &[f64], components: &mut [f64]) {
        for (column, value) in self.axes.as_slice().chunks_exact(components.len()).zip(vector) {
            components.iter_mut().zip(column).for_each(|(sum, weight)| *sum += weight * value);
        }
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

/// Returns the directions of `queries` as columns.
fn collect_directions(dimension: usize, queries: &[LinearQuery]) -> DMatrix<f64> {
    let directions: Vec<&[f64]> = queries.iter().map(|query| &query.direction[..]).collect();
    DMatrix::from_vec(dimension, queries.len(), directions.concat())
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
