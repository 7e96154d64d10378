//! Decides when a transfer is late enough to repeat on another replica.
//!
//! The limits follow the slowest of the stream's own recent transfers. When a link or the workers
//! are the bottleneck, many transfers wait in a queue, and repeating them would only lengthen it.
//! See journal/fetch-scheduling.md.

use std::collections::VecDeque;
use std::time::Duration;

/// Shorter silences are ordinary scheduling delays on a busy machine.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(40);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// The limits are this multiple of the 95th percentile of this many recent transfers.
const LIMIT_FACTOR: u32 = 2;
const SAMPLE_COUNT: usize = 128;
/// The blobs that the consumer waits for are hedged after this silence, however slow the others are.
const MAX_AWAITED_SILENCE: Duration = Duration::from_millis(40);
const INITIAL_DURATION: Duration = Duration::from_millis(50);
/// A worker that is silent for this long has failed, and failover needs no credit.
const MIN_FAILOVER_DELAY: Duration = Duration::from_secs(1);
/// Hedges add at most one byte for this many received bytes, after an initial burst.
const RECEIVED_BYTES_PER_CREDIT: usize = 20;
/// Awaited blobs have their own credit, this much smaller, because congestion exhausts the other.
const AWAITED_CREDIT_DIVISOR: isize = 4;
const MAX_CREDIT_BYTES: isize = 32 << 20;
/// If this many transfers run and more than this share is late, the cause is the stream's own link
/// or process. The 8 transfers that one worker may have are never enough.
const MIN_CONGESTED_TRANSFER_COUNT: usize = 20;
const MAX_LATE_PERCENT: usize = 40;

/// The progress of a running transfer.
#[derive(Clone, Copy)]
pub(super) struct TransferTiming {
    pub byte_count: usize,
    /// The time since the transfer started.
    pub age: Duration,
    /// The time since it last received bytes.
    pub silence: Duration,
}

/// The limit of one measure of a transfer.
struct TailLimit {
    samples: VecDeque<Duration>,
    value: Duration,
}

impl TailLimit {
    fn new() -> Self {
        Self { samples: VecDeque::new(), value: LIMIT_FACTOR * INITIAL_DURATION }
    }

    fn add_sample(&mut self, sample: Duration) {
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        // The cap keeps one paused worker from raising the limit far for the others.
        self.samples.push_back(sample.min(self.value));
        let mut samples = Vec::from_iter(self.samples.iter().copied());
        let index = samples.len() * 95 / 100;
        let percentile = *samples.select_nth_unstable(index).1;
        self.value = (LIMIT_FACTOR * percentile).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY);
    }
}

pub(super) struct HedgePolicy {
    mean_duration: Duration,
    max_silence: TailLimit,
    /// Applies to each MiB of a transfer.
    max_duration: TailLimit,
    /// May be overdrawn, so that a blob of any size can be hedged.
    credit_bytes: isize,
    awaited_credit_bytes: isize,
    is_congested: bool,
}

impl HedgePolicy {
    pub fn new() -> Self {
        Self {
            mean_duration: INITIAL_DURATION,
            max_silence: TailLimit::new(),
            max_duration: TailLimit::new(),
            credit_bytes: MAX_CREDIT_BYTES,
            awaited_credit_bytes: MAX_CREDIT_BYTES / AWAITED_CREDIT_DIVISOR,
            is_congested: false,
        }
    }

    /// Records a transfer that completed, or that its hedges overtook. Omitting the latter would
    /// hide the tail that the limits follow.
    pub fn record_transfer(
        &mut self,
        byte_count: usize,
        duration: Duration,
        longest_silence: Duration,
    ) {
        self.mean_duration = (15 * self.mean_duration + duration.min(self.max_duration.value)) / 16;
        self.max_silence.add_sample(longest_silence);
        self.max_duration.add_sample(duration / count_mebibytes(byte_count));
        let earned_bytes = (byte_count / RECEIVED_BYTES_PER_CREDIT) as isize;
        self.credit_bytes = MAX_CREDIT_BYTES.min(self.credit_bytes + earned_bytes);
        self.awaited_credit_bytes = (MAX_CREDIT_BYTES / AWAITED_CREDIT_DIVISOR)
            .min(self.awaited_credit_bytes + earned_bytes / AWAITED_CREDIT_DIVISOR);
    }

    pub fn get_mean_duration(&self) -> Duration {
        self.mean_duration
    }

    pub fn record_hedge(&mut self, byte_count: usize) {
        self.credit_bytes = (self.credit_bytes - byte_count as isize).max(-MAX_CREDIT_BYTES);
    }

    pub fn record_awaited_hedge(&mut self, byte_count: usize) {
        self.awaited_credit_bytes -= byte_count as isize;
    }

    /// Suspends hedges while many of the running transfers are late together, as at a stream's start.
    pub fn detect_congestion(&mut self, timings: impl Iterator<Item = TransferTiming>) {
        let (count, late_count) = timings.fold((0, 0), |(count, late_count), timing| {
            (count + 1, late_count + usize::from(self.is_late(timing)))
        });
        self.is_congested =
            count >= MIN_CONGESTED_TRANSFER_COUNT && 100 * late_count > MAX_LATE_PERCENT * count;
    }

    pub fn is_late(&self, timing: TransferTiming) -> bool {
        let max_age =
            self.max_duration.value.max(2 * MIN_HEDGE_DELAY) * count_mebibytes(timing.byte_count);
        timing.silence > self.max_silence.value || timing.age > max_age
    }

    /// Returns whether the transfer is late and a hedge can help, or its worker has failed.
    pub fn should_hedge(&self, timing: TransferTiming) -> bool {
        (self.is_late(timing) && self.credit_bytes > 0 && !self.is_congested)
            || timing.silence > MIN_FAILOVER_DELAY.max(2 * self.max_silence.value)
    }

    /// Returns whether to hedge the few blobs of a transfer that the consumer waits for. After a
    /// burst of congestion, the delays of [`Self::should_hedge`] are long enough to leave a gap.
    pub fn should_hedge_awaited_blobs(&self, timing: TransferTiming) -> bool {
        timing.silence > MAX_AWAITED_SILENCE && self.awaited_credit_bytes > 0
    }
}

pub(super) fn count_mebibytes(byte_count: usize) -> u32 {
    byte_count.div_ceil(1 << 20) as u32
}

#[cfg(test)]
mod tests {
    use super::*;

    fn create_policy(duration_ms: u64) -> HedgePolicy {
        create_policy_with_silence(duration_ms, duration_ms)
    }

    fn create_policy_with_silence(duration_ms: u64, silence_ms: u64) -> HedgePolicy {
        let mut policy = HedgePolicy::new();
        let [duration, silence] = [duration_ms, silence_ms].map(Duration::from_millis);
        (0..200).for_each(|_| policy.record_transfer(1 << 20, duration, silence));
        policy
    }

    fn create_timing(mebibytes: usize, age_ms: u64, silence_ms: u64) -> TransferTiming {
        let [age, silence] = [age_ms, silence_ms].map(Duration::from_millis);
        TransferTiming { byte_count: mebibytes << 20, age, silence }
    }

    #[test]
    fn delay_adapts_to_a_saturated_link() {
        assert!(create_policy(2).should_hedge(create_timing(1, 90, 90)));
        assert!(!create_policy(55).should_hedge(create_timing(1, 90, 90)));
        assert!(create_policy(55).should_hedge(create_timing(1, 120, 120)));
    }

    #[test]
    fn silence_is_hedged_sooner_than_slow_transfers_end() {
        let timing = create_timing(1, 70, 70);
        assert!(!create_policy_with_silence(100, 40).should_hedge(timing));
        assert!(create_policy_with_silence(100, 10).should_hedge(timing));
    }

    #[test]
    fn queueing_at_busy_workers_is_not_hedged() {
        let mut policy = HedgePolicy::new();
        for index in 0..500 {
            let duration = Duration::from_millis(if index % 10 == 0 { 200 } else { 20 });
            policy.record_transfer(1 << 20, duration, duration);
        }
        assert!(!policy.should_hedge(create_timing(1, 200, 200)));
        assert!(policy.should_hedge(create_timing(1, 410, 410)));
    }

    #[test]
    fn awaited_blobs_are_hedged_after_a_fixed_silence_with_their_own_credit() {
        let (mut policy, timing) = (create_policy(200), create_timing(1, 50, 50));
        assert!(policy.should_hedge_awaited_blobs(timing) && !policy.should_hedge(timing));
        assert!(!policy.should_hedge_awaited_blobs(create_timing(1, 300, 30)));
        policy.record_hedge(MAX_CREDIT_BYTES as usize);
        assert!(policy.should_hedge_awaited_blobs(timing));
        policy.record_awaited_hedge(MAX_CREDIT_BYTES as usize);
        assert!(!policy.should_hedge_awaited_blobs(timing));
    }

    #[test]
    fn transfers_that_are_late_together_wait_for_failover() {
        let (mut policy, late_timing) = (HedgePolicy::new(), create_timing(1, 300, 300));
        for (count, late_count, expected) in [(32, 32, false), (32, 8, true), (8, 8, true)] {
            let choose_timing =
                |index| if index < late_count { late_timing } else { create_timing(1, 10, 0) };
            policy.detect_congestion((0..count).map(choose_timing));
            assert_eq!(policy.should_hedge(late_timing), expected);
            assert!(policy.should_hedge(create_timing(1, 1100, 1100)));
        }
    }

    #[test]
    fn slow_transfer_is_late_unless_it_is_large() {
        assert!(create_policy(2).should_hedge(create_timing(1, 500, 0)));
        assert!(!create_policy(2).should_hedge(create_timing(128, 500, 0)));
    }

    #[test]
    fn only_failover_proceeds_without_credit() {
        let mut policy = create_policy(2);
        policy.record_hedge(MAX_CREDIT_BYTES as usize);
        assert!(!policy.should_hedge(create_timing(1, 900, 900)));
        assert!(policy.should_hedge(create_timing(1, 1100, 1100)));
        policy.record_transfer(1 << 20, Duration::from_millis(2), Duration::ZERO);
        assert!(policy.should_hedge(create_timing(1, 900, 900)));
    }
}
