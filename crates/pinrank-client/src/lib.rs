//! The Rust client and the ordered assembler.

mod assembler;
mod backoff;
mod batch_size;
mod fetch;
mod metrics;
mod statistics;

pub use assembler::{ResultStream, StreamOptions};
pub use fetch::BlobFetcher;
pub use statistics::StreamStatistics;
