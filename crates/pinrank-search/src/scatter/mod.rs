//! The coordinator's side of search: divides requests among search nodes and merges the replies.

mod admission;
mod advance;
mod aggregation;
mod attempts;
mod batcher;
mod capacity;
mod changes;
mod coverage;
mod deliveries;
mod levels;
mod merge;
mod metrics;
mod preload;
mod quota;
mod rank;
mod reachability;
mod remote_node;
mod replica_choice;
mod reply_budget;
mod routes;
mod row_count;
mod rows;
mod shared_orders;
mod spread;
#[cfg(test)]
mod tests;
mod threshold;
mod traffic_class;

use std::sync::Arc;

use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_catalog::{Catalog, Membership};
use pinrank_core::{NodeId, TableId, TokenId};
use pinrank_rpc::RpcClient;

use self::admission::Admission;
pub use self::admission::{SearchDemand, SearchPermit, SuspendedSearch};
pub use self::advance::ProvisionalRanking;
pub use self::aggregation::AggregatedRows;
pub use self::changes::Changes;
use self::coverage::Scatterer;
use self::quota::QuotaPolicy;
pub use self::rank::is_interactive_size;
pub use self::rank::{RankRequest, Ranking};
use self::routes::RouteCache;
use self::shared_orders::SharedOrders;
use self::spread::SpreadRecord;
pub use self::threshold::{FIRST_THRESHOLD_K, get_max_step_row_count};
use self::traffic_class::TrafficClass;
pub use crate::Priority;
use crate::SearchConfig;
use crate::placement::ShardMapCache;
use crate::protocol::aggregation::AggregateRows;
use crate::protocol::capacity::Capacity;
use crate::protocol::{FindIds, FindRows, RankRows, TakeRows};

const MAX_QUOTA_POLICY_COUNT: u64 = 10_000;
const MAX_CAPACITY_COUNT: u64 = 10_000;

/// The table, the logarithm of K, the priority, and whether the ranking has groups.
type QuotaKey = (TableId, u32, Priority, bool);

/// All search nodes as one service. It ranks, and implements [`pinrank_table::RowSource`] and
/// [`pinrank_table::Preloader`]. Concurrent requests through its clones share messages.
#[derive(Clone)]
pub struct SearchCluster {
    state: Arc<ClusterState>,
    /// Whether small lookups go to two replicas at once.
    duplicates_lookups: bool,
    /// The token for which search nodes queue the parts.
    token_id: Option<TokenId>,
}

struct ClusterState {
    catalog: Catalog,
    routes: Arc<RouteCache>,
    shard_maps: ShardMapCache,
    ranks: Scatterer<RankRows>,
    takes: Scatterer<TakeRows>,
    finds: Scatterer<FindRows>,
    aggregations: Scatterer<AggregateRows>,
    id_lookups: Scatterer<FindIds>,
    write_predicates: Scatterer<FindRows>,
    prefers_first_group: bool,
    max_slice_blob_bytes: usize,
    admission: Admission,
    shared_orders: SharedOrders,
    lookahead_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each running ranking holds one reference.
    rankings: Arc<()>,
    quota_policies: Cache<QuotaKey, Arc<Mutex<QuotaPolicy>>>,
    /// By table, shape of the filter, and whether the search has groups.
    spread_records: Cache<(TableId, u64, bool), Arc<SpreadRecord>>,
    /// What each node last reported, which applies while it is silent.
    last_capacities: Cache<(NodeId, TableId), Capacity>,
}

impl SearchCluster {
    /// Creates the client of the search nodes in `membership`. It needs a Tokio runtime, and sends
    /// nothing while it is idle.
    pub fn new(
        catalog: Catalog,
        membership: Membership,
        rpc_client: RpcClient,
        config: &SearchConfig,
    ) -> Self {
        let routes = Arc::new(RouteCache::new(catalog.clone(), membership, rpc_client));
        let state = ClusterState {
            shard_maps: ShardMapCache::default(),
            ranks: Scatterer::start(routes.clone(), TrafficClass::Search, config),
            takes: Scatterer::start(routes.clone(), TrafficClass::Lookup, config),
            finds: Scatterer::start(routes.clone(), TrafficClass::Lookup, config),
            aggregations: Scatterer::start(routes.clone(), TrafficClass::Lookup, config),
            id_lookups: Scatterer::start(routes.clone(), TrafficClass::IdLookup, config),
            write_predicates: Scatterer::start(
                routes.clone(),
                TrafficClass::WritePredicate,
                config,
            ),
            prefers_first_group: config.prefers_first_group,
            max_slice_blob_bytes: config.routing.max_slice_blob_bytes,
            admission: Admission::new(config),
            shared_orders: SharedOrders::default(),
            lookahead_lock: Arc::default(),
            rankings: Arc::default(),
            quota_policies: Cache::new(MAX_QUOTA_POLICY_COUNT),
            spread_records: Cache::new(MAX_QUOTA_POLICY_COUNT),
            last_capacities: Cache::new(MAX_CAPACITY_COUNT),
            catalog,
            routes,
        };
        Self { state: Arc::new(state), duplicates_lookups: false, token_id: None }
    }

    /// Returns a clone for the lookups of writes. Those are few, and any of them may be a takedown, so
    /// the cheap ones do not wait for a slow replica.
    pub fn for_writes(&self) -> Self {
        Self { duplicates_lookups: true, ..self.clone() }
    }

    /// Returns a clone for the reads of `token_id`, which then get their own share of each search node.
    pub fn for_token(&self, token_id: TokenId) -> Self {
        Self { token_id: Some(token_id), ..self.clone() }
    }

    /// Keeps the routes current and the search nodes connected, so that a first search waits for
    /// neither. Never returns.
    pub async fn follow_routes(&self) {
        self.state.routes.follow_changes().await
    }

    /// Returns [`crate::RoutingConfig::max_slice_blob_bytes`].
    pub fn max_slice_blob_bytes(&self) -> usize {
        self.state.max_slice_blob_bytes
    }

    /// Returns whether requests may be routed to the node `node_id`.
    pub(crate) fn has_route_to(&self, node_id: NodeId) -> bool {
        self.state.routes.get_routes().is_ok_and(|routes| routes.assignment.has_member(node_id))
    }
}
