//! Records which tables' exports a table has imported, so that an import finds the takedowns that
//! were made in any table with the same rows. See journal/dropped-takedowns.md.

use std::collections::BTreeMap;

use pinrank_catalog::{Compare, KeyValue, Operation, Transaction, encode_record};
use pinrank_core::api::{Lineage, RelatedTable};
use pinrank_core::{Result, TableId};

use crate::blocklist::DroppedRecord;
use crate::keys::{LINEAGE_PREFIX, TableKeys, parse_key_suffix};
use crate::log::TableState;
use crate::{TableSelector, Tables};

/// What remains of a table.
enum TableEntry {
    Existing { name: String },
    Dropped(KeyValue),
}

impl Tables {
    /// Returns what imports have recorded about `table`.
    pub async fn read_lineage(&self, table: TableSelector<'_>) -> Result<Lineage> {
        let key = TableKeys(self.read_selected_head(table).await?.table_id).lineage_key();
        self.catalog()
            .get(&key)
            .await?
            .map_or(Ok(Lineage::default()), |entry| entry.decode_record())
    }

    /// Adds `addition` to the lineage of `table`. No version in it decreases.
    pub async fn extend_lineage(&self, table: TableSelector<'_>, addition: &Lineage) -> Result<()> {
        let log = self.open_log(self.read_selected_head(table).await?.table_id);
        let key = log.keys.lineage_key();
        loop {
            let ((_, state_revision), entry) =
                tokio::try_join!(log.read_state(), self.catalog().get(&key))?;
            let stored: Lineage =
                entry.as_ref().map(KeyValue::decode_record).transpose()?.unwrap_or_default();
            let mut lineage = stored.clone();
            lineage.copied_version = lineage.copied_version.max(addition.copied_version);
            for (&table_id, &version) in &addition.sources {
                let stored_version = lineage.sources.entry(table_id).or_default();
                *stored_version = version.max(*stored_version);
            }
            lineage.sources.remove(&log.table_id());
            let compares = [
                Compare::mod_revision(&key, entry.map_or(0, |entry| entry.mod_revision)),
                Compare::mod_revision(log.keys.state_key(), state_revision),
            ];
            let transaction =
                Transaction::new(compares, [Operation::put(&key, encode_record(&lineage))]);
            if lineage == stored || self.catalog().transact_idempotent(transaction).await?.succeeded
            {
                return Ok(());
            }
        }
    }

    /// Lists the tables that are among `table_ids` or have a source among them, if they exist or
    /// their bars are kept.
    pub async fn list_related_tables(&self, table_ids: &[TableId]) -> Result<Vec<RelatedTable>> {
        let mut lineages =
            BTreeMap::from_iter(table_ids.iter().map(|&id| (id, Lineage::default())));
        for entry in self.catalog().list(LINEAGE_PREFIX).await?.entries {
            let (table_id, lineage): (_, Lineage) =
                (parse_key_suffix(&entry.key)?, entry.decode_record()?);
            if table_ids.iter().any(|id| *id == table_id || lineage.sources.contains_key(id)) {
                lineages.insert(table_id, lineage);
            }
        }
        let mut tables = Vec::new();
        for (table_id, lineage) in lineages {
            let (table, is_dropped, gap) = match self.find_table_entry(table_id).await? {
                Some(TableEntry::Existing { name }) => (name, false, None),
                Some(TableEntry::Dropped(entry)) => {
                    let Some(dropped) = self.describe_dropped_table(&entry).await? else {
                        continue;
                    };
                    (dropped.table, true, dropped.gap)
                }
                None => continue,
            };
            tables.push(RelatedTable { table, table_id, is_dropped, lineage, gap });
        }
        Ok(tables)
    }

    /// Returns the name of a table that exists or whose bars are kept.
    pub async fn find_table_name(&self, table_id: TableId) -> Result<Option<String>> {
        Ok(match self.find_table_entry(table_id).await? {
            Some(TableEntry::Existing { name }) => Some(name),
            Some(TableEntry::Dropped(entry)) => Some(entry.decode_record::<DroppedRecord>()?.name),
            None => None,
        })
    }

    /// One read covers both keys, which a drop writes together.
    async fn find_table_entry(&self, table_id: TableId) -> Result<Option<TableEntry>> {
        let keys = TableKeys(table_id);
        let reads = [keys.dropped_key(), keys.state_key()].map(Operation::get);
        let result = self.catalog().transact(Transaction::new([], reads)).await?;
        if let Some(entry) = result.get_entry(0) {
            return Ok(Some(TableEntry::Dropped(entry.clone())));
        }
        let state = result.get_entry(1).map(KeyValue::decode::<TableState>).transpose()?;
        let state = state.filter(|state| !state.is_dropped());
        Ok(state.map(|state| TableEntry::Existing { name: state.name }))
    }
}
