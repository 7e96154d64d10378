//! Collects the changes of the catalog's durable keys from a watch.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::StreamExt;
use pinrank_catalog::{Catalog, KeyRange, Revision, WatchStream, WatchUpdate};
use tokio::time::timeout;

use super::is_durable_key;
use super::object::ArchivedKey;

const WATCH_TIMEOUT: Duration = Duration::from_secs(3);

pub(super) fn select_all_keys() -> KeyRange {
    // etcd refuses an empty key, and every key starts with a letter.
    KeyRange::new("!", char::MAX)
}

/// The keys that have changed after `start` and up to `end`.
pub(super) struct ChangeWatch {
    pub start: Revision,
    end: Revision,
    keys: BTreeMap<String, ArchivedKey>,
    /// `None` once the watch has missed revisions.
    updates: Option<WatchStream>,
}

impl ChangeWatch {
    pub fn new(catalog: &Catalog, start: Revision) -> Self {
        let updates = Some(catalog.watch_range(select_all_keys(), start + 1));
        Self { start, end: start, keys: BTreeMap::new(), updates }
    }

    /// Returns once it has a change that no timer has caused, or has failed. It is cancel safe.
    pub async fn wait_for_write(&mut self) {
        while self.keys.keys().all(|key| key.starts_with("cluster/"))
            && self.receive_update().await.is_some()
        {}
    }

    /// Returns the changes up to a revision of at least `min_end`, which becomes the `start`. Returns
    /// `None` if the catalog does not deliver them.
    pub async fn take_delta(&mut self, min_end: Revision) -> Option<(Revision, Vec<ArchivedKey>)> {
        // Each revision changes a key, so the watch reaches `min_end` without another write.
        while self.end < min_end {
            timeout(WATCH_TIMEOUT, self.receive_update()).await.ok()??;
        }
        self.start = self.end;
        Some((self.end, std::mem::take(&mut self.keys).into_values().collect()))
    }

    async fn receive_update(&mut self) -> Option<()> {
        let Some(WatchUpdate::Events(events)) = self.updates.as_mut()?.next().await else {
            self.updates = None;
            return None;
        };
        for event in events {
            self.end = event.revision();
            if is_durable_key(event.key()) {
                self.keys.insert(event.key().to_owned(), event.into());
            }
        }
        Some(())
    }
}
