//! The lookups that precede a write: the ID of its table, or the retention of a new table.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use pinrank_core::api::Retention;
use pinrank_core::{Error, Result};
use pinrank_rpc::load::ResolveTable;
use pinrank_rpc::{ReplySender, Request, Router};
use rand::seq::IteratorRandom;
use serde::{Deserialize, Serialize};

use super::Coordinator;

/// After it, the client repeats the create on a coordinator.
const RETENTION_CALL_TIMEOUT: Duration = Duration::from_secs(2);

/// Asks a coordinator for the retention of the tables that it creates.
#[derive(Serialize, Deserialize)]
struct GetDefaultRetention {}

impl Request for GetDefaultRetention {
    const METHOD: &'static str = "get_default_retention";
    type Response = Retention;
}

impl Coordinator {
    pub(super) fn add_lookup_routes(&self, router: &mut Router) {
        let (tables, retention) = (self.context.tables.clone(), self.default_retention);
        router.add_streaming(move |ResolveTable { table }, _, replies: ReplySender<_>| {
            let (tables, caller) = (tables.clone(), replies.caller().cloned());
            async move {
                let caller =
                    caller.ok_or_else(|| Error::internal("resolve_table has no caller"))?;
                caller.check_table(&table)?;
                Ok((tables.read_head(&table).await?.table_id, Bytes::new()))
            }
        });
        router.add(move |GetDefaultRetention {}| ready(Ok(retention)));
    }

    /// Returns false on a fetch worker that only receives large writes.
    pub(super) fn has_coordinator_role(&self) -> bool {
        self.context.membership.local_node().roles.coordinator
    }

    /// Returns the retention of a new table. It is a setting of the coordinators, so that it does
    /// not depend on whether the rows are many enough to go to a worker.
    pub(super) async fn fetch_default_retention(&self) -> Result<Retention> {
        if self.has_coordinator_role() {
            return Ok(self.default_retention);
        }
        let nodes = self.context.membership.get_nodes();
        let coordinator = (nodes.iter().filter(|node| node.roles.coordinator))
            .choose(&mut rand::rng())
            .ok_or_else(|| Error::unavailable("no coordinator is online"))?;
        let rpc_client = &self.context.rpc_client;
        rpc_client.call(&coordinator.address, &GetDefaultRetention {}, RETENTION_CALL_TIMEOUT).await
    }
}
