//! What clients ask for: searches, their filters, and the schedule of writes.

mod filter;
mod filter_choice;
mod schedule;
mod search;
mod steps;
mod takedowns;
#[cfg(test)]
mod tests;

use std::path::Path;
use std::sync::Arc;

use anyhow::{Result, ensure};

pub use self::filter::Filter;
pub use self::filter_choice::{Correlation, FilterChoice};
pub use self::schedule::{Schedule, Write};
pub use self::search::{Columns, QuerySeed, Search};
pub use self::steps::{Progress, Step, StepSet, Writer};
pub use self::takedowns::get_takedown_kind;
use crate::dataset::{Dataset, DatasetOptions, VectorFile};

/// Everything that is needed to generate a request or to check its answer.
pub struct Workload {
    pub dataset: Arc<Dataset>,
    pub schedule: Schedule,
    query_file: Option<VectorFile>,
}

impl Workload {
    pub fn open(options: &DatasetOptions, query_path: Option<&Path>) -> Result<Self> {
        let dataset = Arc::new(Dataset::open(options)?);
        let query_file = query_path.map(VectorFile::open).transpose()?;
        if let Some(VectorFile { dimension, .. }) = query_file {
            let expected = dataset.dimension;
            ensure!(
                dimension == expected,
                "--query-file has dimension {dimension}; expected {expected}"
            );
        }
        Ok(Self { schedule: Schedule::new(dataset.clone()), dataset, query_file })
    }
}
