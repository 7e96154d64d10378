//! The connection to a cluster. Writes and actions use Flight; reads use the native protocol,
//! unless the URLs are those of a proxy.

mod abandonment;
mod balancer;
mod changes;
mod coordinator;
mod failover;
mod flight;
mod flight_read;
mod flight_stream;
mod load_target;
mod remote_plan;
mod table_ids;
mod write;

use std::sync::Arc;
use std::time::Duration;

use futures::future::select_ok;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use pinrank_rpc::{ClientTls, RpcClient};
use tokio::time::timeout;
use tonic::metadata::AsciiMetadataValue;

pub use self::changes::ChangeStream;
use self::coordinator::{Coordinator, parse_url};
use self::failover::CoordinatorSet;
use self::remote_plan::RemotePlanService;
use self::table_ids::KnownTableIds;
pub use self::write::WriteData;
use crate::{BlobFetcher, ResultStream, StreamOptions};

const CONNECT_TIMEOUT: Duration = Duration::from_secs(10);

/// The settings of a [`Client`].
#[derive(Clone)]
pub struct ClientOptions {
    /// The access token.
    pub token: String,
    /// The authorities to trust for `grpc+tls` URLs. The default is those of the operating system.
    pub tls: Option<ClientTls>,
    /// How long a call is retried after its first failure.
    pub retry_timeout: Duration,
    /// The limits of each result stream.
    pub stream: StreamOptions,
    /// The `HOST:PORT` of a fetch worker on the client's machine. While it answers, it receives the
    /// large writes instead of a random worker, so their rows cross the network once less.
    pub local_worker: Option<String>,
    /// The zone of the client's machine, whose workers its reads prefer. The default is the
    /// environment variable `PINRANK_ZONE`.
    pub zone: Option<String>,
}

impl ClientOptions {
    /// Returns the default settings with `token`.
    pub fn new(token: impl Into<String>) -> Self {
        Self {
            token: token.into(),
            tls: None,
            retry_timeout: Duration::from_secs(30),
            stream: StreamOptions::default(),
            local_worker: None,
            zone: std::env::var("PINRANK_ZONE").ok().filter(|zone| !zone.is_empty()),
        }
    }
}

/// A connection to a cluster. Clones share sockets and buffers.
#[derive(Clone)]
pub struct Client {
    coordinators: Arc<CoordinatorSet>,
    known_table_ids: Arc<KnownTableIds>,
    fetcher: BlobFetcher,
    authorization: AsciiMetadataValue,
    stream_options: StreamOptions,
    pub(crate) is_flight_only: bool,
    /// The arguments of [`Client::connect`].
    settings: Arc<(Vec<String>, ClientOptions)>,
}

impl Client {
    /// Connects to the coordinators at `urls`, which have one scheme: `grpc://HOST:PORT` or
    /// `grpc+tls://HOST:PORT`, or `flight` and `flight+tls` to make only Flight calls, which pass a gRPC
    /// proxy. Succeeds once one of them accepts the token.
    pub async fn connect(urls: &[impl AsRef<str>], options: ClientOptions) -> Result<Self> {
        let (client, coordinators) = Self::create_connections(urls, options)?;
        client.ping_any(&coordinators).await?;
        Ok(client)
    }

    /// Like [`Client::connect`], but does not wait for a coordinator, so an outage delays only the
    /// first call. It needs the context of a Tokio runtime.
    pub fn connect_lazily(urls: &[impl AsRef<str>], options: ClientOptions) -> Result<Self> {
        Ok(Self::create_connections(urls, options)?.0)
    }

    fn create_connections(
        urls: &[impl AsRef<str>],
        options: ClientOptions,
    ) -> Result<(Self, Vec<Arc<Coordinator>>)> {
        let settings =
            Arc::new((urls.iter().map(|url| url.as_ref().to_owned()).collect(), options.clone()));
        let (addresses, schemes): (Vec<_>, Vec<_>) =
            urls.iter().map(|url| parse_url(url.as_ref())).collect::<Result<_>>()?;
        let Some(&scheme) = schemes.first() else {
            return Err(Error::invalid_argument("at least one URL is required"));
        };
        if schemes.iter().any(|&other| other != scheme) {
            return Err(Error::invalid_argument("the URLs mix schemes, such as grpc and grpc+tls"));
        }
        let tls = match scheme.uses_tls {
            false if options.tls.is_some() => {
                return Err(Error::invalid_argument(
                    "a TLS authority is given, but the URLs use no TLS; use grpc+tls:// or flight+tls://",
                ));
            }
            false => None,
            true => Some(options.tls.map_or_else(|| ClientTls::load(None), Ok)?),
        };
        let token = options.token.trim();
        let mut authorization = AsciiMetadataValue::try_from(format!("Bearer {token}"))
            .map_err(|_| Error::unauthenticated("the token contains an invalid character"))?;
        authorization.set_sensitive(true);

        let [rpc_client, ping_client] =
            [(); 2].map(|()| RpcClient::new(token.to_owned(), tls.clone()));
        let create_coordinator = |address| {
            let coordinator = Coordinator::new(address, rpc_client.clone(), ping_client.clone())?;
            Ok(Arc::new(coordinator.with_scheme(scheme)))
        };
        let coordinators =
            addresses.into_iter().map(create_coordinator).collect::<Result<Vec<_>>>()?;
        coordinators.iter().for_each(|coordinator| coordinator.keep_connected());
        let client = Self {
            coordinators: Arc::new(CoordinatorSet::new(
                coordinators.clone(),
                options.retry_timeout,
            )),
            known_table_ids: Arc::default(),
            fetcher: BlobFetcher::new(rpc_client, options.zone.clone()),
            authorization,
            stream_options: options.stream,
            is_flight_only: scheme.is_flight_only,
            settings,
        };
        Ok((client, coordinators))
    }

    /// Connects to the same coordinators, with the same options and another token.
    pub async fn connect_with_token(&self, token: String) -> Result<Self> {
        let (urls, options) = &*self.settings;
        Self::connect(urls, ClientOptions { token, ..options.clone() }).await
    }

    /// Returns a client with the same connections and other limits for its result streams.
    pub fn with_stream_options(&self, stream_options: StreamOptions) -> Self {
        Self { stream_options, ..self.clone() }
    }

    /// Starts a search, a lookup or a scan. Blobs come directly from the fetch workers, except with
    /// `flight` URLs.
    pub async fn read_rows(&self, request: ReadRequest) -> Result<ResultStream> {
        if self.is_flight_only {
            return Box::pin(self.read_flight_rows(request)).await;
        }
        let service = Arc::new(RemotePlanService::new(self.clone()));
        let (fetcher, options) = (self.fetcher.clone(), self.stream_options);
        let open_timeout = options.progress_timeout.max(self.settings.1.retry_timeout);
        ResultStream::open_with_timeout(service, fetcher, request, options, open_timeout).await
    }

    /// Returns the first answer of any coordinator, which may be a refusal of the token.
    async fn ping_any(&self, coordinators: &[Arc<Coordinator>]) -> Result<()> {
        let mut pings = Vec::new();
        for coordinator in coordinators {
            pings.push(Box::pin(async {
                let outcome = match self.is_flight_only {
                    true => timeout(CONNECT_TIMEOUT, self.send_flight_ping(coordinator))
                        .await
                        .unwrap_or_else(|elapsed| Err(Error::unavailable(elapsed))),
                    false => coordinator.send_ping(CONNECT_TIMEOUT).await,
                };
                match outcome {
                    Err(error) if error.is_retryable() => Err(error),
                    answer => Ok(answer),
                }
            }));
        }
        select_ok(pings).await?.0
    }
}

impl std::fmt::Debug for Client {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.debug_struct("Client").finish_non_exhaustive()
    }
}
