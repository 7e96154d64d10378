//! The memory that decoding a valid segment takes.

use std::sync::Arc;

use arrow::array::{ArrayRef, BooleanArray, FixedSizeListArray, Int64Array, RecordBatch};
use arrow::buffer::BooleanBuffer;
use arrow::datatypes::{DataType, Field, Float32Type};
use pinrank_catalog::Catalog;
use pinrank_core::{Metric, Result, TableSchema};
use pinrank_storage::Storage;
use pinrank_table::{Segment, write_segment};

use crate::allocator::measure_peak_bytes;

#[tokio::test]
async fn lists_of_booleans_are_decoded_in_bounded_memory() -> Result<()> {
    let vectors = (0..1000).map(|_| Some([Some(1.0)]));
    let vectors = FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 1);
    let bits = Arc::new(BooleanArray::from(BooleanBuffer::new_set(1000 << 16)));
    let item = Field::new_list_field(DataType::Boolean, true).into();
    let columns: [(_, ArrayRef); _] = [
        ("id", Arc::new(Int64Array::from_iter_values(0..1000))),
        ("vector", Arc::new(vectors)),
        ("mask", Arc::new(FixedSizeListArray::new(item, 1 << 16, bits, None))),
    ];
    let rows = RecordBatch::try_from_iter(columns)?;
    let schema = TableSchema::new(&rows.schema(), "id", "vector", None, Metric::Dot, &[])?;
    let storage = Storage::in_memory(Catalog::in_memory());
    let upload = storage.begin_upload().await?;
    let reference = write_segment(&upload, &schema, vec![rows.clone()], &[]).await?;
    let bytes = storage.read_file(&reference.file).await?;
    let (segment, peak_bytes) = measure_peak_bytes(|| Segment::decode(bytes, &reference));
    assert!(segment?.columns() == rows.columns());
    assert!(peak_bytes < 128 << 20, "a segment of 8 MB took {peak_bytes} bytes");
    Ok(())
}
