//! The memory of a stream that this node assembles. See journal/memory-pool.md.

use parking_lot::Mutex;
use pinrank_core::Result;

use crate::coordinator::Reservation;

pub(crate) struct StreamMemory {
    /// Only its excess shrinks, so that an open stream does not lose its memory to new ones.
    pub reservation: Reservation,
    /// What the owner of `reservation` holds beside the stream.
    other_bytes: usize,
    /// The end row of each, and the memory that the stream needs until that row is sent.
    unsent_blocks: Mutex<Vec<(u64, usize)>>,
}

impl StreamMemory {
    pub fn new(reservation: Reservation, other_bytes: usize) -> Self {
        Self { reservation, other_bytes, unsent_blocks: Mutex::default() }
    }

    /// Reserves `byte_count` bytes in total until the rows before `end_row` are sent. Only a stream that
    /// `is_open` gets an excess.
    pub fn reserve_block(&self, end_row: u64, byte_count: usize, is_open: bool) -> Result<()> {
        let (unsent_blocks, byte_count) =
            (&mut *self.unsent_blocks.lock(), self.other_bytes + byte_count);
        match is_open {
            true => self.reservation.grow_with_excess(byte_count)?,
            false => self.reservation.grow_to(byte_count)?,
        }
        unsent_blocks.push((end_row, byte_count));
        self.release_unused_bytes(unsent_blocks);
        Ok(())
    }

    /// Records that the rows before `end_row` are sent, and their buffers dropped.
    pub fn release_rows(&self, end_row: u64) {
        let unsent_blocks = &mut *self.unsent_blocks.lock();
        unsent_blocks.retain(|&(block_end_row, _)| block_end_row > end_row);
        self.release_unused_bytes(unsent_blocks);
    }

    fn release_unused_bytes(&self, unsent_blocks: &[(u64, usize)]) {
        let required_bytes = unsent_blocks.iter().map(|&(_, byte_count)| byte_count).max();
        self.reservation.shrink_excess(required_bytes.unwrap_or(0));
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pinrank_core::TokenId;
    use pinrank_core::memory_pool::MemoryPool;

    use super::*;
    use crate::coordinator::memory_budget::MemoryBudget;

    const STREAM_BYTES: usize = 32 << 20;
    /// What a stream needs for the largest blob.
    const LARGE_ROW_BYTES: usize = 288 << 20;

    /// Fills `budget` with streams of two tokens, which have one unsent row each.
    fn open_streams(budget: &MemoryBudget) -> Vec<StreamMemory> {
        let open_stream = |token_index| {
            let stream =
                StreamMemory::new(budget.reserve_bytes(TokenId([token_index; _]), 0).ok()?, 0);
            stream.reserve_block(1, STREAM_BYTES, false).ok().map(|()| stream)
        };
        [1, 2].into_iter().cycle().map_while(open_stream).collect()
    }

    fn reserve_small_reads(budget: &MemoryBudget) -> Vec<Reservation> {
        let reserve_read = |index| budget.reserve_bytes(TokenId([index; _]), 1 << 20).ok();
        [3, 4].into_iter().cycle().map_while(reserve_read).collect()
    }

    #[test]
    fn streams_pass_the_largest_blob_in_turn_while_running_reads_fill_the_pool() {
        let budget = MemoryBudget::new(MemoryPool::new(2 << 30));
        let streams = open_streams(&budget);
        streams.iter().for_each(|stream| stream.reserve_block(2, STREAM_BYTES + 1, true).unwrap());
        let _small_reads = reserve_small_reads(&budget);
        for pair in streams.windows(2) {
            pair[0].reserve_block(3, LARGE_ROW_BYTES, true).unwrap();
            pair[0].reserve_block(4, STREAM_BYTES, true).unwrap();
            assert!(pair[1].reserve_block(3, LARGE_ROW_BYTES, true).is_err());
            pair[0].release_rows(3);
            assert!(open_streams(&budget).is_empty());
        }
    }

    #[tokio::test(start_paused = true)]
    async fn stream_that_stalls_in_a_large_row_yields_to_the_next_and_to_small_reads() {
        let budget = MemoryBudget::new(MemoryPool::new(2 << 30));
        let streams = open_streams(&budget);
        streams[0].reserve_block(2, 3 * LARGE_ROW_BYTES, true).unwrap();
        assert_eq!(reserve_small_reads(&budget).len(), 256);
        streams[0].reservation.set_stalled(true);
        assert!(streams[1].reserve_block(2, LARGE_ROW_BYTES, true).is_err());
        tokio::time::sleep(Duration::from_secs(5)).await;
        streams[1].reserve_block(2, LARGE_ROW_BYTES, true).unwrap();
        streams[0].reservation.wait_for_eviction().await;
    }
}
