//! Where rescoring reads a segment's exact vectors.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use pinrank_core::Result;

use crate::memory::allocate_zeroed;

/// Vectors outside memory.
pub trait VectorReader: Send + Sync {
    /// Fills `output` with the vectors at `positions`, in row-major order. It may block.
    fn read_vectors(&self, positions: &[u32], output: &mut [f32]) -> Result<()>;

    /// Returns whether any read has failed.
    fn has_failed(&self) -> bool;
}

/// The vectors of a segment.
#[derive(Clone)]
pub enum VectorSource {
    /// All components, in row-major order.
    Memory(ScalarBuffer<f32>),
    /// Reads vectors when they are needed.
    Reader(Arc<dyn VectorReader>),
}

impl VectorSource {
    /// Returns the components of all `row_count` vectors. It may block.
    pub fn read_components(&self, row_count: usize, dimension: usize) -> Result<ScalarBuffer<f32>> {
        match self {
            Self::Memory(components) => Ok(components.clone()),
            Self::Reader(reader) => {
                let mut components = allocate_zeroed(row_count * dimension);
                reader.read_vectors(&Vec::from_iter(0..row_count as u32), &mut components)?;
                Ok(components.into())
            }
        }
    }

    /// Returns all components.
    ///
    /// # Panics
    /// If they are not in memory.
    pub(crate) fn components(&self) -> &[f32] {
        match self {
            Self::Memory(components) => components,
            Self::Reader(_) => panic!("the vectors are not in memory"),
        }
    }
}
