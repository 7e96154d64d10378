//! HTTP: health checks and metrics on every node; the JSON API and the web page on coordinators.

mod base_url;
mod blobs;
mod changes;
mod error;
mod listener;
mod openapi;
mod page;
mod reply_memory;
mod rows;
mod search;
mod shared_lease;
mod unread_input;

use std::sync::Arc;

use axum::body::Bytes;
use axum::extract::{DefaultBodyLimit, Path, Query, Request, State};
use axum::http::HeaderMap;
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn, from_fn_with_state, map_response};
use axum::response::{IntoResponse, Response};
use axum::routing::{get, post};
use axum::{Extension, Router};
use pinrank_core::Error;
use pinrank_core::api::{IdSyntax, MAX_REQUEST_BYTES};
use pinrank_core::memory_pool::{Consumer, MemoryPool};
use pinrank_rpc::{Caller, Role, ServerTls};
use serde::Deserialize;
use tokio::net::TcpListener;

use self::error::{HttpResult, complete_response};
use crate::context::NodeContext;
use crate::coordinator::{Coordinator, Reservation};
use crate::reply::attach_guard;
use crate::request_body::receive_body;
use crate::status::NodeMonitor;

const JSON_TYPE: &str = "application/json";

pub(crate) struct HttpServer {
    pub context: Arc<NodeContext>,
    pub coordinator: Option<Arc<Coordinator>>,
    pub monitor: Arc<NodeMonitor>,
    pub tls: Option<ServerTls>,
}

#[derive(Clone)]
struct Api {
    context: Arc<NodeContext>,
    coordinator: Arc<Coordinator>,
}

impl HttpServer {
    /// Serves until `shutdown` completes and the open requests have ended.
    pub async fn serve(
        self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) {
        let Self { context, coordinator, monitor, tls } = self;
        let api_routes = coordinator.map(|coordinator| create_api_routes(context, coordinator));
        let routes = Router::new()
            .route("/healthz", get("ok\n"))
            .route("/metrics", get(encode_metrics))
            .merge(api_routes.unwrap_or_default())
            .layer(from_fn(unread_input::refuse_query))
            // Only this route reads a query string.
            .route("/readyz", get(check_readiness).with_state(monitor))
            .layer(from_fn(unread_input::refuse_body_of_get))
            .layer(map_response(complete_response));
        listener::serve_connections(listener, tls, routes, shutdown).await;
    }
}

pub(crate) fn create_api_routes(
    context: Arc<NodeContext>,
    coordinator: Arc<Coordinator>,
) -> Router {
    let api = Api { context, coordinator };
    Router::new()
        .route("/v1/tables/{table}/search", post(search::search_table))
        .route("/v1/tables/{table}/changes", post(changes::read_changes))
        .route("/v1/tables/{table}/rows/{id}/blobs/{column}", get(blobs::get_latest_blob))
        .route("/v1/actions/{action}", post(run_action))
        .route_layer(from_fn_with_state(api.clone(), require_token))
        // A blob URL needs no token, because it is signed.
        .route("/v1/blobs/{reference}", get(blobs::get_signed_blob))
        .route(
            "/v1/openapi.json",
            get(async || ([(CONTENT_TYPE, JSON_TYPE)], &**openapi::DOCUMENT)),
        )
        .layer(DefaultBodyLimit::max(MAX_REQUEST_BYTES))
        .with_state(api)
        .merge(page::create_asset_routes())
}

/// Authorizes a request before it reads the body, and passes the caller to the handler.
async fn require_token(
    State(api): State<Api>,
    request: Request,
    next: Next,
) -> HttpResult<Response> {
    let (mut parts, body) = request.into_parts();
    let header = get_authorization(&parts.headers);
    let caller = api.context.authenticator.authorize_header(header, Role::Read)?;
    let reservation = api.coordinator.reserve_memory(caller.token_id, 0)?;
    let body = receive_body(body, MAX_REQUEST_BYTES, &reservation).await?;
    parts.extensions.insert(caller);
    parts.extensions.insert(reservation.clone());
    Ok(next.run(Request::from_parts(parts, body)).await)
}

fn get_authorization(headers: &HeaderMap) -> Option<&[u8]> {
    headers.get(AUTHORIZATION).map(|value| value.as_bytes())
}

async fn run_action(
    State(api): State<Api>,
    Extension(caller): Extension<Caller>,
    Extension(reservation): Extension<Reservation>,
    Path(action): Path<String>,
    headers: HeaderMap,
    body: Bytes,
) -> HttpResult<impl IntoResponse> {
    api.coordinator.confirm_token(&caller).await?;
    let header = get_authorization(&headers);
    let output =
        api.coordinator.run_action(header, &action, &body, IdSyntax::SafeInteger, &reservation);
    let output = attach_guard(output.await?.into(), reservation);
    Ok(([(CONTENT_TYPE, JSON_TYPE)], output))
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct ReadinessQuery {
    #[serde(default)]
    strict: bool,
}

/// A problem that another node would have too does not fail the check unless it is `strict`,
/// because a load balancer would then remove every coordinator.
async fn check_readiness(
    State(monitor): State<Arc<NodeMonitor>>,
    Query(ReadinessQuery { strict }): Query<ReadinessQuery>,
) -> HttpResult<String> {
    let summary = monitor.get_summary();
    if !monitor.is_ready() || strict && !summary.is_healthy() {
        return Err(Error::unavailable(summary).into());
    }
    Ok(format!("{summary}\n"))
}

pinrank_core::define_metrics! {
    POOL_BYTES: IntGaugeVec = "pinrank_request_memory_bytes",
        "The part of --request-memory that each consumer holds", &["consumer"];
}

async fn encode_metrics() -> HttpResult<impl IntoResponse> {
    for consumer in Consumer::ALL {
        let byte_count = MemoryPool::get_global().get_used_bytes(consumer);
        POOL_BYTES.with_label_values(&[consumer.as_str()]).set(byte_count as i64);
    }
    let text = prometheus::TextEncoder::new().encode_to_string(&prometheus::gather());
    Ok(([(CONTENT_TYPE, prometheus::TEXT_FORMAT)], text.map_err(Error::internal)?))
}
