//! What a takedown costs, and what it never waits for. The clock is paused.

use std::sync::atomic::Ordering;
use std::time::Duration;

use futures::FutureExt;
use futures::future::join_all;
use pinrank_core::ErrorCode;
use pinrank_core::api::{Erase, ErasureState, WriteRows};
use tokio::time::{Instant, sleep};

use crate::harness::{Cluster, TABLE, create_command, create_rows, select_ids};
use crate::model::{Selector, Write};

fn list_takedowns(first_id: i64) -> [Write; 3] {
    [
        Write::Delete(select_ids([first_id, first_id + 1])),
        Write::SetLabel(select_ids([first_id + 2, first_id + 3]), 1),
        Write::TakeDown(vec![first_id + 4, first_id + 5]),
    ]
}

#[tokio::test(start_paused = true)]
async fn a_takedown_costs_one_lookup_and_one_transaction() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..100, 0)).await;
    let (coordinator, router) = cluster.add_coordinator(0).await;
    let node_with_route = cluster.add_node(0).await;
    node_with_route.route_to(&router);
    drop(node);
    node_with_route.commit(Write::SetLabel(select_ids([99]), 9)).await;
    sleep(Duration::from_millis(10)).await;
    let count_work = async || {
        let catalog_call_count =
            coordinator.faults.count_calls() + node_with_route.faults.count_calls();
        let read_count = coordinator.source.call_count.load(Ordering::Relaxed) as usize;
        [catalog_call_count, read_count, cluster.storage.list_stored_files().await.unwrap().len()]
    };
    let table_id = Some(cluster.get_head().await.id.table_id);
    let predicates = [Write::SetLabel(Selector::Label(1), 2), Write::Delete(Selector::Label(2))];
    for takedown in list_takedowns(0).into_iter().chain(predicates) {
        let [catalog_call_count, read_count, file_count] = count_work().await;
        let command = WriteRows { table_id, ..create_command(None) };
        assert_eq!(node_with_route.send_command(command, &takedown).await.unwrap().row_count, 2);
        // An update also reads the value that it replaces in its first row.
        let read_count = read_count + usize::from(matches!(takedown, Write::SetLabel(..)));
        assert_eq!(count_work().await, [catalog_call_count + 1, read_count + 1, file_count]);
    }
    // Without a `table_id`, one more read resolves the name.
    let [catalog_call_count, read_count, file_count] = count_work().await;
    node_with_route.commit(Write::Delete(select_ids([98]))).await;
    assert_eq!(count_work().await, [catalog_call_count + 2, read_count + 1, file_count]);
    assert_eq!(cluster.get_head().await.segments.len(), 1);
}

#[tokio::test(start_paused = true)]
async fn a_takedown_rebases_over_upserts_and_compactions_without_a_message() {
    let (cluster, node) = Cluster::start_with_table(&create_rows([0, 1, 2, 100], 0)).await;
    let takedown = node.pause_in_rebase(node.commit(Write::Delete(select_ids([1, 2, 50])))).await;
    node.commit(Write::Upsert(create_rows([2, 50], 1))).await;
    node.writer.compact(TABLE, false).await.unwrap();
    let read_count = node.source.call_count.load(Ordering::Relaxed);
    assert_eq!(takedown.await.row_count, 3);
    // The paused lookup is counted when it ends.
    assert_eq!(node.source.call_count.load(Ordering::Relaxed), read_count + 1);
    assert!(cluster.read_head_rows().await.into_keys().eq([0, 100]));
}

#[tokio::test(start_paused = true)]
async fn an_update_that_spans_a_purge_does_not_keep_the_old_key() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    node.commit(Write::SetLabel(select_ids([1]), 7)).await;
    let old_key = cluster.get_head().await.value_key.unwrap();
    let update = node.pause_in_rebase(node.commit(Write::SetLabel(select_ids([2]), 8))).await;

    let (coordinator, _router) = cluster.add_coordinator(0).await;
    let (table, reason) = (TABLE.to_owned(), "court order".to_owned());
    let erase = Erase { table, ids: vec![1].into(), reason, request_id: None };
    let erasure_id = coordinator.writer.start_erasure(erase, None).await.unwrap().erasure_id;
    let wait_for_state = async |state| {
        while cluster.tables.describe_erasure(TABLE, &erasure_id).await.unwrap().state != state {
            sleep(Duration::from_millis(10)).await;
        }
    };
    let run_update = async {
        wait_for_state(ErasureState::Expiring).await;
        assert_eq!(update.await.row_count, 1);
        wait_for_state(ErasureState::Finished).await;
    };
    tokio::select! {
        () = run_update => {}
        () = coordinator.writer.run_maintenance() => unreachable!(),
    }
    assert!(!cluster.list_live_files().await.contains(&old_key));
    assert_eq!(cluster.read_head_rows().await[&2].label, 8);
}

#[tokio::test(start_paused = true)]
async fn takedowns_do_not_wait_for_slow_predicates_preloads_or_compactions() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..100, 0)).await;
    node.commit(Write::Upsert(create_rows(100..200, 0))).await;
    node.source.bulk_delay_ms.store(3_600_000, Ordering::Relaxed);
    let slow_writes = (0..20).map(|index| match index % 2 {
        0 => Write::SetLabel(Selector::Label(0), 0),
        _ => Write::UpsertWithoutLabel(create_rows(1000 * index..1000 * index + 2000, 0)),
    });
    let slow_writes = slow_writes.map(|write| node.commit(write).map(drop).boxed_local());
    let compaction = node.writer.compact(TABLE, true).map(drop).boxed_local();
    let mut slow_writes = join_all(slow_writes.chain([compaction]));
    let run_takedowns = async {
        for takedown in (0..30).flat_map(|index| list_takedowns(6 * index)) {
            assert_eq!(node.commit(takedown).await.row_count, 2);
            sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        () = run_takedowns => {}
        _ = &mut slow_writes => panic!("the slow writes finished first"),
    }
    slow_writes.await;
    assert_eq!(cluster.read_head_rows().await.range(..200).count(), 80);
}

#[tokio::test(start_paused = true)]
async fn a_slow_write_is_executed_once_however_often_it_is_sent() {
    let (cluster, _) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let (coordinator, router) = cluster.add_coordinator(0).await;
    coordinator.source.delay_ms.store(20_000, Ordering::Relaxed);
    let nodes = [cluster.add_node(0).await, cluster.add_node(0).await];
    nodes.iter().for_each(|node| node.route_to(&router));
    let write = Write::SetLabel(select_ids([1]), 1);
    for result in join_all(nodes.iter().map(|node| node.try_commit(&write, Some("slow")))).await {
        assert_eq!(result.unwrap().version, 2);
    }
    let read_counts = [&coordinator, &nodes[0], &nodes[1]]
        .map(|node| node.source.call_count.load(Ordering::Relaxed));
    assert_eq!(read_counts, [1, 0, 0]);
}

#[tokio::test(start_paused = true)]
async fn takedowns_leave_a_coordinator_that_is_cut_off_from_the_catalog() {
    let (cluster, _) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let (coordinator, router) = cluster.add_coordinator(0).await;
    let node = cluster.add_node(0).await;
    node.route_to(&router);
    node.commit(Write::Delete(select_ids([9]))).await;
    coordinator.faults.set_partitioned(true);
    let call_count = coordinator.faults.count_calls();
    assert_eq!(node.commit(Write::Delete(select_ids([0]))).await.row_count, 1);
    // The transaction and the probe: the write did not wait for the catalog client's retries.
    assert_eq!(coordinator.faults.count_calls(), call_count + 2);
}

#[tokio::test(start_paused = true)]
async fn a_repeated_predicate_does_not_wait_for_its_evaluation() {
    let (_cluster, node) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let write = Write::SetLabel(Selector::Label(0), 1);
    let acknowledgment = node.try_commit(&write, Some("repeated")).await.unwrap();
    node.source.bulk_delay_ms.store(3_600_000, Ordering::Relaxed);
    let start_time = Instant::now();
    assert_eq!(node.try_commit(&write, Some("repeated")).await, Ok(acknowledgment));
    assert!(start_time.elapsed() < Duration::from_secs(60));
}

#[tokio::test(start_paused = true)]
async fn a_final_refusal_does_not_wait_for_a_coordinator_that_is_cut_off() {
    let (cluster, _) = Cluster::start_with_table(&create_rows(0..10, 0)).await;
    let (coordinator, router) = cluster.add_coordinator(0).await;
    let node = cluster.add_node(0).await;
    node.route_to(&router);
    node.commit(Write::SetLabel(select_ids([1]), 1)).await;
    coordinator.faults.set_partitioned(true);
    let write = Write::BasedOn(1, Box::new(Write::Delete(select_ids([1]))));
    let start_time = Instant::now();
    assert_eq!(node.try_commit(&write, None).await.unwrap_err().code, ErrorCode::Conflict);
    assert!(start_time.elapsed() < Duration::from_secs(1));
}
