//! Decides which blobs a stream keeps for their next occurrence. See journal/blob-reuse.md.
//!
//! The plan is read ahead of the window, so the next occurrence of each blob is known. Keeping the
//! blobs that recur soonest is Belady's rule, which is optimal for blobs of equal size.

use std::collections::{BTreeMap, HashMap, VecDeque};
use std::num::NonZeroU64;
use std::sync::Arc;

use pinrank_core::BlobHandle;
use pinrank_rpc::plan::SignedHandle;

use crate::fetch::{BlobSource, Budget, SharedBlob};

/// An upper estimate of the memory that indexes one blob of the lookahead.
pub(super) const INDEX_BYTES_PER_BLOB: usize = 96;

/// Numbers the occurrences of non-empty blobs in the order of the stream's buffers.
#[derive(Default)]
pub(super) struct BlobReuse {
    /// The number of the first occurrence that no batch has taken.
    first_number: u64,
    /// For each occurrence from that one on, the number of its blob's next occurrence.
    next_numbers: VecDeque<Option<NonZeroU64>>,
    /// The greatest length that `next_numbers` has had.
    max_occurrence_count: usize,
    /// The occurrences so far that had an earlier one in the lookahead.
    repeat_count: u64,
    /// The last occurrence in `next_numbers` of each blob.
    last_numbers: HashMap<BlobHandle, u64, foldhash::fast::RandomState>,
    /// The blobs that are kept, by the number of their next occurrence.
    retained_blobs: BTreeMap<u64, Arc<SharedBlob>>,
    retained_bytes: usize,
}

impl BlobReuse {
    /// Adds the next occurrence of the plan.
    pub fn add_occurrence(&mut self, handle: BlobHandle) {
        let number = self.first_number + self.next_numbers.len() as u64;
        self.next_numbers.push_back(None);
        self.max_occurrence_count = self.max_occurrence_count.max(self.next_numbers.len());
        if let Some(previous) = self.last_numbers.insert(handle, number) {
            self.next_numbers[(previous - self.first_number) as usize] = NonZeroU64::new(number);
            self.repeat_count += 1;
        }
    }

    /// Returns the memory of the blobs that are kept.
    pub fn get_retained_bytes(&self) -> usize {
        self.retained_bytes
    }

    /// Returns the number of distinct blobs in the lookahead, over the occurrences of a full one.
    /// Otherwise the share would rise as the stream ends, and evict blobs that are about to recur.
    pub fn get_distinct_share(&self) -> f64 {
        self.last_numbers.len() as f64 / self.max_occurrence_count.max(1) as f64
    }

    /// Returns the share of all occurrences so far that could reuse an earlier one.
    pub fn get_repeat_share(&self) -> f64 {
        self.repeat_count as f64
            / (self.first_number + self.next_numbers.len() as u64).max(1) as f64
    }

    /// Removes the first occurrence, and returns its number and that of its blob's next one.
    fn take_occurrence(&mut self, handle: BlobHandle) -> (u64, Option<u64>) {
        let next_number = self.next_numbers.pop_front().expect("each occurrence was added");
        if next_number.is_none() {
            self.last_numbers.remove(&handle);
        }
        self.first_number += 1;
        (self.first_number - 1, next_number.map(u64::from))
    }

    /// Takes the occurrences of the next batch, and keeps at most `max_retained_bytes` afterwards.
    /// Returns their sources, and the memory of the blobs that are no longer kept but that this or
    /// an earlier batch still needs.
    pub fn choose_sources(
        &mut self,
        handles: &[SignedHandle],
        max_retained_bytes: usize,
        budget: &Arc<Budget>,
    ) -> (Vec<BlobSource>, usize) {
        let mut released_bytes = self.evict_blobs(max_retained_bytes);
        let choose_source = |&signed: &SignedHandle| {
            let (number, next_number) = self.take_occurrence(signed.handle);
            let memory_bytes = SharedBlob::compute_memory_bytes(&signed);
            let entry = self.retained_blobs.first_entry().filter(|entry| *entry.key() == number);
            let retained_blob = entry.map(|entry| entry.remove());
            self.retained_bytes -= if retained_blob.is_some() { memory_bytes } else { 0 };
            let next_number = next_number.filter(|next_number| {
                self.retained_bytes + memory_bytes <= max_retained_bytes
                    || self.retained_blobs.keys().next_back() > Some(next_number)
            });
            let Some(next_number) = next_number else {
                released_bytes += if retained_blob.is_some() { memory_bytes } else { 0 };
                return retained_blob.map_or(BlobSource::Direct, BlobSource::Reused);
            };
            let is_new = retained_blob.is_none();
            let blob = retained_blob.unwrap_or_else(|| SharedBlob::new(signed, budget.clone()));
            self.retained_blobs.insert(next_number, blob.clone());
            self.retained_bytes += memory_bytes;
            released_bytes += self.evict_blobs(max_retained_bytes);
            if is_new { BlobSource::New(blob) } else { BlobSource::Reused(blob) }
        };
        (handles.iter().map(choose_source).collect(), released_bytes)
    }

    /// Evicts the blobs that recur last. Returns the memory of those that a batch still needs.
    fn evict_blobs(&mut self, max_retained_bytes: usize) -> usize {
        let mut referenced_bytes = 0;
        while self.retained_bytes > max_retained_bytes
            && let Some((_, blob)) = self.retained_blobs.pop_last()
        {
            let memory_bytes = SharedBlob::compute_memory_bytes(&blob.buffer.get_handles()[0]);
            self.retained_bytes -= memory_bytes;
            referenced_bytes += if Arc::strong_count(&blob) > 1 { memory_bytes } else { 0 };
        }
        referenced_bytes
    }
}
