//! Limits the damage of files that have lost all their replicas. See journal/lost-rows.md.
//!
//! What the search nodes still hold is rewritten by an ordinary compaction. The remaining rows are
//! deleted only by an admin's call.

mod discard;
mod earlier_versions;
mod inspection;
mod rescue;

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, TryStreamExt};
use pinrank_catalog::FormatLevel;
use pinrank_core::api::{DiscardedRows, LostRowList};
use pinrank_core::{Error, FileId, Result};

pub(crate) use self::discard::RowDiscard;
use self::inspection::{LossInspection, find_lost_files};
pub(crate) use self::rescue::{has_stranded_file, list_source_packs};
use crate::commit::{Mutation, list_fingerprint_key_files};
use crate::{SnapshotSelector, TableSelector, TableWriter};

/// A page ends with the segment in which it reaches this many IDs.
const PAGE_ID_COUNT: usize = 100_000;
/// Bounds the rounds that follow lost rows which concurrent writes move to other segments.
const MAX_ROUND_COUNT: usize = 10;

impl TableWriter {
    /// Lists the live rows of the newest version that have lost a value or a blob.
    pub async fn list_lost_rows(
        &self,
        table: TableSelector<'_>,
        page_token: Option<String>,
    ) -> Result<LostRowList> {
        let parse_token = |token: String| {
            let error = || Error::invalid_argument(format!("page_token '{token:.100}' is invalid"));
            token.parse::<FileId>().map_err(|_| error())
        };
        let last_segment_id = page_token.map(parse_token).transpose()?;
        let pin = self.context.tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let inspection =
            LossInspection::start(&self.context, pin.snapshot(), |id| Some(id) > last_segment_id)
                .await?;
        let version = pin.snapshot().id.version;
        let mut page =
            LostRowList { version, row_count: 0, segments: vec![], next_page_token: None };
        let (mut losses, mut id_count) = (inspection.inspect_segments(), 0);
        while let Some(loss) = losses.try_next().await? {
            let Some(rows) = loss.describe_rows(pin.snapshot().schema.id_type()) else { continue };
            (id_count, page.row_count) =
                (id_count + rows.ids.len(), page.row_count + rows.row_count);
            page.next_page_token = (id_count >= PAGE_ID_COUNT).then(|| rows.segment.clone());
            page.segments.push(rows);
            if page.next_page_token.is_some() {
                break;
            }
        }
        Ok(page)
    }

    /// Deletes the rows of [`Self::list_lost_rows`], and rewrites the segments that name a lost file.
    /// Fails with `CONFLICT` rather than delete more than `max_row_count` rows, or a row that a
    /// retained version without a tag still has.
    pub async fn discard_lost_rows(
        &self,
        table: TableSelector<'_>,
        max_row_count: u64,
    ) -> Result<DiscardedRows> {
        let tables = &self.context.tables;
        tables
            .catalog()
            .require_format_level(FormatLevel::RELEASE_0_3, "discard_lost_rows")
            .await?;
        let table_id = tables.read_selected_head(table).await?.table_id;
        let table = TableSelector::with_id(table.name, table_id);
        let mut row_count = 0;
        for _ in 0..MAX_ROUND_COUNT {
            let pin = tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
            let inspection = LossInspection::start(&self.context, pin.snapshot(), |_| true).await?;
            let (mut discard, mut segments) = (RowDiscard::default(), BTreeMap::new());
            let (mut losses, mut shrunk_ids) = (inspection.inspect_segments(), BTreeSet::new());
            while let Some(loss) = losses.next().await.transpose()? {
                segments.insert(loss.segment.file.id, loss.damaged_packs.clone());
                shrunk_ids.extend((!loss.positions.is_empty()).then_some(loss.segment.file.id));
                discard.add_loss(loss);
            }
            discard.discards_index = inspection.is_index_lost;
            if segments.is_empty() && !inspection.is_key_lost && !inspection.is_index_lost {
                let mut files = tables.list_history_files(table_id).await?;
                files.extend(list_fingerprint_key_files(tables).await?);
                let files = files.iter().map(|file| (file.id, file.group)).collect();
                let groups = tables.storage().list_damaged_groups().await?;
                let lost_files = find_lost_files(tables.storage(), &groups, files).await?;
                let lost_file_ids = lost_files.into_keys().collect();
                tables.discard_lost_history(table_id, &lost_file_ids).await?;
                Box::pin(self.discard_fingerprint_keys(&lost_file_ids)).await?;
                return Ok(DiscardedRows { version: pin.snapshot().id.version, row_count });
            }
            let lost_count = row_count + discard.count_rows();
            if lost_count > max_row_count {
                return Err(Error::conflict(format!(
                    "table '{}' has {lost_count} lost rows, but max_row_count is {max_row_count}; \
                     {row_count} were deleted. List them again",
                    table.name
                )));
            }
            Box::pin(self.check_earlier_versions(&pin, shrunk_ids)).await?;
            let commit = self.commit_mutation(table, Mutation::DiscardLostRows(discard)).await?;
            row_count += commit.row_count;
            tracing::warn!(table.name, commit.version, commit.row_count, "deleted lost rows");
            if inspection.is_key_lost {
                self.commit_mutation(table, Mutation::ReplaceValueKey).await?;
            }
            self.rewrite_segments(table, segments).await?;
        }
        Err(Error::conflict(format!(
            "concurrent writes of table '{}' moved lost rows in each of {MAX_ROUND_COUNT} rounds; \
             {row_count} were deleted",
            table.name
        )))
    }
}
