//! The public write operations.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use arrow::array::RecordBatch;
use futures::Stream;
use moka::sync::Cache;
use pinrank_catalog::Membership;
use pinrank_core::api::{
    Acknowledgment, AddColumns, Delete, LiftTakedown, RestoreVersion, TakeDown, Update, WriteRows,
};
use pinrank_core::{Error, ErrorCode, Result, TableId};
use pinrank_rpc::RpcClient;
use serde_json::Value;
use tokio::sync::{Mutex, Semaphore};

use super::admission::{SharedValues, TableAdmission};
use super::change::Change;
use super::id_lookup::RecentSegments;
use super::queue::CommitQueues;
use super::request::{Input, Selection, WriteRequest, sort_ids};
use super::request_log::{RequestId, RequestKey};
use super::validation::parse_assignments;
use super::{Mutation, Preloader, RowSource};
use crate::fingerprint::Fingerprint;
use crate::ingest::{InputReader, InputSummary, stage_rows, stage_values};
use crate::{SnapshotSelector, Tables};

/// Bounds the memory of updates and compactions: each rewrite holds its output segment.
const MAX_LARGE_REWRITES: usize = 2;
const MAX_TABLE_ID_COUNT: u64 = 10_000;
const MAX_REASON_BYTES: usize = 1024;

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
pub struct TableWriter(Arc<WriterState>);

/// What the clones of a [`TableWriter`] share.
pub struct WriterState {
    pub(crate) context: WriterContext,
    pub(super) queues: CommitQueues,
    pub(super) admissions: SharedValues<TableId, TableAdmission>,
    /// Held while a request executes on this node.
    pub(super) executions: SharedValues<RequestKey, Mutex<()>>,
    pub(super) recent_segments: RecentSegments,
    pub(super) rewrite_permits: Semaphore,
    /// Rotates delegated rewrites over the workers.
    pub(super) next_rewriter_index: AtomicUsize,
    /// The ID that each table name had when it was last written to.
    table_ids: Cache<String, TableId>,
}

impl Deref for TableWriter {
    type Target = WriterState;

    fn deref(&self) -> &WriterState {
        &self.0
    }
}

#[derive(Clone, Copy, PartialEq)]
enum InputKind {
    Upsert,
    Merge,
}

impl TableWriter {
    /// Creates a writer, without I/O.
    pub fn new(context: WriterContext) -> Self {
        Self(Arc::new(WriterState {
            context,
            queues: CommitQueues::default(),
            admissions: SharedValues::default(),
            executions: SharedValues::default(),
            recent_segments: RecentSegments::default(),
            rewrite_permits: Semaphore::new(MAX_LARGE_REWRITES),
            next_rewriter_index: rand::random_range(0..1 << 30).into(),
            table_ids: Cache::new(MAX_TABLE_ID_COUNT),
        }))
    }

    /// Inserts the rows of `batches`, replacing rows with equal IDs. A nullable column that they
    /// lack is null in a new row and unchanged in a replaced one. If the stream yields an error,
    /// nothing is committed.
    pub async fn upsert(
        &self,
        write: WriteRows,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
    ) -> Result<Acknowledgment> {
        self.commit_input(InputKind::Upsert, write, batches).await
    }

    /// Sets the columns of `batches` in the rows with their IDs, and reports the absent IDs.
    pub async fn merge(
        &self,
        write: WriteRows,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
    ) -> Result<Acknowledgment> {
        self.commit_input(InputKind::Merge, write, batches).await
    }

    /// Sets columns of the selected rows to constants.
    pub async fn update(&self, update: Update) -> Result<Acknowledgment> {
        let Update { table, ids, filter, mut values, request_id, base_version, dry_run } = update;
        // A repeat may list the columns in another order.
        values.sort_keys();
        let (selection, values_json) =
            (Selection::new(ids, filter)?, Value::Object(values).to_string());
        if dry_run {
            return self.count_matches(&table, selection, Some(&values_json), base_version).await;
        }
        self.commit_mutation(
            &table,
            Mutation::Update { selection, values_json },
            request_id,
            base_version,
        )
        .await
    }

    /// Deletes the selected rows.
    pub async fn delete(&self, delete: Delete) -> Result<Acknowledgment> {
        let Delete { table, ids, filter, request_id, base_version, dry_run } = delete;
        let selection = Selection::new(ids, filter)?;
        if dry_run {
            return self.count_matches(&table, selection, None, base_version).await;
        }
        self.commit_mutation(&table, Mutation::Delete { selection }, request_id, base_version).await
    }

    /// Deletes rows and bars their IDs, also those that have no row.
    pub async fn take_down(&self, takedown: TakeDown) -> Result<Acknowledgment> {
        self.commit_takedown(takedown, false).await
    }

    pub(crate) async fn commit_takedown(
        &self,
        takedown: TakeDown,
        is_erasure: bool,
    ) -> Result<Acknowledgment> {
        let TakeDown { table, ids, reason, request_id, base_version } = takedown;
        if reason.len() > MAX_REASON_BYTES {
            return Err(Error::invalid_argument(format!(
                "reason has {} bytes; the limit is {MAX_REASON_BYTES}",
                reason.len()
            )));
        }
        self.commit_mutation(
            &table,
            Mutation::TakeDown { ids: sort_ids(ids), reason, is_erasure },
            request_id,
            base_version,
        )
        .await
    }

    /// Lets barred IDs have rows again. It restores no row.
    pub async fn lift_takedown(&self, lifting: LiftTakedown) -> Result<Acknowledgment> {
        let LiftTakedown { table, ids, request_id } = lifting;
        self.commit_mutation(
            &table,
            Mutation::LiftTakedown { ids: sort_ids(ids) },
            request_id,
            None,
        )
        .await
    }

    /// Commits a version with the rows and the schema of a retained version, without copying files.
    /// It leaves out the rows whose IDs are barred.
    pub async fn restore_version(&self, restore: RestoreVersion) -> Result<Acknowledgment> {
        let RestoreVersion { table, version, request_id, base_version } = restore;
        self.commit_mutation(&table, Mutation::Restore { version }, request_id, base_version).await
    }

    /// Appends columns, which are null in existing rows.
    pub async fn add_columns(&self, addition: AddColumns) -> Result<Acknowledgment> {
        let AddColumns { table, columns, request_id, base_version } = addition;
        self.commit_mutation(&table, Mutation::AddColumns { columns }, request_id, base_version)
            .await
    }

    pub(crate) async fn commit_mutation(
        &self,
        name: &str,
        mutation: Mutation,
        request_id: Option<String>,
        base_version: Option<u64>,
    ) -> Result<Acknowledgment> {
        let fingerprint =
            complete_fingerprint(mutation.hash_parameters(), mutation.get_name(), base_version);
        let (request_id, mutation) = (RequestId::new(request_id)?, Arc::new(mutation));
        let route_to_table = |table_id| {
            let (table_name, request_id, mutation) =
                (name.to_owned(), request_id.clone(), mutation.clone());
            self.route_request(WriteRequest {
                table_name,
                table_id,
                request_id,
                fingerprint,
                base_version,
                mutation,
            })
        };
        let mut refusal = None;
        if let Some(table_id) = self.table_ids.get(name) {
            match route_to_table(table_id).await {
                Err(error) if error.code == ErrorCode::NotFound => {
                    refusal = Some((table_id, error))
                }
                result => return result,
            }
        }
        let table_id = self.context.tables.read_head(name).await?.table_id;
        self.table_ids.insert(name.to_owned(), table_id);
        match refusal {
            Some((refused_id, error)) if refused_id == table_id => Err(error),
            _ => route_to_table(table_id).await,
        }
    }

    async fn commit_input(
        &self,
        kind: InputKind,
        write: WriteRows,
        batches: impl Stream<Item = Result<RecordBatch>> + Send,
    ) -> Result<Acknowledgment> {
        let (tables, WriteRows { table, request_id, base_version }) = (&self.context.tables, write);
        let request_id = RequestId::new(request_id)?;
        let complete = |rows| {
            complete_fingerprint(
                rows,
                if kind == InputKind::Merge { "merge" } else { "upsert" },
                base_version,
            )
        };
        // The upload precedes the read of the bars, so that an erasure waits for every write that
        // has not seen its takedown.
        // The acknowledgment may be that of a concurrent repeat with another upload. So this upload
        // is not marked as committed, and dropping it lets the catalog decide.
        let upload = tables.storage().begin_upload().await?;
        let pin = tables.pin(&table, SnapshotSelector::Latest).await?;
        let (table_id, schema) = (pin.snapshot().id.table_id, pin.snapshot().schema.clone());
        if let Some(record) =
            RequestKey::new(table_id, &request_id).read_record(tables.catalog()).await?
        {
            // A restore may have removed columns since the first write.
            let first_pin =
                tables.pin(&table, SnapshotSelector::Version(record.get_version())).await;
            let schema = first_pin.map_or(schema, |pin| pin.snapshot().schema.clone());
            drop(pin);
            return record.acknowledge_repeat(complete(
                InputReader::new(schema, None, batches).hash_remaining_rows().await?,
            ));
        }
        let mut reader = InputReader::new(
            schema.clone(),
            Some(tables.load_bars(&pin.snapshot().bars).await?),
            batches,
        );
        drop(pin);
        let (mut segments, mut values) = Default::default();
        match kind {
            InputKind::Upsert => segments = stage_rows(&upload, &mut reader).await?,
            InputKind::Merge => values = stage_values(&upload, &mut reader).await?,
        }
        let InputSummary { columns, barred_ids, fingerprint } = reader.finish().await?;
        let ticket = upload.create_ticket();
        let mutation = Arc::new(match kind {
            InputKind::Upsert => {
                Mutation::Upsert(Input { schema, columns, chunks: segments, barred_ids, ticket })
            }
            InputKind::Merge => {
                Mutation::Merge(Input { schema, columns, chunks: values, barred_ids, ticket })
            }
        });
        self.route_request(WriteRequest {
            table_name: table,
            table_id,
            request_id,
            fingerprint: complete(fingerprint),
            base_version,
            mutation,
        })
        .await
    }

    /// Executes a dry run of a delete, or of an update to `values_json`.
    async fn count_matches(
        &self,
        name: &str,
        selection: Selection,
        values_json: Option<&str>,
        base_version: Option<u64>,
    ) -> Result<Acknowledgment> {
        let pin = self.context.tables.pin(name, SnapshotSelector::Latest).await?;
        let snapshot = pin.snapshot();
        values_json.map(|json| parse_assignments(json, &snapshot.schema)).transpose()?;
        let request = Arc::new(WriteRequest {
            table_name: name.to_owned(),
            table_id: snapshot.id.table_id,
            request_id: RequestId::new(None)?,
            fingerprint: Fingerprint::default(),
            base_version,
            mutation: Arc::new(Mutation::Delete { selection }),
        });
        let acknowledgment = Change::new(self, &request, snapshot)
            .await?
            .create_proposal(snapshot, 0)
            .acknowledgment;
        Ok(Acknowledgment {
            version: snapshot.id.version,
            sequence: snapshot.summary.write_count,
            ..acknowledgment
        })
    }
}

/// Adds the parameters that every write has.
fn complete_fingerprint(
    mut fingerprint: Fingerprint,
    operation: &str,
    base_version: Option<u64>,
) -> Fingerprint {
    fingerprint.add_parameter("operation", &(operation, base_version));
    fingerprint
}
