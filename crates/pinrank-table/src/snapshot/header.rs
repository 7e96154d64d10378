//! What an upload needs of a table. A fetch worker loads it without the segments.

use std::sync::Arc;

use pinrank_core::{Result, TableId, TableSchema};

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
