//! Selects one table, although a name can pass from a dropped table to a new one.

use pinrank_core::{Error, Result, SnapshotId, TableId};

use crate::{Pin, SnapshotSelector, Tables};

/// The table that a call may reach.
#[derive(Clone, Copy, Debug)]
pub struct TableSelector<'a> {
    /// The table's name.
    pub name: &'a str,
    /// If set, a table with `name` and another ID is `NOT_FOUND`.
    pub table_id: Option<TableId>,
}

impl<'a> TableSelector<'a> {
    /// Selects table `name` only while it has `table_id`.
    pub fn with_id(name: &'a str, table_id: TableId) -> Self {
        Self { name, table_id: Some(table_id) }
    }

    /// Refuses `actual_id`, the ID of the table that has the name, if another one is selected.
    pub fn check_id(self, actual_id: TableId) -> Result<()> {
        match self.table_id {
            Some(table_id) if table_id != actual_id => {
                Err(create_dropped_error(self.name, table_id))
            }
            _ => Ok(()),
        }
    }
}

impl<'a, T: AsRef<str> + ?Sized> From<&'a T> for TableSelector<'a> {
    fn from(name: &'a T) -> Self {
        Self { name: name.as_ref(), table_id: None }
    }
}

impl Tables {
    /// Like [`Self::read_head`], for the table that `table` selects.
    pub async fn read_selected_head(&self, table: TableSelector<'_>) -> Result<SnapshotId> {
        let head = self.read_head(table.name).await?;
        table.check_id(head.table_id).and(Ok(head))
    }

    /// Like [`Self::pin`], for the table that `table` selects.
    pub async fn pin_selected_table(
        &self,
        table: TableSelector<'_>,
        selector: SnapshotSelector,
    ) -> Result<Pin> {
        let pin = self.pin(table.name, selector).await;
        match &pin {
            Ok(pin) => table.check_id(pin.snapshot().id.table_id)?,
            // The versions of a table that replaced the selected one are irrelevant.
            Err(error) if !error.is_retryable() && table.table_id.is_some() => {
                self.read_selected_head(table).await?;
            }
            Err(_) => {}
        }
        pin
    }
}

pub(crate) fn create_dropped_error(table_name: &str, table_id: TableId) -> Error {
    Error::not_found(format!("table '{table_name}' with ID {table_id} was dropped"))
}
