//! Mock coordinators that answer every read with the same rows.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use arrow::array::{ArrayRef, FixedSizeBinaryArray, RecordBatch, UInt64Array};
use bytes::Bytes;
use futures::future::ready;
use parking_lot::Mutex;
use pinrank_core::ipc::encode_batch;
use pinrank_core::{
    BlobHandle, CommitId, CursorId, Error, GroupId, LeaseId, Result, SnapshotId, TableId,
};
use pinrank_rpc::Router;
use pinrank_rpc::load::ResolveTable;
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, Locations, NextBlock, OpenRead, ReadHeader, ReadSession,
    SignedHandle,
};
use pinrank_rpc::testing::get_secret;

pub const TABLE_ID: TableId = TableId([1; 16]);
pub const QUERY_COUNT: usize = 10;

/// The state that all coordinators share.
pub struct Plan {
    pub snapshot: SnapshotId,
    /// The handles of each result row's two blob columns.
    pub rows: Vec<[Option<BlobHandle>; 2]>,
    pub block_row_count: u64,
    /// The worker addresses of each placement group.
    pub replicas: Vec<Vec<String>>,
    pub leases: HashSet<LeaseId>,
    /// The lease and the remaining rows of each cursor.
    pub cursors: HashMap<CursorId, (LeaseId, Range<u64>)>,
    /// The reply to every new read, if set.
    pub refusal: Option<Error>,
    pub open_count: usize,
    /// If set, a read that accepts it gets no lease, and these worker addresses for every group.
    pub unleased_replicas: Option<Vec<String>>,
}

impl Plan {
    pub fn new(rows: Vec<[Option<BlobHandle>; 2]>, replicas: Vec<Vec<String>>) -> Self {
        Self {
            snapshot: SnapshotId { table_id: TABLE_ID, version: 7, commit_id: CommitId([2; 16]) },
            rows,
            block_row_count: 37,
            replicas,
            leases: HashSet::new(),
            cursors: HashMap::new(),
            refusal: None,
            open_count: 0,
            unleased_replicas: None,
        }
    }

    fn open_read(
        &mut self,
        OpenRead { request, is_server_held, max_unleased_bytes, .. }: OpenRead,
    ) -> Result<((ReadHeader, Locations), Bytes)> {
        self.open_count += 1;
        self.refusal.clone().map_or(Ok(()), Err)?;
        let lease = request.lease.unwrap_or_else(LeaseId::generate);
        if request.lease.is_none() {
            self.leases.insert(lease);
        }
        let is_server_held = is_server_held || request.lease.is_none();
        let session =
            ReadSession { cursor: CursorId::generate(), table_id: TABLE_ID, lease, is_server_held };
        let (start, row_count) = (request.offset.unwrap_or(0), self.rows.len() as u64);
        let header = ReadHeader {
            takedown_version: None,
            snapshot: self.snapshot,
            row_counts: vec![row_count / QUERY_COUNT as u64; QUERY_COUNT],
            range: start..row_count.min(start + request.limit.unwrap_or(row_count)),
            blob_columns: vec![1, 2],
            session: Some((session, self.create_grant(lease)?)),
            blob_grant: None,
            zone_workers: Vec::new(),
        };
        if let Some(replicas) =
            self.unleased_replicas.as_ref().filter(|_| max_unleased_bytes.is_some())
        {
            self.leases.remove(&lease);
            let (mut locations, payload) = self.encode_block(lease, header.range.clone());
            locations.values_mut().for_each(|addresses| addresses.clone_from(replicas));
            let header =
                ReadHeader { session: None, blob_grant: header.session.unzip().1, ..header };
            return Ok(((header, locations), payload));
        }
        self.cursors.insert(session.cursor, (lease, header.range.clone()));
        let (locations, payload) = self.encode_block(lease, start..start);
        Ok(((header, locations), payload))
    }

    fn take_block(
        &mut self,
        NextBlock { cursor, offset }: NextBlock,
    ) -> Result<(Locations, Bytes)> {
        let (lease, range) =
            self.cursors.get_mut(&cursor).ok_or_else(|| Error::unavailable("no cursor"))?;
        assert_eq!(offset, range.start);
        range.start = range.end.min(offset + self.block_row_count);
        let (lease, rows) = (*lease, offset..range.start);
        Ok(self.encode_block(lease, rows))
    }

    fn create_grant(&self, lease: LeaseId) -> Result<LeaseGrant> {
        if !self.leases.contains(&lease) {
            return Err(Error::lease_lost(lease));
        }
        Ok(LeaseGrant::sign(&get_secret(), TABLE_ID, lease, u64::MAX))
    }

    fn close_read(&mut self, CloseRead { session, release_lease }: CloseRead) -> Result<()> {
        self.cursors.remove(&session.cursor);
        self.create_grant(session.lease)?;
        if release_lease && session.is_server_held {
            self.leases.remove(&session.lease);
        }
        Ok(())
    }

    fn encode_block(&self, lease: LeaseId, range: Range<u64>) -> (Locations, Bytes) {
        let (rows, secret) = (&self.rows[range.start as usize..range.end as usize], get_secret());
        let encode_column = |index: usize| -> ArrayRef {
            let handles = rows
                .iter()
                .map(|row| Some(SignedHandle::sign(&secret, lease, row[index]?).to_bytes()));
            let width = SignedHandle::ENCODED_LENGTH as i32;
            Arc::new(FixedSizeBinaryArray::try_from_sparse_iter_with_size(handles, width).unwrap())
        };
        let batch = RecordBatch::try_from_iter_with_nullable([
            ("row", Arc::new(UInt64Array::from_iter_values(range)) as ArrayRef, false),
            ("image", encode_column(0), true),
            ("thumbnail", encode_column(1), true),
        ]);
        let groups: HashSet<GroupId> =
            rows.iter().flatten().flatten().map(|handle| handle.group).collect();
        let locations =
            groups.into_iter().map(|group| (group, self.replicas[group.0 as usize].clone()));
        (locations.collect(), encode_batch(&batch.unwrap()).unwrap())
    }
}

pub fn create_router(plan: &Arc<Mutex<Plan>>) -> Router {
    let [open_plan, block_plan, keep_plan, close_plan] = [(); 4].map(|()| plan.clone());
    let mut router = Router::new();
    add_table_route(&mut router);
    router.add_with_payload(move |request, _| ready(open_plan.lock().open_read(request)));
    router.add_with_payload(move |request, _| ready(block_plan.lock().take_block(request)));
    router.add(move |KeepRead(session)| ready(keep_plan.lock().create_grant(session.lease)));
    router.add(move |request| ready(close_plan.lock().close_read(request)));
    router
}

pub fn add_table_route(router: &mut Router) {
    router.add(|_: ResolveTable| ready(Ok(TABLE_ID)));
}
