//! Relieves overloaded members of a search group by shifting only the cuts near them. It does no I/O.
//! See journal/placement-stability.md.

use pinrank_table::SHARD_COUNT;

use super::assignment::ShardArc;

/// The arcs of a group, in the order of the ring.
#[derive(Clone)]
struct Ring<'a> {
    arcs: Vec<ShardArc>,
    /// The load of the shards before each index, for two turns of the ring.
    load_sums: &'a [f64],
    max_loads: &'a [f64],
    moved_load: f64,
}

/// Returns arcs near `arcs`, none of which exceeds its entry of `max_loads`, if it finds any. Each
/// excess shard goes to the side on which less load must move to make room for it.
pub(super) fn relieve_arcs(
    arcs: Vec<ShardArc>,
    max_loads: &[f64],
    load_sums: &[f64],
) -> Option<Vec<ShardArc>> {
    let mut ring = Ring { arcs, load_sums, max_loads, moved_load: 0.0 };
    while let Some(index) = (0..max_loads.len()).find(|&index| ring.is_overloaded(index)) {
        let candidates = [false, true].map(|is_forward| ring.clone().pass_on(index, is_forward));
        ring = (candidates.into_iter().flatten())
            .min_by(|left, right| left.moved_load.total_cmp(&right.moved_load))?;
    }
    Some(ring.arcs)
}

impl Ring<'_> {
    fn get_load(&self, index: usize) -> f64 {
        let ShardArc { start, length } = self.arcs[index];
        self.load_sums[start + length] - self.load_sums[start]
    }

    fn is_overloaded(&self, index: usize) -> bool {
        self.get_load(index) > self.max_loads[index]
    }

    /// Takes one shard from the arc `first`. Each following arc passes on what it then has too much, so
    /// no other arc gains an excess. Returns `None` if the load comes back to `first`.
    fn pass_on(mut self, first: usize, is_forward: bool) -> Option<Self> {
        let count = self.arcs.len();
        let get_next = |index| (index + if is_forward { 1 } else { count - 1 }) % count;
        let mut index = first;
        while index == first || self.is_overloaded(index) {
            let next = Some(get_next(index)).filter(|&next| next != first)?;
            self.shift_cut(index, next, is_forward);
            if index == first || !self.is_overloaded(index) {
                index = next;
            }
        }
        Some(self)
    }

    /// Gives the outermost loaded shard of the arc `source` to its neighbour `target`. The new cut
    /// divides the following unused shards, so that commits can add rows to both.
    fn shift_cut(&mut self, source: usize, target: usize, is_forward: bool) {
        let (ShardArc { start, length }, load) = (self.arcs[source], self.get_load(source));
        let mut loaded_distances = (0..length).filter(|&distance| {
            let shard = start + if is_forward { length - 1 - distance } else { distance };
            self.load_sums[shard + 1] > self.load_sums[shard]
        });
        let outermost = loaded_distances.next().expect("an overloaded arc has load");
        let shard_count = (outermost + 1).midpoint(loaded_distances.next().unwrap_or(length));
        self.arcs[source].length -= shard_count;
        self.arcs[target].length += shard_count;
        let (index, shift) =
            if is_forward { (target, SHARD_COUNT - shard_count) } else { (source, shard_count) };
        self.arcs[index].start = (self.arcs[index].start + shift) % SHARD_COUNT;
        self.moved_load += load - self.get_load(source);
    }
}
