//! Rebuilds a file whose copies are all damaged, at different offsets.
//!
//! A result is accepted only if it has the file's checksum. See journal/file-reconstruction.md.

use std::collections::HashMap;
use std::ops::Range;

use bytes::Bytes;
use futures::future::join_all;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{BlobHandle, FileId, FileRef, Result, compute_checksum};
use tokio::time::Instant;

use crate::context::Context;
use crate::placement::locate_holders;
use crate::protocol::MAX_READ_BYTES;
use crate::{controller, read};

/// A file is attempted at most once in this many maintenance intervals.
const INTERVALS_BETWEEN_ATTEMPTS: u32 = 60;
/// Bounds the time of the search, and the probability of a false match at 2^-22.
const MAX_COMBINATION_COUNT: usize = 1024;
/// Overwritten bytes can equal the original ones by chance, so differences this close are merged.
const MAX_EQUAL_BYTES_IN_DIFFERENCE: usize = 8;

/// Remembers recent attempts, because each reads every copy and may make the controller load segments.
#[derive(Default)]
pub(crate) struct Reconstructor {
    failure_times: HashMap<FileId, Instant>,
}

impl Reconstructor {
    /// Returns `None` if the reachable copies do not determine the file.
    pub async fn reconstruct_file(
        &mut self,
        context: &Context,
        file: FileRef,
    ) -> Result<Option<Bytes>> {
        let retry_delay = context.config.maintenance_interval * INTERVALS_BETWEEN_ATTEMPTS;
        self.failure_times.retain(|_, time| time.elapsed() < retry_delay);
        if self.failure_times.contains_key(&file.id) {
            return Ok(None);
        }
        let Some(copies) = read_copies(context, file).await else { return Ok(None) };
        let result = merge_copies(context, copies).await;
        if !matches!(result, Ok(Some(_))) {
            self.failure_times.insert(file.id, Instant::now());
        }
        result
    }
}

/// Returns `None` unless two workers have a copy. A chunk that a worker cannot read is taken from
/// another copy.
async fn read_copies(context: &Context, file: FileRef) -> Option<DamagedCopies> {
    let probes = locate_holders(context, file.group).into_iter().map(|address| async move {
        read::read_chunk(context, &address, file.id, 0, 0).await.is_ok().then_some(address)
    });
    let addresses = Vec::from_iter(join_all(probes).await.into_iter().flatten());
    if addresses.len() < 2 {
        return None;
    }
    let length = file.length as usize;
    let mut copies = Vec::from_iter(addresses.iter().map(|_| Vec::with_capacity(length)));
    for start in (0..length).step_by(MAX_READ_BYTES) {
        let end = length.min(start + MAX_READ_BYTES);
        let reads = addresses
            .iter()
            .map(|address| read::read_chunk(context, address, file.id, start as u64, end - start));
        let chunks = join_all(reads).await;
        let substitute = chunks.iter().flatten().next().cloned().unwrap_or_default();
        for (copy, chunk) in copies.iter_mut().zip(&chunks) {
            copy.extend_from_slice(chunk.as_ref().unwrap_or(&substitute));
            copy.resize(end, 0);
        }
    }
    Some(DamagedCopies { file, copies })
}

async fn merge_copies(context: &Context, copies: DamagedCopies) -> Result<Option<Bytes>> {
    let (bytes, mut copies) = run_blocking(move || Ok((copies.take_majority(), copies))).await?;
    if bytes.is_some() {
        return Ok(bytes);
    }
    let mut handles = controller::list_blobs(context, copies.file.id).await?;
    (handles, copies) = run_blocking(move || {
        handles.retain(|handle| !copies.restore_blob(handle));
        Ok((handles, copies))
    })
    .await?;
    // The intact copy of each remaining blob can only be in a chunk that was partly unreadable.
    for handle in handles {
        let blob = read::read_blobs(context, &[handle]).await?.remove(0);
        copies.overwrite_range(handle.offset as usize, &blob);
    }
    run_blocking(move || Ok(copies.take_majority().or_else(|| copies.search_combinations()))).await
}

struct DamagedCopies {
    file: FileRef,
    /// At least two, each of the file's length.
    copies: Vec<Vec<u8>>,
}

impl DamagedCopies {
    /// Takes the most frequent value of each byte.
    fn take_majority(&self) -> Option<Bytes> {
        let mut bytes = self.copies[0].clone();
        for index in self.iter_differing_indexes() {
            let values = self.copies.iter().map(|copy| copy[index]);
            let count_votes = |value: &u8| values.clone().filter(|other| other == value).count();
            bytes[index] = values.clone().max_by_key(count_votes)?;
        }
        (compute_checksum(&bytes) == self.file.checksum).then(|| bytes.into())
    }

    /// Writes a blob to all copies from one in which it is intact. Returns `false` if there is none.
    fn restore_blob(&mut self, handle: &BlobHandle) -> bool {
        let (offset, length) = (handle.offset as usize, handle.length as usize);
        let mut blobs = self.copies.iter().filter_map(|copy| copy.get(offset..offset + length));
        let blob = blobs.find(|blob| compute_checksum(blob) == handle.checksum).map(<[u8]>::to_vec);
        blob.map(|blob| self.overwrite_range(offset, &blob)).is_some()
    }

    fn overwrite_range(&mut self, offset: usize, bytes: &[u8]) {
        for copy in &mut self.copies {
            copy[offset..][..bytes.len()].copy_from_slice(bytes);
        }
    }

    /// Tries each version of each range in which the copies differ.
    fn search_combinations(&self) -> Option<Bytes> {
        let differences = Vec::from_iter(self.list_differing_ranges()?.into_iter().map(|range| {
            let mut versions = Vec::from_iter(self.copies.iter().map(|copy| &copy[range.clone()]));
            versions.sort_unstable();
            versions.dedup();
            (range, versions)
        }));
        let combination_count: usize =
            differences.iter().map(|(_, versions)| versions.len()).product();
        let mut bytes = self.copies[0].clone();
        for mut combination in 0..combination_count.min(MAX_COMBINATION_COUNT) {
            for (range, versions) in &differences {
                bytes[range.clone()].copy_from_slice(versions[combination % versions.len()]);
                combination /= versions.len();
            }
            if compute_checksum(&bytes) == self.file.checksum {
                return Some(bytes.into());
            }
        }
        None
    }

    /// Returns `None` if the ranges are too many to search.
    fn list_differing_ranges(&self) -> Option<Vec<Range<usize>>> {
        let mut ranges: Vec<Range<usize>> = Vec::new();
        for index in self.iter_differing_indexes() {
            match ranges.last_mut() {
                Some(range) if index <= range.end + MAX_EQUAL_BYTES_IN_DIFFERENCE => {
                    range.end = index + 1
                }
                _ => ranges.push(index..index + 1),
            }
            if ranges.len() > MAX_COMBINATION_COUNT.ilog2() as usize {
                return None;
            }
        }
        Some(ranges)
    }

    fn iter_differing_indexes(&self) -> impl Iterator<Item = usize> {
        let (first, others) = (&self.copies[0], &self.copies[1..]);
        (0..first.len()).filter(move |&index| others.iter().any(|copy| copy[index] != first[index]))
    }
}
