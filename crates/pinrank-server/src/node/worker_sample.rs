//! Names fetch workers to clients, which send their large writes there.

use std::future::ready;

use pinrank_catalog::Membership;
use pinrank_rpc::Router;
use pinrank_rpc::load::SampleWorkers;
use rand::seq::IndexedRandom;

/// The client takes the first of these to answer.
const SAMPLE_SIZE: usize = 3;

pub(super) fn add_routes(router: &mut Router, membership: Membership) {
    router.add(move |SampleWorkers {}| {
        let nodes = membership.get_nodes();
        let workers = Vec::from_iter(nodes.iter().filter(|node| node.roles.fetch));
        let sample = workers.choose_multiple(&mut rand::rng(), SAMPLE_SIZE);
        ready(Ok(sample.map(|node| node.address.clone()).collect()))
    });
}
