//! The batches between the plan and the consumer.
//!
//! A position counts the memory of all earlier batches of the stream. Batches get their memory in
//! rank order and keep it until the consumer takes them. So the head never waits for a later batch,
//! and a slow consumer stops the fetches.

use std::collections::VecDeque;
use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use pinrank_core::Result;

use super::StreamOptions;
use super::block::{BlockRemainder, attach_blobs, list_handles};
use crate::batch_size::measure_rows;
use crate::fetch::{BlobBuffer, Budget, Charge, Scheduler};

/// Batches start at this size and double, so that the first row waits for few blobs.
const FIRST_BATCH_BYTES: usize = 256 << 10;
/// A result without blobs reads ahead only to overlap one call with the consumer's work.
const NARROW_WINDOW_BYTES: usize = 8 << 20;
/// A small budget is divided into at least this many batches, so that they overlap.
const MIN_BATCH_COUNT: usize = 8;
/// Bounds the CPU time of one [`Window::admit_batches`].
const MAX_ADMITTED_ROWS: usize = 4096;

pub(super) struct Window {
    schema: SchemaRef,
    blob_columns: Vec<usize>,
    budget: Arc<Budget>,
    capacity: u64,
    max_batch_bytes: usize,
    blocks: VecDeque<BlockRemainder>,
    /// The batch that waits for memory.
    next_batch: Option<PendingBatch>,
    admitted_batches: VecDeque<PendingBatch>,
    consumed_position: u64,
    emitted_position: u64,
    admitted_position: u64,
}

struct PendingBatch {
    rows: RecordBatch,
    blobs: Arc<BlobBuffer>,
    end_position: u64,
}

/// A batch on its way to the consumer.
pub(super) struct CompleteBatch {
    pub rows: RecordBatch,
    pub end_position: u64,
    _charge: Option<Charge>,
}

impl Window {
    pub fn new(
        schema: SchemaRef,
        blob_columns: Vec<usize>,
        budget: Arc<Budget>,
        options: &StreamOptions,
    ) -> Self {
        // The remaining sixteenth is for the plan blocks that wait outside the window.
        let mut capacity = options.buffer_bytes / 16 * 15;
        let max_batch_bytes = options.max_batch_bytes.min(capacity / MIN_BATCH_COUNT);
        if blob_columns.is_empty() {
            capacity = capacity.min(NARROW_WINDOW_BYTES);
        }
        Self {
            schema,
            blob_columns,
            budget,
            capacity: capacity as u64,
            max_batch_bytes,
            blocks: VecDeque::new(),
            next_batch: None,
            admitted_batches: VecDeque::new(),
            consumed_position: 0,
            emitted_position: 0,
            admitted_position: 0,
        }
    }

    pub fn append_rows(&mut self, rows: RecordBatch) {
        self.blocks.push_back(BlockRemainder::new(rows, &self.blob_columns));
        if self.next_batch.is_none() {
            self.next_batch = self.cut_batch();
        }
    }

    /// Returns whether admission has reached the last block. Requesting the next one only after
    /// that block would drain the window for the duration of the call.
    pub fn needs_rows(&self) -> bool {
        self.blocks.len() < 2
    }

    /// An empty window admits a batch of any size.
    pub fn can_admit_batch(&self) -> bool {
        self.next_batch.as_ref().is_some_and(|batch| {
            batch.end_position - self.consumed_position <= self.capacity
                || self.consumed_position == self.admitted_position
        })
    }

    /// Admits some of the batches that fit, and queues their blobs.
    pub fn admit_batches(&mut self, scheduler: &mut Scheduler) {
        let mut row_count = 0;
        while row_count < MAX_ADMITTED_ROWS
            && self.can_admit_batch()
            && let Some(batch) = self.next_batch.take()
        {
            row_count += batch.rows.num_rows();
            scheduler.queue_blobs(&batch.blobs, self.admitted_position);
            self.admitted_position = batch.end_position;
            self.admitted_batches.push_back(batch);
            self.next_batch = self.cut_batch();
        }
    }

    fn cut_batch(&mut self) -> Option<PendingBatch> {
        let max_bytes =
            self.max_batch_bytes.min(FIRST_BATCH_BYTES.max(self.admitted_position as usize));
        let rows = loop {
            match self.blocks.front_mut()?.take_rows(max_bytes) {
                Some(rows) => break rows,
                None => self.blocks.pop_front(),
            };
        };
        let blobs = BlobBuffer::new(list_handles(&rows, &self.blob_columns), self.budget.clone());
        let memory_bytes = measure_rows(&rows, 0..rows.num_rows()) + blobs.get_memory_bytes();
        Some(PendingBatch {
            rows,
            blobs,
            end_position: self.admitted_position + memory_bytes as u64,
        })
    }

    /// Returns the middle of the window. Blobs after it wait to share a request with others.
    /// The batch that the consumer needs next never waits, however large it is.
    pub fn get_dispatch_position(&self) -> u64 {
        self.get_awaited_position().max(self.consumed_position + self.capacity / 2)
    }

    /// Returns the end of the batch that the consumer needs next, or 0 if that batch is complete.
    pub fn get_awaited_position(&self) -> u64 {
        match self.admitted_batches.front() {
            Some(head) if !self.has_unconsumed_batch() => head.end_position,
            _ => 0,
        }
    }

    /// Returns a position that advances whenever the first incomplete batch receives bytes.
    pub fn get_received_position(&self) -> u64 {
        let head_bytes =
            self.admitted_batches.front().map_or(0, |batch| batch.blobs.get_received_bytes());
        self.emitted_position + head_bytes as u64
    }

    pub async fn wait_for_complete_batch(&self) {
        match self.admitted_batches.front() {
            Some(batch) => batch.blobs.wait_until_complete().await,
            None => std::future::pending().await,
        }
    }

    pub fn pop_complete_batch(&mut self) -> Result<Option<CompleteBatch>> {
        let Some(batch) = self.admitted_batches.pop_front_if(|batch| batch.blobs.is_complete())
        else {
            return Ok(None);
        };
        let (blobs, charge) = batch.blobs.take_bytes();
        let rows = attach_blobs(&batch.rows, &self.blob_columns, blobs, self.schema.clone())?;
        self.emitted_position = batch.end_position;
        Ok(Some(CompleteBatch { rows, end_position: batch.end_position, _charge: charge }))
    }

    pub fn set_consumed_position(&mut self, position: u64) {
        self.consumed_position = position;
    }

    /// Returns whether the consumer has yet to take a batch that was emitted.
    pub fn has_unconsumed_batch(&self) -> bool {
        self.consumed_position < self.emitted_position
    }
}
