//! The protocol by which an assembler pulls a ranked result from a coordinator.
//!
//! A result that fits in one block and has few or no blobs takes one call, [`OpenRead`]. Any other
//! has a [`ReadSession`]: the assembler pulls blocks with [`NextBlock`], sends [`KeepRead`] every
//! [`KEEP_INTERVAL`] even while its consumer is stalled, and reports success only after
//! [`CloseRead`]. The ranking is deterministic, so after any retryable error it opens the read
//! again, on any coordinator, with [`OpenRead::resume_at`].

use std::collections::HashMap;
use std::ops::Range;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use pinrank_core::api::ReadRequest;
use pinrank_core::{
    BlobHandle, CursorId, Error, GroupId, LeaseId, Result, SnapshotId, TableId, TokenId,
};
use serde::{Deserialize, Deserializer, Serialize, Serializer, de};

use crate::{Request, Role, Secret, Signature};

/// How often an assembler confirms its lease.
pub const KEEP_INTERVAL: Duration = Duration::from_secs(1);
/// The limits of a read that shares a connection with interactive searches.
const MAX_SMALL_READ_QUERY_COUNT: usize = 16;
const MAX_SMALL_READ_ROW_COUNT: usize = 2048;
/// Starts the message of a refusal that depends on the load alone. Clients of 0.2.0 test for it.
const CAPACITY_MESSAGE: &str = "the search nodes are at capacity";

/// Returns the error of a search that arrives while `pending_count` others fill its token's limit.
pub fn create_capacity_error(token_id: TokenId, pending_count: usize) -> Error {
    Error::overloaded(format!(
        "{CAPACITY_MESSAGE}, and token {token_id} has {pending_count} searches on this coordinator"
    ))
}

/// The addresses of the fetch workers of each placement group, healthy ones first.
pub type Locations = HashMap<GroupId, Vec<String>>;

/// The coordinator's side of a read, in the same process or behind a connection.
#[async_trait]
pub trait PlanService: Send + Sync {
    /// Pins a snapshot, starts ranking and returns the first block, which may have no rows.
    async fn open_read(&self, request: OpenRead) -> Result<(ReadHeader, PlanBlock)>;
    /// Returns the block that follows the previous one. A lost cursor gives `UNAVAILABLE`.
    async fn next_block(&self, request: NextBlock) -> Result<PlanBlock>;
    /// Returns when the coordinator of `cursor` seems paused or cut off, and another one could
    /// continue the read. A service in the same process is never late.
    async fn wait_until_late(&self, _cursor: CursorId) {
        std::future::pending().await
    }
    /// Confirms the lease, renews it if the server holds it, and returns a fresh grant.
    /// Any coordinator can answer.
    async fn keep_read(&self, request: KeepRead) -> Result<LeaseGrant>;
    /// Confirms the lease and frees the cursor. Any coordinator can answer. Once the lease is
    /// released a repeat gives `LEASE_LOST`, so a caller that may retry confirms first.
    async fn close_read(&self, request: CloseRead) -> Result<()>;
}

/// Consecutive rows of a result.
#[derive(Clone, Debug)]
pub struct PlanBlock {
    /// Has the result's schema and metadata, except that each blob column holds
    /// [`SignedHandle`]s as fixed-size binary values. It travels as the reply's payload.
    pub rows: RecordBatch,
    /// Where to fetch the blobs of `rows`.
    pub locations: Locations,
}

/// What is known about a result before its first row.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ReadHeader {
    /// The snapshot that every row comes from.
    pub snapshot: SnapshotId,
    /// With `exclude_takedowns`, the version whose barred rows the result omits.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub takedown_version: Option<u64>,
    /// The row count of each query in the whole result. A lookup or a scan has one count.
    pub row_counts: Vec<u64>,
    /// The rows of the whole result that `offset` and `limit` select.
    pub range: Range<u64>,
    /// The indexes of the blob columns in each block.
    pub blob_columns: Vec<usize>,
    /// `None` if the first block is the complete, confirmed result.
    pub session: Option<(ReadSession, LeaseGrant)>,
    /// Authorizes the blobs of a result without a session. They may be collected at any time.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub blob_grant: Option<LeaseGrant>,
    /// The addresses of the fetch workers in [`OpenRead::zone`] that may serve the result's blobs.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub zone_workers: Vec<String>,
}

impl ReadHeader {
    /// Returns whether the whole result continues after `range`, unless the read is only a count.
    pub fn has_next_page(&self) -> bool {
        !self.range.is_empty() && self.range.end < self.row_counts.iter().sum()
    }
}

/// Identifies an open read and the lease that protects it.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct ReadSession {
    /// The ranking on the coordinator that opened the read.
    pub cursor: CursorId,
    /// The table being read.
    pub table_id: TableId,
    /// The lease on the snapshot.
    pub lease: LeaseId,
    /// Whether the lease belongs to this read. Otherwise only the caller renews or releases it.
    pub is_server_held: bool,
}

/// See [`PlanService::open_read`].
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OpenRead {
    /// The user's request.
    pub request: ReadRequest,
    /// Whether `request.lease` is the server-held lease of the read that this one resumes.
    pub is_server_held: bool,
    /// Blobs of up to this total size need no lease, because the assembler fetches all of them
    /// before it emits a row, and otherwise starts again without this field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_unleased_bytes: Option<u64>,
    /// The assembler's zone.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub zone: Option<String>,
}

impl OpenRead {
    /// Returns the request that starts a read.
    pub fn new(request: ReadRequest) -> Self {
        Self { request, is_server_held: false, max_unleased_bytes: None, zone: None }
    }

    /// Returns the request that continues, from row `offset`, the read that returned `header`.
    pub fn resume_at(
        request: &ReadRequest,
        header: &ReadHeader,
        session: &ReadSession,
        offset: u64,
    ) -> Self {
        let request = ReadRequest {
            version: None,
            tag: None,
            lease: Some(session.lease),
            table_id: Some(header.snapshot.table_id),
            commit_id: Some(header.snapshot.commit_id),
            takedown_version: header.takedown_version,
            offset: Some(offset),
            limit: Some(header.range.end - offset),
            ..request.clone()
        };
        Self { is_server_held: session.is_server_held, ..Self::new(request) }
    }
}

/// See [`PlanService::next_block`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct NextBlock {
    /// The open read.
    pub cursor: CursorId,
    /// The index of the block's first row in the whole result.
    pub offset: u64,
}

/// See [`PlanService::keep_read`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct KeepRead(pub ReadSession);

/// See [`PlanService::close_read`].
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct CloseRead {
    /// The open read.
    pub session: ReadSession,
    /// Whether to release a server-held lease, instead of leaving it for a resume.
    pub release_lease: bool,
}

macro_rules! implement_request {
    ($request:ty, $method:literal, $response:ty, is_bulk: $is_bulk:literal) => {
        impl Request for $request {
            const METHOD: &'static str = $method;
            const ROLE: Role = Role::Read;
            const IS_BULK: bool = $is_bulk;
            type Response = $response;
        }
    };
}

impl Request for OpenRead {
    const METHOD: &'static str = "open_read";
    const ROLE: Role = Role::Read;
    type Response = (ReadHeader, Locations);

    /// The vectors and the first block of a large read would delay the searches on its connection.
    fn is_bulk(&self) -> bool {
        self.request.query_count() > Some(MAX_SMALL_READ_QUERY_COUNT)
            || self.request.max_row_count() > MAX_SMALL_READ_ROW_COUNT
    }
}

implement_request!(NextBlock, "next_block", Locations, is_bulk: true);
implement_request!(KeepRead, "keep_read", LeaseGrant, is_bulk: false);
implement_request!(CloseRead, "close_read", (), is_bulk: false);

/// Proves to a fetch worker that a lease was alive a moment ago. Handles are signed once and
/// expire through their grant, so that a refresh costs one signature.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct LeaseGrant {
    /// The leased table.
    pub table_id: TableId,
    /// The lease.
    pub lease: LeaseId,
    /// The cluster time after which workers refuse the grant.
    pub expiry_ms: u64,
    signature: Signature,
}

impl LeaseGrant {
    /// Signs a grant.
    pub fn sign(secret: &Secret, table_id: TableId, lease: LeaseId, expiry_ms: u64) -> Self {
        let signature = secret.sign("grant", &[&table_id.0, &lease.0, &expiry_ms.to_le_bytes()]);
        Self { table_id, lease, expiry_ms, signature }
    }

    /// Checks the signature and the expiry. An expired grant is retryable, with a fresh one.
    pub fn verify(&self, secret: &Secret, now_ms: u64) -> Result<()> {
        if self.signature != Self::sign(secret, self.table_id, self.lease, self.expiry_ms).signature
        {
            return Err(Error::permission_denied("the lease grant has an invalid signature"));
        }
        if now_ms > self.expiry_ms {
            return Err(Error::unavailable(format!(
                "the grant of lease {} has expired",
                self.lease
            )));
        }
        Ok(())
    }
}

/// A blob handle that a coordinator issued under one lease.
#[derive(Clone, Copy, Debug)]
pub struct SignedHandle {
    /// The blob.
    pub handle: BlobHandle,
    signature: Signature,
}

/// With named fields, the handles took a tenth of the CPU time of a stream of 1 KiB blobs.
impl Serialize for SignedHandle {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_bytes(&self.to_bytes())
    }
}

impl<'de> Deserialize<'de> for SignedHandle {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match <&[u8]>::deserialize(deserializer)? {
            bytes if bytes.len() == Self::ENCODED_LENGTH => Ok(Self::from_bytes(bytes)),
            bytes => Err(de::Error::invalid_length(bytes.len(), &"a signed blob handle")),
        }
    }
}

impl SignedHandle {
    /// The width of a blob column in a [`PlanBlock`].
    pub const ENCODED_LENGTH: usize = BlobHandle::ENCODED_LENGTH + size_of::<Signature>();

    /// Signs `handle` for use with the grants of `lease`.
    pub fn sign(secret: &Secret, lease: LeaseId, handle: BlobHandle) -> Self {
        Self { handle, signature: secret.sign("blob", &[&lease.0, &handle.to_bytes()]) }
    }

    /// Checks that the handle was issued under the lease of `grant`.
    pub fn verify(&self, secret: &Secret, grant: &LeaseGrant) -> Result<()> {
        if self.signature != Self::sign(secret, grant.lease, self.handle).signature {
            return Err(Error::permission_denied("the blob handle has an invalid signature"));
        }
        Ok(())
    }

    /// Returns the value stored in a blob column.
    pub fn to_bytes(&self) -> [u8; Self::ENCODED_LENGTH] {
        let mut bytes = [0; Self::ENCODED_LENGTH];
        let (handle, signature) = bytes.split_at_mut(BlobHandle::ENCODED_LENGTH);
        handle.copy_from_slice(&self.handle.to_bytes());
        signature.copy_from_slice(&self.signature.0);
        bytes
    }

    /// Parses a value of a blob column.
    ///
    /// # Panics
    ///
    /// Panics unless `bytes` has [`Self::ENCODED_LENGTH`] bytes.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        let (handle, signature) = bytes.split_last_chunk().expect("the value includes a signature");
        Self { handle: BlobHandle::from_bytes(handle), signature: Signature(*signature) }
    }
}
