//! The permanent record of a table's writes. It has no row values, so it outlives retention and
//! erasures. See journal/history.md.
//!
//! 1. Each commit stores a `record` of its writes in its own transaction. A record names rows by ID,
//!    by segment and position, or by the patch file that has their IDs.
//! 2. The `indexer` replaces records by a sorted `run` of `entry` values. The floor never passes a
//!    version that has a record, so the files that a record names exist.
//! 3. `merge` combines runs of similar size, so their number is logarithmic in that of the entries.
//! 4. A `query` or the `feed` indexes the records up to the head, and then reads a `view` of the runs.

mod copy;
mod entry;
mod feed;
mod indexer;
mod lifted_bars;
mod loss;
mod merge;
mod position;
mod query;
mod record;
mod row_ids;
mod run;
mod selection;
#[cfg(test)]
mod tests;
mod token_names;
mod view;

use std::sync::Arc;
use std::time::Duration;

use moka::sync::Cache;
use pinrank_catalog::{
    Compare, CompareOperator, CompareTarget, Revision, Transaction, encode_value,
};
use pinrank_core::{Result, TableId, TokenId};
use tokio::sync::Mutex;

pub use self::feed::parse_cursor_version;
pub(crate) use self::record::{ChangedRows, PatchFileRows, PreparedRecord, WriteRecord};
pub use self::token_names::{ISSUED_TOKEN_PREFIX, keep_token_name};
use self::view::Runs;
use crate::Tables;
use crate::commit::MAX_CONFIRMATION_AGE;
use crate::keys::TableKeys;
use crate::log::PayloadUpload;

/// How long a node keeps the state of a history that it does not use.
const IDLE_TIMEOUT: Duration = Duration::from_secs(600);

/// What one node keeps of all histories.
pub(crate) struct Histories {
    /// Serializes this node's indexing of each table.
    indexer_locks: Cache<TableId, Arc<Mutex<()>>>,
    /// Those of the last view of each table.
    runs: Cache<TableId, Arc<Mutex<Arc<Runs>>>>,
    /// A token without a name has an empty one. No name changes.
    token_names: Cache<TokenId, String>,
}

impl Histories {
    pub fn new() -> Self {
        Self {
            indexer_locks: Cache::builder().time_to_idle(IDLE_TIMEOUT).build(),
            runs: Cache::builder().time_to_idle(IDLE_TIMEOUT).build(),
            token_names: Cache::builder().time_to_idle(IDLE_TIMEOUT).build(),
        }
    }
}

impl Tables {
    /// Commits `transaction` with `upload`. Returns its revision, or `None` if a comparison failed.
    async fn commit_history_step(
        &self,
        transaction: Transaction,
        upload: PayloadUpload,
    ) -> Result<Option<Revision>> {
        if let Some(ticket) = upload.create_ticket() {
            self.storage().confirm_replicas(&ticket, MAX_CONFIRMATION_AGE).await?;
        }
        let result = self.catalog().transact_idempotent(upload.attach_ticket(transaction)).await?;
        Ok(result.succeeded.then(|| {
            upload.mark_committed();
            result.revision
        }))
    }
}

impl TableKeys {
    fn record_prefix(self) -> String {
        self.table_prefix() + "writes/records/"
    }

    fn record_key(self, version: u64) -> String {
        format!("{}{version:020}", self.record_prefix())
    }

    fn progress_key(self) -> String {
        self.table_prefix() + "writes/progress"
    }

    /// The prefix of the complete runs and of the merges.
    fn run_prefix(self) -> String {
        self.table_prefix() + "writes/runs/"
    }

    fn generate_run_key(self) -> String {
        format!("{}{:032x}", self.run_prefix(), rand::random::<u128>())
    }

    fn merge_key(self, level: u32) -> String {
        format!("{}merge-{level}", self.run_prefix())
    }

    /// Every step compares this, so the files of a dropped table's history do not change.
    fn compare_not_dropped(self) -> Compare {
        // A `false` from a build without checksums equals no operand. An absent key fails this too.
        let dropped_value = CompareTarget::Value(encode_value(&true));
        Compare::new(self.registry_key(), CompareOperator::NotEqual, dropped_value)
    }
}
