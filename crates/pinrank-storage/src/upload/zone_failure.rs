//! Tells the failure of a zone from that of a worker, long before the membership does.
//!
//! Every group has a member in a failed zone, so a writer that only tried other groups would find
//! that zone's workers one timeout at a time. See journal/zones.md.

use std::collections::{BTreeSet, HashSet};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use pinrank_catalog::{NodeInfo, Zone};
use pinrank_core::NodeId;
use rand::seq::IteratorRandom;

use crate::context::Context;

const SAMPLE_SIZE: usize = 3;
const PING_TIMEOUT: Duration = Duration::from_millis(250);

/// Pings other workers in the zones of `failed_workers`. If none of a zone answers although other
/// zones do, all its workers become suspect until they answer. Returns whether any did.
pub(super) async fn detect_failed_zones(
    context: &Context,
    failed_workers: &HashSet<NodeId>,
) -> bool {
    if failed_workers.is_empty() {
        return false;
    }
    let nodes = context.get_nodes();
    let (failed_nodes, mut workers): (Vec<_>, Vec<_>) = (nodes.iter())
        .filter(|node| node.roles.fetch)
        .partition(|node| failed_workers.contains(&node.id));
    workers.retain(|node| !context.rpc_client.is_suspect(&node.address));
    let zones = BTreeSet::from_iter(failed_nodes.iter().filter_map(|node| node.zone.as_ref()));
    let probes = zones.into_iter().map(|zone| probe_zone(context, &workers, zone));
    join_all(probes).await.contains(&true)
}

async fn probe_zone(context: &Context, workers: &[&NodeInfo], zone: &Zone) -> bool {
    let (zone_workers, other_workers): (Vec<_>, Vec<_>) =
        workers.iter().copied().partition(|node| node.zone.as_ref() == Some(zone));
    // The second sample shows that the fault is not in this node's own link.
    let has_failed = !zone_workers.is_empty()
        && !is_any_reachable(context, &zone_workers).await
        && is_any_reachable(context, &other_workers).await;
    if has_failed {
        tracing::warn!(%zone, "no sampled worker of a zone answers; writing to the other zones");
        zone_workers.iter().for_each(|node| context.rpc_client.mark_suspect(&node.address));
    }
    has_failed
}

async fn is_any_reachable(context: &Context, workers: &[&NodeInfo]) -> bool {
    let sample = workers.iter().choose_multiple(&mut rand::rng(), SAMPLE_SIZE);
    let mut pings = FuturesUnordered::new();
    for node in sample {
        pings.push(context.rpc_client.ping(&node.address, PING_TIMEOUT));
    }
    while let Some(outcome) = pings.next().await {
        if outcome.is_ok() {
            return true;
        }
    }
    false
}
