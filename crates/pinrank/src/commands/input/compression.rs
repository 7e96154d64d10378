//! Compressed JSON and CSV. An import reads text twice and in parallel, so it is decompressed once,
//! to a file in `TMPDIR` that has no name and therefore never outlives the process.

use std::io::{BufWriter, Read};

use anyhow::{Context, Result};
use arrow::buffer::Buffer;

use super::mapping::map_file;

/// Returns `None` unless `bytes` are gzip, Zstandard, bzip2 or xz. All concatenated members are read.
pub(super) fn decompress(bytes: &[u8]) -> Result<Option<Buffer>> {
    let mut decoder: Box<dyn Read> = match bytes {
        [0x1f, 0x8b, ..] => Box::new(flate2::bufread::MultiGzDecoder::new(bytes)),
        // pzstd starts with a skippable frame.
        [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..] => {
            Box::new(zstd::Decoder::with_buffer(bytes)?)
        }
        [b'B', b'Z', b'h', b'1'..=b'9', ..] => Box::new(bzip2::bufread::MultiBzDecoder::new(bytes)),
        [0xfd, b'7', b'z', b'X', b'Z', 0, ..] => {
            Box::new(liblzma::bufread::XzDecoder::new_multi_decoder(bytes))
        }
        _ => return Ok(None),
    };
    let mut writer =
        BufWriter::with_capacity(1 << 20, tempfile::tempfile().context("cannot write to TMPDIR")?);
    std::io::copy(&mut decoder, &mut writer).context("cannot decompress the file to TMPDIR")?;
    map_file(&writer.into_inner().context("cannot write to TMPDIR")?).map(Some)
}
