//! Immutable files: placement, replicas, repair and object stores.
//!
//! [`Storage`] is the entry point. A writer stores files through an [`Upload`] and commits them
//! with its [`UploadTicket`]. The durable copy is in a store (S3 or a directory) or, without one,
//! on the fetch workers of the file's placement group. docs/design/replication.md gives the protocols.

mod archive;
mod cache_key;
mod caches;
mod config;
mod contents;
mod context;
mod controller;
mod declaration;
mod deferred;
mod disk;
mod ephemeral;
mod health;
mod loss;
mod metrics;
mod pending;
mod placement;
mod protocol;
mod read;
mod references;
mod settings;
mod shared_runs;
mod status;
mod storage;
mod store;
mod store_check;
mod store_loss;
mod stranded;
mod tombstone;
mod upload;
mod worker;

pub use archive::{ArchivedKeys, ArchivedState, CatalogArchive};
pub use cache_key::{CacheKey, FileCipher};
pub use caches::{CacheKind, FileCache};
pub use config::{StorageConfig, StoreLocation};
pub use contents::{FileContents, FileContentsBuilder};
pub use controller::{LiveFileListing, LiveFiles};
pub use disk::{OpenFile, UploadKind};
pub use health::{LocalHealth, StoreAccess};
pub use loss::{FileCopies, FileState};
pub use protocol::STORE_PROBE_METHOD;
pub use references::{EtagHasher, ObjectRoot, Verification, is_reference_record};
pub use shared_runs::SharedRuns;
pub use status::{
    DeletionReport, OfflineNode, ReplicationStatus, StorageStatus, UnreadableFile, WorkerStatus,
};
pub use storage::{PreparedStorage, Storage};
pub use store::{BackupLocation, BackupObject, StoreGate, StoreInstance, open_bucket};
pub use store_check::CheckedStore;
pub use upload::{Upload, UploadTicket};
pub use worker::LocalFile;
