//! The one path by which a table changes. See journal/commit-queue.md.
//!
//! 1. [`TableWriter`] validates a write and uploads its new values (`input`). `routing` sends it
//!    to the table's coordinator.
//! 2. `execution` prepares a `change` on a committed version. All of a write's I/O happens here,
//!    concurrently with other writes: it finds its rows (`matches`), and may rewrite them (`copies`).
//! 3. `queue` rebases each waiting change onto a `draft` of the next version, without I/O, and
//!    commits the draft with the acknowledgments (`request_log`) in one catalog transaction. A
//!    change that would need I/O goes back to step 2, and `write_lock` keeps it from starving.
//!
//! That transaction compares the head, so correctness does not depend on routing: any number of
//! nodes may commit to one table. It also compares the `fence` that a refusal leaves.

mod busy_tables;
mod change;
mod column_change;
mod creation;
mod draft;
mod execution;
mod forwarded_rows;
mod idempotency;
mod import_progress;
mod input;
mod maintenance;
mod metrics;
mod placement;
mod preload;
mod queue;
mod request;
mod rewrite;
mod routing;
mod validation;
mod write_lock;
mod writer;

pub use self::input::WriteMode;
pub(crate) use change::part::WriteFiles;
pub(crate) use execution::MAX_CONFIRMATION_AGE;
pub(crate) use idempotency::fingerprint_keys::list_fingerprint_key_files;
pub(crate) use idempotency::request_log::mark_outcome_unknown;
pub(crate) use maintenance::log_failure;
pub use preload::{PatchedTable, Preloader, Readiness};
pub(crate) use request::{COMPACTION_OPERATION, LIFTING_OPERATION, MAX_SMALL_WRITE_IDS, Mutation};
pub use rewrite::row_source::{LocalRowSource, RowAddress, RowCondition, RowSource};
pub(crate) use rewrite::slice_reader::SliceReader;
pub use writer::{TableWriter, WriterContext};
