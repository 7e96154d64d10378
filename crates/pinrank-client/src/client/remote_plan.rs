//! The plan protocol over the network, with failover between coordinators.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_core::ipc::decode_batch;
use pinrank_core::{CursorId, Error, Result};
use pinrank_rpc::Request;
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, NextBlock, OpenRead, PlanBlock, PlanService, ReadHeader,
};

use super::Client;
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

    async fn request_block<R: Request>(
        &self,
        coordinator: &Coordinator,
        request: &R,
    ) -> Result<(R::Response, Bytes)> {
        let call_timeout = self.client.stream_options.progress_timeout;
        coordinator
            .rpc_client
            .call_with_payload(&coordinator.address, request, Bytes::new(), call_timeout)
            .await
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
}

#[async_trait]
impl PlanService for RemotePlanService {
    async fn open_read(&self, request: OpenRead) -> Result<(ReadHeader, PlanBlock)> {
        let attempt = |coordinator: Arc<Coordinator>| async {
            Ok((self.request_block(&coordinator, &request).await?, coordinator))
        };
        let (((header, locations), payload), owner) =
            self.client.coordinators.call_any(CallKind::Idempotent, None, attempt).await?;
        if let Some((session, _)) = &header.session {
            self.cursor_owners.lock().insert(session.cursor, owner);
        }
        Ok((header, PlanBlock { rows: decode_batch(payload)?, locations }))
    }

    async fn next_block(&self, request: NextBlock) -> Result<PlanBlock> {
        let owner = self
            .get_owner(request.cursor)
            .ok_or_else(|| Error::unavailable("the cursor is closed"))?;
        let (locations, payload) = tokio::select! {
            outcome = self.request_block(&owner, &request) => outcome?,
            error = owner.wait_for_silence() => return Err(error),
        };
        Ok(PlanBlock { rows: decode_batch(payload)?, locations })
    }

    async fn wait_until_late(&self, cursor: CursorId) {
        if let Some(owner) = self.get_owner(cursor) {
            self.client.coordinators.wait_for_hedge_target(&[&owner]).await;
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
