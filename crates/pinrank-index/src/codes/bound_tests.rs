//! Checks the bound of every kind of code on every row, whether or not a scan would choose it.

#[path = "../../tests/vectors/mod.rs"]
mod vectors;

use std::sync::Arc;

use pinrank_core::{Metric, compute_score};
use rand::prelude::*;

use self::vectors::{Distribution, METRICS};
use super::*;
use crate::kernel::TILE_ROWS;

#[test]
fn no_code_discards_a_row_at_its_own_score() {
    let rng = &mut StdRng::seed_from_u64(0);
    for metric in METRICS {
        for distribution in Distribution::ALL {
            for dimension in [1, 2, 5, 8, 9, 37] {
                let rows = distribution.generate_vectors(rng, metric, dimension, TILE_ROWS);
                let mut queries = rows[..10].to_vec();
                for query_distribution in Distribution::ALL {
                    queries.extend(query_distribution.generate_vectors(rng, metric, dimension, 3));
                }
                check_bounds(metric, &rows, &queries);
            }
        }
    }
}

fn check_bounds(metric: Metric, rows: &[Vec<f32>], queries: &[Vec<f32>]) {
    let (dimension, vectors) = (rows[0].len(), rows.concat());
    let codes = Arc::new(RowCodes::build(metric, dimension, &vectors));
    let mut prefilters = vec![Prefilter::Nibbles(NibbleCodes::build(codes.clone()))];
    if dimension >= 8 {
        let basis = Basis::fit(&codes.frame, &vectors).map(|basis| basis.take_axes(8));
        let prefix = basis.map(|basis| PrefixCodes::build(&codes.frame, basis, &vectors));
        prefilters.extend(prefix.as_ref().map(|prefix| Prefilter::Prefix(prefix.take_half())));
        prefilters.extend(prefix.map(Prefilter::Prefix));
    }
    let positions: Vec<u32> = (0..TILE_ROWS as u32).collect();
    let buffer = &mut TileBuffer::default();
    for kernel in Kernel::list_supported() {
        for vector in queries {
            let check_tile = |tile: Tile, code: QueryCode| {
                for (lane, row) in rows.iter().enumerate() {
                    let query = code.with_threshold(compute_score(metric, vector, row));
                    let mut words = [0];
                    kernel.scan_tile(tile, &[query], &mut words, &[]);
                    assert_eq!(words[0] >> lane & 1, 1, "{kernel} {metric} {vector:?} {row:?}");
                }
            };
            let query = codes.frame.transform_query(vector);
            let row_code = codes.encode_query(kernel, &query, Precision::Full);
            check_tile(codes.gather_tile(kernel, &positions, buffer), row_code);
            for prefilter in &prefilters {
                let code = prefilter.encode_query(kernel, &query);
                check_tile(prefilter.load_tile(kernel, 0, buffer), code);
            }
        }
    }
}
