//! The stored assignment of shards to search nodes. It is the same for all tables.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use itertools::Itertools;
use pinrank_catalog::{Catalog, Mirror};
use pinrank_core::{Error, NodeId, Result};
use pinrank_table::{SHARD_COUNT, ShardId};
use serde::{Deserialize, Serialize};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

pub(crate) const ASSIGNMENT_KEY: &str = "search/assignment";
const RETRY_DELAY: Duration = Duration::from_millis(500);

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub groups: Vec<Group>,
    /// The owners of rows that are missing, or have not caught up since. Searches use them last.
    pub unready_nodes: BTreeSet<NodeId>,
    /// The last known address of each member.
    pub addresses: BTreeMap<NodeId, String>,
}

/// Nodes that together hold one replica of every shard.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Group {
    /// The `search_group` of its members.
    pub number: Option<u32>,
    /// Each member gets rows in proportion to its weight.
    pub members: BTreeMap<NodeId, f64>,
    /// The node to which each shard is routed. A former member stays until its shard has moved.
    #[serde(with = "owner_indexes")]
    pub owners: Vec<NodeId>,
    pub moves: BTreeMap<ShardId, Move>,
}

/// A replica that is being prepared.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Move {
    pub target: NodeId,
    /// Whether it only serves while every owner of the shard is down.
    pub is_substitute: bool,
}

impl Group {
    pub fn get_owner(&self, shard: ShardId) -> NodeId {
        self.owners[shard.get_index()]
    }

    /// Returns the owner of `shard` once its move has finished.
    pub fn get_next_owner(&self, shard: ShardId) -> NodeId {
        self.moves.get(&shard).map_or(self.get_owner(shard), |pending| pending.target)
    }
}

impl Assignment {
    pub fn has_member(&self, node: NodeId) -> bool {
        self.groups.iter().any(|group| group.members.contains_key(&node))
    }

    /// Lists the nodes that must keep `shard` loaded, with repetitions.
    pub fn list_holders(&self, shard: ShardId) -> impl Iterator<Item = NodeId> {
        self.groups
            .iter()
            .flat_map(move |group| [group.get_owner(shard), group.get_next_owner(shard)])
    }

    /// Returns the shard whose owners would have the least of a table's `row_counts` for their
    /// weights, with the rows of an average shard more.
    ///
    /// Rows that have all their owners in common count once more. That scatters the other replicas
    /// of one node's rows over many nodes, which share its load when it is gone. Ties, as in a new
    /// table, go to `first_candidate` or the next shard, so that tables do not all take the same one.
    pub fn choose_shard(&self, row_counts: &[u64], first_candidate: ShardId) -> ShardId {
        let owner_lists = Vec::from_iter(ShardId::list_all().map(|shard| {
            self.groups.iter().map(|group| group.get_next_owner(shard)).collect_vec()
        }));
        let (mut node_rows, mut shared_rows) = (HashMap::<_, f64>::new(), HashMap::<_, f64>::new());
        for (owners, &row_count) in owner_lists.iter().zip(row_counts) {
            owners
                .iter()
                .for_each(|owner| *node_rows.entry(owner).or_default() += row_count as f64);
            *shared_rows.entry(owners).or_default() += row_count as f64;
        }
        let used_count = row_counts.iter().filter(|&&row_count| row_count > 0).count();
        let mean_rows = row_counts.iter().sum::<u64>() as f64 / used_count.max(1) as f64;
        let compute_cost = |shard: ShardId| {
            let owners = &owner_lists[shard.get_index()];
            let added_rows = mean_rows + shared_rows[owners] / 4.0;
            let costs = self.groups.iter().zip(owners).map(|(group, owner)| {
                // Relative to the group's mean, so that a group of fast nodes counts as much as any.
                let share =
                    group.members.get(owner).unwrap_or(&0.0) / group.members.values().sum::<f64>();
                match share > 0.0 {
                    true => (node_rows[owner] + added_rows) / (share * group.members.len() as f64),
                    false => f64::INFINITY,
                }
            });
            (costs.sum::<f64>().to_bits(), row_counts[shard.get_index()])
        };
        let start = first_candidate.get_index();
        let shards = (start..start + SHARD_COUNT).map(ShardId::from_index);
        shards.min_by_key(|&shard| compute_cost(shard)).expect("there are shards")
    }
}

/// Stores the owners as a list of nodes and an index into it for each shard.
mod owner_indexes {
    use serde::{Deserializer, Serializer, de};

    use super::*;

    pub fn serialize<S: Serializer>(owners: &[NodeId], serializer: S) -> Result<S::Ok, S::Error> {
        let nodes = owners.iter().sorted().dedup().collect_vec();
        let indexes = owners.iter().map(|owner| nodes.partition_point(|&node| node < owner));
        (&nodes, indexes.collect_vec()).serialize(serializer)
    }

    pub fn deserialize<'a, D: Deserializer<'a>>(deserializer: D) -> Result<Vec<NodeId>, D::Error> {
        let (nodes, indexes) = <(Vec<NodeId>, Vec<usize>)>::deserialize(deserializer)?;
        let owners: Option<Vec<_>> =
            indexes.iter().map(|&index| nodes.get(index).copied()).collect();
        (owners.filter(|owners| owners.len() == SHARD_COUNT))
            .ok_or_else(|| de::Error::custom("a search group lacks the owner of a shard"))
    }
}

/// A node's copy of the assignment, which is empty until it has been read. The watch starts on first
/// use, because most fetch workers never need it.
pub(crate) struct AssignmentWatch {
    state: Arc<WatchState>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct WatchState {
    current: watch::Sender<Option<Arc<Assignment>>>,
    /// Has a permit if the assignment was used since the task last took one.
    uses: Notify,
}

impl AssignmentWatch {
    /// After one to two `idle_timeout`s without a use, the watch stops and the copy is empty again.
    pub fn new(catalog: Catalog, idle_timeout: Option<Duration>) -> Arc<Self> {
        let state = Arc::<WatchState>::default();
        let task = tokio::spawn(state.clone().follow_while_used(catalog, idle_timeout));
        Arc::new(Self { state, _task: AbortOnDropHandle::new(task) })
    }

    /// Returns `None` until the catalog has answered. The `Arc` changes only with the assignment.
    pub fn get_assignment(&self) -> Option<Arc<Assignment>> {
        self.state.uses.notify_one();
        self.state.current.borrow().clone()
    }

    /// The watch runs for as long as the receiver exists.
    pub fn subscribe(&self) -> watch::Receiver<Option<Arc<Assignment>>> {
        self.state.uses.notify_one();
        self.state.current.subscribe()
    }
}

impl WatchState {
    async fn follow_while_used(self: Arc<Self>, catalog: Catalog, idle_timeout: Option<Duration>) {
        loop {
            self.uses.notified().await;
            let follow = async {
                while let Err(error) = follow_assignment(&catalog, &self.current).await {
                    tracing::debug!(%error, "cannot read the assignment of shards");
                    sleep(RETRY_DELAY).await;
                }
            };
            let Some(idle_timeout) = idle_timeout else { return follow.await };
            tokio::select! {
                () = follow => {}
                () = self.wait_until_idle(idle_timeout) => {}
            }
            self.current.send_replace(None);
        }
    }

    async fn wait_until_idle(&self, idle_timeout: Duration) {
        sleep(idle_timeout).await;
        while self.uses.notified().now_or_never().is_some() || !self.current.is_closed() {
            sleep(idle_timeout).await;
        }
    }
}

async fn follow_assignment(
    catalog: &Catalog,
    sender: &watch::Sender<Option<Arc<Assignment>>>,
) -> Result<()> {
    let mirror = Mirror::<Arc<Assignment>>::start(catalog.clone(), ASSIGNMENT_KEY).await?;
    let mut changes = mirror.subscribe();
    loop {
        sender.send_replace(Some(mirror.get("").unwrap_or_default()));
        changes.changed().await.map_err(Error::internal)?;
    }
}
