//! Tells a paused, cut-off or degraded peer from a busy one, by its answers to pings.

use std::time::Duration;

use pinrank_core::{Error, Result};
use tokio::time::Instant;

use super::LatencyEstimate;

/// A ping is late after this margin plus twice the mean round trip.
const LATENESS_MARGIN: Duration = Duration::from_millis(25);
/// A peer that is silent for this long is presumed dead. It is far above any delay that load alone
/// causes, because failover from a dead peer is the one repeat that no budget limits.
const UNREACHABLE_SILENCE: Duration = Duration::from_secs(1);

/// What pings show about a peer, from best to worst.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum PeerState {
    /// Nothing is known against it.
    Responsive,
    /// It answers, but reports that it cannot do its job.
    Degraded,
    /// Its ping is late, or it failed a call and has not answered a ping since.
    Late,
    /// Its last ping failed, or has been unanswered for a second.
    Unreachable,
}

#[derive(Default)]
pub(crate) struct PeerHealth {
    pub is_suspect: bool,
    /// The error and the end of the last ping, if it failed.
    failure: Option<(Error, Instant)>,
    is_degraded: bool,
    round_trip: LatencyEstimate,
    last_reply_time: Option<Instant>,
    last_ping_time: Option<Instant>,
    /// Whether the ping of `last_ping_time` is unanswered.
    is_ping_pending: bool,
}

impl PeerHealth {
    /// Records the reply to any call.
    pub fn record_reply(&mut self, now: Instant) {
        self.last_reply_time = Some(now);
    }

    pub fn record_ping(&mut self, now: Instant) {
        (self.last_ping_time, self.is_ping_pending) = (Some(now), true);
    }

    /// Records the end of a ping: whether the peer is degraded, or why it did not answer.
    pub fn record_ping_outcome(&mut self, outcome: Result<bool>, now: Instant) {
        self.is_ping_pending = false;
        self.failure = outcome.as_ref().err().map(|error| (error.clone(), now));
        if let (Ok(is_degraded), Some(start_time)) = (outcome, self.last_ping_time) {
            (self.is_suspect, self.is_degraded) = (false, is_degraded);
            self.round_trip.record_sample(now - start_time);
        }
    }

    pub fn has_replied_since(&self, time: Instant) -> bool {
        self.last_reply_time >= Some(time)
    }

    /// Returns the error of the last ping, if that failed after `time`.
    pub fn get_failure_since(&self, time: Instant) -> Option<Error> {
        self.failure.clone().filter(|failure| failure.1 > time).map(|(error, _)| error)
    }

    pub fn was_pinged_since(&self, time: Instant) -> bool {
        self.last_ping_time >= Some(time)
    }

    /// Returns for how long the peer has answered nothing although a ping is pending.
    pub fn get_silence(&self, now: Instant) -> Duration {
        let start_time = self.last_ping_time.max(self.last_reply_time);
        start_time.filter(|_| self.is_ping_pending).map_or(Duration::ZERO, |time| now - time)
    }

    /// Returns the state of the peer if its silence has lasted for `silence`.
    pub fn get_state(&self, silence: Duration) -> PeerState {
        let max_round_trip = LATENESS_MARGIN + 2 * self.round_trip.get_mean().unwrap_or_default();
        if self.failure.is_some() || silence >= UNREACHABLE_SILENCE {
            PeerState::Unreachable
        } else if self.is_suspect || silence > max_round_trip {
            PeerState::Late
        } else if self.is_degraded {
            PeerState::Degraded
        } else {
            PeerState::Responsive
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn state_follows_the_silence_and_the_last_ping() {
        let (mut health, origin) = (PeerHealth::default(), Instant::now());
        let get_time = |milliseconds| origin + Duration::from_millis(milliseconds);
        let get_state = |health: &PeerHealth, milliseconds| {
            health.get_state(health.get_silence(get_time(milliseconds)))
        };
        assert_eq!(get_state(&health, 5000), PeerState::Responsive);
        health.record_ping(origin);
        assert_eq!(get_state(&health, 20), PeerState::Responsive);
        assert_eq!(get_state(&health, 30), PeerState::Late);
        assert_eq!(get_state(&health, 1000), PeerState::Unreachable);
        health.record_reply(get_time(1000));
        assert_eq!(get_state(&health, 1010), PeerState::Responsive);
        health.record_ping_outcome(Ok(true), get_time(1010));
        assert_eq!(get_state(&health, 5000), PeerState::Degraded);
        health.record_ping_outcome(Err(Error::unavailable("refused")), get_time(5000));
        assert_eq!(get_state(&health, 5000), PeerState::Unreachable);
    }
}
