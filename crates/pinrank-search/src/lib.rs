//! The search tier: the nodes that rank rows, and the coordinator's client of them.
//!
//! `protocol` imports no other module here, `placement` only that, and `scatter` never `node`.

mod config;
mod metrics;
mod node;
mod placement;
#[doc(hidden)]
pub mod protocol;
pub mod scatter;
#[doc(hidden)]
pub mod testing;

pub use config::{LocalDirectory, RoutingConfig, SearchConfig};
pub use node::{SearchNode, SearchStatus};
pub use placement::{SearchReplication, get_search_replication, run_controller, set_search_drain};
pub use protocol::aggregation::Aggregation;
pub use protocol::grouping::Grouping;
pub use protocol::{Oversized, Priority};
