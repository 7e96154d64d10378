//! The messages between coordinators and search nodes.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use arrow::datatypes::SchemaRef;
use arrow::ipc::reader::read_record_batch;
use arrow::ipc::writer::{DictionaryTracker, IpcDataGenerator, IpcWriteOptions};
use arrow::ipc::{MetadataVersion, root_as_message};
use bytes::Bytes;
use futures::FutureExt;
use itertools::Itertools;
use pinrank_core::api::RowSelector;
use pinrank_core::{Error, FileId, FileRef, Result, SnapshotId, TableSchema};
use pinrank_rpc::codec::{decode_message, encode_message};
use pinrank_rpc::trace::{RequestId, RequestTrace, record_note};
use pinrank_rpc::{Request, Router, RpcClient};
use pinrank_table::SegmentRef;
use roaring::RoaringBitmap;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::hit_lists::HitLists;

/// Serialization copies bytes on a runtime thread at each end, so more than this many bypass it.
const MAX_SERIALIZED_BYTES: usize = 64 << 10;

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

    /// Returns the field of `output` that can be large.
    fn get_payload(_output: &mut Self::Output) -> Option<&mut Bytes> {
        None
    }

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
    /// The requests that the parts belong to, for logs.
    pub request_ids: Vec<RequestId>,
}

impl<P: Part, const IS_BULK: bool> Request for PartBatch<P, IS_BULK> {
    const METHOD: &'static str = P::METHOD;
    const IS_BULK: bool = IS_BULK;
    type Response = PartResults<P>;
}

/// The result of each part of a [`PartBatch`].
pub(crate) type PartResults<P> = Vec<Result<<P as Part>::Output, Refusal>>;

impl<P: Part, const IS_BULK: bool> PartBatch<P, IS_BULK> {
    /// Sends the batch to the handler that [`add_part_route`] added on the node at `address`.
    pub async fn call_node(
        &self,
        rpc_client: &RpcClient,
        address: &str,
        call_timeout: Duration,
    ) -> Result<PartResults<P>> {
        let (mut results, payload) =
            rpc_client.call_with_payload(address, self, Bytes::new(), call_timeout).await?;
        if let Some(field) = find_payload::<P>(&mut results).filter(|field| field.is_empty()) {
            *field = payload;
        }
        Ok(results)
    }
}

/// Adds the handler of parts of type `P`.
pub(crate) fn add_part_route<P: Part, F: Future<Output = PartResults<P>> + Send + 'static>(
    router: &mut Router,
    serve_batch: impl Fn(PartBatch<P>) -> F + Send + Sync + 'static,
) {
    router.add_with_payload(move |batch: PartBatch<P>, _| {
        let request_ids = batch.request_ids.clone();
        let trace =
            RequestTrace::new(request_ids.first().copied().unwrap_or_else(RequestId::generate));
        let results = serve_batch(batch);
        let traced_results = async move {
            record_note(format_args!("requests {}", request_ids.iter().format(",")));
            results.await
        };
        trace.run_request(P::METHOD, traced_results).map(|mut results| {
            let field =
                find_payload::<P>(&mut results).filter(|field| field.len() > MAX_SERIALIZED_BYTES);
            let payload = field.map(std::mem::take).unwrap_or_default();
            Ok((results, payload))
        })
    });
}

/// Only the first part of a message can have a payload. A large part is alone in its message.
fn find_payload<P: Part>(results: &mut PartResults<P>) -> Option<&mut Bytes> {
    P::get_payload(results.first_mut()?.as_mut().ok()?)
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
    pub hit_lists: HitLists,
    /// The part's columns of all hits in order, unless there are none or they are too large.
    pub rows: Option<EncodedRows>,
    /// Whether the waiting interactive work exceeds the node's queue budget.
    pub is_congested: bool,
}

impl Part for RankPart {
    const METHOD: &'static str = "search.rank";
    type Output = RankOutput;

    fn get_payload(output: &mut RankOutput) -> Option<&mut Bytes> {
        Some(&mut output.hit_lists.bytes)
    }
}

/// A serialized table schema. A coordinator encodes it once for all parts of a request, and a
/// search node caches the decoded form.
#[derive(Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct EncodedSchema(Bytes);

impl EncodedSchema {
    pub fn encode(schema: &TableSchema) -> Result<Self> {
        encode_message(schema).map(Self)
    }

    pub fn decode(&self) -> Result<Arc<TableSchema>> {
        decode_message(&self.0)
    }
}

/// Requests `columns` of the rows at `positions[i]` of `segments[i]`, for each `i`.
#[derive(Serialize, Deserialize)]
pub(crate) struct TakePart {
    pub snapshot: SnapshotId,
    pub segments: Vec<FileId>,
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

    fn get_payload(output: &mut EncodedRows) -> Option<&mut Bytes> {
        Some(&mut output.body)
    }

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
    pub snapshot: SnapshotId,
    pub segments: Vec<FileId>,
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

/// Asks a node to read patch files before a version names them, and returns when it has.
#[derive(Serialize, Deserialize)]
pub(crate) struct PreloadPatchFiles {
    pub files: Vec<FileRef>,
}

impl Request for PreloadPatchFiles {
    const METHOD: &'static str = "search.preload_patch_files";
    type Response = ();
}
