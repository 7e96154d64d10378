//! Keeps the segments that the local node owns loaded, and drops those that nothing needs.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pinrank_catalog::Membership;
use pinrank_core::TableId;
use pinrank_table::{HeadSnapshots, SegmentRef};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use super::Urgency;
use super::placement::{Placement, ShardId, TopologyTracker};
use super::segment_cache::SegmentCache;
use super::segment_loader::TableSegment;

/// How often idle segments are dropped and failed loads are retried.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

type HeadReceiver = watch::Receiver<HeadSnapshots>;

pub(super) struct OwnershipTracker {
    membership: Membership,
    topology: TopologyTracker,
    heads: HeadReceiver,
    placements: HashMap<TableId, Arc<Placement>>,
    segments: Arc<SegmentCache>,
    load_concurrency: usize,
}

impl OwnershipTracker {
    pub fn new(
        membership: Membership,
        heads: HeadReceiver,
        segments: Arc<SegmentCache>,
        load_concurrency: usize,
    ) -> Self {
        let topology = TopologyTracker::new(membership.clone());
        Self { membership, topology, heads, placements: HashMap::new(), segments, load_concurrency }
    }

    /// Follows the members and the tables' latest versions. Never returns.
    pub async fn run(mut self, is_ready: watch::Sender<bool>) {
        let (mut nodes, mut heads) = (self.membership.subscribe(), self.heads.clone());
        let mut sweeps = interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let owned = self.list_owned_segments();
            self.segments.set_owned_segments(&owned);
            // A change abandons the loads that have not started, so the first node of a starting
            // cluster does not go on to load the whole table.
            let loads = async {
                self.load_segments(owned).await;
                is_ready.send_replace(true);
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = loads => {}
                _ = sweeps.tick() => self.segments.drop_idle_segments(),
                Ok(()) = heads.changed() => {}
                Ok(()) = nodes.changed() => {}
            }
        }
    }

    fn list_owned_segments(&mut self) -> Vec<TableSegment> {
        let (topology, local_id) = (self.topology.get_topology(), self.membership.local_node().id);
        let heads = self.heads.borrow().clone();
        let mut previous_placements = std::mem::take(&mut self.placements);
        let mut owned = Vec::new();
        for (table_id, head) in heads {
            let segments = head.list_segments();
            let previous = previous_placements.remove(&table_id);
            let placement = Placement::compute(&topology, &segments, previous.as_ref());
            let is_owned = |segment: &SegmentRef| {
                let shard = ShardId::from_segment(segment.file.id);
                placement.list_owners(shard).any(|owner| owner.id == local_id)
            };
            owned.extend(
                segments
                    .into_iter()
                    .filter(is_owned)
                    .map(|segment| TableSegment::new(&head, segment)),
            );
            self.placements.insert(table_id, placement);
        }
        owned
    }

    /// Loads the smallest segments first. One that fails or does not fit is left to requests,
    /// which report the error.
    async fn load_segments(&self, mut segments: Vec<TableSegment>) {
        segments.sort_by_key(|source| source.segment.memory_bytes);
        let load_segment = |source| async move {
            self.segments.start_preload(&source, Urgency::Background).await.ok();
        };
        stream::iter(segments).for_each_concurrent(self.load_concurrency, load_segment).await;
    }
}
