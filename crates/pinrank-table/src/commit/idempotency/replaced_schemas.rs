//! Keeps each schema that a commit did more than extend, for as long as the request records that
//! precede that commit. The rows of a repeat have their fingerprint only in their original types.

use std::sync::Arc;

use pinrank_catalog::{MAX_TRANSACTION_BYTES, Operation};
use pinrank_core::{Error, ErrorCode, Result, TableSchema};

use super::fence::Refusal;
use super::request_log::{Annotation, RequestKey};

use crate::{Snapshot, SnapshotSelector, TableSelector, Tables};

/// A marker takes the place of a larger schema, so that the restore still fits into its transaction.
const MAX_SCHEMA_BYTES: usize = MAX_TRANSACTION_BYTES / 2;

/// Returns the operation that keeps the schema of `head`, if its successor lacks a column of it.
pub(in crate::commit) fn keep_replaced_schema(
    head: &Snapshot,
    next_schema: &TableSchema,
    cluster_time_ms: u64,
) -> Option<Operation> {
    if next_schema.is_extension_of(&head.schema) {
        return None;
    }
    let mut annotation = Annotation::ReplacedSchema(head.schema.clone());
    if pinrank_catalog::encode_value(&annotation).len() > MAX_SCHEMA_BYTES {
        annotation = Annotation::Refusal(Refusal::new(ErrorCode::CommitUnknown));
    }
    let key = RequestKey::new_schema(head.id.table_id, head.id.version);
    Some(key.put_annotation(annotation, cluster_time_ms))
}

/// Returns a schema with all columns of the committed `version`, which need not be retained.
pub(in crate::commit) async fn read_covering_schema(
    tables: &Tables,
    table: TableSelector<'_>,
    version: u64,
) -> Result<Arc<TableSchema>> {
    // The head is read first, so every restore up to it has stored its schema by the second read.
    let head = tables.get_head(table.name).await?;
    let table_id = head.id.table_id;
    table.check_id(table_id)?;
    let entry = RequestKey::read_first_schema(tables.catalog(), table_id, version).await?;
    Ok(match entry.as_ref().map(Annotation::decode).transpose()?.flatten() {
        Some((Annotation::ReplacedSchema(schema), _)) => schema,
        Some((Annotation::Refusal(_), _)) => {
            let pin = tables.pin_selected_table(table, SnapshotSelector::Version(version)).await;
            let pin = pin.map_err(|error| {
                Error::commit_unknown(format!(
                    "a write with this request_id was acknowledged at version {version}, whose \
                     schema is needed to recognize a repeat: {error}"
                ))
            })?;
            pin.snapshot().schema.clone()
        }
        _ => head.schema.clone(),
    })
}
