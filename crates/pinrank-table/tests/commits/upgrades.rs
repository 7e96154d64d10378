//! Catalog records of earlier releases that outlive an upgrade. The clock is paused.

use pinrank_catalog::encode_value;
use pinrank_core::ErrorCode;
use pinrank_core::api::{Erase, ErasureState, ErasureStatus};

use crate::harness::{Cluster, Node, TABLE, create_rows, select_ids};
use crate::model::Write;

fn create_erasure(id: i64, request_id: &str) -> Erase {
    let (table, reason) = (TABLE.to_owned(), "court order".to_owned());
    Erase { table, ids: vec![id], reason, request_id: Some(request_id.to_owned()) }
}

/// Stores what `erase` stored under log format version 2: a plain takedown, and the erasure's record.
async fn start_unmarked_erasure(cluster: &Cluster, node: &Node, id: i64) -> ErasureStatus {
    let takedown = node.try_commit(&Write::TakeDown(vec![id]), Some("unmarked")).await.unwrap();
    let (table_id, id_bytes) = (cluster.get_head().await.id.table_id, id.to_le_bytes());
    let (version, sequence) = (takedown.version, takedown.sequence);
    let identity = [&id_bytes[..], &table_id.0, &version.to_le_bytes(), &sequence.to_le_bytes()];
    let status = ErasureStatus {
        erasure_id: blake3::hash(&identity.concat()).to_hex()[..16].to_owned(),
        table: TABLE.to_owned(),
        table_id,
        version,
        sequence,
        row_count: 1,
        id_count: 1,
        ids_digest: blake3::hash(&id_bytes).to_string(),
        state: ErasureState::Purging,
        blockers: Vec::new(),
        started_at: Default::default(),
        finished_at: None,
    };
    let (key, purging_stage) = (format!("erasures/unfinished/{TABLE}/{}", status.erasure_id), 0u8);
    cluster.catalog.put(&key, encode_value(&(&status, purging_stage))).await.unwrap();
    status
}

#[tokio::test(start_paused = true)]
async fn no_restore_brings_back_the_row_of_an_unmarked_erasure() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    start_unmarked_erasure(&cluster, &node, 1).await;
    assert_eq!(node.commit(Write::Restore(1)).await.barred_ids, [1]);
    node.commit(Write::LiftTakedown(vec![1])).await;
    for _ in ["without marks", "with the mark of another erasure"] {
        let outcome = node.try_commit(&Write::Restore(1), None).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::Conflict);
        node.writer.start_erasure(create_erasure(2, "marked"), None).await.unwrap();
    }
    assert_eq!(node.commit(Write::Restore(2)).await.barred_ids, [2]);
}

#[tokio::test(start_paused = true)]
async fn a_repeat_finds_an_unmarked_erasure_but_not_a_plain_takedown() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let status = start_unmarked_erasure(&cluster, &node, 1).await;
    assert_eq!(node.writer.start_erasure(create_erasure(1, "unmarked"), None).await, Ok(status));
    node.try_commit(&Write::TakeDown(vec![2]), Some("plain")).await.unwrap();
    for request_id in ["plain", "unmarked"] {
        let outcome = node.writer.start_erasure(create_erasure(2, request_id), None).await;
        assert_eq!(outcome.unwrap_err().code, ErrorCode::AlreadyExists);
    }
}

/// A known issue: a request record of format version 1 says nothing about its write.
#[tokio::test(start_paused = true)]
#[should_panic(expected = "another write was acknowledged as a repeat")]
async fn a_request_id_of_format_version_1_refuses_another_write() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..3, 0)).await;
    let key = format!("requests/{}/step-1", cluster.get_head().await.id.table_id);
    let record = ((1u64, 0u32, 3u64), cluster.tables.clock().now_ms());
    cluster.catalog.put(&key, encode_value(&record)).await.unwrap();
    let outcome = node.try_commit(&Write::Delete(select_ids([1])), Some("step-1")).await;
    assert!(outcome.is_err(), "another write was acknowledged as a repeat");
}
