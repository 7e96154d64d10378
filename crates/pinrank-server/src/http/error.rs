//! Errors as HTTP responses.

use axum::Json;
use axum::http::StatusCode;
use axum::http::header::{CONTENT_TYPE, WWW_AUTHENTICATE, X_CONTENT_TYPE_OPTIONS};
use axum::response::{IntoResponse, Response};
use pinrank_core::{Error, ErrorCode};
use serde_json::json;

use super::JSON_TYPE;

const MAX_REJECTION_BYTES: usize = 4096;

pub(super) type HttpResult<T> = Result<T, HttpError>;

pub(super) struct HttpError(Error);

impl From<Error> for HttpError {
    fn from(error: Error) -> Self {
        Self(error)
    }
}

impl IntoResponse for HttpError {
    fn into_response(self) -> Response {
        let Self(error) = self;
        let status = match error.code {
            ErrorCode::InvalidArgument => StatusCode::BAD_REQUEST,
            ErrorCode::Unauthenticated => StatusCode::UNAUTHORIZED,
            ErrorCode::PermissionDenied => StatusCode::FORBIDDEN,
            ErrorCode::NotFound => StatusCode::NOT_FOUND,
            ErrorCode::AlreadyExists | ErrorCode::Conflict => StatusCode::CONFLICT,
            ErrorCode::SnapshotExpired | ErrorCode::LeaseLost => StatusCode::GONE,
            ErrorCode::Overloaded => StatusCode::TOO_MANY_REQUESTS,
            ErrorCode::DataCorrupted | ErrorCode::Internal => StatusCode::INTERNAL_SERVER_ERROR,
            ErrorCode::CommitUnknown | ErrorCode::Unavailable => StatusCode::SERVICE_UNAVAILABLE,
            ErrorCode::DeadlineExceeded => StatusCode::GATEWAY_TIMEOUT,
        };
        let challenge =
            (status == StatusCode::UNAUTHORIZED).then_some([(WWW_AUTHENTICATE, "Bearer")]);
        (status, challenge, Json(json!({"code": error.code, "message": error.to_string()})))
            .into_response()
    }
}

/// Forbids content sniffing, and gives axum's own rejections the JSON form of every other error.
pub(super) async fn complete_response(mut response: Response) -> impl IntoResponse {
    let status = response.status();
    if status.is_client_error()
        && response.headers().get(CONTENT_TYPE).is_none_or(|value| value != JSON_TYPE)
    {
        let body = axum::body::to_bytes(response.into_body(), MAX_REJECTION_BYTES).await;
        let message = format!("{status}. {}", String::from_utf8_lossy(&body.unwrap_or_default()));
        let code = if status == StatusCode::NOT_FOUND {
            ErrorCode::NotFound
        } else {
            ErrorCode::InvalidArgument
        };
        response = (status, HttpError(Error { code, message: message.trim_end().to_owned() }))
            .into_response();
    }
    ([(X_CONTENT_TYPE_OPTIONS, "nosniff")], response)
}
