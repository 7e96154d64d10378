//! Copies a segment's file to the local disk, for a node that has no memory to hold it.

use std::sync::Arc;

use bytes::Bytes;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, Result, compute_checksum, extend_checksum};
use pinrank_storage::Storage;
use pinrank_table::{BlockFile, SegmentRef};

use super::local_files::SegmentFiles;
use super::records::{CHECKSUM_BYTES, RecordReader, write_record};

const BLOCK_BYTES: u64 = 64 << 10;
const RANGE_BYTES: u64 = 64 * BLOCK_BYTES;

/// Returns a verified copy without a name, if the disk has space for it and for the row file.
pub(crate) async fn download_segment(
    storage: &Storage,
    files: &Arc<SegmentFiles>,
    segment: SegmentRef,
) -> Result<BlockFile> {
    let (length, directory) = (segment.file.length, files.clone());
    let create_file =
        move || directory.create_unnamed_file((length + segment.memory_bytes) as usize);
    let (mut file, mut checksum) = (run_blocking(create_file).await?, compute_checksum(&[]));
    for offset in (0..length).step_by(RANGE_BYTES as usize) {
        let range = offset..length.min(offset + RANGE_BYTES);
        let (bytes, files) =
            (storage.read_unverified_range(&segment.file, range).await?, files.clone());
        (file, checksum) = run_blocking(move || {
            for (index, block) in
                ((offset / BLOCK_BYTES) as u32..).zip(bytes.chunks(BLOCK_BYTES as usize))
            {
                write_record(&mut file, &files, index, block)?;
            }
            Ok((file, extend_checksum(checksum, &bytes)))
        })
        .await?;
    }
    if checksum != segment.file.checksum {
        return Err(Error::data_corrupted(format!("checksum mismatch in file {}", files.id)));
    }
    let records = RecordReader::new(file, files.clone(), None);
    let locate_block = move |index: u32| {
        let get_offset =
            |index: u64| length.min(index * BLOCK_BYTES) + index * CHECKSUM_BYTES as u64;
        get_offset(index.into())..get_offset(u64::from(index) + 1)
    };
    let read_block = move |offset: u64| {
        let mut bytes = Bytes::new();
        records.read_records(&[(offset / BLOCK_BYTES) as u32], locate_block, |block| {
            bytes = Bytes::copy_from_slice(&block[(offset % BLOCK_BYTES) as usize..]);
        })?;
        Ok(bytes)
    };
    Ok(BlockFile { length, read_block: Arc::new(read_block) })
}
