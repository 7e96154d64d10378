//! Makes a refusal final. See journal/write-conditions.md.
//!
//! A refusal depends on the table's state, which can change back, and an earlier attempt of the
//! write can arrive at any later time. So the refusal is stored as a fence before it is returned,
//! and the transaction of every attempt compares its fences.

use pinrank_catalog::{Compare, KeyValue, Transaction};
use pinrank_core::{Error, ErrorCode, Result, TableId, TableSchema};
use serde::{Deserialize, Serialize};

use super::fingerprint_key::{FingerprintKey, KeyedFingerprint};
use super::request_log::{Annotation, RequestId, RequestKey, RequestRecord};
use super::table_digest::TableDigest;
use super::unconverted_rows::UnconvertedRows;
use crate::Tables;
use crate::commit::Mutation;
use crate::commit::request::{Input, Selection, WriteRequest};
use crate::fingerprint::Fingerprint;

/// Bounds the size of the fence of one request ID's input.
const MAX_HASHED_REFUSAL_COUNT: usize = 64;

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
    /// Set by earlier releases, in place of [`InputRefusal::column_types`].
    column_types: Option<u64>,
}

impl Refusal {
    /// Returns a refusal that does not depend on column types.
    pub fn new(code: ErrorCode) -> Self {
        Self { code, column_types: None }
    }

    pub fn decode(entry: &KeyValue) -> Result<Self> {
        Ok(match Annotation::decode(entry)? {
            Some((Annotation::Refusal(refusal) | Annotation::SignedRefusal(refusal, _), _)) => {
                refusal
            }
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

/// Input that the table's columns refused, or that is compared with such input.
#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(in crate::commit) struct InputRefusal {
    /// The types that the table gave the input's columns.
    column_types: Option<u64>,
    /// The types and the values of its [`UnconvertedRows`].
    rows: Option<(u64, KeyedFingerprint)>,
}

impl InputRefusal {
    fn decode_all(entry: &KeyValue) -> Result<Vec<Self>> {
        Ok(match Annotation::decode(entry)? {
            Some((Annotation::InputRefusals(refusals), _)) => refusals,
            _ => vec![Self { column_types: Refusal::decode(entry)?.column_types, rows: None }],
        })
    }

    /// Returns whether this input, which has passed its conversion, is certainly not the `refused`
    /// one. Conversion to equal types has an equal outcome.
    fn corrects(&self, refused: &Self) -> bool {
        self.column_types == refused.column_types
            || self.rows.zip(refused.rows).is_some_and(|((types, values), refused)| {
                types == refused.0 && values.is_equal(refused.1) == Some(false)
            })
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
            | Mutation::CompactBars
            | Mutation::ReplaceValueKey
    );
    !is_unconditional || request.base_version.is_some()
}

/// Identifies some of the writes with one request ID. The others may still use that ID.
pub(in crate::commit) struct Fence {
    request_key: RequestKey,
    key: RequestKey,
    /// Set if `key` identifies the write only by its column names.
    input: Option<InputRefusal>,
    /// Set otherwise.
    fingerprint: Option<(TableId, Fingerprint)>,
}

impl Fence {
    /// Identifies the write with `request`'s fingerprint. It is `None` if no state refuses it.
    pub fn for_request(key: &FingerprintKey, request: &WriteRequest) -> Option<Self> {
        depends_on_state(request).then(|| {
            Self::for_fingerprint(key, request.table_id, &request.request_id, request.fingerprint)
        })
    }

    pub fn for_fingerprint(
        key: &FingerprintKey,
        table_id: TableId,
        request_id: &RequestId,
        fingerprint: Fingerprint,
    ) -> Self {
        Self {
            request_key: RequestKey::new(table_id, request_id),
            key: key.format_fence_key(&table_id.to_string(), request_id, fingerprint),
            input: None,
            fingerprint: Some((table_id, fingerprint)),
        }
    }

    /// Identifies input by its `column_names`, since rows that `schema` refuses have no fingerprint.
    pub fn for_input<'a>(
        key: &FingerprintKey,
        table_id: TableId,
        request_id: &RequestId,
        schema: &TableSchema,
        column_names: impl Iterator<Item = &'a String>,
        rows: Option<UnconvertedRows>,
    ) -> Self {
        let (mut names, mut types) = (Fingerprint::default(), Fingerprint::default());
        for name in column_names {
            let field = schema.arrow_schema().field_with_name(name).ok();
            names.add_parameter("column", name);
            types.add_parameter(name, &field.map(|field| field.data_type().to_string()));
        }
        Self {
            request_key: RequestKey::new(table_id, request_id),
            key: RequestKey::new_fence(table_id, request_id, names.current),
            fingerprint: None,
            input: Some(InputRefusal {
                column_types: Some(types.current),
                rows: rows.map(|rows| (rows.types, key.sign_fingerprint(rows.values))),
            }),
        }
    }

    /// Stores the refusal `code`, unless the request ID has a record, which it then returns.
    pub async fn store_refusal(
        &self,
        tables: &Tables,
        code: ErrorCode,
    ) -> Result<Option<RequestRecord>> {
        loop {
            let mut compares = vec![self.request_key.compare_absent()];
            let mut refusal = Annotation::Refusal(Refusal::new(code));
            if let Some((table_id, fingerprint)) = self.fingerprint
                && let Some(head) = tables.find_cached_head(table_id)
                && let Some(digest) = TableDigest::with_cached_key(tables, &head, fingerprint).await
            {
                refusal = Annotation::SignedRefusal(Refusal::new(code), digest);
            }
            if let Some(mut input) = self.input {
                let entry = self.key.read_entry(tables.catalog()).await?;
                let mut refusals =
                    entry.as_ref().map_or(Ok(Vec::new()), InputRefusal::decode_all)?;
                input.rows.take_if(|_| refusals.len() >= MAX_HASHED_REFUSAL_COUNT);
                refusals.retain(|refusal| *refusal != input);
                refusals.push(input);
                refusal = Annotation::InputRefusals(refusals);
                compares.push(match entry {
                    Some(entry) => Compare::mod_revision(entry.key, entry.mod_revision),
                    None => self.key.compare_absent(),
                });
            }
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
pub(in crate::commit) struct FenceConditions(Vec<(Compare, Fence)>);

impl FenceConditions {
    /// Assumes that no fence is stored, so that a write reads none unless its transaction fails.
    pub fn new(key: &FingerprintKey, request: &WriteRequest) -> Self {
        let input_fence = match &*request.mutation {
            Mutation::Upsert(Input { schema, columns, unconverted_rows, .. })
            | Mutation::Merge(Input { schema, columns, unconverted_rows, .. }) => {
                let names = columns.iter().map(|&index| schema.arrow_schema().field(index).name());
                Some(Fence::for_input(
                    key,
                    request.table_id,
                    &request.request_id,
                    schema,
                    names,
                    *unconverted_rows,
                ))
            }
            _ => None,
        };
        let fences = Fence::for_request(key, request).into_iter().chain(input_fence);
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
            let Some(input) = &fence.input else {
                return Err(Refusal::decode(&entry)?.create_error());
            };
            if !InputRefusal::decode_all(&entry)?.iter().all(|refusal| input.corrects(refusal)) {
                return Err(Refusal::new(ErrorCode::InvalidArgument).create_error());
            }
            *compare = Compare::mod_revision(entry.key, entry.mod_revision);
        }
        Ok(())
    }
}
