//! The health of each endpoint, which ordinary calls conceal by using another.

use futures::future::join_all;

use super::{ATTEMPT_TIMEOUT, Catalog, create_probe_query};
use crate::backend::Request;

impl Catalog {
    /// Lists the endpoints that fail a linearizable read, which only a voter with a quorum answers.
    pub async fn list_failing_endpoints(&self) -> Vec<String> {
        let probe = &Request::Read(create_probe_query());
        let probes = self.shared.pool.endpoints.iter().map(|endpoint| async move {
            endpoint.call(probe, ATTEMPT_TIMEOUT).await.is_err().then(|| endpoint.address.clone())
        });
        join_all(probes).await.into_iter().flatten().collect()
    }
}
