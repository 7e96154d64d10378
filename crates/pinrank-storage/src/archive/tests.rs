//! Compares the archive of an in-memory store with its catalog.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use futures::future::join_all;
use pinrank_catalog::{Catalog, FaultConfig, KeyRange, RangeQuery, Transaction};
use pinrank_core::Result;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::object::list_objects;
use super::*;
use crate::Storage;
use crate::store::Store;

type Keys = BTreeMap<String, Bytes>;

async fn read_archive(store: &Store) -> Result<(Keys, usize)> {
    let archive = CatalogArchive::from_store(store.clone()).await?.expect("a snapshot exists");
    let state = archive.read_state().await?;
    let entries = state.entries.into_iter().filter(|(key, _)| key.starts_with("heads/"));
    Ok((entries.collect(), state.unusable_object_count))
}

async fn read_catalog(catalog: &Catalog) -> Result<Keys> {
    let listing = catalog.read_range(RangeQuery::new(KeyRange::prefix("heads/"))).await?;
    Ok(listing.entries.into_iter().map(|entry| (entry.key, entry.value)).collect())
}

#[test]
fn keys_of_processes_are_not_archived() {
    for key in
        ["heads/a", "tables/1/protection/holds/7/tag/lease", "tokens/revoked/1", "cluster/id"]
    {
        assert!(is_durable_key(key), "{key}");
    }
    for key in [
        "leases/1",
        "tables/1/protection/holds/7/lease/1",
        "cluster/members/1",
        "storage/uploads/1",
    ] {
        assert!(!is_durable_key(key), "{key}");
    }
}

#[tokio::test(start_paused = true)]
async fn concurrent_writers_with_catalog_faults_archive_the_requested_revision() -> Result<()> {
    let (catalog, store, mut rng) =
        (Catalog::in_memory(), Store::in_memory(), StdRng::seed_from_u64(0));
    let faults = FaultConfig {
        max_delay: Duration::from_millis(5),
        lost_reply_probability: 0.1,
        late_apply_probability: 0.05,
        max_late_delay: Duration::from_secs(1),
        ..FaultConfig::default()
    };
    let nodes = [1, 2, 3]
        .map(|seed| Storage::from_store(catalog.with_faults(seed, faults).0, store.clone()));
    for round in 0..200 {
        let key = format!("heads/{}", rng.random_range(0..20));
        let revision = match rng.random_ratio(1, 4) {
            true => catalog.delete(&key).await?,
            false => catalog.put(&key, vec![round; rng.random_range(1..40_000)]).await?,
        };
        if rng.random_ratio(1, 30) {
            catalog.discard_history(revision).await?;
        }
        let steps = nodes.iter().map(|node| archive_revision(&node.context, revision));
        if join_all(steps).await.iter().any(Result::is_ok) {
            assert_eq!(
                read_archive(&store).await?,
                (read_catalog(&catalog).await?, 0),
                "round {round}"
            );
        }
    }
    let storage = Storage::from_store(catalog.clone(), store.clone());
    replace_archive(&storage.context, catalog.put("heads/last", "value").await?).await?;
    assert_eq!(list_objects(&store).await?.len(), 1);
    assert_eq!(read_archive(&store).await?.0, read_catalog(&catalog).await?);
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn file_is_deleted_only_after_the_archive_has_its_tombstone() -> Result<()> {
    let (catalog, store) = (Catalog::in_memory(), Store::in_memory());
    let storage = Storage::from_store(catalog.clone(), store.clone());
    let upload = storage.begin_upload().await?;
    let file = upload.write_file(Bytes::from("rows")).await?;
    archive_revision(&storage.context, catalog.put("heads/a", "names the file").await?).await?;
    catalog.put("heads/a", "names no file").await?;
    catalog.transact(Transaction::new([], storage.create_tombstones(&[file]))).await?;
    storage.apply_tombstones().await?;
    assert_eq!(storage.list_stored_files().await?, []);
    assert_eq!(read_archive(&store).await?.0["heads/a"], "names no file");
    Ok(())
}

#[tokio::test(start_paused = true)]
async fn recovery_stops_at_a_damaged_object_and_counts_the_rest() -> Result<()> {
    let (catalog, store) = (Catalog::in_memory(), Store::in_memory());
    let storage = Storage::from_store(catalog.clone(), store.clone());
    for value in ["1", "2", "3", "4"] {
        archive_revision(&storage.context, catalog.put("heads/a", value).await?).await?;
    }
    let name = list_objects(&store).await?[2].to_string();
    let mut bytes = store.read_archive_object(&name).await?.to_vec();
    bytes[9] ^= 1;
    store.write_archive_object(&name, bytes).await?;
    assert_eq!(read_archive(&store).await?, ([("heads/a".into(), "2".into())].into(), 2));
    Ok(())
}
