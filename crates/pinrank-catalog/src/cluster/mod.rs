//! Coordination services built on the catalog client.

mod clock;
mod duty;
mod election;
mod health;
mod identity;
mod maintenance;
mod member_view;
mod membership;
mod mirror;
mod timer;
mod zone;

use std::sync::Arc;

pub use clock::ClusterClock;
pub use duty::{Duty, DutyGuard, HealthWatch};
pub use health::{ClusterHealth, NodeHealth, Verdict};
pub use identity::{
    CallerVerifier, Evidence, EvidenceStore, IDENTITY_FILE_NAME, Incarnation, JoinOptions,
    NodeIdentity, PeerClient, confirm_stopped_directory, is_durable_cluster_key,
    open_data_directory, read_cluster_id, split_batches,
};
pub use membership::{Membership, NODE_PREFIX, NodeInfo, Roles};
pub use mirror::{Mirror, MirrorEntry, MirrorState};
pub use timer::{ExpiryTimer, run_timer_expiry};
use tokio_util::task::AbortOnDropHandle;
pub use zone::Zone;

/// A task that is aborted when its last handle is dropped.
type SharedTask = Arc<AbortOnDropHandle<()>>;

fn spawn_shared_task(task: impl Future<Output = ()> + Send + 'static) -> SharedTask {
    Arc::new(AbortOnDropHandle::new(tokio::spawn(task)))
}
