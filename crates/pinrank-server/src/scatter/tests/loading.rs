use pinrank_core::ErrorCode;
use pinrank_table::{LogEntry, Preloader};

use super::cluster::{TestCluster, TestNode, create_config, wait_until};
use super::table::TestTable;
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
