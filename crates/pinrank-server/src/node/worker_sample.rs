//! Names fetch workers to clients, which send their large writes there.

use std::future::ready;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use pinrank_catalog::Membership;
use pinrank_core::Error;
use pinrank_rpc::load::SampleWorkers;
use pinrank_rpc::{PROBE_PADDING, Request, Router, RpcClient};
use pinrank_storage::Storage;
use rand::seq::IndexedRandom;
use serde::{Deserialize, Serialize};

/// The client gets the first of these to answer.
const SAMPLE_SIZE: usize = 3;
const CHECK_TIMEOUT: Duration = Duration::from_secs(1);

/// Succeeds only on a worker of the caller's catalog, like any call between nodes. A copy of a
/// catalog lists the original's workers, which would commit a client's write in the original.
/// It also fails on a worker that may have lost the store. The reply repeats the payload.
#[derive(Serialize, Deserialize)]
struct CheckCaller;

impl Request for CheckCaller {
    const METHOD: &'static str = "check_caller";
    type Response = ();
}

pub(super) fn add_worker_routes(router: &mut Router, storage: Storage) {
    router.add_with_payload(move |CheckCaller, padding| {
        ready(match storage.may_have_lost_store() {
            true => Err(Error::unavailable("this worker has lost the store or the other workers")),
            false => Ok(((), padding)),
        })
    });
}

pub(super) fn add_routes(router: &mut Router, membership: Membership, rpc_client: RpcClient) {
    router.add(move |SampleWorkers {}| {
        let nodes = membership.get_nodes();
        let workers = Vec::from_iter(nodes.iter().filter(|node| node.roles.fetch));
        let sample = workers.choose_multiple(&mut rand::rng(), SAMPLE_SIZE);
        let checks = FuturesUnordered::from_iter(sample.map(|node| {
            let (rpc_client, address) = (rpc_client.clone(), node.address.clone());
            async move {
                let padding = Bytes::from_static(PROBE_PADDING);
                let call =
                    rpc_client.call_with_payload(&address, &CheckCaller, padding, CHECK_TIMEOUT);
                let outcome = call.await;
                outcome.is_ok().then_some(address)
            }
        }));
        async move { Ok(checks.filter_map(ready).take(1).collect().await) }
    });
}
