//! The order of the results that nodes compute: ordered scans, and counts of values.

use arrow::array::Int64Array;
use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result, SortOrder, TableSchema};
use pinrank_search::Aggregation;
use pinrank_search::scatter::SearchCluster;
use pinrank_table::{RowAddress, Snapshot};

pub(super) const COUNT_COLUMN_NAME: &str = "_count";

pub(super) struct AggregatedRows {
    /// That of the whole result. An ordered scan has only the addresses of its request.
    pub row_count: u64,
    /// The offset in the whole result of the first address.
    first_offset: usize,
    addresses: Vec<RowAddress>,
    counts: Option<Int64Array>,
}

/// Resolves the `order_by` or the `count_by` of `request`.
pub(super) fn resolve_aggregation(
    schema: &TableSchema,
    request: &ReadRequest,
) -> Result<Option<Aggregation>> {
    if let Some(order_by) = &request.order_by {
        SortOrder::parse(order_by, schema)?;
        let range = request.row_range();
        let limit = if range.is_empty() { 0 } else { range.end };
        return Ok(Some(Aggregation::Sort { order_by: order_by.as_str().into(), limit }));
    }
    let find_column = |name| match name {
        COUNT_COLUMN_NAME => Err(Error::invalid_argument("the counts have the name '_count'")),
        name => SortOrder::find_group_column(schema, name),
    };
    let column = request.count_by.as_deref().map(find_column).transpose();
    Ok(column
        .map_err(|error| error.with_context("count_by"))?
        .map(|column| Aggregation::Count { column }))
}

impl AggregatedRows {
    pub async fn open(
        search: &SearchCluster,
        snapshot: &Snapshot,
        filter: Option<&str>,
        aggregation: Aggregation,
        offset: u64,
        reserve_memory: impl Fn(usize) -> Result<()>,
    ) -> Result<Self> {
        let is_count = matches!(aggregation, Aggregation::Count { .. });
        let rows = match aggregation {
            Aggregation::Sort { order_by, limit } => {
                let rows = offset.min(limit)..limit;
                search.sort_rows(snapshot, filter, order_by, rows, reserve_memory).await?
            }
            _ => search.aggregate_rows(snapshot, filter, aggregation, reserve_memory).await?,
        };
        Ok(Self {
            first_offset: if is_count { 0 } else { offset as usize },
            row_count: if is_count { rows.addresses.len() as u64 } else { rows.match_count },
            addresses: rows.addresses,
            counts: is_count.then(|| rows.counts.iter().map(|&count| count as i64).collect()),
        })
    }

    pub fn count_bytes(&self) -> usize {
        let count_bytes = self.counts.as_ref().map_or(0, |counts| counts.values().inner().len());
        size_of_val(&self.addresses[..]) + count_bytes
    }

    pub fn has_counts(&self) -> bool {
        self.counts.is_some()
    }

    /// Returns the rows whose columns a block takes, and their counts if any.
    pub fn select_rows(
        &self,
        offset: usize,
        row_count: usize,
    ) -> (Vec<RowAddress>, Option<Int64Array>) {
        let counts = self.counts.as_ref().map(|counts| counts.slice(offset, row_count));
        (self.addresses[offset - self.first_offset..][..row_count].to_vec(), counts)
    }
}
