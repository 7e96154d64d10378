//! Background work follows the changes of tables. The clock is paused.

use std::sync::atomic::Ordering;
use std::time::Duration;

use pinrank_storage::LiveFiles;
use tokio::time::sleep;

use crate::harness::{COORDINATOR_ROLE, Cluster, Node, TABLE, create_rows, select_ids};
use crate::model::Write;

/// Runs `test` beside the maintenance of `node`, once that has become idle.
async fn run_with_maintenance<T>(node: &Node, test: impl Future<Output = T>) -> T {
    tokio::select! {
        () = node.writer.run_maintenance() => unreachable!(),
        output = async { sleep(Duration::from_secs(301)).await; test.await } => output,
    }
}

#[tokio::test(start_paused = true)]
async fn idle_tables_cost_no_catalog_calls_of_their_own() {
    let mut call_counts = Vec::new();
    for table_count in [4, 40] {
        let cluster = Cluster::start().await;
        let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
        for name in (0..table_count).map(|index| format!("table{index}")) {
            node.create_named_table(&name, &create_rows(0..3, 0), None).await.unwrap();
            node.tables.create_tag(&name, "first", None).await.unwrap();
        }
        let count_calls = async {
            let files = node.tables.list_live_files().await.unwrap().file_lists;
            let initial_count = node.faults.count_calls();
            sleep(Duration::from_secs(120)).await;
            assert_eq!(node.tables.list_live_files().await.unwrap().file_lists, files);
            node.faults.count_calls() - initial_count
        };
        call_counts.push(run_with_maintenance(&node, count_calls).await);
    }
    assert!(call_counts[1] <= call_counts[0] + 4, "{call_counts:?}");
}

#[tokio::test(start_paused = true)]
async fn idle_table_is_collected_once_a_tag_or_its_retention_ends() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    let rows = [0, 1].map(|id| create_rows([id], 0));
    node.create_table(&rows[0], None).await.unwrap();
    node.tables.create_tag(TABLE, "first", None).await.unwrap();
    node.tables.set_retention(TABLE, Some(1), Some(1000)).await.unwrap();
    node.commit(Write::Upsert(rows[1].clone())).await;
    node.commit(Write::Delete(select_ids([0, 1]))).await;
    let check_blobs = async |delay_seconds, expected: [bool; 2]| {
        sleep(Duration::from_secs(delay_seconds)).await;
        let actual =
            [cluster.stores_blob(&rows[0][&0]).await, cluster.stores_blob(&rows[1][&1]).await];
        assert_eq!(actual, expected);
    };
    run_with_maintenance(&node, async {
        check_blobs(600, [true, true]).await;
        check_blobs(300, [true, false]).await;
        node.tables.delete_tag(TABLE, "first").await.unwrap();
        check_blobs(40, [false, false]).await;
    })
    .await;
}

#[tokio::test(start_paused = true)]
async fn table_is_collected_after_a_panic_of_its_history_indexing() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&create_rows([0], 0), None).await.unwrap();
    node.tables.set_retention(TABLE, Some(1), Some(0)).await.unwrap();
    // The indexer reads the IDs of these rows from the row source.
    let rows = create_rows(0..2000, 0);
    node.commit(Write::Upsert(rows.clone())).await;
    node.commit(Write::Delete(select_ids(0..2000))).await;
    node.source.should_panic.store(true, Ordering::Relaxed);
    run_with_maintenance(&node, async {
        assert!(!node.source.should_panic.load(Ordering::Relaxed));
        assert!(!cluster.stores_blob(&rows[&1]).await);
    })
    .await;
}
