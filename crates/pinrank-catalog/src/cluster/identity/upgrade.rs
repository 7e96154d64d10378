//! Adds checksums to those values of earlier builds that transactions compare for equality.
//!
//! A compare's operand has a checksum, so it never equals a value without one. Other values stay as
//! they are until their next write.

use pinrank_core::{ClusterId, Error, Result};

use super::read_cluster_id;
use super::verifier::{CLUSTER_ID_KEY, STATE_KEY, encode_cluster_id};
use crate::{
    Catalog, Compare, KeyRange, Membership, Operation, RangeQuery, Transaction, encode_value,
};

/// Where the builds without checksums stored the head of each table.
const LEGACY_HEAD_PREFIX: &str = "heads/";

async fn is_upgraded(catalog: &Catalog, cluster_id: ClusterId) -> Result<bool> {
    for value in [encode_value(&cluster_id), encode_cluster_id(cluster_id)] {
        let has_checksum = Compare::value(CLUSTER_ID_KEY, value);
        if catalog.transact(Transaction::new([has_checksum], [])).await?.succeeded {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Fails with a retryable error while a node of a build without checksums is a member. One of 0.1.0
/// would keep running after the upgrade, unable to read new values such as revocations.
pub(super) async fn check_no_earlier_members(
    catalog: &Catalog,
    cluster_id: ClusterId,
) -> Result<()> {
    if is_upgraded(catalog, cluster_id).await?
        || read_cluster_id(catalog).await? != Some(cluster_id)
    {
        return Ok(());
    }
    let Some(node) = Membership::list_members(catalog).await?.pop() else { return Ok(()) };
    Err(Error::unavailable(format!(
        "the node at {} runs an earlier release; stop all such nodes before the upgrade",
        node.address
    )))
}

/// Any number of nodes may run this at once, and any may stop midway. The cluster ID is rewritten
/// last: its checksum shows that the upgrade is complete, and makes earlier builds refuse to start.
pub(super) async fn upgrade_compared_values(
    catalog: &Catalog,
    cluster_id: ClusterId,
) -> Result<()> {
    if is_upgraded(catalog, cluster_id).await? {
        return Ok(());
    }
    let heads = KeyRange::prefix(LEGACY_HEAD_PREFIX);
    for range in [KeyRange::key(STATE_KEY), heads, KeyRange::key(CLUSTER_ID_KEY)] {
        for entry in catalog.read_range(RangeQuery::new(range)).await?.entries {
            // If this compare fails, a concurrent write has stored the key with a checksum.
            let compare = Compare::mod_revision(&entry.key, entry.mod_revision);
            let put = Operation::put(entry.key, entry.value);
            catalog.transact_idempotent(Transaction::new([compare], [put])).await?;
        }
    }
    Ok(())
}
