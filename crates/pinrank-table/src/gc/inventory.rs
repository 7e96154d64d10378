//! The files that a table's checkpoints and log records name, read incrementally.

use std::collections::{BTreeMap, HashMap, HashSet};

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_catalog::Revision;
use pinrank_core::{Error, FileId, FileRef, Result};

use super::view::TableView;
use crate::SegmentRef;
use crate::log::TableLog;

/// The references of one checkpoint or log record.
pub(super) struct References {
    /// The file that holds the checkpoint or the log entry, unless it is inline.
    pub payload_file: Option<FileRef>,
    /// All segments of a checkpoint, or the segments that a log entry adds.
    pub segments: Vec<SegmentRef>,
    /// The patch, key, bar and index files that it names. They reference no other file.
    pub auxiliary_files: HashSet<FileRef>,
    /// The file that cannot be read, and why. The lists are then empty, and the next refresh retries.
    pub read_error: Option<(FileRef, Error)>,
}

/// [`References::segments`] and [`References::auxiliary_files`].
type FileLists = (Vec<SegmentRef>, HashSet<FileRef>);

impl References {
    fn new(
        payload_file: Option<FileRef>,
        lists: Result<FileLists, (Option<FileRef>, Error)>,
    ) -> Result<Self> {
        let ((segments, auxiliary_files), read_error) = match lists {
            Ok(lists) => (lists, None),
            Err((None, error)) => return Err(error),
            Err((Some(file), error)) => (Default::default(), Some((file, error))),
        };
        Ok(Self { payload_file, segments, auxiliary_files, read_error })
    }

    pub fn get_error(&self) -> Option<Error> {
        self.read_error.as_ref().map(|(_, error)| error.clone())
    }
}

/// The files that hold one checkpoint.
pub(super) struct CheckpointFiles {
    /// The modification revision of its catalog key.
    revision: Revision,
    pub payload_file: Option<FileRef>,
    pub base_files: Vec<FileRef>,
}

/// Every committed file of a table that is not in a committed plan is reachable from here.
#[derive(Default)]
pub(super) struct Inventory {
    pub checkpoints: BTreeMap<u64, References>,
    /// Has all checkpoints of the last view, also those that `checkpoints` omits.
    pub checkpoint_files: BTreeMap<u64, CheckpointFiles>,
    /// The log records after the base version that reference a file.
    pub records: BTreeMap<u64, References>,
    /// Every log record up to this version has been read without an error.
    last_read_version: u64,
}

impl Inventory {
    /// Catches up with `view`, which must not be older than the view of an earlier call.
    /// The references of checkpoints after `max_checkpoint_version` are omitted.
    pub async fn refresh(
        &mut self,
        log: &TableLog,
        view: &TableView,
        max_checkpoint_version: u64,
    ) -> Result<()> {
        let base_version = view.collector.base_version;
        self.records = self.records.split_off(&(base_version + 1));
        let unread_versions = self.last_read_version.max(base_version) + 1..=view.head_version;
        let mut records = log.read_records(unread_versions, Some(view.revision));
        let mut has_failed = false;
        while let Some(record) = records.try_next().await? {
            let version = record.id.version;
            if needs_read(self.records.get(&version)) {
                let entry = record.payload.read(&log.storage).await;
                let entry = entry.map_err(|error| (record.payload.get_file(), error));
                let lists = entry.map(|entry| {
                    (entry.added_segments.clone(), entry.list_auxiliary_files().collect())
                });
                let references = References::new(record.payload.get_file(), lists)?;
                has_failed |= references.read_error.is_some();
                if references.payload_file.is_some()
                    || !references.segments.is_empty()
                    || !references.auxiliary_files.is_empty()
                {
                    self.records.insert(version, references);
                }
            }
            if !has_failed {
                self.last_read_version = version;
            }
        }
        self.refresh_checkpoints(log, view, max_checkpoint_version).await
    }

    /// Reads only the values that no earlier call has read, so a failed call keeps its progress.
    async fn refresh_checkpoints(
        &mut self,
        log: &TableLog,
        view: &TableView,
        max_version: u64,
    ) -> Result<()> {
        let Self { checkpoints, checkpoint_files, .. } = self;
        checkpoint_files
            .retain(|version, files| view.checkpoints.get(version) == Some(&files.revision));
        checkpoints
            .retain(|version, _| *version <= max_version && checkpoint_files.contains_key(version));
        let versions = Vec::from_iter(view.checkpoints.keys().copied().filter(|version| {
            !checkpoint_files.contains_key(version)
                || *version <= max_version && needs_read(checkpoints.get(version))
        }));
        let mut records = log.read_checkpoints(view, versions.clone()).zip(stream::iter(versions));
        while let Some((record, version)) = records.next().await {
            let record = record?;
            let payload_file = record.payload.get_file();
            if version <= max_version {
                let snapshot = record.read_outline(&log.storage).await;
                let lists = snapshot.map(|snapshot| {
                    (snapshot.list_segments(), snapshot.list_auxiliary_files().collect())
                });
                checkpoints.insert(version, References::new(payload_file, lists)?);
            }
            let (revision, base_files) =
                (view.checkpoints[&version], record.list_base_files().collect());
            checkpoint_files
                .insert(version, CheckpointFiles { revision, payload_file, base_files });
        }
        Ok(())
    }
}

/// Returns the distinct segments of `references`, by ID.
pub(super) async fn collect_segments(references: &[&References]) -> HashMap<FileId, SegmentRef> {
    let mut segments = HashMap::new();
    for source in references {
        segments.extend(source.segments.iter().map(|segment| (segment.file.id, *segment)));
        tokio::task::yield_now().await;
    }
    segments
}

/// Returns the distinct patch files and bar files of `references`.
pub(super) fn collect_auxiliary_files(references: &[&References]) -> HashSet<FileRef> {
    references.iter().flat_map(|source| &source.auxiliary_files).copied().collect()
}

fn needs_read(references: Option<&References>) -> bool {
    references.is_none_or(|references| references.read_error.is_some())
}
