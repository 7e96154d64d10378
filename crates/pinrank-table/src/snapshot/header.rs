//! What an upload needs of a table. A fetch worker loads it without the segments.

use std::sync::Arc;

use pinrank_core::{IdType, Result, TableId, TableSchema};

use super::Snapshot;
use super::loader::Load;
use crate::lease::Registration;
use crate::{Blocklist, TableSelector, Tables};

/// The schema and the bars of the newest version, whose files it protects.
pub(crate) struct PinnedHeader {
    pub table_id: TableId,
    pub schema: Arc<TableSchema>,
    pub blocklist: Arc<Blocklist>,
    _registration: Registration,
}

impl Tables {
    /// Returns the ID of `table` and the type of its row IDs, which no write changes. It needs no I/O
    /// for a table that is open and selected by ID.
    pub(crate) async fn read_id_type(&self, table: TableSelector<'_>) -> Result<(TableId, IdType)> {
        if let Some(head) = table.table_id.and_then(|table_id| self.find_cached_head(table_id)) {
            return Ok((head.id.table_id, head.schema.id_type()));
        }
        let header = Box::pin(self.pin_header(table)).await?;
        Ok((header.table_id, header.schema.id_type()))
    }

    /// Pins the newest version of `table`. A worker does not start to follow the table for that.
    pub(crate) async fn pin_header(&self, table: TableSelector<'_>) -> Result<PinnedHeader> {
        let (head, registration) = self.register_head(table.name).await?;
        table.check_id(head.table_id)?;
        let load = async {
            if !self.inner.is_worker || self.is_open(head.table_id) {
                return self.get_snapshot(head).await;
            }
            let header =
                self.open_log(head.table_id).load_snapshot(head.version, Load::Header).await?;
            header.check_id(head).map(|()| Arc::new(header))
        };
        let snapshot = match Box::pin(load).await {
            // If the protection was lost, that is the cause to report.
            Err(error) => {
                self.read_selected_head(TableSelector::with_id(table.name, head.table_id)).await?;
                return self
                    .confirm_registration(&registration, head.table_id)
                    .await
                    .and(Err(error));
            }
            Ok(snapshot) => snapshot,
        };
        let Snapshot { schema, blocklist, .. } = &*snapshot;
        let (schema, blocklist) = (schema.clone(), blocklist.clone());
        Ok(PinnedHeader { table_id: head.table_id, schema, blocklist, _registration: registration })
    }
}
