//! Lets client commands find a local cluster: each one has a symlink in the user's state directory.

use std::collections::BTreeMap;
use std::fs::{File, TryLockError};
use std::os::unix::fs::symlink;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use tempfile::TempPath;

use super::manifest::{MANIFEST_NAME, Manifest};
use crate::process::create_state_directory;

const REGISTRY_NAME: &str = "clusters";

/// Registers the cluster in `data_directory` until the result is dropped.
pub(super) fn register_cluster(data_directory: &Path) -> Result<TempPath> {
    let (registry, target) =
        (create_state_directory(REGISTRY_NAME)?, data_directory.canonicalize()?);
    prune_registry(&registry)?;
    Ok(tempfile::Builder::new()
        .prefix("cluster-")
        .make_in(registry, |path| symlink(&target, path))?
        .into_temp_path())
}

/// Returns the manifest of the cluster in `data_directory`, or else of the only running cluster.
pub fn find_local_cluster(data_directory: Option<&Path>) -> Result<Manifest> {
    if let Some(directory) = data_directory {
        return read_live_manifest(directory).with_context(|| {
            format!("no cluster of this user is running in {}", directory.display())
        });
    }
    let clusters = prune_registry(&create_state_directory(REGISTRY_NAME)?)?;
    ensure!(
        clusters.len() <= 1,
        "several local clusters are running; select one with --cluster: {}",
        clusters.keys().map(|directory| directory.display()).join(", ")
    );
    clusters.into_values().next().context("no local cluster is running; set PINRANK_URL and PINRANK_TOKEN, or run `pinrank cluster up`")
}

/// Removes the symlinks of killed clusters, and returns the running clusters by data directory.
fn prune_registry(registry: &Path) -> Result<BTreeMap<PathBuf, Manifest>> {
    let mut clusters = BTreeMap::new();
    for entry in registry.read_dir()? {
        let link = entry?.path();
        let Ok(directory) = link.read_link() else { continue };
        match read_live_manifest(&directory) {
            Some(manifest) => drop(clusters.insert(directory, manifest)),
            None => drop(std::fs::remove_file(link)),
        }
    }
    Ok(clusters)
}

/// A killed cluster leaves a manifest whose ports any process may have taken since. The manifest
/// is therefore trusted only while `cluster up` holds the lock on `data_directory`.
fn read_live_manifest(data_directory: &Path) -> Option<Manifest> {
    let bytes = std::fs::read(data_directory.join(MANIFEST_NAME)).ok()?;
    match File::open(data_directory).ok()?.try_lock_shared() {
        Err(TryLockError::WouldBlock) => serde_json::from_slice(&bytes).ok(),
        _ => None,
    }
}
