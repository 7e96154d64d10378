use futures::FutureExt;
use futures::future::{BoxFuture, join_all};
use pinrank_core::ErrorCode;

use super::*;

const MIB: usize = 1 << 20;

pub(crate) fn create_flow(token_index: u8, priority: Priority) -> Flow {
    Flow { token_id: Some(TokenId([token_index; _])), priority }
}

pub(crate) fn create_test_permit(
    token_index: u8,
    priority: Priority,
    max_backlog: Option<Duration>,
) -> PartPermit {
    let admission = PartAdmission::new(&SearchConfig::default());
    PartPermit { max_backlog, ..admission.create_permit(create_flow(token_index, priority)) }
}

impl PartAdmission {
    /// Returns permits of `flow` that leave it no byte, and no flow the overflow slot or small reservations.
    pub(crate) fn fill_flow(self: &Arc<Self>, flow: Flow) -> Vec<PartPermit> {
        let mut permits = Vec::new();
        for byte_count in (0..40).rev().map(|exponent| 1 << exponent) {
            let reserve_bytes = || {
                let permit = self.create_permit(flow);
                permit.reserve_bytes(byte_count).now_or_never().map(|()| permit)
            };
            permits.extend(std::iter::from_fn(reserve_bytes));
        }
        permits
    }

    pub(crate) fn count_waiters(&self) -> usize {
        self.ledger.lock().count_waiters()
    }

    pub(crate) fn count_reserved_bytes(&self) -> usize {
        self.ledger.lock().count_reserved_bytes() + self.small_bytes.load(Ordering::Relaxed)
    }

    /// Returns the most that large reservations have held since the last call.
    pub(crate) fn take_peak_bytes(&self) -> usize {
        self.peak_bytes.swap(0, Ordering::Relaxed)
    }
}

fn create_admission() -> Arc<PartAdmission> {
    let (memory_budget_bytes, min_part_memory_bytes) = (0, 80 * MIB);
    let config = SearchConfig { memory_budget_bytes, min_part_memory_bytes, ..Default::default() };
    PartAdmission::new(&config)
}

/// Returns an admission that has been polled once.
fn start_part(
    admission: &Arc<PartAdmission>,
    token_index: u8,
    memory_bytes: usize,
) -> BoxFuture<'_, Result<PartPermit>> {
    let demand = Demand { priority: Priority::Batch, memory_bytes, message_bytes: MIB };
    let mut part = admission.admit_part(Some(TokenId([token_index; _])), demand, true).boxed();
    match (&mut part).now_or_never() {
        Some(outcome) => std::future::ready(outcome).boxed(),
        None => part,
    }
}

#[tokio::test(start_paused = true)]
async fn flood_leaves_memory_to_other_tokens_and_alone_is_refused() {
    let admission = create_admission();
    let mut flood = Vec::from_iter((0..100).map(|_| start_part(&admission, 1, 10 * MIB)));
    // Three quarters of the pool, and the overflow slot.
    assert_eq!((admission.count_reserved_bytes(), admission.count_waiters()), (70 * MIB, 41));
    let fitting = start_part(&admission, 2, 15 * MIB).now_or_never().unwrap().unwrap();
    let oversized = start_part(&admission, 3, 500 * MIB);
    let outcomes = join_all(flood.split_off(7)).await;
    let is_overloaded = |outcome: &Result<PartPermit>| {
        outcome.as_ref().is_err_and(|error| error.code == ErrorCode::Overloaded)
    };
    assert!(outcomes.iter().all(is_overloaded));
    drop((flood, fitting));
    drop(oversized.await.unwrap());
    assert_eq!((admission.count_reserved_bytes(), admission.count_waiters()), (0, 0));
}

#[tokio::test(start_paused = true)]
async fn oversized_parts_of_different_tokens_take_turns() {
    let (admission, order) = (create_admission(), Mutex::new(Vec::new()));
    let run_part = |token_index| {
        let (part, order) = (start_part(&admission, token_index, 100 * MIB), &order);
        async move {
            let _permit = part.await.unwrap();
            order.lock().push(token_index);
            tokio::time::sleep(Duration::from_secs(1)).await;
        }
    };
    join_all([1, 1, 1, 1, 1, 2, 2].map(run_part)).await;
    assert_eq!(
        (order.into_inner(), admission.take_peak_bytes()),
        (vec![1, 1, 2, 1, 2, 1, 1], 100 * MIB)
    );
}

#[tokio::test(start_paused = true)]
async fn parts_that_grow_while_they_hold_memory_all_end_within_the_bound() {
    let admission = create_admission();
    let run_part = async |index: usize| {
        let permit = start_part(&admission, index as u8 % 5, (1 + index % 7) * MIB).await.unwrap();
        let run_step = async |step: usize| {
            let child = permit.create_child();
            child.reserve_bytes((1 + (index * 31 + step * 17) % 20) * MIB).await;
            tokio::time::sleep(Duration::from_millis(1)).await;
            child.reserve_bytes(10 * MIB).await;
        };
        // Some are cancelled while they wait.
        let max_wait = Duration::from_millis(if index.is_multiple_of(9) { 2 } else { 20_000 });
        timeout(max_wait, join_all([0, 1, 2].map(run_step))).await.is_ok()
            || index.is_multiple_of(9)
    };
    assert!(join_all((0..200).map(run_part)).await.into_iter().all(|has_ended| has_ended));
    assert!(admission.take_peak_bytes() <= (80 + 7 + 3 * 30) * MIB);
    assert_eq!((admission.count_reserved_bytes(), admission.count_waiters()), (0, 0));
}
