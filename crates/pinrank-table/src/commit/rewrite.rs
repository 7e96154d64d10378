//! Streams stored rows into new segments. It holds one output segment and a few slices in memory.

use std::cmp::Reverse;
use std::collections::BTreeSet;
use std::sync::Arc;

use arrow::array::{ArrayRef, AsArray, RecordBatch, UInt32Array, new_null_array};
use arrow::compute::take;
use arrow::datatypes::Int64Type;
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::{FileId, FileRef, Result, TableSchema};
use pinrank_storage::Upload;
use roaring::RoaringBitmap;

use super::id_lookup::SegmentIds;
use super::{LocalRowSource, RowAddress, RowSource, TableWriter, WriterContext};
use crate::compaction::{get_size_tier, move_blobs, read_pack_lists};
use crate::patch::select_values;
use crate::segment::{count_array_bytes, get_ids, run_cpu_task};
use crate::{
    MAX_SEGMENT_BYTES, MAX_SEGMENT_ROWS, PatchValues, Segment, SegmentEntry, SegmentRef, Snapshot,
    write_segment,
};

/// An output up to this size never waits for another rewrite.
const MAX_SMALL_OUTPUT_BYTES: u64 = 8 << 20;
const SLICE_BYTES: u64 = 2 << 20;
const CONCURRENT_SLICE_COUNT: usize = 4;
/// An update of at most this many rows is cheap to repeat, so it writes a single segment.
const MAX_MIXED_TIER_ROWS: u64 = 1024;

/// How a copy differs from its source row.
pub(super) enum Transform {
    /// Takes `columns` from `source`.
    Assign { columns: Vec<usize>, source: ValueSource },
    /// A compaction, which moves the blobs that are in `packs` to new packs.
    MoveBlobs { packs: BTreeSet<FileId> },
}

/// The new values of copied rows.
pub(super) enum ValueSource {
    /// One row, for all IDs.
    Constant(RecordBatch),
    /// A chunk of a merge, with its row count.
    Chunk(PatchValues, usize),
    /// An uploaded segment of an upsert.
    Segment(SegmentRef, Arc<SegmentIds>),
}

impl Transform {
    pub fn get_assigned_columns(&self) -> &[usize] {
        match self {
            Self::Assign { columns, .. } => columns,
            Self::MoveBlobs { .. } => &[],
        }
    }
}

impl ValueSource {
    pub fn estimate_row_bytes(&self) -> u64 {
        match self {
            Self::Constant(row) => count_array_bytes(row.columns()).unwrap_or_default(),
            Self::Chunk(values, row_count) => {
                values.get_file().map_or(0, |file| file.length / *row_count as u64)
            }
            Self::Segment(segment, _) => segment.memory_bytes / u64::from(segment.row_count),
        }
    }

    /// Returns the values in the form of [`PatchValues`].
    async fn read_values(
        &self,
        context: &WriterContext,
        schema: &Arc<TableSchema>,
        columns: &[usize],
    ) -> Result<RecordBatch> {
        match self {
            Self::Constant(row) => Ok(row.clone()),
            Self::Chunk(values, _) => context.tables.patch_files().read_values(values).await,
            Self::Segment(reference, ids) => {
                let segment = Segment::load(context.tables.storage(), reference).await?;
                let (schema, ids, columns) = (schema.clone(), ids.clone(), columns.to_vec());
                run_cpu_task(reference.memory_bytes, move || {
                    segment.take_rows(&schema, &ids.positions, &columns)
                })
                .await
            }
        }
    }
}

/// Rows of one segment, as it was when they were read.
pub(super) struct SourceRows {
    pub entry: Arc<SegmentEntry>,
    pub positions: RoaringBitmap,
}

/// A new segment whose rows are copies of the rows of `sources`, in order.
pub(super) struct CopiedSegment {
    pub segment: SegmentRef,
    pub ids: Arc<SegmentIds>,
    pub sources: Vec<SourceRows>,
    /// The packs that only this segment references.
    pub new_packs: Vec<FileRef>,
}

impl CopiedSegment {
    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        [self.segment.file].into_iter().chain(self.segment.pack_list).chain(self.new_packs.clone())
    }
}

/// The rows of one output segment.
#[derive(Default)]
struct OutputPlan {
    sources: Vec<SourceRows>,
    row_count: u64,
    byte_count: u64,
}

/// Writes a copy of each of `rows`, which are rows of `snapshot`, into `upload`.
pub(super) async fn rewrite_rows(
    writer: &TableWriter,
    upload: &Upload,
    snapshot: &Snapshot,
    transform: &Transform,
    rows: Vec<SourceRows>,
) -> Result<Vec<CopiedSegment>> {
    let storage = writer.context.tables.storage();
    let mut copies = Vec::new();
    for plan in plan_outputs(rows, transform, measure_null_row(&snapshot.schema)?) {
        let _permit = match plan.byte_count > MAX_SMALL_OUTPUT_BYTES {
            true => Some(writer.rewrite_permits.acquire().await),
            false => None,
        };
        let mut source_segments =
            Vec::from_iter(plan.sources.iter().map(|source| source.entry.segment));
        if let Transform::Assign { source: ValueSource::Segment(segment, _), .. } = transform {
            source_segments.push(*segment);
        }
        let (pack_lists, (batches, new_packs)) = tokio::try_join!(
            read_pack_lists(storage, source_segments).try_collect::<Vec<_>>(),
            transform_rows(&writer.context, upload, snapshot, transform, &plan),
        )?;
        let old_packs = pack_lists.iter().flat_map(|(_, usages)| usages).map(|usage| usage.pack);
        let packs: Vec<FileRef> = old_packs.chain(new_packs.iter().copied()).collect();
        let ids = Vec::from_iter(
            batches.iter().flat_map(|batch| get_ids(&snapshot.schema, batch)).copied(),
        );
        let ids = run_cpu_task(size_of_val(&ids[..]) as u64, || Ok(Arc::new(SegmentIds::new(ids))));
        let (segment, ids) =
            tokio::try_join!(write_segment(upload, &snapshot.schema, batches, &packs), ids)?;
        copies.push(CopiedSegment { segment, ids, sources: plan.sources, new_packs });
    }
    Ok(copies)
}

/// Returns the rows of one output segment, and the packs written for them.
async fn transform_rows(
    context: &WriterContext,
    upload: &Upload,
    snapshot: &Snapshot,
    transform: &Transform,
    plan: &OutputPlan,
) -> Result<(Vec<RecordBatch>, Vec<FileRef>)> {
    let storage = context.tables.storage();
    let all_columns = 0..snapshot.schema.stored_schema().fields().len();
    match transform {
        Transform::Assign { columns, source } => {
            let (schema, values) =
                (&snapshot.schema, source.read_values(context, &snapshot.schema, columns).await?);
            let is_read =
                |column: &usize| *column == schema.id_column() || !columns.contains(column);
            let read_columns = Vec::from_iter(all_columns.filter(is_read));
            let assign_values = |rows| assign_columns(schema, &rows, &values, columns);
            Ok((
                read_rows(&*context.row_source, snapshot, plan, &read_columns, assign_values)
                    .await?,
                Vec::new(),
            ))
        }
        // A compaction reads whole segments, which would take CPU time from searches.
        Transform::MoveBlobs { packs } => {
            let row_source = LocalRowSource::new(storage.clone());
            let mut batches =
                read_rows(&row_source, snapshot, plan, &Vec::from_iter(all_columns), Ok).await?;
            let new_packs =
                move_blobs(storage, upload, &snapshot.schema, &mut batches, packs).await?;
            Ok((batches, new_packs))
        }
    }
}

/// Returns whole rows: `columns` from `values`, and the others from `rows`.
fn assign_columns(
    schema: &TableSchema,
    rows: &RecordBatch,
    values: &RecordBatch,
    columns: &[usize],
) -> Result<RecordBatch> {
    let fields = schema.stored_schema().fields();
    let ids = rows[fields[schema.id_column()].name()].as_primitive::<Int64Type>().values();
    let mut arrays: Vec<Option<ArrayRef>> =
        fields.iter().map(|field| rows.column_by_name(field.name()).cloned()).collect();
    for (&column, array) in
        columns.iter().zip(select_values(schema, values, columns, ids.iter().copied())?)
    {
        let is_constant = array.len() != ids.len();
        arrays[column] = Some(if is_constant {
            take(&array, &UInt32Array::from_value(0, ids.len()), None)?
        } else {
            array
        });
    }
    Ok(RecordBatch::try_new(
        schema.stored_schema().clone(),
        arrays.into_iter().flatten().collect(),
    )?)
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
    mut rows: Vec<SourceRows>,
    transform: &Transform,
    min_row_bytes: u64,
) -> Vec<OutputPlan> {
    rows.sort_by_key(|rows| (Reverse(get_size_tier(&rows.entry)), rows.entry.segment.min_id));
    let (added_row_bytes, max_mixed_tier_rows) = match transform {
        Transform::Assign { source, .. } => (source.estimate_row_bytes(), MAX_MIXED_TIER_ROWS),
        Transform::MoveBlobs { .. } => (0, u64::MAX),
    };
    let mut plans = Vec::new();
    let mut plan = OutputPlan::default();
    for tier in
        rows.chunk_by_mut(|left, right| get_size_tier(&left.entry) == get_size_tier(&right.entry))
    {
        for SourceRows { entry, positions } in tier {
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
                plan.sources.push(SourceRows { entry: entry.clone(), positions: selected });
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
    columns: &[usize],
    convert_rows: impl Fn(RecordBatch) -> Result<RecordBatch>,
) -> Result<Vec<RecordBatch>> {
    let addresses =
        Vec::from_iter(plan.sources.iter().flat_map(|source| {
            RowAddress::list_rows(source.entry.segment.file.id, &source.positions)
        }));
    let slice_row_count = (SLICE_BYTES * plan.row_count).div_ceil(plan.byte_count) as usize;
    let reads = Vec::from_iter(
        addresses
            .chunks(slice_row_count)
            .map(|slice| row_source.take_rows(snapshot, slice, columns)),
    );
    let mut slices = stream::iter(reads).buffered(CONCURRENT_SLICE_COUNT);
    let mut batches = Vec::new();
    while let Some(batch) = slices.next().await {
        batches.push(convert_rows(batch?)?);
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
            let rows = SourceRows {
                entry: create_entry(row_count, row_bytes),
                positions: (0..row_count).collect(),
            };
            let transform = Transform::MoveBlobs { packs: BTreeSet::new() };
            let plans = plan_outputs(vec![rows], &transform, min_row_bytes);
            assert_eq!(plans.len(), expected_count);
            assert!(
                plans
                    .iter()
                    .flat_map(|plan| &plan.sources)
                    .flat_map(|source| &source.positions)
                    .eq(0..row_count)
            );
            for plan in plans {
                assert!(plan.row_count <= MAX_SEGMENT_ROWS);
                assert!(plan.byte_count <= MAX_SEGMENT_BYTES || plan.row_count == 1);
            }
        }
    }
}
