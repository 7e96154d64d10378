//! Finds a repeated ID among more IDs than fit in memory, by partitioning them into temporary files.

use std::io::{Read, Seek, Write};
use std::iter::repeat_n;

use anyhow::{Context, Result};
use itertools::Itertools;
use parking_lot::Mutex;
use pinrank_catalog::{decode_record, encode_record};
use pinrank_core::{RowId, RowIds, RowIdsBuilder};
use rayon::prelude::*;
use tempfile::SpooledTempFile;

const PARTITION_COUNT: usize = 256;
/// A larger partition moves to a temporary file.
const MAX_PARTITION_MEMORY_BYTES: usize = 256 << 10;

/// An ID, and two splits that contain it. They are equal if it is repeated within one split.
#[derive(Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(super) struct Duplicate {
    pub id: RowId,
    pub split_indexes: [u32; 2],
}

pub(super) struct DuplicateFinder {
    /// Each is a sequence of records that follow their lengths. A record has IDs and their split.
    partitions: Vec<Mutex<SpooledTempFile>>,
}

impl DuplicateFinder {
    pub fn new() -> Self {
        let create_partition = |_| Mutex::new(SpooledTempFile::new(MAX_PARTITION_MEMORY_BYTES));
        Self { partitions: (0..PARTITION_COUNT).map(create_partition).collect() }
    }

    /// All calls pass IDs of one type.
    pub fn add_ids(&self, ids: &RowIds, split_index: u32) -> Result<()> {
        let mut lists = vec![RowIdsBuilder::default(); PARTITION_COUNT];
        ids.iter().for_each(|id| lists[id.compute_hash() as usize % PARTITION_COUNT].push(id));
        for (partition, ids) in self.partitions.iter().zip(lists).filter(|pair| !pair.1.is_empty())
        {
            let record = encode_record(&(ids.finish(), split_index));
            let bytes = [&u32::try_from(record.len())?.to_le_bytes(), &record[..]].concat();
            partition.lock().write_all(&bytes).context("cannot write to TMPDIR")?;
        }
        Ok(())
    }

    /// Returns the smallest repeated ID.
    pub fn find_duplicate(&self) -> Result<Option<Duplicate>> {
        let duplicates =
            self.partitions.par_iter().map(|partition| search_partition(&mut partition.lock()));
        Ok(duplicates.collect::<Result<Vec<_>>>()?.into_iter().flatten().min())
    }
}

fn search_partition(partition: &mut SpooledTempFile) -> Result<Option<Duplicate>> {
    let (mut bytes, mut ids, mut splits) = (Vec::new(), RowIdsBuilder::default(), Vec::new());
    partition.rewind()?;
    partition.read_to_end(&mut bytes)?;
    let mut unread = &bytes[..];
    while let Some((&length, rest)) = unread.split_first_chunk() {
        let record;
        (record, unread) = rest.split_at(u32::from_le_bytes(length) as usize);
        let (record_ids, split_index): (RowIds, u32) = decode_record(record)?;
        ids.append(&record_ids);
        splits.extend(repeat_n(split_index, record_ids.len()));
    }
    let ids = ids.finish();
    Ok(ids.find_repetition().and_then(|[index, _]| {
        let id = ids.get_id(index);
        let splits = ids.iter().zip(splits).filter(|pair| pair.0 == id).map(|pair| pair.1);
        Some(Duplicate { id: id.to_id(), split_indexes: splits.sorted().next_array()? })
    }))
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn duplicate_is_found_after_partitions_move_to_files() -> Result<()> {
        let finder = DuplicateFinder::new();
        finder.add_ids(&(-4_000_000..4_000_000).map(|index| index << 32).collect(), 0)?;
        assert!(finder.partitions.iter().all(|partition| partition.lock().is_rolled()));
        assert_eq!(finder.find_duplicate()?, None);
        finder.add_ids(&[1, 2 << 32, -1 << 32].into(), 7)?;
        let expected = Duplicate { id: (-1 << 32).into(), split_indexes: [0, 7] };
        assert_eq!(finder.find_duplicate()?, Some(expected));
        Ok(())
    }

    #[test]
    fn strings_are_compared_whole() -> Result<()> {
        let finder = DuplicateFinder::new();
        finder.add_ids(&["7", "07", "a\0"].into(), 3)?;
        finder.add_ids(&["a", "A", "7 "].into(), 2)?;
        assert_eq!(finder.find_duplicate()?, None);
        finder.add_ids(&["07"].into(), 1)?;
        let expected = Duplicate { id: RowId::String("07".into()), split_indexes: [1, 3] };
        assert_eq!(finder.find_duplicate()?, Some(expected));
        Ok(())
    }
}
