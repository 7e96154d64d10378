//! Decides which writes may enter a table's commit queue.
//!
//! Takedowns enter at once. Other writes enter a few at a time, which bounds the work ahead of a
//! takedown. A write that others keep making stale gets exclusive access until it commits.

use std::collections::HashMap;
use std::hash::Hash;
use std::sync::{Arc, Weak};

use parking_lot::Mutex;
use tokio::sync::{RwLock, RwLockReadGuard, RwLockWriteGuard, Semaphore, SemaphorePermit};

use super::request::WriteClass;

const PERMIT_COUNT: u32 = 32;
const BULK_PERMIT_COUNT: u32 = 8;
/// After being stale this often, a write excludes all others but takedowns. So no segment is added.
pub(super) const STALE_COUNT_TO_EXCLUDE_WRITES: u32 = 2;
/// After this often, it also excludes small updates. By then only the few rows that they changed
/// remain to be read, so they wait for one round trip and one commit.
const STALE_COUNT_TO_EXCLUDE_UPDATES: u32 = 8;

pub(super) struct TableAdmission {
    writes: Semaphore,
    small_updates: RwLock<()>,
    small_takedowns: RwLock<()>,
}

/// Held from before a write's last preparation until its outcome is known.
#[derive(Default)]
pub(super) struct Permit<'a> {
    _writes: Option<SemaphorePermit<'a>>,
    _shared_lock: Option<RwLockReadGuard<'a, ()>>,
    _exclusive_updates: Option<RwLockWriteGuard<'a, ()>>,
    _exclusive_takedowns: Option<RwLockWriteGuard<'a, ()>>,
    /// Whether the holder should prepare again before it enters the queue.
    pub is_exclusive: bool,
}

impl Permit<'_> {
    /// Ends one attempt. An exclusive write excludes the other writes until it commits, because a
    /// compaction between two attempts would make its copies unusable. Takedowns may enter again.
    pub fn keep_exclusion(self) -> Self {
        let Self { _writes: writes, is_exclusive, .. } = self;
        Self { _writes: writes.filter(|_| is_exclusive), is_exclusive, ..Self::default() }
    }
}

impl Default for TableAdmission {
    fn default() -> Self {
        Self {
            writes: Semaphore::new(PERMIT_COUNT as usize),
            small_updates: RwLock::new(()),
            small_takedowns: RwLock::new(()),
        }
    }
}

impl TableAdmission {
    /// `kept` is the write's previous permit, after [`Permit::keep_exclusion`].
    pub async fn admit_write<'a>(
        &'a self,
        class: WriteClass,
        stale_count: u32,
        kept: Permit<'a>,
    ) -> Permit<'a> {
        let is_exclusive = stale_count >= STALE_COUNT_TO_EXCLUDE_WRITES;
        let permit_count = match class {
            WriteClass::SmallDelete => return Permit::default(),
            WriteClass::SmallTakedown => {
                return Permit {
                    _shared_lock: Some(self.small_takedowns.read().await),
                    ..Permit::default()
                };
            }
            WriteClass::SmallUpdate => {
                return Permit {
                    _shared_lock: Some(self.small_updates.read().await),
                    ..Permit::default()
                };
            }
            _ if is_exclusive => PERMIT_COUNT,
            WriteClass::SmallInput => 1,
            WriteClass::Restore | WriteClass::Bulk => BULK_PERMIT_COUNT,
        };
        let mut permit = kept;
        if !permit.is_exclusive {
            permit._writes = self.writes.acquire_many(permit_count).await.ok();
            permit.is_exclusive = is_exclusive;
        }
        if stale_count >= STALE_COUNT_TO_EXCLUDE_UPDATES {
            permit._exclusive_updates = Some(self.small_updates.write().await);
            if class == WriteClass::Restore {
                permit._exclusive_takedowns = Some(self.small_takedowns.write().await);
            }
        }
        permit
    }
}

/// Shares one value among the concurrent users of each key.
pub(super) struct SharedValues<K, V>(Mutex<HashMap<K, Weak<V>>>);

impl<K, V> Default for SharedValues<K, V> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<K: Eq + Hash, V: Default> SharedValues<K, V> {
    pub fn get_or_create(&self, key: K) -> Arc<V> {
        let mut values = self.0.lock();
        if let Some(value) = values.get(&key).and_then(Weak::upgrade) {
            return value;
        }
        if values.len() == values.capacity() {
            values.retain(|_, value| value.strong_count() > 0);
        }
        let value = Arc::default();
        values.insert(key, Arc::downgrade(&value));
        value
    }
}
