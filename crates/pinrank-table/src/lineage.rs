//! Records where a table's rows and takedowns come from, so that an import or a restore finds the
//! takedowns of every table with the same rows. See journal/takedown-origins.md.

use std::collections::BTreeMap;

use pinrank_catalog::{Compare, KeyValue, Operation, Revision, Transaction, encode_record};
use pinrank_core::api::{Lineage, Origin, RelatedTable, SourceVersions, merge_versions};
use pinrank_core::{Result, SnapshotId, TableId};

use crate::blocklist::DroppedRecord;
use crate::keys::{LINEAGE_PREFIX, TableKeys, parse_key_suffix};
use crate::log::TableState;
use crate::{Snapshot, TableSelector, Tables};

/// A lineage of this size records no further copies, which then count as the table's own takedowns.
const MAX_LINEAGE_BYTES: usize = 256 << 10;

/// What remains of a table.
enum TableEntry {
    Existing { name: String },
    Dropped(KeyValue),
}

impl Tables {
    /// Returns what imports, a restore and rollbacks have recorded about `table`.
    pub async fn read_lineage(&self, table: TableSelector<'_>) -> Result<Lineage> {
        Ok(self.read_stored_lineage(self.read_selected_head(table).await?.table_id).await?.0)
    }

    /// Also works for a dropped table whose bars are kept.
    pub(crate) async fn read_stored_lineage(
        &self,
        table_id: TableId,
    ) -> Result<(Lineage, Revision)> {
        match self.catalog().get(&TableKeys(table_id).lineage_key()).await? {
            Some(entry) => Ok((entry.decode_record()?, entry.mod_revision)),
            None => Ok((Lineage::default(), 0)),
        }
    }

    /// Adds the sources of `addition` to the lineage of `table`. No version in it decreases, and no
    /// source becomes unverified.
    ///
    /// A copy is skipped where its origin is known, so `copied_version` could disable takedowns. It
    /// counts only in the state in which an import of release 0.3.0 sends it, or if `is_admin`.
    pub async fn extend_lineage(
        &self,
        table: TableSelector<'_>,
        addition: &Lineage,
        is_admin: bool,
    ) -> Result<()> {
        let head = self.get_snapshot(self.read_selected_head(table).await?).await?;
        let (log, sources) =
            (self.open_log(head.id.table_id), self.limit_to_heads(&addition.sources).await?);
        let is_unused =
            head.summary.row_count == 0 && head.blocklist.erasure_marks.last_version == 0;
        let key = log.keys.lineage_key();
        loop {
            let ((_, state_revision), (stored, revision)) =
                tokio::try_join!(log.read_state(), self.read_stored_lineage(log.table_id()))?;
            let mut lineage = stored.clone();
            if addition.copied_version <= head.id.version
                && (is_admin || is_unused && stored.sources.is_empty())
            {
                lineage.copied_version = lineage.copied_version.max(addition.copied_version);
            }
            for id in sources.keys() {
                if !addition.unverified_sources.contains(id) {
                    lineage.unverified_sources.remove(id);
                } else if !stored.sources.contains_key(id) && *id != log.table_id() {
                    lineage.unverified_sources.insert(*id);
                }
            }
            merge_versions(&mut lineage.sources, sources.clone());
            lineage.sources.remove(&log.table_id());
            let compares = [
                Compare::mod_revision(&key, revision),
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

    /// A version above a table's head would cover its future takedowns.
    async fn limit_to_heads(&self, sources: &SourceVersions) -> Result<SourceVersions> {
        let (mut sources, heads) = (sources.clone(), self.list_heads().await?);
        let lineages = self.list_lineages().await?;
        for (_, SnapshotId { table_id, version, .. }) in heads {
            let branch_id = lineages.get(&table_id).and_then(|lineage| lineage.branch_id);
            sources
                .entry(branch_id.unwrap_or(table_id))
                .and_modify(|last| *last = version.min(*last));
        }
        Ok(sources)
    }

    /// Makes `transaction`, which commits the version after `base`, record that the takedowns of that
    /// version are copies from `origin`.
    pub(crate) async fn record_copy(
        &self,
        base: &Snapshot,
        origin: &Origin,
        transaction: &mut Transaction,
    ) -> Result<()> {
        let SnapshotId { table_id, version, .. } = base.id;
        let (mut lineage, revision) = self.read_stored_lineage(table_id).await?;
        lineage.add_copy(table_id, (base.blocklist.last_version, version + 1), origin);
        let (key, value) = (TableKeys(table_id).lineage_key(), encode_record(&lineage));
        if value.len() <= MAX_LINEAGE_BYTES {
            transaction.compares.push(Compare::mod_revision(&key, revision));
            transaction.success.push(Operation::put(key, value));
        }
        Ok(())
    }

    async fn list_lineages(&self) -> Result<BTreeMap<TableId, Lineage>> {
        let entries = self.catalog().list(LINEAGE_PREFIX).await?.entries;
        entries
            .iter()
            .map(|entry| Ok((parse_key_suffix(&entry.key)?, entry.decode_record()?)))
            .collect()
    }

    /// Lists the tables that are among `table_ids` or have a source among them, if they exist or
    /// their bars are kept.
    pub async fn list_related_tables(&self, table_ids: &[TableId]) -> Result<Vec<RelatedTable>> {
        let sources = SourceVersions::from_iter(table_ids.iter().map(|&id| (id, 0)));
        let mut lineages = self.list_lineages().await?;
        lineages.retain(|&table_id, lineage| lineage.is_related(table_id, &sources));
        for &table_id in table_ids {
            lineages.entry(table_id).or_default();
        }
        let (mut tables, has_reused_versions) = (Vec::new(), self.has_reused_versions().await?);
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
            tables.push(RelatedTable {
                table,
                table_id,
                is_dropped,
                lineage,
                has_reused_versions,
                gap,
            });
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
