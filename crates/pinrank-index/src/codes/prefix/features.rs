//! The coordinates by which the rows of a prefix are clustered.

use std::array;

use pinrank_core::Metric;

use super::basis::Projection;
use super::quantizer::{PrefixQuantizer, Spread};
use crate::codes::order::{CLUSTER_DIMENSIONS, Features};
use crate::codes::{Frame, LinearQuery};

/// The root mean square of the feature that varies most, in steps of a byte.
const MAX_FEATURE_DEVIATION: f64 = 36.0;

/// Scales a row's bias and leading components by how much they affect the scores of typical queries.
/// Their signs make a lower feature mean a higher score for the mean query, so that the rows that a
/// scan reads first raise its thresholds most.
pub struct FeatureWeights([f64; CLUSTER_DIMENSIONS]);

impl FeatureWeights {
    pub fn fit(
        frame: &Frame,
        quantizer: &PrefixQuantizer,
        sample: &[f32],
        queries: &[LinearQuery],
    ) -> Self {
        let (basis, mut rows) = (&quantizer.basis, Vec::new());
        basis.project_rows(frame, sample, |row, bias| rows.push(list_values(row.components, bias)));
        let components = basis.project_queries(queries);
        let components = queries.iter().zip(components.chunks(basis.axis_count()));
        // Under l2 the bias is a squared norm, which the components already determine.
        let uses_bias = f64::from(frame.metric() != Metric::L2);
        let queries: Vec<_> = components
            .map(|(query, components)| list_values(components, uses_bias * query.bias_weight))
            .collect();

        let estimate_deviations = |points: &[[f64; CLUSTER_DIMENSIONS]]| {
            array::from_fn::<_, CLUSTER_DIMENSIONS, _>(|axis| {
                Spread::estimate(points.iter().map(|point| point[axis]).collect()).root_mean_square
            })
        };
        let (row_deviations, weights) = (estimate_deviations(&rows), estimate_deviations(&queries));
        let deviations = weights.iter().zip(row_deviations).map(|(weight, row)| weight * row);
        let factor = MAX_FEATURE_DEVIATION / deviations.fold(0.0, f64::max);
        Self(array::from_fn(|axis| {
            let query_sum: f64 = queries.iter().map(|query| query[axis]).sum();
            (factor * weights[axis]).copysign(-query_sum)
        }))
    }

    #[inline(always)]
    pub fn compute_features(&self, row: Projection, bias: f64) -> Features {
        let values = list_values(row.components, bias);
        array::from_fn(|axis| (values[axis] * self.0[axis] + 128.0) as u8)
    }
}

#[inline(always)]
fn list_values(components: &[f64], bias: f64) -> [f64; CLUSTER_DIMENSIONS] {
    let mut values = [bias; CLUSTER_DIMENSIONS];
    values[1..].copy_from_slice(&components[..CLUSTER_DIMENSIONS - 1]);
    values
}
