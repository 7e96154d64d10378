//! A subscription to the newest version of every table.

use std::collections::{HashMap, HashSet, VecDeque};
use std::sync::Arc;

use futures::StreamExt;
use futures::future::{BoxFuture, OptionFuture};
use futures::stream::{self, BoxStream};
use pinrank_catalog::Mirror;
use pinrank_core::{ErrorCode, Result, TableId};
use tokio::sync::{oneshot, watch};
use tokio::time::{Instant, sleep, sleep_until};
use tokio_stream::StreamMap;
use tokio_stream::wrappers::WatchStream;

use crate::keys::REGISTRY_PREFIX;
use crate::tables::RETRY_DELAY;
use crate::{Snapshot, Tables};

const CONCURRENT_LOAD_COUNT: usize = 16;

/// The newest version that this node has seen of each table.
pub type HeadSnapshots = HashMap<TableId, Arc<Snapshot>>;

impl Tables {
    /// Follows all tables until the receiver is dropped. The first value has every table whose
    /// head is readable; the others are added when they become readable.
    pub async fn subscribe_heads(&self) -> Result<watch::Receiver<HeadSnapshots>> {
        let (heads, first_load) = self.prepare_head_subscription().await?;
        first_load.await;
        Ok(heads)
    }

    /// Like [`Self::subscribe_heads`], but reads no table: the value is empty until the returned
    /// future loads the heads.
    pub async fn prepare_head_subscription(
        &self,
    ) -> Result<(watch::Receiver<HeadSnapshots>, BoxFuture<'static, ()>)> {
        let registry = Mirror::start(self.catalog().clone(), REGISTRY_PREFIX).await?;
        let (heads, receiver) = watch::channel(HashMap::new());
        let publisher = HeadPublisher {
            tables: self.clone(),
            registry,
            heads,
            streams: StreamMap::new(),
            queued_ids: VecDeque::new(),
            loads: StreamMap::new(),
        };
        let first_load = async move {
            let (sender, receiver) = oneshot::channel();
            tokio::spawn(publisher.publish_heads(sender));
            let _ = receiver.await;
        };
        Ok((receiver, Box::pin(first_load)))
    }

    /// Keeps the head of every table cached, so that no request waits for a checkpoint and its log.
    /// Never returns.
    pub async fn follow_all_tables(&self) {
        loop {
            match self.subscribe_heads().await {
                Ok(_heads) => std::future::pending().await,
                Err(error) => tracing::warn!(%error, "cannot list the tables to follow"),
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

struct HeadPublisher {
    tables: Tables,
    /// Whether each table is dropped, by table ID.
    registry: Mirror<bool>,
    heads: watch::Sender<HeadSnapshots>,
    streams: StreamMap<TableId, WatchStream<Arc<Snapshot>>>,
    /// The tables whose heads are loaded next.
    queued_ids: VecDeque<TableId>,
    /// Each stream has one item. They are polled beside `streams`, so a slow load delays no head.
    loads: StreamMap<TableId, BoxStream<'static, Result<watch::Receiver<Arc<Snapshot>>>>>,
}

impl HeadPublisher {
    /// Drops `first_load` once the first load of each initial table has ended.
    async fn publish_heads(mut self, first_load: oneshot::Sender<()>) {
        let mut registry_changes = self.registry.subscribe();
        let mut initial_ids = HashSet::<_>::from_iter(self.reconcile_tables());
        let (mut first_load, mut retry_time) = (Some(first_load), None);
        loop {
            drop(first_load.take_if(|_| initial_ids.is_empty()));
            self.start_loads();
            tokio::select! {
                () = self.heads.closed() => return,
                Some((table_id, head)) = self.streams.next() => {
                    self.heads.send_modify(|heads| drop(heads.insert(table_id, head)));
                    continue;
                }
                Some((table_id, outcome)) = self.loads.next() => {
                    initial_ids.remove(&table_id);
                    if !self.finish_load(table_id, outcome) {
                        retry_time.get_or_insert(Instant::now() + RETRY_DELAY);
                    }
                    continue;
                }
                Ok(()) = registry_changes.changed() => {}
                Some(()) = OptionFuture::from(retry_time.map(sleep_until)) => retry_time = None,
            }
            let table_ids = self.reconcile_tables();
            initial_ids.retain(|table_id| table_ids.binary_search(table_id).is_ok());
        }
    }

    /// Removes the dropped tables, queues the others that have no head, and returns the sorted IDs
    /// of all that exist.
    fn reconcile_tables(&mut self) -> Vec<TableId> {
        let registry = self.registry.get_state();
        let live_entries = registry.entries.iter().filter(|(_, entry)| !entry.value);
        let table_ids: Vec<TableId> =
            live_entries.filter_map(|(key, _)| key.parse().ok()).collect();
        let is_dropped = |table_id: &TableId| table_ids.binary_search(table_id).is_err();
        self.heads.send_modify(|heads| {
            for (table_id, _) in heads.extract_if(|id, _| is_dropped(id)) {
                self.streams.remove(&table_id);
            }
        });
        for table_id in Vec::from_iter(self.loads.keys().copied().filter(is_dropped)) {
            self.loads.remove(&table_id);
        }
        self.queued_ids.retain(|table_id| !is_dropped(table_id));
        let known_ids: HashSet<_> =
            self.queued_ids.iter().chain(self.loads.keys()).copied().collect();
        let heads = self.heads.borrow();
        let is_new = |id: &&TableId| !heads.contains_key(id) && !known_ids.contains(id);
        self.queued_ids.extend(table_ids.iter().filter(is_new));
        table_ids
    }

    fn start_loads(&mut self) {
        while self.loads.len() < CONCURRENT_LOAD_COUNT
            && let Some(table_id) = self.queued_ids.pop_front()
        {
            let tables = self.tables.clone();
            let load = async move { tables.subscribe(table_id).await };
            self.loads.insert(table_id, stream::once(load).boxed());
        }
    }

    /// Returns false if the load must be repeated.
    fn finish_load(
        &mut self,
        table_id: TableId,
        outcome: Result<watch::Receiver<Arc<Snapshot>>>,
    ) -> bool {
        self.loads.remove(&table_id);
        match outcome {
            Ok(mut receiver) => {
                let head = receiver.borrow_and_update().clone();
                self.heads.send_modify(|heads| drop(heads.insert(table_id, head)));
                self.streams.insert(table_id, WatchStream::from_changes(receiver));
            }
            Err(error) if error.code == ErrorCode::NotFound => {}
            Err(error) => {
                tracing::warn!(%table_id, %error, "cannot load the head of a table");
                return false;
            }
        }
        true
    }
}
