//! Reads a history: the writes of some IDs or since a time, and the version at a time.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use chrono::{DateTime, SecondsFormat, TimeDelta, Utc};
use futures::FutureExt;
use futures::future::BoxFuture;
use pinrank_catalog::FormatLevel;
use pinrank_core::api::{
    ChangeType, HistoryPage, ListHistory, MAX_HISTORY_IDS, MAX_LISTED_IDS, Retention, WriteInfo,
    count_listed_ids,
};
use pinrank_core::memory_pool::PoolReservation;
use pinrank_core::{Error, ErrorCode, Result, RowId, RowIds, SnapshotId, TableId};

use super::entry::{Entry, Key, WritePosition};
use super::position::{RowPosition, format_position, parse_position};
use super::selection::{Selection, reserve_page_memory};
use super::view::HistoryView;
use crate::commit::COMPACTION_OPERATION;
use crate::segment::sort_ids;
use crate::{Pin, SnapshotSelector, TableSelector, Tables};

/// With their reasons and IDs, they stay below the 4 MiB that gRPC clients accept by default.
const MAX_PAGE_WRITE_COUNT: usize = 1000;
/// How far a caller's clock may be ahead of this node's.
const MAX_CLOCK_LEAD: TimeDelta = TimeDelta::seconds(10);

/// A view that is complete through `head`.
pub(super) struct History {
    pub view: HistoryView,
    pub head: SnapshotId,
    /// Every write from this version on is recorded.
    pub first_version: u64,
    pub format_level: FormatLevel,
}

impl Tables {
    /// Runs `query` on the history of `table`, which has every write that was acknowledged before.
    pub(super) async fn query_history<T>(
        &self,
        table: TableSelector<'_>,
        query: impl for<'a> Fn(&'a History) -> BoxFuture<'a, Result<T>>,
    ) -> Result<T> {
        self.catalog().require_format_level(FormatLevel::RELEASE_0_3, "the history").await?;
        let head = self.read_selected_head(table).await?;
        self.index_history(head.table_id, head.version).await?;
        let mut view = self.read_history_view(head.table_id).await?;
        loop {
            let first_version = 1 + match view.progress.version < head.version {
                true => head.version,
                false => view.progress.unrecorded_version,
            };
            let format_level = self.catalog().get_format_level();
            let history = History { view, head, first_version, format_level };
            let outcome = query(&history).await;
            // The history of a table that was dropped meanwhile may have been empty.
            self.read_selected_head(TableSelector::with_id(table.name, head.table_id)).await?;
            if outcome.is_ok() {
                return outcome;
            }
            // A merge may have deleted a run that the query was reading.
            view = self.read_history_view(head.table_id).await?;
            if !history.view.has_replaced_run(&view) {
                return outcome;
            }
        }
    }

    /// Returns one page of the writes of `table` that `action` selects.
    pub async fn list_history(
        &self,
        mut table: TableSelector<'_>,
        action: ListHistory,
    ) -> Result<HistoryPage> {
        let mut ids = action.ids;
        if let Some(ids) = &mut ids {
            let (table_id, id_type) = self.read_id_type(table).await?;
            table.table_id = Some(table_id);
            *ids = sort_ids(ids.convert_to(id_type)?).await?;
        }
        if let Some(count) = ids.as_ref().map(RowIds::len).filter(|&count| count > MAX_HISTORY_IDS)
        {
            return Err(Error::invalid_argument(format!(
                "ids has {count} elements; the limit is {MAX_HISTORY_IDS}"
            )));
        }
        let token = action.page_token.as_deref().map(parse_page_token).transpose()?;
        if let Some((table_id, _)) = token {
            table.check_id(table_id)?;
            table.table_id = Some(table_id);
        }
        let since = action.since;
        let page = self.query_history(table, |history| {
            let (ids, token) = (ids.clone(), token.clone());
            async move {
                let start = match (token, since) {
                    (Some((_, start)), _) => start,
                    (None, None) => ((0, 0), RowId::MIN),
                    (None, Some(since)) => {
                        let version = history.find_version(since.timestamp_millis() - 1).await?;
                        ((version.map_or(0, |version| version + 1), 0), RowId::MIN)
                    }
                };
                history.read_page(start, ids).await
            }
            .boxed()
        });
        let mut page = page.await?;
        // Release 0.3.0 has indexed its writes without names.
        let mut unnamed =
            Vec::from_iter(page.writes.iter_mut().filter(|write| write.token_name.is_none()));
        let names =
            self.read_token_names(unnamed.iter().filter_map(|write| write.token).collect()).await?;
        for write in &mut unnamed {
            write.token_name = write.token.and_then(|token_id| names.get(&token_id).cloned());
        }
        Ok(page)
    }

    /// Pins the version of `table` that was the newest at `time`.
    pub async fn pin_at_time(&self, table: TableSelector<'_>, time: DateTime<Utc>) -> Result<Pin> {
        let (name, text) = (table.name, time.to_rfc3339_opts(SecondsFormat::Millis, true));
        if time > Utc::now() + MAX_CLOCK_LEAD {
            return Err(Error::invalid_argument(format!("as_of {text} is in the future")));
        }
        let (version, table_id, first_version) = self
            .query_history(table, |history| {
                let version = history.find_newest_version(time.timestamp_millis());
                let (table_id, first_version) = (history.head.table_id, history.first_version);
                async move { Ok((version.await?, table_id, first_version)) }.boxed()
            })
            .await?;
        let mut version = version.filter(|&version| version + 1 >= first_version);
        if version.is_none() && first_version > 1 {
            version = self.find_retained_version(name, time).await?;
        }
        let Some(version) = version else {
            return Err(match first_version {
                1 => Error::not_found(format!("table '{name}' was created after as_of {text}")),
                _ => Error::snapshot_expired(format!(
                    "as_of {text} precedes the retained versions and the history of table '{name}', which starts at version \
                     {first_version} because of an upgrade or of lost files; select a version"
                )),
            });
        };
        let table = TableSelector::with_id(name, table_id);
        match self.pin_selected_table(table, SnapshotSelector::Version(version)).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => {
                let cause = self.explain_expiry(table, version, time).await?;
                Err(Error::snapshot_expired(format!(
                    "as_of {text} selects version {version} of table '{name}', which has expired: \
                     {cause}"
                )))
            }
            outcome => outcome,
        }
    }

    /// Finds the version at `time` from the log, which also has the times of unrecorded commits.
    async fn find_retained_version(&self, name: &str, time: DateTime<Utc>) -> Result<Option<u64>> {
        let versions = self.list_versions(name).await?;
        let Some(index) = versions.iter().rposition(|info| info.committed_at <= time) else {
            return Ok(None);
        };
        // After a tagged or leased version, an expired one may have been the newest.
        let version = versions[index].version;
        Ok(versions
            .get(index + 1)
            .is_none_or(|next| next.version == version + 1)
            .then_some(version))
    }

    /// `version` was still the newest at `time`.
    async fn explain_expiry(
        &self,
        table: TableSelector<'_>,
        version: u64,
        time: DateTime<Utc>,
    ) -> Result<String> {
        let pin = self.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let head = pin.snapshot();
        let Retention { versions, seconds } = self.get_retention(head.id.table_id).await?;
        let is_within_retention = head.id.version - version < versions
            || ((Utc::now() - time).num_seconds().max(0) as u64) < seconds;
        Ok(match head.blocklist.erasure_marks.last_version {
            _ if !is_within_retention => {
                format!("the retention is {versions} versions and {seconds} seconds")
            }
            erasure_version if erasure_version > version => {
                format!("the erasure at version {erasure_version} has removed the earlier versions")
            }
            _ => "it was collected by an erasure, a purge or an earlier retention rule".to_owned(),
        })
    }
}

impl History {
    /// Returns the version with the latest commit time up to `unix_time_ms`.
    async fn find_version(&self, unix_time_ms: i64) -> Result<Option<u64>> {
        Ok(self.find_latest_time(Key::select_times(unix_time_ms)).await?.map(|time| time.1))
    }

    /// Returns the latest time in `range`, and its version.
    async fn find_latest_time(&self, range: RangeInclusive<Key>) -> Result<Option<(i64, u64)>> {
        let entries = self.view.read_entries([range], 0, Selection::of_first_entry()).await?;
        Ok(entries.first().and_then(|entry| entry.key.get_time()))
    }

    /// Like [`Self::find_version`], but a commit whose time was raised also counts at the time of its
    /// node's clock. Fails if the next version has a time in the future. A clock was ahead then, and that
    /// version may have been committed before `unix_time_ms`.
    async fn find_newest_version(&self, unix_time_ms: i64) -> Result<Option<u64>> {
        let commit_time = self.find_latest_time(Key::select_times(unix_time_ms)).await?;
        let clock_time = self.find_latest_time(Key::select_clock_times(unix_time_ms)).await?;
        let version = commit_time.max(clock_time).map(|time| time.1);
        let next_version = version.map_or(0, |version| version + 1).max(self.first_version);
        let max_time_ms = (Utc::now() + MAX_CLOCK_LEAD).timestamp_millis();
        if next_version <= self.head.version && self.find_version(max_time_ms).await? == version {
            return Err(Error::snapshot_expired(format!(
                "the versions from {next_version} on have times in the future, because a node's clock \
                 was ahead, so as_of cannot tell which was the newest; select a version"
            )));
        }
        Ok(version)
    }

    /// Returns the first rows from `start` through write `last`: all, `limit`, or at least two more than
    /// one list of IDs may have. With `ids`, it returns only those rows.
    pub async fn read_changes(
        &self,
        start: RowPosition,
        last: WritePosition,
        ids: Option<&RowIds>,
        limit: usize,
        memory: &PoolReservation,
    ) -> Result<Vec<(RowPosition, ChangeType)>> {
        let (first, range) = (start.0, Key::select_changes(start.0, start.1, last));
        // A row has at most two entries.
        let mut selection = Selection::new(2 * limit, memory);
        let ranges = match ids {
            Some(ids) => {
                selection = selection.convert_rows_from(range.start().clone());
                ids.iter().map(|id| Key::select_row(id, first, last)).collect()
            }
            None => vec![range],
        };
        let mut changes = list_changes(self.view.read_entries(ranges, first.0, selection).await?);
        changes.truncate(limit);
        Ok(changes)
    }

    async fn read_page(&self, start: RowPosition, ids: Option<RowIds>) -> Result<HistoryPage> {
        let (view, first, last) = (&self.view, start.0, (self.head.version, u32::MAX));
        let (limit, memory) = (MAX_LISTED_IDS + 1, reserve_page_memory(MAX_LISTED_IDS + 1).await);
        let write_selection = Selection::new(MAX_PAGE_WRITE_COUNT + 1, &memory);
        let (mut writes, changes);
        if let Some(ids) = ids {
            changes = self.read_changes(start, last, Some(&ids), limit, &memory).await?;
            let keys =
                BTreeSet::from_iter(changes.iter().map(|((write, _), _)| Key::Write(*write)));
            let ranges = Vec::from_iter(
                keys.into_iter().take(MAX_PAGE_WRITE_COUNT + 1).map(|key| key.clone()..=key),
            );
            writes = list_writes(view.read_entries(ranges, first.0, write_selection).await?);
        } else {
            let range = Key::Write(first)..=Key::Write(last);
            writes = list_writes(view.read_entries([range], first.0, write_selection).await?);
            let last = writes.get(MAX_PAGE_WRITE_COUNT - 1).map_or(last, get_position);
            changes = self.read_changes(start, last, None, limit, &memory).await?;
        }
        let next_write =
            writes.get(MAX_PAGE_WRITE_COUNT).map(|write| (get_position(write), RowId::MIN));
        let listed_count = count_listed_ids(changes.iter().map(|((_, id), _)| id.as_ref()));
        let next_row = changes.get(listed_count).map(|change| change.0.clone());
        let end = next_row.into_iter().chain(next_write).min();
        let is_in_page = |position: &RowPosition| end.as_ref().is_none_or(|end| position < end);
        let mut rows =
            changes.iter().map(|change| &change.0).filter(|row| is_in_page(row)).peekable();
        writes.retain_mut(|write| {
            let position = get_position(write);
            // The entry of a write may have been in a lost file.
            while rows.next_if(|row| row.0 < position).is_some() {}
            write.ids =
                std::iter::from_fn(|| Some(&rows.next_if(|row| row.0 == position)?.1)).collect();
            write.operation != COMPACTION_OPERATION
                && (!write.ids.is_empty() || end.as_ref().is_none_or(|end| position < end.0))
        });
        let table_id = self.head.table_id;
        let next_page_token =
            end.map(|end| format!("{table_id}/{}", format_position(&end, self.format_level)));
        Ok(HistoryPage { table_id, first_version: self.first_version, writes, next_page_token })
    }
}

fn get_position(write: &WriteInfo) -> WritePosition {
    (write.version, write.sequence)
}

fn list_writes(entries: Vec<Entry>) -> Vec<WriteInfo> {
    let describe_write = |entry: Entry| {
        let (Key::Write((version, sequence)), Some(details)) = (entry.key, entry.details) else {
            return None;
        };
        Some(WriteInfo {
            version,
            sequence,
            time: DateTime::from_timestamp_millis(details.unix_time_ms).unwrap_or_default(),
            token: details.token_id,
            token_name: details.token_name,
            operation: details.operation,
            reason: details.reason,
            ids: RowIds::default(),
        })
    };
    entries.into_iter().filter_map(describe_write).collect()
}

/// Returns the rows of the ascending `entries`. One that a write deletes and inserts is updated.
fn list_changes(entries: Vec<Entry>) -> Vec<(RowPosition, ChangeType)> {
    let mut changes = Vec::from_iter(entries.into_iter().filter_map(|entry| match entry.key {
        Key::Change(write, id, change_type) => Some(((write, id), change_type)),
        _ => None,
    }));
    changes.dedup_by(|later, earlier| {
        let is_same_row = later.0 == earlier.0;
        if is_same_row {
            earlier.1 = ChangeType::Update;
        }
        is_same_row
    });
    changes
}

fn parse_page_token(token: &str) -> Result<(TableId, RowPosition)> {
    let parse_fields = || {
        let (table_id, position) = token.split_once('/')?;
        Some((table_id.parse().ok()?, parse_position(position)?))
    };
    parse_fields().ok_or_else(|| {
        Error::invalid_argument(format!("page_token '{token:.100}' is not a next_page_token"))
    })
}
