//! Which search node serves which segment: a segment belongs to a shard, and each search group has
//! one replica of each shard. See journal/search-placement.md.
//!
//! One elected controller stores the assignment in the catalog. It is only a hint: any node can
//! serve any shard.

mod assignment;
mod balance;
mod controller;
mod planner;
mod shards;
#[cfg(test)]
mod tests;

pub(crate) use assignment::{Assignment, AssignmentWatch, Group};
pub(crate) use controller::Controller;
pub use controller::run_controller;
pub(crate) use planner::{GetNodeReport, NodeReport, count_automatic_groups};
pub(crate) use shards::{Shard, ShardMap, ShardMapCache, compute_digest};
#[cfg(test)]
pub(crate) use {
    assignment::ASSIGNMENT_KEY,
    planner::{ClusterView, plan_assignment},
};
