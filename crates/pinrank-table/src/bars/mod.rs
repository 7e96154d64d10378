//! Bars: the IDs that `take_down` keeps out of a table until an admin lifts them.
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
pub(crate) use self::file::{BarFile, BarFileCache};
pub use self::page::{PageKey, get_page_key};
pub use self::replay::DroppedBars;
use crate::Tables;

/// Why and since when an ID is barred.
#[derive(Clone, Debug, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Bar {
    /// The first version that bars the ID.
    pub version: u64,
    /// The caller's text.
    pub reason: String,
}

/// One takedown, or the lifting of one.
#[derive(Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct BarChange {
    /// Ascending and unique.
    pub ids: Vec<i64>,
    /// `None` lifts the bars. An ID that is already barred keeps its earlier bar.
    pub bar: Option<Bar>,
}

/// What a log entry does to the bars.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub enum BarEdit {
    /// Appends a change.
    Append(Arc<BarChange>),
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
pub struct Bars {
    /// The bars before `changes`.
    pub file: Option<FileRef>,
    /// Oldest first.
    pub changes: Vec<Arc<BarChange>>,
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

impl Bars {
    /// Returns the bars after `edit`, or `None` if it does not fit these.
    pub(crate) fn apply_edit(&self, edit: &BarEdit) -> Option<Self> {
        let mut erasure_marks = self.erasure_marks;
        let (file, changes, version) = match edit {
            BarEdit::Append(change) => {
                if change.bar.is_none() {
                    erasure_marks.min_restorable_version = erasure_marks.last_version;
                }
                let changes = self.changes.iter().chain([change]).cloned().collect();
                (self.file, changes, change.bar.as_ref().map_or(0, |bar| bar.version))
            }
            &BarEdit::Compact { file, change_count } => {
                (Some(file), self.changes.get(change_count..)?.to_vec(), 0)
            }
            &BarEdit::MarkErasure { version } => {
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
    pub fn list_changes_since(&self, earlier: &Self) -> Option<&[Arc<BarChange>]> {
        self.changes.strip_prefix(&earlier.changes[..]).filter(|_| self.file == earlier.file)
    }

    fn get_effects(&self) -> &HashMap<i64, Effect> {
        self.effects.get_or_init(|| {
            let mut effects = HashMap::<i64, Effect>::default();
            for (change, index) in self.changes.iter().zip(0..) {
                for &id in &change.ids {
                    let effect = effects.entry(id).or_default();
                    match change.bar {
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
pub struct LoadedBars {
    bars: Arc<Bars>,
    file: Arc<BarFile>,
}

impl LoadedBars {
    /// Returns the bar of `id`, if it has one.
    pub fn find_bar(&self, id: i64) -> Option<&Bar> {
        let effect = self.bars.get_effects().get(&id).copied().unwrap_or_default();
        let stored = self.file.find_bar(id).filter(|_| !effect.is_lifted);
        stored.or_else(|| self.bars.changes[effect.change_index? as usize].bar.as_ref())
    }

    /// Returns whether `id` has a bar from one of `versions`.
    pub fn is_barred_by(&self, id: i64, versions: &RangeInclusive<u64>) -> bool {
        self.find_bar(id).is_some_and(|bar| versions.contains(&bar.version))
    }

    /// Yields each ID that has a bar from one of `versions` at least once, with the `start_index`
    /// that continues after it.
    pub fn iter_barred_ids(
        &self,
        versions: &RangeInclusive<u64>,
        start_index: usize,
    ) -> impl Iterator<Item = (i64, usize)> {
        let file_index = start_index.min(self.file.count_ids());
        let stored_bars = self.file.iter_from(file_index);
        let stored_ids = stored_bars.map(|(id, bar)| versions.contains(&bar.version).then_some(id));
        let changed_ids = self.bars.changes.iter().flat_map(|change| &change.ids);
        let ids = stored_ids.chain(changed_ids.skip(start_index - file_index).copied().map(Some));
        ids.zip(start_index + 1..).filter_map(|(id, next_index)| {
            Some((id.filter(|&id| self.is_barred_by(id, versions))?, next_index))
        })
    }

    /// Yields the IDs that are barred, in no particular order, with their bars.
    pub fn iter_bars(&self) -> impl Iterator<Item = (i64, &Bar)> {
        let effects = self.bars.get_effects();
        let stored_bars = self.file.iter().filter(|(id, _)| !effects.contains_key(id));
        stored_bars.chain(effects.keys().filter_map(|&id| Some((id, self.find_bar(id)?))))
    }

    /// Returns the IDs that are barred, ascending, with their bars.
    pub fn list_bars(&self) -> Vec<(i64, &Bar)> {
        let mut bars = Vec::from_iter(self.iter_bars());
        // The stable sort merges the long sorted prefix in linear time.
        bars.sort_by_key(|&(id, _)| id);
        bars
    }

    /// Returns the contents of a file that holds all these bars.
    pub fn encode_file(&self) -> Result<bytes::Bytes> {
        BarFile::encode(&self.list_bars())
    }
}

impl Tables {
    /// Loads `bars`, which belong to a pinned snapshot. A node reads each file once.
    pub async fn load_bars(&self, bars: &Arc<Bars>) -> Result<LoadedBars> {
        let file = match bars.file {
            Some(file) => self.inner.bar_files.read_file(self.storage(), file).await?,
            None => Arc::default(),
        };
        let (bars, id_count) =
            (bars.clone(), bars.changes.iter().map(|change| change.ids.len() as u64).sum::<u64>());
        let byte_count = if bars.effects.get().is_some() {
            0
        } else {
            id_count * size_of::<(i64, Effect)>() as u64
        };
        crate::segment::run_cpu_task(byte_count, move || {
            bars.get_effects();
            Ok(LoadedBars { bars, file })
        })
        .await
    }
}
