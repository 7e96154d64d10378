//! The connections to one coordinator, and the detection of its silence.

use std::io;
use std::time::Duration;

use arrow_flight::flight_service_client::FlightServiceClient;
use hyper_util::rt::TokioIo;
use pinrank_core::{Error, Result};
use pinrank_rpc::RpcClient;
use tokio::time::{Instant, sleep, timeout};
use tonic::transport::{Channel, Endpoint, Uri};

/// A call that lasts this long makes the client ping its coordinator, at this interval.
const PING_INTERVAL: Duration = Duration::from_millis(250);
/// New calls avoid a coordinator whose ping takes longer than this.
const SUSPICION_DELAY: Duration = Duration::from_millis(150);
/// Running calls leave a coordinator whose ping takes longer than this.
const PING_TIMEOUT: Duration = Duration::from_secs(2);

/// New calls avoid a coordinator for this long after it failed one. It may answer pings, but be
/// draining or cut off from the catalog.
const AVOIDANCE_DURATION: Duration = Duration::from_secs(10);

/// In order of preference.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Health {
    Healthy,
    RecentlyFailed,
    Silent,
}

pub(super) struct Coordinator {
    pub address: String,
    pub rpc_client: RpcClient,
    /// Has its own connections, so that a ping never queues behind a large request.
    ping_client: RpcClient,
    /// Concurrent calls share one ping.
    last_ping: tokio::sync::Mutex<Option<(Instant, Result<()>)>>,
    avoided_until: parking_lot::Mutex<Instant>,
    endpoint: Endpoint,
    channel: parking_lot::Mutex<Option<Channel>>,
}

impl Coordinator {
    pub fn new(address: String, rpc_client: RpcClient, ping_client: RpcClient) -> Result<Self> {
        // The connector adds TLS, so tonic sees a plaintext endpoint.
        let endpoint =
            Endpoint::from_shared(format!("http://{address}")).map_err(Error::invalid_argument)?;
        Ok(Self {
            address,
            rpc_client,
            ping_client,
            last_ping: None.into(),
            avoided_until: Instant::now().into(),
            endpoint,
            channel: None.into(),
        })
    }

    pub fn get_health(&self) -> Health {
        if self.rpc_client.is_suspect(&self.address) {
            Health::Silent
        } else if Instant::now() < *self.avoided_until.lock() {
            Health::RecentlyFailed
        } else {
            Health::Healthy
        }
    }

    pub fn record_failure(&self) {
        *self.avoided_until.lock() = Instant::now() + AVOIDANCE_DURATION;
        self.rpc_client.mark_suspect(&self.address);
    }

    pub fn get_flight_client(&self) -> FlightServiceClient<Channel> {
        let channel = self.channel.lock().get_or_insert_with(|| self.create_channel()).clone();
        FlightServiceClient::new(channel).max_decoding_message_size(usize::MAX)
    }

    fn create_channel(&self) -> Channel {
        let (rpc_client, address) = (self.rpc_client.clone(), self.address.clone());
        self.endpoint.connect_with_connector_lazy(tower::service_fn(move |_: Uri| {
            let (rpc_client, address) = (rpc_client.clone(), address.clone());
            async move {
                rpc_client.open_grpc_stream(&address).await.map(TokioIo::new).map_err(|error| {
                    // The error code tells the caller that its request was not sent.
                    io::Error::other(Error::unavailable(format!(
                        "cannot connect to {address}: {error}"
                    )))
                })
            }
        }))
    }

    pub async fn send_ping(&self, ping_timeout: Duration) -> Result<()> {
        let mut ping = std::pin::pin!(self.ping_client.ping(&self.address, ping_timeout));
        if let Ok(outcome) = timeout(SUSPICION_DELAY, &mut ping).await {
            return outcome;
        }
        self.rpc_client.mark_suspect(&self.address);
        ping.await
    }

    /// Returns when the coordinator misses a ping. This bounds a call without limiting how long a
    /// responsive coordinator may work on it.
    pub async fn wait_for_silence(&self) -> Error {
        loop {
            sleep(PING_INTERVAL).await;
            if let Err(error) = self.check_liveness().await {
                return error;
            }
        }
    }

    async fn check_liveness(&self) -> Result<()> {
        let mut last_ping = self.last_ping.lock().await;
        if let Some((_, outcome)) =
            last_ping.as_ref().filter(|(time, _)| time.elapsed() < PING_INTERVAL)
        {
            return outcome.clone();
        }
        let outcome = self.send_ping(PING_TIMEOUT).await;
        if outcome.is_err() {
            // After a partition, a new connection recovers sooner than TCP's retransmissions.
            self.channel.lock().take();
        }
        *last_ping = Some((Instant::now(), outcome.clone()));
        outcome
    }
}

/// Returns the `host:port` of a coordinator's URL, and whether it uses TLS.
pub(super) fn parse_url(url: &str) -> Result<(String, bool)> {
    let parse_parts = || {
        let uri: Uri = url.trim().parse().ok()?;
        let uses_tls = match uri.scheme_str()? {
            "grpc" | "grpc+tcp" => false,
            "grpc+tls" => true,
            _ => return None,
        };
        let host = uri.host().filter(|host| !host.is_empty() && uri.path() == "/")?;
        Some((format!("{host}:{}", uri.port()?), uses_tls))
    };
    parse_parts().ok_or_else(|| {
        Error::invalid_argument(format!(
            "URL '{url:.200}' is not grpc://HOST:PORT or grpc+tls://HOST:PORT"
        ))
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn url_needs_a_known_scheme_a_host_and_a_port() {
        assert_eq!(parse_url("grpc://host-a:7400"), Ok(("host-a:7400".into(), false)));
        assert_eq!(parse_url("grpc+tls://[::1]:7400/"), Ok(("[::1]:7400".into(), true)));
        for url in
            ["", "host:7400", "http://host:7400", "grpc://host", "grpc://:1", "grpc://host:1/path"]
        {
            assert!(parse_url(url).unwrap_err().message.contains("grpc://HOST:PORT"), "{url}");
        }
    }
}
