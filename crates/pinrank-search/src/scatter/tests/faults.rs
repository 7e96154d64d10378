use std::future::pending;
use std::pin::pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join3;
use futures::{FutureExt, poll};
use parking_lot::Mutex;
use pinrank_core::{Error, ErrorCode};
use pinrank_rpc::Router;
use pinrank_rpc::testing::{bind_loopback, create_client};
use pinrank_table::{RowAddress, RowSource};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::protocol::{
    FindIds, FindRows, Operation, Part, PartMessage, RankRows, Refusal, SegmentSelection, TakeRows,
};
use crate::scatter::remote_node::Availability;
use crate::testing::cluster::{
    TEST_TIMEOUT, TestCluster, add_mock_route, forward_part, wait_until,
};
use crate::testing::table::TestTable;

/// Creates a node that answers pings but no request.
fn create_stalled_router() -> Router {
    let mut router = Router::new();
    router.add(|_: PartMessage<RankRows>| pending());
    router.add(|_: PartMessage<TakeRows>| pending());
    router
}

/// Refuses every part of `O` at once, or never answers if it is asked to wait.
fn add_refusing_route<O: Operation>(router: &mut Router, refuse_part: fn(&Part<O>) -> Refusal) {
    add_mock_route(router, move |part: Part<O>| async move {
        if part.waits_for_loads {
            pending::<()>().await;
        }
        Err(refuse_part(&part))
    });
}

/// Forwards parts of `O` to `address`, and delays some for about as long as a hedge takes.
pub(super) fn add_delaying_route<O: Operation>(router: &mut Router, address: &str, seed: u64) {
    let (client, address) = (create_client(), address.to_owned());
    let rng = Mutex::new(StdRng::seed_from_u64(seed));
    add_mock_route(router, move |part: Part<O>| {
        let delay = Duration::from_millis(rng.lock().random_range(0..400_u64).saturating_sub(340));
        let call = forward_part(client.clone(), address.clone(), part);
        sleep(delay).then(|()| call)
    });
}

#[tokio::test(flavor = "multi_thread")]
async fn dead_silent_stalled_and_loading_groups_are_avoided() {
    let mut cluster = TestCluster::start().await;
    let _healthy_nodes = cluster.add_nodes(3, Some(0)).await;
    let mut table = TestTable::create_random(&cluster, &[200; 12]).await;
    let mut killed_nodes = cluster.add_nodes(2, Some(1)).await;
    table.verify_mixed_requests().await;
    killed_nodes[0].stop_server().await;
    let (_silent_listener, silent_address) = bind_loopback();
    for _ in 0..3 {
        cluster.add_mock_address(2, &silent_address).await;
        cluster.add_mock_node(3, create_stalled_router()).await;
        let mut router = Router::new();
        add_refusing_route::<RankRows>(&mut router, |part| match &part.selection {
            SegmentSelection::Shards { ids, .. } => Refusal::Loading(ids[..1].to_vec()),
            _ => unreachable!("a ranking names shards"),
        });
        add_refusing_route::<TakeRows>(&mut router, |_| Refusal::Loading(Vec::new()));
        cluster.add_mock_node(4, router).await;
    }
    for _ in 0..5 {
        table.verify_mixed_requests().await;
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn one_live_node_serves_the_segments_of_unreachable_owners() {
    let mut cluster = TestCluster::start().await;
    let mut nodes = cluster.add_nodes(3, Some(0)).await;
    let (_silent_listener, silent_address) = bind_loopback();
    cluster.add_mock_address(0, &silent_address).await;
    let mut table = TestTable::create_random(&cluster, &[100; 30]).await;
    for node in &mut nodes[1..] {
        node.stop_server().await;
    }
    table.verify_mixed_requests().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn request_fails_explicitly_when_no_node_can_serve_it() {
    let mut cluster = TestCluster::start().await;
    let mut nodes = cluster.add_nodes(2, Some(0)).await;
    let request = TestTable::create_random(&cluster, &[10; 5]).await.create_request(1, 5, 100);
    for node in &mut nodes {
        node.stop_server().await;
    }
    assert_eq!(
        cluster.search.rank(request.clone()).await.unwrap_err().code,
        ErrorCode::Unavailable
    );

    let mut router = Router::new();
    add_refusing_route(&mut router, |_: &Part<RankRows>| {
        Error::overloaded("the queue is full").into()
    });
    cluster.add_mock_node(1, router).await;
    assert_eq!(cluster.search.rank(request).await.unwrap_err().code, ErrorCode::Overloaded);
}

#[tokio::test]
async fn coordinator_that_reaches_no_node_does_not_wait_for_a_substitute() {
    let mut cluster = TestCluster::start().await;
    let mut nodes = cluster.add_nodes(3, Some(0)).await;
    let request = TestTable::create_random(&cluster, &[10]).await.create_request(1, 5, 100);
    for node in &mut nodes {
        node.stop_server().await;
    }
    assert_eq!(cluster.search.rank(request).await.unwrap_err().code, ErrorCode::Unavailable);
    // The wait ends early only if the nodes that do not own the shard are pinged too.
    for node in &cluster.search.state.routes.get_routes().unwrap().nodes {
        assert_eq!(node.get_ping_availability(), Availability::Unreachable, "{}", node.address);
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn late_replies_that_overlap_hedges_cause_no_duplicate_or_gap() {
    let mut cluster = TestCluster::start().await;
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    for index in 0..8 {
        let (mut router, address) = (Router::new(), &backend.membership.local_node().address);
        add_delaying_route::<RankRows>(&mut router, address, index);
        add_delaying_route::<TakeRows>(&mut router, address, index + 8);
        cluster.add_mock_node(index as u32 % 2, router).await;
    }
    let mut table = TestTable::create_random(&cluster, &[50; 24]).await;
    for _ in 0..80 {
        let request = table.create_request(1, 100, 100);
        table.verify_request(request).await;
    }
}

#[tokio::test]
async fn stuck_part_delays_no_other_part_of_its_message() {
    let mut cluster = TestCluster::start().await;
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    let (client, address) = (create_client(), backend.membership.local_node().address.clone());
    let mut router = Router::new();
    add_delaying_route::<TakeRows>(&mut router, &address, 0);
    add_mock_route(&mut router, move |part: Part<RankRows>| {
        match part.operation.filter.as_deref() {
            Some("bucket < 77") => pending().boxed(),
            _ => forward_part(client.clone(), address.clone(), part).boxed(),
        }
    });
    cluster.add_mock_node(0, router).await;
    let mut table = TestTable::create_random(&cluster, &[50; 4]).await;
    let stuck_request = table.create_request(1, 5, 77);
    tokio::select! {
        biased;
        _ = cluster.search.rank(stuck_request) => unreachable!("the part is never answered"),
        () = table.verify_mixed_requests() => {}
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn reply_that_omits_a_shard_is_never_used() {
    let mut cluster = TestCluster::start().await;
    let backend = cluster.add_nodes(1, None).await.remove(0);
    backend.membership.leave().await.unwrap();
    let (client, address) = (create_client(), backend.membership.local_node().address.clone());
    let mut router = Router::new();
    add_mock_route(&mut router, move |mut part: Part<RankRows>| {
        if let SegmentSelection::Shards { ids, .. } = &mut part.selection {
            ids.pop();
        }
        forward_part(client.clone(), address.clone(), part)
    });
    cluster.add_mock_node(0, router).await;
    let mut table = TestTable::create_random(&cluster, &[50; 4]).await;
    let error = cluster.search.rank(table.create_request(1, 5, 100)).await.unwrap_err();
    assert!(error.message.contains("read other segments"), "{error}");
    let _nodes = cluster.add_nodes(1, Some(1)).await;
    table.verify_mixed_requests().await;
}

#[tokio::test(flavor = "multi_thread")]
async fn no_request_fails_while_nodes_are_replaced_and_commits_land() {
    let mut cluster = TestCluster::start().await;
    let mut nodes = cluster.add_nodes(4, None).await;
    let mut table = TestTable::create_random(&cluster, &[17_000, 17_000, 9000]).await;
    let is_finished = AtomicBool::new(false);
    let requests = async {
        for step in 0..6 {
            table.append_random_segments(&[5]).await;
            table.delete_rows(|id| id % 50 == step).await;
            table.verify_mixed_requests().await;
        }
        is_finished.store(true, Ordering::Relaxed);
    };
    let replacements = async {
        while !is_finished.load(Ordering::Relaxed) {
            nodes[0].stop_server().await;
            sleep(Duration::from_millis(20)).await;
            nodes.remove(0).membership.leave().await.unwrap();
            nodes.extend(cluster.add_nodes(1, None).await);
        }
    };
    tokio::join!(requests, replacements);
}

#[tokio::test]
async fn concurrent_requests_share_a_message_that_is_cancelled_with_them() {
    let mut cluster = TestCluster::start().await;
    let part_counts: Arc<Mutex<Vec<Arc<usize>>>> = Arc::default();
    let (mut router, recorded_counts) = (Router::new(), part_counts.clone());
    router.add(move |message: PartMessage<RankRows>| {
        let part_count = Arc::new(message.parts.len());
        recorded_counts.lock().push(part_count.clone());
        async move {
            let _part_count = part_count;
            pending().await
        }
    });
    cluster.add_mock_node(0, router).await;
    let mut table = TestTable::create_random(&cluster, &[10; 3]).await;
    // This runtime has one thread and a FIFO queue, so all requests start before the batcher runs.
    let requests = JoinSet::from_iter((0..200).map(|percent| {
        let (search, request) = (cluster.search.clone(), table.create_request(1, 5, percent));
        async move { search.rank(request).await }
    }));
    wait_until(|| !part_counts.lock().is_empty()).await;
    drop(requests);
    wait_until(|| Arc::strong_count(&part_counts.lock()[0]) == 1).await;
    assert_eq!(*part_counts.lock(), [Arc::new(200)]);
}

#[tokio::test(flavor = "multi_thread")]
async fn cheap_lookups_of_writes_reach_two_replicas_at_once() {
    fn add_recording_route<O: Operation>(router: &mut Router, counter: &Arc<AtomicUsize>) {
        let counter = counter.clone();
        add_mock_route::<O, _>(router, move |_| {
            counter.fetch_add(1, Ordering::Relaxed);
            pending()
        });
    }
    let (mut cluster, part_count) = (TestCluster::start().await, Arc::default());
    for group in 0..2 {
        let mut router = Router::new();
        add_recording_route::<FindIds>(&mut router, &part_count);
        add_recording_route::<FindRows>(&mut router, &part_count);
        add_recording_route::<TakeRows>(&mut router, &part_count);
        cluster.add_mock_node(group, router).await;
    }
    let table = TestTable::create_random(&cluster, &[10]).await;
    let (snapshot, segments) = (&table.snapshot, table.snapshot.list_segments());
    let search = cluster.search.for_writes();
    let address = [RowAddress { segment: segments[0].file.id, position: 0 }];
    let ids = [1, 2].into();
    let mut lookups = pin!(join3(
        search.find_ids(snapshot, &[], &ids),
        search.find_written_rows(snapshot, &segments, "bucket = 1"),
        search.take_rows(snapshot, &address, &[3]),
    ));
    // A request that is polled only once sends no hedge.
    assert!(poll!(&mut lookups).is_pending());
    wait_until(|| part_count.load(Ordering::Relaxed) == 6).await;
}

#[tokio::test(flavor = "multi_thread")]
async fn coordinator_is_cut_off_only_while_no_owner_of_a_shard_answers() {
    let mut cluster = TestCluster::start().await;
    let (_silent_listener, silent_address) = bind_loopback();
    cluster.add_mock_address(0, &silent_address).await;
    let node = cluster.search.state.routes.get_routes().unwrap().nodes[0].clone();
    node.rpc_client.mark_suspect(&silent_address);
    let search = cluster.search.clone();
    let mut reachability = search.wait_until_reachable();
    assert!(timeout(Duration::from_millis(200), &mut reachability).await.is_err());
    let _nodes = cluster.add_nodes(1, Some(1)).await;
    timeout(TEST_TIMEOUT, reachability).await.unwrap();
}
