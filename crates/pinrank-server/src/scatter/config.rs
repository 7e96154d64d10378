//! The budgets of a coordinator's requests to search nodes.

use std::time::Duration;

use pinrank_rpc::policy::HedgeBudget;

/// How much extra work and how many messages a coordinator may cause.
#[derive(Clone, Copy, Debug)]
pub struct RoutingConfig {
    /// The share of the requested work that hedges may repeat.
    pub hedge_ratio: f64,
    /// The least mean time between messages. The default spends under one core where a message
    /// costs 150 µs. See journal/search-capacity.md.
    pub message_interval: Duration,
    /// The limit on running interactive searches while search nodes keep up.
    pub max_concurrent_searches: usize,
}

impl Default for RoutingConfig {
    fn default() -> Self {
        Self {
            hedge_ratio: HedgeBudget::DEFAULT_RATIO,
            message_interval: Duration::from_micros(200),
            max_concurrent_searches: 384,
        }
    }
}
