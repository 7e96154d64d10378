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
/// The survivors of a typical query, which asks for fewer rows, over those of a probe query.
const TYPICAL_SURVIVAL_FACTOR: f64 = 0.5;
/// The batch sizes whose costs count equally.
const BATCH_SIZES: [usize; 3] = [1, 16, 256];
/// A prefilter must reduce the estimated cost to at most this fraction.
const MAX_RELATIVE_COST: f64 = 0.97;

/// A prefilter with the fraction of row-query pairs that survived it in the probe.
pub struct ProbedPrefilter {
    pub prefilter: Prefilter,
    survival_rate: f64,
}

impl ProbedPrefilter {
    /// Returns the cost of a typical pass with the prefilter over that without it.
    pub fn estimate_typical_cost(&self, dimension: usize, query_count: usize) -> f64 {
        self.estimate_cost(dimension, query_count, TYPICAL_SURVIVAL_FACTOR)
    }

    fn estimate_cost(&self, dimension: usize, query_count: usize, survival_factor: f64) -> f64 {
        let pairs_per_row = survival_factor * self.survival_rate * query_count as f64;
        estimate_relative_cost(&self.prefilter, dimension, query_count, pairs_per_row)
    }

    fn estimate_mean_cost(&self, dimension: usize) -> f64 {
        // A scan bypasses a prefilter that does not pay for its batch.
        let costs =
            BATCH_SIZES.map(|count| self.estimate_cost(dimension, count, THRESHOLD_SLACK).min(1.0));
        costs.iter().sum::<f64>() / costs.len() as f64
    }
}

/// Returns the prefilter with the lowest estimated scan cost, followed by its first half if it is a
/// PCA prefix, or `None` if none pays.
pub fn build_prefilters(index: &SegmentIndex) -> Option<Vec<ProbedPrefilter>> {
    let codes = index.codes.as_ref().filter(|_| index.row_count() >= MIN_ROWS)?;
    let (dimension, frame) = (index.dimension, &codes.frame);
    let sample = sample_rows(&index.vectors, dimension, SAMPLE_ROWS).collect::<Vec<_>>().concat();
    let probe = Probe::new(index, sample.len() / dimension);

    let sample_codes = Arc::new(RowCodes::build(index.metric, dimension, &sample));
    let nibbles = Prefilter::Nibbles(NibbleCodes::build(sample_codes.clone()));
    let mut best = probe.measure_prefilter(&sample_codes.frame, nibbles);
    if dimension <= MAX_PREFIX_SOURCE_DIMENSION
        && let Some(basis) = Basis::fit(frame, &sample)
    {
        for axis_count in list_prefix_dimensions(dimension) {
            let prefix = PrefixCodes::build(frame, basis.take_axes(axis_count), &sample);
            let option = probe.measure_prefilter(frame, Prefilter::Prefix(prefix));
            if option.estimate_mean_cost(dimension) < best.estimate_mean_cost(dimension) {
                best = option;
            }
        }
    }
    (best.estimate_mean_cost(dimension) <= MAX_RELATIVE_COST).then(|| {
        let Prefilter::Prefix(sampled) = &best.prefilter else {
            let prefilter = Prefilter::Nibbles(NibbleCodes::build(codes.clone()));
            return vec![ProbedPrefilter { prefilter, ..best }];
        };
        let prefix = PrefixCodes::build(frame, sampled.basis.clone(), &index.vectors);
        let mut half = probe.measure_prefilter(frame, Prefilter::Prefix(sampled.take_half()));
        half.prefilter = Prefilter::Prefix(prefix.take_half());
        vec![ProbedPrefilter { prefilter: Prefilter::Prefix(prefix), ..best }, half]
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

    /// Measures the survival rate of `prefilter`, which encodes the sample.
    fn measure_prefilter(&self, frame: &Frame, prefilter: Prefilter) -> ProbedPrefilter {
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
        let pair_count = self.queries.len() * self.sample_tile_count * TILE_ROWS;
        ProbedPrefilter { prefilter, survival_rate: f64::from(survivor_count) / pair_count as f64 }
    }
}
