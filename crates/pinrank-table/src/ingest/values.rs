//! Turns the input of a merge into uploaded patch values.

use arrow::compute::concat_batches;
use pinrank_core::{Error, Result, RowIds};
use pinrank_storage::Upload;
use serde::{Deserialize, Serialize};

use super::budget::Reservation;
use super::input::{InputEvent, InputReader};
use super::received_batch::MAX_RETAINED_BYTES;
use crate::PatchValues;
use crate::patch::sort_by_id;
use crate::row_limit::check_input_rows;
use crate::segment::{MAX_SEGMENT_ROWS, count_array_bytes, run_cpu_task};

/// Every search node with one of a chunk's rows reads the whole chunk.
const TARGET_CHUNK_BYTES: u64 = 16 << 20;

/// A chunk of a merge.
#[derive(Serialize, Deserialize)]
pub(crate) struct StagedValues {
    pub values: PatchValues,
    /// Ascending and unique.
    pub ids: RowIds,
}

/// Writes all rows of `input`, which has no blob column, into `upload`.
pub(crate) async fn stage_values(
    upload: &Upload,
    input: &mut InputReader<'_>,
) -> Result<Vec<StagedValues>> {
    let mut chunks = Vec::new();
    while !input.has_ended {
        chunks.extend(stage_chunk(upload, input).await?);
    }
    Ok(chunks)
}

/// Returns `None` if `input` ends or needs a flush before it yields a row.
async fn stage_chunk(upload: &Upload, input: &mut InputReader<'_>) -> Result<Option<StagedValues>> {
    let (mut batches, mut reservation) = (Vec::new(), Reservation::default());
    let (mut row_count, mut byte_count) = (0, 0);
    while row_count < MAX_SEGMENT_ROWS
        && byte_count < TARGET_CHUNK_BYTES
        && reservation.count_bytes() < MAX_RETAINED_BYTES
        && let Some(InputEvent::Rows(batch, batch_reservation)) = input.read_event(false).await?
    {
        if batch.num_columns() < 2 {
            return Err(Error::invalid_argument("a merge needs a column besides the ID column"));
        }
        check_input_rows(&input.schema, &batch)?;
        row_count += batch.num_rows() as u64;
        byte_count += count_array_bytes(batch.columns())?;
        batches.push(batch);
        reservation.add_reservation(batch_reservation);
    }
    if row_count == 0 {
        return Ok(None);
    }
    let schema = input.schema.clone();
    let sort = move || sort_by_id(&schema, &concat_batches(batches[0].schema_ref(), &batches)?);
    let rows = run_cpu_task(byte_count, sort).await?;
    let ids = input.schema.get_ids(&rows);
    Ok(Some(StagedValues { values: PatchValues::write(rows, async { Ok(upload) }).await?, ids }))
}
