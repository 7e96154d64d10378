//! Attempts of one request ID that see different states of the table agree on one outcome.

use std::time::Duration;

use futures::stream;
use pinrank_core::api::{Delete, Retention, WriteRows};
use pinrank_core::{Error, ErrorCode};
use serde_json::json;
use tokio::time::timeout;

use crate::harness::{Cluster, TABLE, create_command, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

fn add_note(data_type: &str) -> Write {
    Write::AddColumn("note".to_owned(), data_type.to_owned())
}

fn merge_note(value: Option<i64>) -> Write {
    Write::MergeColumn("note".to_owned(), 1, value)
}

#[tokio::test(start_paused = true)]
async fn a_repeat_is_acknowledged_after_restores_changed_its_columns() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let mut writes = Vec::new();
    for data_type in ["Int64", "Float64", "Int8"] {
        let version = node.commit(add_note(data_type)).await.version;
        let acknowledgment = node.try_commit(&merge_note(Some(5)), Some(data_type)).await;
        writes.push((data_type, acknowledgment.unwrap()));
        for is_restored in [false, true] {
            if is_restored {
                node.commit(Write::Restore(version - 1)).await;
            }
            if is_restored && data_type == "Int8" {
                cluster.collect_old_versions().await;
                let maintenance = node.writer.run_maintenance();
                timeout(Duration::from_secs(59 * 60), maintenance).await.unwrap_err();
            }
            for (request_id, expected) in &writes {
                let repeat = node.try_commit(&merge_note(Some(5)), Some(request_id)).await;
                assert_eq!(repeat.as_ref(), Ok(expected));
                let other = node.try_commit(&merge_note(Some(6)), Some(request_id)).await;
                assert_eq!(other.unwrap_err().code, ErrorCode::AlreadyExists);
            }
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_delayed_attempt_does_not_commit_after_its_repeat_is_refused() {
    let base_on = |version, write| Write::BasedOn(version, Box::new(write));
    let set_label = |label| Write::SetLabel(select_ids([1]), label);
    // The write that causes the refusal, the refused write, and the write that removes the cause.
    let cases = [
        (set_label(1), base_on(1, Write::Upsert(create_rows([1], 2))), set_label(0)),
        (set_label(1), base_on(1, Write::TakeDown(vec![1])), set_label(0)),
        (set_label(1), base_on(1, Write::Delete(Selector::Label(0))), set_label(0)),
        (set_label(1), Write::Restore(3), set_label(2)),
        (set_label(1), merge_note(Some(5)), add_note("Int64")),
        (add_note("Utf8"), add_note("Int64"), Write::Restore(1)),
    ];
    for (cause, write, reversal) in cases {
        let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
        node.commit(cause).await;
        let refusal = node.try_commit(&write, Some("delayed")).await.unwrap_err();
        let version = node.commit(reversal).await.version;
        let delayed = cluster.add_node(0).await.try_commit(&write, Some("delayed")).await;
        assert_eq!(delayed.map_err(|error| error.code), Err(refusal.code), "{write:?}");
        assert_eq!(cluster.get_head().await.id.version, version);
        node.try_commit(&write, Some("new")).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_refusal_spends_its_request_id_but_a_failed_stream_does_not() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    node.commit(add_note("Int8")).await;
    for request_id in ["corrected", "delayed"] {
        let refusal = node.try_commit(&merge_note(Some(300)), Some(request_id)).await;
        assert_eq!(refusal.unwrap_err().code, ErrorCode::InvalidArgument);
    }
    let correction = node.try_commit(&merge_note(Some(3)), Some("corrected")).await;
    assert!(correction.unwrap_err().message.contains("use a new request_id"));
    let truncated = stream::iter([Err(Error::invalid_argument("the stream ended early"))]);
    node.writer.merge(create_command(Some("truncated")), truncated).await.unwrap_err();
    node.try_commit(&merge_note(Some(3)), Some("truncated")).await.unwrap();
    node.commit(Write::Restore(1)).await;
    node.commit(add_note("Int64")).await;
    let delayed = node.try_commit(&merge_note(Some(300)), Some("delayed")).await;
    assert_eq!(delayed.unwrap_err().code, ErrorCode::InvalidArgument);
}

#[tokio::test(start_paused = true)]
async fn a_write_with_a_table_id_does_not_reach_a_table_that_took_the_name() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let old_id = cluster.get_head().await.id.table_id;
    cluster.tables.drop_table(TABLE).await.unwrap();
    let rows = create_rows(0..3, 0);
    node.create_table(&rows, None).await.unwrap();
    for (table_id, expected) in
        [(Some(old_id), ErrorCode::NotFound), (None, ErrorCode::InvalidArgument)]
    {
        let command = WriteRows { table_id, base_version: Some(1), ..create_command(None) };
        for write in [
            Write::Upsert(create_rows([1], 1)),
            Write::MergeLabels([(1, 1)].into()),
            Write::SetLabel(select_ids([1]), 1),
            Write::Delete(select_ids([1])),
            Write::TakeDown(vec![1]),
            Write::Restore(1),
            add_note("Int64"),
        ] {
            let error = node.send_command(command.clone(), &write).await.unwrap_err();
            assert_eq!(error.code, expected, "{write:?}");
        }
        let dry_run = json!({
            "table": TABLE, "table_id": table_id, "base_version": 1, "ids": [1], "dry_run": true
        });
        let dry_run: Delete = serde_json::from_value(dry_run).unwrap();
        assert_eq!(node.writer.delete(dry_run).await.unwrap_err().code, expected);
    }
    assert_eq!(cluster.get_head().await.id.version, 1);
}

/// A worker answers `CONFLICT` for a file of an expired upload, and clients take that code as final.
#[tokio::test(start_paused = true)]
async fn a_conflict_during_the_upload_of_one_attempt_is_not_a_final_refusal() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let create_input = || stream::iter([Err(Error::conflict("a file was deleted"))]);
    let (schema, retention) =
        (cluster.get_head().await.schema.clone(), Retention { versions: 1, seconds: 0 });
    let outcomes = [
        node.writer.upsert(create_command(None), create_input()).await,
        node.writer.create_table("other", schema, retention, create_input(), None, None).await,
    ];
    assert_eq!(outcomes.map(|outcome| outcome.unwrap_err().code), [ErrorCode::Unavailable; 2]);
}
