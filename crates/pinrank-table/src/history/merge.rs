//! Merges runs of similar size. Each step writes one part, so a merge of any size has bounded memory,
//! resumes on another node, and keeps no upload open for which an erasure would wait.

use std::collections::BTreeMap;

use futures::TryStreamExt;
use pinrank_catalog::{Compare, Operation, Revision, Transaction, encode_record};
use pinrank_core::memory_pool::{Consumer, MemoryPool};
use pinrank_core::{Error, Result, TableId};
use pinrank_storage::UploadKind;

use super::entry::Key;
use super::run::{KeyRanges, MergeState, PartWriter, Run, merge_streams};
use super::view::HistoryView;
use crate::Tables;
use crate::keys::TableKeys;

const INPUT_RUN_COUNT: usize = 8;
/// All runs with fewer than [`INPUT_RUN_COUNT`] times this many entries are at the lowest level.
const MIN_LEVEL_ENTRY_COUNT: u64 = 64;
/// The output of larger inputs would have too many parts for one catalog value.
const MAX_INPUT_ENTRY_COUNT: u64 = 1 << 30;
const TARGET_PART_ENTRY_COUNT: u64 = if cfg!(test) { 3000 } else { 2 << 20 };
const TARGET_PART_BYTES: usize = 32 << 20;
/// The part, and the batches of the inputs. Only the merge of runs with files reserves it.
const STEP_BYTES: usize = 2 * TARGET_PART_BYTES;

impl Tables {
    /// Takes one step of each merge that is due. Returns whether there was one.
    pub(crate) async fn merge_history(&self, table_id: TableId) -> Result<bool> {
        let (keys, view) = (TableKeys(table_id), self.read_history_view(table_id).await?);
        let mut levels = BTreeMap::<u32, Vec<(u64, &String)>>::new();
        for (key, (run, _)) in &*view.runs {
            if run.merge.is_none() && run.entry_count < MAX_INPUT_ENTRY_COUNT {
                let level = run.entry_count.max(MIN_LEVEL_ENTRY_COUNT).ilog(INPUT_RUN_COUNT as u64);
                levels.entry(level).or_default().push((run.last_version, key));
            }
        }
        // The inputs of a running merge stay at their level until it ends.
        levels.retain(|_, runs| runs.len() >= INPUT_RUN_COUNT);
        let mut outcome = Ok(!levels.is_empty());
        for (level, mut runs) in levels {
            let key = keys.merge_key(level);
            let (output, revision) = match view.runs.get(&key) {
                Some((output, revision)) => (Run::clone(output), *revision),
                None => {
                    runs.sort();
                    let inputs = runs[..INPUT_RUN_COUNT].iter().map(|(_, key)| (*key).clone());
                    let state = MergeState { input_keys: inputs.collect(), next_key: Key::MIN };
                    (Run { merge: Some(state), ..Run::default() }, 0)
                }
            };
            // An unreadable run must not stop the merges of the other levels.
            let step = self.take_merge_step(keys, &view, (key, revision), output);
            outcome = Box::pin(step).await.and(outcome);
        }
        // Another node may have completed a merge, and deleted the files that a step was reading.
        if outcome.is_err() && view.has_replaced_run(&self.read_history_view(table_id).await?) {
            return Ok(true);
        }
        outcome
    }

    async fn take_merge_step(
        &self,
        keys: TableKeys,
        view: &HistoryView,
        (merge_key, revision): (String, Revision),
        mut output: Run,
    ) -> Result<()> {
        let MergeState { input_keys, next_key } = output.merge.take().ok_or_else(|| {
            Error::data_corrupted(format!("catalog key '{merge_key}' has no merge"))
        })?;
        let (mut streams, mut input_files) = (Vec::new(), Vec::new());
        let ranges = KeyRanges::from([next_key.select_remaining()]);
        for key in &input_keys {
            let (run, _) = view.runs.get(key).ok_or_else(|| {
                Error::data_corrupted(format!("the input '{key}' of a merge is absent"))
            })?;
            streams.push(run.read_entries(self.storage(), &ranges));
            input_files.extend(run.list_files());
            output.last_version = output.last_version.max(run.last_version);
        }
        let _reservation = match input_files.is_empty() {
            true => None,
            false => {
                let pool = MemoryPool::get_global();
                Some(pool.reserve_bytes(Consumer::HistorySteps, STEP_BYTES).await)
            }
        };
        let (mut batches, mut writer) = (merge_streams(streams), PartWriter::default());
        while let Some(entries) = batches.try_next().await? {
            if writer.entry_count >= TARGET_PART_ENTRY_COUNT
                || writer.count_bytes() >= TARGET_PART_BYTES
            {
                let (input_keys, next_key) = (input_keys.clone(), entries[0].key.clone());
                output.merge = Some(MergeState { input_keys, next_key });
                break;
            }
            writer = writer.append_entries(entries).await?;
        }
        drop(batches);
        output.entry_count += writer.entry_count;
        // No collection waits for a merge, so it must not use the reserve of a full disk.
        let (part, upload) =
            writer.finish(&self.storage().for_table(keys.0), UploadKind::Insert).await?;
        output.parts.extend(part);

        let mut compares = Vec::from_iter(input_keys.iter().map(Compare::present));
        compares.extend([Compare::mod_revision(&merge_key, revision), keys.compare_not_dropped()]);
        let mut operations = Vec::new();
        if output.merge.is_some() {
            operations.push(Operation::put(merge_key, encode_record(&output)));
        } else {
            operations.push(Operation::put(keys.generate_run_key(), encode_record(&output)));
            operations.extend(input_keys.into_iter().chain([merge_key]).map(Operation::delete));
            operations.extend(self.storage().create_tombstones(&input_files));
        }
        self.commit_history_step(Transaction::new(compares, operations), upload).await.map(drop)
    }
}
