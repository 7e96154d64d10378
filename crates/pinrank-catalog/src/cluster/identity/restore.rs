//! Keeps every node from a restored catalog until all have compared it with their evidence.
//!
//! A node that has been down since before a backup cannot disprove it. An ordinary start waits only
//! for a running node or for the coordinators. After the restore of a snapshot, it waits for every node.

use std::collections::HashSet;

use pinrank_core::{Error, NodeId, Result};

use crate::client::LogOffset;
use crate::{
    Catalog, Compare, KeyValue, NODE_PREFIX, NodeInfo, Operation, Transaction, encode_value,
};

const LOG_OFFSET_KEY: &str = "cluster/log-offset";
/// Has keys from the detection of a restore until its confirmation or acceptance.
pub(super) const RESTORE_PREFIX: &str = "cluster/restore/";
/// Holds the random ID by which an operator accepts the restore.
pub(super) const RESTORE_ID_KEY: &str = "cluster/restore/id";
/// Followed by the ID of each node whose evidence does not disprove the restored catalog.
const CONFIRMATION_PREFIX: &str = "cluster/restore/nodes/";

/// Records a restore since the last call on any node. Returns the log offset of the present etcd
/// cluster, and the ID of an unconfirmed restore.
pub(super) async fn detect_restore(catalog: &Catalog) -> Result<(Option<LogOffset>, Option<u64>)> {
    loop {
        let Some(position) = catalog.get_log_position().await? else { return Ok((None, None)) };
        let reads = [LOG_OFFSET_KEY, RESTORE_ID_KEY].map(Operation::get);
        let result = catalog.transact(Transaction::new([], reads)).await?;
        let mut operations =
            match result.get_entry(0).map(KeyValue::decode::<LogOffset>).transpose()? {
                None => Vec::new(),
                Some(offset) if offset.is_violated_by(position) => vec![
                    Operation::put(RESTORE_ID_KEY, encode_value(&rand::random::<u64>())),
                    Operation::delete_prefix(CONFIRMATION_PREFIX),
                ],
                offset => {
                    return Ok((offset, result.get_entry(1).map(KeyValue::decode).transpose()?));
                }
            };
        let offset = catalog.measure_log_offset(position).await?;
        operations.push(Operation::put(LOG_OFFSET_KEY, encode_value(&offset)));
        let revision = result.get_entry(0).map_or(0, |entry| entry.mod_revision);
        let compare = Compare::mod_revision(LOG_OFFSET_KEY, revision);
        catalog.transact_idempotent(Transaction::new([compare], operations)).await?;
    }
}

/// Records that the evidence of `node_id` agrees with the catalog. Fails with a retryable error
/// until that of every registered node does.
pub(super) async fn confirm_restore(
    catalog: &Catalog,
    restore_id: u64,
    node_id: NodeId,
) -> Result<()> {
    let write_if_unconfirmed = |operation| {
        let compare = Compare::value(RESTORE_ID_KEY, encode_value(&restore_id));
        catalog.transact_idempotent(Transaction::new([compare], [operation]))
    };
    let confirmations = catalog.list(CONFIRMATION_PREFIX).await?.entries;
    let mut confirmed_ids: HashSet<NodeId> =
        confirmations.iter().map(KeyValue::decode).collect::<Result<_>>()?;
    if confirmed_ids.insert(node_id) {
        let key = format!("{CONFIRMATION_PREFIX}{node_id}");
        write_if_unconfirmed(Operation::put(key, encode_value(&node_id))).await?;
    }
    let entries = catalog.list(NODE_PREFIX).await?.entries;
    let mut nodes: Vec<NodeInfo> = entries.iter().map(KeyValue::decode).collect::<Result<_>>()?;
    nodes.retain(|node| !confirmed_ids.contains(&node.id));
    if let Some(NodeInfo { address, .. }) = nodes.iter().max_by_key(|node| node.roles.coordinator) {
        return Err(Error::unavailable(format!(
            "the catalog was restored from a snapshot, and may lack writes that are known to the \
             nodes that have not started since ({} in all, including {address}); start them, or, \
             to discard any later writes and delete their files, start each node with \
             --accept-rollback={restore_id}",
            nodes.len()
        )));
    }
    write_if_unconfirmed(Operation::delete_prefix(RESTORE_PREFIX)).await.map(drop)
}
