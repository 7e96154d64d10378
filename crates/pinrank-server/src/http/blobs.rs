//! Blobs over HTTP: by signed URL from one snapshot, or by row ID from the latest version.

use std::sync::Arc;
use std::time::SystemTime;

use arrow::array::AsArray;
use axum::Extension;
use axum::extract::{Path, State};
use axum::http::header::{
    CACHE_CONTROL, CONTENT_DISPOSITION, CONTENT_SECURITY_POLICY, CONTENT_TYPE, ETAG, IF_NONE_MATCH,
};
use axum::http::{HeaderMap, StatusCode};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pinrank_core::api::ReadRequest;
use pinrank_core::{BlobHandle, Error, LeaseId, Result, TokenId};
use pinrank_rpc::{Caller, Signature};
use serde::{Deserialize, Serialize};

use super::Api;
use super::error::HttpResult;
use super::reply_memory::create_sized_reply;
use super::search::PAGE_TTL;
use super::shared_lease::MaskedLease;
use crate::context::NodeContext;
use crate::reply::estimate_reply_bytes;

/// Image formats that cannot contain scripts. Any other blob is served as a download.
const INLINE_TYPES: [&str; 5] =
    ["image/avif", "image/gif", "image/jpeg", "image/png", "image/webp"];

#[derive(Serialize, Deserialize)]
struct BlobReference {
    lease: MaskedLease,
    token_id: TokenId,
    handle: BlobHandle,
    expiry_ms: u64,
    /// By the wall clock, because the cluster clock of `expiry_ms` stops during an outage.
    token_expiry: Option<SystemTime>,
}

impl BlobReference {
    fn compute_signature(&self, context: &NodeContext) -> Signature {
        let bytes = postcard::to_stdvec(self).expect("a reference consists of integers");
        context.authenticator.secret().sign("blob URL", &[&bytes])
    }
}

/// Creates URLs that work, without a token, until they expire, or their lease or the token that
/// requested them ends.
pub(super) struct BlobLinker {
    context: Arc<NodeContext>,
    base_url: String,
    lease: MaskedLease,
    token_id: TokenId,
    expiry_ms: u64,
    token_expiry: Option<SystemTime>,
}

impl BlobLinker {
    pub fn new(
        context: Arc<NodeContext>,
        base_url: String,
        caller: &Caller,
        lease: LeaseId,
    ) -> Self {
        let token_expiry = caller.limits.expires_at();
        let expiry_ms = context.tables.clock().now_ms() + PAGE_TTL.as_millis() as u64;
        let lease = MaskedLease::new(&context, lease);
        Self { context, base_url, lease, token_id: caller.token_id, expiry_ms, token_expiry }
    }

    pub fn create_url(&self, handle: BlobHandle) -> String {
        let Self { lease, token_id, expiry_ms, token_expiry, .. } = *self;
        let reference = BlobReference { lease, token_id, handle, expiry_ms, token_expiry };
        let bytes = postcard::to_stdvec(&(&reference, reference.compute_signature(&self.context)));
        let text = BASE64_URL_SAFE_NO_PAD.encode(bytes.expect("a reference consists of integers"));
        format!("{}/v1/blobs/{text}", self.base_url)
    }
}

pub(super) async fn get_signed_blob(
    State(api): State<Api>,
    Path(text): Path<String>,
) -> HttpResult<Response> {
    let context = &api.context;
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
    let reference = match postcard::from_bytes::<(BlobReference, Signature)>(&bytes) {
        Ok((reference, signature)) if signature == reference.compute_signature(context) => {
            reference
        }
        _ => return Err(Error::permission_denied("the blob URL has an invalid signature").into()),
    };
    if reference.token_expiry.is_some_and(|expiry| expiry <= SystemTime::now())
        || context.tables.clock().has_reached(reference.expiry_ms).await?
    {
        return Err(Error::lease_lost("the blob URL has expired").into());
    }
    let BlobReference { lease, token_id, .. } = reference;
    let (_, is_revoked) = tokio::try_join!(
        context.tables.check_lease(lease.unmask_id(context)),
        context.tables.is_token_revoked(token_id),
    )?;
    if is_revoked {
        return Err(Error::lease_lost("the token that requested the blob URL is revoked").into());
    }
    Ok(serve_blob(&api, reference.handle, token_id, reference.token_expiry).await?)
}

pub(super) async fn get_latest_blob(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Path((table, id, column)): Path<(String, String, String)>,
    headers: HeaderMap,
) -> HttpResult<Response> {
    let request = ReadRequest {
        table,
        ids: Some([id.as_str()].into()),
        columns: Some(vec![column.clone()]),
        ..Default::default()
    };
    let (pin, rows) = api.coordinator.read_first_block(&caller, request).await?;
    let schema = &pin.snapshot().schema;
    if !schema.blob_columns().contains(&schema.find_column(&column)?) {
        return Err(
            Error::invalid_argument(format!("column '{column}' is not a blob column")).into()
        );
    }
    let handle = match rows.column(1).as_fixed_size_binary().iter().next() {
        Some(Some(bytes)) => BlobHandle::from_bytes(bytes),
        Some(None) => {
            return Err(Error::not_found(format!("column '{column}' of row {id} is null")).into());
        }
        None => return Err(Error::not_found(format!("row {id} does not exist")).into()),
    };
    // Packs are immutable, so a position in one identifies the bytes.
    let etag = format!("\"{}-{}\"", handle.pack, handle.offset);
    let cached_etags = headers.get(IF_NONE_MATCH).and_then(|value| value.to_str().ok());
    let response = match cached_etags {
        Some(etags) if etags.contains(&etag) => Ok(StatusCode::NOT_MODIFIED.into_response()),
        _ => serve_blob(&api, handle, caller.token_id, caller.limits.expires_at()).await,
    };
    pin.confirm().await?;
    Ok(([(ETAG, etag)], response?).into_response())
}

async fn serve_blob(
    Api { context, coordinator }: &Api,
    handle: BlobHandle,
    token_id: TokenId,
    token_expiry: Option<SystemTime>,
) -> Result<Response> {
    let reservation =
        coordinator.reserve_memory(token_id, estimate_reply_bytes(handle.length as usize))?;
    reservation.mark_bulk()?;
    let bytes = context.tables.storage().read_blobs(&[handle]).await?.remove(0);
    let (content_type, disposition) = match infer::get(&bytes).map(|kind| kind.mime_type()) {
        Some(content_type) if INLINE_TYPES.contains(&content_type) => (content_type, "inline"),
        _ => ("application/octet-stream", "attachment"),
    };
    let headers = [
        (CONTENT_TYPE, content_type),
        (CONTENT_DISPOSITION, disposition),
        (CONTENT_SECURITY_POLICY, "sandbox; default-src 'none'"),
        // A cache must not outlive a takedown.
        (CACHE_CONTROL, "private, no-cache"),
    ];
    let token_end = context.authenticator.wait_for_token_end(token_id, token_expiry);
    Ok((headers, create_sized_reply(bytes, reservation, token_end)).into_response())
}
