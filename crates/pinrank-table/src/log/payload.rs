//! Values that are stored in the catalog when small, and in a file otherwise.

use std::marker::PhantomData;

use bytes::Bytes;
use pinrank_catalog::{Catalog, Transaction};
use pinrank_core::blocking::{run_blocking, run_computation};
use pinrank_core::{FileRef, Result};
use pinrank_storage::{Storage, Upload, UploadKind, UploadTicket};
use serde::{Deserialize, Serialize};

use super::PayloadFormat;

/// The size limit of a value that is stored in the catalog itself, unless it belongs to a small write.
/// It holds the patches that a compaction inherits from a feed. With a larger log entry, the next
/// commit and every node wait for a worker.
pub(crate) const MAX_INLINE_BYTES: usize = 64 << 10;

/// An encoded `T`.
#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(bound = "")]
pub(crate) struct Payload<T> {
    location: Location,
    value_type: PhantomData<fn() -> T>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
enum Location {
    Inline(Bytes),
    File(FileRef),
}

/// The upload of a payload's file, if it has one. Dropping it deletes an uncommitted file.
pub(crate) struct PayloadUpload(pub Option<Upload>);

impl<T: PayloadFormat> Payload<T> {
    /// Encodes `value`, and uploads it if it exceeds `max_inline_bytes`.
    pub async fn write(
        storage: &Storage,
        value: T,
        max_inline_bytes: usize,
    ) -> Result<(Self, PayloadUpload)> {
        let bytes =
            run_computation(!value.is_quick_to_encode(), move || Ok(value.encode())).await?;
        let mut upload = PayloadUpload(None);
        Ok((Self::store_bytes(storage, bytes, max_inline_bytes, &mut upload).await?, upload))
    }

    /// Stores an encoded `T`, in `upload` if it is large.
    pub async fn from_bytes(
        storage: &Storage,
        bytes: Bytes,
        upload: &mut PayloadUpload,
    ) -> Result<Self> {
        Self::store_bytes(storage, bytes, MAX_INLINE_BYTES, upload).await
    }

    async fn store_bytes(
        storage: &Storage,
        bytes: Bytes,
        max_inline_bytes: usize,
        upload: &mut PayloadUpload,
    ) -> Result<Self> {
        let location = match bytes.len() <= max_inline_bytes {
            true => Location::Inline(bytes),
            false => Location::File(upload.begin(storage).await?.write_file(bytes).await?),
        };
        Ok(Self { location, value_type: PhantomData })
    }

    pub async fn read(&self, storage: &Storage) -> Result<T> {
        match &self.location {
            Location::Inline(bytes) => T::decode(bytes),
            Location::File(file) => {
                let bytes = storage.read_file(file).await?;
                run_blocking(move || T::decode(&bytes)).await
            }
        }
    }

    pub fn get_file(&self) -> Option<FileRef> {
        match self.location {
            Location::Inline(_) => None,
            Location::File(file) => Some(file),
        }
    }
}

impl PayloadUpload {
    /// Returns the upload, which begins with the first call.
    pub async fn begin(&mut self, storage: &Storage) -> Result<&Upload> {
        Ok(match &mut self.0 {
            Some(upload) => upload,
            none => none.insert(storage.begin_upload().await?.with_kind(UploadKind::Metadata)),
        })
    }

    pub fn create_ticket(&self) -> Option<UploadTicket> {
        self.0.as_ref().map(Upload::create_ticket)
    }

    /// Makes `transaction` commit the upload.
    pub fn attach_ticket(&self, mut transaction: Transaction) -> Transaction {
        if let Some(ticket) = self.create_ticket() {
            transaction.compares.extend(ticket.list_compares());
            transaction.success.extend(ticket.list_operations());
        }
        transaction
    }

    /// Runs `transaction`, which must fail its compares when repeated, and commits the upload with
    /// it. A failed comparison is not an error.
    pub async fn commit_with(self, catalog: &Catalog, transaction: Transaction) -> Result<()> {
        let result = catalog.transact_idempotent(self.attach_ticket(transaction)).await?;
        if result.succeeded {
            self.mark_committed();
        }
        Ok(())
    }

    pub fn mark_committed(self) {
        if let Some(upload) = self.0 {
            upload.mark_committed();
        }
    }
}
