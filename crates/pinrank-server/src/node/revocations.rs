//! Keeps a node's set of revoked tokens equal to the catalog's.

use pinrank_catalog::{Catalog, Mirror};
use pinrank_core::{Result, TokenId};
use pinrank_rpc::Authenticator;
use pinrank_table::REVOKED_TOKEN_PREFIX;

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
