//! The blocklist: the IDs that `take_down` keeps out of a table until an admin lifts them. The
//! manual calls an entry a bar, and its ID barred.
//!
//! A snapshot names one file and lists the changes since it was written, so its size does not grow
//! with the number of barred IDs. Deletes, updates and reads of the latest version never read the
//! file. No version has a live row whose ID it bars.

mod dropped;
mod file;
mod page;
mod replay;

use std::ops::RangeInclusive;
use std::sync::{Arc, OnceLock};

use foldhash::HashMap;
use pinrank_core::{FileRef, Result};
use serde::{Deserialize, Serialize};

pub(crate) use self::dropped::DroppedRecord;
pub(crate) use self::file::{BlocklistFile, BlocklistFileCache};
pub use self::page::{PageKey, get_page_key};
pub use self::replay::DroppedBlocklist;
use crate::Tables;

/// Why and since when an ID is barred.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct BlocklistEntry {
    /// The first version that bars the ID.
    pub version: u64,
    /// The caller's text.
    pub reason: String,
}

/// One takedown, or the lifting of one.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlocklistChange {
    /// Ascending and unique.
    pub ids: Vec<i64>,
    /// `None` lifts the bars. An ID that is already barred keeps its earlier bar.
    pub entry: Option<BlocklistEntry>,
}

/// What a log entry does to the bars.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BlocklistEdit {
    /// Appends a change.
    Append(Arc<BlocklistChange>),
    /// Replaces the file and the oldest changes by an equivalent file.
    Compact {
        /// The new file.
        file: FileRef,
        /// The number of changes that it includes.
        change_count: usize,
    },
    /// Records that a takedown is that of an erasure.
    MarkErasure {
        /// The version that commits the takedown.
        version: u64,
    },
}

/// Keeps erased rows from being restored, without a list of their IDs. See journal/erasure.md.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ErasureMarks {
    /// The version of the last erasure's takedown, or 0.
    pub last_version: u64,
    /// The `last_version` at the last lifting. An older version may have an erased row that no bar
    /// would keep out of a restore.
    pub min_restorable_version: u64,
}

/// The bars of one version.
#[derive(Debug, Default, Serialize, Deserialize)]
pub struct Blocklist {
    /// The bars before `changes`.
    pub file: Option<FileRef>,
    /// Oldest first.
    pub changes: Vec<Arc<BlocklistChange>>,
    /// The last version that barred an ID, or 0. Only older versions can have a barred row.
    pub last_version: u64,
    #[serde(skip)]
    pub(crate) erasure_marks: ErasureMarks,
    #[serde(skip)]
    effects: OnceLock<HashMap<i64, Effect>>,
}

/// The combined effect of the changes on one ID.
#[derive(Clone, Copy, Debug, Default)]
struct Effect {
    /// Whether the file's bar, if there is one, was lifted.
    is_lifted: bool,
    /// The first change that bars the ID after its last lifting.
    change_index: Option<u32>,
}

impl Blocklist {
    /// Returns the bars after `edit`, or `None` if it does not fit these.
    pub(crate) fn apply_edit(&self, edit: &BlocklistEdit) -> Option<Self> {
        let mut erasure_marks = self.erasure_marks;
        let (file, changes, version) = match edit {
            BlocklistEdit::Append(change) => {
                if change.entry.is_none() {
                    erasure_marks.min_restorable_version = erasure_marks.last_version;
                }
                let changes = self.changes.iter().chain([change]).cloned().collect();
                (self.file, changes, change.entry.as_ref().map_or(0, |entry| entry.version))
            }
            &BlocklistEdit::Compact { file, change_count } => {
                (Some(file), self.changes.get(change_count..)?.to_vec(), 0)
            }
            &BlocklistEdit::MarkErasure { version } => {
                erasure_marks.last_version = version;
                (self.file, self.changes.clone(), 0)
            }
        };
        Some(Self {
            file,
            changes,
            last_version: self.last_version.max(version),
            erasure_marks,
            effects: OnceLock::new(),
        })
    }

    /// Returns the changes that these bars have appended to `earlier`, if that is all they did.
    pub fn list_changes_since(&self, earlier: &Self) -> Option<&[Arc<BlocklistChange>]> {
        self.changes.strip_prefix(&earlier.changes[..]).filter(|_| self.file == earlier.file)
    }

    fn get_effects(&self) -> &HashMap<i64, Effect> {
        self.effects.get_or_init(|| {
            let mut effects = HashMap::<i64, Effect>::default();
            for (change, index) in self.changes.iter().zip(0..) {
                for &id in &change.ids {
                    let effect = effects.entry(id).or_default();
                    match change.entry {
                        Some(_) => effect.change_index = effect.change_index.or(Some(index)),
                        None => *effect = Effect { is_lifted: true, change_index: None },
                    }
                }
            }
            effects
        })
    }
}

/// The bars of one version, with their file in memory.
#[derive(Clone, Default)]
pub struct LoadedBlocklist {
    blocklist: Arc<Blocklist>,
    file: Arc<BlocklistFile>,
}

impl LoadedBlocklist {
    /// Returns the bar of `id`, if it has one.
    pub fn find_entry(&self, id: i64) -> Option<&BlocklistEntry> {
        let effect = self.blocklist.get_effects().get(&id).copied().unwrap_or_default();
        let stored = self.file.find_entry(id).filter(|_| !effect.is_lifted);
        stored.or_else(|| self.blocklist.changes[effect.change_index? as usize].entry.as_ref())
    }

    /// Returns whether `id` has a bar from one of `versions`.
    pub fn is_barred_by(&self, id: i64, versions: &RangeInclusive<u64>) -> bool {
        self.find_entry(id).is_some_and(|entry| versions.contains(&entry.version))
    }

    /// Yields each ID that has a bar from one of `versions` at least once, with the `start_index`
    /// that continues after it.
    pub fn iter_barred_ids(
        &self,
        versions: &RangeInclusive<u64>,
        start_index: usize,
    ) -> impl Iterator<Item = (i64, usize)> {
        let file_index = start_index.min(self.file.count_ids());
        let stored_entries = self.file.iter_from(file_index);
        let stored_ids =
            stored_entries.map(|(id, entry)| versions.contains(&entry.version).then_some(id));
        let changed_ids = self.blocklist.changes.iter().flat_map(|change| &change.ids);
        let ids = stored_ids.chain(changed_ids.skip(start_index - file_index).copied().map(Some));
        ids.zip(start_index + 1..).filter_map(|(id, next_index)| {
            Some((id.filter(|&id| self.is_barred_by(id, versions))?, next_index))
        })
    }

    /// Yields the IDs that are barred, in no particular order, with their bars.
    pub fn iter_entries(&self) -> impl Iterator<Item = (i64, &BlocklistEntry)> {
        let effects = self.blocklist.get_effects();
        let stored_entries = self.file.iter().filter(|(id, _)| !effects.contains_key(id));
        stored_entries.chain(effects.keys().filter_map(|&id| Some((id, self.find_entry(id)?))))
    }

    /// Returns the IDs that are barred, ascending, with their bars.
    pub fn list_entries(&self) -> Vec<(i64, &BlocklistEntry)> {
        let mut entries = Vec::from_iter(self.iter_entries());
        // The stable sort merges the long sorted prefix in linear time.
        entries.sort_by_key(|&(id, _)| id);
        entries
    }

    /// Returns the contents of a file that holds all these bars.
    pub fn encode_file(&self) -> Result<bytes::Bytes> {
        BlocklistFile::encode(&self.list_entries())
    }
}

impl Tables {
    /// Loads `blocklist`, which belong to a pinned snapshot. A node reads each file once.
    pub async fn load_blocklist(&self, blocklist: &Arc<Blocklist>) -> Result<LoadedBlocklist> {
        let file = match blocklist.file {
            Some(file) => self.inner.blocklist_files.read_file(self.storage(), file).await?,
            None => Arc::default(),
        };
        let (blocklist, id_count) = (
            blocklist.clone(),
            blocklist.changes.iter().map(|change| change.ids.len() as u64).sum::<u64>(),
        );
        let byte_count = if blocklist.effects.get().is_some() {
            0
        } else {
            id_count * size_of::<(i64, Effect)>() as u64
        };
        crate::segment::run_cpu_task(byte_count, move || {
            blocklist.get_effects();
            Ok(LoadedBlocklist { blocklist, file })
        })
        .await
    }
}
