//! Decides when a transfer is late enough to repeat on another replica.
//!
//! The delay follows the durations of the stream's own transfers. When the receiver's link is the
//! bottleneck, all of them are slow, so none of them is late. They keep receiving bytes, though, so a
//! silence can be recognized sooner than a slow transfer.

use std::time::Duration;

/// Shorter silences are ordinary scheduling delays on a busy machine.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(40);
const MAX_HEDGE_DELAY: Duration = Duration::from_secs(4);
/// A silence shorter than the hedge delay is unusual if it exceeds both this duration and this
/// multiple of the mean of the transfers' longest silences. See journal/fetch-scheduling.md.
const MIN_UNUSUAL_SILENCE: Duration = Duration::from_millis(60);
const UNUSUAL_SILENCE_FACTOR: u32 = 4;
/// The blobs that the consumer waits for are hedged after this silence, however slow the others are.
const MAX_AWAITED_SILENCE: Duration = Duration::from_millis(40);
const INITIAL_MEAN_DURATION: Duration = Duration::from_millis(50);
/// A worker that is silent for this long has failed, and failover needs no credit.
const MIN_FAILOVER_DELAY: Duration = Duration::from_secs(1);
/// Hedges add at most one byte for this many received bytes, after an initial burst.
const RECEIVED_BYTES_PER_CREDIT: usize = 20;
/// Awaited blobs have their own credit, this much smaller, because congestion exhausts the other.
const AWAITED_CREDIT_DIVISOR: isize = 4;
const MAX_CREDIT_BYTES: isize = 32 << 20;

/// The progress of a running transfer.
#[derive(Clone, Copy)]
pub(super) struct TransferTiming {
    pub byte_count: usize,
    /// The time since the transfer started.
    pub age: Duration,
    /// The time since it last received bytes.
    pub silence: Duration,
}

pub(super) struct HedgePolicy {
    mean_duration: Duration,
    mean_longest_silence: Duration,
    /// May be overdrawn, so that a blob of any size can be hedged.
    credit_bytes: isize,
    awaited_credit_bytes: isize,
}

impl HedgePolicy {
    pub fn new() -> Self {
        Self {
            mean_duration: INITIAL_MEAN_DURATION,
            mean_longest_silence: INITIAL_MEAN_DURATION,
            credit_bytes: MAX_CREDIT_BYTES,
            awaited_credit_bytes: MAX_CREDIT_BYTES / AWAITED_CREDIT_DIVISOR,
        }
    }

    pub fn record_success(
        &mut self,
        byte_count: usize,
        duration: Duration,
        longest_silence: Duration,
    ) {
        // The cap keeps one paused worker from raising the delay for the others.
        let sample = duration.min(2 * self.get_delay());
        self.mean_duration = (15 * self.mean_duration + sample) / 16;
        self.mean_longest_silence =
            (15 * self.mean_longest_silence + longest_silence.min(sample)) / 16;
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

    /// A transfer is late if it is silent for the delay, or takes twice the delay for each MiB.
    /// An unusual silence is weaker evidence, so it may use only half of the credit.
    pub fn should_hedge(&self, timing: TransferTiming) -> bool {
        let delay = self.get_delay();
        let max_age = 2 * delay * timing.byte_count.div_ceil(1 << 20) as u32;
        let is_late = timing.silence > delay || timing.age > max_age;
        let is_silence_unusual = timing.silence
            > MIN_UNUSUAL_SILENCE.max(UNUSUAL_SILENCE_FACTOR * self.mean_longest_silence);
        (is_silence_unusual && self.credit_bytes > MAX_CREDIT_BYTES / 2)
            || (is_late && self.credit_bytes > 0)
            || timing.silence > MIN_FAILOVER_DELAY.max(2 * delay)
    }

    /// Returns whether to hedge the few blobs of a transfer that the consumer waits for. After a
    /// burst of congestion, the delays of [`Self::should_hedge`] are long enough to leave a gap.
    pub fn should_hedge_awaited_blobs(&self, timing: TransferTiming) -> bool {
        timing.silence > MAX_AWAITED_SILENCE && self.awaited_credit_bytes > 0
    }

    fn get_delay(&self) -> Duration {
        (2 * self.mean_duration).clamp(MIN_HEDGE_DELAY, MAX_HEDGE_DELAY)
    }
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
        (0..200).for_each(|_| policy.record_success(1 << 20, duration, silence));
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
    fn unusual_silence_is_hedged_early_with_half_of_the_credit() {
        let timing = create_timing(1, 70, 70);
        assert!(!create_policy_with_silence(100, 30).should_hedge(timing));
        let mut policy = create_policy_with_silence(100, 10);
        assert!(policy.should_hedge(timing));
        policy.record_hedge(MAX_CREDIT_BYTES as usize / 2);
        assert!(!policy.should_hedge(timing));
        assert!(policy.should_hedge(create_timing(1, 210, 210)));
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
        policy.record_success(1 << 20, Duration::from_millis(2), Duration::ZERO);
        assert!(policy.should_hedge(create_timing(1, 900, 900)));
    }
}
