//! Receives the gRPC messages of `DoPut`. Stock clients send each chunk of a table as one message of
//! up to 2 GiB, so a large message waits for its memory, which tonic's codec cannot do.

use axum::body::{Body, BodyDataStream};
use bytes::{Buf, Bytes};
use futures::{Stream, TryStreamExt, stream};
use pinrank_core::memory_pool::{Consumer, PoolReservation};
use pinrank_core::{Error, Result};

use crate::request_body::receive_chunk;
use crate::upload_memory::reserve_if_large;

/// The size limit of a message, before and after decompression.
pub(super) const MAX_MESSAGE_BYTES: usize = i32::MAX as usize;
const MAX_SMALL_MESSAGE_BYTES: usize = 16 << 20;
/// A compression flag and the message's length.
const GRPC_PREFIX_BYTES: usize = 5;

/// Waits for the memory of a message. An upload returns it before it requests that of its next message,
/// so uploads cannot deadlock.
pub(super) async fn reserve_message(
    consumer: Consumer,
    byte_count: usize,
) -> Result<Option<PoolReservation>> {
    if byte_count > MAX_MESSAGE_BYTES {
        return Err(Error::invalid_argument(format!(
            "a DoPut message has {byte_count} uncompressed bytes; the limit is \
             {MAX_MESSAGE_BYTES}, so send smaller batches"
        )));
    }
    Ok(reserve_if_large(consumer, byte_count, MAX_SMALL_MESSAGE_BYTES).await)
}

/// Yields the encoded messages of `body`. Each counts toward the budget until the next is requested.
pub(super) fn receive_messages(body: Body) -> impl Stream<Item = Result<Bytes>> {
    let reader =
        MessageReader { chunks: body.into_data_stream(), chunk: Bytes::new(), permit: None };
    stream::try_unfold(reader, |mut reader| async move {
        Ok(reader.read_message().await?.map(|message| (message, reader)))
    })
}

struct MessageReader {
    chunks: BodyDataStream,
    /// The unread part of the last chunk.
    chunk: Bytes,
    permit: Option<PoolReservation>,
}

impl MessageReader {
    async fn read_message(&mut self) -> Result<Option<Bytes>> {
        self.permit = None;
        // An upload may pause for any time between two messages.
        while self.chunk.is_empty() {
            match self.chunks.try_next().await.map_err(Error::unavailable)? {
                Some(chunk) => self.chunk = chunk,
                None => return Ok(None),
            }
        }
        let mut prefix = self.read_bytes(GRPC_PREFIX_BYTES).await?;
        if prefix.get_u8() != 0 {
            return Err(Error::invalid_argument(
                "gRPC compression is not supported; use Arrow IPC compression",
            ));
        }
        let byte_count = prefix.get_u32() as usize;
        self.permit = reserve_message(Consumer::FlightMessages, byte_count).await?;
        self.read_bytes(byte_count).await.map(Some)
    }

    async fn read_bytes(&mut self, byte_count: usize) -> Result<Bytes> {
        let mut bytes = Vec::with_capacity(byte_count);
        while bytes.len() < byte_count {
            if self.chunk.is_empty() {
                self.chunk = (receive_chunk(&mut self.chunks).await?)
                    .ok_or_else(|| Error::unavailable("the DoPut stream ended inside a message"))?;
            }
            let length = self.chunk.len().min(byte_count - bytes.len());
            bytes.extend_from_slice(&self.chunk.split_to(length));
        }
        Ok(bytes.into())
    }
}

#[cfg(test)]
mod tests {
    use futures::{FutureExt, StreamExt};

    use super::*;

    #[tokio::test]
    async fn large_message_waits_until_its_memory_is_free() {
        let start_upload = |declared_bytes: usize, sent_bytes| {
            let chunks =
                [vec![0], (declared_bytes as u32).to_be_bytes().into(), vec![7; sent_bytes]];
            let chunks = stream::iter(chunks).chain(stream::pending()).map(Result::<_>::Ok);
            receive_messages(Body::from_stream(chunks)).boxed()
        };
        let mut largest = start_upload(MAX_MESSAGE_BYTES, 1);
        assert!(largest.next().now_or_never().is_none());
        let byte_count = MAX_SMALL_MESSAGE_BYTES + 1;
        let mut large = start_upload(byte_count, byte_count);
        assert!(large.next().now_or_never().is_none());
        assert_eq!(start_upload(2, 2).next().await, Some(Ok(vec![7; 2].into())));
        drop(largest);
        assert_eq!(large.next().await.unwrap().unwrap().len(), byte_count);
    }
}
