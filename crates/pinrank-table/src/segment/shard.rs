//! Shards: the sets of segments that the same search nodes serve.

use pinrank_core::FileId;
use serde::{Deserialize, Serialize};
use twox_hash::XxHash3_64;

/// Bounds the routing work and the bytes of a request, and leaves a group of 64 search nodes enough
/// shards to balance. It is part of the stored format.
pub const SHARD_COUNT: usize = 1024;

/// A number below [`SHARD_COUNT`]. The commit that adds a segment chooses it, and it never changes.
#[derive(
    Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
#[serde(transparent)]
pub struct ShardId(u16);

impl ShardId {
    /// Returns the shard of a segment for which no commit has chosen one.
    pub fn from_segment(segment_id: FileId) -> Self {
        Self::from_index(XxHash3_64::oneshot(&segment_id.0) as usize)
    }

    /// Returns the shard whose number is `index` modulo [`SHARD_COUNT`].
    pub const fn from_index(index: usize) -> Self {
        Self((index % SHARD_COUNT) as u16)
    }

    /// Returns the number, which is in range even if it was decoded from damaged bytes.
    pub fn get_index(self) -> usize {
        usize::from(self.0) % SHARD_COUNT
    }

    /// Iterates over all shards in ascending order.
    pub fn list_all() -> impl Iterator<Item = Self> {
        (0..SHARD_COUNT).map(Self::from_index)
    }
}
