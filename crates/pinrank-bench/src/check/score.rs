//! The documented score: `f64` sums in index order, rounded after each operation.

use pinrank_client::Metric;

/// Scores a row against `N` queries at once. Each query has its own SIMD lane, so vectorization
/// does not reorder any sum.
pub struct Scorer<const N: usize> {
    metric: Metric,
    /// Component `i` of every query.
    components: Vec<[f64; N]>,
    squared_norms: [f64; N],
}

impl<const N: usize> Scorer<N> {
    /// Takes 1 to `N` queries. Unused lanes repeat them.
    pub fn new(metric: Metric, queries: &[Vec<f32>]) -> Self {
        let lanes: [&[f32]; N] = std::array::from_fn(|lane| &queries[lane % queries.len()][..]);
        let components =
            (0..lanes[0].len()).map(|index| lanes.map(|query| query[index].into())).collect();
        Self {
            metric,
            components,
            squared_norms: lanes.map(|query| compute_squared_norm(metric, query)),
        }
    }

    /// `row_squared_norm` is the result of [`compute_squared_norm`] for `row`.
    pub fn compute_scores(&self, row: &[f32], row_squared_norm: f64) -> [f64; N] {
        let scores = match self.metric {
            Metric::L2 => {
                self.sum_terms(row, |query, row| (query - row) * (query - row)).map(|sum| -sum)
            }
            Metric::Dot => self.sum_terms(row, |query, row| query * row),
            Metric::Cosine => {
                let sums = self.sum_terms(row, |query, row| query * row);
                std::array::from_fn(|lane| {
                    (sums[lane] / (self.squared_norms[lane] * row_squared_norm).sqrt())
                        .clamp(-1.0, 1.0)
                })
            }
        };
        scores.map(|score| if score == 0.0 { 0.0 } else { score })
    }

    fn sum_terms(&self, row: &[f32], compute_term: impl Fn(f64, f64) -> f64) -> [f64; N] {
        let mut sums = [0.0; N];
        for (queries, &component) in self.components.iter().zip(row) {
            for lane in 0..N {
                sums[lane] += compute_term(queries[lane], component.into());
            }
        }
        sums
    }
}

/// Returns the squared Euclidean norm under the cosine metric. The others ignore the result.
pub fn compute_squared_norm(metric: Metric, vector: &[f32]) -> f64 {
    match metric {
        Metric::Cosine => vector.iter().map(|&value| f64::from(value) * f64::from(value)).sum(),
        Metric::Dot | Metric::L2 => 1.0,
    }
}
