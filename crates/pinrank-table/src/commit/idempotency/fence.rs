//! Makes a refusal final. See journal/write-conditions.md.
//!
//! A refusal depends on the table's state, which can change back, and an earlier attempt of the
//! write can arrive at any later time. So the refusal is stored as a fence before it is returned,
//! and the transaction of every attempt compares it. A fence holds no hash of the write, so it
//! refuses every write with its request ID that a state of the table could refuse.

use pinrank_catalog::{Catalog, Compare, KeyValue, Operation, Transaction, TransactionResult};
use pinrank_core::{Error, ErrorCode, Result};
use serde::{Deserialize, Serialize};

use super::request_log::{Annotation, RequestId, RequestKey, RequestRecord};
use crate::Tables;
use crate::commit::request::{Input, Selection, WriteRequest};
use crate::commit::{Mutation, TableWriter};
use crate::fingerprint::Fingerprint;

/// Followed by the scope and the request ID.
const FENCE_PREFIX: &str = "requests/refusals/";

/// Returns whether `error` is a verdict on the write. Other errors describe only one attempt.
pub(in crate::commit) fn needs_fence(error: &Error) -> bool {
    use ErrorCode::{Conflict, InvalidArgument, NotFound, SnapshotExpired};
    matches!(error.code, Conflict | InvalidArgument | NotFound | SnapshotExpired)
}

/// Returns whether no execution of `request` can commit after one of them has returned `error`.
/// The records of a dropped table are not read, so `NOT_FOUND` does not show that none has committed.
pub(in crate::commit) fn is_final_refusal(request: &WriteRequest, error: &Error) -> bool {
    match error.code {
        ErrorCode::AlreadyExists => true,
        ErrorCode::NotFound => false,
        _ => needs_fence(error) && depends_on_state(request),
    }
}

/// Converts an `error` for which no fence is stored. Clients take `CONFLICT` and `SNAPSHOT_EXPIRED`
/// as final, but a search node or a worker can also answer one attempt with them.
pub(in crate::commit) fn convert_unfenced_error(error: Error) -> Error {
    match error.code {
        ErrorCode::Conflict | ErrorCode::SnapshotExpired => Error::unavailable(error.message),
        _ => error,
    }
}

/// The stored value of a fence.
#[derive(Serialize, Deserialize)]
pub(in crate::commit) struct Refusal {
    code: ErrorCode,
    /// Only earlier releases set it.
    column_types: Option<u64>,
}

impl Refusal {
    pub fn new(code: ErrorCode) -> Self {
        Self { code, column_types: None }
    }

    fn decode(entry: &KeyValue) -> Result<Self> {
        Ok(match Annotation::decode(entry)? {
            Some((Annotation::Refusal(refusal) | Annotation::SignedRefusal(refusal, _), _)) => {
                refusal
            }
            Some(_) => Self::new(ErrorCode::InvalidArgument),
            // Format version 2 stored a request record, and only for this code.
            None => Self::new(ErrorCode::SnapshotExpired),
        })
    }

    /// Returns the error of a later attempt.
    fn create_error(&self) -> Error {
        let message = "another attempt with this request_id was refused, so nothing was \
                       committed; to repeat or correct the write, use a new request_id";
        Error { code: self.code, message: message.to_owned() }
    }
}

/// Returns whether any state of the table refuses `request`.
pub(in crate::commit) fn depends_on_state(request: &WriteRequest) -> bool {
    let is_unconditional = matches!(
        *request.mutation,
        Mutation::Delete { selection: Selection { filter: None, .. } }
            | Mutation::TakeDown { .. }
            | Mutation::LiftTakedown { .. }
            | Mutation::Compact { .. }
            | Mutation::CompactPatches { .. }
            | Mutation::CompactBlocklist
            | Mutation::ReplaceValueKey
    );
    !is_unconditional || request.base_version.is_some()
}

/// The keys that refuse one request ID.
pub(in crate::commit) struct Fence {
    /// Identifies the table, and has no slash.
    scope: String,
    request_id: RequestId,
    /// This release's key, and then those of the previous release.
    keys: Vec<RequestKey>,
}

impl Fence {
    /// `fingerprint` and `column_names` describe the write to nodes of the previous release, as far
    /// as it has been read.
    pub fn new<'a>(
        writer: &TableWriter,
        scope: String,
        request_id: &RequestId,
        fingerprint: Option<Fingerprint>,
        column_names: Option<impl Iterator<Item = &'a String>>,
    ) -> Self {
        let (catalog, write) = (writer.context.tables.catalog(), (&*scope, request_id));
        let mut keys = vec![RequestKey(format!("{FENCE_PREFIX}{scope}/{}", request_id.0))];
        keys.extend(writer.previous_release.list_fence_keys(
            catalog,
            write,
            fingerprint,
            column_names,
        ));
        Self { scope, request_id: request_id.clone(), keys }
    }

    /// Returns `None` if no state refuses `request`.
    pub fn for_request(writer: &TableWriter, request: &WriteRequest) -> Option<Self> {
        let column_names = match &*request.mutation {
            Mutation::Upsert(Input { schema, columns, .. })
            | Mutation::Merge(Input { schema, columns, .. })
            | Mutation::MergeBlobs(Input { schema, columns, .. }) => {
                Some(columns.iter().map(|&index| schema.arrow_schema().field(index).name()))
            }
            _ => None,
        };
        let (scope, fingerprint) = (request.table_id.to_string(), Some(request.fingerprint));
        depends_on_state(request)
            .then(|| Self::new(writer, scope, &request.request_id, fingerprint, column_names))
    }

    /// Returns the conditions that no refusal is stored.
    pub fn list_compares(&self) -> impl Iterator<Item = Compare> {
        self.keys.iter().map(RequestKey::compare_absent)
    }

    /// Fails with the stored refusal, if [`Self::list_compares`] does not hold.
    pub async fn check_absent(&self, catalog: &Catalog) -> Result<()> {
        check_keys_absent(catalog, &self.keys).await
    }

    /// Fails if an earlier release has refused the request ID. Those keys are not compared, because
    /// they have fingerprints, and etcd logs the keys that a transaction compares.
    pub async fn check_earlier_refusals(&self, writer: &TableWriter) -> Result<()> {
        let (catalog, release) = (writer.context.tables.catalog(), &writer.previous_release);
        let keys = release.find_listed_fences(catalog, &self.scope, &self.request_id).await?;
        check_keys_absent(catalog, keys).await
    }

    /// Stores the refusal `code` if `compares` hold, and otherwise runs `failure`.
    pub async fn store_refusal_if(
        &self,
        tables: &Tables,
        code: ErrorCode,
        compares: impl IntoIterator<Item = Compare>,
        failure: Option<Operation>,
    ) -> Result<TransactionResult> {
        let puts = self.keys.iter().map(|key| {
            key.put_annotation(Annotation::Refusal(Refusal::new(code)), tables.clock().now_ms())
        });
        let transaction = Transaction::new(compares, puts).with_failure(failure);
        tables.catalog().transact_idempotent(transaction).await
    }

    /// Stores the refusal `code`, unless `request_key` has a record, which it then returns.
    pub async fn store_refusal(
        &self,
        tables: &Tables,
        code: ErrorCode,
        request_key: &RequestKey,
    ) -> Result<Option<RequestRecord>> {
        let (compare, read) = (request_key.compare_absent(), request_key.get_record());
        let result = self.store_refusal_if(tables, code, [compare], Some(read)).await?;
        result.get_entry(0).map(RequestRecord::decode).transpose()
    }
}

async fn check_keys_absent(catalog: &Catalog, keys: &[RequestKey]) -> Result<()> {
    for key in keys {
        if let Some(entry) = key.read_entry(catalog).await? {
            return Err(Refusal::decode(&entry)?.create_error());
        }
    }
    Ok(())
}
