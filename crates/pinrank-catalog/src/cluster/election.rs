//! Leader election on a catalog lease.

use std::time::Duration;

use futures::StreamExt;
use pinrank_core::Result;
use tokio::runtime::Handle;
use tokio::time::timeout;

use crate::{
    Catalog, CatalogLeaseId, Compare, KeyRange, Operation, RangeQuery, Transaction, encode_value,
};

const LEADER_PREFIX: &str = "cluster/leaders/";
const LEADER_TTL: Duration = Duration::from_secs(4);
/// Candidates wait for a random part of this, so that most find a new leader and write nothing.
const MAX_CAMPAIGN_DELAY: Duration = Duration::from_millis(500);

impl Catalog {
    /// Campaigns for the leadership of `name`, and runs `create_task()` whenever elected. The task
    /// is dropped when the leadership is lost or unconfirmed for 4 s. Returns when a task
    /// completes; returning or dropping the future resigns.
    ///
    /// Leadership is only a hint: two nodes can run the task at once, so its writes must be
    /// compare-and-swaps. A candidate that is not the leader holds one idle watch and no lease.
    pub async fn run_as_leader<F: Future>(
        &self,
        name: &str,
        mut create_task: impl FnMut() -> F,
    ) -> F::Output {
        let key = format!("{LEADER_PREFIX}{name}");
        loop {
            match self.acquire_leadership(&key).await {
                Ok(Some(lease)) => tokio::select! {
                    biased;
                    () = lease.renew_until_lost() => tracing::info!(name, "lost a leadership"),
                    output = create_task() => return output,
                },
                Ok(None) => {}
                Err(error) => tracing::debug!(%error, name, "cannot campaign for a leadership"),
            }
            self.sleep_between(Duration::ZERO, MAX_CAMPAIGN_DELAY).await;
        }
    }

    /// Creates `key` if it is absent. Otherwise returns `None` once it may have been deleted.
    async fn acquire_leadership(&self, key: &str) -> Result<Option<LeaderLease>> {
        let leader = self.read_range(RangeQuery::new(KeyRange::key(key))).await?;
        if leader.key_count > 0 {
            self.watch_range(KeyRange::key(key), leader.revision + 1).next().await;
            return Ok(None);
        }
        let lease = LeaderLease { id: self.grant_lease(LEADER_TTL).await?, catalog: self.clone() };
        let put = Operation::put_with_lease(key, encode_value(&()), lease.id);
        let result = self.transact(Transaction::new([Compare::absent(key)], [put])).await?;
        Ok(result.succeeded.then_some(lease))
    }
}

/// Revoked on drop, which also undoes a campaign whose outcome is unknown.
struct LeaderLease {
    catalog: Catalog,
    id: CatalogLeaseId,
}

impl LeaderLease {
    async fn renew_until_lost(&self) {
        let renew_after_interval = || async {
            self.catalog.sleep_with_jitter(LEADER_TTL / 4).await;
            self.catalog.renew_lease(self.id).await
        };
        while let Ok(Ok(())) = timeout(LEADER_TTL, renew_after_interval()).await {}
    }
}

impl Drop for LeaderLease {
    fn drop(&mut self) {
        // If there is no runtime or the call fails, the lease expires instead.
        let Ok(runtime) = Handle::try_current() else { return };
        let (catalog, id) = (self.catalog.clone(), self.id);
        runtime.spawn(async move { catalog.revoke_lease(id).await });
    }
}
