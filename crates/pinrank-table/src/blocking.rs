//! CPU-bound work in asynchronous code.

use pinrank_core::{Error, Result};

/// Runs `function` on a blocking thread, so that it does not delay the runtime's other tasks.
pub(crate) async fn run_blocking<T: Send + 'static>(
    function: impl FnOnce() -> Result<T> + Send + 'static,
) -> Result<T> {
    tokio::task::spawn_blocking(function).await.map_err(Error::internal)?
}
