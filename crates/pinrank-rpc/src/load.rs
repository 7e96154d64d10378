//! The calls by which a client finds the table of a write, and a fetch worker for a large one.

use pinrank_core::TableId;
use serde::{Deserialize, Serialize};

use crate::{Request, Role};

/// Asks a coordinator for a few random fetch workers. Each of them serves `DoPut`.
#[derive(Serialize, Deserialize)]
pub struct SampleWorkers {}

impl Request for SampleWorkers {
    const METHOD: &'static str = "sample_workers";
    const ROLE: Role = Role::Write;
    /// Their addresses.
    type Response = Vec<String>;
}

/// Asks a coordinator or a fetch worker for the ID of the table that has a name. The read is
/// linearizable.
#[derive(Serialize, Deserialize)]
pub struct ResolveTable {
    /// The table's name.
    pub table: String,
}

impl Request for ResolveTable {
    const METHOD: &'static str = "resolve_table";
    const ROLE: Role = Role::Read;
    type Response = TableId;
}
