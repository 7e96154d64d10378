//! The definition of a score and of rank order.

use std::cmp::Ordering;
use std::fmt;
use std::str::FromStr;

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::{Error, Result};

/// The similarity measure of a table. A higher score is a better match.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Hash, Serialize, Deserialize, JsonSchema)]
#[serde(rename_all = "lowercase")]
pub enum Metric {
    /// The inner product.
    Dot,
    /// The inner product divided by the product of the norms, from -1 to 1.
    #[default]
    Cosine,
    /// The negated squared Euclidean distance.
    L2,
}

impl fmt::Display for Metric {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.serialize(formatter)
    }
}

impl FromStr for Metric {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        serde_json::from_value(text.into())
            .map_err(|error| Error::invalid_argument(format!("metric: {error}")))
    }
}

/// Returns the score of `row` for `query`: `f64` arithmetic in index order, without fused
/// operations, so the bits are equal on every CPU. The result is finite for finite components
/// (and nonzero vectors under [`Metric::Cosine`]), and is never negative zero.
pub fn compute_score(metric: Metric, query: &[f32], row: &[f32]) -> f64 {
    let compute_dot = |left, right| sum_terms(left, right, |a, b| a * b);
    let score = match metric {
        Metric::Dot => compute_dot(query, row),
        Metric::Cosine => compute_cosine(
            compute_dot(query, row),
            compute_dot(query, query),
            compute_dot(row, row),
        ),
        Metric::L2 => -sum_terms(query, row, |a, b| (a - b) * (a - b)),
    };
    // Adding zero turns -0.0 into 0.0 and changes no other value.
    score + 0.0
}

/// Returns the cosine of two `f32` vectors from their inner product and their squared norms.
///
/// Identical vectors score exactly 1, because `sqrt(s * s) == s` in binary floating point unless the
/// product overflows or underflows. Here it lies between 2^-596 and 2^536.
#[inline(always)]
pub fn compute_cosine(dot: f64, query_squared_norm: f64, row_squared_norm: f64) -> f64 {
    (dot / (query_squared_norm * row_squared_norm).sqrt()).clamp(-1.0, 1.0)
}

fn sum_terms(left: &[f32], right: &[f32], compute_term: impl Fn(f64, f64) -> f64) -> f64 {
    assert_eq!(left.len(), right.len());
    left.iter().zip(right).fold(0.0, |sum, (&a, &b)| sum + compute_term(a.into(), b.into()))
}

/// Orders `(score, row ID)` pairs by rank: score descending, then ID ascending.
#[inline]
pub fn compare_ranks<I: Ord>(left: (f64, I), right: (f64, I)) -> Ordering {
    right.0.total_cmp(&left.0).then(left.1.cmp(&right.1))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scores_follow_their_definitions() {
        assert_eq!(compute_score(Metric::Dot, &[1.0, 2.0], &[3.0, 4.0]), 11.0);
        assert_eq!(compute_score(Metric::Cosine, &[2.0, 0.0], &[3.0, 4.0]), 0.6);
        assert_eq!(compute_score(Metric::L2, &[0.0, 0.0], &[3.0, 4.0]), -25.0);
    }

    #[test]
    fn cosine_is_one_for_identical_vectors_and_never_leaves_its_range() {
        for magnitude in [f32::from_bits(1), 1e-20, 1.0, 1e20, f32::MAX / 4096.0] {
            for dimension in (1..200).chain([4096]) {
                let components = (0..dimension).map(|index| (index * 37 % 101 + dimension) as f32);
                let vector = Vec::from_iter(components.map(|value| value / 1.7 * magnitude));
                let score_multiple = |factor: f32| {
                    let row = Vec::from_iter(vector.iter().map(|value| value * factor));
                    compute_score(Metric::Cosine, &vector, &row)
                };
                assert_eq!([score_multiple(1.0), score_multiple(-1.0)], [1.0, -1.0]);
                assert!(score_multiple(1.000_000_1) <= 1.0 && score_multiple(-0.999_999_9) >= -1.0);
            }
        }
    }

    #[test]
    fn negative_zero_is_normalized() {
        assert_eq!(compute_score(Metric::L2, &[1.0], &[1.0]).to_bits(), 0);
    }
}
