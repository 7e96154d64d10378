//! `POST /v1/tables/{table}/search`: one page of a result as JSON.

use std::time::Duration;

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pinrank_core::api::{ReadRequest, parse_json};
use pinrank_core::blocking::run_computation;
use pinrank_core::{Error, Result, TableId};
use pinrank_rpc::Caller;
use pinrank_rpc::plan::{CloseRead, KeepRead, NextBlock, OpenRead, PlanBlock, ReadHeader};
use serde::Serialize;

use super::Api;
use super::blobs::BlobLinker;
use super::error::HttpResult;
use super::rows::encode_rows;
use crate::coordinator::{LeasePolicy, parse_read_request};

/// How long a page's token and blob URLs last.
pub(super) const PAGE_TTL: Duration = Duration::from_secs(300);
const DEFAULT_TIMEOUT_MS: u64 = 60_000;
const MAX_PAGE_ROW_COUNT: u64 = 100_000;
const MAX_PAGE_BYTES: usize = 64 << 20;
const MAX_INLINE_PAGE_BYTES: usize = 64 << 10;
/// The peak memory of a page over its size in Arrow: the batches, their JSON, and the response.
const PAGE_MEMORY_FACTOR: usize = 8;

#[derive(Serialize)]
pub(super) struct Page {
    table_id: TableId,
    version: u64,
    row_counts: Vec<u64>,
    /// A JSON array. A `RawValue` could not hold rows with the key that `serde_json` reserves.
    #[serde(skip)]
    rows: String,
    #[serde(skip_serializing_if = "Option::is_none")]
    next_page_token: Option<String>,
}

impl IntoResponse for Page {
    fn into_response(self) -> Response {
        let object = serde_json::json!(self).to_string();
        let body = [&object[..object.len() - 1], r#","rows":"#, &self.rows, "}"].concat();
        ([(CONTENT_TYPE, "application/json")], body).into_response()
    }
}

pub(super) async fn search_table(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(table): Path<String>,
    body: Bytes,
) -> HttpResult<Page> {
    let mut open = apply_page_token(parse_read_request(body).await?)?;
    if !open.request.table.is_empty() && open.request.table != table {
        let message = format!(
            "the path names table '{table}', but the body names '{:.255}'",
            open.request.table
        );
        return Err(Error::invalid_argument(message).into());
    }
    open.request.table = table;
    let timeout_ms = open.request.timeout_ms.unwrap_or(DEFAULT_TIMEOUT_MS);
    match tokio::time::timeout(Duration::from_millis(timeout_ms), read_page(&api, &caller, open))
        .await
    {
        Ok(page) => Ok(page?),
        Err(_) => {
            Err(Error::deadline_exceeded(format!("the read exceeded timeout_ms = {timeout_ms}"))
                .into())
        }
    }
}

/// A page token is the request for the next page. It needs no signature, because its holder could
/// send that request, and renew its lease, without it.
fn apply_page_token(request: ReadRequest) -> Result<OpenRead> {
    let Some(token) = &request.page_token else {
        return Ok(OpenRead::new(request));
    };
    let json = BASE64_URL_SAFE_NO_PAD
        .decode(token)
        .map_err(|error| Error::invalid_argument(format!("page_token: {error}")))?;
    let mut open: OpenRead = parse_json("page_token", &json)?;
    open.request.limit = request.limit.or(open.request.limit);
    Ok(open)
}

fn create_page_token(request: &ReadRequest, header: &ReadHeader) -> Option<String> {
    let (session, _) = header.session.as_ref().filter(|_| header.has_later_rows())?;
    let mut open = OpenRead::resume_at(request, header, session, header.range.end);
    open.request.limit = request.limit;
    Some(BASE64_URL_SAFE_NO_PAD.encode(serde_json::json!(open).to_string()))
}

async fn read_page(api: &Api, caller: &Caller, open: OpenRead) -> Result<Page> {
    let request = open.request.clone();
    let policy = LeasePolicy { ttl: PAGE_TTL, is_page: true };
    let (header, first_block) = api.coordinator.start_read(caller, open, policy).await?;
    let rows = read_rows(api, caller, &header, first_block).await;
    if let Some((session, _)) = header.session {
        let needs_lease =
            rows.is_ok() && (header.has_later_rows() || !header.blob_columns.is_empty());
        api.coordinator.close_read(CloseRead { session, release_lease: !needs_lease }).await?;
        if needs_lease && request.lease.is_some() {
            api.coordinator.keep_read(KeepRead(session)).await?;
        }
    }
    Ok(Page {
        table_id: header.snapshot.table_id,
        version: header.snapshot.version,
        rows: rows?,
        next_page_token: create_page_token(&request, &header),
        row_counts: header.row_counts,
    })
}

async fn read_rows(
    api: &Api,
    caller: &Caller,
    header: &ReadHeader,
    mut block: PlanBlock,
) -> Result<String> {
    let row_count = header.range.end - header.range.start;
    let (mut offset, mut page_bytes) = (header.range.start, 0);
    let (mut batches, mut reservations) = (Vec::new(), Vec::new());
    loop {
        let block_bytes = crate::coordinator::count_batch_bytes(&block.rows)?;
        page_bytes += block_bytes;
        if row_count > MAX_PAGE_ROW_COUNT || page_bytes > MAX_PAGE_BYTES {
            return Err(Error::invalid_argument(format!(
                "a page of {row_count} rows exceeds the limit of {MAX_PAGE_ROW_COUNT} rows or {MAX_PAGE_BYTES} bytes; set a lower limit"
            )));
        }
        reservations.push(api.coordinator.reserve_memory(PAGE_MEMORY_FACTOR * block_bytes)?);
        offset += block.rows.num_rows() as u64;
        batches.push(block.rows);
        let Some((session, _)) = header.session.filter(|_| offset < header.range.end) else {
            break;
        };
        block = api.coordinator.next_block(NextBlock { cursor: session.cursor, offset }).await?;
    }
    let grant = header.blob_grant.or(header.session.unzip().1);
    let linker = grant.map(|grant| BlobLinker::new(api.context.clone(), caller, grant.lease));
    let blob_columns = header.blob_columns.clone();
    run_computation(page_bytes > MAX_INLINE_PAGE_BYTES, move || {
        encode_rows(&batches, &blob_columns, linker.as_ref())
    })
    .await
}
