//! The catalog keys of a history at one revision.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_catalog::{KeyRange, KeyValue, Operation, RangeQuery, Revision, Transaction};
use pinrank_core::{Error, FileRef, Result, TableId};
use pinrank_storage::Storage;

use super::entry::{Entry, Key};
use super::indexer::Progress;
use super::record::CommitRecord;
use super::run::{KeyRanges, Run};
use super::selection::Selection;
use crate::Tables;
use crate::keys::TableKeys;

const CONCURRENT_LOAD_COUNT: usize = 32;

/// The complete runs and the merges by catalog key, each with its modification revision.
pub(super) type Runs = BTreeMap<String, (Arc<Run>, Revision)>;

pub(super) struct HistoryView {
    storage: Storage,
    pub progress: Progress,
    pub runs: Arc<Runs>,
}

impl HistoryView {
    /// Returns whether the `later` view lacks one of these runs, whose files may then be deleted.
    pub fn has_replaced_run(&self, later: &Self) -> bool {
        self.runs.keys().any(|key| !later.runs.contains_key(key))
    }

    /// Reads the entries in `ranges` that `selection` keeps. It may omit those of versions before
    /// `first_version`.
    pub async fn read_entries(
        &self,
        ranges: impl IntoIterator<Item = RangeInclusive<Key>>,
        first_version: u64,
        selection: Selection,
    ) -> Result<Vec<Entry>> {
        let ranges = KeyRanges::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        let runs = self.runs.values().map(|(run, _)| &**run);
        let runs = runs.filter(|run| run.merge.is_none() && run.last_version >= first_version);
        selection.read_runs(&self.storage, runs.collect(), ranges).await
    }
}

impl Tables {
    /// It costs one catalog read, and one for each run that is new to this node.
    pub(super) async fn read_history_view(&self, table_id: TableId) -> Result<HistoryView> {
        let keys = TableKeys(table_id);
        let listing = RangeQuery::new(KeyRange::prefix(keys.run_prefix())).with_keys_only();
        let reads = [Operation::get(keys.progress_key()), Operation::Get(listing)];
        let result = self.catalog().transact(Transaction::new([], reads)).await?;
        // Concurrent readers share one copy of each run, and the cache keeps none that was replaced.
        let cache = self.inner.histories.runs.get_with(table_id, Arc::default);
        let (mut cached, listing) = (cache.lock().await, &result.reads[1].entries);
        let find_run = |listed: &KeyValue| {
            let (run, revision) = cached.get(&listed.key)?;
            (*revision == listed.mod_revision).then(|| run.clone())
        };
        if cached.len() != listing.len() || listing.iter().any(|listed| find_run(listed).is_none())
        {
            let loads = Vec::from_iter(listing.iter().map(|listed| async {
                let run = match find_run(listed) {
                    Some(run) => run,
                    None => self.load_run(listed, result.revision).await?,
                };
                Ok::<_, Error>((listed.key.clone(), (run, listed.mod_revision)))
            }));
            let runs = stream::iter(loads).buffer_unordered(CONCURRENT_LOAD_COUNT).try_collect();
            *cached = Arc::new(runs.await?);
        }
        Ok(HistoryView {
            storage: self.storage().clone(),
            progress: Progress::decode(result.get_entry(0))?,
            runs: cached.clone(),
        })
    }

    async fn load_run(&self, listed: &KeyValue, revision: Revision) -> Result<Arc<Run>> {
        let query = RangeQuery::new(KeyRange::key(&listed.key)).with_revision(revision);
        let entry = self.catalog().read_range(query).await?.entries.pop().ok_or_else(|| {
            Error::unavailable(format!("catalog key '{}' is listed but absent", listed.key))
        })?;
        entry.decode_record().map(Arc::new)
    }

    /// Lists the files of a table's history. A file never passes from a record to a run.
    pub(crate) async fn list_history_files(&self, table_id: TableId) -> Result<Vec<FileRef>> {
        let mut files = Vec::new();
        let query = RangeQuery::new(KeyRange::prefix(TableKeys(table_id).record_prefix()));
        for entry in self.catalog().read_large_values(query).await?.entries {
            files.extend(entry.decode_record::<CommitRecord>()?.writes.get_file());
        }
        for (run, _) in self.read_history_view(table_id).await?.runs.values() {
            files.extend(run.list_files());
        }
        Ok(files)
    }
}
