//! Every step of a write is bounded by the decoded size of its rows.

use std::ops::Range;
use std::sync::Arc;

use arrow::array::{
    ArrayRef, AsArray, BooleanArray, DictionaryArray, FixedSizeListArray, Int32Array, Int64Array,
    LargeListArray, NullArray, RecordBatch, StringArray,
};
use arrow::buffer::OffsetBuffer;
use arrow::datatypes::{DataType, Field, Float32Type, Int64Type};
use futures::stream;
use pinrank_catalog::Transaction;
use pinrank_core::api::{Acknowledgment, Retention};
use pinrank_core::{ErrorCode, Metric, Result, TableSchema};
use pinrank_table::{LocalRowSource, LogEntry, RowAddress, RowSource, write_segment};
use serde_json::{Value, json};

use crate::harness::{Cluster, Node, TABLE, create_command, select_ids};
use crate::model::Write;

const MAX_SEGMENT_BYTES: u64 = 192 << 20;
/// A null of this type has 256 KiB.
const WIDE_TYPE: &str = "FixedSizeList(65536 x Float32)";

fn create_batch(ids: Range<i64>, columns: &[(&str, ArrayRef)]) -> RecordBatch {
    let ids: ArrayRef = Arc::new(Int64Array::from_iter_values(ids));
    let columns = [("id", ids)].into_iter().chain(columns.to_vec());
    RecordBatch::try_from_iter_with_nullable(columns.map(|(name, array)| (name, array, true)))
        .unwrap()
}

fn create_vector_batch(ids: Range<i64>, columns: &[(&str, ArrayRef)]) -> RecordBatch {
    let vectors = ids.clone().map(|_| Some([Some(1.0)]));
    let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 1);
    create_batch(ids, &[&[("vector", Arc::new(vectors) as _)], columns].concat())
}

/// Returns a dictionary array whose rows in `long_rows` have `byte_count` bytes. Others are empty.
fn create_texts(row_count: i32, long_rows: Range<i32>, byte_count: usize) -> ArrayRef {
    let keys = (0..row_count).map(|row| i32::from(long_rows.contains(&row)));
    let values = Arc::new(StringArray::from(vec![String::new(), "x".repeat(byte_count)]));
    Arc::new(DictionaryArray::new(Int32Array::from_iter_values(keys), values))
}

async fn start_with_batch(batch: RecordBatch) -> (Cluster, Node) {
    let cluster = Cluster::start().await;
    let node = cluster.add_node(0).await;
    let schema = TableSchema::new(&batch.schema(), "id", "vector", None, Metric::Dot, &[]).unwrap();
    let (retention, batches) = (Retention { versions: 9, seconds: 0 }, stream::iter([Ok(batch)]));
    node.writer.create_table(TABLE, schema.into(), retention, batches, None, None).await.unwrap();
    (cluster, node)
}

async fn update_rows(node: &Node, filter: &str, values: Value) -> Result<Acknowledgment> {
    let update = json!({"table": TABLE, "where": filter, "values": values});
    node.writer.update(serde_json::from_value(update).unwrap()).await
}

async fn check_segment_sizes(cluster: &Cluster, expected_row_count: u64) {
    let head = cluster.get_head().await;
    assert_eq!(head.summary.row_count, expected_row_count);
    for entry in &head.segments {
        let byte_count = entry.segment.memory_bytes;
        assert!(byte_count <= MAX_SEGMENT_BYTES, "a segment has {byte_count} bytes");
        for file in entry.patches.list_value_files() {
            assert!(file.length <= 64 << 20, "a patch file has {} bytes", file.length);
        }
    }
}

/// Returns the ascending IDs of the live rows in which column `name` is not null.
async fn list_ids_with_value(cluster: &Cluster, name: &str) -> Vec<i64> {
    let (head, source) = (cluster.get_head().await, LocalRowSource::new(cluster.storage.clone()));
    let (columns, mut ids) = ([0, head.schema.find_column(name).unwrap()], Vec::new());
    for entry in &head.segments {
        let positions = entry.list_live_positions();
        let addresses = Vec::from_iter(RowAddress::list_rows(entry.segment.file.id, &positions));
        let rows = source.take_rows(&head, &addresses, &columns).await.unwrap();
        let indexes = (0..rows.num_rows()).filter(|&row| rows[name].is_valid(row));
        ids.extend(indexes.map(|row| rows["id"].as_primitive::<Int64Type>().value(row)));
    }
    ids.sort();
    ids
}

#[tokio::test(start_paused = true)]
async fn patches_whose_union_is_large_are_compacted_by_a_rewrite() {
    let (cluster, node) = start_with_batch(create_vector_batch(0..1000, &[])).await;
    node.add_column("status", "Utf8", None).await.unwrap();
    node.add_column("flag", "Boolean", None).await.unwrap();
    node.add_column("wide", WIDE_TYPE, None).await.unwrap();
    update_rows(&node, "id >= 10", json!({"status": "cleared"})).await.unwrap();
    for id in 0..64 {
        let value = if id == 7 { json!(vec![1; 65536]) } else { Value::Null };
        // `flag` makes each update a change.
        let update = json!({"table": TABLE, "ids": [id], "values": {"wide": value, "flag": true}});
        node.writer.update(serde_json::from_value(update).unwrap()).await.unwrap();
    }
    let version = node.writer.compact(TABLE, false).await.unwrap();
    check_segment_sizes(&cluster, 1000).await;
    assert!(cluster.get_head().await.segments.iter().all(|entry| entry.patches.is_empty()));
    assert_eq!(list_ids_with_value(&cluster, "status").await, Vec::from_iter(10..1000));
    assert_eq!(list_ids_with_value(&cluster, "wide").await, [7]);
    assert_eq!(node.writer.compact(TABLE, false).await, Ok(version));
}

#[tokio::test(start_paused = true)]
async fn rewrite_counts_the_constants_of_patches() {
    let (cluster, node) = start_with_batch(create_vector_batch(0..12_000, &[])).await;
    for name in (0..40).map(|index| format!("terms{index}")) {
        node.add_column(&name, "Utf8", None).await.unwrap();
        update_rows(&node, "id >= 5", json!({name: "x".repeat(480)})).await.unwrap();
    }
    node.writer.compact(TABLE, true).await.unwrap();
    check_segment_sizes(&cluster, 12_000).await;
    assert_eq!(list_ids_with_value(&cluster, "terms39").await, Vec::from_iter(5..12_000));
}

#[tokio::test(start_paused = true)]
async fn update_of_only_the_largest_rows_is_cut_by_their_size() {
    let create_rows =
        |ids| create_vector_batch(ids, &[("caption", create_texts(1000, 0..110, 1 << 20))]);
    let (cluster, node) = start_with_batch(create_rows(0..1000)).await;
    let batches = stream::iter([Ok(create_rows(1000..2000))]);
    node.writer.upsert(create_command(None), batches).await.unwrap();
    let update = update_rows(&node, "caption <> ''", json!({"vector": [2]})).await.unwrap();
    assert_eq!(update.row_count, 220);
    check_segment_sizes(&cluster, 2000).await;
}

#[tokio::test(start_paused = true)]
async fn batch_with_adjacent_large_rows_is_cut_by_their_size() {
    let captions = create_texts(10_000, 0..200, 1 << 20);
    let (cluster, _node) =
        start_with_batch(create_vector_batch(0..10_000, &[("caption", captions)])).await;
    check_segment_sizes(&cluster, 10_000).await;
}

#[tokio::test(start_paused = true)]
async fn compaction_of_many_boolean_columns_ends() {
    let names = Vec::from_iter((0..1000).map(|index| format!("label{index}")));
    let flags: ArrayRef = Arc::new(BooleanArray::from(vec![false; 50_000]));
    let columns = Vec::from_iter(names.iter().map(|name| (name.as_str(), flags.clone())));
    let (cluster, node) = start_with_batch(create_vector_batch(0..50_000, &columns)).await;
    let batches = stream::iter([Ok(create_vector_batch(50_000..100_000, &columns))]);
    node.writer.upsert(create_command(None), batches).await.unwrap();
    let version = node.writer.compact(TABLE, false).await.unwrap();
    assert_eq!(cluster.get_head().await.segments.len(), 1);
    assert_eq!(node.writer.compact(TABLE, false).await, Ok(version));
}

#[tokio::test(start_paused = true)]
async fn one_large_batch_of_a_merge_becomes_several_patch_files() {
    let (cluster, node) = start_with_batch(create_vector_batch(0..200_000, &[])).await;
    node.add_column("terms", "Utf8", None).await.unwrap();
    let batch = create_batch(0..200_000, &[("terms", create_texts(200_000, 0..200_000, 400))]);
    node.writer.merge(create_command(None), stream::iter([Ok(batch)])).await.unwrap();
    check_segment_sizes(&cluster, 200_000).await;
    assert_eq!(list_ids_with_value(&cluster, "terms").await, Vec::from_iter(0..200_000));
}

/// Earlier releases accepted such rows.
#[tokio::test(start_paused = true)]
async fn stored_row_above_the_segment_limit_is_rewritten_alone() {
    let create_rows = |ids, texts: Vec<String>| {
        create_vector_batch(ids, &[("text", Arc::new(StringArray::from(texts)))])
    };
    let (cluster, node) = start_with_batch(create_rows(0..0, Vec::new())).await;
    let texts = [1, 1, MAX_SEGMENT_BYTES as usize + 1, 1].map(|length| "x".repeat(length));
    let (head, upload) = (cluster.get_head().await, cluster.storage.begin_upload().await.unwrap());
    let rows = head.schema.normalize_columns(&create_rows(0..4, texts.into()), 0).unwrap();
    let added_segments = vec![write_segment(&upload, &head.schema, vec![rows], &[]).await.unwrap()];
    let entry = LogEntry { added_segments, ..LogEntry::new("upsert") };
    let append = cluster.tables.prepare_append(TABLE, &head, entry).await.unwrap();
    let operations = [append.list_operations(), upload.create_ticket().list_operations()].concat();
    cluster.catalog.transact(Transaction::new(append.list_compares(), operations)).await.unwrap();
    upload.mark_committed();

    update_rows(&node, "id = 2", json!({"vector": [2]})).await.unwrap();
    node.commit(Write::Delete(select_ids([0]))).await;
    node.writer.compact(TABLE, true).await.unwrap();
    let segments = cluster.get_head().await.list_segments();
    assert_eq!(list_ids_with_value(&cluster, "text").await, [1, 2, 3]);
    assert!(
        segments.iter().all(|item| item.memory_bytes <= MAX_SEGMENT_BYTES || item.row_count == 1)
    );
}

#[tokio::test(start_paused = true)]
async fn row_above_the_size_limit_is_refused() {
    let (_cluster, node) = start_with_batch(create_vector_batch(0..1, &[])).await;
    for name in ["crops", "faces"] {
        node.add_column(name, &format!("List({WIDE_TYPE})"), None).await.unwrap();
    }
    let merge_nulls = |name, item_count| {
        let item = Arc::new(Field::new_list_field(DataType::Null, true));
        let offsets = OffsetBuffer::from_lengths([item_count]);
        let lists = LargeListArray::new(item, offsets, Arc::new(NullArray::new(item_count)), None);
        let batch = create_batch(0..1, &[(name, Arc::new(lists))]);
        node.writer.merge(create_command(None), stream::iter([Ok(batch)]))
    };
    let check_refusal = |result: Result<Acknowledgment>| {
        let error = result.unwrap_err();
        assert_eq!(error.code, ErrorCode::InvalidArgument);
        assert!(error.message.contains("67108864 bytes"), "{error}");
    };
    merge_nulls("crops", 26).await.unwrap();
    check_refusal(merge_nulls("faces", 26).await);
    // The first count exceeds the limit by its bytes, and the second only with its items.
    for count in [800, 52] {
        check_refusal(merge_nulls("crops", count).await);
        check_refusal(
            update_rows(&node, "id = 0", json!({"crops": vec![Value::Null; count]})).await,
        );
        let columns =
            (0..count).map(|index| json!({"name": format!("wide{index}"), "type": WIDE_TYPE}));
        let action = json!({"table": TABLE, "columns": Vec::from_iter(columns)});
        check_refusal(node.writer.add_columns(serde_json::from_value(action).unwrap()).await);
    }
}

#[tokio::test(start_paused = true)]
async fn patch_that_takes_a_row_above_the_size_limit_is_refused() {
    let texts = create_texts(2, 1..2, 63 << 20);
    let (cluster, node) = start_with_batch(create_vector_batch(0..2, &[("text", texts)])).await;
    node.add_column("mask", "List(Boolean)", None).await.unwrap();
    let merge_masks = |ids, item_count| {
        let item = Arc::new(Field::new_list_field(DataType::Boolean, true));
        let (offsets, bits) = (OffsetBuffer::from_lengths([item_count]), vec![true; item_count]);
        let lists = LargeListArray::new(item, offsets, Arc::new(BooleanArray::from(bits)), None);
        let batch = create_batch(ids, &[("mask", Arc::new(lists))]);
        node.writer.merge(create_command(None), stream::iter([Ok(batch)]))
    };
    merge_masks(0..1, 70_000).await.unwrap();
    merge_masks(1..2, 60_000).await.unwrap();
    assert_eq!(cluster.get_head().await.segments[0].patches.len(), 2);
    let update = update_rows(&node, "id >= 0", json!({"mask": vec![true; 70_000]})).await;
    for error in [merge_masks(1..2, 70_000).await.unwrap_err(), update.unwrap_err()] {
        assert!(error.to_string().starts_with("INVALID_ARGUMENT: ID 1: a row would"), "{error}");
    }
}

#[tokio::test(start_paused = true)]
async fn conditional_write_compares_every_slice_of_large_rows() {
    let captions = create_texts(40, 0..40, 1 << 20);
    let (cluster, node) =
        start_with_batch(create_vector_batch(0..40, &[("caption", captions)])).await;
    let base = cluster.get_head().await.id;
    // Every row moves, and only the last differs from its base.
    update_rows(&node, "id < 40", json!({"vector": [2]})).await.unwrap();
    update_rows(&node, "id < 39", json!({"vector": [1]})).await.unwrap();
    let delete_rows = |filter: &str| {
        let (version, table_id) = (base.version, base.table_id);
        let action =
            json!({"table": TABLE, "where": filter, "base_version": version, "table_id": table_id});
        node.writer.delete(serde_json::from_value(action).unwrap())
    };
    assert_eq!(delete_rows("id < 40").await.unwrap_err().code, ErrorCode::Conflict);
    assert_eq!(delete_rows("id < 39").await.unwrap().row_count, 39);
}

#[tokio::test(start_paused = true)]
async fn conditional_write_compares_every_partition_of_moved_rows() {
    const ROW_COUNT: i64 = 140_000;
    let (cluster, node) = start_with_batch(create_vector_batch(0..ROW_COUNT, &[])).await;
    let (table_id, mut base_version) = (cluster.get_head().await.id.table_id, 0);
    let delete_rows = |version: u64| {
        let action = json!({"table": TABLE, "where": "id >= 0", "base_version": version, "table_id": table_id});
        node.writer.delete(serde_json::from_value(action).unwrap())
    };
    for id in (0..ROW_COUNT).step_by(19_999) {
        base_version = cluster.get_head().await.id.version;
        let batches = [999..ROW_COUNT, 0..999].map(|ids| Ok(create_vector_batch(ids, &[])));
        let write = serde_json::from_value(json!({"table": TABLE})).unwrap();
        node.writer.upsert(write, stream::iter(batches)).await.unwrap();
        let filter = format!("id = {id}");
        update_rows(&node, &filter, json!({"vector": [2]})).await.unwrap();
        let error = delete_rows(base_version).await.unwrap_err().to_string();
        assert!(error.starts_with(&format!("CONFLICT: the row with ID {id} ")), "{error}");
        update_rows(&node, &filter, json!({"vector": [1]})).await.unwrap();
    }
    assert_eq!(delete_rows(base_version).await.unwrap().row_count, ROW_COUNT as u64);
}

#[tokio::test(start_paused = true)]
async fn only_two_updates_hold_large_values_at_a_time() {
    let (cluster, node) = start_with_batch(create_vector_batch(0..4, &[])).await;
    node.add_column("crops", &format!("List({WIDE_TYPE})"), None).await.unwrap();
    let set_nulls = |filter, item_count| {
        update_rows(&node, filter, json!({"crops": vec![Value::Null; item_count]}))
    };
    let first = node.pause_before_commit(set_nulls("id = 0", 17)).await;
    let second = node.pause_before_commit(set_nulls("id = 1", 17)).await;
    let mut third = Box::pin(set_nulls("id = 2", 17));
    tokio::time::timeout(std::time::Duration::from_secs(1), &mut third).await.unwrap_err();
    set_nulls("id = 3", 1).await.unwrap();
    tokio::try_join!(first, second, third).unwrap();
    assert_eq!(list_ids_with_value(&cluster, "crops").await, [0, 1, 2, 3]);
}
