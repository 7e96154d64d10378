//! Where rescoring reads a segment's exact vectors.

use std::sync::Arc;

use arrow::buffer::ScalarBuffer;
use pinrank_core::Result;

use crate::memory::allocate_zeroed;

const CHUNK_COMPONENT_COUNT: usize = 256 << 10;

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

    /// Passes all `row_count` vectors to `visit`, as chunks with the position of their first row. It may
    /// block.
    pub(crate) fn visit_chunks(
        &self,
        row_count: usize,
        dimension: usize,
        visit: &mut dyn FnMut(usize, &[f32]),
    ) -> Result<()> {
        let Self::Reader(reader) = self else {
            visit(0, self.components());
            return Ok(());
        };
        let mut buffer = vec![0.0; CHUNK_COMPONENT_COUNT];
        for positions in Vec::from_iter(0..row_count as u32).chunks(buffer.len() / dimension) {
            let components = &mut buffer[..positions.len() * dimension];
            reader.read_vectors(positions, components)?;
            visit(positions[0] as usize, components);
        }
        Ok(())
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

#[cfg(test)]
mod tests {
    use pinrank_core::Metric;

    use super::*;
    use crate::SegmentIndex;

    const DIMENSION: usize = 100;
    const ROW_COUNT: usize = 7000;

    impl VectorReader for ScalarBuffer<f32> {
        fn read_vectors(&self, positions: &[u32], output: &mut [f32]) -> Result<()> {
            for (&position, vector) in positions.iter().zip(output.chunks_mut(DIMENSION)) {
                vector.copy_from_slice(&self[position as usize * DIMENSION..][..DIMENSION]);
            }
            Ok(())
        }

        fn has_failed(&self) -> bool {
            false
        }
    }

    #[test]
    fn chunks_of_a_reader_give_the_same_index_as_vectors_in_memory() {
        let mut components =
            Vec::from_iter((0..ROW_COUNT * DIMENSION).map(|index| (index as f32).sin()));
        components[ROW_COUNT * DIMENSION / 2] = -1000.0;
        let components = ScalarBuffer::from(components);
        for metric in [Metric::Cosine, Metric::Dot, Metric::L2] {
            let sources = [
                VectorSource::Memory(components.clone()),
                VectorSource::Reader(Arc::new(components.clone())),
            ];
            let [expected, actual] = sources.map(|source| {
                let (ids, mut bytes) = ((0..ROW_COUNT as i64).collect(), Vec::new());
                let index =
                    SegmentIndex::build_from_source(metric, DIMENSION, source, ids).unwrap();
                index
                    .write_structures(&mut |part| std::io::Write::write_all(&mut bytes, part))
                    .unwrap();
                bytes
            });
            assert!(actual == expected, "{metric}");
        }
    }
}
