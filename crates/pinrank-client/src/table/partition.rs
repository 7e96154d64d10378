//! Divides one result among processes.

use std::ops::Range;

use pinrank_core::api::ReadRequest;
use pinrank_core::{Error, Result};
use serde::{Deserialize, Serialize};

use super::{Query, Snapshot};
use crate::{Client, ResultStream};

impl Snapshot {
    /// Divides a search or a scan of this snapshot into at most `partition_count` partitions.
    /// Reading them in order gives the whole result. A search is divided between queries, so that
    /// each query is ranked for only one partition, unless it has a `min_score`.
    pub async fn plan_search(
        &self,
        search: Query,
        partition_count: usize,
    ) -> Result<Vec<Partition>> {
        let request = search.request;
        if request.lease != Some(self.lease())
            || request.offset.is_some()
            || request.limit.is_some()
        {
            return Err(Error::invalid_argument(
                "plan_search needs a search of the same snapshot, without offset or limit",
            ));
        }
        if partition_count == 0 {
            return Err(Error::invalid_argument("partitions is 0; it must be at least 1"));
        }
        let header =
            self.client.read_rows(ReadRequest { limit: Some(0), ..request.clone() }).await?;
        let request = ReadRequest { takedown_version: header.takedown_version(), ..request };
        let (query_count, rows_per_query) = (header.row_counts().len(), header.row_counts()[0]);
        let mut query_starts = vec![0];
        for row_count in header.row_counts() {
            query_starts.push(query_starts[query_starts.len() - 1] + row_count);
        }
        let get_rows = |units: Range<u64>| match request.scan {
            true => units,
            false => query_starts[units.start as usize]..query_starts[units.end as usize],
        };
        let unit_count = if request.scan { rows_per_query } else { query_count as u64 };
        let ranges = split_units(unit_count, partition_count).map(get_rows);
        let create_partition = |row_range: Range<u64>| Partition {
            request: request.select_rows(row_range.clone(), rows_per_query),
            row_range,
        };
        Ok(ranges.map(create_partition).collect())
    }
}

/// Divides `unit_count` rows or queries into consecutive ranges whose sizes differ by at most one.
/// There is always one range, which gives the schema.
fn split_units(unit_count: u64, partition_count: usize) -> impl Iterator<Item = Range<u64>> {
    let partition_count = unit_count.clamp(1, partition_count as u64);
    let get_boundary = move |index: u64| index * unit_count / partition_count;
    (0..partition_count).map(move |index| get_boundary(index)..get_boundary(index + 1))
}

/// Consecutive rows of a result, which any process can read while the snapshot's lease lives.
/// `_query_index` and `_rank` are those of the whole result.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Partition {
    request: ReadRequest,
    row_range: Range<u64>,
}

impl Partition {
    /// Returns the partition's rows in the whole result.
    pub fn row_range(&self) -> Range<u64> {
        self.row_range.clone()
    }

    /// Reads the partition, skipping its first `offset` rows.
    pub async fn read(&self, client: &Client, offset: u64) -> Result<ResultStream> {
        let start_row = self.row_range.start.saturating_add(offset).min(self.row_range.end);
        let (offset, limit) = (Some(start_row), Some(self.row_range.end - start_row));
        client.read_rows(ReadRequest { offset, limit, ..self.request.clone() }).await
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn partitions_cover_the_result_and_keep_queries_whole() {
        let split = |count| split_units(5, count).collect::<Vec<_>>();
        assert_eq!(split(3), [0..1, 1..3, 3..5]);
        assert_eq!(split(usize::MAX), [0..1, 1..2, 2..3, 3..4, 4..5]);
    }
}
