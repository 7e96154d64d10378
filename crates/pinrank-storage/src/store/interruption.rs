//! Detects the attempts of an S3 request that the server may still carry out after the call.
//!
//! The client repeats such an attempt by itself, so even a successful call may have left one. This
//! layer also sees the headers of a reply, which `object_store` does not return.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
    ReqwestConnector,
};
use object_store::{ClientOptions, HeaderMap};
use parking_lot::Mutex;

/// A request extension that is set once an attempt has been sent and the store has not answered it.
#[derive(Clone, Default)]
pub(crate) struct InterruptionFlag(Arc<AtomicBool>);

impl InterruptionFlag {
    pub fn is_set(&self) -> bool {
        self.0.load(Ordering::SeqCst)
    }
}

/// A request extension that receives the headers of the last reply.
#[derive(Clone, Default)]
pub(crate) struct ReplyHeaders(Arc<Mutex<HeaderMap>>);

impl ReplyHeaders {
    pub fn take_headers(&self) -> HeaderMap {
        std::mem::take(&mut self.0.lock())
    }
}

/// Creates clients that set the [`InterruptionFlag`] and the [`ReplyHeaders`] of their requests.
#[derive(Debug)]
pub(super) struct ObservingConnector;

impl HttpConnector for ObservingConnector {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(ObservingService(ReqwestConnector::default().connect(options)?)))
    }
}

#[derive(Debug)]
struct ObservingService(HttpClient);

#[async_trait]
impl HttpService for ObservingService {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        let flag = request.extensions().get::<InterruptionFlag>().cloned();
        let headers = request.extensions().get::<ReplyHeaders>().cloned();
        let outcome = self.0.execute(request).await;
        if let (Some(headers), Ok(response)) = (headers, &outcome) {
            headers.0.lock().clone_from(response.headers());
        }
        let is_interrupted = match &outcome {
            // A gateway sends these when it has no reply of the store.
            Ok(response) => matches!(response.status().as_u16(), 502 | 504),
            Err(error) => error.kind() != HttpErrorKind::Connect,
        };
        if let Some(flag) = flag {
            flag.0.fetch_or(is_interrupted, Ordering::SeqCst);
        }
        outcome.map(remove_non_ascii_headers)
    }
}

/// `object_store` refuses a whole reply for such a value, as in a `Content-Disposition` file name.
fn remove_non_ascii_headers(mut response: HttpResponse) -> HttpResponse {
    let headers = response.headers().iter().filter(|(_, value)| value.to_str().is_err());
    for name in Vec::from_iter(headers.map(|(name, _)| name.clone())) {
        response.headers_mut().remove(name);
    }
    response
}
