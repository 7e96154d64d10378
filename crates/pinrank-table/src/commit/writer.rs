//! The public write operations.

use std::sync::Arc;

use arrow::array::RecordBatch;
use futures::Stream;
use pinrank_catalog::{Membership, Transaction};
use pinrank_core::api::{
    Acknowledgment, AddColumns, Delete, RestoreVersion, Retention, RowSelector, Update,
};
use pinrank_core::{Error, ErrorCode, Result, TableSchema};
use pinrank_rpc::RpcClient;
use serde_json::Value;
use tokio::sync::Semaphore;

use super::change::validate_mutation;
use super::execution::MAX_CONFIRMATION_AGE;
use super::matches::RowMatches;
use super::queue::CommitQueues;
use super::request::WriteRequest;
use super::request_log::{RequestId, RequestKey, RequestRecord, mark_outcome_unknown};
use super::{Mutation, Preloader, RowSource, metrics};
use crate::fingerprint::Fingerprint;
use crate::{LogEntry, SnapshotSelector, Tables, fingerprint_rows, stage_rows};

/// Bounds the memory of updates and compactions: each rewrite holds its output segment.
const MAX_LARGE_REWRITES: usize = 2;

/// The parts of a node that a [`TableWriter`] uses.
pub struct WriterContext {
    /// The tables, with their catalog and storage.
    pub tables: Tables,
    /// The nodes among which each table's coordinator is selected.
    pub membership: Membership,
    /// Forwards writes to that coordinator.
    pub rpc_client: RpcClient,
    /// Finds and reads the rows that writes affect.
    pub row_source: Arc<dyn RowSource>,
    /// Loads new segments before they are published.
    pub preloader: Arc<dyn Preloader>,
}

/// Commits writes. Each is atomic, and all are serializable in `(version, sequence)` order.
///
/// A write whose future is dropped, or that fails with `COMMIT_UNKNOWN`, may have been committed.
/// Repeating it with the same request ID applies it at most once.
#[derive(Clone)]
pub struct TableWriter {
    pub(crate) context: Arc<WriterContext>,
    pub(super) queues: CommitQueues,
    pub(super) rewrite_permits: Arc<Semaphore>,
}

impl TableWriter {
    /// Creates a writer, without I/O.
    pub fn new(context: WriterContext) -> Self {
        Self {
            context: Arc::new(context),
            queues: CommitQueues::default(),
            rewrite_permits: Arc::new(Semaphore::new(MAX_LARGE_REWRITES)),
        }
    }

    /// Creates table `name`, with the rows of `batches` as version 1.
    pub async fn create_table(
        &self,
        name: &str,
        schema: Arc<TableSchema>,
        retention: Retention,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        request_id: Option<String>,
    ) -> Result<Acknowledgment> {
        let tables = &self.context.tables;
        let request_id = RequestId::new(request_id)?;
        let mut fingerprint = hash_definition(&schema);
        if let Some(record) = self.find_creation(name, &request_id).await? {
            fingerprint += fingerprint_rows(&schema, batches).await?;
            return record.acknowledge_repeat(fingerprint);
        }
        let upload = tables.storage().begin_upload().await?;
        let staged = stage_rows(&upload, &schema, batches).await?;
        fingerprint += staged.fingerprint;
        let _timer = metrics::COMMIT_SECONDS.with_label_values(&["create"]).start_timer();
        let entry = LogEntry {
            schema: Some(schema),
            added_segments: staged.segments,
            ..LogEntry::new("create")
        };
        let creation = tables.prepare_create(name, retention, entry).await?;
        let snapshot = creation.snapshot();
        let segments = snapshot.list_segments();
        self.preload_segments(snapshot, Vec::new(), segments).await;

        let acknowledgment =
            Acknowledgment { version: 1, sequence: 0, row_count: snapshot.summary.row_count };
        let record = RequestRecord {
            acknowledgment,
            cluster_time_ms: tables.clock().now_ms(),
            fingerprint: Some(fingerprint),
        };
        let record = RequestKey::new(snapshot.id.table_id, &request_id).put_record(&record);
        let ticket = upload.create_ticket();
        for ticket in creation.create_ticket().iter().chain([&ticket]) {
            tables.storage().confirm_replicas(ticket, MAX_CONFIRMATION_AGE).await?;
        }
        let transaction = Transaction::new(
            [creation.compares(), ticket.compares()].concat(),
            [creation.operations(), ticket.operations(), vec![record]].concat(),
        );
        if tables.catalog().transact_idempotent(transaction).await?.succeeded {
            upload.mark_committed();
            tables.publish(creation);
            return Ok(acknowledgment);
        }
        // An earlier attempt of the transaction may have succeeded.
        match self.find_creation(name, &request_id).await {
            Ok(Some(record)) => record.acknowledge_repeat(fingerprint),
            Err(error) if error.code == ErrorCode::AlreadyExists => Err(error),
            Err(error) => Err(mark_outcome_unknown(error)),
            Ok(None) => Err(Error::commit_unknown(format!(
                "table '{name}' was dropped concurrently, or the upload expired; repeat the write"
            ))),
        }
    }

    /// Returns the record of `request_id` in table `name`, `None` if there is no such
    /// table, and otherwise `ALREADY_EXISTS`.
    async fn find_creation(
        &self,
        name: &str,
        request_id: &RequestId,
    ) -> Result<Option<RequestRecord>> {
        let tables = &self.context.tables;
        let head = match tables.read_head(name).await {
            Err(error) if error.code == ErrorCode::NotFound => return Ok(None),
            result => result?,
        };
        let recorded =
            RequestKey::new(head.table_id, request_id).read_record(tables.catalog()).await?;
        recorded
            .map(Some)
            .ok_or_else(|| Error::already_exists(format!("table '{name}' already exists")))
    }

    /// Inserts the rows of `batches`, replacing rows with equal IDs. If the stream yields an
    /// error, nothing is committed.
    pub async fn upsert(
        &self,
        name: &str,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
        request_id: Option<String>,
    ) -> Result<Acknowledgment> {
        let tables = &self.context.tables;
        let request_id = RequestId::new(request_id)?;
        let head = tables.get_head(name).await?;
        let (table_id, schema) = (head.id.table_id, head.schema.clone());
        if let Some(record) =
            RequestKey::new(table_id, &request_id).read_record(tables.catalog()).await?
        {
            // A restore may have removed columns since the first write.
            let first_pin =
                tables.pin(name, SnapshotSelector::Version(record.acknowledgment.version)).await;
            let schema = first_pin.map_or(schema, |pin| pin.snapshot().schema.clone());
            return record.acknowledge_repeat(fingerprint_rows(&schema, batches).await?);
        }
        // The acknowledgment may be that of a concurrent repeat with another upload. So this upload
        // is not marked as committed, and dropping it lets the catalog decide.
        let upload = tables.storage().begin_upload().await?;
        let staged = stage_rows(&upload, &schema, batches).await?;
        let mutation = Mutation::Upsert {
            ids: RowSelector::Ids(staged.ids),
            schema,
            segments: staged.segments,
            ticket: upload.create_ticket(),
        };
        self.route_request(WriteRequest {
            table_name: name.to_owned(),
            table_id,
            request_id,
            fingerprint: staged.fingerprint,
            mutation,
        })
        .await
    }

    /// Sets columns of the selected rows. Blobs are not copied.
    pub async fn update(&self, mut update: Update) -> Result<Acknowledgment> {
        // A repeat may list the columns in another order.
        update.values.sort_keys();
        let selector = RowSelector::from_fields(update.ids, update.filter)?;
        let mutation =
            Mutation::Update { selector, values_json: Value::Object(update.values).to_string() };
        if update.dry_run {
            return self.count_matches(&update.table, &mutation).await;
        }
        self.commit_mutation(&update.table, mutation, update.request_id).await
    }

    /// Deletes the selected rows.
    pub async fn delete(&self, delete: Delete) -> Result<Acknowledgment> {
        let mutation =
            Mutation::Delete { selector: RowSelector::from_fields(delete.ids, delete.filter)? };
        if delete.dry_run {
            return self.count_matches(&delete.table, &mutation).await;
        }
        self.commit_mutation(&delete.table, mutation, delete.request_id).await
    }

    /// Commits a version with the rows and the schema of a retained version, without copying files.
    pub async fn restore_version(&self, restore: RestoreVersion) -> Result<Acknowledgment> {
        let mutation = Mutation::Restore { version: restore.version };
        self.commit_mutation(&restore.table, mutation, restore.request_id).await
    }

    /// Appends columns, which are null in existing rows.
    pub async fn add_columns(&self, addition: AddColumns) -> Result<Acknowledgment> {
        let mutation = Mutation::AddColumns { columns: addition.columns };
        self.commit_mutation(&addition.table, mutation, addition.request_id).await
    }

    pub(crate) async fn commit_mutation(
        &self,
        name: &str,
        mutation: Mutation,
        request_id: Option<String>,
    ) -> Result<Acknowledgment> {
        let request_id = RequestId::new(request_id)?;
        let table_id = self.context.tables.read_head(name).await?.table_id;
        self.route_request(WriteRequest {
            table_name: name.to_owned(),
            table_id,
            request_id,
            fingerprint: mutation.hash_parameters(),
            mutation,
        })
        .await
    }

    /// Executes a dry run.
    async fn count_matches(&self, name: &str, mutation: &Mutation) -> Result<Acknowledgment> {
        let pin = self.context.tables.pin(name, SnapshotSelector::Latest).await?;
        let snapshot = pin.snapshot();
        validate_mutation(mutation, &snapshot.schema)?;
        let mut matches = RowMatches::default();
        matches.rebase(mutation, snapshot, &*self.context.row_source).await?;
        Ok(Acknowledgment {
            version: snapshot.id.version,
            sequence: snapshot.summary.write_count,
            row_count: matches.count_rows(),
        })
    }
}

/// Hashes what `create_table` declares.
fn hash_definition(schema: &TableSchema) -> Fingerprint {
    let mut fingerprint = Fingerprint::default();
    fingerprint.add_parameter("metric", &schema.metric());
    for (index, field) in schema.arrow_schema().fields().iter().enumerate() {
        let roles = [
            schema.id_column() == index,
            schema.vector_column() == index,
            schema.blob_columns().contains(&index),
        ];
        fingerprint.add_parameter("column", &(field.name(), field.data_type().to_string(), roles));
    }
    fingerprint
}
