//! Admits calls only from processes that have started on this node's catalog.
//!
//! A copy of a cluster has the same secret, and lists the original's nodes as its own. But each
//! process writes its random ID only to the catalog that it uses.

use std::collections::HashMap;
use std::sync::Arc;

use futures::FutureExt;
use futures::future::{BoxFuture, Shared};
use parking_lot::Mutex;
use pinrank_core::{Error, NodeId, Result, TokenId};

use super::evidence::WitnessRecord;
use super::verifier::WITNESS_PREFIX;
use crate::{Catalog, KeyRange, RangeQuery};

/// Bounds the memory of the processes that have ended.
const MAX_CALLER_COUNT: usize = 65_536;

type Lookup = Shared<BoxFuture<'static, Result<()>>>;

/// Reads the catalog once for each process that calls this node.
#[derive(Clone)]
pub struct CallerVerifier {
    catalog: Catalog,
    lookups: Arc<Mutex<HashMap<TokenId, Lookup>>>,
}

impl CallerVerifier {
    /// Creates a verifier that knows no process yet.
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, lookups: Arc::default() }
    }

    /// Fails unless `token_id` is [that of a process](super::NodeIdentity::get_token_id) of this catalog.
    pub async fn verify_caller(&self, token_id: TokenId) -> Result<()> {
        let lookup = {
            let mut lookups = self.lookups.lock();
            if lookups.len() >= MAX_CALLER_COUNT {
                lookups.clear();
            }
            let has_failed = |lookup: &Lookup| matches!(lookup.peek(), Some(Err(_)));
            if lookups.get(&token_id).is_none_or(has_failed) {
                let lookup = find_process(self.catalog.clone(), token_id).boxed().shared();
                // It completes even if every call that waits for it is cancelled.
                tokio::spawn(lookup.clone());
                lookups.insert(token_id, lookup);
            }
            lookups[&token_id].clone()
        };
        lookup.await
    }
}

/// The first two bytes of the node ID locate the witness record.
pub(super) fn create_token_id(node_id: NodeId, process_id: u64) -> TokenId {
    let mut bytes = process_id.to_be_bytes();
    bytes[..2].copy_from_slice(&node_id.0[..2]);
    TokenId(bytes)
}

async fn find_process(catalog: Catalog, token_id: TokenId) -> Result<()> {
    let [first, second, process_bytes @ ..] = token_id.0;
    let range = KeyRange::prefix(format!("{WITNESS_PREFIX}{first:02x}{second:02x}"));
    for entry in
        catalog.read_small_range(RangeQuery::new(range)).await.map_err(Error::unavailable)?.entries
    {
        if entry.decode::<WitnessRecord>()?.process_id.to_be_bytes().ends_with(&process_bytes) {
            return Ok(());
        }
    }
    Err(Error::unavailable(
        "the calling process is not in this node's catalog; one of the two uses a copy of the catalog",
    ))
}
