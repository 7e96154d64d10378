//! The call by which a client finds a fetch worker for a large write.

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
