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

impl Client {
    /// Returns the first of a few random workers to answer a ping, which favours an idle one.
    /// Without one, the write goes to a coordinator, which reports any error of the token.
    pub(super) async fn choose_load_target(&self) -> Option<Arc<Coordinator>> {
        let coordinator = self.coordinators.choose_coordinator();
        let sample =
            coordinator.rpc_client.call(&coordinator.address, &SampleWorkers {}, CALL_TIMEOUT);
        let addresses = sample.await.ok().filter(|addresses| !addresses.is_empty())?;
        let pings = addresses.into_iter().map(|address| {
            Box::pin(async {
                let worker = coordinator.create_peer(address)?;
                worker.send_ping(CALL_TIMEOUT).await?;
                Ok::<_, Error>(Arc::new(worker))
            })
        });
        Some(select_ok(pings).await.ok()?.0)
    }
}
