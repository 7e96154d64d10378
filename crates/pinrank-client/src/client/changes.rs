//! Reads a change feed.

use std::pin::Pin;
use std::task::{Context, Poll};
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use arrow::datatypes::SchemaRef;
use futures::stream::BoxStream;
use futures::{Stream, StreamExt};
use pinrank_core::Result;
use pinrank_core::api::{CURSOR_COLUMN, ChangesTicket, ReadChanges};

use super::Client;
use super::flight::encode_json;
use super::flight_stream::{StreamPosition, parse_metadata};

/// A coordinator that sends nothing for this long is replaced.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(30);

/// The rows of a change feed, in commit order. It ends without an error only after all of them.
pub struct ChangeStream {
    schema: SchemaRef,
    batches: BoxStream<'static, Result<RecordBatch>>,
}

impl ChangeStream {
    /// Returns the schema of every batch. Its metadata has `pinrank.table_id`, and the last version
    /// of the feed as `pinrank.version`.
    pub fn schema(&self) -> SchemaRef {
        self.schema.clone()
    }
}

impl Stream for ChangeStream {
    type Item = Result<RecordBatch>;

    fn poll_next(mut self: Pin<&mut Self>, context: &mut Context<'_>) -> Poll<Option<Self::Item>> {
        self.batches.poll_next_unpin(context)
    }
}

impl Client {
    /// Starts to read a change feed. If its coordinator fails, it continues on another.
    pub async fn read_changes(&self, mut request: ReadChanges) -> Result<ChangeStream> {
        let ticket = encode_json(&ChangesTicket { changes: &request })?;
        let (schema, messages) = self.open_flight_stream(ticket).await?;
        request.table_id = Some(parse_metadata(&schema, "pinrank.table_id")?);
        request.to_version = Some(parse_metadata(&schema, "pinrank.version")?);
        // After a rollback, `to_version` can name another commit.
        let commit_id = parse_metadata(&schema, "pinrank.commit_id").ok();
        request.to_commit_id = request.to_commit_id.or(commit_id);
        let position = FeedPosition { request, delivered_count: 0, repeated_count: 0 };
        let batches =
            self.stream_with_resume(messages, position, PROGRESS_TIMEOUT, Default::default());
        Ok(ChangeStream { schema, batches })
    }
}

struct FeedPosition {
    /// Continues after the last cursor.
    request: ReadChanges,
    /// The rows after that cursor that the consumer has.
    delivered_count: usize,
    /// Those of them that the stream has yet to repeat.
    repeated_count: usize,
}

impl StreamPosition for FeedPosition {
    fn create_resume_ticket(&mut self) -> Result<Vec<u8>> {
        self.repeated_count = self.delivered_count;
        encode_json(&ChangesTicket { changes: &self.request })
    }

    fn advance_past(&mut self, batch: RecordBatch) -> RecordBatch {
        let skipped_count = self.repeated_count.min(batch.num_rows());
        self.repeated_count -= skipped_count;
        let batch = batch.slice(skipped_count, batch.num_rows() - skipped_count);
        self.delivered_count += batch.num_rows();
        let cursors = batch[CURSOR_COLUMN].as_string::<i32>();
        if let Some(cursor) = cursors.iter().next_back().flatten() {
            (self.request.from_version, self.request.from_commit_id) = (None, None);
            self.request.cursor = Some(cursor.into());
            self.delivered_count = 0;
        }
        batch
    }

    fn expects_rows(&self) -> bool {
        self.repeated_count > 0
    }

    fn is_complete(&self) -> bool {
        false
    }
}
