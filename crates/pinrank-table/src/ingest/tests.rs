use std::ops::Range;

use arrow::array::{ArrayRef, FixedSizeListArray, Int64Array, LargeBinaryArray};
use arrow::datatypes::Float32Type;
use bytes::Bytes;
use futures::stream;
use pinrank_core::ipc::{decode_batch, encode_batch};
use pinrank_core::{BlobHandle, Metric};

use super::*;
use crate::segment::tests::begin_upload;
use crate::{Segment, decode_handles, read_pack_list};

/// Returns rows whose two blob columns hold `create_blob(id)` and `create_blob(id + 1)`.
fn create_batch(ids: Range<i64>, create_blob: impl Fn(i64) -> Option<Vec<u8>>) -> RecordBatch {
    let vectors = ids.clone().map(|id| Some([Some(id as f32)]));
    let create_blobs = |offset| {
        Arc::new(LargeBinaryArray::from_iter(ids.clone().map(|id| create_blob(id + offset))))
    };
    let columns: [(_, ArrayRef); _] = [
        ("image", create_blobs(0)),
        ("id", Arc::new(Int64Array::from_iter_values(ids.clone()))),
        ("thumbnail", create_blobs(1)),
        (
            "vector",
            Arc::new(FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 1)),
        ),
    ];
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

fn create_schema() -> Arc<TableSchema> {
    let blob_columns = ["thumbnail".into(), "image".into()];
    let schema = create_batch(0..0, |_| None).schema();
    Arc::new(TableSchema::new(&schema, "id", "vector", None, Metric::Dot, &blob_columns).unwrap())
}

async fn stage_batches(
    upload: &Upload,
    batches: impl IntoIterator<Item = RecordBatch, IntoIter: Send>,
) -> Result<Vec<StagedSegment>> {
    let mut input = InputReader::new(create_schema(), None, stream::iter(batches).map(Ok));
    let segments = stage_rows(upload, &mut input).await?;
    input.finish().await.and(Ok(segments))
}

#[tokio::test]
async fn null_empty_and_large_blobs_round_trip_across_packs() {
    let create_blob = |id| (id % 5 != 4).then(|| vec![id as u8; (id % 5 * 300_000) as usize]);
    let (storage, upload) = begin_upload().await;
    let batches = [0..3, 3..3, 3..99, 99..100].map(|ids| create_batch(ids, create_blob));
    let staged = stage_batches(&upload, batches).await.unwrap();
    assert_eq!(*staged[0].ids, Vec::from_iter(0..100));

    let packs = read_pack_list(&storage, &staged[0].segment).await.unwrap();
    assert_eq!(packs.len(), 3);
    assert!(
        packs.iter().all(|usage| usage.pack.length == usage.referenced_bytes + PACK_HEADER_BYTES)
    );
    let rows =
        Segment::load(&storage, &staged[0].segment).await.unwrap().get_rows(&create_schema());
    for (name, first_id) in [("image", 0), ("thumbnail", 1)] {
        for (id, handle) in (first_id..).zip(decode_handles(&rows[name])) {
            let blobs = storage.read_blobs(handle.as_slice()).await.unwrap();
            assert!(blobs == create_blob(id).as_slice(), "blob {id} of column {name}");
        }
    }
}

#[tokio::test]
async fn blob_above_the_pack_limit_gets_its_own_pack() {
    let (_storage, upload) = begin_upload().await;
    let blobs = [0, 65 << 20, 1, 2].map(|length| Bytes::from(vec![0; length]));
    let stored = write_packs(&upload, blobs.to_vec()).await.unwrap();
    assert_eq!(
        Vec::from_iter(stored.packs.iter().map(|pack| pack.length - PACK_HEADER_BYTES)),
        [65 << 20, 3]
    );
    assert_eq!(stored.handles[0], BlobHandle::EMPTY);
}

#[tokio::test]
async fn segments_are_cut_at_the_row_limit() {
    let (_storage, upload) = begin_upload().await;
    let staged = stage_batches(&upload, [create_batch(0..600_000, |_| None)]).await.unwrap();
    let row_counts = Vec::from_iter(staged.iter().map(|staged| staged.segment.row_count));
    assert_eq!(row_counts, [262_144, 262_144, 75_712]);
    assert!(stage_batches(&upload, [create_batch(0..0, |_| None)]).await.unwrap().is_empty());
}

#[tokio::test]
async fn id_repeated_in_a_later_batch_is_refused() {
    let (_storage, upload) = begin_upload().await;
    let batches = [5..10, 20..25, 7..8].map(|ids| create_batch(ids, |_| None));
    let error = stage_batches(&upload, batches).await.unwrap_err();
    assert_eq!(
        error.to_string(),
        "INVALID_ARGUMENT: row 10, column 'id': ID 7 is repeated (a duplicate of row 2)"
    );
}

#[tokio::test]
async fn received_messages_are_released_while_the_stream_continues() {
    let (_storage, upload) = begin_upload().await;
    let mut messages = Vec::<Bytes>::new();
    // Each message fills a chunk.
    let batches = (0..10).map(|id| {
        messages.retain(|message| !message.is_unique());
        assert!(messages.len() <= MAX_CONCURRENT_PACKS + 1, "{} messages are held", messages.len());
        let message = encode_batch(&create_batch(id..id + 1, |_| Some(vec![1; 9 << 20]))).unwrap();
        messages.push(message.clone());
        decode_batch(message).unwrap()
    });
    assert_eq!(stage_batches(&upload, batches).await.unwrap().len(), 1);
}
