//! One node's view of the live members.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use pinrank_core::{NodeId, Result};
use serde::{Deserialize, Serialize};
use tokio::sync::{SetOnce, watch};
use tokio::time::{Instant, sleep};

use super::{Mirror, MirrorState, NodeInfo};
use crate::{Catalog, CatalogLeaseId, Revision};

pub(super) const MEMBER_PREFIX: &str = "cluster/members/";
/// How long a node stays in the view after its lease has expired. A catalog that was paused
/// expires every lease at once, and the live nodes register again within this time.
const EXPIRY_GRACE_PERIOD: Duration = Duration::from_millis(1500);
/// Coalesces a burst of changes, because each new view costs its subscribers O(nodes).
const MIN_UPDATE_INTERVAL: Duration = Duration::from_millis(50);

/// The value of a member's key.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct MemberRecord {
    pub(super) node: NodeInfo,
    /// Distinguishes the registrations of one node.
    pub(super) lease: CatalogLeaseId,
    /// Removes the node from every view without a grace period.
    pub(super) has_left: bool,
}

pub(super) struct MemberView {
    catalog: Catalog,
    members: Mutex<Members>,
    nodes: watch::Sender<Arc<Vec<NodeInfo>>>,
    first_use: SetOnce<()>,
}

#[derive(Default)]
struct Members {
    revision: Revision,
    /// Each node, with the time of its removal if its record is gone.
    nodes: BTreeMap<NodeId, (NodeInfo, Option<Instant>)>,
}

impl MemberView {
    /// Creates a view of `listing`, which was read before `local_node` registered.
    pub(super) fn new(
        catalog: Catalog,
        listing: &MirrorState<MemberRecord>,
        local_node: NodeInfo,
    ) -> Self {
        let (members, nodes, first_use) = Default::default();
        let view = Self { catalog, members, nodes, first_use };
        view.apply_records(listing, Duration::ZERO);
        view.members.lock().nodes.insert(local_node.id, (local_node, None));
        view.publish_nodes();
        view
    }

    /// Starts the watch if it is not running, and returns the channel of views.
    pub(super) fn start_watch(&self) -> &watch::Sender<Arc<Vec<NodeInfo>>> {
        let _ = self.first_use.set(());
        &self.nodes
    }

    pub(super) async fn reload_nodes(&self) -> Result<Arc<Vec<NodeInfo>>> {
        // Without the watch, nothing would end a grace period.
        let is_watching = self.first_use.initialized();
        let grace_period = if is_watching { EXPIRY_GRACE_PERIOD } else { Duration::ZERO };
        self.apply_records(&MirrorState::load(&self.catalog, MEMBER_PREFIX).await?, grace_period);
        self.publish_nodes();
        Ok(self.nodes.borrow().clone())
    }

    pub(super) async fn follow_catalog(self: Arc<Self>, listing: MirrorState<MemberRecord>) {
        self.first_use.wait().await;
        let mirror = Mirror::resume(self.catalog.clone(), MEMBER_PREFIX, listing);
        let mut states = mirror.subscribe();
        loop {
            self.apply_records(&states.borrow_and_update(), EXPIRY_GRACE_PERIOD);
            let has_expired_nodes = self.publish_nodes();
            sleep(MIN_UPDATE_INTERVAL).await;
            if !has_expired_nodes {
                states.changed().await.expect("the mirror owns the sender");
            }
        }
    }

    fn apply_records(&self, records: &MirrorState<MemberRecord>, grace_period: Duration) {
        let now = Instant::now();
        let Members { revision, nodes } = &mut *self.members.lock();
        if records.revision > *revision {
            *revision = records.revision;
            for (_, removal_time) in nodes.values_mut() {
                removal_time.get_or_insert(now + grace_period);
            }
            for entry in records.entries.values() {
                let MemberRecord { node, has_left, .. } = &entry.value;
                nodes.insert(node.id, (node.clone(), has_left.then_some(now)));
            }
        }
    }

    /// Publishes the view if it changed. Returns whether a node is in its grace period.
    fn publish_nodes(&self) -> bool {
        let (nodes, now) = (&mut self.members.lock().nodes, Instant::now());
        nodes.retain(|_, (_, removal_time)| removal_time.is_none_or(|time| time > now));
        self.nodes.send_if_modified(|published| {
            let current = nodes.values().map(|(node, _)| node);
            let has_changed = !current.clone().eq(published.iter());
            if has_changed {
                *published = Arc::new(current.cloned().collect());
            }
            has_changed
        });
        nodes.values().any(|(_, removal_time)| removal_time.is_some())
    }
}
