//! The public write operations.

use std::ops::Deref;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;

use pinrank_catalog::{FormatLevel, Membership};
use pinrank_core::api::{
    Acknowledgment, CopyTakedowns, Delete, LiftTakedown, Origin, OriginRange, RestoreVersion,
    TakeDown, Update, WriteRows,
};
use pinrank_core::{Error, Result, RowIds, TableId, TokenId};
use pinrank_rpc::{ReferenceGrant, RpcClient, Secret};
use serde_json::Value;
use tokio::sync::{Mutex, Semaphore};

use super::busy_tables::CommitActivity;
use super::change::Change;
use super::change::id_lookup::RecentSegments;
use super::forwarded_rows::ForwardedRows;
use super::idempotency::fingerprint_keys::FingerprintKeys;
use super::idempotency::list_quota::ListQuota;
use super::idempotency::previous_release::PreviousRelease;
use super::idempotency::request_log::{RequestId, RequestKey};
use super::placement::PendingSegments;
use super::queue::CommitQueues;
use super::request::{Selection, WriteRequest};
use super::validation::parse_assignments;
use super::write_lock::{SharedValues, TableAdmission};
use super::{Mutation, Preloader, RowSource};
use crate::fingerprint::Fingerprint;
use crate::segment::{run_cpu_task, sort_ids};
use crate::snapshot::PinnedHeader;
use crate::{SnapshotSelector, TableSelector, Tables};

/// Bounds the memory of updates and compactions: each rewrite holds its output segment.
const MAX_LARGE_REWRITES: usize = 2;
const MAX_REASON_BYTES: usize = 1024;

/// The parts of a node that a [`TableWriter`] uses.
pub struct WriterContext {
    /// The tables, with their catalog and storage.
    pub tables: Tables,
    /// The nodes among which each table's coordinator is selected.
    pub membership: Membership,
    /// Forwards writes to that coordinator.
    pub rpc_client: RpcClient,
    /// Keys the hashes of writes for release 0.2.0.
    pub secret: Secret,
    /// Finds and reads the rows that writes affect.
    pub row_source: Arc<dyn RowSource>,
    /// Loads new segments before they are published.
    pub preloader: Arc<dyn Preloader>,
    /// Large writes of other nodes wait while those that this node executes have this many IDs.
    pub max_forwarded_row_count: usize,
}

/// Commits writes. Each is atomic, and all are serializable in `(version, sequence)` order.
///
/// A write whose future is dropped, or that fails with `COMMIT_UNKNOWN`, may have been committed.
/// Repeating it with the same request ID applies it at most once.
#[derive(Clone)]
pub struct TableWriter {
    state: Arc<WriterState>,
    pub(super) reference_grant: ReferenceGrant,
    token_id: Option<TokenId>,
}

/// What the clones of a [`TableWriter`] share.
pub struct WriterState {
    pub(crate) context: WriterContext,
    pub(super) fingerprint_keys: FingerprintKeys,
    pub(super) list_quota: ListQuota,
    pub(super) previous_release: PreviousRelease,
    pub(super) forwarded_rows: ForwardedRows,
    pub(super) queues: CommitQueues,
    pub(super) admissions: SharedValues<TableId, TableAdmission>,
    /// Held while a request executes on this node.
    pub(super) executions: SharedValues<RequestKey, Mutex<()>>,
    pub(super) commit_activity: CommitActivity,
    pub(super) recent_segments: RecentSegments,
    pub(super) pending_segments: SharedValues<TableId, PendingSegments>,
    pub(super) rewrite_permits: Semaphore,
    /// Held by an update with large values, from before their conversion until its commit.
    pub(super) large_value_permits: Arc<Semaphore>,
    /// Rotates delegated rewrites over the workers.
    pub(super) next_rewriter_index: AtomicUsize,
}

impl Deref for TableWriter {
    type Target = WriterState;

    fn deref(&self) -> &WriterState {
        &self.state
    }
}

impl TableWriter {
    /// Creates a writer, without I/O. Its rows may reference no object.
    pub fn new(context: WriterContext) -> Self {
        context.tables.set_row_source(context.row_source.clone());
        let state = Arc::new(WriterState {
            fingerprint_keys: FingerprintKeys::default(),
            list_quota: ListQuota::new(),
            previous_release: PreviousRelease::new(context.secret.clone()),
            forwarded_rows: ForwardedRows::new(context.max_forwarded_row_count),
            context,
            queues: CommitQueues::default(),
            admissions: SharedValues::default(),
            executions: SharedValues::default(),
            commit_activity: CommitActivity::default(),
            recent_segments: RecentSegments::default(),
            pending_segments: SharedValues::default(),
            rewrite_permits: Semaphore::new(MAX_LARGE_REWRITES),
            large_value_permits: Semaphore::new(MAX_LARGE_REWRITES).into(),
            next_rewriter_index: rand::random_range(0..1 << 30).into(),
        });
        Self { state, reference_grant: ReferenceGrant::default(), token_id: None }
    }

    /// Returns a clone whose rows may reference the objects of `reference_grant`.
    pub fn with_reference_grant(&self, reference_grant: ReferenceGrant) -> Self {
        Self { reference_grant, ..self.clone() }
    }

    /// Returns a clone whose writes the history attributes to `token_id`.
    pub fn with_token(&self, token_id: TokenId) -> Self {
        Self { token_id: Some(token_id), ..self.clone() }
    }

    /// Returns the token to record, once the cluster has a history.
    pub(crate) fn get_token_id(&self) -> Option<TokenId> {
        let level = self.context.tables.catalog().get_format_level();
        self.token_id.filter(|_| level >= FormatLevel::RELEASE_0_3)
    }

    /// Sets columns of the selected rows to constants.
    pub async fn update(&self, update: Update) -> Result<Acknowledgment> {
        let Update { table, ids, filter, mut values, request_id, base_version, table_id, dry_run } =
            update;
        let mut write =
            WriteRows { table, request_id, base_version, table_id, base_commit_id: None };
        // A repeat may list the columns in another order.
        values.sort_keys();
        let (selection, values_json) = (
            self.create_selection(&mut write, ids, filter).await?,
            Value::Object(values).to_string(),
        );
        if dry_run {
            return self.count_matches(write, selection, Some(&values_json)).await;
        }
        self.commit_write(write, Mutation::Update { selection, values_json }).await
    }

    /// Deletes the selected rows.
    pub async fn delete(&self, delete: Delete) -> Result<Acknowledgment> {
        let Delete { table, ids, filter, request_id, base_version, table_id, dry_run } = delete;
        let mut write =
            WriteRows { table, request_id, base_version, table_id, base_commit_id: None };
        let selection = self.create_selection(&mut write, ids, filter).await?;
        if dry_run {
            return self.count_matches(write, selection, None).await;
        }
        self.commit_write(write, Mutation::Delete { selection }).await
    }

    /// Deletes rows and bars their IDs, also those that have no row.
    pub async fn take_down(&self, takedown: TakeDown) -> Result<Acknowledgment> {
        self.commit_takedown(takedown, false, None).await
    }

    /// Like [`Self::take_down`], but the commit also records the origin in the table's lineage.
    pub async fn copy_takedowns(&self, copy: CopyTakedowns) -> Result<Acknowledgment> {
        let origin = copy.origin.clone();
        let catalog = self.context.tables.catalog();
        catalog.require_format_level(FormatLevel::RELEASE_0_3_1, "copy_takedowns").await?;
        let is_empty =
            |range: &OriginRange| !(1..=range.last_version).contains(&range.first_version);
        if origin.is_empty() || origin.values().any(is_empty) {
            return Err(Error::invalid_argument(
                "origin must name a table, and each first_version must be from 1 to its last_version",
            ));
        }
        self.commit_takedown(copy.into(), false, Some(origin)).await
    }

    pub(crate) async fn commit_takedown(
        &self,
        takedown: TakeDown,
        is_erasure: bool,
        origin: Option<Origin>,
    ) -> Result<Acknowledgment> {
        let TakeDown { table, ids, reason, request_id, base_version, table_id } = takedown;
        let mut write =
            WriteRows { table, request_id, base_version, table_id, base_commit_id: None };
        if reason.len() > MAX_REASON_BYTES {
            return Err(Error::invalid_argument(format!(
                "reason has {} bytes; the limit is {MAX_REASON_BYTES}",
                reason.len()
            )));
        }
        let ids = self.resolve_ids(&mut write, ids).await?;
        self.commit_write(write, Mutation::TakeDown { ids, reason, is_erasure, origin }).await
    }

    /// Lets barred IDs have rows again, unless the table's ID is not `table_id`. It restores no row.
    pub async fn lift_takedown(
        &self,
        lifting: LiftTakedown,
        table_id: Option<TableId>,
    ) -> Result<Acknowledgment> {
        let LiftTakedown { table, ids, request_id } = lifting;
        let mut write =
            WriteRows { table, request_id, base_version: None, table_id, base_commit_id: None };
        let ids = self.resolve_ids(&mut write, ids).await?;
        self.commit_write(write, Mutation::LiftTakedown { ids }).await
    }

    /// Commits a version with the rows and the schema of a retained version, without copying files.
    /// It leaves out the rows whose IDs are barred.
    pub async fn restore_version(&self, restore: RestoreVersion) -> Result<Acknowledgment> {
        let RestoreVersion { table, version, request_id, base_version, table_id, .. } = restore;
        let write = WriteRows { table, request_id, base_version, table_id, base_commit_id: None };
        self.commit_write(write, Mutation::Restore { version }).await
    }

    /// Commits a mutation that no client has requested.
    pub(crate) async fn commit_mutation(
        &self,
        TableSelector { name, table_id }: TableSelector<'_>,
        mutation: Mutation,
    ) -> Result<Acknowledgment> {
        let write = WriteRows { table: name.to_owned(), table_id, ..WriteRows::default() };
        self.commit_write(write, mutation).await
    }

    /// The name is resolved at most once, so that no attempt reaches a table that takes it later.
    /// The node that executes the write stores its evidence before this returns.
    pub(super) async fn commit_write(
        &self,
        write: WriteRows,
        mutation: Mutation,
    ) -> Result<Acknowledgment> {
        let expected_id = get_expected_table_id(&write)?;
        let WriteRows { table: table_name, request_id, base_version, .. } = write;
        let request_id = RequestId::new(request_id)?;
        let table_id = match expected_id {
            Some(table_id) => table_id,
            None => self.context.tables.read_head(&table_name).await?.table_id,
        };
        let level = self.context.tables.catalog().get_format_level();
        let fingerprint = complete_fingerprint(
            mutation.hash_parameters(level),
            mutation.get_name(),
            base_version,
        );
        let mutation = Arc::new(mutation);
        let request = WriteRequest {
            table_name,
            table_id,
            request_id,
            fingerprint,
            base_version,
            mutation,
            import_chunk: None,
            token_id: self.get_token_id(),
        };
        let catalog = self.context.tables.catalog();
        // A node of release 0.2.0 stores no evidence of a write that was forwarded to it.
        let may_lack_evidence = catalog.get_format_level() < FormatLevel::RELEASE_0_3;
        let acknowledgment = self.route_request(request).await?;
        if may_lack_evidence {
            catalog.wait_for_evidence().await;
        }
        Ok(acknowledgment)
    }

    async fn create_selection(
        &self,
        write: &mut WriteRows,
        ids: Option<RowIds>,
        filter: Option<String>,
    ) -> Result<Selection> {
        match ids {
            Some(ids) => Selection::new(Some(self.resolve_ids(write, ids).await?), filter),
            None => Selection::new(None, filter),
        }
    }

    /// Returns `ids` in the type of the table, ascending and unique, and binds `write` to that table.
    /// Integers need no conversion, so only the node that executes the write checks their type.
    pub(crate) async fn resolve_ids(
        &self,
        write: &mut WriteRows,
        mut ids: RowIds,
    ) -> Result<RowIds> {
        if ids.as_integers().is_none() {
            let (table_id, id_type) =
                self.context.tables.read_id_type(select_written_table(write)?).await?;
            write.table_id = Some(table_id);
            ids = run_cpu_task(ids.count_bytes() as u64, move || ids.convert_to(id_type)).await?;
        }
        sort_ids(ids).await
    }

    /// Pins the schema and the bars of the table that `write` names.
    pub(super) async fn pin_written_table(&self, write: &WriteRows) -> Result<PinnedHeader> {
        self.context.tables.pin_header(select_written_table(write)?).await
    }

    /// Executes a dry run of a delete, or of an update to `values_json`.
    async fn count_matches(
        &self,
        write: WriteRows,
        selection: Selection,
        values_json: Option<&str>,
    ) -> Result<Acknowledgment> {
        let table = select_written_table(&write)?;
        let pin = self.context.tables.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let snapshot = pin.snapshot();
        values_json.map(|json| parse_assignments(json, &snapshot.schema)).transpose()?;
        let request = Arc::new(WriteRequest {
            table_name: write.table,
            table_id: snapshot.id.table_id,
            request_id: RequestId::new(None)?,
            fingerprint: Fingerprint::default(),
            base_version: write.base_version,
            mutation: Arc::new(Mutation::Delete { selection }),
            import_chunk: None,
            token_id: None,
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

/// A table that takes the name of a dropped one reuses its version numbers, so a `base_version`
/// alone could vouch for rows that the caller has never read.
fn get_expected_table_id(write: &WriteRows) -> Result<Option<TableId>> {
    if write.base_version.is_some() && write.table_id.is_none() {
        return Err(Error::invalid_argument(
            "base_version requires table_id; take both from the read that the write is based on",
        ));
    }
    Ok(write.table_id)
}

fn select_written_table(write: &WriteRows) -> Result<TableSelector<'_>> {
    Ok(TableSelector { name: &write.table, table_id: get_expected_table_id(write)? })
}

/// Adds the parameters that every write has.
pub(super) fn complete_fingerprint(
    mut fingerprint: Fingerprint,
    operation: &str,
    base_version: Option<u64>,
) -> Fingerprint {
    fingerprint.add_parameter("operation", &(operation, base_version));
    fingerprint
}
