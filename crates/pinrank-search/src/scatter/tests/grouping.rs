//! Rankings with groups, counts and orders, on several nodes whose parts overlap.

use std::collections::{BTreeSet, HashMap};
use std::ops::Range;
use std::sync::Arc;

use futures::future::join_all;
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_core::{Error, Metric};
use pinrank_rpc::Router;
use pinrank_rpc::testing::create_client;
use pinrank_table::RowAddress;

use super::faults::add_delaying_route;
use crate::node::admission::SCAN_BYTES_PER_HIT;
use crate::protocol::aggregation::AggregateRows;
use crate::protocol::{Part, RankRows, TakeRows};
use crate::scatter::quota::QuotaPolicy;
use crate::scatter::{Priority, RankRequest};
use crate::testing::cluster::{TestCluster, add_mock_route, create_config, forward_part};
use crate::testing::table::{TestTable, list_live_rows};
use crate::{Aggregation, Grouping, SearchConfig};

const BUCKET_COLUMN: usize = 2;
const CAPTION_COLUMN: usize = 3;
/// Later rows are near the query of [`create_table`].
const FIRST_BURST_ID: i64 = 3600;

fn format_caption(id: i64) -> String {
    match id {
        FIRST_BURST_ID.. => format!("burst {}", id % 2),
        _ if id % 5 == 0 => format!("photo {id}"),
        _ => format!("a shoot whose key is a hash, number {}", id % 211),
    }
}

async fn create_table(cluster: &TestCluster) -> (TestTable, Vec<f32>) {
    let mut table = TestTable::create(cluster, Metric::L2).await;
    table.append_random_segments(&[300; 12]).await;
    let query = table.generate_vectors(1).remove(0);
    for noise_scale in [1e-3, 0.0, 1e-3] {
        let add_noise = |noise: &Vec<f32>| {
            query.iter().zip(noise).map(|(value, noise)| value + noise * noise_scale).collect()
        };
        let burst = table.generate_vectors(900).iter().map(add_noise).collect();
        table.append_segment(burst).await;
    }
    table
        .merge_captions(|id| (id >= FIRST_BURST_ID || id % 5 != 0).then(|| format_caption(id)))
        .await;
    table.delete_rows(|id| id % 13 == 0).await;
    (table, query)
}

async fn verify_groups(
    cluster: &TestCluster,
    table: &mut TestTable,
    query: &[f32],
    priority: Priority,
) {
    for (column, size, k, percent) in [
        (CAPTION_COLUMN, 2, 50, 100),
        (CAPTION_COLUMN, 1, 400, 60),
        (CAPTION_COLUMN, 3, 5000, 100),
        (BUCKET_COLUMN, 1, 90, 100),
        (BUCKET_COLUMN, 4, 100, 10),
    ] {
        let grouping = Some(Grouping { column, size });
        let mut request = RankRequest { grouping, priority, ..table.create_request(2, k, percent) };
        request.vectors[1] = query.to_vec();
        let full_request = RankRequest { k: usize::MAX, ..request.clone() };
        let expected = request.vectors.iter().flat_map(|vector| {
            let mut counts = HashMap::<_, usize>::new();
            let is_admitted = move |&(_, id, _): &(f64, i64, RowAddress)| {
                let group = if column == BUCKET_COLUMN {
                    (id % 100).to_string()
                } else {
                    format_caption(id)
                };
                *counts.entry(group).and_modify(|count| *count += 1).or_insert(1) <= size
            };
            table.rank_by_brute_force(&full_request, vector).into_iter().filter(is_admitted).take(k)
        });
        let ranking = cluster.search.rank(request.clone()).await.unwrap();
        let actual = ranking.scores.iter().copied().zip(ranking.addresses);
        itertools::assert_equal(actual, expected.map(|(score, _, address)| (score, address)));
    }
}

async fn verify_aggregations(cluster: &TestCluster, table: &TestTable) {
    let aggregate = async |aggregation| {
        let filter = Some("bucket < 70");
        cluster
            .search
            .aggregate_rows(&table.snapshot, filter, aggregation, |_| Ok(()))
            .await
            .unwrap()
    };
    let rows = list_live_rows(&table.snapshot).filter(|(id, _)| id % 100 < 70).collect_vec();
    for limit in [0, 1, 30, 10_000] {
        let sorted =
            aggregate(Aggregation::Sort { order_by: "caption DESC, bucket".into(), limit }).await;
        let expected = (rows.iter()).sorted_by_cached_key(|(id, _)| {
            (std::cmp::Reverse(format_caption(*id)), id % 100, *id)
        });
        assert_eq!(sorted.match_count, rows.len() as u64);
        itertools::assert_equal(sorted.addresses, expected.map(|row| row.1).take(limit as usize));
    }
    let counted = aggregate(Aggregation::Count { column: CAPTION_COLUMN }).await;
    let captions: HashMap<_, _> =
        rows.iter().map(|&(id, address)| (address, format_caption(id))).collect();
    let expected =
        captions.values().counts().into_iter().map(|(caption, count)| (count as u64, caption));
    itertools::assert_equal(
        counted.counts.into_iter().zip(counted.addresses.iter().map(|address| &captions[address])),
        expected.sorted_by_key(|&(count, caption)| (std::cmp::Reverse(count), caption)),
    );
}

#[tokio::test(flavor = "multi_thread")]
async fn groups_counts_and_orders_equal_brute_force() {
    for node_count in [1, 6] {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(node_count, Some(0)).await;
        let (mut table, query) = create_table(&cluster).await;
        // The least quota makes second rounds likely.
        for k_exponent in 0..13 {
            let policy = Arc::new(QuotaPolicy::new(1 << k_exponent, Priority::Batch).into());
            let policy_key = (table.snapshot.id.table_id, k_exponent, Priority::Interactive, true);
            cluster.search.state.quota_policies.insert(policy_key, policy);
        }
        for priority in [Priority::Interactive, Priority::Batch] {
            verify_groups(&cluster, &mut table, &query, priority).await;
        }
        verify_aggregations(&cluster, &table).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn small_pool_limits_the_depth_of_scans_even_if_groups_have_large_values() {
    let mut cluster = TestCluster::start().await;
    // The pool allows scans of 410 hits beyond the quota.
    let (memory_budget_bytes, min_part_memory_bytes) = (8 << 20, 0);
    let config = SearchConfig { memory_budget_bytes, min_part_memory_bytes, ..create_config() };
    let node = cluster.add_node(None, config).await;
    let (mut table, query) = create_table(&cluster).await;
    verify_groups(&cluster, &mut table, &query, Priority::Interactive).await;
    verify_aggregations(&cluster, &table).await;

    let grouping = Some(Grouping { column: CAPTION_COLUMN, size: 1 });
    let request = RankRequest { grouping, columns: [].into(), ..table.create_request(1, 30, 100) };
    let rows = table.rank_by_brute_force(&RankRequest { k: usize::MAX, ..request.clone() }, &query);
    let (best_id, worst_id) = (rows[0].1, rows[rows.len() - 1].1);
    let format_caption = |id: i64| match id {
        _ if id == best_id => "x".repeat(100_000),
        _ if id == worst_id => "worst".to_owned(),
        _ => (id % 10).to_string(),
    };
    table.merge_captions(|id| Some(format_caption(id))).await;
    let request = RankRequest { snapshot: table.snapshot.clone(), vectors: vec![query], ..request };
    let admission = node.search.get_admission();
    admission.take_peak_bytes();
    let ranking = cluster.search.rank(request).await.unwrap();
    let expected = rows.iter().unique_by(|row| format_caption(row.1)).map(|row| row.2);
    itertools::assert_equal(ranking.addresses, expected);
    assert!(admission.take_peak_bytes() < rows.len() / 2 * SCAN_BYTES_PER_HIT);
}

#[tokio::test]
async fn concurrent_ranges_of_an_order_share_their_sorts() {
    let (mut cluster, mut router) = (TestCluster::start().await, Router::new());
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    let (address, client) = (backend.membership.local_node().address.clone(), create_client());
    let limits = Arc::new(Mutex::new(BTreeSet::new()));
    let sent_limits = limits.clone();
    add_mock_route(&mut router, move |part: Part<AggregateRows>| {
        let Aggregation::Sort { limit, .. } = part.operation.aggregation else { unreachable!() };
        sent_limits.lock().insert(limit);
        let reply = forward_part(client.clone(), address.clone(), part);
        async move {
            if limit > 30_000 {
                Err(Error::invalid_argument("too many").into())
            } else {
                reply.await
            }
        }
    });
    cluster.add_mock_node(0, router).await;
    let table = TestTable::create_random(&cluster, &[10_000; 2]).await;
    let sort_rows = async |(min_bucket, rows): (i64, Range<u64>)| {
        let (filter, order_by) = (format!("bucket >= {min_bucket}"), "bucket DESC".into());
        let sort = cluster.search.sort_rows(
            &table.snapshot,
            Some(&filter),
            order_by,
            rows.clone(),
            |_| Ok(()),
        );
        let actual = sort.await?;
        let matches = list_live_rows(&table.snapshot).filter(|(id, _)| id % 100 >= min_bucket);
        let expected = matches.sorted_by_key(|(id, _)| (-(id % 100), *id)).map(|row| row.1);
        assert_eq!(actual.match_count, expected.len() as u64);
        itertools::assert_equal(
            actual.addresses,
            expected.take(rows.end as usize).skip(rows.start as usize),
        );
        Ok::<_, Error>(())
    };
    let ranges = (85..105).map(|index| (0, index * 200..index * 200 + 200));
    let outcomes = join_all(ranges.chain([(1, 17_000..18_000)]).map(sort_rows)).await;
    assert!(outcomes.iter().all(Result::is_ok), "{outcomes:?}");
    assert_eq!(std::mem::take(&mut *limits.lock()), [17_200, 18_000, 21_000].into());

    // A range that fails does not fail the others.
    let ranges = [1..17_000, 1..18_000, 1..40_000, 1..19_000].map(|rows| (0, rows));
    let outcomes = join_all(ranges.map(sort_rows)).await;
    assert_eq!(outcomes.iter().map(Result::is_ok).collect_vec(), [true, true, false, true]);
}

#[tokio::test(flavor = "multi_thread")]
async fn hedged_parts_count_no_row_twice() {
    let mut cluster = TestCluster::start().await;
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    for index in 0..8 {
        let (mut router, address) = (Router::new(), &backend.membership.local_node().address);
        add_delaying_route::<RankRows>(&mut router, address, index);
        add_delaying_route::<TakeRows>(&mut router, address, index + 8);
        add_delaying_route::<AggregateRows>(&mut router, address, index + 16);
        cluster.add_mock_node(index as u32 % 2, router).await;
    }
    let (mut table, query) = create_table(&cluster).await;
    for _ in 0..4 {
        verify_groups(&cluster, &mut table, &query, Priority::Interactive).await;
        verify_aggregations(&cluster, &table).await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn segments_that_do_not_fit_together_are_merged() {
    let mut cluster = TestCluster::start().await;
    let config = SearchConfig { memory_budget_bytes: 1_800_000, ..create_config() };
    let node = cluster.add_node(None, config).await;
    let (mut table, query) = create_table(&cluster).await;
    verify_groups(&cluster, &mut table, &query, Priority::Batch).await;
    verify_aggregations(&cluster, &table).await;
    let status = node.search.get_status();
    assert!(status.required_bytes > status.budget_bytes, "{status:?}");
}
