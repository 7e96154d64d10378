//! The memory of a stream that this node assembles. See journal/bugs/streams-wait-for-large-rows.md.

use parking_lot::Mutex;
use pinrank_core::Result;

use crate::coordinator::Reservation;

pub(crate) struct StreamMemory {
    /// It never shrinks, so that an open stream does not lose its memory to new ones.
    pub reservation: Reservation,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    /// What the unsent blocks need beyond the limits of `reservation`.
    excess: Option<Reservation>,
    /// The end row of each, and the memory that the stream needs until that row is sent.
    unsent_blocks: Vec<(u64, usize)>,
    first_unsent_row: u64,
    /// Whether the last block was refused.
    is_refused: bool,
}

impl StreamMemory {
    pub fn new(reservation: Reservation) -> Self {
        Self { reservation, state: Mutex::default() }
    }

    /// Reserves `byte_count` bytes in total until the rows before `end_row` are sent. Only a stream that
    /// `is_open` gets an excess.
    pub fn reserve_block(&self, end_row: u64, byte_count: usize, is_open: bool) -> Result<()> {
        let state = &mut *self.state.lock();
        let outcome = self.reservation.mark_active().and_then(|()| match is_open {
            true => self.reservation.grow_with_excess(byte_count, &mut state.excess),
            false => self.reservation.grow_to(byte_count),
        });
        state.is_refused = outcome.is_err();
        state.unsent_blocks.extend(outcome.is_ok().then_some((end_row, byte_count)));
        self.release_unused_bytes(state);
        outcome
    }

    /// Records that the rows before `end_row` are sent, and their buffers dropped.
    pub fn release_rows(&self, end_row: u64) {
        let state = &mut *self.state.lock();
        state.first_unsent_row = end_row;
        self.release_unused_bytes(state);
    }

    fn release_unused_bytes(&self, state: &mut State) {
        state.unsent_blocks.retain(|&(end_row, _)| end_row > state.first_unsent_row);
        let required_bytes = state.unsent_blocks.iter().map(|&(_, byte_count)| byte_count).max();
        if let Some(excess) = &state.excess {
            self.reservation.shrink_excess(required_bytes.unwrap_or(0), excess);
        }
        if state.is_refused && required_bytes.is_none() {
            self.reservation.mark_idle();
        }
    }
}

#[cfg(test)]
mod tests {
    use pinrank_core::TokenId;

    use super::*;
    use crate::coordinator::memory_budget::MemoryBudget;

    const STREAM_BYTES: usize = 32 << 20;
    /// What a stream needs for the largest blob.
    const LARGE_ROW_BYTES: usize = 288 << 20;

    /// Fills `budget` with streams of two tokens, which have one unsent row each.
    fn open_streams(budget: &MemoryBudget) -> Vec<StreamMemory> {
        let open_stream = |token_index| {
            let stream =
                StreamMemory::new(budget.reserve_bytes(TokenId([token_index; _]), 0).ok()?);
            stream.reserve_block(1, STREAM_BYTES, false).ok().map(|()| stream)
        };
        [1, 2].into_iter().cycle().map_while(open_stream).collect()
    }

    fn count_small_reads(budget: &MemoryBudget) -> usize {
        let reserve_read = || budget.reserve_bytes(TokenId([3; _]), 1 << 20).ok();
        Vec::from_iter(std::iter::from_fn(reserve_read)).len()
    }

    #[test]
    fn one_open_stream_grows_when_several_tokens_fill_the_budget() {
        let budget = MemoryBudget::default();
        let streams = open_streams(&budget);
        for stream in &streams {
            stream.reserve_block(2, STREAM_BYTES + 1, true).unwrap();
            assert!(stream.reserve_block(3, LARGE_ROW_BYTES, true).is_err());
        }
        streams.iter().for_each(|stream| stream.release_rows(2));
        assert!(open_streams(&budget).is_empty());
        for pair in streams[..streams.len() - 2].windows(2) {
            pair[0].reserve_block(3, LARGE_ROW_BYTES, true).unwrap();
            pair[0].reserve_block(4, STREAM_BYTES, true).unwrap();
            assert!(pair[1].reserve_block(3, LARGE_ROW_BYTES, true).is_err());
            assert!(count_small_reads(&budget) >= 64);
            pair[0].release_rows(3);
        }
    }

    #[test]
    #[should_panic(expected = "the stream cannot grow")]
    fn stream_passes_the_largest_blob_while_running_streams_fill_the_budget() {
        let streams = open_streams(&MemoryBudget::default());
        assert!(
            streams[0].reserve_block(2, LARGE_ROW_BYTES, true).is_ok(),
            "the stream cannot grow"
        );
    }

    #[test]
    fn idle_stream_gets_no_block_while_its_memory_is_in_use() {
        let budget = MemoryBudget::default();
        let streams = open_streams(&budget);
        for stream in &streams[..3] {
            assert!(stream.reserve_block(2, LARGE_ROW_BYTES, true).is_err());
            stream.release_rows(1);
        }
        streams[3].reserve_block(2, LARGE_ROW_BYTES, true).unwrap();
        assert_eq!(count_small_reads(&budget), 3 * 31);
        assert!(streams[0].reserve_block(2, STREAM_BYTES, true).is_err());
        streams[3].release_rows(2);
        streams[0].reserve_block(2, STREAM_BYTES, true).unwrap();
    }
}
