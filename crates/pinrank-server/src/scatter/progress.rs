//! Which segments of one request are covered, requested or still unassigned.

use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use pinrank_core::{ErrorCode, FileId, NodeId, Result};
use tokio::time::Instant;

use super::coverage::Reply;
use super::hedging::HedgePolicy;
use super::metrics;
use super::node_choice::{Availability, NodeChooser, SegmentHistory};
use crate::search::placement::Member;
use crate::search::protocol::Refusal;

/// A part that has been sent and not answered.
pub(super) struct Attempt {
    pub node: Arc<Member>,
    pub segment_indexes: Vec<usize>,
    pub waits_for_loads: bool,
    start_time: Instant,
    /// Whether the request has stopped relying on this attempt. Its reply is still accepted.
    is_overdue: bool,
}

/// New attempts, by node and [`Attempt::waits_for_loads`].
#[derive(Default)]
struct Assignment(HashMap<(NodeId, bool), Attempt>);

impl Assignment {
    fn add_segment(&mut self, index: usize, node: &Arc<Member>, waits_for_loads: bool) {
        let attempt = self.0.entry((node.id, waits_for_loads)).or_insert_with(|| Attempt {
            node: node.clone(),
            segment_indexes: Vec::new(),
            waits_for_loads,
            start_time: Instant::now(),
            is_overdue: false,
        });
        attempt.segment_indexes.push(index);
    }
}

/// The progress of one request. Each uncovered segment is either in `unassigned` or in exactly one
/// attempt that is not overdue.
pub(super) struct Progress<'a, T> {
    segments: &'a [FileId],
    is_covered: Vec<bool>,
    /// By segment index. A segment needs one only if its preferred owner does not simply answer.
    histories: HashMap<usize, SegmentHistory>,
    pub uncovered_count: usize,
    pub unassigned: Vec<usize>,
    /// `None` once the attempt is answered.
    pub attempts: Vec<Option<Attempt>>,
    pub replies: Vec<Reply<T>>,
}

impl<'a, T> Progress<'a, T> {
    pub fn new(segments: &'a [FileId]) -> Self {
        Self {
            segments,
            is_covered: vec![false; segments.len()],
            histories: HashMap::default(),
            uncovered_count: segments.len(),
            unassigned: (0..segments.len()).collect(),
            attempts: Vec::new(),
            replies: Vec::new(),
        }
    }

    /// Groups the unassigned segments into attempts, which the caller appends to `attempts`.
    pub fn assign_segments(&mut self, chooser: &NodeChooser) -> Result<Vec<Attempt>> {
        let mut assignment = Assignment::default();
        if self.attempts.is_empty() {
            self.assign_to_ready_owners(chooser, &mut assignment);
        }
        for index in std::mem::take(&mut self.unassigned) {
            if self.is_covered[index] {
                continue;
            }
            let create_history = || SegmentHistory::new(self.segments[index], None);
            let history = self.histories.entry(index).or_insert_with(create_history);
            let Some((availability, node)) = chooser.choose_node(history)? else {
                self.unassigned.push(index);
                continue;
            };
            history.record_start(&node);
            // Parts for suspect nodes share messages, because overload can make all nodes suspect.
            let waits_for_loads =
                availability == Availability::Loading || history.needs_own_message(&node);
            assignment.add_segment(index, &node, waits_for_loads);
        }
        Ok(assignment.0.into_values().collect())
    }

    /// The usual case, in which health is checked for each node instead of each segment.
    fn assign_to_ready_owners(&mut self, chooser: &NodeChooser, assignment: &mut Assignment) {
        self.unassigned.retain(|&index| {
            let owner = chooser.routes.find_owner(self.segments[index], chooser.group_index);
            owner.inspect(|owner| assignment.add_segment(index, owner, false)).is_none()
        });
        let delayed = assignment.0.extract_if(|_, attempt| !chooser.is_ready(&attempt.node));
        self.unassigned.extend(delayed.flat_map(|(_, attempt)| attempt.segment_indexes));
    }

    /// Returns the history of a segment that has been requested from `node`.
    fn get_history(&mut self, index: usize, node: &Arc<Member>) -> &mut SegmentHistory {
        let create_history = || SegmentHistory::new(self.segments[index], Some(node.clone()));
        self.histories.entry(index).or_insert_with(create_history)
    }

    pub fn record_result(
        &mut self,
        attempt_index: usize,
        result: Result<T, Refusal>,
        track_loads: impl FnOnce(&Arc<Member>, &[FileId]),
    ) -> Result<()> {
        let Attempt { node, segment_indexes, is_overdue, .. } =
            self.attempts[attempt_index].take().expect("an attempt is answered once");
        let refusal = match result {
            Ok(output) => {
                let accept_segment =
                    |&index: &usize| !std::mem::replace(&mut self.is_covered[index], true);
                let is_accepted: Vec<_> = segment_indexes.iter().map(accept_segment).collect();
                let accepted_count = is_accepted.iter().filter(|&&is_accepted| is_accepted).count();
                if accepted_count > 0 {
                    self.uncovered_count -= accepted_count;
                    self.replies.push(Reply { segment_indexes, is_accepted, output });
                }
                return Ok(());
            }
            Err(Refusal::Failed(error)) if error.code == ErrorCode::InvalidArgument => {
                return Err(error);
            }
            Err(refusal) => refusal,
        };
        metrics::REFUSALS.inc();
        if let Refusal::Loading(segments) = &refusal {
            track_loads(&node, segments);
        }
        for &index in &segment_indexes {
            self.get_history(index, &node).record_refusal(&node, &refusal);
        }
        if !is_overdue {
            self.unassigned.extend(segment_indexes);
        }
        Ok(())
    }

    /// Reassigns the segments of unresponsive nodes and, within the hedge budget, of slow nodes.
    pub fn check_attempts(
        &mut self,
        is_unresponsive: impl Fn(&Member) -> bool,
        policy: &mut HedgePolicy,
        min_hedge_delay: Duration,
    ) {
        let hedge_delay = policy.get_delay().max(min_hedge_delay);
        let mut overdue = Vec::new();
        for attempt in self.attempts.iter_mut().flatten() {
            let is_unresponsive = is_unresponsive(&attempt.node);
            let is_slow = attempt.start_time.elapsed() >= hedge_delay;
            if !attempt.is_overdue && (is_unresponsive || (is_slow && policy.try_acquire_hedge())) {
                metrics::HEDGES.inc();
                attempt.is_overdue = true;
                let indexes = attempt.segment_indexes.iter();
                overdue.extend(indexes.map(|&index| (index, attempt.node.clone())));
            }
        }
        for (index, node) in overdue {
            // The history keeps the segment from being requested from `node` again.
            self.get_history(index, &node);
            self.unassigned.push(index);
        }
    }
}
