//! Prepares the next plan blocks of an open read while earlier ones travel to the client.

use std::collections::VecDeque;
use std::ops::Range;
use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};

use parking_lot::Mutex;
use pinrank_core::{Error, LeaseId, Result};
use pinrank_rpc::plan::PlanBlock;
use tokio_util::task::AbortOnDropHandle;

use super::cursor::{Cursor, MAX_CONCURRENT_BLOCK_COUNT};
use super::plan::create_plan_block;
use crate::context::NodeContext;
use crate::coordinator::Reservation;

/// A result with blobs reads one more block ahead after each this many. Its client first fills its
/// window, and the takes of streams that start together delay interactive replies.
const BLOCKS_PER_READ_AHEAD_STEP: usize = 6;

pub(super) struct BlockReader {
    context: Arc<NodeContext>,
    cursor: Arc<Cursor>,
    pub lease: LeaseId,
    request_count: AtomicUsize,
    /// Consecutive blocks that no caller has requested yet.
    pending_blocks: Mutex<VecDeque<PendingBlock>>,
}

struct PendingBlock {
    /// A block of unexpectedly large rows ends earlier, and the blocks after it are then discarded.
    rows: Range<u64>,
    task: AbortOnDropHandle<Result<(PlanBlock, Option<Reservation>)>>,
}

impl BlockReader {
    pub fn new(context: Arc<NodeContext>, cursor: Cursor, lease: LeaseId) -> Self {
        let (request_count, pending_blocks) = Default::default();
        cursor.reservation.set_stalled(true);
        Self { context, cursor: Arc::new(cursor), lease, request_count, pending_blocks }
    }

    /// Returns a block of at least one row, from row `offset` of the whole result.
    pub async fn read_block(&self, offset: u64) -> Result<PlanBlock> {
        let task = self.take_block(offset)?.task;
        self.cursor.reservation.set_stalled(false);
        let outcome = task.await;
        self.cursor.reservation.set_stalled(true);
        Ok(outcome.map_err(Error::internal)??.0)
    }

    pub fn wait_for_eviction(&self) -> impl Future<Output = Error> + use<> {
        self.cursor.reservation.wait_for_eviction()
    }

    /// Returns the block at `offset`, and starts those after it.
    fn take_block(&self, offset: u64) -> Result<PendingBlock> {
        let mut blocks = self.pending_blocks.lock();
        let block = match blocks.pop_front_if(|block| block.rows.start == offset) {
            Some(block) => block,
            None => {
                blocks.clear();
                self.start_block(offset)?
            }
        };
        let request_count = self.request_count.fetch_add(1, Ordering::Relaxed);
        while blocks.len() + 1 < MAX_CONCURRENT_BLOCK_COUNT
            // A block of one row can have any size.
            && block.rows.end - block.rows.start > 1
            && (self.cursor.blob_columns().is_empty()
                || blocks.len() < request_count / BLOCKS_PER_READ_AHEAD_STEP)
            && let next_offset = blocks.back().unwrap_or(&block).rows.end
            && next_offset < self.cursor.header().range.end
            // The error is repeated when its block is requested.
            && let Ok(next_block) = self.start_block(next_offset)
        {
            blocks.push_back(next_block);
        }
        Ok(block)
    }

    fn start_block(&self, offset: u64) -> Result<PendingBlock> {
        let block_rows = self.cursor.select_block(offset)?;
        let rows = offset..offset + block_rows.count_rows() as u64;
        let (context, cursor, lease) = (self.context.clone(), self.cursor.clone(), self.lease);
        let task = tokio::spawn(async move {
            let (rows, reservation) = cursor.read_block(block_rows).await?;
            Ok((
                create_plan_block(&context, rows, cursor.blob_columns(), lease).await?,
                reservation,
            ))
        });
        Ok(PendingBlock { rows, task: AbortOnDropHandle::new(task) })
    }
}
