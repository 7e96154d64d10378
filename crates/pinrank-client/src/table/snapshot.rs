//! A leased version of a table.

use std::sync::Arc;
use std::time::Duration;

use futures::{TryStreamExt, stream};
use pinrank_core::api::{DescribeLease, PinnedSnapshot, ReadRequest, ReleaseLease, RenewLease};
use pinrank_core::{ErrorCode, LeaseId, Result};
use tokio::time::{sleep, timeout};
use tokio_util::task::AbortOnDropHandle;

use super::Reader;
use crate::Client;

/// A lease survives several failed renewals in a row.
const RENEWALS_PER_TTL: u32 = 5;
/// A proxy can pass any call to a silent coordinator, and no ping detects that. So a late renewal is
/// sent this many times before the next one is due.
const PROXIED_ATTEMPT_COUNT: u32 = 4;

impl Client {
    /// Attaches to an existing lease, for example after a restart, and renews it from now on.
    pub async fn open_snapshot(&self, lease: LeaseId) -> Result<Snapshot> {
        let (renew, describe) = (RenewLease { lease }, DescribeLease { lease });
        let (renewal, description) =
            tokio::join!(self.call_action(&renew), self.call_action(&describe));
        Ok(Snapshot::new(self.clone(), renewal.and(description)?))
    }

    /// Like [`Client::open_snapshot`], for the [`Snapshot::description`] of another process. The
    /// first renewal starts at once in the background, and a read reports a lease that has ended.
    pub fn attach_snapshot(&self, description: PinnedSnapshot) -> Snapshot {
        Snapshot::with_renewal_delay(self.clone(), description, Duration::ZERO)
    }
}

/// One version of a table, which a lease protects from garbage collection. It dereferences to a
/// [`Reader`] of that version.
///
/// A background task renews the lease until it is released or the last clone is dropped. Dropping
/// leaves the lease until its TTL passes, so that [`Client::open_snapshot`] can attach to it.
#[derive(Clone, Debug)]
pub struct Snapshot {
    reader: Reader,
    description: PinnedSnapshot,
    renewal_task: Arc<AbortOnDropHandle<()>>,
}

impl Snapshot {
    pub(super) fn new(client: Client, description: PinnedSnapshot) -> Self {
        let first_delay = Duration::from_secs(description.ttl_seconds) / RENEWALS_PER_TTL;
        Self::with_renewal_delay(client, description, first_delay)
    }

    fn with_renewal_delay(
        client: Client,
        description: PinnedSnapshot,
        first_delay: Duration,
    ) -> Self {
        let PinnedSnapshot { lease, table_id, ttl_seconds, .. } = description;
        let renewals = renew_lease_periodically(
            client.clone(),
            lease,
            Duration::from_secs(ttl_seconds),
            first_delay,
        );
        let request = ReadRequest {
            table: description.table.clone(),
            table_id: Some(table_id),
            lease: Some(lease),
            ..ReadRequest::default()
        };
        let renewal_task = Arc::new(AbortOnDropHandle::new(tokio::spawn(renewals)));
        Self { reader: Reader { client, request }, description, renewal_task }
    }

    /// Returns the leased version.
    pub fn version(&self) -> u64 {
        self.description.version
    }

    /// Returns the lease's ID.
    pub fn lease(&self) -> LeaseId {
        self.description.lease
    }

    /// Returns the table, the version and the lease.
    pub fn description(&self) -> &PinnedSnapshot {
        &self.description
    }

    /// Ends the lease, unless it has ended. Its open streams then fail with `LEASE_LOST`.
    pub async fn release(&self) -> Result<()> {
        self.renewal_task.abort();
        match self.client.call_action(&ReleaseLease { lease: self.lease() }).await {
            Err(error) if error.code != ErrorCode::LeaseLost => Err(error),
            _ => Ok(()),
        }
    }
}

impl std::ops::Deref for Snapshot {
    type Target = Reader;

    fn deref(&self) -> &Reader {
        &self.reader
    }
}

/// Renewals overlap, so that one sent to a silent coordinator does not delay the next. One that has
/// taken `ttl` can no longer keep the lease, and is abandoned.
async fn renew_lease_periodically(
    client: Client,
    lease: LeaseId,
    ttl: Duration,
    first_delay: Duration,
) {
    let ticks = stream::unfold(first_delay, |delay| async move {
        sleep(delay).await;
        Some((Ok(()), ttl / RENEWALS_PER_TTL))
    });
    let renewals = ticks.try_for_each_concurrent(None, |()| async {
        match timeout(ttl, renew_lease(&client, lease, ttl / RENEWALS_PER_TTL)).await {
            Ok(Err(error))
                if matches!(error.code, ErrorCode::LeaseLost | ErrorCode::Unauthenticated) =>
            {
                Err(error)
            }
            _ => Ok(()),
        }
    });
    if let Err(error) = renewals.await {
        tracing::warn!(%lease, %error, "stopped renewing a lease");
    }
}

/// Returns the first outcome of the attempts that start within `period`.
async fn renew_lease(client: &Client, lease: LeaseId, period: Duration) -> Result<()> {
    let (renewal, attempt_timeout) = (RenewLease { lease }, period / PROXIED_ATTEMPT_COUNT);
    let repeat_renewal = async {
        sleep(attempt_timeout).await;
        for _ in 1..PROXIED_ATTEMPT_COUNT {
            if let Ok(outcome) = timeout(attempt_timeout, client.call_action(&renewal)).await {
                return Some(outcome);
            }
        }
        None
    };
    tokio::select! {
        outcome = client.call_action(&renewal) => outcome.map(drop),
        Some(outcome) = repeat_renewal, if client.is_flight_only => outcome.map(drop),
    }
}
