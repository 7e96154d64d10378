//! Bounded-load rendezvous hashing of shards onto the nodes of each search group.
//!
//! The groups are assigned independently, so the other replicas of one node's shards are scattered
//! over many nodes. See journal/search-routing.md.

use std::cmp::Reverse;
use std::sync::Arc;

use itertools::Itertools;
use pinrank_table::SegmentRef;
use twox_hash::XxHash3_64;

use super::shards::SHARD_COUNT;
use super::{Member, ShardId, Topology};

/// Segments with fewer rows count toward no node's load, so that small commits move nothing.
pub(crate) const MIN_BALANCED_ROW_COUNT: u32 = 8192;

/// A node's capacity is at least this multiple of the mean load.
const CAPACITY_SLACK: f64 = 1.04;

/// The capacity is rounded up to a term of a geometric series with this ratio, so that it stays
/// constant while the table grows slowly.
const CAPACITY_STEP: f64 = 1.055;

/// The owners of the shards of one version of a table.
pub(crate) struct Placement {
    pub topology: Arc<Topology>,
    /// The balanced rows of each shard.
    row_counts: Vec<u64>,
    /// For each shard and then each group, an index into [`Topology::members`].
    owners: Vec<u16>,
}

impl Placement {
    /// Assigns the shards of `segments`. Returns `previous` if that is the same assignment.
    pub fn compute<'a>(
        topology: &Arc<Topology>,
        segments: impl IntoIterator<Item = &'a SegmentRef>,
        previous: Option<&Arc<Self>>,
    ) -> Arc<Self> {
        let mut row_counts = vec![0; SHARD_COUNT];
        for segment in segments {
            if segment.row_count >= MIN_BALANCED_ROW_COUNT {
                let shard = ShardId::from_segment(segment.file.id);
                row_counts[shard.get_index()] += u64::from(segment.row_count);
            }
        }
        let reusable = previous.filter(|previous| {
            Arc::ptr_eq(&previous.topology, topology) && previous.row_counts == row_counts
        });
        reusable.cloned().unwrap_or_else(|| {
            let owners = assign_with_bounded_load(topology, &row_counts);
            Arc::new(Self { topology: topology.clone(), row_counts, owners })
        })
    }

    /// Returns the owner of `shard` in each group, as an index into [`Topology::members`].
    pub fn get_owner_indexes(&self, shard: ShardId) -> &[u16] {
        let group_count = self.topology.groups.len();
        &self.owners[shard.get_index() * group_count..][..group_count]
    }

    /// Lists the owner of `shard` in each group.
    pub fn list_owners(&self, shard: ShardId) -> impl Iterator<Item = &Arc<Member>> {
        self.get_owner_indexes(shard).iter().map(|&index| &self.topology.members[index as usize])
    }

    /// Returns whether `shard` seems to have the same large segments in both placements.
    pub fn has_same_rows(&self, other: &Self, shard: ShardId) -> bool {
        self.row_counts[shard.get_index()] == other.row_counts[shard.get_index()]
    }

    /// Lists the owners that `previous` lacks, for each large shard that has not changed otherwise.
    /// Each comes with one owner that it has replaced, if there is one.
    pub fn list_moves<'a>(
        &'a self,
        previous: &'a Self,
    ) -> impl Iterator<Item = (ShardId, &'a Arc<Member>, Option<&'a Arc<Member>>)> {
        let list_exclusive_owners = |placement: &'a Self, other: &'a Self, shard| {
            (placement.list_owners(shard))
                .filter(move |owner| !other.list_owners(shard).contains(owner))
        };
        (0..SHARD_COUNT as u16)
            .map(ShardId)
            .filter(|&id| self.row_counts[id.get_index()] > 0 && self.has_same_rows(previous, id))
            .flat_map(move |shard| {
                let mut former_owners = list_exclusive_owners(previous, self, shard);
                list_exclusive_owners(self, previous, shard)
                    .map(move |owner| (shard, owner, former_owners.next()))
            })
    }
}

/// Returns the rendezvous weight: a shard prefers the members of highest weight.
pub(crate) fn compute_weight(shard: ShardId, member: &Member) -> u64 {
    XxHash3_64::oneshot_with_seed(shard.0.into(), &member.id.0)
}

/// Assigns the largest shards first, so that a change among smaller ones cannot move them. Each
/// goes to the node of highest weight among those that it overfills least, usually not at all.
fn assign_with_bounded_load(topology: &Topology, row_counts: &[u64]) -> Vec<u16> {
    let order = (0..SHARD_COUNT).sorted_by_key(|&index| Reverse(row_counts[index])).collect_vec();
    let (total_row_count, group_count) = (row_counts.iter().sum(), topology.groups.len());
    let mut owners = vec![0; SHARD_COUNT * group_count];
    let mut loads = vec![0; topology.members.len()];
    for (group_index, group) in topology.groups.iter().enumerate() {
        let capacity = compute_capacity(total_row_count, group.len());
        for &shard_index in &order {
            let row_count = row_counts[shard_index];
            let rank_member = |&index: &usize| {
                let excess = u64::saturating_sub(loads[index] + row_count, capacity);
                let weight = compute_weight(ShardId(shard_index as u16), &topology.members[index]);
                (Reverse(if row_count == 0 { 0 } else { excess }), weight)
            };
            let owner = group.clone().max_by_key(rank_member).expect("a group is not empty");
            loads[owner] += row_count;
            owners[shard_index * group_count + group_index] = owner as u16;
        }
    }
    owners
}

fn compute_capacity(row_count: u64, node_count: usize) -> u64 {
    // Unlike `powf`, repeated multiplication rounds identically on every platform.
    let mut capacity = f64::from(MIN_BALANCED_ROW_COUNT);
    while capacity < CAPACITY_SLACK * row_count as f64 / node_count as f64 {
        capacity *= CAPACITY_STEP;
    }
    capacity as u64
}
