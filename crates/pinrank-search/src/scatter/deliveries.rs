//! Carries the results of one request's parts to its task, and wakes that only when it can act.
//!
//! A request needs all of its first parts, so only the last of them or a refusal wakes it. Whenever
//! it runs for another reason, such as a check of late parts, it finds the results so far.

use std::collections::VecDeque;
use std::future::poll_fn;
use std::sync::Arc;
use std::task::{Context, Poll, Waker};

use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use tokio::sync::oneshot;

use crate::protocol::PartResult;

/// Dropping it cancels the parts.
pub(super) struct Deliveries<T> {
    /// By the index of the part.
    receivers: Vec<oneshot::Receiver<PartResult<T>>>,
    ready_parts: Arc<Mutex<ReadyParts>>,
}

#[derive(Default)]
struct ReadyParts {
    /// In the order in which the parts ended.
    indexes: VecDeque<usize>,
    /// So many more outputs do not wake the request.
    silent_count: usize,
    waker: Option<Waker>,
}

pub(super) struct PartSender<T> {
    /// It is dropped before `signal`.
    sender: oneshot::Sender<PartResult<T>>,
    signal: EndSignal,
}

/// Lists its part as ready when it is dropped.
struct EndSignal {
    ready_parts: Arc<Mutex<ReadyParts>>,
    index: usize,
    has_output: bool,
}

impl<T> Deliveries<T> {
    pub fn new() -> Self {
        Self { receivers: Vec::new(), ready_parts: Arc::default() }
    }

    pub fn count_parts(&self) -> usize {
        self.receivers.len()
    }

    /// Returns the senders of `part_count` more parts. After a hedge, any part may be the last that
    /// is needed.
    pub fn add_parts(&mut self, part_count: usize) -> impl Iterator<Item = PartSender<T>> {
        if part_count > 0 {
            let silent_count = if self.receivers.is_empty() { part_count - 1 } else { 0 };
            self.ready_parts.lock().silent_count = silent_count;
        }
        (0..part_count).map(|_| {
            let (sender, receiver) = oneshot::channel();
            let (ready_parts, index) = (self.ready_parts.clone(), self.receivers.len());
            self.receivers.push(receiver);
            PartSender { sender, signal: EndSignal { ready_parts, index, has_output: false } }
        })
    }

    /// Returns the index and the result of the next part that has ended. It is cancel safe.
    pub async fn receive_result(&mut self) -> Result<(usize, PartResult<T>)> {
        let index = poll_fn(|context| {
            let ready_parts = &mut *self.ready_parts.lock();
            ready_parts.indexes.pop_front().map(Poll::Ready).unwrap_or_else(|| {
                ready_parts.waker = Some(context.waker().clone());
                Poll::Pending
            })
        });
        let index = index.await;
        let result = self.receivers[index].try_recv();
        Ok((index, result.map_err(|_| Error::unavailable("the coordinator is stopping"))?))
    }
}

impl<T> PartSender<T> {
    pub fn send_result(self, result: PartResult<T>) {
        let Self { sender, mut signal } = self;
        signal.has_output = result.is_ok();
        sender.send(result).ok();
    }

    pub fn is_cancelled(&self) -> bool {
        self.sender.is_closed()
    }

    pub fn poll_cancellation(&mut self, context: &mut Context<'_>) -> Poll<()> {
        self.sender.poll_closed(context)
    }
}

impl Drop for EndSignal {
    fn drop(&mut self) {
        let mut ready_parts = self.ready_parts.lock();
        ready_parts.indexes.push_back(self.index);
        let is_silent = self.has_output && ready_parts.silent_count > 0;
        ready_parts.silent_count = ready_parts.silent_count.saturating_sub(1);
        let waker = ready_parts.waker.take_if(|_| !is_silent);
        drop(ready_parts);
        waker.into_iter().for_each(Waker::wake);
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use tokio::time::sleep;

    use super::*;
    use crate::protocol::{PartOutput, Refusal};

    #[tokio::test(start_paused = true)]
    async fn only_a_refusal_or_the_last_output_wakes_the_request() {
        let mut deliveries = Deliveries::new();
        let mut senders = Vec::from_iter(deliveries.add_parts(4));
        let indexes = Arc::new(Mutex::new(Vec::new()));
        let received_indexes = indexes.clone();
        tokio::spawn(async move {
            while let Ok((index, _)) = deliveries.receive_result().await {
                received_indexes.lock().push(index);
            }
        });
        for (has_output, expected) in
            [(true, &[][..]), (false, &[3, 2]), (true, &[3, 2]), (true, &[3, 2, 1, 0])]
        {
            sleep(Duration::from_millis(1)).await;
            let output = has_output.then_some(PartOutput { digest: 0, output: () });
            senders.pop().unwrap().send_result(output.ok_or(Refusal::Loading(Vec::new())));
            sleep(Duration::from_millis(1)).await;
            assert_eq!(*indexes.lock(), expected);
        }
    }
}
