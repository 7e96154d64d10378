//! The coordinator's side of search: divides requests among search nodes and merges the replies.

mod admission;
mod coverage;
mod health;
mod hedging;
mod latency;
mod loading;
mod merge;
mod metrics;
mod node_choice;
mod preload;
mod progress;
mod quota;
mod rank;
mod reply_budget;
mod routes;
mod rows;
#[cfg(test)]
pub(crate) mod tests;
mod waves;

use std::sync::Arc;

use moka::sync::Cache;
use parking_lot::Mutex;
use pinrank_catalog::Membership;
use pinrank_core::TableId;
use pinrank_rpc::RpcClient;

use self::admission::ConcurrencyLimit;
pub use self::admission::SearchPermit;
use self::coverage::Scatterer;
use self::health::NodeHealth;
use self::loading::LoadTracker;
use self::quota::QuotaPolicy;
pub use self::rank::{RankRequest, Ranking};
use self::routes::RouteCache;
pub(crate) use self::rows::estimate_row_bytes;
pub use crate::search::Priority;
use crate::search::SearchConfig;
use crate::search::protocol::{FindPart, RankPart, TakePart};

const MAX_QUOTA_POLICY_COUNT: u64 = 10_000;

/// All search nodes as one service. It ranks, and implements [`pinrank_table::RowSource`] and
/// [`pinrank_table::Preloader`]. Concurrent requests through its clones share messages.
#[derive(Clone)]
pub struct SearchCluster {
    state: Arc<ClusterState>,
}

struct ClusterState {
    routes: Arc<RouteCache>,
    ranks: Scatterer<RankPart>,
    takes: Scatterer<TakePart>,
    finds: Scatterer<FindPart>,
    interactive_limit: ConcurrencyLimit,
    lookahead_lock: Arc<tokio::sync::Mutex<()>>,
    /// Each running ranking holds one reference.
    rankings: Arc<()>,
    /// By table and the logarithm of K.
    quota_policies: Cache<(TableId, u32), Arc<Mutex<QuotaPolicy>>>,
}

impl SearchCluster {
    /// Creates the client of the search nodes in `membership`. It needs a Tokio runtime, and sends
    /// nothing while it is idle.
    pub fn new(membership: Membership, rpc_client: RpcClient, config: &SearchConfig) -> Self {
        let health = Arc::new(NodeHealth::new(rpc_client));
        let loads = Arc::new(LoadTracker::new(health.clone()));
        let routes = Arc::new(RouteCache::new(membership, loads, config.prefers_first_group));
        let state = ClusterState {
            ranks: Scatterer::start(routes.clone(), health.clone()),
            takes: Scatterer::start(routes.clone(), health.clone()),
            finds: Scatterer::start(routes.clone(), health),
            interactive_limit: ConcurrencyLimit::default(),
            lookahead_lock: Arc::default(),
            rankings: Arc::default(),
            quota_policies: Cache::new(MAX_QUOTA_POLICY_COUNT),
            routes,
        };
        Self { state: Arc::new(state) }
    }
}
