//! The coordinator, search and fetch roles, with the Flight and HTTP interfaces.

mod context;
mod coordinator;
pub mod fetch;
mod flight;
mod http;
mod node;
pub mod scatter;
pub mod search;
mod status;

pub use node::{Node, NodeConfig, TlsPaths};
pub use search::{LocalDirectory, SearchConfig};
pub use status::wait_until_ready;
