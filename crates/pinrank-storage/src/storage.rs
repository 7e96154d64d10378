//! The crate's entry point.
#![allow(unused_variables)]

use std::fs::File;
use std::sync::Arc;

use async_trait::async_trait;
use bytes::Bytes;
use pinrank_catalog::{Catalog, Compare, Operation};
use pinrank_core::{BlobHandle, FileId, FileRef, GroupId, NodeId, Result, UploadId};
use serde::{Deserialize, Serialize};

use crate::{DeletionReport, StorageStatus};

/// The set of committed files, which the table layer defines.
#[async_trait]
pub trait LiveFiles: Send + Sync + 'static {
    /// Returns every file, of every table, that was committed before the call and that a reader
    /// may still need. Duplicates are allowed. It must fail rather than return a partial list:
    /// the controller writes tombstones for committed files that are not listed.
    async fn list_live_files(&self) -> Result<Vec<FileRef>>;
}

/// One node's access to the cluster's files.
#[derive(Clone)]
pub struct Storage {}

impl Storage {
    /// Returns a storage for tests that keeps files in memory. Clones share the files.
    pub fn in_memory(catalog: Catalog) -> Self {
        todo!()
    }
    /// Runs the controller whenever this node is elected. Never returns. Every coordinator runs it.
    pub async fn run_maintenance(&self, live_files: Arc<dyn LiveFiles>) {
        todo!()
    }
    /// Registers an upload in the catalog.
    pub async fn begin_upload(&self) -> Result<Upload> {
        todo!()
    }
    /// Reads and verifies a whole file.
    pub async fn read_file(&self, file: &FileRef) -> Result<Bytes> {
        todo!()
    }
    /// Reads and verifies blobs, and returns them in the order of `handles`.
    pub async fn read_blobs(&self, handles: &[BlobHandle]) -> Result<Vec<Bytes>> {
        todo!()
    }
    /// Returns the addresses of the workers that serve `group`, without I/O.
    pub fn locate_group(&self, group: GroupId) -> Vec<String> {
        todo!()
    }
    /// Reads the placement map from the catalog. Call it when `locate_group` returns no address.
    pub async fn refresh_placement(&self) -> Result<()> {
        todo!()
    }
    /// Opens a pack for serving. Fails with `UNAVAILABLE` if this worker lacks it.
    pub async fn open_local(&self, pack: FileId, group: GroupId) -> Result<LocalFile> {
        todo!()
    }
    /// Schedules verification, and repair if necessary, of this worker's copy of `pack`.
    pub fn report_corruption(&self, pack: FileId, group: GroupId) {
        todo!()
    }
    /// Returns the operations that record `files` as deleted: one for every 4,096 files.
    pub fn create_tombstones(&self, files: &[FileRef]) -> Vec<Operation> {
        todo!()
    }
    /// Deletes the files of all tombstones from the store and from every online disk.
    pub async fn apply_tombstones(&self) -> Result<DeletionReport> {
        todo!()
    }
    /// Returns the state of the cluster's files.
    pub async fn get_status(&self) -> Result<StorageStatus> {
        todo!()
    }
    /// Starts moving all groups off a worker.
    pub async fn drain_node(&self, node_id: NodeId) -> Result<()> {
        todo!()
    }
    /// Lists the files in the store or, without a store, on this node's disk.
    pub async fn list_stored_files(&self) -> Result<Vec<FileId>> {
        todo!()
    }
}

/// A pack that this worker can serve.
#[derive(Clone)]
pub struct LocalFile {}

impl LocalFile {
    /// Returns the open file for `sendfile`, or `None` if the pack is only in the object store.
    pub fn as_file(&self) -> Option<&Arc<File>> {
        todo!()
    }
    /// Reads exactly `length` bytes at `offset`, without verifying them.
    pub async fn read_range(&self, offset: u64, length: usize) -> Result<Bytes> {
        todo!()
    }
}

/// The files that one writer stores before a commit. Dropping it fences it unless it committed.
pub struct Upload {}

impl Upload {
    /// Returns the prefix of this upload's file IDs.
    pub fn id(&self) -> UploadId {
        todo!()
    }
    /// Stores a file, which is durable on return. Calls may be concurrent.
    pub async fn write_file(&self, bytes: Bytes) -> Result<FileRef> {
        todo!()
    }
    /// Returns the ticket that commits the upload. Call it after the last `write_file`.
    pub fn create_ticket(&self) -> UploadTicket {
        todo!()
    }
    /// Records that the ticket was committed, which saves the catalog transaction on drop.
    pub fn mark_committed(&self) {
        todo!()
    }
}

/// The part of a commit's transaction that excludes a fence of the upload.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct UploadTicket {}

impl UploadTicket {
    /// Returns the upload's ID.
    pub fn upload_id(&self) -> UploadId {
        todo!()
    }
    /// Returns one comparison, which holds until the upload is committed or fenced.
    pub fn compares(&self) -> Vec<Compare> {
        todo!()
    }
    /// Returns the one or two operations that close the upload.
    pub fn operations(&self) -> Vec<Operation> {
        todo!()
    }
    /// Returns whether the upload is neither committed nor fenced.
    pub async fn is_open(&self, catalog: &Catalog) -> Result<bool> {
        todo!()
    }
}
