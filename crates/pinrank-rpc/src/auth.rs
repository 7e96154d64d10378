//! Tokens and signatures, both derived from the secret that only nodes have.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use parking_lot::RwLock;
use pinrank_core::{Error, Result, TokenId};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::time::sleep;

use crate::{Role, TokenLimits};

const MIN_SECRET_LENGTH: usize = 32;
const TOKEN_CHECK_INTERVAL: Duration = Duration::from_secs(1);

/// A 128-bit message authentication code.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Signature(pub [u8; 16]);

impl PartialEq for Signature {
    /// Compares in constant time.
    fn eq(&self, other: &Self) -> bool {
        constant_time_eq::constant_time_eq(&self.0, &other.0)
    }
}

/// The secret that the nodes of one cluster share.
#[derive(Clone)]
pub struct Secret([u8; 32]);

impl Secret {
    /// Returns new contents for a secret file.
    pub fn generate_text() -> String {
        hex::encode(rand::random::<[u8; 32]>())
    }

    /// Derives the secret from the contents of a secret file, ignoring surrounding whitespace.
    pub fn from_text(text: &str) -> Result<Self> {
        let text = text.trim();
        if text.len() < MIN_SECRET_LENGTH {
            return Err(Error::invalid_argument(format!(
                "the cluster secret has {} bytes; at least {MIN_SECRET_LENGTH} are required",
                text.len()
            )));
        }
        Ok(Self(blake3::derive_key("pinrank cluster secret 1", text.as_bytes())))
    }

    /// Signs the concatenation of `parts`, of which at most one may vary in length. A signature
    /// for one `purpose` is invalid for every other.
    pub fn sign(&self, purpose: &str, parts: &[&[u8]]) -> Signature {
        let mut hasher = blake3::Hasher::new_keyed(&self.0);
        hasher.update(purpose.as_bytes()).update(&[0]);
        for part in parts {
            hasher.update(part);
        }
        let hash = hasher.finalize();
        Signature(std::array::from_fn(|index| hash.as_bytes()[index]))
    }

    /// Creates a bearer token, which any node can verify without the catalog.
    pub fn create_token(&self, role: Role, token_id: TokenId) -> String {
        self.create_limited_token(role, token_id, &TokenLimits::default())
    }

    /// Like [`Self::create_token`], for a token with `limits`.
    pub fn create_limited_token(
        &self,
        role: Role,
        token_id: TokenId,
        limits: &TokenLimits,
    ) -> String {
        let mut claims = format!("pinrank_{role}_{token_id}");
        if *limits != TokenLimits::default() {
            claims = format!("{claims}_{}", encode_claim(limits));
        }
        // A node of 0.2.0 ignores this claim, and lets every token reference every object.
        if !limits.reference_prefixes.is_empty() {
            claims = format!("{claims}_{}", encode_claim(&limits.reference_prefixes));
        }
        format!("{claims}_{}", hex::encode(self.sign("token", &[claims.as_bytes()]).0))
    }

    fn verify_token(&self, token: &str) -> Option<Caller> {
        let (claims, signature) = token.rsplit_once('_')?;
        let signature = Signature(hex::FromHex::from_hex(signature).ok()?);
        if signature != self.sign("token", &[claims.as_bytes()]) {
            return None;
        }
        let mut fields = claims.strip_prefix("pinrank_")?.split('_');
        let (role, token_id) = (fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        let mut limits: TokenLimits = decode_claim(fields.next())?;
        limits.reference_prefixes = decode_claim(fields.next())?;
        // A later release may add a claim that restricts the token.
        fields.next().is_none().then_some(Caller { role, token_id, limits })
    }
}

fn encode_claim(claim: &impl Serialize) -> String {
    hex::encode(postcard::to_stdvec(claim).expect("claims are strings and integers"))
}

/// An absent claim has its default value.
fn decode_claim<T: DeserializeOwned + Default>(text: Option<&str>) -> Option<T> {
    text.map_or(Some(T::default()), |text| postcard::from_bytes(&hex::decode(text).ok()?).ok())
}

/// The claims of a valid token.
#[derive(Clone, Debug, PartialEq)]
pub struct Caller {
    /// What the token may do.
    pub role: Role,
    /// The token's ID.
    pub token_id: TokenId,
    /// Its tables and its expiry.
    pub limits: TokenLimits,
}

impl Caller {
    /// Refuses a table outside the token's list, whether or not that table exists.
    pub fn check_table(&self, name: &str) -> Result<()> {
        if self.limits.includes_table(name) {
            return Ok(());
        }
        Err(Error::permission_denied(format!(
            "token {} is not valid for table '{name:.255}'",
            self.token_id
        )))
    }
}

/// Decides whether a token may make a call. Clones share the set of revoked tokens.
#[derive(Clone)]
pub struct Authenticator {
    secret: Secret,
    revoked_tokens: Arc<RwLock<HashSet<TokenId>>>,
}

impl Authenticator {
    /// Creates an authenticator with no revoked tokens.
    pub fn new(secret: Secret) -> Self {
        Self { secret, revoked_tokens: Arc::default() }
    }

    /// Returns the cluster's secret.
    pub fn secret(&self) -> &Secret {
        &self.secret
    }

    /// Refuses `token_ids` from now on.
    pub fn revoke_tokens(&self, token_ids: impl IntoIterator<Item = TokenId>) {
        self.revoked_tokens.write().extend(token_ids);
    }

    /// Succeeds if `token` is valid and has at least `required_role`.
    pub fn authorize(&self, token: &str, required_role: Role) -> Result<Caller> {
        let Some(caller) = self.secret.verify_token(token) else {
            return Err(Error::unauthenticated("the token is not valid for this cluster"));
        };
        self.confirm_caller(&caller)?;
        let Caller { role, token_id, .. } = caller;
        if role < required_role {
            return Err(Error::permission_denied(format!(
                "the call requires role {required_role}, but token {token_id} has role {role}"
            )));
        }
        Ok(caller)
    }

    /// Fails once the token of `caller` is revoked or has expired.
    pub fn confirm_caller(&self, caller: &Caller) -> Result<()> {
        self.check_token(caller.token_id, caller.limits.expires_at())
    }

    fn check_token(&self, token_id: TokenId, expiry: Option<SystemTime>) -> Result<()> {
        if self.revoked_tokens.read().contains(&token_id) {
            return Err(Error::unauthenticated(format!("token {token_id} is revoked")));
        }
        if expiry.is_some_and(|expiry| expiry <= SystemTime::now()) {
            return Err(Error::unauthenticated(format!("token {token_id} has expired")));
        }
        Ok(())
    }

    /// Returns once the token has reached its `expiry`, or this node knows that it is revoked.
    pub fn wait_for_token_end(
        &self,
        token_id: TokenId,
        expiry: Option<SystemTime>,
    ) -> impl Future<Output = Error> + use<> {
        let authenticator = self.clone();
        async move {
            loop {
                if let Err(error) = authenticator.check_token(token_id, expiry) {
                    return error;
                }
                sleep(TOKEN_CHECK_INTERVAL).await;
            }
        }
    }

    /// Like [`Self::authorize`], for the value of an `authorization` header.
    pub fn authorize_header(&self, header: Option<&[u8]>, required_role: Role) -> Result<Caller> {
        match header.and_then(|header| str::from_utf8(header).ok()?.split_once(' ')) {
            Some((scheme, token)) if scheme.eq_ignore_ascii_case("bearer") => {
                self.authorize(token, required_role)
            }
            _ => {
                Err(Error::unauthenticated("the header 'authorization: Bearer TOKEN' is required"))
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::ErrorCode;

    use super::*;
    use crate::testing::get_secret;

    #[test]
    fn limits_cannot_be_removed_or_changed() {
        let authenticator = Authenticator::new(get_secret());
        let limits = TokenLimits::new(Some(vec!["agency_photos".into()]), Some(3600)).unwrap();
        let limits = limits.with_reference_prefixes(&["/mnt/agency".into()]).unwrap();
        let token = get_secret().create_limited_token(Role::Write, TokenId::generate(), &limits);
        let caller = authenticator.authorize(&token, Role::Write).unwrap();
        assert_eq!(caller.limits, limits);
        assert!(
            caller.check_table("agency_photos").is_ok() && caller.check_table("agency").is_err()
        );

        for text in token.split('_').skip(3).take(2) {
            for replacement in ["_", "_0000_"] {
                let changed = token.replace(&format!("_{text}_"), replacement);
                let error = authenticator.authorize(&changed, Role::Read).unwrap_err();
                assert_eq!(error.code, ErrorCode::Unauthenticated);
            }
        }
    }

    #[test]
    fn token_grants_its_role_until_revoked() {
        let authenticator = Authenticator::new(get_secret());
        let token_id = TokenId::generate();
        let token = get_secret().create_token(Role::Write, token_id);
        let authorize =
            |token: &str, role| authenticator.authorize(token, role).map_err(|error| error.code);

        assert_eq!(
            authorize(&token, Role::Read),
            Ok(Caller { role: Role::Write, token_id, limits: TokenLimits::default() })
        );
        assert_eq!(authorize(&token, Role::Admin), Err(ErrorCode::PermissionDenied));
        assert_eq!(
            authorize(&token.replace("write", "admin"), Role::Read),
            Err(ErrorCode::Unauthenticated)
        );
        authenticator.revoke_tokens([token_id]);
        assert_eq!(authorize(&token, Role::Read), Err(ErrorCode::Unauthenticated));
    }
}
