//! Recovers the bars of a version that is no longer retained. A later version has all of them but
//! the lifted ones, which the history names.

use std::collections::BTreeSet;
use std::ops::RangeInclusive;

use futures::FutureExt;
use pinrank_core::api::ChangeType;
use pinrank_core::{Error, Result, RowId, RowIds};

use super::entry::{Entry, Key};
use super::query::History;
use super::selection::{Selection, reserve_page_memory};
use crate::commit::LIFTING_OPERATION;
use crate::{TableSelector, Tables};

const PAGE_ENTRY_COUNT: usize = 4096;
const PAGE_ID_COUNT: usize = 1024;

impl Tables {
    /// Returns the IDs, ascending, that a takedown of `versions` barred, that were still barred in the
    /// last of those, and whose bars were lifted after it, up to `later_version`.
    pub async fn list_lifted_ids(
        &self,
        table: TableSelector<'_>,
        versions: RangeInclusive<u64>,
        later_version: u64,
    ) -> Result<RowIds> {
        let (first_version, last_version) = versions.into_inner();
        let ids = self.query_history(table, |history| {
            async move {
                history.check_recorded(last_version + 1)?;
                let lifted_ids = history.read_liftings(last_version + 1, later_version).await?;
                let mut barred_ids = Vec::new();
                for ids in Vec::from_iter(lifted_ids).chunks(PAGE_ID_COUNT) {
                    history.check_recorded(first_version)?;
                    barred_ids
                        .extend(history.select_barred_ids(ids, first_version, last_version).await?);
                }
                Ok(RowIds::from_iter(&barred_ids))
            }
            .boxed()
        });
        ids.await
    }
}

impl History {
    fn check_recorded(&self, version: u64) -> Result<()> {
        if version < self.first_version {
            return Err(Error::snapshot_expired(format!(
                "it is no longer retained, and the history starts only at version {}",
                self.first_version
            )));
        }
        Ok(())
    }

    /// Returns the IDs of the liftings from `first_version` through `last_version`.
    async fn read_liftings(
        &self,
        first_version: u64,
        last_version: u64,
    ) -> Result<BTreeSet<RowId>> {
        let writes = Key::Write((first_version, 0))..=Key::Write((last_version, u32::MAX));
        let (mut liftings, mut ids) = (Vec::new(), BTreeSet::new());
        let add_lifting = |entry: Entry| {
            if let (Key::Write(write), Some(details)) = (entry.key, entry.details)
                && details.operation == LIFTING_OPERATION
            {
                liftings.push(Key::select_changes(write, RowId::MIN, write));
            }
        };
        self.visit_entries(vec![writes], first_version, add_lifting).await?;
        let add_id = |entry: Entry| {
            if let Key::Change(_, id, ChangeType::LiftTakedown) = entry.key {
                ids.insert(id);
            }
        };
        self.visit_entries(liftings, first_version, add_id).await?;
        Ok(ids)
    }

    /// Returns those of `ids` whose last takedown or lifting from `first_version` through
    /// `last_version` is a takedown.
    async fn select_barred_ids(
        &self,
        ids: &[RowId],
        first_version: u64,
        last_version: u64,
    ) -> Result<BTreeSet<RowId>> {
        let (first, last) = ((first_version, 0), (last_version, u32::MAX));
        let ranges = ids.iter().map(|id| Key::select_row(id.as_ref(), first, last)).collect();
        let mut barred_ids = BTreeSet::new();
        // The entries of one ID are in commit order.
        let apply_change = |entry: Entry| match entry.key {
            Key::Row(id, _, ChangeType::TakeDown) => drop(barred_ids.insert(id)),
            Key::Row(id, _, ChangeType::LiftTakedown) => drop(barred_ids.remove(&id)),
            _ => {}
        };
        self.visit_entries(ranges, first_version, apply_change).await?;
        Ok(barred_ids)
    }

    /// Passes each entry in the ascending `ranges` to `visit`, in order and one page at a time.
    async fn visit_entries(
        &self,
        mut ranges: Vec<RangeInclusive<Key>>,
        first_version: u64,
        mut visit: impl FnMut(Entry),
    ) -> Result<()> {
        let mut last_key = None;
        while !ranges.is_empty() {
            let memory = reserve_page_memory(PAGE_ENTRY_COUNT).await;
            let selection = Selection::new(PAGE_ENTRY_COUNT, &memory);
            let mut entries =
                self.view.read_entries(ranges.clone(), first_version, selection).await?;
            entries.retain(|entry| Some(&entry.key) > last_key.as_ref());
            // The size of its IDs can also end a page, so only an empty one is the last.
            let Some(key) = entries.last().map(|entry| entry.key.clone()) else { break };
            entries.into_iter().for_each(&mut visit);
            ranges.retain(|range| *range.end() > key);
            if let Some(range) = ranges.first_mut() {
                *range = range.start().max(&key).clone()..=range.end().clone();
            }
            last_key = Some(key);
        }
        Ok(())
    }
}
