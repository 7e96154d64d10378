//! The IDs of a write that are barred, kept current as other writes commit.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use pinrank_core::Result;
use tokio::time::timeout;

use super::id_lookup::intersect_ids;
use crate::segment::run_cpu_task;
use crate::{Blocklist, Tables};

/// The longest wait of a takedown for a bar file that is not in memory.
const BLOCKLIST_FILE_TIMEOUT: Duration = Duration::from_millis(100);

#[derive(Default)]
pub(in crate::commit) struct BarredIds {
    /// The write's IDs. Each list is ascending.
    id_lists: Vec<Arc<[i64]>>,
    /// The bars of the last rebase.
    blocklist: Arc<Blocklist>,
    pub ids: BTreeSet<i64>,
}

impl BarredIds {
    pub fn new(id_lists: Vec<Arc<[i64]>>) -> Self {
        Self { id_lists, ..Self::default() }
    }

    /// Finds the barred ones of `ids`, or none if the bar file is late. A takedown must commit while
    /// no fetch worker answers, and barring an ID again is harmless.
    pub async fn find_known_ids(
        ids: &Arc<[i64]>,
        blocklist: &Arc<Blocklist>,
        tables: &Tables,
    ) -> Self {
        let (mut barred, blocklist, tables) =
            (Self::new(vec![ids.clone()]), blocklist.clone(), tables.clone());
        // The task outlives the timeout, so that the next takedown finds the file in memory.
        let task =
            tokio::spawn(async move { barred.prepare(&blocklist, &tables).await.map(|()| barred) });
        match timeout(BLOCKLIST_FILE_TIMEOUT, task).await {
            Ok(Ok(Ok(barred))) => barred,
            _ => Self::default(),
        }
    }

    /// Moves to `blocklist` and returns true, unless that needs their file.
    pub fn rebase(&mut self, blocklist: &Arc<Blocklist>) -> bool {
        if self.id_lists.is_empty() || Arc::ptr_eq(&self.blocklist, blocklist) {
            return true;
        }
        let Some(changes) = blocklist.list_changes_since(&self.blocklist) else { return false };
        for change in changes {
            let shared = self.id_lists.iter().flat_map(|ids| intersect_ids(&change.ids, ids));
            for id in shared.map(|(index, _)| change.ids[index]) {
                match change.entry {
                    Some(_) => self.ids.insert(id),
                    None => self.ids.remove(&id),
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
        let (loaded, id_lists) = (tables.load_blocklist(blocklist).await?, self.id_lists.clone());
        let byte_count = id_lists.iter().map(|ids| size_of_val(&**ids) as u64).sum();
        let find_barred = move || {
            let ids = id_lists.iter().flat_map(|ids| ids.iter().copied());
            Ok(ids.filter(|&id| loaded.find_entry(id).is_some()).collect())
        };
        (self.ids, self.blocklist) =
            (run_cpu_task(byte_count, find_barred).await?, blocklist.clone());
        Ok(())
    }
}
