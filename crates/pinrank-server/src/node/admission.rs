//! Connects the identity checks of a starting node with its peers, its store and its secret.

use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use pinrank_catalog::{Evidence, JoinOptions, NodeIdentity, PeerClient};
use pinrank_core::Result;
use pinrank_rpc::{Request, Router, RpcClient, Secret};
use serde::{Deserialize, Serialize};

use super::NodeConfig;

const PEER_TIMEOUT: Duration = Duration::from_secs(1);

#[derive(Serialize, Deserialize)]
struct GetEvidence;

impl Request for GetEvidence {
    const METHOD: &'static str = "get_evidence";
    type Response = Evidence;
}

/// Has its own client, because a call to this node's former address marks that address as suspect.
struct Peers(RpcClient);

#[async_trait]
impl PeerClient for Peers {
    async fn get_evidence(&self, address: &str) -> Result<Evidence> {
        self.0.call(address, &GetEvidence, PEER_TIMEOUT).await
    }
}

pub(super) async fn create_join_options(config: &NodeConfig) -> Result<JoinOptions> {
    Ok(JoinOptions {
        address: config.format_advertised_address(config.listen_address),
        secret_fingerprint: format_fingerprint(&config.secret),
        replacement_fingerprint: config.replacement_fingerprint.clone(),
        accepted_rollback_id: config.accepted_rollback_id,
        peers: Arc::new(Peers(config.create_rpc_client()?)),
        store: config.storage.open_evidence_store().await?,
    })
}

pub(super) fn add_routes(router: &mut Router, identity: &NodeIdentity) {
    let get_evidence = identity.get_evidence_source();
    router.add(move |GetEvidence| std::future::ready(Ok(get_evidence())));
}

fn format_fingerprint(secret: &Secret) -> String {
    format!("{:032x}", u128::from_be_bytes(secret.sign("fingerprint", &[]).0))
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::check_recorded_call;

    use super::*;

    #[test]
    fn messages_match_their_fixtures() {
        check_recorded_call::<GetEvidence>();
    }
}
