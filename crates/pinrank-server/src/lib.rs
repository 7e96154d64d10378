//! The coordinator, search and fetch roles, with the Flight and HTTP interfaces.

mod coordinator;
pub mod fetch;
mod flight;
mod http;
mod node;
pub mod scatter;
pub mod search;

pub use node::status::wait_until_ready;
pub use node::{Node, NodeConfig, TlsPaths};
pub use search::SearchConfig;
