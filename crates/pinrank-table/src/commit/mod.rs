//! The one path by which a table changes. See journal/commit-queue.md.
//!
//! 1. [`TableWriter`] validates a write and uploads its new values (`input`). `routing` sends it
//!    to the table's coordinator.
//! 2. `execution` prepares a `change` on a committed version. All of a write's I/O happens here,
//!    concurrently with other writes: it finds its rows (`matches`), and may rewrite them (`copies`).
//! 3. `queue` rebases each waiting change onto a `draft` of the next version, without I/O, and
//!    commits the draft with the acknowledgments (`request_log`) in one catalog transaction. A
//!    change that would need I/O goes back to step 2, and `admission` keeps it from starving.
//!
//! That transaction compares the head, so correctness does not depend on routing: any number of
//! nodes may commit to one table. It also compares the `fence` that a refusal leaves.

mod admission;
mod barred;
mod base_version;
mod change;
mod copies;
mod creation;
mod delegation;
mod draft;
mod equal_values;
mod execution;
mod fence;
mod fingerprint_key;
mod forwarded_rows;
mod id_lookup;
mod import_records;
mod input;
mod maintenance;
mod matches;
mod metrics;
mod part;
mod placement;
mod preload;
mod proposal;
mod queue;
mod replaced_schemas;
mod request;
mod request_log;
mod restoration;
mod rewrite;
mod routing;
mod row_source;
mod slice_reader;
mod table_digest;
mod unconverted_rows;
mod validation;
mod value_key;
mod writer;

pub(crate) use part::WriteFiles;
pub use preload::{PatchedTable, Preloader, Readiness};
pub(crate) use request::Mutation;
pub(crate) use request_log::mark_outcome_unknown;
pub use row_source::{LocalRowSource, RowAddress, RowSource};
pub(crate) use slice_reader::SliceReader;
pub use writer::{TableWriter, WriterContext};
