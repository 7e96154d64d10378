//! `pinrank._native`: blocking calls into the Rust client, for the Python package beside it.
//!
//! Requests and action results cross the boundary as the public JSON bodies, and record batches as
//! Arrow PyCapsules. `pinrank/_native.pyi` declares this module's types.

mod capsule;
mod client;
mod copy;
mod error;
mod fork;
mod json;
mod pending;
mod result;
mod runtime;
mod snapshot;
mod write;

#[pyo3::pymodule(gil_used = true)]
mod _native {
    #[pymodule_export]
    use crate::capsule::{ExportedBatch, list_column_types, list_ipc_metadata};
    #[pymodule_export]
    use crate::client::Client;
    #[pymodule_export]
    use crate::copy::CancellationFlag;
    #[pymodule_export]
    use crate::pending::{CompletionQueue, PendingCall};
    #[pymodule_export]
    use crate::result::ResultStream;
    #[pymodule_export]
    use crate::runtime::reset_after_fork;
    #[pymodule_export]
    use crate::snapshot::Snapshot;
}
