//! Lets an acknowledgment wait until this node can disprove a catalog that lacks its write.

use tokio::sync::{mpsc, oneshot};
use tokio::time::timeout;

use super::{ATTEMPT_TIMEOUT, Catalog};

/// Bounds the requests that a stalled disk accumulates.
const QUEUE_CAPACITY: usize = 4096;

/// Dropping it ends the wait of its caller.
pub(crate) type EvidenceRequest = oneshot::Sender<()>;

impl Catalog {
    /// Waits until this node's disk has evidence of every write that has committed, on any node.
    ///
    /// The write is durable either way, so this returns after 2 s if the catalog or the disk
    /// stalls. It returns at once if no data directory is open with this handle.
    pub async fn wait_for_evidence(&self) {
        let Some(queue) = self.shared.evidence_requests.lock().clone() else { return };
        let (request, completion) = oneshot::channel();
        let wait = async { (queue.send(request).await.is_ok(), completion.await) };
        if timeout(ATTEMPT_TIMEOUT, wait).await.is_err() {
            tracing::warn!("acknowledging a write before its evidence is stored");
        }
    }

    /// Returns the requests of all later calls of [`wait_for_evidence`](Self::wait_for_evidence).
    pub(crate) fn subscribe_to_evidence_requests(&self) -> mpsc::Receiver<EvidenceRequest> {
        let (sender, receiver) = mpsc::channel(QUEUE_CAPACITY);
        *self.shared.evidence_requests.lock() = Some(sender);
        receiver
    }
}
