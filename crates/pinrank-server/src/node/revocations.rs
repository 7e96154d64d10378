//! Keeps a node's set of revoked tokens equal to the catalog's, and ends the leases of a replaced secret.

use std::time::Duration;

use pinrank_catalog::{Catalog, Mirror};
use pinrank_core::{Result, TokenId};
use pinrank_rpc::Authenticator;
use pinrank_table::{REVOKED_TOKEN_PREFIX, Tables};
use tokio::time::sleep;

const RELEASE_RETRY_DELAY: Duration = Duration::from_secs(5);

/// Applies the revocations so far, and returns a task that applies later ones.
pub(super) async fn follow_revocations(
    catalog: Catalog,
    authenticator: Authenticator,
) -> Result<impl Future<Output = ()>> {
    let mirror = Mirror::<TokenId>::start(catalog, REVOKED_TOKEN_PREFIX).await?;
    let mut changes = mirror.subscribe();
    let apply_revocations = move || {
        authenticator.revoke_tokens(mirror.get_state().entries.values().map(|entry| entry.value));
    };
    apply_revocations();
    Ok(async move {
        while changes.changed().await.is_ok() {
            apply_revocations();
        }
    })
}

/// Retries until it succeeds once. That suffices, because the next replacement stops this node.
pub(super) async fn release_replaced_secret_leases(tables: Tables) {
    while let Err(error) = tables.release_replaced_secret_leases().await {
        tracing::warn!(%error, "cannot release the leases of a replaced secret's tokens");
        sleep(RELEASE_RETRY_DELAY).await;
    }
}
