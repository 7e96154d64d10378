//! Arrow IPC input. Files are mapped, because a writer may put a whole table in one batch.

use std::fs::File;
use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result};
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::convert::try_fb_to_schema;
use arrow::ipc::reader::{FileDecoder, StreamDecoder, read_footer_length};
use arrow::ipc::{Block, Footer, root_as_footer};
use bytes::Bytes;
use memmap2::Mmap;

use super::{Batches, find_id_column, group_by_size};

const TRUNCATION_MESSAGE: &str = "the Arrow IPC data is truncated or corrupt";

pub(super) fn list_splits(file: &File) -> Result<Vec<Range<u64>>> {
    let bytes = map_file(file)?;
    let blocks = read_footer(&bytes)?.recordBatches().into_iter().flatten();
    Ok(group_by_size(blocks.map(Block::bodyLength)))
}

/// Reads the batches at `indexes`. With `id_column`, the other columns may be omitted.
pub(super) fn read_file_batches(
    file: &File,
    indexes: Range<u64>,
    id_column: Option<&str>,
) -> Result<Batches> {
    let bytes = map_file(file)?;
    let footer = read_footer(&bytes)?;
    let schema = Arc::new(try_fb_to_schema(footer.schema().context(TRUNCATION_MESSAGE)?)?);
    let mut decoder = FileDecoder::new(schema.clone(), footer.version());
    if let Some(name) = id_column {
        decoder = decoder.with_projection(vec![find_id_column(&schema, name)?]);
    }
    for block in footer.dictionaries().into_iter().flatten() {
        decoder.read_dictionary(block, &slice_block(&bytes, block)?)?;
    }
    let blocks = footer.recordBatches().into_iter().flatten().copied();
    let blocks = Vec::from_iter(blocks.take(indexes.end as usize).skip(indexes.start as usize));
    let batches = blocks.into_iter().map(move |block| {
        decoder
            .read_record_batch(&block, &slice_block(&bytes, &block)?)?
            .context(TRUNCATION_MESSAGE)
    });
    Ok(Box::new(batches.chain([Ok(RecordBatch::new_empty(schema))])))
}

pub(super) fn read_stream_batches(file: &File) -> Result<Batches> {
    let (mut bytes, mut decoder, mut is_finished) = (map_file(file)?, StreamDecoder::new(), false);
    let mut read_batch = move || {
        if is_finished {
            return Ok(None);
        }
        if let Some(batch) = decoder.decode(&mut bytes)? {
            return Ok(Some(batch));
        }
        is_finished = true;
        decoder.finish().context(TRUNCATION_MESSAGE)?;
        Ok(Some(RecordBatch::new_empty(decoder.schema().context(TRUNCATION_MESSAGE)?)))
    };
    Ok(Box::new(std::iter::from_fn(move || read_batch().transpose())))
}

fn map_file(file: &File) -> Result<Buffer> {
    // SAFETY: the mapping is read-only, and input files must not be modified during an import.
    let mapping = unsafe { Mmap::map(file)? };
    Ok(Bytes::from_owner(mapping).into())
}

fn read_footer(bytes: &[u8]) -> Result<Footer<'_>> {
    let find_footer = || {
        let (body, trailer) = bytes.split_last_chunk()?;
        let start = body.len().checked_sub(read_footer_length(*trailer).ok()?)?;
        root_as_footer(&body[start..]).ok()
    };
    find_footer().context(TRUNCATION_MESSAGE)
}

fn slice_block(bytes: &Buffer, block: &Block) -> Result<Buffer> {
    let find_slice = || {
        let offset = usize::try_from(block.offset()).ok()?;
        let length = usize::try_from(block.bodyLength()).ok()?
            + usize::try_from(block.metaDataLength()).ok()?;
        (offset.checked_add(length)? <= bytes.len())
            .then(|| bytes.slice_with_length(offset, length))
    };
    find_slice().context(TRUNCATION_MESSAGE)
}
