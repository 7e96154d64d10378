//! Keeps the segments of the local node's shards loaded, and reports on them to the controller.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use futures::{StreamExt, stream};
use pinrank_core::NodeId;
use pinrank_table::{HeadSnapshots, ShardId};
use tokio::sync::watch;
use tokio::time::{MissedTickBehavior, interval};

use crate::node::scheduler::speed::SpeedMeter;
use crate::node::segments::cache::SegmentCache;
use crate::node::segments::loader::TableSegment;
use crate::placement::{AssignmentWatch, NodeReport};
use crate::protocol::LoadPriority;

/// How often idle segments are dropped and failed loads are retried.
const SWEEP_INTERVAL: Duration = Duration::from_secs(5);

pub(crate) struct OwnershipTracker {
    pub local_id: NodeId,
    pub assignment: Arc<AssignmentWatch>,
    pub heads: watch::Receiver<HeadSnapshots>,
    pub segments: Arc<SegmentCache>,
    pub speed: Arc<SpeedMeter>,
    pub load_concurrency: usize,
}

impl OwnershipTracker {
    /// Follows the assignment and the tables' latest versions. Never returns.
    pub async fn run(self: Arc<Self>) {
        let (mut assignments, mut heads) = (self.assignment.subscribe(), self.heads.clone());
        assignments.wait_for(Option::is_some).await.ok();
        let mut sweeps = interval(SWEEP_INTERVAL);
        sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
        loop {
            let owned = self.list_owned_segments();
            self.segments.set_owned_segments(&Vec::from_iter(
                owned.iter().map(|(source, _)| source.clone()),
            ));
            let owned_ids = owned.iter().map(|(source, _)| source.segment.file.id);
            self.segments.reservations.release_segments(owned_ids);
            // A change abandons the loads that have not started.
            let loads = async {
                self.load_segments(owned).await;
                std::future::pending().await
            };
            tokio::select! {
                biased;
                () = loads => {}
                _ = sweeps.tick() => self.segments.drop_idle_segments(),
                Ok(()) = heads.changed() => {}
                Ok(()) = assignments.changed() => {}
            }
        }
    }

    pub fn create_report(&self, is_recovering: bool) -> NodeReport {
        let (mut loaded_shards, mut unready_shards) = (BTreeSet::new(), BTreeSet::new());
        for (TableSegment { segment, .. }, _) in self.list_owned_segments() {
            let loaded = self.segments.find_segment(segment.file.id);
            loaded_shards.extend(loaded.is_some().then_some(segment.shard));
            unready_shards
                .extend(loaded.is_none_or(|loaded| loaded.is_flat()).then_some(segment.shard));
        }
        let (status, speed) = (self.segments.get_status(), self.speed.estimate_speed());
        NodeReport {
            speed: speed.mean,
            speed_error: speed.relative_error,
            is_recovering,
            budget_bytes: status.budget_bytes,
            required_bytes: status.required_bytes,
            ready_shards: &loaded_shards - &unready_shards,
            loaded_shards,
            held_shards: self.segments.list_held_shards(),
            missing_segment_count: None,
        }
    }

    /// Returns when the segments that are routed to the node have been loaded and indexed, or have
    /// failed to. The result is false if the file of one could not be read.
    pub async fn prepare_routed_segments(&self) -> bool {
        let (routed, mut is_readable) = (self.list_routed_segments(), true);
        self.load_segments(routed.clone()).await;
        for (source, _) in routed {
            let id = source.segment.file.id;
            match self.segments.find_segment(id) {
                Some(loaded) if loaded.is_flat() => {
                    self.segments.wait_until_optimized(&loaded).await
                }
                Some(_) => {}
                None => is_readable &= !self.segments.is_unreadable(id),
            }
        }
        is_readable
    }

    /// Returns whether a segment that is routed to the node is not loaded.
    pub fn lacks_routed_segment(&self) -> bool {
        let routed = self.list_routed_segments();
        routed
            .iter()
            .any(|(source, _)| self.segments.find_segment(source.segment.file.id).is_none())
    }

    fn list_routed_segments(&self) -> Vec<(TableSegment, LoadPriority)> {
        let mut routed = self.list_owned_segments();
        routed.retain(|(_, load_priority)| *load_priority == LoadPriority::NewRows);
        routed
    }

    /// Searches are routed to an owner already, so only the target of a move loads in the background.
    fn list_owned_segments(&self) -> Vec<(TableSegment, LoadPriority)> {
        let assignment = self.assignment.get_assignment().unwrap_or_default();
        let find_load_priority = |shard: ShardId| match assignment
            .groups
            .iter()
            .any(|group| group.get_owner(shard) == self.local_id)
        {
            true => Some(LoadPriority::NewRows),
            false if assignment.layout.0.standby_shards.contains(&shard) => None,
            false => assignment
                .list_holders(shard)
                .any(|node| node == self.local_id)
                .then_some(LoadPriority::Background),
        };
        let mut owned = Vec::new();
        for head in self.heads.borrow().values() {
            owned.extend(head.segments.iter().filter_map(|entry| {
                let load_priority = find_load_priority(entry.segment.shard)?;
                Some((TableSegment::new(head, entry.segment), load_priority))
            }));
        }
        owned
    }

    /// Loads the smallest segments first. One that fails or does not fit is left to requests,
    /// which report the error.
    async fn load_segments(&self, mut segments: Vec<(TableSegment, LoadPriority)>) {
        segments.sort_by_key(|(source, load_priority)| {
            (*load_priority == LoadPriority::Background, source.segment.memory_bytes)
        });
        let load_segment = |(source, load_priority)| async move {
            self.segments.start_preload(&source, load_priority).await.ok();
        };
        stream::iter(segments).for_each_concurrent(self.load_concurrency, load_segment).await;
    }
}
