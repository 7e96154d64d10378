//! Finds the number of rows that a query returns without a ranking. See journal/first-row.md.

use pinrank_core::Result;
use pinrank_table::{RowCondition, Snapshot};
use rand::seq::IndexedRandom;

use super::SearchCluster;
use super::rows::MAX_SHARED_PREDICATE_BYTES;
use super::traffic_class::TrafficClass;

/// The sample has this many times K rows, so it suffices for a filter that matches 0.5% of them.
const SAMPLE_ROWS_PER_RESULT_ROW: u64 = 256;
const MAX_SAMPLE_SEGMENT_COUNT: usize = 8;

impl SearchCluster {
    /// Returns min(`k`, live rows that match `filter`), or `None` if a sample of the segments does
    /// not determine it. It waits for no scan, and asks no node if there is no filter.
    pub async fn find_row_count(
        &self,
        snapshot: &Snapshot,
        filter: Option<&str>,
        k: usize,
    ) -> Result<Option<usize>> {
        let filter = match filter {
            None => return Ok(Some(snapshot.summary.row_count.min(k as u64) as usize)),
            Some(filter) if filter.len() > MAX_SHARED_PREDICATE_BYTES => return Ok(None),
            Some(filter) => filter,
        };
        let (mut sample, mut row_count) = (Vec::new(), 0);
        // The choice is random, so that jobs that start together ask different nodes.
        for entry in snapshot.segments.choose_multiple(&mut rand::rng(), MAX_SAMPLE_SEGMENT_COUNT) {
            if row_count < SAMPLE_ROWS_PER_RESULT_ROW * k as u64 {
                row_count += u64::from(entry.segment.row_count) - entry.deleted.len();
                sample.push(entry.segment);
            }
        }
        let selector = RowCondition::Predicate(filter.to_owned());
        let matches =
            self.match_live_rows(snapshot, &sample, &selector, TrafficClass::Lookup).await?;
        let count = matches.iter().map(|positions| positions.len() as usize).sum::<usize>().min(k);
        Ok((count == k || sample.len() == snapshot.segments.len()).then_some(count))
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::testing::cluster::TestCluster;
    use crate::testing::table::TestTable;

    #[tokio::test]
    async fn count_is_exact_or_unknown() {
        let mut cluster = TestCluster::start().await;
        let _nodes = cluster.add_nodes(2, Some(0)).await;
        let mut table = TestTable::create_random(&cluster, &[100; MAX_SAMPLE_SEGMENT_COUNT]).await;
        table.delete_rows(|id| id % 100 == 0).await;
        let find_count = async |table: &TestTable, filter, k| {
            cluster.search.find_row_count(&table.snapshot, filter, k).await.unwrap()
        };
        assert_eq!(find_count(&table, None, 1000).await, Some(792));
        assert_eq!(find_count(&table, Some("bucket < 3"), 1000).await, Some(16));
        table.append_random_segments(&[100]).await;
        assert_eq!(find_count(&table, Some("bucket < 3"), 16).await, Some(16));
        assert_eq!(find_count(&table, Some("bucket < 3"), 18).await, None);
        assert_eq!(find_count(&table, Some("bucket < 0"), 1).await, None);
    }
}
