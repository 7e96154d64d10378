mod caching;
mod properties;
mod sort_order;
mod terms;

use arrow::array::Float32Array;
use serde_json::json;

use super::*;
use crate::schema::tests::{assert_refused, create_array, create_batch, create_schema};

fn find_matches(batch: &RecordBatch, text: &str) -> Result<Vec<usize>> {
    let predicate = Predicate::parse(text, &create_schema(batch)?)?;
    Ok(predicate.evaluate(batch).unwrap().set_indices().collect())
}

fn create_photos() -> RecordBatch {
    create_batch(&[
        ("caption", create_array("Utf8", json!(["Émile's cat", "50%\noff", null]))),
        ("File Name", create_array("LargeUtf8", json!([r"a\b", "a_b", "axb"]))),
        ("user", create_array("Int64", json!([1_i64 << 53, (1_i64 << 53) + 1, i64::MIN]))),
        ("views", create_array("UInt64", json!([0, u64::MAX, null]))),
        ("weight", create_array("Float64", json!([1_i64 << 53, 1_i64 << 53, 0.1]))),
        ("rating", Arc::new(Float32Array::from(vec![0.1, -0.0, -f32::NAN]))),
        ("price", create_array("Decimal128(38, 2)", json!(["19.99", "-0.01", "0.1"]))),
        ("is_public", create_array("Boolean", json!([true, false, null]))),
        ("date", create_array("Date32", json!(["2024-05-01", "1969-12-31", null]))),
        (
            "time",
            create_array(
                r#"Timestamp(ns, "Asia/Tokyo")"#,
                json!(["2024-05-01T00:00:00Z", -1, null]),
            ),
        ),
        ("tags", create_array("List(Utf8)", json!([["cat", "pet"], [null], null]))),
        (
            "exif",
            create_array(r#"Struct("iso": Int16)"#, json!([{"iso": 100}, {"iso": 800}, null])),
        ),
        ("hash", create_array("FixedSizeBinary(1)", json!(["00", "ff", null]))),
        (
            "key",
            create_array(
                "FixedSizeBinary(16)",
                json!(["00112233445566778899aabbccddeeff", null, null]),
            ),
        ),
        ("image", create_array("Binary", json!(["", "00", null]))),
    ])
}

#[test]
fn predicates_select_the_expected_rows() {
    let cases: &[(&str, &[usize])] = &[
        ("caption = 'Émile''s cat'", &[0]),
        ("CAPTION != 'x' and 1 = 1", &[0, 1]),
        ("caption ILIKE 'é%CAT'", &[0]),
        ("caption NOT LIKE '50_%f'", &[0]),
        ("caption LIKE '50!%%' ESCAPE '!'", &[1]),
        (r#""File Name" LIKE 'a\_b'"#, &[1]),
        (r"`File Name` LIKE 'a\b' ESCAPE ''", &[0]),
        (r#"caption > "File Name""#, &[0]),
        ("user = 9007199254740993", &[1]),
        ("user IN ('9007199254740993', -9223372036854775808)", &[1, 2]),
        ("user > 9007199254740992.5", &[1]),
        ("user > weight", &[1]),
        ("weight < 9007199254740993 AND weight > 1", &[0, 1]),
        ("views > -1 AND views < 1e400", &[0, 1]),
        ("views > user", &[1]),
        ("rating = 0.1", &[0]),
        ("rating IN (0, 'NaN')", &[1, 2]),
        ("rating > 1e400", &[2]),
        ("price = 19.990 OR price BETWEEN -0.011 AND -0.009", &[0, 1]),
        ("price < weight", &[0, 1, 2]),
        ("NOT is_public", &[1]),
        ("is_public IS NOT TRUE", &[1, 2]),
        ("(is_public = FALSE) IS NULL", &[2]),
        ("id NOT IN (1, NULL)", &[]),
        ("id NOT IN ()", &[0, 1, 2]),
        ("id = 0 OR id = 1 AND id>-1 AND (id) = (2)", &[0]),
        ("date = DATE '2024-05-01' AND date = time", &[0]),
        ("date < TIMESTAMP '1969-12-31 00:00:01'", &[1]),
        ("time = '2024-05-01T02:00:00+02:00'", &[0]),
        ("time BETWEEN '0001-01-01T00:00:00Z' AND '9999-12-31T00:00:00Z'", &[0, 1]),
        ("array_has(tags, 'pet')", &[0]),
        ("NOT ARRAY_HAS(tags, '')", &[0, 1]),
        ("array_has_any(tags, ['dog', 'pet'])", &[0]),
        ("NOT array_has_any(tags, ['dog', NULL])", &[]),
        ("NOT array_has_all(tags, ['cat', NULL])", &[1]),
        ("array_has_all(tags, [])", &[0, 1]),
        ("match(caption, 'CAT emile')", &[0]),
        ("NOT match(caption, 'of') AND NOT match(tags, 'cat dog')", &[0, 1]),
        ("exif.iso <= 100", &[0]),
        ("hash = X'ff' AND hash IN (X'ff', X'01') AND hash > X'0000'", &[1]),
        ("key = '00112233-4455-6677-8899-AABBCCDDEEFF'", &[0]),
        ("time >= '2024-05-01T00:00:00.0000000001Z'", &[]),
        ("time > '1969-12-31T23:59:60Z' AND time < '+300000-01-01T00:00:00Z'", &[0]),
        ("image IS NULL", &[2]),
        ("id = 0 /* a /* b */ OR id = 1 */ -- c\r\n OR id = 2 OR caption = '/*!'", &[0, 2]),
    ];
    for (text, expected) in cases {
        assert_eq!(find_matches(&create_photos(), text).as_deref(), Ok(*expected), "{text}");
    }
}

#[test]
fn invalid_predicates_are_refused() {
    for (text, expected_text) in [
        ("", "expected a column or a literal"),
        ("id = 1; id = 2", "but found ; at Line: 1, Column: 7"),
        ("id = 0 /*! OR id = 1 */", "a comment that does not start with '!'"),
        ("id >= 0 -- a\rAND id = 1", "carriage return in a comment"),
        ("id = 1L", "without a suffix"),
        ("time < DATE '2024-05-01 12:00:00'", "without a time of day"),
        ("id + 1 = 2", "but found +"),
        ("caption = 'open", "Unterminated"),
        ("title = 1", "column 'title' does not exist"),
        (r#""Caption" = 'a'"#, "column 'Caption' does not exist"),
        ("caption = 1", "1 is not a value of type Utf8"),
        ("id = 'one'", "'one' is not a value of type Int64"),
        ("id <> 1.5", "1.5 is not a value of type Int64"),
        ("views IN (1, -1)", "-1 is not a value of type UInt64"),
        ("exif.iso = 32768", "32768 is not a value of type Int16"),
        ("rating = 16777217", "16777217 is not a value of type Float32"),
        ("price = 19.999", "19.999 is not"),
        ("date = '2024-05-01T12:00:00'", "is not a value of type Date32"),
        ("time = '9999-12-31T00:00:00Z'", "is not a value of type Timestamp"),
        ("time >= DATE '2024-05-01'", "has no offset"),
        ("hash = 'ff'", "write bytes as X'00ff'"),
        ("hash NOT IN (X'0000')", "X'0000' is not a value of type FixedSizeBinary(1)"),
        ("array_has(tags, X'ff')", "X'ff' is not a value of type Utf8"),
        ("id = caption", "cannot compare column 'id'"),
        ("date > DATE '2024-13-01'", "is not a value of type Date32"),
        ("id", "must be Boolean"),
        ("id LIKE '1%'", "LIKE takes a string"),
        ("image = 'a'", "supports only IS NULL"),
        ("array_has(caption, 'a')", "takes a list"),
        ("array_has_any(tags, 'a')", "expected a list such as ['a', 'b']"),
        ("array_has_all(tags, [caption])", "takes a column and a list of literals"),
        ("array_has_all(caption, [])", "array_has_all takes a list, not Utf8"),
        ("match(id, 'a')", "match takes a string or a list of strings, not Int64"),
        ("match(caption, ' ?!')", "at least one word"),
        ("lower(caption) = 'a'", "function 'lower' is not supported"),
    ] {
        assert_refused(find_matches(&create_photos(), text), expected_text);
    }
}

#[test]
fn predicates_at_the_limits_are_evaluated() {
    for text in [
        format!("{}id = 1", "id = 7 OR ".repeat(9_999)),
        format!("{}((id = 1))", "(id = 7) OR ".repeat(9_999)),
        format!("{}id = 1{}", "(id = 7 OR ".repeat(64), ")".repeat(64)),
        format!("id IN ({}1)", String::from_iter((3..100_000).map(|id| format!("{id}, ")))),
        format!("id = 1 OR caption ILIKE '{}'", "_".repeat(1024)),
    ] {
        assert_eq!(find_matches(&create_photos(), &text).unwrap(), [1]);
    }
}

#[test]
fn predicates_past_the_limits_are_refused() {
    for (fragment, count) in [
        ("(", 100_000),
        ("NOT ", 100_000),
        ("array_has(", 50_000),
        ("array_has_any(tags, [", 20_000),
        ("id = 1 OR ", 50_000),
        ("(id = 1) OR ", 10_001),
        ("(id = 1) IS TRUE OR ", 5_001),
        (" ", 2 << 20),
    ] {
        assert_refused(find_matches(&create_photos(), &fragment.repeat(count)), "the limit of");
    }
}
