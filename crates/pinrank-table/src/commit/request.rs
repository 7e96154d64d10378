//! A write, in the form that any coordinator can execute.

use std::collections::BTreeSet;
use std::sync::Arc;

use pinrank_catalog::FormatLevel;
use pinrank_core::api::{ColumnDefinition, ImportChunk, Origin};
use pinrank_core::{Error, FileId, IdType, Result, RowIds, TableId, TableSchema, TokenId};
use pinrank_storage::UploadTicket;
use serde::{Deserialize, Serialize};
use serde_json::Value;

use super::column_change::ColumnChange;
use super::idempotency::request_log::{RequestId, RequestKey};
use super::writer::complete_fingerprint;
use crate::TableSelector;
use crate::compaction::PurgeStep;
use crate::fingerprint::Fingerprint;
use crate::ingest::{StagedSegment, StagedValues};
use crate::lost_rows::RowDiscard;

/// A write of at most this many IDs takes about a millisecond of CPU time.
pub(crate) const MAX_SMALL_WRITE_IDS: usize = 1024;

/// The format levels that hash a create or a change of the columns differently.
pub(super) const FINGERPRINT_LEVELS: [FormatLevel; 2] =
    [FormatLevel::RELEASE_0_3_1, FormatLevel::RELEASE_0_3];

/// The name of every write that changes no row and that no client sees.
pub(crate) const COMPACTION_OPERATION: &str = "compact";
pub(crate) const LIFTING_OPERATION: &str = "lift_takedown";

/// One write. Executing it any number of times, on any nodes, applies it at most once.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(super) struct WriteRequest {
    pub table_name: String,
    pub table_id: TableId,
    pub request_id: RequestId,
    pub fingerprint: Fingerprint,
    /// The write is refused if one of its rows differs from what it was in this version.
    pub base_version: Option<u64>,
    pub mutation: Arc<Mutation>,
    /// The commit records it. A node of release 0.2.0 refuses the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub import_chunk: Option<ImportChunk>,
    /// The history records it. A node of release 0.2.0 refuses the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
}

impl WriteRequest {
    pub fn get_key(&self) -> RequestKey {
        RequestKey::new(self.table_id, &self.request_id)
    }

    /// Returns the write's fingerprint at each format level, since its record may have another level's.
    pub fn list_fingerprints(&self) -> Vec<Fingerprint> {
        let Mutation::ChangeColumns(change) = &*self.mutation else {
            return vec![self.fingerprint];
        };
        let hash_write = |level| {
            complete_fingerprint(
                self.mutation.hash_parameters(level),
                change.get_name(),
                self.base_version,
            )
        };
        FINGERPRINT_LEVELS.map(hash_write).into()
    }

    pub fn get_table(&self) -> TableSelector<'_> {
        TableSelector::with_id(&self.table_name, self.table_id)
    }
}

/// The rows that have one of `ids` and satisfy `filter`. At least one of the two is set.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Selection {
    /// Ascending and unique.
    pub ids: Option<RowIds>,
    pub filter: Option<String>,
}

impl Selection {
    pub fn new(ids: Option<RowIds>, filter: Option<String>) -> Result<Self> {
        if ids.is_none() && filter.is_none() {
            return Err(Error::invalid_argument("at least one of ids and where is required"));
        }
        Ok(Self { ids, filter })
    }
}

/// The uploaded input of an upsert or a merge.
#[derive(Serialize, Deserialize)]
pub(crate) struct Input<T> {
    /// The schema that the input was converted to.
    pub schema: Arc<TableSchema>,
    /// The columns that the caller supplied, ascending.
    pub columns: Vec<usize>,
    pub chunks: Vec<T>,
    /// The IDs whose rows were not uploaded because they were barred, ascending.
    pub barred_ids: RowIds,
    pub ticket: UploadTicket,
}

/// What a write does to the version that it is applied to.
#[derive(Serialize, Deserialize)]
pub(crate) enum Mutation {
    /// Adds the segments, and deletes the rows with their IDs. A replaced row keeps its values in
    /// the columns that the input lacks.
    Upsert(Input<StagedSegment>),
    /// Sets the input's columns in the rows with its IDs.
    Merge(Input<StagedValues>),
    Update {
        selection: Selection,
        values_json: String,
    },
    Delete {
        selection: Selection,
    },
    /// Deletes the rows with `ids`, and bars those IDs.
    TakeDown {
        ids: RowIds,
        reason: String,
        is_erasure: bool,
        /// Set if it is the copy of other tables' takedowns. It requires format level 3.
        #[serde(default, skip_serializing_if = "Option::is_none")]
        origin: Option<Origin>,
    },
    LiftTakedown {
        ids: RowIds,
    },
    /// Replaces `segments` by copies of their live rows, and moves their blobs out of `packs`.
    Compact {
        /// `None` selects the segments that reference `packs` when the write commits.
        segments: Option<BTreeSet<FileId>>,
        packs: BTreeSet<FileId>,
        /// Whether its files may use the disks' reserve.
        is_purge: bool,
    },
    /// Replaces the patches of each of `segments` by one.
    CompactPatches {
        segments: Vec<FileId>,
    },
    /// Moves the changes of the bars into their file.
    #[serde(rename = "CompactBars")]
    CompactBlocklist,
    Restore {
        version: u64,
    },
    AddColumns {
        columns: Vec<ColumnDefinition>,
    },
    /// Has later writes encrypt their inline values with a new key.
    ReplaceValueKey,
    Purge(PurgeStep),
    /// Deletes rows that need a lost file. A node of release 0.2.0 cannot decode it.
    DiscardLostRows(RowDiscard),
    /// A node of release 0.2.0 cannot decode it.
    ChangeColumns(ColumnChange),
    /// A merge with a blob column. Its segments hold the input, and are added without a live row, so
    /// that compaction accounts for the blobs that no row takes. A node of release 0.2.0 cannot decode it.
    MergeBlobs(Input<StagedSegment>),
}

/// How a write is scheduled.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum WriteClass {
    /// A delete of a few rows. It makes no other write stale.
    SmallDelete,
    /// A `take_down` of a few IDs. It can keep only a restore stale.
    SmallTakedown,
    /// Another change of a few rows without input.
    SmallUpdate,
    /// An upsert or a merge of a few rows.
    SmallInput,
    Restore,
    Bulk,
}

impl WriteClass {
    /// Returns whether a write of this class must wait for no fetch worker and no store.
    pub fn is_small_write(self) -> bool {
        matches!(self, Self::SmallDelete | Self::SmallTakedown | Self::SmallUpdate)
    }
}

impl Mutation {
    /// Returns the name that the version list and the metrics show.
    pub(super) fn get_name(&self) -> &'static str {
        match self {
            Self::Upsert(_) => "upsert",
            Self::Merge(_) | Self::MergeBlobs(_) => "merge",
            Self::Update { .. } => "update",
            Self::Delete { .. } => "delete",
            Self::TakeDown { .. } => "take_down",
            Self::LiftTakedown { .. } => LIFTING_OPERATION,
            Self::Compact { .. }
            | Self::CompactPatches { .. }
            | Self::CompactBlocklist
            | Self::ReplaceValueKey
            | Self::Purge(_) => COMPACTION_OPERATION,
            Self::DiscardLostRows(_) => "discard_lost_rows",
            Self::Restore { .. } => "restore",
            Self::AddColumns { .. } => "add_columns",
            Self::ChangeColumns(change) => change.get_name(),
        }
    }

    /// Returns the number of IDs, if the write lists its rows.
    pub(super) fn count_ids(&self) -> Option<usize> {
        match self {
            Self::Upsert(input) | Self::MergeBlobs(input) => {
                Some(input.chunks.iter().map(|chunk| chunk.ids.len()).sum())
            }
            Self::Merge(input) => Some(input.chunks.iter().map(|chunk| chunk.ids.len()).sum()),
            _ => self.get_selected_ids().map(RowIds::len),
        }
    }

    /// Returns the size of the IDs that [`Self::count_ids`] counts.
    pub(super) fn count_id_bytes(&self) -> usize {
        match self {
            Self::Upsert(input) => input.chunks.iter().map(|chunk| chunk.ids.count_bytes()).sum(),
            Self::Merge(input) => input.chunks.iter().map(|chunk| chunk.ids.count_bytes()).sum(),
            _ => self.get_selected_ids().map_or(0, RowIds::count_bytes),
        }
    }

    /// Returns the IDs of a write without input.
    fn get_selected_ids(&self) -> Option<&RowIds> {
        match self {
            Self::Update { selection, .. } | Self::Delete { selection } => selection.ids.as_ref(),
            Self::TakeDown { ids, .. } | Self::LiftTakedown { ids } => Some(ids),
            _ => None,
        }
    }

    /// Returns where the takedowns that the write copies were first made.
    pub(super) fn get_origin(&self) -> Option<&Origin> {
        match self {
            Self::TakeDown { origin, .. } => origin.as_ref(),
            _ => None,
        }
    }

    /// Refuses integer IDs for a table with another `id_type`.
    pub(super) fn check_id_type(&self, id_type: IdType) -> Result<()> {
        let integers = self.get_selected_ids().filter(|ids| ids.as_integers().is_some());
        integers.map_or(Ok(()), |ids| ids.convert_to(id_type).map(drop))
    }

    pub(super) fn get_class(&self) -> WriteClass {
        match self {
            Self::Restore { .. } => WriteClass::Restore,
            _ if self.count_ids().is_none_or(|count| count > MAX_SMALL_WRITE_IDS) => {
                WriteClass::Bulk
            }
            Self::Delete { .. } => WriteClass::SmallDelete,
            Self::TakeDown { .. } => WriteClass::SmallTakedown,
            Self::Upsert(_) | Self::Merge(_) | Self::MergeBlobs(_) => WriteClass::SmallInput,
            _ => WriteClass::SmallUpdate,
        }
    }

    /// Returns whether the write changes a few IDs without input, or has only a predicate.
    pub(super) fn may_be_takedown(&self) -> bool {
        self.get_class().is_small_write() || self.has_only_predicate()
    }

    pub(super) fn has_only_predicate(&self) -> bool {
        matches!(self, Self::Update { selection, .. } | Self::Delete { selection } if selection.ids.is_none())
    }

    /// Describes the write for a log line, without its values.
    pub(super) fn describe_rows(&self) -> String {
        match self.count_ids() {
            Some(count) => format!("{} of {count} IDs", self.get_name()),
            None if self.has_only_predicate() => format!("{} by predicate", self.get_name()),
            None => self.get_name().to_owned(),
        }
    }

    /// Returns the ticket of the upload that holds the write's input.
    pub(super) fn get_ticket(&self) -> Option<&UploadTicket> {
        match self {
            Self::Upsert(Input { ticket, .. })
            | Self::Merge(Input { ticket, .. })
            | Self::MergeBlobs(Input { ticket, .. }) => Some(ticket),
            _ => None,
        }
    }

    /// Returns whether the caller supplied values of rows, as new ones or in a predicate.
    pub(super) fn has_values(&self) -> bool {
        match self {
            Self::Upsert(_) | Self::Merge(_) | Self::MergeBlobs(_) | Self::Update { .. } => true,
            Self::Delete { selection } => selection.filter.is_some(),
            _ => false,
        }
    }

    /// Hashes the parameters that the caller supplied, as all nodes do at `level`. Rows are hashed as
    /// they are staged.
    pub(super) fn hash_parameters(&self, level: FormatLevel) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        if let Self::Update { selection, .. } | Self::Delete { selection } = self {
            fingerprint.add_parameter("rows", &(&selection.ids, &selection.filter));
        }
        match self {
            Self::Update { values_json, .. } => {
                // Only the hash is sorted: a map column stores its entries in the given order.
                let sorted_json = serde_json::from_str(values_json).map(|mut values: Value| {
                    values.sort_all_objects();
                    values.to_string()
                });
                fingerprint.add_parameter("values", sorted_json.as_ref().unwrap_or(values_json));
            }
            Self::TakeDown { ids, reason, origin: Some(origin), .. } => {
                fingerprint.add_parameter("copies", &(ids, reason, origin))
            }
            Self::TakeDown { ids, reason, is_erasure, .. } => fingerprint
                .add_parameter(if *is_erasure { "erasure" } else { "bars" }, &(ids, reason)),
            Self::LiftTakedown { ids } => fingerprint.add_parameter("ids", ids),
            Self::Restore { version } => fingerprint.add_parameter("version", version),
            Self::AddColumns { columns } => fingerprint.add_parameter("columns", columns),
            Self::ChangeColumns(change) if level >= FormatLevel::RELEASE_0_3_1 => {
                fingerprint.add_parameter("change", &change.sort_names())
            }
            Self::ChangeColumns(change) => fingerprint.add_parameter("change", change),
            _ => {}
        }
        fingerprint
    }
}
