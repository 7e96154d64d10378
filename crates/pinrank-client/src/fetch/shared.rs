//! A blob with memory of its own, from which any number of batches copy it.

use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use pinrank_rpc::plan::SignedHandle;

use super::pool::compute_capacity;
use super::{BlobBuffer, Budget, Charge};

/// An upper estimate of the memory that tracks a shared blob.
const OVERHEAD_BYTES: usize = 640;

/// Where a batch gets one of its blobs.
pub(crate) enum BlobSource {
    /// A transfer to the batch's own buffer.
    Direct,
    /// A transfer to separate memory, and then a copy.
    New(Arc<SharedBlob>),
    /// A copy of the blob of an earlier occurrence.
    Reused(Arc<SharedBlob>),
}

pub(crate) struct SharedBlob {
    /// Holds only this blob.
    pub buffer: Arc<BlobBuffer>,
    /// The charge is dropped first, so that the pool never counts the buffer twice.
    contents: OnceLock<(Option<Charge>, Bytes)>,
}

impl SharedBlob {
    pub fn new(handle: SignedHandle, budget: Arc<Budget>) -> Arc<Self> {
        Arc::new(Self { buffer: BlobBuffer::new(vec![handle], budget), contents: OnceLock::new() })
    }

    /// Returns the memory that the blob of `signed` would take.
    pub fn compute_memory_bytes(signed: &SignedHandle) -> usize {
        compute_capacity(signed.handle.length as usize) + OVERHEAD_BYTES
    }

    /// Returns the verified bytes. The buffer must be complete.
    pub fn get_bytes(&self) -> &[u8] {
        let take_contents = || {
            let (bytes, charge) = self.buffer.take_bytes();
            (charge, bytes)
        };
        &self.contents.get_or_init(take_contents).1
    }
}
