//! Seeded vectors that stress the bounds.

use pinrank_core::Metric;
use rand::prelude::*;

pub const METRICS: [Metric; 3] = [Metric::Dot, Metric::Cosine, Metric::L2];

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Distribution {
    Uniform,
    /// Close to a subspace of six dimensions.
    LowRank,
    HugeLowRank,
    SubnormalLowRank,
    /// Close to a subspace that is far from the origin.
    OffsetLowRank,
    /// 64 distinct vectors in a subspace, so that tie groups fill whole tiles.
    LowRankTies,
    /// A few rows are far from the subspace, and up to a million times longer.
    LowRankOutliers,
    /// Three distinct vectors.
    Duplicates,
    /// Components of -1 and 1, which have the largest codes and many equal scores.
    Signs,
    Huge,
    Subnormal,
    /// Each vector has its own magnitude, from subnormal to huge.
    MixedRows,
    /// Each component has its own magnitude.
    MixedComponents,
    /// Differences in the last few bits of a large common value.
    Offset,
    /// Mostly zero components, and a few vectors that are a million times longer.
    SparseOutliers,
    /// Runs of about ten similar rows, some of them equal, with a mean away from the origin.
    Runs,
    /// 40 distant clusters, from equal rows to rows that differ by a third of their norm.
    Clusters,
}

impl Distribution {
    pub const ALL: [Self; 17] = [
        Self::Uniform,
        Self::LowRank,
        Self::HugeLowRank,
        Self::SubnormalLowRank,
        Self::OffsetLowRank,
        Self::LowRankTies,
        Self::LowRankOutliers,
        Self::Duplicates,
        Self::Signs,
        Self::Huge,
        Self::Subnormal,
        Self::MixedRows,
        Self::MixedComponents,
        Self::Offset,
        Self::SparseOutliers,
        Self::Runs,
        Self::Clusters,
    ];

    /// Returns `count` vectors that are valid under `metric`.
    pub fn generate_vectors(
        self,
        rng: &mut StdRng,
        metric: Metric,
        dimension: usize,
        count: usize,
    ) -> Vec<Vec<f32>> {
        let mut run_center = Vec::new();
        let generate_valid_vector = |_| {
            let mut vector = self.generate_vector(rng, dimension);
            if self == Self::Runs {
                if run_center.is_empty() || rng.random_bool(0.1) {
                    run_center = self.generate_vector(rng, dimension);
                }
                let amplitude = [0.0, 0.01, 0.2].choose(rng).unwrap();
                for (value, center) in vector.iter_mut().zip(&run_center) {
                    *value = 0.3 + center + amplitude * *value;
                }
            }
            if metric == Metric::Cosine && vector.iter().all(|&value| value == 0.0) {
                vector[0] = f32::from_bits(1);
            }
            vector
        };
        (0..count).map(generate_valid_vector).collect()
    }

    fn generate_vector(self, rng: &mut StdRng, dimension: usize) -> Vec<f32> {
        let draw_magnitude = |rng: &mut StdRng| 2f64.powi(rng.random_range(-149..128)) as f32;
        let row_magnitude = draw_magnitude(rng);
        let factors: [f32; 6] = std::array::from_fn(|_| rng.random_range(-1.0..1.0));
        let variant: usize = rng.random_range(0..300);
        let generate_component = |index: usize| {
            let value: f32 = rng.random_range(-1.0..1.0);
            let combine_factors = |factors: [f32; 6]| factors[index % 6] + factors[index / 6 % 6];
            let low_rank = combine_factors(factors) + 0.02 * value;
            match self {
                Self::Uniform | Self::Runs => value,
                Self::LowRankOutliers if variant < 3 => value * [4.0, 100.0, 1e6][variant],
                Self::LowRank | Self::LowRankOutliers => low_rank,
                Self::HugeLowRank => low_rank * (f32::MAX / 2.1),
                Self::SubnormalLowRank => low_rank * 1e-42,
                Self::OffsetLowRank => 1e3 + low_rank,
                Self::LowRankTies => combine_factors(factors.map(f32::signum)),
                Self::Duplicates => ((index + variant) % 3) as f32 - 0.7,
                Self::Clusters => {
                    let center = ((variant % 40 + 1) as f32 * (index + 1).pow(2) as f32).sin();
                    center + value * [0.0, 1e-4, 0.1, 0.2, 0.4][variant % 5]
                }
                Self::Signs => value.signum(),
                Self::Huge => value * f32::MAX,
                Self::Subnormal => value * 1e-43,
                Self::MixedRows => value * row_magnitude,
                Self::MixedComponents => value * draw_magnitude(rng),
                Self::Offset => 1e6 + value,
                Self::SparseOutliers if variant == 0 => value * 1e6,
                Self::SparseOutliers => value * f32::from(value.abs() > 0.9),
            }
        };
        (0..dimension).map(generate_component).collect()
    }
}
