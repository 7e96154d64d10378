//! Which search node owns which segment.
//!
//! Placement is a pure function of the members and a table's segments, so coordinators and search
//! nodes agree on it without messages. It is only a hint: any node can serve any segment.

mod assignment;
#[cfg(test)]
mod tests;
mod topology;

pub(crate) use assignment::{Placement, compute_weight};
pub(crate) use topology::{Member, Topology, TopologyTracker, count_automatic_groups};
