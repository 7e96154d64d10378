//! Which search node serves which segment: a segment belongs to a shard, and each search group has
//! one replica of each shard. The shards form a ring, of which each member of a group owns one arc.
//! See journal/search-placement.md and journal/search-layout.md.
//!
//! One elected controller stores the assignment in the catalog. It is only a hint: any node can
//! serve any shard.

mod arcs;
mod assignment;
mod controller;
mod drain;
mod held_versions;
mod members;
mod moves;
mod planner;
mod relief;
mod replication;
mod shards;
#[cfg(test)]
mod tests;
mod watch;

pub(crate) use assignment::{Assignment, Group, RowLimits};
pub(crate) use controller::Controller;
pub use controller::run_controller;
pub use drain::set_search_drain;
pub(crate) use members::count_automatic_groups;
pub(crate) use planner::{GetNodeReport, NodeReport};
pub use replication::{SearchReplication, get_search_replication};
pub(crate) use shards::{Shard, ShardMap, ShardMapCache, compute_digest};
pub(crate) use watch::AssignmentWatch;
#[cfg(test)]
pub(crate) use {
    assignment::ASSIGNMENT_KEY,
    planner::{ClusterView, plan_assignment},
};
