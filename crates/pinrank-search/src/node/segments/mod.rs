//! The segments that a search node holds: their loading, their memory, their patches and their rows.

pub(crate) mod bounded_gather;
pub(crate) mod cache;
pub(crate) mod column_index;
pub(crate) mod filter_codes;
pub(crate) mod filter_columns;
pub(crate) mod filter_memory;
pub(crate) mod key_reader;
pub(crate) mod loaded_segment;
pub(crate) mod loader;
pub(crate) mod optimizer;
pub(crate) mod part_segments;
pub(crate) mod patch_loader;
pub(crate) mod patches;
pub(crate) mod peer_copies;
pub(crate) mod postings;
pub(crate) mod reservations;
pub(crate) mod residency;
pub(crate) mod rows;
pub(crate) mod shared_targets;
