//! Reads Parquet pages, and refuses impossible sizes before the decoder allocates memory for them.

use std::io::{BufRead, BufReader};
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use parquet::arrow::arrow_reader::RowGroups;
use parquet::column::page::{Page, PageIterator, PageMetadata, PageReader};
use parquet::errors::{ParquetError, Result};
use parquet::file::metadata::{ParquetMetaData, RowGroupMetaData};
use parquet::file::reader::{ChunkReader, Length};
use parquet::file::serialized_reader::SerializedPageReader;

use super::contents::{Contents, RangeReader};

/// A page of this size is decoded even if the footer understates the size of its column chunk.
const MIN_PAGE_LIMIT_BYTES: i64 = 16 << 20;

#[derive(Clone)]
pub(super) struct CheckedRowGroups {
    pub file: Contents,
    pub metadata: Arc<ParquetMetaData>,
    pub indexes: Range<usize>,
}

impl RowGroups for CheckedRowGroups {
    fn num_rows(&self) -> usize {
        self.row_groups().map(|group| group.num_rows() as usize).sum()
    }

    fn column_chunks(&self, column_index: usize) -> Result<Box<dyn PageIterator>> {
        Ok(Box::new(ColumnChunks { row_groups: self.clone(), column_index }))
    }

    fn row_groups(&self) -> Box<dyn Iterator<Item = &RowGroupMetaData> + '_> {
        Box::new(self.metadata.row_groups()[self.indexes.clone()].iter())
    }

    fn metadata(&self) -> &ParquetMetaData {
        &self.metadata
    }
}

struct ColumnChunks {
    row_groups: CheckedRowGroups,
    column_index: usize,
}

impl PageIterator for ColumnChunks {}

impl Iterator for ColumnChunks {
    type Item = Result<Box<dyn PageReader>>;

    fn next(&mut self) -> Option<Self::Item> {
        let group = self.row_groups.metadata.row_group(self.row_groups.indexes.next()?);
        let chunk = group.column(self.column_index);
        let max_page_bytes = chunk.uncompressed_size().max(MIN_PAGE_LIMIT_BYTES);
        let start = chunk.dictionary_page_offset().unwrap_or(chunk.data_page_offset());
        let end = start.saturating_add(chunk.compressed_size()) as u64;
        let file = self.row_groups.file.with_read_ahead(end);
        let file = Arc::new(CheckedFile { file, max_page_bytes });
        let pages = SerializedPageReader::new(file, chunk, group.num_rows() as usize, None);
        Some(
            pages.map(|pages| {
                Box::new(CheckedPages { pages, value_count: chunk.num_values() }) as _
            }),
        )
    }
}

/// Checks the uncompressed size in each page header, which the library does not expose.
struct CheckedFile {
    file: Contents,
    max_page_bytes: i64,
}

impl Length for CheckedFile {
    fn len(&self) -> u64 {
        self.file.len()
    }
}

impl ChunkReader for CheckedFile {
    type T = HeaderReader;

    fn get_read(&self, start: u64) -> Result<Self::T> {
        Ok(HeaderReader {
            reader: self.file.get_read(start)?,
            max_page_bytes: Some(self.max_page_bytes),
        })
    }

    fn get_bytes(&self, start: u64, length: usize) -> Result<Bytes> {
        self.file.get_bytes(start, length)
    }
}

/// Checks on the first read, because the library also opens readers at a page's body, and does not
/// use them.
struct HeaderReader {
    reader: BufReader<RangeReader>,
    max_page_bytes: Option<i64>,
}

impl std::io::Read for HeaderReader {
    fn read(&mut self, buffer: &mut [u8]) -> std::io::Result<usize> {
        // In Thrift's compact encoding, 0x15 starts the next field if it is an i32. The first two
        // are the page's type and its uncompressed size, as zigzag varints.
        if let Some(limit) = self.max_page_bytes.take()
            && let [0x15, _, 0x15, varint @ ..] = self.reader.fill_buf()?
        {
            let length = varint.iter().take(4).take_while(|&&byte| byte >= 0x80).count() + 1;
            let size = varint
                .iter()
                .take(length)
                .rfold(0, |size, byte| size << 7 | i64::from(byte & 0x7f))
                >> 1;
            if size > limit {
                return Err(std::io::Error::other(format!(
                    "a page is corrupt: it declares {size} bytes, more than its whole column chunk"
                )));
            }
        }
        self.reader.read(buffer)
    }
}

struct CheckedPages {
    pages: SerializedPageReader<CheckedFile>,
    /// The number of values that the footer declares and that no page has held yet.
    value_count: i64,
}

impl PageReader for CheckedPages {
    fn get_next_page(&mut self) -> Result<Option<Page>> {
        let page = self.pages.get_next_page()?;
        let is_valid = match &page {
            // Each value takes a byte, except that two booleans share one.
            Some(Page::DictionaryPage { buf, num_values, .. }) => {
                *num_values as usize <= buf.len() + 1
            }
            Some(page) => {
                self.value_count -= i64::from(page.num_values());
                self.value_count >= 0
            }
            None => self.value_count == 0,
        };
        if !is_valid {
            return Err(ParquetError::General(
                "a page is corrupt: its number of values contradicts its size or the footer".into(),
            ));
        }
        Ok(page)
    }

    fn peek_next_page(&mut self) -> Result<Option<PageMetadata>> {
        self.pages.peek_next_page()
    }

    fn skip_next_page(&mut self) -> Result<()> {
        self.get_next_page().map(drop)
    }
}

impl Iterator for CheckedPages {
    type Item = Result<Page>;

    fn next(&mut self) -> Option<Self::Item> {
        self.get_next_page().transpose()
    }
}
