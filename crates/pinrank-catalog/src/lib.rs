//! The catalog holds all of a cluster's mutable state: an ordered key-value store with
//! compare-and-swap transactions, leases and watches.
//!
//! [`Catalog`] is the client. It connects to etcd or to an [`EmbeddedServer`], which serves the
//! same gRPC subset from a SQLite file; [`Catalog::in_memory`] and [`Catalog::with_faults`] serve
//! simulations. [`Mirror`], [`Membership`], [`ClusterClock`], [`ExpiryTimer`],
//! [`Catalog::run_as_leader`] and [`open_data_directory`] are built on the client, and own the keys
//! under `cluster/`.

mod backend;
mod client;
mod cluster;
mod embedded;
mod etcd;
mod faults;
mod local;
mod model;

pub use client::{Catalog, FormatLevel, RangeCopy, decode_stored_value, has_checksum_mismatch};
pub use cluster::{
    CallerVerifier, ClusterClock, ClusterHealth, Duty, DutyGuard, Evidence, EvidenceStore,
    ExpiryTimer, HealthWatch, IDENTITY_FILE_NAME, Incarnation, JoinOptions, Membership, Mirror,
    MirrorEntry, MirrorState, NODE_PREFIX, NodeHealth, NodeIdentity, NodeInfo, PeerClient, Roles,
    Verdict, Zone, confirm_stopped_directory, is_durable_cluster_key, open_data_directory,
    read_cluster_id, run_timer_expiry, split_batches,
};
pub use embedded::EmbeddedServer;
pub use etcd::{CatalogConfig, CatalogTls, Credential, check_etcd_version};
pub use faults::{FaultConfig, FaultInjector};
pub use model::*;
