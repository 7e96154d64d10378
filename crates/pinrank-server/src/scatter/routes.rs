//! The nodes that probably hold each segment of a snapshot.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use pinrank_catalog::Membership;
use pinrank_core::{Error, FileId, Result, SnapshotId, TableId};
use pinrank_table::Snapshot;
use tokio::time::Instant;

use super::loading::LoadTracker;
use crate::search::SEGMENT_IDLE_TIMEOUT;
use crate::search::placement::{Member, Placement, Topology, TopologyTracker};

const SNAPSHOT_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
const TABLE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// The nodes that owned each moved segment, with the time at which they may drop it.
type FormerOwners = HashMap<FileId, Vec<(Arc<Member>, Instant)>>;

/// The placement of the newest version of a table that this coordinator has seen.
#[derive(Clone)]
struct NewestPlacement {
    version: u64,
    placement: Arc<Placement>,
    former_owners: Arc<FormerOwners>,
}

impl NewestPlacement {
    fn advance(&mut self, version: u64, placement: Arc<Placement>) {
        let moves = self.placement.list_owners_absent_from(&placement);
        if !moves.is_empty() {
            let (former_owners, now) = (Arc::make_mut(&mut self.former_owners), Instant::now());
            former_owners.retain(|_, owners| {
                owners.retain(|(_, expiry_time)| now < *expiry_time);
                !owners.is_empty()
            });
            for (segment, owner) in moves {
                former_owners
                    .entry(segment)
                    .or_default()
                    .push((owner, now + SEGMENT_IDLE_TIMEOUT / 2));
            }
        }
        (self.version, self.placement) = (version, placement);
    }
}

/// The routes of one snapshot. Its topology has at least one group.
pub(super) struct Routes {
    placement: Arc<Placement>,
    newest: NewestPlacement,
}

impl Routes {
    pub fn topology(&self) -> &Topology {
        self.placement.topology()
    }

    /// Returns the first of [`Self::list_owners`] if the snapshot or the newest one has `segment`.
    pub fn find_owner(&self, segment: FileId, group_index: usize) -> Option<&Arc<Member>> {
        let owners = (self.newest.placement.find_owners(segment))
            .or_else(|| self.placement.find_owners(segment))?;
        Some(&owners[group_index % owners.len()])
    }

    /// Lists the owners of `segment`, starting with the one in group `group_index`.
    pub fn list_owners(
        &self,
        segment: FileId,
        group_index: usize,
    ) -> impl Iterator<Item = Arc<Member>> {
        // Nodes load by the latest version, so an older snapshot follows it where it can.
        let is_in_newest = self.newest.placement.find_owners(segment).is_some();
        let placement = if is_in_newest { &self.newest.placement } else { &self.placement };
        let owners = placement.get_owners(segment);
        (0..owners.len()).map(move |offset| owners[(group_index + offset) % owners.len()].clone())
    }

    /// Lists the live nodes that owned `segment` recently enough to still hold it.
    pub fn list_former_owners(&self, segment: FileId) -> impl Iterator<Item = Arc<Member>> {
        (self.newest.former_owners.get(&segment).into_iter().flatten())
            .filter(|(owner, expiry_time)| {
                Instant::now() < *expiry_time && self.topology().contains_member(owner)
            })
            .map(|(owner, _)| owner.clone())
    }
}

pub(super) struct RouteCache {
    topology: TopologyTracker,
    pub loads: Arc<LoadTracker>,
    pub prefers_first_group: bool,
    by_snapshot: Cache<SnapshotId, Arc<Placement>>,
    by_table: Cache<TableId, NewestPlacement>,
}

impl RouteCache {
    pub fn new(membership: Membership, loads: Arc<LoadTracker>, prefers_first_group: bool) -> Self {
        Self {
            topology: TopologyTracker::new(membership),
            loads,
            prefers_first_group,
            by_snapshot: Cache::builder().time_to_idle(SNAPSHOT_IDLE_TIMEOUT).build(),
            by_table: Cache::builder().time_to_idle(TABLE_IDLE_TIMEOUT).build(),
        }
    }

    /// Returns the current groups, or `UNAVAILABLE` if there are none.
    pub fn get_topology(&self) -> Result<Arc<Topology>> {
        Some(self.topology.get_topology())
            .filter(|topology| !topology.groups.is_empty())
            .ok_or_else(|| Error::unavailable("no live node has the search role"))
    }

    /// Returns the groups of a nonempty `topology` among which requests are balanced.
    pub fn select_active_groups<'a>(&self, topology: &'a Topology) -> &'a [Vec<Arc<Member>>] {
        if self.prefers_first_group { &topology.groups[..1] } else { &topology.groups }
    }

    pub async fn get_routes(&self, snapshot: &Snapshot) -> Result<Routes> {
        let SnapshotId { table_id, version, .. } = snapshot.id;
        let topology = self.get_topology()?;
        let is_current = |placement: &Arc<Placement>| Arc::ptr_eq(placement.topology(), &topology);
        let placement = match self.by_snapshot.get(&snapshot.id).filter(is_current) {
            Some(placement) => placement,
            None => {
                let segments = snapshot.list_segments();
                let previous = self.get_newest_placement(table_id);
                let placement = Placement::compute(topology.clone(), segments, previous).await?;
                self.by_snapshot.insert(snapshot.id, placement.clone());
                placement
            }
        };
        let mut newest = self.by_table.get_with(table_id, || NewestPlacement {
            version,
            placement: placement.clone(),
            former_owners: Arc::default(),
        });
        if version > newest.version || !is_current(&newest.placement) {
            for (segment, owner) in placement.list_owners_absent_from(&newest.placement) {
                self.loads.track_loads(&owner, snapshot, &[segment]);
            }
            newest.advance(version, placement.clone());
            self.by_table.insert(table_id, newest.clone());
        }
        Ok(Routes { placement, newest })
    }

    pub fn get_newest_placement(&self, table_id: TableId) -> Option<Arc<Placement>> {
        self.by_table.get(&table_id).map(|newest| newest.placement)
    }
}
