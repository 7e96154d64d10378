//! The principal axes of a segment's residuals and its queries, and projections onto them.

use bytemuck::Zeroable;
use nalgebra::DMatrix;

use crate::codes::{LinearQuery, power_of_two};
use crate::kernel::{FloatLanes, Kernel, LINE_LANES, PRODUCT_ROWS};
use crate::stored::implement_stored;

/// Fitting a basis takes time cubic in the dimension, and the proof assumes the upper limit.
pub const DIMENSIONS: std::ops::RangeInclusive<usize> = 16..=1024;
/// The proof assumes that a component is summed in parts of at most this many products.
const MAX_PART_DIMENSIONS: usize = 128;
/// The weight of the queries' moments, relative to the rows'. The bound of the omitted axes is the
/// product of a row's norm and a query's norm in them, so both should be small.
const QUERY_WEIGHT: f64 = 1.0;

/// Orthonormal axes, by decreasing mean square of the residuals' and the queries' components. Zero
/// vectors pad them to whole lines.
#[derive(Clone)]
pub struct Basis {
    pub dimension: usize,
    /// For each line of axes, their weights for each dimension.
    weights: Vec<FloatLanes>,
}

implement_stored!(Basis { dimension, weights });

impl Basis {
    /// Returns the principal axes of the row-major `residuals` and of `queries`, or `None` if the
    /// computed axes are not as close to orthonormal as the bound requires.
    pub fn fit(dimension: usize, residuals: &[f32], queries: &[LinearQuery]) -> Option<Self> {
        let rows = residuals.chunks(dimension).flat_map(normalize_components);
        let rows = DMatrix::from_iterator(dimension, residuals.len() / dimension, rows);
        let directions = queries.iter().flat_map(|query| normalize_components(&query.direction));
        let directions = DMatrix::from_iterator(dimension, queries.len(), directions);
        // The moments of fewer queries than dimensions are mostly noise.
        let query_weight = QUERY_WEIGHT * rows.ncols() as f64 / queries.len().max(dimension) as f64;
        let moments = (&rows * rows.transpose()).cast::<f64>()
            + (&directions * directions.transpose()).cast::<f64>() * query_weight;

        let eigen = moments.try_symmetric_eigen(f64::EPSILON, 100 * dimension)?;
        let mut order: Vec<usize> = (0..dimension).collect();
        order.sort_by(|&left, &right| eigen.eigenvalues[right].total_cmp(&eigen.eigenvalues[left]));
        let axes = eigen.eigenvectors.select_columns(&order);
        let deviation = (axes.transpose() * &axes - DMatrix::identity(dimension, dimension)).norm();
        let mut weights = vec![FloatLanes::zeroed(); dimension.div_ceil(LINE_LANES) * dimension];
        for (axis, column) in axes.column_iter().enumerate() {
            for (lanes, &weight) in weights[axis / LINE_LANES * dimension..].iter_mut().zip(&column)
            {
                lanes.0[axis % LINE_LANES] = weight as f32;
            }
        }
        (deviation <= power_of_two(-32)).then_some(Self { dimension, weights })
    }

    /// Returns the number of axes, with the padding.
    #[inline(always)]
    pub fn axis_count(&self) -> usize {
        self.dimension.next_multiple_of(LINE_LANES)
    }

    pub fn memory_bytes(&self) -> usize {
        size_of_val(&*self.weights)
    }

    /// Returns the components of each of the row-major `vectors`.
    pub fn project_vectors(&self, kernel: Kernel, vectors: &[f32]) -> Vec<f32> {
        let (dimension, axis_count) = (self.dimension, self.axis_count());
        let mut output = vec![0.0; vectors.len() / dimension * axis_count];
        let mut columns = vec![[0.0; PRODUCT_ROWS]; dimension];
        let outputs = output.chunks_mut(PRODUCT_ROWS * axis_count);
        for (vectors, output) in vectors.chunks(PRODUCT_ROWS * dimension).zip(outputs) {
            for (index, vector) in (0..PRODUCT_ROWS).zip(vectors.chunks(dimension)) {
                columns.iter_mut().zip(vector).for_each(|(column, &value)| column[index] = value);
            }
            kernel.vectorize(
                #[inline(always)]
                |kernel| self.add_components(kernel, &columns, output),
            );
        }
        output
    }

    #[inline(always)]
    fn add_components(&self, kernel: Kernel, columns: &[[f32; PRODUCT_ROWS]], output: &mut [f32]) {
        let line_count = self.axis_count() / LINE_LANES;
        let output = output.as_chunks_mut::<LINE_LANES>().0;
        for (line, weights) in self.weights.chunks(self.dimension).enumerate() {
            let parts =
                columns.chunks(MAX_PART_DIMENSIONS).zip(weights.chunks(MAX_PART_DIMENSIONS));
            for (columns, weights) in parts {
                let parts = kernel.project_vectors(columns, weights);
                for (index, part) in parts.iter().enumerate() {
                    if let Some(sums) = output.get_mut(index * line_count + line) {
                        *sums = std::array::from_fn(|lane| sums[lane] + part.0[lane]);
                    }
                }
            }
        }
    }
}

/// Returns the components of the unit vector along `vector`, or zeros. No outlier then dominates.
pub fn normalize_components<T: Copy + Into<f64>>(vector: &[T]) -> impl Iterator<Item = f32> {
    let norm = vector.iter().map(|&value| value.into().powi(2)).sum::<f64>().sqrt();
    let factor = if norm > 0.0 { norm.recip() } else { 0.0 };
    vector.iter().map(move |&value| (value.into() * factor) as f32)
}
