//! The catalog keys of a history at one revision.

use std::collections::BTreeMap;
use std::ops::RangeInclusive;
use std::sync::Arc;

use futures::TryStreamExt;
use futures::future::try_join_all;
use pinrank_catalog::{KeyRange, KeyValue, Operation, RangeQuery, Revision, Transaction};
use pinrank_core::{Error, FileRef, Result, TableId};
use pinrank_storage::Storage;

use super::entry::{Entry, Key};
use super::indexer::Progress;
use super::record::CommitRecord;
use super::run::{KeyRanges, Run, merge_streams};
use crate::Tables;
use crate::keys::TableKeys;

pub(super) struct HistoryView {
    storage: Storage,
    pub progress: Progress,
    /// The complete runs and the merges by catalog key, each with its modification revision.
    pub runs: BTreeMap<String, (Arc<Run>, Revision)>,
}

impl HistoryView {
    /// Returns whether the `later` view lacks one of these runs, whose files may then be deleted.
    pub fn has_replaced_run(&self, later: &Self) -> bool {
        self.runs.keys().any(|key| !later.runs.contains_key(key))
    }

    /// Reads at least the first `limit` entries in `ranges`, or all if there are fewer. It may omit
    /// those of versions before `first_version`.
    pub async fn read_entries(
        &self,
        ranges: impl IntoIterator<Item = RangeInclusive<Key>>,
        first_version: u64,
        limit: usize,
    ) -> Result<Vec<Entry>> {
        let ranges = KeyRanges::from_iter(ranges.into_iter().filter(|range| !range.is_empty()));
        let mut streams = Vec::new();
        for (run, _) in self.runs.values() {
            if run.merge.is_none() && run.last_version >= first_version {
                streams.push(run.read_entries(&self.storage, &ranges));
            }
        }
        let (mut batches, mut entries) = (merge_streams(streams), Vec::new());
        while entries.len() < limit
            && let Some(mut batch) = batches.try_next().await?
        {
            entries.append(&mut batch);
        }
        Ok(entries)
    }
}

impl Tables {
    /// It costs one catalog read, and one for each run that is new to this node.
    pub(super) async fn read_history_view(&self, table_id: TableId) -> Result<HistoryView> {
        let keys = TableKeys(table_id);
        let listing = RangeQuery::new(KeyRange::prefix(keys.run_prefix())).with_keys_only();
        let reads = [Operation::get(keys.progress_key()), Operation::Get(listing)];
        let result = self.catalog().transact(Transaction::new([], reads)).await?;
        let runs = result.reads[1].entries.iter().map(|entry| async {
            let run = self.load_run(entry, result.revision).await?;
            Ok::<_, Error>((entry.key.clone(), (run, entry.mod_revision)))
        });
        Ok(HistoryView {
            storage: self.storage().clone(),
            progress: Progress::decode(result.get_entry(0))?,
            runs: try_join_all(Vec::from_iter(runs)).await?.into_iter().collect(),
        })
    }

    async fn load_run(&self, listed: &KeyValue, revision: Revision) -> Result<Arc<Run>> {
        let (cache, cache_key) =
            (&self.inner.histories.runs, (listed.key.clone(), listed.mod_revision));
        if let Some(run) = cache.get(&cache_key) {
            return Ok(run);
        }
        let query = RangeQuery::new(KeyRange::key(&listed.key)).with_revision(revision);
        let entry = self.catalog().read_range(query).await?.entries.pop().ok_or_else(|| {
            Error::unavailable(format!("catalog key '{}' is listed but absent", listed.key))
        })?;
        let run: Arc<Run> = Arc::new(entry.decode_record()?);
        if run.merge.is_none() {
            cache.insert(cache_key, run.clone());
        }
        Ok(run)
    }

    /// Lists the files of a table's history. A file never passes from a record to a run.
    pub(crate) async fn list_history_files(&self, table_id: TableId) -> Result<Vec<FileRef>> {
        let mut files = Vec::new();
        for entry in self.catalog().list(&TableKeys(table_id).record_prefix()).await?.entries {
            files.extend(entry.decode_record::<CommitRecord>()?.writes.get_file());
        }
        for (run, _) in self.read_history_view(table_id).await?.runs.values() {
            files.extend(run.list_files());
        }
        Ok(files)
    }
}
