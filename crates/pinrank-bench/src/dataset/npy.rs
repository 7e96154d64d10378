//! Vectors in a memory-mapped .npy file.

use std::fs::File;
use std::path::Path;

use anyhow::{Context, Result, bail, ensure};
use memmap2::Mmap;
use npyz::{DType, NpyHeader, Order};

pub struct VectorFile {
    bytes: Mmap,
    data_offset: usize,
    row_count: u64,
    pub dimension: usize,
}

impl VectorFile {
    pub fn open(path: &Path) -> Result<Self> {
        Self::map_file(path).with_context(|| format!("cannot read vectors from {}", path.display()))
    }

    fn map_file(path: &Path) -> Result<Self> {
        // SAFETY: the mapping is read-only, and input files are not modified during a run.
        let bytes = unsafe { Mmap::map(&File::open(path)?)? };
        let mut data = &bytes[..];
        let header = NpyHeader::from_reader(&mut data)?;
        let &[row_count @ 1..=u64::MAX, dimension @ 1..=4096] = header.shape() else {
            bail!("the shape is {:?}; expected rows of 1 to 4096 components", header.shape());
        };
        let is_float32 = header.dtype() == DType::Plain("<f4".parse()?);
        ensure!(is_float32 && header.order() == Order::C, "expected float32 in C order");
        ensure!(data.len() as u64 / (4 * dimension) >= row_count, "the file is truncated");
        let data_offset = bytes.len() - data.len();
        Ok(Self { bytes, data_offset, row_count, dimension: dimension as usize })
    }

    /// Copies row `index`, modulo the number of rows.
    pub fn fill_vector(&self, index: u64, vector: &mut [f32]) {
        let offset = self.data_offset + (index % self.row_count) as usize * self.dimension * 4;
        for (component, bytes) in vector.iter_mut().zip(self.bytes[offset..].as_chunks().0) {
            *component = f32::from_le_bytes(*bytes);
        }
    }
}
