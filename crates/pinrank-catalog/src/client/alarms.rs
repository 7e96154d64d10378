//! etcd's alarms, such as `NOSPACE`. While one is raised, etcd refuses writes.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::timeout;

use super::{ATTEMPT_TIMEOUT, Catalog};

/// The member answers from memory, without an entry in its log.
const POLL_INTERVAL: Duration = Duration::from_secs(10);

impl Catalog {
    /// Publishes the names of the raised alarms in `alarms`. Never returns.
    pub async fn follow_alarms(self, alarms: watch::Sender<Vec<String>>) {
        let pool = &self.shared.pool;
        loop {
            let endpoint = pool.get_set().get_preferred_endpoint();
            if let Ok(Ok(names)) = timeout(ATTEMPT_TIMEOUT, endpoint.backend.list_alarms()).await {
                if !names.is_empty() {
                    tracing::error!(?names, "etcd has raised an alarm, and refuses writes");
                }
                alarms.send_replace(names);
            }
            self.sleep_with_jitter(POLL_INTERVAL).await;
        }
    }
}
