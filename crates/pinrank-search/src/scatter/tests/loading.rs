use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use pinrank_catalog::{Membership, NodeInfo, Roles};
use pinrank_core::{ErrorCode, NodeId};
use pinrank_rpc::Router;
use pinrank_rpc::testing::{bind_loopback, create_client};
use pinrank_table::{LogEntry, Preloader, Readiness, ShardId};
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;

use crate::SearchConfig;
use crate::SearchNode;
use crate::node::segments::cache::SEGMENT_IDLE_TIMEOUT;
use crate::protocol::{Part, PreloadSegments, RankRows, Refusal};
use crate::scatter::{RankRequest, SearchCluster};
use crate::testing::cluster::{
    TEST_TIMEOUT, TestCluster, TestNode, add_mock_route, create_config, wait_until,
};
use crate::testing::table::TestTable;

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
    wait_until(|| late_node.search.get_status().loaded_segment_count == 5).await;

    // A restarted node has its shards from the start, so it is ready only once it has loaded them.
    let (tables, storage) = (cluster.tables.clone(), cluster.tables.storage().clone());
    let membership = late_node.membership.clone();
    let restarted = SearchNode::start(tables, storage, membership, create_config()).await.unwrap();
    restarted.wait_until_ready().await;
    assert!(restarted.is_ready());
    assert_eq!(restarted.get_status().loaded_segment_count, 5);

    remove_all_segments(&mut table).await;
    wait_until(|| nodes.iter().all(|node| node.search.get_status().owned_segment_count == 0)).await;
    tokio::time::pause();
    tokio::time::sleep(SEGMENT_IDLE_TIMEOUT * 2).await;
    assert_eq!(count_loaded_segments(&nodes), 0);
}

#[tokio::test]
async fn new_rows_wait_for_one_replica_and_a_compaction_for_all() {
    let (mut cluster, load_ends) =
        (TestCluster::start().await, [(); 2].map(|()| CancellationToken::new()));
    for (group, load_end) in (0..).zip(load_ends.clone()) {
        let mut router = Router::new();
        router.add(move |_: PreloadSegments| load_end.clone().cancelled_owned().map(Ok));
        cluster.add_mock_node(group, router).await;
    }
    let table = TestTable::create_random(&cluster, &[1]).await;
    let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
    let [mut upsert, mut compaction] =
        [Readiness::OneReplica, Readiness::AllReplicas].map(|readiness| {
            cluster.search.preload_segments(
                snapshot.id.table_id,
                &snapshot.schema,
                &segments,
                readiness,
            )
        });
    for (preload, load_end) in [&mut upsert, &mut compaction].into_iter().zip(load_ends) {
        assert!(timeout(Duration::from_millis(100), &mut *preload).await.is_err());
        load_end.cancel();
        timeout(TEST_TIMEOUT, preload).await.unwrap().unwrap();
    }
}

#[tokio::test]
async fn target_of_a_move_is_preloaded_and_only_a_compaction_waits_for_it() {
    let (mut cluster, call_count) = (TestCluster::start().await, Arc::<AtomicUsize>::default());
    let [mut owner_router, mut target_router] = [Router::new(), Router::new()];
    owner_router.add(|_: PreloadSegments| async { Ok(()) });
    cluster.add_mock_node(0, owner_router).await;
    for report in cluster.mock_reports.lock().values_mut() {
        report.loaded_shards = ShardId::list_all().collect();
    }
    let table = TestTable::create_random(&cluster, &[1; 12]).await;
    let counter = call_count.clone();
    target_router.add(move |_: PreloadSegments| {
        counter.fetch_add(1, Ordering::Relaxed);
        std::future::pending()
    });
    cluster.add_mock_node(0, target_router).await;
    let get_routes = || cluster.search.state.routes.get_routes().unwrap();
    wait_until(|| !get_routes().assignment.groups[0].moves.is_empty()).await;

    let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
    let (table_id, schema) = (snapshot.id.table_id, &snapshot.schema);
    let preload =
        |readiness| cluster.search.preload_segments(table_id, schema, &segments, readiness);
    timeout(TEST_TIMEOUT, preload(Readiness::OneReplica)).await.unwrap().unwrap();
    assert!(timeout(Duration::from_millis(100), preload(Readiness::AllReplicas)).await.is_err());
    wait_until(|| call_count.load(Ordering::Relaxed) == 2).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_stops_waiting_for_an_owner_that_answers_pings_but_never_loads() {
    let (mut cluster, client) = (TestCluster::start().await, create_client());
    let (catalog, membership) = (cluster.tables.catalog().clone(), cluster.membership.clone());
    cluster.search = SearchCluster::new(catalog, membership, client.clone(), &create_config());
    let table = TestTable::create_random(&cluster, &[1]).await;
    let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
    let mut routers = Vec::new();
    // First the only owner is stuck. Then there is another, which loads at once.
    for (group, max_seconds) in [(0, 601), (1, 61)] {
        let mut router = Router::new();
        router.add(move |_: PreloadSegments| async move {
            if group == 0 {
                std::future::pending::<()>().await;
            }
            Ok(())
        });
        routers.push(Arc::new(router));
        client.set_local_router(&group.to_string(), routers.last().unwrap());
        cluster.add_mock_address(group, &group.to_string()).await;
        let (table_id, start_time) = (snapshot.id.table_id, Instant::now());
        cluster
            .search
            .preload_segments(table_id, &snapshot.schema, &segments, Readiness::AllReplicas)
            .await
            .unwrap();
        assert!((60..max_seconds).contains(&start_time.elapsed().as_secs()));
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn shard_that_is_loaded_for_a_running_commit_keeps_its_owner_when_nodes_join() {
    let mut cluster = TestCluster::start().await;
    let node = cluster.add_node(Some(0), create_config()).await;
    let mut table = TestTable::create_random(&cluster, &[]).await;
    let mut segments = Vec::new();
    for _ in 0..20 {
        let vectors = table.generate_vectors(1);
        segments.push(table.write_segment(vectors).await);
    }
    let (table_id, schema) = (table.snapshot.id.table_id, &table.snapshot.schema);
    cluster
        .search
        .preload_segments(table_id, schema, &segments, Readiness::OneReplica)
        .await
        .unwrap();
    let _new_node = cluster.add_node(Some(0), create_config()).await;
    let group = &cluster.search.state.routes.get_routes().unwrap().assignment.groups[0];
    let expected = node.membership.local_node().id;
    assert!(segments.iter().all(|segment| group.get_owner(segment.shard) == expected));
}

#[tokio::test(flavor = "multi_thread")]
async fn shards_move_to_a_new_node_while_every_search_finds_them_loaded() {
    let mut cluster = TestCluster::start().await;
    let first_node = cluster.add_node(Some(0), create_config()).await;
    let mut table = TestTable::create_random(&cluster, &[1000; 12]).await;
    wait_until(|| first_node.search.get_status().loaded_segment_count == 12).await;
    let second_node = cluster.add_node(Some(0), create_config()).await;
    let second_id = second_node.membership.local_node().id;
    let moves = async {
        while first_node.search.get_status().owned_segment_count == 12 {
            let routes = cluster.search.state.routes.get_routes().unwrap();
            let segments = table.snapshot.segments.iter();
            let routed_count = segments
                .filter(|entry| {
                    routes.assignment.groups[0].get_owner(entry.segment.shard) == second_id
                })
                .count();
            assert!(routed_count <= second_node.search.get_status().loaded_segment_count);
            table.verify_mixed_requests().await;
        }
    };
    timeout(TEST_TIMEOUT, moves).await.unwrap();
    assert!(second_node.search.get_status().loaded_segment_count > 0);
    table.verify_mixed_requests().await;
}

/// A coordinator that returned from a partition once made substitutes load most of the table.
#[tokio::test(flavor = "multi_thread")]
async fn search_goes_only_to_assigned_nodes_whatever_the_coordinator_presumes() {
    let (mut cluster, part_count) = (TestCluster::start().await, Arc::new(AtomicUsize::new(0)));
    // To the controller, this node is healthy.
    let (_silent_listener, silent_address) = bind_loopback();
    cluster.add_mock_address(0, &silent_address).await;
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    let (mut router, counter) = (Router::new(), part_count.clone());
    add_mock_route(&mut router, move |_: Part<RankRows>| {
        counter.fetch_add(1, Ordering::Relaxed);
        std::future::pending()
    });
    cluster.add_mock_node(0, router).await;
    let search = cluster.search.rank(table.create_request(1, 5, 100));
    assert!(timeout(Duration::from_secs(3), search).await.is_err());
    assert_eq!(part_count.load(Ordering::Relaxed), 0);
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
        .preload_segments(
            snapshot.id.table_id,
            &snapshot.schema,
            &added_segments,
            Readiness::AllReplicas,
        )
        .await
        .unwrap();
    assert_eq!(count_loaded_segments(&nodes), 2 * 4);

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
        let filter = Some(format!("caption LIKE '%{percent}%'"));
        cluster
            .search
            .rank(RankRequest { filter, ..table.create_request(1, 5, 100) })
            .await
            .unwrap();
    }
    let vectors = table.generate_vectors(5000);
    let segment = table.write_segment(vectors).await;
    let snapshot = &table.snapshot;
    cluster
        .search
        .preload_segments(snapshot.id.table_id, &snapshot.schema, &[segment], Readiness::OneReplica)
        .await
        .unwrap();
    assert_eq!(node.search.count_filter_masks(segment.file.id), 2);
}

#[tokio::test(flavor = "multi_thread")]
async fn loading_node_is_passed_over_at_once() {
    let mut cluster = TestCluster::start().await;
    // Every request prefers the mock, and none is hedged.
    let config = SearchConfig { prefers_first_group: true, ..create_config() };
    let (catalog, membership) = (cluster.tables.catalog().clone(), cluster.membership.clone());
    let client = create_client();
    cluster.search = SearchCluster::new(catalog, membership, client.clone(), &config);
    let part_count = Arc::new(AtomicUsize::new(0));
    let (mut router, counter) = (Router::new(), part_count.clone());
    add_mock_route(&mut router, move |part: Part<RankRows>| {
        counter.fetch_add(usize::from(!part.waits_for_loads), Ordering::Relaxed);
        async { Err(Refusal::Loading(Vec::new())) }
    });
    // Behind a socket, the mock could be late with a ping, and be passed over for that reason.
    let (router, (_listener, address)) = (Arc::new(router), bind_loopback());
    client.set_local_router(&address, &router);
    cluster.add_mock_address(0, &address).await;
    let node = cluster.add_node(Some(1), create_config()).await;
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    let request = table.create_request(1, 5, 100);
    wait_until(|| node.search.get_status().loaded_segment_count == 1).await;

    for _ in 0..20 {
        cluster.search.rank(request.clone()).await.unwrap();
    }
    assert_eq!(part_count.load(Ordering::Relaxed), 20);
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

#[tokio::test(start_paused = true)]
async fn only_a_worker_stops_watching_the_assignment_between_uses() {
    let mut cluster = TestCluster::start().await;
    cluster.add_mock_node(0, Router::new()).await;
    let roles = Roles { fetch: true, ..Roles::default() };
    let node = NodeInfo { id: NodeId([1; 16]), roles, ..cluster.membership.local_node().clone() };
    let catalog = cluster.tables.catalog().clone();
    let membership = Membership::join(catalog.clone(), node).await.unwrap();
    let worker = SearchCluster::new(catalog, membership, create_client(), &create_config());
    let has_assignment =
        |search: &SearchCluster| search.state.routes.assignment.get_assignment().is_some();
    for _ in 0..2 {
        wait_until(|| has_assignment(&worker)).await;
        for _ in 0..30 {
            sleep(Duration::from_secs(1)).await;
            assert!(has_assignment(&worker));
        }
        sleep(Duration::from_secs(30)).await;
        assert!(!has_assignment(&worker) && has_assignment(&cluster.search));
    }
}
