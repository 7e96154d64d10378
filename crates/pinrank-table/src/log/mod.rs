//! A table's history in the catalog: one entry for each version, and checkpoints.

mod append;
mod checkpoint;
mod checkpoint_delta;
mod entry;
mod format;
mod payload;
mod state;

use std::ops::RangeInclusive;

use futures::stream::{self, BoxStream};
use futures::{StreamExt, TryStreamExt};
use pinrank_catalog::{Catalog, KeyValue, RangeQuery, Revision};
use pinrank_core::{Error, Result, SnapshotId, TableId};
use pinrank_storage::Storage;
use serde::{Deserialize, Serialize};

pub use self::append::{PreparedAppend, compare_head};
pub(crate) use self::checkpoint::CheckpointRecord;
pub use self::entry::{LogEntry, PatchEdit};
pub use self::format::PayloadFormat;
pub(crate) use self::payload::{MAX_INLINE_BYTES, Payload, PayloadUpload};
pub(crate) use self::state::TableState;
use crate::VersionSummary;
use crate::keys::TableKeys;

/// The number of log records in memory at once: at most 16 MiB, or 80 MiB of the longest takedowns.
const PAGE_RECORD_COUNT: u64 = 256;
/// A read of at most this many current records usually has a query waiting for it.
const MAX_URGENT_RECORD_COUNT: u64 = 16;

/// The catalog value of a commit.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct LogRecord {
    pub id: SnapshotId,
    pub summary: VersionSummary,
    pub payload: Payload<LogEntry>,
}

/// Uncached access to the stored history of one table.
#[derive(Clone)]
pub(crate) struct TableLog {
    pub catalog: Catalog,
    pub storage: Storage,
    pub keys: TableKeys,
}

impl TableLog {
    pub fn table_id(&self) -> TableId {
        self.keys.0
    }

    /// Streams the records of `versions`, as of `revision` if given. A record that is absent,
    /// because the log was trimmed, is `SNAPSHOT_EXPIRED`.
    pub fn read_records(
        &self,
        versions: RangeInclusive<u64>,
        revision: Option<Revision>,
    ) -> BoxStream<'_, Result<LogRecord>> {
        let last_version = *versions.end();
        stream::iter(versions.step_by(PAGE_RECORD_COUNT as usize))
            .then(move |start| {
                self.read_page(start, last_version.min(start + PAGE_RECORD_COUNT - 1), revision)
            })
            .map_ok(|page| stream::iter(page).map(|entry| entry.decode()))
            .try_flatten()
            .boxed()
    }

    async fn read_page(
        &self,
        first_version: u64,
        last_version: u64,
        revision: Option<Revision>,
    ) -> Result<Vec<KeyValue>> {
        let query = RangeQuery::new(self.keys.log_range(first_version..=last_version));
        let query = RangeQuery { revision, ..query };
        let is_urgent =
            revision.is_none() && last_version - first_version < MAX_URGENT_RECORD_COUNT;
        let entries = if is_urgent {
            self.catalog.read_small_range(query).await?.entries
        } else {
            self.catalog.read_large_values(query).await?.entries
        };
        if entries.len() as u64 <= last_version - first_version {
            return Err(Error::snapshot_expired(format!(
                "the log of table {} no longer has versions {first_version} to {last_version}",
                self.table_id()
            )));
        }
        Ok(entries)
    }
}
