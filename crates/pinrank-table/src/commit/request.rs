//! A write, in the form that any coordinator can execute.

use std::collections::BTreeSet;
use std::sync::Arc;

use pinrank_core::api::{ColumnDefinition, RowSelector};
use pinrank_core::{FileId, TableId, TableSchema};
use pinrank_storage::UploadTicket;
use serde::{Deserialize, Serialize};

use super::request_log::{RequestId, RequestKey};
use crate::SegmentRef;
use crate::fingerprint::Fingerprint;

/// One write. Executing it any number of times, on any nodes, applies it at most once.
#[derive(Serialize, Deserialize)]
pub(super) struct WriteRequest {
    pub table_name: String,
    pub table_id: TableId,
    pub request_id: RequestId,
    pub fingerprint: Fingerprint,
    pub mutation: Mutation,
}

impl WriteRequest {
    pub fn get_key(&self) -> RequestKey {
        RequestKey::new(self.table_id, &self.request_id)
    }
}

/// What a write does to the version that it is applied to.
#[derive(Serialize, Deserialize)]
pub(crate) enum Mutation {
    /// Deletes the rows with `ids` and adds `segments`, which were written with `schema`.
    Upsert {
        ids: RowSelector,
        schema: Arc<TableSchema>,
        segments: Vec<SegmentRef>,
        ticket: UploadTicket,
    },
    /// Replaces rows by copies with new values.
    Update {
        selector: RowSelector,
        values_json: String,
    },
    Delete {
        selector: RowSelector,
    },
    /// Replaces `segments` by copies of their live rows, and moves their blobs out of `packs`.
    Compact {
        segments: BTreeSet<FileId>,
        packs: BTreeSet<FileId>,
    },
    Restore {
        version: u64,
    },
    AddColumns {
        columns: Vec<ColumnDefinition>,
    },
}

impl Mutation {
    /// Returns the name that the version list and the metrics show.
    pub(super) fn get_name(&self) -> &'static str {
        match self {
            Self::Upsert { .. } => "upsert",
            Self::Update { .. } => "update",
            Self::Delete { .. } => "delete",
            Self::Compact { .. } => "compact",
            Self::Restore { .. } => "restore",
            Self::AddColumns { .. } => "add_columns",
        }
    }

    /// Hashes the parameters that the caller supplied. The rows of an upsert are hashed separately.
    pub(super) fn hash_parameters(&self) -> Fingerprint {
        let mut fingerprint = Fingerprint::default();
        match self {
            Self::Upsert { .. } => return fingerprint,
            Self::Update { values_json, .. } => fingerprint.add_parameter("values", values_json),
            Self::Restore { version } => fingerprint.add_parameter("version", version),
            Self::AddColumns { columns } => fingerprint.add_parameter("columns", columns),
            Self::Delete { .. } | Self::Compact { .. } => {}
        }
        match self.get_selector() {
            Some(RowSelector::Ids(ids)) => fingerprint.add_parameter("ids", ids),
            Some(RowSelector::Predicate(text)) => fingerprint.add_parameter("where", text),
            None => {}
        }
        fingerprint.add_parameter("operation", &self.get_name());
        fingerprint
    }

    pub(super) fn get_selector(&self) -> Option<&RowSelector> {
        match self {
            Self::Upsert { ids: selector, .. }
            | Self::Update { selector, .. }
            | Self::Delete { selector } => Some(selector),
            _ => None,
        }
    }
}
