//! Keeps a node from using a bucket that it has not verified. See journal/store-outage-start.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use async_trait::async_trait;
use object_store::ClientOptions;
use object_store::client::{
    HttpClient, HttpConnector, HttpError, HttpErrorKind, HttpRequest, HttpResponse, HttpService,
};

/// While it is closed, every request to the store fails as in an outage. Clones share the state.
#[derive(Clone, Debug, Default)]
pub struct StoreGate(Arc<AtomicBool>);

impl StoreGate {
    /// Returns whether the store's verification is deferred.
    pub fn is_closed(&self) -> bool {
        self.0.load(Ordering::Acquire)
    }

    /// Closes or opens the gate.
    pub fn set_closed(&self, is_closed: bool) {
        self.0.store(is_closed, Ordering::Release);
    }
}

/// Puts a connector or a client behind a gate.
#[derive(Debug)]
pub(super) struct Gated<T>(pub T, pub StoreGate);

impl<C: HttpConnector> HttpConnector for Gated<C> {
    fn connect(&self, options: &ClientOptions) -> object_store::Result<HttpClient> {
        Ok(HttpClient::new(Gated(self.0.connect(options)?, self.1.clone())))
    }
}

#[async_trait]
impl HttpService for Gated<HttpClient> {
    async fn call(&self, request: HttpRequest) -> Result<HttpResponse, HttpError> {
        if self.1.is_closed() {
            let error = std::io::Error::other("the store has not answered since this node started");
            return Err(HttpError::new(HttpErrorKind::Connect, error));
        }
        self.0.execute(request).await
    }
}
