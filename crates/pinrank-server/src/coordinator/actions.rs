//! Dispatches actions: calls with a JSON body and one JSON result.

use std::time::Duration;

use arrow::datatypes::Field;
use futures::stream;
use pinrank_core::api::*;
use pinrank_core::{Error, ErrorCode, Result};
use pinrank_rpc::Caller;
use pinrank_table::{MAX_LEASE_TTL, SnapshotSelector, TableSelector};

use super::json_rows::{reserve_parsed_rows, write_json_rows};
use super::read::create_selector;
use super::{Coordinator, Reservation, metrics};
use crate::status;

const DEFAULT_LEASE_TTL_SECONDS: u64 = 60;
/// A result up to this size is never refused.
const MAX_UNRESERVED_OUTPUT_BYTES: usize = 64 << 10;
/// The JSON of a result, and the transport's copy.
const OUTPUT_COPY_COUNT: usize = 2;
/// The actions that only make one commit, whose evidence the writer stores.
const COMMIT_ACTION_NAMES: [&str; 10] = [
    Delete::NAME,
    Update::NAME,
    TakeDown::NAME,
    CopyTakedowns::NAME,
    LiftTakedown::NAME,
    RestoreVersion::NAME,
    AddColumns::NAME,
    AddVectorColumn::NAME,
    SetDefaultVectorColumn::NAME,
    DropColumns::NAME,
];

impl Coordinator {
    /// Runs action `name` if the token in the header value `authorization` allows it. The caller keeps
    /// `reservation` until it has sent the result.
    pub async fn run_action(
        &self,
        authorization: Option<&[u8]>,
        name: &str,
        body: &[u8],
        id_syntax: IdSyntax,
        reservation: &Reservation,
    ) -> Result<Vec<u8>> {
        let (context, tables, writer) = (&*self.context, &self.context.tables, &self.writer);
        let body = if body.is_empty() { b"{}" } else { body };
        let write_as = |caller: &Caller| self.create_writer(caller);
        let mut rows_permit = None;
        if [Upsert::NAME, Merge::NAME].contains(&name) {
            context.authenticator.authorize_header(authorization, Role::Write)?;
            rows_permit = reserve_parsed_rows(body).await;
        }

        // With `in $table`, the body may have a `table_id` although its type has no such field. With
        // `with $commit`, it may have a `base_commit_id`.
        macro_rules! parse_body {
            ($action:ident, $binding:pat) => {
                let $binding: $action = id_syntax.apply_during(|| parse_json(name, body))?;
            };
            ($action:ident, $binding:pat, with $commit:ident) => {
                let ($binding, $commit): ($action, _) = id_syntax.apply_during(|| {
                    parse_json_with_field(name, body, MAX_REQUEST_BYTES, "base_commit_id")
                })?;
            };
            ($action:ident, $binding:pat, $table:ident) => {
                let (action, table_id): ($action, _) = id_syntax.apply_during(|| {
                    parse_json_with_field(name, body, MAX_REQUEST_BYTES, "table_id")
                })?;
                let $table = TableSelector { name: &action.table.clone(), table_id };
                let $binding = action;
            };
        }

        macro_rules! dispatch {
            ($($action:ident($binding:pat $(, $caller:ident)?) $(in $table:ident)? $(with $commit:ident)? => $output:expr,)*) => {
                match name {
                    $($action::NAME => {
                        let caller = context.authenticator.authorize_header(authorization, $action::ROLE)?;
                        parse_body!($action, $binding $(, $table)? $(, with $commit)?);
                        if name != ListTables::NAME {
                            self.check_action_scope(&caller, body).await?;
                        }
                        $(if let Some(commit_id) = $commit {
                            self.check_base_commit(parse_json(name, body)?, commit_id).await?;
                        })?
                        $(let $caller = &caller;)?
                        let output: <$action as Action>::Output =
                            Box::pin(metrics::observe_request(name, async { $output })).await?;
                        if is_state_change::<$action>() && !COMMIT_ACTION_NAMES.contains(&name) {
                            tables.catalog().wait_for_evidence().await;
                        }
                        encode_output::<$action>(&output, reservation)
                    })*
                    _ => Err(Error::invalid_argument(format!("action '{name:.100}' does not exist"))),
                }
            };
        }

        dispatch! {
            Delete(action, caller) with commit => write_as(caller).delete(action).await,
            Update(action, caller) with commit => write_as(caller).update(action).await,
            CreateEmptyTable(action, caller) => self.create_empty_table(action, caller).await,
            Upsert(action, caller) with commit => write_json_rows(&write_as(caller), action, id_syntax, rows_permit).await,
            Merge(action, caller) with commit => write_json_rows(&write_as(caller), action, id_syntax, rows_permit).await,
            TakeDown(action, caller) with commit => write_as(caller).take_down(action).await,
            CopyTakedowns(action, caller) with commit => write_as(caller).copy_takedowns(action).await,
            LiftTakedown(action, caller) in table => write_as(caller).lift_takedown(action, table.table_id).await,
            ListTakedowns(action) in table => self.list_takedowns(table, action).await,
            ListHistory(action) in table => tables.list_history(table, action).await,
            ListChanges(action) in table => tables.list_changes(table, action).await,
            ListDroppedTables(_) => Ok(DroppedTableList { tables: tables.list_dropped_tables().await? }),
            DiscardTakedowns(action) => tables.discard_takedowns(&action.table, action.table_id).await.map(|()| Empty {}),
            DescribeLineage(_) in table => tables.read_lineage(table).await,
            ExtendLineage(action, caller) in table => self.extend_lineage(table, action, caller).await,
            ListRelatedTables(action, caller) => self.list_related_tables(action, caller).await,
            RestoreVersion(action, caller) with commit => {
                let table = TableSelector { name: &action.table, table_id: action.table_id };
                self.check_version_commit(table, Some(action.version), action.commit_id).await?;
                write_as(caller).restore_version(action).await
            },
            AddColumns(action, caller) with commit => write_as(caller).add_columns(action).await,
            AddVectorColumn(action, caller) with commit => write_as(caller).add_vector_column(action).await,
            SetDefaultVectorColumn(action, caller) with commit => write_as(caller).set_default_vector_column(action).await,
            DropColumns(action, caller) with commit => write_as(caller).drop_columns(action).await,
            Compact(action) in table => Ok(Compacted { version: writer.compact(table, action.purge).await? }),
            ListLostRows(action) in table => writer.list_lost_rows(table, action.page_token).await,
            DiscardLostRows(action, caller) in table => write_as(caller).discard_lost_rows(table, action.max_row_count).await,
            Erase(action, caller) in table => write_as(caller).start_erasure(action, table.table_id).await,
            DescribeErasure(action) => tables.describe_erasure(&action.table, &action.erasure_id).await,
            ListErasures(action) => Ok(ErasureList { erasures: tables.list_erasures(&action.table).await? }),
            CreateBackup(action, caller) in table => { check_backup_scope(caller)?; writer.create_backup(table, action).await },
            ListBackups(action) => tables.list_backups(action).await,
            RestoreBackup(action, caller) => write_as(caller).restore_backup(action).await,
            CancelBackupRestore(action) => tables.cancel_backup_restore(&action.new_name).await.map(|()| Empty {}),
            PruneBackups(action) => tables.prune_backups(action).await,
            CollectGarbage(_) in table => tables.collect_garbage(table).await,

            RenewLease(action, caller) => tables.renew_lease_within(action.lease, self.get_max_lease_age(caller)).await.map(|()| Empty {}),
            PinSnapshot(action, caller) in table => self.pin_snapshot(table, action, caller).await,
            ReleaseLease(action, caller) => self.release_lease(action, caller).await,
            DescribeLease(action) => tables.check_lease(action.lease).await,
            ListLeases(action, caller) => self.list_leases(action, caller).await,

            DescribeTable(action) in table => self.describe_table(table, action).await,
            ListTables(_, caller) => self.list_tables(caller).await,
            ListVersions(action) => Ok(VersionList { versions: tables.list_versions(&action.table).await? }),
            DescribeImport(action) in table => tables.describe_import(table, action.import_id).await,
            ListImportChunks(action) in table => tables.list_import_chunks(table, action.page_token).await,
            JoinImport(action) in table => tables.join_import(table, action).await,
            BeginImport(action) in table => tables.begin_import(table, action).await.map(|()| Empty {}),
            DiscardImportChunks(action) in table => tables.discard_import_chunks(table, action).await.map(|()| Empty {}),
            FinishImport(action) in table => tables.finish_import(table, action).await.map(|()| Empty {}),
            ListImportRecords(action) in table => Ok(ImportRecordList { request_ids: tables.list_import_records(table, action.request_ids).await? }),
            ReleaseImportRecords(action) in table => tables.release_import_records(table, &action.request_ids).await.map(|()| Empty {}),
            DropTable(action) in table => tables.drop_table_if(table, action.drop_tags).await.map(|_| Empty {}),
            SetRetention(action) in table => tables.set_retention(table, action.versions, action.seconds).await,
            SetDisplay(action) in table => tables.set_display(table, action.into()).await,

            CreateTag(action) in table => {
                self.check_version_commit(table, action.version, action.commit_id).await?;
                tables.create_tag(table, &action.tag, action.version).await
            },
            ListTags(action) => Ok(TagList { tags: tables.list_tags(&action.table).await? }),
            DeleteTag(action) in table => tables.delete_tag(table, &action.tag).await.map(|()| Empty {}),

            GetClusterStatus(_) => status::get_cluster_status(context).await,
            DrainNode(action) => status::drain_node(context, action.node_id).await.map(|()| Empty {}),
            CancelDrain(action) => status::cancel_drain(context, action.node_id).await.map(|()| Empty {}),
            DeclareNodeDestroyed(action) => status::declare_node_destroyed(context, action.node_id).await.map(|()| Empty {}),
            DeclareUnknownNodesDestroyed(_) => tables.storage().declare_unknown_nodes_destroyed().await.map(|()| Empty {}),
            RemoveNode(action) => status::remove_node(context, action.node_id).await.map(|()| Empty {}),
            DescribeUpgrade(_) => tables.catalog().describe_upgrade().await,
            FinalizeUpgrade(_) => tables.catalog().finalize_upgrade().await,
            CreateToken(action, caller) => self.create_token(action, caller).await,
            ListTokens(_) => self.list_tokens().await,
            RevokeToken(action) => self.revoke_token(action.token_id).await.map(|()| Empty {}),
        }
    }

    async fn create_empty_table(
        &self,
        action: CreateEmptyTable,
        caller: &Caller,
    ) -> Result<Acknowledgment> {
        let call_id = action.call_id;
        let (command, schema) = action.into_command()?;
        self.create_table(&self.create_writer(caller), command, call_id, &schema, stream::empty())
            .await
    }

    async fn pin_snapshot(
        &self,
        table: TableSelector<'_>,
        action: PinSnapshot,
        caller: &Caller,
    ) -> Result<PinnedSnapshot> {
        let tables = &self.context.tables;
        let max_seconds = self.max_lease_age.as_secs();
        if let Some(seconds) = action.ttl_seconds
            && (max_seconds + 1..=MAX_LEASE_TTL.as_secs()).contains(&seconds)
            && caller.role < Role::Admin
        {
            return Err(Error::permission_denied(format!(
                "ttl_seconds is {seconds}, but a lease below role admin ends after {max_seconds} s"
            )));
        }
        let pin = match (create_selector(action.version, action.tag, None)?, action.as_of) {
            (selector, None) => tables.pin_selected_table(table, selector).await?,
            (SnapshotSelector::Latest, Some(time)) => tables.pin_at_time(table, time).await?,
            _ => {
                return Err(Error::invalid_argument(
                    "at most one of version, tag and as_of is allowed",
                ));
            }
        };
        let ttl = Duration::from_secs(action.ttl_seconds.unwrap_or(DEFAULT_LEASE_TTL_SECONDS));
        tables.grant_lease_to(Some(self.create_lease_requester(caller, false)), &pin, ttl).await
    }

    async fn release_lease(&self, action: ReleaseLease, caller: &Caller) -> Result<Empty> {
        let tables = &self.context.tables;
        if caller.role < Role::Admin
            && let Err(error) = tables.check_lease_owner(action.lease, Some(caller.token_id)).await
            && error.code != ErrorCode::LeaseLost
        {
            return Err(error);
        }
        tables.release_lease(action.lease).await.map(|()| Empty {})
    }

    /// The ID of a server-held lease suffices to close its read, so only an admin sees all IDs.
    async fn list_leases(&self, action: ListLeases, caller: &Caller) -> Result<LeaseList> {
        let owner = (caller.role < Role::Admin).then_some(caller.token_id);
        Ok(LeaseList { leases: self.context.tables.list_leases(&action.table, owner).await? })
    }

    async fn list_tables(&self, caller: &Caller) -> Result<TableList> {
        let heads = self.context.tables.list_heads().await?;
        let names = heads.into_iter().map(|(name, _)| name);
        Ok(TableList { tables: names.filter(|name| caller.limits.includes_table(name)).collect() })
    }

    async fn describe_table(
        &self,
        table: TableSelector<'_>,
        action: DescribeTable,
    ) -> Result<TableDescription> {
        let tables = &self.context.tables;
        let selector = action.version.map_or(SnapshotSelector::Latest, SnapshotSelector::Version);
        let pin = tables.pin_selected_table(table, selector).await?;
        let (snapshot, schema) = (pin.snapshot(), &pin.snapshot().schema);
        let get_name = |index| schema.get_column_name(index).to_owned();
        let (retention, (display, omitted_display_fields), restores) = tokio::try_join!(
            tables.get_retention(snapshot.id.table_id),
            tables.read_display(snapshot),
            tables.list_restores(snapshot.id.table_id, snapshot.id.version)
        )?;
        Ok(TableDescription {
            table: action.table,
            table_id: snapshot.id.table_id,
            version: snapshot.id.version,
            commit_id: snapshot.id.commit_id,
            retention,
            display,
            omitted_display_fields,
            restores,
            row_count: snapshot.summary.row_count,
            deleted_row_count: snapshot.segments.iter().map(|entry| entry.deleted.len()).sum(),
            segment_count: snapshot.segments.len(),
            id_column: get_name(schema.id_column()),
            id_type: schema.id_type(),
            vector_column: get_name(schema.vector_column()),
            dimension: schema.dimension(),
            metric: schema.metric(),
            vector_columns: schema.describe_vector_columns(),
            blob_columns: schema.list_blob_columns().map(get_name).collect(),
            reference_columns: schema.list_reference_columns(),
            columns: schema
                .list_columns()
                .map(|index| describe_column(schema.arrow_schema().field(index)))
                .collect(),
        })
    }
}

/// A backup's URL can name any location that the nodes reach.
fn check_backup_scope(caller: &Caller) -> Result<()> {
    if caller.limits.tables.is_none() {
        return Ok(());
    }
    Err(Error::permission_denied(format!(
        "backups need a token for all tables, but token {} is limited to some",
        caller.token_id
    )))
}

/// Returns whether `A` acknowledges a change of the catalog, other than the renewal of a lease.
fn is_state_change<A: Action>() -> bool {
    A::RETRY_SAFETY != RetrySafety::Idempotent
        || [FinalizeUpgrade::NAME, RevokeToken::NAME, PinSnapshot::NAME, ReleaseLease::NAME]
            .contains(&A::NAME)
}

/// Returns the JSON of `output`, which `reservation` then covers. Without the memory, only an action
/// that has changed something, and the status, are answered.
fn encode_output<A: Action>(output: &A::Output, reservation: &Reservation) -> Result<Vec<u8>> {
    let json = serde_json::to_vec(output).map_err(Error::internal)?;
    if json.len() > MAX_UNRESERVED_OUTPUT_BYTES
        && let Err(error) = reservation.grow_to(OUTPUT_COPY_COUNT * json.len())
        && !is_state_change::<A>()
        && A::NAME != GetClusterStatus::NAME
    {
        return Err(error);
    }
    Ok(json)
}

fn describe_column(field: &Field) -> ColumnDefinition {
    ColumnDefinition { name: field.name().clone(), data_type: field.data_type().to_string() }
}
