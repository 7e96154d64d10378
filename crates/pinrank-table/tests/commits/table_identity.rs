//! A call reaches one table, whatever happens to the table's name. The clock is paused.

use std::time::Duration;

use pinrank_catalog::FaultConfig;
use pinrank_core::ErrorCode;
use pinrank_core::api::WriteRows;
use pinrank_table::SnapshotSelector;
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, TABLE, create_command, create_rows, select_ids};
use crate::model::{Selector, Write};

#[tokio::test(start_paused = true)]
async fn a_write_with_the_id_of_another_table_changes_neither() {
    let rows = create_rows(0..10, 0);
    let (cluster, node) = Cluster::start_with_table(&rows).await;
    let table_id = Some(cluster.get_head().await.id.table_id);
    let valid_write = Write::SetLabel(select_ids([9]), 0);
    node.try_commit(&valid_write, Some("recorded")).await.unwrap();
    for (write, request_id) in [
        (Write::Delete(Selector::Label(0)), None),
        (Write::SetLabel(select_ids([1]), 1), None),
        (Write::TakeDown(vec![1]), None),
        (valid_write.clone(), Some("recorded")),
    ] {
        sleep(Duration::from_millis(10)).await;
        let command = WriteRows { table: "scratch".into(), table_id, ..create_command(request_id) };
        let (valid_outcome, outcome) =
            tokio::join!(node.try_commit(&valid_write, None), node.send_command(command, &write));
        valid_outcome.unwrap();
        assert_eq!(outcome.map_err(|error| error.code), Err(ErrorCode::NotFound), "{write:?}");
    }
    assert_eq!(cluster.read_head_rows().await, rows);
}

#[tokio::test(start_paused = true)]
async fn a_recreated_table_applies_a_write_with_a_request_id_of_the_dropped_table() {
    let rows = create_rows(0..3, 0);
    let (cluster, node) = Cluster::start_with_table(&rows).await;
    for label in [1, 1, 2] {
        node.try_commit(&Write::SetLabel(select_ids([1]), label), Some("step-1")).await.unwrap();
        assert_eq!(cluster.read_head_rows().await[&1].label, label);
        cluster.tables.drop_table(TABLE).await.unwrap();
        node.create_table(&rows, None).await.unwrap();
    }
}

#[tokio::test(start_paused = true)]
async fn a_write_that_commits_before_a_drop_is_acknowledged_after_a_lost_reply() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    // After this write, the node commits takedowns without a catalog read.
    node.commit(Write::Delete(select_ids([9]))).await;
    sleep(Duration::from_millis(10)).await;
    let write = Write::Delete(select_ids([1]));
    let mut delete = node.pause_in_rebase(node.try_commit(&write, None)).await;
    node.faults.set_config(FaultConfig { lost_reply_probability: 1.0, ..FaultConfig::default() });
    timeout(Duration::from_millis(50), &mut delete).await.unwrap_err();
    assert_eq!(cluster.get_head().await.id.version, 2);
    cluster.tables.drop_table(TABLE).await.unwrap();
    node.faults.set_config(FaultConfig::default());
    assert_eq!(delete.await.unwrap().version, 2);
}

#[tokio::test(start_paused = true)]
async fn a_read_that_overlaps_a_drop_does_not_report_an_expired_version() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let pin = node.tables.pin(TABLE, SnapshotSelector::Latest).await.unwrap();
    cluster.tables.drop_table(TABLE).await.unwrap();
    let error = node.tables.grant_lease(&pin, Duration::from_secs(60)).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::NotFound);
}
