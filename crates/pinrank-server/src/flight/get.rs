//! `DoGet`. tonic and prost would copy each blob twice on one task, so this writes the gRPC
//! framing itself and passes the assembler's buffers to the socket. See journal/flight-streams.md.

use std::convert::Infallible;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::buffer::Buffer;
use arrow::ipc::writer::StreamEncoder;
use arrow_flight::{FlightData, SchemaAsIpc, Ticket};
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::{BufMut, Bytes, BytesMut};
use futures::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use pinrank_client::ResultStream;
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::{convert_from_status, convert_to_status};
use prost::encoding::{WireType, encode_key, encode_varint};
use tonic::{Status, Streaming};
use tonic_prost::ProstDecoder;

use super::MAX_MESSAGE_BYTES;
use crate::coordinator::{Coordinator, parse_read_request};

/// The field numbers of `FlightData`.
const DATA_HEADER_FIELD: u32 = 2;
const DATA_BODY_FIELD: u32 = 1000;
/// A compression flag and the message's length.
const GRPC_PREFIX_BYTES: usize = 5;
/// A continuation marker and the header's length.
const IPC_PREFIX_BYTES: usize = 8;
/// Copying a smaller buffer costs less than an HTTP/2 frame of its own.
const MIN_SHARED_BUFFER_BYTES: usize = 64 << 10;

pub(super) async fn serve_get(State(coordinator): State<Arc<Coordinator>>, body: Body) -> Response {
    match open_body(&coordinator, body).await {
        Ok(body) => ([(CONTENT_TYPE, "application/grpc")], body).into_response(),
        Err(error) => convert_to_status(error).into_http(),
    }
}

async fn open_body(coordinator: &Arc<Coordinator>, body: Body) -> Result<Body> {
    let decoder = ProstDecoder::<Ticket>::default();
    let mut tickets = Streaming::new_request(decoder, body, None, Some(MAX_MESSAGE_BYTES));
    let ticket = tickets.message().await.map_err(convert_from_status)?.unwrap_or_default();
    tickets.trailers().await.map_err(convert_from_status)?;
    let request = parse_read_request(ticket.ticket).await?;
    let (rows, reservation) = coordinator.open_stream(request).await?;

    let schema = FlightData::from(SchemaAsIpc::new(&rows.schema(), &Default::default()));
    let mut encoder = StreamEncoder::try_new(&rows.schema())?;
    // The encoder emits its own schema message with the first batch. Results have no dictionaries,
    // so each later batch is exactly one message.
    encoder.encode(&RecordBatch::new_empty(rows.schema()))?;
    let messages = stream::unfold(Some((rows, encoder, reservation)), |state| async {
        let (mut rows, mut encoder, reservation) = state?;
        let status = match encode_next_batch(&mut rows, &mut encoder).await {
            Ok(Some(frames)) => return Some((frames, Some((rows, encoder, reservation)))),
            Ok(None) => Status::ok(""),
            Err(error) => convert_to_status(error),
        };
        let mut trailers = HeaderMap::new();
        // A stream that ends without trailers is an error to the client.
        status.add_header(&mut trailers).ok()?;
        Some((vec![Frame::trailers(trailers)], None))
    });
    let messages = stream::iter([frame_message(&schema.data_header, Vec::new())?]).chain(messages);
    Ok(Body::new(StreamBody::new(messages.flat_map(stream::iter).map(Ok::<_, Infallible>))))
}

async fn encode_next_batch(
    rows: &mut ResultStream,
    encoder: &mut StreamEncoder,
) -> Result<Option<Vec<Frame<Bytes>>>> {
    let Some(batch) = rows.try_next().await? else { return Ok(None) };
    let (mut buffers, mut prefixed_header) = (encoder.encode(&batch)?.into_iter(), Vec::new());
    while let Some(buffer) = buffers.next() {
        prefixed_header.extend_from_slice(&buffer);
        if let Some(([_, _, _, _, length @ ..], header)) =
            prefixed_header.split_first_chunk::<IPC_PREFIX_BYTES>()
            && header.len() == u32::from_le_bytes(*length) as usize
        {
            return frame_message(header, buffers.collect()).map(Some);
        }
    }
    Err(Error::internal("the IPC header does not end at a buffer boundary"))
}

/// Returns one gRPC message: a `FlightData` with `header` and the concatenation of `body`.
fn frame_message(header: &[u8], body: Vec<Buffer>) -> Result<Vec<Frame<Bytes>>> {
    let body_bytes: usize = body.iter().map(Buffer::len).sum();
    let mut chunk = BytesMut::zeroed(GRPC_PREFIX_BYTES);
    start_field(&mut chunk, DATA_HEADER_FIELD, header.len());
    chunk.put_slice(header);
    start_field(&mut chunk, DATA_BODY_FIELD, body_bytes);
    let length = u32::try_from(chunk.len() - GRPC_PREFIX_BYTES + body_bytes).map_err(|_| {
        Error::invalid_argument(format!("a row of {body_bytes} bytes exceeds a gRPC message"))
    })?;
    chunk[1..GRPC_PREFIX_BYTES].copy_from_slice(&length.to_be_bytes());

    let mut chunks = Vec::new();
    for buffer in body {
        if buffer.len() < MIN_SHARED_BUFFER_BYTES {
            chunk.put_slice(&buffer);
        } else {
            chunks.extend([chunk.split().freeze(), Bytes::from(buffer)]);
        }
    }
    chunks.push(chunk.freeze());
    Ok(chunks.into_iter().filter(|chunk| !chunk.is_empty()).map(Frame::data).collect())
}

fn start_field(message: &mut BytesMut, field_number: u32, length: usize) {
    encode_key(field_number, WireType::LengthDelimited, message);
    encode_varint(length as u64, message);
}
