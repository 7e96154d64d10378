//! Tells which flows have caused the backlog of the scan.

use std::sync::Arc;

use foldhash::HashMap;
use parking_lot::Mutex;

use crate::node::admission::Flow;

/// The cost of each flow's recorded scans that are not complete.
#[derive(Clone, Default)]
pub(super) struct FlowShares(Arc<Mutex<HashMap<Flow, u64>>>);

/// Keeps a scan recorded.
pub(crate) struct ScanRecord {
    shares: FlowShares,
    flow: Flow,
    cost: u64,
}

impl FlowShares {
    pub fn record_scan(&self, flow: Flow, cost: u64) -> ScanRecord {
        let cost = cost.max(1);
        *self.0.lock().entry(flow).or_default() += cost;
        ScanRecord { shares: self.clone(), flow, cost }
    }

    /// Returns whether `flow` has at least half the cost of the largest flow of its priority.
    pub fn is_dominant(&self, flow: Flow) -> bool {
        let costs = self.0.lock();
        let rivals = costs.iter().filter(|(other, _)| other.priority == flow.priority);
        let max_cost = rivals.map(|(_, &cost)| cost).max().unwrap_or(0);
        costs.get(&flow).is_some_and(|&cost| cost >= max_cost / 2)
    }
}

impl Drop for ScanRecord {
    fn drop(&mut self) {
        let mut costs = self.shares.0.lock();
        match costs[&self.flow] - self.cost {
            0 => costs.remove(&self.flow),
            cost => costs.insert(self.flow, cost),
        };
    }
}
