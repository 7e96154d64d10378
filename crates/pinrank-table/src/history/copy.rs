//! Copies a table's history for its restore from a backup.

use bytes::Bytes;
use pinrank_catalog::{KeyRange, RangeQuery, encode_record};
use pinrank_core::{Result, TableId};

use super::record::CommitRecord;
use super::run::Run;
use crate::backup::FileRenaming;
use crate::keys::{TableKeys, parse_key_suffix};
use crate::log::{Payload, PayloadUpload, TableLog};
use crate::{PayloadFormat, Tables};

impl Tables {
    /// Returns the keys and values that give `target` the history of `table_id`. It omits unfinished
    /// merges, which start again.
    pub(crate) async fn copy_history(
        &self,
        table_id: TableId,
        target: &TableLog,
        renaming: &FileRenaming,
        upload: &mut PayloadUpload,
    ) -> Result<Vec<(String, Bytes)>> {
        let (keys, mut entries) = (TableKeys(table_id), Vec::new());
        let progress = self.catalog().get(&keys.progress_key()).await?;
        entries.extend(progress.map(|entry| (target.keys.progress_key(), entry.value)));
        for entry in self.catalog().list(&keys.run_prefix()).await?.entries {
            let mut run: Run = entry.decode_record()?;
            if run.merge.is_none() {
                run.parts.iter_mut().try_for_each(|part| part.rename_file(renaming))?;
                entries.push((target.keys.generate_run_key(), encode_record(&run)));
            }
        }
        let query = RangeQuery::new(KeyRange::prefix(keys.record_prefix()));
        for entry in self.catalog().read_large_values(query).await?.entries {
            let mut record: CommitRecord = entry.decode_record()?;
            let mut writes = record.writes.read(self.storage()).await?;
            writes.iter_mut().try_for_each(|write| write.rows.rename_files(renaming))?;
            record.writes = Payload::from_bytes(&target.storage, writes.encode(), upload).await?;
            let key = target.keys.record_key(parse_key_suffix(&entry.key)?);
            entries.push((key, encode_record(&record)));
        }
        Ok(entries)
    }
}
