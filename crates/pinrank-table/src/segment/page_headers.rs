//! Checks the sizes in a segment's page headers, for which the Parquet reader allocates memory.
//!
//! The library does not expose a header before it has decompressed the page. So this parses the one
//! header layout that segments use, in Thrift's compact protocol, and refuses all others.

use parquet::file::metadata::ParquetMetaData;
use parquet::file::reader::ChunkReader;
use pinrank_core::{Error, Result};

/// The first byte of a field: the increase of the field ID in the high half, and then its type.
const NEXT_I32_FIELD: u8 = 0x15;
const NEXT_FALSE_FIELD: u8 = 0x12;
const DATA_PAGE_FIELD: u8 = 0x2c;
const DICTIONARY_PAGE_FIELD: u8 = 0x4c;
const END_OF_STRUCT: u8 = 0;

/// `PLAIN` and `RLE_DICTIONARY`. Other encodings declare further lengths inside the page.
const ENCODINGS: [u64; 2] = [0, 8];
const MAX_LZ4_RATIO: u64 = 255;
/// A list of booleans is the densest column.
const MAX_VALUES_PER_BYTE: u64 = 8;

/// Fails unless each column of `file` can be decoded in memory proportional to `memory_bytes`, the
/// size of the rows that were written.
pub(super) fn check_page_headers(
    file: &impl ChunkReader,
    metadata: &ParquetMetaData,
    memory_bytes: u64,
) -> Result<()> {
    for (index, column) in metadata.file_metadata().schema_descr().columns().iter().enumerate() {
        let value_counts = metadata.row_groups().iter().map(|row_group| {
            let chunk = row_group.columns().get(index)?;
            let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
            let length = chunk.compressed_size().try_into().ok()?;
            count_values(&file.get_bytes(start.try_into().ok()?, length).ok()?)
        });
        let max_value_count = memory_bytes.saturating_mul(MAX_VALUES_PER_BYTE);
        if value_counts.sum::<Option<u64>>().is_none_or(|count| count > max_value_count) {
            let path = column.path();
            return Err(Error::data_corrupted(format!(
                "a page header of column {path} is invalid"
            )));
        }
    }
    Ok(())
}

/// Returns the number of values in the data pages of a column chunk, if all headers are valid.
fn count_values(mut pages: &[u8]) -> Option<u64> {
    let mut total_count = 0;
    while !pages.is_empty() {
        let [_page_type, uncompressed_bytes, compressed_bytes] = read_integers(&mut pages)?;
        let page_field = *pages.split_off_first()?;
        let [value_count, encoding] = read_integers(&mut pages)?;
        match page_field {
            DATA_PAGE_FIELD => {
                let [_definition_encoding, _repetition_encoding] = read_integers(&mut pages)?;
                total_count += value_count;
            }
            DICTIONARY_PAGE_FIELD if value_count <= uncompressed_bytes => {
                pages = pages.strip_prefix(&[NEXT_FALSE_FIELD])?;
            }
            _ => return None,
        }
        if !ENCODINGS.contains(&encoding) || uncompressed_bytes > compressed_bytes * MAX_LZ4_RATIO {
            return None;
        }
        pages = pages.strip_prefix(&[END_OF_STRUCT; 2])?.get(compressed_bytes as usize..)?;
    }
    Some(total_count)
}

/// Reads consecutive `i32` fields that are not negative. Thrift encodes them as postcard does.
fn read_integers<const COUNT: usize>(bytes: &mut &[u8]) -> Option<[u64; COUNT]> {
    let mut integers = [0; COUNT];
    for integer in &mut integers {
        let (value, remainder) =
            postcard::take_from_bytes::<i32>(bytes.strip_prefix(&[NEXT_I32_FIELD])?).ok()?;
        (*integer, *bytes) = (value.try_into().ok()?, remainder);
    }
    Some(integers)
}
