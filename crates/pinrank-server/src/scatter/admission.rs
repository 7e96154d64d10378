//! Refuses interactive searches while search nodes are congested. See journal/search-overload.md.
//!
//! A search needs every node of a group, so nodes that refused parts independently would waste
//! each other's scans. Instead they report congestion, and the coordinator refuses whole searches.

use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_core::{Error, Result};

/// Enough concurrent searches to share scan passes efficiently.
const MIN_LIMIT: f64 = 32.0;
/// Also bounds the coordinator's own work when no ranking completes to report congestion.
const MAX_LIMIT: f64 = 384.0;
/// The change of the limit for each ranking: -20% or +10% in one round trip.
const CONGESTED_STEP: f64 = 0.2;
const UNCONGESTED_STEP: f64 = 0.1;

/// Counts as a running search until it is dropped.
#[derive(Debug)]
pub struct SearchPermit {
    /// Whether the search was admitted well below the limit, so that extra work delays no other.
    pub has_spare_capacity: bool,
    _permits: Arc<()>,
}

/// An adaptive limit on the number of running searches.
pub(super) struct ConcurrencyLimit {
    /// Each permit holds one reference.
    permits: Arc<()>,
    limit: Mutex<f64>,
}

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self { permits: Arc::default(), limit: Mutex::new(MAX_LIMIT) }
    }
}

impl ConcurrencyLimit {
    pub fn try_acquire_permit(&self) -> Result<SearchPermit> {
        let (running_count, limit) = (self.count_permits(), *self.limit.lock());
        if running_count >= limit {
            return Err(Error::overloaded(format!(
                "the search nodes are at capacity, and {running_count} searches are waiting"
            )));
        }
        let has_spare_capacity = running_count < limit / 2.0;
        Ok(SearchPermit { has_spare_capacity, _permits: self.permits.clone() })
    }

    /// Records whether any node that took part in a ranking was congested.
    pub fn record_ranking(&self, is_congested: bool) {
        let mut limit = self.limit.lock();
        *limit = match is_congested {
            true => (limit.min(self.count_permits()) - CONGESTED_STEP).max(MIN_LIMIT),
            false => (*limit + UNCONGESTED_STEP).min(MAX_LIMIT),
        };
    }

    fn count_permits(&self) -> f64 {
        (Arc::strong_count(&self.permits) - 1) as f64
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::ErrorCode;

    use super::*;

    fn acquire_permits(limit: &ConcurrencyLimit) -> Vec<SearchPermit> {
        (0..1000).map_while(|_| limit.try_acquire_permit().ok()).collect()
    }

    #[test]
    fn limit_falls_with_congestion_and_recovers_without() {
        let limit = ConcurrencyLimit::default();
        let permits = acquire_permits(&limit);
        assert_eq!(permits.len(), 384);
        (0..1002).for_each(|_| limit.record_ranking(true));
        assert_eq!(limit.try_acquire_permit().unwrap_err().code, ErrorCode::Overloaded);
        drop(permits);
        assert_eq!(acquire_permits(&limit).len(), 184);

        limit.record_ranking(true);
        assert_eq!(acquire_permits(&limit).len(), 32);
        (0..995).for_each(|_| limit.record_ranking(false));
        assert_eq!(acquire_permits(&limit).len(), 132);
    }
}
