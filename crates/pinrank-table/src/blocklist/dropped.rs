//! Keeps the bars of a dropped table until an admin discards them.
//!
//! The drop creates a record. Before the table is collected, its bars are copied to that record.
//! Until then they are replayed from its log, so an unreadable file delays the collection: it may
//! only be offline. See journal/dropped-takedowns.md.

use std::cmp::Reverse;
use std::sync::Arc;

use bytes::Bytes;
use chrono::{DateTime, Utc};
use pinrank_catalog::{
    Compare, FormatLevel, KeyValue, Operation, Revision, Transaction, encode_record,
};
use pinrank_core::api::{DroppedTable, TakedownGap};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, FileRef, Result, TableId};
use pinrank_storage::UploadKind;
use serde::{Deserialize, Serialize};

use super::{BlocklistFile, DroppedBlocklist, LoadedBlocklist};
use crate::Tables;
use crate::keys::{DROPPED_TABLE_PREFIX, TableKeys, parse_key_suffix};
use crate::log::{MAX_INLINE_BYTES, PayloadUpload};

#[derive(Serialize, Deserialize)]
pub(crate) struct DroppedRecord {
    pub name: String,
    dropped_at: DateTime<Utc>,
    /// `None` until the bars are copied.
    stored: Option<StoredBlocklist>,
}

#[derive(Serialize, Deserialize)]
struct StoredBlocklist {
    id_count: u64,
    location: Location,
}

/// Where the contents of a bar file are.
#[derive(Serialize, Deserialize)]
enum Location {
    Inline(Bytes),
    File(FileRef),
}

impl DroppedRecord {
    /// Returns the operation with which the drop of table `name` creates its record.
    pub fn create_put(keys: TableKeys, name: &str) -> Operation {
        let record = Self { name: name.to_owned(), dropped_at: Utc::now(), stored: None };
        Operation::put(keys.dropped_key(), encode_record(&record))
    }

    fn get_file(&self) -> Option<FileRef> {
        match self.stored.as_ref()?.location {
            Location::Inline(_) => None,
            Location::File(file) => Some(file),
        }
    }
}

impl Tables {
    /// Returns the bars that table `name` with `table_id` had when it was dropped.
    pub async fn load_dropped_blocklist(
        &self,
        name: &str,
        table_id: TableId,
    ) -> Result<DroppedBlocklist> {
        let mut replayed = None;
        loop {
            let (record, _) = self.read_dropped_record(name, table_id).await?;
            // A replay is valid only if no collection has started beside it.
            let file = match (record.stored.map(|stored| stored.location), replayed) {
                (Some(Location::Inline(bytes)), _) => Arc::new(BlocklistFile::decode(&bytes)?),
                (Some(Location::File(file)), _) => {
                    self.inner.blocklist_files.read_file(self.storage(), file).await?
                }
                (None, Some(blocklist)) => return Ok(blocklist),
                (None, None) => {
                    replayed = Some(self.replay_blocklist(table_id).await?);
                    continue;
                }
            };
            return Ok(DroppedBlocklist {
                blocklist: LoadedBlocklist { blocklist: Arc::default(), file },
                gap: None,
            });
        }
    }

    /// Lists the dropped tables whose bars are kept, newest first.
    pub async fn list_dropped_tables(&self) -> Result<Vec<DroppedTable>> {
        let mut tables = Vec::new();
        for entry in self.catalog().list(DROPPED_TABLE_PREFIX).await?.entries {
            tables.extend(self.describe_dropped_table(&entry).await?);
        }
        tables.sort_by_key(|table| Reverse(table.dropped_at));
        Ok(tables)
    }

    /// Returns `None` if the table of the record `entry` had no bars, or they were discarded.
    pub(crate) async fn describe_dropped_table(
        &self,
        entry: &KeyValue,
    ) -> Result<Option<DroppedTable>> {
        let table_id = parse_key_suffix(&entry.key)?;
        let DroppedRecord { name, dropped_at, stored } = entry.decode_record()?;
        let (id_count, gap) = match stored {
            Some(stored) => (stored.id_count, None),
            None => match self.load_dropped_blocklist(&name, table_id).await {
                Err(error) if error.code == ErrorCode::NotFound => (0, None),
                outcome => {
                    let DroppedBlocklist { blocklist, gap } = outcome?;
                    (run_blocking(move || Ok(blocklist.count_ids() as u64)).await?, gap)
                }
            },
        };
        let table = DroppedTable { table: name, table_id, dropped_at, id_count, gap };
        Ok((id_count > 0 || table.gap.is_some()).then_some(table))
    }

    /// Deletes the kept bars of table `name` with `table_id`, and lets its files be collected.
    pub async fn discard_dropped_blocklist(&self, name: &str, table_id: TableId) -> Result<()> {
        let mut stored = Some(self.read_dropped_record(name, table_id).await?);
        while let Some((record, revision)) = stored
            && !self.delete_dropped_record(table_id, &record, revision).await?
        {
            stored = self.find_dropped_record(table_id).await?;
        }
        self.start_dropped_table_collection();
        self.storage().apply_tombstones().await.map(drop)
    }

    /// Copies the bars of a dropped table to its record. The table may be collected after `Ok`.
    pub(crate) async fn store_dropped_blocklist(&self, table_id: TableId) -> Result<()> {
        while let Some((record, revision)) = self.find_dropped_record(table_id).await?
            && record.stored.is_none()
        {
            let DroppedBlocklist { blocklist, gap } = self.replay_blocklist(table_id).await?;
            if let Some(TakedownGap { cause, .. }) = gap {
                if self.find_dropped_record(table_id).await?.is_some_and(|new| new.1 == revision) {
                    return Err(Error::unavailable(format!(
                        "the files of dropped table '{}' with ID {table_id} remain until its \
                         takedowns are readable or discarded: {cause}",
                        record.name
                    )));
                }
                continue;
            }
            let encode_blocklist =
                move || Ok((blocklist.count_ids() as u64, blocklist.encode_file()?));
            let (id_count, bytes) = run_blocking(encode_blocklist).await?;
            if id_count == 0 {
                self.delete_dropped_record(table_id, &record, revision).await?;
                continue;
            }
            let (location, upload) = self.write_blocklist_contents(bytes).await?;
            let record =
                DroppedRecord { stored: Some(StoredBlocklist { id_count, location }), ..record };
            let key = TableKeys(table_id).dropped_key();
            let put = Operation::put(&key, encode_record(&record));
            let transaction = Transaction::new([Compare::mod_revision(key, revision)], [put]);
            upload.commit_with(self.catalog(), transaction).await?;
        }
        Ok(())
    }

    /// Lists the files of the kept bars.
    pub(crate) async fn list_dropped_blocklist_files(&self) -> Result<Vec<FileRef>> {
        let mut files = Vec::new();
        for entry in self.catalog().list(DROPPED_TABLE_PREFIX).await?.entries {
            files.extend(entry.decode_record::<DroppedRecord>()?.get_file());
        }
        Ok(files)
    }

    async fn write_blocklist_contents(&self, bytes: Bytes) -> Result<(Location, PayloadUpload)> {
        if bytes.len() <= MAX_INLINE_BYTES {
            return Ok((Location::Inline(bytes), PayloadUpload(None)));
        }
        // The storage controller of release 0.2.0 would delete the file as an orphan.
        let feature = "deleting the files of a dropped table with many takedowns";
        self.catalog().require_format_level(FormatLevel::RELEASE_0_3, feature).await?;
        let upload = self.storage().begin_upload().await?.with_kind(UploadKind::Metadata);
        Ok((Location::File(upload.write_file(bytes).await?), PayloadUpload(Some(upload))))
    }

    async fn read_dropped_record(
        &self,
        name: &str,
        table_id: TableId,
    ) -> Result<(DroppedRecord, Revision)> {
        let stored = self.find_dropped_record(table_id).await?;
        stored.filter(|(record, _)| record.name == name).ok_or_else(|| {
            Error::not_found(format!(
                "no takedowns are kept for a dropped table '{name:.255}' with ID {table_id}"
            ))
        })
    }

    async fn find_dropped_record(
        &self,
        table_id: TableId,
    ) -> Result<Option<(DroppedRecord, Revision)>> {
        let entry = self.catalog().get(&TableKeys(table_id).dropped_key()).await?;
        entry.map(|entry| Ok((entry.decode_record()?, entry.mod_revision))).transpose()
    }

    /// Returns false if the record is no longer at `revision`.
    async fn delete_dropped_record(
        &self,
        table_id: TableId,
        record: &DroppedRecord,
        revision: Revision,
    ) -> Result<bool> {
        let keys = TableKeys(table_id);
        let mut operations = self.storage().create_tombstones(record.get_file().as_slice());
        operations.extend([keys.dropped_key(), keys.lineage_key()].map(Operation::delete));
        let compares = [Compare::mod_revision(keys.dropped_key(), revision)];
        let result = self.catalog().transact_idempotent(Transaction::new(compares, operations));
        Ok(result.await?.succeeded)
    }
}
