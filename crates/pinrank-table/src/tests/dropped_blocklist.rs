//! The bars of a dropped table outlive its collection, and no unreadable file loses them.

use std::ops::Range;
use std::sync::Arc;

use pinrank_catalog::{Catalog, FaultConfig, FormatLevel};
use pinrank_core::{ErrorCode, Result, RowIds, TableId};
use pinrank_storage::LiveFiles;

use super::fixture::*;
use super::gc::lose_file;
use crate::keys::{REGISTRY_PREFIX, TableKeys};
use crate::{
    BlocklistChange, BlocklistEdit, BlocklistEntry, DroppedBlocklist, SnapshotSelector, Tables,
};

/// Too many IDs for a catalog value.
const MANY_IDS: Range<i64> = 100..50_100;

/// Bars or lifts `ids`, and returns the version.
async fn change_blocklist(cluster: &Cluster, ids: Range<i64>, is_barred: bool) -> Result<u64> {
    let mut draft = Draft::begin(&cluster.node).await?;
    let version = draft.base.id.version + 1;
    let entry = is_barred.then(|| BlocklistEntry { version, reason: "lawsuit".into() });
    draft.entry.operation = if is_barred { "take_down" } else { "lift_takedown" }.into();
    draft
        .entry
        .blocklist_edits
        .push(BlocklistEdit::Append(Arc::new(BlocklistChange { ids: ids.collect(), entry })));
    draft.commit().await.and(Ok(version))
}

/// Returns the kept IDs, and the last version of the gap if there is one.
async fn read_kept_ids(node: &Tables, id: TableId) -> Result<(Vec<i64>, Option<Option<u64>>)> {
    let read_ids = |dropped: DroppedBlocklist| async move {
        let records = dropped.blocklist.list_records_since(1).await?;
        let ids = RowIds::from_iter(records.iter().map(|record| &record.id));
        Ok((ids.sort_unique().to_integers(), dropped.gap.map(|gap| gap.last_version)))
    };
    node.read_dropped_blocklist(TABLE, id, read_ids).await
}

#[tokio::test(start_paused = true)]
async fn bars_outlive_the_collection_until_they_are_discarded() -> Result<()> {
    for (ids, file_count) in [(100..103, 0), (MANY_IDS, 1)] {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        cluster.append_segment(1).await?;
        change_blocklist(&cluster, 99..101, true).await?;
        cluster.node.collect_garbage(TABLE).await?;
        change_blocklist(&cluster, ids.clone(), true).await?;
        change_blocklist(&cluster, 99..100, false).await?;
        let table_id = cluster.node.drop_table(TABLE).await?;
        let (node, expected) = (cluster.start_node(), (Vec::from_iter(ids), None));
        assert!(read_kept_ids(&node, table_id).await? == expected);
        node.collect_dropped_tables().await?;
        sleep_seconds(1).await;
        assert_eq!(cluster.measure_catalog(REGISTRY_PREFIX).await?.0, 0);
        assert_eq!(cluster.assert_no_orphans().await?, file_count);
        assert!(read_kept_ids(&node, table_id).await? == expected);
        assert_eq!(node.list_dropped_tables().await?[0].id_count, expected.0.len() as u64);

        assert_error_code(
            node.discard_dropped_blocklist("other", table_id).await,
            ErrorCode::NotFound,
        );
        node.discard_dropped_blocklist(TABLE, table_id).await?;
        assert_eq!(node.list_dropped_tables().await?, []);
        assert_eq!(cluster.assert_no_orphans().await?, 0);
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn collection_that_overlaps_the_drop_keeps_the_bars() -> Result<()> {
    let cluster = Cluster::start(HEAD_ONLY).await?;
    // The collection raises the floor, and then waits for the range lease of this pin.
    let _pin = cluster.node.pin(TABLE, SnapshotSelector::Latest).await?;
    change_blocklist(&cluster, 1..3, true).await?;
    let drop_table = async {
        sleep_seconds(1).await;
        let (node, injector) = cluster.start_faulty_node(0, FaultConfig::default());
        let table_id = node.drop_table(TABLE).await;
        // This node cannot copy the bars in the background.
        injector.set_config(FaultConfig { lost_request_probability: 1.0, ..Default::default() });
        table_id
    };
    let (collection, table_id) = tokio::join!(cluster.node.collect_garbage(TABLE), drop_table);
    assert_eq!(read_kept_ids(&cluster.node, table_id?).await?, (vec![1, 2], None));
    assert_error_code(collection, ErrorCode::NotFound);
    cluster.node.collect_dropped_tables().await
}

#[tokio::test(start_paused = true)]
async fn unreadable_file_is_a_gap_and_delays_the_collection() -> Result<()> {
    for is_checkpoint in [false, true] {
        let cluster = Cluster::start(HEAD_ONLY).await?;
        change_blocklist(&cluster, 1..2, true).await?;
        let lost_version = change_blocklist(&cluster, MANY_IDS, true).await?;
        if is_checkpoint {
            cluster.node.collect_garbage(TABLE).await?;
        }
        change_blocklist(&cluster, 2..3, true).await?;
        for file in cluster.node.list_live_files().await?.file_lists.concat() {
            lose_file(&cluster, file).await?;
        }
        let node = cluster.start_node();
        let table_id = node.drop_table(TABLE).await?;
        assert_error_code(node.collect_dropped_tables().await, ErrorCode::Unavailable);
        let expected_ids = if is_checkpoint { vec![2] } else { vec![1, 2] };
        assert_eq!(read_kept_ids(&node, table_id).await?, (expected_ids, Some(Some(lost_version))));
        assert!(node.list_related_tables(&[table_id]).await?[0].gap.is_some());
    }
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn bar_file_is_not_written_beside_the_previous_release() -> Result<()> {
    let cluster = Cluster::open(Catalog::in_memory_at(FormatLevel::RELEASE_0_2)).await?;
    let (node, mut table_ids) = (&cluster.node, Vec::new());
    for _ in 0..2 {
        assert!(cluster.create_table(TABLE, HEAD_ONLY).await?);
        change_blocklist(&cluster, MANY_IDS, true).await?;
        table_ids.push(node.drop_table(TABLE).await?);
    }
    assert!(node.collect_dropped_tables().await.is_err());
    assert!(read_kept_ids(node, table_ids[0]).await? == (MANY_IDS.collect(), None));

    // The previous release collects a table without copying its bars.
    let keys = TableKeys(table_ids[1]);
    for key in [keys.state_key(), keys.registry_key()] {
        node.catalog().delete(&key).await?;
    }
    assert_eq!(read_kept_ids(node, table_ids[1]).await?, (Vec::new(), Some(None)));

    node.catalog().force_format_level(FormatLevel::NEWEST).await?;
    node.collect_dropped_tables().await?;
    assert_eq!(cluster.measure_catalog(REGISTRY_PREFIX).await?.0, 0);
    assert!(read_kept_ids(node, table_ids[0]).await? == (MANY_IDS.collect(), None));
    Ok(())
}
