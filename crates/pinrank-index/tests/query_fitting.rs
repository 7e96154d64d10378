//! Segments are fitted to queries that differ from their rows, and only to those.

use std::sync::Arc;

use pinrank_core::Metric;
use pinrank_index::{QuerySample, ScanQuery, ScanTarget, Scanner, SegmentIndex, VectorSource};
use rand::prelude::*;
use rand_distr::StandardNormal;

const DIMENSION: usize = 64;
const ROW_COUNT: usize = 8192;
const QUERY_COUNT: usize = 600;

/// Returns vectors that each add one of `offsets` to standard normal noise.
fn generate_vectors(rng: &mut StdRng, offsets: &[Vec<f32>], count: usize) -> Vec<Vec<f32>> {
    let generate_vector = |_| {
        let offset = offsets.choose(rng).unwrap().iter();
        offset.map(|value| value + rng.sample::<f32, _>(StandardNormal)).collect()
    };
    (0..count).map(generate_vector).collect()
}

/// Returns `pair_count` pairs of opposite offsets, which cancel in the mean.
fn generate_offsets(rng: &mut StdRng, pair_count: usize) -> Vec<Vec<f32>> {
    let offsets = generate_vectors(rng, &[vec![0.0; DIMENSION]], pair_count);
    let scale_offset = |offset: &[f32], factor| offset.iter().map(|value| value * factor).collect();
    offsets.iter().flat_map(|offset| [1.5, -1.5].map(|sign| scale_offset(offset, sign))).collect()
}

/// Returns the index of `rows` as a node restores it from the file that it wrote before any query.
fn restore_index(metric: Metric, rows: &[Vec<f32>]) -> SegmentIndex {
    let (vectors, ids) = (rows.concat(), Vec::from_iter(0..rows.len() as i64));
    let index = SegmentIndex::build(metric, DIMENSION, vectors.clone().into(), ids.clone().into());
    let mut bytes = Vec::new();
    let index = index.optimize().unwrap();
    index.write_structures(&mut |part| std::io::Write::write_all(&mut bytes, part)).unwrap();
    let vectors = VectorSource::Memory(vectors.into());
    let index = SegmentIndex::from_structures(metric, DIMENSION, vectors, ids.into(), &bytes);
    index.unwrap().with_query_sample(Arc::new(QuerySample::default()))
}

fn run_queries(index: &SegmentIndex, vectors: Vec<Vec<f32>>) {
    let targets: Arc<[_]> = Arc::new([ScanTarget::new(Arc::new(index.clone()))]);
    let create_query =
        |vector| ScanQuery { vector, k: 1, min_score: None, targets: targets.clone() };
    Scanner::new(1).rank(&Vec::from_iter(vectors.into_iter().map(create_query)));
}

#[test]
fn segment_is_fitted_once_to_languages_whose_offsets_cancel() {
    for metric in [Metric::Cosine, Metric::L2] {
        let rng = &mut StdRng::seed_from_u64(1);
        let (topics, languages) = (generate_offsets(rng, 200), generate_offsets(rng, 3));
        let index = restore_index(metric, &generate_vectors(rng, &topics, ROW_COUNT));
        run_queries(&index, generate_vectors(rng, &languages, QUERY_COUNT));
        let fitted = index.optimize().expect("the queries differ from the rows");
        assert!(fitted.is_fitted_to_queries());

        run_queries(&fitted, generate_vectors(rng, &languages, QUERY_COUNT));
        assert!(!fitted.needs_optimization());
    }
}

#[test]
fn restart_refits_nothing_for_queries_like_the_rows_however_concentrated() {
    for (metric, pair_count) in [(Metric::Cosine, 2), (Metric::L2, 30), (Metric::Dot, 200)] {
        let rng = &mut StdRng::seed_from_u64(2);
        let topics = generate_offsets(rng, pair_count);
        let index = restore_index(metric, &generate_vectors(rng, &topics, ROW_COUNT));
        run_queries(&index, generate_vectors(rng, &topics, QUERY_COUNT));
        assert!(!index.needs_optimization(), "{pair_count} pairs of topics");
    }
}
