//! The values that patch files have for one loaded segment, in memory or in local files.
//! See journal/column-patches.md.

use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use foldhash::HashMap;
use parking_lot::Mutex;
use pinrank_client::measure_rows;
use pinrank_core::{Error, FileId, Result};
use pinrank_table::{PatchList, SegmentValues};
use roaring::RoaringBitmap;
use tokio::time::Instant;

use super::bounded_gather::measure_largest_value;
use super::cache::SEGMENT_IDLE_TIMEOUT;
use crate::node::files::local_files::SegmentFiles;
use crate::node::files::value_file::ValueFile;

/// While it is alive, the values of one patch list are not dropped. They may still move.
#[derive(Clone, Default)]
pub(crate) struct PatchPin {
    _tokens: Arc<[Arc<()>]>,
}

/// Values that can move between memory and a local file.
#[derive(Clone, Copy)]
pub(crate) struct MovableValues {
    pub file_id: FileId,
    /// The size in memory.
    pub byte_count: usize,
    pub row_count: usize,
}

#[derive(Clone)]
enum Location {
    Memory(Arc<SegmentValues>),
    File(Arc<ValueFile>),
}

struct Entry {
    location: Location,
    size: MovableValues,
    max_row_bytes: usize,
    /// The rows that have values, unless all do.
    positions: Option<Arc<RoaringBitmap>>,
    /// Each [`PatchPin`] of the values has a clone.
    token: Arc<()>,
    last_use_time: Instant,
    /// False while the values wait for their write to commit.
    has_been_pinned: bool,
}

#[derive(Default)]
struct State {
    entries: HashMap<FileId, Entry>,
    /// The newest version that a request has read, its list, and a pin that keeps it loaded.
    newest_version: u64,
    newest_list: PatchList,
    newest_pin: PatchPin,
}

pub(crate) struct SegmentPatches {
    files: Option<Arc<SegmentFiles>>,
    state: Mutex<State>,
}

impl SegmentPatches {
    pub fn new(files: Option<Arc<SegmentFiles>>) -> Self {
        Self { files, state: Mutex::default() }
    }

    /// Pins the values of `patches`, the segment's list in `version`, if all are loaded.
    pub fn pin_values(&self, patches: &PatchList, version: u64) -> Option<PatchPin> {
        let state = &mut *self.state.lock();
        patches.resolve_sparse_patches(|id| state.entries.get(&id)?.positions.clone());
        if state.newest_list == *patches {
            state.newest_version = state.newest_version.max(version);
            return Some(state.newest_pin.clone());
        }
        let now = Instant::now();
        let mut use_values = |id| {
            let entry = state.entries.get_mut(&id)?;
            entry.last_use_time = now;
            Some(entry.token.clone())
        };
        // Every entry is used, so that none expires while the missing ones are loaded.
        let tokens = Vec::from_iter(patches.list_value_files().map(|file| use_values(file.id)));
        let pin = PatchPin { _tokens: tokens.into_iter().collect::<Option<_>>()? };
        if version >= state.newest_version {
            // The idle time of replaced values starts here.
            state.newest_list.list_value_files().for_each(|file| drop(use_values(file.id)));
            (state.newest_version, state.newest_list) = (version, patches.clone());
            state.newest_pin = pin.clone();
        }
        for file in patches.list_value_files() {
            state.entries.entry(file.id).and_modify(|entry| entry.has_been_pinned = true);
        }
        Some(pin)
    }

    /// Returns whether the values of `file_id` are loaded. If so, they stay for a while.
    pub fn retain_values(&self, file_id: FileId) -> bool {
        let mut state = self.state.lock();
        let Some(entry) = state.entries.get_mut(&file_id) else { return false };
        (entry.last_use_time, entry.has_been_pinned) = (Instant::now(), false);
        true
    }

    /// Returns the memory that `values` take.
    pub fn insert_values(&self, file_id: FileId, values: SegmentValues) -> usize {
        let (byte_count, row_count) =
            (values.batch.get_array_memory_size(), values.batch.num_rows());
        let positions = values.index.list_positions();
        let total_bytes = byte_count + values.index.memory_bytes();
        let max_row_bytes = values.batch.columns().iter().map(measure_largest_value).sum();
        self.state.lock().entries.entry(file_id).or_insert(Entry {
            location: Location::Memory(Arc::new(values)),
            size: MovableValues { file_id, byte_count, row_count },
            max_row_bytes,
            positions,
            token: Arc::default(),
            last_use_time: Instant::now(),
            has_been_pinned: false,
        });
        total_bytes
    }

    /// Returns a bound on the size of all values that the loaded patch files have for any one row.
    pub fn bound_row_bytes(&self) -> usize {
        self.state.lock().entries.values().map(|entry| entry.max_row_bytes).sum()
    }

    /// Answers like [`SegmentValues::locate_rows`] for the pinned values of `file_id`.
    pub fn locate_rows(
        &self,
        file_id: FileId,
        positions: &[u32],
    ) -> Result<(RecordBatch, Vec<u32>)> {
        match self.get_location(file_id)? {
            Location::Memory(values) => values.locate_rows(positions),
            Location::File(file) => file.locate_rows(positions),
        }
    }

    /// Returns the size of all values that patch file `file_id` has for the row at `position`.
    pub fn measure_row(&self, file_id: FileId, position: u32) -> Result<usize> {
        match self.get_location(file_id)? {
            Location::Memory(values) => {
                let row = values.index.find_rows(&[position])?[0] as usize;
                Ok(measure_rows(&values.batch, row..row + 1))
            }
            Location::File(file) => file.measure_record(position),
        }
    }

    /// Returns all loaded values of `file_id`. It blocks.
    pub fn read_values(&self, file_id: FileId) -> Result<Arc<SegmentValues>> {
        match self.get_location(file_id)? {
            Location::Memory(values) => Ok(values),
            Location::File(file) => file.read_values().map(Arc::new),
        }
    }

    fn get_location(&self, file_id: FileId) -> Result<Location> {
        self.find_location(file_id)
            .ok_or_else(|| Error::unavailable(format!("patch file {file_id} is not loaded")))
    }

    /// Returns whether reading values may wait for a disk.
    pub fn reads_files(&self) -> bool {
        self.has_file(|_| true)
    }

    /// Returns whether values are in a file that has failed a read.
    pub fn is_damaged(&self) -> bool {
        self.has_file(ValueFile::is_damaged)
    }

    pub fn memory_bytes(&self) -> usize {
        let count_bytes = |entry: &Entry| match &entry.location {
            Location::Memory(values) => entry.size.byte_count + values.index.memory_bytes(),
            Location::File(file) => file.memory_bytes(),
        };
        let count_position_bytes =
            |entry: &Entry| entry.positions.as_deref().map_or(0, RoaringBitmap::serialized_size);
        let state = self.state.lock();
        state.entries.values().map(|entry| count_bytes(entry) + count_position_bytes(entry)).sum()
    }

    pub fn list_files(&self) -> Vec<FileId> {
        self.state.lock().entries.keys().copied().collect()
    }

    /// Lists the values that are in memory, or else those that are in files.
    pub fn list_values(&self, is_in_memory: bool) -> Vec<MovableValues> {
        let is_listed =
            |entry: &&Entry| matches!(entry.location, Location::Memory(_)) == is_in_memory;
        self.state.lock().entries.values().filter(is_listed).map(|entry| entry.size).collect()
    }

    /// Moves the values of `file_id` from memory to a local file, or back. It blocks.
    pub fn move_values(&self, file_id: FileId) -> Result<()> {
        let location = match (self.find_location(file_id), &self.files) {
            (Some(Location::Memory(values)), Some(files)) => {
                Location::File(Arc::new(ValueFile::write(files, &values)?))
            }
            (Some(Location::File(file)), _) => Location::Memory(Arc::new(file.read_values()?)),
            _ => return Ok(()),
        };
        let replace = |entry: &mut Entry| std::mem::replace(&mut entry.location, location);
        // It is freed after the lock is released.
        let _previous = self.state.lock().entries.get_mut(&file_id).map(replace);
        Ok(())
    }

    /// Drops the unpinned values that requests last read `max_idle_time` ago, and those that no
    /// request has read in time. An older version loads them again. It blocks.
    pub fn drop_idle_values(&self, max_idle_time: Duration) {
        let is_idle = |_: &FileId, entry: &mut Entry| {
            let timeout = if entry.has_been_pinned { max_idle_time } else { SEGMENT_IDLE_TIMEOUT };
            Arc::strong_count(&entry.token) == 1 && entry.last_use_time.elapsed() >= timeout
        };
        let _dropped = Vec::from_iter(self.state.lock().entries.extract_if(is_idle));
    }

    /// Drops the values of dead files, pinned or not. It blocks.
    pub fn remove_values(&self, file_ids: &[FileId]) {
        let mut state = self.state.lock();
        if state.newest_list.list_files().any(|file| file_ids.contains(&file.id)) {
            (state.newest_list, state.newest_pin) = Default::default();
        }
        let _dropped = Vec::from_iter(state.entries.extract_if(|id, _| file_ids.contains(id)));
        drop(state);
    }

    fn find_location(&self, file_id: FileId) -> Option<Location> {
        Some(self.state.lock().entries.get(&file_id)?.location.clone())
    }

    fn has_file(&self, is_counted: impl Fn(&ValueFile) -> bool) -> bool {
        let is_counted =
            |entry: &Entry| matches!(&entry.location, Location::File(file) if is_counted(file));
        self.state.lock().entries.values().any(is_counted)
    }
}

#[cfg(test)]
mod tests {
    use arrow::array::{ArrayRef, Int64Array};
    use pinrank_core::{FileRef, GroupId};
    use pinrank_table::{Patch, PatchValues, ValueIndex};

    use super::*;

    /// Loads the file `index` into `patches`, and returns a list that has only that file.
    fn load_list(patches: &SegmentPatches, index: u8) -> PatchList {
        let file = FileRef { id: FileId([index; 16]), group: GroupId(0), length: 1, checksum: 0 };
        let column: ArrayRef = Arc::new(Int64Array::from(vec![1]));
        let batch = RecordBatch::try_from_iter([("label", column)]).unwrap();
        patches.insert_values(file.id, SegmentValues { batch, index: ValueIndex::Constant });
        PatchList::from_iter([Patch::new([0].into(), vec![2], PatchValues::File(file))])
    }

    #[tokio::test(start_paused = true)]
    async fn only_values_that_no_request_and_no_newest_version_needs_are_dropped() {
        let patches = SegmentPatches::new(None);
        let drop_values = || {
            patches.drop_idle_values(Duration::ZERO);
            itertools::sorted(patches.list_files()).map(|id| id.0[0]).collect::<Vec<_>>()
        };
        let [old, newest, _preloaded] = [1, 2, 3].map(|index| load_list(&patches, index));
        drop(patches.pin_values(&newest, 2).unwrap());
        let pin = patches.pin_values(&old, 1).unwrap();
        assert_eq!(drop_values(), [1, 2, 3]);
        drop(pin);
        assert_eq!(drop_values(), [2, 3]);
        assert!(patches.pin_values(&old, 1).is_none());
        tokio::time::advance(SEGMENT_IDLE_TIMEOUT).await;
        assert_eq!(drop_values(), [2]);
    }
}
