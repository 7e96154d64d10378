//! The stored assignment of shards to search nodes. It is the same for all tables.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, HashMap};

use itertools::Itertools;
use pinrank_catalog::{Trailer, Zone};
use pinrank_core::NodeId;
use pinrank_table::{SHARD_COUNT, ShardId};
use serde::{Deserialize, Serialize};

pub(crate) const ASSIGNMENT_KEY: &str = "search/assignment";
/// New rows avoid an owner that is missing or catching up, as if it had this many times its rows.
const UNREADY_COST_FACTOR: f64 = 1.25;
/// How much the density of the rows that have the same owners counts, beside the owners' loads.
const DENSITY_COST_FACTOR: f64 = 0.25;

#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Assignment {
    pub groups: Vec<Group>,
    /// The owners of rows that are missing, or have not caught up since. Searches use them last.
    pub unready_nodes: BTreeSet<NodeId>,
    /// The last known address of each member.
    pub addresses: BTreeMap<NodeId, String>,
    pub layout: Trailer<Layout>,
}

/// The state toward which shards move. A controller of release 0.2.0 drops it, and it is then
/// derived again from the owners.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub(crate) struct Layout {
    /// Those of a group's members cover the ring of shards once.
    pub arcs: BTreeMap<NodeId, ShardArc>,
    /// The last known zone of each member that has one.
    pub zones: BTreeMap<NodeId, Zone>,
    /// The drained nodes that answer, and so know that they need not wait for shards.
    pub drained_nodes: BTreeSet<NodeId>,
    /// The shards that their substitutes load only on demand, because they lack the memory and a
    /// disconnected owner still answers.
    pub standby_shards: BTreeSet<ShardId>,
}

/// Consecutive shards. The first shard follows the last.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct ShardArc {
    pub start: usize,
    pub length: usize,
}

impl ShardArc {
    pub fn list_indexes(self) -> impl Iterator<Item = usize> {
        (self.start..self.start + self.length).map(|index| index % SHARD_COUNT)
    }

    pub fn contains_shard(self, shard: ShardId) -> bool {
        (shard.get_index() + SHARD_COUNT - self.start) % SHARD_COUNT < self.length
    }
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

/// What the memory of the nodes allows for a table and its new segment.
#[derive(Default)]
pub(crate) struct RowLimits {
    pub added_row_count: u64,
    /// It omits the nodes whose capacity is unknown.
    pub max_row_counts: HashMap<NodeId, u64>,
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
    /// It also spreads the table evenly around the ring. So the neighbours of a node share its load
    /// when it is gone, and each table stays balanced when the arcs change. Ties, as in a new table,
    /// go to `first_candidate` or the next shard, so that tables do not all take the same one.
    ///
    /// `limits` precede all that. The weights follow the memory only in the controller's rounds, and
    /// a write is refused unless some group has no overfull node.
    pub fn choose_shard(
        &self,
        row_counts: &[u64],
        limits: &RowLimits,
        first_candidate: ShardId,
    ) -> ShardId {
        let owner_lists = Vec::from_iter(ShardId::list_all().map(|shard| {
            self.groups.iter().map(|group| group.get_next_owner(shard)).collect_vec()
        }));
        let mut node_rows = HashMap::<_, f64>::new();
        // The rows and the shards that have the same owners.
        let mut cells = HashMap::<_, (f64, f64)>::new();
        for (owners, &row_count) in owner_lists.iter().zip(row_counts) {
            owners
                .iter()
                .for_each(|owner| *node_rows.entry(owner).or_default() += row_count as f64);
            let cell = cells.entry(owners).or_default();
            *cell = (cell.0 + row_count as f64, cell.1 + 1.0);
        }
        let used_count = row_counts.iter().filter(|&&row_count| row_count > 0).count();
        let mean_rows = row_counts.iter().sum::<u64>() as f64 / used_count.max(1) as f64;
        let compute_cost = |owners: &Vec<NodeId>, (cell_rows, shard_count): (f64, f64)| {
            let costs = self.groups.iter().zip(owners).map(|(group, owner)| {
                // Both terms are the rows of an average member, if the whole ring were as loaded.
                let share =
                    group.members.get(owner).unwrap_or(&0.0) / group.members.values().sum::<f64>();
                let density = (cell_rows + mean_rows / 2.0) * SHARD_COUNT as f64 / shard_count;
                let cost = (node_rows[owner] + mean_rows) / share + DENSITY_COST_FACTOR * density;
                let factor =
                    if self.unready_nodes.contains(owner) { UNREADY_COST_FACTOR } else { 1.0 };
                if share > 0.0 { cost * factor / group.members.len() as f64 } else { f64::INFINITY }
            });
            costs.sum::<f64>().to_bits()
        };
        let has_memory = |node: &NodeId, added_row_count: u64| {
            let row_count = node_rows.get(node).map_or(0, |&count| count as u64) + added_row_count;
            limits.max_row_counts.get(node).is_none_or(|&max_count| row_count <= max_count)
        };
        let holds_table = |group: &Group| group.members.keys().all(|node| has_memory(node, 0));
        let holds_table = self.groups.iter().map(holds_table).collect_vec();
        let measure_shortage = |owners: &Vec<NodeId>| {
            let fits = owners.iter().map(|owner| has_memory(owner, limits.added_row_count));
            let is_refused = !fits.clone().zip(&holds_table).any(|(fits, &holds)| fits && holds);
            (is_refused, fits.filter(|fits| !fits).count())
        };
        let costs = cells.iter().map(|(&owners, &cell)| {
            (owners, (measure_shortage(owners), compute_cost(owners, cell)))
        });
        let costs: HashMap<_, _> = costs.collect();
        let (distances, start) = (measure_distances(row_counts), first_candidate.get_index());
        let indexes = (start..start + SHARD_COUNT).map(|index| index % SHARD_COUNT);
        let get_rank = |&index: &usize| {
            (costs[&owner_lists[index]], row_counts[index], Reverse(distances[index]))
        };
        ShardId::from_index(indexes.min_by_key(get_rank).expect("there are shards"))
    }
}

/// Returns the distance on the ring from each shard to the nearest that has rows.
fn measure_distances(row_counts: &[u64]) -> Vec<usize> {
    let mut distances = vec![SHARD_COUNT; SHARD_COUNT];
    let mut distance = SHARD_COUNT;
    for step in (0..2 * SHARD_COUNT).chain((0..2 * SHARD_COUNT).rev()) {
        let index = step % SHARD_COUNT;
        distance = if row_counts[index] > 0 { 0 } else { distances[index].min(distance + 1) };
        distances[index] = distance;
    }
    distances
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
