//! The handlers that prepare a node for a version before it is published.

use std::future::ready;
use std::sync::Arc;
use std::time::Duration;

use futures::future::try_join_all;
use pinrank_core::Result;
use pinrank_rpc::Router;
use pinrank_table::SegmentRef;
use tokio::time::timeout;

use super::SearchService;
use crate::Priority;
use crate::node::admission::Flow;
use crate::node::segments::loader::TableSegment;
use crate::protocol::LoadPriority;
use crate::protocol::capacity::{GetCapacity, ReleaseSegments};
use crate::protocol::{PreloadFilterCodes, PreloadPatchFiles, PreloadSegments};

/// How long a preload evaluates frequent filters on each of its segments.
const MASK_PRECOMPUTATION_TIMEOUT: Duration = Duration::from_secs(1);

impl SearchService {
    pub fn add_preload_routes(self: &Arc<Self>, router: &mut Router) {
        let service = self.clone();
        router.add(move |PreloadSegments { table_id, schema, segments, shards, load_priority }| {
            let create_source = |(segment, shard)| TableSegment {
                table_id,
                schema: schema.clone(),
                segment: SegmentRef {
                    shard,
                    dropped_column_count: schema.dropped_columns().len() as u16,
                    ..segment
                },
            };
            service.clone().preload_segments(
                segments.into_iter().zip(shards).map(create_source).collect(),
                load_priority,
            )
        });
        let segments = self.segments.clone();
        router.add(move |request: GetCapacity| {
            let get_capacity = |table_id| segments.get_capacity(table_id);
            let files = segments.loader.local_files.as_ref();
            let disk_bytes = files.map_or(0, |files| files.measure_available_bytes());
            ready(Ok(segments.reservations.reserve_segments(request, disk_bytes, get_capacity)))
        });
        let segments = self.segments.clone();
        router.add(move |ReleaseSegments(ids)| {
            let segments = segments.clone();
            async move {
                segments.release_uncommitted_segments(&ids).await;
                Ok(())
            }
        });
        let service = self.clone();
        router.add(move |PreloadPatchFiles { schema, files }| {
            let service = service.clone();
            async move { service.patch_loader.preload_files(&schema, files).await }
        });
        let service = self.clone();
        router.add(move |PreloadFilterCodes { base, entry }| {
            let service = service.clone();
            async move { service.preload_filter_codes(base, entry).await }
        });
    }

    async fn preload_segments(
        self: Arc<Self>,
        sources: Vec<TableSegment>,
        load_priority: LoadPriority,
    ) -> Result<()> {
        let start_load = |source| self.segments.start_preload(source, load_priority);
        let loads = async {
            match load_priority {
                LoadPriority::NewRows => self.segments.load_uncommitted_segments(&sources).await,
                LoadPriority::Background => try_join_all(sources.iter().map(start_load)).await,
            }
        };
        let ids = sources.iter().map(|source| source.segment.file.id).collect();
        let segments = tokio::select! {
            segments = loads => segments?,
            never = self.segments.reservations.renew_segments(ids) => never,
        };
        let permit =
            self.admission.create_permit(Flow { token_id: None, priority: Priority::Batch });
        for (segment, source) in segments.iter().zip(&sources) {
            if load_priority == LoadPriority::Background {
                self.segments.wait_until_optimized(segment).await;
            }
            let precomputation =
                self.filter_masks.precompute_masks(segment, &source.schema, &permit);
            let _ = timeout(MASK_PRECOMPUTATION_TIMEOUT, precomputation).await;
        }
        Ok(())
    }
}
