//! Keys that expire only by compare-and-swap. See journal/lease-expiry.md.
//!
//! etcd can revoke a lease that is being renewed, so no key that protects data is attached to one.
//! Such keys have a timer record instead. A restart rewrites the record, and [`run_timer_expiry`]
//! deletes the keys on the condition that the record has not been rewritten for its TTL.

mod expiry;

use std::time::Duration;

use pinrank_core::{LeaseId, Result};
use serde::{Deserialize, Serialize};

pub use self::expiry::run_timer_expiry;
use crate::{
    Catalog, CatalogLeaseId, ClusterClock, Compare, KeyRange, Operation, Transaction, encode_value,
};

const TIMER_PREFIX: &str = "cluster/timers/";
/// A timer does not run while its key with this suffix exists.
const SUSPENSION_SUFFIX: &str = "/suspension";
/// Followed by the first byte of a timer's ID. Ending a timer rewrites that key.
const FENCE_PREFIX: &str = "cluster/timer-fences/";

/// The value of a key under [`TIMER_PREFIX`].
#[derive(Clone, Serialize, Deserialize)]
enum TimerValue {
    Timer { definition: TimerDefinition, restarted_at_ms: u64 },
    Suspension,
}

#[derive(Clone, Serialize, Deserialize)]
struct TimerDefinition {
    id: LeaseId,
    ttl: Duration,
    keys: Vec<String>,
}

impl TimerDefinition {
    fn format_key(&self) -> String {
        format!("{TIMER_PREFIX}{}", self.id)
    }

    fn format_fence_key(&self) -> String {
        format!("{FENCE_PREFIX}{:02x}", self.id.0[0])
    }

    fn create_deletions(&self) -> impl Iterator<Item = Operation> {
        self.keys.iter().map(Operation::delete).chain([
            Operation::delete_prefix(self.format_key()),
            Operation::put(self.format_fence_key(), encode_value(&())),
        ])
    }
}

/// A handle to the timer that deletes some keys after a TTL. It has no state of its own, so any
/// node can create one with the same arguments.
pub struct ExpiryTimer {
    catalog: Catalog,
    clock: ClusterClock,
    definition: TimerDefinition,
}

impl ExpiryTimer {
    /// Creates a handle, without I/O.
    pub fn new(
        catalog: Catalog,
        clock: ClusterClock,
        id: LeaseId,
        ttl: Duration,
        keys: Vec<String>,
    ) -> Self {
        Self { catalog, clock, definition: TimerDefinition { id, ttl, keys } }
    }

    /// Runs `transaction`, which creates the keys, and starts the timer with it. Returns `false` if
    /// a comparison failed, which the end of another timer can also cause.
    pub async fn create_keys(&self, mut transaction: Transaction) -> Result<bool> {
        // The fence keeps a delayed duplicate from creating the keys again after their deletion.
        let fence = KeyRange::key(self.definition.format_fence_key());
        let revision = self.catalog.get_highest_revision();
        transaction.compares.push(Compare::unmodified_since(fence, revision));
        // A lease that follows the replacement of the secret counts as one of a valid token.
        transaction.compares.extend(self.catalog.get_state_guard());
        transaction.success.push(self.create_restart());
        Ok(self.catalog.transact_idempotent(transaction).await?.succeeded)
    }

    /// Restarts the TTL. Returns `false` if one of the keys has been deleted.
    pub async fn restart_ttl(&self) -> Result<bool> {
        self.restart_with(None).await
    }

    /// Stops the timer until `lease` ends, after which its whole TTL runs. So renewals of `lease`
    /// keep the keys without writes. Returns `false` if one of the keys has been deleted.
    pub async fn suspend_during(&self, lease: CatalogLeaseId) -> Result<bool> {
        let key = self.definition.format_key() + SUSPENSION_SUFFIX;
        let value = encode_value(&TimerValue::Suspension);
        self.restart_with(Some(Operation::put_with_lease(key, value, lease))).await
    }

    /// Deletes the keys and the timer. Succeeds also if they are already deleted.
    pub async fn delete_keys(&self) -> Result<()> {
        let transaction = Transaction::new([], self.definition.create_deletions());
        self.catalog.transact_idempotent(transaction).await.map(drop)
    }

    async fn restart_with(&self, operation: Option<Operation>) -> Result<bool> {
        let transaction = Transaction::new(
            self.definition.keys.iter().map(Compare::present),
            operation.into_iter().chain([self.create_restart()]),
        );
        Ok(self.catalog.transact_idempotent(transaction).await?.succeeded)
    }

    fn create_restart(&self) -> Operation {
        let (definition, restarted_at_ms) = (self.definition.clone(), self.clock.now_ms());
        let value = encode_value(&TimerValue::Timer { definition, restarted_at_ms });
        Operation::put(self.definition.format_key(), value)
    }
}
