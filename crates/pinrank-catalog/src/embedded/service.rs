//! Authenticates gRPC calls and routes them to the local backend.

use std::convert::Infallible;
use std::sync::Arc;
use std::task::{Context, Poll};

use futures::future::BoxFuture;
use futures::{FutureExt, Stream, StreamExt, TryFutureExt};
use prost::Message;
use rand::distr::{Alphanumeric, SampleString};
use tokio_util::sync::CancellationToken;
use tonic::body::Body;
use tonic::codegen::http;
use tonic::server::Grpc;
use tonic::{Status, Streaming};
use tonic_prost::ProstCodec;
use tower::{Service, service_fn};

use crate::backend::{Backend, CallError, Request, Response};
use crate::etcd::status::AUTHENTICATION_FAILED;
use crate::etcd::wire;
use crate::local::LocalBackend;
use crate::{CatalogLeaseId, Credential, KeyRange, WatchUpdate};

const TOKEN_LENGTH: usize = 32;

type HttpRequest = http::Request<Body>;
type HttpResponse = http::Response<Body>;

#[derive(Clone)]
pub(super) struct CatalogService {
    backend: LocalBackend,
    /// Secrets are compared as `blake3::Hash`, whose equality takes constant time.
    credential_hash: blake3::Hash,
    /// Valid until the server stops.
    token: Arc<str>,
    shutdown: CancellationToken,
}

impl CatalogService {
    pub(super) fn new(
        backend: LocalBackend,
        credential: &Credential,
        shutdown: CancellationToken,
    ) -> Self {
        let credential_hash = hash_credential(&credential.user, &credential.password);
        let token = Alphanumeric.sample_string(&mut rand::rng(), TOKEN_LENGTH).into();
        Self { backend, credential_hash, token, shutdown }
    }

    async fn route_request(self, request: HttpRequest) -> HttpResponse {
        let uri = request.uri().clone();
        let encode_lease = |response: Response| wire::LeaseResponse::from(response.into_lease());
        let decode_lease = |create_request: fn(CatalogLeaseId) -> Request| {
            move |lease: wire::LeaseRequest| Ok(create_request(CatalogLeaseId(lease.id)))
        };
        match uri.path() {
            // A connection can outlive the server, whose state is stale once the file is unlocked.
            _ if self.shutdown.is_cancelled() => {
                Status::unavailable("the catalog stopped").into_http()
            }
            wire::AUTHENTICATE_PATH => {
                serve_unary(request, |message| async { self.authenticate(message) }).await
            }
            _ if !self.has_valid_token(&request) => {
                Status::from(CallError::InvalidToken).into_http()
            }
            wire::RANGE_PATH => {
                let decode = |range: wire::RangeRequest| Ok(Request::Read(range.into()));
                let encode = |response: Response| wire::RangeResponse::from(response.into_range());
                self.serve_call(request, decode, encode).await
            }
            wire::TXN_PATH => {
                let decode = |message: wire::TxnRequest| message.try_into().map(Request::Transact);
                let encode = |reply: Response| wire::TxnResponse::from(reply.into_transaction());
                self.serve_call(request, decode, encode).await
            }
            wire::COMPACT_PATH => {
                let decode = |wire::CompactionRequest { revision }| Ok(Request::Compact(revision));
                self.serve_call(request, decode, drop).await
            }
            wire::LEASE_GRANT_PATH => self.serve_call(request, decode_grant, encode_lease).await,
            wire::LEASE_KEEP_ALIVE_PATH => {
                let handler = service_fn(|request| async {
                    let wire::LeaseRequest { id } = read_first_message(request).await?;
                    let reply = self.backend.call(&Request::RenewLease(CatalogLeaseId(id))).await?;
                    Ok::<_, Status>(tonic::Response::new(encode_lease(reply)))
                });
                Grpc::new(ProstCodec::default()).client_streaming(handler, request).await
            }
            wire::LEASE_TIME_TO_LIVE_PATH => {
                self.serve_call(request, decode_lease(Request::GetLeaseTtl), encode_lease).await
            }
            wire::LEASE_REVOKE_PATH => {
                self.serve_call(request, decode_lease(Request::RevokeLease), drop).await
            }
            wire::WATCH_PATH => {
                let handler = service_fn(|request| async {
                    let wire::WatchRequest { create } = read_first_message(request).await?;
                    self.open_watch(create).await.map(tonic::Response::new)
                });
                Grpc::new(ProstCodec::default()).streaming(handler, request).await
            }
            path => Status::unimplemented(format!("unsupported method {path}")).into_http(),
        }
    }

    fn authenticate(
        &self,
        request: wire::AuthenticateRequest,
    ) -> Result<wire::AuthenticateResponse, Status> {
        if hash_credential(&request.user, &request.password) != self.credential_hash {
            return Err(Status::invalid_argument(AUTHENTICATION_FAILED));
        }
        Ok(wire::AuthenticateResponse { token: self.token.to_string() })
    }

    fn has_valid_token(&self, request: &HttpRequest) -> bool {
        let token = request.headers().get(wire::TOKEN_HEADER);
        let expected_hash = blake3::hash(self.token.as_bytes());
        token.is_some_and(|token| blake3::hash(token.as_bytes()) == expected_hash)
    }

    async fn serve_call<Input: Message + Default + 'static, Output: Message + 'static>(
        &self,
        request: HttpRequest,
        decode: impl Fn(Input) -> Result<Request, Status>,
        encode: impl Fn(Response) -> Output,
    ) -> HttpResponse {
        let handler = |input| async { Ok(encode(self.backend.call(&decode(input)?).await?)) };
        serve_unary(request, handler).await
    }

    async fn open_watch(
        &self,
        request: wire::WatchCreateRequest,
    ) -> Result<impl Stream<Item = Result<wire::WatchResponse, Status>> + use<>, Status> {
        let range = KeyRange::from_wire(request.key, request.range_end);
        let start_revision = request.start_revision.max(1);
        let updates = self.backend.watch(&range, start_revision).await?;
        let responses = updates.map(move |update| match update {
            WatchUpdate::Events(events) => wire::WatchResponse {
                events: events.into_iter().map(Into::into).collect(),
                ..Default::default()
            },
            // The client only tests `compact_revision` for zero, so a lower bound suffices.
            WatchUpdate::Compacted => wire::WatchResponse {
                canceled: true,
                compact_revision: start_revision,
                ..Default::default()
            },
        });
        Ok(responses.map(Ok).take_until(self.shutdown.clone().cancelled_owned()))
    }
}

impl Service<HttpRequest> for CatalogService {
    type Response = HttpResponse;
    type Error = Infallible;
    type Future = BoxFuture<'static, Result<HttpResponse, Infallible>>;

    fn poll_ready(&mut self, _: &mut Context<'_>) -> Poll<Result<(), Infallible>> {
        Poll::Ready(Ok(()))
    }

    fn call(&mut self, request: HttpRequest) -> Self::Future {
        self.clone().route_request(request).map(Ok).boxed()
    }
}

/// A client keeps its request stream open while it waits for responses. The rest of the stream is read
/// in the background, because HTTP/2 limits the streams that a server may reset.
async fn read_first_message<T: Send + 'static>(
    request: tonic::Request<Streaming<T>>,
) -> Result<T, Status> {
    let mut messages = request.into_inner();
    let message = messages.message().await?;
    tokio::spawn(async move { messages.trailers().await });
    message.ok_or_else(|| Status::invalid_argument("the request stream has no message"))
}

async fn serve_unary<Input, Output, Reply>(
    request: HttpRequest,
    handler: impl Fn(Input) -> Reply,
) -> HttpResponse
where
    Input: Message + Default + 'static,
    Output: Message + 'static,
    Reply: Future<Output = Result<Output, Status>>,
{
    let service = service_fn(|request: tonic::Request<Input>| {
        handler(request.into_inner()).map_ok(tonic::Response::new)
    });
    Grpc::new(ProstCodec::default()).unary(service, request).await
}

fn decode_grant(request: wire::LeaseGrantRequest) -> Result<Request, Status> {
    let ttl_seconds = request.ttl_seconds.try_into().map_err(|_| {
        Status::invalid_argument(format!("lease TTL {} is out of range", request.ttl_seconds))
    })?;
    Ok(Request::GrantLease { ttl_seconds })
}

fn hash_credential(user: &str, password: &str) -> blake3::Hash {
    blake3::keyed_hash(blake3::hash(user.as_bytes()).as_bytes(), password.as_bytes())
}
