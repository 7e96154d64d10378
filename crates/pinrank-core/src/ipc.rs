//! Record batches as self-describing Arrow IPC streams, for messages between processes.

use arrow::array::{ArrayData, RecordBatch};
use arrow::ipc::reader::StreamDecoder;
use arrow::ipc::writer::StreamEncoder;
use bytes::Bytes;

use crate::{Error, Result};

/// Encodes `batch` with its schema.
pub fn encode_batch(batch: &RecordBatch) -> Result<Bytes> {
    let buffers = StreamEncoder::try_new(batch.schema_ref())?.encode(batch)?;
    Ok(Vec::from_iter(buffers.iter().map(|buffer| buffer.as_slice())).concat().into())
}

/// Decodes the output of [`encode_batch`]. Aligned buffers are not copied.
pub fn decode_batch(bytes: Bytes) -> Result<RecordBatch> {
    let batch = StreamDecoder::new().decode(&mut bytes.into())?;
    batch.ok_or_else(|| Error::internal("the IPC stream contains no record batch"))
}

/// Refuses a batch from a client if an array has more values than the batch has bits. Null and
/// run-end encoded arrays can declare any length, and converting them allocates for each value.
pub fn validate_array_lengths(batch: &RecordBatch) -> Result<()> {
    let byte_count = batch.get_array_memory_size();
    for (field, column) in batch.schema_ref().fields().iter().zip(batch.columns()) {
        let length = find_max_length(&column.to_data());
        if length / 8 > byte_count {
            return Err(Error::invalid_argument(format!(
                "column '{:.255}' declares {length} values in a batch of {byte_count} bytes",
                field.name()
            )));
        }
    }
    Ok(())
}

fn find_max_length(array: &ArrayData) -> usize {
    array.child_data().iter().map(find_max_length).fold(array.len(), usize::max)
}
