use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::FutureExt;
use parking_lot::Mutex;
use pinrank_core::ErrorCode;
use pinrank_rpc::Router;
use pinrank_rpc::testing::create_client;
use pinrank_table::{LogEntry, Preloader, SegmentRef};
use tokio::time::timeout;
use tokio_util::sync::CancellationToken;

use super::cluster::{
    TEST_TIMEOUT, TestCluster, TestNode, add_mock_route, create_config, wait_until,
};
use super::table::TestTable;
use crate::scatter::SearchCluster;
use crate::search::protocol::{Part, PreloadSegments, PreloadShards, RankRows, Refusal};
use crate::search::{SEGMENT_IDLE_TIMEOUT, SearchConfig};

fn count_loaded_segments(nodes: &[TestNode]) -> usize {
    nodes.iter().map(|node| node.search.get_status().loaded_segment_count).sum()
}

async fn remove_all_segments(table: &mut TestTable) {
    let removed_segments =
        table.snapshot.segments.iter().map(|entry| entry.segment.file.id).collect();
    table.commit_entry(LogEntry { removed_segments, ..LogEntry::new("compact") }).await;
}

#[tokio::test]
async fn owners_load_segments_without_requests_and_drop_removed_ones() {
    let mut cluster = TestCluster::start().await;
    let nodes = cluster.add_nodes(4, None).await;
    let mut table = TestTable::create_random(&cluster, &[100; 5]).await;
    wait_until(|| count_loaded_segments(&nodes) >= 2 * 5).await;

    let late_node = cluster.add_node(Some(7), create_config()).await;
    late_node.search.wait_until_ready().await;
    assert!(late_node.search.is_ready());
    assert_eq!(late_node.search.get_status().loaded_segment_count, 5);

    remove_all_segments(&mut table).await;
    wait_until(|| nodes.iter().all(|node| node.search.get_status().owned_segment_count == 0)).await;
    tokio::time::pause();
    tokio::time::sleep(SEGMENT_IDLE_TIMEOUT * 2).await;
    assert_eq!(count_loaded_segments(&nodes), 0);
}

#[tokio::test]
async fn added_segments_are_preloaded_before_those_that_they_displace() {
    let (mut cluster, requests) = (TestCluster::start().await, Arc::new(Mutex::new(Vec::new())));
    for _ in 0..4 {
        let (mut router, requests) = (Router::new(), requests.clone());
        router.add(move |request: PreloadSegments| {
            requests.lock().push(request.segments);
            async { Ok(()) }
        });
        cluster.add_mock_node(0, router).await;
    }
    let mut table = TestTable::create_random(&cluster, &[]).await;
    let vectors = table.generate_vectors(10);
    let template = table.write_segment(vectors).await;
    let segments = Vec::from_iter((0..30).map(|index| {
        let mut segment = SegmentRef { row_count: 100_000, ..template };
        segment.file.id.0.fill(index);
        segment
    }));

    let (table_id, schema, mut displaced_count) =
        (table.snapshot.id.table_id, &table.snapshot.schema, 0);
    for count in 1..segments.len() {
        let (retained, added) = (&segments[..count], &segments[count..=count]);
        cluster.search.preload_segments(table_id, schema, retained, added).await;
        let requests = std::mem::take(&mut *requests.lock());
        assert_eq!(requests[0], added);
        displaced_count += requests.len() - 1;
    }
    assert!(displaced_count > 0);
}

#[tokio::test(flavor = "multi_thread")]
async fn preloading_reaches_exactly_the_future_owners() {
    let mut cluster = TestCluster::start().await;
    let nodes = cluster.add_nodes(6, None).await;
    let mut table = TestTable::create_random(&cluster, &[]).await;
    let mut added_segments = Vec::new();
    for row_count in [9000, 9000, 9000, 10] {
        let vectors = table.generate_vectors(row_count);
        added_segments.push(table.write_segment(vectors).await);
    }
    let snapshot = &table.snapshot;
    cluster
        .search
        .preload_segments(snapshot.id.table_id, &snapshot.schema, &[], &added_segments)
        .await;
    wait_until(|| count_loaded_segments(&nodes) == 2 * 4).await;

    table.commit_entry(LogEntry { added_segments, ..LogEntry::new("upsert") }).await;
    let list_statuses = || nodes.iter().map(|node| node.search.get_status());
    wait_until(|| {
        list_statuses().all(|status| {
            status.owned_segment_count == status.loaded_segment_count + status.loading_segment_count
        })
    })
    .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn preloading_evaluates_the_filters_in_use() {
    let mut cluster = TestCluster::start().await;
    let node = cluster.add_node(None, create_config()).await;
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    for percent in [10, 20, 10] {
        cluster.search.rank(table.create_request(1, 5, percent)).await.unwrap();
    }
    let vectors = table.generate_vectors(5000);
    let segment = table.write_segment(vectors).await;
    let snapshot = &table.snapshot;
    cluster.search.preload_segments(snapshot.id.table_id, &snapshot.schema, &[], &[segment]).await;
    assert_eq!(node.search.count_filter_masks(segment.file.id), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn loading_node_gets_no_part_until_its_preload_returns() {
    let mut cluster = TestCluster::start().await;
    // Every request prefers the mock, and none is hedged to it.
    let config = SearchConfig { prefers_first_group: true, ..create_config() };
    cluster.search = SearchCluster::new(cluster.membership.clone(), create_client(), &config);
    let (part_count, load_end) = (Arc::new(AtomicUsize::new(0)), CancellationToken::new());
    let (mut router, counter, signal) = (Router::new(), part_count.clone(), load_end.clone());
    add_mock_route(&mut router, move |_: Part<RankRows>| {
        counter.fetch_add(1, Ordering::Relaxed);
        async { Err(Refusal::Loading(Vec::new())) }
    });
    router.add(move |_: PreloadShards| signal.clone().cancelled_owned().map(Ok));
    cluster.add_mock_node(0, router).await;
    let node = cluster.add_node(Some(1), create_config()).await;
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    let request = table.create_request(1, 5, 100);
    wait_until(|| node.search.get_status().loaded_segment_count == 1).await;

    for _ in 0..20 {
        cluster.search.rank(request.clone()).await.unwrap();
    }
    assert_eq!(part_count.load(Ordering::Relaxed), 1);
    load_end.cancel();
    let next_part = async {
        while part_count.load(Ordering::Relaxed) == 1 {
            cluster.search.rank(request.clone()).await.unwrap();
        }
    };
    timeout(TEST_TIMEOUT, next_part).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn memory_budget_evicts_unused_segments_and_refuses_the_excess() {
    let mut cluster = TestCluster::start().await;
    let config =
        SearchConfig { memory_budget_bytes: 3 << 20, optimizes_indexes: false, ..create_config() };
    let node = cluster.add_node(None, config).await;
    let mut table = TestTable::create_random(&cluster, &[]).await;
    let mut requests = Vec::new();
    for _ in 0..6 {
        remove_all_segments(&mut table).await;
        table.append_random_segments(&[3000]).await;
        requests.push(table.create_request(1, 10, 50));
    }
    for request in requests {
        wait_until(|| node.search.get_status().loading_segment_count == 0).await;
        table.verify_request(request).await;
        assert!(node.search.get_status().memory_bytes <= 3 << 20);
    }
    table.append_random_segments(&[3000; 8]).await;
    let error = cluster.search.rank(table.create_request(1, 10, 100)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
}
