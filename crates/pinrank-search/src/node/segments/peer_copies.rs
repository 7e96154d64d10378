//! Copies rows and patch values from other search nodes, for a node that has started while the store
//! is down. See journal/store-outage-start.md.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, RecordBatch};
use arrow::compute::concat;
use bytes::Bytes;
use foldhash::HashSet;
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_catalog::{Membership, NodeInfo};
use pinrank_core::blocking::run_blocking;
use pinrank_core::ipc::{decode_batch, encode_batch};
use pinrank_core::{Error, FileId, FileRef, NodeId, Result};
use pinrank_rpc::{Request, Router};
use pinrank_storage::Storage;
use pinrank_table::{SegmentRef, SegmentValues, ValueIndex};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;

use super::cache::SegmentCache;
use super::loaded_segment::LoadedSegment;
use super::rows::SegmentRows;
use crate::placement::AssignmentWatch;

const CALL_TIMEOUT: Duration = Duration::from_secs(10);
/// The size of one reply, if the rows are of equal size.
const PAGE_BYTES: usize = 4 << 20;

/// Returns the stored columns of some rows from `first_row` on, without patches.
#[derive(Serialize, Deserialize)]
struct CopyRows {
    segment_id: FileId,
    first_row: u32,
}

impl Request for CopyRows {
    const METHOD: &'static str = "search.copy_rows";
    const IS_BULK: bool = true;
    type Response = Bytes;
}

/// Returns the [`SegmentValues`] that a patch file has for a segment.
#[derive(Serialize, Deserialize)]
struct CopyValues {
    segment_id: FileId,
    file_id: FileId,
}

impl Request for CopyValues {
    const METHOD: &'static str = "search.copy_values";
    const IS_BULK: bool = true;
    type Response = (Bytes, ValueIndex);
}

/// Each copy is `None` if no other holder of the segment has it. The caller then reads the store.
pub(crate) struct PeerCopies {
    storage: Storage,
    local_id: NodeId,
    nodes: watch::Receiver<Arc<Vec<NodeInfo>>>,
    assignment: Arc<AssignmentWatch>,
    /// Nodes that reach the store can delete files, which a peer may drop later than this node.
    deleted_ids: Mutex<HashSet<FileId>>,
}

impl PeerCopies {
    pub fn new(
        storage: Storage,
        membership: &Membership,
        assignment: Arc<AssignmentWatch>,
    ) -> Self {
        let (local_id, nodes) = (membership.local_node().id, membership.subscribe());
        Self { storage, local_id, nodes, assignment, deleted_ids: Mutex::default() }
    }

    pub fn is_needed(&self) -> bool {
        self.storage.is_store_deferred()
    }

    pub fn record_deletion(&self, file_ids: &[FileId]) {
        if self.is_needed() {
            self.deleted_ids.lock().extend(file_ids);
        }
    }

    /// Returns all columns of `segment`.
    pub async fn copy_rows(&self, segment: &SegmentRef) -> Option<Vec<ArrayRef>> {
        let (segment_id, mut first_row, mut pages) = (segment.file.id, 0, Vec::new());
        while first_row < segment.row_count {
            let bytes = self.call_holders(segment, segment_id, CopyRows { segment_id, first_row });
            let page = decode_batch(bytes.await?).ok()?;
            first_row += page.num_rows() as u32;
            pages.push(page);
        }
        run_blocking(move || concatenate_pages(pages)).await.ok()
    }

    pub async fn copy_values(&self, segment: &SegmentRef, file: FileRef) -> Option<SegmentValues> {
        let request = CopyValues { segment_id: segment.file.id, file_id: file.id };
        let (bytes, index) = self.call_holders(segment, file.id, request).await?;
        let copy_batch = move || {
            let batch = decode_batch(bytes)?;
            Ok(RecordBatch::try_new(batch.schema(), concatenate_pages(vec![batch])?)?)
        };
        Some(SegmentValues { batch: run_blocking(copy_batch).await.ok()?, index })
    }

    /// Returns the first reply, which has data of the file `file_id`.
    async fn call_holders<R: Request>(
        &self,
        segment: &SegmentRef,
        file_id: FileId,
        request: R,
    ) -> Option<R::Response> {
        let (assignment, client) = (self.assignment.get_assignment()?, self.storage.rpc_client());
        let members = self.nodes.borrow().clone();
        let nodes = (assignment.list_holders(segment.shard).unique())
            .filter(|&id| id != self.local_id)
            .filter_map(|id| members.iter().find(|node| node.id == id))
            .sorted_by_key(|node| client.is_suspect(&node.address));
        for node in nodes {
            match client.call(&node.address, &request, CALL_TIMEOUT).await {
                Ok(reply) => return (!self.deleted_ids.lock().contains(&file_id)).then_some(reply),
                Err(error) => tracing::debug!(%file_id, node.address, %error, "a peer has no copy"),
            }
        }
        None
    }
}

/// Copies even a single page, whose arrays would each count the whole reply as their memory.
fn concatenate_pages(mut pages: Vec<RecordBatch>) -> Result<Vec<ArrayRef>> {
    pages.push(RecordBatch::new_empty(pages[0].schema()));
    let concatenate_column =
        |index| Ok(concat(&Vec::from_iter(pages.iter().map(|page| page.column(index).as_ref())))?);
    (0..pages[0].num_columns()).map(concatenate_column).collect()
}

/// It blocks.
fn encode_page(segment: &LoadedSegment, first_row: u32) -> Result<Bytes> {
    let row_count = segment.row_count();
    let page_row_count = (PAGE_BYTES * row_count / segment.row_bytes.max(1)).clamp(1, row_count);
    let rows = first_row..(first_row + page_row_count as u32).min(row_count as u32);
    if rows.is_empty() {
        return Err(Error::invalid_argument(format!("first_row {first_row} exceeds the segment")));
    }
    let columns = match segment.get_rows() {
        SegmentRows::Memory(columns) => {
            Vec::from_iter(columns.iter().map(|array| array.slice(first_row as usize, rows.len())))
        }
        SegmentRows::File(file_rows) => {
            let (file, positions) = (&file_rows.file, Vec::from_iter(rows));
            let columns = Vec::from_iter(0..file.column_sizes().len());
            file.read_rows(file.split_reads(&positions, &columns)[0], &columns)?
        }
    };
    encode_batch(&RecordBatch::try_from_iter(columns.into_iter().map(|array| ("", array)))?)
}

/// The handlers answer only from what is loaded.
pub(crate) fn add_routes(router: &mut Router, segments: &Arc<SegmentCache>) {
    let create_error = |id| Error::not_found(format!("file {id} is not loaded"));
    let cache = segments.clone();
    router.add(move |CopyRows { segment_id, first_row }| {
        let segment = cache.find_segment(segment_id).ok_or_else(|| create_error(segment_id));
        run_blocking(move || encode_page(&*segment?, first_row))
    });
    let cache = segments.clone();
    router.add(move |CopyValues { segment_id, file_id }| {
        let segment = cache.find_segment(segment_id).ok_or_else(|| create_error(segment_id));
        run_blocking(move || {
            let values = segment?.patches.read_values(file_id)?;
            Ok((encode_batch(&values.batch)?, values.index.clone()))
        })
    });
}
