//! Catalog records of earlier releases that outlive an upgrade. The clock is paused.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::{ArrayRef, Int64Array, ListArray, RecordBatch, StringArray};
use arrow::datatypes::Int64Type;
use futures::stream;
use pinrank_catalog::{encode_value, encode_versioned_value};
use pinrank_core::api::{Acknowledgment, Erase, ErasureState, ErasureStatus};
use pinrank_core::{ErrorCode, Result};
use pinrank_rpc::Secret;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Node, TABLE, create_command, create_rows, select_ids};
use crate::model::{Selector, Write};

fn create_erasure(id: i64, request_id: &str) -> Erase {
    let (table, reason) = (TABLE.to_owned(), "court order".to_owned());
    Erase { table, ids: vec![id].into(), reason, request_id: Some(request_id.to_owned()) }
}

/// Stores what `erase` stored under log format version 2: a plain takedown, and the erasure's record.
async fn start_unmarked_erasure(cluster: &Cluster, node: &Node, id: i64) -> ErasureStatus {
    let takedown = node.try_commit(&Write::TakeDown(vec![id]), Some("unmarked")).await.unwrap();
    let (table_id, id_bytes) = (cluster.get_head().await.id.table_id, id.to_le_bytes());
    let (version, sequence) = (takedown.version, takedown.sequence);
    let identity = [&id_bytes[..], &table_id.0, &version.to_le_bytes(), &sequence.to_le_bytes()];
    let status = ErasureStatus {
        erasure_id: blake3::hash(&identity.concat()).to_hex()[..16].to_owned(),
        table: TABLE.to_owned(),
        table_id,
        version,
        sequence,
        row_count: 1,
        id_count: 1,
        ids_digest: blake3::hash(&id_bytes).to_string(),
        state: ErasureState::Purging,
        blockers: Vec::new(),
        started_at: Default::default(),
        finished_at: None,
    };
    let (key, purging_stage) = (format!("erasures/unfinished/{TABLE}/{}", status.erasure_id), 0u8);
    cluster.catalog.put(&key, encode_value(&(&status, purging_stage))).await.unwrap();
    status
}

#[tokio::test(start_paused = true)]
async fn no_restore_brings_back_the_row_of_an_unmarked_erasure() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    start_unmarked_erasure(&cluster, &node, 1).await;
    assert_eq!(node.commit(Write::Restore(1)).await.barred_ids, [1]);
    node.commit(Write::LiftTakedown(vec![1])).await;
    for _ in ["without marks", "with the mark of another erasure"] {
        let outcome = node.try_commit(&Write::Restore(1), None).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::Conflict);
        node.writer.start_erasure(create_erasure(2, "marked"), None).await.unwrap();
    }
    assert_eq!(node.commit(Write::Restore(2)).await.barred_ids, [2]);
}

#[tokio::test(start_paused = true)]
async fn an_erasure_is_no_repeat_of_a_plain_takedown() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.try_commit(&Write::TakeDown(vec![2]), Some("plain")).await.unwrap();
    let outcome = node.writer.start_erasure(create_erasure(2, "plain"), None).await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::AlreadyExists);
}

#[tokio::test(start_paused = true)]
async fn a_request_id_of_format_version_1_acknowledges_and_applies_no_write() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let key = format!("requests/{}/old", cluster.get_head().await.id.table_id);
    // The format version, the acknowledgment's three fields, and the cluster time.
    cluster.catalog.put(&key, vec![1, 7, 2, 3, 100]).await.unwrap();
    for write in [Write::Delete(select_ids([1])), Write::Upsert(create_rows([1], 1))] {
        let error = node.try_commit(&write, Some("old")).await.unwrap_err();
        assert_eq!(error.code, ErrorCode::CommitUnknown);
        assert!(error.message.contains("acknowledged at version 7"), "{error}");
    }
    assert_eq!(cluster.get_head().await.id.version, 1);
}

/// Returns the unkeyed fingerprint of a restore of `version`.
fn hash_restore(version: u64) -> u64 {
    let parameters = [
        postcard::to_stdvec(&("parameter", "version", version)),
        postcard::to_stdvec(&("parameter", "operation", "restore", None::<u64>)),
    ];
    let hashes = parameters.map(|bytes| twox_hash::XxHash3_64::oneshot(&bytes.unwrap()));
    hashes[0].wrapping_add(hashes[1])
}

#[tokio::test(start_paused = true)]
async fn records_and_fences_with_unkeyed_fingerprints_stop_every_write() {
    let (cluster, _) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let (table_id, now_ms) =
        (cluster.get_head().await.id.table_id, cluster.tables.clock().now_ms());
    let record = ([7u64, 0, 3, 0, 0, 0, 0], now_ms, Some(hash_restore(1)));
    let key = format!("requests/{table_id}/old");
    cluster.catalog.put(&key, encode_versioned_value(2, &record)).await.unwrap();
    let fence = (0u8, ErrorCode::SnapshotExpired, None::<u64>, now_ms);
    let key = format!("requests/fences/{table_id}/{:016x}/a/b", hash_restore(1));
    cluster.catalog.put(&key, encode_versioned_value(3, &fence)).await.unwrap();

    let (node, update) = (cluster.add_node(0).await, Write::SetLabel(select_ids([1]), 1));
    for (write, request_id, expected) in [
        (&Write::Restore(1), "old", Err(ErrorCode::CommitUnknown)),
        (&update, "old", Err(ErrorCode::CommitUnknown)),
        (&Write::Restore(1), "a/b", Err(ErrorCode::SnapshotExpired)),
        (&update, "a/b", Err(ErrorCode::SnapshotExpired)),
        (&update, "a/c", Ok(2)),
    ] {
        let outcome = node.try_commit(write, Some(request_id)).await;
        assert_eq!(outcome.map(|commit| commit.version).map_err(|error| error.code), expected);
    }
}

/// Merges `[year]` with the request ID under which an earlier release merged `[null]` as sequence 9.
async fn merge_after_legacy_record(year: Option<i64>) -> Result<u32, ErrorCode> {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.add_column("caption", "Utf8", None).await.unwrap();
    node.add_column("years", "List(Int64)", None).await.unwrap();
    let (hash_bytes, caption) = (twox_hash::XxHash3_64::oneshot, "a".repeat(2000));
    let operation = postcard::to_stdvec(&("parameter", "operation", "merge", None::<u64>));
    let mut fingerprint = hash_bytes(&operation.unwrap());
    for (name, value_hash) in [
        ("id", hash_bytes(&1i64.to_le_bytes())),
        ("caption", crc_fast::checksum(crc_fast::CrcAlgorithm::Crc64Nvme, caption.as_bytes())),
        ("years", hash_bytes(&[0; 8])),
    ] {
        let cell = [hash_bytes(name.as_bytes()), 1, value_hash].map(u64::to_le_bytes);
        fingerprint = fingerprint.wrapping_add(hash_bytes(cell.as_flattened()));
    }
    let record = ([3u64, 9, 1, 0, 0, 0, 0], cluster.tables.clock().now_ms(), Some(fingerprint));
    let key = format!("requests/{}/old", cluster.get_head().await.id.table_id);
    cluster.catalog.put(&key, encode_versioned_value(2, &record)).await.unwrap();

    let columns: [(_, ArrayRef); _] = [
        ("id", Arc::new(Int64Array::from(vec![1]))),
        ("caption", Arc::new(StringArray::from(vec![caption.clone()]))),
        ("years", Arc::new(ListArray::from_iter_primitive::<Int64Type, _, _>([Some([year])]))),
    ];
    let batches = stream::iter([Ok(RecordBatch::try_from_iter(columns).unwrap())]);
    let outcome = node.writer.merge(create_command(Some("old")), batches).await;
    outcome.map(|commit| commit.sequence).map_err(|error| error.code)
}

#[tokio::test(start_paused = true)]
async fn a_record_with_legacy_hashes_acknowledges_no_write() {
    // The first two had the same hash.
    for year in [None, Some(0), Some(1)] {
        assert_eq!(merge_after_legacy_record(year).await, Err(ErrorCode::CommitUnknown));
    }
}

#[tokio::test(start_paused = true)]
async fn no_earlier_write_commits_after_the_secret_is_replaced() {
    let (mut cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let update = Write::SetLabel(select_ids([1]), 1);
    let refusal = node.try_commit(&Write::Restore(2), Some("a/b")).await.unwrap_err();
    let first_outcome = Ok(node.try_commit(&update, Some("old")).await.unwrap());
    let (chunk, chunk_id) = (Write::Upsert(create_rows([5], 0)), Some("pinrank-import/chunk"));
    let acknowledgment = node.try_commit(&chunk, chunk_id).await.unwrap();
    for secret in ["a", "b", "c", "d"] {
        cluster.secret = Secret::from_text(&secret.repeat(64)).unwrap();
        let node = cluster.add_node(0).await;
        let outcome = node.try_commit(&Write::Restore(2), Some("a/b")).await;
        assert_eq!(outcome.unwrap_err().code, refusal.code);
        assert_eq!(node.try_commit(&chunk, chunk_id).await.unwrap(), acknowledgment);
        assert_eq!(node.try_commit(&update, Some("old")).await, first_outcome);
    }
}

/// Sends `first`, replaces the secret and sends `second` with the same request ID.
async fn send_across_secrets(first: Write, second: Write) -> [Result<Acknowledgment>; 2] {
    let (mut cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    // The node caches the value key soon after it begins to follow the table.
    node.tables.get_head(TABLE).await.unwrap();
    sleep(Duration::from_secs(1)).await;
    let first_outcome = node.try_commit(&first, Some("a")).await;
    cluster.secret = Secret::from_text(&"a".repeat(64)).unwrap();
    [first_outcome, cluster.add_node(0).await.try_commit(&second, Some("a")).await]
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_acknowledged_after_the_secret_is_replaced() {
    let update = Write::SetLabel(select_ids([1]), 1);
    for write in [Write::TakeDown(vec![1]), update, Write::Upsert(create_rows([1], 1))] {
        let [first, repeat] = send_across_secrets(write.clone(), write).await;
        assert_eq!(repeat, Ok(first.unwrap()));
    }
}

#[tokio::test(start_paused = true)]
async fn another_write_is_refused_after_the_secret_is_replaced() {
    for second in [Write::TakeDown(vec![1]), Write::Upsert(create_rows([1], 1))] {
        let [_, outcome] = send_across_secrets(Write::Upsert(create_rows([1], 1)), second).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::AlreadyExists);
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_outlasts_an_erasure_but_its_key_is_deleted_within_two_hours() {
    let (mut cluster, _) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let (node, _router) = cluster.add_coordinator(0).await;
    let create_writes = |label| {
        let update = Write::SetLabel(select_ids([1]), label);
        [Write::Upsert(create_rows([1], label)), update, Write::Delete(Selector::Label(label + 5))]
    };
    let (writes, mut outcomes) = (create_writes(1), Vec::new());
    for (index, write) in writes.iter().enumerate() {
        outcomes.push(node.try_commit(write, Some(&index.to_string())).await.unwrap());
    }
    let prefix = format!("requests/{}/", cluster.get_head().await.id.table_id);
    let records = cluster.catalog.list(&prefix).await.unwrap().entries;
    node.writer.start_erasure(create_erasure(1, "erasure"), None).await.unwrap();
    let run_minutes =
        |count: u64| timeout(Duration::from_secs(60 * count), node.writer.run_maintenance());
    run_minutes(59).await.unwrap_err();

    let secret =
        std::mem::replace(&mut cluster.secret, Secret::from_text(&"a".repeat(64)).unwrap());
    let new_node = cluster.add_node(0).await;
    for (index, (write, other)) in writes.iter().zip(create_writes(2)).enumerate() {
        let request_id = Some(["0", "1", "2"][index]);
        assert_eq!(new_node.try_commit(write, request_id).await.as_ref(), Ok(&outcomes[index]));
        let refusal = new_node.try_commit(&other, request_id).await.unwrap_err();
        assert_eq!(refusal.code, ErrorCode::AlreadyExists);
    }

    // Whoever has etcd's files and the secret can give a node the expired records.
    run_minutes(60).await.unwrap_err();
    for record in records {
        cluster.catalog.put(&record.key, record.value).await.unwrap();
    }
    cluster.secret = secret;
    let new_node = cluster.add_node(0).await;
    for (index, guess) in writes.iter().enumerate() {
        let outcome = new_node.try_commit(guess, Some(&index.to_string())).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::CommitUnknown, "{guess:?}");
    }
    cluster.collect_old_versions().await;
}

#[tokio::test(start_paused = true)]
async fn the_fence_of_a_refused_write_does_not_depend_on_its_values() {
    let mut fence_keys = Vec::new();
    for label in [1, 2] {
        let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
        let write = Write::BasedOn(9, Box::new(Write::Upsert(create_rows([1], label))));
        node.try_commit(&write, Some("refused")).await.unwrap_err();
        let table_id = cluster.get_head().await.id.table_id.to_string();
        let entries = cluster.catalog.list("requests/").await.unwrap().entries.into_iter();
        let keys = entries.map(|entry| entry.key.replace(&table_id, "T"));
        fence_keys.extend(keys.filter(|key| key.ends_with("/refused")));
    }
    assert_eq!(fence_keys, ["requests/refusals/T/refused"; 2]);
}
