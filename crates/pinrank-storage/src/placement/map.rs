//! The placement map: which workers hold the files of each group.

use std::collections::{BTreeMap, HashMap};

use pinrank_catalog::{Revision, Trailer, Zone};
use pinrank_core::{GroupId, NodeId};
use serde::{Deserialize, Serialize};

use super::WorkerSet;

/// Counts the changes of the placement map.
pub(crate) type Epoch = u64;

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct WorkerRecord {
    /// The last known address.
    pub address: String,
    pub state: WorkerState,
    /// The last known zone. It is stored in [`MapAttributes`].
    #[serde(skip)]
    pub zone: Option<Zone>,
}

/// The first two variants are encoded like the `is_draining` flag of release 0.1.0.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) enum WorkerState {
    Active,
    /// It must hold no group. Only the cancellation of the drain ends this state: the worker may
    /// return after any time, and the operator may then discard it without another check.
    Draining,
    /// It is drained, and the operator has declared that its disk is destroyed.
    Discarded,
}

#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Group<Member = NodeId> {
    /// The epoch of the group's last change.
    pub epoch: Epoch,
    /// The workers responsible for every committed file of the group.
    pub members: Vec<Member>,
    /// The future members while the group is moving, index by index. A moving group takes no
    /// new files.
    pub target: Option<Vec<Member>>,
}

impl Group {
    /// Returns the members that the group has once its move, if any, completes.
    pub fn get_planned_members(&self) -> &[NodeId] {
        self.target.as_ref().unwrap_or(&self.members)
    }

    /// Makes `destination` a planned member in place of `source`. The caller raises the epoch.
    pub fn plan_replacement(&mut self, source: NodeId, destination: NodeId) {
        let replace = |&member| if member == source { destination } else { member };
        let target: Vec<_> = self.get_planned_members().iter().map(replace).collect();
        self.target = (target != self.members).then_some(target);
    }

    /// Returns the future members that are still catching up.
    pub fn iter_joiners(&self) -> impl Iterator<Item = NodeId> {
        self.target.iter().flatten().copied().filter(|node_id| !self.members.contains(node_id))
    }

    /// Returns the workers that may keep the group's files: the members, then the joiners.
    pub fn iter_holders(&self) -> impl Iterator<Item = NodeId> {
        self.members.iter().copied().chain(self.iter_joiners())
    }

    pub fn has_holder(&self, node_id: NodeId) -> bool {
        self.iter_holders().any(|holder| holder == node_id)
    }
}

impl<Member> Group<Member> {
    fn convert_members<T>(self, convert: impl Fn(Member) -> Option<T>) -> Option<Group<T>> {
        let convert_all =
            |members: Vec<Member>| members.into_iter().map(&convert).collect::<Option<_>>();
        let target = match self.target {
            Some(target) => Some(convert_all(target)?),
            None => None,
        };
        Some(Group { epoch: self.epoch, members: convert_all(self.members)?, target })
    }
}

/// One catalog value. With a store it has no groups, and only lists the workers.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(into = "EncodedMap", try_from = "EncodedMap")]
pub(crate) struct PlacementMap {
    /// The catalog revision that this map was read at or derived from. It is not encoded.
    pub revision: Revision,
    pub epoch: Epoch,
    /// The last known address of the controller.
    pub controller_address: Option<String>,
    /// Includes every holder of every group, and every drained worker.
    pub workers: BTreeMap<NodeId, WorkerRecord>,
    pub groups: BTreeMap<GroupId, Group>,
    next_group_id: u32,
}

impl PlacementMap {
    /// Returns a copy with the next epoch, to be edited and then proposed.
    pub fn create_successor(&self) -> Self {
        Self { epoch: self.epoch + 1, ..self.clone() }
    }

    pub fn has_same_content(&self, other: &Self) -> bool {
        self.controller_address == other.controller_address
            && self.workers == other.workers
            && self.groups == other.groups
    }

    pub fn is_holder(&self, node_id: NodeId, group_id: GroupId) -> bool {
        self.groups.get(&group_id).is_some_and(|group| group.has_holder(node_id))
    }

    pub fn is_draining(&self, node_id: NodeId) -> bool {
        self.workers.get(&node_id).is_some_and(|worker| worker.state != WorkerState::Active)
    }

    pub fn is_discarded(&self, node_id: NodeId) -> bool {
        self.workers.get(&node_id).is_some_and(|worker| worker.state == WorkerState::Discarded)
    }

    pub fn get_zone(&self, node_id: &NodeId) -> Option<&Zone> {
        self.workers.get(node_id)?.zone.as_ref()
    }

    /// Returns the workers for whose ID and zone `is_selected` is true.
    pub fn select_workers(
        &self,
        replica_count: usize,
        is_selected: impl Fn(&NodeId, Option<&Zone>) -> bool,
    ) -> WorkerSet {
        let workers = self.workers.iter().map(|(&id, worker)| (id, worker.zone.as_ref()));
        WorkerSet::new(workers.filter(|(id, zone)| is_selected(id, *zone)), replica_count)
    }

    /// Adds an online worker, or updates its address and zone. A discarded worker that returns has its disk
    /// after all, and stays drained.
    pub fn register_worker(&mut self, node_id: NodeId, address: &str, zone: Option<&Zone>) {
        let state =
            if self.is_draining(node_id) { WorkerState::Draining } else { WorkerState::Active };
        let record = WorkerRecord { address: address.to_owned(), state, zone: zone.cloned() };
        self.workers.insert(node_id, record);
    }

    /// Adds an empty group of registered workers. Group IDs are never reused.
    pub fn add_group(&mut self, members: Vec<NodeId>) {
        let group = Group { epoch: self.epoch, members, target: None };
        self.groups.insert(GroupId(self.next_group_id), group);
        self.next_group_id += 1;
    }

    /// Returns the first writable group from a random ID on, usually without a scan of the map.
    pub fn find_writable_group(&self, healthy_workers: &WorkerSet) -> Option<(GroupId, Group)> {
        let start = GroupId(rand::random_range(0..=self.next_group_id));
        let mut groups = self.groups.range(start..).chain(self.groups.range(..start));
        let (&group_id, group) = groups.find(|(_, group)| healthy_workers.is_writable(group))?;
        Some((group_id, group.clone()))
    }

    /// Returns the groups of each worker that holds any.
    pub fn index_groups_by_holder(&self) -> HashMap<NodeId, Vec<GroupId>> {
        let mut index = HashMap::<_, Vec<_>>::new();
        for (&group_id, group) in &self.groups {
            group.iter_holders().for_each(|holder| index.entry(holder).or_default().push(group_id));
        }
        index
    }
}

/// The stored form, in which a member is an index into `workers`: 1 or 2 bytes instead of 16.
#[derive(Serialize, Deserialize)]
struct EncodedMap {
    epoch: Epoch,
    controller_address: Option<String>,
    workers: Vec<(NodeId, WorkerRecord)>,
    groups: Vec<(GroupId, Group<usize>)>,
    next_group_id: u32,
    attributes: Trailer<MapAttributes>,
}

/// A node of 0.2.0 drops these when it changes the map, and a controller then adds them again.
#[derive(Default, Serialize, Deserialize)]
struct MapAttributes {
    /// The indexes of each zone's workers.
    zones: BTreeMap<Zone, Vec<usize>>,
}

impl From<PlacementMap> for EncodedMap {
    fn from(map: PlacementMap) -> Self {
        let workers = Vec::from_iter(map.workers);
        let mut attributes = MapAttributes::default();
        for (index, (_, worker)) in workers.iter().enumerate() {
            if let Some(zone) = &worker.zone {
                attributes.zones.entry(zone.clone()).or_default().push(index);
            }
        }
        let find_index = |member| workers.binary_search_by_key(&member, |worker| worker.0).ok();
        let groups = map.groups.into_iter().map(|(group_id, group)| {
            (group_id, group.convert_members(find_index).expect("every holder is registered"))
        });
        Self {
            epoch: map.epoch,
            controller_address: map.controller_address,
            groups: groups.collect(),
            workers,
            next_group_id: map.next_group_id,
            attributes: Trailer(attributes),
        }
    }
}

impl TryFrom<EncodedMap> for PlacementMap {
    type Error = &'static str;

    fn try_from(map: EncodedMap) -> Result<Self, Self::Error> {
        let EncodedMap { epoch, controller_address, mut workers, groups, next_group_id, .. } = map;
        for (zone, indexes) in map.attributes.0.zones {
            for index in indexes {
                let worker =
                    workers.get_mut(index).ok_or("a zone's worker index is out of range")?;
                worker.1.zone = Some(zone.clone());
            }
        }
        let find_worker = |index: usize| Some(workers.get(index)?.0);
        let groups = groups
            .into_iter()
            .map(|(group_id, group)| Some((group_id, group.convert_members(find_worker)?)))
            .collect::<Option<_>>()
            .ok_or("a group member's index is out of range")?;
        Ok(Self {
            revision: 0,
            epoch,
            controller_address,
            workers: BTreeMap::from_iter(workers),
            groups,
            next_group_id,
        })
    }
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::{decode_value, encode_value};

    use super::*;

    #[test]
    fn reads_the_worker_records_of_release_0_1_0() {
        for (is_draining, state) in [(false, WorkerState::Active), (true, WorkerState::Draining)] {
            let record: WorkerRecord =
                decode_value(&encode_value(&("host:1", is_draining))).unwrap();
            assert_eq!(record, WorkerRecord { address: "host:1".into(), state, zone: None });
        }
    }
}
