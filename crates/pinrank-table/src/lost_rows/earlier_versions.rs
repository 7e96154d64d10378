//! Compares the losses of two versions, so that neither a discard nor a restore adds to them.

use std::collections::BTreeSet;

use futures::TryStreamExt;
use pinrank_core::{Error, FileId, Result};

use super::inspection::LossInspection;
use crate::commit::COMPACTION_OPERATION;
use crate::{Pin, Snapshot, TableWriter};

impl TableWriter {
    /// Refuses the discard of the lost rows of `segment_ids` while a retained version without a tag
    /// has some of them intact. That is the case if a compaction has written the lost file.
    pub(super) async fn check_earlier_versions(
        &self,
        head: &Pin,
        mut segment_ids: BTreeSet<FileId>,
    ) -> Result<()> {
        let (tables, name, id) = (&self.context.tables, head.table_name(), head.snapshot().id);
        let _protection = tables.register_pin(id.table_id, 0).await?;
        let log = tables.open_log(id.table_id);
        let (state, _) = log.read_state().await?;
        let first_version = tables.find_first_retained_version(&log, &state, id.version).await?;
        let mut records: Vec<_> =
            log.read_records(first_version + 1..=id.version, None).try_collect().await?;
        records.retain(|record| record.summary.operation.contains(COMPACTION_OPERATION));
        let tags = tables.read_tags(id.table_id).await?;
        let cache = tables.open_cache(id.table_id).await?;
        for record in records.iter().rev() {
            let entry = record.payload.read(&log.storage).await?;
            let patched = || entry.patch_edits.iter().map(|edit| edit.segment_id);
            let added = entry.added_segments.iter().map(|segment| segment.file.id);
            let outputs = BTreeSet::from_iter(added.chain(patched()));
            if outputs.is_disjoint(&segment_ids) {
                continue;
            }
            let inputs = entry.removed_segments.iter().copied().chain(patched()).collect();
            let version = record.id.version - 1;
            let (before, after) =
                tokio::try_join!(cache.get_version(version), cache.get_version(version + 1))?;
            let lost_before = self.count_lost_rows(&before, Some(&inputs), false).await?;
            if lost_before < self.count_lost_rows(&after, Some(&outputs), false).await?
                && tags.iter().all(|tag| tag.version != version)
            {
                return Err(Error::conflict(format!(
                    "version {version} of table '{name}' still has some of the lost rows, which a \
                     compaction then moved to a lost file. Keep that version with `pinrank tag \
                     create {name} before-loss-{version} --version {version}`, and then restore \
                     it or copy the rows from it"
                )));
            }
            segment_ids.extend(inputs);
        }
        Ok(())
    }

    /// Refuses the restore of a `source` with lost rows, unless `head` has more of them.
    pub(crate) async fn check_restorable(&self, source: &Snapshot, head: &Snapshot) -> Result<()> {
        if !self.context.tables.storage().has_destroyed_disks().await? {
            return Ok(());
        }
        // Search nodes keep only the segments of the newest version.
        let lost_count = self.count_lost_rows(source, None, false).await?;
        if lost_count == 0 || lost_count < self.count_lost_rows(head, None, true).await? {
            return Ok(());
        }
        Err(Error::conflict(format!(
            "version {} cannot be restored: {lost_count} of its rows need files that were lost \
             with destroyed disks",
            source.id.version
        )))
    }

    /// Counts those in `segment_ids`, or else in all segments.
    async fn count_lost_rows(
        &self,
        snapshot: &Snapshot,
        segment_ids: Option<&BTreeSet<FileId>>,
        asks_search_nodes: bool,
    ) -> Result<u64> {
        let is_selected = |id| segment_ids.is_none_or(|ids| ids.contains(&id));
        let mut inspection = LossInspection::start(&self.context, snapshot, is_selected).await?;
        inspection.asks_search_nodes = asks_search_nodes;
        let counts = inspection.inspect_segments().map_ok(|loss| loss.positions.len());
        Ok(counts.try_collect::<Vec<_>>().await?.iter().sum())
    }
}
