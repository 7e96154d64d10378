//! Finds the barred IDs in the rows of an upload, which must not store their values.

use pinrank_core::{Result, RowIds, TableId};

use super::{Blocklist, BlocklistReader};
use crate::segment::sort_ids;
use crate::{TableSelector, Tables};

/// It holds no pin, because a slow client would keep garbage from being collected.
pub(crate) struct InputCheck {
    tables: Tables,
    table_name: String,
    table_id: TableId,
    reader: BlocklistReader,
}

impl InputCheck {
    /// `blocklist` is that of the latest version, which must be pinned during the call.
    pub async fn new(
        tables: &Tables,
        table_name: &str,
        table_id: TableId,
        blocklist: &Blocklist,
    ) -> Result<Self> {
        let reader = tables.open_blocklist(blocklist).await?;
        Ok(Self { tables: tables.clone(), table_name: table_name.to_owned(), table_id, reader })
    }

    /// Returns those of `ids` that are barred in the first version or a later one, ascending.
    pub async fn find_barred_ids(&mut self, ids: &RowIds) -> Result<RowIds> {
        if self.reader.is_empty() {
            return Ok(RowIds::default());
        }
        let ids = sort_ids(ids.clone()).await?;
        let records = match self.reader.find_records(ids.clone()).await {
            Ok(records) => records,
            // A file may have been replaced and collected.
            Err(_) => {
                let table = TableSelector::with_id(&self.table_name, self.table_id);
                let pin = self.tables.pin_header(table).await?;
                self.reader = self.tables.open_blocklist(&pin.blocklist).await?;
                self.reader.find_records(ids).await?
            }
        };
        Ok(records.iter().map(|record| &record.id).collect())
    }
}
