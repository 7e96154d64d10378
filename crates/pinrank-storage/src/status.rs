//! Reports for operators.

use pinrank_catalog::{Revision, Zone};
use pinrank_core::{FileId, NodeId, TableTag};
use serde::{Deserialize, Serialize};

/// The state of the cluster's files.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct StorageStatus {
    /// The value of `--store`.
    pub store: String,
    /// The number of fetch workers for each file.
    pub replica_count: usize,
    /// Whether every file has all its copies on online workers, in as many zones as those allow, and
    /// no worker is still draining. Always true with a store.
    pub is_replicated: bool,
    /// The state of the replicas. `None` with a store, or while the controller is unreachable.
    pub replication: Option<ReplicationStatus>,
    /// The files that the controller cannot read although they reference other files.
    pub unreadable_files: Vec<UnreadableFile>,
    /// Up to 16 live files that reads have found damaged or missing in the store.
    pub damaged_file_ids: Vec<FileId>,
}

/// A pack list, checkpoint or log entry that cannot be read. The files that it references are
/// unknown, so no orphan that may be of its table is deleted until it is repaired or has become garbage.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UnreadableFile {
    /// The name of its table.
    pub table: String,
    /// Its table's tag, which limits the files that it can reference. Only the controller knows it.
    #[serde(skip)]
    pub table_tag: Option<TableTag>,
    /// The file, or [`Self::CATALOG_KEY_ID`].
    pub file_id: FileId,
    /// Why the read failed.
    pub error: String,
}

impl UnreadableFile {
    /// Stands for a damaged key in the catalog, which `error` names.
    pub const CATALOG_KEY_ID: FileId = FileId([0; 16]);

    /// Returns a noun phrase for what is unreadable.
    pub fn describe_source(&self) -> String {
        match self.file_id {
            Self::CATALOG_KEY_ID => "a catalog key".to_owned(),
            file_id => format!("file {file_id}"),
        }
    }
}

/// The result of a reconciliation round.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct RoundReport {
    pub replication: ReplicationStatus,
    pub unreadable_files: Vec<UnreadableFile>,
    pub damaged_file_ids: Vec<FileId>,
    /// The workers and revisions of the markers that stay only for live files outside their groups.
    #[serde(default)]
    pub verified_markers: Vec<(NodeId, Revision)>,
}

/// The result of comparing every worker's disk with the live files.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct ReplicationStatus {
    /// Whether the comparison began before the request, because a new one did not finish in time.
    pub is_stale: bool,
    /// The time since the comparison began.
    pub age_ms: u64,
    /// Like [`StorageStatus::is_replicated`], but also for a stale comparison.
    pub was_replicated: bool,
    /// How many more worker disks can be lost without losing a file.
    pub fault_tolerance: usize,
    /// How many more workers can fail before writes do.
    pub write_fault_tolerance: usize,
    /// How many more whole zones can be lost without losing a file. `None` without zones.
    #[serde(default)]
    pub zone_fault_tolerance: Option<usize>,
    /// How many more whole zones can fail before writes do. `None` without zones.
    #[serde(default)]
    pub zone_write_fault_tolerance: Option<usize>,
    /// The number of live files.
    pub file_count: u64,
    /// The size of one copy of the live files.
    pub file_bytes: u64,
    /// Files with fewer than `replica_count` intact copies on online workers.
    pub under_replicated_file_count: u64,
    /// Files with more copies in one zone than the online workers' zones require.
    #[serde(default)]
    pub under_spread_file_count: u64,
    /// Files with no intact copy on an online worker.
    pub unavailable_file_count: u64,
    /// The IDs of up to 16 of those files.
    pub unavailable_file_ids: Vec<FileId>,
    /// The workers that have recently reached no copy of a file that they must rebuild.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub isolated_worker_ids: Vec<NodeId>,
    /// The number of placement groups.
    pub group_count: usize,
    /// Groups whose members are being changed.
    pub moving_group_count: usize,
    /// Every worker in the placement map, except the drained ones that are offline and empty.
    pub workers: Vec<WorkerStatus>,
}

/// The state of one fetch worker's disk.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkerStatus {
    /// The worker.
    pub node_id: NodeId,
    /// Its last known address.
    pub address: String,
    /// Its last known zone.
    #[serde(default)]
    pub zone: Option<Zone>,
    /// Whether it answered the controller.
    pub is_online: bool,
    /// Whether it is being drained. It can be stopped once `group_count` is 0.
    pub is_draining: bool,
    /// The number of placement groups that it belongs to.
    pub group_count: usize,
    /// The size of its files, or 0 if it is offline.
    pub stored_bytes: u64,
    /// Its free space, excluding the reserve, or 0 if it is offline.
    pub available_bytes: u64,
}

/// The result of [`Storage::apply_tombstones`](crate::Storage::apply_tombstones).
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub struct DeletionReport {
    /// The number of files in the tombstones that this call, or a concurrent one, applied.
    pub deleted_file_count: u64,
    /// The size of one copy of those files.
    pub deleted_bytes: u64,
    /// Workers whose disks may still hold deleted files, from this call or an earlier one.
    pub offline_nodes: Vec<OfflineNode>,
}

/// A worker that has not confirmed a deletion. It deletes the files when it returns.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct OfflineNode {
    /// The worker.
    pub node_id: NodeId,
    /// Its last known address.
    pub address: String,
}

impl std::fmt::Display for OfflineNode {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "{} ({})", self.node_id, self.address)
    }
}
