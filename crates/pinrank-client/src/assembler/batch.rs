//! One batch of the window: its rows, and the transfers and copies that fill its blobs.

use std::sync::Arc;

use arrow::array::RecordBatch;

use crate::fetch::{BlobBuffer, BlobSource, Budget, SharedBlob};

pub(super) struct PendingBatch {
    pub rows: RecordBatch,
    pub blobs: Arc<BlobBuffer>,
    /// The source of each blob, or nothing if all are direct.
    pub sources: Arc<[BlobSource]>,
    /// The new shared blobs that may not have arrived.
    awaited_blobs: Vec<Arc<SharedBlob>>,
    /// Whether every blob is copied, so that `blobs` needs no memory until the consumer is near.
    pub is_deferred: bool,
    pub end_position: u64,
    /// What the batch takes from the window's capacity, until the consumer has it.
    pub charged_bytes: usize,
    /// The memory of its rows, and of tracking its blobs.
    pub narrow_bytes: usize,
}

impl PendingBatch {
    /// Creates a batch that starts at `position`, with `row_bytes` outside its blobs.
    pub fn new(rows: RecordBatch, row_bytes: usize, blobs: Arc<BlobBuffer>, position: u64) -> Self {
        let charged_bytes = row_bytes + blobs.get_memory_bytes();
        Self {
            narrow_bytes: row_bytes
                + blobs.get_handles().len() * BlobBuffer::OVERHEAD_BYTES_PER_BLOB,
            rows,
            blobs,
            sources: Arc::default(),
            awaited_blobs: Vec::new(),
            is_deferred: false,
            end_position: position + charged_bytes as u64,
            charged_bytes,
        }
    }

    /// A batch that is mostly copied takes less memory if its other blobs are copied too, so it is
    /// deferred if `may_defer`.
    pub fn set_sources(
        &mut self,
        mut sources: Vec<BlobSource>,
        may_defer: bool,
        budget: &Arc<Budget>,
    ) {
        let is_direct = |source: &BlobSource| matches!(source, BlobSource::Direct);
        if sources.iter().all(is_direct) {
            return;
        }
        let handles = self.blobs.get_handles();
        let direct_handles = handles.iter().zip(&sources).filter(|(_, source)| is_direct(source));
        let direct_bytes: usize =
            direct_handles.map(|(signed, _)| SharedBlob::compute_memory_bytes(signed)).sum();
        self.is_deferred = may_defer && 2 * direct_bytes < self.blobs.get_memory_bytes();
        if self.is_deferred {
            let tracking_bytes = handles.len() * BlobBuffer::OVERHEAD_BYTES_PER_BLOB;
            self.charged_bytes += direct_bytes + tracking_bytes;
            self.charged_bytes -= self.blobs.get_memory_bytes();
            for (&signed, source) in handles.iter().zip(&mut sources) {
                if is_direct(source) {
                    *source = BlobSource::New(SharedBlob::new(signed, budget.clone()));
                }
            }
        }
        self.sources = sources.into();
        self.awaited_blobs = self.list_new_blobs().cloned().collect();
    }

    fn list_new_blobs(&self) -> impl Iterator<Item = &Arc<SharedBlob>> {
        self.sources.iter().filter_map(|source| match source {
            BlobSource::New(blob) => Some(blob),
            _ => None,
        })
    }

    pub fn get_received_bytes(&self) -> usize {
        let buffers = self.list_new_blobs().map(|blob| &blob.buffer).chain([&self.blobs]);
        buffers.map(|buffer| buffer.get_received_bytes()).sum()
    }

    /// Returns a new shared blob that had not arrived at the last [`Self::try_start_copies`].
    pub fn get_awaited_blob(&self) -> Option<&SharedBlob> {
        self.awaited_blobs.last().map(Arc::as_ref)
    }

    /// Copies the shared blobs in a task, unless a new one has not arrived. The reused ones have
    /// if this call has succeeded for all earlier batches.
    pub fn try_start_copies(&mut self) -> bool {
        while self.awaited_blobs.pop_if(|blob| blob.buffer.is_complete()).is_some() {}
        if self.awaited_blobs.is_empty() && !self.sources.is_empty() {
            let (blobs, sources) = (self.blobs.clone(), self.sources.clone());
            tokio::spawn(async move {
                for (index, source) in sources.iter().enumerate() {
                    if let BlobSource::New(blob) | BlobSource::Reused(blob) = source {
                        blobs.copy_blob(index, blob.get_bytes());
                    }
                }
            });
        }
        self.awaited_blobs.is_empty()
    }
}
