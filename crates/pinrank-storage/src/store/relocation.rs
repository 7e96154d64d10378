//! Requires that a store which was moved or copied has every live file.
//!
//! The catalog records which copy is in use, so only the first start on another copy pays for a
//! listing, and the loss of a file from the copy in use does not keep a node from starting.
//! A snapshot of a volume counts as the copy in use. Its generation shows that it has all but the
//! last writes, whose files are therefore looked up at each start of the cluster.

use std::collections::{BTreeSet, HashMap};

use futures::{StreamExt, TryStreamExt, future, stream};
use object_store::ObjectStoreExt;
use pinrank_catalog::{Catalog, Compare, Operation, Transaction, encode_value};
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result};
use serde::{Deserialize, Serialize};

use super::fingerprint::Fingerprint;
use super::fork::Fork;
use super::generation::{GenerationObject, get_acceptance_path, read_coverage};
use super::identity::IDENTITY_PATH;
use super::{Store, convert_error, get_path};
use crate::{LiveFiles, StoreLocation, settings};

const ACTIVE_COPY_KEY: &str = "storage/active-copy";
const CONCURRENT_LOOKUP_COUNT: usize = 32;

/// The copy of the store that the cluster uses.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
struct ActiveCopy {
    fingerprint: Fingerprint,
    /// The values of `--store` that lead to it. A snapshot of a volume has the same fingerprint.
    locations: BTreeSet<String>,
}

impl Store {
    /// Records this store as the copy in use. If another one is recorded, it forks the cluster, or
    /// fails with `INVALID_ARGUMENT` unless this one has all `live_files`. Pass `None` for a store
    /// that a running node has confirmed.
    pub async fn activate_copy(
        &self,
        catalog: &Catalog,
        location: &StoreLocation,
        live_files: Option<&dyn LiveFiles>,
    ) -> Result<()> {
        // A node records its copy before it consumes the acceptance, so this read must be first.
        let GenerationObject { generation, is_acceptance } = self.read_last_generation().await?;
        let entry = catalog.get(ACTIVE_COPY_KEY).await?;
        let revision = entry.as_ref().map_or(0, |entry| entry.mod_revision);
        let recorded = entry.map(|entry| entry.decode::<ActiveCopy>()).transpose()?;
        let fingerprint = self.read_fingerprint().await?;
        let mut locations = match &recorded {
            Some(copy) if copy.fingerprint.is_same_object(&fingerprint) => copy.locations.clone(),
            Some(_) => BTreeSet::new(),
            None => BTreeSet::from_iter(settings::read_initial_location(catalog).await?),
        };
        let is_new_location = locations.insert(location.to_string());
        if let Some(live_files) = live_files.filter(|_| is_new_location && !is_acceptance) {
            tracing::info!(%location, "the store has moved; comparing it with the live files");
            verify_files(|| self.find_missing_files(live_files), generation).await?;
        }
        let copy = ActiveCopy { fingerprint, locations };
        if recorded.as_ref() != Some(&copy) {
            let put = Operation::put(ACTIVE_COPY_KEY, encode_value(&copy));
            let mut transaction = Transaction::new([], []);
            // The replica of a bucket can keep the times of its objects.
            let is_copy = recorded.is_some_and(|recorded| {
                !recorded.fingerprint.is_same_object(&fingerprint)
                    || is_new_location && self.directory.is_none()
            });
            if is_copy {
                // Of the nodes that start together on a copy, one forks the cluster.
                transaction = Fork::read(catalog).await?.create_next().create_update();
                transaction.compares = vec![Compare::mod_revision(ACTIVE_COPY_KEY, revision)];
            }
            transaction.success.push(put);
            catalog.transact_idempotent(transaction).await?;
        }
        if is_acceptance {
            // The next generation replaces the acceptance, which must not cover later copies.
            self.schedule_generation();
        }
        Ok(())
    }

    async fn read_fingerprint(&self) -> Result<Fingerprint> {
        if let Some(fingerprint) = self.directory.as_ref().and_then(|root| root.get_fingerprint()) {
            return Ok(fingerprint);
        }
        let object = self.objects.head(&IDENTITY_PATH.into()).await.map_err(convert_error)?;
        Ok(Fingerprint::from_object(&object))
    }

    /// Fails with `INVALID_ARGUMENT` unless the store has the live files that no generation covers.
    /// A snapshot that lacks a pack also lacks the files that reference it, which are written later.
    pub async fn verify_recent_files(
        &self,
        catalog: &Catalog,
        live_files: &dyn LiveFiles,
    ) -> Result<()> {
        // A node records the coverage before it deletes the acceptance, so this read must be first.
        let GenerationObject { generation, is_acceptance } = self.read_last_generation().await?;
        if is_acceptance {
            return Ok(());
        }
        let coverage = read_coverage(catalog).await?;
        let find_missing_files = || async {
            let mut files = match live_files.list_root_files().await {
                // A damaged catalog key of one table must not keep the cluster from starting.
                Err(error) if error.code == ErrorCode::DataCorrupted => {
                    tracing::warn!(%error, "cannot look up the files of the last writes");
                    Vec::new()
                }
                outcome => outcome?,
            };
            files.retain(|file| !coverage.is_closed(file.id.upload_id()));
            self.select_missing_files(files).await
        };
        verify_files(find_missing_files, generation).await
    }

    /// Looks up each of `files`.
    pub async fn select_missing_files(&self, files: Vec<FileRef>) -> Result<BTreeSet<FileId>> {
        let lookups = stream::iter(files)
            .map(|file| async move { Ok((!self.contains_file(file).await?).then_some(file.id)) });
        lookups
            .buffer_unordered(CONCURRENT_LOOKUP_COUNT)
            .try_filter_map(future::ok)
            .try_collect()
            .await
    }

    async fn contains_file(&self, file: FileRef) -> Result<bool> {
        match self.objects.head(&get_path(file.id)).await {
            Ok(object) => Ok(object.size >= file.length),
            Err(object_store::Error::NotFound { .. }) => self.verify_mount().await.map(|()| false),
            Err(error) => Err(convert_error(error)),
        }
    }

    async fn find_missing_files(&self, live_files: &dyn LiveFiles) -> Result<BTreeSet<FileId>> {
        let listing = live_files.list_live_files().await?;
        let stored_files = self.list_files().await?.into_iter();
        let lengths: HashMap<_, _> = stored_files.map(|file| (file.id, file.length)).collect();
        let files = listing.file_lists.iter().flat_map(|files| files.iter());
        let missing_files = files.filter(|file| lengths.get(&file.id) != Some(&file.length));
        let unreadable_ids = listing.unreadable_files.iter().map(|file| file.file_id);
        Ok(missing_files.map(|file| file.id).chain(unreadable_ids).collect())
    }
}

async fn verify_files<F: Future<Output = Result<BTreeSet<FileId>>>>(
    find_missing_files: impl Fn() -> F,
    generation: u64,
) -> Result<()> {
    let mut file_ids = find_missing_files().await?;
    if !file_ids.is_empty() {
        // Another node may have collected them between the two listings.
        file_ids = &file_ids & &find_missing_files().await?;
    }
    let Some(file_id) = file_ids.first() else { return Ok(()) };
    Err(Error::invalid_argument(format!(
        "--store is an incomplete copy of the cluster's store: {} live files, such as \
         {file_id}, are missing, truncated or unreadable. Copy the original again while all \
         nodes are stopped. If it is lost or lacks them too, create the empty object {} to \
         accept their loss",
        file_ids.len(),
        get_acceptance_path(generation + 1)
    )))
}
