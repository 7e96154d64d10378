//! Sends the S3 requests for which `object_store` has no call, to URLs that it signs.

use std::time::Duration;

use object_store::aws::{AmazonS3, AmazonS3ConfigKey};
use object_store::client::{
    HttpClient, HttpConnector, HttpRequest, HttpRequestBody, HttpResponse, ReqwestConnector,
};
use object_store::path::Path;
use object_store::signer::{HeaderName, HeaderValue, Method, SignedUrlOptions, Signer};
use object_store::{ClientConfigKey, ClientOptions};
use pinrank_core::{Error, Result};
use pinrank_rpc::PROBE_PADDING;
use tokio::time::{Instant, sleep, timeout};

use super::convert_error;
use super::gate::{Gated, StoreGate};
use super::s3::{MAX_BACKOFF, create_bucket_client, parse_settings};
use crate::StorageConfig;

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
/// Shorter than that of other requests, because one of these may follow their failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
/// It ends before a server closes the connection of an incomplete request.
const PADDED_READ_TIMEOUT: Duration = Duration::from_secs(15);
const INITIAL_BACKOFF: Duration = Duration::from_millis(100);

pub(crate) struct SignedClient {
    /// The client for all other requests.
    pub bucket: AmazonS3,
    http_client: HttpClient,
    /// The value of `AWS_TIMEOUT`.
    pub request_timeout: Duration,
}

impl SignedClient {
    /// `prefix` is for error messages.
    pub fn new(bucket: &str, prefix: &str, config: &StorageConfig) -> Result<Self> {
        Self::with_gate(bucket, prefix, config, &StoreGate::default())
    }

    pub(super) fn with_gate(
        bucket: &str,
        prefix: &str,
        config: &StorageConfig,
        gate: &StoreGate,
    ) -> Result<Self> {
        let mut options = ClientOptions::new();
        for (key, value) in parse_settings(config) {
            if let AmazonS3ConfigKey::Client(key) = key {
                options = options.with_config(key, value);
            }
        }
        let http_client = Gated(ReqwestConnector::default(), gate.clone()).connect(&options);
        let timeout = options.get_config_value(&ClientConfigKey::Timeout).unwrap_or_default();
        Ok(Self {
            bucket: create_bucket_client(bucket, prefix, config, gate)?,
            http_client: http_client.map_err(Error::invalid_argument)?,
            request_timeout: humantime::parse_duration(&timeout)
                .map_err(Error::invalid_argument)?,
        })
    }

    /// Sends an idempotent request without a body, and returns the last reply whatever its status.
    pub async fn send_request(
        &self,
        method: Method,
        path: &Path,
        query: &[(&str, &str)],
    ) -> Result<HttpResponse> {
        self.send_request_with_headers(method, path, query, &[]).await
    }

    /// The names of `headers` must be in lower case.
    pub async fn send_request_with_headers(
        &self,
        method: Method,
        path: &Path,
        query: &[(&str, &str)],
        headers: &[(&'static str, &'static str)],
    ) -> Result<HttpResponse> {
        let request = self.create_request(method, path, query, headers).await?;
        let (deadline, mut backoff) = (Instant::now() + RETRY_TIMEOUT, INITIAL_BACKOFF);
        loop {
            let outcome = self.http_client.execute(request.clone()).await;
            if outcome.as_ref().is_ok_and(|reply| !Self::is_transient_failure(reply))
                || Instant::now() >= deadline
            {
                return outcome.map_err(Error::unavailable);
            }
            sleep(backoff.mul_f64(rand::random_range(0.5..1.0))).await;
            backoff = MAX_BACKOFF.min(backoff * 2);
        }
    }

    /// Reads the small object at `path` once, with a request and a reply of several packets: S3 repeats
    /// the padded parameter in a header. Fails only by a timeout. After any other fault, which may be a
    /// refusal of the padding, it returns false.
    pub async fn read_with_padding(&self, path: &Path) -> Result<bool> {
        let padding = String::from_utf8_lossy(PROBE_PADDING);
        let query = [("response-content-disposition", &*padding)];
        let read = async {
            let request = self.create_request(Method::GET, path, &query, &[]).await.ok()?;
            let reply = self.http_client.execute(request).await.ok()?;
            let is_success = reply.status().is_success();
            reply.into_body().bytes().await.ok().filter(|_| is_success)
        };
        timeout(PADDED_READ_TIMEOUT, read).await.map(|body| body.is_some()).map_err(|_| {
            Error::unavailable(format!(
                "no reply to a request of several packets within {PADDED_READ_TIMEOUT:?}"
            ))
        })
    }

    async fn create_request(
        &self,
        method: Method,
        path: &Path,
        query: &[(&str, &str)],
        headers: &[(&'static str, &'static str)],
    ) -> Result<HttpRequest> {
        let mut options = SignedUrlOptions::new().with_query(query.iter().copied());
        let mut request = HttpRequest::new(HttpRequestBody::empty());
        for &(name, value) in headers {
            let (name, value) = (HeaderName::from_static(name), HeaderValue::from_static(value));
            request.headers_mut().insert(&name, value.clone());
            options = options.with_signed_header(name, value);
        }
        let url = self.bucket.signed_url_opts(method.clone(), path, SIGNATURE_LIFETIME, &options);
        *request.uri_mut() =
            url.await.map_err(convert_error)?.as_str().parse().map_err(Error::internal)?;
        *request.method_mut() = method;
        Ok(request)
    }

    pub fn is_transient_failure(reply: &HttpResponse) -> bool {
        let status = reply.status();
        status == 429 || (status.is_server_error() && status != 501)
    }
}
