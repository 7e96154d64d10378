//! The one path by which a table changes.
//!
//! 1. [`TableWriter`] validates a write and uploads its new rows. `routing` forwards it to the
//!    table's coordinator, or runs it here if that node is slow.
//! 2. `execution` pins the head, finds the affected rows (`matches`) and rewrites those that an
//!    update or a compaction keeps (`copies`). Writes do this concurrently.
//! 3. `queue` gives each write a short turn to rebase onto a `draft` of the next version, and
//!    commits the draft with the acknowledgments (`request_log`) in one catalog transaction.
//!
//! That transaction compares the head, so correctness does not depend on routing: any number of
//! nodes may commit to one table.

mod change;
mod copies;
mod draft;
mod execution;
mod maintenance;
mod matches;
mod metrics;
mod queue;
mod request;
mod request_log;
mod rewrite;
mod routing;
mod row_source;
mod writer;

pub(crate) use request::Mutation;
pub use row_source::{LocalRowSource, Preloader, RowAddress, RowSource};
pub use writer::{TableWriter, WriterContext};
