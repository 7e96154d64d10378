//! Admits parts, and divides the node's memory for them among tokens. See journal/part-admission.md.
//!
//! All work of a part requires its [`PartPermit`]: the permit holds the memory that the part has
//! reserved, and names the flow in which its scans and evaluations wait.

mod demand;
mod ledger;
#[cfg(test)]
pub(crate) mod tests;

use std::sync::atomic::{AtomicU8, AtomicU64, AtomicUsize, Ordering};
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{Error, Result, TokenId};
use pinrank_rpc::trace::measure_phase;
use tokio::sync::oneshot;
use tokio::time::timeout;

pub(crate) use self::demand::{Demand, PartOperation, SCAN_BYTES_PER_HIT};
use self::ledger::{Ledger, Source, Waiter, WaiterKey};
use crate::{Priority, SearchConfig, metrics};

/// A reservation up to this size takes one atomic addition and no lock.
const MAX_SMALL_BYTES: usize = 1 << 20;
/// Such reservations have this part of the capacity beside it. Further ones count as large.
const SMALL_CAPACITY_DIVISOR: usize = 4;
/// The messages of a flow's waiting parts may take this part of the capacity beside it.
const WAITING_CAPACITY_DIVISOR: usize = 2;

/// The parts that share a queue. A part is refused only for the work of its own flow.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(crate) struct Flow {
    /// `None` for writes, the node's own work, and coordinators before release 0.3.1.
    pub token_id: Option<TokenId>,
    pub priority: Priority,
}

/// A queue that may refuse a part, in the order in which a part reaches them.
#[derive(Clone, Copy)]
pub(crate) enum Stage {
    Evaluation = 1,
    Scan = 2,
}

pub(crate) struct PartAdmission {
    config: SearchConfig,
    capacity_bytes: usize,
    small_bytes: AtomicUsize,
    next_part_id: AtomicU64,
    ledger: Mutex<Ledger<oneshot::Sender<Reservation>>>,
    #[cfg(test)]
    peak_bytes: AtomicUsize,
}

/// Bytes of one flow. They return to their sources when it is dropped.
struct Reservation {
    admission: Arc<PartAdmission>,
    flow: Flow,
    small_bytes: usize,
    pool_bytes: usize,
    overflow_bytes: usize,
}

/// The right of a part to run, and its memory. A computation that continues after the cancellation of
/// its part must own the permit of the memory that it uses.
pub(crate) struct PartPermit {
    pub flow: Flow,
    /// `None` if no queue may refuse the part.
    max_backlog: Option<Duration>,
    /// The last [`Stage`] that has accepted the part.
    stage: AtomicU8,
    /// Only a part with large reservations or with children needs one.
    part_id: OnceLock<u64>,
    memory: Mutex<Reservation>,
}

/// Removes a waiter whose part has been cancelled or refused.
struct WaiterGuard<'a>(&'a Arc<PartAdmission>, Flow, WaiterKey);

impl PartAdmission {
    pub fn new(config: &SearchConfig) -> Arc<Self> {
        let capacity_bytes = config.get_part_memory_bytes();
        Arc::new(Self {
            config: config.clone(),
            capacity_bytes,
            small_bytes: 0.into(),
            next_part_id: 0.into(),
            ledger: Ledger::new(capacity_bytes).into(),
            #[cfg(test)]
            peak_bytes: 0.into(),
        })
    }

    pub fn capacity_bytes(&self) -> usize {
        self.capacity_bytes
    }

    /// Returns a permit without memory, for work that is never refused.
    pub fn create_permit(self: &Arc<Self>, flow: Flow) -> PartPermit {
        let (stage, part_id) = Default::default();
        let memory = self.create_reservation(flow).into();
        PartPermit { flow, max_backlog: None, stage, part_id, memory }
    }

    /// Waits for the memory of `demand`. If the part `is_refusable`, it fails with `OVERLOADED` once its
    /// own flow has too many waiting parts, or has delayed it beyond the queue budget of batches.
    pub async fn admit_part(
        self: &Arc<Self>,
        token_id: Option<TokenId>,
        demand: Demand,
        is_refusable: bool,
    ) -> Result<PartPermit> {
        let mut permit = self.create_permit(Flow { token_id, priority: demand.priority });
        permit.max_backlog = is_refusable.then(|| self.config.get_max_backlog(demand.priority));
        // A takedown waits for the small parts of a write.
        if self.try_reserve_small_bytes(demand.memory_bytes, !is_refusable) {
            permit.memory.get_mut().small_bytes = demand.memory_bytes;
        } else {
            // Its future would enlarge that of every search.
            Box::pin(self.wait_for_admission(&permit, demand)).await?;
        }
        Ok(permit)
    }

    async fn wait_for_admission(
        self: &Arc<Self>,
        permit: &PartPermit,
        demand: Demand,
    ) -> Result<()> {
        let Demand { memory_bytes, message_bytes, .. } = demand;
        let (flow, max_wait) = (permit.flow, self.config.batch_queue_budget);
        let is_refusable = permit.max_backlog.is_some();
        let max_waiting_bytes = self.capacity_bytes / WAITING_CAPACITY_DIVISOR;
        let waiting_bytes = self.ledger.lock().count_waiting_message_bytes(flow);
        if is_refusable && waiting_bytes > max_waiting_bytes {
            return Err(Error::overloaded(format!(
                "the requests of this token that wait for the memory of a search node take \
                 {waiting_bytes} bytes, above the limit of {max_waiting_bytes}; send fewer at once, \
                 or raise --search-memory"
            )));
        }
        let mut reservation =
            std::pin::pin!(self.reserve_large_bytes(permit, memory_bytes, Some(message_bytes)));
        while timeout(max_wait, &mut reservation).await.is_err() {
            if is_refusable && self.ledger.lock().has_memory(flow) {
                return Err(Error::overloaded(format!(
                    "a request waited {max_wait:?} for {memory_bytes} bytes of a search node, \
                     behind others of its token; send fewer at once, or raise --search-memory"
                )));
            }
        }
        Ok(())
    }

    fn try_reserve_small_bytes(&self, byte_count: usize, ignores_limit: bool) -> bool {
        if byte_count > MAX_SMALL_BYTES {
            return false;
        }
        let total_bytes = self.small_bytes.fetch_add(byte_count, Ordering::Relaxed) + byte_count;
        let is_granted =
            ignores_limit || total_bytes <= self.capacity_bytes / SMALL_CAPACITY_DIVISOR;
        if !is_granted {
            self.small_bytes.fetch_sub(byte_count, Ordering::Relaxed);
        }
        is_granted
    }

    /// `message_bytes` is that of a part that has yet to be admitted.
    async fn reserve_large_bytes(
        self: &Arc<Self>,
        permit: &PartPermit,
        byte_count: usize,
        message_bytes: Option<usize>,
    ) {
        let (flow, part_id, (sender, receiver)) =
            (permit.flow, permit.get_part_id(), oneshot::channel());
        let waiter = Waiter { part_id, byte_count, message_bytes, sender };
        let key = self.update_ledger(|ledger| ledger.add_waiter(flow, waiter));
        let _guard = WaiterGuard(self, flow, key);
        let mut granted =
            measure_phase("memory", receiver).await.expect("only its guard drops a waiter");
        let mut memory = permit.memory.lock();
        memory.pool_bytes += std::mem::take(&mut granted.pool_bytes);
        memory.overflow_bytes += std::mem::take(&mut granted.overflow_bytes);
    }

    /// Runs `update`, and then serves the waiters that can have their memory.
    fn update_ledger<T>(
        self: &Arc<Self>,
        update: impl FnOnce(&mut Ledger<oneshot::Sender<Reservation>>) -> T,
    ) -> T {
        let mut ledger = self.ledger.lock();
        let output = update(&mut ledger);
        let grants = Vec::from_iter(std::iter::from_fn(|| ledger.grant_next_waiter()));
        metrics::PART_BYTES.set(ledger.count_reserved_bytes() as i64);
        #[cfg(test)]
        self.peak_bytes.fetch_max(ledger.count_reserved_bytes(), Ordering::Relaxed);
        // An unsent reservation locks the ledger when it is dropped.
        drop(ledger);
        for (flow, source, Waiter { byte_count, sender, .. }) in grants {
            let mut reservation = self.create_reservation(flow);
            match source {
                Source::Pool => reservation.pool_bytes = byte_count,
                Source::Overflow => reservation.overflow_bytes = byte_count,
            }
            sender.send(reservation).ok();
        }
        output
    }

    fn create_reservation(self: &Arc<Self>, flow: Flow) -> Reservation {
        let (small_bytes, pool_bytes, overflow_bytes) = Default::default();
        Reservation { admission: self.clone(), flow, small_bytes, pool_bytes, overflow_bytes }
    }
}

impl PartPermit {
    /// Returns a permit of the same part for memory that it needs only for a while. No queue
    /// refuses the work under it.
    pub fn create_child(&self) -> Self {
        let admission = self.get_admission();
        let part_id = self.get_part_id().into();
        Self { part_id, ..admission.create_permit(self.flow) }
    }

    /// Waits for `byte_count` more bytes, which the permit then holds. It precedes the parts of its
    /// flow that have yet to be admitted, and is never refused. The caller must hold no lock for which
    /// another part may wait.
    pub async fn reserve_bytes(&self, byte_count: usize) {
        if byte_count == 0 {
            return;
        }
        let admission = self.get_admission();
        let is_write = self.max_backlog.is_none() && self.flow.token_id.is_none();
        if admission.try_reserve_small_bytes(byte_count, is_write) {
            self.memory.lock().small_bytes += byte_count;
        } else {
            Box::pin(admission.reserve_large_bytes(self, byte_count, None)).await;
        }
    }

    /// Like [`Self::reserve_bytes`], until the permit holds at least `byte_count`.
    pub async fn grow_to(&self, byte_count: usize) {
        self.reserve_bytes(byte_count.saturating_sub(self.count_bytes())).await;
    }

    pub fn count_bytes(&self) -> usize {
        let memory = self.memory.lock();
        memory.small_bytes + memory.pool_bytes + memory.overflow_bytes
    }

    /// Returns the backlog above which `stage` refuses the part. It returns that only once, and not
    /// after a later stage, so a part is never refused for its own work.
    pub fn enter_stage(&self, stage: Stage) -> Option<Duration> {
        let is_first = self.stage.fetch_max(stage as u8, Ordering::Relaxed) < stage as u8;
        self.max_backlog.filter(|_| is_first)
    }

    fn get_admission(&self) -> Arc<PartAdmission> {
        self.memory.lock().admission.clone()
    }

    fn get_part_id(&self) -> u64 {
        let create_id = || self.get_admission().next_part_id.fetch_add(1, Ordering::Relaxed);
        *self.part_id.get_or_init(create_id)
    }
}

impl Drop for Reservation {
    fn drop(&mut self) {
        let Self { ref admission, flow, small_bytes, pool_bytes, overflow_bytes } = *self;
        if small_bytes > 0 {
            admission.small_bytes.fetch_sub(small_bytes, Ordering::Relaxed);
        }
        if pool_bytes + overflow_bytes > 0 {
            admission
                .update_ledger(|ledger| ledger.release_bytes(flow, pool_bytes, overflow_bytes));
        }
    }
}

impl Drop for WaiterGuard<'_> {
    fn drop(&mut self) {
        let Self(admission, flow, key) = *self;
        admission.update_ledger(|ledger| ledger.remove_waiter(flow, key));
    }
}
