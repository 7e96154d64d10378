//! The estimators and budgets behind every hedge and failover. They do no I/O and read no clock, so
//! a simulation can drive them. See journal/search-routing.md.

mod hedge_budget;
mod latency;
mod peer_health;

pub use hedge_budget::HedgeBudget;
pub use latency::LatencyEstimate;
pub(crate) use peer_health::PeerHealth;
pub use peer_health::PeerState;
