//! Lets the concurrent partitions of an ordered scan share one sort.
//! See journal/bugs/ordered-partitions-sorted-again.md.

use std::ops::Range;
use std::sync::atomic::{AtomicU64, Ordering};
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use pinrank_core::{Result, SnapshotId, TokenId};
use pinrank_table::{ExcludedRows, Snapshot};

use super::{AggregatedRows, SearchCluster};
use crate::Aggregation;
use crate::protocol::MAX_INTERACTIVE_HIT_COUNT;

/// All that determines an order. It has the token too, so that no token waits for another's sort.
#[derive(PartialEq)]
struct OrderKey {
    token_id: Option<TokenId>,
    snapshot_id: SnapshotId,
    order_by: Arc<str>,
    filter: Option<String>,
    excluded_rows: Option<ExcludedRows>,
}

struct SharedOrder {
    key: OrderKey,
    /// The greatest end of its requests' ranges.
    max_limit: AtomicU64,
    /// It is locked during a sort.
    state: tokio::sync::Mutex<SortState>,
}

#[derive(Default)]
struct SortState {
    last_sort: Option<AggregatedRows>,
    /// Whether a sort for `max_limit` has failed, so that each request sorts only its own rows.
    has_failed: bool,
}

/// Only the requests that wait for an order keep it, so it needs no eviction.
#[derive(Default)]
pub(super) struct SharedOrders(Mutex<Vec<Weak<SharedOrder>>>);

impl SharedOrders {
    fn get_order(&self, key: OrderKey) -> Arc<SharedOrder> {
        let mut orders = self.0.lock();
        orders.retain(|order| order.strong_count() > 0);
        if let Some(order) = orders.iter().filter_map(Weak::upgrade).find(|order| order.key == key)
        {
            return order;
        }
        let order = Arc::new(SharedOrder { key, max_limit: 0.into(), state: Default::default() });
        orders.push(Arc::downgrade(&order));
        order
    }
}

impl SearchCluster {
    /// Like [`Self::aggregate_rows`] for an order, but returns only the addresses of `rows`. Beyond the
    /// first rows, a request waits for the running sort of its order, and for at most one more.
    pub async fn sort_rows(
        &self,
        snapshot: &Snapshot,
        filter: Option<&str>,
        order_by: Arc<str>,
        rows: Range<u64>,
        reserve_memory: impl Fn(usize) -> Result<()>,
    ) -> Result<AggregatedRows> {
        let sort = |limit| {
            let aggregation = Aggregation::Sort { order_by: order_by.clone(), limit };
            self.aggregate_rows(snapshot, filter, aggregation, &reserve_memory)
        };
        if rows.start == 0 || rows.end <= MAX_INTERACTIVE_HIT_COUNT as u64 {
            return Ok(sort(rows.end).await?.select_rows(&rows));
        }
        let order = self.state.shared_orders.get_order(OrderKey {
            token_id: self.token_id,
            snapshot_id: snapshot.id,
            order_by: order_by.clone(),
            filter: filter.map(str::to_owned),
            excluded_rows: snapshot.exclusion.as_ref().map(|exclusion| exclusion.rows.clone()),
        });
        order.max_limit.fetch_max(rows.end, Ordering::Relaxed);
        let mut state = order.state.lock().await;
        state
            .last_sort
            .take_if(|last| (last.addresses.len() as u64) < rows.end.min(last.match_count));
        let max_limit = order.max_limit.load(Ordering::Relaxed);
        if state.last_sort.is_none() && max_limit > rows.end && !state.has_failed {
            // Later rows can exceed a limit that these do not.
            state.last_sort = sort(max_limit).await.ok();
            state.has_failed = state.last_sort.is_none();
        }
        let sorted = match state.last_sort.take() {
            Some(sorted) => sorted,
            None => sort(rows.end).await?,
        };
        Ok(state.last_sort.insert(sorted).select_rows(&rows))
    }
}

impl AggregatedRows {
    fn select_rows(&self, rows: &Range<u64>) -> Self {
        let [start, end] =
            [rows.start, rows.end].map(|index| index.min(self.addresses.len() as u64) as usize);
        let addresses = self.addresses[start..end].to_vec();
        Self { match_count: self.match_count, addresses, counts: Vec::new() }
    }
}
