//! The columns of a table that have filter codes.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};

use parking_lot::Mutex;
use pinrank_core::{KeyColumn, KeyDictionary, TableSchema};

/// Filters on further columns use the general evaluator.
const MAX_COLUMN_COUNT: usize = 64;
/// The most columns that are encoded before a filter uses them.
const MAX_UNUSED_COLUMN_COUNT: usize = 16;

/// A column in the form in which filters test it.
pub(crate) struct FilterColumn {
    pub column: KeyColumn,
    pub dictionary: Arc<KeyDictionary>,
    is_used: AtomicBool,
}

impl FilterColumn {
    /// Stops new segments from encoding the column, until a filter uses it again.
    pub fn mark_unused(&self) {
        self.is_used.store(false, Ordering::Relaxed);
    }
}

#[derive(Default)]
pub(crate) struct FilterColumns(Mutex<Vec<Arc<FilterColumn>>>);

impl FilterColumns {
    /// Returns the entries of the `columns` of a filter, or `None` if the table has too many.
    pub fn use_columns(&self, columns: &[KeyColumn]) -> Option<Vec<Arc<FilterColumn>>> {
        let entries = columns.iter().map(|column| self.add_column(column));
        let entries: Vec<_> = entries.collect::<Option<_>>()?;
        entries.iter().for_each(|entry| entry.is_used.store(true, Ordering::Relaxed));
        Some(entries)
    }

    /// Returns the columns of `schema` that filters have used.
    pub fn list_used_columns(&self, schema: &TableSchema) -> Vec<Arc<FilterColumn>> {
        let is_listed = |entry: &&Arc<FilterColumn>| {
            entry.is_used.load(Ordering::Relaxed) && entry.column.exists_in(schema)
        };
        self.0.lock().iter().filter(is_listed).cloned().collect()
    }

    /// Returns the first columns of `schema` that filters could use, but have not.
    pub fn add_unused_columns(&self, schema: &TableSchema) -> Vec<Arc<FilterColumn>> {
        let forms = KeyColumn::list_common_forms(schema);
        let entries =
            forms.iter().take(MAX_UNUSED_COLUMN_COUNT).filter_map(|form| self.add_column(form));
        entries.filter(|entry| !entry.is_used.load(Ordering::Relaxed)).collect()
    }

    fn add_column(&self, column: &KeyColumn) -> Option<Arc<FilterColumn>> {
        let mut entries = self.0.lock();
        if let Some(entry) = entries.iter().find(|entry| entry.column == *column) {
            return Some(entry.clone());
        }
        let (column, dictionary, is_used) = (column.clone(), Arc::default(), false.into());
        let entry = Arc::new(FilterColumn { column, dictionary, is_used });
        (entries.len() < MAX_COLUMN_COUNT).then(|| entries.push(entry.clone())).map(|()| entry)
    }
}
