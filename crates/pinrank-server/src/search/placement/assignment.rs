//! Bounded-load rendezvous hashing of segments onto the nodes of each search group.

use std::cmp::Reverse;
use std::sync::Arc;

use foldhash::HashMap;
use pinrank_core::blocking::run_computation;
use pinrank_core::{FileId, Result};
use pinrank_table::SegmentRef;
use twox_hash::XxHash3_64;

use super::{Member, Topology};

/// Segments with fewer rows go to their first choice and count toward no node's load, so that the
/// segments of small commits never displace others.
const MIN_BALANCED_ROW_COUNT: u32 = 8192;

/// A node's capacity is at least this multiple of the mean load.
const CAPACITY_SLACK: f64 = 1.04;

/// The capacity is rounded up to a term of a geometric series with this ratio, so that it stays
/// constant while the table grows slowly.
const CAPACITY_STEP: f64 = 1.055;

/// Placements that need more rendezvous weights are computed on a blocking thread.
const MAX_INLINE_WEIGHT_COUNT: usize = 100_000;

/// The owner of one segment in each group, indexed like [`Topology::groups`].
type Owners = Arc<[Arc<Member>]>;

/// The owners of the segments of one version of a table.
pub(crate) struct Placement {
    topology: Arc<Topology>,
    balanced: Arc<HashMap<FileId, Owners>>,
    small: HashMap<FileId, Owners>,
}

impl Placement {
    /// Assigns `segments`. The result does not depend on `previous`, which only saves work: the
    /// cost is O(segments) unless the members or the balanced segments have changed.
    pub async fn compute(
        topology: Arc<Topology>,
        segments: Vec<SegmentRef>,
        previous: Option<Arc<Self>>,
    ) -> Result<Arc<Self>> {
        let node_count: usize = topology.groups.iter().map(Vec::len).sum();
        let is_expensive = segments.len() * node_count > MAX_INLINE_WEIGHT_COUNT;
        let assign_segments =
            move || Ok(Arc::new(Self::new(&topology, &segments, previous.as_deref())));
        run_computation(is_expensive, assign_segments).await
    }

    fn new(topology: &Arc<Topology>, segments: &[SegmentRef], previous: Option<&Self>) -> Self {
        let previous = previous.filter(|previous| Arc::ptr_eq(&previous.topology, topology));
        let (large, small): (Vec<&SegmentRef>, Vec<_>) =
            segments.iter().partition(|segment| segment.row_count >= MIN_BALANCED_ROW_COUNT);
        let reusable = previous.map(|previous| &previous.balanced).filter(|balanced| {
            balanced.len() == large.len()
                && large.iter().all(|segment| balanced.contains_key(&segment.file.id))
        });
        let balanced = reusable
            .cloned()
            .unwrap_or_else(|| Arc::new(assign_with_bounded_load(topology, large)));
        let small = small.into_iter().map(|segment| {
            let id = segment.file.id;
            let owners = previous.and_then(|previous| previous.small.get(&id).cloned());
            (id, owners.unwrap_or_else(|| choose_unbounded_owners(topology, id)))
        });
        Self { topology: topology.clone(), balanced, small: small.collect() }
    }

    /// Returns the groups that the segments were assigned to.
    pub fn topology(&self) -> &Arc<Topology> {
        &self.topology
    }

    /// Returns the owner of `segment` in each group, if it is part of the version.
    pub fn find_owners(&self, segment: FileId) -> Option<&Owners> {
        self.balanced.get(&segment).or_else(|| self.small.get(&segment))
    }

    /// Returns the owner of `segment` in each group, also if it is not part of the version.
    pub fn get_owners(&self, segment: FileId) -> Owners {
        let owners = self.find_owners(segment);
        owners.cloned().unwrap_or_else(|| choose_unbounded_owners(&self.topology, segment))
    }

    /// Lists the owners that `other` lacks, for each segment that is in both placements.
    pub fn list_owners_absent_from(&self, other: &Self) -> Vec<(FileId, Arc<Member>)> {
        if Arc::ptr_eq(&self.balanced, &other.balanced) {
            return Vec::new();
        }
        let mut absent_owners = Vec::new();
        for (&segment, owners) in self.balanced.iter() {
            let Some(other_owners) = other.balanced.get(&segment) else { continue };
            let absent = owners.iter().filter(|owner| !other_owners.contains(owner));
            absent_owners.extend(absent.map(|owner| (segment, owner.clone())));
        }
        absent_owners
    }
}

/// Returns the rendezvous weight: a segment prefers the members of highest weight.
pub(crate) fn compute_weight(segment: FileId, member: &Member) -> u64 {
    XxHash3_64::oneshot([segment.0, member.id.0].as_flattened())
}

fn choose_unbounded_owners(topology: &Topology, segment: FileId) -> Owners {
    let groups = topology.groups.iter();
    groups
        .filter_map(|group| group.iter().max_by_key(|member| compute_weight(segment, member)))
        .cloned()
        .collect()
}

/// Assigns the largest segments first, so that a change among smaller ones cannot move them. Each
/// goes to the node of highest weight among those that it overfills least, usually not at all.
fn assign_with_bounded_load(
    topology: &Topology,
    mut segments: Vec<&SegmentRef>,
) -> HashMap<FileId, Owners> {
    segments.sort_by_key(|segment| (Reverse(segment.row_count), segment.file.id));
    let row_count: u64 = segments.iter().map(|segment| u64::from(segment.row_count)).sum();
    let mut groups: Vec<_> = (topology.groups.iter())
        .map(|members| {
            (members, compute_capacity(row_count, members.len()), vec![0; members.len()])
        })
        .collect();
    let assign_segment = |segment: &SegmentRef| {
        let (id, row_count) = (segment.file.id, u64::from(segment.row_count));
        let owners = groups.iter_mut().filter_map(|(members, capacity, loads)| {
            let (owner, load) = members.iter().zip(loads).max_by_key(|(member, load)| {
                let excess = u64::saturating_sub(**load + row_count, *capacity);
                (Reverse(excess), compute_weight(id, member))
            })?;
            *load += row_count;
            Some(owner.clone())
        });
        (id, owners.collect())
    };
    segments.into_iter().map(assign_segment).collect()
}

fn compute_capacity(row_count: u64, node_count: usize) -> u64 {
    // Unlike `powf`, repeated multiplication rounds identically on every platform.
    let mut capacity = f64::from(MIN_BALANCED_ROW_COUNT);
    while capacity < CAPACITY_SLACK * row_count as f64 / node_count as f64 {
        capacity *= CAPACITY_STEP;
    }
    capacity as u64
}
