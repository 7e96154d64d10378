//! Search nodes that leave and return.

use std::future::pending;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use futures::future::join;
use pinrank_core::{ErrorCode, NodeId};
use pinrank_rpc::Router;
use pinrank_rpc::testing::{bind_loopback, create_client};
use tokio::sync::Notify;
use tokio::time::timeout;

use crate::SearchConfig;
use crate::placement::GetNodeReport;
use crate::protocol::{Part, RankRows};
use crate::scatter::SearchCluster;
use crate::testing::cluster::{
    TEST_TIMEOUT, TestCluster, add_mock_route, create_config, forward_part, wait_until,
};
use crate::testing::table::TestTable;

/// Makes the mock nodes so fast that no real node takes the table's shard from them.
async fn create_table_on_mock(cluster: &TestCluster) -> TestTable {
    cluster.mock_reports.lock().values_mut().for_each(|report| report.speed = 1e30);
    TestTable::create_random(cluster, &[100]).await
}

#[tokio::test(flavor = "multi_thread")]
async fn recovering_node_is_asked_only_if_no_other_replica_can_serve() {
    let (mut cluster, coordinator_client) = (TestCluster::start().await, create_client());
    // Only a ping can then make a node late.
    let config = SearchConfig { prefers_first_group: true, ..create_config() };
    let (catalog, membership) = (cluster.tables.catalog().clone(), cluster.membership.clone());
    cluster.search = SearchCluster::new(catalog, membership, coordinator_client.clone(), &config);
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    let (client, address) = (create_client(), backend.membership.local_node().address.clone());
    let (mut router, part_count) = (Router::new(), Arc::new(AtomicUsize::new(0)));
    let counter = part_count.clone();
    add_mock_route(&mut router, move |part: Part<RankRows>| {
        counter.fetch_add(1, Ordering::Relaxed);
        forward_part(client.clone(), address.clone(), part)
    });
    cluster.add_mock_node(0, router).await;
    cluster.mock_reports.lock().values_mut().for_each(|report| report.is_recovering = true);
    let mut node = cluster.add_node(Some(1), create_config()).await;
    // Behind a socket, the node could be late with a ping, and be hedged for that reason.
    let mut node_router = Router::new();
    node.search.add_routes(&mut node_router);
    let node_router = Arc::new(node_router);
    coordinator_client.set_local_router(&node.membership.local_node().address, &node_router);
    let mut table = TestTable::create_random(&cluster, &[100]).await;
    let (request, routes) = (table.create_request(1, 5, 100), &cluster.search.state.routes);
    let expected = [cluster.mock_memberships[0].local_node().id].into();
    wait_until(|| routes.get_routes().unwrap().assignment.unready_nodes == expected).await;
    wait_until(|| node.search.get_status().loaded_segment_count == 1).await;
    // Without the assignment's hint, the mock would get every part. A stuck part is still hedged.
    for _ in 0..40 {
        cluster.search.rank(request.clone()).await.unwrap();
    }
    assert!(part_count.swap(0, Ordering::Relaxed) < 10);

    drop(node_router);
    node.stop_server().await;
    cluster.search.rank(request).await.unwrap();
    assert!(part_count.load(Ordering::Relaxed) > 0);
    cluster.mock_reports.lock().values_mut().for_each(|report| report.is_recovering = false);
    wait_until(|| routes.get_routes().unwrap().assignment.unready_nodes.is_disjoint(&expected))
        .await;
}

#[tokio::test(flavor = "multi_thread")]
async fn node_that_was_missing_recovers_until_its_segments_are_loaded_and_indexed() {
    let mut cluster = TestCluster::start().await;
    let node = cluster.add_node(None, create_config()).await;
    let table = TestTable::create_random(&cluster, &[17_000]).await;
    let (client, info) = (create_client(), node.membership.local_node());
    let get_report = async |node_id, was_missing| {
        client
            .call(
                &info.address,
                &GetNodeReport { node_id, was_missing, segment_ids: Vec::new() },
                TEST_TIMEOUT,
            )
            .await
    };
    assert_eq!(get_report(NodeId([9; 16]), false).await.unwrap_err().code, ErrorCode::NotFound);
    let wait_for_recovery = async || loop {
        let report = get_report(info.id, false).await.unwrap();
        if !report.is_recovering {
            return report;
        }
    };
    timeout(TEST_TIMEOUT, wait_for_recovery()).await.unwrap();
    assert!(get_report(info.id, true).await.unwrap().is_recovering);
    let report = timeout(TEST_TIMEOUT, wait_for_recovery()).await.unwrap();
    assert_eq!(report.ready_shards, [table.snapshot.segments[0].segment.shard].into());
}

/// A node that is cut off from the catalog answers pings, but waits for the snapshot.
#[tokio::test(flavor = "multi_thread")]
async fn part_on_a_node_whose_membership_ends_goes_to_a_substitute() {
    let mut cluster = TestCluster::start().await;
    let (mut router, part_received) = (Router::new(), Arc::new(Notify::new()));
    let notifier = part_received.clone();
    add_mock_route(&mut router, move |_: Part<RankRows>| {
        notifier.notify_one();
        pending()
    });
    cluster.add_mock_node(0, router).await;
    let mut table = create_table_on_mock(&cluster).await;
    let request = table.create_request(1, 5, 100);
    let _node = cluster.add_node(Some(0), create_config()).await;
    let departure = async {
        part_received.notified().await;
        cluster.mock_memberships[0].leave().await.unwrap();
    };
    let search = join(cluster.search.rank(request), departure);
    timeout(TEST_TIMEOUT, search).await.unwrap().0.unwrap();
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_that_reaches_only_its_own_search_role_stops_waiting_for_a_substitute() {
    let mut cluster = TestCluster::start().await;
    let (_silent_listener, silent_address) = bind_loopback();
    cluster.add_mock_address(0, &silent_address).await;
    let mut table = create_table_on_mock(&cluster).await;
    let request = table.create_request(1, 5, 100);
    let node = cluster.add_node(Some(0), create_config()).await;
    let (catalog, membership) = (cluster.tables.catalog().clone(), node.membership.clone());
    let search = SearchCluster::new(catalog, membership, create_client(), &create_config());
    let error = timeout(TEST_TIMEOUT, search.rank(request)).await.unwrap().unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
}
