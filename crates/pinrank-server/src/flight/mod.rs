//! Arrow Flight, for stock clients and for the writes and actions of our own.

mod decode;
mod get;
mod large_uploads;
mod messages;
pub(crate) mod partitions;
mod progress;
mod put;
mod service;
mod string_ids;

use std::io;
use std::pin::Pin;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::Duration;

use arrow_flight::flight_service_server::FlightServiceServer;
use axum::body::Body;
use axum::extract::{Request, State};
use axum::http::header::{AUTHORIZATION, CONTENT_TYPE};
use axum::middleware::{Next, from_fn_with_state};
use axum::response::{IntoResponse, Response};
use axum::routing::post;
use futures::{StreamExt, TryFutureExt};
use http_body::Frame;
use http_body_util::BodyExt;
use pinrank_core::api::MAX_REQUEST_BYTES;
use pinrank_core::{Error, Result};
use pinrank_rpc::{Authenticator, Caller, Role, Stream, grpc};
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio::sync::mpsc;
use tokio::time::sleep;
use tokio_stream::wrappers::ReceiverStream;
use tokio_util::sync::CancellationToken;
use tonic::transport::Server;
use tonic::transport::server::Connected;
use tonic::{Code, Status};

use self::progress::{ReadCounter, report_progress};
use self::service::Service;
use crate::coordinator::Coordinator;
use crate::reply::attach_guard;
use crate::request_body::receive_body;

/// Any call but `DoPut` has one request and a small envelope.
const MAX_MESSAGE_BYTES: usize = MAX_REQUEST_BYTES + 4096;
/// Detects an unreachable client whose stream still holds a lease and buffers.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(60);
/// A node that resumes from a pause finds the calls that timed out meanwhile. Beyond this number
/// (20 by default), `h2` closes the connection, which fails its other calls too.
const MAX_QUEUED_CANCELLED_CALLS: usize = 4096;
/// How long a stopping node refuses new calls before it closes connections. Unlike a closed
/// connection, a refusal tells the client that its call had no effect.
const REFUSAL_DURATION: Duration = Duration::from_millis(250);

/// Serves `connections` until `shutdown` is cancelled and the open calls have ended. A node without
/// the coordinator role serves only `DoPut`, so that large writes can bypass the coordinators.
pub(crate) async fn serve_flight(
    coordinator: Arc<Coordinator>,
    has_coordinator_role: bool,
    authenticator: Authenticator,
    connections: mpsc::Receiver<Stream>,
    shutdown: CancellationToken,
) {
    let get_route = post(get::serve_get).with_state(coordinator.clone());
    let put_route = post(put::serve_put).with_state((coordinator.clone(), authenticator.clone()));
    let guard_state = (coordinator.clone(), authenticator.clone(), shutdown.clone());
    let service = FlightServiceServer::new(Service { coordinator, authenticator });
    let routes = axum::Router::new().route("/arrow.flight.protocol.FlightService/DoPut", put_route);
    let routes = match has_coordinator_role {
        true => routes
            .route("/arrow.flight.protocol.FlightService/DoGet", get_route)
            .fallback_service(service.max_decoding_message_size(MAX_MESSAGE_BYTES)),
        false => routes.fallback(async || -> Response {
            grpc::convert_to_status(Error::unavailable("this node is not a coordinator"))
                .into_http()
        }),
    };
    let routes = routes.layer(from_fn_with_state(guard_state, guard_call));
    let connections = ReceiverStream::new(connections)
        .map(|stream| io::Result::Ok(Connection(stream, ReadCounter::default())));
    let outcome = Server::builder()
        .max_frame_size(grpc::HTTP2_FRAME_BYTES)
        .initial_stream_window_size(grpc::HTTP2_STREAM_WINDOW_BYTES)
        .initial_connection_window_size(grpc::HTTP2_CONNECTION_WINDOW_BYTES)
        .http2_keepalive_interval(Some(KEEPALIVE_INTERVAL))
        .http2_keepalive_timeout(Some(KEEPALIVE_INTERVAL))
        .http2_max_pending_accept_reset_streams(Some(MAX_QUEUED_CANCELLED_CALLS))
        .add_routes(routes.into())
        .serve_with_incoming_shutdown(connections, async {
            shutdown.cancelled().await;
            sleep(REFUSAL_DURATION).await;
        })
        .await;
    if let Err(error) = outcome {
        tracing::error!(%error, "the Flight server stopped");
    }
}

/// Authenticates a call before its body is read, and gives tonic's own errors an error code.
async fn guard_call(
    State((coordinator, authenticator, shutdown)): State<(
        Arc<Coordinator>,
        Authenticator,
        CancellationToken,
    )>,
    request: Request,
    next: Next,
) -> Response {
    let reports_progress = request.headers().contains_key(grpc::PROGRESS_HEADER)
        && request.uri().path().ends_with("/DoAction");
    let reads = request.extensions().get::<ReadCounter>().filter(|_| reports_progress).cloned();
    let call = async move {
        let header = request.headers().get(AUTHORIZATION).map(|value| value.as_bytes());
        let caller = authenticator.authorize_header(header, Role::Read)?;
        if shutdown.is_cancelled() {
            return Err(Error::unavailable("the node is shutting down"));
        }
        let response = match request.uri().path().rsplit('/').next() {
            Some("DoPut" | "DoExchange" | "Handshake") => next.run(request).await,
            _ => run_unary_call(&coordinator, caller, request, next).await?,
        };
        match Status::from_header_map(response.headers()) {
            Some(status) if status.code() == Code::OutOfRange => {
                Err(Error::invalid_argument(status.message()))
            }
            _ => Ok(response),
        }
    };
    let call = call.unwrap_or_else(|error| grpc::convert_to_status(error).into_http());
    match reads {
        Some(reads) => report_progress(call, reads).await,
        None => call.await,
    }
}

/// Runs a call that has one request, within the coordinator's memory budget.
async fn run_unary_call(
    coordinator: &Coordinator,
    caller: Caller,
    request: Request,
    next: Next,
) -> Result<Response> {
    let (mut parts, body) = request.into_parts();
    let reservation = coordinator.reserve_memory(caller.token_id, 0)?;
    let body = receive_body(body, MAX_MESSAGE_BYTES, &reservation).await?;
    let covers_reply =
        ["/GetFlightInfo", "/DoAction"].iter().any(|method| parts.uri.path().ends_with(method));
    parts.extensions.insert(caller);
    parts.extensions.insert(reservation.clone());
    let response = next.run(Request::from_parts(parts, body)).await;
    if !covers_reply {
        return Ok(response);
    }
    let charge_frame =
        move |frame: Frame<_>| frame.map_data(|bytes| attach_guard(bytes, reservation.clone()));
    Ok(response.map(|body| Body::new(body.map_frame(charge_frame))))
}

fn create_response(body: Result<Body>) -> Response {
    match body {
        Ok(body) => ([(CONTENT_TYPE, "application/grpc")], body).into_response(),
        Err(error) => grpc::convert_to_status(error).into_http(),
    }
}

/// Implements tonic's [`Connected`] for a foreign type.
struct Connection(Stream, ReadCounter);

impl Connected for Connection {
    type ConnectInfo = ReadCounter;

    fn connect_info(&self) -> ReadCounter {
        self.1.clone()
    }
}

impl AsyncRead for Connection {
    fn poll_read(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        buffer: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_read(context, buffer).map_ok(|()| self.1.count_read())
    }
}

impl AsyncWrite for Connection {
    fn poll_write(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        bytes: &[u8],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write(context, bytes)
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        context: &mut Context,
        slices: &[io::IoSlice],
    ) -> Poll<io::Result<usize>> {
        Pin::new(&mut self.0).poll_write_vectored(context, slices)
    }

    fn is_write_vectored(&self) -> bool {
        self.0.is_write_vectored()
    }

    fn poll_flush(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_flush(context)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, context: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut self.0).poll_shutdown(context)
    }
}
