//! Lets a local cluster start with fewer nodes than it had.
//!
//! A stopped cluster waits for all of its coordinators, so the launcher verifies the catalog with the
//! directory of each one that it does not start.

use std::path::Path;
use std::time::Duration;

use anyhow::Result;
use pinrank_catalog::{Catalog, CatalogConfig, confirm_stopped_directory};

/// A node counts only the confirmations that follow the start of its wait.
const CONFIRMATION_INTERVAL: Duration = Duration::from_millis(100);

/// Confirms the catalog for each `node-INDEX` in `directory` from `node_count` on. Returns only if
/// `directory` cannot be listed.
pub(super) async fn confirm_unused_directories(
    directory: &Path,
    node_count: usize,
    config: CatalogConfig,
) -> Result<()> {
    let mut paths = Vec::new();
    for entry in std::fs::read_dir(directory)? {
        let path = entry?.path();
        let name = path.file_name().and_then(|name| name.to_str()?.strip_prefix("node-"));
        if name.and_then(|name| name.parse().ok()).is_some_and(|index: usize| index >= node_count) {
            paths.push(path);
        }
    }
    // The nodes report an unusable catalog, and name each coordinator that remains unconfirmed.
    while !paths.is_empty() {
        if let Ok(catalog) = Catalog::connect(config.clone()).await {
            for path in &paths {
                let _ = confirm_stopped_directory(path.clone(), &catalog).await;
            }
        }
        tokio::time::sleep(CONFIRMATION_INTERVAL).await;
    }
    std::future::pending().await
}
