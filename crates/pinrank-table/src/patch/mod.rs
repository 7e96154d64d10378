//! Patches: new values for some columns of some rows of a segment. See journal/column-patches.md.
//!
//! An update leaves the segment's file, vectors and scan codes in place, and appends a patch to the
//! segment's entry in the snapshot. A reader takes each value from the last patch that has it.
//!
//! A patch holds only its inline values. Those in files are held by whoever holds the segment's
//! rows, so that cached versions keep none of them in memory.

mod apply;
mod constant_sizes;
mod encryption;
mod file_cache;
mod patched_segment;
mod segment_values;
mod values;

use std::sync::{Arc, OnceLock};

use pinrank_core::{FileId, FileRef, Result, TableSchema};
use roaring::RoaringBitmap;

pub use self::apply::{apply_patches, get_patch_column};
pub(crate) use self::encryption::ValueKey;
pub(crate) use self::patched_segment::PatchedSegment;
pub use self::segment_values::{SegmentValues, ValueIndex};
pub use self::values::{PatchFiles, PatchValues};
pub(crate) use self::values::{select_values, sort_by_id};
use crate::SegmentRef;

/// Sets narrow columns of some rows of one segment.
#[derive(Debug)]
pub struct Patch {
    /// The rows. Some may be deleted, and [`PatchValues::SparseFile`] sets only some.
    pub positions: RoaringBitmap,
    /// The indexes of the columns. `values` may hold more.
    pub columns: Vec<usize>,
    /// Where the values are.
    pub values: PatchValues,
    /// The decoded `values`, unless they are in a file.
    inline_values: OnceLock<SegmentValues>,
    /// Those of `positions` that a sparse file sets. Only a node that reads the file knows them.
    sparse_positions: OnceLock<Arc<RoaringBitmap>>,
}

impl Patch {
    /// Creates a patch, without I/O.
    pub fn new(positions: RoaringBitmap, columns: Vec<usize>, values: PatchValues) -> Arc<Self> {
        let (inline_values, sparse_positions) = Default::default();
        Arc::new(Self { positions, columns, values, inline_values, sparse_positions })
    }

    /// Creates the patch of those rows of `segment` whose IDs are in `file`.
    pub(crate) fn create_sparse(
        segment: &SegmentRef,
        columns: Vec<usize>,
        file: FileRef,
    ) -> Arc<Self> {
        let mut positions = RoaringBitmap::new();
        positions.insert_range(0..segment.row_count);
        positions.optimize();
        Self::new(positions, columns, PatchValues::SparseFile(file))
    }

    /// Returns the rows that the patch sets. Before [`PatchList::resolve_sparse_patches`], it can
    /// include others, and reading their values fails.
    pub fn get_positions(&self) -> &RoaringBitmap {
        self.sparse_positions.get().map_or(&self.positions, |positions| positions)
    }

    fn sets_any_column(&self, columns: &[usize]) -> bool {
        self.columns.iter().any(|column| columns.contains(column))
    }
}

impl PartialEq for Patch {
    fn eq(&self, other: &Self) -> bool {
        (&self.values, &self.columns, &self.positions)
            == (&other.values, &other.columns, &other.positions)
    }
}

impl Eq for Patch {}

/// The patches of one segment in one version, oldest first. Versions share it until it changes.
#[derive(Clone, Debug, Default)]
pub struct PatchList(Option<Arc<SharedPatches>>);

#[derive(Debug)]
struct SharedPatches {
    patches: Vec<Arc<Patch>>,
    /// The union of the patches' positions. It is set once their inline values are loaded.
    loaded_positions: OnceLock<RoaringBitmap>,
}

impl PatchList {
    /// Returns the number of leading patches that both lists have.
    pub(crate) fn count_common_patches(&self, other: &Self) -> usize {
        if std::ptr::eq::<[_]>(&**self, &**other) {
            return self.len();
        }
        self.iter().zip(other.iter()).take_while(|(left, right)| left == right).count()
    }

    /// Returns the rows in which the two lists may give different values to any of `columns`.
    pub fn list_differing_rows(&self, other: &Self, columns: &[usize]) -> RoaringBitmap {
        (self.iter_differing_positions(other, columns))
            .fold(RoaringBitmap::new(), |union, positions| union | positions)
    }

    /// Returns an upper bound of the number of [`Self::list_differing_rows`], without visiting them.
    pub fn bound_differing_rows(&self, other: &Self, columns: &[usize]) -> u64 {
        self.iter_differing_positions(other, columns).map(RoaringBitmap::len).sum()
    }

    fn iter_differing_positions<'a>(
        &'a self,
        other: &'a Self,
        columns: &[usize],
    ) -> impl Iterator<Item = &'a RoaringBitmap> {
        let common_count = self.count_common_patches(other);
        let (mut left, mut right) = (&self[common_count..], &other[common_count..]);
        // Patches that end both lists give their rows the same values in both.
        while let Some((left_last, right_last)) = left.split_last().zip(right.split_last())
            && left_last.0 == right_last.0
        {
            (left, right) = (left_last.1, right_last.1);
        }
        (left.iter().chain(right))
            .filter(|patch| patch.sets_any_column(columns))
            .map(|patch| patch.get_positions())
    }

    /// Records which rows the sparse files set. `find_positions` returns [`ValueIndex::list_positions`]
    /// for a file's values in the list's segment, if they are loaded.
    pub fn resolve_sparse_patches(
        &self,
        find_positions: impl Fn(FileId) -> Option<Arc<RoaringBitmap>>,
    ) {
        for patch in self.iter().filter(|patch| patch.sparse_positions.get().is_none()) {
            if let PatchValues::SparseFile(file) = patch.values
                && let Some(positions) = find_positions(file.id)
            {
                patch.sparse_positions.get_or_init(|| {
                    let is_covered = |(min, max)| patch.positions.contains_range(min..=max);
                    match positions.min().zip(positions.max()).is_none_or(is_covered) {
                        true => positions,
                        false => Arc::new(&*positions & &patch.positions),
                    }
                });
            }
        }
    }

    /// Iterates over the files that hold the values or their keys. A file may appear more than once.
    pub fn list_files(&self) -> impl Iterator<Item = FileRef> {
        self.iter().filter_map(|patch| patch.values.get_required_file())
    }

    /// Iterates over the files that hold values. A file may appear more than once.
    pub fn list_value_files(&self) -> impl Iterator<Item = FileRef> {
        self.iter().filter_map(|patch| patch.values.get_file())
    }

    /// Returns whether [`Self::load_inline_values`] has nothing to do.
    pub fn has_inline_values_loaded(&self) -> bool {
        self.0.as_ref().is_none_or(|shared| shared.loaded_positions.get().is_some())
    }

    /// Decodes the values that are not in files. Only a key that is not cached costs I/O.
    pub async fn load_inline_values(&self, files: &PatchFiles) -> Result<()> {
        let Some(shared) = self.0.as_ref().filter(|_| !self.has_inline_values_loaded()) else {
            return Ok(());
        };
        for patch in self.iter() {
            if patch.values.get_file().is_none() && patch.inline_values.get().is_none() {
                let values = SegmentValues::from_constant(files.read_values(&patch.values).await?)?;
                patch.inline_values.get_or_init(|| values);
            }
        }
        shared.loaded_positions.get_or_init(|| {
            self.iter().fold(RoaringBitmap::new(), |positions, patch| positions | &patch.positions)
        });
        Ok(())
    }
}

impl std::ops::Deref for PatchList {
    type Target = [Arc<Patch>];

    fn deref(&self) -> &Self::Target {
        self.0.as_ref().map_or(&[], |shared| &shared.patches)
    }
}

impl FromIterator<Arc<Patch>> for PatchList {
    fn from_iter<I: IntoIterator<Item = Arc<Patch>>>(patches: I) -> Self {
        let patches = Some(Vec::from_iter(patches)).filter(|patches| !patches.is_empty());
        Self(
            patches.map(|patches| {
                Arc::new(SharedPatches { patches, loaded_positions: OnceLock::new() })
            }),
        )
    }
}

impl PartialEq for PatchList {
    fn eq(&self, other: &Self) -> bool {
        self.len() == other.len() && self.count_common_patches(other) == self.len()
    }
}

/// Returns whether `column` is a narrow column. Scan codes depend on the ID and the vector, and a
/// segment's pack list on its blob handles, so changing those takes a copy of the row.
pub(crate) fn is_patchable(schema: &TableSchema, column: usize) -> bool {
    column < schema.stored_schema().fields().len() && schema.is_narrow_column(column)
}
