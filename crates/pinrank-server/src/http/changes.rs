//! `POST /v1/tables/{table}/changes`: one page of the change feed as JSON.

use axum::Extension;
use axum::body::Bytes;
use axum::extract::{Path, State};
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::Error;
use pinrank_core::api::{ChangePage, ReadChanges, parse_json};
use pinrank_rpc::Caller;
use serde_json::json;

use super::error::HttpResult;
use super::reply_memory::create_streamed_reply;
use super::rows::PageRows;
use super::search::{MAX_PAGE_BYTES, PAGE_SUFFIX, apply_path_table};
use super::{Api, JSON_TYPE};
use crate::coordinator::count_batch_bytes;
use crate::reply::estimate_reply_bytes;

const DEFAULT_PAGE_ROW_COUNT: usize = 1000;

pub(super) async fn read_changes(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path(table): Path<String>,
    body: Bytes,
) -> HttpResult<Response> {
    let mut request: ReadChanges = parse_json("request", &body)?;
    apply_path_table(&mut request.table, table)?;
    request.page_row_count.get_or_insert(DEFAULT_PAGE_ROW_COUNT);
    let (feed, page) = api.coordinator.open_change_feed(&caller, request).await?;
    let ChangePage { table_id, to_version, ref cursor, has_more, .. } = page;
    let fields = json!({"table_id": table_id, "to_version": to_version, "cursor": cursor, "has_more": has_more});
    let mut prefix = fields.to_string();
    prefix.replace_range(prefix.len() - 1.., r#","rows":["#);

    // All rows are read before the status is sent, so that a gap is an error and no short page.
    let reservation = api.coordinator.reserve_memory(caller.token_id, 0)?;
    let row_count: usize = page.changes.iter().map(|group| group.ids.len()).sum();
    let (mut batches, mut rows, mut page_bytes) = (feed.stream_page(page), PageRows::default(), 0);
    while let Some(batch) = batches.try_next().await? {
        page_bytes += count_batch_bytes(&batch)?;
        if page_bytes > MAX_PAGE_BYTES && row_count > 1 {
            let message =
                format!("the page exceeds {MAX_PAGE_BYTES} bytes; set a lower page_row_count");
            return Err(Error::invalid_argument(message).into());
        }
        rows.append_block(batch);
        reservation.grow_to(page_bytes + estimate_reply_bytes(rows.max_slice_bytes))?;
    }
    let parts = stream::iter([Ok(prefix.into())]).chain(rows.encode_slices(Vec::new(), None));
    let parts = parts.chain(stream::iter([Ok(PAGE_SUFFIX.into())]));
    let reply =
        create_streamed_reply(parts, reservation, api.coordinator.wait_for_token_end(&caller));
    Ok(([(CONTENT_TYPE, JSON_TYPE)], reply).into_response())
}
