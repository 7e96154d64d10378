//! Immutable files: placement, replicas, repair and object stores.

mod config;
mod status;
mod storage;

pub use config::{StorageConfig, StoreLocation};
pub use status::{DeletionReport, OfflineNode, ReplicationStatus, StorageStatus, WorkerStatus};
pub use storage::{LiveFiles, LocalFile, Storage, Upload, UploadTicket};
