//! Binds a call that changes a table to the table's ID.
//!
//! An abandoned attempt can arrive at any later time, when another table may have the name.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::future::OptionFuture;
use parking_lot::Mutex;
use pinrank_core::api::{Action, DescribeTable, TableDescription};
use pinrank_core::{Error, ErrorCode, Result, TableId};
use pinrank_rpc::load::ResolveTable;
use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::Client;
use super::coordinator::Coordinator;
use super::failover::{CallKind, describe_unknown_outcome};

/// Resolving a name takes one catalog read, which fails sooner by itself.
const RESOLVE_TIMEOUT: Duration = Duration::from_secs(10);
const MAX_KNOWN_TABLE_COUNT: usize = 1024;

/// The ID that each name had at its last lookup. That table may have been dropped since.
#[derive(Default)]
pub(super) struct KnownTableIds(Mutex<HashMap<String, TableId>>);

/// Returns the name of the table in `body`, if the client must add its ID.
pub(super) fn find_unresolved_table(body: &Value) -> Option<&str> {
    // Only the caller knows which table a `base_version` belongs to.
    let needs_id = body["table_id"].is_null() && body["base_version"].is_null();
    body["table"].as_str().filter(|_| needs_id)
}

impl Client {
    /// Sets the `table_id` of a `body` that names a table, by asking `worker` or any coordinator.
    ///
    /// Returns the node that answered. The call continues there, so that it takes one turn in the
    /// rotation over the coordinators.
    pub(super) async fn add_table_id(
        &self,
        body: &mut Value,
        worker: Option<&Arc<Coordinator>>,
    ) -> Result<Option<Arc<Coordinator>>> {
        let Some(table) = find_unresolved_table(body) else { return Ok(None) };
        let (table_id, node) = self.resolve_table(table, worker).await?;
        body["table_id"] = table_id.to_string().into();
        Ok(Some(node))
    }

    /// Sends the write `name` with the known ID of `table`, which saves a catalog round trip. A
    /// dropped table refuses it with `NOT_FOUND`, and only then is it sent to the name's new table.
    pub(super) async fn send_to_known_table<T: DeserializeOwned>(
        &self,
        name: &str,
        table: &str,
        body: &Value,
    ) -> Result<T> {
        let send_write = |table_id, first_node| self.send_write(name, body, table_id, first_node);
        let (known_id, mut refusal) = (self.known_table_ids.0.lock().get(table).copied(), None);
        if let Some(known_id) = known_id {
            let error = match send_write(known_id, None).await {
                Ok(output) => return Ok(output),
                Err(error) => error,
            };
            self.known_table_ids.0.lock().remove(table);
            // The error is `COMMIT_UNKNOWN` instead if an attempt may have preceded the drop.
            if error.code != ErrorCode::NotFound {
                return Err(error);
            }
            refusal = Some(error);
        }
        let (table_id, node) = self.resolve_table(table, None).await?;
        match refusal {
            Some(error) if known_id == Some(table_id) => Err(error),
            _ => send_write(table_id, Some(node)).await,
        }
    }

    /// Like [`Self::send_to_known_table`], for a write with the caller's own request ID. A dropped
    /// table may have a record of that ID, and would acknowledge a write that its successor never got.
    /// So the outcome counts only if a lookup beside the write finds the same table.
    pub(super) async fn send_beside_lookup<T: DeserializeOwned>(
        &self,
        name: &str,
        table: &str,
        body: &Value,
    ) -> Result<T> {
        let known_id = self.known_table_ids.0.lock().get(table).copied();
        let first_write =
            known_id.map(|table_id| self.send_write::<Value>(name, body, table_id, None));
        let (first_outcome, lookup) =
            tokio::join!(OptionFuture::from(first_write), self.resolve_table(table, None));
        let may_be_applied = match (first_outcome, &lookup) {
            (Some(outcome), Ok((table_id, _))) if known_id == Some(*table_id) => {
                return serde_json::from_value(outcome?).map_err(Error::internal);
            }
            (Some(Ok(_)), _) => true,
            (Some(Err(error)), _) => error.code == ErrorCode::CommitUnknown,
            (None, _) => false,
        };
        let outcome = match lookup {
            Ok((table_id, node)) => self.send_write(name, body, table_id, Some(node)).await,
            Err(error) => {
                self.known_table_ids.0.lock().remove(table);
                Err(error)
            }
        };
        // `NOT_FOUND` says nothing about earlier tables of the name.
        outcome.map_err(|error| match may_be_applied && error.code != ErrorCode::NotFound {
            true => describe_unknown_outcome(error),
            false => error,
        })
    }

    async fn send_write<T: DeserializeOwned>(
        &self,
        name: &str,
        body: &Value,
        table_id: TableId,
        first_node: Option<Arc<Coordinator>>,
    ) -> Result<T> {
        let mut body = body.clone();
        body["table_id"] = table_id.to_string().into();
        self.send_action(name, CallKind::Write, &body, first_node).await
    }

    async fn resolve_table(
        &self,
        table: &str,
        worker: Option<&Arc<Coordinator>>,
    ) -> Result<(TableId, Arc<Coordinator>)> {
        let (table_id, node) = if self.is_flight_only {
            let (body, kind) = (json!({"table": table}), CallKind::Idempotent);
            let description: TableDescription =
                self.send_action(DescribeTable::NAME, kind, &body, None).await?;
            (description.table_id, self.coordinators.choose_coordinator().clone())
        } else {
            let request = &ResolveTable { table: table.to_owned() };
            let attempt = |node: Arc<Coordinator>| async move {
                Ok((node.rpc_client.call(&node.address, request, RESOLVE_TIMEOUT).await?, node))
            };
            let with_worker = worker.map(|worker| self.coordinators.add_worker(worker.clone()));
            let nodes = with_worker.as_ref().unwrap_or(&self.coordinators);
            nodes.call_any(CallKind::Idempotent, worker, attempt).await?
        };
        let mut known_ids = self.known_table_ids.0.lock();
        if known_ids.len() >= MAX_KNOWN_TABLE_COUNT {
            known_ids.clear();
        }
        known_ids.insert(table.to_owned(), table_id);
        Ok((table_id, node))
    }
}
