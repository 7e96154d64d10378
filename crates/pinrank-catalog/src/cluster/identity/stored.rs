//! A node's identity on its disk: `identity.json`, and a copy in the name of an empty file.
//!
//! Like the names of replicas, that copy survives damage to the contents of every file. It is
//! written first and takes precedence, because damaged JSON can still be valid.
//! See journal/node-identity.md.

use std::fs::{self, File};
use std::io::{self, Write};
use std::path::Path;

use pinrank_core::{ClusterId, Error, NodeId, Result, compute_checksum};
use serde::{Deserialize, Serialize};

use super::Evidence;
use crate::Revision;

/// A file of each data directory that is written again only after damage.
pub const IDENTITY_FILE_NAME: &str = "identity.json";
const OBSERVED_PREFIX: &str = "observed-";
const FORMAT_VERSION: u32 = 1;

#[derive(Clone, Copy, PartialEq, Serialize, Deserialize)]
pub(super) struct StoredIdentity {
    pub format_version: u32,
    pub cluster_id: ClusterId,
    pub node_id: NodeId,
    /// The only evidence of a directory that release 0.1.0 wrote. It is 0 in a newer one.
    pub highest_revision: Revision,
}

impl StoredIdentity {
    pub fn new(cluster_id: ClusterId, node_id: NodeId) -> Self {
        Self { format_version: FORMAT_VERSION, cluster_id, node_id, highest_revision: 0 }
    }

    fn format_file_name(&self) -> String {
        let fields = format!("{}-{}-{}", self.cluster_id, self.node_id, self.highest_revision);
        format!("identity-{fields}-{:08x}.v{FORMAT_VERSION}", compute_checksum(fields.as_bytes()))
    }

    fn parse_file_name(name: &str) -> Option<Self> {
        let mut fields = name.split('-').skip(1);
        let mut identity = Self::new(fields.next()?.parse().ok()?, fields.next()?.parse().ok()?);
        identity.highest_revision = fields.next()?.parse().ok()?;
        (identity.format_file_name() == name).then_some(identity)
    }
}

/// Returns `None` if `directory` has never been opened.
pub(super) fn read_identity(directory: &Path) -> Result<Option<StoredIdentity>> {
    let document = read_document(directory);
    // There are several names only if one data directory was copied over another.
    let [identity] = list_named_identities(directory).map_err(Error::unavailable)?[..] else {
        return document;
    };
    if document != Ok(Some(identity)) {
        let outcome = write_identity(directory, &identity);
        tracing::warn!(?outcome, "restoring {IDENTITY_FILE_NAME}, which is damaged or out of date");
    }
    Ok(Some(identity))
}

/// Replaces each copy atomically and durably.
pub(super) fn write_identity(directory: &Path, identity: &StoredIdentity) -> io::Result<()> {
    let previous_identities = list_named_identities(directory)?;
    let previous_names = previous_identities.iter().map(StoredIdentity::format_file_name);
    replace_names(directory, previous_names, identity.format_file_name())?;

    let path = directory.join(IDENTITY_FILE_NAME);
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&serde_json::to_vec_pretty(identity)?)?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    sync_directory(directory)
}

/// Reads the evidence, which is also the name of an empty file. There are several names only if
/// one data directory was copied over another.
pub(super) fn read_evidence(directory: &Path, node_id: NodeId) -> io::Result<Option<Evidence>> {
    let candidates = parse_file_names(directory, Evidence::parse)?.into_iter();
    Ok(candidates
        .filter(|evidence| evidence.node_id == node_id)
        .max_by_key(|evidence| evidence.highest_revision))
}

/// Replaces the evidence atomically and durably. A rename needs no free space.
pub(super) fn write_evidence(directory: &Path, evidence: &Evidence) -> io::Result<()> {
    let previous_names = parse_file_names(directory, Evidence::parse)?;
    replace_names(directory, previous_names.iter().map(Evidence::to_string), evidence.to_string())?;
    sync_directory(directory)
}

/// Reads the checkpoints of other nodes, which are stored like the node's own evidence.
pub(super) fn read_observed_evidence(directory: &Path) -> io::Result<Vec<Evidence>> {
    parse_file_names(directory, |name| Evidence::parse(name.strip_prefix(OBSERVED_PREFIX)?))
}

/// Replaces them atomically. It is durable after [`sync_directory`].
pub(super) fn rename_observed_evidence(directory: &Path, evidence: &Evidence) -> io::Result<()> {
    let format_name = |evidence: &Evidence| format!("{OBSERVED_PREFIX}{evidence}");
    let previous_names = read_observed_evidence(directory)?;
    replace_names(directory, previous_names.iter().map(format_name), format_name(evidence))
}

fn replace_names(
    directory: &Path,
    previous_names: impl Iterator<Item = String>,
    name: String,
) -> io::Result<()> {
    let path = directory.join(name);
    for previous_name in previous_names {
        fs::rename(directory.join(previous_name), &path)?;
    }
    File::create(path).map(drop)
}

pub(super) fn sync_directory(directory: &Path) -> io::Result<()> {
    File::open(directory)?.sync_all()
}

fn list_named_identities(directory: &Path) -> io::Result<Vec<StoredIdentity>> {
    parse_file_names(directory, StoredIdentity::parse_file_name)
}

fn parse_file_names<T>(directory: &Path, parse: fn(&str) -> Option<T>) -> io::Result<Vec<T>> {
    let mut values = Vec::new();
    for entry in fs::read_dir(directory)? {
        values.extend(entry?.file_name().to_str().and_then(parse));
    }
    Ok(values)
}

fn read_document(directory: &Path) -> Result<Option<StoredIdentity>> {
    let bytes = match fs::read(directory.join(IDENTITY_FILE_NAME)) {
        Ok(bytes) => bytes,
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        Err(error) => return Err(Error::unavailable(error).with_context(IDENTITY_FILE_NAME)),
    };
    let convert_error = |error| Error::data_corrupted(error).with_context(IDENTITY_FILE_NAME);
    let document: serde_json::Value = serde_json::from_slice(&bytes).map_err(convert_error)?;
    let version = &document["format_version"];
    if *version != FORMAT_VERSION {
        return Err(Error::invalid_argument(format!(
            "{IDENTITY_FILE_NAME} has format version {version}; this build reads version {FORMAT_VERSION}"
        )));
    }
    serde_json::from_value(document).map(Some).map_err(convert_error)
}
