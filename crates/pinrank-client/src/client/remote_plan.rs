//! The plan protocol over the network, with failover between coordinators.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use futures::FutureExt;
use parking_lot::Mutex;
use pinrank_core::ipc::decode_batch;
use pinrank_core::{CursorId, Error, Result};
use pinrank_rpc::Request;
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, Locations, NextBlock, OpenRead, PlanBlock, PlanService,
    ReadHeader,
};

use super::Client;
use super::abandonment::{Call, await_with_cleanup};
use super::coordinator::Coordinator;
use super::failover::CallKind;

/// Confirming a lease takes one catalog call. A coordinator that needs longer has lost its catalog.
const LEASE_CALL_TIMEOUT: Duration = Duration::from_secs(3);

/// The coordinators, as one result stream sees them.
pub(super) struct RemotePlanService {
    client: Client,
    cursor_owners: Mutex<HashMap<CursorId, Arc<Coordinator>>>,
}

impl RemotePlanService {
    pub fn new(client: Client) -> Self {
        Self { client, cursor_owners: Mutex::default() }
    }

    fn get_owner(&self, cursor: CursorId) -> Option<Arc<Coordinator>> {
        self.cursor_owners.lock().get(&cursor).cloned()
    }

    fn request_block<R: Request>(
        &self,
        coordinator: Arc<Coordinator>,
        request: Arc<R>,
    ) -> impl Future<Output = Result<(R::Response, Bytes)>> + use<R> {
        let call_timeout = self.client.stream_options.progress_timeout;
        async move {
            coordinator
                .rpc_client
                .call_with_payload(&coordinator.address, &*request, Bytes::new(), call_timeout)
                .await
        }
    }

    /// Calls the owner of `cursor` if it is healthy, and otherwise any coordinator.
    async fn call_about_lease<R: Request>(
        &self,
        cursor: CursorId,
        request: &R,
    ) -> Result<R::Response> {
        let attempt = |coordinator: Arc<Coordinator>| async move {
            coordinator.rpc_client.call(&coordinator.address, request, LEASE_CALL_TIMEOUT).await
        };
        self.client
            .coordinators
            .call_any(CallKind::Idempotent, self.get_owner(cursor).as_ref(), attempt)
            .await
    }

    /// Sends one [`OpenRead`]. If it loses a hedge, the session that it opens is closed.
    async fn open_session(
        &self,
        coordinator: Arc<Coordinator>,
        open: Arc<OpenRead>,
    ) -> Result<OpenReply> {
        let (owner, creates_lease) = (coordinator.clone(), open.request.lease.is_none());
        let call = self.request_block(coordinator.clone(), open).boxed();
        let clean_up = |call| {
            // A read without a cursor needs no session or was cancelled, so its call ends at once.
            let has_cursor = !self.cursor_owners.lock().is_empty();
            has_cursor.then(|| close_abandoned_session(call, coordinator, creates_lease).boxed())
        };
        let outcome = await_with_cleanup(call, clean_up).await;
        if let Ok(((ReadHeader { session: Some((session, _)), .. }, _), _)) = &outcome {
            self.cursor_owners.lock().insert(session.cursor, owner);
        }
        outcome
    }
}

type OpenReply = ((ReadHeader, Locations), Bytes);

async fn close_abandoned_session(
    call: Call<Result<OpenReply>>,
    coordinator: Arc<Coordinator>,
    release_lease: bool,
) {
    if let Ok(((ReadHeader { session: Some((session, _)), .. }, _), _)) = call.await {
        let Coordinator { rpc_client, address, .. } = &*coordinator;
        let request = CloseRead { session, release_lease };
        let _ = rpc_client.call(address, &request, LEASE_CALL_TIMEOUT).await;
    }
}

#[async_trait]
impl PlanService for RemotePlanService {
    async fn open_read(&self, request: OpenRead) -> Result<(ReadHeader, PlanBlock)> {
        let is_interactive = request.request.k.is_some() && !request.is_bulk();
        let kind = if is_interactive { CallKind::InteractiveSearch } else { CallKind::Idempotent };
        let request = Arc::new(request);
        let attempt = |coordinator| self.open_session(coordinator, request.clone());
        let ((header, locations), payload) =
            self.client.coordinators.call_any(kind, None, attempt).await?;
        Ok((header, PlanBlock { rows: decode_batch(payload)?, locations }))
    }

    async fn next_block(&self, request: NextBlock) -> Result<PlanBlock> {
        let owner = self
            .get_owner(request.cursor)
            .ok_or_else(|| Error::unavailable("the cursor is closed"))?;
        let (locations, payload) = tokio::select! {
            outcome = self.request_block(owner.clone(), Arc::new(request)) => outcome?,
            error = owner.wait_for_silence() => return Err(error),
        };
        Ok(PlanBlock { rows: decode_batch(payload)?, locations })
    }

    async fn wait_until_late(&self, cursor: CursorId) {
        if let Some(owner) = self.get_owner(cursor) {
            self.client.coordinators.wait_until_late(&owner).await;
        }
    }

    async fn keep_read(&self, request: KeepRead) -> Result<LeaseGrant> {
        self.call_about_lease(request.0.cursor, &request).await
    }

    async fn close_read(&self, request: CloseRead) -> Result<()> {
        let outcome = self.call_about_lease(request.session.cursor, &request).await;
        self.cursor_owners.lock().remove(&request.session.cursor);
        outcome
    }
}
