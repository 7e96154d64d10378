//! The Arrow PyCapsule interface, which shares buffers without copying them.

use std::ffi::CStr;
use std::sync::Arc;

use arrow::array::{Array, RecordBatch, RecordBatchOptions, StructArray};
use arrow::datatypes::{DataType, Field, FieldRef, Fields, Schema, SchemaRef};
use arrow::error::ArrowError;
use arrow::ffi::{FFI_ArrowArray, FFI_ArrowSchema, from_ffi_and_data_type};
use arrow::ipc::reader::read_footer_length;
use arrow::ipc::root_as_footer;
use pyo3::exceptions::PyValueError;
use pyo3::prelude::*;
use pyo3::types::PyCapsule;

use crate::error::{create_exception, reject_argument};

const SCHEMA_CAPSULE_NAME: &CStr = c"arrow_schema";
const ARRAY_CAPSULE_NAME: &CStr = c"arrow_array";

type Capsule<'py> = Bound<'py, PyCapsule>;

/// A record batch that `pyarrow.record_batch` can import.
#[pyclass(frozen, module = "pinrank._native")]
pub struct ExportedBatch(pub RecordBatch);

#[pymethods]
impl ExportedBatch {
    #[pyo3(signature = (requested_schema=None))]
    fn __arrow_c_array__<'py>(
        &self,
        py: Python<'py>,
        requested_schema: Option<Capsule<'py>>,
    ) -> PyResult<(Capsule<'py>, Capsule<'py>)> {
        // The interface allows a producer to leave the cast to its consumer.
        drop(requested_schema);
        let schema = FFI_ArrowSchema::try_from(self.0.schema_ref().as_ref())
            .map_err(|error| create_exception(py, error.into()))?;
        let array = FFI_ArrowArray::new(&StructArray::from(self.0.clone()).into_data());
        Ok((
            PyCapsule::new_with_value(py, schema, SCHEMA_CAPSULE_NAME)?,
            PyCapsule::new_with_value(py, array, ARRAY_CAPSULE_NAME)?,
        ))
    }
}

/// Imports an object that has `__arrow_c_schema__`.
pub fn import_schema(object: &Bound<'_, PyAny>) -> PyResult<SchemaRef> {
    let capsule: Capsule = object.call_method0("__arrow_c_schema__")?.cast_into()?;
    let schema = convert_schema(borrow_schema(&capsule)?);
    schema.map(Arc::new).map_err(|error| reject_argument(object.py(), "schema", error))
}

/// Returns each column's name, and its type in the notation of the `add_columns` action.
#[pyfunction]
pub fn list_column_types(schema: &Bound<'_, PyAny>) -> PyResult<Vec<(String, String)>> {
    let fields = import_schema(schema)?.fields().clone();
    Ok(fields.iter().map(|field| (field.name().clone(), field.data_type().to_string())).collect())
}

/// Returns the schema's metadata in an IPC file, in order and with repeated keys, which pyarrow omits.
#[pyfunction]
pub fn list_ipc_metadata(file: &[u8]) -> PyResult<Vec<(&str, &str)>> {
    let list_entries = || -> Option<_> {
        let (body, trailer) = file.split_last_chunk()?;
        let footer_start = body.len().checked_sub(read_footer_length(*trailer).ok()?)?;
        let entries = root_as_footer(&body[footer_start..]).ok()?.schema()?.custom_metadata()?;
        entries.iter().map(|entry| entry.key().zip(entry.value())).collect()
    };
    list_entries().ok_or_else(|| PyValueError::new_err("file is no IPC file with metadata"))
}

/// Imports a `pyarrow.RecordBatch`.
pub fn import_batch(object: &Bound<'_, PyAny>) -> PyResult<RecordBatch> {
    let (schema_capsule, array_capsule): (Capsule, Capsule) =
        object.call_method0("__arrow_c_array__")?.extract()?;
    let schema = borrow_schema(&schema_capsule)?;
    let array = array_capsule.pointer_checked(Some(ARRAY_CAPSULE_NAME))?.cast().as_ptr();
    let batch = convert_schema(schema).and_then(|batch_schema| {
        let data_type = DataType::Struct(batch_schema.fields().clone());
        // SAFETY: a capsule with this name holds a valid `ArrowArray`, which `schema` describes.
        // `from_raw` marks it as released, so the capsule does not release it again.
        let data = unsafe { from_ffi_and_data_type(FFI_ArrowArray::from_raw(array), data_type) }?;
        let rows = StructArray::from(data);
        let options = RecordBatchOptions::new().with_row_count(Some(rows.len()));
        RecordBatch::try_new_with_options(batch_schema.into(), rows.into_parts().1, &options)
    });
    batch.map_err(|error| reject_argument(object.py(), "record batch", error))
}

fn convert_schema(source: &FFI_ArrowSchema) -> Result<Schema, ArrowError> {
    let Schema { metadata, .. } = Schema::try_from(source)?;
    Ok(Schema { fields: convert_children(source)?, metadata })
}

fn convert_children(source: &FFI_ArrowSchema) -> Result<Fields, ArrowError> {
    source.children().map(convert_field).collect()
}

/// Moves the extension type of a dictionary's values to its field, as IPC does. Arrow would drop it.
fn convert_field(source: &FFI_ArrowSchema) -> Result<FieldRef, ArrowError> {
    let mut field = Field::try_from(source)?.with_data_type(convert_type(source)?);
    if let Some(values) = source.dictionary() {
        field.metadata_mut().extend(values.metadata()?);
    }
    Ok(field.into())
}

fn convert_type(source: &FFI_ArrowSchema) -> Result<DataType, ArrowError> {
    use DataType::*;
    let mut data_type = DataType::try_from(source)?;
    match (&mut data_type, source.dictionary()) {
        (Dictionary(_, value_type), Some(values)) => **value_type = convert_type(values)?,
        (Struct(fields), _) => *fields = convert_children(source)?,
        (RunEndEncoded(_, values), _) => *values = convert_field(source.child(1))?,
        (List(item) | LargeList(item) | ListView(item) | LargeListView(item), _)
        | (FixedSizeList(item, _) | Map(item, _), _) => *item = convert_field(source.child(0))?,
        _ => {}
    }
    Ok(data_type)
}

fn borrow_schema<'a>(capsule: &'a Capsule<'_>) -> PyResult<&'a FFI_ArrowSchema> {
    let pointer = capsule.pointer_checked(Some(SCHEMA_CAPSULE_NAME))?;
    // SAFETY: a capsule with this name holds a valid `ArrowSchema` for as long as it lives.
    Ok(unsafe { pointer.cast().as_ref() })
}
