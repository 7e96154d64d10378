//! An upload's catalog record. It exists from registration until the commit or the fence.
//!
//! An upload ID is a random nonce followed by the revision that registered it. One listing of the
//! records therefore tells, for any file name, whether its upload was closed at that time.

use std::collections::{BTreeSet, HashMap};

use pinrank_catalog::{
    Catalog, Compare, KeyValue, Operation, Revision, Transaction, decode_value,
    decode_versioned_value, encode_value, encode_versioned_value,
};
use pinrank_core::{FileRef, NodeId, Result, UploadId};
use serde::{Deserialize, Serialize};

use super::InterruptedUpload;
use super::confirm::ReplicatedFiles;
use crate::context::Context;
use crate::pending::PendingDeletion;
use crate::placement::{self, Epoch};
use crate::tombstone::{FILES_PER_TOMBSTONE, create_tombstones};

const UPLOADS_PREFIX: &str = "storage/uploads/";
const FENCED_PREFIX: &str = "storage/fenced/";

/// The width of the nonce and of the revision.
const FIELD_BITS: u32 = 48;
const FIELD_MASK: u64 = (1 << FIELD_BITS) - 1;

/// Version 1 lacks the owner's address.
const RECORD_FORMAT_VERSION: u8 = 2;

#[derive(Serialize, Deserialize)]
pub(crate) struct UploadRecord {
    nonce: u64,
    pub owner: NodeId,
    /// The upload writes only to groups that are writable at this or a later epoch.
    pub epoch: Epoch,
    pub owner_address: Option<String>,
}

impl UploadRecord {
    fn decode(bytes: &[u8]) -> Result<Self> {
        if bytes.first() == Some(&RECORD_FORMAT_VERSION) {
            return decode_versioned_value(RECORD_FORMAT_VERSION, bytes);
        }
        let (nonce, owner, epoch) = decode_value(bytes)?;
        Ok(Self { nonce, owner, epoch, owner_address: None })
    }
}

fn compose_id(nonce: u64, revision: Revision) -> UploadId {
    let bits = u128::from(nonce) << FIELD_BITS | revision as u128;
    let [_, _, _, _, bytes @ ..] = bits.to_be_bytes();
    UploadId(bytes)
}

fn split_id(upload_id: UploadId) -> (u64, Revision) {
    let bits = upload_id.0.iter().fold(0, |bits, &byte| bits << 8 | u128::from(byte));
    ((bits >> FIELD_BITS) as u64, (bits as u64 & FIELD_MASK) as Revision)
}

/// Returns the catalog revision that registered the upload.
pub(crate) fn get_start_revision(upload_id: UploadId) -> Revision {
    split_id(upload_id).1
}

fn get_key(nonce: u64) -> String {
    format!("{UPLOADS_PREFIX}{nonce:012x}")
}

/// Registers an upload at the latest placement epoch.
pub(super) async fn register_upload(context: &Context) -> Result<UploadId> {
    let mut map = context.placement.get_map();
    loop {
        let nonce = rand::random::<u64>() & FIELD_MASK;
        let key = get_key(nonce);
        let (owner, owner_address) = (context.node_id, Some(context.address.clone()));
        let record = UploadRecord { nonce, owner, epoch: map.epoch, owner_address };
        let value = encode_versioned_value(RECORD_FORMAT_VERSION, &record);
        let compares = [placement::compare_revision(map.revision), Compare::absent(&key)];
        let transaction = Transaction::new(compares, [Operation::put(&key, value)])
            .with_failure([Operation::get(&key)]);
        let result = context.catalog.transact_idempotent(transaction).await?;
        if result.succeeded {
            return Ok(compose_id(nonce, result.revision));
        }
        if let Some(entry) = result.get_entry(0) {
            return Ok(compose_id(nonce, entry.create_revision));
        }
        map = context.placement.refresh_map().await?;
    }
}

/// The uploads that were open at one catalog revision.
pub(crate) struct UploadListing {
    pub revision: Revision,
    pub records: HashMap<UploadId, UploadRecord>,
}

impl UploadListing {
    pub async fn read(catalog: &Catalog) -> Result<Self> {
        let listing = catalog.list(UPLOADS_PREFIX).await?;
        let records = listing.entries.iter().map(|entry| {
            let record = UploadRecord::decode(&entry.value)?;
            Ok((compose_id(record.nonce, entry.create_revision), record))
        });
        Ok(Self { revision: listing.revision, records: records.collect::<Result<_>>()? })
    }

    /// Returns whether the upload was committed or fenced before this listing.
    pub fn is_closed(&self, upload_id: UploadId) -> bool {
        get_start_revision(upload_id) <= self.revision && !self.records.contains_key(&upload_id)
    }

    pub fn to_open_uploads(&self) -> OpenUploads {
        OpenUploads { revision: self.revision, upload_ids: self.records.keys().copied().collect() }
    }
}

/// The part of an [`UploadListing`] that workers receive.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct OpenUploads {
    pub revision: Revision,
    upload_ids: BTreeSet<UploadId>,
}

impl OpenUploads {
    /// Like [`UploadListing::is_closed`].
    pub fn is_closed(&self, upload_id: UploadId) -> bool {
        get_start_revision(upload_id) <= self.revision && !self.upload_ids.contains(&upload_id)
    }
}

/// An upload that the controller fenced without its owner's knowledge. The owner may write more
/// files until it drops the upload, so this record lasts until then.
#[derive(Serialize, Deserialize)]
pub(crate) struct FencedUpload {
    pub upload_id: UploadId,
    pub owner: NodeId,
    pub owner_address: Option<String>,
}

impl FencedUpload {
    pub async fn list_records(catalog: &Catalog) -> Result<Vec<Self>> {
        catalog.list(FENCED_PREFIX).await?.entries.iter().map(KeyValue::decode).collect()
    }

    pub async fn write_record(&self, catalog: &Catalog) -> Result<()> {
        let put = Operation::put(self.get_key(), encode_value(self));
        catalog.transact_idempotent(Transaction::new([], [put])).await.map(drop)
    }

    /// Replaces the record with a request to delete the files that followed the fence.
    pub async fn remove_record(&self, context: &Context) -> Result<()> {
        let mut operations = create_abandonment_records(context, self.upload_id);
        operations.push(Operation::delete(self.get_key()));
        context.catalog.transact_idempotent(Transaction::new([], operations)).await.map(drop)
    }

    fn get_key(&self) -> String {
        format!("{FENCED_PREFIX}{}", self.upload_id)
    }
}

/// Closes the uploads of a node whose process has terminated, and returns whether it had any.
pub(crate) async fn close_uploads(context: &Context, owner: NodeId) -> Result<bool> {
    let catalog = &context.catalog;
    let mut open_uploads = UploadListing::read(catalog).await?.records;
    open_uploads.retain(|_, record| record.owner == owner);
    for &upload_id in open_uploads.keys() {
        UploadTicket::new(upload_id, Vec::new()).fence_upload(context, true).await?;
    }
    let mut fenced_uploads = FencedUpload::list_records(catalog).await?;
    fenced_uploads.retain(|upload| upload.owner == owner);
    for upload in &fenced_uploads {
        upload.remove_record(context).await?;
    }
    Ok(!open_uploads.is_empty() || !fenced_uploads.is_empty())
}

/// Returns the records for an upload whose files are unknown, and whose requests may be in flight.
fn create_abandonment_records(context: &Context, upload_id: UploadId) -> Vec<Operation> {
    let mut operations = vec![create_orphan_record(upload_id)];
    operations
        .extend(context.get_bucket_versions().map(|_| InterruptedUpload::create_record(upload_id)));
    operations
}

pub(super) fn create_orphan_record(upload_id: UploadId) -> Operation {
    let cause = format!("the files of abandoned upload {upload_id} are not deleted yet");
    PendingDeletion::Orphans.create_record(&cause)
}

/// The part of a commit's transaction that closes an upload. A commit and a fence both use it,
/// so at most one of them succeeds.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct UploadTicket {
    upload_id: UploadId,
    /// The files to delete when the upload closes.
    discarded_files: Vec<FileRef>,
    pub(super) replicated_files: ReplicatedFiles,
}

impl UploadTicket {
    pub(crate) fn new(upload_id: UploadId, mut discarded_files: Vec<FileRef>) -> Self {
        // The controller finds the remainder as orphans.
        discarded_files.truncate(FILES_PER_TOMBSTONE);
        Self { upload_id, discarded_files, replicated_files: ReplicatedFiles::default() }
    }

    /// Returns the upload's ID.
    pub fn upload_id(&self) -> UploadId {
        self.upload_id
    }

    /// Returns one comparison, which holds until the upload is committed or fenced.
    pub fn list_compares(&self) -> Vec<Compare> {
        let (nonce, revision) = split_id(self.upload_id);
        vec![Compare::create_revision(get_key(nonce), revision)]
    }

    /// Returns the one or two operations that close the upload.
    pub fn list_operations(&self) -> Vec<Operation> {
        let mut operations = create_tombstones(&self.discarded_files);
        operations.push(Operation::delete(get_key(split_id(self.upload_id).0)));
        operations
    }

    /// Returns whether the upload is neither committed nor fenced.
    pub async fn is_open(&self, catalog: &Catalog) -> Result<bool> {
        let (nonce, revision) = split_id(self.upload_id);
        Ok(catalog
            .get(&get_key(nonce))
            .await?
            .is_some_and(|entry| entry.create_revision == revision))
    }

    /// Closes the upload without a commit. Returns false if it was already closed.
    /// `has_unlisted_files` is whether the upload may have files that are not in this ticket.
    pub(crate) async fn fence_upload(
        &self,
        context: &Context,
        has_unlisted_files: bool,
    ) -> Result<bool> {
        let mut transaction = Transaction::new(self.list_compares(), self.list_operations());
        if has_unlisted_files {
            transaction.success.extend(create_abandonment_records(context, self.upload_id));
        }
        Ok(context.catalog.transact_idempotent(transaction).await?.succeeded)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn listing_proves_closure_only_for_earlier_uploads() {
        let [closed, open, later] = [10, 20, 31].map(|revision| compose_id(FIELD_MASK, revision));
        assert_eq!(split_id(later), (FIELD_MASK, 31));
        // The record has the layout of release 0.1.0.
        let record = UploadRecord::decode(&encode_value(&(FIELD_MASK, NodeId::generate(), 7_u64)));
        let record = record.unwrap();
        assert_eq!((record.epoch, &record.owner_address), (7, &None));
        let listing = UploadListing { revision: 30, records: HashMap::from([(open, record)]) };
        assert_eq!([closed, open, later].map(|id| listing.is_closed(id)), [true, false, false]);
    }
}
