//! Chooses a segment's prefilter by measuring how each option prunes a sample of its rows.

use std::sync::Arc;

use crate::codes::{Basis, Frame, NibbleCodes, Prefilter, PrefixCodes, RowCodes, sample_rows};
use crate::kernel::{TILE_ROWS, TileBuffer};
use crate::scan::cost::estimate_relative_cost;
use crate::{Kernel, ScanQuery, ScanTarget, Scanner, SegmentIndex};

/// Below this, encoding a second form of each query costs about as much as a prefilter saves.
const MIN_ROWS: usize = 8192;
/// Fitting a basis takes time cubic in the dimension, and the proof assumes this limit.
const MAX_PREFIX_SOURCE_DIMENSION: usize = 1024;
const SAMPLE_ROWS: usize = 4096;
const PROBE_QUERIES: usize = 60;
/// A probe query asks for one row in this many.
const PROBE_SELECTIVITY: usize = 4096;
/// About this many times more rows survive a scan's rising threshold than its final one.
const THRESHOLD_SLACK: f64 = 2.0;
/// The batch sizes whose costs count equally.
const BATCH_SIZES: [usize; 3] = [1, 16, 256];
/// A prefilter must reduce the estimated cost to at most this fraction.
const MAX_RELATIVE_COST: f64 = 0.97;

/// Returns the prefilter with the lowest estimated scan cost, or `None` if none pays.
pub fn build_prefilter(index: &SegmentIndex) -> Option<Prefilter> {
    let codes = index.codes.as_ref().filter(|_| index.row_count() >= MIN_ROWS)?;
    let (dimension, frame) = (index.dimension, &codes.frame);
    let sample = sample_rows(&index.vectors, dimension, SAMPLE_ROWS).collect::<Vec<_>>().concat();
    let probe = Probe::new(index, sample.len() / dimension);

    let sample_codes = Arc::new(RowCodes::build(index.metric, dimension, &sample));
    let nibbles = Prefilter::Nibbles(NibbleCodes::build(sample_codes.clone()));
    let mut best_cost = probe.estimate_relative_cost(&sample_codes.frame, &nibbles);
    let mut best_basis = None;
    if dimension <= MAX_PREFIX_SOURCE_DIMENSION
        && let Some(basis) = Basis::fit(frame, &sample)
    {
        for axis_count in list_prefix_dimensions(dimension) {
            let prefix = PrefixCodes::build(frame, basis.take_axes(axis_count), &sample);
            let cost = probe.estimate_relative_cost(frame, &Prefilter::Prefix(prefix));
            if cost < best_cost {
                (best_cost, best_basis) = (cost, Some(basis.take_axes(axis_count)));
            }
        }
    }
    (best_cost <= MAX_RELATIVE_COST).then(|| match best_basis {
        Some(basis) => Prefilter::Prefix(PrefixCodes::build(frame, basis, &index.vectors)),
        None => Prefilter::Nibbles(NibbleCodes::build(codes.clone())),
    })
}

/// Returns multiples of 8 from 1/16 to 6/16 of `dimension`. Longer prefixes would take more memory
/// than 4-bit codes.
fn list_prefix_dimensions(dimension: usize) -> Vec<usize> {
    let lengths = (1..=6).map(|sixteenths| dimension * sixteenths / 16 / 8 * 8);
    let mut lengths: Vec<usize> = lengths.filter(|&length| length > 0).collect();
    lengths.dedup();
    lengths
}

/// Rows of a segment used as queries, each with the threshold at which its search ends.
struct Probe {
    queries: Vec<(Vec<f32>, f64)>,
    sample_tile_count: usize,
}

impl Probe {
    fn new(index: &SegmentIndex, sample_row_count: usize) -> Self {
        let target = ScanTarget { index: Arc::new(index.clone()), filter: None, live: None };
        let targets: Arc<[ScanTarget]> = Arc::new([target]);
        // The best hit of a probe query is the query itself.
        let k = 1 + index.row_count() / PROBE_SELECTIVITY;
        let queries: Vec<_> = sample_rows(&index.vectors, index.dimension, PROBE_QUERIES)
            .map(|row| ScanQuery {
                vector: row.to_vec(),
                k,
                min_score: None,
                targets: targets.clone(),
            })
            .collect();
        let results = Scanner::new(1).rank(&queries);
        let queries = queries.into_iter().zip(results);
        Self {
            queries: queries
                .filter_map(|(query, hits)| Some((query.vector, hits.last()?.score)))
                .collect(),
            sample_tile_count: sample_row_count / TILE_ROWS,
        }
    }

    /// Returns the cost of a scan with `prefilter`, which encodes the sample, over that without.
    fn estimate_relative_cost(&self, frame: &Frame, prefilter: &Prefilter) -> f64 {
        let survival_rate = self.measure_survival_rate(frame, prefilter);
        let estimate_ratio = |query_count: usize| {
            let pairs_per_row = THRESHOLD_SLACK * survival_rate * query_count as f64;
            // A scan bypasses a prefilter that does not pay for its batch.
            estimate_relative_cost(prefilter, frame.dimension(), query_count, pairs_per_row)
                .min(1.0)
        };
        BATCH_SIZES.map(estimate_ratio).iter().sum::<f64>() / BATCH_SIZES.len() as f64
    }

    fn measure_survival_rate(&self, frame: &Frame, prefilter: &Prefilter) -> f64 {
        let kernel = Kernel::get_default();
        let mut buffer = TileBuffer::default();
        let mut survivor_count = 0;
        for (vector, threshold) in &self.queries {
            let code = prefilter.encode_query(kernel, &frame.transform_query(vector));
            for tile_index in 0..self.sample_tile_count {
                let tile = prefilter.load_tile(kernel, tile_index, &mut buffer);
                let mut words = [0];
                kernel.scan_tile(tile, &[code.with_threshold(*threshold)], &mut words, &[]);
                survivor_count += words[0].count_ones();
            }
        }
        f64::from(survivor_count) / (self.queries.len() * self.sample_tile_count * TILE_ROWS) as f64
    }
}
