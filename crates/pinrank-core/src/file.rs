//! References to immutable files and to blobs inside them.

use serde::{Deserialize, Serialize};

use crate::id::{TableId, UploadId, define_id};

/// The size limit of one blob: half of a stream's buffer budget.
pub const MAX_BLOB_BYTES: usize = 128 << 20;

/// Returns the CRC-32C of `bytes`, the checksum of files and blobs.
pub fn compute_checksum(bytes: &[u8]) -> u32 {
    crc_fast::checksum(crc_fast::CrcAlgorithm::Crc32Iscsi, bytes) as u32
}

/// Returns the checksum of some bytes followed by `suffix`, given the `checksum` of those bytes.
pub fn extend_checksum(checksum: u32, suffix: &[u8]) -> u32 {
    let algorithm = crc_fast::CrcAlgorithm::Crc32Iscsi;
    let mut digest = crc_fast::Digest::new_with_init_state(algorithm, u64::from(!checksum));
    digest.update(suffix);
    digest.finalize() as u32
}

define_id!(
    /// Names an immutable file. It starts with its upload's ID, so the files of a fenced upload
    /// can be deleted without a list of them.
    FileId, 16
);

/// 12 bits of a table's ID. A file whose name has them is referenced by no table that lacks them.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct TableTag(pub u16);

impl TableTag {
    const BITS: u32 = 12;
}

impl From<TableId> for TableTag {
    fn from(TableId([first, second, ..]): TableId) -> Self {
        Self(u16::from_be_bytes([first, second]) >> (u16::BITS - Self::BITS))
    }
}

impl FileId {
    /// Set in the last 32 bits if a [`TableTag`] follows, and then a shorter sequence number.
    const TAG_FLAG: u32 = 1 << 31;
    const TAGGED_SEQUENCE_BITS: u32 = 31 - TableTag::BITS;

    /// Like [`Self::new`], for a file of the table with `tag`. A late file of a huge upload has no tag.
    pub fn with_table_tag(upload_id: UploadId, sequence: u32, tag: Option<TableTag>) -> Self {
        let tag = tag.filter(|_| sequence >> Self::TAGGED_SEQUENCE_BITS == 0);
        let tag_bits =
            |tag: TableTag| Self::TAG_FLAG | u32::from(tag.0) << Self::TAGGED_SEQUENCE_BITS;
        Self::new(upload_id, sequence | tag.map_or(0, tag_bits))
    }

    /// Returns the tag of the file's table. The files of releases before 0.3.0 have none.
    pub fn get_table_tag(self) -> Option<TableTag> {
        let bits = u128::from_be_bytes(self.0) as u32;
        let tag = (bits & !Self::TAG_FLAG) >> Self::TAGGED_SEQUENCE_BITS;
        (bits & Self::TAG_FLAG != 0).then_some(TableTag(tag as u16))
    }

    /// Returns the ID of file number `sequence` of an upload.
    pub fn new(upload_id: UploadId, sequence: u32) -> Self {
        let mut bytes = [0; 16];
        bytes[..12].copy_from_slice(&upload_id.0);
        bytes[12..].copy_from_slice(&sequence.to_be_bytes());
        Self(bytes)
    }

    /// Returns the upload that wrote the file.
    pub fn upload_id(self) -> UploadId {
        UploadId(std::array::from_fn(|index| self.0[index]))
    }
}

/// A placement group: the unit that the catalog maps to fetch workers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct GroupId(pub u32);

/// Everything needed to locate and verify a file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct FileRef {
    /// The file's name.
    pub id: FileId,
    /// The placement group that its writer chose.
    pub group: GroupId,
    /// The length in bytes.
    pub length: u64,
    /// The checksum of the whole file.
    pub checksum: u32,
}

/// Everything needed to locate and verify a blob. Segments store it instead of the blob.
///
/// The handle of a *reference* stands for an object outside the cluster, and `length` is that
/// object's. Its pack holds only a record that names the object: see [`Self::get_stored_part`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct BlobHandle {
    /// The pack that contains the blob.
    pub pack: FileId,
    /// The pack's placement group.
    pub group: GroupId,
    /// The offset of the blob in the pack.
    pub offset: u32,
    /// The length in bytes. A blob of length 0 references no pack.
    pub length: u32,
    /// The checksum of the blob.
    pub checksum: u32,
}

impl BlobHandle {
    /// The width of the `FixedSizeBinary` column that stores handles.
    pub const ENCODED_LENGTH: usize = 32;

    /// The size limit of a reference's record.
    pub const MAX_RECORD_BYTES: usize = (1 << 11) - 1;

    /// The size limit of a pack of records.
    pub const MAX_RECORD_PACK_BYTES: usize = 1 << Self::RECORD_OFFSET_BITS;

    /// A reference's `offset` is this bit, then the record's length, then the record's offset.
    const REFERENCE_BIT: u32 = 1 << 31;
    const RECORD_OFFSET_BITS: u32 = 20;

    /// The handle of every empty blob.
    pub const EMPTY: Self =
        Self { pack: FileId([0; 16]), group: GroupId(0), offset: 0, length: 0, checksum: 0 };

    /// Converts the handle of a record to a reference to its object of `object_length` bytes.
    pub fn into_reference(self, object_length: u32) -> Self {
        assert!(self.length as usize <= Self::MAX_RECORD_BYTES);
        assert!((self.offset as usize) < Self::MAX_RECORD_PACK_BYTES);
        let offset = Self::REFERENCE_BIT | self.length << Self::RECORD_OFFSET_BITS | self.offset;
        Self { offset, length: object_length, ..self }
    }

    /// Returns whether the blob is an object outside the cluster.
    pub fn is_reference(&self) -> bool {
        self.offset & Self::REFERENCE_BIT != 0
    }

    /// Returns the handle of the bytes in the pack: a reference's record, or else the blob itself.
    pub fn get_stored_part(self) -> Self {
        if !self.is_reference() {
            return self;
        }
        let length = (self.offset & !Self::REFERENCE_BIT) >> Self::RECORD_OFFSET_BITS;
        Self { offset: self.offset % (1 << Self::RECORD_OFFSET_BITS), length, ..self }
    }

    /// Returns the stored form: the pack ID, then the other fields in little-endian order.
    pub fn to_bytes(&self) -> [u8; Self::ENCODED_LENGTH] {
        let words = [self.group.0, self.offset, self.length, self.checksum].map(u32::to_le_bytes);
        let mut bytes = [0; Self::ENCODED_LENGTH];
        bytes[..16].copy_from_slice(&self.pack.0);
        bytes[16..].copy_from_slice(words.as_flattened());
        bytes
    }

    /// Parses the stored form.
    ///
    /// # Panics
    ///
    /// Panics unless `bytes` has [`Self::ENCODED_LENGTH`] bytes.
    pub fn from_bytes(bytes: &[u8]) -> Self {
        assert_eq!(bytes.len(), Self::ENCODED_LENGTH);
        let (words, _) = bytes[16..].as_chunks();
        let [group, offset, length, checksum] =
            std::array::from_fn(|index| u32::from_le_bytes(words[index]));
        let pack = FileId(std::array::from_fn(|index| bytes[index]));
        Self { pack, group: GroupId(group), offset, length, checksum }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checksum_is_crc32c() {
        assert_eq!(compute_checksum(b"123456789"), 0xe306_9283);
        assert_eq!(extend_checksum(extend_checksum(0, b"1234"), b"56789"), 0xe306_9283);
        assert_eq!(compute_checksum(b""), BlobHandle::EMPTY.checksum);
    }

    #[test]
    fn file_id_keeps_its_table_tag_while_the_sequence_number_fits() {
        let (upload_id, tag) = (UploadId([7; 12]), Some(TableTag::from(TableId([255; 16]))));
        for (sequence, expected) in [(0, tag), ((1 << 19) - 1, tag), (1 << 19, None)] {
            let file_id = FileId::with_table_tag(upload_id, sequence, tag);
            assert_eq!((file_id.upload_id(), file_id.get_table_tag()), (upload_id, expected));
            assert_eq!(FileId::new(upload_id, sequence).get_table_tag(), None);
        }
    }

    #[test]
    fn blob_handle_round_trips() {
        let upload_id = UploadId([7; 12]);
        let pack = FileId::new(upload_id, 3);
        let handle = BlobHandle { pack, group: GroupId(1), offset: 2, length: 3, checksum: 4 };
        assert_eq!(BlobHandle::from_bytes(&handle.to_bytes()), handle);
        assert_eq!(pack.upload_id(), upload_id);
    }

    #[test]
    fn reference_keeps_the_handle_of_its_record() {
        for (offset, length) in [(8, 1), ((1 << 20) - 1, 2047)] {
            let record = BlobHandle { offset, length, ..BlobHandle::EMPTY };
            let reference = record.into_reference(MAX_BLOB_BYTES as u32);
            assert!(reference.is_reference() && !record.is_reference());
            assert_eq!(reference.length as usize, MAX_BLOB_BYTES);
            assert_eq!([reference, record].map(BlobHandle::get_stored_part), [record; 2]);
        }
    }
}
