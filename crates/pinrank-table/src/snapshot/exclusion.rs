//! A version in which one read treats more rows as deleted.

use std::collections::BTreeMap;
use std::sync::Arc;

use pinrank_core::{Error, Result};
use roaring::RoaringBitmap;

use super::Snapshot;

/// Positions of rows, by the index of their segment in a snapshot.
pub type ExcludedRows = BTreeMap<u32, Arc<RoaringBitmap>>;

/// How a result of [`Snapshot::exclude_rows`] differs from the version that its ID names.
#[derive(Clone, Debug)]
pub struct Exclusion {
    version: Arc<Snapshot>,
    /// The rows that it deletes besides those of the version.
    pub rows: ExcludedRows,
}

impl Snapshot {
    /// Returns this version with `rows` deleted too. The result keeps the ID and the segments'
    /// indexes, so a cache by ID must use [`Self::get_committed_version`].
    pub fn exclude_rows(self: Arc<Self>, rows: ExcludedRows) -> Result<Arc<Self>> {
        assert!(self.exclusion.is_none(), "a snapshot has at most one exclusion");
        let mut result = Self::clone(&self);
        for (&index, positions) in &rows {
            let entry = (result.segments.get_mut(index as usize))
                .filter(|entry| positions.max() < Some(entry.segment.row_count))
                .ok_or_else(|| {
                    Error::internal(format!("the excluded rows are outside segment {index}"))
                })?;
            result.summary.row_count -= positions.difference_len(&entry.deleted);
            let deleted = Arc::new(&*entry.deleted | &**positions);
            Arc::make_mut(entry).deleted = deleted;
        }
        result.exclusion = Some(Exclusion { version: self, rows });
        Ok(Arc::new(result))
    }

    /// Returns the snapshot without its exclusion, if it has one.
    pub fn get_committed_version(&self) -> &Self {
        self.exclusion.as_ref().map_or(self, |exclusion| &exclusion.version)
    }
}
