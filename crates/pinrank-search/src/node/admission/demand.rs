//! The memory that each kind of part reserves before it starts.
//!
//! What depends on the data is reserved when it is known: parses, masks, rescans and sort keys.

use pinrank_core::RowIds;
use pinrank_table::RowCondition;

use crate::Priority;
use crate::node::filter::parser::{MAX_INLINE_TEXT_BYTES, PREDICATE_BYTES_PER_TEXT_BYTE};
use crate::node::segments::part_segments::PartSegments;
use crate::node::service::part::Access;
use crate::protocol::aggregation::AggregateRows;
use crate::protocol::{FindIds, FindRows, Operation, RankRows, TakeRows};

/// Four candidates of 16 bytes and an estimate, and then the copies of a hit while it is sorted.
pub(crate) const SCAN_BYTES_PER_HIT: usize = 128;
/// A hit and its group key in the walk, in the list of all keys, and in the reply.
const GROUPED_BYTES_PER_HIT: usize = 192;
/// A reference to an ID that is not an integer, and its length in the reply.
const BYTES_PER_ID_REFERENCE: usize = 32;
/// The least candidates of a query, beside the encodings of its vector.
const BYTES_PER_QUERY: usize = 8 << 10;
const VECTOR_COPY_COUNT: usize = 3;
/// The future of a part, and its trace.
const BYTES_PER_PART: usize = 8 << 10;
/// A part's reference to a segment in the scan queue or in its result.
const BYTES_PER_SEGMENT: usize = 128;
/// Taken rows are gathered in steps, concatenated and encoded.
const TAKE_COPY_COUNT: usize = 3;
/// A take whose limit allows more for one segment also looks at the size of that segment's rows.
const MAX_UNREFINED_BYTES: usize = 64 << 10;
/// The source and the position of a taken row.
const BYTES_PER_TAKEN_ROW: usize = 48;
/// An ID's row while it is looked up, in the result, and in the reply.
const BYTES_PER_FOUND_ID: usize = 64;
/// The matches of a segment take up to a bit a row, and so does their copy.
const ROWS_PER_MATCH_BYTE: usize = 4;
/// A takedown of up to this many IDs waits for no bulk write.
const MAX_INTERACTIVE_ID_COUNT: usize = 4096;

/// What a part needs when it is admitted.
#[derive(Clone, Copy)]
pub(crate) struct Demand {
    pub priority: Priority,
    pub memory_bytes: usize,
    /// The memory that it takes already.
    pub message_bytes: usize,
}

/// An operation as a node admits it. Nothing has a default, so that no new operation can omit it.
pub(crate) trait PartOperation: Operation {
    const ACCESS: Access;

    /// It takes constant time for a ranking. Unless it `has_token`, the part may be that of a write.
    fn estimate_demand(&self, loaded: &PartSegments, has_token: bool) -> Demand;
}

fn choose_priority(is_interactive: bool) -> Priority {
    if is_interactive { Priority::Interactive } else { Priority::Batch }
}

impl Demand {
    fn new(
        priority: Priority,
        loaded: &PartSegments,
        message_bytes: usize,
        work_bytes: usize,
    ) -> Self {
        let message_bytes =
            message_bytes + BYTES_PER_PART + loaded.segments.len() * BYTES_PER_SEGMENT;
        Self { priority, memory_bytes: message_bytes.saturating_add(work_bytes), message_bytes }
    }

    /// Adds a filter of `text_bytes`, and its parsed form.
    fn add_filter(mut self, text_bytes: usize) -> Self {
        self.message_bytes += text_bytes;
        self.memory_bytes += text_bytes * (1 + PREDICATE_BYTES_PER_TEXT_BYTE);
        self
    }

    fn for_ids(loaded: &PartSegments, ids: &RowIds) -> Self {
        let priority = choose_priority(ids.len() <= MAX_INTERACTIVE_ID_COUNT);
        Self::new(priority, loaded, ids.count_bytes(), ids.len() * BYTES_PER_FOUND_ID)
    }

    fn for_matches(priority: Priority, loaded: &PartSegments, filter_bytes: usize) -> Self {
        // Filter codes list the positions of one segment at a time.
        let largest = loaded.list_entries().map(|entry| entry.segment.row_count).max();
        let position_bytes = largest.unwrap_or(0) as usize * size_of::<u32>();
        let work_bytes = loaded.row_count / ROWS_PER_MATCH_BYTE + position_bytes;
        Self::new(priority, loaded, 0, work_bytes).add_filter(filter_bytes)
    }
}

impl PartOperation for RankRows {
    const ACCESS: Access = Access::Scan;

    fn estimate_demand(&self, loaded: &PartSegments, _: bool) -> Demand {
        let query_count = self.queries.len();
        let vector_bytes = self.queries.first().map_or(0, |query| query.count_vector_bytes());
        // Each scan of a ranking with groups reserves its own hits.
        let hit_bytes = self.grouping.map_or(SCAN_BYTES_PER_HIT, |_| GROUPED_BYTES_PER_HIT)
            + loaded.max_id_bytes.map_or(0, |id_bytes| BYTES_PER_ID_REFERENCE + id_bytes);
        let query_bytes = BYTES_PER_QUERY
            + VECTOR_COPY_COUNT * vector_bytes
            + self.quota.min(loaded.row_count) * hit_bytes;
        Demand::new(self.priority, loaded, query_count * vector_bytes, query_count * query_bytes)
            .add_filter(self.filter.as_deref().map_or(0, str::len))
    }
}

impl PartOperation for TakeRows {
    const ACCESS: Access = Access::Rows;

    /// A read's take is short, and ends a search or frees memory on its coordinator.
    fn estimate_demand(&self, loaded: &PartSegments, has_token: bool) -> Demand {
        let position_lists = self.positions.iter().skip(loaded.offset).zip(&loaded.segments);
        let (mut row_count, mut value_bytes) = (0, 0);
        for (positions, segment) in position_lists {
            let row_bytes = match self.max_row_bytes {
                Some(limit) if limit.saturating_mul(positions.len()) <= MAX_UNREFINED_BYTES => {
                    limit
                }
                Some(limit) => limit.min(segment.bound_row_bytes(&self.columns).unwrap_or(limit)),
                // Only writes and the lookups of query vectors have no limit.
                None => segment.compute_mean_row_bytes(),
            };
            row_count += positions.len();
            value_bytes += positions.len() * row_bytes.min(i32::MAX as usize);
        }
        let work_bytes = value_bytes * TAKE_COPY_COUNT + row_count * BYTES_PER_TAKEN_ROW;
        Demand::new(choose_priority(has_token), loaded, row_count * size_of::<u32>(), work_bytes)
    }
}

impl PartOperation for FindRows {
    const ACCESS: Access = Access::Rows;

    fn estimate_demand(&self, loaded: &PartSegments, has_token: bool) -> Demand {
        match &self.selector {
            RowCondition::Ids(ids) => Demand::for_ids(loaded, ids),
            RowCondition::Predicate(text) => {
                let may_be_takedown = !has_token && text.len() <= MAX_INLINE_TEXT_BYTES;
                Demand::for_matches(choose_priority(may_be_takedown), loaded, text.len())
            }
        }
    }
}

impl PartOperation for FindIds {
    const ACCESS: Access = Access::Ids;

    fn estimate_demand(&self, loaded: &PartSegments, _: bool) -> Demand {
        Demand::for_ids(loaded, &self.ids)
    }
}

impl PartOperation for AggregateRows {
    const ACCESS: Access = Access::Scan;

    fn estimate_demand(&self, loaded: &PartSegments, _: bool) -> Demand {
        Demand::for_matches(Priority::Batch, loaded, self.filter.as_deref().map_or(0, str::len))
    }
}
