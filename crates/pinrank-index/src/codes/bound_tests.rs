//! Checks the bound of every kind of code on every row, whether or not a scan would choose it.

#[path = "../../tests/vectors/mod.rs"]
mod vectors;

use std::sync::Arc;

use pinrank_core::{Metric, compute_score};
use rand::prelude::*;
use rayon::prelude::*;

use self::vectors::{Distribution, METRICS};
use super::*;
use crate::kernel::{Kernel, TILE_ROWS, TileBuffer, list_tile_slots};
use crate::optimize::list_survivors;

#[test]
fn no_code_discards_a_row_at_its_own_score() {
    Distribution::ALL.into_par_iter().enumerate().for_each(|(seed, distribution)| {
        let rng = &mut StdRng::seed_from_u64(seed as u64);
        for metric in METRICS {
            for dimension in [1, 2, 5, 16, 17, 50, 70] {
                let rows = distribution.generate_vectors(rng, metric, dimension, TILE_ROWS);
                let mut queries = rows[..10].to_vec();
                queries
                    .extend(rows[..6].iter().map(|row| row.iter().map(|value| -value).collect()));
                // The bound of a run of two rows is tightest along their difference.
                queries.extend([(0, 1), (1, 0)].map(|(left, right)| {
                    let components = rows[left].iter().zip(&rows[right]);
                    components.map(|(left, right)| left / 2.0 - right / 2.0).collect()
                }));
                queries.retain(|query| {
                    metric != Metric::Cosine || query.iter().any(|&value| value != 0.0)
                });
                for query_distribution in Distribution::ALL {
                    queries.extend(query_distribution.generate_vectors(rng, metric, dimension, 3));
                }
                // Any axis is valid, and half of the cases use the direction of a query.
                let axis: Vec<f64> =
                    queries.choose(rng).unwrap().iter().map(|&value| value.into()).collect();
                check_bounds(metric, &rows, &queries, rng.random_bool(0.5).then_some(&axis));
            }
        }
    });
}

fn check_bounds(metric: Metric, rows: &[Vec<f32>], queries: &[Vec<f32>], axis: Option<&[f64]>) {
    let (dimension, vectors) = (rows[0].len(), rows.concat());
    let codes = Arc::new(RowCodes::build(metric, dimension, &vectors, axis));
    let run_starts = &[0, 2, 3, 5, 8, 16, 18, 20, 21, 32, TILE_ROWS as u32];
    let mut prefilters = vec![
        Prefilter::Nibbles(NibbleCodes::build(codes.clone())),
        Prefilter::Runs(RunCodes::encode_runs(&codes.frame, &vectors, run_starts)),
    ];
    // The scales of a tiny sample leave rows with clipped codes or with terms out of range.
    let linear_queries: Vec<_> =
        queries.iter().map(|query| codes.frame.transform_query(query)).collect();
    for (sample, queries) in [(&vectors[..], &[][..]), (&vectors[..3 * dimension], &linear_queries)]
    {
        if let Some(quantizer) = PrefixQuantizer::fit(&codes.frame, sample, queries) {
            let (prefix, _) = PrefixCodes::build(&codes.frame, quantizer, &vectors, None);
            let stages = (0..prefix.quantizer.stages.len())
                .map(|index| prefix.clone().with_typical_stage(index));
            prefilters.extend(stages.map(Prefilter::Prefix));
        }
    }
    let slots = list_tile_slots(TILE_ROWS, 0);
    let buffer = &mut TileBuffer::default();
    for kernel in Kernel::list_supported() {
        let tile = codes.gather_tile(kernel, &slots, buffer);
        for vector in queries {
            let query = codes.frame.transform_query(vector);
            let row_code = codes.encode_query(kernel, &query, Precision::Full);
            let fine_code = codes.encode_fine_query(kernel, &query);
            for (slot, row) in rows.iter().enumerate() {
                let score = compute_score(metric, vector, row);
                let bound = compute_fine_bound(kernel, &codes, slot, &fine_code);
                assert!(bound >= score, "{kernel} {metric} {vector:?} {row:?}");
                let mut words = vec![0];
                kernel.scan_tile(tile, &[row_code.with_threshold(score)], &mut words, &[]);
                for prefilter in &prefilters {
                    let prefilter = (&codes.frame, prefilter);
                    words.extend(list_survivors(kernel, prefilter, 1, (&query, score)));
                }
                let failed_code = words.iter().position(|word| word >> slot & 1 == 0);
                assert_eq!(failed_code, None, "{kernel} {metric} {vector:?} {row:?}");
            }
        }
    }
}

fn compute_fine_bound(kernel: Kernel, codes: &RowCodes, slot: usize, code: &QueryCode) -> f64 {
    let (query, row) = (code.with_threshold(0.0), codes.matrix().get_row(slot as u32));
    let dot = kernel.multiply_pairs::<2>(|_| (row, query.codes.split_at(row.len()).into()))[0];
    let terms = codes.terms()[slot];
    code.compute_upper_bound(query.terms.compute_key(
        dot,
        terms.scale(),
        terms.bias(),
        terms.scale(),
    ))
}
