//! Has fetch workers write the segments of large compactions. See journal/bulk-work.md.
//!
//! Only the rewrite moves. Its commit goes through the table's own queue, so it never competes with
//! a takedown for the head, and the IDs of the new segments stay known there.

use std::collections::BTreeSet;
use std::slice;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use bytes::Bytes;
use pinrank_catalog::{NodeInfo, Roles};
use pinrank_core::{Error, FileId, FileRef, Result, SnapshotId};
use pinrank_rpc::{ReplySender, Request, Router};
use pinrank_storage::{UploadKind, UploadTicket};
use roaring::RoaringBitmap;
use serde::{Deserialize, Serialize};
use tokio::sync::oneshot;
use tokio_util::task::AbortOnDropHandle;

use super::{CopiedSegment, SourceRows, Transform, rewrite_rows};
use crate::commit::change::id_lookup::SegmentIds;
use crate::commit::change::part::WriteFiles;
use crate::commit::{TableWriter, metrics};
use crate::{PayloadFormat, SegmentRef, Snapshot};

/// A smaller rewrite is not worth the calls.
const MIN_DELEGATED_BYTES: u64 = 8 << 20;
/// Covers the rewrite and its commit. Probes detect a failed worker long before.
const CALL_TIMEOUT: Duration = Duration::from_secs(3600);
/// The workers that are checked before a rewrite runs on the coordinator.
const MAX_CHECKED_WORKER_COUNT: usize = 3;

/// Positions in each of some segments.
type Positions = Vec<(FileId, RoaringBitmap)>;

/// The worker replies once, and then keeps its upload open until the caller cancels the call.
#[derive(Serialize, Deserialize)]
struct RewriteRows {
    /// The caller's pin protects its files.
    snapshot: SnapshotId,
    rows: Positions,
    /// The packs whose blobs move.
    packs: BTreeSet<FileId>,
    kind: UploadKind,
    /// The encoded `snapshot` with only the segments of `rows`. Release 0.2.0 ignores and omits it.
    #[serde(default)]
    sources: Option<Bytes>,
}

impl Request for RewriteRows {
    const METHOD: &'static str = "table.rewrite_rows";
    const IS_BULK: bool = true;
    type Response = (UploadTicket, Vec<WrittenSegment>);
}

/// A [`CopiedSegment`] whose sources are named by their IDs.
#[derive(Serialize, Deserialize)]
struct WrittenSegment {
    segment: SegmentRef,
    ids: Arc<SegmentIds>,
    sources: Positions,
    new_packs: Vec<FileRef>,
}

/// An upload of a worker. Dropping this makes the worker fence it, unless it has committed.
pub(in crate::commit) struct DelegatedUpload {
    pub ticket: UploadTicket,
    _call: AbortOnDropHandle<Result<()>>,
}

impl TableWriter {
    /// Registers the handlers of delegated rewrites and of backups. Every fetch worker must serve them.
    pub fn add_worker_routes(&self, router: &mut Router) {
        self.add_backup_routes(router);
        let writer = self.clone();
        router.add_streaming(move |request, _, replies| {
            writer.clone().serve_rewrite(request, replies)
        });
    }

    async fn serve_rewrite<T>(
        self,
        request: RewriteRows,
        replies: ReplySender<RewriteRows>,
    ) -> Result<T> {
        let tables = &self.context.tables;
        let snapshot = match &request.sources {
            Some(bytes) => Arc::new(Snapshot::decode(bytes)?),
            None => tables.get_snapshot(request.snapshot).await?,
        };
        let (rows, upload) = (
            resolve_rows(&snapshot, request.rows)?,
            WriteFiles::new(&tables.storage().for_table(snapshot.id.table_id), request.kind),
        );
        let (upload, transform) = (
            upload.get_copy_upload(tables, &snapshot).await?,
            Transform::MoveBlobs { packs: request.packs },
        );
        let copies = rewrite_rows(&self, upload, &snapshot, &transform, rows).await?;
        let segments =
            copies.into_iter().map(|CopiedSegment { segment, ids, sources, new_packs }| {
                WrittenSegment { segment, ids, sources: list_positions(&sources), new_packs }
            });
        replies.send_reply((upload.create_ticket(), segments.collect()), Bytes::new()).await?;
        std::future::pending().await
    }

    /// Returns the workers that answer, reach the store and have no other role. Concurrent rewrites
    /// on nodes that also search raised the searches' p99 twentyfold.
    pub(crate) fn list_rewriters(&self) -> Vec<NodeInfo> {
        let mut nodes = self.context.membership.get_nodes().to_vec();
        nodes.retain(|node| {
            node.roles == Roles { fetch: true, ..Roles::default() }
                && !self.context.rpc_client.is_suspect(&node.address)
                && !self.context.tables.storage().is_worker_excluded(&node.address)
        });
        nodes
    }

    /// Returns the next worker in turn that is not worse than this node, its substitute.
    async fn select_rewriter(&self) -> Option<NodeInfo> {
        let local_address = slice::from_ref(&self.context.membership.local_node().address);
        for _ in 0..MAX_CHECKED_WORKER_COUNT {
            let mut workers = self.list_rewriters();
            let turn = self.next_rewriter_index.fetch_add(1, Ordering::Relaxed);
            let worker = workers.swap_remove(turn.checked_rem(workers.len())?);
            match self.context.tables.storage().check_worker(&worker.address, local_address).await {
                Ok(()) => return Some(worker),
                Err(error) => tracing::warn!(%error, "a worker gets no rewrites"),
            }
        }
        None
    }

    /// Returns copies of `rows` that a worker wrote, or `None` if this node must write them itself.
    pub(in crate::commit) async fn delegate_rewrite(
        &self,
        files: &WriteFiles,
        snapshot: &Snapshot,
        transform: &Transform,
        rows: &[SourceRows],
    ) -> Option<Vec<CopiedSegment>> {
        let Transform::MoveBlobs { packs } = transform else { return None };
        let byte_count: u64 = rows.iter().map(|rows| rows.entry.segment.memory_bytes).sum();
        if byte_count < MIN_DELEGATED_BYTES && packs.is_empty() {
            return None;
        }
        let worker = self.select_rewriter().await?;
        let mut sources = Vec::from_iter(rows.iter().map(|rows| rows.entry.clone()));
        sources.sort_by_key(|entry| entry.segment.file.id);
        let request = RewriteRows {
            snapshot: snapshot.id,
            rows: list_positions(rows),
            packs: packs.clone(),
            kind: files.kind,
            sources: Some(snapshot.select_segments(sources).encode()),
        };
        match self.call_rewriter(&worker.address, snapshot, request).await {
            Ok((upload, copies)) => {
                metrics::DELEGATED_REWRITES.inc();
                files.add_delegated_upload(upload);
                Some(copies)
            }
            Err(error) => {
                tracing::warn!(worker = worker.address, %error, "a delegated rewrite failed, and runs on this node");
                None
            }
        }
    }

    async fn call_rewriter(
        &self,
        address: &str,
        snapshot: &Snapshot,
        request: RewriteRows,
    ) -> Result<(DelegatedUpload, Vec<CopiedSegment>)> {
        let (sender, receiver) = oneshot::channel();
        let (rpc_client, worker_address, mut sender) =
            (self.context.rpc_client.clone(), address.to_owned(), Some(sender));
        let mut call = AbortOnDropHandle::new(tokio::spawn(async move {
            let forward_reply = |reply, _| drop(sender.take().map(|sender| sender.send(reply)));
            rpc_client.call_streaming(&worker_address, &request, CALL_TIMEOUT, forward_reply).await
        }));
        let storage = self.context.tables.storage();
        let local_address = slice::from_ref(&self.context.membership.local_node().address);
        let (ticket, segments) = tokio::select! {
            Ok(reply) = receiver => reply,
            outcome = &mut call => {
                outcome.map_err(Error::internal)??;
                return Err(Error::internal("the worker closed its upload before the commit"));
            }
            error = storage.wait_for_lost_worker(address, local_address) => return Err(error),
        };
        let copies =
            segments.into_iter().map(|WrittenSegment { segment, ids, sources, new_packs }| {
                Ok(CopiedSegment {
                    segment,
                    ids,
                    sources: resolve_rows(snapshot, sources)?,
                    new_packs,
                })
            });
        Ok((DelegatedUpload { ticket, _call: call }, copies.collect::<Result<_>>()?))
    }
}

fn list_positions(rows: &[SourceRows]) -> Positions {
    rows.iter().map(|rows| (rows.entry.segment.file.id, rows.positions.clone())).collect()
}

fn resolve_rows(snapshot: &Snapshot, rows: Positions) -> Result<Vec<SourceRows>> {
    let resolve_segment = |(segment_id, positions)| {
        Ok(SourceRows { entry: snapshot.get_segment(segment_id)?.clone(), positions })
    };
    rows.into_iter().map(resolve_segment).collect()
}

#[cfg(test)]
mod tests {
    use pinrank_rpc::testing::check_recorded_call;

    use super::*;

    #[test]
    fn messages_match_their_fixtures() {
        check_recorded_call::<RewriteRows>();
    }
}
