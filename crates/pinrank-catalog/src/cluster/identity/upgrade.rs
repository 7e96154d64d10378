//! Adds checksums to those values of earlier builds that transactions compare for equality.
//!
//! A compare's operand has a checksum, so it never equals a value without one. Other values stay as
//! they are until their next write.

use pinrank_core::{ClusterId, Result};

use super::verifier::{CLUSTER_ID_KEY, STATE_KEY};
use crate::{Catalog, Compare, KeyRange, Operation, RangeQuery, Transaction, encode_value};

/// Where the builds without checksums stored the head of each table.
const LEGACY_HEAD_PREFIX: &str = "heads/";

/// Any number of nodes may run this at once, and any may stop midway. The cluster ID is rewritten
/// last: its checksum shows that the upgrade is complete, and makes earlier builds refuse to start.
pub(super) async fn upgrade_compared_values(
    catalog: &Catalog,
    cluster_id: ClusterId,
) -> Result<()> {
    let has_checksum = Compare::value(CLUSTER_ID_KEY, encode_value(&cluster_id));
    if catalog.transact(Transaction::new([has_checksum], [])).await?.succeeded {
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
