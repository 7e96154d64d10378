//! `DoPut`: one stream is one commit, and only if it ends with the commit marker.

use std::panic::AssertUnwindSafe;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow_flight::FlightData;
use arrow_flight::decode::{DecodedFlightData, DecodedPayload, FlightDataDecoder};
use arrow_flight::error::FlightError;
use futures::{FutureExt, Stream, StreamExt, TryStreamExt, stream};
use pinrank_core::api::{Acknowledgment, CommitMarker, MAX_JSON_TREE_BYTES, parse_json_with_limit};
use pinrank_core::ipc::validate_array_lengths;
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::{convert_from_status, convert_to_status};
use tokio::time::timeout;
use tonic::Streaming;

use crate::coordinator::Coordinator;

/// A client may wait for the acknowledgment without closing its side of the stream.
const CLOSE_TIMEOUT: Duration = Duration::from_secs(1);

pub(super) async fn commit_stream(
    coordinator: &Coordinator,
    mut messages: Streaming<FlightData>,
) -> Result<Acknowledgment> {
    let first_message = messages.message().await.map_err(convert_from_status)?.unwrap_or_default();
    let Some(descriptor) = &first_message.flight_descriptor else {
        return Err(Error::invalid_argument("the first DoPut message has no descriptor"));
    };
    let command = parse_json_with_limit("DoPut command", &descriptor.cmd, MAX_JSON_TREE_BYTES)?;
    let messages = stream::iter([Ok(first_message)]).chain(messages.map_err(convert_from_status));
    let messages = read_until_marker(messages)
        .try_filter(|message| std::future::ready(!message.data_header.is_empty()))
        .map_err(|error| convert_to_status(error).into());
    let mut decoder = FlightDataDecoder::new(messages);
    let Some(DecodedPayload::Schema(schema)) = decode_next(&mut decoder).await? else {
        return Err(Error::invalid_argument("the DoPut stream does not start with a schema"));
    };
    coordinator.write_rows(command, &schema, stream::try_unfold(decoder, read_batch).boxed()).await
}

/// Yields the messages up to the commit marker, or an error if the marker is not the last message.
/// Some clients close a stream cleanly on an exception, so its end alone proves nothing.
fn read_until_marker(
    messages: impl Stream<Item = Result<FlightData>> + Unpin,
) -> impl Stream<Item = Result<FlightData>> {
    stream::try_unfold((messages, false), |(mut messages, has_marker)| async move {
        if has_marker {
            return match timeout(CLOSE_TIMEOUT, messages.try_next()).await.unwrap_or(Ok(None))? {
                Some(_) => Err(Error::invalid_argument("a message follows the commit marker")),
                None => Ok(None),
            };
        }
        let message = messages.try_next().await?.ok_or_else(|| {
            Error::invalid_argument(r#"the stream ended without the app_metadata {"commit": true}; nothing was committed"#)
        })?;
        let marker = serde_json::from_slice(&message.app_metadata);
        Ok(Some((message, (messages, matches!(marker, Ok(CommitMarker { commit: true }))))))
    })
}

async fn read_batch(
    mut decoder: FlightDataDecoder,
) -> Result<Option<(RecordBatch, FlightDataDecoder)>> {
    match decode_next(&mut decoder).await? {
        Some(DecodedPayload::RecordBatch(batch)) => {
            validate_array_lengths(&batch).map(|()| Some((batch, decoder)))
        }
        Some(_) => {
            Err(Error::invalid_argument("a DoPut message after the schema is not a record batch"))
        }
        None => Ok(None),
    }
}

async fn decode_next(decoder: &mut FlightDataDecoder) -> Result<Option<DecodedPayload>> {
    // Arrow's IPC reader panics on some malformed buffer offsets.
    match AssertUnwindSafe(decoder.try_next()).catch_unwind().await {
        Ok(Ok(message)) => Ok(message.map(|DecodedFlightData { payload, .. }| payload)),
        Ok(Err(FlightError::Tonic(status))) => Err(convert_from_status(*status)),
        Ok(Err(error)) => {
            Err(Error::invalid_argument(format!("a DoPut message is malformed: {error}")))
        }
        Err(_) => Err(Error::invalid_argument("a DoPut message is malformed")),
    }
}
