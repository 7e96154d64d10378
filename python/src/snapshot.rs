//! A lease that a background task renews, even while Python code holds the GIL.

use pyo3::prelude::*;

use crate::json::{EncodedRequest, encode_json};
use crate::runtime::{ProcessLocal, block_on};

/// Wraps [`pinrank_client::Snapshot`].
#[pyclass(frozen, module = "pinrank._native")]
pub struct Snapshot(ProcessLocal<pinrank_client::Snapshot>);

impl Snapshot {
    pub fn new(py: Python<'_>, snapshot: pinrank_client::Snapshot) -> PyResult<Self> {
        ProcessLocal::new(py, snapshot).map(Self)
    }
}

#[pymethods]
impl Snapshot {
    fn is_inherited(&self) -> bool {
        self.0.is_inherited()
    }

    fn get_description(&self, py: Python<'_>) -> PyResult<String> {
        Ok(encode_json(self.0.get(py)?.description()))
    }

    /// Returns each partition's serialized form, first row and row count.
    fn plan_search(
        &self,
        py: Python<'_>,
        request: EncodedRequest,
        partition_count: usize,
    ) -> PyResult<Vec<(String, u64, u64)>> {
        let snapshot = self.0.get(py)?;
        let search = snapshot.create_query(request.decode(py)?);
        let partitions = block_on(py, snapshot.plan_search(search, partition_count))?;
        let encode_partition = |partition: &pinrank_client::Partition| {
            let rows = partition.row_range();
            (encode_json(partition), rows.start, rows.end - rows.start)
        };
        Ok(partitions.iter().map(encode_partition).collect())
    }

    fn release_lease(&self, py: Python<'_>) -> PyResult<()> {
        block_on(py, self.0.get(py)?.release())
    }
}
