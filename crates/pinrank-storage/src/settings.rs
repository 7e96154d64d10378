//! The storage settings that all nodes of a cluster must share. The first node records them.

use pinrank_catalog::{Catalog, Compare, Operation, Transaction, encode_value};
use pinrank_core::{ClusterId, Error, Result};
use serde::{Deserialize, Serialize};

use crate::store::Store;
use crate::{StorageConfig, StoreLocation};

pub(crate) const SETTINGS_KEY: &str = "storage/settings";
const DEFAULT_REPLICA_COUNT: usize = 3;
const MAX_REPLICA_COUNT: usize = 16;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
enum StoreKind {
    None,
    Directory,
    S3,
}

#[derive(Serialize, Deserialize)]
struct Settings {
    store_kind: StoreKind,
    /// The first node's `--store`. Nodes may mount a directory elsewhere.
    store_location: String,
    store_id: Option<u64>,
    replica_count: usize,
}

/// Opens the store and returns it with the replica count. Refuses a `config` that contradicts
/// the cluster's settings.
pub(crate) async fn apply_settings(
    config: &StorageConfig,
    cluster_id: ClusterId,
    catalog: &Catalog,
) -> Result<(Option<Store>, usize)> {
    let replica_count = config.replica_count.unwrap_or(DEFAULT_REPLICA_COUNT);
    if !(1..=MAX_REPLICA_COUNT).contains(&replica_count) {
        return Err(Error::invalid_argument(format!(
            "--replicas is {replica_count}; it must be from 1 to {MAX_REPLICA_COUNT}"
        )));
    }
    let store_kind = match config.store {
        StoreLocation::None => StoreKind::None,
        StoreLocation::Directory(_) => StoreKind::Directory,
        StoreLocation::S3 { .. } => StoreKind::S3,
    };
    let existing_entry = catalog.get(SETTINGS_KEY).await?;
    let store = Store::open(config).await?;
    let store_id = match &store {
        // The ID is compared before the gate opens.
        Some(_) if config.store_gate.is_closed() => {
            let entry = existing_entry
                .as_ref()
                .ok_or_else(|| Error::unavailable("the store does not answer"))?;
            Ok(entry.decode::<Settings>()?.store_id)
        }
        Some(store) if existing_entry.is_none() => store.initialize_id(cluster_id).await,
        Some(store) => store.read_id(cluster_id).await,
        None => Ok(None),
    };
    let store_id =
        store_id.map_err(|error| error.with_context(format_args!("store {}", config.store)))?;
    let settings = match existing_entry {
        Some(entry) => entry.decode()?,
        None => {
            let store_location = config.store.to_string();
            record_settings(
                catalog,
                Settings { store_kind, store_location, store_id, replica_count },
            )
            .await?
        }
    };
    if (settings.store_kind, settings.store_id) != (store_kind, store_id) {
        return Err(Error::invalid_argument(format!(
            "--store {} is not the store that the cluster was created with (--store {})",
            config.store, settings.store_location
        )));
    }
    let replica_count = config.replica_count.unwrap_or(settings.replica_count);
    if store.is_none() && replica_count != settings.replica_count {
        return Err(Error::invalid_argument(format!(
            "--replicas is {replica_count}, but the cluster was created with {}",
            settings.replica_count
        )));
    }
    if let Some(directory) = store.as_ref().and_then(|store| store.directory.as_ref()) {
        directory.accept_identity()?;
    }
    Ok((store, replica_count))
}

/// Returns the `--store` that the cluster was created with.
pub(crate) async fn read_initial_location(catalog: &Catalog) -> Result<Option<String>> {
    let entry = catalog.get(SETTINGS_KEY).await?;
    entry.map(|entry| Ok(entry.decode::<Settings>()?.store_location)).transpose()
}

/// Records `settings` unless another node was first, and returns what is recorded.
async fn record_settings(catalog: &Catalog, settings: Settings) -> Result<Settings> {
    let put = Operation::put(SETTINGS_KEY, encode_value(&settings));
    let transaction = Transaction::new([Compare::absent(SETTINGS_KEY)], [put])
        .with_failure([Operation::get(SETTINGS_KEY)]);
    let result = catalog.transact_idempotent(transaction).await?;
    result.get_entry(0).map_or(Ok(settings), |entry| entry.decode())
}
