//! Writes end while others keep changing their rows. The clock is paused.

use std::pin::pin;
use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pinrank_core::ErrorCode;
use tokio::time::sleep;

use crate::harness::{Cluster, Node, TABLE, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

/// Runs `operation` while a client for each of the IDs 1 to 3 commits `create_write(id, index)` for
/// ever greater indexes. Panics if `operation` outlasts 2,000 writes of each client.
async fn run_under_load<T>(
    node: &Node,
    create_write: impl Fn(i64, i64) -> Write,
    operation: impl Future<Output = T>,
) -> T {
    node.source.delay_ms.store(1, Ordering::Relaxed);
    let run_client = async |id: i64| {
        for index in 0..2000 {
            node.commit(create_write(id, index)).await;
            sleep(Duration::from_millis(10)).await;
        }
    };
    // Every client commits between two steps of the operation, unless the operation excludes it.
    let run_steps = async {
        let mut operation = pin!(operation);
        loop {
            sleep(Duration::from_millis(15)).await;
            if let Some(output) = operation.as_mut().now_or_never() {
                return output;
            }
        }
    };
    tokio::select! {
        biased;
        output = run_steps => output,
        _ = join_all([run_client(1), run_client(2), run_client(3)]) => panic!("the operation starved"),
    }
}

#[tokio::test(start_paused = true)]
async fn a_small_update_that_copies_rows_ends_under_upserts() {
    let (_cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::Upsert(create_rows(0..4, 0))).await;
    let update = node.commit(Write::SetComponent(select_ids(0..4), 5));
    let create_upsert = |id, _| Write::Upsert(create_rows([id], 0));
    assert_eq!(run_under_load(&node, create_upsert, update).await.row_count, 4);
}

#[tokio::test(start_paused = true)]
async fn a_small_delete_with_a_predicate_ends_under_updates() {
    let (_cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::Upsert(create_rows(0..4, 0))).await;
    let delete = node.commit(Write::Delete(Selector::IdsAndLabel(vec![0, 1, 2, 3], 0)));
    let create_update = |id, index| Write::SetLabel(select_ids([id]), index + 1);
    assert_eq!(run_under_load(&node, create_update, delete).await.row_count, 1);
}

#[tokio::test(start_paused = true)]
async fn a_purge_ends_while_merges_move_the_rows_of_its_pack() {
    let rows = create_rows(0..10, 0);
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::Upsert(rows.clone())).await;
    node.commit(Write::Delete(select_ids([0]))).await;
    let create_merge = |id, index| Write::MergeComponents([(id, index)].into());
    run_under_load(&node, create_merge, node.writer.compact(TABLE, true)).await.unwrap();
    cluster.collect_old_versions().await;
    assert!(!cluster.stores_blob(&rows[&0]).await);
    assert!(cluster.read_head_rows().await.into_keys().eq(1..10));
}

/// Runs `operation`, and runs `interfere` to its end after each step of it.
async fn interleave<T>(operation: impl Future<Output = T>, mut interfere: impl AsyncFnMut()) -> T {
    let mut operation = pin!(operation);
    loop {
        if let Some(output) = operation.as_mut().now_or_never() {
            return output;
        }
        sleep(Duration::from_millis(1)).await;
        interfere().await;
    }
}

/// Moves all rows into a new segment, which makes every copy of them unusable.
async fn move_rows(node: &Node) {
    node.commit(Write::Upsert(create_rows([100], 1))).await;
    node.writer.compact(TABLE, false).await.unwrap();
}

#[tokio::test(start_paused = true)]
async fn no_compaction_commits_once_an_update_has_exclusive_admission() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let update = node.commit(Write::SetComponent(Selector::Label(0), 5));
    let create_edit = |id, index| Write::SetLabel(select_ids([id]), index + 1);
    let mut move_count = 0;
    let compactions = async {
        loop {
            sleep(Duration::from_millis(50)).await;
            let start_time = tokio::time::Instant::now();
            move_rows(&node).await;
            move_count += usize::from(start_time.elapsed() > Duration::from_millis(10));
        }
    };
    tokio::select! {
        acknowledgment = run_under_load(&node, create_edit, update) => assert_eq!(acknowledgment.row_count, 7),
        () = compactions => {}
    }
    assert_eq!(move_count, 0, "a write that had waited for the update committed before it");
    assert_eq!(cluster.read_head_rows().await[&9].component, 5);
}

#[tokio::test(start_paused = true)]
async fn a_stale_update_moves_to_the_coordinator_that_has_returned() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let update = node.commit(Write::SetComponent(Selector::Label(0), 5));
    let update = node.pause_before_commit(update).await;
    let (coordinator, router) = cluster.add_coordinator(0).await;
    node.route_to(&router);
    // The node's view of the members is updated after a delay.
    sleep(Duration::from_secs(1)).await;
    move_rows(&coordinator).await;
    let mut steps = 0..300;
    let interfere = async || {
        steps.next().expect("the update starved");
        move_rows(&coordinator).await;
    };
    assert_eq!(interleave(update, interfere).await.row_count, 10);
}

#[tokio::test(start_paused = true)]
async fn an_update_fails_if_an_unreachable_node_keeps_moving_its_rows() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let (other_node, write) =
        (cluster.add_node(0).await, Write::SetComponent(Selector::Label(0), -5));
    let mut steps = 0..300;
    let interfere = async || {
        steps.next().expect("the update starved");
        move_rows(&other_node).await;
    };
    let error = interleave(node.try_commit(&write, None), interfere).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert_ne!(cluster.read_head_rows().await[&9].component, -5);
}
