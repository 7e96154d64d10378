//! Sends the parts of concurrent requests in shared messages.
//!
//! A wave is one message to each node that has waiting parts. It leaves at once if no earlier wave
//! is unanswered, and otherwise after a delay that is proportional to the previous wave's size. So
//! an idle coordinator adds no latency, a busy one spends under half a core on each kind of
//! message, and a silent node delays no wave by more than that interval.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{NodeId, Result};
use pinrank_rpc::trace::RequestId;
use tokio::sync::{mpsc, oneshot};
use tokio::task::JoinSet;
use tokio::time::{Instant, timeout_at};

use super::health::NodeHealth;
use super::metrics;
use super::reply_budget::ReplyBudget;
use crate::search::placement::Member;
use crate::search::protocol::{Part, PartBatch, Refusal};

/// The CPU time of a request and its reply on a small machine.
const MESSAGE_COST: Duration = Duration::from_micros(150);
/// The interval between waves for each node of a wave. At [`MESSAGE_COST`], the waves to a group
/// of 30 nodes would take two cores of a small machine. See journal/full-scale.md.
const INTERVAL_PER_NODE: Duration = Duration::from_micros(350);
/// Unanswered messages show that parts would wait for a scan pass anyway. So a small wave is paced
/// as if it had that many messages, up to this count.
const MAX_PACING_BACKLOG: usize = 16;

/// A part with its destination. Dropping the receiver of `sender` cancels it.
pub(super) struct OutgoingPart<P: Part> {
    pub node: Arc<Member>,
    pub part: P,
    pub waits_for_loads: bool,
    pub request_id: Option<RequestId>,
    pub sender: oneshot::Sender<Result<P::Output, Refusal>>,
}

/// The index of the group that a request prefers. Its reference count is the group's load.
pub(super) type GroupTicket = Arc<usize>;

#[derive(Default)]
struct GroupBalancer {
    tickets: Vec<GroupTicket>,
    last_index: usize,
}

impl GroupBalancer {
    /// Chooses the group with the fewest running requests per node, rotating among equals.
    fn choose_group(&mut self, groups: &[Vec<Arc<Member>>]) -> GroupTicket {
        let group_count = groups.len();
        self.tickets.extend((self.tickets.len()..group_count).map(Arc::new));
        let get_load =
            |&index: &usize| (Arc::strong_count(&self.tickets[index]) << 16) / groups[index].len();
        let indexes = (1..=group_count).map(|offset| (self.last_index + offset) % group_count);
        self.last_index = indexes.min_by_key(get_load).expect("routes have at least one group");
        self.tickets[self.last_index].clone()
    }
}

#[derive(Default)]
struct GroupSelection {
    wave_balancer: GroupBalancer,
    bulk_balancer: GroupBalancer,
    /// The group of the wave that has not left yet.
    wave_group: Option<GroupTicket>,
}

pub(super) struct WaveSender<P: Part> {
    health: Arc<NodeHealth>,
    queue: mpsc::UnboundedSender<Vec<OutgoingPart<P>>>,
    selection: Arc<Mutex<GroupSelection>>,
    bulk_budget: ReplyBudget,
}

impl<P: Part> WaveSender<P> {
    pub fn start(health: Arc<NodeHealth>) -> Self {
        let (queue, receiver) = mpsc::unbounded_channel();
        let selection: Arc<Mutex<_>> = Arc::default();
        tokio::spawn(send_waves(health.clone(), receiver, selection.clone()));
        Self { health, queue, selection, bulk_budget: ReplyBudget::default() }
    }

    /// Chooses the group of a request. All requests of one wave get the same group.
    pub fn choose_group(&self, groups: &[Vec<Arc<Member>>], is_bulk: bool) -> GroupTicket {
        let GroupSelection { wave_balancer, bulk_balancer, wave_group } =
            &mut *self.selection.lock();
        if is_bulk {
            return bulk_balancer.choose_group(groups);
        }
        wave_group.get_or_insert_with(|| wave_balancer.choose_group(groups)).clone()
    }

    /// Adds `parts` to the next wave. A message is answered as a whole, so a part that is slow by
    /// nature gets a message of its own.
    pub fn send_parts(&self, mut parts: Vec<OutgoingPart<P>>, is_bulk: bool) {
        for part in parts.extract_if(.., |part| is_bulk || part.waits_for_loads) {
            match is_bulk {
                true => tokio::spawn(self.bulk_budget.clone().run_call(
                    part.part.estimate_reply_bytes(),
                    send_message::<P, true>(self.health.clone(), vec![part]),
                )),
                false => tokio::spawn(send_message::<P, false>(self.health.clone(), vec![part])),
            };
        }
        if !is_bulk {
            self.queue.send(parts).ok();
        }
    }
}

async fn send_waves<P: Part>(
    health: Arc<NodeHealth>,
    mut queue: mpsc::UnboundedReceiver<Vec<OutgoingPart<P>>>,
    selection: Arc<Mutex<GroupSelection>>,
) {
    let mut calls = JoinSet::new();
    let mut next_wave_time = Instant::now();
    while let Some(mut parts) = queue.recv().await {
        while calls.try_join_next().is_some() {}
        if Instant::now() < next_wave_time {
            let all_replies = async { while calls.join_next().await.is_some() {} };
            timeout_at(next_wave_time, all_replies).await.ok();
        }
        selection.lock().wave_group = None;
        parts.extend(std::iter::from_fn(|| queue.try_recv().ok()).flatten());
        let mut parts_by_node: HashMap<NodeId, Vec<_>> = HashMap::new();
        for part in parts.into_iter().filter(|part| !part.sender.is_closed()) {
            parts_by_node.entry(part.node.id).or_default().push(part);
        }
        let backlog_interval = MESSAGE_COST * calls.len().min(MAX_PACING_BACKLOG) as u32;
        next_wave_time =
            Instant::now() + backlog_interval.max(INTERVAL_PER_NODE * parts_by_node.len() as u32);
        for parts in parts_by_node.into_values() {
            calls.spawn(send_message::<P, false>(health.clone(), parts));
        }
    }
}

/// Sends `parts`, which have one destination, and cancels the call once all of them are cancelled.
async fn send_message<P: Part, const IS_BULK: bool>(
    health: Arc<NodeHealth>,
    parts: Vec<OutgoingPart<P>>,
) {
    metrics::MESSAGES.inc();
    metrics::PARTS.inc_by(parts.len() as u64);
    let (node, waits_for_loads) = (parts[0].node.clone(), parts[0].waits_for_loads);
    let request_ids = parts.iter().filter_map(|part| part.request_id).collect();
    let (parts, mut senders): (Vec<_>, Vec<_>) =
        parts.into_iter().map(|outgoing| (outgoing.part, outgoing.sender)).unzip();
    let batch = PartBatch::<P, IS_BULK> { parts, waits_for_loads, request_ids };
    let cancellation = async {
        for sender in &mut senders {
            sender.closed().await;
        }
    };
    let response = tokio::select! {
        response = health.call_node(&node, &batch, !IS_BULK && !waits_for_loads) => response,
        () = cancellation => return,
    };
    match response {
        Ok(results) => {
            for (sender, result) in senders.into_iter().zip(results) {
                sender.send(result).ok();
            }
        }
        Err(error) => {
            for sender in senders {
                sender.send(Err(error.clone().into())).ok();
            }
        }
    }
}
