//! Streams stored rows into new segments. It holds one output segment and a few slices in memory.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use arrow::array::{RecordBatch, new_null_array};
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::{Assignments, FileId, FileRef, Result, TableSchema};
use pinrank_storage::Upload;
use roaring::RoaringBitmap;

use super::matches::SegmentMatches;
use super::{LocalRowSource, RowAddress, RowSource, TableWriter, WriterContext};
use crate::compaction::{get_size_tier, move_blobs, read_pack_lists};
use crate::segment::count_array_bytes;
use crate::{MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, SegmentRef, Snapshot, write_segment};

/// An output up to this size never waits for another rewrite.
const MAX_SMALL_OUTPUT_BYTES: u64 = 8 << 20;
const SLICE_BYTES: u64 = 2 << 20;
const CONCURRENT_SLICE_COUNT: usize = 4;
/// An update of at most this many rows is cheap to repeat, so it writes a single segment.
const MAX_MIXED_TIER_ROWS: u64 = 1024;

/// How a copy differs from its source row.
pub(super) enum Transform<'a> {
    /// An update. `value_bytes` estimates how much it adds to each row.
    Assign { assignments: Assignments, value_bytes: u64 },
    /// A compaction, which moves the blobs that are in `packs` to new packs.
    MoveBlobs { packs: &'a BTreeSet<FileId> },
}

/// A new segment whose rows are copies of the rows of `sources`, in order.
pub(super) struct CopiedSegment {
    pub segment: SegmentRef,
    pub sources: Vec<(FileId, RoaringBitmap)>,
    /// The packs that only this segment references.
    pub new_packs: Vec<FileRef>,
}

/// The rows of one output segment.
#[derive(Default)]
struct OutputPlan {
    sources: Vec<(SegmentRef, RoaringBitmap)>,
    row_count: u64,
    byte_count: u64,
}

/// Writes a copy of each of `rows`, which are rows of `snapshot`, into `upload`.
pub(super) async fn rewrite_rows(
    writer: &TableWriter,
    upload: &Upload,
    snapshot: &Snapshot,
    transform: &Transform<'_>,
    rows: Vec<SegmentMatches>,
) -> Result<Vec<CopiedSegment>> {
    let storage = writer.context.tables.storage();
    let mut copies = Vec::new();
    for plan in plan_outputs(rows, transform, measure_null_row(&snapshot.schema)?) {
        let _permit = match plan.byte_count > MAX_SMALL_OUTPUT_BYTES {
            true => Some(writer.rewrite_permits.acquire().await),
            false => None,
        };
        let source_segments = plan.sources.iter().map(|source| source.0).collect();
        let (pack_lists, (batches, new_packs)) = tokio::try_join!(
            read_pack_lists(storage, source_segments).try_collect::<Vec<_>>(),
            transform_rows(&writer.context, upload, snapshot, transform, &plan),
        )?;
        let old_packs = pack_lists.iter().flat_map(|(_, usages)| usages).map(|usage| usage.pack);
        let packs: Vec<FileRef> = old_packs.chain(new_packs.iter().copied()).collect();
        let segment = write_segment(upload, &snapshot.schema, batches, &packs).await?;
        let sources =
            plan.sources.into_iter().map(|(source, positions)| (source.file.id, positions));
        copies.push(CopiedSegment { segment, sources: sources.collect(), new_packs });
    }
    Ok(copies)
}

/// Returns the rows of one output segment, and the packs written for them.
async fn transform_rows(
    context: &WriterContext,
    upload: &Upload,
    snapshot: &Snapshot,
    transform: &Transform<'_>,
    plan: &OutputPlan,
) -> Result<(Vec<RecordBatch>, Vec<FileRef>)> {
    let storage = context.tables.storage();
    match transform {
        Transform::Assign { assignments, .. } => Ok((
            read_rows(&*context.row_source, snapshot, plan, Some(assignments)).await?,
            Vec::new(),
        )),
        // A compaction reads whole segments, which would take CPU time from searches.
        Transform::MoveBlobs { packs } => {
            let mut batches =
                read_rows(&LocalRowSource::new(storage.clone()), snapshot, plan, None).await?;
            let new_packs =
                move_blobs(storage, upload, &snapshot.schema, &mut batches, packs).await?;
            Ok((batches, new_packs))
        }
    }
}

/// Returns the least size of a row. A null of a fixed-size type occupies its full width, so a copy
/// can be much larger than a source row that predates an added column.
fn measure_null_row(schema: &TableSchema) -> Result<u64> {
    let fields = schema.stored_schema().fields().iter();
    fields.map(|field| count_array_bytes([&new_null_array(field.data_type(), 1)])).sum()
}

/// Splits `rows` into segments within the size limits.
///
/// An output is rewritten when any of its sources is compacted, which happens to small segments
/// every few seconds. So a large update does not mix sources of different size tiers.
fn plan_outputs(
    mut rows: Vec<SegmentMatches>,
    transform: &Transform<'_>,
    min_row_bytes: u64,
) -> Vec<OutputPlan> {
    rows.sort_by_key(|rows| (Reverse(get_size_tier(&rows.entry)), rows.entry.segment.min_id));
    let (added_row_bytes, max_mixed_tier_rows) = match transform {
        Transform::Assign { value_bytes, .. } => (*value_bytes, MAX_MIXED_TIER_ROWS),
        Transform::MoveBlobs { .. } => (0, u64::MAX),
    };
    let mut plans = Vec::new();
    let mut plan = OutputPlan::default();
    for tier in
        rows.chunk_by_mut(|left, right| get_size_tier(&left.entry) == get_size_tier(&right.entry))
    {
        for SegmentMatches { entry, positions } in tier {
            let row_bytes = entry
                .segment
                .memory_bytes
                .div_ceil(entry.segment.row_count.into())
                .max(min_row_bytes)
                + added_row_bytes;
            while !positions.is_empty() {
                let free_bytes = MAX_SEGMENT_BYTES.saturating_sub(plan.byte_count);
                let capacity = (free_bytes / row_bytes).min(MAX_SEGMENT_ROWS - plan.row_count);
                if capacity == 0 && plan.row_count > 0 {
                    plans.push(std::mem::take(&mut plan));
                    continue;
                }
                let selected = take_first_positions(positions, capacity.max(1));
                plan.row_count += selected.len();
                plan.byte_count += selected.len() * row_bytes;
                plan.sources.push((entry.segment, selected));
            }
        }
        if plan.row_count > max_mixed_tier_rows {
            plans.push(std::mem::take(&mut plan));
        }
    }
    plans.extend((plan.row_count > 0).then_some(plan));
    plans
}

fn take_first_positions(positions: &mut RoaringBitmap, count: u64) -> RoaringBitmap {
    let mut first_positions = positions.clone();
    first_positions.remove_biggest(positions.len().saturating_sub(count));
    *positions -= &first_positions;
    first_positions
}

async fn read_rows(
    row_source: &dyn RowSource,
    snapshot: &Snapshot,
    plan: &OutputPlan,
    assignments: Option<&Assignments>,
) -> Result<Vec<RecordBatch>> {
    let mut addresses = Vec::with_capacity(plan.row_count as usize);
    for (source, positions) in &plan.sources {
        addresses.extend(
            positions.iter().map(|position| RowAddress { segment: source.file.id, position }),
        );
    }
    let columns = Vec::from_iter(0..snapshot.schema.stored_schema().fields().len());
    let slice_row_count = (SLICE_BYTES * plan.row_count).div_ceil(plan.byte_count) as usize;
    let reads = Vec::from_iter(
        addresses
            .chunks(slice_row_count)
            .map(|slice| row_source.take_rows(snapshot, slice, &columns)),
    );
    let mut slices = stream::iter(reads).buffered(CONCURRENT_SLICE_COUNT);
    let mut batches = Vec::new();
    while let Some(batch) = slices.next().await {
        batches.push(match assignments {
            Some(assignments) => assignments.apply(&batch?)?,
            None => batch?,
        });
        tokio::task::yield_now().await;
    }
    Ok(batches)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::compaction::create_entry;

    #[test]
    fn outputs_cover_each_row_once_within_the_segment_limits() {
        for (row_count, row_bytes, min_row_bytes, expected_count) in [
            (600_000, 8, 1, 3),
            (30_000, 16 << 10, 1, 3),
            (30_000, 8, 16 << 10, 3),
            (2, 1 << 30, 1, 2),
        ] {
            let rows = SegmentMatches {
                entry: create_entry(row_count, row_bytes),
                positions: (0..row_count).collect(),
            };
            let transform = Transform::MoveBlobs { packs: &BTreeSet::new() };
            let plans = plan_outputs(vec![rows], &transform, min_row_bytes);
            assert_eq!(plans.len(), expected_count);
            assert!(
                plans
                    .iter()
                    .flat_map(|plan| &plan.sources)
                    .flat_map(|source| &source.1)
                    .eq(0..row_count)
            );
            for plan in plans {
                assert!(plan.row_count <= MAX_SEGMENT_ROWS);
                assert!(plan.byte_count <= MAX_SEGMENT_BYTES || plan.row_count == 1);
            }
        }
    }
}
