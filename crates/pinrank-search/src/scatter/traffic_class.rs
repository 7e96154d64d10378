//! The kinds of traffic to search nodes, and how long each usually takes.

use std::time::Duration;

use parking_lot::Mutex;

/// The mean follows about this many messages, which is several to every node.
const SAMPLE_WINDOW: u32 = 128;
/// Stands for the limit of a traffic class that has had no reply.
const INITIAL_LIMIT: Duration = Duration::from_secs(1);

/// A kind of traffic whose parts take similar time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum TrafficClass {
    /// Small interactive rankings.
    Search,
    /// The ID lookups of writes.
    IdLookup,
    /// The predicates of writes, any of which may be a takedown.
    WritePredicate,
    /// Other small takes and lookups.
    Lookup,
    /// Large takes and lookups.
    BulkLookup,
    /// Large rankings, and the predicates of reads.
    BulkScan,
}

impl TrafficClass {
    pub const COUNT: usize = 6;

    /// Returns whether each part gets its own message, on the bulk connection.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::BulkLookup | Self::BulkScan)
    }

    /// Returns the least time by which a silence must exceed the mean latency to be late.
    pub fn get_lateness_margin(self) -> Duration {
        Duration::from_millis(match self {
            Self::Search | Self::IdLookup | Self::WritePredicate | Self::Lookup => 10,
            Self::BulkLookup => 40,
            Self::BulkScan => 2000,
        })
    }
}

/// The mean latency of each traffic class over all nodes, with its sample count. A node is judged against
/// the others, so none is late while the whole cluster or this coordinator is slow.
#[derive(Default)]
pub(super) struct ClassLatencies([Mutex<(Duration, u32)>; TrafficClass::COUNT]);

impl ClassLatencies {
    pub fn record_latency(&self, traffic_class: TrafficClass, latency: Duration) {
        // The replies of a node that was paused must not hide the next pause.
        let latency = latency.min(2 * self.get_limit(traffic_class));
        let (mean, count) = &mut *self.0[traffic_class as usize].lock();
        *count = SAMPLE_WINDOW.min(*count + 1);
        *mean = (*mean * (*count - 1) + latency) / *count;
    }

    /// Returns the silence from which a node is late.
    pub fn get_limit(&self, traffic_class: TrafficClass) -> Duration {
        match *self.0[traffic_class as usize].lock() {
            (_, 0) => INITIAL_LIMIT.max(traffic_class.get_lateness_margin()),
            (mean, _) => mean + mean.max(traffic_class.get_lateness_margin()),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn limit_follows_the_cluster_but_not_one_pause() {
        let latencies = ClassLatencies::default();
        let record_latencies = |count, milliseconds| {
            (0..count).for_each(|_| {
                latencies.record_latency(TrafficClass::Search, Duration::from_millis(milliseconds))
            });
            latencies.get_limit(TrafficClass::Search).as_millis()
        };
        assert_eq!(record_latencies(200, 20), 40);
        assert_eq!(record_latencies(4, 9000), 43);
        assert_eq!(record_latencies(2000, 100), 199);
        assert_eq!(latencies.get_limit(TrafficClass::Lookup), INITIAL_LIMIT);
    }
}
