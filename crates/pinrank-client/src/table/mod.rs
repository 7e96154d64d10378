//! Handles to tables, snapshots and partitions: conveniences over [`Client`]'s calls.

mod history;
mod partition;
mod query;
mod snapshot;

use arrow::datatypes::SchemaRef;
use chrono::{DateTime, Utc};
use futures::{Stream, TryStreamExt, stream};
use pinrank_core::api::{
    Acknowledgment, Action, CreateTable, Delete, DescribeTable, ListTakedowns, PinSnapshot,
    ReadRequest, RowSelector, TableDescription, TakedownInfo, TakedownList, Update, WriteCommand,
    WriteRows,
};
use pinrank_core::{Error, Result, RowIds, TableId};
use serde_json::{Map, Value};

pub use self::partition::Partition;
pub use self::query::{Query, Reader};
pub use self::snapshot::Snapshot;
use crate::{Client, WriteData};

impl Client {
    /// Creates a table with the schema and the rows of `data`.
    pub async fn create_table(
        &self,
        definition: CreateTable,
        data: impl Into<WriteData>,
    ) -> Result<Table> {
        let table = Table::new(self.clone(), &definition.table);
        self.write_rows(WriteCommand::Create(definition), data.into()).await?;
        Ok(table)
    }

    /// Returns a handle to a table, or `NOT_FOUND`.
    pub async fn open_table(&self, name: &str) -> Result<Table> {
        let table = Table::new(self.clone(), name);
        table.describe().await?;
        Ok(table)
    }
}

/// A table, by name. It dereferences to a [`Reader`] of the latest version.
#[derive(Clone, Debug)]
pub struct Table {
    reader: Reader,
}

/// Selects the version that [`Table::pin_with`] leases.
#[derive(Clone, Debug, Default)]
pub struct PinOptions {
    /// The version. The default is the latest.
    pub version: Option<u64>,
    /// A tag, in place of `version`.
    pub tag: Option<String>,
    /// A time, in place of `version`. It selects the version that was the newest then.
    pub as_of: Option<DateTime<Utc>>,
    /// How long the lease lasts without renewal. The default is 60.
    pub ttl_seconds: Option<u64>,
}

impl Table {
    /// Returns a handle without checking that the table exists.
    pub fn new(client: Client, name: &str) -> Self {
        let request = ReadRequest { table: name.to_owned(), ..ReadRequest::default() };
        Self { reader: Reader { client, request } }
    }

    /// Returns a handle whose calls fail with `NOT_FOUND` unless the table has `table_id`. Use it
    /// with a version from an earlier read, because a re-created table reuses version numbers.
    pub fn with_table_id(&self, table_id: TableId) -> Self {
        let mut table = self.clone();
        table.reader.request.table_id = Some(table_id);
        table
    }

    /// Returns the table's name.
    pub fn name(&self) -> &str {
        &self.request.table
    }

    /// Describes the latest version.
    pub async fn describe(&self) -> Result<TableDescription> {
        self.call_action(&DescribeTable { table: self.name().to_owned(), version: None }).await
    }

    /// Returns the Arrow schema of the latest version.
    pub async fn get_schema(&self) -> Result<SchemaRef> {
        self.client.get_schema(&self.scan().columns(["*"]).request).await
    }

    /// Inserts rows, replacing those with equal IDs, in one commit.
    pub async fn upsert(&self, data: impl Into<WriteData>) -> Result<Acknowledgment> {
        let (table, table_id) = (self.name().to_owned(), self.request.table_id);
        let write = WriteRows { table, table_id, ..WriteRows::default() };
        self.client.write_rows(WriteCommand::Upsert(write), data.into()).await
    }

    /// Sets the columns of `data` in the rows with its IDs, in one commit.
    pub async fn merge(&self, data: impl Into<WriteData>) -> Result<Acknowledgment> {
        let (table, table_id) = (self.name().to_owned(), self.request.table_id);
        let write = WriteRows { table, table_id, ..WriteRows::default() };
        self.client.write_rows(WriteCommand::Merge(write), data.into()).await
    }

    /// Sets columns of the selected rows to constant `values`.
    pub async fn update(
        &self,
        values: Map<String, Value>,
        rows: RowSelector,
    ) -> Result<Acknowledgment> {
        let ((ids, filter), table) = (rows.into_fields(), self.name().to_owned());
        self.call_action(&Update {
            table,
            ids,
            filter,
            values,
            request_id: None,
            base_version: None,
            table_id: None,
            dry_run: false,
        })
        .await
    }

    /// Deletes the selected rows.
    pub async fn delete(&self, rows: RowSelector) -> Result<Acknowledgment> {
        let ((ids, filter), table) = (rows.into_fields(), self.name().to_owned());
        self.call_action(&Delete {
            table,
            ids,
            filter,
            request_id: None,
            base_version: None,
            table_id: None,
            dry_run: false,
        })
        .await
    }

    /// Lists all barred IDs, or those among `ids`, by reading every page. The result has each ID
    /// that is barred throughout the call.
    pub async fn list_takedowns(&self, ids: Option<RowIds>) -> Result<TakedownList> {
        collect_takedowns(self.stream_takedowns(ids, None)).await
    }

    /// Like [`Self::list_takedowns`], for the dropped table that had this name and `table_id`.
    pub async fn list_dropped_takedowns(
        &self,
        table_id: TableId,
        ids: Option<RowIds>,
    ) -> Result<TakedownList> {
        collect_takedowns(self.stream_takedowns(ids, Some(table_id))).await
    }

    /// Streams the pages of [`Self::list_takedowns`] or, with a `dropped_table_id`, of
    /// [`Self::list_dropped_takedowns`], newest first. A takedown can span several pages.
    pub fn stream_takedowns(
        &self,
        ids: Option<RowIds>,
        dropped_table_id: Option<TableId>,
    ) -> impl Stream<Item = Result<Vec<TakedownInfo>>> {
        let table = self.name().to_owned();
        let action = ListTakedowns { table, ids, page_token: None, dropped_table_id };
        stream::try_unfold(Some(action), move |action| async move {
            let Some(action) = action else { return Ok(None) };
            let page = self.call_action(&action).await?;
            if action.page_token.is_none() {
                check_first_page(&page)?;
            }
            let page_token = page.next_page_token;
            let next_action =
                page_token.is_some().then_some(ListTakedowns { page_token, ..action });
            Ok(Some((page.takedowns, next_action)))
        })
    }

    /// Leases the latest version.
    pub async fn pin(&self) -> Result<Snapshot> {
        self.pin_with(PinOptions::default()).await
    }

    /// Leases the version that `options` selects.
    pub async fn pin_with(&self, options: PinOptions) -> Result<Snapshot> {
        let PinOptions { version, tag, as_of, ttl_seconds } = options;
        let action =
            PinSnapshot { table: self.name().to_owned(), version, tag, as_of, ttl_seconds };
        Ok(Snapshot::new(self.client.clone(), self.call_action(&action).await?))
    }

    /// Calls `action`, with the ID of [`Self::with_table_id`] if the handle has one.
    pub async fn call_action<A: Action>(&self, action: &A) -> Result<A::Output> {
        let mut body = serde_json::to_value(action).map_err(Error::invalid_argument)?;
        if let Some(table_id) = self.request.table_id {
            body["table_id"] = table_id.to_string().into();
        }
        self.client.call_action_by_name(A::NAME, body).await
    }
}

impl std::ops::Deref for Table {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}

async fn collect_takedowns(
    pages: impl Stream<Item = Result<Vec<TakedownInfo>>>,
) -> Result<TakedownList> {
    let parts: Vec<TakedownInfo> = pages.try_concat().await?;
    let groups = parts
        .chunk_by(|left, right| (left.version, &left.reason) == (right.version, &right.reason));
    let takedowns = groups.map(|group| TakedownInfo {
        ids: RowIds::concat(group.iter().map(|part| &part.ids)),
        ..group[0].clone()
    });
    let id_count = parts.iter().map(|part| part.ids.len() as u64).sum();
    Ok(TakedownList { id_count, takedowns: takedowns.collect(), next_page_token: None })
}

/// A coordinator without paging truncates the list, and sends no `next_page_token`.
fn check_first_page(page: &TakedownList) -> Result<()> {
    let listed_count: u64 = page.takedowns.iter().map(|takedown| takedown.ids.len() as u64).sum();
    if page.next_page_token.is_none() && listed_count < page.id_count {
        return Err(Error::invalid_argument(format!(
            "the coordinator lists only {listed_count} of {} barred IDs, because it has no paging; \
             upgrade the coordinator",
            page.id_count
        )));
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn truncated_takedown_list_is_refused() {
        for (id_count, token, is_accepted) in
            [(2, None, true), (3, Some("1/9/"), true), (3, None, false)]
        {
            let takedowns = json!([{"version": 1, "reason": "", "ids": [7, 8]}]);
            let page =
                json!({"id_count": id_count, "takedowns": takedowns, "next_page_token": token});
            assert_eq!(
                check_first_page(&serde_json::from_value(page).unwrap()).is_ok(),
                is_accepted
            );
        }
    }
}
