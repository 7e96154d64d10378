//! `take_down`, and the writes that must not undo it.

use pinrank_core::ErrorCode;

use crate::harness::{Cluster, TABLE, create_rows};
use crate::model::{Rows, Write, get_rows_at, replay_history};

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
        assert_eq!(cluster.get_head().await.bars.file.is_some(), !other_ids.is_empty());
        assert!(!cluster.stores_blob(&stale_rows[&1]).await, "a barred row was uploaded");

        // A new node reads the bars from a checkpoint.
        cluster.collect_old_versions().await;
        cluster.list_live_files().await;
        let acknowledgment =
            cluster.add_node(0).await.commit(Write::Upsert(create_rows(0..1002, 0))).await;
        assert!(
            acknowledgment.barred_ids.into_iter().eq([1, 2].into_iter().chain(other_ids.take(2)))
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
    assert_eq!(upsert.await.unwrap_err().code, ErrorCode::Unavailable);
    assert!(cluster.read_head_rows().await.into_keys().eq([0, 2]));
}
