//! Keeps blocking calls and long computations off the asynchronous runtime's workers.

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
