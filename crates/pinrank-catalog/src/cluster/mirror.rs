//! A watched local copy of a key prefix.

use std::collections::BTreeMap;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use pinrank_core::Result;
use serde::de::DeserializeOwned;
use tokio::sync::watch;

use super::{SharedTask, spawn_shared_task};
use crate::{Catalog, Event, KeyRange, KeyValue, Revision, WatchUpdate};

/// Spreads the listings of the nodes whose watches were all compacted by one failover.
const MAX_RELOAD_DELAY: Duration = Duration::from_secs(1);
/// The bounds of the time from the start of a replay to the listing that corrects it.
const MIN_CORRECTION_DELAY: Duration = Duration::from_secs(1);
const MAX_CORRECTION_DELAY: Duration = Duration::from_secs(10);

/// One decoded value of a [`Mirror`].
#[derive(Clone, Debug)]
pub struct MirrorEntry<T> {
    /// The value.
    pub value: T,
    /// The revision that last wrote the key.
    pub mod_revision: Revision,
}

/// The contents of a prefix at one revision.
#[derive(Clone, Debug)]
pub struct MirrorState<T> {
    /// The revision of the listing, or of the last change applied to it.
    pub revision: Revision,
    /// The entries, by key without the prefix.
    pub entries: BTreeMap<String, MirrorEntry<T>>,
}

impl<T: DeserializeOwned> MirrorEntry<T> {
    fn decode(entry: &KeyValue) -> Result<Self> {
        Ok(Self { value: entry.decode()?, mod_revision: entry.mod_revision })
    }
}

impl<T: DeserializeOwned> MirrorState<T> {
    pub(super) async fn load(catalog: &Catalog, prefix: &str) -> Result<Self> {
        let listing = catalog.list(prefix).await?;
        let mut entries = BTreeMap::new();
        for entry in &listing.entries {
            entries.insert(entry.key[prefix.len()..].to_owned(), MirrorEntry::decode(entry)?);
        }
        Ok(Self { revision: listing.revision, entries })
    }

    fn iter_revisions(&self) -> impl Iterator<Item = (&String, Revision)> {
        self.entries.iter().map(|(name, entry)| (name, entry.mod_revision))
    }
}

/// A local copy of a prefix whose values all decode as `T`.
///
/// Each state is the prefix at one revision, and revisions only increase. The last state is kept
/// while the catalog is unreachable or holds an undecodable value. The watch stops when the last
/// clone is dropped.
#[derive(Clone)]
pub struct Mirror<T> {
    replica: Arc<Replica<T>>,
    _task: SharedTask,
}

struct Replica<T> {
    catalog: Catalog,
    prefix: String,
    state: watch::Sender<Arc<MirrorState<T>>>,
}

impl<T: DeserializeOwned + Clone + Send + Sync + 'static> Mirror<T> {
    /// Lists `prefix` and starts to watch it.
    pub async fn start(catalog: Catalog, prefix: &str) -> Result<Self> {
        let state = MirrorState::load(&catalog, prefix).await?;
        Ok(Self::resume(catalog, prefix, state))
    }

    /// Starts to watch `prefix` from an earlier listing of it.
    pub(super) fn resume(catalog: Catalog, prefix: &str, state: MirrorState<T>) -> Self {
        let state = watch::Sender::new(Arc::new(state));
        let replica = Arc::new(Replica { catalog, prefix: prefix.to_owned(), state });
        Self { _task: spawn_shared_task(replica.clone().follow_catalog()), replica }
    }

    /// Returns the current state, which may lag behind the catalog.
    pub fn get_state(&self) -> Arc<MirrorState<T>> {
        self.replica.state.borrow().clone()
    }

    /// Returns the current value of `name`, which is a key without the prefix.
    pub fn get(&self, name: &str) -> Option<T> {
        self.replica.state.borrow().entries.get(name).map(|entry| entry.value.clone())
    }

    /// Returns a receiver that is notified when the entries change.
    pub fn subscribe(&self) -> watch::Receiver<Arc<MirrorState<T>>> {
        self.replica.state.subscribe()
    }

    /// Lists the prefix, and returns a state with every change acknowledged before the call.
    pub async fn refresh(&self) -> Result<Arc<MirrorState<T>>> {
        self.replica.reload_state().await?;
        Ok(self.get_state())
    }
}

impl<T: DeserializeOwned + Clone> Replica<T> {
    async fn follow_catalog(self: Arc<Self>) {
        let mut result = self.watch_until_compacted().await;
        loop {
            if let Err(error) = result {
                tracing::warn!(%error, prefix = self.prefix, "cannot update a catalog mirror");
            }
            self.catalog.sleep_between(Duration::ZERO, MAX_RELOAD_DELAY).await;
            result = self.reload_state().await;
            if result.is_ok() {
                result = self.watch_until_compacted().await;
            }
        }
    }

    /// A second member confirms listings but not events, so a listing follows each replay.
    async fn watch_until_compacted(&self) -> Result<()> {
        let (range, revision) = (KeyRange::prefix(&self.prefix), self.state.borrow().revision);
        let (mut updates, replays) = self.catalog.watch_with_replays(range, revision + 1);
        loop {
            let mut updates = pin!(updates.by_ref().take_until(async {
                replays.notified().await;
                self.catalog.sleep_between(MIN_CORRECTION_DELAY, MAX_CORRECTION_DELAY).await;
            }));
            while let Some(update) = updates.next().await {
                let WatchUpdate::Events(events) = update else { return Ok(()) };
                self.apply_events(&events)?;
            }
            // No event is applied meanwhile, so the watch cannot overtake the listing.
            self.reload_state().await?;
        }
    }

    async fn reload_state(&self) -> Result<()> {
        let loaded = Arc::new(MirrorState::<T>::load(&self.catalog, &self.prefix).await?);
        self.state.send_if_modified(|state| {
            if loaded.revision < state.revision {
                return false;
            }
            let has_changed = loaded.iter_revisions().ne(state.iter_revisions());
            *state = loaded;
            has_changed
        });
        Ok(())
    }

    fn apply_events(&self, events: &[Event]) -> Result<()> {
        let decode_event = |event: &Event| match event {
            Event::Put(entry) => MirrorEntry::decode(entry).map(Some),
            Event::Delete { .. } => Ok(None),
        };
        let entries = events.iter().map(decode_event).collect::<Result<Vec<_>>>()?;
        self.state.send_if_modified(|state| {
            // A refresh may already have passed these events.
            let old_revision = state.revision;
            let changes = std::iter::zip(events, entries);
            for (event, entry) in changes.filter(|(event, _)| event.revision() > old_revision) {
                let state = Arc::make_mut(state);
                let name = &event.key()[self.prefix.len()..];
                match entry {
                    Some(entry) => state.entries.insert(name.to_owned(), entry),
                    None => state.entries.remove(name),
                };
                state.revision = event.revision();
            }
            state.revision > old_revision
        });
        Ok(())
    }
}
