//! How a group's members are spread over zones. See journal/zones.md.
//!
//! The measure is the number of pairs of members that share a zone. Its minimum has the fewest
//! copies in each zone, for any number of zones and replicas. A worker without a zone shares none.

use foldhash::HashMap;
use pinrank_catalog::{NodeInfo, Zone};
use pinrank_core::NodeId;

use super::Group;

/// Identifies a zone within one [`WorkerSet`].
pub(super) type ZoneIndex = Option<u32>;

/// Counts the `others` in `zone`.
pub(crate) fn count_zone_peers<Z: PartialEq>(
    zone: Option<Z>,
    others: impl IntoIterator<Item = Option<Z>>,
) -> usize {
    if zone.is_none() {
        return 0;
    }
    others.into_iter().filter(|other| *other == zone).count()
}

/// Counts the pairs of `zones` that are one zone.
pub(crate) fn count_shared_pairs<Z: PartialEq>(
    mut zones: impl Iterator<Item = Option<Z>> + Clone,
) -> usize {
    let mut pair_count = 0;
    while let Some(zone) = zones.next() {
        pair_count += count_zone_peers(zone, zones.clone());
    }
    pair_count
}

/// Workers that can hold replicas, with their zones.
pub(crate) struct WorkerSet {
    zones: HashMap<NodeId, ZoneIndex>,
    /// The number of workers in each zone, by [`ZoneIndex`].
    zone_sizes: Vec<usize>,
    pub(super) replica_count: usize,
    /// The fewest shared pairs that a group of these workers can have.
    pub min_pair_count: usize,
}

impl WorkerSet {
    pub fn new<'a>(
        workers: impl IntoIterator<Item = (NodeId, Option<&'a Zone>)>,
        replica_count: usize,
    ) -> Self {
        let (mut indexes, mut zone_sizes) = (HashMap::default(), Vec::new());
        let mut add_to_zone = |zone| {
            let index = *indexes.entry(zone).or_insert(zone_sizes.len());
            zone_sizes.resize(indexes.len(), 0);
            zone_sizes[index] += 1;
            index as u32
        };
        let zones: HashMap<_, _> =
            workers.into_iter().map(|(id, zone)| (id, zone.map(&mut add_to_zone))).collect();
        // Workers without a zone take the first replicas, and then each zone one in turn.
        let zoneless_count = zones.len() - zone_sizes.iter().sum::<usize>();
        let (mut remaining_count, mut min_pair_count) =
            (replica_count.saturating_sub(zoneless_count), 0);
        for peer_count in 0..replica_count {
            let open_zone_count = zone_sizes.iter().filter(|&&size| size > peer_count).count();
            let count = remaining_count.min(open_zone_count);
            remaining_count -= count;
            min_pair_count += count * peer_count;
        }
        Self { zones, zone_sizes, replica_count, min_pair_count }
    }

    pub fn from_nodes<'a>(
        nodes: impl IntoIterator<Item = &'a NodeInfo>,
        replica_count: usize,
    ) -> Self {
        Self::new(nodes.into_iter().map(|node| (node.id, node.zone.as_ref())), replica_count)
    }

    pub(super) fn iter_workers(&self) -> impl Iterator<Item = (NodeId, ZoneIndex)> {
        self.zones.iter().map(|(&worker, &zone)| (worker, zone))
    }

    pub(super) fn get_zone(&self, worker: &NodeId) -> ZoneIndex {
        self.zones.get(worker).copied().flatten()
    }

    /// Returns whether `members` are all in this set, and as widely spread as it allows.
    pub(super) fn accepts_members(&self, members: &[NodeId]) -> bool {
        let zones = members.iter().map(|member| self.get_zone(member));
        members.iter().all(|member| self.zones.contains_key(member))
            && (self.zone_sizes.is_empty() || count_shared_pairs(zones) <= self.min_pair_count)
    }

    /// Returns whether a writer that has only these workers may put a new file in `group`.
    pub fn is_writable(&self, group: &Group) -> bool {
        group.target.is_none() && self.accepts_members(&group.members)
    }

    /// Returns how many zones, whichever they are, can fail and leave a worker for each replica.
    pub fn count_spare_zones(&self) -> usize {
        let mut zone_sizes = self.zone_sizes.clone();
        zone_sizes.sort_unstable();
        let mut worker_count: usize = zone_sizes.iter().sum();
        let is_spare = |size: &&usize| {
            worker_count -= **size;
            worker_count >= self.replica_count
        };
        zone_sizes.iter().rev().take_while(is_spare).count()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Each character of `zones` is the zone of one worker, and `-` is none.
    fn create_set(zones: &str, replica_count: usize) -> WorkerSet {
        let parse_zone = |name: char| (name != '-').then(|| name.to_string().parse().unwrap());
        let zones: Vec<Option<Zone>> = zones.chars().map(parse_zone).collect();
        let workers = (0..).zip(&zones).map(|(index, zone)| (NodeId([index; 16]), zone.as_ref()));
        WorkerSet::new(workers, replica_count)
    }

    #[test]
    fn minimum_has_the_fewest_copies_in_each_zone() {
        let cases = [
            ("aabbcc", 3, 0, 1),
            ("aaabbb", 3, 1, 1),
            ("aaaa", 3, 3, 0),
            ("aaabbb", 4, 2, 0),
            ("aaaab", 4, 3, 0),
            ("aaa--", 3, 0, 0),
            ("aaabbbccc", 3, 0, 2),
            ("----", 3, 0, 0),
        ];
        for (zones, replica_count, pair_count, spare_count) in cases {
            let workers = create_set(zones, replica_count);
            let actual = (workers.min_pair_count, workers.count_spare_zones());
            assert_eq!(actual, (pair_count, spare_count), "{zones}, {replica_count}");
        }
    }
}
