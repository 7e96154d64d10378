use arrow::array::{
    ArrayRef, Decimal128Array, Float64Array, LargeBinaryArray, ListArray, NullArray, RecordBatch,
};
use arrow::buffer::OffsetBuffer;
use arrow::compute::cast;
use arrow::datatypes::Float64Type;
use arrow::json::ReaderBuilder;
use serde_json::{Value, json};

use super::*;
use crate::ErrorCode;

/// Builds an array from Arrow's notation for its type and a JSON array of values.
pub fn create_array(data_type: &str, values: Value) -> ArrayRef {
    let field = Field::new("value", data_type.parse().unwrap(), true);
    let mut decoder = ReaderBuilder::new_with_field(field).build_decoder().unwrap();
    for value in values.as_array().unwrap() {
        decoder.decode(format!("{value}\n").as_bytes()).unwrap();
    }
    decoder.flush().unwrap().unwrap().column(0).clone()
}

/// Builds a batch of `columns`, preceded by valid `id` and `vector` columns unless it has them.
pub fn create_batch(columns: &[(&str, ArrayRef)]) -> RecordBatch {
    let rows = 0..columns[0].1.len();
    let mut all_columns = vec![
        ("id", create_array("Int64", rows.clone().collect())),
        ("vector", create_array("List(Float32)", rows.map(|_| json!([1, 2])).collect())),
    ];
    all_columns.retain(|(name, _)| columns.iter().all(|column| column.0 != *name));
    all_columns.extend_from_slice(columns);
    RecordBatch::try_from_iter_with_nullable(
        all_columns.into_iter().map(|(name, array)| (name, array, true)),
    )
    .unwrap()
}

/// Returns a cosine table for `batch`, in which a column called `image` holds blobs.
pub fn create_schema(batch: &RecordBatch) -> Result<TableSchema> {
    let blob_columns = Vec::from_iter(batch.column_by_name("image").map(|_| "image".to_owned()));
    TableSchema::new(batch.schema_ref(), "id", "vector", Some(2), Metric::Cosine, &blob_columns)
}

pub fn create_schema_with_column(name: &str, data_type: &str) -> Result<TableSchema> {
    create_schema(&create_batch(&[(
        name,
        arrow::array::new_null_array(&data_type.parse().unwrap(), 1),
    )]))
}

#[track_caller]
pub fn assert_refused<T: std::fmt::Debug>(result: Result<T>, expected_text: &str) {
    let error = result.expect_err(expected_text);
    assert_eq!(error.code, ErrorCode::InvalidArgument, "{error}");
    assert!(error.message.contains(expected_text), "expected '{expected_text}' in: {error}");
}

fn normalize_column(name: &str, declared_type: &str, array: ArrayRef) -> Result<ArrayRef> {
    let schema = create_schema_with_column(name, declared_type).unwrap();
    let batch = schema.normalize_batch(&create_batch(&[(name, array)]), 100)?;
    Ok(batch[name].clone())
}

#[test]
fn invalid_schemas_are_refused() {
    for (name, data_type, expected_text) in [
        ("_score", "Int64", "column '_score': the name is reserved"),
        ("", "Int64", "1 to 255 bytes"),
        ("id", "Binary", "expected integer IDs, string IDs, or UUIDs"),
        ("vector", "List(Utf8)", "expected a list of floats or integers"),
        ("vector", "FixedSizeList(3 x Float32)", "expected dimension 2"),
        ("image", "Utf8", "expected binary blobs"),
        ("tags", "List(Null)", "declare the column's type"),
        ("period", "Interval(MonthDayNano)", "not supported"),
        ("time", r#"Timestamp(s, "Mars/Olympus")"#, "not supported"),
    ] {
        assert_refused(create_schema_with_column(name, data_type), expected_text);
    }
    let column = ("size", create_array("Int8", json!([1])));
    assert_refused(create_schema(&create_batch(&[column.clone(), column])), "the name is repeated");
}

#[test]
fn dimension_comes_from_the_type_or_the_caller() {
    let batch =
        create_batch(&[("vector", create_array("List(Float64)", json!([null, [1, 2, 3]])))]);
    let create = |dimension| {
        TableSchema::new(batch.schema_ref(), "id", "vector", dimension, Metric::Dot, &[])
    };
    assert_eq!(create(TableSchema::infer_dimension(&batch, "vector")).unwrap().dimension(), 3);
    assert_refused(create(None), "the dimension is unknown");
    assert_refused(create(Some(4097)), "dimension 4097 is not between 1 and 4096");
}

#[test]
fn extended_schema_round_trips_and_selects_columns() {
    let schema = create_schema_with_column("image", "Binary").unwrap();
    assert_refused(schema.add_columns(&[Field::new("size", DataType::Int8, false)]), "nullable");
    assert_refused(schema.add_columns(&[Field::new("id", DataType::Int8, true)]), "repeated");
    let schema = schema.add_columns(&[Field::new("caption", DataType::Utf8View, true)]).unwrap();
    assert_eq!(serde_json::from_value::<TableSchema>(json!(schema)).unwrap(), schema);

    let select = |names: &[&str]| {
        schema.select_columns(Some(&Vec::from_iter(names.iter().map(|name| name.to_string()))))
    };
    assert_eq!(schema.select_columns(None).unwrap(), [0, 3]);
    assert_eq!(select(&[]).unwrap(), [0]);
    assert_eq!(select(&["*"]).unwrap(), [0, 1, 2, 3]);
    assert_eq!(select(&["caption", "_score", "image", "id", "caption"]).unwrap(), [0, 3, 2]);
    assert_refused(select(&["title"]), "column 'title' does not exist");
}

#[test]
fn batch_must_have_exactly_the_columns_of_the_table() {
    let schema = create_schema_with_column("size", "Int8").unwrap();
    let normalize = |name| {
        schema.normalize_batch(&create_batch(&[(name, create_array("Int8", json!([1])))]), 0)
    };
    assert_refused(normalize("id"), "column 'size' is missing");
    assert_refused(normalize("width"), "column 'width' does not exist");
}

#[test]
fn all_vector_layouts_give_identical_results() {
    let expected = create_array("FixedSizeList(2 x Float32)", json!([[1, 2], [3, 4]]));
    for layout in ["List(", "LargeList(", "ListView(", "FixedSizeList(2 x "] {
        for item in ["Float16", "Float32", "Float64", "UInt8", "Int64"] {
            let vectors =
                create_array(&format!("{layout}{item})"), json!([[0, null], [1, 2], [3, 4], null]));
            assert_eq!(
                &normalize_column("vector", "List(Float64)", vectors.slice(1, 2)).unwrap(),
                &expected
            );
        }
    }
}

#[test]
fn invalid_vectors_are_refused_with_their_row() {
    for (vector, reason) in [
        (None, "the vector is null"),
        (Some(vec![Some(1.0), None]), "component 1 is null"),
        (Some(vec![Some(1.0)]), "expected length 2, but the length is 1"),
        (Some(vec![Some(f64::NAN), Some(0.0)]), "component 0 is NaN"),
        (Some(vec![Some(0.0), Some(1e39)]), "component 1 is inf"),
        (Some(vec![Some(-0.0), Some(1e-60)]), "a zero vector"),
    ] {
        let vectors = ListArray::from_iter_primitive::<Float64Type, _, _>([
            Some(vec![Some(3e38); 2]),
            vector,
        ]);
        assert_refused(
            normalize_column("vector", "List(Float32)", Arc::new(vectors)),
            &format!("row 101, column 'vector': {reason}"),
        );
    }
}

#[test]
fn invalid_ids_are_refused_with_their_row() {
    for (data_type, ids, expected_text) in [
        ("Int32", json!([1, null]), "row 101, column 'id': the value must not be null"),
        ("UInt8", json!([7, 8, 7]), "row 102, column 'id': ID 7 is repeated"),
        ("UInt64", json!([1, u64::MAX]), "row 101, column 'id': UInt64 value 18446744073709551615"),
        ("Float64", json!([1]), "expected integer IDs"),
    ] {
        assert_refused(
            normalize_column("id", "Int16", create_array(data_type, ids)),
            expected_text,
        );
    }
}

#[test]
fn string_and_uuid_ids_are_converted_or_refused_with_their_row() {
    const UUID_TYPE: &str = "FixedSizeBinary(16)";
    let (text, longest) = ("00112233-4455-6677-8899-aabbccddeeff", "é".repeat(128));
    let uuids = create_array(UUID_TYPE, json!([text.replace('-', "")]));
    for (id_type, ids, expected) in [
        (
            "Utf8",
            create_array("Utf8View", json!([longest])),
            create_array("Utf8", json!([longest])),
        ),
        (UUID_TYPE, create_array("LargeUtf8", json!([text.to_uppercase()])), uuids.clone()),
        (UUID_TYPE, cast(&uuids, &DataType::Binary).unwrap(), uuids.clone()),
    ] {
        assert_eq!(&normalize_column("id", id_type, ids).unwrap(), &expected);
    }
    for (id_type, data_type, ids, expected_text) in [
        ("Utf8", "Utf8", json!(["a", null]), "row 101, column 'id': the value must not be null"),
        ("Utf8", "Utf8", json!(["a", ""]), "row 101, column 'id': row ID \"\" has 0 bytes"),
        ("Utf8", "Utf8", json!([longest + "a"]), "has 257 bytes"),
        ("Utf8", "Utf8", json!(["a", "A", "a"]), "row 102, column 'id': ID 'a' is repeated"),
        ("Utf8", "Int64", json!([1]), "expected string IDs"),
        ("Utf8", "Binary", json!(["61"]), "expected string IDs"),
        (UUID_TYPE, "Utf8", json!([text, "sixteen letters!"]), "row 101, column 'id': row ID"),
        (UUID_TYPE, "Utf8", json!([text, text.to_uppercase()]), "is repeated"),
        (UUID_TYPE, "Binary", json!(["61"]), "row 100, column 'id'"),
        (UUID_TYPE, "Int64", json!([1]), "expected UUIDs"),
    ] {
        assert_refused(
            normalize_column("id", id_type, create_array(data_type, ids)),
            expected_text,
        );
    }
}

#[test]
fn lossless_casts_preserve_values() {
    for (source, target, values) in [
        ("Int64", "UInt8", json!([1, 255, null])),
        ("Float64", "Int32", json!([1, -7])),
        ("Int64", "Decimal128(5, 2)", json!([1, 999])),
        ("Decimal128(20, 4)", "Decimal128(5, 2)", json!([1, "1.25"])),
        ("Float64", "Decimal128(38, 30)", json!([0, "0.3", "-19.99"])),
        ("Decimal128(38, 30)", "Float64", json!([0, "0.3", "-19.99"])),
        ("Utf8View", "Utf8", json!(["", "a caption of more than 12 bytes", null])),
        ("LargeUtf8", "Utf8", json!(["a", "é"])),
        ("BinaryView", "FixedSizeBinary(2)", json!(["0000", "00ff", null])),
        ("Timestamp(ns)", r#"Timestamp(s, "+00:00")"#, json!([0, "2024-03-31T02:30:00Z"])),
        (
            r#"Timestamp(ns, "UTC")"#,
            r#"Timestamp(s, "Europe/Paris")"#,
            json!([0, "2024-03-31T02:30:00Z"]),
        ),
        (r#"Timestamp(ms, "Asia/Tokyo")"#, "Timestamp(ns)", json!([0, "1960-01-01T00:00:00.5Z"])),
        ("Timestamp(ns)", "Date32", json!([0, "1960-01-02"])),
        ("LargeList(Utf8View)", "List(Utf8)", json!([["a"], ["b", null], null, []])),
        ("List(Null)", "List(Utf8)", json!([[], [], [null]])),
        ("List(Int64)", "FixedSizeList(2 x Int8)", json!([[1, 2], null, [3, 4]])),
        (
            r#"Struct("b": Null, "a": Int64)"#,
            r#"Struct("a": Int8, "b": Utf8)"#,
            json!([{}, {"a": 1}, null]),
        ),
    ] {
        let array = create_array(source, values.clone());
        let row_count = array.len() - 1;
        let actual = normalize_column("value", target, array.slice(1, row_count)).unwrap();
        assert_eq!(&actual, &create_array(target, values).slice(1, row_count), "{source}");
    }
}

#[test]
fn dictionaries_and_untyped_nulls_are_decoded() {
    let strings = create_array("Utf8", json!(["a", null, "a"]));
    let dictionary = cast(&strings, &"Dictionary(UInt32, LargeUtf8)".parse().unwrap()).unwrap();
    assert_eq!(&normalize_column("value", "Dictionary(Int8, Utf8)", dictionary).unwrap(), &strings);
    for nulls in [Arc::new(NullArray::new(2)) as ArrayRef, Arc::new(Float64Array::new_null(2))] {
        assert_eq!(normalize_column("image", "Binary", nulls).unwrap().null_count(), 2);
    }
}

#[test]
fn lossy_casts_are_refused_with_their_row() {
    for (source, target, values) in [
        ("Int64", "Int8", json!([999, 1, 128])),
        ("Float64", "Int64", json!([0.5, 1, 1.5])),
        ("Int64", "Float64", json!([0, 1, 9_007_199_254_740_993_i64])),
        ("Float64", "Float32", json!([0, 0.5, 0.1])),
        ("Decimal128(9, 3)", "Decimal128(9, 2)", json!([0, "1.25", "1.255"])),
        ("Timestamp(ns)", "Timestamp(ms)", json!([1, 0, 1])),
        ("Timestamp(s)", "Timestamp(ns)", json!([0, 0, "9999-01-01T00:00:00"])),
        ("Date32", "Timestamp(ns)", json!([0, 0, "9999-01-01"])),
        ("Date64", "Timestamp(ns)", json!([0, 0, 86_400_000_i64 << 30])),
        ("Timestamp(s)", "Date64", json!([1, 0, 1])),
        ("Float64", "Int64", json!([0, 1, 1_i64 << 53])),
        ("Binary", "Utf8", json!(["ff", "61", "ff"])),
        ("List(Int64)", "List(Int8)", json!([[999], [1, 2, 3], [4, 999]])),
        ("List(Int8)", "FixedSizeList(1 x Int8)", json!([[], [1], [1, 2]])),
    ] {
        let result = normalize_column("value", target, create_array(source, values).slice(1, 2));
        assert_refused(result, "row 101, column 'value'");
    }
    let result = normalize_column("value", "Int64", create_array("Utf8", json!(["1"])));
    assert_refused(result, "expected Int64, but the type is Utf8");
}

#[test]
fn decimal_that_exceeds_its_own_precision_is_refused() {
    let decimals = Decimal128Array::from(vec![99, 1 << 40]).with_precision_and_scale(2, 0).unwrap();
    let result = normalize_column("value", "Decimal128(2, 0)", Arc::new(decimals));
    assert_refused(
        result,
        "row 101, column 'value': Decimal128(2, 0) value 1099511627776 has more",
    );
}

#[test]
fn integer_component_is_never_rounded() {
    let vectors = create_array("List(Int32)", json!([[1, 2], [3, (1 << 24) + 1]]));
    let result = normalize_column("vector", "List(Float32)", vectors);
    assert_refused(result, "row 101, column 'vector': Int32 value 16777217 cannot be stored");
}

#[test]
fn oversized_blob_is_refused() {
    let length = crate::MAX_BLOB_BYTES + 1;
    let blobs = LargeBinaryArray::new(
        OffsetBuffer::from_lengths([0, length]),
        vec![0_u8; length].into(),
        None,
    );
    assert_refused(normalize_column("image", "Binary", Arc::new(blobs)), "row 101, column 'image'");
}
