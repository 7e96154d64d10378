//! Versions that do not fit in a search node's memory together, and the capacity check of writes.

use futures::future::join_all;
use pinrank_core::{ErrorCode, NodeId, Result};
use pinrank_rpc::testing::bind_loopback;
use pinrank_table::{LogEntry, Preloader, SegmentRef, ShardId};

use crate::SearchConfig;
use crate::scatter::remote_node::Availability;
use crate::testing::cluster::{TestCluster, TestNode, create_config, join_node, wait_until};
use crate::testing::table::TestTable;

/// A segment takes up to 3 MB on a node without local files.
const ROW_COUNT: usize = 9000;

async fn add_node(cluster: &mut TestCluster, group: u32, memory_budget_bytes: usize) -> TestNode {
    cluster.add_node(Some(group), SearchConfig { memory_budget_bytes, ..create_config() }).await
}

async fn replace_segments(table: &mut TestTable) {
    let removed_segments = table.snapshot.list_segments().iter().map(|item| item.file.id).collect();
    table.commit_entry(LogEntry { removed_segments, ..LogEntry::new("compact") }).await;
    table.append_random_segments(&[ROW_COUNT; 3]).await;
}

fn holds_latest_version(node: &TestNode, table: &TestTable) -> bool {
    let file_ids = node.search.get_file_cache().list_files();
    table.snapshot.list_segments().iter().all(|segment| file_ids.contains(&segment.file.id))
}

/// Checks a write that adds `memory_bytes` to `shard`.
async fn check_write(
    cluster: &TestCluster,
    table: &TestTable,
    retained: &[SegmentRef],
    (shard, memory_bytes): (ShardId, u64),
) -> Result<()> {
    let snapshot = &table.snapshot;
    let added = [SegmentRef { shard, memory_bytes, ..snapshot.segments[0].segment }];
    cluster.search.check_capacity(snapshot.id.table_id, &snapshot.schema, retained, &added).await
}

#[tokio::test(flavor = "multi_thread")]
async fn searches_of_old_versions_succeed_and_evict_no_owned_segment() {
    let mut cluster = TestCluster::start().await;
    let node = add_node(&mut cluster, 0, 11 << 20).await;
    let mut table = TestTable::create_random(&cluster, &[ROW_COUNT; 3]).await;
    let mut requests = Vec::new();
    for _ in 0..2 {
        requests.extend([table.create_request(3, 50, 100), table.create_request(1, 10, 15)]);
        replace_segments(&mut table).await;
    }
    wait_until(|| {
        holds_latest_version(&node, &table) && node.search.get_status().loading_segment_count == 0
    })
    .await;
    for request in &requests {
        table.verify_request(request.clone()).await;
        assert!(holds_latest_version(&node, &table));
    }
    requests.push(table.create_request(1, 10, 100));
    join_all(requests.iter().cycle().take(15).map(|item| table.verify_request(item.clone()))).await;
    let status = node.search.get_status();
    assert!(status.memory_bytes <= status.budget_bytes + (3 << 20), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
async fn table_above_the_budget_is_searched_exactly() {
    let mut cluster = TestCluster::start().await;
    let node = add_node(&mut cluster, 0, 7 << 20).await;
    let mut table = TestTable::create_random(&cluster, &[ROW_COUNT; 4]).await;
    table.delete_rows(|id| id % 6 == 0).await;
    for _ in 0..2 {
        table.verify_mixed_requests().await;
    }
    wait_until(|| node.search.get_status().owned_segment_count == 4).await;
    let status = node.search.get_status();
    assert!(status.required_bytes > status.budget_bytes);
    assert!(status.memory_bytes <= status.budget_bytes + (3 << 20), "{status:?}");
}

#[tokio::test(flavor = "multi_thread")]
#[should_panic(expected = "code: Overloaded")]
async fn table_above_twice_the_budget_is_searched_exactly() {
    let mut cluster = TestCluster::start().await;
    let _node = add_node(&mut cluster, 0, 2 << 20).await;
    TestTable::create_random(&cluster, &[ROW_COUNT; 4]).await.verify_mixed_requests().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_node_does_not_outvote_a_full_one() {
    let mut cluster = TestCluster::start().await;
    let _full_node = add_node(&mut cluster, 0, 8 << 20).await;
    let mut silent_node = add_node(&mut cluster, 1, 8 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let shard = ShardId::default();
    silent_node.stop_server().await;
    let error = check_write(&cluster, &table, &[], (shard, 20 << 20)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
    check_write(&cluster, &table, &[], (shard, 1 << 20)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn silent_node_has_the_capacity_that_it_last_reported() {
    let mut cluster = TestCluster::start().await;
    let mut node = add_node(&mut cluster, 0, 8 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let shard = ShardId::default();
    check_write(&cluster, &table, &[], (shard, 1 << 20)).await.unwrap();
    node.stop_server().await;
    let error = check_write(&cluster, &table, &[], (shard, 20 << 20)).await.unwrap_err();
    assert!(error.message.contains("would need"), "{error}");
    check_write(&cluster, &table, &[], (shard, 1 << 20)).await.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn node_with_an_oversized_shard_does_not_refuse_writes_to_other_nodes() {
    let mut cluster = TestCluster::start().await;
    let full_node = add_node(&mut cluster, 0, 100 << 20).await;
    let empty_node = add_node(&mut cluster, 0, 100 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let group = &cluster.search.state.routes.get_routes().unwrap().assignment.groups[0];
    let [full_shard, empty_shard] = [&full_node, &empty_node].map(|node| {
        let node_id = node.membership.local_node().id;
        ShardId::list_all().find(|&shard| group.get_owner(shard) == node_id).unwrap()
    });
    // With its scan codes, it takes 97% of the budget for segments.
    let segment = table.snapshot.segments[0].segment;
    let retained = [SegmentRef { shard: full_shard, memory_bytes: 86 << 20, ..segment }];
    check_write(&cluster, &table, &retained, (empty_shard, 0)).await.unwrap();
    let error = check_write(&cluster, &table, &retained, (full_shard, 0)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
}

#[tokio::test]
async fn late_node_is_asked_for_its_capacity() {
    let mut cluster = TestCluster::start().await;
    let _node = add_node(&mut cluster, 0, 8 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let node = &cluster.search.state.routes.get_routes().unwrap().nodes[0];
    // This runtime has one thread, so no ping is answered before the check starts.
    node.rpc_client.mark_suspect(&node.address);
    assert_eq!(node.get_ping_availability(), Availability::Late);
    let write = (ShardId::default(), 20 << 20);
    let error = check_write(&cluster, &table, &[], write).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_has_answered_no_check_has_at_most_its_stored_budget() {
    let mut cluster = TestCluster::start().await;
    let mut node = add_node(&mut cluster, 0, 8 << 20).await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let shard = ShardId::default();
    // The state of the node's disk is unknown, so only scan codes count.
    let retained = [SegmentRef { row_count: 100_000, ..table.snapshot.segments[0].segment }];
    node.stop_server().await;
    for has_left in [false, true] {
        if has_left {
            node.membership.leave().await.unwrap();
            cluster.membership.refresh().await.unwrap();
        }
        let error = check_write(&cluster, &table, &retained, (shard, 1 << 20)).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
        assert!(error.message.contains("would need"), "{error}");
        check_write(&cluster, &table, &[], (shard, 1 << 20)).await.unwrap();
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn write_without_an_assignment_is_accepted_only_if_there_is_no_search_node() {
    let cluster = TestCluster::start().await;
    let table = TestTable::create_random(&cluster, &[ROW_COUNT]).await;
    let write = (ShardId::default(), 20 << 20);
    cluster.search.locate_shards().await;
    check_write(&cluster, &table, &[], write).await.unwrap();
    let (_silent_listener, address) = bind_loopback();
    let _membership = join_node(cluster.tables.catalog(), NodeId([1; 16]), &address, None).await;
    wait_until(|| cluster.search.state.routes.get_routes().is_ok()).await;
    let error = check_write(&cluster, &table, &[], write).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable, "{error}");
}
