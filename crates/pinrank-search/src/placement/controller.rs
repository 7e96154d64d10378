//! The elected coordinator that asks the search nodes for reports, and stores the next assignment.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::time::Duration;

use futures::future::join_all;
use pinrank_catalog::{
    Catalog, Compare, Duty, Membership, NodeInfo, Operation, Transaction, encode_value,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, NodeId, Result};
use pinrank_rpc::RpcClient;
use pinrank_table::{HeadSnapshots, Tables};
use tokio::time::{sleep, timeout};

use super::assignment::{ASSIGNMENT_KEY, Assignment};
use super::drain::StoredPlacement;
use super::held_versions::HeldVersionMeter;
use super::members::may_shrink_groups;
use super::planner::{ClusterView, GetNodeReport, NodeReport, ShardSizes, plan_assignment};
use crate::metrics;
use crate::protocol::capacity::{BUDGETS_KEY, estimate_required_bytes, read_budgets};

/// The time between rounds unless the members change, and the timeout of a report.
const ROUND_INTERVAL: Duration = Duration::from_millis(500);
/// A node that has missed this many rounds gets no new shards, and substitutes serve those that have
/// no other replica. Rounds in which no node answers do not count: the controller may be cut off.
const DOWN_ROUND_COUNT: u32 = 4;
/// After this many, a minute or two, its shards move for good. A restart takes less.
const GRACE_ROUND_COUNT: u32 = 120;
/// New nodes wait this many for the membership of a silent node to end, so that they can succeed it.
const SUSPICION_ROUND_COUNT: u32 = 60;
/// Nodes that are started together have all answered once none has come or gone for this many.
const SETTLING_ROUND_COUNT: u32 = 30;

/// Runs the controller whenever this node is elected. Never returns.
pub async fn run_controller(tables: &Tables, membership: &Membership, rpc_client: &RpcClient) {
    let get_report = |address: String, request: GetNodeReport| async move {
        rpc_client.call(&address, &request, ROUND_INTERVAL).await
    };
    let run_rounds = || Controller::default().run_rounds(tables, membership, get_report);
    let health = membership.watch_health();
    health.run_elected_duty(Duty::SearchController, tables.catalog(), run_rounds).await
}

#[derive(Default)]
pub(crate) struct Controller {
    view: ClusterView,
    /// The consecutive rounds that each node has missed.
    missed_counts: BTreeMap<NodeId, u32>,
    /// The same for the registered nodes, including the rounds in which no node has answered.
    unreachable_counts: BTreeMap<NodeId, u32>,
    /// The rounds since the live or the registered nodes last changed.
    stable_round_count: u32,
    held_version_meter: Option<HeldVersionMeter>,
}

impl Controller {
    /// Never returns. It stores assignments by compare-and-swap, so a second controller is harmless.
    pub async fn run_rounds<F: Future<Output = Result<NodeReport>>>(
        mut self,
        tables: &Tables,
        membership: &Membership,
        get_report: impl Fn(String, GetNodeReport) -> F,
    ) {
        loop {
            let Err(error) = self.follow_cluster(tables, membership, &get_report).await;
            tracing::warn!(%error, "cannot assign shards to search nodes");
            sleep(ROUND_INTERVAL).await;
        }
    }

    async fn follow_cluster<F: Future<Output = Result<NodeReport>>>(
        &mut self,
        tables: &Tables,
        membership: &Membership,
        get_report: impl Fn(String, GetNodeReport) -> F,
    ) -> Result<Infallible> {
        let (catalog, heads) = (tables.catalog(), tables.subscribe_heads().await?);
        let mut members = membership.subscribe();
        membership.refresh().await?;
        let mut budgets = read_budgets(catalog).await?;
        loop {
            let mut nodes = members.borrow_and_update().to_vec();
            nodes.retain(|node| node.roles.search);
            let health = membership.get_health();
            let calls = nodes.iter().map(|node| {
                let was_missing = self.missed_counts.contains_key(&node.id)
                    && self.view.find_report(node.id).is_none();
                // A node that can load nothing counts as missing, so that its shards get substitutes.
                let call = (!health.should_avoid_search_node(node.id)).then(|| {
                    get_report(
                        node.address.clone(),
                        GetNodeReport { node_id: node.id, was_missing, segment_ids: Vec::new() },
                    )
                });
                async { call.ok_or_else(|| Error::unavailable("the node is disconnected"))?.await }
            });
            let reports = join_all(calls).await;
            self.count_unreachable_rounds(&nodes, &reports);
            let stored = StoredPlacement::read(catalog).await?;
            let (previous, revision) = (stored.assignment, stored.assignment_revision);
            self.view.drained_nodes = stored.drained_nodes;
            let node_ids = nodes.iter().map(|node| node.id);
            self.view.disconnected_nodes =
                node_ids.filter(|&node| health.should_avoid_search_node(node)).collect();
            if reports.iter().any(Result::is_ok) {
                self.record_reports(&previous, &nodes, reports);
                self.update_held_bytes(tables, &previous);
                self.store_budgets(catalog, &previous, &mut budgets).await?;
                let (mut view, mut heads) = (self.view.clone(), heads.borrow().clone());
                refresh_heads(tables, &mut heads).await;
                let plan = run_blocking(move || {
                    add_sizes(&mut view, &heads);
                    let next = plan_assignment(&previous, &view);
                    let count_moves = |next| count_new_moves(&previous, next, &view.sizes);
                    Ok((next != previous).then(|| (count_moves(&next), encode_value(&next))))
                });
                if let Some((move_count, next)) = plan.await? {
                    let put = Operation::put(ASSIGNMENT_KEY, next);
                    let compare = Compare::mod_revision(ASSIGNMENT_KEY, revision);
                    if catalog.transact(Transaction::new([compare], [put])).await?.succeeded {
                        metrics::SHARD_MOVES.inc_by(move_count as u64);
                    }
                }
            }
            timeout(ROUND_INTERVAL, members.changed()).await.ok();
        }
    }

    fn update_held_bytes(&mut self, tables: &Tables, assignment: &Assignment) {
        let meter = self.held_version_meter.take();
        self.held_version_meter = may_shrink_groups(&assignment.groups, &self.view)
            .then(|| meter.unwrap_or_else(|| HeldVersionMeter::start(tables.clone())));
        self.view.held_bytes =
            self.held_version_meter.as_ref().and_then(HeldVersionMeter::get_byte_count);
    }

    /// Stores the budgets of the live nodes and of the owners in `assignment`, if they have changed.
    async fn store_budgets(
        &self,
        catalog: &Catalog,
        assignment: &Assignment,
        stored: &mut BTreeMap<NodeId, usize>,
    ) -> Result<()> {
        let mut budgets = stored.clone();
        budgets.retain(|node, _| assignment.groups.iter().any(|group| group.owners.contains(node)));
        let reports = self.view.live_nodes.iter();
        budgets.extend(reports.map(|(&node, (_, report))| (node, report.budget_bytes)));
        if budgets != *stored {
            catalog.put(BUDGETS_KEY, encode_value(&budgets)).await?;
            *stored = budgets;
        }
        Ok(())
    }

    fn count_unreachable_rounds(&mut self, nodes: &[NodeInfo], reports: &[Result<NodeReport>]) {
        let unreachable = nodes.iter().zip(reports).filter(|(_, report)| report.is_err());
        let count_miss = |node| (node, self.unreachable_counts.get(&node).unwrap_or(&0) + 1);
        self.unreachable_counts = unreachable.map(|(node, _)| count_miss(node.id)).collect();
    }

    fn record_reports(
        &mut self,
        assignment: &Assignment,
        nodes: &[NodeInfo],
        reports: Vec<Result<NodeReport>>,
    ) {
        let members = assignment.groups.iter().flat_map(|group| group.members.keys().copied());
        let known_nodes = BTreeSet::from_iter(members.chain(nodes.iter().map(|node| node.id)));
        let count_miss =
            |node| (node, self.missed_counts.get(&node).unwrap_or(&0).saturating_add(1));
        self.missed_counts = known_nodes.into_iter().map(count_miss).collect();
        let last_nodes = Vec::from_iter(self.view.live_nodes.keys().copied());
        let mut last_reports = std::mem::take(&mut self.view.live_nodes);
        for (node, report) in nodes.iter().zip(reports) {
            let report = match report {
                Ok(report) => {
                    self.missed_counts.remove(&node.id).map(|_| (node.search_group, report))
                }
                Err(error) if error.code == ErrorCode::NotFound => None,
                Err(_) => last_reports
                    .remove(&node.id)
                    .filter(|_| self.missed_counts[&node.id] < DOWN_ROUND_COUNT),
            };
            self.view.live_nodes.extend(report.map(|report| (node.id, report)));
        }
        let live_nodes = nodes.iter().filter(|node| self.view.live_nodes.contains_key(&node.id));
        self.view.addresses =
            live_nodes.clone().map(|node| (node.id, node.address.clone())).collect();
        self.view.zones =
            live_nodes.filter_map(|node| Some((node.id, node.zone.clone()?))).collect();
        let registered_nodes = nodes.iter().map(|node| node.id).collect();
        let last_registered = std::mem::replace(&mut self.view.registered_nodes, registered_nodes);
        let suspected =
            self.unreachable_counts.iter().filter(|(_, count)| **count < SUSPICION_ROUND_COUNT);
        self.view.suspected_nodes = suspected.map(|(&node, _)| node).collect();
        let is_stable = self.view.live_nodes.keys().eq(&last_nodes)
            && self.view.registered_nodes == last_registered;
        self.stable_round_count = if is_stable { self.stable_round_count + 1 } else { 0 };
        self.view.is_changing = self.stable_round_count < SETTLING_ROUND_COUNT;
        let awaited = self.missed_counts.iter().filter(|(_, count)| **count < GRACE_ROUND_COUNT);
        self.view.awaited_nodes = awaited.map(|(&node, _)| node).collect();
    }
}

/// A subscription lags behind commits, and a shard that seems to have no rows changes its owner
/// without a move. An unreadable table keeps its entry, so that it does not stop the assignment.
async fn refresh_heads(tables: &Tables, heads: &mut HeadSnapshots) {
    let ids = tables.list_heads().await.unwrap_or_default().into_iter().map(|(_, id)| id);
    let loads = ids
        .filter(|id| heads.get(&id.table_id).is_none_or(|head| head.id.version < id.version))
        .map(|id| timeout(ROUND_INTERVAL, tables.get_snapshot(id)));
    let snapshots = join_all(loads).await.into_iter().flatten().flatten();
    heads.extend(snapshots.map(|snapshot| (snapshot.id.table_id, snapshot)));
}

fn add_sizes(view: &mut ClusterView, heads: &HeadSnapshots) {
    for head in heads.values() {
        for segment in head.segments.iter().map(|entry| &entry.segment) {
            let load = u64::from(segment.row_count) * head.schema.dimension() as u64;
            let required_bytes = estimate_required_bytes(&head.schema, segment, true);
            view.sizes.add_segment(segment.shard, load, required_bytes);
        }
    }
}

fn count_new_moves(previous: &Assignment, next: &Assignment, sizes: &ShardSizes) -> usize {
    let list_moves = |assignment: &Assignment| {
        let moves = assignment.groups.iter().flat_map(|group| &group.moves);
        BTreeSet::from_iter(moves.map(|(&shard, pending)| (shard, pending.target)))
    };
    list_moves(next).difference(&list_moves(previous)).filter(|item| sizes.has_rows(item.0)).count()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster::TestCluster;
    use crate::testing::table::TestTable;

    #[tokio::test]
    async fn missing_and_stale_heads_are_refreshed() {
        let cluster = TestCluster::start().await;
        let mut table = TestTable::create_random(&cluster, &[10]).await;
        let mut heads = HeadSnapshots::new();
        for deleted_id in 0..2 {
            table.delete_rows(|id| id == deleted_id).await;
            refresh_heads(&cluster.tables, &mut heads).await;
            assert_eq!(heads[&table.snapshot.id.table_id].id, table.snapshot.id);
        }
    }
}
