//! Lets the Parquet reader decode a file that is not in memory.

use std::io::{self, Read};
use std::sync::Arc;

use bytes::{Buf, Bytes};
use parquet::errors::Result as ParquetResult;
use parquet::file::reader::{ChunkReader, Length};
use pinrank_core::Result;

/// A file that is read one block at a time.
#[derive(Clone)]
pub struct BlockFile {
    /// The size of the file in bytes.
    pub length: u64,
    /// Returns the verified bytes from an offset below `length` to the end of its block. It may block.
    pub read_block: Arc<dyn Fn(u64) -> Result<Bytes> + Send + Sync>,
}

pub struct BlockCursor {
    file: BlockFile,
    offset: u64,
    /// The bytes at `offset`.
    block: Bytes,
}

impl Read for BlockCursor {
    fn read(&mut self, output: &mut [u8]) -> io::Result<usize> {
        if self.block.is_empty() && self.offset < self.file.length {
            self.block = (self.file.read_block)(self.offset).map_err(io::Error::other)?;
        }
        let length = (&mut self.block).reader().read(output)?;
        self.offset += length as u64;
        Ok(length)
    }
}

impl Length for BlockFile {
    fn len(&self) -> u64 {
        self.length
    }
}

impl ChunkReader for BlockFile {
    type T = BlockCursor;

    fn get_read(&self, offset: u64) -> ParquetResult<BlockCursor> {
        Ok(BlockCursor { file: self.clone(), offset, block: Bytes::new() })
    }

    fn get_bytes(&self, offset: u64, length: usize) -> ParquetResult<Bytes> {
        // A read beyond the end fails, so it needs no larger buffer.
        let mut bytes = vec![0; length.min(self.length as usize + 1)];
        self.get_read(offset)?.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}
