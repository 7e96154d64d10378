//! The result of each kind of write, of repeating it, and of invalid input.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, stream};
use pinrank_catalog::FaultConfig;
use pinrank_core::api::{Acknowledgment, Delete, Update};
use pinrank_core::{Error, ErrorCode};
use serde_json::{from_value, json};
use tokio::time::timeout;

use crate::harness::{
    COORDINATOR_ROLE, Cluster, TABLE, create_batch, create_command, create_rows, select_ids,
};
use crate::model::{Rows, Selector, Write, get_rows_at, replay_history};

#[tokio::test(start_paused = true)]
async fn each_change_creates_the_next_version() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let writes = [
        Write::Upsert(create_rows(0..10, 0)),
        Write::Upsert(create_rows([i64::MIN, 7, i64::MAX], 1)),
        Write::SetLabel(select_ids([3, 1, 3, 99]), 1),
        Write::Delete(select_ids([i64::MAX, 0])),
        Write::SetLabel(Selector::Label(1), 2),
        Write::Delete(Selector::Label(2)),
        Write::Restore(3),
    ];
    let mut history = Vec::new();
    for (write, version) in writes.into_iter().zip(2..) {
        let acknowledgment = node.commit(write.clone()).await;
        assert_eq!((acknowledgment.version, acknowledgment.sequence), (version, 0));
        history.push((acknowledgment, write));
        assert_eq!(
            &cluster.read_head_rows().await,
            get_rows_at(&replay_history(history.clone()), version)
        );
    }
}

#[tokio::test(start_paused = true)]
async fn writes_that_change_nothing_create_no_version() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    for write in [
        Write::Upsert(Rows::new()),
        Write::Delete(select_ids([])),
        Write::SetLabel(Selector::Label(9), 1),
    ] {
        assert_eq!(
            node.commit(write).await,
            Acknowledgment { version: 1, sequence: 1, ..Acknowledgment::default() }
        );
    }
    assert_eq!(node.commit(Write::Restore(1)).await.version, 1);
    let delete = json!({"table": TABLE, "where": "id > 0", "dry_run": true});
    assert_eq!(node.writer.delete(from_value(delete).unwrap()).await.unwrap().row_count, 2);
    let update = json!({"table": TABLE, "ids": [2, 3], "values": {"label": 1}, "dry_run": true});
    assert_eq!(node.writer.update(from_value(update).unwrap()).await.unwrap().row_count, 1);
    assert_eq!(cluster.get_head().await.id.version, 1);
}

#[tokio::test(start_paused = true)]
async fn repeated_request_ids_return_the_first_acknowledgment() {
    let cluster = Cluster::start().await;
    let (node, other_node) = (cluster.add_node(0).await, cluster.add_node(0).await);
    let rows = create_rows(0..3, 0);
    let created = node.create_table(&rows, Some("create")).await.unwrap();
    let writes = [
        Write::Delete(select_ids([5])),
        Write::Upsert(create_rows(4..8, 1)),
        Write::SetLabel(Selector::Label(1), 2),
    ];
    let mut acknowledgments = Vec::new();
    for (index, write) in writes.iter().enumerate() {
        acknowledgments.push(node.try_commit(write, Some(&index.to_string())).await.unwrap());
    }
    let extended = node.add_column("note", "Utf8", Some("extend")).await.unwrap();

    assert_eq!(other_node.create_table(&rows, Some("create")).await, Ok(created));
    assert_eq!(other_node.add_column("note", "Utf8", Some("extend")).await, Ok(extended.clone()));
    for (index, write) in writes.iter().enumerate() {
        assert_eq!(
            other_node.try_commit(write, Some(&index.to_string())).await,
            Ok(acknowledgments[index].clone())
        );
    }
    assert_eq!(cluster.get_head().await.id.version, extended.version);
}

#[tokio::test(start_paused = true)]
async fn a_request_id_is_refused_for_every_other_write() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node(0).await;
    let rows = create_rows(0..3, 0);
    node.create_table(&rows, Some("create")).await.unwrap();
    let mut relabelled_rows = rows.clone();
    relabelled_rows.get_mut(&2).unwrap().label = 1;
    let writes = [
        Write::Upsert(rows.clone()),
        Write::Upsert(relabelled_rows.clone()),
        Write::Upsert(Rows::new()),
        Write::SetLabel(select_ids([1]), 1),
        Write::SetLabel(select_ids([1]), 2),
        Write::SetLabel(select_ids([2]), 2),
        Write::Delete(select_ids([1])),
        Write::Delete(Selector::Label(1)),
        Write::Delete(Selector::Label(2)),
        Write::Restore(1),
        Write::Restore(2),
        Write::UpsertWithoutLabel(rows.clone()),
        Write::MergeLabels([(1, 1)].into()),
        Write::MergeLabels([(1, 2)].into()),
        Write::BasedOn(1, Box::new(Write::Delete(select_ids([9])))),
        Write::Delete(select_ids([9])),
        Write::Delete(Selector::IdsAndLabel(vec![9], 1)),
        Write::TakeDown(vec![9]),
        Write::LiftTakedown(vec![9]),
    ];
    cluster.tables.set_retention(TABLE, Some(100), None).await.unwrap();
    for (index, write) in writes.iter().enumerate() {
        node.try_commit(write, Some(&index.to_string())).await.unwrap();
    }
    let version = node.add_column("note", "Utf8", Some("extend")).await.unwrap().version;

    let mut results = vec![
        node.create_table(&relabelled_rows, Some("create")).await,
        node.create_table(&rows, Some("0")).await,
        node.try_commit(&writes[0], Some("create")).await,
        node.add_column("note", "Int64", Some("extend")).await,
    ];
    for (index, write) in writes.iter().enumerate() {
        for other_index in (0..writes.len()).filter(|&other_index| other_index != index) {
            results.push(node.try_commit(write, Some(&other_index.to_string())).await);
        }
    }
    for result in results {
        assert_eq!(result.unwrap_err().code, ErrorCode::AlreadyExists);
    }
    assert_eq!(cluster.get_head().await.id.version, version);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_may_order_and_batch_its_rows_and_columns_differently() {
    let (_cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let batch = create_batch(&create_rows(0..10, 0));
    let upsert = |batches: Vec<_>| {
        node.writer.upsert(create_command(Some("load")), stream::iter(batches).map(Ok))
    };
    let first = upsert(vec![batch.clone()]).await.unwrap();
    let reordered = batch.project(&[4, 3, 2, 1, 0]).unwrap();
    let slices = [(7, 3), (0, 0), (0, 7)].map(|(offset, length)| reordered.slice(offset, length));
    assert_eq!(upsert(slices.into()).await, Ok(first));
}

#[tokio::test(start_paused = true)]
async fn concurrent_repeats_apply_once() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let nodes = [node.clone(), node, cluster.add_node(0).await];
    let write = Write::Upsert(create_rows(0..4, 0));
    for result in join_all(nodes.iter().map(|node| node.try_commit(&write, Some("same")))).await {
        assert_eq!(
            result,
            Ok(Acknowledgment { version: 2, row_count: 4, ..Acknowledgment::default() })
        );
    }
    cluster.collect_old_versions().await;
    cluster.list_live_files().await;
    assert_eq!(cluster.read_head_rows().await.len(), 4);
}

#[tokio::test(start_paused = true)]
async fn request_ids_last_an_hour_and_then_expire() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows(0..3, 0), None).await.unwrap();
    let write = Write::Delete(select_ids([1]));
    let first = node.try_commit(&write, Some("takedown")).await.unwrap();
    timeout(Duration::from_secs(3601), node.writer.run_maintenance()).await.unwrap_err();
    assert_eq!(node.try_commit(&write, Some("takedown")).await, Ok(first));
    timeout(Duration::from_secs(1201), node.writer.run_maintenance()).await.unwrap_err();
    assert_eq!(cluster.catalog.list("requests/").await.unwrap().key_count, 0);
    assert_eq!(node.try_commit(&write, Some("takedown")).await.unwrap().row_count, 0);
}

#[tokio::test(start_paused = true)]
async fn invalid_writes_commit_nothing() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let delete = |body| node.writer.delete(from_value::<Delete>(body).unwrap());
    let update = |body| node.writer.update(from_value::<Update>(body).unwrap());
    let aborted_stream = stream::iter([
        Ok(create_batch(&create_rows(0..3, 0))),
        Err(Error::invalid_argument("aborted")),
    ]);
    for result in [
        delete(json!({"table": TABLE})).await,
        delete(json!({"table": TABLE, "where": "missing = 1"})).await,
        delete(json!({"table": TABLE, "ids": [1], "request_id": ""})).await,
        delete(json!({"table": TABLE, "ids": [1], "request_id": "x".repeat(2000)})).await,
        update(json!({"table": TABLE, "ids": [1], "values": {"missing": 1}})).await,
        update(json!({"table": TABLE, "ids": [1], "values": {"id": 2}, "dry_run": true})).await,
        node.add_column("label", "Utf8", None).await,
        node.add_column("note", "NoSuchType", None).await,
        node.add_column("note", &"List(".repeat(100_000), None).await,
        node.writer.upsert(create_command(None), aborted_stream).await,
    ] {
        assert_eq!(result.unwrap_err().code, ErrorCode::InvalidArgument);
    }
    assert_eq!(
        delete(json!({"table": "missing", "ids": [1]})).await.unwrap_err().code,
        ErrorCode::NotFound
    );
    assert_eq!(
        node.try_commit(&Write::Restore(9), None).await.unwrap_err().code,
        ErrorCode::NotFound
    );
    assert_eq!(
        node.create_table(&Rows::new(), Some("other")).await.unwrap_err().code,
        ErrorCode::AlreadyExists
    );
    assert_eq!(cluster.get_head().await.id.version, 1);
}

#[tokio::test(start_paused = true)]
async fn concurrent_writes_share_versions_and_see_their_group() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let initial = Write::Upsert(create_rows(0..200, 0));
    let mut history = vec![(node.commit(initial.clone()).await, initial)];
    // Writes share a commit if they arrive during the previous one.
    node.faults
        .set_config(FaultConfig { max_delay: Duration::from_millis(2), ..FaultConfig::default() });
    let writes = (0..300).map(|index| match index % 30 {
        0 => Write::SetLabel(select_ids([199]), index),
        _ => Write::Delete(select_ids([index / 2])),
    });
    history.extend(
        join_all(writes.map(async |write| (node.commit(write.clone()).await, write))).await,
    );
    let head = cluster.get_head().await;
    assert!(head.id.version < 30, "300 writes took {} versions", head.id.version);
    assert_eq!(
        &cluster.read_rows(&head).await,
        get_rows_at(&replay_history(history), head.id.version)
    );
}

#[tokio::test(start_paused = true)]
async fn upserts_of_disjoint_id_ranges_read_no_segment() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    join_all(
        (0..100)
            .map(|index| node.commit(Write::Upsert(create_rows(10 * index..10 * index + 10, 0)))),
    )
    .await;
    assert_eq!(node.source.searched_segment_count.load(Ordering::Relaxed), 0);
    assert_eq!(cluster.read_head_rows().await.len(), 1000);
}
