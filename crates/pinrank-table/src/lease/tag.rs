//! Names that retain a version until they are deleted.

use bytes::Bytes;
use pinrank_catalog::{Compare, KeyValue, Operation, Transaction, encode_value};
use pinrank_core::api::TagInfo;
use pinrank_core::{Error, Result, SnapshotId, TableId};
use serde::{Deserialize, Serialize};

use super::SnapshotSelector;
use super::hold::{Hold, Holder};
use crate::keys::{TableKeys, parse_key_suffix, validate_name};
use crate::{TableSelector, Tables};

#[derive(Serialize, Deserialize)]
struct TagRecord {
    snapshot: SnapshotId,
    /// Lets the creator recognize its own write after a lost reply.
    nonce: u64,
}

impl Tables {
    /// Tags `version` of `table`, or the newest version if `version` is `None`.
    pub async fn create_tag(
        &self,
        table: impl Into<TableSelector<'_>>,
        tag: &str,
        version: Option<u64>,
    ) -> Result<TagInfo> {
        let selector = version.map_or(SnapshotSelector::Latest, SnapshotSelector::Version);
        let table @ TableSelector { name, .. } = table.into();
        let pin = self.pin_selected_table(table, selector).await?;
        let snapshot = pin.snapshot().id;
        let log = self.open_log(snapshot.table_id);
        let entries = create_tag_entries(tag, snapshot)?;
        let (key, record) = &entries[0];
        loop {
            // Rewriting the state keeps a delayed duplicate from reviving the tag after its deletion.
            let (state, revision) = log.read_state().await?;
            if let Some(existing) = self.inner.reader.read_value::<TagRecord>(key.clone()).await? {
                return Err(Error::already_exists(format!(
                    "tag '{tag}' of table '{name}' already names version {}",
                    existing.snapshot.version
                )));
            }
            let mut transaction = log.create_state_update(&state, revision);
            transaction.compares.push(log.create_version_guard(snapshot.version).await?);
            transaction
                .success
                .extend(entries.clone().map(|(key, value)| Operation::put(key, value)));
            let has_record = |entry: &KeyValue| Ok(entry.value == record);
            if self.commit_state_update(transaction, key, has_record).await? {
                break;
            }
        }
        Ok(TagInfo { tag: tag.to_owned(), version: snapshot.version })
    }

    /// Deletes a tag of `table`.
    pub async fn delete_tag(&self, table: impl Into<TableSelector<'_>>, tag: &str) -> Result<()> {
        let table @ TableSelector { name, .. } = table.into();
        let key = format_tag_key(self.read_selected_head(table).await?.table_id, tag)?;
        let entry =
            self.catalog().get(&key).await?.ok_or_else(|| create_missing_error(name, tag))?;
        let snapshot = entry.decode::<TagRecord>()?.snapshot;
        let hold = Hold { snapshot, holder: Holder::Tag(tag.to_owned()) };
        let transaction = Transaction::new(
            [Compare::mod_revision(&key, entry.mod_revision)],
            [Operation::delete(&key), Operation::delete(hold.format_key())],
        );
        // Tags are never modified, so a failed comparison also means that this one was deleted.
        self.catalog().transact_idempotent(transaction).await.map(drop)
    }

    /// Lists the tags of table `name`, by name.
    pub async fn list_tags(&self, name: &str) -> Result<Vec<TagInfo>> {
        self.read_tags(self.read_head(name).await?.table_id).await
    }

    pub(crate) async fn read_tags(&self, table_id: TableId) -> Result<Vec<TagInfo>> {
        let entries = self.catalog().list(&TableKeys(table_id).tag_prefix()).await?.entries;
        let tags = entries.iter().map(|entry| {
            let version = entry.decode::<TagRecord>()?.snapshot.version;
            Ok(TagInfo { tag: parse_key_suffix(&entry.key)?, version })
        });
        tags.collect()
    }

    pub(super) async fn resolve_tag(
        &self,
        name: &str,
        table_id: TableId,
        tag: &str,
    ) -> Result<SnapshotId> {
        let key = format_tag_key(table_id, tag)?;
        let record = self.inner.reader.read_value::<TagRecord>(key).await?;
        Ok(record.ok_or_else(|| create_missing_error(name, tag))?.snapshot)
    }
}

/// Returns the keys and values of a new tag: its record, and its hold.
pub(crate) fn create_tag_entries(tag: &str, snapshot: SnapshotId) -> Result<[(String, Bytes); 2]> {
    let record = TagRecord { snapshot, nonce: rand::random() };
    let hold = Hold { snapshot, holder: Holder::Tag(tag.to_owned()) };
    let key = format_tag_key(snapshot.table_id, tag)?;
    Ok([(key, encode_value(&record)), (hold.format_key(), encode_value(&hold))])
}

fn format_tag_key(table_id: TableId, tag: &str) -> Result<String> {
    validate_name("tag", tag)?;
    Ok(TableKeys(table_id).tag_prefix() + tag)
}

fn create_missing_error(name: &str, tag: &str) -> Error {
    Error::not_found(format!("table '{name}' has no tag '{tag}'"))
}
