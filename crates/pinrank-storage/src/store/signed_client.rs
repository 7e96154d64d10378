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
use tokio::time::{Instant, sleep};

use super::convert_error;
use super::gate::{Gated, StoreGate};
use super::s3::{MAX_BACKOFF, create_bucket_client, parse_settings};
use crate::StorageConfig;

const SIGNATURE_LIFETIME: Duration = Duration::from_secs(900);
/// Shorter than that of other requests, because one of these may follow their failure.
const RETRY_TIMEOUT: Duration = Duration::from_secs(10);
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

    pub fn is_transient_failure(reply: &HttpResponse) -> bool {
        let status = reply.status();
        status == 429 || (status.is_server_error() && status != 501)
    }
}
