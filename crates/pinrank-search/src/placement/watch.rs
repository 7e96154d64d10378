//! Follows the stored assignment.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use pinrank_catalog::{Catalog, Mirror};
use pinrank_core::{Error, Result};
use tokio::sync::{Notify, watch};
use tokio::time::sleep;
use tokio_util::task::AbortOnDropHandle;

use super::assignment::{ASSIGNMENT_KEY, Assignment};

const RETRY_DELAY: Duration = Duration::from_millis(500);

/// A node's copy of the assignment, which is empty until it has been read. The watch starts on first
/// use, because most fetch workers never need it.
pub(crate) struct AssignmentWatch {
    state: Arc<WatchState>,
    _task: AbortOnDropHandle<()>,
}

#[derive(Default)]
struct WatchState {
    current: watch::Sender<Option<Arc<Assignment>>>,
    /// Has a permit if the assignment was used since the task last took one.
    uses: Notify,
}

impl AssignmentWatch {
    /// After one to two `idle_timeout`s without a use, the watch stops and the copy is empty again.
    pub fn new(catalog: Catalog, idle_timeout: Option<Duration>) -> Arc<Self> {
        let state = Arc::<WatchState>::default();
        let task = tokio::spawn(state.clone().follow_while_used(catalog, idle_timeout));
        Arc::new(Self { state, _task: AbortOnDropHandle::new(task) })
    }

    /// Returns `None` until the catalog has answered. The `Arc` changes only with the assignment.
    pub fn get_assignment(&self) -> Option<Arc<Assignment>> {
        self.state.uses.notify_one();
        self.state.current.borrow().clone()
    }

    /// The watch runs for as long as the receiver exists.
    pub fn subscribe(&self) -> watch::Receiver<Option<Arc<Assignment>>> {
        self.state.uses.notify_one();
        self.state.current.subscribe()
    }
}

impl WatchState {
    async fn follow_while_used(self: Arc<Self>, catalog: Catalog, idle_timeout: Option<Duration>) {
        loop {
            self.uses.notified().await;
            let follow = async {
                while let Err(error) = follow_assignment(&catalog, &self.current).await {
                    tracing::debug!(%error, "cannot read the assignment of shards");
                    sleep(RETRY_DELAY).await;
                }
            };
            let Some(idle_timeout) = idle_timeout else { return follow.await };
            tokio::select! {
                () = follow => {}
                () = self.wait_until_idle(idle_timeout) => {}
            }
            self.current.send_replace(None);
        }
    }

    async fn wait_until_idle(&self, idle_timeout: Duration) {
        sleep(idle_timeout).await;
        while self.uses.notified().now_or_never().is_some() || !self.current.is_closed() {
            sleep(idle_timeout).await;
        }
    }
}

async fn follow_assignment(
    catalog: &Catalog,
    sender: &watch::Sender<Option<Arc<Assignment>>>,
) -> Result<()> {
    let mirror = Mirror::<Arc<Assignment>>::start(catalog.clone(), ASSIGNMENT_KEY).await?;
    let mut changes = mirror.subscribe();
    loop {
        sender.send_replace(Some(mirror.get("").unwrap_or_default()));
        changes.changed().await.map_err(Error::internal)?;
    }
}
