//! The IDs whose values an upload has dropped, because they were barred.
//!
//! If such a bar is lifted, an upsert lacks a row that it must write. A merge lacks the values only
//! once the ID has a row again.

use std::sync::Arc;

use pinrank_core::{Error, Result, RowIdRef, RowIds};

use super::id_lookup::RecentSegments;
use super::matches::RowMatches;
use crate::Snapshot;
use crate::commit::{Mutation, TableWriter};

#[derive(Default)]
pub(super) struct UnstagedIds {
    /// Ascending.
    pub ids: RowIds,
    is_merge: bool,
    /// The rows of `ids`. A merge follows them from the first lifting on: no barred ID has a row.
    matches: Option<RowMatches>,
}

impl UnstagedIds {
    pub fn new(mutation: &Mutation) -> Self {
        let (ids, is_merge) = match mutation {
            Mutation::Upsert(input) => (input.barred_ids.clone(), false),
            Mutation::Merge(input) => (input.barred_ids.clone(), true),
            Mutation::MergeBlobs(input) => (input.barred_ids.clone(), true),
            _ => return Self::default(),
        };
        Self { ids, is_merge, matches: None }
    }

    /// Moves to the committed `snapshot`, and fails if the write needs a dropped value there.
    /// `barred_ids` are the write's IDs that it bars, ascending.
    pub async fn prepare(
        &mut self,
        barred_ids: &RowIds,
        snapshot: &Arc<Snapshot>,
        writer: &TableWriter,
    ) -> Result<()> {
        if self.matches.is_none() {
            let Some(id) = self.iter_lifted_ids(barred_ids).next() else { return Ok(()) };
            if !self.is_merge {
                return Err(Error::unavailable(format!(
                    "the takedown of ID {id} was lifted during the write; repeat the write"
                )));
            }
        }
        let matches = self.matches.get_or_insert_with(|| RowMatches::select_ids(self.ids.clone()));
        Box::pin(matches.prepare(snapshot, writer)).await?;
        match matches.iter().flat_map(|segment| segment.iter_live_id_rows()).next() {
            None => Ok(()),
            Some((_, id_index)) => Err(Error::unavailable(format!(
                "the takedown of ID {} was lifted and its row written again during the merge; \
                 repeat the merge",
                self.ids.get_id(id_index as usize)
            ))),
        }
    }

    /// Like [`Self::prepare`] without I/O. Returns false if that is needed, or would fail.
    pub fn rebase(
        &mut self,
        barred_ids: &RowIds,
        snapshot: &Arc<Snapshot>,
        recent: &RecentSegments,
    ) -> bool {
        match &mut self.matches {
            Some(matches) => matches.rebase(snapshot, recent) && matches.count_rows() == 0,
            None => self.iter_lifted_ids(barred_ids).next().is_none(),
        }
    }

    /// Yields those of a merge's IDs that have neither a row nor a bar after a rebase, ascending.
    pub fn iter_absent_ids<'a>(
        &'a self,
        barred_ids: &'a RowIds,
    ) -> impl Iterator<Item = RowIdRef<'a>> {
        self.matches.iter().flat_map(|_| self.iter_lifted_ids(barred_ids))
    }

    fn iter_lifted_ids<'a>(&'a self, barred_ids: &'a RowIds) -> impl Iterator<Item = RowIdRef<'a>> {
        let mut barred_ids = barred_ids.iter().peekable();
        self.ids.iter().filter(move |id| {
            while barred_ids.next_if(|other| other < id).is_some() {}
            barred_ids.peek() != Some(id)
        })
    }
}
