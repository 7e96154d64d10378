//! Creates the postings of a segment when a filter first tests a column's words or list items.

use std::sync::{Arc, LazyLock};

use pinrank_core::{Postings, PostingsBuilder, Predicate, Result, TermColumn};
use tokio::sync::Semaphore;

use super::loaded_segment::LoadedSegment;
use super::rows::SegmentRows;
use crate::node::scheduler::run_at_low_priority;

/// A filter tests the values of a smaller segment in less time than a thread switch for each takes.
const MIN_ROW_COUNT: usize = 64;

/// A filter can need postings in every segment at once. They get half of the cores.
static BUILD_PERMITS: LazyLock<Semaphore> = LazyLock::new(|| {
    Semaphore::new(std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2))
});

impl LoadedSegment {
    /// Returns `predicate` with the postings of the segment as it was written.
    pub async fn attach_postings(self: &Arc<Self>, predicate: &Predicate) -> Result<Predicate> {
        let mut postings = Vec::new();
        for column in predicate.list_term_columns() {
            if self.row_count() >= MIN_ROW_COUNT
                && self.get_rows().has_column(column.column_index())
            {
                postings.push(self.load_postings(column).await?);
            }
        }
        Ok(predicate.attach_postings(postings))
    }

    /// Requests share a build, which ends even if they do not wait for it.
    async fn load_postings(self: &Arc<Self>, column: TermColumn) -> Result<Arc<Postings>> {
        if let Some(postings) = self.filter_cache.find_postings(&column) {
            return Ok(postings);
        }
        let guard = self.filter_cache.postings_lock.clone().lock_owned().await;
        if let Some(postings) = self.filter_cache.find_postings(&column) {
            return Ok(postings);
        }
        let (segment, permit) = (self.clone(), BUILD_PERMITS.acquire().await);
        run_at_low_priority(move || {
            let _guards = (guard, permit);
            Ok(segment.filter_cache.insert_postings(segment.build_postings(column)?))
        })
        .await
    }

    fn build_postings(&self, column: TermColumn) -> Result<Postings> {
        let (index, mut builder) = (column.column_index(), PostingsBuilder::new(column));
        match self.get_rows() {
            SegmentRows::Memory(columns) => builder.append_rows(&columns[index])?,
            SegmentRows::File(rows) => {
                let positions = Vec::from_iter(0..self.row_count() as u32);
                for positions in rows.file.split_reads(&positions, &[index]) {
                    builder.append_rows(&rows.file.read_rows(positions, &[index])?[0])?;
                }
            }
        }
        Ok(builder.finish())
    }
}
