use serde_json::json;

use super::*;
use crate::schema::tests::{assert_refused, create_array, create_batch, create_schema_with_column};

fn parse_assignment(schema: &TableSchema, name: &str, value: &Value) -> Result<Assignments> {
    Assignments::parse(json!({name: value}).as_object().unwrap(), schema)
}

#[test]
fn values_are_assigned_to_every_row() {
    for (name, data_type, value) in [
        ("value", "LargeUtf8", json!("revoked")),
        ("value", "Utf8", json!(null)),
        ("value", "Boolean", json!(true)),
        ("value", "Int64", json!(i64::MAX)),
        ("value", "Int64", json!("9007199254740993")),
        ("value", "UInt64", json!(u64::MAX)),
        ("value", "Int8", json!(-3.0)),
        ("value", "Float32", json!(0.1)),
        ("value", "Decimal128(5, 2)", json!(19.99)),
        ("value", "Date32", json!("1969-12-31")),
        ("value", "Time32(s)", json!("12:30:00")),
        ("value", "Duration(ms)", json!(1500)),
        ("value", r#"Timestamp(ms, "Asia/Tokyo")"#, json!("2024-05-01T12:00:00.25+02:00")),
        ("value", "List(Utf8)", json!(["a", null])),
        ("value", "List(Utf8)", json!([])),
        ("value", r#"Struct("a": Int8, "b": Utf8)"#, json!({"a": 1})),
        ("vector", "FixedSizeList(2 x Float32)", json!([0.1, 2])),
    ] {
        let schema = create_schema_with_column(name, data_type).unwrap();
        let create_rows =
            |array| schema.normalize_batch(&create_batch(&[(name, array)]), 0).unwrap();
        let old_value = if name == "vector" { json!([1, 1]) } else { json!(null) };
        let rows = create_rows(create_array(data_type, json!([old_value, old_value])));
        let actual = parse_assignment(&schema, name, &value).unwrap().apply(&rows).unwrap();
        assert_eq!(actual, create_rows(create_array(data_type, json!([value, value]))));
    }
}

#[test]
fn numbers_keep_all_their_digits() {
    let convert = |text, data_type: &str| {
        convert_value(&crate::parse_exact_json("value", text)?, &data_type.parse().unwrap())
    };
    for (text, data_type, expected) in [
        ("0.1234567890123456789", "Decimal128(38, 19)", json!("0.1234567890123456789")),
        ("[100000000000000000001]", "List(Decimal128(38, 0))", json!(["100000000000000000001"])),
        (r#"{"a": 9007199254740993.0}"#, r#"Struct("a": Int64)"#, json!({"a": (1_i64 << 53) + 1})),
    ] {
        assert_eq!(&convert(text, data_type).unwrap(), &create_array(data_type, json!([expected])));
    }
    for (text, data_type) in [
        ("1.00000000000000000001", "Int8"),
        ("1e-400", "Int8"),
        ("100000000000000000000001", "Binary"),
    ] {
        assert_refused(convert(text, data_type), &format!("{text} is not a value of type"));
    }
}

#[test]
fn binary_values_are_base64_and_blobs_can_be_cleared() {
    for (name, value, stored_type, expected) in [
        ("hash", json!("AP8="), "Binary", json!(["00ff"])),
        ("image", json!(null), "FixedSizeBinary(32)", json!([null])),
    ] {
        let schema = create_schema_with_column(name, "Binary").unwrap();
        assert_eq!(
            &parse_assignment(&schema, name, &value).unwrap().values[0].1,
            &create_array(stored_type, expected)
        );
    }
}

#[test]
fn invalid_values_are_refused() {
    for (name, data_type, value, reason) in [
        ("id", "Int64", json!(1), "the ID column cannot be updated"),
        ("image", "Binary", json!("AP8="), "an update can only set a blob to null"),
        ("value", "Int8", json!(128), "128 is not a value of type Int8"),
        ("value", "Int64", json!(1.5), "1.5 is not"),
        ("value", "Int64", json!(true), "true is not"),
        ("value", "Int64", json!(9_007_199_254_740_992.0), "9007199254740992.0 is too large"),
        ("value", "Utf8", json!(1), "1 is not"),
        ("value", "Float32", json!("1e39"), r#""1e39" is not"#),
        ("value", "Decimal128(5, 2)", json!(0.001), "0.001 is not"),
        ("value", "Decimal128(5, 2)", json!(1000), "1000 is not"),
        ("value", "Date32", json!("2024-01-01T01:00:00"), r#""2024-01-01T01:00:00" is not"#),
        ("vector", "List(Float32)", json!(null), "the vector is null"),
        ("vector", "List(Float32)", json!([1]), "expected length 2"),
        ("vector", "List(Float32)", json!([1, null]), "component 1 is null"),
        ("vector", "List(Float32)", json!([0, 0]), "a zero vector"),
    ] {
        let schema = create_schema_with_column(name, data_type).unwrap();
        assert_refused(
            parse_assignment(&schema, name, &value),
            &format!("values: column '{name}': {reason}"),
        );
    }
}
