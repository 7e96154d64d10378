//! `DoGet`. It bypasses tonic's codec, to pass the assembler's buffers to the socket.

use std::convert::Infallible;
use std::sync::Arc;

use arrow_flight::{FlightData, SchemaAsIpc, Ticket};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use futures::{StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use pinrank_client::ResultStream;
use pinrank_core::Result;
use pinrank_rpc::Caller;
use pinrank_rpc::flight::{BatchEncoder, frame_message};
use pinrank_rpc::grpc::{convert_from_status, convert_to_status};
use tonic::{Status, Streaming};
use tonic_prost::ProstDecoder;

use super::MAX_MESSAGE_BYTES;
use crate::coordinator::{Coordinator, parse_read_request};

pub(super) async fn serve_get(
    State(coordinator): State<Arc<Coordinator>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Response {
    match open_body(&coordinator, &caller, body).await {
        Ok(body) => ([(CONTENT_TYPE, "application/grpc")], body).into_response(),
        Err(error) => convert_to_status(error).into_http(),
    }
}

async fn open_body(coordinator: &Arc<Coordinator>, caller: &Caller, body: Body) -> Result<Body> {
    let decoder = ProstDecoder::<Ticket>::default();
    let mut tickets = Streaming::new_request(decoder, body, None, Some(MAX_MESSAGE_BYTES));
    let ticket = tickets.message().await.map_err(convert_from_status)?.unwrap_or_default();
    tickets.trailers().await.map_err(convert_from_status)?;
    let request = parse_read_request(ticket.ticket).await?;
    let (rows, reservation) = coordinator.open_stream(caller, request).await?;

    let schema = FlightData::from(SchemaAsIpc::new(&rows.schema(), &Default::default()));
    let encoder = BatchEncoder::new(rows.schema())?;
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
    let messages = stream::iter([create_frames(frame_message(&schema)?)]).chain(messages);
    Ok(Body::new(StreamBody::new(messages.flat_map(stream::iter).map(Ok::<_, Infallible>))))
}

async fn encode_next_batch(
    rows: &mut ResultStream,
    encoder: &mut BatchEncoder,
) -> Result<Option<Vec<Frame<Bytes>>>> {
    let Some(batch) = rows.try_next().await? else { return Ok(None) };
    Ok(Some(create_frames(encoder.frame_batch(&batch)?)))
}

fn create_frames(parts: Vec<Bytes>) -> Vec<Frame<Bytes>> {
    parts.into_iter().map(Frame::data).collect()
}
