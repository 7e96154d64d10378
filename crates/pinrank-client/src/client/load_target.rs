//! Chooses the fetch worker that receives a large write. See journal/bulk-work.md.

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use pinrank_core::Error;
use pinrank_rpc::load::SampleWorkers;

use super::Client;
use super::coordinator::Coordinator;

/// A client that cannot reach the workers loses this much on each large write.
const CALL_TIMEOUT: Duration = Duration::from_millis(500);
/// The client's earlier writes may keep the local worker busy, but every other worker costs more.
const LOCAL_PING_TIMEOUT: Duration = Duration::from_secs(5);

impl Client {
    /// Returns the local worker, or else the first of a few random workers to answer a ping, which
    /// favours an idle one. Without one, the write goes to a coordinator, which reports any error
    /// of the token.
    pub(super) async fn choose_load_target(&self) -> Option<Arc<Coordinator>> {
        let coordinator = self.coordinators.choose_coordinator();
        let ping_worker = async |address, timeout| {
            let worker = coordinator.create_peer(address)?;
            worker.send_ping(timeout).await?;
            Ok::<_, Error>(Arc::new(worker))
        };
        if let Some(address) = self.settings.1.local_worker.clone()
            && let Ok(worker) = ping_worker(address, LOCAL_PING_TIMEOUT).await
        {
            return Some(worker);
        }
        let sample =
            coordinator.rpc_client.call(&coordinator.address, &SampleWorkers {}, CALL_TIMEOUT);
        let addresses = sample.await.ok().filter(|addresses| !addresses.is_empty())?;
        let pings =
            addresses.into_iter().map(|address| Box::pin(ping_worker(address, CALL_TIMEOUT)));
        Some(select_ok(pings).await.ok()?.0)
    }
}
