//! Arrow IPC input. Files are mapped, because a writer may put a whole table in one batch.

use std::ops::Range;
use std::sync::Arc;

use anyhow::{Context, Result, ensure};
use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::convert::try_fb_to_schema;
use arrow::ipc::reader::{FileDecoder, StreamDecoder, read_footer_length};
use arrow::ipc::{Block, Footer, root_as_footer};

use super::{Batches, Contents, check_not_concatenated, group_by_size};

const TRUNCATION_MESSAGE: &str = "the Arrow IPC data is truncated or corrupt";
const END_OF_STREAM: &[u8] = &[0xff, 0xff, 0xff, 0xff, 0, 0, 0, 0];

pub(super) fn list_splits(file: &Contents) -> Result<Vec<Range<u64>>> {
    let bytes = file.map_bytes()?;
    let footer = read_footer(&bytes)?;
    let list_blocks = || footer.recordBatches().into_iter().flatten();
    let block_ends =
        list_blocks().chain(footer.dictionaries().into_iter().flatten()).map(|block| {
            block
                .offset()
                .saturating_add(block.metaDataLength().into())
                .saturating_add(block.bodyLength())
        });
    // The footer's names and metadata may look like the boundary.
    let (body, trailer) = bytes.split_last_chunk().context(TRUNCATION_MESSAGE)?;
    let footer_start = body.len() - read_footer_length(*trailer)?;
    check_not_concatenated(file, footer_start as u64, block_ends, b"ARROW1ARROW1")?;
    Ok(group_by_size(list_blocks().map(Block::bodyLength)))
}

/// Reads the batches at `indexes`. With `column_index`, the other columns are omitted.
pub(super) fn read_file_batches(
    file: &Contents,
    indexes: Range<u64>,
    column_index: Option<usize>,
) -> Result<Batches> {
    let bytes = file.map_bytes()?;
    let footer = read_footer(&bytes)?;
    let mut schema = Arc::new(try_fb_to_schema(footer.schema().context(TRUNCATION_MESSAGE)?)?);
    let mut decoder = FileDecoder::new(schema.clone(), footer.version());
    if let Some(index) = column_index {
        decoder = decoder.with_projection(vec![index]);
        schema = schema.project(&[index])?.into();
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

pub(super) fn read_stream_batches(file: &Contents) -> Result<Batches> {
    let (mut bytes, mut decoder, mut is_finished) =
        (file.map_bytes()?, StreamDecoder::new(), false);
    // Without the marker, a stream that was cut off between two batches would look complete.
    ensure!(bytes.ends_with(END_OF_STREAM), "{TRUNCATION_MESSAGE}: it has no end-of-stream marker");
    // If those bytes are the end of a batch instead, the decoder finds that batch incomplete.
    bytes = bytes.slice_with_length(0, bytes.len() - END_OF_STREAM.len());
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
