//! Linearizable reads that concurrent requests share.

use std::collections::HashMap;
use std::sync::Arc;

use parking_lot::Mutex;
use pinrank_catalog::{Catalog, KeyValue};
use pinrank_core::{Error, Result};
use serde::de::DeserializeOwned;
use tokio::sync::oneshot;

type Waiter = oneshot::Sender<Result<Option<KeyValue>>>;

/// Keeps at most one read of each key in flight.
#[derive(Clone)]
pub(crate) struct SharedReader {
    catalog: Catalog,
    /// For each key with a read in flight, the callers that wait for the next read.
    waiters: Arc<Mutex<HashMap<String, Vec<Waiter>>>>,
}

impl SharedReader {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, waiters: Arc::default() }
    }

    /// Returns the value of `key` from a read that starts after this call. Joining a read that is
    /// already in flight could miss a write that was acknowledged before the call.
    pub async fn read_value<T: DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        let (sender, receiver) = oneshot::channel();
        let start_reads = |key: &String| {
            tokio::spawn(self.clone().serve_waiters(key.clone()));
            Vec::new()
        };
        self.waiters.lock().entry(key).or_insert_with_key(start_reads).push(sender);
        let entry =
            receiver.await.map_err(|_| Error::unavailable("the node is shutting down"))??;
        entry.map(|entry| entry.decode()).transpose()
    }

    async fn serve_waiters(self, key: String) {
        while let Some(batch) = self.take_waiters(&key) {
            let result = self.catalog.get(&key).await;
            for waiter in batch {
                // The caller may have been cancelled.
                let _ = waiter.send(result.clone());
            }
        }
    }

    /// Returns the callers for the next read or, if there are none, marks `key` as idle.
    fn take_waiters(&self, key: &str) -> Option<Vec<Waiter>> {
        let mut waiters = self.waiters.lock();
        let batch = std::mem::take(waiters.get_mut(key)?);
        if batch.is_empty() {
            waiters.remove(key);
            return None;
        }
        Some(batch)
    }
}
