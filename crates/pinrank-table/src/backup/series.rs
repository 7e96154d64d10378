//! The objects of a series: the backups of one table at one URL. docs/reference/storage-format.md
//! lists them.

use std::collections::HashSet;
use std::fmt;

use chrono::{DateTime, Utc};
use futures::{StreamExt, TryStreamExt, future, stream};
use pinrank_catalog::FormatLevel;
use pinrank_core::api::{Lineage, SourceVersions};
use pinrank_core::{ClusterId, Error, ErrorCode, FileRef, Result, TableId};
use pinrank_storage::{ArchivedKeys, BackupLocation, Storage};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::progress::Progress;
use crate::SegmentRef;

pub(super) const IDENTITY_PATH: &str = "series.v1";
const SUFFIX: &str = ".v1";
const CONCURRENT_READ_COUNT: usize = 32;

/// The kinds of object of which a series has many. Each has a directory.
pub(super) const SUMMARIES: &str = "backups";
pub(super) const MANIFESTS: &str = "manifests";
pub(super) const TAKEDOWNS: &str = "takedowns";
/// Each lists files that an unfinished backup has copied and verified.
pub(super) const RECEIPTS: &str = "receipts";

/// Names a series in a request or a record.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(super) struct SeriesAddress {
    pub url: String,
    /// The table's ID, a hyphen and a random number.
    pub name: String,
}

impl fmt::Display for SeriesAddress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}/{}", self.url, self.name)
    }
}

#[derive(Serialize, Deserialize)]
struct Identity {
    table: String,
    origin: SeriesOrigin,
}

/// Relates a series to the others at its URL.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct SeriesOrigin {
    pub cluster_id: Option<ClusterId>,
    /// The cluster's writer ID. No other incarnation or fork writes the series.
    #[serde(default)]
    pub incarnation_id: u64,
    pub created_at: DateTime<Utc>,
    /// That of the table at `created_at`.
    pub lineage: Lineage,
    /// Whether its takedowns start with version 0. Release 0.3.0 starts them later, and prunes them.
    #[serde(default)]
    pub has_all_takedowns: bool,
}

/// A backup is complete while it has both this and a [`Manifest`].
#[derive(Serialize, Deserialize)]
pub(super) struct Summary {
    /// Above those of all related backups at its start. Release 0.3.0 stores none.
    #[serde(default)]
    pub sequence: Option<u64>,
    /// The writer ID. Below format level 3 a series continues after a rollback, which reuses
    /// versions.
    #[serde(default)]
    pub incarnation_id: u64,
    pub version: u64,
    pub created_at: DateTime<Utc>,
    pub row_count: u64,
    /// Every erasure up to this version had finished.
    pub erased_version: u64,
    /// `erased_version` in each branch of the table. Release 0.3.0 stores none.
    #[serde(default)]
    pub erased_branch_versions: Option<SourceVersions>,
    pub last_erasure_version: u64,
}

#[derive(Serialize, Deserialize)]
pub(super) struct Manifest {
    /// That of the cluster, whose formats the keys and the files have. Release 0.3.0 stores none.
    #[serde(default)]
    pub format_level: Option<FormatLevel>,
    #[serde(alias = "keys_with_level")]
    pub keys: ArchivedKeys,
    /// Only the versions of one history of the catalog are comparable.
    pub history_id: Option<u64>,
    pub segments: Vec<SegmentRef>,
    /// All files but the packs, which the segments' pack lists name.
    pub files: Vec<FileRef>,
    /// The earlier versions without a tag are omitted, although `keys` describe them. Release 0.3.0
    /// ignores this, and fails for a missing file.
    #[serde(default)]
    pub first_version: u64,
}

/// A [`Manifest`] that release 0.3.0 refuses, since it reads no level and would ignore new fields.
#[derive(Serialize)]
struct ManifestWithLevel {
    format_level: Option<FormatLevel>,
    keys_with_level: ArchivedKeys,
    history_id: Option<u64>,
    segments: Vec<SegmentRef>,
    files: Vec<FileRef>,
    first_version: u64,
}

#[derive(Clone)]
pub(super) struct Series {
    pub address: SeriesAddress,
    pub table: String,
    pub table_id: TableId,
    pub origin: SeriesOrigin,
    pub location: BackupLocation,
    /// Only a listing reads it. Its damage fails only the calls that need it.
    listed_progress: Result<Option<Progress>>,
}

impl Series {
    pub async fn create(
        root: &BackupLocation,
        table: &str,
        table_id: TableId,
        origin: SeriesOrigin,
    ) -> Result<Self> {
        let name = format!("{table_id}-{:016x}", rand::random::<u64>());
        let identity = Identity { table: table.to_owned(), origin };
        let location = root.select_directory(&name);
        location.create_directory().await?;
        location.write_record(IDENTITY_PATH, &identity).await?;
        Self::open_existing(root, &name).await
    }

    /// Fails if this node does not see the series, as on an unmounted volume.
    pub async fn open(storage: &Storage, address: &SeriesAddress) -> Result<Self> {
        let root = storage.open_backup_location(&address.url, false).await?;
        Self::open_existing(&root, &address.name).await
    }

    pub async fn open_existing(root: &BackupLocation, name: &str) -> Result<Self> {
        let series = Self::find(root, name).await?;
        series.ok_or_else(|| root.select_directory(name).create_marker_error(IDENTITY_PATH))
    }

    async fn find(root: &BackupLocation, name: &str) -> Result<Option<Self>> {
        let Some(table_id) = parse_table_id(name) else { return Ok(None) };
        let location = root.select_directory(name);
        let address = SeriesAddress { url: root.get_url().to_owned(), name: name.to_owned() };
        let identity = location.read_record(IDENTITY_PATH).await?;
        Ok(identity.map(|Identity { table, origin }| Self {
            address,
            table,
            table_id,
            origin,
            location: location.require_marker(IDENTITY_PATH),
            listed_progress: Ok(None),
        }))
    }

    /// Lists the series of all tables. Fails if one that holds backups or takedowns has lost its
    /// identity, since it may be related to any table.
    pub async fn list(root: &BackupLocation) -> Result<Vec<Self>> {
        Self::list_outcomes(root).await?.into_iter().collect()
    }

    /// Like [`Self::list`], but omits the series whose identity is damaged or missing.
    pub async fn list_readable(root: &BackupLocation) -> Result<Vec<Self>> {
        Ok(Self::list_outcomes(root).await?.into_iter().flatten().collect())
    }

    /// Returns this series as listed, and all readable ones. Fails at a bare mount point.
    pub async fn list_with_others(&self, root: &BackupLocation) -> Result<(Self, Vec<Self>)> {
        let all_series = Self::list_readable(root).await?;
        let listed = all_series.iter().find(|other| other.address == self.address).cloned();
        Ok((listed.ok_or_else(|| self.location.create_marker_error(IDENTITY_PATH))?, all_series))
    }

    /// The inner errors are `DATA_CORRUPTED`.
    async fn list_outcomes(root: &BackupLocation) -> Result<Vec<Result<Self>>> {
        let mut names = root.list_directories().await?;
        names.retain(|name| parse_table_id(name).is_some());
        let reads = stream::iter(names).map(|name| async move {
            separate_damage(Self::find_listed(root, &name).await).map(Result::transpose)
        });
        reads.buffered(CONCURRENT_READ_COUNT).try_filter_map(future::ok).try_collect().await
    }

    async fn find_listed(root: &BackupLocation, name: &str) -> Result<Option<Self>> {
        if let Some(series) = Self::find(root, name).await? {
            match separate_damage(series.find_progress().await) {
                Err(error) if error.code == ErrorCode::NotFound => {}
                progress => return Ok(Some(Self { listed_progress: progress?, ..series })),
            }
        }
        let is_leftover = Self::is_leftover(root, name).await?;
        // Only a deletion may explain the absence, and not an unmount, even one that has ended.
        if root.list_directories().await?.is_empty() {
            return Err(Error::unavailable(format!(
                "{} vanished during its listing",
                root.get_url()
            )));
        }
        if !Self::lacks_identity(root, name).await? {
            return Box::pin(Self::find_listed(root, name)).await;
        }
        is_leftover.then_some(None).ok_or_else(|| {
            Error::data_corrupted(format!(
                "{}/{name} has backups or takedowns, but lacks {IDENTITY_PATH}; restore that \
                 object, or delete the directory, which gives them up",
                root.get_url()
            ))
        })
    }

    /// Returns false for a damaged one.
    pub async fn lacks_identity(root: &BackupLocation, name: &str) -> Result<bool> {
        Ok(matches!(separate_damage(Self::find(root, name).await)?, Ok(None)))
    }

    /// Returns the progress as of the listing.
    pub fn get_progress(&self) -> Result<Option<&Progress>> {
        self.listed_progress.as_ref().map(Option::as_ref).map_err(Error::clone)
    }

    /// Returns whether the table was dropped, and its feed had ended, as of the listing.
    pub fn is_finished(&self) -> bool {
        self.get_progress().is_ok_and(|progress| progress.is_some_and(|it| it.is_finished))
    }

    /// Returns the table's lineage as of the listing.
    pub fn get_lineage(&self) -> Result<&Lineage> {
        self.get_progress().and(Ok(self.get_lineage_or_origin()))
    }

    /// Like [`Self::get_lineage`], but a damaged progress gives the lineage of the origin.
    pub fn get_lineage_or_origin(&self) -> &Lineage {
        let progress = self.get_progress().ok().flatten();
        progress.and_then(|progress| progress.lineage.as_ref()).unwrap_or(&self.origin.lineage)
    }

    /// Returns whether one incarnation of one cluster writes both series.
    pub fn has_same_writer(&self, other: &Self) -> bool {
        let (left, right) = (&self.origin, &other.origin);
        (left.cluster_id, left.incarnation_id) == (right.cluster_id, right.incarnation_id)
    }

    /// Returns whether a version number means the same commit in both series.
    pub fn has_same_history(&self, other: &Self) -> bool {
        self.table_id == other.table_id && self.has_same_writer(other)
    }

    pub async fn find_manifest(&self, backup_id: &str) -> Result<Option<Manifest>> {
        match self.location.read_record(&format_path(MANIFESTS, backup_id)).await? {
            Some(Manifest { format_level: Some(level), .. }) if level > FormatLevel::NEWEST => {
                Err(Error::invalid_argument(format!(
                    "backup {backup_id} at {} has format level {level}, which needs a later release",
                    self.address
                )))
            }
            manifest => Ok(manifest),
        }
    }

    pub async fn write_manifest(&self, backup_id: &str, manifest: Manifest) -> Result<()> {
        if manifest.format_level < Some(FormatLevel::RELEASE_0_3_1) {
            return self.write_record(MANIFESTS, backup_id, &manifest).await;
        }
        let Manifest {
            format_level,
            keys: keys_with_level,
            history_id,
            segments,
            files,
            first_version,
        } = manifest;
        let record = ManifestWithLevel {
            format_level,
            keys_with_level,
            history_id,
            segments,
            files,
            first_version,
        };
        self.write_record(MANIFESTS, backup_id, &record).await
    }

    pub async fn read_manifest(&self, backup_id: &str) -> Result<Manifest> {
        let error = || self.create_missing_error(&format_path(MANIFESTS, backup_id));
        self.find_manifest(backup_id).await?.ok_or_else(error)
    }

    pub fn create_missing_error(&self, what: &str) -> Error {
        Error::data_corrupted(format!("{} lacks {what}", self.address))
    }

    pub async fn list_names(&self, kind: &str) -> Result<Vec<String>> {
        Ok(self.list_objects(kind).await?.into_iter().map(|(name, _)| name).collect())
    }

    /// Returns the name of each object, and when it was written.
    pub async fn list_objects(&self, kind: &str) -> Result<Vec<(String, DateTime<Utc>)>> {
        let objects = self.location.list_objects(kind).await?.into_iter().filter_map(|object| {
            Some((object.name.strip_suffix(SUFFIX)?.to_owned(), object.write_time.into()))
        });
        Ok(objects.collect())
    }

    /// Like [`Self::list_names`], but includes the objects that are partly written or deleted.
    pub async fn list_stored_names(&self, kind: &str) -> Result<HashSet<String>> {
        let names = self.location.list_stored_names(kind).await?;
        Ok(names.iter().filter_map(|name| name.strip_suffix(SUFFIX)).map(str::to_owned).collect())
    }

    /// Omits the objects that no longer exist.
    pub async fn read_records<T: DeserializeOwned + Send + 'static>(
        &self,
        kind: &str,
        names: Vec<String>,
    ) -> Result<Vec<(String, T)>> {
        let reads = stream::iter(names).map(|name| async move {
            let record = self.location.read_record(&format_path(kind, &name)).await?;
            Ok(record.map(|record| (name, record)))
        });
        reads.buffered(CONCURRENT_READ_COUNT).try_filter_map(future::ok).try_collect().await
    }

    pub async fn write_record(
        &self,
        kind: &str,
        name: &str,
        record: &(impl Serialize + Sync),
    ) -> Result<()> {
        self.location.write_record(&format_path(kind, name), record).await
    }

    pub async fn delete_records(&self, kind: &str, names: &[String]) -> Result<()> {
        let names = names.iter().map(|name| format!("{name}{SUFFIX}"));
        self.location.delete_objects(kind, names.collect()).await
    }

    pub async fn delete_receipts(&self) -> Result<()> {
        self.delete_records(RECEIPTS, &self.list_names(RECEIPTS).await?).await
    }
}

pub(super) fn parse_table_id(series_name: &str) -> Option<TableId> {
    let (table_id, nonce) = series_name.split_once('-')?;
    table_id.parse().ok().filter(|_| nonce.len() == 16 && u64::from_str_radix(nonce, 16).is_ok())
}

/// Moves a `DATA_CORRUPTED` error into the inner result.
fn separate_damage<T>(outcome: Result<T>) -> Result<Result<T>> {
    match outcome {
        Err(error) if error.code != ErrorCode::DataCorrupted => Err(error),
        outcome => Ok(outcome),
    }
}

fn format_path(kind: &str, name: &str) -> String {
    format!("{kind}/{name}{SUFFIX}")
}
