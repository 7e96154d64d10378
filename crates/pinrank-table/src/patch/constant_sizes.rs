//! The size that a value which an update sets in many rows has once its segments are rewritten.

use std::collections::HashMap;

use arrow::array::ArrayRef;
use arrow::datatypes::DataType;
use pinrank_core::FileRef;
use roaring::RoaringBitmap;

use super::{PatchFiles, PatchValues};
use crate::Snapshot;
use crate::segment::count_array_bytes;

/// A file with a value for each row has at least this much for each, for its ID.
const MIN_KEYED_ROW_BYTES: u64 = 4;

impl PatchFiles {
    /// Returns those bytes for each segment of `snapshot`. It omits inline values, which are short, and
    /// the files that cannot be read.
    pub(crate) async fn measure_constants(&self, snapshot: &Snapshot) -> Vec<u64> {
        let mut row_counts = HashMap::<FileRef, u64>::new();
        for patch in snapshot.segments.iter().flat_map(|entry| entry.patches.iter()) {
            if let PatchValues::File(file) = patch.values {
                *row_counts.entry(file).or_default() += patch.positions.len();
            }
        }
        let mut row_bytes = HashMap::new();
        for (file, row_count) in row_counts {
            if file.length < row_count * MIN_KEYED_ROW_BYTES
                && let Ok(values) = self.read_cached_file(file).await
            {
                // A value of a fixed size replaces one of the same size.
                let is_variable = |array: &&ArrayRef| !has_fixed_size(array);
                let byte_count = count_array_bytes(values.columns().iter().filter(is_variable));
                row_bytes.insert(file, byte_count.unwrap_or(0) / values.num_rows().max(1) as u64);
            }
        }
        Vec::from_iter(snapshot.segments.iter().map(|entry| {
            let mut replaced_rows = HashMap::<&[usize], RoaringBitmap>::new();
            let mut byte_count = 0;
            for patch in entry.patches.iter().rev() {
                let replaced = replaced_rows.entry(&patch.columns).or_default();
                if let Some(bytes) = patch.values.get_file().and_then(|file| row_bytes.get(&file)) {
                    byte_count += bytes * patch.positions.difference_len(replaced);
                }
                if !matches!(patch.values, PatchValues::SparseFile(_)) {
                    *replaced |= &patch.positions;
                }
            }
            byte_count
        }))
    }
}

fn has_fixed_size(array: &ArrayRef) -> bool {
    array.data_type().is_primitive()
        || matches!(array.data_type(), DataType::Boolean | DataType::FixedSizeBinary(_))
}
