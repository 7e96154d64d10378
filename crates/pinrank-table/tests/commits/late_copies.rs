//! A node that is stalled during an erasure writes no copy of the erased row. The clock is paused.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::poll;
use pinrank_core::api::{Erase, ErasureState};
use tokio::time::{sleep, timeout};

use crate::harness::{Cluster, Node, TABLE, create_rows, select_ids};
use crate::model::Write;

/// Stalls `write` in its first read, until another node has erased row 1.
async fn assert_no_late_file(cluster: &Cluster, node: &Node, write: impl Future) {
    let mut write = node.pause_in_rebase(write).await;
    node.faults.set_partitioned(true);
    let (coordinator, _router) = cluster.add_coordinator(0).await;
    let (table, reason) = (TABLE.to_owned(), String::new());
    let erasure = Erase { table, ids: vec![1].into(), reason, request_id: None };
    coordinator.writer.start_erasure(erasure, None).await.unwrap();
    timeout(Duration::from_secs(600), coordinator.writer.run_maintenance()).await.unwrap_err();
    assert_eq!(cluster.tables.list_erasures(TABLE).await.unwrap()[0].state, ErasureState::Finished);

    node.faults.set_partitioned(false);
    let list_files =
        async || BTreeSet::from_iter(cluster.storage.list_stored_files().await.unwrap());
    let (expected_files, mut has_ended) = (list_files().await, false);
    while !has_ended {
        has_ended = poll!(&mut write).is_ready();
        assert_eq!(list_files().await, expected_files, "the write stored a file");
        sleep(Duration::from_millis(1)).await;
    }
}

#[tokio::test(start_paused = true)]
async fn a_stalled_patch_compaction_writes_no_erased_value() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    for label in 1..=64 {
        node.commit(Write::SetLabel(select_ids([1]), label)).await;
    }
    assert_no_late_file(&cluster, &node, node.writer.compact(TABLE, false)).await;
}

#[tokio::test(start_paused = true)]
async fn a_stalled_update_copies_no_erased_row() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let update = async {
        assert_eq!(node.commit(Write::SetComponent(select_ids([1]), -1)).await.row_count, 0);
    };
    assert_no_late_file(&cluster, &node, update).await;
}
