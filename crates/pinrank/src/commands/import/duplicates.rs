//! Finds a repeated ID among more IDs than fit in memory, by partitioning them into temporary files.

use std::io::{Read, Result, Seek, Write};

use itertools::Itertools;
use parking_lot::Mutex;
use rayon::prelude::*;
use tempfile::SpooledTempFile;

const PARTITION_BITS: u32 = 8;
/// A larger partition moves to a temporary file.
const MAX_PARTITION_MEMORY_BYTES: usize = 256 << 10;
/// An ID and the index of its split.
const ENTRY_BYTES: usize = size_of::<i64>() + size_of::<u32>();

/// An ID, and two splits that contain it. They are equal if it is repeated within one split.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Duplicate {
    pub id: i64,
    pub split_indexes: [u32; 2],
}

pub(super) struct DuplicateFinder {
    partitions: Vec<Mutex<SpooledTempFile>>,
}

impl DuplicateFinder {
    pub fn new() -> Self {
        let create_partition = |_| Mutex::new(SpooledTempFile::new(MAX_PARTITION_MEMORY_BYTES));
        Self { partitions: (0..1 << PARTITION_BITS).map(create_partition).collect() }
    }

    pub fn add_ids(&self, ids: &[i64], split_index: u32) -> Result<()> {
        let mut buffers = vec![Vec::new(); self.partitions.len()];
        for &id in ids {
            // Fibonacci hashing spreads IDs with any stride evenly.
            let hash = (id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
            let buffer = &mut buffers[(hash >> (u64::BITS - PARTITION_BITS)) as usize];
            buffer.extend(id.to_le_bytes());
            buffer.extend(split_index.to_le_bytes());
        }
        self.partitions
            .iter()
            .zip(buffers)
            .try_for_each(|(partition, buffer)| partition.lock().write_all(&buffer))
    }

    /// Returns the smallest repeated ID.
    pub fn find_duplicate(&self) -> Result<Option<Duplicate>> {
        let duplicates =
            self.partitions.par_iter().map(|partition| search_partition(&mut partition.lock()));
        Ok(duplicates.collect::<Result<Vec<_>>>()?.into_iter().flatten().min())
    }
}

fn search_partition(partition: &mut SpooledTempFile) -> Result<Option<Duplicate>> {
    let mut bytes = Vec::new();
    partition.rewind()?;
    partition.read_to_end(&mut bytes)?;
    let decode_entry = |&[id @ .., a, b, c, d]: &[u8; ENTRY_BYTES]| {
        (i64::from_le_bytes(id), u32::from_le_bytes([a, b, c, d]))
    };
    let entries = bytes.as_chunks().0.iter().map(decode_entry).sorted_unstable();
    let pair = entries.tuple_windows().find(|(first, second)| first.0 == second.0);
    Ok(pair.map(|((id, first_index), (_, second_index))| Duplicate {
        id,
        split_indexes: [first_index, second_index],
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_is_found_after_partitions_move_to_files() -> Result<()> {
        let finder = DuplicateFinder::new();
        finder.add_ids(&Vec::from_iter((-3_000_000..3_000_000).map(|index| index << 8)), 0)?;
        assert!(finder.partitions.iter().all(|partition| partition.lock().is_rolled()));
        assert_eq!(finder.find_duplicate()?, None);
        finder.add_ids(&[1, 512, -256], 7)?;
        assert_eq!(finder.find_duplicate()?, Some(Duplicate { id: -256, split_indexes: [0, 7] }));
        Ok(())
    }
}
