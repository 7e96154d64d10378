//! Keeps blocking calls and long computations off the asynchronous runtime's workers.

use std::sync::LazyLock;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;

use crate::{Error, Result};

/// Runs `function` on a blocking thread. It completes even if the future is dropped.
pub async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(function).await.map_err(Error::internal)?
}

/// Runs `compute` on a blocking thread if it `is_expensive`, and otherwise inline, which saves two
/// thread switches.
pub async fn run_computation<T: Send + 'static>(
    is_expensive: bool,
    compute: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if is_expensive { run_blocking(compute).await } else { compute() }
}

/// Like [`run_computation`], for work of a large read that never blocks. All such work together uses
/// at most half of the cores, because a machine with no idle core delays every message.
pub async fn run_bulk_computation<T: Send + 'static>(
    is_expensive: bool,
    compute: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    static PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
        Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2))
    });
    if !is_expensive {
        return compute();
    }
    // A permit is granted to a waiter whether or not it is polled. So the wait is a task: a stream's
    // read-ahead would otherwise keep the permits for which the stream's consumer waits.
    let mut task = JoinSet::new();
    task.spawn(async move {
        let permit = PERMITS.acquire().await.map_err(Error::internal)?;
        run_blocking(move || {
            let _permit = permit;
            compute()
        })
        .await
    });
    task.join_next().await.expect("the set has a task").map_err(Error::internal)?
}

#[cfg(test)]
mod tests {
    use std::sync::{Arc, RwLock};
    use std::task::{Context, Waker};

    use super::*;

    #[tokio::test]
    async fn computations_that_are_not_polled_block_no_other() {
        let (gate, context) = (Arc::new(RwLock::new(())), &mut Context::from_waker(Waker::noop()));
        let _suspended = {
            let _closed_gate = gate.write().unwrap();
            let start_computation = |_| {
                let gate = gate.clone();
                let compute = move || Ok(gate.read().is_ok());
                let mut computation = Box::pin(run_bulk_computation(true, compute));
                assert!(computation.as_mut().poll(context).is_pending());
                computation
            };
            let core_count = std::thread::available_parallelism().map_or(1, usize::from);
            Vec::from_iter((0..2 * core_count).map(start_computation))
        };
        assert_eq!(run_bulk_computation(true, || Ok(1)).await, Ok(1));
    }
}
