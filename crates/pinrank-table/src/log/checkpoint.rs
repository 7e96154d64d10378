//! Stored snapshots, which bound the length of a log replay.

use std::sync::Arc;

use pinrank_catalog::{Compare, KeyRange, Operation, RangeQuery, Transaction, encode_value};
use pinrank_core::{ErrorCode, Result};

use super::{CheckpointRecord, Payload, TableLog};
use crate::{Snapshot, Tables};

/// The bounds on the number of versions between periodic checkpoints.
const MIN_CHECKPOINT_INTERVAL: u64 = 256;
const MAX_CHECKPOINT_INTERVAL: u64 = 8192;

/// Larger checkpoints are written less often, so that they add at most this much to each commit.
const CHECKPOINT_BYTES_PER_VERSION: u64 = 8 << 10;

impl Tables {
    /// Stores the head of table `name` if enough versions follow the last checkpoint.
    pub async fn write_checkpoint_if_due(&self, name: &str) -> Result<()> {
        let head = self.read_head(name).await?;
        let log = self.open_log(head.table_id);
        let (last_version, last_file) = match log.find_checkpoint(u64::MAX).await? {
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
        let end = self.keys.checkpoint_key(max_version) + "\0";
        let query = RangeQuery::new(KeyRange::new(self.keys.checkpoint_prefix(), end));
        loop {
            let listing = self.catalog.read_range(query.clone().with_keys_only()).await?;
            let Some(newest) = listing.entries.last() else { return Ok(None) };
            if let Some(entry) = self.catalog.get(&newest.key).await? {
                return entry.decode().map(Some);
            }
        }
    }

    /// Stores `snapshot`, unless it has a checkpoint or is no longer protected. The guard is
    /// necessary because the collector assumes that the files of every checkpoint exist.
    pub async fn write_checkpoint(&self, snapshot: Arc<Snapshot>) -> Result<()> {
        let (id, summary) = (snapshot.id, snapshot.summary.clone());
        let (payload, upload) =
            Payload::write(&self.storage, Arc::unwrap_or_clone(snapshot)).await?;
        let guard = match self.create_version_guard(id.version).await {
            Err(error) if error.code == ErrorCode::SnapshotExpired => return Ok(()),
            guard => guard?,
        };
        let key = self.keys.checkpoint_key(id.version);
        let put = Operation::put(&key, encode_value(&CheckpointRecord { id, summary, payload }));
        let transaction = Transaction::new([Compare::absent(key), guard], [put]);
        upload.commit_with(&self.catalog, transaction).await
    }
}
