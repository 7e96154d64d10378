//! The messages between coordinators and search nodes.

use std::sync::Arc;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::read_record_batch;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use arrow::ipc::{MetadataVersion, root_as_message};
use bytes::{Buf, BufMut, Bytes};
use pinrank_core::api::RowSelector;
use pinrank_core::{Error, FileId, Result, SnapshotId, TableSchema};
use pinrank_index::Hit;
use pinrank_rpc::Request;
use pinrank_table::SegmentRef;
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

/// How a search node schedules a query.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub enum Priority {
    /// Latency matters: the query joins the next scan pass.
    Interactive,
    /// Throughput matters: the query yields to interactive ones.
    Batch,
}

/// One node's share of a request. It names its segments, and covers all of them or none.
pub(crate) trait Part: Serialize + DeserializeOwned + Send + Sync + 'static {
    const METHOD: &'static str;
    type Output: Serialize + DeserializeOwned + Send + 'static;

    /// Estimates the size of the reply, if the node sends it at once.
    fn estimate_reply_bytes(&self) -> usize {
        0
    }
}

/// The parts of concurrent requests that go to one node in one message.
#[derive(Serialize, Deserialize)]
pub(crate) struct PartBatch<P, const IS_BULK: bool = false> {
    pub parts: Vec<P>,
    /// Whether the node waits for missing segments instead of answering [`Refusal::Loading`].
    pub waits_for_loads: bool,
}

impl<P: Part, const IS_BULK: bool> Request for PartBatch<P, IS_BULK> {
    const METHOD: &'static str = P::METHOD;
    const IS_BULK: bool = IS_BULK;
    type Response = Vec<Result<P::Output, Refusal>>;
}

/// Why a part has no output.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) enum Refusal {
    /// The node is still loading these segments, or the snapshot that they belong to.
    Loading(Vec<FileId>),
    /// The part would delay the others in its message, and must be sent again by itself.
    Slow,
    Failed(Error),
}

impl From<Error> for Refusal {
    fn from(error: Error) -> Self {
        Self::Failed(error)
    }
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RankQuery {
    pub vector: Vec<f32>,
    pub min_score: Option<f64>,
}

/// Requests the best `quota` live matching rows of `segments` for each query.
#[derive(Serialize, Deserialize)]
pub(crate) struct RankPart {
    pub snapshot: SnapshotId,
    pub segments: Vec<FileId>,
    pub filter: Option<Arc<str>>,
    pub queries: Arc<[RankQuery]>,
    pub quota: usize,
    pub priority: Priority,
    /// The columns to return with the hits.
    pub columns: Arc<[usize]>,
}

#[derive(Serialize, Deserialize)]
pub(crate) struct RankOutput {
    /// The part's quota. A shorter hit list holds every matching row.
    pub quota: usize,
    pub hit_lists: Vec<HitList>,
    /// The part's columns of all hits in order, unless there are none or they are too large.
    pub rows: Option<EncodedRows>,
    /// Whether the waiting interactive work exceeds the node's queue budget.
    pub is_congested: bool,
}

impl Part for RankPart {
    const METHOD: &'static str = "search.rank";
    type Output = RankOutput;
}

/// The hits of one query in rank order, at a fixed width so that a merge decodes only those that
/// it uses. [`Hit::target_index`] is an index into [`RankPart::segments`].
#[derive(Serialize, Deserialize)]
pub(crate) struct HitList(Bytes);

impl HitList {
    const HIT_BYTES: usize = 24;

    pub fn encode(hits: &[Hit]) -> Self {
        let mut bytes = Vec::with_capacity(hits.len() * Self::HIT_BYTES);
        for hit in hits {
            bytes.put_f64_le(hit.score);
            bytes.put_i64_le(hit.id);
            bytes.put_u32_le(hit.target_index);
            bytes.put_u32_le(hit.position);
        }
        Self(bytes.into())
    }

    pub fn count_hits(&self) -> usize {
        self.0.len() / Self::HIT_BYTES
    }

    pub fn get(&self, index: usize) -> Option<Hit> {
        let mut bytes = self.0.chunks_exact(Self::HIT_BYTES).nth(index)?;
        Some(Hit {
            score: bytes.get_f64_le(),
            id: bytes.get_i64_le(),
            target_index: bytes.get_u32_le(),
            position: bytes.get_u32_le(),
        })
    }

    pub fn iter(&self) -> impl Iterator<Item = Hit> {
        (0..).map_while(|index| self.get(index))
    }
}

/// A serialized table schema. A coordinator encodes it once for all parts of a request, and a
/// search node caches the decoded form.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EncodedSchema(Bytes);

impl EncodedSchema {
    pub fn encode(schema: &TableSchema) -> Result<Self> {
        Ok(Self(postcard::to_stdvec(schema).map_err(Error::internal)?.into()))
    }

    pub fn decode(&self) -> Result<Arc<TableSchema>> {
        postcard::from_bytes(&self.0).map_err(Error::internal)
    }
}

/// Requests `columns` of the rows at `positions[i]` of `segments[i]`, for each `i`.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakePart {
    pub schema: EncodedSchema,
    pub segments: Vec<SegmentRef>,
    pub positions: Vec<Vec<u32>>,
    pub columns: Vec<usize>,
    /// The estimated size of a row of the reply.
    #[serde(skip)]
    pub row_bytes: usize,
}

impl Part for TakePart {
    const METHOD: &'static str = "search.take_rows";
    /// The rows in the order of the request.
    type Output = EncodedRows;

    fn estimate_reply_bytes(&self) -> usize {
        self.row_bytes * self.positions.iter().map(Vec::len).sum::<usize>()
    }
}

/// An Arrow IPC record batch without a schema, which costs more to convert than a few rows do.
#[derive(Serialize, Deserialize)]
pub(crate) struct EncodedRows {
    header: Bytes,
    body: Bytes,
}

impl EncodedRows {
    const ALIGNMENT_BYTES: usize = 8;

    /// Encodes rows in stored form, which has no dictionaries.
    pub fn encode(rows: &RecordBatch) -> Result<Self> {
        let options = IpcWriteOptions::try_new(Self::ALIGNMENT_BYTES, false, MetadataVersion::V5)?;
        let (tracker, context) = (&mut DictionaryTracker::new(false), &mut Default::default());
        let (_, encoded) = IpcDataGenerator::default().encode(rows, tracker, &options, context)?;
        Ok(Self { header: encoded.ipc_message.into(), body: encoded.arrow_data.into() })
    }

    pub fn count_bytes(&self) -> usize {
        self.header.len() + self.body.len()
    }

    pub fn decode(&self, schema: SchemaRef) -> Result<RecordBatch> {
        let message = root_as_message(&self.header).map_err(Error::internal)?;
        let header = (message.header_as_record_batch())
            .ok_or_else(|| Error::internal("the IPC message is not a record batch"))?;
        let (body, dictionaries) = (self.body.clone().into(), Default::default());
        Ok(read_record_batch(&body, header, schema, &dictionaries, None, &message.version())?)
    }
}

/// Requests the positions that match `selector` in each segment, deleted rows included.
#[derive(Serialize, Deserialize)]
pub(crate) struct FindPart {
    pub schema: EncodedSchema,
    pub segments: Vec<SegmentRef>,
    pub selector: RowSelector,
}

impl Part for FindPart {
    const METHOD: &'static str = "search.find_rows";
    type Output = Vec<RoaringBitmap>;
}

/// Asks a node to load segments, and returns when it has. Cancellation does not stop the loads.
#[derive(Serialize, Deserialize)]
pub(crate) struct PreloadRequest {
    pub schema: EncodedSchema,
    pub segments: Vec<SegmentRef>,
}

impl Request for PreloadRequest {
    const METHOD: &'static str = "search.preload";
    type Response = ();
}
