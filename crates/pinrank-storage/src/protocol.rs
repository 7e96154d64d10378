//! The messages between writers, readers, workers and the controller.

use std::io::IoSlice;

use pinrank_catalog::Revision;
use pinrank_core::{BlobHandle, Error, FileId, FileRef, GroupId, NodeId, Result, UploadId};
use pinrank_rpc::codec::{decode_message, encode_message};
use pinrank_rpc::{Request, Stream};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use twox_hash::XxHash3_64;

use crate::disk::{DiskUsage, UploadKind};
use crate::placement::Epoch;
use crate::status::RoundReport;
use crate::store::StoredRange;
use crate::upload::OpenUploads;

/// Files up to this size travel in one call. Larger files each get
/// their own connection, so that small files never queue behind them.
pub(crate) const SMALL_FILE_BYTES: u64 = 256 << 10;

/// The method by which a starting node compares its store with that of a peer.
pub const STORE_PROBE_METHOD: &str = FindStoreProbe::METHOD;

/// The limit on [`ReadRange::length`].
pub(crate) const MAX_READ_BYTES: usize = 2 << 20;

/// The stream service for large files. The writer sends a [`WriteReplica`], receives a `Result`
/// that admits it, sends the bytes, and receives a `Result` once they are durable.
pub(crate) const WRITE_SERVICE: &str = "storage.write_stream";

macro_rules! define_requests {
    ($($request:ident: $method:literal => $response:ty;)*) => {
        $(impl Request for $request {
            const METHOD: &'static str = $method;
            type Response = $response;
        })*

        #[test]
        fn messages_match_their_fixtures() {
            use pinrank_rpc::testing::check_recorded_call;
            $(check_recorded_call::<$request>();)*
            check_recorded_call::<ReadRange<false>>();
            check_recorded_call::<ReadObject>();
        }
    };
}

define_requests! {
    WriteReplica: "storage.write_replica" => ();
    GetUsage: "storage.get_usage" => DiskUsage;
    VerifyFile: "storage.verify_file" => ();
    DeleteFiles: "storage.delete_files" => ();
    Reconcile: "storage.reconcile" => ReconcileReport;
    ReleaseFiles: "storage.release_files" => ();
    FindStoreProbe: "storage.find_store_probe" => bool;
    VerifyStoredRange: "storage.verify_stored_range" => ();
    ConfirmFiles: "storage.confirm_files" => Vec<FileId>;
    DescribeFiles: "storage.describe_files" => Vec<FileRef>;
    ListCachedFiles: "storage.list_cached_files" => Vec<FileId>;
    RemoveCachedFiles: "storage.remove_cached_files" => ();
    RemoveQueryData: "storage.remove_query_data" => bool;
    ListBlobs: "storage.list_blobs" => Vec<BlobHandle>;
    ListOpenUploads: "storage.list_open_uploads" => Vec<UploadId>;
    ListUnavailableGroups: "storage.list_unavailable_groups" => Vec<GroupId>;
    ScheduleRound: "storage.schedule_round" => ();
    AwaitRound: "storage.await_round" => Option<RoundReport>;
    GetLastRound: "storage.get_last_round" => Option<RoundReport>;
}

/// Stores the payload durably.
#[derive(Clone, Copy, Serialize, Deserialize)]
pub(crate) struct WriteReplica {
    /// The intended worker. Another incarnation at the same address refuses the request.
    pub node_id: NodeId,
    /// The epoch of the file's group in the writer's placement map.
    pub epoch: Epoch,
    pub file: FileRef,
    pub kind: UploadKind,
}

/// Returns unverified bytes of a worker's file as the payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadRange<const IS_BULK: bool> {
    pub file_id: FileId,
    pub offset: u64,
    pub length: usize,
}

impl<const IS_BULK: bool> Request for ReadRange<IS_BULK> {
    const METHOD: &'static str = "storage.read_range";
    const IS_BULK: bool = IS_BULK;
    type Response = ();
}

/// A node without the fetch role has no files and no space.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetUsage;

/// Reports that bytes from this worker's file failed their checksum.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyFile(pub FileId);

/// Applies tombstones.
#[derive(Serialize, Deserialize)]
pub(crate) struct DeleteFiles {
    pub node_id: NodeId,
    pub file_ids: Vec<FileId>,
}

/// Returns those of the files of which the worker has a copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct DescribeFiles {
    pub node_id: NodeId,
    pub file_ids: Vec<FileId>,
    /// A worker of 0.3.0 ignores it, so none of its files is found to be lost.
    #[serde(default)]
    pub omits_damaged: bool,
}

/// Lists the files of which this node's caches hold any data.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListCachedFiles(pub NodeId);

/// Removes all data of dead files from a node's caches.
#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveCachedFiles {
    pub node_id: NodeId,
    pub file_ids: Vec<FileId>,
}

/// Calls [`crate::FileCache::remove_query_data`] on a node's caches.
#[derive(Serialize, Deserialize)]
pub(crate) struct RemoveQueryData {
    pub node_id: NodeId,
    pub revision: Revision,
}

/// Returns the checksum and the bytes of a referenced object as the payload.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReadObject(pub BlobHandle);

impl Request for ReadObject {
    const METHOD: &'static str = "storage.read_object";
    const IS_BULK: bool = true;
    type Response = ();
}

/// An order-independent hash of the files of one group.
#[derive(Clone, Copy, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct GroupDigest(u64);

impl GroupDigest {
    /// A damaged copy gives another digest than an intact or a missing one.
    pub fn add_file(&mut self, file_id: FileId, is_intact: bool) {
        self.0 = self.0.wrapping_add(XxHash3_64::oneshot_with_seed(is_intact.into(), &file_id.0));
    }
}

/// Tells a worker which files it must hold.
#[derive(Serialize, Deserialize)]
pub(crate) struct Reconcile {
    pub node_id: NodeId,
    /// The epoch of the placement map from which `files` was derived.
    pub epoch: Epoch,
    /// The groups that are described only by the digest of their live files.
    pub digests: Vec<(GroupId, GroupDigest)>,
    /// The live files of the worker's other groups.
    pub files: Vec<FileRef>,
    /// The listing that preceded that of the live files.
    pub uploads: OpenUploads,
    /// The addresses of workers that have files of this worker's groups without being their holders.
    pub repair_sources: Vec<(GroupId, String)>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct ReconcileReport {
    /// The groups in `digests` whose files on the disk have another digest. The lists below omit
    /// all groups in `digests`.
    pub differing_groups: Vec<GroupId>,
    /// The requested files of which the worker has no intact, durable copy.
    pub missing_files: Vec<FileRef>,
    /// Those of `missing_files` for which the worker's last attempt has reached no copy.
    #[serde(default)]
    pub sourceless_files: Vec<FileRef>,
    /// The worker's files that the request did not list.
    pub unlisted_files: Vec<FileRef>,
    pub usage: DiskUsage,
    /// Whether the disk passed its last probe.
    pub is_writable: bool,
    /// Whether the disk takes no new rows.
    #[serde(default)]
    pub is_full: bool,
}

/// Deletes copies that are not needed on a worker outside their groups. Unlike a tombstone, it does
/// not keep them from being written again.
#[derive(Serialize, Deserialize)]
pub(crate) struct ReleaseFiles {
    pub node_id: NodeId,
    pub files: Vec<FileRef>,
}

/// Returns whether the node's store has the probe object that the caller has just written.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindStoreProbe {
    pub node_id: NodeId,
    pub nonce: u64,
}

/// Tells the controller that a read of the store has found a range damaged or missing.
#[derive(Serialize, Deserialize)]
pub(crate) struct VerifyStoredRange(pub StoredRange);

/// Returns the IDs of the uncommitted `files` that the worker has, and makes it copy the others.
#[derive(Serialize, Deserialize)]
pub(crate) struct ConfirmFiles {
    pub node_id: NodeId,
    /// The epoch of a placement map in which the worker is a holder of `files`.
    pub epoch: Epoch,
    pub files: Vec<FileRef>,
}

/// Asks the controller for the handles that reference a pack.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListBlobs(pub FileId);

#[derive(Serialize, Deserialize)]
pub(crate) struct ListOpenUploads;

/// Asks the controller for the groups with a file that has no intact copy.
#[derive(Serialize, Deserialize)]
pub(crate) struct ListUnavailableGroups;

/// Asks the controller for a reconciliation round.
#[derive(Serialize, Deserialize)]
pub(crate) struct ScheduleRound;

/// Asks the controller for a reconciliation round and for its result.
#[derive(Serialize, Deserialize)]
pub(crate) struct AwaitRound;

/// Asks the controller for the result of its last round.
#[derive(Serialize, Deserialize)]
pub(crate) struct GetLastRound;

/// Sends one length-prefixed message of [`WRITE_SERVICE`].
pub(crate) async fn send_message(stream: &mut Stream, message: &impl Serialize) -> Result<()> {
    let body = encode_message(message)?;
    let length = u16::try_from(body.len()).map_err(Error::internal)?;
    send_slices(stream, &mut [IoSlice::new(&length.to_be_bytes()), IoSlice::new(&body)]).await
}

pub(crate) async fn send_slices(stream: &mut Stream, mut slices: &mut [IoSlice<'_>]) -> Result<()> {
    while !slices.is_empty() {
        match stream.write_vectored(slices).await.map_err(Error::unavailable)? {
            0 => return Err(Error::unavailable("the connection is closed")),
            byte_count => IoSlice::advance_slices(&mut slices, byte_count),
        }
    }
    stream.flush().await.map_err(Error::unavailable)
}

pub(crate) async fn receive_message<T: DeserializeOwned>(stream: &mut Stream) -> Result<T> {
    let mut body = vec![0; stream.read_u16().await.map_err(Error::unavailable)?.into()];
    stream.read_exact(&mut body).await.map_err(Error::unavailable)?;
    decode_message(&body)
}
