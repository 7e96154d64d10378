//! The file that holds the older bars of a table.

use std::collections::HashMap;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use bytes::Bytes;
use moka::future::Cache;
use moka::policy::EvictionPolicy;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, FileId, FileRef, Result};
use pinrank_storage::Storage;
use serde::{Deserialize, Serialize};

use super::{BlocklistEntry, PageKey, get_page_key};

/// A magic number, then format version 1 as a little-endian `u32`. Postcard follows.
const HEADER: &[u8] = b"PRBR\x01\0\0\0";
const CACHE_BYTES: u32 = 256 << 20;
const CACHE_IDLE_TIMEOUT: Duration = Duration::from_secs(600);
/// The filter answers 94% or more of the lookups of IDs that are not barred, in one memory access.
const FILTER_BITS_PER_ID: usize = 16;

#[derive(Default, Serialize, Deserialize)]
pub(crate) struct BlocklistFile {
    /// The distinct bars.
    entries: Vec<BlocklistEntry>,
    /// Ascending and unique.
    ids: Vec<i64>,
    /// For each ID, an index into `entries`.
    entry_indexes: Vec<u32>,
    /// A Bloom filter of `ids` with one hash function.
    #[serde(skip)]
    filter: Vec<u64>,
    /// The indexes of `ids` by page key. The first listing builds it.
    #[serde(skip)]
    page_order: OnceLock<Vec<u32>>,
}

impl BlocklistFile {
    /// Encodes `entries`, which are sorted by ID.
    pub fn encode(entries: &[(i64, &BlocklistEntry)]) -> Result<Bytes> {
        let (mut file, mut indexes) = (Self::default(), HashMap::new());
        for &(id, entry) in entries {
            let index = *indexes.entry(std::ptr::from_ref(entry)).or_insert_with(|| {
                file.entries.push(entry.clone());
                file.entries.len() as u32 - 1
            });
            file.ids.push(id);
            file.entry_indexes.push(index);
        }
        postcard::to_extend(&file, HEADER.to_vec()).map(Bytes::from).map_err(Error::internal)
    }

    pub(super) fn decode(bytes: &[u8]) -> Result<Self> {
        let Some(body) = bytes.strip_prefix(HEADER) else {
            return Err(Error::data_corrupted("the header is not that of format version 1"));
        };
        let mut file: Self = postcard::from_bytes(body).map_err(Error::data_corrupted)?;
        let is_consistent = file.ids.is_sorted()
            && file.ids.len() == file.entry_indexes.len()
            && file.entry_indexes.iter().all(|&index| (index as usize) < file.entries.len());
        if !is_consistent {
            return Err(Error::data_corrupted("the IDs do not match their bars"));
        }
        file.filter = vec![0; (file.ids.len() * FILTER_BITS_PER_ID).div_ceil(64)];
        for &id in &file.ids {
            let (word_index, bit) = file.locate_filter_bit(id);
            file.filter[word_index] |= bit;
        }
        Ok(file)
    }

    pub fn find_entry(&self, id: i64) -> Option<&BlocklistEntry> {
        let (word_index, bit) = self.locate_filter_bit(id);
        self.filter.get(word_index).filter(|&word| word & bit != 0)?;
        Some(&self.entries[self.entry_indexes[self.ids.binary_search(&id).ok()?] as usize])
    }

    pub fn count_ids(&self) -> usize {
        self.ids.len()
    }

    pub fn iter(&self) -> impl Iterator<Item = (i64, &BlocklistEntry)> {
        self.iter_from(0)
    }

    pub fn iter_from(&self, start_index: usize) -> impl Iterator<Item = (i64, &BlocklistEntry)> {
        let entries =
            self.entry_indexes[start_index..].iter().map(|&index| &self.entries[index as usize]);
        self.ids[start_index..].iter().copied().zip(entries)
    }

    /// Blocks. Iterates by page key, from `first_key` on.
    pub fn iter_in_page_order(
        &self,
        first_key: Option<PageKey<'_>>,
    ) -> impl Iterator<Item = (i64, &BlocklistEntry)> + use<'_> {
        let get_entry = |&index: &u32| {
            (self.ids[index as usize], &self.entries[self.entry_indexes[index as usize] as usize])
        };
        let order = self.page_order.get_or_init(|| {
            let mut order = Vec::from_iter(0..self.ids.len() as u32);
            order.sort_by_cached_key(|index| get_page_key(&get_entry(index)).0);
            let has_equal_version =
                |left: &_, right: &_| get_entry(left).1.version == get_entry(right).1.version;
            for indexes in order.chunk_by_mut(has_equal_version) {
                indexes.sort_by_key(|index| get_page_key(&get_entry(index)));
            }
            order
        });
        let start =
            order.partition_point(|index| Some(get_page_key(&get_entry(index))) < first_key);
        order[start..].iter().map(get_entry)
    }

    /// Fibonacci hashing, scaled to the filter's length.
    fn locate_filter_bit(&self, id: i64) -> (usize, u64) {
        let hash = (id as u64).wrapping_mul(0x9e37_79b9_7f4a_7c15);
        let index = ((u128::from(hash) * (64 * self.filter.len() as u128)) >> 64) as usize;
        (index / 64, 1 << (index % 64))
    }
}

/// The bar files that this node has used recently.
pub(crate) struct BlocklistFileCache(Cache<FileId, Arc<BlocklistFile>>);

impl BlocklistFileCache {
    pub fn new() -> Self {
        let compute_weight = |_: &_, file: &Arc<BlocklistFile>| {
            let reason_bytes: usize = file
                .entries
                .iter()
                .map(|entry| size_of::<BlocklistEntry>() + entry.reason.len())
                .sum();
            (file.ids.len() * 18 + reason_bytes).min(CACHE_BYTES as usize) as u32
        };
        let builder = Cache::builder()
            .eviction_policy(EvictionPolicy::lru())
            .time_to_idle(CACHE_IDLE_TIMEOUT);
        Self(builder.max_capacity(CACHE_BYTES.into()).weigher(compute_weight).build())
    }

    pub async fn read_file(&self, storage: &Storage, file: FileRef) -> Result<Arc<BlocklistFile>> {
        let read = async {
            let bytes = storage.read_file(&file).await?;
            run_blocking(move || BlocklistFile::decode(&bytes).map(Arc::new)).await
        };
        let result = self.0.try_get_with(file.id, read).await.map_err(Arc::unwrap_or_clone);
        result.map_err(|error| error.with_context(format_args!("bar file {}", file.id)))
    }
}
