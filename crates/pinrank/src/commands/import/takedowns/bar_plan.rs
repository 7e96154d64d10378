//! The takedowns that bar the IDs which a table neither bars nor has.

use std::collections::{BTreeMap, HashSet};

use anyhow::Result;
use futures::{StreamExt, TryStreamExt, stream};
use itertools::Itertools;
use pinrank_client::{Client, Snapshot};
use pinrank_core::api::{MAX_LISTED_IDS, TakeDown, TakedownInfo};
use pinrank_core::{RowId, RowIdRef, RowIds};

/// Each reason needs its own write, and concurrent writes share a commit.
const CONCURRENT_WRITE_COUNT: usize = 64;

pub(super) struct BarPlan {
    /// The IDs that the table bars, or will after the writes.
    pub barred_ids: HashSet<RowId>,
    ids_by_reason: BTreeMap<String, Vec<RowId>>,
}

impl BarPlan {
    pub fn new(existing: &[TakedownInfo]) -> Self {
        let ids = existing.iter().flat_map(|takedown| takedown.ids.iter().map(RowIdRef::to_id));
        Self { barred_ids: ids.collect(), ids_by_reason: BTreeMap::new() }
    }

    /// Adds the IDs of `takedowns` that have no row in `snapshot`, and returns the others.
    /// `None` stands for a table without rows.
    pub async fn add_takedowns(
        &mut self,
        snapshot: Option<&Snapshot>,
        takedowns: Vec<TakedownInfo>,
    ) -> Result<Vec<RowId>> {
        let ids = takedowns.iter().flat_map(|takedown| takedown.ids.iter().map(RowIdRef::to_id));
        let new_ids = ids.filter(|id| !self.barred_ids.contains(id)).collect_vec();
        let mut row_ids = HashSet::new();
        for ids in new_ids.chunks(MAX_LISTED_IDS) {
            let Some(snapshot) = snapshot else { break };
            let mut rows = snapshot.get(RowIds::from_iter(ids)).columns([""; 0]).await?;
            while let Some(batch) = rows.try_next().await? {
                row_ids.extend(RowIds::from_array(batch.column(0)).iter().map(RowIdRef::to_id));
            }
        }
        for TakedownInfo { reason, ids, .. } in takedowns {
            let is_new = |id: &RowId| !row_ids.contains(id) && self.barred_ids.insert(id.clone());
            let new_ids = ids.iter().map(RowIdRef::to_id).filter(is_new);
            self.ids_by_reason.entry(reason).or_default().extend(new_ids);
        }
        Ok(row_ids.into_iter().sorted().collect())
    }

    /// Fails with `CONFLICT` if a row with one of the IDs was written after `snapshot`.
    pub async fn write_takedowns(&self, client: &Client, snapshot: &Snapshot) -> Result<()> {
        let writes = self.ids_by_reason.iter().flat_map(|(reason, ids)| {
            ids.chunks(MAX_LISTED_IDS).map(|ids| TakeDown {
                table: snapshot.description().table.clone(),
                ids: ids.iter().collect(),
                reason: reason.clone(),
                request_id: None,
                base_version: Some(snapshot.version()),
                table_id: Some(snapshot.description().table_id),
            })
        });
        let send_write = |write| async move { client.call_action(&write).await.map(drop) };
        let writes = stream::iter(writes).map(Ok);
        Ok(writes.try_for_each_concurrent(CONCURRENT_WRITE_COUNT, send_write).await?)
    }
}
