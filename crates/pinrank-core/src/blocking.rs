//! Keeps blocking calls and long computations off the asynchronous runtime's workers.

use std::sync::LazyLock;

use tokio::sync::Semaphore;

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
    let permit = PERMITS.acquire().await.map_err(Error::internal)?;
    run_blocking(move || {
        let _permit = permit;
        compute()
    })
    .await
}
