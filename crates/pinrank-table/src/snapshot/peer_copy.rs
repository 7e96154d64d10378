//! Copies snapshots from the memory of other nodes, for a node that has started while the store is
//! down, and so cannot read large checkpoints and log entries. See journal/store-outage-start.md.

use std::time::Duration;

use bytes::Bytes;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, TableId};
use pinrank_rpc::{Request, Router};
use serde::{Deserialize, Serialize};

use super::Snapshot;
use crate::log::TableLog;
use crate::{PayloadFormat, Tables};

/// Pings detect a failed peer long before.
const CALL_TIMEOUT: Duration = Duration::from_secs(60);

/// The payload of its reply is the newest cached version up to `max_version`.
#[derive(Serialize, Deserialize)]
struct CopySnapshot {
    table_id: TableId,
    max_version: u64,
}

impl Request for CopySnapshot {
    const METHOD: &'static str = "table.copy_snapshot";
    const IS_BULK: bool = true;
    type Response = ();
}

impl Tables {
    /// Registers the handlers. They load nothing, so two nodes that start together never wait for each other.
    pub fn add_routes(&self, router: &mut Router) {
        self.patch_files().add_routes(router);
        let open_tables = self.inner.open_tables.clone();
        router.add_with_payload(move |CopySnapshot { table_id, max_version }, _| {
            let cache = open_tables.find_cache(table_id);
            let snapshot = cache.and_then(|cache| cache.find_newest_version(max_version));
            run_blocking(move || match snapshot {
                Some(snapshot) => Ok(((), snapshot.encode())),
                None => Err(Error::not_found(format!(
                    "no version of table {table_id} up to {max_version} is cached"
                ))),
            })
        });
    }
}

impl TableLog {
    /// Returns the newest version up to `max_version` that the node at `address` has cached.
    pub(super) async fn copy_snapshot(&self, address: &str, max_version: u64) -> Result<Snapshot> {
        let (client, table_id) = (self.storage.rpc_client(), self.table_id());
        let request = CopySnapshot { table_id, max_version };
        let ((), bytes) = tokio::select! {
            reply = client.call_with_payload(address, &request, Bytes::new(), CALL_TIMEOUT) => reply?,
            error = client.wait_for_failed_ping(address) => return Err(error),
        };
        run_blocking(move || Snapshot::decode(&bytes)).await
    }
}
