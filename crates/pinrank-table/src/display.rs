//! Stores the columns that a table declares for the web page. They belong to no version.

use pinrank_catalog::{FormatLevel, KeyValue, Operation, encode_record};
use pinrank_core::Result;
use pinrank_core::api::TableDisplay;

use crate::keys::TableKeys;
use crate::{Snapshot, SnapshotSelector, TableSelector, Tables};

impl Tables {
    /// Returns the parts of the table's declaration that fit the columns of `snapshot`, and the names of
    /// the fields that do not.
    pub async fn read_display(&self, snapshot: &Snapshot) -> Result<(TableDisplay, Vec<String>)> {
        let entry = self.catalog().get(&TableKeys(snapshot.id.table_id).display_key()).await?;
        let mut display: TableDisplay =
            entry.map(|entry| entry.decode_record()).transpose()?.unwrap_or_default();
        let mut omitted_fields = display.list_declared_fields();
        display.remove_invalid_parts(&snapshot.schema);
        let remaining_fields = display.list_declared_fields();
        omitted_fields.retain(|field| !remaining_fields.contains(field));
        Ok((display, omitted_fields))
    }

    /// Replaces the declaration of `table`, if all of `display` fits its latest columns.
    pub async fn set_display(
        &self,
        table: TableSelector<'_>,
        mut display: TableDisplay,
    ) -> Result<TableDisplay> {
        self.catalog().require_format_level(FormatLevel::RELEASE_0_3, "set_display").await?;
        let pin = self.pin_selected_table(table, SnapshotSelector::Latest).await?;
        let errors = display.remove_invalid_parts(&pin.snapshot().schema);
        if let Some(error) = errors.into_iter().next() {
            return Err(error);
        }
        let log = self.open_log(pin.snapshot().id.table_id);
        let (key, record) = (log.keys.display_key(), encode_record(&display));
        loop {
            // Rewriting the state keeps a delayed duplicate from undoing a later call or a drop.
            let (state, revision) = log.read_state().await?;
            let mut transaction = log.create_state_update(&state, revision);
            transaction.success.push(Operation::put(&key, record.clone()));
            let has_display = |entry: &KeyValue| Ok(entry.value == record);
            if self.commit_state_update(transaction, &key, has_display).await? {
                return Ok(display);
            }
        }
    }
}
