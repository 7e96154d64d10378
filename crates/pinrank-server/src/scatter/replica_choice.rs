//! Chooses among the replicas of a shard. It does no I/O and reads no clock.
//! See journal/search-routing.md.

use std::time::Duration;

use crate::search::placement::ShardId;

/// A shard leaves its request's group when its replica there is slower than another by a factor in
/// this range. Each shard has its own factor, on which all coordinators agree. So a slow node sheds
/// in proportion to its slowness, and always the same shards, which its passes then need not read.
const SHEDDING_FACTORS: (f64, f64) = (1.1, 1.7);
/// Smaller differences do not pay for another message.
const LATENCY_TOLERANCE: Duration = Duration::from_millis(5);

/// Whether a node can serve a shard now, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Availability {
    Ready,
    /// It has been silent for unusually long.
    Late,
    /// It lacks the shard's segments or the snapshot.
    Loading,
    /// It is presumed dead.
    Unreachable,
}

#[derive(Clone, Copy, Debug)]
pub(super) struct ReplicaStatus {
    pub availability: Availability,
    pub expected_latency: Option<Duration>,
}

/// Returns the best of `replicas`, which are in order of preference.
pub(super) fn choose_replica<T>(
    shard: ShardId,
    replicas: impl Iterator<Item = (T, ReplicaStatus)>,
) -> Option<(T, ReplicaStatus)> {
    replicas.reduce(|best, other| if is_better(shard, other.1, best.1) { other } else { best })
}

fn is_better(shard: ShardId, other: ReplicaStatus, preferred: ReplicaStatus) -> bool {
    if other.availability != preferred.availability {
        return other.availability < preferred.availability;
    }
    let (low, high) = SHEDDING_FACTORS;
    // Shard IDs are hashes, so their low bits are uniform.
    let factor = low + (high - low) * f64::from(shard.0 as u8) / 256.0;
    let get_cost =
        |status: ReplicaStatus| Some((status.expected_latency? + LATENCY_TOLERANCE).as_secs_f64());
    get_cost(other)
        .zip(get_cost(preferred))
        .is_some_and(|(other, preferred)| other * factor < preferred)
}

#[cfg(test)]
mod tests {
    use super::Availability::*;
    use super::*;

    fn count_moved_shards(replicas: [(Availability, Option<u64>); 2]) -> usize {
        let replicas = replicas.map(|(availability, milliseconds)| ReplicaStatus {
            availability,
            expected_latency: milliseconds.map(Duration::from_millis),
        });
        let choose = |id| choose_replica(ShardId(id), replicas.into_iter().enumerate()).unwrap().0;
        (0..1024).map(choose).sum()
    }

    #[test]
    fn slow_replica_sheds_in_proportion_and_an_unavailable_one_entirely() {
        for (preferred, expected_count) in [
            ((Ready, None), 0),
            ((Ready, Some(22)), 0),
            ((Ready, Some(31)), 584),
            ((Ready, Some(90)), 1024),
            ((Late, Some(1)), 1024),
        ] {
            assert_eq!(count_moved_shards([preferred, (Ready, Some(20))]), expected_count);
        }
        assert_eq!(count_moved_shards([(Late, Some(900)), (Loading, Some(1))]), 0);
    }
}
