//! The bodies of Flight actions and of `DoPut`.

use chrono::{DateTime, Utc};
use schemars::{JsonSchema, SchemaGenerator};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::{Map, Value};

use super::acknowledgment::{Acknowledgment, TakedownList};
use super::backup::{BackupList, CreatedBackup, PrunedBackups, RestoredBackup};
use super::display::TableDisplay;
use super::encoding::{
    deserialize_rows, deserialize_time, deserialize_update_values, deserialize_usable_values,
};
use super::erasure::{ErasureList, ErasureStatus};
use super::history::{ChangePage, HistoryPage};
use super::id_lists::{deserialize_ids, deserialize_write_ids};
use super::import::{
    ImportChunkList, ImportDescription, ImportHash, ImportRun, ImportState, WriteChunk,
};
use super::json_schema::ActionSchema;
use super::lineage::{DroppedTableList, Lineage, RelatedTableList};
use super::lost_rows::{DiscardedRows, LostRowList};
use super::results::*;
use super::upgrade::UpgradeStatus;
use crate::{Error, IdType, LeaseId, Metric, NodeId, Result, RowIds, TableId, TokenId};

/// The record of a request ID with this prefix lasts until an hour after [`ReleaseImportRecords`].
pub const IMPORT_REQUEST_ID_PREFIX: &str = "pinrank-import/";
/// The most `request_ids` of one [`ListImportRecords`] or [`ReleaseImportRecords`].
pub const MAX_LISTED_REQUEST_IDS: usize = 1024;

/// A request ID with this prefix belongs to one call, so its record needs no hash of the write.
pub const GENERATED_REQUEST_ID_PREFIX: &str = "pinrank-call/";

/// Returns a random request ID for the attempts of one call.
pub fn generate_request_id() -> String {
    format!("{GENERATED_REQUEST_ID_PREFIX}{}", crate::CommitId::generate())
}

/// What a token may do. Each role includes those before it.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize, JsonSchema,
)]
#[serde(rename_all = "lowercase")]
pub enum Role {
    /// Reads snapshots and holds leases.
    #[default]
    Read,
    /// Creates tables and tags, and changes rows.
    Write,
    /// Drops and maintains tables, and manages tokens and nodes.
    Admin,
    /// Makes calls between nodes.
    Node,
}

impl std::fmt::Display for Role {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        self.serialize(formatter)
    }
}

impl std::str::FromStr for Role {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        serde_json::from_value(text.into())
            .map_err(|error| Error::invalid_argument(format!("role: {error}")))
    }
}

/// Whether a client may send an action again.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum RetrySafety {
    /// A repeat is harmless.
    Idempotent,
    /// A repeat is harmless, but too expensive to run beside the first attempt.
    Expensive,
    /// A repeat with the same `request_id` returns the first acknowledgment.
    Deduplicated,
    /// A repeat could fail, have a second effect, or reverse a later call.
    AtMostOnce,
}

/// A call with a JSON body and one JSON result.
pub trait Action: Serialize + DeserializeOwned + Send + Sync + 'static {
    /// The Flight action type.
    const NAME: &'static str;
    /// The least role that may call it.
    const ROLE: Role;
    /// Whether it may be sent again.
    const RETRY_SAFETY: RetrySafety;
    /// Its result.
    type Output: Serialize + DeserializeOwned + Send;
}

macro_rules! define_actions {
    ($(#[doc = $doc:literal] $name:literal, $role:ident, $safety:ident: $body:ident { $($fields:tt)* } -> $output:ty;)*) => {
        $(
            #[doc = $doc]
            #[derive(Clone, Debug, PartialEq, Serialize, Deserialize, JsonSchema)]
            #[serde(deny_unknown_fields)]
            pub struct $body { $($fields)* }

            impl Action for $body {
                const NAME: &'static str = $name;
                const ROLE: Role = Role::$role;
                const RETRY_SAFETY: RetrySafety = RetrySafety::$safety;
                type Output = $output;
            }
        )*

        /// The name and description of every action.
        pub const ACTIONS: &[(&str, &str)] = &[$(($name, $doc.trim_ascii()),)*];

        /// Describes every action. `generator` gains the schemas to which they refer.
        pub fn list_action_schemas(generator: &mut SchemaGenerator) -> Vec<ActionSchema> {
            vec![$(ActionSchema {
                name: $name,
                description: $doc.trim_ascii(),
                role: Role::$role,
                body: $body::json_schema(generator),
                result: generator.subschema_for::<$output>(),
            },)*]
        }

        /// Returns [`Action::RETRY_SAFETY`] by name. An unknown action is never repeated.
        pub fn get_retry_safety(name: &str) -> RetrySafety {
            match name {
                $($name => $body::RETRY_SAFETY,)*
                _ => RetrySafety::AtMostOnce,
            }
        }
    };
}

define_actions! {
    /// Deletes rows.
    "delete", Write, Deduplicated: Delete {
        /// The table's name.
        pub table: String,
        /// Selects rows by ID.
        #[serde(default, deserialize_with = "deserialize_write_ids")]
        pub ids: Option<RowIds>,
        /// Selects rows by SQL predicate. With `ids`, a row must satisfy both.
        #[serde(rename = "where")]
        pub filter: Option<String>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
        /// Counts the rows and changes nothing.
        #[serde(default)]
        pub dry_run: bool,
    } -> Acknowledgment;

    /// Sets columns of rows to constant values.
    "update", Write, Deduplicated: Update {
        /// The table's name.
        pub table: String,
        /// Selects rows by ID.
        #[serde(default, deserialize_with = "deserialize_write_ids")]
        pub ids: Option<RowIds>,
        /// Selects rows by SQL predicate. With `ids`, a row must satisfy both.
        #[serde(rename = "where")]
        pub filter: Option<String>,
        /// The new value of each column.
        #[serde(deserialize_with = "deserialize_update_values")]
        pub values: Map<String, Value>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
        /// Counts the rows and changes nothing.
        #[serde(default)]
        pub dry_run: bool,
    } -> Acknowledgment;

    /// Creates a table without rows.
    "create_table", Write, Deduplicated: CreateEmptyTable {
        /// The table's name.
        pub table: String,
        /// The ID column. The default is `id`.
        pub id_column: Option<String>,
        /// The type of the IDs.
        #[serde(default)]
        pub id_type: IdType,
        /// The default vector column.
        pub vector_column: String,
        /// Its vector length.
        pub dimension: usize,
        /// Its similarity measure.
        #[serde(default)]
        pub metric: Metric,
        /// Further vector columns. They are nullable, as are all of the following.
        #[serde(default)]
        pub other_vector_columns: Vec<VectorColumnDefinition>,
        /// The narrow columns.
        #[serde(default)]
        pub columns: Vec<ColumnDefinition>,
        /// The names of the blob columns.
        #[serde(default)]
        pub blob_columns: Vec<String>,
        /// The names of the columns that refer to objects outside the cluster.
        #[serde(default)]
        pub reference_columns: Vec<String>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
    } -> Acknowledgment;

    /// Inserts rows, replacing those with equal IDs.
    "upsert", Write, Deduplicated: Upsert {
        /// The table's name.
        pub table: String,
        /// Maps from column names to values. All have the same columns.
        #[serde(deserialize_with = "deserialize_rows")]
        pub rows: Vec<Map<String, Value>>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Sets columns to different values in each row, and reports the absent IDs.
    "merge", Write, Deduplicated: Merge {
        /// The table's name.
        pub table: String,
        /// Maps from column names to values. All have the ID column and the same other columns.
        #[serde(deserialize_with = "deserialize_rows")]
        pub rows: Vec<Map<String, Value>>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Deletes rows, and bars their IDs until an admin lifts the takedown.
    "take_down", Write, Deduplicated: TakeDown {
        /// The table's name.
        pub table: String,
        /// The IDs.
        #[serde(deserialize_with = "deserialize_ids")]
        pub ids: RowIds,
        /// Why, for `list_takedowns`.
        #[serde(default)]
        pub reason: String,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Takes rows down, and starts to remove their bytes from every disk and cache.
    "erase", Admin, Deduplicated: Erase {
        /// The table's name.
        pub table: String,
        /// The IDs.
        #[serde(deserialize_with = "deserialize_ids")]
        pub ids: RowIds,
        /// The reason of the takedown, which outlives the erasure.
        #[serde(default)]
        pub reason: String,
        /// Makes a repeat return the first erasure.
        pub request_id: Option<String>,
    } -> ErasureStatus;

    /// Reports the state of an erasure and what blocks it.
    "describe_erasure", Admin, Idempotent: DescribeErasure {
        /// The table's name.
        pub table: String,
        /// The erasure.
        pub erasure_id: String,
    } -> ErasureStatus;

    /// Lists a table's erasures.
    "list_erasures", Admin, Idempotent: ListErasures {
        /// The table's name.
        pub table: String,
    } -> ErasureList;

    /// Lets barred IDs have rows again.
    "lift_takedown", Admin, Deduplicated: LiftTakedown {
        /// The table's name.
        pub table: String,
        /// The IDs.
        #[serde(deserialize_with = "deserialize_ids")]
        pub ids: RowIds,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
    } -> Acknowledgment;

    /// Lists one page of barred IDs with their reasons.
    "list_takedowns", Write, Idempotent: ListTakedowns {
        /// The table's name.
        pub table: String,
        /// Lists only these IDs.
        #[serde(default, deserialize_with = "deserialize_write_ids")]
        pub ids: Option<RowIds>,
        /// The `next_page_token` of the previous page.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub page_token: Option<String>,
        /// Lists the kept takedowns of the dropped table that had this ID and the name `table`.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub dropped_table_id: Option<TableId>,
    } -> TakedownList;

    /// Lists one page of a table's writes, with their times, tokens and reasons.
    "list_history", Write, Idempotent: ListHistory {
        /// The table's name.
        pub table: String,
        /// Lists only the writes that changed these IDs, and only these of their IDs.
        #[serde(default, deserialize_with = "deserialize_write_ids")]
        pub ids: Option<RowIds>,
        /// Lists only the writes from this time on.
        #[serde(default, deserialize_with = "deserialize_time")]
        pub since: Option<DateTime<Utc>>,
        /// The `next_page_token` of the previous page.
        pub page_token: Option<String>,
    } -> HistoryPage;

    /// Lists one page of the IDs that have changed after a version, in commit order.
    "list_changes", Read, Idempotent: ListChanges {
        /// The table's name.
        pub table: String,
        /// Starts after this version. With 0, the feed inserts every row.
        pub from_version: Option<u64>,
        /// The `cursor` of an earlier page, in place of `from_version`.
        pub cursor: Option<String>,
        /// Ends with this version. The default is the latest.
        pub to_version: Option<u64>,
        /// The most IDs of the page. The default and the limit is 32,768.
        pub page_row_count: Option<usize>,
    } -> ChangePage;

    /// Lists the dropped tables whose takedowns are kept.
    "list_dropped_tables", Admin, Idempotent: ListDroppedTables {} -> DroppedTableList;

    /// Deletes the kept takedowns of a dropped table.
    "discard_takedowns", Admin, AtMostOnce: DiscardTakedowns {
        /// The name that the table had.
        pub table: String,
        /// Its ID.
        pub table_id: TableId,
    } -> Empty;

    /// Returns the tables whose exports a table has imported.
    "describe_lineage", Read, Idempotent: DescribeLineage {
        /// The table's name.
        pub table: String,
    } -> Lineage;

    /// Records the tables whose exports a table imports.
    "extend_lineage", Write, Idempotent: ExtendLineage {
        /// The table's name.
        pub table: String,
        /// What to add.
        pub lineage: Lineage,
    } -> Empty;

    /// Lists the existing and dropped tables whose takedowns apply to an export.
    "list_related_tables", Write, Idempotent: ListRelatedTables {
        /// The name of the table that imports the export. It need not exist.
        pub table: String,
        /// The IDs of the exported table and of its sources.
        pub source_ids: Vec<TableId>,
    } -> RelatedTableList;

    /// Leases a version.
    "pin", Read, Idempotent: PinSnapshot {
        /// The table's name.
        pub table: String,
        /// The version. The default is the latest.
        pub version: Option<u64>,
        /// A tag, in place of `version`.
        pub tag: Option<String>,
        /// A time, in place of `version`. It selects the version that was the newest then.
        #[serde(default, deserialize_with = "deserialize_time", skip_serializing_if = "Option::is_none")]
        pub as_of: Option<DateTime<Utc>>,
        /// How long the lease lasts without renewal. The default is 60.
        pub ttl_seconds: Option<u64>,
    } -> PinnedSnapshot;

    /// Restarts a lease's TTL.
    "renew_lease", Read, Idempotent: RenewLease {
        /// The lease.
        pub lease: LeaseId,
    } -> Empty;

    /// Ends a lease.
    "release_lease", Read, Idempotent: ReleaseLease {
        /// The lease.
        pub lease: LeaseId,
    } -> Empty;

    /// Returns the snapshot that a lease holds.
    "describe_lease", Read, Idempotent: DescribeLease {
        /// The lease.
        pub lease: LeaseId,
    } -> PinnedSnapshot;

    /// Lists a table's leases.
    "list_leases", Read, Idempotent: ListLeases {
        /// The table's name.
        pub table: String,
    } -> LeaseList;

    /// Describes a version of a table.
    "describe_table", Read, Idempotent: DescribeTable {
        /// The table's name.
        pub table: String,
        /// The version. The default is the latest.
        pub version: Option<u64>,
    } -> TableDescription;

    /// Lists the tables.
    "list_tables", Read, Idempotent: ListTables {} -> TableList;

    /// Lists a table's retained versions.
    "list_versions", Read, Idempotent: ListVersions {
        /// The table's name.
        pub table: String,
    } -> VersionList;

    /// Returns whether an import is new, unfinished or finished.
    "describe_import", Write, Idempotent: DescribeImport {
        /// The table's name.
        pub table: String,
        /// The hash of the import's input.
        pub import_id: ImportHash,
    } -> ImportDescription;

    /// Lists the committed chunks of a table's unfinished imports.
    "list_import_chunks", Write, Idempotent: ListImportChunks {
        /// The table's name.
        pub table: String,
        /// The `next_page_token` of the previous page.
        pub page_token: Option<String>,
    } -> ImportChunkList;

    /// Begins a run of an import. No chunk of an earlier run can commit afterwards.
    "begin_import", Write, Idempotent: BeginImport {
        /// The table's name.
        pub table: String,
        /// The new run.
        pub run: ImportRun,
        /// The call fails with `CONFLICT` if the import has another state.
        pub expected_state: ImportState,
        /// Other imports that share a source with this one. Their runs are stopped too.
        pub superseded_import_ids: Vec<ImportHash>,
        /// Releases the records of the table's unfinished imports of release 0.2.0.
        pub release_legacy_chunks: bool,
    } -> Empty;

    /// Deletes the records of the chunks of some sources, so that their rows are written again.
    "discard_import_chunks", Write, Idempotent: DiscardImportChunks {
        /// The table's name.
        pub table: String,
        /// The latest run of the import that writes them again.
        pub run: ImportRun,
        /// The `content_hash` of each source.
        pub content_hashes: Vec<ImportHash>,
    } -> Empty;

    /// Records that an import is complete, in place of its chunks.
    "finish_import", Write, Idempotent: FinishImport {
        /// The table's name.
        pub table: String,
        /// The import's latest run.
        pub run: ImportRun,
        /// The version of the import's oldest chunk that no restore has undone.
        pub first_version: u64,
        /// The imports that the run superseded, and that end with it.
        pub superseded_import_ids: Vec<ImportHash>,
        /// Keeps the records of the chunks, because an unfinished import needs them.
        pub keep_chunks: bool,
    } -> Empty;

    /// Lists the committed chunks of an import of release 0.2.0.
    "list_import_records", Write, Idempotent: ListImportRecords {
        /// The table's name.
        pub table: String,
        /// The request IDs of the chunks.
        pub request_ids: Vec<String>,
    } -> ImportRecordList;

    /// Lets the request records of an import of release 0.2.0 expire in an hour.
    "release_import_records", Write, Idempotent: ReleaseImportRecords {
        /// The table's name.
        pub table: String,
        /// The request IDs of the chunks.
        pub request_ids: Vec<String>,
    } -> Empty;

    /// Drops a table with all its versions, and keeps its takedowns.
    "drop_table", Admin, AtMostOnce: DropTable {
        /// The table's name.
        pub table: String,
        /// Confirms that the table's tags are lost too. Without it, a table with tags is refused.
        #[serde(default)]
        pub drop_tags: bool,
    } -> Empty;

    /// Names a version and retains it until the tag is deleted.
    "create_tag", Write, AtMostOnce: CreateTag {
        /// The table's name.
        pub table: String,
        /// The tag's name.
        pub tag: String,
        /// The version. The default is the latest.
        pub version: Option<u64>,
    } -> TagInfo;

    /// Lists a table's tags.
    "list_tags", Read, Idempotent: ListTags {
        /// The table's name.
        pub table: String,
    } -> TagList;

    /// Deletes a tag.
    "delete_tag", Admin, AtMostOnce: DeleteTag {
        /// The table's name.
        pub table: String,
        /// The tag's name.
        pub tag: String,
    } -> Empty;

    /// Changes which versions are retained.
    "set_retention", Admin, AtMostOnce: SetRetention {
        /// The table's name.
        pub table: String,
        /// The number of newest versions to retain. Unchanged if absent.
        pub versions: Option<u64>,
        /// How long to retain a superseded version. Unchanged if absent.
        pub seconds: Option<u64>,
    } -> Retention;

    /// Replaces the declaration of the columns that the web page shows.
    "set_display", Write, AtMostOnce: SetDisplay {
        /// The table's name.
        pub table: String,
        /// The text column that a card shows, and in which the page searches for words.
        pub caption_column: Option<String>,
        /// The blob column that a card shows.
        pub thumbnail_column: Option<String>,
        /// The blob column that an open photo shows.
        pub image_column: Option<String>,
        /// The text, Boolean or integer column that decides whether a row is usable.
        pub rights_column: Option<String>,
        /// The values of `rights_column` with which a row is usable.
        #[serde(default, deserialize_with = "deserialize_usable_values")]
        pub usable_values: Vec<Value>,
    } -> TableDisplay;

    /// Commits a new version with the rows of an earlier one.
    "restore_version", Admin, Deduplicated: RestoreVersion {
        /// The table's name.
        pub table: String,
        /// The version to restore.
        pub version: u64,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if any row has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Appends nullable columns without rewriting any file.
    "add_columns", Write, Deduplicated: AddColumns {
        /// The table's name.
        pub table: String,
        /// The narrow columns to append.
        #[serde(default)]
        pub columns: Vec<ColumnDefinition>,
        /// The blob columns to append. One that `columns` has too must be binary there.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub blob_columns: Vec<String>,
        /// The same for reference columns.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub reference_columns: Vec<String>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if the schema has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Appends a vector column, which is null until a write sets it.
    "add_vector_column", Write, Deduplicated: AddVectorColumn {
        /// The table's name.
        pub table: String,
        /// The column's name.
        pub name: String,
        /// The number of components in a vector.
        pub dimension: usize,
        /// The similarity measure.
        #[serde(default)]
        pub metric: Metric,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if the schema has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Chooses the column that searches use unless they name another. Every row must have its vector.
    "set_default_vector_column", Admin, Deduplicated: SetDefaultVectorColumn {
        /// The table's name.
        pub table: String,
        /// The column's name.
        pub name: String,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if the schema has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Removes columns from later versions. Compaction then frees their values.
    "drop_columns", Admin, Deduplicated: DropColumns {
        /// The table's name.
        pub table: String,
        /// The columns' names.
        pub columns: Vec<String>,
        /// Makes a repeat return the first acknowledgment.
        pub request_id: Option<String>,
        /// Refuses the write with `CONFLICT` if the schema has changed since this version.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub base_version: Option<u64>,
        /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub table_id: Option<TableId>,
    } -> Acknowledgment;

    /// Merges small segments and drops deleted rows.
    "compact", Admin, Expensive: Compact {
        /// The table's name.
        pub table: String,
        /// Rewrites every file that holds a deleted row.
        #[serde(default)]
        pub purge: bool,
    } -> Compacted;

    /// Lists one page of the rows that have lost a value or a blob with destroyed disks.
    "list_lost_rows", Admin, Expensive: ListLostRows {
        /// The table's name.
        pub table: String,
        /// The `next_page_token` of the previous page.
        #[serde(skip_serializing_if = "Option::is_none")]
        pub page_token: Option<String>,
    } -> LostRowList;

    /// Deletes the rows that `list_lost_rows` lists.
    "discard_lost_rows", Admin, Expensive: DiscardLostRows {
        /// The table's name.
        pub table: String,
        /// The call is refused if more rows are lost.
        pub max_row_count: u64,
    } -> DiscardedRows;

    /// Copies the files of a table that a backup location lacks.
    "create_backup", Admin, Expensive: CreateBackup {
        /// The table's name.
        pub table: String,
        /// `s3://BUCKET/PREFIX`, or an absolute directory that all nodes share.
        pub url: String,
        /// Also reads the copies that earlier backups made, and replaces the damaged ones.
        #[serde(default)]
        pub verify: bool,
    } -> CreatedBackup;

    /// Lists the backups at a location.
    "list_backups", Admin, Expensive: ListBackups {
        /// The location.
        pub url: String,
        /// Selects the backups of the tables that had this name.
        pub source_table: Option<String>,
    } -> BackupList;

    /// Creates a table from a backup, without the rows that were taken down since.
    "restore_backup", Admin, Expensive: RestoreBackup {
        /// The name that the table had.
        pub source_table: String,
        /// The location.
        pub url: String,
        /// The default is the newest backup.
        pub backup_id: Option<String>,
        /// The name of the new table. The default is `source_table`.
        pub new_name: Option<String>,
        /// Makes a repeat of a successful call return its result, instead of `ALREADY_EXISTS`.
        pub request_id: Option<String>,
    } -> RestoredBackup;

    /// Deletes the files of an unfinished restore of a backup.
    "cancel_backup_restore", Admin, AtMostOnce: CancelBackupRestore {
        /// The name of the new table.
        pub new_name: String,
    } -> Empty;

    /// Deletes backups of a table, and the files that no other needs.
    "prune_backups", Admin, Expensive: PruneBackups {
        /// The name that the table had.
        pub source_table: String,
        /// The location.
        pub url: String,
        /// Selects all but this many newest backups.
        pub keep: Option<usize>,
        /// Selects these backups.
        #[serde(default)]
        pub backup_ids: Vec<String>,
        /// Selects the backups that may hold erased rows.
        #[serde(default)]
        pub erased: bool,
    } -> PrunedBackups;

    /// Deletes the files that no retained version needs.
    "collect_garbage", Admin, Expensive: CollectGarbage {
        /// The table's name.
        pub table: String,
    } -> GarbageReport;

    /// Reports the cluster's state with its causes, the nodes and the replicas.
    "get_cluster_status", Read, Idempotent: GetClusterStatus {} -> Value;

    /// Moves a node's files and shards to the other nodes.
    "drain_node", Admin, AtMostOnce: DrainNode {
        /// The node.
        pub node_id: NodeId,
    } -> Empty;

    /// Lets a draining or drained node hold files and shards again.
    "cancel_drain", Admin, AtMostOnce: CancelDrain {
        /// The node.
        pub node_id: NodeId,
    } -> Empty;

    /// Declares that a stopped node's disk is destroyed, so that erasures finish without it.
    "declare_node_destroyed", Admin, AtMostOnce: DeclareNodeDestroyed {
        /// The node.
        pub node_id: NodeId,
    } -> Empty;

    /// Declares that each node which joined after a restored catalog's backup was started or destroyed.
    "declare_unknown_nodes_destroyed", Admin, AtMostOnce: DeclareUnknownNodesDestroyed {} -> Empty;

    /// Stops listing a node that is down.
    "remove_node", Admin, AtMostOnce: RemoveNode {
        /// The node.
        pub node_id: NodeId,
    } -> Empty;

    /// Returns the cluster's format level, and the highest one that each running node supports.
    "describe_upgrade", Admin, Idempotent: DescribeUpgrade {} -> UpgradeStatus;

    /// Raises the format level to the newest, after which the previous release cannot run.
    "finalize_upgrade", Admin, Idempotent: FinalizeUpgrade {} -> UpgradeStatus;

    /// Creates an access token.
    "create_token", Admin, AtMostOnce: CreateToken {
        /// What the token may do.
        pub role: Role,
        /// A description, shown when tokens are listed.
        #[serde(default)]
        pub name: String,
        /// The only tables that the token may use. The default is all.
        pub tables: Option<Vec<String>>,
        /// The prefixes of the objects that a token with `tables` may reference. The default is none.
        #[serde(default, skip_serializing_if = "Vec::is_empty")]
        pub reference_prefixes: Vec<String>,
        /// How long the token is valid. The default is until it is revoked.
        pub ttl_seconds: Option<u64>,
    } -> CreatedToken;

    /// Lists the access tokens, without their secrets.
    "list_tokens", Admin, Idempotent: ListTokens {} -> TokenList;

    /// Revokes an access token and ends its leases.
    "revoke_token", Admin, Idempotent: RevokeToken {
        /// The token's ID.
        pub token_id: TokenId,
    } -> Empty;
}

/// The rows that an update or a delete affects.
#[derive(Clone, Debug, PartialEq, Eq, Hash)]
pub enum RowSelector {
    /// The rows with these integer IDs.
    Ids(Vec<i64>),
    /// The rows with these IDs of any type.
    RowIds(RowIds),
    /// The rows for which this SQL predicate is true.
    Predicate(String),
}

impl RowSelector {
    /// Returns a request's `ids` and `where`.
    pub fn into_fields(self) -> (Option<RowIds>, Option<String>) {
        match self {
            Self::Ids(ids) => (Some(ids.into()), None),
            Self::RowIds(ids) => (Some(ids), None),
            Self::Predicate(filter) => (None, Some(filter)),
        }
    }
}

/// The command of a `DoPut` stream.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "mode", rename_all = "lowercase", deny_unknown_fields)]
pub enum WriteCommand {
    /// Creates a table with the stream's schema and rows.
    Create(CreateTable),
    /// Inserts the stream's rows, replacing those with equal IDs.
    Upsert(WriteRows),
    /// Sets the stream's columns in the rows with its IDs.
    Merge(WriteRows),
    /// Like `Upsert`, for a chunk of an import.
    Import(WriteChunk),
}

/// The parameters of an upsert or a merge.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct WriteRows {
    /// The table's name.
    pub table: String,
    /// Makes a repeat return the first acknowledgment.
    pub request_id: Option<String>,
    /// Refuses the write with `CONFLICT` if one of its rows has changed since this version.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub base_version: Option<u64>,
    /// Refuses the write with `NOT_FOUND` unless the table has this ID. `base_version` requires it.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub table_id: Option<TableId>,
}

impl WriteCommand {
    /// Returns the name of the table that the stream writes.
    pub fn table(&self) -> &str {
        match self {
            Self::Create(CreateTable { table, .. })
            | Self::Upsert(WriteRows { table, .. })
            | Self::Import(WriteChunk { table, .. })
            | Self::Merge(WriteRows { table, .. }) => table,
        }
    }
}

/// The definition of a new table, apart from its Arrow schema.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CreateTable {
    /// The table's name.
    pub table: String,
    /// The ID column. The default is `id`.
    pub id_column: Option<String>,
    /// The default vector column.
    pub vector_column: String,
    /// The vector length. The default comes from the column's type, or else from the first row.
    pub dimension: Option<usize>,
    /// The similarity measure.
    #[serde(default)]
    pub metric: Metric,
    /// The list columns that can be searched too. They are nullable.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub other_vector_columns: Vec<VectorColumnDefinition>,
    /// The binary columns to store in packs.
    #[serde(default)]
    pub blob_columns: Vec<String>,
    /// The text columns that name objects outside the cluster. A read returns the objects.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub reference_columns: Vec<String>,
    /// Makes a repeat return the first acknowledgment.
    pub request_id: Option<String>,
}

/// The `app_metadata` of the last message of a `DoPut` stream.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct CommitMarker {
    /// Whether to commit the stream.
    pub commit: bool,
}
