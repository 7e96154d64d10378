//! What an acknowledgment or an error reports is what happened. The clock is paused.

use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::{LargeBinaryArray, RecordBatch};
use crc_fast::{CrcAlgorithm, checksum};
use futures::stream;
use pinrank_catalog::FaultConfig;
use pinrank_core::ErrorCode;
use serde_json::json;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Node, TABLE, create_batch, create_command, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

fn lose_replies(lost_reply_probability: f64) -> FaultConfig {
    FaultConfig { lost_reply_probability, ..FaultConfig::default() }
}

#[tokio::test(start_paused = true)]
async fn an_action_that_was_applied_has_no_definite_error() {
    let mut applied_count = 0;
    for seed in 0..300 {
        let (cluster, _) = Cluster::start_with_table(&Rows::new()).await;
        let (node, table_id) = (cluster.add_node(seed).await, cluster.get_head().await.id.table_id);
        node.commit(Write::Delete(select_ids([1]))).await;
        node.faults.set_config(lose_replies(0.6));
        let (outcome, is_applied) = match seed % 3 {
            0 => (
                node.tables.drop_table(TABLE).await.map(drop),
                cluster.tables.read_head(TABLE).await.is_err(),
            ),
            1 => (
                node.tables.create_tag(TABLE, "release", None).await.map(drop),
                !cluster.tables.list_tags(TABLE).await.unwrap().is_empty(),
            ),
            _ => (
                node.tables.set_retention(TABLE, Some(77), None).await.map(drop),
                cluster.tables.get_retention(table_id).await.unwrap().versions == 77,
            ),
        };
        if !outcome.as_ref().is_err_and(|error| error.code == ErrorCode::CommitUnknown) {
            assert_eq!(outcome.is_ok(), is_applied, "seed {seed}: {outcome:?}");
        }
        applied_count += usize::from(is_applied);
    }
    assert!(applied_count > 30, "only {applied_count} actions were applied");
}

#[tokio::test(start_paused = true)]
async fn an_action_with_a_lost_reply_does_not_undo_a_later_action() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let table_id = cluster.get_head().await.id.table_id;
    let get_versions = async || cluster.tables.get_retention(table_id).await.unwrap().versions;
    let mut reversal_count = 0;
    for index in 0..60 {
        node.faults.set_config(lose_replies(0.3));
        let mut action = Box::pin(async {
            match index % 2 {
                0 => node.tables.create_tag(TABLE, "release", None).await.map(drop),
                _ => node.tables.set_retention(TABLE, Some(77), None).await.map(drop),
            }
        });
        let (mut application_count, mut is_running) = (0, true);
        while is_running {
            is_running = timeout(Duration::from_millis(100), &mut action).await.is_err();
            if get_versions().await == 77 {
                cluster.tables.set_retention(TABLE, Some(6), None).await.unwrap();
            } else if cluster.tables.delete_tag(TABLE, "release").await.is_err() {
                continue;
            }
            application_count += 1;
            reversal_count += usize::from(is_running);
        }
        assert!(application_count <= 1, "action {index} was applied {application_count} times");
    }
    assert!(reversal_count > 0);
}

#[tokio::test(start_paused = true)]
async fn a_blob_with_an_equal_length_and_checksum_is_a_conflict() {
    let rows = create_batch(&create_rows(0..2, 0));
    let (_cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let upsert_blob = async |text: &[u8]| {
        // All messages that end with their own CRC have one CRC.
        let crc = checksum(CrcAlgorithm::Crc32Iscsi, text) as u32;
        let (blob, mut columns) = ([text, &crc.to_le_bytes()].concat(), rows.columns().to_vec());
        columns[4] = Arc::new(LargeBinaryArray::from_iter_values([&blob, &blob]));
        let batches = stream::iter([Ok(RecordBatch::try_new(rows.schema(), columns).unwrap())]);
        node.writer.upsert(create_command(None), batches).await.unwrap().version
    };
    let version = upsert_blob(b"first").await;
    let write = Write::BasedOn(version, Box::new(Write::Delete(select_ids([1]))));
    upsert_blob(b"other").await;
    assert_eq!(node.try_commit(&write, None).await.unwrap_err().code, ErrorCode::Conflict);
    upsert_blob(b"first").await;
    assert_eq!(node.commit(write).await.row_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_takedown_of_barred_ids_creates_no_version() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    for ids in [vec![1], Vec::from_iter(1..20_000)] {
        node.commit(Write::TakeDown(ids)).await;
        let version = node.writer.compact(TABLE, false).await.unwrap();
        for node in [&node, &cluster.add_node(0).await] {
            assert_eq!(node.commit(Write::TakeDown(vec![1])).await.version, version);
        }
    }
    let head = cluster.get_head().await;
    assert!(head.blocklist.has_stored_changes());
    assert_eq!(node.commit(Write::TakeDown(vec![-1, 1])).await.version, head.id.version + 1);
}

#[tokio::test(start_paused = true)]
async fn a_restore_that_changes_nothing_is_not_listed() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    assert_eq!(node.commit(Write::Restore(1)).await.version, 1);
    sleep(Duration::from_millis(10)).await;
    let version = node.commit(Write::Delete(select_ids([1]))).await.version;
    let table_id = cluster.get_head().await.id.table_id;
    assert_eq!(cluster.tables.list_restores(table_id, version).await.unwrap(), []);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_not_refused_after_a_restore_replaced_an_oversized_schema() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let data_type = format!(r#"Struct("{}": Int8)"#, "a".repeat(1000));
    let columns = (0..1000).map(|index| json!({"name": format!("c{index}"), "type": data_type}));
    let addition = json!({"table": TABLE, "columns": Vec::from_iter(columns)});
    node.writer.add_columns(serde_json::from_value(addition).unwrap()).await.unwrap();
    node.add_column("note", "Int64", None).await.unwrap();
    let write = Write::MergeColumn("note".to_owned(), 1, Some(5));
    let acknowledgment = node.try_commit(&write, Some("merge")).await.unwrap();
    node.commit(Write::Restore(1)).await;
    assert_eq!(node.try_commit(&write, Some("merge")).await, Ok(acknowledgment));
    cluster.collect_old_versions().await;
    let error = node.try_commit(&write, Some("merge")).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::CommitUnknown);
}

/// Clients end a call at these two codes although another attempt may be running. A search node can
/// answer one attempt with either.
#[tokio::test(start_paused = true)]
async fn no_write_commits_after_a_conflict_or_an_expired_snapshot() {
    let mut writes = vec![
        Write::Upsert(create_rows([1], 1)),
        Write::MergeLabels([(1, 1)].into()),
        Write::SetLabel(select_ids([1]), 1),
        Write::SetComponent(Selector::Label(0), 1),
        Write::Delete(select_ids([1])),
        Write::Delete(Selector::Label(0)),
        Write::TakeDown(vec![1]),
        Write::Restore(1),
    ];
    writes.extend(writes.clone().into_iter().map(|write| Write::BasedOn(2, Box::new(write))));
    for code in [ErrorCode::Conflict, ErrorCode::SnapshotExpired] {
        for write in &writes {
            let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
            node.commit(Write::TakeDown(vec![2])).await;
            *node.source.failure_code.lock() = code;
            node.source.failure_interval.store(1, Ordering::Relaxed);
            let error = node.try_commit(write, Some("late")).await.unwrap_err();
            node.source.failure_interval.store(0, Ordering::Relaxed);
            let late_error = node.try_commit(write, Some("late")).await.err();
            let expected_code = (error.code != ErrorCode::Unavailable).then_some(code);
            assert_eq!(late_error.map(|error| error.code), expected_code, "{write:?}: {error}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_repeat_may_list_the_fields_of_a_struct_in_another_order() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.add_column("size", r#"Struct("a": Int8, "b": Int8)"#, None).await.unwrap();
    let update = async |size| {
        let body =
            json!({"table": TABLE, "ids": [1], "values": {"size": size}, "request_id": "edit"});
        node.writer.update(serde_json::from_str(&body.to_string()).unwrap()).await
    };
    let acknowledgment = update(json!({"b": 2, "a": 1})).await.unwrap();
    assert_eq!(update(json!({"a": 1, "b": 2})).await, Ok(acknowledgment));
    assert_eq!(update(json!({"a": 2, "b": 1})).await.unwrap_err().code, ErrorCode::AlreadyExists);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_must_list_the_entries_of_a_map_in_the_same_order() {
    let (mut cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let map_type =
        r#"Map("entries": non-null Struct("key": non-null Utf8, "value": Int8), unsorted)"#;
    node.add_column("tags", map_type, None).await.unwrap();
    let update = async |node: &Node, [first, second]: [&str; 2]| {
        let values = json!({"tags": {first: 1, second: 1}});
        let body = json!({"table": TABLE, "ids": [1], "values": values, "request_id": "edit"});
        let outcome = node.writer.update(serde_json::from_str(&body.to_string()).unwrap()).await;
        outcome.map_err(|error| error.code)
    };
    let first_outcome = Ok(update(&node, ["b", "a"]).await.unwrap());
    let check_repeats = async |node: &Node| {
        assert_eq!(update(node, ["a", "b"]).await, Err(ErrorCode::AlreadyExists));
        assert_eq!(update(node, ["b", "a"]).await, first_outcome);
    };
    check_repeats(&node).await;
    // After a minute, a refusal rewrites the record.
    sleep(Duration::from_secs(120)).await;
    check_repeats(&node).await;
    node.commit(Write::Restore(1)).await;
    node.add_column("tags", r#"Struct("a": Int8, "b": Int8)"#, None).await.unwrap();
    check_repeats(&node).await;
    cluster.secret = pinrank_rpc::Secret::from_text(&"a".repeat(64)).unwrap();
    check_repeats(&cluster.add_node(0).await).await;
}

#[tokio::test(start_paused = true)]
async fn equal_bits_in_another_type_are_a_conflict() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let mut versions = Vec::new();
    for (data_type, value) in [("Int8", -1), ("UInt8", 255)] {
        node.commit(Write::Restore(1)).await;
        node.add_column("note", data_type, None).await.unwrap();
        versions.push(node.commit(Write::MergeColumn("note".into(), 1, Some(value))).await.version);
    }
    let write = Write::BasedOn(versions[0], Box::new(Write::Delete(select_ids([1]))));
    assert_eq!(node.try_commit(&write, None).await.unwrap_err().code, ErrorCode::Conflict);
}

#[tokio::test(start_paused = true)]
async fn a_conditional_predicate_may_name_a_column_that_the_base_version_lacks() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..6, 0)).await;
    node.add_column("note", "Int64", None).await.unwrap();
    node.commit(Write::MergeColumn("note".into(), 1, Some(5))).await;
    cluster.tables.set_retention(TABLE, Some(100), None).await.unwrap();
    // Row 2 is patched, and equals its base.
    node.commit(Write::SetLabel(select_ids([2]), 1)).await;
    node.commit(Write::SetLabel(select_ids([2]), 0)).await;
    let table_id = cluster.get_head().await.id.table_id;
    for (ids, filter, expected) in [
        (None, "note = 6", Ok(0)),
        (None, "note = 5", Err(ErrorCode::Conflict)),
        (None, "note IS NULL", Err(ErrorCode::Conflict)),
        (Some([0, 1]), "note IS NULL", Err(ErrorCode::Conflict)),
        (Some([0, 9]), "note IS NULL", Ok(1)),
        (None, "note IS NULL AND id IN (2, 3)", Ok(2)),
        (None, "note IS NULL AND id IN (3, 4)", Err(ErrorCode::Conflict)),
    ] {
        let body = json!({
            "table": TABLE, "table_id": table_id, "base_version": 1, "ids": ids, "where": filter
        });
        let outcome = node.writer.delete(serde_json::from_value(body).unwrap()).await;
        let outcome = outcome.map(|acknowledgment| acknowledgment.row_count);
        assert_eq!(outcome.map_err(|error| error.code), expected, "{filter}");
    }
}

/// Records can be so large that a read of all of them times out.
#[tokio::test(start_paused = true)]
async fn request_ids_expire_without_a_read_of_the_newest_records() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let prefix = format!("requests/{}/", cluster.get_head().await.id.table_id);
    for (age, minute_count) in [("old", 62), ("recent", 0)] {
        for index in 0..40 {
            let request_id = format!("{age}-{index}");
            node.try_commit(&Write::Delete(select_ids([1])), Some(&request_id)).await.unwrap();
        }
        sleep(Duration::from_secs(60 * minute_count)).await;
    }
    cluster.catalog.put(&format!("{prefix}unreadable"), vec![u8::MAX]).await.unwrap();
    let (coordinator, _router) = cluster.add_coordinator(0).await;
    timeout(Duration::from_secs(360), coordinator.writer.run_maintenance()).await.unwrap_err();
    for (age, expected_count) in [("old", 0), ("recent", 40)] {
        let listing = cluster.catalog.list(&format!("{prefix}{age}")).await.unwrap();
        assert_eq!(listing.entries.len(), expected_count);
    }
}

#[tokio::test(start_paused = true)]
async fn a_request_record_does_not_confirm_a_guess_of_its_values() {
    let read_record = async |secret: &str| {
        let (mut cluster, _) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
        cluster.secret = pinrank_rpc::Secret::from_text(&secret.repeat(64)).unwrap();
        let node = cluster.add_node(0).await;
        node.try_commit(&Write::SetLabel(select_ids([1]), 7), Some("edit")).await.unwrap();
        let key = format!("requests/{}/edit", cluster.get_head().await.id.table_id);
        cluster.catalog.get(&key).await.unwrap().unwrap().value
    };
    // The hash is the record's last field.
    let (original, guess) = (read_record("a").await, read_record("b").await);
    assert_ne!(original.last_chunk::<8>(), guess.last_chunk(), "the record confirms a guess");
}

#[tokio::test(start_paused = true)]
async fn the_refusal_of_a_used_request_id_lasts_for_an_hour() {
    for write in [Write::Delete(select_ids([1])), Write::Upsert(create_rows([1], 1))] {
        let (cluster, _) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
        let (node, _router) = cluster.add_coordinator(0).await;
        node.try_commit(&Write::Delete(select_ids([0])), Some("used")).await.unwrap();
        let refusal = Some(ErrorCode::AlreadyExists);
        for (minute_count, expected_code) in [(59, refusal), (59, refusal), (75, None)] {
            let duration = Duration::from_secs(60 * minute_count);
            timeout(duration, node.writer.run_maintenance()).await.unwrap_err();
            let error = node.try_commit(&write, Some("used")).await.err();
            assert_eq!(error.map(|error| error.code), expected_code, "{write:?}");
        }
    }
}

#[tokio::test(start_paused = true)]
async fn each_refusal_of_a_create_lasts_for_an_hour() {
    let (cluster, rows) = (Cluster::start().await, create_rows(0..3, 0));
    let (node, _router) = cluster.add_coordinator(0).await;
    let refusal = Some(ErrorCode::InvalidArgument);
    for (minute_count, expected_code) in [(0, refusal), (59, refusal), (59, refusal), (75, None)] {
        node.source.is_full.store(minute_count == 0, Ordering::Relaxed);
        let duration = Duration::from_secs(60 * minute_count);
        timeout(duration, node.writer.run_maintenance()).await.unwrap_err();
        let error = node.create_table(&rows, Some("refused")).await.err();
        assert_eq!(error.map(|error| error.code), expected_code);
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_in_another_column_type_does_not_replace_the_first() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.tables.set_retention(TABLE, Some(100), None).await.unwrap();
    for (data_type, value) in [("Int8", 200), ("UInt8", -1), ("UInt8", 200), ("Int8", -1)] {
        node.commit(Write::Restore(1)).await;
        node.add_column("note", data_type, None).await.unwrap();
        let write = Write::MergeColumn("note".into(), 1, Some(value));
        let outcome = node.try_commit(&write, Some("refused")).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::InvalidArgument);
    }
}

#[tokio::test(start_paused = true)]
async fn the_checksum_of_a_file_does_not_confirm_a_guess_of_its_values() {
    let (rows, mut checksums) = (create_rows(0..3, 0), std::collections::HashSet::new());
    for _ in ["original", "guess"] {
        let (cluster, node) = Cluster::start_with_table(&rows).await;
        node.commit(Write::MergeLabels([(0, 1), (1, 2)].into())).await;
        for file in cluster.list_live_files().await {
            assert!(checksums.insert(file.checksum), "{file:?}");
        }
    }
}
