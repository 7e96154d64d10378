//! The messages between coordinators and search nodes.
//!
//! A *part* is one node's share of a request. A message carries the parts of concurrent requests,
//! and the node answers each part as soon as it is done, together with all others that are.

pub(crate) mod aggregation;
pub(crate) mod capacity;
pub(crate) mod grouping;
pub(crate) mod hit_lists;
pub(crate) mod row_gather;

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::MetadataVersion;
use arrow::ipc::reader::read_record_batch;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use bytes::Bytes;
use pinrank_core::{
    Error, FileId, FileRef, Result, RowIds, SnapshotId, TableId, TableSchema, TokenId,
};
use pinrank_rpc::Request;
use pinrank_rpc::trace::RequestId;
use pinrank_table::RowCondition;
use pinrank_table::{ExcludedRows, SegmentRef, ShardId};
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use self::grouping::Grouping;
pub use self::hit_lists::HitLists;
use self::row_gather::{gather_rows, parse_header};

/// Serialization copies bytes on a runtime thread at each end, so more than this many bypass it.
const MAX_SERIALIZED_BYTES: usize = 64 << 10;
/// A ranking of more rows has batch priority.
pub(crate) const MAX_INTERACTIVE_HIT_COUNT: usize = 16_384;

/// How a search node schedules a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum Priority {
    /// Latency matters: the query joins the next scan of each segment.
    Interactive,
    /// Throughput matters: beyond a guaranteed share, the query yields to interactive ones.
    Batch,
}

/// What a part asks a node to do with its segments. Skipping a field could change the answer, so
/// each operation refuses unknown ones.
pub trait Operation: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    /// Whether the output depends on which rows are deleted.
    const READS_DELETIONS: bool = true;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Returns the field of `output` that can be large.
    fn get_payload(_output: &mut Self::Output) -> Option<&mut Bytes> {
        None
    }

    /// Estimates the size of the reply, if the node sends it at once.
    fn estimate_reply_bytes(&self) -> usize {
        0
    }
}

/// Some segments of a snapshot. A segment is named by its index in the snapshot.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum SegmentSelection {
    /// The segments of these shards that have live rows, except the sorted `excluded` ones.
    Shards {
        ids: Vec<ShardId>,
        excluded: Arc<[u32]>,
    },
    Segments(Vec<u32>),
    /// The segments of `selection`, in which `rows` count as deleted too. It requires format level 2.
    WithoutRows {
        selection: Box<Self>,
        rows: ExcludedRows,
    },
}

/// One node's share of a request. The node covers all of its segments or none.
#[derive(Serialize, Deserialize)]
pub struct Part<O> {
    pub request_id: Option<RequestId>,
    /// The token of a read, by which the node divides its queues and memory. Writes have none, nor do
    /// the parts of coordinators before release 0.3.1. Earlier nodes skip the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub token_id: Option<TokenId>,
    pub snapshot: SnapshotId,
    pub selection: SegmentSelection,
    /// Whether the node waits for missing segments instead of answering [`Refusal::Loading`].
    pub waits_for_loads: bool,
    pub operation: O,
}

#[derive(Serialize, Deserialize)]
pub struct PartMessage<O> {
    pub parts: Vec<Part<O>>,
    #[serde(skip)]
    pub is_bulk: bool,
}

impl<O: Operation> Request for PartMessage<O> {
    const METHOD: &'static str = O::METHOD;
    type Response = PartReplies<O::Output>;

    fn is_bulk(&self) -> bool {
        self.is_bulk
    }
}

/// One of the replies to a [`PartMessage`].
#[derive(Serialize, Deserialize)]
pub struct PartReplies<T> {
    /// Each with the index of its part in the message.
    pub results: Vec<(usize, PartResult<T>)>,
    /// The time that the node needs for its waiting interactive queries, at its measured speed.
    pub backlog: Duration,
    /// The time since the node received the message. Only coordinators of release 0.2.0 read it.
    pub service_time: Duration,
}

pub type PartResult<T> = Result<PartOutput<T>, Refusal>;

#[derive(Serialize, Deserialize)]
pub struct PartOutput<T> {
    /// The digest of the segments that the node has read.
    pub digest: u64,
    pub output: T,
}

impl<T> PartReplies<T> {
    /// Removes the large field of the first result. A large part is alone in its message.
    pub fn take_payload<O: Operation<Output = T>>(&mut self) -> Bytes {
        let field = self.find_payload::<O>().filter(|field| field.len() > MAX_SERIALIZED_BYTES);
        field.map(std::mem::take).unwrap_or_default()
    }

    /// Reverses [`Self::take_payload`].
    pub fn restore_payload<O: Operation<Output = T>>(&mut self, payload: Bytes) {
        if let Some(field) = self.find_payload::<O>().filter(|field| field.is_empty()) {
            *field = payload;
        }
    }

    fn find_payload<O: Operation<Output = T>>(&mut self) -> Option<&mut Bytes> {
        O::get_payload(&mut self.results.first_mut()?.1.as_mut().ok()?.output)
    }
}

/// Why a part has no output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum Refusal {
    /// The node is still loading segments of these shards or, if there are none, the snapshot.
    Loading(Vec<ShardId>),
    Failed(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RankQuery {
    /// Little-endian `f32` components.
    vector: Bytes,
    pub min_score: Option<f64>,
}

impl RankQuery {
    pub fn new(vector: &[f32], min_score: Option<f64>) -> Self {
        Self { vector: vector.iter().flat_map(|value| value.to_le_bytes()).collect(), min_score }
    }

    pub fn count_vector_bytes(&self) -> usize {
        self.vector.len()
    }

    pub fn decode_vector(&self) -> Vec<f32> {
        self.vector.as_chunks().0.iter().copied().map(f32::from_le_bytes).collect()
    }
}

/// Requests the best `quota` live matching rows for each query. A shorter hit list holds them all.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct RankRows {
    /// Unless it is the default one. A node of release 0.2.0 refuses the field.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub vector_column: Option<usize>,
    pub filter: Option<Arc<str>>,
    pub queries: Arc<[RankQuery]>,
    pub quota: usize,
    /// The skipped rows count as not matching, and the hits have their group keys.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub grouping: Option<Grouping>,
    pub priority: Priority,
    /// The columns to return for the first `attached_count` hits of each query.
    pub columns: Arc<[usize]>,
    pub attached_count: usize,
    /// Whether the reply may have packed IDs. It requires format level 3.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub accepts_packed_ids: bool,
}

#[derive(Serialize, Deserialize)]
pub struct RankOutput {
    pub hit_lists: HitLists,
    /// The attached rows of each query in turn, unless there are none or they are too large.
    pub rows: Option<EncodedRows>,
}

impl Operation for RankRows {
    const METHOD: &'static str = "search.rank";
    type Output = RankOutput;

    fn get_payload(output: &mut RankOutput) -> Option<&mut Bytes> {
        Some(&mut output.hit_lists.bytes)
    }
}

/// Requests `columns` of the rows at `positions[i]` of the part's segment `i`, for each `i`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TakeRows {
    pub positions: Vec<Vec<u32>>,
    pub columns: Vec<usize>,
    /// The limit on the mean size of the rows.
    pub max_row_bytes: Option<usize>,
    /// The estimated size of a row of the reply.
    #[serde(skip)]
    pub row_bytes: usize,
}

/// Rows that were read under a size limit.
pub type Bounded<T> = Result<T, Oversized>;

/// Replaces rows that exceed their limit.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Oversized {
    /// The next `max_row_bytes` to try.
    pub row_bytes: usize,
}

impl Operation for TakeRows {
    const METHOD: &'static str = "search.take_rows";
    const READS_DELETIONS: bool = false;
    /// The rows in the order of the request.
    type Output = Bounded<EncodedRows>;

    fn get_payload(output: &mut Self::Output) -> Option<&mut Bytes> {
        Some(&mut output.as_mut().ok()?.body)
    }

    fn estimate_reply_bytes(&self) -> usize {
        self.row_bytes * self.positions.iter().map(Vec::len).sum::<usize>()
    }
}

/// An Arrow IPC record batch without a schema, which costs more to convert than a few rows do.
#[derive(Serialize, Deserialize)]
pub struct EncodedRows {
    header: Bytes,
    body: Bytes,
}

impl EncodedRows {
    const ALIGNMENT_BYTES: usize = 8;
    const VERSION: MetadataVersion = MetadataVersion::V5;

    /// Encodes rows in stored form, which has no dictionaries.
    pub fn encode(rows: &RecordBatch) -> Result<Self> {
        let options = IpcWriteOptions::try_new(Self::ALIGNMENT_BYTES, false, Self::VERSION)?;
        let (tracker, context) = (&mut DictionaryTracker::new(false), &mut Default::default());
        let (_, encoded) = IpcDataGenerator::default().encode(rows, tracker, &options, context)?;
        Ok(Self { header: encoded.ipc_message.into(), body: encoded.arrow_data.into() })
    }

    /// Returns row `rows[i].1` of source `rows[i].0`, for each `i`.
    pub fn gather<'a>(
        schema: SchemaRef,
        sources: impl IntoIterator<Item = &'a Self>,
        rows: &[(usize, usize)],
    ) -> Result<RecordBatch> {
        let sources = sources.into_iter().map(|source| (&source.header[..], &source.body[..]));
        gather_rows(schema, sources, rows)
    }

    pub fn decode(&self, schema: SchemaRef) -> Result<RecordBatch> {
        let header = parse_header(&self.header)?;
        let (body, dictionaries) = (self.body.clone().into(), Default::default());
        Ok(read_record_batch(&body, header, schema, &dictionaries, None, &Self::VERSION)?)
    }
}

/// Requests the positions that match `selector` in each segment, deleted rows included.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindRows {
    pub selector: RowCondition,
}

impl Operation for FindRows {
    const METHOD: &'static str = "search.find_rows";
    const READS_DELETIONS: bool = false;
    type Output = Vec<RoaringBitmap>;
}

/// Requests the live rows that have one of the sorted `ids`.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FindIds {
    pub ids: RowIds,
}

impl Operation for FindIds {
    const METHOD: &'static str = "search.find_ids";
    /// For each row: its ID if that is an integer and else the ID's index in `ids`, the segment index
    /// and the position.
    type Output = Vec<(i64, u32, u32)>;
}

/// Asks a node to load segments that no version names yet, and returns when it has. Cancellation
/// does not stop the loads.
#[derive(Serialize, Deserialize)]
pub struct PreloadSegments {
    pub table_id: TableId,
    pub schema: Arc<TableSchema>,
    pub segments: Vec<SegmentRef>,
    /// The shard of each segment, which [`SegmentRef`] does not serialize.
    pub shards: Vec<ShardId>,
    /// With [`LoadPriority::Background`], the node also optimizes the indexes before it returns.
    #[serde(rename = "urgency")]
    pub load_priority: LoadPriority,
}

impl Request for PreloadSegments {
    const METHOD: &'static str = "search.preload_segments";
    type Response = ();
}

/// Asks a node to read patch files before a version names them, and returns when it has.
#[derive(Serialize, Deserialize)]
pub struct PreloadPatchFiles {
    pub schema: Arc<TableSchema>,
    /// Each file with the ID of a segment that it patches.
    pub files: Vec<(FileId, FileRef)>,
}

impl Request for PreloadPatchFiles {
    const METHOD: &'static str = "search.preload_patch_files";
    type Response = ();
}

/// Asks a node to fold the patches of an uncommitted write into its filter codes, and returns when it
/// has. It requires format level 3.
#[derive(Serialize, Deserialize)]
pub struct PreloadFilterCodes {
    pub base: SnapshotId,
    /// The encoded log entry that the write would append to `base`.
    pub entry: Bytes,
}

impl Request for PreloadFilterCodes {
    const METHOD: &'static str = "search.preload_filter_codes";
    type Response = ();
}

/// How soon a preloaded segment is needed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum LoadPriority {
    /// A commit waits for it. It never waits for a background load.
    NewRows,
    /// Its rows are already served from elsewhere.
    Background,
}
