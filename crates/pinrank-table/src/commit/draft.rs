//! The next version of a table, while a commit group builds it.

use std::collections::BTreeSet;
use std::sync::Arc;

use pinrank_core::Result;
use roaring::RoaringBitmap;

use crate::{LogEntry, Snapshot};

/// A committed version with the changes of some writes applied in order.
pub(super) struct Draft {
    base: Arc<Snapshot>,
    current: Arc<Snapshot>,
    /// The kinds of the writes that changed something.
    operations: BTreeSet<String>,
}

impl Draft {
    pub fn new(base: Arc<Snapshot>) -> Self {
        Self { current: base.clone(), base, operations: BTreeSet::new() }
    }

    pub fn base(&self) -> &Arc<Snapshot> {
        &self.base
    }

    /// Returns the state that the next write applies to.
    pub fn current(&self) -> &Arc<Snapshot> {
        &self.current
    }

    pub fn has_changes(&self) -> bool {
        !self.operations.is_empty()
    }

    /// Applies the changes of one write. On an error the draft is unchanged.
    pub fn apply_entry(&mut self, entry: &LogEntry) -> Result<()> {
        let is_empty = entry.schema.is_none()
            && entry.removed_segments.is_empty()
            && entry.added_segments.is_empty()
            && entry.deleted_rows.is_empty();
        if !is_empty {
            self.current = Arc::new(self.current.apply(entry)?);
            self.operations.insert(entry.operation.clone());
        }
        Ok(())
    }

    /// Returns the one entry that has the effect of all applied entries, if they have any.
    ///
    /// It also removes the segments of the base that have no live row. A new segment without live
    /// rows stays for one version, because garbage collection finds files through the log.
    pub fn create_entry(&self, write_count: u32) -> Option<LogEntry> {
        if !self.has_changes() {
            return None;
        }
        let (base, current) = (&self.base, &self.current);
        let mut entry = LogEntry::new(&Vec::from_iter(self.operations.iter().cloned()).join("+"));
        entry.write_count = write_count;
        entry.schema = (base.schema != current.schema).then(|| current.schema.clone());
        let base_ids = base.segments.iter().map(|old| old.segment.file.id);
        entry.removed_segments =
            base_ids.filter(|&id| current.find_segment(id).is_none()).collect();
        for new in &current.segments {
            let segment_id = new.segment.file.id;
            let deleted = match base.find_segment(segment_id) {
                Some(_) if new.count_live_rows() == 0 => {
                    entry.removed_segments.push(segment_id);
                    continue;
                }
                Some(old) if Arc::ptr_eq(old, new) => continue,
                Some(old) if old.deleted.is_subset(&new.deleted) => &*new.deleted - &*old.deleted,
                old => {
                    entry.removed_segments.extend(old.map(|_| segment_id));
                    entry.added_segments.push(new.segment);
                    RoaringBitmap::clone(&new.deleted)
                }
            };
            if !deleted.is_empty() {
                entry.deleted_rows.push((segment_id, deleted));
            }
        }
        Some(entry)
    }
}
