//! Reads a bbolt file, the B+tree in which etcd stores its database. Integers are little-endian.
//!
//! Only the two meta pages have a checksum, so this reader checks every offset and the key order.

use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;

use super::describe_damage;

const MAGIC: u64 = 0xED0C_DAED;
const PAGE_HEADER_BYTES: usize = 16;
const ELEMENT_BYTES: usize = 16;
const BUCKET_HEADER_BYTES: usize = 16;
/// The fields of a meta page that precede its checksum.
const META_BYTES: usize = 56;
const BRANCH_PAGE: u64 = 1;
const LEAF_PAGE: u64 = 2;
/// The second meta page is at one of these offsets, which are the page sizes of operating systems.
const PAGE_SIZES: [u64; 5] = [4 << 10, 8 << 10, 16 << 10, 32 << 10, 64 << 10];
/// Ends a cycle of branch pages.
const MAX_DEPTH: usize = 64;

type EntryVisitor<'a> = &'a mut dyn FnMut(&[u8], &[u8]) -> io::Result<()>;

/// Only an error of the kind `InvalidData` proves that the file is damaged.
pub struct BoltFile {
    file: File,
    file_length: u64,
    page_size: u64,
    root_page_id: u64,
}

/// The position of a scan, which verifies that a lookup would find each key.
#[derive(Default)]
struct Cursor {
    last_key: Vec<u8>,
    /// The highest key of a branch element so far. No later key is lower.
    lower_bound: Vec<u8>,
}

impl BoltFile {
    /// Like bbolt, uses the valid meta page with the highest transaction ID.
    pub fn open(file: File) -> io::Result<Self> {
        let file_length = file.metadata()?.len();
        let mut bolt = Self { file, file_length, page_size: 0, root_page_id: 0 };
        let mut newest_transaction_id = None;
        let meta_length = (PAGE_HEADER_BYTES + META_BYTES + 8) as u64;
        let offsets = std::iter::once(0).chain(PAGE_SIZES);
        for offset in offsets.filter(|offset| offset + meta_length <= file_length) {
            let page = bolt.read_bytes(offset, meta_length)?;
            let meta = &page[PAGE_HEADER_BYTES..];
            let (page_size, transaction_id) =
                (read_integer(meta, 8, 4)?, read_integer(meta, 48, 8)?);
            let is_valid = read_integer(meta, 0, 4)? == MAGIC
                && (offset == 0 || offset == page_size)
                && read_integer(meta, META_BYTES, 8)? == compute_fnv1a(&meta[..META_BYTES]);
            if is_valid && Some(transaction_id) > newest_transaction_id {
                newest_transaction_id = Some(transaction_id);
                (bolt.page_size, bolt.root_page_id) = (page_size, read_integer(meta, 16, 8)?);
            }
        }
        newest_transaction_id.map(|_| bolt).ok_or_else(|| describe_damage("no meta page is valid"))
    }

    /// Visits the keys and values of the bucket `name` in key order. An absent bucket is empty.
    pub fn scan_bucket(&self, name: &str, visit_entry: EntryVisitor) -> io::Result<()> {
        let root_page = self.read_page(self.root_page_id)?;
        self.scan_page(&root_page, 0, &mut Cursor::default(), &mut |key, bucket| {
            if key != name.as_bytes() {
                return Ok(());
            }
            let page = match read_integer(bucket, 0, 8)? {
                // A small bucket holds its only page inline.
                0 => bucket.get(BUCKET_HEADER_BYTES..).unwrap_or_default().to_vec(),
                page_id => self.read_page(page_id)?,
            };
            self.scan_page(&page, 0, &mut Cursor::default(), visit_entry)
        })
    }

    fn scan_page(
        &self,
        page: &[u8],
        depth: usize,
        cursor: &mut Cursor,
        visit_entry: EntryVisitor,
    ) -> io::Result<()> {
        let (kind, element_count) = (read_integer(page, 8, 2)?, read_integer(page, 10, 2)?);
        if depth > MAX_DEPTH || ![BRANCH_PAGE, LEAF_PAGE].contains(&kind) {
            return Err(describe_damage(format!("a page at depth {depth} has type {kind}")));
        }
        for index in 0..element_count as usize {
            let offset = PAGE_HEADER_BYTES + index * ELEMENT_BYTES;
            // A leaf element starts with 4 bytes of flags.
            let fields_offset = offset + if kind == LEAF_PAGE { 4 } else { 0 };
            let read_field = |index: usize| {
                read_integer(page, fields_offset + 4 * index, 4).map(|value| value as usize)
            };
            let key_offset = offset + read_field(0)?;
            let key = get_slice(page, key_offset, read_field(1)?)?;
            if *key <= *cursor.last_key || (kind == LEAF_PAGE && *key < *cursor.lower_bound) {
                return Err(describe_damage(format!("key {} is out of order", hex::encode(key))));
            }
            if kind == LEAF_PAGE {
                key.clone_into(&mut cursor.last_key);
                visit_entry(key, get_slice(page, key_offset + key.len(), read_field(2)?)?)?;
                continue;
            }
            // A lookup takes the first child for every key that is lower than the second's.
            if index > 0 {
                key.clone_into(&mut cursor.lower_bound);
            }
            let child = self.read_page(read_integer(page, offset + 8, 8)?)?;
            self.scan_page(&child, depth + 1, cursor, visit_entry)?;
        }
        Ok(())
    }

    /// Returns a page together with its overflow pages.
    fn read_page(&self, page_id: u64) -> io::Result<Vec<u8>> {
        let offset = page_id.saturating_mul(self.page_size);
        let page = self.read_bytes(offset, self.page_size)?;
        if read_integer(&page, 0, 8)? != page_id {
            return Err(describe_damage(format!("page {page_id} has another page's ID")));
        }
        match read_integer(&page, 12, 4)? {
            0 => Ok(page),
            overflow_count => self.read_bytes(offset, (overflow_count + 1) * self.page_size),
        }
    }

    fn read_bytes(&self, offset: u64, length: u64) -> io::Result<Vec<u8>> {
        if offset.saturating_add(length) > self.file_length {
            return Err(describe_damage(format!("the page at offset {offset} exceeds the file")));
        }
        let mut bytes = vec![0; length as usize];
        self.file.read_exact_at(&mut bytes, offset).map(|()| bytes)
    }
}

fn get_slice(page: &[u8], offset: usize, length: usize) -> io::Result<&[u8]> {
    let slice = page.get(offset..offset + length);
    slice.ok_or_else(|| describe_damage(format!("{length} bytes at {offset} exceed their page")))
}

fn read_integer(page: &[u8], offset: usize, length: usize) -> io::Result<u64> {
    let bytes = get_slice(page, offset, length)?;
    Ok(bytes.iter().rev().fold(0, |value, byte| value << 8 | u64::from(*byte)))
}

fn compute_fnv1a(bytes: &[u8]) -> u64 {
    let add_byte = |hash: u64, byte: &u8| (hash ^ u64::from(*byte)).wrapping_mul(0x100_0000_01b3);
    bytes.iter().fold(0xcbf2_9ce4_8422_2325, add_byte)
}
