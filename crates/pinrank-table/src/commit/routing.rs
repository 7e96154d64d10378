//! Sends a table's writes to one coordinator, so that they share commits instead of competing.

use std::sync::Arc;
use std::time::Duration;

use futures::TryFutureExt;
use pinrank_catalog::NodeInfo;
use pinrank_core::api::{Acknowledgment, RowSelector};
use pinrank_core::{Error, ErrorCode, Result, TableId};
use pinrank_rpc::{Request, Router};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::request::WriteRequest;
use super::request_log::mark_outcome_unknown;
use super::{Mutation, TableWriter, metrics};

/// Probes normally detect a failed coordinator long before this timeout.
const FORWARD_TIMEOUT: Duration = Duration::from_secs(1800);
/// Executing a write of at most this many IDs twice costs almost nothing.
const MAX_SMALL_WRITE_IDS: usize = 1000;
const SMALL_WRITE_HEDGE_DELAY: Duration = Duration::from_millis(100);
const MIN_PROBE_INTERVAL: Duration = Duration::from_millis(50);
const MAX_PROBE_INTERVAL: Duration = Duration::from_millis(1500);
/// A bulk loader's own link is saturated, so a late reply says little about the coordinator.
const BULK_UPSERT_PROBE_TIMEOUT: Duration = Duration::from_secs(10);
const MIN_BULK_UPSERT_IDS: usize = 10_000;

/// Both instantiations reach the same handler, over different connections.
#[derive(Serialize, Deserialize)]
struct ExecuteWrite<const IS_BULK: bool>(Arc<WriteRequest>);

impl<const IS_BULK: bool> Request for ExecuteWrite<IS_BULK> {
    const METHOD: &'static str = "table.execute_write";
    const IS_BULK: bool = IS_BULK;
    /// An outer error comes from the transport, and says nothing about the write.
    type Response = Result<Acknowledgment>;
}

impl TableWriter {
    /// Registers the handler of forwarded writes. Every coordinator must serve it.
    pub fn add_routes(&self, router: &mut Router) {
        let writer = self.clone();
        router.add(move |ExecuteWrite::<false>(request)| {
            let writer = writer.clone();
            // The write continues if its caller disconnects, so that its work is not lost.
            tokio::spawn(async move { writer.execute_request(&request).await })
                .map_err(Error::internal)
        });
    }

    /// Returns whether this node maintains the table.
    pub(super) fn is_table_coordinator(&self, table_id: TableId) -> bool {
        let membership = &self.context.membership;
        select_coordinator(membership.get_nodes().iter(), table_id)
            .is_some_and(|node| node.id == membership.local_node().id)
    }

    /// Returns false if this node maintains no table, whatever tables exist.
    pub(super) fn may_coordinate_tables(&self) -> bool {
        let membership = &self.context.membership;
        let local_priority = membership.local_node().roles.get_duty_priority();
        membership.get_nodes().iter().all(|node| node.roles.get_duty_priority() <= local_priority)
    }

    /// Executes `request` on the table's coordinator, and also here if that node fails or is slow.
    pub(super) async fn route_request(&self, request: WriteRequest) -> Result<Acknowledgment> {
        let _timer =
            metrics::COMMIT_SECONDS.with_label_values(&[request.mutation.get_name()]).start_timer();
        let request = Arc::new(request);
        let (membership, rpc_client) = (&self.context.membership, &self.context.rpc_client);
        let nodes = membership.get_nodes();
        let responsive_nodes = nodes.iter().filter(|node| !rpc_client.is_suspect(&node.address));
        let address = match select_coordinator(responsive_nodes, request.table_id) {
            Some(node) if node.id != membership.local_node().id => &node.address,
            _ => return self.execute_request(&request).await,
        };

        // A refusal is returned only when no other execution can still commit.
        let mut remote = Box::pin(self.forward_request(address, request.clone()));
        let mut local = Box::pin(async {
            metrics::FORWARD_FALLBACKS.inc();
            self.execute_request(&request).await
        });
        let mut is_hedged = false;
        let hedge = async {
            self.wait_until_slow(address, &request.mutation).await;
            is_hedged = true;
            local.as_mut().await
        };
        let remote_result = tokio::select! {
            result = &mut remote => result.map_err(mark_outcome_unknown).flatten(),
            result = hedge => return result.map_err(describe_concurrent_failure),
        };
        match remote_result {
            Err(error) if error.code == ErrorCode::CommitUnknown => {
                local.await.map_err(describe_concurrent_failure)
            }
            Err(error) if error.is_retryable() || is_hedged => local.await,
            result => result,
        }
    }

    async fn forward_request(
        &self,
        address: &str,
        request: Arc<WriteRequest>,
    ) -> Result<Result<Acknowledgment>> {
        let rpc_client = &self.context.rpc_client;
        if count_ids(&request.mutation).is_some_and(|id_count| id_count > MAX_SMALL_WRITE_IDS) {
            return rpc_client.call(address, &ExecuteWrite::<true>(request), FORWARD_TIMEOUT).await;
        }
        rpc_client.call(address, &ExecuteWrite::<false>(request), FORWARD_TIMEOUT).await
    }

    /// Returns when a forwarded write should also be executed here. A write that may be large is
    /// repeated only if the coordinator stops answering probes.
    async fn wait_until_slow(&self, address: &str, mutation: &Mutation) {
        let rpc_client = &self.context.rpc_client;
        let is_urgent = matches!(mutation, Mutation::Update { .. } | Mutation::Delete { .. });
        if is_urgent && count_ids(mutation).is_some_and(|id_count| id_count <= MAX_SMALL_WRITE_IDS)
        {
            sleep(SMALL_WRITE_HEDGE_DELAY).await;
            return rpc_client.mark_suspect(address);
        }
        let mut probe_interval = if is_urgent { MIN_PROBE_INTERVAL } else { MAX_PROBE_INTERVAL };
        let is_bulk = !is_urgent && count_ids(mutation) >= Some(MIN_BULK_UPSERT_IDS);
        loop {
            sleep(probe_interval).await;
            let probe_timeout = if is_bulk { BULK_UPSERT_PROBE_TIMEOUT } else { probe_interval };
            if rpc_client.ping(address, probe_timeout).await.is_err() {
                return;
            }
            probe_interval = MAX_PROBE_INTERVAL.min(2 * probe_interval);
        }
    }
}

/// Classifies the failure of one execution while another may be running. Only a request ID that
/// another write has taken refuses them all.
fn describe_concurrent_failure(error: Error) -> Error {
    if error.code == ErrorCode::AlreadyExists { error } else { mark_outcome_unknown(error) }
}

fn count_ids(mutation: &Mutation) -> Option<usize> {
    match mutation.get_selector()? {
        RowSelector::Ids(ids) => Some(ids.len()),
        RowSelector::Predicate(_) => None,
    }
}

/// Selects by rendezvous hashing among the coordinators of the highest priority.
fn select_coordinator<'a>(
    nodes: impl Iterator<Item = &'a NodeInfo>,
    table_id: TableId,
) -> Option<&'a NodeInfo> {
    // Both IDs are uniformly random, so one multiplication by an odd constant mixes them enough.
    const MULTIPLIER: u128 = 0x9e37_79b9_7f4a_7c15_f39c_c060_5ced_c835;
    nodes.filter(|node| node.roles.coordinator).max_by_key(|node| {
        let combined = u128::from_le_bytes(node.id.0) ^ u128::from_le_bytes(table_id.0);
        (node.roles.get_duty_priority(), combined.wrapping_mul(MULTIPLIER))
    })
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use pinrank_catalog::Roles;
    use pinrank_core::NodeId;

    use super::*;

    #[test]
    fn spreads_tables_over_coordinators_without_the_fetch_role() {
        let nodes = Vec::from_iter((0..40).map(|index| NodeInfo {
            id: NodeId([index; 16]),
            address: String::new(),
            http_url: String::new(),
            roles: Roles { coordinator: index > 0, search: false, fetch: index > 3 },
            search_group: None,
        }));
        let select_index =
            |seed| select_coordinator(nodes.iter(), TableId([seed; 16])).unwrap().id.0[0];
        assert_eq!(BTreeSet::from_iter((0..100).map(select_index)), BTreeSet::from([1, 2, 3]));
        assert!(select_coordinator(nodes[4..].iter(), TableId([0; 16])).is_some());
    }
}
