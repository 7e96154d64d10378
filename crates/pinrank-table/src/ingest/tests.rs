use std::ops::Range;
use std::time::Duration;

use arrow::array::{ArrayRef, FixedSizeListArray, Int64Array, LargeBinaryArray};
use arrow::datatypes::Float32Type;
use bytes::Bytes;
use futures::future::join;
use futures::{FutureExt, stream};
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

/// Returns a budget of `byte_count`. A quarter of a pool is guaranteed to reads.
fn create_budget(byte_count: usize) -> UploadBudget {
    UploadBudget::new(pinrank_core::memory_pool::MemoryPool::new(byte_count.div_ceil(3) * 4))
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
    let budget = UploadBudget::default();
    let mut input = InputReader::new(create_schema(), None, &budget, stream::iter(batches).map(Ok));
    let segments = stage_rows(upload, &mut input).await?;
    input.finish().await.and(Ok(segments))
}

#[tokio::test]
async fn null_empty_and_large_blobs_round_trip_across_packs() {
    let create_blob = |id| (id % 5 != 4).then(|| vec![id as u8; (id % 5 * 300_000) as usize]);
    let (storage, upload) = begin_upload().await;
    let batches = [0..3, 3..3, 3..99, 99..100].map(|ids| create_batch(ids, create_blob));
    let staged = stage_batches(&upload, batches).await.unwrap();
    assert_eq!(staged[0].ids, Vec::from_iter(0..100));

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

/// Panics if `future` deadlocks. The clock must be paused.
async fn run_with_timeout<T>(future: impl Future<Output = T>) -> T {
    tokio::time::timeout(Duration::from_secs(600), future)
        .await
        .expect("the uploads are deadlocked")
}

/// Returns 10,000 rows of about 400 KB.
fn create_narrow_batch(index: i64) -> RecordBatch {
    create_batch(index * 10_000..(index + 1) * 10_000, |_| None)
}

#[tokio::test(start_paused = true)]
async fn idle_upload_writes_its_rows_when_another_waits_for_memory() {
    let ((_storage, upload), budget) = (begin_upload().await, create_budget(8 << 20));
    let (sender, receiver) = futures::channel::mpsc::unbounded();
    (0..10).for_each(|index| sender.unbounded_send(Ok(create_narrow_batch(index))).unwrap());
    let mut idle_input = InputReader::new(create_schema(), None, &budget, receiver);
    let stage_large_row = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        // The rows of the unfinished segment are still reserved.
        assert!(budget.reserve_bytes(7 << 20, true).now_or_never().is_none());
        let batches = stream::iter([Ok(create_batch(0..1, |_| Some(vec![1; 9 << 20])))]);
        let mut input = InputReader::new(create_schema(), None, &budget, batches);
        assert_eq!(stage_rows(&upload, &mut input).await.unwrap().len(), 1);
        sender.unbounded_send(Ok(create_narrow_batch(10))).unwrap();
        sender.close_channel();
    };
    let staged = run_with_timeout(join(stage_rows(&upload, &mut idle_input), stage_large_row))
        .await
        .0
        .unwrap();
    let row_counts = Vec::from_iter(staged.iter().map(|staged| staged.segment.row_count));
    assert_eq!(row_counts, [100_000, 10_000]);
    assert!(budget.reserve_bytes(8 << 20, true).now_or_never().is_some());
}

#[tokio::test(start_paused = true)]
async fn concurrent_uploads_that_each_exceed_the_budget_keep_every_row() {
    let ((_storage, upload), budget) = (begin_upload().await, create_budget(2 << 20));
    let stage_ids = async |is_merge: bool| {
        let columns: &[usize] = if is_merge { &[1, 3] } else { &[0, 1, 2, 3] };
        let batches = (0..30).map(|index| Ok(create_narrow_batch(index).project(columns)?));
        let mut input = InputReader::new(create_schema(), None, &budget, stream::iter(batches));
        let ids: Vec<_> = if is_merge {
            let chunks = stage_values(&upload, &mut input).await.unwrap();
            chunks.into_iter().map(|chunk| chunk.ids).collect()
        } else {
            let segments = stage_rows(&upload, &mut input).await.unwrap();
            segments.into_iter().map(|segment| segment.ids).collect()
        };
        assert!(
            ids.len() > 1
                && pinrank_core::RowIds::concat(&ids).to_integers().into_iter().eq(0..300_000)
        );
        // The budget and the unreserved 1 MiB hold fewer rows.
        assert!(is_merge || ids.iter().all(|ids| ids.len() <= 120_000));
    };
    run_with_timeout(futures::future::join_all([false, true, false, true, false].map(stage_ids)))
        .await;
}

#[tokio::test(start_paused = true)]
async fn excess_uploads_are_refused_and_small_ones_do_not_wait() {
    let ((_storage, upload), budget) = (begin_upload().await, create_budget(2 << 20));
    let reservation = budget.reserve_bytes(2 << 20, true).await.unwrap();
    let stage_blobs = async |blob_bytes: usize| {
        let batches = stream::iter([Ok(create_batch(0..1, |_| Some(vec![1; blob_bytes])))]);
        stage_rows(&upload, &mut InputReader::new(create_schema(), None, &budget, batches)).await
    };
    let check_other_uploads = async {
        tokio::time::sleep(Duration::from_secs(60)).await;
        assert_eq!(stage_blobs(600_000).await.unwrap_err().code, ErrorCode::Overloaded);
        stage_blobs(100_000).await.unwrap();
        // An upload that has begun waits instead.
        assert!(budget.reserve_bytes(1, false).now_or_never().is_none());
        drop(reservation);
    };
    let waiting = futures::future::try_join_all((0..48).map(|_| stage_blobs(600_000)));
    run_with_timeout(join(waiting, check_other_uploads)).await.0.unwrap();
}

#[tokio::test]
async fn small_rows_do_not_retain_many_large_messages() {
    let (_storage, upload) = begin_upload().await;
    let mut messages = Vec::<Bytes>::new();
    let batches = (0..50).map(|id| {
        messages.retain(|message| !message.is_unique());
        assert!(messages.len() <= 4 * (MAX_CONCURRENT_PACKS + 2), "{} are held", messages.len());
        let create_blob = |blob_id| (blob_id == id + 2).then(|| vec![1; 32 << 20]);
        let message = encode_batch(&create_batch(id..id + 2, create_blob)).unwrap();
        messages.push(message.clone());
        decode_batch(message).unwrap().slice(0, 1)
    });
    assert_eq!(stage_batches(&upload, batches).await.unwrap().len(), 1);
}

#[tokio::test]
async fn small_rows_of_a_merge_do_not_retain_many_large_messages() {
    let ((_storage, upload), budget) = (begin_upload().await, UploadBudget::default());
    let mut messages = Vec::<Bytes>::new();
    let batches = (0..12).map(|id| {
        messages.retain(|message| !message.is_unique());
        assert!(messages.len() <= 4, "{} are held", messages.len());
        let message = encode_batch(&create_batch(id..id + 1, |_| Some(vec![1; 16 << 20])))?;
        messages.push(message.clone());
        Ok(decode_batch(message)?.project(&[1, 3])?)
    });
    let mut input = InputReader::new(create_schema(), None, &budget, stream::iter(batches));
    let chunks = stage_values(&upload, &mut input).await.unwrap();
    assert!(chunks.iter().flat_map(|chunk| chunk.ids.to_integers()).eq(0..12));
}
