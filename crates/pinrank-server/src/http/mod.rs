//! HTTP: health checks and metrics.

use axum::Router;
use axum::http::StatusCode;
use axum::routing::get;
use pinrank_rpc::ServerTls;
use tokio::net::TcpListener;

use crate::node::status::Readiness;

pub(crate) struct HttpServer {
    pub readiness: Readiness,
    pub tls: Option<ServerTls>,
}

impl HttpServer {
    /// Serves until `shutdown` completes and the open requests have ended.
    pub async fn serve(
        self,
        listener: TcpListener,
        shutdown: impl Future<Output = ()> + Send + 'static,
    ) {
        let readiness = self.readiness;
        let router = Router::new()
            .route("/healthz", get(async || "ok\n"))
            .route(
                "/readyz",
                get(async move || {
                    if readiness.is_ready() {
                        StatusCode::OK
                    } else {
                        StatusCode::SERVICE_UNAVAILABLE
                    }
                }),
            )
            .route(
                "/metrics",
                get(async || {
                    prometheus::TextEncoder::new()
                        .encode_to_string(&prometheus::gather())
                        .unwrap_or_default()
                }),
            );
        let _ = axum::serve(listener, router).with_graceful_shutdown(shutdown).await;
    }
}
