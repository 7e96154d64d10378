//! Limits the number of large `DoPut` calls. Each holds a flow-control window and a message besides
//! its rows, and the window fills whether or not the write is reading yet.

use axum::body::Body;
use futures::channel::mpsc::unbounded;
use futures::{StreamExt, stream};
use pinrank_core::{Error, Result};
use tokio::sync::Semaphore;

const MAX_SMALL_UPLOAD_BYTES: usize = 1 << 20;
const MAX_LARGE_UPLOAD_COUNT: usize = 96;

static LARGE_UPLOADS: Semaphore = Semaphore::const_new(MAX_LARGE_UPLOAD_COUNT);

/// Runs `commit` on `body`. If too many large uploads are open, it cancels `commit` as soon as `body`
/// proves to be large. `commit` has then not seen the end of `body`, so it has committed nothing.
pub(super) async fn admit_upload<T, F: Future<Output = Result<T>>>(
    body: Body,
    commit: impl FnOnce(Body) -> F,
) -> Result<T> {
    let (sender, receiver) = unbounded();
    let read_ahead = async move {
        let (mut chunks, mut byte_count) = (body.into_data_stream(), 0);
        while let Some(chunk) = chunks.next().await {
            byte_count += chunk.as_ref().map_or(0, |bytes| bytes.len());
            let has_failed = chunk.is_err();
            let chunk = stream::iter([chunk]);
            if byte_count > MAX_SMALL_UPLOAD_BYTES {
                let permit = LARGE_UPLOADS.try_acquire().map_err(|_| {
                    Error::overloaded(format!(
                        "this node has {MAX_LARGE_UPLOAD_COUNT} open uploads of over \
                         {MAX_SMALL_UPLOAD_BYTES} bytes; run fewer at a time"
                    ))
                })?;
                sender.unbounded_send(chunk.chain(chunks).boxed()).ok();
                return Ok(Some(permit));
            }
            if sender.unbounded_send(chunk.boxed()).is_err() || has_failed {
                break;
            }
        }
        Ok(None)
    };
    let commit = commit(Body::from_stream(receiver.flatten()));
    let (_permit, output) = tokio::try_join!(read_ahead, commit)?;
    Ok(output)
}

#[cfg(test)]
mod tests {
    use axum::body::to_bytes;
    use pinrank_core::ErrorCode;

    use super::*;

    #[tokio::test]
    async fn only_large_uploads_beyond_the_limit_are_refused() {
        // Returns the number of free permits at the commit.
        let upload_chunks = async |chunk_count: u8| {
            let chunks = Vec::from_iter((0..chunk_count).map(|index| vec![index; 400_000]));
            let expected = chunks.concat();
            let body = Body::from_stream(stream::iter(chunks).map(Ok::<_, Error>));
            let commit = async |body| {
                assert!(to_bytes(body, usize::MAX).await.unwrap() == expected);
                Ok(LARGE_UPLOADS.available_permits())
            };
            admit_upload(body, commit).await
        };
        let _others = LARGE_UPLOADS.try_acquire_many(MAX_LARGE_UPLOAD_COUNT as u32 - 1).unwrap();
        assert_eq!(upload_chunks(5).await, Ok(0));
        let _last = LARGE_UPLOADS.try_acquire().unwrap();
        assert_eq!(upload_chunks(5).await.unwrap_err().code, ErrorCode::Overloaded);
        assert_eq!(upload_chunks(2).await, Ok(0));
    }
}
