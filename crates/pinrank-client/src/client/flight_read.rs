//! The reads of a client with `flight://` URLs. A coordinator assembles the rows with their blobs.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::Schema;
use pinrank_core::api::{ReadRequest, parse_json};
use pinrank_core::{Result, SnapshotId};
use pinrank_rpc::plan::ReadHeader;

use super::Client;
use super::flight::encode_json;
use super::flight_stream::{StreamPosition, parse_metadata};
use crate::ResultStream;

const TAKEDOWN_VERSION_KEY: &str = "pinrank.takedown_version";

impl Client {
    pub(super) async fn read_flight_rows(&self, request: ReadRequest) -> Result<ResultStream> {
        request.validate()?;
        let (timeout_ms, urgent_error) = (request.timeout_ms, Arc::default());
        let heartbeat = (request.lease, Arc::clone(&urgent_error));
        let opening = async {
            let (schema, messages) = self.open_flight_stream(encode_json(&request)?).await?;
            let header = parse_header(&schema, &request)?;
            let request = ReadRequest {
                version: request.lease.is_none().then_some(header.snapshot.version),
                tag: None,
                table_id: Some(header.snapshot.table_id),
                commit_id: Some(header.snapshot.commit_id),
                takedown_version: header.takedown_version,
                ..request
            };
            let position = ReadPosition { request, unread_rows: header.range.clone() };
            let progress_timeout = self.stream_options.progress_timeout;
            Ok((
                header,
                schema,
                self.stream_with_resume(messages, position, progress_timeout, heartbeat),
            ))
        };
        ResultStream::open_assembled(opening, timeout_ms, urgent_error).await
    }
}

fn parse_header(schema: &Schema, request: &ReadRequest) -> Result<ReadHeader> {
    let row_counts: String = parse_metadata(schema, "pinrank.row_counts")?;
    let row_counts: Vec<u64> = parse_json("pinrank.row_counts", row_counts.as_bytes())?;
    let (range, row_count) = (request.row_range(), row_counts.iter().sum());
    Ok(ReadHeader {
        snapshot: SnapshotId {
            table_id: parse_metadata(schema, "pinrank.table_id")?,
            version: parse_metadata(schema, "pinrank.version")?,
            commit_id: parse_metadata(schema, "pinrank.commit_id")?,
        },
        takedown_version: (schema.metadata().contains_key(TAKEDOWN_VERSION_KEY))
            .then(|| parse_metadata(schema, TAKEDOWN_VERSION_KEY))
            .transpose()?,
        range: range.start.min(row_count)..range.end.min(row_count),
        row_counts,
        blob_columns: Vec::new(),
        session: None,
        blob_grant: None,
        zone_workers: Vec::new(),
    })
}

struct ReadPosition {
    /// It names the snapshot of the first stream.
    request: ReadRequest,
    unread_rows: Range<u64>,
}

impl StreamPosition for ReadPosition {
    fn create_resume_ticket(&mut self) -> Result<Vec<u8>> {
        let Range { start, end } = self.unread_rows;
        (self.request.offset, self.request.limit) = (Some(start), Some(end - start));
        encode_json(&self.request)
    }

    fn advance_past(&mut self, batch: RecordBatch) -> RecordBatch {
        self.unread_rows.start += batch.num_rows() as u64;
        batch
    }

    fn expects_rows(&self) -> bool {
        !self.unread_rows.is_empty()
    }

    fn is_complete(&self) -> bool {
        self.unread_rows.is_empty()
    }
}
