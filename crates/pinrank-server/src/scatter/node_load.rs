//! What a coordinator has observed of one search node's speed. It does no I/O and reads no clock.

use std::time::Duration;

use pinrank_rpc::policy::LatencyEstimate;
use tokio::time::Instant;

/// An older latency says nothing, so a node that has been avoided gets another chance.
const MAX_SAMPLE_AGE: Duration = Duration::from_secs(1);
/// Near capacity a node's latency swings within a few passes, and shedding that follows the swings
/// amplifies them. So the present latency has only this weight, against its mean over about
/// [`MAX_SAMPLE_AGE`]. See journal/search-routing.md.
const PRESENT_LATENCY_WEIGHT: f64 = 1.0 / 3.0;
/// Stands for the usual latency of a lane that has had no reply.
const INITIAL_MAX_SILENCE: Duration = Duration::from_secs(1);

/// A kind of traffic whose parts take similar time.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Lane {
    /// Small interactive rankings.
    Search,
    /// The ID lookups of writes.
    IdLookup,
    /// Other small takes and lookups.
    Lookup,
    /// Large takes and lookups.
    BulkLookup,
    /// Large rankings, and predicates over whole segments.
    BulkScan,
}

impl Lane {
    pub const COUNT: usize = 5;

    /// Returns whether each part gets its own message, on the bulk connection.
    pub fn is_bulk(self) -> bool {
        matches!(self, Self::BulkLookup | Self::BulkScan)
    }

    /// Returns the least time by which a silence must exceed the usual latency to be late.
    pub fn get_lateness_margin(self) -> Duration {
        Duration::from_millis(match self {
            Self::Search | Self::IdLookup | Self::Lookup => 10,
            Self::BulkLookup => 40,
            Self::BulkScan => 2000,
        })
    }
}

/// One lane of one node.
#[derive(Default)]
pub(super) struct NodeLoad {
    /// The shards of the messages that have had no reply.
    pub pending_shard_count: usize,
    /// When the node last replied or, if that is later, was sent a message while none was pending.
    silence_start: Option<Instant>,
    latency: LatencyEstimate,
    long_term_latency_seconds: f64,
    backlog: Duration,
    sample_time: Option<Instant>,
}

impl NodeLoad {
    pub fn record_message(&mut self, shard_count: usize, now: Instant) {
        if self.pending_shard_count == 0 {
            self.silence_start = Some(now);
        }
        self.pending_shard_count += shard_count;
    }

    /// Records the first reply to a message that was sent at `send_time`.
    pub fn record_reply(
        &mut self,
        shard_count: usize,
        send_time: Instant,
        backlog: Duration,
        now: Instant,
    ) {
        if self.get_expected_latency(now).is_none() {
            self.latency = LatencyEstimate::default();
        }
        self.latency.record_sample(now - send_time);
        (self.silence_start, self.backlog) = (Some(now), backlog);
        self.pending_shard_count -= shard_count;
        self.update_long_term_latency(self.latency.get_mean().unwrap_or_default(), now);
    }

    /// Records a message that ended without a reply. Its age is evidence of a backlog, but no
    /// latency sample: each hedge would otherwise delay the next one.
    pub fn record_cancellation(&mut self, shard_count: usize, send_time: Instant, now: Instant) {
        self.pending_shard_count -= shard_count;
        let age = now - send_time;
        if let Some(excess) = age.checked_sub(self.latency.get_mean().unwrap_or_default()) {
            self.backlog = self.backlog.max(excess);
            self.update_long_term_latency(age, now);
        }
    }

    fn update_long_term_latency(&mut self, latency: Duration, now: Instant) {
        let elapsed = self.sample_time.replace(now).map_or(MAX_SAMPLE_AGE, |time| now - time);
        let error = latency.as_secs_f64() - self.long_term_latency_seconds;
        self.long_term_latency_seconds += error * elapsed.div_duration_f64(MAX_SAMPLE_AGE).min(1.0);
    }

    /// Returns how long a new part would take. The reported backlog shows a growing queue one round
    /// trip before the measured latency does.
    pub fn get_expected_latency(&self, now: Instant) -> Option<Duration> {
        self.sample_time.filter(|&time| now - time <= MAX_SAMPLE_AGE)?;
        let present_seconds =
            (self.latency.get_mean().unwrap_or_default() + self.backlog).as_secs_f64();
        Some(Duration::from_secs_f64(
            present_seconds.powf(PRESENT_LATENCY_WEIGHT)
                * self.long_term_latency_seconds.powf(1.0 - PRESENT_LATENCY_WEIGHT),
        ))
    }

    /// Returns whether the node has been silent for twice as long as a message takes. A node with
    /// a growing queue keeps replying, so it is not late.
    pub fn is_late(&self, lane: Lane, now: Instant) -> bool {
        let margin = lane.get_lateness_margin().max(self.latency.get_mean().unwrap_or_default());
        let max_silence = self.latency.get_upper_bound(margin);
        let max_silence = max_silence.unwrap_or(INITIAL_MAX_SILENCE.max(margin));
        self.pending_shard_count > 0
            && self.silence_start.is_some_and(|start| now - start > max_silence)
    }

    /// Returns the age from which a part counts as stuck, although its node answers others.
    pub fn get_max_part_age(&self, lane: Lane) -> Duration {
        let usual_latency = self.latency.get_upper_bound(Duration::ZERO).unwrap_or_default();
        usual_latency + INITIAL_MAX_SILENCE.max(lane.get_lateness_margin())
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn long_queue_raises_the_latency_but_only_silence_makes_a_node_late() {
        let (mut load, origin) = (NodeLoad::default(), Instant::now());
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        (0..10).for_each(|index| load.record_message(1, get_time(index * 10)));
        for index in 0..200 {
            let now = get_time(100 + index * 10);
            load.record_reply(1, get_time(index * 10), Duration::from_millis(70), now);
            load.record_message(1, now);
        }
        assert_eq!(load.get_expected_latency(get_time(2100)).unwrap().as_millis(), 119);
        assert!(!load.is_late(Lane::Search, get_time(2285)));
        assert!(load.is_late(Lane::Search, get_time(2295)));
        assert_eq!(load.get_expected_latency(get_time(3100)), None);
    }

    #[test]
    fn cancelled_messages_do_not_postpone_lateness() {
        let (mut load, mut now) = (NodeLoad::default(), Instant::now());
        for _ in 0..5 {
            let send_time = now;
            load.record_message(1, send_time);
            now += 2 * INITIAL_MAX_SILENCE;
            assert!(load.is_late(Lane::Search, now));
            load.record_cancellation(1, send_time, now);
            assert!(load.get_expected_latency(now) > Some(INITIAL_MAX_SILENCE));
        }
    }
}
