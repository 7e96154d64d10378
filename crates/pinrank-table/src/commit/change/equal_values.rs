//! Recognizes an update or a merge that stores only the values that its rows have already.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::ArrayRef;
use pinrank_core::{Result, RowIds};
use tokio::time::timeout;

use super::base_version::RowSet;
use super::part::{Assignment, Part};
use crate::Snapshot;
use crate::commit::request::MAX_SMALL_WRITE_IDS;
use crate::commit::{RowAddress, SliceReader, WriterContext};
use crate::patch::select_values;

/// A search node may have to load the rows from a fetch worker, for which no small write may wait.
const SMALL_COMPARISON_TIMEOUT: Duration = Duration::from_millis(250);

/// Returns the rows of `parts` in the committed `snapshot`, if the write changes none of them.
/// Storing the values is correct in any case, so a failed comparison counts as a difference.
pub(in crate::commit) async fn find_equal_rows(
    context: &WriterContext,
    snapshot: &Arc<Snapshot>,
    parts: &[Part],
) -> Option<RowSet> {
    let max_duration = match parts.iter().map(|part| part.matches.count_rows() as usize).sum() {
        0 => return None,
        1..=MAX_SMALL_WRITE_IDS => SMALL_COMPARISON_TIMEOUT,
        _ => Duration::MAX,
    };
    let comparison = async {
        for part in parts {
            for assignment in part.iter_assignments()? {
                has_equal_values(context, snapshot, assignment).await.ok()?.then_some(())?;
            }
        }
        Some(RowSet::from_matches(snapshot, parts.iter().map(|part| &part.matches)))
    };
    timeout(max_duration, comparison).await.ok()?
}

async fn has_equal_values(
    context: &WriterContext,
    snapshot: &Snapshot,
    Assignment { columns, source, rows }: Assignment<'_>,
) -> Result<bool> {
    let schema = &snapshot.schema;
    let values = source.read_values(context, schema, columns).await?;
    let read_columns = [&[schema.id_column()], columns].concat();
    let mut addresses = rows.into_iter().flat_map(|(segment, positions)| {
        positions.into_iter().map(move |position| RowAddress { segment, position })
    });
    // Most writes differ in their first row.
    let mut unread = Vec::from_iter(addresses.next());
    while !unread.is_empty() {
        let mut reader = SliceReader::new(&*context.row_source, snapshot, &unread, &read_columns)
            .with_added_row_bytes(source.estimate_row_bytes());
        while let Some(rows) = reader.read_slice().await? {
            let ids = RowIds::from_array(rows.column(0));
            let assigned = select_values(schema, &values, columns, &ids)?;
            if !rows.columns()[1..].iter().zip(&assigned).all(is_column_equal) {
                return Ok(false);
            }
        }
        unread = Vec::from_iter(addresses.by_ref().take(crate::MAX_SEGMENT_ROWS as usize));
    }
    Ok(true)
}

/// `assigned` has a value for each row of `stored`, or one for all. Floats are compared by their bits.
fn is_column_equal((stored, assigned): (&ArrayRef, &ArrayRef)) -> bool {
    let last_index = stored.len() - 1;
    match assigned.len() {
        1 => {
            stored.slice(0, 1) == assigned.clone()
                && stored.slice(0, last_index) == stored.slice(1, last_index)
        }
        _ => stored == assigned,
    }
}
