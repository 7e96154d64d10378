//! The connections to one coordinator, and its health.

use std::future::pending;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::TryFutureExt;
use hyper_util::rt::TokioIo;
use pinrank_core::{Error, Result};
use pinrank_rpc::grpc::HTTP2_CONNECTION_WINDOW_BYTES;
use pinrank_rpc::policy::{HedgeBudget, PeerState};
use pinrank_rpc::{RpcClient, TCP_USER_TIMEOUT};
use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use tonic::transport::{Channel, Endpoint, Uri};

/// New calls avoid a coordinator for this long after it failed one. It may answer pings, but be
/// cut off from the search nodes or the workers.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);
/// HTTP/2 pings detect a connection that has died beyond a proxy, where TCP shows no fault.
const KEEPALIVE_INTERVAL: Duration = Duration::from_secs(10);
/// A ping can wait behind a request on a slow link. The node's reports of progress postpone it.
const MIN_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(30);
const MAX_KEEPALIVE_TIMEOUT: Duration = Duration::from_secs(900);
/// Unread streams then fill neither a connection's window nor nginx's limit of 128 streams.
const MAX_STREAMS_PER_CHANNEL: usize = 64;

/// In order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    RecentlyFailed,
    /// Its ping is late or reports a fault.
    Unresponsive,
}

pub(super) struct Coordinator {
    pub address: String,
    /// Whether it gets no native call. It may be a proxy, which knows the health of its own upstreams.
    pub is_flight_only: bool,
    pub rpc_client: RpcClient,
    /// The number of attempts that wait for it.
    pub pending_count: AtomicUsize,
    /// Has its own connections, so that a ping never queues behind a large request.
    ping_client: RpcClient,
    avoided_until: parking_lot::Mutex<Instant>,
    /// When it last answered an interactive search.
    answer_time: watch::Sender<Instant>,
    endpoint: Endpoint,
    channel: parking_lot::Mutex<Option<Channel>>,
    /// Result streams have their own connections, so that no action waits behind their rows. Each
    /// open stream holds a reference.
    stream_channels: parking_lot::Mutex<Vec<Arc<Channel>>>,
}

impl Coordinator {
    pub fn new(address: String, rpc_client: RpcClient, ping_client: RpcClient) -> Result<Self> {
        // The connector adds TLS, so tonic sees a plaintext endpoint.
        let endpoint =
            Endpoint::from_shared(format!("http://{address}")).map_err(Error::invalid_argument)?;
        Ok(Self {
            is_flight_only: false,
            ping_client,
            pending_count: AtomicUsize::new(0),
            address,
            rpc_client,
            avoided_until: Instant::now().into(),
            answer_time: watch::Sender::new(Instant::now()),
            endpoint,
            channel: None.into(),
            stream_channels: Vec::new().into(),
        })
    }

    pub fn with_scheme(self, scheme: UrlScheme) -> Self {
        Self { is_flight_only: scheme.is_flight_only, ..self }
    }

    /// Returns the connections to the node at `address`, with the same token and TLS settings.
    pub fn create_peer(&self, address: String) -> Result<Self> {
        Self::new(address, self.rpc_client.clone(), self.ping_client.clone())
    }

    pub fn keep_connected(&self) {
        if !self.is_flight_only {
            self.rpc_client.keep_connected(&self.address);
            self.ping_client.keep_connected(&self.address);
        }
    }

    pub fn get_health(&self) -> Health {
        let state = self.rpc_client.get_peer_state(&self.address);
        // A call that a hedge has replaced never reaches the end of `wait_for_silence`.
        if state == PeerState::Unreachable {
            self.discard_channel();
        }
        if state != PeerState::Responsive {
            Health::Unresponsive
        } else if Instant::now() < *self.avoided_until.lock() {
            Health::RecentlyFailed
        } else {
            Health::Healthy
        }
    }

    pub fn record_failure(&self) {
        *self.avoided_until.lock() = Instant::now() + AVOIDANCE_DURATION;
        if !self.is_flight_only {
            self.rpc_client.mark_suspect(&self.address);
        }
    }

    pub fn record_answer(&self) {
        self.answer_time.send_replace(Instant::now());
    }

    pub fn get_channel(&self, retry_timeout: Duration) -> Channel {
        self.channel.lock().get_or_insert_with(|| self.create_channel(retry_timeout, true)).clone()
    }

    /// Returns the channel for one result stream, which must keep the reference while it is open.
    pub fn get_stream_channel(&self, retry_timeout: Duration) -> Arc<Channel> {
        let mut channels = self.stream_channels.lock();
        let has_room =
            |channel: &&Arc<Channel>| Arc::strong_count(channel) <= MAX_STREAMS_PER_CHANNEL;
        channels.iter().find(has_room).cloned().unwrap_or_else(|| {
            let channel = Arc::new(self.create_channel(retry_timeout, true));
            channels.push(channel.clone());
            channel
        })
    }

    /// After a partition, a new connection recovers sooner than TCP's retransmissions. Running calls
    /// keep the old one.
    fn discard_channel(&self) {
        self.channel.lock().take();
        self.stream_channels.lock().clear();
    }

    /// A call that cannot be repeated waits for a paused coordinator for `retry_timeout`, so the
    /// channel outlasts such a pause. Unless it is shared, it also outlasts such a partition.
    pub fn create_channel(&self, retry_timeout: Duration, is_shared: bool) -> Channel {
        let keepalive_timeout = retry_timeout.clamp(MIN_KEEPALIVE_TIMEOUT, MAX_KEEPALIVE_TIMEOUT);
        let user_timeout = if is_shared { TCP_USER_TIMEOUT } else { keepalive_timeout };
        let endpoint = (self.endpoint.clone())
            .initial_connection_window_size(HTTP2_CONNECTION_WINDOW_BYTES)
            .http2_keep_alive_interval(KEEPALIVE_INTERVAL)
            .keep_alive_timeout(keepalive_timeout);
        let (rpc_client, address) = (self.rpc_client.clone(), self.address.clone());
        endpoint.connect_with_connector_lazy(tower::service_fn(move |_: Uri| {
            let (rpc_client, address) = (rpc_client.clone(), address.clone());
            async move {
                let stream = rpc_client.open_grpc_stream(&address, user_timeout).await;
                stream.map(TokioIo::new).map_err(|error| {
                    // The error code tells the caller that its request was not sent.
                    io::Error::other(Error::unavailable(format!(
                        "cannot connect to {address}: {error}"
                    )))
                })
            }
        }))
    }

    pub async fn send_ping(&self, ping_timeout: Duration) -> Result<()> {
        self.ping_client.ping(&self.address, ping_timeout).await
    }

    /// Returns when a ping is late or reports a fault. New calls then avoid the coordinator until it
    /// is responsive.
    pub async fn wait_until_late(&self) {
        if self.is_flight_only {
            return pending().await;
        }
        self.ping_client.wait_for_peer_state(&self.address, PeerState::Degraded).await;
        self.rpc_client.mark_suspect(&self.address);
    }

    /// Like [`Self::wait_until_late`], but pings only while no search has been answered for
    /// `ping_delay`. An answer shows as much as a ping, so a long queue causes no pings.
    pub async fn wait_until_answers_are_late(&self, ping_delay: Duration) {
        let (mut answer_times, mut silence_start) = (self.answer_time.subscribe(), Instant::now());
        loop {
            sleep_until(silence_start + ping_delay).await;
            tokio::select! {
                biased;
                Ok(time) = answer_times.wait_for(|&time| time > silence_start).map_ok(|time| *time) => silence_start = time,
                () = self.wait_until_late() => return,
            }
        }
    }

    pub async fn acquire_hedge(&self, budget: &HedgeBudget) {
        self.ping_client.acquire_hedge(&self.address, budget).await;
    }

    /// Returns when the coordinator misses a ping. This bounds a call without limiting how long a
    /// responsive coordinator may work on it.
    pub async fn wait_for_silence(&self) -> Error {
        if self.is_flight_only {
            return pending().await;
        }
        let error = self.ping_client.wait_for_failed_ping(&self.address).await;
        self.discard_channel();
        error
    }
}

/// Counts a call until it ends or is cancelled.
pub(super) struct PendingCall<'a>(&'a AtomicUsize);

impl<'a> PendingCall<'a> {
    pub fn new(pending_count: &'a AtomicUsize) -> Self {
        pending_count.fetch_add(1, Ordering::Relaxed);
        Self(pending_count)
    }
}

impl Drop for PendingCall<'_> {
    fn drop(&mut self) {
        self.0.fetch_sub(1, Ordering::Relaxed);
    }
}

#[derive(Clone, Copy, Debug, PartialEq)]
pub(super) struct UrlScheme {
    pub uses_tls: bool,
    pub is_flight_only: bool,
}

/// Returns the `host:port` and the scheme of a coordinator's URL.
pub(super) fn parse_url(url: &str) -> Result<(String, UrlScheme)> {
    let parse_parts = || {
        let uri: Uri = url.trim().parse().ok()?;
        let (uses_tls, is_flight_only) = match uri.scheme_str()? {
            "grpc" | "grpc+tcp" => (false, false),
            "grpc+tls" => (true, false),
            "flight" => (false, true),
            "flight+tls" => (true, true),
            _ => return None,
        };
        let host = uri.host().filter(|host| !host.is_empty() && uri.path() == "/")?;
        Some((format!("{host}:{}", uri.port()?), UrlScheme { uses_tls, is_flight_only }))
    };
    parse_parts().ok_or_else(|| {
        Error::invalid_argument(format!(
            "URL '{url:.200}' is not grpc://HOST:PORT or grpc+tls://HOST:PORT; for a proxy, the \
             scheme is flight or flight+tls"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_needs_a_known_scheme_a_host_and_a_port() {
        for (url, address, uses_tls, is_flight_only) in [
            ("grpc://host-a:7400", "host-a:7400", false, false),
            ("grpc+tls://[::1]:7400/", "[::1]:7400", true, false),
            ("flight+tls://proxy:443", "proxy:443", true, true),
        ] {
            let scheme = UrlScheme { uses_tls, is_flight_only };
            assert_eq!(parse_url(url), Ok((address.into(), scheme)));
        }
        for url in
            ["", "host:7400", "http://host:7400", "grpc://host", "grpc://:1", "grpc://host:1/path"]
        {
            assert!(parse_url(url).unwrap_err().message.contains("grpc://HOST:PORT"), "{url}");
        }
    }
}
