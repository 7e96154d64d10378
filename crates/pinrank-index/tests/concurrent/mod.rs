//! Requests that join a running scan at any point, or leave it, must not affect any result.

use std::iter;

use futures::executor::block_on;
use pinrank_index::ScanPriority::{Batch, Interactive};

use super::*;

const CLIENT_COUNT: u64 = 4;
const CLIENT_REQUEST_COUNT: usize = 25;

/// Returns requests of mixed sizes, each with its own masks and with the hits of each query.
fn generate_requests(rng: &mut StdRng, tables: &[Table]) -> Vec<Vec<(ScanQuery, Vec<Hit>)>> {
    let generate_request = |_| {
        let table = tables.choose(rng).unwrap();
        let filter_rate = *[1.0, 0.9, 0.1, 0.0].choose(rng).unwrap();
        let selection = table.select_rows(rng, filter_rate, 0.01);
        let query_count = *[1, 1, 1, 4, 20, 130].choose(rng).unwrap();
        let k = *[1, 10, 170, 600].choose(rng).unwrap();
        let cases = Vec::from_iter((0..4).map(|_| table.generate_query(rng, &selection, k)));
        cases.into_iter().cycle().take(query_count).collect()
    };
    (0..CLIENT_REQUEST_COUNT).map(generate_request).collect()
}

#[test]
fn concurrent_and_cancelled_requests_of_both_priorities_are_exact() {
    let rng = &mut StdRng::seed_from_u64(5);
    let tables = [
        Table::generate(rng, (Metric::Cosine, Distribution::LowRank), 64, &[20_000, 9_000, 70, 3]),
        Table::generate(rng, (Metric::L2, Distribution::Uniform), 40, &[9_000, 500, 500, 0]),
        Table::generate(rng, (Metric::Dot, Distribution::Duplicates), 8, &[30_000]),
    ];
    for (kernel, thread_count) in iter::zip(Kernel::list_supported(), [3, 8, 1, 2]) {
        let scanner = Scanner::with_kernel(thread_count, kernel);
        let run_client = |seed| {
            let (rng, mut pending) = (&mut StdRng::seed_from_u64(seed), Vec::new());
            for request in generate_requests(rng, &tables) {
                let (queries, expected): (Vec<_>, Vec<_>) = request.into_iter().unzip();
                let priority = *[Interactive, Batch].choose(rng).unwrap();
                pending.push((scanner.push_request(queries, priority), expected));
                scanner.wake_threads();
                while pending.len() > rng.random_range(0..6) {
                    let (hits, expected) = pending.swap_remove(rng.random_range(0..pending.len()));
                    if rng.random_bool(0.8) {
                        assert_eq!(block_on(hits), Ok(expected), "{kernel}, seed {seed}");
                    }
                }
            }
        };
        std::thread::scope(|scope| {
            (0..CLIENT_COUNT).for_each(|seed| drop(scope.spawn(move || run_client(seed))));
        });
    }
}
