//! Stored snapshots, which bound the length of a log replay.

use std::ops::RangeInclusive;
use std::sync::Arc;

use bytes::Bytes;
use futures::TryStreamExt;
use pinrank_catalog::{
    Compare, FormatLevel, KeyRange, KeyValue, Operation, RangeQuery, Transaction, encode_record,
    encode_value, is_record,
};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, FileRef, Result, SnapshotId};
use pinrank_storage::Storage;
use serde::{Deserialize, Serialize};

use super::checkpoint_delta::{
    CheckpointBase, CheckpointContents, SegmentChanges, estimate_segment_bytes,
};
use super::{MAX_INLINE_BYTES, Payload, PayloadFormat, PayloadUpload, TableLog};
use crate::{LogEntry, PatchValues, Snapshot, Tables, VersionSummary};

/// The bounds on the number of versions between periodic checkpoints.
const MIN_CHECKPOINT_INTERVAL: u64 = 256;
const MAX_CHECKPOINT_INTERVAL: u64 = 8192;

/// Larger checkpoints are written less often, so that they add at most this much to each commit.
const CHECKPOINT_BYTES_PER_VERSION: u64 = 8 << 10;

/// The search for a checkpoint lists all earlier keys only if they are at most this many.
const MAX_LISTED_KEY_COUNT: usize = 32;

/// The catalog value of a checkpoint.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct CheckpointRecord {
    pub id: SnapshotId,
    pub summary: VersionSummary,
    pub payload: Payload<CheckpointContents>,
    /// Without one, the payload is the whole snapshot, and the value has the format of release 0.2.0.
    pub base: Option<CheckpointBase>,
}

impl CheckpointRecord {
    pub fn decode(entry: &KeyValue) -> Result<Self> {
        if is_record(&entry.value) {
            return entry.decode_record();
        }
        let (id, summary, payload) = entry.decode()?;
        Ok(Self { id, summary, payload, base: None })
    }

    fn encode(&self) -> Bytes {
        match self.base {
            Some(_) => encode_record(self),
            None => encode_value(&(self.id, &self.summary, &self.payload)),
        }
    }

    /// Iterates over the files of the base.
    pub fn list_base_files(&self) -> impl Iterator<Item = FileRef> + use<> {
        self.base.into_iter().flat_map(|base| base.list_files())
    }

    /// Returns the snapshot.
    pub async fn read_snapshot(&self, storage: &Storage) -> Result<Snapshot> {
        let contents = self.payload.read(storage).await?;
        let Some(base) = self.base else { return Ok(contents.snapshot) };
        let snapshot = contents.add_segments(storage, base.segments_file).await?;
        let [actual, expected] = [&snapshot.summary, &self.summary]
            .map(|summary| (summary.row_count, summary.segment_count));
        if actual != expected {
            return Err(Error::data_corrupted(format!(
                "checkpoint {} of table {} does not fit its base {}",
                self.id.version, self.id.table_id, base.segments_file.id
            )));
        }
        Ok(Snapshot { summary: self.summary.clone(), ..snapshot })
    }

    /// Returns the snapshot without its segments.
    pub async fn read_header(&self, storage: &Storage) -> Result<Snapshot> {
        Ok(self.payload.read(storage).await?.snapshot.remove_segments())
    }

    /// Returns a snapshot that names the same files, but whose bitmaps may lack rows. An error comes
    /// with the file that has caused it, if there is one.
    pub async fn read_outline(
        &self,
        storage: &Storage,
    ) -> Result<Snapshot, (Option<FileRef>, Error)> {
        let contents = self.payload.read(storage).await;
        let contents = contents.map_err(|error| (self.payload.get_file(), error))?;
        let Some(CheckpointBase { outline_file, .. }) = self.base else {
            return Ok(contents.snapshot);
        };
        let outline = contents.add_segments(storage, outline_file).await;
        outline.map_err(|error| (Some(outline_file), error))
    }
}

/// The encoded payload of a checkpoint, with its base and the key of the checkpoint that shares it.
type EncodedDelta = (Bytes, CheckpointBase, String);

impl Tables {
    /// Stores the head of table `name` if enough versions follow the last checkpoint.
    pub async fn write_checkpoint_if_due(&self, name: &str) -> Result<()> {
        let head = self.read_head(name).await?;
        let log = self.open_log(head.table_id);
        let (last_version, last_file) = match log.find_checkpoint(head.version).await? {
            Some(record) => (record.id.version, record.payload.get_file()),
            None => (0, None),
        };
        let interval = (last_file.map_or(0, |file| file.length) / CHECKPOINT_BYTES_PER_VERSION)
            .clamp(MIN_CHECKPOINT_INTERVAL, MAX_CHECKPOINT_INTERVAL);
        if head.version < last_version + interval {
            return Ok(());
        }
        log.write_checkpoint(self.get_snapshot(head).await?).await
    }
}

impl TableLog {
    /// Returns the newest checkpoint at or before `max_version`.
    pub async fn find_checkpoint(&self, max_version: u64) -> Result<Option<CheckpointRecord>> {
        loop {
            let Some(key) = self.find_checkpoint_key(max_version).await? else { return Ok(None) };
            if let Some(entry) = self.catalog.get(&key).await? {
                return CheckpointRecord::decode(&entry).map(Some);
            }
        }
    }

    /// The catalog lists only forward. So among many keys, this searches growing ranges of versions
    /// that end at `max_version`, all at one revision.
    async fn find_checkpoint_key(&self, max_version: u64) -> Result<Option<String>> {
        let query = self.create_checkpoint_query(0..=max_version).with_limit(MAX_LISTED_KEY_COUNT);
        let mut listing = self.catalog.read_range(query).await?;
        let (revision, mut version_count) = (listing.revision, MAX_LISTED_KEY_COUNT as u64);
        while listing.key_count > listing.entries.len() as u64 {
            let first_version = max_version.saturating_sub(version_count);
            let query = self.create_checkpoint_query(first_version..=max_version);
            let last_keys = self.catalog.read_range(query.with_revision(revision)).await?;
            if !last_keys.entries.is_empty() || first_version == 0 {
                listing = last_keys;
            }
            version_count = version_count.saturating_mul(32);
        }
        Ok(listing.entries.pop().map(|entry| entry.key))
    }

    async fn has_later_checkpoint(&self, version: u64) -> Result<bool> {
        let query = self.create_checkpoint_query(version + 1..=u64::MAX).with_limit(1);
        Ok(!self.catalog.read_range(query).await?.entries.is_empty())
    }

    fn create_checkpoint_query(&self, versions: RangeInclusive<u64>) -> RangeQuery {
        let [start, end] =
            [versions.start(), versions.end()].map(|&it| self.keys.checkpoint_key(it));
        RangeQuery::new(KeyRange::new(start, end + "\0")).with_keys_only()
    }

    /// Tries to store `snapshot`, unless it has a checkpoint or is no longer protected. The guard is
    /// necessary because the collector assumes that the files of every checkpoint exist.
    pub async fn write_checkpoint(&self, snapshot: Arc<Snapshot>) -> Result<()> {
        let (id, summary) = (snapshot.id, snapshot.summary.clone());
        let key = self.keys.checkpoint_key(id.version);
        let (mut compares, mut upload) = (vec![Compare::absent(&key)], PayloadUpload(None));
        let (bytes, base) = match self.encode_delta(&snapshot).await {
            Ok(Some((bytes, base, shared_key))) => {
                compares.push(Compare::present(shared_key));
                (bytes, Some(base))
            }
            // A new base also replaces a predecessor that is unreadable or has been collected.
            Ok(None) | Err(_) => self.encode_whole_snapshot(snapshot, &mut upload).await?,
        };
        let payload = Payload::from_bytes(&self.storage, bytes, &mut upload).await?;
        match self.create_version_guard(id.version).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => return Ok(()),
            guard => compares.push(guard?),
        }
        let value = CheckpointRecord { id, summary, payload, base }.encode();
        let transaction = Transaction::new(compares, [Operation::put(&key, value)]);
        upload.commit_with(&self.catalog, transaction).await
    }

    /// Returns the key and the value of a checkpoint of `snapshot` that shares no file.
    pub async fn encode_checkpoint(
        &self,
        snapshot: Arc<Snapshot>,
        upload: &mut PayloadUpload,
    ) -> Result<(String, Bytes)> {
        let (id, summary) = (snapshot.id, snapshot.summary.clone());
        let (bytes, base) = self.encode_whole_snapshot(snapshot, upload).await?;
        let payload = Payload::from_bytes(&self.storage, bytes, upload).await?;
        Ok((
            self.keys.checkpoint_key(id.version),
            CheckpointRecord { id, summary, payload, base }.encode(),
        ))
    }

    /// Encodes `snapshot` as a difference from the base of the previous checkpoint, unless a new
    /// base is due.
    async fn encode_delta(&self, snapshot: &Arc<Snapshot>) -> Result<Option<EncodedDelta>> {
        let version = snapshot.id.version;
        let previous = self.find_checkpoint(version).await?;
        let Some(CheckpointRecord { id, payload, base: Some(base), .. }) = previous else {
            return Ok(None);
        };
        let mut changes = SegmentChanges::default();
        changes.add_entry(payload.read(&self.storage).await?.changes.ok_or_else(|| {
            Error::data_corrupted(format!("checkpoint {} has a base but no delta", id.version))
        })?);
        let mut records = self.read_records(id.version + 1..=version, None);
        while let Some(record) = records.try_next().await? {
            changes.add_entry(record.payload.read(&self.storage).await?);
            tokio::task::consume_budget().await;
        }
        let snapshot = snapshot.clone();
        let (bytes, change_bytes, estimated_bytes) = run_blocking(move || {
            let changes = changes.create_entry(&snapshot)?;
            let change_bytes = changes.encode().len() as u64;
            let bytes = CheckpointContents::from_changes(&snapshot, changes).encode();
            Ok((bytes, change_bytes, estimate_segment_bytes(&snapshot)))
        })
        .await?;
        let (base_bytes, delta_bytes) =
            (base.segments_file.length, base.delta_bytes + change_bytes);
        // Renewing the base once its deltas have cost as much bounds the bytes at twice the minimum.
        // An older version, such as a leased one, would pass its base on to no later checkpoint.
        let is_due = 2 * change_bytes >= base_bytes
            || 2 * estimated_bytes < base.estimated_bytes
            || delta_bytes >= base_bytes && !self.has_later_checkpoint(id.version).await?;
        let base = CheckpointBase { delta_bytes, ..base };
        Ok((!is_due).then(|| (bytes, base, self.keys.checkpoint_key(id.version))))
    }

    /// Encodes `snapshot` without another checkpoint. The segments of a large one become a new base.
    async fn encode_whole_snapshot(
        &self,
        snapshot: Arc<Snapshot>,
        upload: &mut PayloadUpload,
    ) -> Result<(Bytes, Option<CheckpointBase>)> {
        // A base outlasts an erasure, so it must not hold a value of log format 2.
        let has_plaintext = (snapshot.segments.iter().flat_map(|entry| entry.patches.iter()))
            .any(|patch| matches!(patch.values, PatchValues::Inline(_)));
        if has_plaintext
            || self.catalog.get_format_level() < FormatLevel::RELEASE_0_3
            || estimate_segment_bytes(&snapshot) <= MAX_INLINE_BYTES as u64
        {
            return Ok((run_blocking(move || Ok(snapshot.encode())).await?, None));
        }
        let base =
            CheckpointBase::write(upload.begin(&self.storage).await?, snapshot.clone()).await?;
        let contents = CheckpointContents::from_changes(&snapshot, LogEntry::new(""));
        Ok((run_blocking(move || Ok(contents.encode())).await?, Some(base)))
    }
}
