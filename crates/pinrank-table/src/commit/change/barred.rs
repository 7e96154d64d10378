//! The IDs of a write that are barred, kept current as other writes commit.

use std::sync::Arc;
use std::time::Duration;

use pinrank_core::blocking::run_blocking;
use pinrank_core::{Result, RowIds, RowIdsBuilder};
use tokio::time::timeout;

use crate::segment::sort_ids;
use crate::{Blocklist, BlocklistReader, BlocklistRecord, Tables};

/// The longest wait of a takedown for bar files that are not in memory.
const BLOCKLIST_FILE_TIMEOUT: Duration = Duration::from_millis(100);
/// Looking up this many IDs again costs less than listing the new bars.
const MAX_REPEATED_ID_COUNT: usize = 4096;

#[derive(Default)]
pub(in crate::commit) struct BarredIds {
    /// The write's IDs. Each list is ascending.
    id_lists: Vec<RowIds>,
    /// The bars of the last rebase.
    blocklist: Arc<Blocklist>,
    /// Ascending.
    pub ids: RowIds,
    /// Set when a rebase finds a takedown of one of the write's IDs.
    pub has_new_bars: bool,
    /// The [`Blocklist::last_version`] of the last lookup, and its result. Unlike those of a rebase,
    /// its bars were committed.
    last_lookup: Option<(u64, RowIds)>,
}

impl BarredIds {
    pub fn new(id_lists: Vec<RowIds>) -> Self {
        Self { id_lists, ..Self::default() }
    }

    /// Finds the barred ones of `ids`, or none if a bar file is late. A takedown must commit while
    /// no fetch worker answers, and barring an ID again is harmless.
    pub async fn find_known_ids(ids: &RowIds, blocklist: &Arc<Blocklist>, tables: &Tables) -> Self {
        let (mut barred, blocklist, tables) =
            (Self::new(vec![ids.clone()]), blocklist.clone(), tables.clone());
        // The task outlives the timeout, so that the next takedown finds the filters in memory.
        let task =
            tokio::spawn(async move { barred.prepare(&blocklist, &tables).await.map(|()| barred) });
        match timeout(BLOCKLIST_FILE_TIMEOUT, task).await {
            Ok(Ok(Ok(barred))) => barred,
            _ => Self::default(),
        }
    }

    /// Moves to `blocklist` and returns true, unless that needs their files.
    pub fn rebase(&mut self, blocklist: &Arc<Blocklist>) -> bool {
        if self.id_lists.is_empty() || Arc::ptr_eq(&self.blocklist, blocklist) {
            return true;
        }
        let Some(changes) = blocklist.list_changes_since(&self.blocklist) else { return false };
        // Each pass over `self.ids` covers a whole run of takedowns, or of liftings.
        for run in changes.chunk_by(|left, right| left.entry.is_some() == right.entry.is_some()) {
            let shared = select_shared_ids(run.iter().map(|change| &change.ids), &self.id_lists);
            if !shared.is_empty() {
                self.has_new_bars |= run[0].entry.is_some();
                self.ids = match run[0].entry {
                    Some(_) => self.ids.unite(&shared),
                    None => self.ids.iter().filter(|&id| !shared.contains(id)).collect(),
                };
            }
        }
        self.blocklist = blocklist.clone();
        true
    }

    /// Moves to `blocklist`, which belong to a committed snapshot.
    pub async fn prepare(&mut self, blocklist: &Arc<Blocklist>, tables: &Tables) -> Result<()> {
        if self.rebase(blocklist) {
            return Ok(());
        }
        let reader = tables.open_blocklist(blocklist).await?;
        let mut ids = RowIdsBuilder::default();
        for candidates in self.list_candidates(&reader).await? {
            let records = Box::pin(reader.find_records(candidates)).await?;
            ids.extend(records.iter().map(|record| record.id.as_ref()));
        }
        self.ids = sort_ids(ids.finish()).await?;
        self.last_lookup = Some((blocklist.last_version, self.ids.clone()));
        self.blocklist = blocklist.clone();
        Ok(())
    }

    fn count_written_ids(&self) -> usize {
        self.id_lists.iter().map(|ids| ids.len()).sum()
    }

    /// Returns sorted lists that include each barred ID of the write. After the first lookup, a large
    /// write needs only the IDs that were barred then or since. Otherwise it could take longer to
    /// look up than takedowns need to cause the next compaction.
    async fn list_candidates(&mut self, reader: &BlocklistReader) -> Result<Vec<RowIds>> {
        let (id_lists, id_count) = (self.id_lists.clone(), self.count_written_ids());
        let Some((version, ids)) =
            self.last_lookup.take().filter(|_| id_count > MAX_REPEATED_ID_COUNT)
        else {
            return Ok(id_lists);
        };
        let mut range = BlocklistRecord::select_versions(version + 1..=u64::MAX);
        let records = Box::pin(reader.read_page(&mut range, id_count / 4)).await?;
        if !range.is_empty() {
            return Ok(id_lists);
        }
        run_blocking(move || {
            let new_ids = RowIds::from_iter(records.iter().map(|record| &record.id)).sort_unique();
            Ok(vec![select_shared_ids([&new_ids], &id_lists).unite(&ids)])
        })
        .await
    }
}

/// Returns the IDs that both one of `candidates` and one of `id_lists` have. Each list and the result
/// are ascending.
fn select_shared_ids<'a>(
    candidates: impl IntoIterator<Item = &'a RowIds>,
    id_lists: &[RowIds],
) -> RowIds {
    let mut shared = RowIdsBuilder::default();
    for ids in candidates {
        let pairs = id_lists.iter().flat_map(|other| ids.intersect(other));
        shared.extend(pairs.map(|(index, _)| ids.get_id(index)));
    }
    shared.finish().sort_unique()
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{BlocklistChange, BlocklistEntry};

    /// One pass over the barred IDs for each takedown would take 10^11 steps.
    #[test]
    fn rebase_applies_many_takedowns_and_liftings_in_order() {
        const ID_COUNT: i64 = 500_000;
        let create_change = |id: i64, is_takedown: bool| {
            let entry = is_takedown.then(|| BlocklistEntry { version: 2, reason: String::new() });
            Arc::new(BlocklistChange { ids: vec![id].into(), entry })
        };
        let mut blocklist = Blocklist::default();
        blocklist.changes.extend((-5..ID_COUNT).rev().map(|id| create_change(id, true)));
        blocklist.changes.extend(
            [(0, false), (1, false), (1, true)]
                .map(|(id, is_takedown)| create_change(id, is_takedown)),
        );
        let mut barred = BarredIds::new(vec![(0..ID_COUNT + 5).collect()]);
        assert!(barred.rebase(&Arc::new(blocklist)));
        assert!(barred.has_new_bars && barred.ids == Vec::from_iter(1..ID_COUNT));
    }
}
