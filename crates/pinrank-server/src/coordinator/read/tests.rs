//! Reads on a coordinator whose catalog or search nodes are late.

use pinrank_catalog::{FaultConfig, FaultInjector, Operation, Transaction, encode_value};
use pinrank_core::api::Retention;
use pinrank_core::{ClusterId, TokenId};
use pinrank_rpc::testing::{create_client, get_secret};
use pinrank_rpc::{Authenticator, Role, Router};
use pinrank_table::{REVOKED_TOKEN_PREFIX, Tables};
use serde_json::{Value, json};
use tower::ServiceExt;

use super::*;
use crate::context::NodeContext;
use crate::flight::partitions::plan_partitions;
use crate::http::create_api_routes;
use pinrank_search::protocol::{RankRows, TakeRows};
use pinrank_search::testing::cluster::{
    TEST_TIMEOUT, TestCluster, add_mock_route, create_config, forward_part, wait_until,
};
use pinrank_search::testing::table::TestTable;
use pinrank_search::{SearchConfig, SearchNode};

/// Returns a coordinator that does not watch revocations, its faults, and a reader.
pub(super) fn create_coordinator(
    cluster: &TestCluster,
    config: &SearchConfig,
) -> (Arc<Coordinator>, FaultInjector, Caller) {
    let (catalog, faults) = cluster.tables.catalog().with_faults(1, FaultConfig::default());
    let (storage, clock) = (cluster.tables.storage().clone(), cluster.tables.clock().clone());
    let context = Arc::new(NodeContext {
        cluster_id: ClusterId::generate(),
        authenticator: Authenticator::new(get_secret()),
        membership: cluster.membership.clone(),
        rpc_client: create_client(),
        tables: Tables::new(catalog, storage, clock),
    });
    let retention = Retention { versions: 1, seconds: 0 };
    let caller =
        Caller { role: Role::Read, token_id: TokenId::generate(), limits: Default::default() };
    (Coordinator::new(context, retention, TEST_TIMEOUT, config), faults, caller)
}

fn create_scan() -> ReadRequest {
    ReadRequest { table: "photos".into(), scan: true, ..ReadRequest::default() }
}

#[tokio::test]
async fn coordinator_follows_tables_before_their_first_request() {
    let mut cluster = TestCluster::start().await;
    let _nodes = cluster.add_nodes(1, None).await;
    let _table = TestTable::create_random(&cluster, &[10]).await;
    let (coordinator, ..) = create_coordinator(&cluster, &create_config());
    let tables = &coordinator.context.tables;
    let head = cluster.tables.read_head("photos").await.unwrap();
    assert!(tables.find_cached_head(head.table_id).is_none());
    tokio::select! {
        () = coordinator.clone().run_maintenance() => unreachable!(),
        () = wait_until(|| tables.find_cached_head(head.table_id).is_some()) => {}
    }
}

#[tokio::test]
async fn revoked_token_is_refused_before_the_watch_reports_it() {
    let mut cluster = TestCluster::start().await;
    let _nodes = cluster.add_nodes(1, None).await;
    let _table = TestTable::create_random(&cluster, &[10]).await;
    let (coordinator, _, caller) = create_coordinator(&cluster, &create_config());
    coordinator.describe_result(&caller, create_scan()).await.unwrap();

    let key = format!("{REVOKED_TOKEN_PREFIX}{}", caller.token_id);
    let revocation = Transaction::new([], [Operation::put(key, encode_value(&caller.token_id))]);
    cluster.tables.catalog().transact_idempotent(revocation).await.unwrap();
    let error = coordinator.describe_result(&caller, create_scan()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unauthenticated);
}

#[tokio::test]
async fn stream_finishes_while_the_catalog_refuses_writes() {
    let mut cluster = TestCluster::start().await;
    let _nodes = cluster.add_nodes(1, None).await;
    let _table = TestTable::create_random(&cluster, &[2000]).await;
    let (coordinator, faults, caller) = create_coordinator(&cluster, &create_config());
    let (stream, _) = coordinator.open_stream(&caller, create_scan(), false).await.unwrap();
    assert_eq!(cluster.tables.list_leases("photos", None).await.unwrap().len(), 1);

    faults.lose_writes();
    // A renewal just after the grant would need no write.
    tokio::time::sleep(Duration::from_secs(1)).await;
    let batches: Vec<_> = stream.try_collect().await.unwrap();
    assert_eq!(batches.iter().map(RecordBatch::num_rows).sum::<usize>(), 2000);
}

#[tokio::test]
async fn batch_ranks_nothing_for_its_plan_and_one_query_for_its_first_block() {
    let (mut cluster, mut router) = (TestCluster::start().await, Router::new());
    let (sender, mut parts) = tokio::sync::mpsc::unbounded_channel();
    add_mock_route::<RankRows, _>(&mut router, move |part| {
        sender.send((part.operation.queries.len(), part.operation.quota)).unwrap();
        std::future::pending()
    });
    cluster.add_mock_node(0, router).await;
    let vectors = Some(TestTable::create_random(&cluster, &[10]).await.generate_vectors(20));
    let columns = Some(vec!["embedding".to_owned()]);
    let request = ReadRequest { scan: false, vectors, columns, ..create_scan() };
    let (coordinator, _, caller) = create_coordinator(&cluster, &create_config());
    for (k, expected_count) in [(7, 7), (50, 10)] {
        let plan =
            coordinator.describe_result(&caller, ReadRequest { k: Some(k), ..request.clone() });
        let plan = timeout(TEST_TIMEOUT, plan).await.unwrap().unwrap();
        assert_eq!(plan.row_counts(), [expected_count; 20]);
    }
    tokio::select! {
        _ = coordinator.open_stream(&caller, ReadRequest { k: Some(7), ..request }, true) => panic!(),
        part = parts.recv() => assert_eq!(part, Some((1, 7))),
    }
}

#[tokio::test]
async fn cancelled_flight_plan_releases_its_lease() {
    let (mut cluster, mut router) = (TestCluster::start().await, Router::new());
    add_mock_route::<RankRows, _>(&mut router, |_| std::future::pending());
    cluster.add_mock_node(0, router).await;
    let vectors = Some(TestTable::create_random(&cluster, &[10]).await.generate_vectors(1));
    // Only a ranking gives the row counts of a search with a `min_score`.
    let (k, min_score) = (Some(1), Some(0.0));
    let request = ReadRequest { scan: false, vectors, k, min_score, ..create_scan() };
    let (coordinator, _, caller) = create_coordinator(&cluster, &create_config());
    let caller = Caller { role: Role::Admin, ..caller };
    let wait_for_lease_count = async |expected_count| {
        while cluster.tables.list_leases("photos", None).await.unwrap().len() != expected_count {
            tokio::time::sleep(Duration::from_millis(10)).await;
        }
    };
    let reservation = coordinator.reserve_memory(caller.token_id, 0).unwrap();
    tokio::select! {
        plan = plan_partitions(&coordinator, &caller, request, &reservation) => panic!("{plan:?}"),
        () = wait_for_lease_count(1) => {}
    }
    timeout(TEST_TIMEOUT, wait_for_lease_count(0)).await.unwrap();
}

#[tokio::test]
async fn slow_page_completes_and_its_token_lasts_five_minutes() {
    // The clock runs otherwise, because a paused one would not wait for the node's threads.
    async fn skip_seconds(second_count: u64) {
        tokio::time::pause();
        tokio::time::sleep(Duration::from_secs(second_count)).await;
        tokio::time::resume();
    }
    let mut cluster = TestCluster::start().await;
    let (coordinator, _, _) = create_coordinator(&cluster, &create_config());
    let (context, tables) = (coordinator.context.clone(), &cluster.tables);
    let node = SearchNode::start(
        tables.clone(),
        tables.storage().clone(),
        cluster.membership.clone(),
        create_config(),
    );
    let (node, mut routers) = (node.await.unwrap(), [Router::new(), Router::new()]);
    node.add_routes(&mut routers[0]);
    let (client, lock) = (create_client(), Arc::new(tokio::sync::Mutex::new(())));
    let node_client = client.clone();
    add_mock_route::<TakeRows, _>(&mut routers[1], move |part| {
        let (client, lock) = (client.clone(), lock.clone());
        async move {
            let _guard = lock.lock().await;
            skip_seconds(21).await;
            forward_part(client, "node".into(), part).await
        }
    });
    let routers = routers.map(Arc::new);
    node_client.set_local_router("node", &routers[0]);
    context.rpc_client.set_local_router("slow_node", &routers[1]);
    cluster.add_mock_address(0, "slow_node").await;
    let _table = TestTable::create_random(&cluster, &[2000]).await;

    let authorization =
        format!("Bearer {}", get_secret().create_token(Role::Admin, TokenId::generate()));
    tokio::spawn(pinrank_catalog::run_timer_expiry(
        cluster.tables.catalog().clone(),
        cluster.tables.clock().clone(),
    ));
    let routes = create_api_routes(context, coordinator.clone());
    tokio::spawn(async move { coordinator.cursors.expire_abandoned().await });
    let read_page = async |body: Value| {
        let request = axum::http::Request::post("/v1/tables/photos/search")
            .header("authorization", &authorization);
        let response =
            routes.clone().oneshot(request.body(body.to_string()).unwrap()).await.unwrap();
        let body = axum::body::to_bytes(response.into_body(), usize::MAX).await.unwrap();
        serde_json::from_slice::<Value>(&body).unwrap()
    };
    // The larger page has two blocks.
    for limit in [10, 1100] {
        let page = read_page(json!({"scan": true, "columns": ["bucket"], "limit": limit})).await;
        assert_eq!(page["rows"].as_array().map(Vec::len), Some(limit), "{page}");
        skip_seconds(290).await;
        let page = read_page(json!({"page_token": page["next_page_token"], "limit": 0})).await;
        assert_eq!(page["rows"], json!([]), "{page}");
    }
}
