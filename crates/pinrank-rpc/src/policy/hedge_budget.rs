//! Bounds the work that hedges add, so that they cannot multiply an overload.

use parking_lot::Mutex;
use tokio::time::Instant;

/// The credit that time alone adds. A request that is stuck while no other arrives still gets its
/// hedge.
const CREDIT_PER_SECOND: f64 = 2.0;

/// A token bucket. Its unit is the work of one request.
#[derive(Debug)]
pub struct HedgeBudget {
    credit_per_request: f64,
    max_credit: f64,
    /// The credit, and when time last added to it.
    state: Mutex<(f64, Option<Instant>)>,
}

impl HedgeBudget {
    /// The usual share of the work that may be repeated.
    pub const DEFAULT_RATIO: f64 = 0.05;

    /// Allows hedges for `ratio` of the requests, and for `max_burst` requests at once.
    pub fn new(ratio: f64, max_burst: u32) -> Self {
        let max_credit = max_burst.into();
        Self { credit_per_request: ratio, max_credit, state: Mutex::new((max_credit, None)) }
    }

    /// Adds the credit of one request.
    pub fn record_request(&self) {
        let (credit, _) = &mut *self.state.lock();
        *credit = self.max_credit.min(*credit + self.credit_per_request);
    }

    /// Takes the credit to repeat the fraction `share` of a request, if there is enough.
    pub fn try_spend(&self, share: f64, now: Instant) -> bool {
        let (credit, refill_time) = &mut *self.state.lock();
        let elapsed = now - refill_time.replace(now).unwrap_or(now);
        *credit = self.max_credit.min(*credit + elapsed.as_secs_f64() * CREDIT_PER_SECOND);
        let is_allowed = *credit >= share;
        *credit -= if is_allowed { share } else { 0.0 };
        is_allowed
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;

    #[test]
    fn requests_and_time_replenish_the_credit_up_to_the_burst() {
        let (budget, now) = (HedgeBudget::new(0.125, 32), Instant::now());
        let count_hedges = |share, now| (0..999).filter(|_| budget.try_spend(share, now)).count();
        assert_eq!(count_hedges(1.0, now), 32);
        (0..16).for_each(|_| budget.record_request());
        assert_eq!(count_hedges(0.25, now), 8);
        assert_eq!(count_hedges(1.0, now + Duration::from_secs(1)), 2);
        assert_eq!(count_hedges(1.0, now + Duration::from_secs(999)), 32);
    }
}
