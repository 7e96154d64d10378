//! HTTP on the peer port, where a host serves its [`Report`] and its [`TicketRequest`] while its etcd
//! member is stopped.
//!
//! Holding that port also proves that the member is not running.

use std::collections::BTreeMap;
use std::convert::Infallible;
use std::io;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use anyhow::Result;
use futures::future::join_all;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Request, Response, StatusCode};
use hyper_util::rt::TokioIo;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use tokio::io::{AsyncRead, AsyncWrite};
use tokio::net::TcpListener;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use tokio_rustls::TlsAcceptor;

use super::decision::{Member, PeerUrl, Report};
use super::wal::MemberJson;
use super::witness::TicketRequest;
use crate::host::hosts::Address;
use crate::host::tls::MutualTls;

const REPORT_PATH: &str = "/pinrank/v1/report";
const TICKET_REQUEST_PATH: &str = "/pinrank/v1/ticket-request";
const REQUEST_TIMEOUT: Duration = Duration::from_secs(2);
/// etcd reads its whole database to compute a hash.
const HASH_TIMEOUT: Duration = Duration::from_secs(120);
const HASH_RETRY_DELAY: Duration = Duration::from_millis(100);
const MAX_HASH_ATTEMPTS: usize = 10;
const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

pub struct PeerPort {
    client: reqwest::Client,
    acceptor: Option<TlsAcceptor>,
}

/// This host's request for a ticket, and the first answer to it.
#[derive(Clone)]
pub struct TicketExchange {
    request: Option<TicketRequest>,
    answer: Arc<OnceLock<u64>>,
}

impl TicketExchange {
    pub fn new(request: Option<TicketRequest>) -> Self {
        Self { request, answer: Arc::default() }
    }

    pub fn get_answer(&self) -> Option<u64> {
        self.answer.get().copied()
    }

    /// Returns `None` unless `path` has an answer to the request, whose nonce excludes a delayed
    /// answer to an earlier start.
    fn receive_answer(&self, path: &str) -> Option<()> {
        let ticket = path.strip_prefix(&format_answer_prefix(self.request?.nonce))?.parse().ok()?;
        self.answer.set(ticket).ok()
    }
}

/// The ticket follows it.
fn format_answer_prefix(nonce: u64) -> String {
    format!("/pinrank/v1/tickets/{nonce}/")
}

/// The answers of the other hosts.
#[derive(Default)]
pub struct Inspection {
    pub reports: BTreeMap<PeerUrl, Report>,
    /// Says for each other host why it has no report.
    pub failures: Vec<String>,
}

/// Covers the records after `compact_revision`, and those that were current at that revision.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct DatabaseHash {
    pub hash: u32,
    pub compact_revision: i64,
}

impl PeerPort {
    pub fn new(tls: Option<MutualTls>) -> Result<Self> {
        let builder = reqwest::Client::builder()
            .no_proxy()
            .http1_only()
            .pool_max_idle_per_host(0)
            .timeout(REQUEST_TIMEOUT);
        let (builder, acceptor) = match tls {
            Some(tls) => (builder.use_preconfigured_tls(tls.client), Some(tls.acceptor)),
            None => (builder.tls_certs_only([]), None),
        };
        Ok(Self { client: builder.build()?, acceptor })
    }

    pub async fn bind(listen_address: &Address) -> io::Result<TcpListener> {
        TcpListener::bind(format!("{}:{}", listen_address.host, listen_address.get_peer_port()))
            .await
    }

    /// Serves the current value of `report`, and `exchange`, until the future is dropped.
    pub async fn serve_requests(
        &self,
        listener: &TcpListener,
        report: Option<watch::Receiver<Report>>,
        exchange: &TicketExchange,
    ) -> Infallible {
        let mut connections = JoinSet::new();
        loop {
            while connections.try_join_next().is_some() {}
            let Ok((stream, _)) = listener.accept().await else {
                sleep(ACCEPT_RETRY_DELAY).await;
                continue;
            };
            let (acceptor, report, exchange) =
                (self.acceptor.clone(), report.clone(), exchange.clone());
            connections.spawn(timeout(REQUEST_TIMEOUT, async move {
                match acceptor {
                    Some(acceptor) => {
                        answer_request(acceptor.accept(stream).await?, report, exchange).await
                    }
                    None => answer_request(stream, report, exchange).await,
                }
            }));
        }
    }

    pub async fn collect_reports(&self, urls: impl Iterator<Item = &PeerUrl>) -> Inspection {
        let requests = urls.map(async |url| (url, self.get_json(url, REPORT_PATH).await));
        let mut inspection = Inspection::default();
        for (url, result) in join_all(requests).await {
            match result {
                Ok(report) => drop(inspection.reports.insert(url.clone(), report)),
                Err(error) if error.downcast_ref().is_some_and(reqwest::Error::is_status) => {
                    inspection.failures.push(format!("{url}: etcd is running"));
                }
                Err(error) => inspection.failures.push(format!("{url}: {}", error.root_cause())),
            }
        }
        inspection
    }

    pub async fn fetch_ticket_request(&self, url: &str) -> Result<TicketRequest> {
        self.get_json(url, TICKET_REQUEST_PATH).await
    }

    pub async fn send_ticket(&self, url: &str, nonce: u64, ticket: u64) -> Result<()> {
        let request = self.client.put(format!("{url}{}{ticket}", format_answer_prefix(nonce)));
        Ok(request.send().await.map(drop)?)
    }

    /// Returns the membership that the running member at `url` has applied. It needs no quorum.
    pub async fn list_members(&self, url: &str) -> Result<Vec<Member>> {
        let members: Vec<MemberJson> = self.get_json(url, "/members").await?;
        Ok(members.iter().map(|member| member.to_member(member.id)).collect())
    }

    /// Returns the hash of the running member at `url` up to `revision`. Unlike the client port,
    /// the peer port of a learner answers this.
    pub async fn get_hash(&self, url: &str, revision: u64) -> Result<DatabaseHash> {
        let mut attempt_count = 0;
        loop {
            let request = self.client.get(format!("{url}/members/hashkv")).timeout(HASH_TIMEOUT);
            let response = request.body(format!(r#"{{"revision":{revision}}}"#)).send().await?;
            attempt_count += 1;
            // A member refuses a revision that it has not applied yet.
            if response.status().is_success() || attempt_count == MAX_HASH_ATTEMPTS {
                return Ok(serde_json::from_slice(&response.error_for_status()?.bytes().await?)?);
            }
            sleep(HASH_RETRY_DELAY).await;
        }
    }

    async fn get_json<T: DeserializeOwned>(&self, url: &str, path: &str) -> Result<T> {
        let response = self.client.get(format!("{url}{path}")).send().await?.error_for_status()?;
        Ok(serde_json::from_slice(&response.bytes().await?)?)
    }
}

async fn answer_request(
    stream: impl AsyncRead + AsyncWrite + Unpin,
    report: Option<watch::Receiver<Report>>,
    exchange: TicketExchange,
) -> Result<()> {
    let service = service_fn(|request: Request<_>| {
        let body = match request.uri().path() {
            REPORT_PATH => report.as_ref().map(|report| serde_json::to_string(&*report.borrow())),
            TICKET_REQUEST_PATH => exchange.request.as_ref().map(serde_json::to_string),
            path => exchange.receive_answer(path).map(|()| Ok(String::new())),
        };
        // Other members keep sending Raft messages to this port. They retry after this status.
        let mut refusal = Response::new(String::new());
        *refusal.status_mut() = StatusCode::SERVICE_UNAVAILABLE;
        std::future::ready(body.map_or(Ok(refusal), |body| body.map(Response::new)))
    });
    Ok(http1::Builder::new()
        .keep_alive(false)
        .serve_connection(TokioIo::new(stream), service)
        .await?)
}
