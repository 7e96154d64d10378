//! Has search nodes load the segments of a version before it is published.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::future::join_all;
use pinrank_core::{Error, Result, TableId, TableSchema};
use pinrank_table::{Preloader, SegmentRef};
use tokio::time::sleep;

use super::SearchCluster;
use crate::search::placement::{Member, Placement};
use crate::search::protocol::{EncodedSchema, PreloadRequest};

const PRELOAD_TIMEOUT: Duration = Duration::from_secs(60);
/// How often a node that has not finished is pinged, so that a commit stops waiting for a dead one.
const PROBE_INTERVAL: Duration = Duration::from_millis(50);

#[async_trait]
impl Preloader for SearchCluster {
    async fn preload_segments(
        &self,
        table_id: TableId,
        schema: &Arc<TableSchema>,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) {
        if let Err(error) = self.notify_new_owners(table_id, schema, retained, added).await {
            tracing::debug!(%table_id, %error, "preloading failed; queries will load on demand");
        }
    }
}

impl SearchCluster {
    /// Preloads the `added` segments, and the `retained` ones that they displace to another node.
    async fn notify_new_owners(
        &self,
        table_id: TableId,
        schema: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        let topology = self.state.routes.get_topology()?;
        let current = self.state.routes.get_newest_placement(table_id);
        let current = match current.filter(|current| Arc::ptr_eq(current.topology(), &topology)) {
            Some(current) => current,
            None => Placement::compute(topology.clone(), retained.to_vec(), None).await?,
        };
        let segments = [retained, added].concat();
        let next = Placement::compute(topology, segments.clone(), Some(current.clone())).await?;
        let mut segments_by_node: HashMap<_, Vec<_>> = HashMap::new();
        for (index, segment) in segments.into_iter().enumerate() {
            let current_owners = current.get_owners(segment.file.id);
            for owner in next.get_owners(segment.file.id).iter() {
                if index >= retained.len() || !current_owners.contains(owner) {
                    segments_by_node.entry(owner.clone()).or_default().push(segment);
                }
            }
        }
        let schema = EncodedSchema::encode(schema)?;
        let calls = (segments_by_node.into_iter()).map(|(node, segments)| {
            self.preload_on_node(node, PreloadRequest { schema: schema.clone(), segments })
        });
        join_all(calls).await.into_iter().collect()
    }

    async fn preload_on_node(&self, node: Arc<Member>, request: PreloadRequest) -> Result<()> {
        let health = &self.state.health;
        let suspicion = async {
            while !health.is_suspect(&node) {
                sleep(PROBE_INTERVAL).await;
                health.probe_if_silent(&node, PROBE_INTERVAL);
            }
        };
        tokio::select! {
            biased;
            () = suspicion => Err(Error::unavailable(format!("{} does not answer", node.address))),
            result = health.rpc_client.call(&node.address, &request, PRELOAD_TIMEOUT) => result,
        }
    }
}
