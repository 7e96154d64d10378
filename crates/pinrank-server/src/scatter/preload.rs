//! Has search nodes load the segments of a version before it is published.

use std::collections::{HashMap, HashSet};
use std::sync::Arc;

use async_trait::async_trait;
use futures::future::join_all;
use pinrank_core::{FileId, FileRef, Result, TableId, TableSchema};
use pinrank_table::{Preloader, SegmentRef, Snapshot};

use super::SearchCluster;
use crate::search::placement::Placement;
use crate::search::protocol::{EncodedSchema, PreloadPatchFiles, PreloadRequest};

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

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let Some(placement) = self.state.routes.get_newest_placement(snapshot.id.table_id) else {
            return;
        };
        let mut files_by_node: HashMap<_, HashSet<_>> = HashMap::new();
        for &(segment_id, file) in files {
            for owner in placement.get_owners(segment_id).iter() {
                files_by_node.entry(owner.clone()).or_default().insert(file);
            }
        }
        let calls = files_by_node.into_iter().map(async |(node, files)| {
            let request = PreloadPatchFiles { files: files.into_iter().collect() };
            self.state.routes.loads.preload_on_node(&node, &request).await
        });
        // Queries read the files on demand if this fails.
        join_all(calls).await;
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
            let request = PreloadRequest { schema: schema.clone(), segments };
            async move { self.state.routes.loads.preload_on_node(&node, &request).await }
        });
        join_all(calls).await.into_iter().collect()
    }
}
