//! Lets a history continue after the loss of its files, or of segments that its records name. It
//! then counts as incomplete through the last affected version, so no feed passes the loss silently.

use std::collections::HashSet;

use pinrank_catalog::{Compare, Operation, Transaction, encode_record};
use pinrank_core::{Error, FileId, Result, TableId};

use super::indexer::LossPolicy;
use super::run::Run;
use crate::Tables;
use crate::keys::TableKeys;

impl Tables {
    /// Removes the parts that are among `lost_files`, and indexes all records without their lost rows.
    pub(crate) async fn discard_lost_history(
        &self,
        table_id: TableId,
        lost_files: &HashSet<FileId>,
    ) -> Result<()> {
        let keys = TableKeys(table_id);
        for (key, (run, revision)) in &*self.read_history_view(table_id).await?.runs {
            let (lost, kept) =
                run.list_files().partition::<Vec<_>, _>(|file| lost_files.contains(&file.id));
            if lost.is_empty() {
                continue;
            }
            let mut progress = self.read_history_view(table_id).await?.progress;
            let compares = [
                Compare::mod_revision(key, *revision),
                progress.compare_revision(keys),
                keys.compare_not_dropped(),
            ];
            let mut operations = self.storage().create_tombstones(&lost);
            if run.merge.is_some() {
                // The merge starts again from its inputs.
                operations.extend(self.storage().create_tombstones(&kept));
                operations.push(Operation::delete(key));
            } else {
                let mut run = Run::clone(run);
                run.parts.retain(|part| part.get_file().is_none_or(|file| kept.contains(&file)));
                progress.unrecorded_version = progress.unrecorded_version.max(run.last_version);
                operations.push(Operation::put(key, encode_record(&run)));
                operations.push(Operation::put(keys.progress_key(), encode_record(&progress)));
            }
            if !self
                .catalog()
                .transact_idempotent(Transaction::new(compares, operations))
                .await?
                .succeeded
            {
                return Err(Error::unavailable("the history has changed; repeat the call"));
            }
        }
        self.index_records(table_id, u64::MAX, LossPolicy::Skip).await
    }
}
