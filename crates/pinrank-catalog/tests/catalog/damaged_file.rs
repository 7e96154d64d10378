//! The embedded server refuses a file that does not hold a state which it committed.

use std::fs;
use std::path::Path;

use pinrank_catalog::*;
use pinrank_core::{ErrorCode, Result};
use rusqlite::Connection;

use crate::servers::*;

const DOWNGRADE_TO_VERSION_1: &str = "
    CREATE TEMP TABLE old_counters AS SELECT revision, last_lease_id FROM counters;
    DROP TABLE counters;
    CREATE TABLE counters (revision INTEGER NOT NULL, last_lease_id INTEGER NOT NULL) STRICT;
    INSERT INTO counters SELECT * FROM old_counters;
    PRAGMA user_version = 1;";

/// Creates a file with two entries and a lease, and returns its listing.
async fn create_file(path: &Path) -> RangeResult {
    let server = start_embedded(path, 0).await.unwrap();
    let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
    catalog.put("heads/photos", "version 1").await.unwrap();
    catalog.put("witness", "first").await.unwrap();
    catalog.grant_lease(std::time::Duration::from_secs(600)).await.unwrap();
    let listing = catalog.list("").await.unwrap();
    server.stop().await;
    listing
}

async fn list_file(path: &Path) -> Result<RangeResult> {
    let server = start_embedded(path, 0).await?;
    let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
    let listing = catalog.list("").await.expect("a server that starts must have intact entries");
    server.stop().await;
    Ok(listing)
}

fn execute_sql(path: &Path, sql: &str) {
    Connection::open(path).unwrap().execute_batch(sql).unwrap();
}

#[tokio::test]
async fn flipped_bit_in_a_key_or_its_index_is_refused_in_both_format_versions() {
    for preparation in ["", DOWNGRADE_TO_VERSION_1] {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("catalog.db");
        let expected = create_file(&path).await;
        execute_sql(&path, preparation);
        let bytes = fs::read(&path).unwrap();
        let offsets = Vec::from_iter(
            (0..bytes.len()).filter(|&offset| bytes[offset..].starts_with(b"heads/photos")),
        );
        assert_eq!(offsets.len(), 2);
        for (offset, mask) in offsets.into_iter().flat_map(|offset| [(offset, 1), (offset, 128)]) {
            let mut damaged_bytes = bytes.clone();
            damaged_bytes[offset] ^= mask;
            fs::write(&path, damaged_bytes).unwrap();
            assert_error(list_file(&path).await, ErrorCode::DataCorrupted, "catalog.db");
        }
        fs::write(&path, bytes).unwrap();
        for _ in 0..2 {
            assert_eq!(list_file(&path).await.unwrap(), expected);
        }
    }
}

#[tokio::test]
async fn changed_or_missing_row_is_refused() {
    let directory = tempfile::tempdir().unwrap();
    let path = directory.path().join("catalog.db");
    create_file(&path).await;
    let bytes = fs::read(&path).unwrap();
    for damage in [
        "DELETE FROM entries WHERE key = 'heads/photos'",
        "UPDATE entries SET mod_revision = 3 WHERE key = 'heads/photos'",
        "UPDATE entries SET create_revision = 3 WHERE key = 'heads/photos'",
        "UPDATE entries SET lease = 1 WHERE key = 'heads/photos'",
        "UPDATE entries SET value = x'01' WHERE key = 'heads/photos'",
        "UPDATE counters SET revision = revision + 1",
        "UPDATE counters SET last_lease_id = 0",
        "UPDATE leases SET ttl_seconds = 1",
        "DELETE FROM leases",
        "DELETE FROM counters",
    ] {
        fs::write(&path, &bytes).unwrap();
        execute_sql(&path, damage);
        assert_error(list_file(&path).await, ErrorCode::DataCorrupted, "catalog.db");
    }
}

#[tokio::test]
async fn backup_with_a_later_write_ahead_log_is_refused_and_stays_intact() {
    for preparation in ["", DOWNGRADE_TO_VERSION_1] {
        let directory = tempfile::tempdir().unwrap();
        let [path, log_path] =
            ["catalog.db", "catalog.db-wal"].map(|name| directory.path().join(name));
        create_file(&path).await;
        let write_head = async |head: u8| {
            let server = start_embedded(&path, 0).await.unwrap();
            let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
            catalog.put("heads/photos", vec![head]).await.unwrap();
            server.stop().await;
        };
        write_head(1).await;
        let expected = list_file(&path).await.unwrap();
        execute_sql(&path, preparation);
        let backup = fs::read(&path).unwrap();
        write_head(2).await;

        // This log has the current revision, and no page of the entries.
        let server = start_embedded(&path, 0).await.unwrap();
        let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
        catalog.grant_lease(std::time::Duration::from_secs(600)).await.unwrap();
        let log = fs::read(&log_path).unwrap();
        server.stop().await;

        fs::write(&path, &backup).unwrap();
        fs::write(&log_path, log).unwrap();
        assert_error(list_file(&path).await, ErrorCode::DataCorrupted, "catalog.db-wal");
        fs::remove_file(&log_path).unwrap();
        assert_eq!(list_file(&path).await.unwrap(), expected);
    }
}

#[tokio::test]
async fn file_with_an_earlier_write_ahead_log_is_refused_and_stays_intact() {
    let directory = tempfile::Builder::new().prefix("a ?#%20\u{e9}").tempdir().unwrap();
    let [path, log_path] = ["catalog.db", "catalog.db-wal"].map(|name| directory.path().join(name));
    let server = start_embedded(&path, 0).await.unwrap();
    let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
    catalog.put("heads/photos", "version 1").await.unwrap();
    let earlier_log = fs::read(&log_path).unwrap();
    catalog.put("heads/photos", "version 2").await.unwrap();
    let (expected, current_log) = (catalog.list("").await.unwrap(), fs::read(&log_path).unwrap());
    server.stop().await;

    fs::write(&log_path, earlier_log).unwrap();
    assert_error(list_file(&path).await, ErrorCode::DataCorrupted, "catalog.db-wal");
    fs::remove_file(&log_path).unwrap();
    assert_eq!(list_file(&path).await.unwrap(), expected);
    // A crash just after a checkpoint leaves this log.
    fs::write(&log_path, current_log).unwrap();
    assert_eq!(list_file(&path).await.unwrap(), expected);
}
