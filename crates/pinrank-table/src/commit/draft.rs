//! The next version of a table, while a commit group builds it.

use std::collections::BTreeSet;
use std::sync::Arc;

use crate::{BlocklistEdit, LogEntry, Snapshot};

/// A committed version with the changes of some writes applied in order.
pub(super) struct Draft {
    base: Arc<Snapshot>,
    current: Arc<Snapshot>,
    /// The kinds of the writes that changed something.
    operations: BTreeSet<String>,
    blocklist_edits: Vec<BlocklistEdit>,
}

impl Draft {
    pub fn new(base: Arc<Snapshot>) -> Self {
        Self {
            current: base.clone(),
            base,
            operations: BTreeSet::new(),
            blocklist_edits: Vec::new(),
        }
    }

    pub fn base(&self) -> &Arc<Snapshot> {
        &self.base
    }

    /// Returns the state that the next write applies to.
    pub fn current(&self) -> &Arc<Snapshot> {
        &self.current
    }

    /// Adds the changes of one write. `next` is [`Self::current`] with `entry` applied.
    pub fn add_entry(&mut self, entry: &LogEntry, next: Snapshot) {
        self.current = Arc::new(next);
        self.operations.insert(entry.operation.clone());
        self.blocklist_edits.extend_from_slice(&entry.blocklist_edits);
    }

    /// Returns the one entry that has the effect of all applied entries, if they have any.
    ///
    /// It also removes the segments of the base that lose their last live row. A new segment without
    /// live rows stays until it is compacted, because garbage collection finds files through the log.
    /// So does one whose dropped blobs must be recorded.
    pub fn create_entry(&self, write_count: u32) -> Option<LogEntry> {
        if self.operations.is_empty() {
            return None;
        }
        let (base, current) = (&self.base, &self.current);
        let mut entry = LogEntry::new(&Vec::from_iter(self.operations.iter().cloned()).join("+"));
        entry.write_count = write_count;
        entry.schema = (base.schema != current.schema).then(|| current.schema.clone());
        for (old, new) in base.diff_segments(current) {
            let new = new.filter(|new| {
                old.is_none()
                    || new.count_live_rows() > 0
                    || current.dropped_blobs.needs_compaction(new)
            });
            entry.change_segment(old.map(|old| &**old), new.map(|new| &**new));
        }
        let removes_segments = !entry.removed_segments.is_empty();
        entry.dropped_blobs =
            base.dropped_blobs.create_edit(&current.dropped_blobs, removes_segments);
        entry.blocklist_edits.clone_from(&self.blocklist_edits);
        entry.value_key = current.value_key.filter(|&file| base.value_key != Some(file));
        Some(entry)
    }
}
