//! Decides whether the search nodes have the memory for a write.

use std::collections::{BTreeMap, HashMap};
use std::time::Duration;

use futures::future::join_all;
use pinrank_core::{Error, NodeId, Result, TableId, TableSchema};
use pinrank_table::SegmentRef;
use tokio::sync::OnceCell;

use super::SearchCluster;
use super::remote_node::Availability;
use super::routes::Routes;
use crate::search::capacity::{Capacity, GetCapacity, estimate_required_bytes, read_budgets};
use crate::search::placement::Group;

/// Capacity is checked when a table grows past a multiple of this, so most small writes skip it.
const CAPACITY_CHECK_BYTES: usize = 1 << 20;
const CAPACITY_TIMEOUT: Duration = Duration::from_millis(500);

/// Why a search group may be unable to hold a table.
#[derive(Default)]
struct GroupCheck {
    /// The error of a node that has answered.
    refusal: Option<Error>,
    /// The error of a silent node, by the capacity that it last reported, or else by its budget.
    presumed_refusal: Option<Error>,
    /// Whether a silent node has never reported its capacity.
    is_unknown: bool,
}

impl SearchCluster {
    /// Accepts the write if a group can hold the table, or if no node's capacity is known to be too
    /// small. It is `UNAVAILABLE` if only the answer of a silent node could allow it.
    pub(super) async fn check_groups(
        &self,
        table_id: TableId,
        schema: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        let count_bytes = |segments: &[SegmentRef], stores_rows| -> usize {
            segments.iter().map(|item| estimate_required_bytes(schema, item, stores_rows)).sum()
        };
        let unchecked_bytes = count_bytes(retained, true) % CAPACITY_CHECK_BYTES;
        if unchecked_bytes + count_bytes(added, true) < CAPACITY_CHECK_BYTES {
            return Ok(());
        }
        let assignment = self.state.routes.find_assignment().ok_or_else(|| {
            Error::unavailable("the shards of the search nodes are not known yet; repeat the write")
        })?;
        let routes = self.state.routes.get_routes().unwrap_or_default();
        let answers = self.request_capacities(&routes, table_id).await;
        let is_live = |group: &&Group| {
            group.members.keys().any(|&node_id| routes.find_index(node_id).is_some())
        };
        let mut groups = Vec::from_iter(&assignment.groups);
        if groups.iter().any(is_live) {
            groups.retain(is_live);
        }
        let (mut checks, budgets) = (Vec::new(), OnceCell::new());
        for group in groups {
            let mut shares = BTreeMap::<NodeId, Vec<SegmentRef>>::new();
            for &segment in retained.iter().chain(added) {
                shares.entry(group.get_owner(segment.shard)).or_default().push(segment);
            }
            let mut check = GroupCheck::default();
            for (node_id, segments) in shares {
                let answer = answers.get(&node_id).copied();
                let find_last_answer = || self.state.last_capacities.get(&(node_id, table_id));
                let mut capacity = answer.or_else(find_last_answer);
                if capacity.is_none() {
                    check.is_unknown = true;
                    let budgets = budgets.get_or_try_init(|| read_budgets(&self.state.catalog));
                    capacity = (budgets.await?.get(&node_id))
                        .map(|&available_bytes| Capacity { available_bytes, stores_rows: true });
                }
                let Some(capacity) = capacity else { continue };
                let address = assignment.addresses.get(&node_id).cloned();
                let outcome = capacity.check_table(
                    &address.unwrap_or_else(|| node_id.to_string()),
                    schema,
                    count_bytes(&segments, capacity.stores_rows),
                    added.iter().any(|segment| group.get_owner(segment.shard) == node_id),
                );
                match answer {
                    Some(_) => check.refusal = check.refusal.or(outcome.err()),
                    None => check.presumed_refusal = check.presumed_refusal.or(outcome.err()),
                }
            }
            checks.push(check);
        }
        combine_checks(&checks)
    }

    /// Returns the capacities of the nodes that answer.
    async fn request_capacities(
        &self,
        routes: &Routes,
        table_id: TableId,
    ) -> HashMap<NodeId, Capacity> {
        let answers = join_all(routes.nodes.iter().map(async |node| {
            let is_reachable = node.get_ping_availability() != Availability::Unreachable;
            let (address, request) =
                (is_reachable.then_some(&node.address)?, GetCapacity(table_id));
            let capacity = node.rpc_client.call(address, &request, CAPACITY_TIMEOUT).await.ok()?;
            self.state.last_capacities.insert((node.id, table_id), capacity);
            Some((node.id, capacity))
        }));
        answers.await.into_iter().flatten().collect()
    }
}

fn combine_checks(checks: &[GroupCheck]) -> Result<()> {
    let find_error = |check: &GroupCheck| check.refusal.clone().or(check.presumed_refusal.clone());
    if checks.iter().any(|check| !check.is_unknown && find_error(check).is_none()) {
        return Ok(());
    }
    match checks.iter().find_map(find_error) {
        None => Ok(()),
        Some(error) if checks.iter().all(|check| check.refusal.is_some()) => Err(error),
        Some(error) => {
            Err(Error::unavailable(format!("a search node does not answer, and {}", error.message)))
        }
    }
}
