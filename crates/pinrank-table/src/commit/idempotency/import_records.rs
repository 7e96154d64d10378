//! The request records of the chunks that release 0.2.0 imports, which its command still writes during
//! an upgrade. They last until an hour after it releases them, or until the table is dropped.

use std::collections::HashSet;

use pinrank_catalog::{KeyRange, MAX_TRANSACTION_OPERATIONS, RangeQuery, Transaction};
use pinrank_core::api::{IMPORT_REQUEST_ID_PREFIX, MAX_LISTED_REQUEST_IDS};
use pinrank_core::{Error, Result, TableId};

use super::request_log::{RECORDS_PER_READ, RELEASE_PREFIX, RequestId, RequestKey};
use crate::keys::TableKeys;
use crate::{TableSelector, Tables};

impl Tables {
    /// Returns those of `request_ids` that have a record.
    pub async fn list_import_records(
        &self,
        table: TableSelector<'_>,
        request_ids: Vec<String>,
    ) -> Result<Vec<String>> {
        let mut has_record = Vec::new();
        for keys in self.create_import_keys(table, &request_ids).await?.chunks(RECORDS_PER_READ) {
            let reads = Vec::from_iter(keys.iter().map(RequestKey::get_record));
            let result = self.catalog().transact(Transaction::new([], reads)).await?;
            has_record.extend(result.reads.iter().map(|read| !read.entries.is_empty()));
        }
        let pairs = request_ids.into_iter().zip(has_record);
        Ok(pairs.filter_map(|(request_id, has_record)| has_record.then_some(request_id)).collect())
    }

    /// Starts the expiry of the records of `request_ids`. Until then they stop delayed attempts.
    pub async fn release_import_records(
        &self,
        table: TableSelector<'_>,
        request_ids: &[String],
    ) -> Result<()> {
        let keys = self.create_import_keys(table, request_ids).await?;
        self.release_records(HashSet::from_iter(keys)).await
    }

    /// Returns the keys of the records of the table's unfinished imports.
    pub(in crate::commit) async fn list_unreleased_records(
        &self,
        table_id: TableId,
    ) -> Result<HashSet<RequestKey>> {
        let prefix = format!("{}imports/", TableKeys(table_id).table_prefix());
        let create_query = |prefix| RangeQuery::new(KeyRange::prefix(prefix)).with_keys_only();
        let records = self.catalog().read_range(create_query(prefix.clone())).await?;
        let mut keys =
            HashSet::from_iter(records.entries.into_iter().map(|entry| RequestKey(entry.key)));
        if !keys.is_empty() {
            let query = create_query(format!("{RELEASE_PREFIX}{prefix}"));
            for entry in
                self.catalog().read_range(query.with_revision(records.revision)).await?.entries
            {
                keys.remove(&RequestKey(entry.key[RELEASE_PREFIX.len()..].to_owned()));
            }
        }
        Ok(keys)
    }

    /// `keys` is a set, because etcd refuses a transaction that writes a key twice.
    pub(in crate::commit) async fn release_records(&self, keys: HashSet<RequestKey>) -> Result<()> {
        for keys in Vec::from_iter(keys).chunks(MAX_TRANSACTION_OPERATIONS) {
            let now_ms = self.clock().now_ms();
            let puts = Vec::from_iter(keys.iter().map(|key| key.put_release(now_ms)));
            self.catalog().transact_idempotent(Transaction::new([], puts)).await?;
        }
        Ok(())
    }

    async fn create_import_keys(
        &self,
        table: TableSelector<'_>,
        request_ids: &[String],
    ) -> Result<Vec<RequestKey>> {
        if request_ids.len() > MAX_LISTED_REQUEST_IDS
            || !request_ids.iter().all(|text| text.starts_with(IMPORT_REQUEST_ID_PREFIX))
        {
            return Err(Error::invalid_argument(format!(
                "request_ids must have at most {MAX_LISTED_REQUEST_IDS} values, each with the prefix '{IMPORT_REQUEST_ID_PREFIX}'"
            )));
        }
        let table_id = self.read_selected_head(table).await?.table_id;
        let request_ids = request_ids.iter().map(|text| RequestId::new(Some(text.clone())));
        request_ids.map(|request_id| Ok(RequestKey::new(table_id, &request_id?))).collect()
    }
}
