//! Refers to a lease that many replies share, without its ID. Whoever knows that can renew and release it.

use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use pinrank_core::{Error, LeaseId, Result};
use pinrank_rpc::Signature;
use serde::{Deserialize, Serialize};

use crate::context::NodeContext;

/// A lease's ID, XORed with a keyed hash of `nonce`. Only a signature protects it from changes.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct MaskedLease {
    masked_id: LeaseId,
    nonce: [u8; 8],
}

impl MaskedLease {
    pub fn new(context: &NodeContext, lease: LeaseId) -> Self {
        let nonce = rand::random();
        Self { masked_id: toggle_mask(context, lease, nonce), nonce }
    }

    pub fn unmask_id(&self, context: &NodeContext) -> LeaseId {
        toggle_mask(context, self.masked_id, self.nonce)
    }
}

fn toggle_mask(context: &NodeContext, lease: LeaseId, nonce: [u8; 8]) -> LeaseId {
    let mask = context.authenticator.secret().sign("blob URL mask", &[&nonce]);
    LeaseId(std::array::from_fn(|index| lease.0[index] ^ mask.0[index]))
}

/// The right of a page token to read under a shared lease.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(super) struct PageLease {
    pub lease: MaskedLease,
    /// By the cluster clock. It stands for the maximum age that the first request's own lease would have.
    pub deadline_ms: Option<u64>,
}

impl PageLease {
    pub fn encode_signed(&self, context: &NodeContext, table: &str) -> String {
        let bytes = postcard::to_stdvec(&(self, self.compute_signature(context, table)));
        BASE64_URL_SAFE_NO_PAD.encode(bytes.expect("a page lease consists of integers"))
    }

    /// Fails unless `text` was signed for `table`, and its deadline has not passed.
    pub async fn decode_signed(context: &NodeContext, table: &str, text: &str) -> Result<Self> {
        let bytes = BASE64_URL_SAFE_NO_PAD.decode(text).unwrap_or_default();
        let (lease, _) = (postcard::from_bytes::<(Self, Signature)>(&bytes).ok())
            .filter(|(lease, signature)| *signature == lease.compute_signature(context, table))
            .ok_or_else(|| Error::invalid_argument("page_token has an invalid signature"))?;
        if let Some(deadline_ms) = lease.deadline_ms
            && context.tables.clock().has_reached(deadline_ms).await?
        {
            return Err(Error::lease_lost("page_token has reached the maximum age of its lease"));
        }
        Ok(lease)
    }

    fn compute_signature(&self, context: &NodeContext, table: &str) -> Signature {
        let bytes = postcard::to_stdvec(self).expect("a page lease consists of integers");
        context.authenticator.secret().sign("page lease", &[&bytes, table.as_bytes()])
    }
}
