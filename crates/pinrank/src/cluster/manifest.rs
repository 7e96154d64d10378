//! `cluster.json`, which describes a running local cluster, and the cluster's other private files.

use std::io::Write;
use std::path::{Path, PathBuf};

use anyhow::{Context, Result};
use serde::{Deserialize, Serialize};
use tempfile::NamedTempFile;

use crate::node::read_credential;

pub(super) const MANIFEST_NAME: &str = "cluster.json";

/// The contents of `cluster.json`.
#[derive(Serialize, Deserialize)]
pub struct Manifest {
    /// An admin token.
    pub token: String,
    /// The authority that signed the nodes' certificates.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub tls_ca: Option<PathBuf>,
    pub nodes: Vec<ManifestNode>,
}

#[derive(Serialize, Deserialize)]
pub struct ManifestNode {
    pub pid: u32,
    pub flight: String,
    pub http: String,
    pub data_dir: PathBuf,
    /// Restarts the node on the same ports.
    pub command: Vec<String>,
}

/// Replaces the file at `path` atomically and durably, with mode 0600.
pub(super) fn write_private_file(path: &Path, contents: &str) -> Result<()> {
    let write_file = || {
        let mut file =
            NamedTempFile::new_in(path.parent().expect("a file has a parent directory"))?;
        writeln!(file, "{contents}")?;
        file.as_file().sync_all()?;
        std::io::Result::Ok(file.persist(path).map(drop)?)
    };
    write_file().with_context(|| format!("cannot write {}", path.display()))
}

/// Reads the credential at `path`, after creating it if it does not exist.
pub(super) fn load_credential(
    path: &Path,
    create_credential: impl FnOnce() -> String,
) -> Result<String> {
    if !path.exists() {
        write_private_file(path, &create_credential())?;
    }
    read_credential(path)
}
