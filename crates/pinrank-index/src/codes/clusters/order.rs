//! The order of the clusters, and of the rows in each. It affects only speed.

use super::centroids::Centroids;
use super::kmeans::Clustering;
use super::lanes::compute_squared_distance;
use super::quantizer::{Quantizer, measure_query_deviations};
use crate::codes::{LinearQuery, RowCodes, compute_dot};
use crate::kernel::Kernel;

/// Clusters are ordered by their bias and leading components, this many in all.
const MAX_FEATURE_COUNT: usize = 32;
/// The proof assumes that a norm weight is at most this.
const MAX_NORM_WEIGHT: f64 = 16.0;

/// Returns the weight of a row's norm relative to its bias in the tile bound of the mean query.
pub fn estimate_norm_weight(quantizer: &Quantizer, queries: &[LinearQuery]) -> f64 {
    let norm_sum: f64 = queries.iter().map(compute_direction_norm).sum();
    let bias_sum = queries.iter().map(|query| query.bias_weight).sum::<f64>() * quantizer.bias_unit;
    let weight = norm_sum * quantizer.residual_unit / bias_sum;
    if (0.0..MAX_NORM_WEIGHT).contains(&weight) { weight } else { MAX_NORM_WEIGHT }
}

/// Returns the indexes of the clusters in an order in which adjacent ones have similar scores for
/// `queries`. It starts at the best bias, so that the first tiles raise the thresholds most.
pub fn order_clusters(
    (clustering, centroids): (&Clustering, &Centroids),
    quantizer: &Quantizer,
    queries: &[LinearQuery],
) -> Vec<usize> {
    let (kernel, basis) = (Kernel::get_default(), &quantizer.basis);
    let norm_sum: f64 = queries.iter().map(compute_direction_norm).sum();
    let bias_weight =
        (queries.iter().map(|query| query.bias_weight).sum::<f64>() / norm_sum) as f32;
    let weights = measure_query_deviations(basis, queries);
    let components = basis.project_vectors(kernel, &clustering.centroids);
    let list_features = |(components, index): (&[f32], usize)| {
        let mut features = [bias_weight * centroids.terms[index].bias; MAX_FEATURE_COUNT];
        features[1..].fill(0.0);
        for (feature, (value, weight)) in
            features[1..].iter_mut().zip(components.iter().zip(&weights))
        {
            *feature = value * weight;
        }
        (features, index)
    };
    let mut clusters: Vec<_> =
        components.chunks(basis.axis_count()).zip(0..).map(list_features).collect();
    clusters.sort_by(|left, right| right.0[0].total_cmp(&left.0[0]));
    kernel.vectorize(
        #[inline(always)]
        |_| {
            for next in 1..clusters.len() {
                let mut nearest = (f32::INFINITY, next);
                for index in next..clusters.len() {
                    let distance =
                        compute_squared_distance(&clusters[next - 1].0, &clusters[index].0);
                    nearest = if distance < nearest.0 { (distance, index) } else { nearest };
                }
                clusters.swap(next, nearest.1);
            }
        },
    );
    clusters.into_iter().map(|(_, index)| index).collect()
}

/// Returns the rank of the cluster and the position of each slot. A cluster's rows are sorted by
/// their tile bound, in alternating directions, so a tile's rows have similar bounds.
pub fn order_rows(
    (codes, clustering): (&RowCodes, &Clustering),
    cluster_order: &[usize],
    quantizer: &Quantizer,
    norm_weight: f64,
) -> Vec<(u32, u32)> {
    let mut clusters =
        Vec::from_iter(clustering.sizes.iter().map(|&size| Vec::with_capacity(size)));
    let rows = clustering.assignments.iter().zip(&clustering.distances).zip(codes.terms());
    for (position, ((&cluster, distance), terms)) in (0..).zip(rows) {
        let norm = f64::from(distance.sqrt()) / quantizer.residual_unit;
        let key = f64::from(terms.bias()) / quantizer.bias_unit + norm_weight * norm;
        clusters[cluster as usize].push((key, position));
    }
    let mut slots = Vec::with_capacity(codes.row_count());
    for (rank, &cluster) in (0_u32..).zip(cluster_order) {
        let rows: &mut Vec<(f64, u32)> = &mut clusters[cluster];
        rows.sort_unstable_by(|left, right| right.0.total_cmp(&left.0));
        if rank % 2 == 1 {
            rows.reverse();
        }
        slots.extend(rows.iter().map(|&(_, position)| (rank, position)));
    }
    slots
}

fn compute_direction_norm(query: &LinearQuery) -> f64 {
    compute_dot(&query.direction, &query.direction).sqrt()
}
