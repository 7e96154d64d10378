//! Chooses a segment's prefilter by measuring how each option prunes a sample of its rows.

mod probe;

use std::sync::Arc;

use self::probe::Probe;
#[cfg(test)]
pub use self::probe::{list_survivors, visit_bounds, visit_cluster_survivors};
use crate::SegmentIndex;
use crate::codes::{ClusterCodes, NibbleCodes, Prefilter, RowCodes, RunCodes, sample_rows};
use crate::kernel::TILE_ROWS;
use crate::query_sample::{Moments, QueryEpoch, QueryProfile};

/// Below this, encoding a second form of each query costs about as much as a prefilter saves.
pub const MIN_OPTIMIZED_ROWS: usize = 8192;
const SAMPLE_ROWS: usize = 4096;
const RUN_PROBE_TILES: usize = 1024;
/// The number of rows that stand in for queries until the table has had some.
const ASSUMED_QUERIES: usize = 500;
const PROBE_QUERIES: usize = 60;
/// A prefilter must reduce the estimated cost to at most this fraction.
const MAX_RELATIVE_COST: f64 = 0.97;

/// New scan structures for a segment.
pub struct Optimization {
    pub codes: Arc<RowCodes>,
    pub prefilter: Option<Prefilter>,
    /// Those of the queries to which they were fitted.
    pub query_moments: Moments,
    /// `None` if the rows stood in for the queries.
    pub query_epoch: Option<QueryEpoch>,
}

/// Returns the structures with the lowest estimated cost for queries like those of `profile`, or
/// like the rows if there is none or it resembles them. `codes` are those of `index`.
pub fn optimize_structures(
    index: &SegmentIndex,
    codes: &Arc<RowCodes>,
    profile: Option<&QueryProfile>,
) -> Optimization {
    let (metric, dimension) = (index.metric, index.dimension);
    let rows = sample_rows(index.vectors.components(), dimension, ASSUMED_QUERIES)
        .map(Arc::from)
        .collect();
    let mut row_profile = QueryProfile::new(metric, rows);
    row_profile.moments = Moments::from_rows(row_profile.moments.mean, codes);
    let profile = profile.filter(|profile| !profile.is_similar_to(&row_profile.moments));
    let axis = profile.map(|profile| &*profile.moments.mean);
    let profile = profile.unwrap_or(&row_profile);
    let codes = match (axis, &index.query_moments) {
        (None, None) => codes.clone(),
        _ => Arc::new(RowCodes::build(metric, dimension, index.vectors.components(), axis)),
    };
    let (codes, prefilter) = build_prefilter(index, codes, &profile.vectors, axis);
    Optimization {
        codes,
        prefilter,
        query_moments: profile.moments.clone(),
        query_epoch: profile.epoch.clone(),
    }
}

/// Returns the prefilter with the lowest estimated cost if one pays, and `codes` in its order.
fn build_prefilter(
    index: &SegmentIndex,
    codes: Arc<RowCodes>,
    queries: &[Arc<[f32]>],
    axis: Option<&[f64]>,
) -> (Arc<RowCodes>, Option<Prefilter>) {
    let (dimension, frame) = (index.dimension, &codes.frame);
    let sample = sample_rows(index.vectors.components(), dimension, SAMPLE_ROWS)
        .collect::<Vec<_>>()
        .concat();
    let tile_count = sample.len() / dimension / TILE_ROWS;
    // The basis would fit its own queries better than future ones, so the probe uses others.
    let step = queries.len().div_ceil(PROBE_QUERIES);
    let probe = Probe::new(index, queries.iter().step_by(step));
    let queries = queries.chunks(step).flat_map(|queries| &queries[1..]);
    let queries: Vec<_> = queries.map(|query| frame.transform_query(query)).collect();

    let sample_codes = Arc::new(RowCodes::build(index.metric, dimension, &sample, axis));
    let nibbles = Prefilter::Nibbles(NibbleCodes::build(sample_codes.clone()));
    let mut options =
        vec![(probe.estimate_cost(&sample_codes.frame, &nibbles, tile_count), nibbles)];
    let assignments = match (index.prefilter.as_deref(), index.get_row_order()) {
        (Some(Prefilter::Clusters(clusters)), Some(order)) => {
            Some(clusters.list_assignments(order))
        }
        _ => None,
    };
    let mut order = None;
    if let Some((mut clusters, cluster_order)) = ClusterCodes::build(
        (&codes, index.vectors.components()),
        assignments,
        SAMPLE_ROWS,
        &queries,
    ) {
        let cost;
        (clusters.typical_axis_count, cost) = probe.measure_clusters(frame, &clusters);
        // Residuals that need nearly all axes cost about as much as 4-bit codes, and take more memory.
        if clusters.typical_axis_count <= dimension * 7 / 8 {
            options.push((cost, Prefilter::Clusters(clusters)));
            order = Some(cluster_order);
        }
    }
    // The sample has no consecutive rows, so this option is built for all rows.
    if let Some(runs) = RunCodes::build(frame, index.vectors.components()).map(Prefilter::Runs) {
        let tile_count = (index.row_count() / TILE_ROWS).min(RUN_PROBE_TILES);
        options.push((probe.estimate_cost(frame, &runs, tile_count), runs));
    }

    options.retain(|&(cost, _)| cost <= MAX_RELATIVE_COST);
    match options.into_iter().min_by(|left, right| left.0.total_cmp(&right.0)) {
        Some((_, Prefilter::Nibbles(_))) => {
            (codes.clone(), Some(Prefilter::Nibbles(NibbleCodes::build(codes))))
        }
        Some((_, clusters @ Prefilter::Clusters(_))) => (
            order.map_or(codes.clone(), |order| Arc::new(codes.reorder_rows(order))),
            Some(clusters),
        ),
        best => (codes, best.map(|(_, runs)| runs)),
    }
}
