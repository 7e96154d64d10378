//! Parses filters, and caches the masks of matching and of live rows.

mod fair_queue;
pub(crate) mod live_masks;
pub(crate) mod masks;
pub(crate) mod parser;
pub(crate) mod queue;
pub(crate) mod slots;
pub(crate) mod use_counts;
