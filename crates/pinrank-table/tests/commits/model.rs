//! A sequential model of a table, which shares no code with the commit path.

use std::collections::BTreeMap;

use pinrank_core::api::Acknowledgment;

/// A row. `token` is unique to the upsert that wrote it, and determines its vector and its blob.
#[derive(Clone, Copy, Debug, PartialEq)]
pub struct Row {
    pub label: i64,
    pub token: i64,
}

pub type Rows = BTreeMap<i64, Row>;

#[derive(Clone, Debug)]
pub enum Selector {
    Ids(Vec<i64>),
    Label(i64),
}

impl Selector {
    fn matches(&self, id: i64, row: &Row) -> bool {
        match self {
            Self::Ids(ids) => ids.contains(&id),
            Self::Label(label) => row.label == *label,
        }
    }
}

#[derive(Clone, Debug)]
pub enum Write {
    Upsert(Rows),
    SetLabel(Selector, i64),
    Delete(Selector),
    Restore(u64),
}

/// Applies acknowledged writes in `(version, sequence)` order to an empty table, checks their row
/// counts, and returns the rows at each version that a write names.
pub fn replay_history(mut history: Vec<(Acknowledgment, Write)>) -> BTreeMap<u64, Rows> {
    history.sort_by_key(|(acknowledgment, _)| (acknowledgment.version, acknowledgment.sequence));
    let mut rows = Rows::new();
    let mut versions = BTreeMap::from([(1, Rows::new())]);
    for (acknowledgment, write) in history {
        let row_count = match &write {
            Write::Upsert(new_rows) => {
                rows.extend(new_rows);
                new_rows.len()
            }
            Write::SetLabel(selector, label) => {
                let selected =
                    Vec::from_iter(rows.extract_if(.., |&id, row| selector.matches(id, row)));
                rows.extend(selected.iter().map(|&(id, row)| (id, Row { label: *label, ..row })));
                selected.len()
            }
            Write::Delete(selector) => {
                rows.extract_if(.., |&id, row| selector.matches(id, row)).count()
            }
            Write::Restore(version) => {
                rows = get_rows_at(&versions, *version).clone();
                rows.len()
            }
        };
        assert_eq!(acknowledgment.row_count, row_count as u64, "{acknowledgment:?} of {write:?}");
        versions.insert(acknowledgment.version, rows.clone());
    }
    versions
}

/// Versions that no write names are compactions, which change no row.
pub fn get_rows_at(versions: &BTreeMap<u64, Rows>, version: u64) -> &Rows {
    versions.range(..=version).next_back().unwrap().1
}
