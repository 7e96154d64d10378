//! How much memory a segment needs on a search node, and how much a node has for a table.

use std::time::Duration;

use std::collections::BTreeMap;

use pinrank_catalog::Catalog;
use pinrank_core::{Error, FileId, NodeId, Result, TableId, TableSchema, VectorColumn};
use pinrank_index::SegmentIndex;
use pinrank_rpc::Request;
use pinrank_table::SegmentRef;
use serde::{Deserialize, Serialize};

use crate::node::ids::ID_INDEX_BYTES_PER_ROW;

/// Covers the time from a check to its preload, and from that to the commit.
pub(crate) const RESERVATION_TTL: Duration = Duration::from_secs(15);
/// Holds each search node's memory for segments, which bounds its capacity while it is silent.
pub(crate) const BUDGETS_KEY: &str = "search/budgets";
/// The memory of typical filter columns, for each vector column. What exceeds it can be evicted.
pub(crate) const FILTER_BYTES_PER_ROW: usize = 16;
/// A row's entry in the ID index, and its offset in the row file.
const ROW_OVERHEAD_BYTES: usize = ID_INDEX_BYTES_PER_ROW + 4;
/// A write fills a node up to this. The rest is for writes that are not checked.
pub(crate) const MAX_FILLED_PERCENT: usize = 95;
pub(crate) const FULL_DISK_CAUSE: &str = "its disk is full, so whole rows must fit; free disk space, add \
     search nodes, or declare large columns such as images as blobs";

/// Asks a search node for its [`Capacity`] for a table, and reserves its memory for `added`.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetCapacity {
    pub table_id: TableId,
    pub added: Vec<AddedSegment>,
}

impl Request for GetCapacity {
    const METHOD: &'static str = "search.get_capacity";
    type Response = CapacityReply;
}

/// Ends the reservations of these segments, whose write was refused.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseSegments(pub Vec<FileId>);

impl Request for ReleaseSegments {
    const METHOD: &'static str = "search.release_segments";
    type Response = ();
}

/// A segment of an uncommitted write.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct AddedSegment {
    pub id: FileId,
    /// Indexed by [`Capacity::stores_rows`].
    pub required_bytes: [usize; 2],
}

impl AddedSegment {
    pub fn new(schema: &TableSchema, segment: &SegmentRef) -> Self {
        let estimate_bytes = |stores_rows| estimate_required_bytes(schema, segment, stores_rows);
        Self { id: segment.file.id, required_bytes: [false, true].map(estimate_bytes) }
    }

    pub fn get_bytes(&self, stores_rows: bool) -> usize {
        self.required_bytes[usize::from(stores_rows)]
    }
}

#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct CapacityReply {
    pub capacity: Capacity,
    /// The part of the capacity that uncommitted writes of other tables have reserved.
    pub reserved_bytes: usize,
    /// The free disk space that the node's local files may use.
    pub disk_bytes: u64,
}

impl CapacityReply {
    pub fn subtract_reservations(self) -> Capacity {
        let available_bytes = self.capacity.available_bytes.saturating_sub(self.reserved_bytes);
        Capacity { available_bytes, ..self.capacity }
    }
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct Capacity {
    /// The memory for segments, without what the node's share of other tables requires.
    pub available_bytes: usize,
    /// Whether the node's disk can take the rows that do not fit in memory.
    pub stores_rows: bool,
}

impl Capacity {
    /// Fails unless the node at `address` can hold `required_bytes` of a table with `schema`.
    pub fn check_table(
        self,
        address: &str,
        schema: &TableSchema,
        required_bytes: usize,
        receives_rows: bool,
    ) -> Result<()> {
        let max_percent = if receives_rows { MAX_FILLED_PERCENT } else { 100 };
        let available_bytes = self.available_bytes / 100 * max_percent;
        if required_bytes <= available_bytes {
            return Ok(());
        }
        let cause = match self.stores_rows {
            true => format!(
                "the scan codes of {} dimensions take up to {} bytes a row, besides its ID; add search \
                 nodes, raise --search-memory, or run compact --purge after deleting or replacing rows",
                schema.count_dimensions(),
                estimate_row_bytes(schema.list_vector_columns())
            ),
            false => FULL_DISK_CAUSE.to_owned(),
        };
        Err(Error::invalid_argument(format!(
            "the write was refused, because search node {address} would need {required_bytes} bytes \
             of memory for the table and has {available_bytes}: {cause}"
        )))
    }
}

/// Returns the value of [`BUDGETS_KEY`], which is empty if it cannot be decoded.
pub(crate) async fn read_budgets(catalog: &Catalog) -> Result<BTreeMap<NodeId, usize>> {
    Ok(catalog.get(BUDGETS_KEY).await?.and_then(|entry| entry.decode().ok()).unwrap_or_default())
}

/// Estimates the least memory in which `segment` can be searched.
pub(crate) fn estimate_required_bytes(
    schema: &TableSchema,
    segment: &SegmentRef,
    stores_rows: bool,
) -> usize {
    let column_bytes = if stores_rows { 0 } else { segment.memory_bytes as usize };
    let columns = schema.stored_vector_columns().iter().copied();
    let drop_count = usize::from(segment.dropped_column_count);
    let columns = columns.filter(|column| !schema.is_among_first_drops(column.index, drop_count));
    let row_bytes = segment.get_mean_id_bytes(schema) + estimate_row_bytes(columns);
    segment.row_count as usize * row_bytes + column_bytes
}

/// A column counts even before it is filled, so that filling it cannot be refused halfway.
fn estimate_row_bytes(columns: impl Iterator<Item = VectorColumn>) -> usize {
    let sizes = columns.map(|column| SegmentIndex::estimate_row_bytes(column.dimension));
    ROW_OVERHEAD_BYTES + sizes.map(|size| size + FILTER_BYTES_PER_ROW).sum::<usize>()
}
