//! The erasures that began under log format version 2, which has no erasure marks.
//!
//! Only the unfinished ones matter, because a finished erasure leaves no earlier version.

use std::sync::Arc;

use pinrank_core::Result;

use super::erasure_record::Erasure;
use crate::{Blocklist, BlocklistChange, BlocklistEdit, Snapshot, Tables};

pub(crate) struct UnmarkedErasures {
    /// The version of the last one's takedown.
    last_version: Option<u64>,
}

impl UnmarkedErasures {
    /// Finds those that the marks of the committed `head` do not account for. The first mark
    /// accounts for all, through [`Self::create_edits`].
    pub async fn read(tables: &Tables, head: &Snapshot) -> Result<Self> {
        if head.blocklist.last_version == 0 || head.blocklist.erasure_marks.last_version > 0 {
            return Ok(Self { last_version: None });
        }
        let erasures = Erasure::list_unfinished(tables.catalog()).await?;
        let versions = (erasures.iter().map(|erasure| &erasure.status))
            .filter(|status| status.table_id == head.id.table_id)
            .map(|status| status.version);
        Ok(Self { last_version: versions.filter(|&version| version <= head.id.version).max() })
    }

    /// Returns the oldest version that may be restored under `blocklist`, if these erasures limit it. A
    /// lifting has no version and a bar file records none, so either may follow an erasure.
    pub fn get_min_restorable_version(&self, blocklist: &Blocklist) -> Option<u64> {
        let has_lifting = blocklist.changes.iter().any(|change| change.entry.is_none());
        self.last_version.filter(|_| has_lifting || blocklist.has_stored_changes())
    }

    /// Returns the edits that store that limit in the marks: a mark, and a lifting of no IDs.
    pub fn create_edits(&self, blocklist: &Blocklist) -> Vec<BlocklistEdit> {
        let Some(version) = self.get_min_restorable_version(blocklist) else { return Vec::new() };
        let lifting = Arc::new(BlocklistChange { ids: Vec::new().into(), entry: None });
        vec![BlocklistEdit::MarkErasure { version }, BlocklistEdit::Append(lifting)]
    }
}
