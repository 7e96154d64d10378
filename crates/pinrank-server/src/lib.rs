//! The coordinator, search and fetch roles, with the Flight and HTTP interfaces.

mod context;
mod coordinator;
pub mod fetch;
mod flight;
mod http;
mod memory_limit;
mod node;
mod reply;
mod request_body;
pub mod scatter;
pub mod search;
mod status;
mod ticket;
mod upload_quota;

pub use node::{Node, NodeConfig, TlsPaths};
pub use search::{LocalDirectory, SearchConfig};
pub use status::wait_until_ready;
