//! A catalog in this process: the in-memory backend and the core of the embedded server.
//!
//! Writes are applied in memory in order and then queued for storage. No reply or watch event
//! reveals a change before it is durable.

mod history;
mod leases;
mod store;

use std::sync::Arc;

use async_trait::async_trait;
use futures::StreamExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};

use self::store::Store;
pub(crate) use self::store::{Change, DurableState};
use crate::backend::{Backend, CallError, CallResult, Request, Response};
use crate::{KeyRange, Revision, WatchStream, WatchUpdate};

/// The changes of one request, whose reply waits for [`acknowledge`](Self::acknowledge).
pub(crate) struct PendingCommit {
    pub(crate) changes: Vec<Change>,
    pub(crate) revision: Revision,
    durable_revision: watch::Sender<Revision>,
    completion: oneshot::Sender<()>,
}

impl PendingCommit {
    /// Reports that this commit and all before it are durable. Must be called in queue order.
    pub(crate) fn acknowledge(self) {
        let revision = self.revision;
        self.durable_revision.send_if_modified(|old| std::mem::replace(old, revision) != revision);
        let _ = self.completion.send(());
    }
}

#[derive(Clone)]
pub(crate) struct LocalBackend {
    store: Arc<Mutex<Store>>,
    durable_revision: watch::Sender<Revision>,
    /// `None` if nothing is stored, so that every commit is acknowledged at once.
    commit_queue: Option<mpsc::Sender<PendingCommit>>,
}

impl LocalBackend {
    pub(crate) fn in_memory() -> Self {
        let (leases, entries) = (Vec::new(), Vec::new());
        Self::new(DurableState { revision: 1, last_lease_id: 0, leases, entries }, None)
    }

    pub(crate) fn new(
        state: DurableState,
        commit_queue: Option<mpsc::Sender<PendingCommit>>,
    ) -> Self {
        let durable_revision = watch::Sender::new(state.revision);
        Self { store: Arc::new(Mutex::new(Store::restore(state))), durable_revision, commit_queue }
    }

    /// Reads `durable_revision` under the store's lock, so that no compaction can pass it.
    fn apply_request(&self, store: &mut Store, request: &Request) -> CallResult<Response> {
        let durable_revision = *self.durable_revision.borrow();
        store.apply_request(request, durable_revision)
    }

    /// Runs `update`, and returns once everything that it changed or observed is durable.
    async fn commit_update<T>(
        &self,
        update: impl FnOnce(&mut Store) -> CallResult<T>,
    ) -> CallResult<T> {
        let permit = self.commit_queue.as_ref().map(mpsc::Sender::try_reserve).transpose();
        let permit =
            permit.map_err(|error| CallError::NotApplied(format!("commit queue: {error}")))?;
        let (completion, acknowledgment) = oneshot::channel();
        let result = {
            let mut store = self.store.lock();
            let result = update(&mut store);
            let commit = PendingCommit {
                changes: std::mem::take(&mut store.changes),
                revision: store.revision,
                durable_revision: self.durable_revision.clone(),
                completion,
            };
            match permit {
                Some(permit) => permit.send(commit),
                None => commit.acknowledge(),
            }
            result
        };
        acknowledgment.await.map_err(|_| CallError::Unknown("the catalog stopped".into()))?;
        result
    }

    /// Runs before each call, which replaces a timer: a client with a watch probes regularly.
    async fn expire_leases(&self) {
        if self.store.lock().find_expired_lease().is_none() {
            return;
        }
        let expiry = self.commit_update(|store| {
            while let Some(id) = store.find_expired_lease() {
                store.revoke_lease(id)?;
            }
            Ok(())
        });
        if let Err(error) = expiry.await {
            tracing::debug!(?error, "cannot expire catalog leases");
        }
    }

    /// Returns the first update from `next_revision` on, and the revision to continue from.
    async fn wait_for_update(
        self,
        range: KeyRange,
        next_revision: Option<Revision>,
    ) -> Option<(WatchUpdate, Option<Revision>)> {
        let mut next_revision = next_revision?;
        let mut revisions = self.durable_revision.subscribe();
        loop {
            let revision = *revisions.wait_for(|revision| *revision >= next_revision).await.ok()?;
            let update = self.store.lock().get_update(&range, next_revision, revision);
            next_revision = revision + 1;
            match update {
                Some(WatchUpdate::Compacted) => return Some((WatchUpdate::Compacted, None)),
                Some(update) => return Some((update, Some(next_revision))),
                None => {}
            }
        }
    }
}

#[async_trait]
impl Backend for LocalBackend {
    async fn call(&self, request: &Request) -> CallResult<Response> {
        // A caller that polls the in-memory catalog in a loop must not starve other tasks.
        tokio::task::consume_budget().await;
        self.expire_leases().await;
        let is_read_only = match request {
            Request::Read(_) | Request::RenewLease(_) | Request::GetLeaseTtl(_) => true,
            Request::Transact(transaction) => transaction.is_read_only(),
            _ => false,
        };
        if is_read_only {
            let result = self.apply_request(&mut self.store.lock(), request);
            // The end of a lease is reported only once it is durable.
            if !matches!(result, Err(CallError::LeaseNotFound)) {
                return result;
            }
        }
        self.commit_update(|store| self.apply_request(store, request)).await
    }

    async fn watch(&self, range: &KeyRange, from_revision: Revision) -> CallResult<WatchStream> {
        let (backend, range) = (self.clone(), range.clone());
        let updates = futures::stream::unfold(Some(from_revision), move |next_revision| {
            backend.clone().wait_for_update(range.clone(), next_revision)
        });
        Ok(updates.boxed())
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;
    use crate::{Compare, Operation, RangeQuery, Transaction};

    #[tokio::test]
    async fn reveals_a_write_only_after_it_is_durable() {
        let (sender, mut queue) = mpsc::channel(8);
        let backend = LocalBackend { commit_queue: Some(sender), ..LocalBackend::in_memory() };
        let range = KeyRange::key("key");
        let read = Request::Read(RangeQuery::new(range.clone()));
        let create = Transaction::new([Compare::absent("key")], [Operation::put("key", "value")]);
        let create = Request::Transact(create);
        let mut updates = backend.watch(&range, 2).await.unwrap();

        let (mut first_write, mut second_write) = (backend.call(&create), backend.call(&create));
        assert!((&mut first_write).now_or_never().is_none());
        assert!((&mut second_write).now_or_never().is_none());
        assert!(updates.next().now_or_never().is_none());
        assert_eq!(backend.call(&read).await.unwrap().into_range().key_count, 0);

        while let Ok(commit) = queue.try_recv() {
            commit.acknowledge();
        }
        assert!(first_write.await.unwrap().into_transaction().succeeded);
        assert!(!second_write.await.unwrap().into_transaction().succeeded);
        assert!(matches!(updates.next().await, Some(WatchUpdate::Events(_))));
        assert_eq!(backend.call(&read).await.unwrap().into_range().key_count, 1);
    }
}
