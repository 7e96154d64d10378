//! A bar file: sorted records in blocks, then an index of the blocks and a filter of the IDs.
//! docs/reference/storage-format.md describes it.

use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use foldhash::HashMap;
use pinrank_catalog::{decode_record, encode_record};
use pinrank_core::{BlobHandle, Error, FileRef, Result, RowIdRef, RowIds, compute_checksum};
use pinrank_storage::Upload;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use xorf::{BinaryFuse16, BinaryFuse16Ref, DmaSerializable, Filter, FilterRef};

use super::{BlocklistRecord, RecordOrder};

/// A magic number, then format version 2 as a little-endian `u32`.
const HEADER: &[u8] = b"PRBR\x02\0\0\0";
/// A block takes about 7 KB, and its entry in memory a sixth of a byte for each record.
pub(super) const BLOCK_RECORD_COUNT: usize = 512;

/// What a snapshot holds of a bar file.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct BlocklistFile {
    pub file: FileRef,
    pub order: RecordOrder,
    /// The files of one order and level have disjoint ranges of keys.
    pub level: u8,
    pub record_count: u64,
    pub first_key: BlocklistRecord,
    pub last_key: BlocklistRecord,
    pub(super) index: Extent,
}

/// A part of a file that is read and verified by itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) struct Extent {
    pub offset: u32,
    pub length: u32,
    checksum: u32,
}

impl Extent {
    fn append(contents: &mut Vec<u8>, part: &impl Serialize) -> Self {
        let (offset, bytes) = (contents.len() as u32, encode_record(part));
        contents.extend_from_slice(&bytes);
        Self { offset, length: bytes.len() as u32, checksum: compute_checksum(&bytes) }
    }

    pub fn create_handle(self, file: &FileRef) -> BlobHandle {
        let Self { offset, length, checksum } = self;
        BlobHandle { pack: file.id, group: file.group, offset, length, checksum }
    }

    fn slice_contents(self, contents: &[u8]) -> Result<&[u8]> {
        (contents.get(self.offset as usize..).and_then(|rest| rest.get(..self.length as usize)))
            .ok_or_else(|| Error::data_corrupted(format!("{self:?} exceeds its file")))
    }
}

#[derive(Serialize, Deserialize)]
pub(super) struct BlockEntry {
    pub first_key: BlocklistRecord,
    pub extent: Extent,
}

/// The part of a file that stays in memory.
#[derive(Serialize, Deserialize)]
pub(super) struct FileIndex {
    pub blocks: Vec<BlockEntry>,
    /// Only a file in ID order has one.
    filter: Option<IdFilter>,
}

/// A binary fuse filter of the IDs' hashes. It takes 2.3 bytes an ID, and accepts one in 65,536
/// other IDs.
#[derive(Serialize, Deserialize)]
struct IdFilter {
    descriptor: [u8; BinaryFuse16::DESCRIPTOR_LEN],
    #[serde(serialize_with = "serialize_words", deserialize_with = "deserialize_words")]
    fingerprints: Box<[u16]>,
}

fn serialize_words<S: Serializer>(words: &[u16], output: S) -> Result<S::Ok, S::Error> {
    output.serialize_bytes(&Vec::from_iter(words.iter().flat_map(|word| word.to_le_bytes())))
}

fn deserialize_words<'de, D: Deserializer<'de>>(input: D) -> Result<Box<[u16]>, D::Error> {
    Ok(<&[u8]>::deserialize(input)?.as_chunks().0.iter().copied().map(u16::from_le_bytes).collect())
}

impl IdFilter {
    fn new(records: &[BlocklistRecord]) -> Result<Self> {
        let mut hashes =
            Vec::from_iter(records.iter().map(|record| record.id.as_ref().compute_hash()));
        hashes.sort_unstable();
        hashes.dedup();
        let filter = BinaryFuse16::try_from(&hashes).map_err(Error::internal)?;
        let mut descriptor = [0; BinaryFuse16::DESCRIPTOR_LEN];
        filter.dma_copy_descriptor_to(&mut descriptor);
        Ok(Self { descriptor, fingerprints: filter.fingerprints })
    }

    fn get_view(&self) -> BinaryFuse16Ref<'_> {
        BinaryFuse16Ref::from_dma(&self.descriptor, bytemuck::cast_slice(&self.fingerprints))
    }
}

impl FileIndex {
    pub fn memory_bytes(&self) -> usize {
        let count_bytes =
            |block: &BlockEntry| 2 * size_of_val(block) + block.first_key.count_heap_bytes();
        self.blocks.iter().map(count_bytes).sum::<usize>()
            + self.filter.as_ref().map_or(0, |filter| size_of_val(&*filter.fingerprints))
    }

    /// Returns the indexes of the blocks that may have one of `sorted_ids`, ascending.
    pub fn select_id_blocks(&self, sorted_ids: &RowIds) -> Vec<usize> {
        let filter = self.filter.as_ref().map(IdFilter::get_view);
        let may_contain =
            |id: &RowIdRef| filter.as_ref().is_none_or(|ids| ids.contains(&id.compute_hash()));
        let find_block = |id| {
            self.blocks.partition_point(|block| block.first_key.id.as_ref() <= id).checked_sub(1)
        };
        let mut indexes =
            Vec::from_iter(sorted_ids.iter().filter(may_contain).filter_map(find_block));
        indexes.dedup();
        indexes
    }

    /// Returns the indexes of the blocks that may have a key in `range`.
    pub fn select_range_blocks(&self, range: &Range<BlocklistRecord>) -> Range<usize> {
        let start = self.blocks.partition_point(|block| block.first_key <= range.start);
        start.saturating_sub(1)..self.blocks.partition_point(|block| block.first_key < range.end)
    }
}

/// The columns of a block.
#[derive(Default, Serialize, Deserialize)]
struct Block {
    ids: RowIds,
    versions: Vec<u64>,
    /// For each ID, an index into `reasons`.
    reason_indexes: Vec<u32>,
    reasons: Vec<Arc<str>>,
}

impl Block {
    fn new(records: &[BlocklistRecord]) -> Self {
        let (mut block, mut indexes) = (Self::default(), HashMap::default());
        block.ids = records.iter().map(|record| &record.id).collect();
        for BlocklistRecord { version, reason, .. } in records {
            let index = *indexes.entry(&**reason).or_insert_with(|| {
                block.reasons.push(reason.clone());
                block.reasons.len() as u32 - 1
            });

            block.versions.push(*version);
            block.reason_indexes.push(index);
        }
        block
    }
}

pub(super) fn decode_block(bytes: &[u8]) -> Result<Vec<BlocklistRecord>> {
    let Block { ids, versions, reason_indexes, reasons } = decode_record(bytes)?;
    if [versions.len(), reason_indexes.len()] != [ids.len(); 2]
        || reason_indexes.iter().any(|&index| index as usize >= reasons.len())
    {
        return Err(Error::data_corrupted("the columns of a block do not match"));
    }
    let create_record = |((id, version), index): (_, u32)| BlocklistRecord {
        id,
        version,
        reason: reasons[index as usize].clone(),
    };
    Ok(ids
        .iter()
        .map(RowIdRef::to_id)
        .zip(versions)
        .zip(reason_indexes)
        .map(create_record)
        .collect())
}

impl BlocklistFile {
    /// Returns all records of the file's `contents`.
    pub(super) fn decode_records(&self, contents: &[u8]) -> Result<Vec<BlocklistRecord>> {
        let index: FileIndex = decode_record(self.index.slice_contents(contents)?)?;
        let mut records = Vec::with_capacity(index.blocks.len() * BLOCK_RECORD_COUNT);
        for block in index.blocks {
            records.extend(decode_block(block.extent.slice_contents(contents)?)?);
        }
        Ok(records)
    }
}

/// A file that is not stored yet.
pub(super) struct EncodedFile {
    contents: Bytes,
    order: RecordOrder,
    record_count: u64,
    last_key: BlocklistRecord,
    index: FileIndex,
    index_extent: Extent,
}

impl EncodedFile {
    /// Encodes `records`, which are not empty, and are sorted in `order`.
    pub fn new(order: RecordOrder, records: &[BlocklistRecord]) -> Result<Self> {
        let mut contents = HEADER.to_vec();
        let append_block = |records: &[BlocklistRecord]| BlockEntry {
            first_key: order.extract_key(&records[0]),
            extent: Extent::append(&mut contents, &Block::new(records)),
        };
        let index = FileIndex {
            blocks: order.split_records(records, BLOCK_RECORD_COUNT).map(append_block).collect(),
            filter: (order == RecordOrder::Id).then(|| IdFilter::new(records)).transpose()?,
        };
        Ok(Self {
            index_extent: Extent::append(&mut contents, &index),
            contents: contents.into(),
            order,
            record_count: records.len() as u64,
            last_key: order.extract_key(&records[records.len() - 1]),
            index,
        })
    }

    pub async fn write(self, upload: &Upload, level: u8) -> Result<(BlocklistFile, FileIndex)> {
        let Self { contents, order, record_count, last_key, index, index_extent } = self;
        let (file, first_key) =
            (upload.write_file(contents).await?, index.blocks[0].first_key.clone());
        let file = BlocklistFile {
            file,
            order,
            level,
            record_count,
            first_key,
            last_key,
            index: index_extent,
        };
        Ok((file, index))
    }
}
