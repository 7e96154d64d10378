//! `DoGet`. It bypasses tonic's codec, which would copy each whole message.

use std::convert::Infallible;
use std::sync::Arc;

use arrow::datatypes::Schema;
use arrow_flight::{FlightData, SchemaAsIpc, Ticket};
use axum::Extension;
use axum::body::Body;
use axum::extract::State;
use axum::http::HeaderMap;
use axum::response::Response;
use bytes::Bytes;
use futures::{Stream, StreamExt, TryStreamExt, stream};
use http_body::Frame;
use http_body_util::StreamBody;
use pinrank_client::ResultStream;
use pinrank_core::Result;
use pinrank_core::api::{ChangesTicket, ReadChanges, parse_json};
use pinrank_rpc::Caller;
use pinrank_rpc::flight::{BatchEncoder, frame_message};
use pinrank_rpc::grpc::{convert_from_status, convert_to_status};
use serde::de::IgnoredAny;
use tonic::{Status, Streaming};
use tonic_prost::ProstDecoder;

use super::{MAX_MESSAGE_BYTES, create_response};
use crate::coordinator::Coordinator;
use crate::reply::send_reply;
use crate::ticket::parse_ticket;

const FRAME_BYTES: usize = 256 << 10;

pub(super) async fn serve_get(
    State(coordinator): State<Arc<Coordinator>>,
    Extension(caller): Extension<Caller>,
    body: Body,
) -> Response {
    create_response(open_body(&coordinator, &caller, body).await)
}

async fn open_body(coordinator: &Arc<Coordinator>, caller: &Caller, body: Body) -> Result<Body> {
    let decoder = ProstDecoder::<Ticket>::default();
    let mut tickets = Streaming::new_request(decoder, body, None, Some(MAX_MESSAGE_BYTES));
    let ticket = tickets.message().await.map_err(convert_from_status)?.unwrap_or_default();
    tickets.trailers().await.map_err(convert_from_status)?;
    if serde_json::from_slice::<ChangesTicket<IgnoredAny>>(&ticket.ticket).is_ok() {
        let ChangesTicket { changes } = parse_json("ticket", &ticket.ticket)?;
        return open_change_body(coordinator, caller, changes).await;
    }
    let request = parse_ticket(ticket.ticket).await?;
    let (rows, memory) = coordinator.open_stream(caller, request, false).await?;

    let (stream_abort, token_end) = (rows.wait_for_abort(), coordinator.wait_for_token_end(caller));
    let abort = async {
        tokio::select! {
            error = stream_abort => error,
            error = token_end => error,
        }
    };
    let reservation = memory.reservation.clone();
    let messages = encode_messages(rows, move |end_row| memory.release_rows(end_row))?;
    Ok(create_body(send_reply(messages, FRAME_BYTES, reservation, abort)))
}

async fn open_change_body(
    coordinator: &Arc<Coordinator>,
    caller: &Caller,
    request: ReadChanges,
) -> Result<Body> {
    let (feed, first_page) = coordinator.open_change_feed(caller, request).await?;
    let (schema, reservation) = (feed.schema.clone(), feed.reservation.clone());
    let mut encoder = BatchEncoder::new(schema.clone())?;
    let batches = feed.stream_pages(first_page).map(move |batch| encoder.frame_batch(&batch?));
    let messages = prepend_schema(&schema, batches);
    Ok(create_body(send_reply(
        messages,
        FRAME_BYTES,
        reservation,
        coordinator.wait_for_token_end(caller),
    )))
}

fn create_body(frames: impl Stream<Item = Result<Bytes>> + Send + 'static) -> Body {
    let frames = stream::unfold(Some(frames.boxed()), |frames| async {
        let mut frames = frames?;
        let status = match frames.try_next().await {
            Ok(Some(bytes)) => return Some((Frame::data(bytes), Some(frames))),
            Ok(None) => Status::ok(""),
            Err(error) => convert_to_status(error),
        };
        let mut trailers = HeaderMap::new();
        // A stream that ends without trailers is an error to the client.
        status.add_header(&mut trailers).ok()?;
        Some((Frame::trailers(trailers), None))
    });
    Body::new(StreamBody::new(frames.map(Ok::<_, Infallible>)))
}

/// Returns the parts of the messages for the schema and the batches of `rows`.
fn encode_messages(
    rows: ResultStream,
    release_rows: impl Fn(u64),
) -> Result<impl Stream<Item = Result<Bytes>>> {
    let schema = rows.schema();
    let (mut encoder, mut unsent_rows) = (BatchEncoder::new(rows.schema())?, rows.row_range());
    let (mut rows, mut end_row) = (rows, unsent_rows.start);
    // The next batch is polled only after all parts of the previous one were sent.
    let rows = stream::poll_fn(move |context| {
        release_rows(end_row);
        rows.poll_next_unpin(context).map_ok(|batch| {
            end_row += batch.num_rows() as u64;
            batch
        })
    });
    let batches = rows.map(move |batch| {
        let batch = batch?;
        let mut parts = encoder.frame_batch(&batch)?;
        unsent_rows.start += batch.num_rows() as u64;
        // The lease is renewed until `rows` ends, which an empty part delays until all is written.
        parts.extend(unsent_rows.is_empty().then(Bytes::new));
        Ok(parts)
    });
    Ok(prepend_schema(&schema, batches))
}

/// Returns the parts of the message for `schema`, and then those of `batches`.
fn prepend_schema<S: Stream<Item = Result<Vec<Bytes>>>>(
    schema: &Schema,
    batches: S,
) -> impl Stream<Item = Result<Bytes>> + use<S> {
    let schema = FlightData::from(SchemaAsIpc::new(schema, &Default::default()));
    let messages = stream::iter([frame_message(&schema)]).chain(batches);
    messages.map_ok(|parts| stream::iter(parts).map(Ok)).try_flatten()
}
