//! The request record of an import's chunk lasts until an hour after its release.

use std::time::Duration;

use pinrank_core::ErrorCode;
use pinrank_core::api::IMPORT_REQUEST_ID_PREFIX;
use pinrank_table::TableSelector;
use tokio::time::timeout;

use crate::harness::{COORDINATOR_ROLE, Cluster, TABLE, create_rows, select_ids};
use crate::model::{Rows, Write};

const SELECTOR: TableSelector = TableSelector { name: TABLE, table_id: None };

fn create_request_ids(count: usize) -> Vec<String> {
    (0..count).map(|index| format!("{IMPORT_REQUEST_ID_PREFIX}{index}")).collect()
}

#[tokio::test(start_paused = true)]
async fn a_chunk_is_applied_once_until_an_hour_after_its_release() {
    let cluster = Cluster::start().await;
    let node = cluster.add_node_with_roles(0, COORDINATOR_ROLE, "").await;
    node.create_table(&Rows::new(), None).await.unwrap();
    let (write, request_ids) = (Write::Upsert(create_rows(0..3, 0)), create_request_ids(200));
    let expected = node.try_commit(&write, Some(&request_ids[0])).await.unwrap();
    let version = node.commit(Write::Delete(select_ids([1]))).await.version;
    let run_maintenance = async |minutes: u64| {
        timeout(Duration::from_secs(minutes * 60), node.writer.run_maintenance()).await.unwrap_err()
    };
    let list_records = || cluster.tables.list_import_records(SELECTOR, request_ids.clone());
    for (is_released, minutes) in [(false, 80), (true, 60)] {
        if is_released {
            cluster.tables.release_import_records(SELECTOR, &request_ids).await.unwrap();
        }
        run_maintenance(minutes).await;
        assert_eq!(node.try_commit(&write, Some(&request_ids[0])).await.as_ref(), Ok(&expected));
        assert_eq!(cluster.get_head().await.id.version, version);
        assert_eq!(list_records().await.unwrap(), request_ids[..1]);
    }
    run_maintenance(20).await;
    assert_eq!(list_records().await, Ok(Vec::new()));
    assert!(cluster.tables.catalog().list("requests/").await.unwrap().entries.is_empty());
}

#[tokio::test(start_paused = true)]
async fn the_fingerprint_of_a_chunk_depends_on_a_request_id_that_the_catalog_lacks() {
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    for request_id in create_request_ids(2) {
        node.try_commit(&Write::Upsert(create_rows([1], 0)), Some(&request_id)).await.unwrap();
    }
    let prefix = format!("tables/{}/imports/", cluster.get_head().await.id.table_id);
    let entries = cluster.tables.catalog().list(&prefix).await.unwrap().entries;
    assert!(entries.iter().all(|entry| !entry.key.contains(IMPORT_REQUEST_ID_PREFIX)));
    // The fingerprint is the last field of a record.
    assert_ne!(entries[0].value.last_chunk::<8>(), entries[1].value.last_chunk::<8>());
}

#[tokio::test(start_paused = true)]
async fn the_record_of_another_write_cannot_be_released() {
    let (cluster, _node) = Cluster::start_with_table(&Rows::new()).await;
    let outcome = cluster.tables.release_import_records(SELECTOR, &["feed".to_owned()]).await;
    assert_eq!(outcome.unwrap_err().code, ErrorCode::InvalidArgument);
}
