//! The IDs of the change feed.

use std::str::FromStr;

use futures::FutureExt;
use pinrank_core::api::{ChangeGroup, ChangePage, ChangeType, ListChanges, count_listed_ids};
use pinrank_core::{CommitId, Error, Result, RowId, TableId};

use super::entry::Key;
use super::position::{RowPosition, format_position, parse_position};
use super::query::History;
use super::selection::{Selection, reserve_page_memory};
use crate::{TableSelector, Tables};

/// With one group for each, they stay below the 4 MiB that gRPC clients accept by default.
const MAX_PAGE_ROW_COUNT: usize = 32_768;
/// Stands for version 0, and for a version without a record.
const UNKNOWN_COMMIT_ID: CommitId = CommitId([0; 16]);

/// The last row that a consumer has, and the commit of its version.
struct FeedCursor {
    table_id: TableId,
    commit_id: CommitId,
    position: RowPosition,
}

impl FromStr for FeedCursor {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        let parse_fields = || {
            let [table_id, commit_id, position] = Vec::from_iter(text.splitn(3, '/'))[..] else {
                return None;
            };
            Some(Self {
                table_id: table_id.parse().ok()?,
                commit_id: commit_id.parse().ok()?,
                position: parse_position(position)?,
            })
        };
        parse_fields().ok_or_else(|| {
            Error::invalid_argument(format!(
                "cursor '{text:.128}' is not the cursor of a change feed, or is truncated"
            ))
        })
    }
}

/// Returns the version in or after which a feed continues from `cursor`.
pub fn parse_cursor_version(cursor: &str) -> Result<u64> {
    Ok(cursor.parse::<FeedCursor>()?.position.0.0)
}

/// No write has this sequence, so the ID is arbitrary.
fn get_version_end(version: u64) -> RowPosition {
    ((version, u32::MAX), i64::MAX.into())
}

impl Tables {
    /// Returns one page of the changes of `table` that `action` selects.
    pub async fn list_changes(
        &self,
        mut table: TableSelector<'_>,
        action: ListChanges,
    ) -> Result<ChangePage> {
        let cursor = action.cursor.as_deref().map(FeedCursor::from_str).transpose()?;
        let commit_id = cursor.as_ref().map(|cursor| cursor.commit_id);
        let position = match (action.from_version, cursor) {
            (Some(version), None) => get_version_end(version),
            (None, Some(cursor)) => {
                table.check_id(cursor.table_id)?;
                table.table_id = Some(cursor.table_id);
                cursor.position
            }
            _ => {
                return Err(Error::invalid_argument(
                    "exactly one of from_version and cursor is required",
                ));
            }
        };
        let row_count = action.page_row_count.unwrap_or(MAX_PAGE_ROW_COUNT);
        if !(1..=MAX_PAGE_ROW_COUNT).contains(&row_count) {
            return Err(Error::invalid_argument(format!(
                "page_row_count is {row_count}; it must be from 1 to {MAX_PAGE_ROW_COUNT}"
            )));
        }

        self.query_history(table, |history| {
            history.read_feed(position.clone(), commit_id, action.to_version, row_count).boxed()
        })
        .await
    }

    /// Returns the commit of `version`, which need not be retained, unless the history lacks it.
    pub async fn find_recorded_commit(
        &self,
        table: TableSelector<'_>,
        version: u64,
    ) -> Result<Option<CommitId>> {
        let commit_id =
            self.query_history(table, |history| history.read_commit_id(version).boxed()).await?;
        Ok(Some(commit_id).filter(|&commit_id| commit_id != UNKNOWN_COMMIT_ID))
    }
}

impl History {
    /// Returns the page that follows `position`, whose version must be `commit_id`.
    async fn read_feed(
        &self,
        mut position: RowPosition,
        commit_id: Option<CommitId>,
        to_version: Option<u64>,
        row_count: usize,
    ) -> Result<ChangePage> {
        let (table_id, head_version) = (self.head.table_id, self.head.version);
        let (version, to_version) = (position.0.0, to_version.unwrap_or(head_version));
        if let Some(commit_id) = commit_id
            && (version > head_version || self.read_commit_id(version).await? != commit_id)
        {
            return Err(Error::not_found(format!(
                "the cursor names commit {commit_id} of version {version}, which table {table_id} \
                 does not have: its catalog was rolled back; copy the table again"
            )));
        }
        if version.max(to_version) > head_version {
            return Err(Error::not_found(format!(
                "version {} of table {table_id} does not exist; the latest is {head_version}",
                version.max(to_version)
            )));
        }
        if to_version < version {
            return Err(Error::invalid_argument(format!(
                "to_version is {to_version}, but the feed starts after version {version}"
            )));
        }
        let start = match position.0 {
            (_, u32::MAX) => ((version + 1, 0), RowId::MIN),
            _ => position.clone(),
        };
        if start.0.0 < self.first_version {
            return Err(Error::snapshot_expired(format!(
                "the history of table {table_id} is incomplete through version {}, because of an upgrade \
                 or of lost files; copy the table again",
                self.first_version - 1
            )));
        }
        let (last, memory) = ((to_version, u32::MAX), reserve_page_memory(row_count + 2).await);
        let mut rows = self.read_changes(start, last, None, row_count + 2, &memory).await?;
        rows.retain(|row| row.0 != position);
        let row_count =
            row_count.min(count_listed_ids(rows.iter().map(|((_, id), _)| id.as_ref())));
        let has_more = rows.len() > row_count;
        rows.truncate(row_count);
        position = rows
            .last()
            .filter(|_| has_more)
            .map_or(get_version_end(to_version), |row| row.0.clone());
        let commit_id = self.read_commit_id(position.0.0).await?;
        let cursor =
            format!("{table_id}/{commit_id}/{}", format_position(&position, self.format_level));

        // A lifting changes no row. The IDs of one write are distinct, so their order is free.
        rows.retain(|&(_, change_type)| change_type != ChangeType::LiftTakedown);
        rows.sort_by_key(|&((write, _), change_type)| (write, change_type));
        let groups = rows.chunk_by(|left, right| (left.0.0, left.1) == (right.0.0, right.1));
        let changes = groups.map(|rows| {
            let (((version, _), _), change_type) = rows[0];
            ChangeGroup { version, change_type, ids: rows.iter().map(|((_, id), _)| id).collect() }
        });
        Ok(ChangePage { table_id, to_version, changes: changes.collect(), cursor, has_more })
    }

    async fn read_commit_id(&self, version: u64) -> Result<CommitId> {
        let range = Key::Write((version, 0))..=Key::Write((version, u32::MAX));
        let entries = self.view.read_entries([range], version, Selection::of_first_entry()).await?;
        let details = entries.into_iter().find_map(|entry| entry.details);
        Ok(details.map_or(UNKNOWN_COMMIT_ID, |details| details.commit_id))
    }
}
