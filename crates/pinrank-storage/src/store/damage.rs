//! Reports and verifies ranges of a store's files that a reader has found damaged or missing.

use object_store::ObjectStoreExt;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{FileId, Result, compute_checksum};
use serde::{Deserialize, Serialize};

use super::{Store, convert_error, get_path};

/// Consecutive checksummed parts of a file. Without parts, it is intact if the file reaches `offset`.
#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct StoredRange {
    pub file_id: FileId,
    offset: u64,
    /// The length and checksum of each part.
    parts: Vec<(usize, u32)>,
}

impl Store {
    /// Queues a report for the controller, which knows whether the file is live.
    pub fn report_damage(&self, file_id: FileId, offset: u64, parts: Vec<(usize, u32)>) {
        self.damage_reports.offer_item(StoredRange { file_id, offset, parts });
    }

    /// Returns whether `range` is missing or fails a checksum. Fails if the store is unavailable.
    pub async fn detect_damage(&self, range: StoredRange) -> Result<bool> {
        let StoredRange { file_id, offset, parts } = range;
        let length: usize = parts.iter().map(|(length, _)| length).sum();
        match self.objects.head(&get_path(file_id)).await {
            Ok(object) if object.size >= offset + length as u64 => {}
            Ok(_) | Err(object_store::Error::NotFound { .. }) => {
                return self.verify_mount().await.map(|()| true);
            }
            Err(error) => return Err(convert_error(error)),
        }
        let mut bytes = self.read_range(file_id, offset, length).await?;
        let is_damaged =
            move |(length, checksum)| compute_checksum(&bytes.split_to(length)) != checksum;
        run_blocking(move || Ok(parts.into_iter().any(is_damaged))).await
    }
}
