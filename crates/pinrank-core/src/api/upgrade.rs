//! The state of an upgrade from one release to the next.

use schemars::JsonSchema;
use serde::{Deserialize, Serialize};

use crate::NodeId;

/// A cluster's format level, and what its running nodes support.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct UpgradeStatus {
    /// The level of the formats that the nodes write.
    pub format_level: u32,
    /// The level to which the node that answered can raise the cluster.
    pub newest_format_level: u32,
    /// The running nodes.
    pub nodes: Vec<NodeFormatLevel>,
}

/// The highest format level of one running node.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, JsonSchema)]
pub struct NodeFormatLevel {
    /// The node's ID.
    pub node_id: NodeId,
    /// Its `HOST:PORT`.
    pub address: String,
    /// The highest level that its release supports.
    pub max_format_level: u32,
}
