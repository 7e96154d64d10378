//! Lets a node that runs alone tell the store from an outdated copy of it.
//!
//! After writing files, a node adds an object with a higher generation number, and only then records
//! that number in the catalog. A store without that generation or a later one therefore lacks files.
//! Each generation has its own name, so that a late write cannot replace a newer one. Only the
//! operator creates an empty one, which accepts the loss of the files that the store lacks.

use std::collections::BTreeMap;
use std::time::Duration;

use futures::TryStreamExt;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use pinrank_catalog::{Catalog, Compare, Operation, Revision, Transaction, encode_value};
use pinrank_core::{Error, Result};

use super::{Store, convert_error};
use crate::pending::PendingDeletion;

const GENERATION_KEY: &str = "storage/generation";
pub(super) const GENERATIONS_PREFIX: &str = "pinrank-generations";
const FORMAT_SUFFIX: &str = ".v1";
/// The least time between two generations of one node.
const MIN_INTERVAL: Duration = Duration::from_secs(5);

impl Store {
    /// Fails with `INVALID_ARGUMENT` if the store is older than the catalog's generation.
    pub async fn verify_generation(&self, catalog: &Catalog) -> Result<()> {
        loop {
            let (expected, revision) = read_generation(catalog).await?;
            if self.list_generations().await?.into_keys().max().unwrap_or(0) >= expected {
                return Ok(());
            }
            // A listing that overlaps a change of generation may miss both objects.
            if read_generation(catalog).await?.1 == revision {
                return Err(Error::invalid_argument(describe_outdated_copy(expected)));
            }
        }
    }

    /// Records a pending deletion if a backup may have been copied over a newer state of the store,
    /// which leaves the catalog's generation beside a later one.
    pub async fn record_newer_files(&self, catalog: &Catalog) -> Result<()> {
        let generations = self.list_generations().await?;
        let (recorded, _) = read_generation(catalog).await?;
        let has_recorded = recorded == 0 || generations.contains_key(&recorded);
        if !has_recorded || generations.keys().all(|&generation| generation <= recorded) {
            return Ok(());
        }
        let cause = "files from after a restored backup of the store may not be deleted yet";
        PendingDeletion::NewerFiles.write_record(catalog, cause).await
    }

    /// Starts a generation after this node's writes. Never returns.
    pub async fn advance_generations(&self, catalog: &Catalog) {
        loop {
            self.file_written.notified().await;
            if let Err(error) = self.advance_generation(catalog).await {
                tracing::warn!(%error, "cannot advance the store's generation");
            }
            tokio::time::sleep(MIN_INTERVAL).await;
        }
    }

    async fn advance_generation(&self, catalog: &Catalog) -> Result<()> {
        let (recorded, revision) = read_generation(catalog).await?;
        // A new generation in an outdated copy would make the original seem outdated instead.
        self.directory.iter().for_each(|directory| directory.require_generation(recorded));
        self.verify_mount().await?;
        let old_generations = self.list_generations().await?;
        let generation = old_generations.keys().copied().fold(recorded, u64::max) + 1;
        // Some copying tools omit empty objects.
        if let Some(directory) = &self.directory {
            directory.write_generation(generation).await?;
        } else {
            let payload = generation.to_string().into();
            self.objects
                .put(&get_generation_path(generation), payload)
                .await
                .map_err(convert_error)?;
        }
        self.verify_mount().await?;
        let put = Operation::put(GENERATION_KEY, encode_value(&generation));
        let transaction =
            Transaction::new([Compare::mod_revision(GENERATION_KEY, revision)], [put]);
        if catalog.transact_idempotent(transaction).await?.succeeded {
            for old_generation in old_generations.into_keys() {
                // The next generation deletes one that remains.
                let _ = self.delete_object(get_generation_path(old_generation)).await;
            }
        }
        Ok(())
    }

    /// Returns the store's last generation, and whether the operator has created it.
    pub(super) async fn read_acceptance(&self) -> Result<(u64, bool)> {
        let last_generation = self.list_generations().await?.pop_last();
        Ok(last_generation.map_or((0, false), |(generation, length)| (generation, length == 0)))
    }

    /// Returns the length of each generation's object.
    async fn list_generations(&self) -> Result<BTreeMap<u64, u64>> {
        let objects = self.objects.list(Some(&GENERATIONS_PREFIX.into()));
        let objects: Vec<_> = objects.try_collect().await.map_err(convert_error)?;
        let generations = objects.iter().filter_map(|object| {
            Some((parse_generation(object.location.filename()?)?, object.size))
        });
        Ok(generations.collect())
    }
}

/// Returns the recorded generation and its revision. Both are 0 before the first.
async fn read_generation(catalog: &Catalog) -> Result<(u64, Revision)> {
    let entry = catalog.get(GENERATION_KEY).await?;
    entry.map_or(Ok((0, 0)), |entry| Ok((entry.decode()?, entry.mod_revision)))
}

pub(super) fn parse_generation(file_name: &str) -> Option<u64> {
    file_name.strip_suffix(FORMAT_SUFFIX)?.parse().ok()
}

pub(super) fn describe_outdated_copy(expected_generation: u64) -> String {
    format!(
        "--store is an outdated copy of the cluster's store: it lacks {}. If the original is lost, \
         create that object, empty, to accept the loss of the newer files",
        get_generation_path(expected_generation)
    )
}

pub(super) fn get_generation_path(generation: u64) -> Path {
    format!("{GENERATIONS_PREFIX}/{generation}{FORMAT_SUFFIX}").into()
}
