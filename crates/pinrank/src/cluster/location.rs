//! Distinguishes a copy of a cluster's directory from a directory that was moved.
//!
//! A copy that starts before its original has written again has a valid catalog, so it would take
//! over a store that they share. The directory therefore records where it last ran with each
//! store, one line for each, so that a start with another store erases nothing.

use std::path::{Path, PathBuf};

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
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
    let mut locations = read_locations(&directory);
    if let Some(previous) = locations.iter().find(|location| location.store == store) {
        if previous.directory == directory {
            return Ok(());
        }
        let is_shared = store != StoreLocation::None.to_string();
        let is_copy = previous.directory.canonicalize().is_ok_and(|path| path != directory)
            && read_locations(&previous.directory).contains(previous);
        ensure!(
            !(is_copy && is_shared),
            "--data-dir {} is a copy of {}, and would delete its files from --store {store}; \
             give the copy its own copy of the store, or remove the original",
            directory.display(),
            previous.directory.display()
        );
    }
    let path = directory.join(LOCATION_NAME);
    locations.retain(|location| location.store != store);
    locations.push(Location { id: pinrank_core::NodeId::generate().to_string(), directory, store });
    let lines: Vec<_> = locations.iter().map(serde_json::to_string).try_collect()?;
    write_private_file(&path, &lines.join("\n"))
}

fn read_locations(directory: &Path) -> Vec<Location> {
    let bytes = std::fs::read(directory.join(LOCATION_NAME)).unwrap_or_default();
    serde_json::Deserializer::from_slice(&bytes).into_iter().map_while(Result::ok).collect()
}
