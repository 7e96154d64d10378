//! The change feed as rows: IDs from the history, and values from ordinary reads of each version.

use std::collections::HashMap;
use std::iter::repeat_n;
use std::sync::Arc;

use arrow::array::{ArrayRef, RecordBatch, StringArray, UInt64Array, new_null_array};
use arrow::datatypes::{DataType, Field, FieldRef, Schema, SchemaRef};
use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_core::api::{
    CURSOR_COLUMN, ChangeGroup, ChangePage, ChangeType, ListChanges, ReadChanges, ReadRequest,
};
use pinrank_core::decoded_size::count_null_row_bits;
use pinrank_core::{Error, ErrorCode, IdType, Result, RowIds};
use pinrank_rpc::Caller;
use pinrank_table::{RowSource, SnapshotSelector, TableSelector, parse_cursor_version};

use super::read::{STREAM_BATCH_BYTES, StreamMemory};
use super::{Coordinator, Reservation, count_batch_bytes};

/// The number of columns before the ID. The last of them is the cursor.
const FEED_COLUMN_COUNT: usize = 3;
const MAX_NULL_BATCH_BYTES: usize = 2 << 20;
/// The nulls that fit in a message beside the largest batch of values.
const MIN_NULL_BATCH_BYTES: usize = 256 << 10;
/// Covers one page of IDs, and one batch of nulls.
const FEED_BYTES: usize = 4 << 20;

pub(crate) type BatchStream = BoxStream<'static, Result<RecordBatch>>;

/// An open feed. Clones share its memory.
#[derive(Clone)]
pub(crate) struct ChangeFeed {
    coordinator: Arc<Coordinator>,
    caller: Caller,
    /// Has the table's ID and the last version.
    request: Arc<ReadChanges>,
    pub schema: SchemaRef,
    /// Also covers the read of values that is in progress.
    pub reservation: Reservation,
    /// What it covers beside that read.
    own_bytes: usize,
}

impl Coordinator {
    /// Returns the feed that `request` selects, and its first page.
    pub async fn open_change_feed(
        self: &Arc<Self>,
        caller: &Caller,
        mut request: ReadChanges,
    ) -> Result<(ChangeFeed, ChangePage)> {
        caller.check_table(&request.table)?;
        self.confirm_token(caller).await?;
        let reservation = self.reserve_memory(caller.token_id, FEED_BYTES)?;
        self.check_feed_commits(&request).await?;
        let page =
            self.read_change_page(&request, request.from_version, request.cursor.clone()).await?;
        (request.table_id, request.to_version) = (Some(page.table_id), Some(page.to_version));
        // The ID column never changes, so a feed of IDs needs no version that may have expired.
        let columns = request.columns.clone().unwrap_or_default();
        let (table, table_id) = (request.table.clone(), request.table_id);
        let version = request.to_version.filter(|_| !columns.is_empty());
        let (ids, columns) = (Some(RowIds::default()), Some(columns));
        let read = ReadRequest { table, table_id, version, ids, columns, ..ReadRequest::default() };
        let read_schema = self.describe_result(caller, read).await?.schema();
        let commit_id = self.find_last_commit_id(&request.table, &read_schema, &page).await?;
        let schema = create_schema(&read_schema, &page, commit_id)?;
        if version.is_some() {
            self.check_replaced_columns(&request, &schema).await?;
        }
        let (coordinator, caller, request) = (self.clone(), caller.clone(), Arc::new(request));
        let row_bytes = count_null_row_bytes(schema.fields().iter());
        let own_bytes = FEED_BYTES + row_bytes.saturating_sub(MAX_NULL_BATCH_BYTES);
        reservation.grow_to(own_bytes)?;
        Ok((ChangeFeed { coordinator, caller, request, schema, reservation, own_bytes }, page))
    }

    /// Returns the commit ID of the feed's last version, unless neither the log nor the history has it.
    async fn find_last_commit_id(
        &self,
        table: &str,
        read_schema: &Schema,
        page: &ChangePage,
    ) -> Result<Option<String>> {
        let metadata = read_schema.metadata();
        if metadata.get("pinrank.version") == Some(&page.to_version.to_string()) {
            return Ok(metadata.get("pinrank.commit_id").cloned());
        }
        // Version 0 precedes the table.
        if page.to_version == 0 {
            return Ok(None);
        }
        let table = TableSelector { name: table, table_id: Some(page.table_id) };
        let commit_id = self.find_feed_commit(table, page.to_version).await?;
        Ok(commit_id.map(|commit_id| commit_id.to_string()))
    }

    /// Refuses a column that has taken the name of one that the feed's versions drop. No row of the feed
    /// would clear the former values.
    async fn check_replaced_columns(&self, request: &ReadChanges, schema: &Schema) -> Result<()> {
        let start = request.cursor.as_deref().map(parse_cursor_version).transpose()?;
        let table = TableSelector { name: &request.table, table_id: request.table_id };
        let selector =
            request.to_version.map_or(SnapshotSelector::Latest, SnapshotSelector::Version);
        let pin = self.context.tables.pin_selected_table(table, selector).await?;
        for name in schema.fields()[FEED_COLUMN_COUNT..].iter().map(|field| field.name()) {
            if let Some(version) = pin.snapshot().schema.find_drop_version(name)
                && Some(version) > start.or(request.from_version)
            {
                return Err(Error::snapshot_expired(format!(
                    "column '{name}' was dropped in version {version} and added again; copy the table \
                     again, or omit the column"
                )));
            }
        }
        Ok(())
    }

    async fn read_change_page(
        &self,
        request: &ReadChanges,
        from_version: Option<u64>,
        cursor: Option<String>,
    ) -> Result<ChangePage> {
        let ReadChanges { ref table, table_id, to_version, page_row_count, .. } = *request;
        let action =
            ListChanges { table: table.clone(), from_version, cursor, to_version, page_row_count };
        self.context.tables.list_changes(TableSelector { name: table, table_id }, action).await
    }
}

impl ChangeFeed {
    /// Streams the rows of `first_page` and of all later pages.
    pub fn stream_pages(self, first_page: ChangePage) -> BatchStream {
        let (cursor, feed) = (first_page.has_more.then(|| first_page.cursor.clone()), self.clone());
        let later_pages = stream::try_unfold(cursor, move |cursor| {
            let feed = feed.clone();
            async move {
                let Some(cursor) = cursor else { return Ok(None) };
                let page =
                    feed.coordinator.read_change_page(&feed.request, None, Some(cursor)).await?;
                let cursor = page.has_more.then(|| page.cursor.clone());
                Ok::<_, Error>(Some((page, cursor)))
            }
        });
        let pages = stream::iter([Ok(first_page)]).chain(later_pages);
        pages.map_ok(move |page| self.stream_page(page)).try_flatten().boxed()
    }

    /// Streams the rows of `page`. The last one has its cursor.
    pub fn stream_page(&self, page: ChangePage) -> BatchStream {
        let mut remaining_count: usize = page.changes.iter().map(|group| group.ids.len()).sum();
        let has_columns = self.schema.fields().len() > FEED_COLUMN_COUNT + 1;
        let has_values = |group: &ChangeGroup| {
            has_columns && matches!(group.change_type, ChangeType::Insert | ChangeType::Update)
        };
        let runs = page.changes.chunk_by(|left, right| !has_values(left) && !has_values(right));
        let runs = Vec::from_iter(runs.map(|groups| (has_values(&groups[0]), groups.to_vec())));
        let feed = self.clone();
        let batches = stream::iter(runs).then(move |(has_values, mut groups)| {
            let feed = feed.clone();
            async move {
                match has_values {
                    true => feed.open_values(groups.remove(0)).await,
                    false => Ok(feed.stream_null_rows(&groups)),
                }
            }
        });
        let mut add_cursor = move |batch: RecordBatch| {
            remaining_count -= batch.num_rows();
            if remaining_count > 0 {
                return Ok(batch);
            }
            let cursors = repeat_n(None, batch.num_rows() - 1).chain([Some(&page.cursor)]);
            let mut columns = batch.columns().to_vec();
            columns[FEED_COLUMN_COUNT - 1] = Arc::new(cursors.collect::<StringArray>());
            Ok(RecordBatch::try_new(batch.schema(), columns)?)
        };
        let batches =
            batches.try_flatten().try_filter(|batch| std::future::ready(batch.num_rows() > 0));
        batches.map(move |batch| add_cursor(batch?)).boxed()
    }

    /// Streams the rows of `group` as they are in its version. Those that are barred now, or that a
    /// later write of that version has removed, have null values.
    async fn open_values(self, group: ChangeGroup) -> Result<BatchStream> {
        let (tables, version) = (&self.coordinator.context.tables, group.version);
        let table = TableSelector { name: &self.request.table, table_id: self.request.table_id };
        let pin = tables.pin_selected_table(table, SnapshotSelector::Version(version)).await;
        let pin = pin.map_err(|error| error.with_context("the values of the change feed"))?;
        // A column that was added later is null.
        let names =
            self.schema.fields()[FEED_COLUMN_COUNT..].iter().map(|field| field.name().clone());
        let columns =
            names.filter(|name| pin.snapshot().schema.find_column(name).is_ok()).collect();
        let request = ReadRequest {
            table: self.request.table.clone(),
            table_id: self.request.table_id,
            version: Some(version),
            ids: Some(group.ids.clone()),
            columns: Some(columns),
            exclude_takedowns: true,
            ..ReadRequest::default()
        };
        let memory = StreamMemory::new(self.reservation.clone(), self.own_bytes);
        let opening = self.coordinator.open_stream_in(memory, &self.caller, request, true);
        let (rows, memory) = match opening.await {
            Ok(stream) => stream,
            Err(error) => return Err(self.explain_read_error(error, &group).await),
        };
        let batches =
            stream::try_unfold(Some((self, rows, memory, group, 0)), |state| async move {
                let Some((feed, mut rows, memory, mut unread, row_count)) = state else {
                    return Ok(None);
                };
                memory.release_rows(row_count);
                let batch = match rows.try_next().await {
                    Ok(Some(batch)) => batch,
                    Ok(None) => return Ok(Some((feed.stream_null_rows(&[unread]), None))),
                    Err(error) => return Err(feed.explain_read_error(error, &unread).await),
                };
                let output = feed.insert_null_rows(&batch, &mut unread)?;
                let row_count = row_count + batch.num_rows() as u64;
                Ok::<_, Error>(Some((output, Some((feed, rows, memory, unread, row_count)))))
            });
        Ok(batches.try_flatten().boxed())
    }

    /// The owner of a referenced object may replace or delete it once its row has changed. The values of
    /// `unread` are then gone, like those of an expired version.
    async fn explain_read_error(&self, error: Error, unread: &ChangeGroup) -> Error {
        if error.code != ErrorCode::DataCorrupted
            || !Box::pin(self.has_replaced_reference(unread)).await.unwrap_or(false)
        {
            return error;
        }
        Error::snapshot_expired(format!(
            "the referenced objects of version {} are unreadable, and its rows have changed since; copy \
             the table again, or omit the column: {}",
            unread.version, error.message
        ))
    }

    /// Returns whether the feed has a reference column, and a row of `group` is no longer in its place.
    async fn has_replaced_reference(&self, group: &ChangeGroup) -> Result<bool> {
        let Coordinator { context, search, .. } = &*self.coordinator;
        let table = TableSelector { name: &self.request.table, table_id: self.request.table_id };
        let selector = SnapshotSelector::Version(group.version);
        let pin = context.tables.pin_selected_table(table, selector).await?;
        let schema = &pin.snapshot().schema;
        let is_reference = |field: &FieldRef| {
            schema.find_column(field.name()).is_ok_and(|index| schema.is_reference_column(index))
        };
        if !self.schema.fields()[FEED_COLUMN_COUNT..].iter().any(is_reference) {
            return Ok(false);
        }
        let latest = context.tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let rows = search.find_ids(pin.snapshot(), &[], &group.ids).await?;
        Ok(rows.iter().any(|(_, address)| {
            let entry = latest.snapshot().find_segment(address.segment);
            entry.is_none_or(|entry| entry.deleted.contains(address.position))
        }))
    }

    /// Streams `values` with a row of nulls for each ID of `unread` that they skip, and removes those
    /// IDs. So the order of the rows does not depend on the bars, and a client can resume by count.
    fn insert_null_rows(
        &self,
        values: &RecordBatch,
        unread: &mut ChangeGroup,
    ) -> Result<BatchStream> {
        let added_fields = (self.schema.fields().iter())
            .filter(|field| values.column_by_name(field.name()).is_none());
        let max_null_bytes = (STREAM_BATCH_BYTES.saturating_sub(count_batch_bytes(values)?))
            .clamp(MIN_NULL_BATCH_BYTES, MAX_NULL_BATCH_BYTES);
        let max_row_count = max_null_bytes.div_ceil(count_null_row_bytes(added_fields));
        let (ids, mut parts) = (RowIds::from_array(values.column(0)), Vec::new());
        let mut row_index = 0;
        while let Some(first_id) = ids.get(row_index) {
            let skipped_count = unread.ids.count_below(first_id);
            let (skipped, next_ids) =
                (unread.ids.slice(..skipped_count), unread.ids.slice(skipped_count..));
            parts.push(self.stream_null_rows(&[ChangeGroup { ids: skipped, ..*unread }]));
            let row_count = (ids.slice(row_index..).iter().zip(next_ids.iter()))
                .take(max_row_count)
                .take_while(|(left, right)| left == right)
                .count();
            assert!(row_count > 0, "a lookup returns rows in the order of its IDs");
            let (feed, change) = (self.clone(), (unread.version, unread.change_type));
            let (ids, values) = (next_ids.slice(..row_count), values.slice(row_index, row_count));
            // The nulls are allocated only when the consumer is ready for them.
            let batch =
                async move { feed.create_batch(&vec![change; row_count], &ids, Some(&values)) };
            parts.push(stream::once(batch).boxed());
            (row_index, unread.ids) = (row_index + row_count, next_ids.slice(row_count..));
        }
        Ok(stream::iter(parts).flatten().boxed())
    }

    fn stream_null_rows(&self, groups: &[ChangeGroup]) -> BatchStream {
        let list_changes =
            |group: &ChangeGroup| repeat_n((group.version, group.change_type), group.ids.len());
        let changes = Vec::from_iter(groups.iter().flat_map(list_changes));
        let ids = RowIds::concat(groups.iter().map(|group| &group.ids));
        let row_bytes = count_null_row_bytes(self.schema.fields().iter());
        let (row_count, feed) = (MAX_NULL_BATCH_BYTES.div_ceil(row_bytes), self.clone());
        stream::iter(changes)
            .chunks(row_count)
            .zip(stream::iter(Vec::from_iter(ids.chunks(row_count))))
            .map(move |(changes, ids)| feed.create_batch(&changes, &ids, None))
            .boxed()
    }

    /// `changes` has the version and the type for each of `ids`.
    fn create_batch(
        &self,
        changes: &[(u64, ChangeType)],
        ids: &RowIds,
        values: Option<&RecordBatch>,
    ) -> Result<RecordBatch> {
        let id_type = IdType::from_data_type(self.schema.field(FEED_COLUMN_COUNT).data_type());
        let mut columns: Vec<ArrayRef> = vec![
            Arc::new(UInt64Array::from_iter_values(changes.iter().map(|change| change.0))),
            Arc::new(StringArray::from_iter_values(
                changes.iter().map(|change| change.1.get_name()),
            )),
            new_null_array(&DataType::Utf8, changes.len()),
            ids.to_array(id_type.expect("a result starts with the ID column")),
        ];
        for field in &self.schema.fields()[FEED_COLUMN_COUNT + 1..] {
            columns.push(match values.and_then(|values| values.column_by_name(field.name())) {
                None => new_null_array(field.data_type(), changes.len()),
                Some(column) if column.data_type() == field.data_type() => column.clone(),
                Some(_) => return Err(create_type_error(field, changes[0].0)),
            });
        }
        Ok(RecordBatch::try_new(self.schema.clone(), columns)?)
    }
}

fn count_null_row_bytes<'a>(fields: impl Iterator<Item = &'a FieldRef>) -> usize {
    count_null_row_bits(fields).div_ceil(8) as usize
}

fn create_type_error(field: &Field, version: u64) -> Error {
    Error::conflict(format!(
        "column '{}' had another type in version {version}, before a restore; read the feed up to \
         that version first",
        field.name()
    ))
}

/// `read_schema` is that of a read of the selected columns, which starts with the ID column.
fn create_schema(
    read_schema: &Schema,
    page: &ChangePage,
    commit_id: Option<String>,
) -> Result<SchemaRef> {
    let mut fields: Vec<FieldRef> = vec![
        Field::new("_version", DataType::UInt64, false).into(),
        Field::new("_change_type", DataType::Utf8, false).into(),
        Field::new(CURSOR_COLUMN, DataType::Utf8, true).into(),
    ];
    for (index, field) in read_schema.fields().iter().enumerate() {
        if fields[..FEED_COLUMN_COUNT].iter().any(|own| own.name() == field.name()) {
            return Err(Error::invalid_argument(format!(
                "column '{}' has the name of a column of the change feed; omit it from columns",
                field.name()
            )));
        }
        fields.push(Field::clone(field).with_nullable(index > 0).into());
    }
    let mut metadata = HashMap::from([
        ("pinrank.table_id".to_owned(), page.table_id.to_string()),
        ("pinrank.version".to_owned(), page.to_version.to_string()),
    ]);
    metadata.extend(commit_id.map(|commit_id| ("pinrank.commit_id".to_owned(), commit_id)));
    Ok(Arc::new(Schema::new_with_metadata(fields, metadata)))
}
