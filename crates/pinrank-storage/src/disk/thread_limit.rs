//! Keeps the calls to a hung disk from filling the pool of blocking threads.

use std::sync::Arc;

use pinrank_core::Result;
use pinrank_core::blocking::run_blocking;
use tokio::sync::Semaphore;

/// Limits the threads of one kind of call, including those whose callers have timed out.
#[derive(Clone)]
pub(crate) struct ThreadLimit<const COUNT: usize>(Arc<Semaphore>);

impl<const COUNT: usize> Default for ThreadLimit<COUNT> {
    fn default() -> Self {
        Self(Arc::new(Semaphore::new(COUNT)))
    }
}

impl<const COUNT: usize> ThreadLimit<COUNT> {
    pub async fn run_blocking<T: Send + 'static>(
        &self,
        function: impl FnOnce() -> Result<T> + Send + 'static,
    ) -> Result<T> {
        let permit = self.0.clone().acquire_owned().await;
        run_blocking(move || {
            let _permit = permit;
            function()
        })
        .await
    }
}

/// The limit of one disk's reads.
pub(crate) type ReadThreads = ThreadLimit<128>;
