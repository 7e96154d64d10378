//! Updates that write no file, and updates that change nothing. The clock is paused.

use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::{AsArray, RecordBatch};
use futures::stream;
use pinrank_catalog::{KeyRange, RangeQuery};
use pinrank_core::api::{Acknowledgment, Retention};
use pinrank_core::{BlobHandle, ErrorCode, Metric, TableSchema};
use pinrank_table::{LocalRowSource, RowAddress, RowSource};
use serde_json::{Map, Value, json};
use tokio::time::{Instant, timeout};

use crate::harness::{Cluster, Node, TABLE, create_batch, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

async fn start_with_nullable_columns(rows: &Rows) -> (Cluster, Node) {
    let rows = create_batch(rows);
    let names = rows.schema_ref().fields().iter().map(|field| field.name());
    let columns = names.zip(rows.columns()).map(|(name, array)| (name, array.clone(), true));
    let rows = RecordBatch::try_from_iter_with_nullable(columns).unwrap();
    let schema =
        TableSchema::new(&rows.schema(), "id", "vector", None, Metric::Dot, &["image".into()]);
    let (cluster, retention) = (Cluster::start().await, Retention { versions: 1, seconds: 0 });
    let (node, batches) = (cluster.add_node(0).await, stream::iter([Ok(rows)]));
    let schema = schema.unwrap().into();
    node.writer
        .create_table(TABLE, schema, retention, batches, Some("create".into()), None)
        .await
        .unwrap();
    (cluster, node)
}

async fn update_rows(node: &Node, filter: &str, values: Value) -> Acknowledgment {
    let update = json!({"table": TABLE, "where": filter, "values": values}).to_string();
    node.writer.update(serde_json::from_str(&update).unwrap()).await.unwrap()
}

/// Reads the blobs of the newest version, and returns their number.
async fn count_blobs(cluster: &Cluster) -> usize {
    let (head, mut addresses) = (cluster.get_head().await, Vec::new());
    for entry in &head.segments {
        addresses
            .extend(RowAddress::list_rows(entry.segment.file.id, &entry.list_live_positions()));
    }
    let source = LocalRowSource::new(cluster.storage.clone());
    let rows = source.take_rows(&head, &addresses, head.schema.blob_columns()).await.unwrap();
    let handles = rows.column(0).as_fixed_size_binary().iter().flatten();
    let handles = Vec::from_iter(handles.map(BlobHandle::from_bytes));
    cluster.storage.read_blobs(&handles).await.unwrap().len()
}

/// Adds `column_count` integer columns, and returns a value for each.
async fn add_flag_columns(node: &Node, column_count: usize) -> Value {
    let flags = Map::from_iter((0..column_count).map(|index| (format!("flag{index}"), json!(1))));
    for name in flags.keys() {
        node.add_column(name, "Int64", None).await.unwrap();
    }
    flags.into()
}

async fn assert_update_writes_no_file(cluster: &Cluster, node: &Node, values: Value) {
    let expected_count = cluster.storage.list_stored_files().await.unwrap().len();
    assert_eq!(update_rows(node, "id = 1", values).await.row_count, 1);
    let actual_count = cluster.storage.list_stored_files().await.unwrap().len();
    assert_eq!(actual_count, expected_count, "the update wrote a file");
}

/// A known issue: a blob column has no patches, so the update copies its row.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the update wrote a file")]
async fn an_update_that_clears_a_blob_needs_no_fetch_worker() {
    let (cluster, node) = start_with_nullable_columns(&create_rows(0..3, 0)).await;
    assert_update_writes_no_file(&cluster, &node, json!({"image": null})).await;
    assert_eq!(update_rows(&node, "image IS NULL", json!({"label": 1})).await.row_count, 1);
}

/// A known issue: the Arrow framing of 20 columns exceeds the limit of inline values.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the update wrote a file")]
async fn an_update_of_many_short_columns_needs_no_fetch_worker() {
    let (cluster, node) = start_with_nullable_columns(&create_rows(0..3, 0)).await;
    assert_update_writes_no_file(&cluster, &node, add_flag_columns(&node, 20).await).await;
}

#[tokio::test(start_paused = true)]
async fn an_update_of_many_short_columns_adds_few_bytes_to_the_catalog() {
    let (cluster, node) = start_with_nullable_columns(&create_rows(0..3, 0)).await;
    let flags = add_flag_columns(&node, 100).await;
    let count_catalog_bytes = async || {
        let read =
            cluster.tables.catalog().read_range(RangeQuery::new(KeyRange::prefix("tables/")));
        read.await.unwrap().entries.iter().map(|entry| entry.value.len()).sum::<usize>()
    };
    let initial_bytes = count_catalog_bytes().await;
    update_rows(&node, "id = 1", flags).await;
    let added_bytes = count_catalog_bytes().await - initial_bytes;
    assert!((1..4096).contains(&added_bytes), "the update added {added_bytes} bytes");
    assert_eq!(update_rows(&node, "flag99 = 1", json!({"label": 1})).await.row_count, 1);
}

#[tokio::test(start_paused = true)]
async fn compaction_removes_cleared_blobs() {
    for (row_count, cleared_count, purge) in [(9, 1, true), (900, 800, false), (2000, 1900, false)]
    {
        let rows = create_rows(0..row_count, 0);
        let (cluster, node) = start_with_nullable_columns(&rows).await;
        update_rows(&node, &format!("id < {cleared_count}"), json!({"image": null})).await;
        node.writer.compact(TABLE, purge).await.unwrap();
        cluster.collect_old_versions().await;
        assert!(!cluster.stores_blob(&rows[&0]).await, "{row_count} rows");
        assert_eq!(count_blobs(&cluster).await as i64, row_count - cleared_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_purge_finds_a_blob_that_is_cleared_during_its_first_pass() {
    let rows = create_rows(0..9, 0);
    let (cluster, node) = start_with_nullable_columns(&rows).await;
    node.commit(Write::Delete(select_ids([8]))).await;
    let purge = node.pause_before_commit(node.writer.compact(TABLE, true)).await;
    update_rows(&node, "id < 2", json!({"image": null})).await;
    node.commit(Write::Delete(select_ids([1]))).await;
    purge.await.unwrap();
    cluster.collect_old_versions().await;
    assert!(!cluster.stores_blob(&rows[&0]).await && !cluster.stores_blob(&rows[&1]).await);
    assert_eq!(count_blobs(&cluster).await, 6);
}

#[tokio::test(start_paused = true)]
async fn a_cleared_blob_among_many_updates_causes_no_rewrite() {
    let (cluster, node) = start_with_nullable_columns(&create_rows(0..100, 0)).await;
    let segment_id = cluster.get_head().await.segments[0].segment.file.id;
    update_rows(&node, "id = 0", json!({"image": null})).await;
    for id in 1..70 {
        node.commit(Write::SetLabel(select_ids([id]), 1)).await;
    }
    let (coordinator, _router) = cluster.add_coordinator(0).await;
    timeout(Duration::from_secs(20), coordinator.writer.run_maintenance()).await.unwrap_err();
    let head = cluster.get_head().await;
    assert_eq!(head.find_segment(segment_id).expect("the segment was rewritten").patches.len(), 1);
    assert_eq!(count_blobs(&cluster).await, 99);
}

#[tokio::test(start_paused = true)]
async fn an_update_or_a_merge_of_equal_values_creates_no_version() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let create_writes: [fn(Vec<i64>) -> Write; _] = [
        |ids| Write::SetLabel(Selector::Ids(ids), 1),
        |ids| Write::SetComponent(Selector::Ids(ids), -1),
        |ids| Write::MergeLabels(ids.iter().map(|&id| (id, id + 2)).collect()),
        |ids| Write::MergeComponents(ids.iter().map(|&id| (id, -id - 2)).collect()),
    ];
    let mut version = 1;
    for create_write in create_writes {
        for ids in [vec![1], vec![0, 1], vec![0, 1, 2]] {
            version += 1;
            for _ in ["one row differs", "no row differs"] {
                let actual = node.commit(create_write(ids.clone())).await;
                assert_eq!((actual.version, actual.row_count), (version, ids.len() as u64));
            }
        }
    }
    cluster.collect_old_versions().await;
    cluster.list_live_files().await;
}

#[tokio::test(start_paused = true)]
async fn similar_values_are_not_equal() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let cases = [
        ("Float64", json!([0.0, -0.0, null])),
        ("Utf8", json!(["", null, "a text that is stored in a file"])),
        ("List(Int64)", json!([[], null, [null], [0], [0, 0], [0, null]])),
        ("List(List(Utf8))", json!([[["a"], []], [[], ["a"]], [null, ["a"]]])),
        (r#"Struct("a": Boolean)"#, json!([{"a": false}, {"a": null}, null, {"a": true}])),
    ];
    for (index, (data_type, values)) in cases.into_iter().enumerate() {
        let name = format!("note{index}");
        let mut version = node.add_column(&name, data_type, None).await.unwrap().version;
        for value in values.as_array().unwrap() {
            for (filter, is_change) in [("id < 2", true), ("id < 3", true), ("id < 3", false)] {
                version += u64::from(is_change);
                let actual = update_rows(&node, filter, json!({&name: value})).await;
                assert_eq!(actual.version, version, "{value} where {filter}");
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn equal_values_are_stored_if_their_row_changes_before_the_commit() {
    for create_write in [Write::SetLabel, Write::SetComponent] {
        let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
        node.commit(create_write(select_ids([1]), -1)).await;
        let (expected, slow_node) = (cluster.read_head_rows().await, cluster.add_node(0).await);
        let write = slow_node.commit(create_write(select_ids([1]), -1));
        let write = slow_node.pause_in_rebase(write).await;
        let version = node.commit(create_write(select_ids([1]), -2)).await.version;
        assert_eq!(write.await.version, version + 1);
        assert_eq!(cluster.read_head_rows().await, expected);
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_update_does_not_wait_for_a_stalled_comparison() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::Upsert(create_rows([1], 0))).await;
    node.source.delay_ms.store(60_000, Ordering::Relaxed);
    let update = node.commit(Write::SetLabel(select_ids([1]), 1));
    timeout(Duration::from_secs(1), update).await.unwrap();
    assert_eq!(cluster.read_head_rows().await[&1].label, 1);
}

#[tokio::test(start_paused = true)]
async fn a_create_with_another_nullability_is_no_repeat() {
    let rows = create_rows(0..3, 0);
    let (_cluster, node) = start_with_nullable_columns(&rows).await;
    let outcome = node.create_table(&rows, Some("create")).await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::AlreadyExists);
}

/// A known issue: an upsert replaces its rows without reading them, which repairs damaged ones.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write created a version")]
async fn an_upsert_of_equal_rows_creates_no_version() {
    let rows = create_rows(0..3, 0);
    let (_cluster, node) = Cluster::start_with_table(&rows).await;
    assert_eq!(node.commit(Write::Upsert(rows)).await.version, 1, "the write created a version");
}

/// Sets the label of a row with label 0, which takes a minute to read. Returns the versions that this
/// creates, and its duration.
async fn update_unloaded_row(label: i64) -> (u64, Duration) {
    let (_cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let version = node.commit(Write::Upsert(create_rows([1], 0))).await.version;
    node.source.delay_ms.store(60_000, Ordering::Relaxed);
    let start_time = Instant::now();
    let acknowledgment = node.commit(Write::SetLabel(select_ids([1]), label)).await;
    (acknowledgment.version - version, start_time.elapsed())
}

/// A known issue. A longer timeout of the comparison would worsen the next one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the write created a version")]
async fn an_update_of_equal_values_in_an_unloaded_row_creates_no_version() {
    assert_eq!(update_unloaded_row(0).await.0, 0, "the write created a version");
}

/// A known issue. A shorter timeout of the comparison would worsen the previous one.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "the update waited for the load")]
async fn an_update_of_an_unloaded_row_waits_for_no_load() {
    let (_, duration) = update_unloaded_row(1).await;
    assert!(duration < Duration::from_millis(100), "the update waited for the load");
}
