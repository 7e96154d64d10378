//! Keeps long computations off the asynchronous runtime.

use pinrank_core::{Error, Result};

/// Runs `compute` on a blocking thread if it `is_expensive`, and otherwise inline, which saves two
/// thread switches.
pub(crate) async fn run_computation<T: Send + 'static>(
    is_expensive: bool,
    compute: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    if !is_expensive {
        return compute();
    }
    tokio::task::spawn_blocking(compute).await.map_err(Error::internal)?
}
