//! The open reads of one coordinator. A cursor is only a cache: a lost one is opened again.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{CursorId, Error, Result};
use tokio::time::{Instant, sleep};
use tokio_util::task::AbortOnDropHandle;

use super::read_ahead::BlockReader;

/// An assembler renews its cursor every second.
const CURSOR_TTL: Duration = Duration::from_secs(15);

#[derive(Clone, Default)]
pub(in crate::coordinator) struct Cursors(Arc<Mutex<HashMap<CursorId, Entry>>>);

struct Entry {
    reader: Arc<BlockReader>,
    renewal_time: Instant,
    _eviction_task: AbortOnDropHandle<()>,
}

impl Cursors {
    pub(super) fn insert_cursor(&self, id: CursorId, reader: BlockReader) {
        let (cursors, eviction) = (Arc::downgrade(&self.0), reader.wait_for_eviction());
        let _eviction_task = AbortOnDropHandle::new(tokio::spawn(async move {
            eviction.await;
            if let Some(cursors) = cursors.upgrade() {
                Self(cursors).remove_cursor(id);
            }
        }));
        let entry =
            Entry { reader: Arc::new(reader), renewal_time: Instant::now(), _eviction_task };
        self.0.lock().insert(id, entry);
    }

    pub(super) fn get_cursor(&self, id: CursorId) -> Result<Arc<BlockReader>> {
        let cursor = self.0.lock().get(&id).map(|entry| entry.reader.clone());
        cursor.ok_or_else(|| {
            Error::unavailable(format!("cursor {id} is not open on this coordinator"))
        })
    }

    pub(super) fn renew_cursor(&self, id: CursorId) {
        self.0.lock().entry(id).and_modify(|entry| entry.renewal_time = Instant::now());
    }

    pub(super) fn remove_cursor(&self, id: CursorId) {
        // Bound to a name, so that the ranking is freed after the lock is released.
        let _entry = self.0.lock().remove(&id);
    }

    /// Frees the cursors that clients abandoned without closing them. Never returns.
    pub async fn expire_abandoned(&self) {
        loop {
            sleep(CURSOR_TTL / 3).await;
            self.0.lock().retain(|_, entry| entry.renewal_time.elapsed() < CURSOR_TTL);
        }
    }
}
