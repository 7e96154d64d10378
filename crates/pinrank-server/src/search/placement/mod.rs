//! Which search node owns which segment: a segment belongs to a shard, and each search group has one
//! replica of each shard.
//!
//! Placement is a pure function of the members and a table's segments, so coordinators and search
//! nodes agree on it without messages. It is only a hint: any node can serve any shard.

mod assignment;
mod shards;
#[cfg(test)]
mod tests;
mod topology;

pub(crate) use assignment::{MIN_BALANCED_ROW_COUNT, Placement, compute_weight};
pub(crate) use shards::{Shard, ShardId, ShardMap, ShardMapCache, compute_digest};
pub(crate) use topology::{Member, Topology, TopologyTracker, count_automatic_groups};
