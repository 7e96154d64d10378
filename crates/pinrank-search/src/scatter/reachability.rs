//! Tells whether this coordinator is cut off from search nodes that others may still reach.

use std::time::Duration;

use pinrank_table::ShardId;
use tokio::time::{Instant, sleep};

use super::SearchCluster;
use super::remote_node::Availability;
use super::routes::Routes;

/// A node counts as reachable if it has answered this long before the wait, or since.
const MAX_REPLY_AGE: Duration = Duration::from_millis(100);
const CHECK_INTERVAL: Duration = Duration::from_millis(10);

impl SearchCluster {
    /// Returns once an owner of each shard has lately answered. Owners whose membership has ended do
    /// not count, because no coordinator reaches them. It sends nothing unless a ping is late already.
    pub(super) async fn wait_for_owners(&self) {
        let min_reply_time = Instant::now() - MAX_REPLY_AGE;
        while let Ok(routes) = self.state.routes.get_routes()
            && !has_reachable_owners(&routes, min_reply_time)
        {
            for node in &routes.nodes {
                node.rpc_client.probe_if_silent_since(&node.address, min_reply_time);
            }
            sleep(CHECK_INTERVAL).await;
        }
    }
}

fn has_reachable_owners(routes: &Routes, min_reply_time: Instant) -> bool {
    if routes.nodes.iter().all(|node| node.get_ping_availability() == Availability::Ready) {
        return true;
    }
    let nodes = routes.nodes.iter();
    let has_replied = Vec::from_iter(
        nodes.map(|node| node.rpc_client.has_replied_since(&node.address, min_reply_time)),
    );
    ShardId::list_all().all(|shard| {
        let mut owners = routes.list_owners(shard).peekable();
        owners.peek().is_none() || owners.any(|owner| has_replied[owner])
    })
}
