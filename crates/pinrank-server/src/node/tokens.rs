//! The catalog's record of access tokens. It holds their IDs, never the tokens themselves.

use pinrank_catalog::{Catalog, Mirror, Operation, Transaction, encode_value};
use pinrank_core::api::{CreateToken, CreatedToken, Role, TokenInfo, TokenList};
use pinrank_core::{Error, Result, TokenId};
use pinrank_rpc::Authenticator;

use super::NodeContext;

const ISSUED_PREFIX: &str = "tokens/issued/";
const REVOKED_PREFIX: &str = "tokens/revoked/";

pub(crate) async fn create_token(
    context: &NodeContext,
    CreateToken { role, name }: CreateToken,
) -> Result<CreatedToken> {
    if role == Role::Node {
        return Err(Error::invalid_argument("role must be read, write or admin"));
    }
    let token_id = TokenId::generate();
    let record = Operation::put(
        format!("{ISSUED_PREFIX}{token_id}"),
        encode_value(&TokenInfo { token_id, role, name }),
    );
    context.tables.catalog().transact_idempotent(Transaction::new([], [record])).await?;
    Ok(CreatedToken {
        token_id,
        token: context.authenticator.secret().create_token(role, token_id),
    })
}

pub(crate) async fn list_tokens(context: &NodeContext) -> Result<TokenList> {
    let entries = context.tables.catalog().list(ISSUED_PREFIX).await?.entries;
    Ok(TokenList { tokens: entries.iter().map(|entry| entry.decode()).collect::<Result<_>>()? })
}

/// Also revokes a token that was derived from the secret file, which the catalog does not list.
pub(crate) async fn revoke_token(context: &NodeContext, token_id: TokenId) -> Result<()> {
    let operations = [
        Operation::delete(format!("{ISSUED_PREFIX}{token_id}")),
        Operation::put(format!("{REVOKED_PREFIX}{token_id}"), encode_value(&token_id)),
    ];
    context.tables.catalog().transact_idempotent(Transaction::new([], operations)).await?;
    context.authenticator.revoke_tokens([token_id]);
    Ok(())
}

/// Applies the revocations so far, and returns a task that applies later ones.
pub(super) async fn follow_revocations(
    catalog: Catalog,
    authenticator: Authenticator,
) -> Result<impl Future<Output = ()>> {
    let mirror = Mirror::<TokenId>::start(catalog, REVOKED_PREFIX).await?;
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
