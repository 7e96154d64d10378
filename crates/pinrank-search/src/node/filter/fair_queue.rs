//! Divides the time of some threads among flows, and a flow's time among its slices.

use std::collections::BTreeMap;
use std::time::Duration;

use foldhash::HashMap;

use crate::Priority;
use crate::node::admission::Flow;

/// An interactive flow gets this many times the time of a batch flow, as in the scan.
const INTERACTIVE_WEIGHT: u32 = 3;

struct FlowEntry<T> {
    /// By the time that their evaluation has run, and then by arrival.
    slices: BTreeMap<(Duration, u64), T>,
    running_count: u32,
    /// The queue's virtual time when the flow was added, plus the weighted time of its slices since.
    virtual_time: Duration,
    mean_duration: Duration,
}

/// The flow with the least virtual time goes first, so a new one waits only for the running slices.
pub(super) struct FairQueue<T> {
    flows: HashMap<Flow, FlowEntry<T>>,
    /// That of the last flow that was served.
    virtual_time: Duration,
    /// The mean of all flows' slices, with which a new flow starts.
    mean_duration: Duration,
    last_sequence_number: u64,
}

impl<T> Default for FairQueue<T> {
    fn default() -> Self {
        let (flows, virtual_time, mean_duration, last_sequence_number) = Default::default();
        Self { flows, virtual_time, mean_duration, last_sequence_number }
    }
}

impl<T> FairQueue<T> {
    /// Within `flow`, the slice with the least `run_time` goes first.
    pub fn push_slice(&mut self, flow: Flow, run_time: Duration, slice: T) {
        self.last_sequence_number += 1;
        let entry = self.flows.entry(flow).or_insert_with(|| FlowEntry {
            slices: BTreeMap::new(),
            running_count: 0,
            virtual_time: self.virtual_time,
            mean_duration: self.mean_duration,
        });
        entry.slices.insert((run_time, self.last_sequence_number), slice);
    }

    /// Removes the next slice. [`Self::complete_slice`] must follow.
    pub fn pop_slice(&mut self) -> Option<(Flow, T)> {
        let waiting = self.flows.iter_mut().filter(|(_, entry)| !entry.slices.is_empty());
        // Running slices count too, or else one flow would get all threads that become free together.
        let (&flow, entry) = waiting.min_by_key(|&(&flow, ref entry)| {
            let running_time = weigh_duration(flow, entry.mean_duration * entry.running_count);
            (entry.virtual_time + running_time, entry.running_count)
        })?;
        let (_, slice) = entry.slices.pop_first()?;
        entry.running_count += 1;
        self.virtual_time = self.virtual_time.max(entry.virtual_time);
        // An idle flow is kept while it is ahead, so that a pause between two slices gains it nothing.
        self.flows.retain(|_, entry| !entry.is_idle() || entry.virtual_time > self.virtual_time);
        Some((flow, slice))
    }

    /// Charges `flow` for a slice that took `duration`, or that was cancelled before it ran.
    pub fn complete_slice(&mut self, flow: Flow, duration: Option<Duration>) {
        let entry = self.flows.get_mut(&flow).expect("a flow with a running slice is kept");
        entry.running_count -= 1;
        if let Some(duration) = duration {
            entry.virtual_time += weigh_duration(flow, duration);
            for mean in [&mut entry.mean_duration, &mut self.mean_duration] {
                *mean = (*mean * 63 + duration) / 64;
            }
        }
        if self.flows.values().all(FlowEntry::is_idle) {
            self.flows.clear();
        }
    }

    /// Estimates the thread time of the waiting slices of the flows that satisfy `is_counted`.
    pub fn estimate_waiting_time(&self, is_counted: impl Fn(Flow) -> bool) -> Duration {
        let counted = self.flows.iter().filter(|&(&flow, _)| is_counted(flow));
        counted.map(|(_, entry)| entry.mean_duration * entry.slices.len() as u32).sum()
    }

    #[cfg(test)]
    pub fn set_mean_duration(&mut self, duration: Duration) {
        self.mean_duration = duration;
    }
}

impl<T> FlowEntry<T> {
    fn is_idle(&self) -> bool {
        self.slices.is_empty() && self.running_count == 0
    }
}

fn weigh_duration(flow: Flow, duration: Duration) -> Duration {
    match flow.priority {
        Priority::Interactive => duration,
        Priority::Batch => duration * INTERACTIVE_WEIGHT,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::node::admission::tests::create_flow;

    /// Each slice is its duration. Returns the flows of the next `count` slices.
    fn run_slices(queue: &mut FairQueue<Duration>, count: usize) -> Vec<Flow> {
        let run_slice = |_| {
            let (flow, duration) = queue.pop_slice().unwrap();
            queue.complete_slice(flow, Some(duration));
            flow
        };
        (0..count).map(run_slice).collect()
    }

    #[test]
    fn flows_share_the_time_by_priority_whatever_their_slices() {
        let mut queue = FairQueue::default();
        let flows = [
            (create_flow(1, Priority::Batch), 5),
            (create_flow(1, Priority::Interactive), 5),
            (create_flow(2, Priority::Interactive), 1),
        ];
        for (index, (flow, milliseconds)) in flows.into_iter().enumerate() {
            let duration = Duration::from_millis(milliseconds);
            (0..10_000).for_each(|_| queue.push_slice(flow, Duration::ZERO, duration));
            // The time before a flow's arrival is not owed to it.
            run_slices(&mut queue, 100 * usize::from(index < 2));
        }
        let served = run_slices(&mut queue, 1900);
        for ((flow, _), expected_count) in flows.into_iter().zip([100, 300, 1500]) {
            let count = served.iter().filter(|&&other| other == flow).count();
            assert!(count.abs_diff(expected_count) <= 15, "{flow:?} ran {count} slices");
        }
    }

    #[test]
    fn flows_with_one_slice_at_a_time_starve_no_other() {
        let (mut queue, duration) = (FairQueue::default(), Duration::from_millis(1));
        let [backlogged, first, second] =
            [1, 2, 3].map(|index| create_flow(index, Priority::Batch));
        for flow in [backlogged; 300].into_iter().chain([first, second]) {
            queue.push_slice(flow, Duration::ZERO, duration);
        }
        let mut backlogged_count = 0usize;
        for _ in 0..300 {
            match run_slices(&mut queue, 1)[0] {
                flow if flow == backlogged => backlogged_count += 1,
                flow => queue.push_slice(flow, Duration::ZERO, duration),
            }
        }
        assert!(backlogged_count.abs_diff(100) <= 2, "{backlogged_count}");
    }
}
