//! Frames Flight messages for gRPC. Arrow's Flight encoder and prost would each copy every blob,
//! whereas these frames share a batch's large buffers. See journal/flight-streams.md.

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::datatypes::SchemaRef;
use arrow::ipc::writer::StreamEncoder;
use arrow_flight::FlightData;
use bytes::{BufMut, Bytes, BytesMut};
use pinrank_core::{Error, Result};
use prost::Message;
use prost::encoding::{WireType, encode_key, encode_varint};

/// The field number of [`FlightData::data_body`].
const DATA_BODY_FIELD: u32 = 1000;
/// A compression flag and the message's length.
const GRPC_PREFIX_BYTES: usize = 5;
/// A continuation marker and the header's length.
const IPC_PREFIX_BYTES: usize = 8;
/// Copying a smaller buffer costs less than an HTTP/2 frame of its own.
const MIN_SHARED_BUFFER_BYTES: usize = 64 << 10;

/// Encodes the batches that follow a stream's schema message.
pub struct BatchEncoder(StreamEncoder);

impl BatchEncoder {
    /// `schema` must have no dictionaries, so that each batch is exactly one message.
    pub fn new(schema: SchemaRef) -> Result<Self> {
        let mut encoder = StreamEncoder::try_new(&schema)?;
        // Discards the schema message, which the encoder emits with its first batch.
        encoder.encode(&RecordBatch::new_empty(schema))?;
        Ok(Self(encoder))
    }

    /// Returns the consecutive parts of the gRPC message that holds `batch`.
    pub fn frame_batch(&mut self, batch: &RecordBatch) -> Result<Vec<Bytes>> {
        let (mut buffers, mut prefixed_header) = (self.0.encode(batch)?.into_iter(), Vec::new());
        while let Some(buffer) = buffers.next() {
            prefixed_header.extend_from_slice(&buffer);
            if let Some(([_, _, _, _, length @ ..], header)) =
                prefixed_header.split_first_chunk::<IPC_PREFIX_BYTES>()
                && header.len() == u32::from_le_bytes(*length) as usize
            {
                let message = FlightData::new().with_data_header(header.to_vec());
                return frame_with_body(&message, buffers.collect());
            }
        }
        Err(Error::internal("the IPC header does not end at a buffer boundary"))
    }
}

/// Returns the consecutive parts of the gRPC message for a `message` that has no body.
pub fn frame_message(message: &FlightData) -> Result<Vec<Bytes>> {
    frame_with_body(message, Vec::new())
}

fn frame_with_body(message: &FlightData, body: Vec<Buffer>) -> Result<Vec<Bytes>> {
    let body_bytes: usize = body.iter().map(Buffer::len).sum();
    let mut part = BytesMut::zeroed(GRPC_PREFIX_BYTES);
    message.encode(&mut part).map_err(Error::internal)?;
    encode_key(DATA_BODY_FIELD, WireType::LengthDelimited, &mut part);
    encode_varint(body_bytes as u64, &mut part);
    let length = u32::try_from(part.len() - GRPC_PREFIX_BYTES + body_bytes).map_err(|_| {
        Error::invalid_argument(format!("a row of {body_bytes} bytes exceeds a gRPC message"))
    })?;
    part[1..GRPC_PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());

    let mut parts = Vec::new();
    for buffer in body {
        if buffer.len() < MIN_SHARED_BUFFER_BYTES {
            part.put_slice(&buffer);
        } else {
            parts.extend([part.split().freeze(), Bytes::from(buffer)]);
        }
    }
    parts.push(part.freeze());
    parts.retain(|part| !part.is_empty());
    Ok(parts)
}
