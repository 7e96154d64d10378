//! Tells a client that the bytes of its `DoPut` are arriving. On a slow link, its HTTP/2 pings would
//! wait behind the rows and time out. It sends none while it receives messages.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use tokio::time::sleep;

/// Well below the idle time after which the Rust client sends a ping.
const PROGRESS_INTERVAL: Duration = Duration::from_secs(2);

/// Counts the reads from one connection.
#[derive(Clone, Default)]
pub(super) struct ReadCounter(Arc<AtomicU64>);

impl ReadCounter {
    pub fn count_read(&self) {
        self.0.fetch_add(1, Ordering::Relaxed);
    }

    /// Returns after the first [`PROGRESS_INTERVAL`] in which the connection has received bytes.
    pub async fn wait_for_progress(&self) {
        let read_count = self.0.load(Ordering::Relaxed);
        loop {
            sleep(PROGRESS_INTERVAL).await;
            if self.0.load(Ordering::Relaxed) != read_count {
                return;
            }
        }
    }
}
