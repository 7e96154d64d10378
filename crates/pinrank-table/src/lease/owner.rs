//! The token behind a lease, and the limits that follow from it. See journal/scoped-tokens.md.

use std::collections::HashSet;
use std::time::{Duration, SystemTime};

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_catalog::Mirror;
use pinrank_core::{Error, Result, SnapshotId, TokenId};
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use super::Pin;
use super::exact::LeaseRecord;
use super::hold::{Hold, Holder, LeaseTerms};
use crate::Tables;
use crate::keys::{LEASE_PREFIX, TableKeys, format_head_key, parse_key_suffix};

/// Followed by the ID of a revoked token. No lease is granted to that token while the key exists.
pub const REVOKED_TOKEN_PREFIX: &str = "tokens/revoked/";
/// The revoking call has usually released the leases by then.
const RELEASE_DELAY: Duration = Duration::from_secs(2);
const CONCURRENT_RELEASE_COUNT: usize = 16;

/// Who requests a lease.
#[derive(Clone, Copy, Debug)]
pub struct LeaseRequester {
    /// The token of the request. Revoking it ends the lease.
    pub token_id: TokenId,
    /// Whether the lease belongs to one read, rather than to the token's holder.
    pub is_server_held: bool,
    /// The age after which no renewal succeeds.
    pub max_age: Option<Duration>,
    /// When the token expires, which ends the lease even if the cluster clock has stood still.
    pub token_expiry: Option<SystemTime>,
}

/// The stored form of a [`LeaseRequester`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct LeaseOwner {
    pub token_id: TokenId,
    pub is_server_held: bool,
    /// The cluster time at which the lease ends.
    pub deadline_ms: Option<u64>,
    /// The head at the grant. The lease reads the rows of later takedowns.
    start_version: u64,
}

impl Tables {
    /// Returns whether `token_id` was revoked before the call. Concurrent calls share a catalog read.
    pub async fn is_token_revoked(&self, token_id: TokenId) -> Result<bool> {
        let key = format!("{REVOKED_TOKEN_PREFIX}{token_id}");
        Ok(self.inner.reader.read_value::<TokenId>(key).await?.is_some())
    }

    /// Like [`Self::is_token_revoked`], and also returns the head of table `name` at the same revision.
    pub async fn read_revocation_and_head(
        &self,
        token_id: TokenId,
        name: &str,
    ) -> Result<(bool, Option<SnapshotId>)> {
        let keys = [format!("{REVOKED_TOKEN_PREFIX}{token_id}"), format_head_key(name)?];
        let [revocation, head] = self.inner.reader.read_entries(keys).await?;
        Ok((revocation.is_some(), head.map(|entry| entry.decode()).transpose()?))
    }

    /// Ends every lease of `token_id`. Call it after the token's revocation is in the catalog.
    pub async fn release_token_leases(&self, token_id: TokenId) -> Result<()> {
        self.release_leases_of(&HashSet::from([token_id])).await
    }

    /// Ends the leases of all revoked tokens, because a revoking call can be interrupted. Never returns.
    pub(super) async fn release_revoked_leases(self) {
        loop {
            if let Err(error) = self.follow_revocations().await {
                tracing::warn!(%error, "cannot release the leases of revoked tokens");
            }
            sleep(RELEASE_DELAY).await;
        }
    }

    async fn follow_revocations(&self) -> Result<()> {
        let mirror = Mirror::<TokenId>::start(self.catalog().clone(), REVOKED_TOKEN_PREFIX).await?;
        let (mut states, mut released_ids) = (mirror.subscribe(), HashSet::new());
        loop {
            let state = states.borrow_and_update().clone();
            let revoked_ids = HashSet::from_iter(state.entries.values().map(|entry| entry.value));
            if !revoked_ids.is_subset(&released_ids) {
                sleep(RELEASE_DELAY).await;
                self.release_leases_of(&revoked_ids).await?;
                released_ids = revoked_ids;
            }
            states.changed().await.map_err(Error::internal)?;
        }
    }

    async fn release_leases_of(&self, token_ids: &HashSet<TokenId>) -> Result<()> {
        let mut table_ids = HashSet::new();
        for entry in self.catalog().list(LEASE_PREFIX).await?.entries {
            table_ids.insert(entry.decode::<LeaseRecord>()?.snapshot.table_id);
        }
        for table_id in table_ids {
            let mut holds = self.list_holds(&TableKeys(table_id).hold_prefix()).await?;
            holds.retain(|hold| hold.get_token_id().is_some_and(|id| token_ids.contains(&id)));
            let lease_ids =
                Vec::from_iter(holds.iter().filter_map(|hold| Some(hold.get_terms()?.id)));
            let leases = stream::iter(lease_ids).map(Ok);
            leases
                .try_for_each_concurrent(CONCURRENT_RELEASE_COUNT, |id| self.release_lease(id))
                .await?;
        }
        Ok(())
    }

    /// Ends every lease that was granted before the last replacement of the cluster's secret.
    pub async fn release_replaced_secret_leases(&self) -> Result<()> {
        let secret_revision = self.catalog().read_secret_revision().await?;
        if secret_revision == 0 {
            return Ok(());
        }
        for entry in self.catalog().list(LEASE_PREFIX).await?.entries {
            // A renewal does not rewrite this key.
            if entry.mod_revision < secret_revision {
                self.release_lease(parse_key_suffix(&entry.key)?).await?;
            }
        }
        Ok(())
    }

    pub(super) async fn create_holder(
        &self,
        terms: LeaseTerms,
        requester: LeaseRequester,
        pin: &Pin,
    ) -> Result<Holder> {
        let LeaseRequester { token_id, is_server_held, max_age, token_expiry } = requester;
        let now_ms = terms.granted_at_ms;
        let mut deadline_ms = max_age.map(|age| now_ms.saturating_add(age.as_millis() as u64));
        if let Some(deadline_ms) = &mut deadline_ms
            && let Some(inherited_ms) = self.find_inherited_deadline(pin, now_ms).await?
        {
            *deadline_ms = inherited_ms.min(*deadline_ms);
        }
        let owner =
            LeaseOwner { token_id, is_server_held, deadline_ms, start_version: pin.start_version };
        Ok(match token_expiry {
            Some(expiry) => Holder::ExpiringTokenLease(terms, owner, expiry),
            None => Holder::TokenLease(terms, owner),
        })
    }

    /// Returns the deadline of the lease that selected `pin`, whose exemption from takedowns the new
    /// lease inherits. Without one, returns the last deadline of the leases on the version, if nothing
    /// else keeps it readable. Otherwise a chain of leases, each taken under the last, would never end.
    async fn find_inherited_deadline(&self, pin: &Pin, now_ms: u64) -> Result<Option<u64>> {
        if let Some(deadline_ms) = pin.get_lease_deadline_ms() {
            if deadline_ms <= now_ms {
                return Err(Error::lease_lost("the lease has reached its maximum age"));
            }
            return Ok(Some(deadline_ms));
        }
        if pin.is_retained().await? {
            return Ok(None);
        }
        let id = pin.snapshot().id;
        let holds =
            self.list_holds(&TableKeys(id.table_id).version_hold_prefix(id.version)).await?;
        // Any reader can cause a shared lease, which has no deadline.
        let deadlines_ms = holds
            .iter()
            .filter(|hold| !matches!(hold.holder, Holder::Lease(_)))
            .map(|hold| hold.get_deadline_ms().unwrap_or(u64::MAX));
        let deadline_ms = deadlines_ms.max().filter(|&time_ms| time_ms > now_ms);
        let message = || format!("the leases on version {} have ended", id.version);
        deadline_ms.map(Some).ok_or_else(|| Error::snapshot_expired(message()))
    }

    pub(super) async fn list_holds(&self, prefix: &str) -> Result<Vec<Hold>> {
        self.catalog().list(prefix).await?.entries.iter().map(|entry| entry.decode()).collect()
    }
}

impl Hold {
    /// Returns the token whose request created the lease.
    pub fn get_token_id(&self) -> Option<TokenId> {
        match self.holder {
            Holder::OwnedLease(_, token_id) => Some(token_id),
            _ => self.get_lease_owner().map(|owner| owner.token_id),
        }
    }

    /// Returns the token that may list and release the lease: none if the server holds it.
    pub fn get_owner(&self) -> Option<TokenId> {
        let is_server_held = self.get_lease_owner().is_some_and(|owner| owner.is_server_held);
        self.get_token_id().filter(|_| !is_server_held)
    }

    /// Returns the head at the grant, or 0 for a lease of a release without takedowns.
    pub(super) fn get_start_version(&self) -> u64 {
        self.get_lease_owner().map_or(0, |owner| owner.start_version)
    }

    pub fn get_deadline_ms(&self) -> Option<u64> {
        self.get_lease_owner()?.deadline_ms
    }

    pub(super) fn is_token_expired(&self) -> bool {
        matches!(self.holder, Holder::ExpiringTokenLease(.., expiry) if expiry <= SystemTime::now())
    }

    fn get_lease_owner(&self) -> Option<LeaseOwner> {
        match self.holder {
            Holder::TokenLease(_, owner) | Holder::ExpiringTokenLease(_, owner, _) => Some(owner),
            Holder::Lease(_) | Holder::OwnedLease(..) | Holder::Tag(_) => None,
        }
    }
}
