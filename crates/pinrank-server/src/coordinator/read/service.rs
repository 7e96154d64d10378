//! The plan service of one caller, for assemblers in this process and behind a connection.

use std::sync::Arc;

use async_trait::async_trait;
use pinrank_core::ipc::encode_batch;
use pinrank_core::{Error, Result};
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, NextBlock, OpenRead, PlanBlock, PlanService, ReadHeader,
};
use pinrank_rpc::{Caller, ReplySender, Router};

use super::STREAM_LEASE_POLICY;
use super::catalog_probe::CatalogProbe;
use crate::coordinator::Coordinator;

pub(super) struct CallerService {
    pub coordinator: Arc<Coordinator>,
    pub caller: Caller,
}

#[async_trait]
impl PlanService for CallerService {
    async fn open_read(&self, open: OpenRead) -> Result<(ReadHeader, PlanBlock)> {
        self.coordinator.start_read(&self.caller, open, STREAM_LEASE_POLICY).await
    }

    async fn next_block(&self, request: NextBlock) -> Result<PlanBlock> {
        self.coordinator.next_block(request).await
    }

    /// A stream under another token's lease also ends with the caller's own token.
    async fn keep_read(&self, request: KeepRead) -> Result<LeaseGrant> {
        self.coordinator.context.authenticator.confirm_caller(&self.caller)?;
        self.coordinator.keep_read(request).await
    }

    async fn close_read(&self, request: CloseRead) -> Result<()> {
        self.coordinator.close_read(request).await
    }
}

impl Coordinator {
    pub(in crate::coordinator) fn add_read_routes(self: &Arc<Self>, router: &mut Router) {
        let probe = CatalogProbe::new(self.context.tables.catalog().clone());
        router.set_health_check(move || std::future::ready(probe.check_catalog()));
        let [opener, reader, keeper, closer] = std::array::from_fn(|_| self.clone());
        router.add_streaming(move |request, _, replies: ReplySender<OpenRead>| {
            let (coordinator, caller) = (opener.clone(), replies.caller().cloned());
            async move {
                let caller = caller.ok_or_else(|| Error::internal("open_read has no caller"))?;
                let (header, block) =
                    coordinator.start_read(&caller, request, STREAM_LEASE_POLICY).await?;
                Ok(((header, block.locations), encode_batch(&block.rows)?))
            }
        });
        router.add_with_payload(move |request: NextBlock, _| {
            let coordinator = reader.clone();
            async move {
                let block = coordinator.next_block(request).await?;
                Ok((block.locations, encode_batch(&block.rows)?))
            }
        });
        router.add(move |request: KeepRead| {
            let coordinator = keeper.clone();
            async move { coordinator.keep_read(request).await }
        });
        router.add(move |request: CloseRead| {
            let coordinator = closer.clone();
            async move { coordinator.close_read(request).await }
        });
    }
}
