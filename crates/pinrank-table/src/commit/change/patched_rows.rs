//! Refuses a patch whose large values would take a row beyond the size limit.

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::Result;
use pinrank_core::decoded_size::has_fixed_size;

use super::part::Part;
use crate::Snapshot;
use crate::commit::rewrite::{ValueSource, assign_columns};
use crate::commit::{RowAddress, SliceReader, WriterContext};
use crate::row_limit::{check_assigned_rows, find_large_values};

const CONCURRENT_CHUNK_COUNT: usize = 4;

/// The matches of `part` must be prepared for `snapshot`. It reads only rows that get large values.
pub(super) async fn check_patched_rows(
    context: &WriterContext,
    snapshot: &Snapshot,
    part: &Part,
) -> Result<()> {
    let Some((columns, sources)) = part.list_patch_sources() else { return Ok(()) };
    let fields = snapshot.schema.stored_schema().fields();
    if columns.iter().all(|&column| has_fixed_size(fields[column].data_type())) {
        return Ok(());
    }
    let checks =
        sources.iter().map(|source| check_source(context, snapshot, part, columns, source));
    stream::iter(Vec::from_iter(checks))
        .buffer_unordered(CONCURRENT_CHUNK_COUNT)
        .try_collect()
        .await
}

async fn check_source(
    context: &WriterContext,
    snapshot: &Snapshot,
    part: &Part,
    columns: &[usize],
    source: &ValueSource,
) -> Result<()> {
    let (schema, row_source) = (&snapshot.schema, &*context.row_source);
    let values = source.read_values(context, schema, columns).await?;
    let (indexes, mut addresses) = (find_large_values(values.columns()), Vec::new());
    if indexes.is_empty() {
        return Ok(());
    } else if let ValueSource::Constant(_) = source {
        for rows in part.matches.iter() {
            addresses.extend(RowAddress::list_rows(rows.get_segment_id(), &rows.list_positions()));
        }
    } else {
        let ids = schema.get_ids(&values).take(indexes);
        addresses.extend(row_source.find_ids(snapshot, &[], &ids).await?.iter().map(|row| row.1));
    }
    let mut kept_columns = Vec::from_iter(0..schema.stored_schema().fields().len());
    kept_columns.retain(|column| !columns.contains(column));
    let mut reader = SliceReader::new(row_source, snapshot, &addresses, &kept_columns);
    while let Some(rows) = reader.read_slice().await? {
        check_assigned_rows(schema, &assign_columns(schema, &rows, &values, columns)?, columns)?;
    }
    Ok(())
}
