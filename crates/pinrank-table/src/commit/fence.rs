//! Makes a refusal final. See journal/write-conditions.md.
//!
//! A refusal depends on the table's state, which can change back, and an earlier attempt of the
//! write can arrive at any later time. So the refusal is stored as a fence before it is returned,
//! and the transaction of every attempt compares its fences.

use pinrank_catalog::{Compare, KeyValue, Transaction};
use pinrank_core::{Error, ErrorCode, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use super::Mutation;
use super::request::{Input, Selection, WriteRequest};
use super::request_log::{Annotation, RequestId, RequestKey, RequestRecord};
use crate::Tables;
use crate::fingerprint::Fingerprint;

/// Returns whether `error` is a verdict on the write. Other errors describe only one attempt.
pub(super) fn needs_fence(error: &Error) -> bool {
    use ErrorCode::{Conflict, InvalidArgument, NotFound, SnapshotExpired};
    matches!(error.code, Conflict | InvalidArgument | NotFound | SnapshotExpired)
}

/// Returns whether no execution of `request` can commit after one of them has returned `error`.
/// The records of a dropped table are not read, so `NOT_FOUND` does not show that none has committed.
pub(super) fn is_final_refusal(request: &WriteRequest, error: &Error) -> bool {
    match error.code {
        ErrorCode::AlreadyExists => true,
        ErrorCode::NotFound => false,
        _ => needs_fence(error) && Fence::for_request(request).is_some(),
    }
}

/// Converts an `error` for which no fence is stored. Clients take `CONFLICT` and `SNAPSHOT_EXPIRED`
/// as final, but a search node or a worker can also answer one attempt with them.
pub(super) fn convert_unfenced_error(error: Error) -> Error {
    match error.code {
        ErrorCode::Conflict | ErrorCode::SnapshotExpired => Error::unavailable(error.message),
        _ => error,
    }
}

/// The stored value of a fence.
#[derive(Serialize, Deserialize)]
pub(super) struct Refusal {
    code: ErrorCode,
    /// See [`Fence::column_types`].
    column_types: Option<Fingerprint>,
}

impl Refusal {
    /// Returns a refusal that does not depend on column types.
    pub fn new(code: ErrorCode) -> Self {
        Self { code, column_types: None }
    }

    fn decode(entry: &KeyValue) -> Result<Self> {
        Ok(match Annotation::decode(entry)? {
            Some((Annotation::Refusal(refusal), _)) => refusal,
            // Format version 2 stored a request record, and only for this code.
            _ => Self::new(ErrorCode::SnapshotExpired),
        })
    }

    /// Returns the error of a later attempt.
    pub fn create_error(&self) -> Error {
        let message = "another attempt with this request_id was refused, so nothing was \
                       committed; to try again, use a new request_id";
        Error { code: self.code, message: message.to_owned() }
    }
}

/// Identifies some of the writes with one request ID. The others may still use that ID.
pub(super) struct Fence {
    request_key: RequestKey,
    key: RequestKey,
    /// The types that the table gave the input's columns. Conversion to equal types has an equal
    /// outcome, so input that passes it is a corrected write, which the fence lets through.
    column_types: Option<Fingerprint>,
}

impl Fence {
    /// Identifies the write with `request`'s fingerprint. It is `None` if no state refuses it.
    pub fn for_request(request: &WriteRequest) -> Option<Self> {
        let is_unconditional = matches!(
            *request.mutation,
            Mutation::Delete { selection: Selection { filter: None, .. } }
                | Mutation::TakeDown { .. }
                | Mutation::LiftTakedown { .. }
                | Mutation::Compact { .. }
                | Mutation::CompactPatches { .. }
                | Mutation::CompactBars
                | Mutation::ReplaceValueKey
        );
        (!is_unconditional || request.base_version.is_some()).then(|| {
            Self::for_fingerprint(request.table_id, &request.request_id, request.fingerprint)
        })
    }

    pub fn for_fingerprint(
        table_id: TableId,
        request_id: &RequestId,
        fingerprint: Fingerprint,
    ) -> Self {
        Self {
            request_key: RequestKey::new(table_id, request_id),
            key: RequestKey::new_fence(table_id, request_id, fingerprint),
            column_types: None,
        }
    }

    /// Identifies input by its `column_names`, since rows that `schema` refuses have no fingerprint.
    pub fn for_input<'a>(
        table_id: TableId,
        request_id: &RequestId,
        schema: &TableSchema,
        column_names: impl Iterator<Item = &'a String>,
    ) -> Self {
        let (mut names, mut types) = (Fingerprint::default(), Fingerprint::default());
        for name in column_names {
            let field = schema.arrow_schema().field_with_name(name).ok();
            names.add_parameter("column", name);
            types.add_parameter(name, &field.map(|field| field.data_type().to_string()));
        }
        Self {
            request_key: RequestKey::new(table_id, request_id),
            key: RequestKey::new_fence(table_id, request_id, names),
            column_types: Some(types),
        }
    }

    /// Stores the refusal `code`, unless the request ID has a record, which it then returns.
    pub async fn store_refusal(
        &self,
        tables: &Tables,
        code: ErrorCode,
    ) -> Result<Option<RequestRecord>> {
        loop {
            let (mut compares, mut column_types) =
                (vec![self.request_key.compare_absent()], self.column_types);
            if column_types.is_some() {
                compares.push(match self.key.read_entry(tables.catalog()).await? {
                    // Input that was refused in other types may pass these, so then none passes.
                    Some(entry) => {
                        let stored_types = Refusal::decode(&entry)?.column_types;
                        column_types = column_types.filter(|&types| stored_types == Some(types));
                        Compare::mod_revision(entry.key, entry.mod_revision)
                    }
                    None => self.key.compare_absent(),
                });
            }
            let refusal = Annotation::Refusal(Refusal { code, column_types });
            let put = self.key.put_annotation(refusal, tables.clock().now_ms());
            let transaction =
                Transaction::new(compares, [put]).with_failure([self.request_key.get_record()]);
            let result = tables.catalog().transact_idempotent(transaction).await?;
            if result.succeeded || result.get_entry(0).is_some() {
                return result.get_entry(0).map(RequestRecord::decode).transpose();
            }
        }
    }
}

/// The fences that must not refuse a write when it commits.
pub(super) struct FenceConditions(Vec<(Compare, Fence)>);

impl FenceConditions {
    /// Assumes that no fence is stored, so that a write reads none unless its transaction fails.
    pub fn new(request: &WriteRequest) -> Self {
        let input_fence = match &*request.mutation {
            Mutation::Upsert(Input { schema, columns, .. })
            | Mutation::Merge(Input { schema, columns, .. }) => {
                let names = columns.iter().map(|&index| schema.arrow_schema().field(index).name());
                Some(Fence::for_input(request.table_id, &request.request_id, schema, names))
            }
            _ => None,
        };
        let fences = Fence::for_request(request).into_iter().chain(input_fence);
        Self(fences.map(|fence| (fence.key.compare_absent(), fence)).collect())
    }

    pub fn list_compares(&self) -> impl Iterator<Item = Compare> {
        self.0.iter().map(|(compare, _)| compare.clone())
    }

    /// Fails if a stored fence refuses the write. Otherwise the comparisons hold again.
    pub async fn check_fences(&mut self, tables: &Tables) -> Result<()> {
        for (compare, fence) in &mut self.0 {
            let Some(entry) = fence.key.read_entry(tables.catalog()).await? else {
                *compare = fence.key.compare_absent();
                continue;
            };
            let refusal = Refusal::decode(&entry)?;
            if refusal.column_types.is_none() || refusal.column_types != fence.column_types {
                return Err(refusal.create_error());
            }
            *compare = Compare::mod_revision(entry.key, entry.mod_revision);
        }
        Ok(())
    }
}
