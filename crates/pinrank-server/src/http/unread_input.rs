//! Refuses the parts of a request that no handler reads, so that no option in them is ignored.

use axum::body::HttpBody;
use axum::extract::Request;
use axum::middleware::Next;
use axum::response::Response;
use pinrank_core::Error;

use super::error::HttpResult;
use crate::request_body::receive_chunk;

pub(super) async fn refuse_query(request: Request, next: Next) -> HttpResult<Response> {
    let Some(query) = request.uri().query().filter(|query| !query.is_empty()) else {
        return Ok(next.run(request).await);
    };
    // The values are omitted, because one may be a token.
    let name = query.split(['=', '&']).next().unwrap_or_default();
    Err(Error::invalid_argument(format!(
        "the URL has the query parameter '{name:.64}', but this endpoint takes none; options \
         belong in the JSON body of a POST"
    ))
    .into())
}

pub(super) async fn refuse_body_of_get(request: Request, next: Next) -> HttpResult<Response> {
    if !request.method().is_safe() || request.body().is_end_stream() {
        return Ok(next.run(request).await);
    }
    let (parts, body) = request.into_parts();
    let mut chunks = body.into_data_stream();
    while let Some(chunk) = receive_chunk(&mut chunks).await? {
        if !chunk.is_empty() {
            let message = format!("a {} request must have no body", parts.method);
            return Err(Error::invalid_argument(message).into());
        }
    }
    Ok(next.run(Request::from_parts(parts, Default::default())).await)
}
