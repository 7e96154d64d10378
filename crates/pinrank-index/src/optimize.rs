//! Chooses a segment's prefilter by measuring how each option prunes a sample of its rows.

use std::sync::Arc;

use crate::codes::{
    Frame, LinearQuery, NibbleCodes, Precision, Prefilter, PrefixCodes, PrefixQuantizer, RowCodes,
    RunCodes, sample_rows,
};
use crate::kernel::{TILE_ROWS, TileBuffer, convert_to_tiles};
use crate::scan::cost::estimate_relative_cost;
use crate::{Kernel, ScanQuery, ScanTarget, Scanner, SegmentIndex};

/// Below this, encoding a second form of each query costs about as much as a prefilter saves.
const MIN_ROWS: usize = 8192;
const SAMPLE_ROWS: usize = 4096;
const RUN_PROBE_TILES: usize = 1024;
const PROBE_QUERIES: usize = 60;
/// A probe query asks for one row in this many.
const PROBE_SELECTIVITY: usize = 4096;
/// About this many times more rows survive a scan's rising threshold than its final one.
const THRESHOLD_SLACK: f64 = 2.0;
/// The batch sizes whose costs count equally.
const BATCH_SIZES: [usize; 3] = [1, 16, 256];
/// Rows are clustered if at most this fraction of them survives half of a PCA prefix. Otherwise
/// most tiles would survive it in any order.
const MAX_CLUSTERED_SURVIVAL: f64 = 0.1;
/// A prefilter must reduce the estimated cost to at most this fraction.
const MAX_RELATIVE_COST: f64 = 0.97;

/// Returns the prefilter with the lowest estimated scan cost, and the row codes in its order, or
/// `None` if none pays.
pub fn build_prefilter(index: &SegmentIndex) -> Option<(Arc<RowCodes>, Prefilter)> {
    let codes = index.codes.as_ref().filter(|_| index.row_count() >= MIN_ROWS)?;
    let (dimension, frame) = (index.dimension, &codes.frame);
    let sample = sample_rows(&index.vectors, dimension, SAMPLE_ROWS).collect::<Vec<_>>().concat();
    let (probe, tile_count) = (Probe::new(index), sample.len() / dimension / TILE_ROWS);

    let sample_codes = Arc::new(RowCodes::build(index.metric, dimension, &sample));
    let nibbles = Prefilter::Nibbles(NibbleCodes::build(sample_codes.clone()));
    let mut options =
        vec![(probe.estimate_cost(&sample_codes.frame, &nibbles, tile_count), nibbles)];
    if let Some(quantizer) = PrefixQuantizer::fit(frame, &sample) {
        let prefix = Prefilter::Prefix(PrefixCodes::build(frame, quantizer, &sample, false).0);
        options.push((probe.estimate_cost(frame, &prefix, tile_count), prefix));
    }
    // The sample has no consecutive rows, so this option is built for all rows.
    if let Some(runs) = RunCodes::build(frame, &index.vectors).map(Prefilter::Runs) {
        let tile_count = (index.row_count() / TILE_ROWS).min(RUN_PROBE_TILES);
        options.push((probe.estimate_cost(frame, &runs, tile_count), runs));
    }

    options.retain(|&(cost, _)| cost <= MAX_RELATIVE_COST);
    let (_, best) = options.into_iter().min_by(|left, right| left.0.total_cmp(&right.0))?;
    let (prefilter, order) = match &best {
        Prefilter::Nibbles(_) => (Prefilter::Nibbles(NibbleCodes::build(codes.clone())), None),
        Prefilter::Prefix(PrefixCodes { quantizer, .. }) => {
            let survival_rate = probe.measure_survival(frame, &best, Precision::Half, tile_count);
            let clusters_rows = survival_rate <= MAX_CLUSTERED_SURVIVAL;
            let (prefix, order) =
                PrefixCodes::build(frame, quantizer.clone(), &index.vectors, clusters_rows);
            (Prefilter::Prefix(prefix), order)
        }
        Prefilter::Runs(_) => (best, None),
    };
    Some((order.map_or(codes.clone(), |order| Arc::new(codes.reorder_rows(order))), prefilter))
}

/// Returns, for each of the first `tile_count` tiles, the rows that survive `prefilter`. Only a
/// PCA prefix has more than one `precision`.
pub fn list_survivors(
    kernel: Kernel,
    (frame, prefilter): (&Frame, &Prefilter),
    precision: Precision,
    tile_count: usize,
    (query, threshold): (&LinearQuery, f64),
) -> Vec<u64> {
    let mut words = vec![0; tile_count];
    let tiles = words.chunks_mut(1).enumerate();
    match prefilter {
        Prefilter::Nibbles(nibbles) => {
            let (code, mut buffer) = (nibbles.encode_query(kernel, query), TileBuffer::default());
            for (tile_index, words) in tiles {
                let tile = nibbles.load_tile(kernel, tile_index, &mut buffer);
                kernel.scan_tile(tile, &[code.with_threshold(threshold)], words, &[]);
            }
        }
        Prefilter::Runs(runs) => {
            let code = RunCodes::encode_query(kernel, frame, query);
            let (queries, mut kept_runs) = ([code.with_threshold(threshold)], Vec::new());
            for (row_tile, words) in tiles {
                for tile_index in convert_to_tiles(&runs.get_runs(row_tile..row_tile + 1)) {
                    if tile_index == kept_runs.len() {
                        kept_runs.push(0);
                        kernel.scan_tile(
                            runs.get_tile(tile_index),
                            &queries,
                            &mut kept_runs[tile_index..],
                            &[],
                        );
                    }
                    words[0] |=
                        runs.expand_runs(kernel, tile_index, kept_runs[tile_index], row_tile);
                }
            }
        }
        Prefilter::Prefix(prefix) => {
            let codes = [prefix.quantizer.encode_query(kernel, query)];
            let queries = prefix.quantizer.pack_queries(&codes, &[threshold], precision);
            for (tile_index, words) in tiles {
                let mut tile = prefix.get_full_tile(tile_index);
                if precision == Precision::Half {
                    (tile.codes[1], tile.errors) = (&[], prefix.get_half_tile(tile_index).errors);
                }
                kernel.scan_prefix(&tile, &queries, &[0], words, [&[]; 2]);
                words[0] |= prefix.get_unbounded_rows(tile_index);
            }
        }
    }
    words
}

/// Rows of a segment used as queries, each with the threshold at which its search ends.
struct Probe {
    queries: Vec<(Vec<f32>, f64)>,
}

impl Probe {
    fn new(index: &SegmentIndex) -> Self {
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
        }
    }

    /// Returns the fraction of the row-query pairs that survive `prefilter` in its first tiles.
    fn measure_survival(
        &self,
        frame: &Frame,
        prefilter: &Prefilter,
        precision: Precision,
        tile_count: usize,
    ) -> f64 {
        let words = self.queries.iter().flat_map(|(vector, threshold)| {
            let query = (&frame.transform_query(vector), *threshold);
            list_survivors(Kernel::get_default(), (frame, prefilter), precision, tile_count, query)
        });
        let pair_count = self.queries.len() * tile_count * TILE_ROWS;
        f64::from(words.map(u64::count_ones).sum::<u32>()) / pair_count as f64
    }

    /// Returns the cost of scans with `prefilter` over that without it.
    fn estimate_cost(&self, frame: &Frame, prefilter: &Prefilter, tile_count: usize) -> f64 {
        let survival_rate = self.measure_survival(frame, prefilter, Precision::Full, tile_count);
        let costs = BATCH_SIZES.map(|query_count| {
            let pairs_per_row = THRESHOLD_SLACK * survival_rate * query_count as f64;
            // A scan bypasses a prefilter that does not pay for its batch.
            estimate_relative_cost(prefilter, frame.dimension(), query_count, pairs_per_row)
                .min(1.0)
        });
        costs.iter().sum::<f64>() / costs.len() as f64
    }
}
