//! An in-process cluster of real and mock search nodes.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_catalog::{Catalog, ClusterClock, Membership, NodeInfo, Roles};
use pinrank_core::NodeId;
use pinrank_rpc::testing::{
    TestServer, bind_loopback, create_client, start_server, start_server_on,
};
use pinrank_rpc::{Router, RpcClient};
use pinrank_storage::Storage;
use pinrank_table::Tables;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use crate::SearchConfig;
use crate::SearchNode;
use crate::node::service::part_route::{PartServer, add_part_route};
use crate::placement::{Controller, GetNodeReport, NodeReport};
use crate::protocol::{Operation, Part, PartMessage, PartReplies, PartResult};
use crate::scatter::SearchCluster;

/// Far below the timeout of a call, so that a test fails if a request waits for a faulty node.
pub const TEST_TIMEOUT: Duration = Duration::from_secs(25);

pub struct TestNode {
    pub search: SearchNode,
    pub membership: Membership,
    server: Option<TestServer>,
}

impl TestNode {
    /// Kills the node without removing it from the membership.
    pub async fn stop_server(&mut self) {
        self.server.take().expect("the node is running").stop().await;
    }
}

pub struct TestCluster {
    pub tables: Tables,
    pub search: SearchCluster,
    pub membership: Membership,
    pub mock_memberships: Vec<Membership>,
    mock_servers: Vec<TestServer>,
    /// By address. The controller takes mock nodes for healthy, so that requests meet their faults.
    pub mock_reports: Arc<Mutex<HashMap<String, NodeReport>>>,
    _controller: AbortOnDropHandle<()>,
    rng: StdRng,
}

/// A mock node whose parts are served by a closure.
struct MockServer<F>(F);

impl<F: Send + Sync + 'static> PartServer for MockServer<F> {
    fn estimate_backlog(&self) -> Duration {
        Duration::ZERO
    }
}

pub fn add_mock_route<O: Operation, F: Future<Output = PartResult<O::Output>> + Send + 'static>(
    router: &mut Router,
    serve_part: impl Fn(Part<O>) -> F + Send + Sync + 'static,
) {
    add_part_route(router, &Arc::new(MockServer(serve_part)), |server, part| server.0(part));
}

/// Has the node at `address` serve `part`.
pub async fn forward_part<O: Operation>(
    client: RpcClient,
    address: String,
    part: Part<O>,
) -> PartResult<O::Output> {
    let (message, mut result) = (PartMessage { parts: vec![part], is_bulk: false }, None);
    let receive_reply = |mut replies: PartReplies<O::Output>, payload| {
        replies.restore_payload::<O>(payload);
        result = replies.results.pop();
    };
    client.call_streaming(&address, &message, TEST_TIMEOUT, receive_reply).await?;
    result.unwrap().1
}

pub fn create_config() -> SearchConfig {
    SearchConfig {
        thread_count: 1,
        interactive_queue_budget: TEST_TIMEOUT,
        ..SearchConfig::default()
    }
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    let polling = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(TEST_TIMEOUT, polling).await.expect("the condition did not become true");
}

pub async fn join_node(
    catalog: &Catalog,
    id: NodeId,
    address: &str,
    search_group: Option<u32>,
) -> Membership {
    let roles = Roles { search: !address.is_empty(), ..Roles::ALL };
    let node = NodeInfo {
        id,
        address: address.into(),
        http_url: String::new(),
        roles,
        search_group,
        zone: None,
    };
    Membership::join(catalog.clone(), node).await.unwrap()
}

pub fn start_controller<F: Future<Output = pinrank_core::Result<NodeReport>> + Send>(
    tables: Tables,
    membership: Membership,
    get_report: impl Fn(String, GetNodeReport) -> F + Send + Sync + 'static,
) -> AbortOnDropHandle<()> {
    AbortOnDropHandle::new(tokio::spawn(async move {
        Controller::default().run_rounds(&tables, &membership, get_report).await
    }))
}

pub fn create_mock_report() -> NodeReport {
    NodeReport { speed: 1.0, budget_bytes: 1 << 40, ..NodeReport::default() }
}

impl TestCluster {
    /// Starts a coordinator without search nodes.
    pub async fn start() -> Self {
        let catalog = Catalog::in_memory();
        let clock = ClusterClock::start(catalog.clone()).await.unwrap();
        let membership = join_node(&catalog, NodeId([0; 16]), "", None).await;
        let tables = Tables::new(catalog.clone(), Storage::in_memory(catalog.clone()), clock);
        let (mock_reports, client) = (Arc::<Mutex<HashMap<_, _>>>::default(), create_client());
        let mocks = mock_reports.clone();
        let get_report = move |address: String, request: GetNodeReport| {
            let (mock_report, client) = (mocks.lock().get(&address).cloned(), client.clone());
            async move {
                match mock_report {
                    Some(report) => Ok(report),
                    None => client.call(&address, &request, TEST_TIMEOUT).await,
                }
            }
        };
        Self {
            _controller: start_controller(tables.clone(), membership.clone(), get_report),
            mock_reports,
            tables,
            search: SearchCluster::new(
                catalog,
                membership.clone(),
                create_client(),
                &create_config(),
            ),
            membership,
            mock_memberships: Vec::new(),
            mock_servers: Vec::new(),
            rng: StdRng::seed_from_u64(1),
        }
    }

    pub async fn add_nodes(&mut self, count: usize, search_group: Option<u32>) -> Vec<TestNode> {
        let mut nodes = Vec::new();
        for _ in 0..count {
            nodes.push(self.add_node(search_group, create_config()).await);
        }
        nodes
    }

    pub async fn add_node(&mut self, search_group: Option<u32>, config: SearchConfig) -> TestNode {
        let (listener, address) = bind_loopback();
        let membership = self.register_node(&address, search_group).await;
        let storage = self.tables.storage().clone();
        let tables = Tables::new(
            self.tables.catalog().clone(),
            storage.clone(),
            self.tables.clock().clone(),
        );
        let search = SearchNode::start(tables, storage, membership.clone(), config).await.unwrap();
        let mut router = Router::new();
        search.add_routes(&mut router);
        let server = Some(start_server_on(listener, router));
        self.wait_until_assigned(&membership).await;
        TestNode { search, membership, server }
    }

    /// Adds a member that answers pings and the methods of `router`.
    pub async fn add_mock_node(&mut self, search_group: u32, router: Router) {
        let server = start_server(router);
        self.add_mock_address(search_group, &server.address).await;
        self.mock_servers.push(server);
    }

    pub async fn add_mock_address(&mut self, search_group: u32, address: &str) {
        self.mock_reports.lock().insert(address.to_owned(), create_mock_report());
        let membership = self.register_node(address, Some(search_group)).await;
        self.wait_until_assigned(&membership).await;
        self.mock_memberships.push(membership);
    }

    async fn wait_until_assigned(&self, membership: &Membership) {
        wait_until(|| self.search.has_route_to(membership.local_node().id)).await;
    }

    async fn register_node(&mut self, address: &str, search_group: Option<u32>) -> Membership {
        let membership =
            join_node(self.tables.catalog(), NodeId(self.rng.random()), address, search_group)
                .await;
        self.membership.refresh().await.unwrap();
        membership
    }
}
