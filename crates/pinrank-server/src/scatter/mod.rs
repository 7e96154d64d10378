//! The coordinator's side of search: divides requests among search nodes and merges the replies.

mod admission;
mod attempts;
mod batcher;
mod capacity;
mod config;
mod coverage;
mod lane;
mod merge;
mod metrics;
mod preload;
mod quota;
mod rank;
mod remote_node;
mod reply_budget;
mod routes;
mod rows;
mod shedding;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::Arc;

use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_catalog::{Catalog, Membership};
use pinrank_core::{NodeId, TableId};
use pinrank_rpc::RpcClient;

use self::admission::ConcurrencyLimit;
pub use self::admission::SearchPermit;
pub use self::config::RoutingConfig;
use self::coverage::Scatterer;
use self::lane::Lane;
use self::quota::QuotaPolicy;
pub(crate) use self::rank::is_interactive_size;
pub use self::rank::{RankRequest, Ranking};
use self::routes::RouteCache;
pub use crate::search::Priority;
use crate::search::SearchConfig;
use crate::search::capacity::Capacity;
use crate::search::placement::ShardMapCache;
use crate::search::protocol::{FindIds, FindRows, RankRows, TakeRows};

const MAX_QUOTA_POLICY_COUNT: u64 = 10_000;
const MAX_CAPACITY_COUNT: u64 = 10_000;

/// All search nodes as one service. It ranks, and implements [`pinrank_table::RowSource`] and
/// [`pinrank_table::Preloader`]. Concurrent requests through its clones share messages.
#[derive(Clone)]
pub struct SearchCluster {
    state: Arc<ClusterState>,
}

struct ClusterState {
    catalog: Catalog,
    routes: Arc<RouteCache>,
    shard_maps: ShardMapCache,
    ranks: Scatterer<RankRows>,
    takes: Scatterer<TakeRows>,
    finds: Scatterer<FindRows>,
    id_lookups: Scatterer<FindIds>,
    write_predicates: Scatterer<FindRows>,
    prefers_first_group: bool,
    interactive_limit: ConcurrencyLimit,
    lookahead_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each running ranking holds one reference.
    rankings: Arc<()>,
    /// By table, the logarithm of K, and priority.
    quota_policies: Cache<(TableId, u32, Priority), Arc<Mutex<QuotaPolicy>>>,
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
            ranks: Scatterer::start(routes.clone(), Lane::Search, config),
            takes: Scatterer::start(routes.clone(), Lane::Lookup, config),
            finds: Scatterer::start(routes.clone(), Lane::Lookup, config),
            id_lookups: Scatterer::start(routes.clone(), Lane::IdLookup, config),
            write_predicates: Scatterer::start(routes.clone(), Lane::WritePredicate, config),
            prefers_first_group: config.prefers_first_group,
            interactive_limit: ConcurrencyLimit::new(
                config.routing.max_concurrent_searches,
                config.interactive_queue_budget,
            ),
            lookahead_lock: Arc::default(),
            rankings: Arc::default(),
            quota_policies: Cache::new(MAX_QUOTA_POLICY_COUNT),
            last_capacities: Cache::new(MAX_CAPACITY_COUNT),
            catalog,
            routes,
        };
        Self { state: Arc::new(state) }
    }
}
