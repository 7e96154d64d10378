//! `take_down`, and the writes that must not undo it.

use futures::{SinkExt, StreamExt};
use pinrank_core::{ErrorCode, RowId};
use pinrank_table::{
    BlocklistChange, BlocklistEdit, BlocklistEntry, BlocklistRecord, DroppedBlocklist, LogEntry,
};

use crate::harness::{Cluster, TABLE, create_batch, create_command, create_rows, select_ids};
use crate::model::{Rows, Selector, Write, get_rows_at, replay_history};

#[tokio::test(start_paused = true)]
async fn no_write_brings_back_a_barred_id_until_it_is_lifted() {
    // The long list is moved to the bar file.
    for other_ids in [0..0, 1000..21_000] {
        let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
        cluster.tables.set_retention(TABLE, Some(100), None).await.unwrap();
        let (stale_rows, mut history) = (create_rows(0..5, 1), Vec::new());
        for write in [
            Write::Upsert(create_rows(0..4, 0)),
            Write::TakeDown([1, 2, 4].into_iter().chain(other_ids.clone()).collect()),
            Write::Upsert(stale_rows.clone()),
            Write::UpsertWithoutLabel(create_rows(0..5, 1)),
            Write::MergeLabels((0..6).map(|id| (id, 2)).collect()),
            Write::Restore(2),
            Write::LiftTakedown(vec![0, 2]),
            Write::Restore(2),
            Write::TakeDown(vec![2]),
            Write::LiftTakedown(vec![4]),
            Write::Upsert(create_rows(0..5, 3)),
        ] {
            history.push((node.commit(write.clone()).await, write));
            node.writer.compact(TABLE, false).await.unwrap();
            assert_eq!(
                &cluster.read_head_rows().await,
                get_rows_at(&replay_history(history.clone()), u64::MAX)
            );
        }
        assert_eq!(history.last().unwrap().0.barred_ids, [1, 2]);
        assert_eq!(cluster.get_head().await.blocklist.has_stored_changes(), !other_ids.is_empty());
        assert!(!cluster.stores_blob(&stale_rows[&1]).await, "a barred row was uploaded");

        // A new node reads the bars from a checkpoint.
        cluster.collect_old_versions().await;
        cluster.list_live_files().await;
        let acknowledgment =
            cluster.add_node(0).await.commit(Write::Upsert(create_rows(0..1002, 0))).await;
        assert!(
            acknowledgment
                .barred_ids
                .to_integers()
                .into_iter()
                .eq([1, 2].into_iter().chain(other_ids.take(2)))
        );
    }
}

#[tokio::test(start_paused = true)]
async fn an_upsert_obeys_the_bars_at_its_commit() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let write = Write::Upsert(create_rows(0..3, 0));
    let upsert = node.pause_before_commit(node.commit(write.clone())).await;
    node.commit(Write::TakeDown(vec![1])).await;
    assert_eq!(upsert.await.barred_ids, [1]);

    let upsert = node.pause_before_commit(node.try_commit(&write, None)).await;
    node.commit(Write::LiftTakedown(vec![1])).await;
    let error = upsert.await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("was lifted"), "{error}");
    assert!(cluster.read_head_rows().await.into_keys().eq([0, 2]));
}

#[tokio::test(start_paused = true)]
async fn a_lifting_fails_a_merge_only_if_the_id_has_a_row_again() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let mut history = Vec::new();
    for write in [Write::Upsert(create_rows(0..5, 0)), Write::TakeDown(vec![1, 2, 3])] {
        history.push((node.commit(write.clone()).await, write));
    }
    let write = Write::MergeComponents((0..6).map(|id| (id, 7)).collect());
    let merge = node.pause_before_commit(node.commit(write.clone())).await;
    let lift = Write::LiftTakedown(vec![1]);
    history.push((node.commit(lift.clone()).await, lift));
    let acknowledgment = merge.await;
    assert_eq!((acknowledgment.row_count, acknowledgment.absent_count), (2, 2));
    assert_eq!(acknowledgment.absent_ids, [1, 5]);
    assert_eq!(acknowledgment.barred_ids, [2, 3]);
    history.push((acknowledgment, write));

    let write = Write::MergeComponents((0..6).map(|id| (id, 8)).collect());
    let merge = node.pause_before_commit(node.try_commit(&write, None)).await;
    for write in [Write::LiftTakedown(vec![2, 3]), Write::Upsert(create_rows([3], 1))] {
        history.push((node.commit(write.clone()).await, write));
    }
    let error = merge.await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(error.message.contains("ID 3 was lifted and its row written again"), "{error}");
    assert_eq!(&cluster.read_head_rows().await, get_rows_at(&replay_history(history), u64::MAX));
}

#[tokio::test(start_paused = true)]
async fn a_large_write_obeys_the_changes_that_move_into_files_before_its_commit() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::TakeDown(vec![1])).await;
    let upsert =
        node.pause_before_commit(node.commit(Write::Upsert(create_rows(0..5000, 0)))).await;
    node.commit(Write::TakeDown(vec![2])).await;
    for id in 5000..5256 {
        node.commit(Write::TakeDown(vec![id])).await;
    }
    node.writer.compact(TABLE, false).await.unwrap();
    assert!(cluster.get_head().await.blocklist.changes.is_empty());
    assert_eq!(upsert.await.barred_ids, [1, 2]);
    assert_eq!(cluster.read_head_rows().await.len(), 4998);
}

#[tokio::test(start_paused = true)]
async fn an_upload_outlives_the_bar_files_of_its_first_version() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let take_down = async |ids: std::ops::Range<i64>| {
        node.commit(Write::TakeDown(ids.collect())).await;
        node.writer.compact(TABLE, false).await.unwrap();
    };
    take_down(1..17_000).await;
    let first_files = Vec::from_iter(cluster.get_head().await.blocklist.list_files());
    let (other_node, rows) = (cluster.add_node(0).await, create_rows(0..3, 0));
    let (mut sender, batches) = futures::channel::mpsc::channel(0);
    let send_rows = async {
        sender.send(create_batch(&create_rows([-1], 0))).await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
        take_down(17_000..34_000).await;
        cluster.collect_old_versions().await;
        assert!(cluster.storage.read_file(&first_files[0]).await.is_err());
        sender.send(create_batch(&rows)).await.unwrap();
        drop(sender);
    };
    let upsert = other_node.writer.upsert(create_command(None), batches.map(Ok));
    assert_eq!(tokio::join!(upsert, send_rows).0.unwrap().barred_ids, [1, 2]);
    assert!(!cluster.stores_blob(&rows[&1]).await, "a barred row was uploaded");
}

#[tokio::test(start_paused = true)]
async fn bar_files_and_later_changes_outlive_their_table() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    node.commit(Write::TakeDown((1..17_000).collect())).await;
    node.writer.compact(TABLE, false).await.unwrap();
    cluster.collect_old_versions().await;
    node.commit(Write::LiftTakedown(vec![1])).await;
    node.commit(Write::TakeDown(vec![0, 2])).await;
    let table_id = cluster.tables.drop_table(TABLE).await.unwrap();
    // The output of a call beside a collection is discarded, so only the returned one is checked.
    let read_ids = |DroppedBlocklist { blocklist, gap, .. }| async move {
        let found_count = blocklist.find_records([0, 1, 2].into()).await?.len();
        let summary = (gap.is_none(), blocklist.count_ids().await?, found_count);
        let records = blocklist.read_page(&mut BlocklistRecord::select_all(), usize::MAX).await?;
        Ok((summary, Vec::from_iter(records.iter().map(|record| record.id.clone()))))
    };
    for _ in 0..2 {
        let tables = cluster.add_node(0).await.tables;
        let (summary, ids) =
            tables.read_dropped_blocklist(TABLE, table_id, read_ids).await.unwrap();
        assert_eq!(summary, (true, 16_999, 2));
        assert!(ids.into_iter().eq([0].into_iter().chain(2..17_000).map(RowId::from)));
        tables.collect_dropped_tables().await.unwrap();
        tokio::time::sleep(std::time::Duration::from_secs(1)).await;
    }
    // The files and the changes, in two orders each.
    assert_eq!(cluster.list_live_files().await.len(), 4);
    cluster.tables.discard_takedowns(TABLE, table_id).await.unwrap();
    assert_eq!(cluster.list_live_files().await, []);
}

#[tokio::test(start_paused = true)]
async fn base_version_ignores_barred_rows_if_the_write_has_a_predicate() {
    let rows = create_rows(0..3, 0);
    let (take_down, lift) = (|id| Write::TakeDown(vec![id]), || Write::LiftTakedown(vec![1]));
    let reinsert = Write::Upsert([(1, rows[&1])].into());
    // The changes before the write, those during it, and its row count or `None` for a conflict.
    let cases = [
        (vec![take_down(1)], vec![], Some(2)),
        (vec![], vec![take_down(1)], Some(2)),
        (vec![take_down(1)], vec![take_down(2)], Some(1)),
        (vec![take_down(1)], vec![Write::Delete(select_ids([2]))], None),
        (vec![take_down(1), lift()], vec![], None),
        (vec![take_down(1)], vec![lift()], None),
        (vec![take_down(1)], vec![lift(), reinsert], Some(3)),
    ];
    let writes = [
        Write::SetLabel(Selector::Label(0), 3),
        Write::Delete(Selector::IdsAndLabel(vec![0, 1, 2], 0)),
    ];
    for (earlier_changes, concurrent_changes, row_count) in cases {
        for write in &writes {
            let (_cluster, node) = Cluster::start_with_table(&rows).await;
            for change in &earlier_changes {
                node.commit(change.clone()).await;
            }
            let write = Write::BasedOn(1, Box::new(write.clone()));
            let pending = node.pause_in_rebase(node.try_commit(&write, None)).await;
            for change in &concurrent_changes {
                node.commit(change.clone()).await;
            }
            assert_eq!(
                pending.await.map(|result| result.row_count).map_err(|error| error.code),
                row_count.ok_or(ErrorCode::Conflict),
                "{write:?} after {earlier_changes:?} and during {concurrent_changes:?}"
            );
        }
    }
}

#[tokio::test(start_paused = true)]
async fn a_dry_run_with_base_version_reveals_no_value_of_a_barred_row() {
    let (cluster, node) = Cluster::start_with_table(&create_rows([1], 7)).await;
    let table_id = cluster.get_head().await.id.table_id;
    node.commit(Write::TakeDown(vec![1])).await;
    let count_rows = async |filter: Option<&str>| {
        let delete = serde_json::json!({
            "table": TABLE, "table_id": table_id, "base_version": 1,
            "ids": [1], "where": filter, "dry_run": true
        });
        let result = node.writer.delete(serde_json::from_value(delete).unwrap()).await;
        result.map(|acknowledgment| acknowledgment.row_count).map_err(|error| error.code)
    };
    assert_eq!(count_rows(Some("label = 7")).await, Ok(0));
    assert_eq!(count_rows(Some("label = 8")).await, Ok(0));
    assert_eq!(count_rows(None).await, Err(ErrorCode::Conflict));
}

#[tokio::test(start_paused = true)]
async fn only_bulk_takedowns_wait_for_a_backlog_of_bars() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    // The changes repeat their IDs, so that they have 65 MiB but are compacted quickly.
    let (mut entry, head) = (LogEntry::new("take_down"), cluster.get_head().await);
    let bar = BlocklistEntry { version: head.id.version + 1, reason: String::new() };
    let change = BlocklistChange { ids: (1 << 17..1 << 18).collect(), entry: Some(bar) };
    entry.blocklist_edits = vec![BlocklistEdit::Append(change.into()); 65];
    cluster.commit_entry(&head, entry).await;
    assert_eq!(node.commit(Write::TakeDown(vec![0])).await.row_count, 1);

    let write = Write::TakeDown((1..2000).collect());
    let error = node.send_command(create_command(None), &write).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Overloaded);
    let (acknowledgment, compaction) =
        tokio::join!(node.commit(write), node.writer.compact(TABLE, false));
    compaction.unwrap();
    assert_eq!(acknowledgment.row_count, 2);
}
