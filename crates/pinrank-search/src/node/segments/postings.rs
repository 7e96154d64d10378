//! Creates the postings of a segment when a filter first tests a column's words or list items.
//!
//! Postings are built only within reserved memory. A segment remembers those that did not fit, and its
//! filters test the values until there is room. See journal/bugs/postings-exceed-search-memory.md.

use std::sync::Arc;

use arrow::array::ArrayRef;
use pinrank_client::{find_batch_end, measure_array};
use pinrank_core::{Postings, PostingsBuilder, Predicate, Result, TermColumn};
use tokio::sync::Semaphore;

use super::cache::SegmentCache;
use super::filter_memory::{ENCODING_BUDGET_DIVISOR, PostingsReservation};
use super::loaded_segment::LoadedSegment;
use super::rows::SegmentRows;
use crate::metrics;
use crate::node::scheduler::run_at_low_priority;

/// A filter tests the values of a smaller segment in less time than a thread switch for each takes.
const MIN_ROW_COUNT: usize = 64;
/// A builder's working memory for each byte of a column whose terms are all distinct and short.
const WORKING_BYTES_PER_VALUE_BYTE: usize = 48;
const CHUNK_BYTES: usize = 1 << 20;

/// The columns whose postings did not fit, each with their estimated size.
pub(crate) type RejectedPostings = Vec<(TermColumn, usize)>;

pub(crate) struct PostingsLoader {
    segments: Arc<SegmentCache>,
    /// One for each byte of the builders' working memory.
    build_permits: Arc<Semaphore>,
    /// A filter can need postings in every segment at once. This leaves them half of the cores.
    min_permit_count: usize,
}

impl PostingsLoader {
    pub fn new(segments: Arc<SegmentCache>) -> Self {
        let working_bytes = (segments.budget_bytes / ENCODING_BUDGET_DIVISOR)
            .clamp(PostingsBuilder::MAX_WORKING_BYTES, u32::MAX as usize);
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from).div_ceil(2);
        let build_permits = Arc::new(Semaphore::new(working_bytes));
        Self { segments, build_permits, min_permit_count: working_bytes / thread_count }
    }

    /// Returns `predicate` with those postings of `segment`, as it was written, that fit in memory.
    pub async fn attach_postings(
        &self,
        segment: &Arc<LoadedSegment>,
        predicate: &Predicate,
    ) -> Result<Predicate> {
        let mut postings = Vec::new();
        for column in predicate.list_term_columns() {
            if segment.row_count() >= MIN_ROW_COUNT
                && segment.get_rows().has_column(column.column_index())
            {
                postings.extend(self.load_postings(segment, column).await?);
            }
        }
        Ok(predicate.attach_postings(postings))
    }

    /// Requests share a build, which ends even if they do not wait for it.
    async fn load_postings(
        &self,
        segment: &Arc<LoadedSegment>,
        column: TermColumn,
    ) -> Result<Option<Arc<Postings>>> {
        if let Some(postings) = segment.filter_cache.find_postings(&column) {
            return Ok(Some(postings));
        }
        let mut rejected = segment.rejected_postings.clone().lock_owned().await;
        if let Some(postings) = segment.filter_cache.find_postings(&column) {
            return Ok(Some(postings));
        }
        let mut reservation = self.segments.create_postings_reservation();
        let rejection = rejected.iter().find(|(other, _)| *other == column);
        if rejection.is_some_and(|&(_, byte_count)| !reservation.try_grow_to(byte_count)) {
            return Ok(None);
        }
        let permit_count = (segment.count_column_bytes(&column) * WORKING_BYTES_PER_VALUE_BYTE)
            .min(PostingsBuilder::MAX_WORKING_BYTES)
            .max(self.min_permit_count);
        let permit = self.build_permits.clone().acquire_many_owned(permit_count as u32).await;
        let segment = segment.clone();
        run_at_low_priority(move || {
            let _permit = permit;
            metrics::POSTINGS_BUILDS.inc();
            let outcome = segment.build_postings(column.clone(), &mut reservation)?;
            rejected.retain(|(other, _)| *other != column);
            Ok(match outcome {
                Ok(postings) => {
                    let postings = segment.filter_cache.insert_postings(postings);
                    reservation.keep_bytes();
                    Some(postings)
                }
                Err(estimated_bytes) => {
                    rejected.push((column, estimated_bytes));
                    None
                }
            })
        })
        .await
    }
}

impl LoadedSegment {
    fn count_column_bytes(&self, column: &TermColumn) -> usize {
        match self.get_rows() {
            SegmentRows::Memory(columns) => columns[column.column_index()].get_array_memory_size(),
            SegmentRows::File(rows) => rows.file.column_sizes()[column.column_index()],
        }
    }

    /// Returns the postings or, if `reservation` cannot hold them, their estimated size.
    fn build_postings(
        &self,
        column: TermColumn,
        reservation: &mut PostingsReservation,
    ) -> Result<Result<Postings, usize>> {
        let (index, row_count, rows) = (column.column_index(), self.row_count(), self.get_rows());
        let positions = Vec::from_iter(0..row_count as u32);
        let read_chunk = |start: usize| -> Result<ArrayRef> {
            match &rows {
                SegmentRows::Memory(columns) => {
                    let measure_rows = |rows| measure_array(&columns[index], rows);
                    let end = find_batch_end(start..row_count, CHUNK_BYTES, measure_rows);
                    Ok(columns[index].slice(start, end - start))
                }
                SegmentRows::File(rows) => {
                    let end = row_count.min(start + rows.file.count_chunk_rows(&[index]));
                    let chunk = rows.file.split_reads(&positions[start..end], &[index])[0];
                    Ok(rows.file.read_rows(chunk, &[index])?.remove(0))
                }
            }
        };
        let (mut builder, mut appended_count) = (PostingsBuilder::new(column), 0);
        while appended_count < row_count {
            let chunk = read_chunk(appended_count)?;
            builder.append_rows(&chunk)?;
            appended_count += chunk.len();
            if appended_count == row_count {
                builder.end_block();
            }
            let block_bytes = builder.count_block_bytes();
            if !reservation.try_grow_to(block_bytes) {
                return Ok(Err(block_bytes.saturating_mul(row_count) / appended_count));
            }
        }
        Ok(Ok(builder.finish()))
    }
}
