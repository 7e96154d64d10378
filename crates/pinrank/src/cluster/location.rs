//! Distinguishes a copy of a cluster's directory from a directory that was moved.
//!
//! A copy that starts before its original has written again has a valid catalog, so it would take
//! over a store that they share. The directory therefore records where it last ran.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use pinrank_storage::StoreLocation;
use serde::{Deserialize, Serialize};

use super::manifest::write_private_file;

const LOCATION_NAME: &str = "location.json";

#[derive(PartialEq, Serialize, Deserialize)]
struct Location {
    /// Random, so that a new cluster in the former directory is not taken for the original.
    id: String,
    directory: PathBuf,
    store: String,
}

/// Refuses `directory` if the one that it was copied from still exists and uses `store`.
/// Otherwise records both as the cluster's location.
pub(super) fn claim_location(directory: &Path, store: &StoreLocation) -> Result<()> {
    let store = match store {
        StoreLocation::Directory(path) => std::fs::create_dir_all(path)
            .and_then(|()| path.canonicalize())
            .with_context(|| format!("cannot open --store {store}"))?
            .display()
            .to_string(),
        _ => store.to_string(),
    };
    let directory = directory.canonicalize()?;
    if let Some(previous) = read_location(&directory) {
        if (&previous.directory, &previous.store) == (&directory, &store) {
            return Ok(());
        }
        let is_shared = previous.store == store && store != StoreLocation::None.to_string();
        let is_copy = previous.directory.canonicalize().is_ok_and(|path| path != directory)
            && read_location(&previous.directory).as_ref() == Some(&previous);
        ensure!(
            !(is_copy && is_shared),
            "--data-dir {} is a copy of {}, and would delete its files from --store {store}; \
             give the copy its own copy of the store, or remove the original",
            directory.display(),
            previous.directory.display()
        );
    }
    let location = Location { id: pinrank_core::NodeId::generate().to_string(), directory, store };
    write_private_file(&location.directory.join(LOCATION_NAME), &serde_json::to_string(&location)?)
}

fn read_location(directory: &Path) -> Option<Location> {
    serde_json::from_slice(&std::fs::read(directory.join(LOCATION_NAME)).ok()?).ok()
}
