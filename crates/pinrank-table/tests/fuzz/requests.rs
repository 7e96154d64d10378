//! What clients write: requests, page tokens, predicates, update values, column types and rows.

use std::sync::Arc;

use arrow::array::{ArrayRef, NullArray, RecordBatch, new_null_array};
use arrow::datatypes::Field;
use bytes::Bytes;
use pinrank_core::api::{ReadRequest, Update, WriteCommand, parse_json};
use pinrank_core::ipc::{decode_batch, encode_batch, validate_array_lengths};
use pinrank_core::{Assignments, Predicate, Result};
use pinrank_rpc::codec::{decode_message, encode_message};
use pinrank_rpc::plan::OpenRead;

use crate::allocator::measure_peak_bytes;
use crate::fuzzer::fuzz_decoder;
use crate::samples::{create_stored_table, create_table};

pub const READ_REQUESTS: [&str; 4] = [
    r#"{"table":"a","vectors":[[0.5,-1e3],[1,2],[3,4]],"k":10,"where":"id>1","partitions":2}"#,
    r#"{"table":"a","vector_ids":[1,"2"],"k":1000,"tag":"b","omitted_queries":[1,2],"offset":1500}"#,
    r#"{"table":"a","ids":[-5,7],"lease":"000102030405060708090a0b0c0d0e0f","columns":["*"]}"#,
    r#"{"table":"a","scan":true,"version":3,"offset":10,"limit":20,"timeout_ms":100}"#,
];

/// Validates `request`, and then does a coordinator's arithmetic on it.
pub fn plan_request(request: ReadRequest) -> Result<()> {
    request.validate()?;
    let (range, row_count) = (request.row_range(), request.max_row_count() as u64);
    let rows = range.start.min(row_count)..range.end.min(row_count);
    request.select_rows(rows, request.k.unwrap_or(1) as u64).validate().unwrap();
    Ok(())
}

#[test]
fn fuzz_read_requests() {
    fuzz_decoder("read requests", &READ_REQUESTS, |input| {
        parse_json("request", input).and_then(plan_request).is_ok()
    });
}

#[test]
fn fuzz_page_tokens() {
    let samples =
        READ_REQUESTS.map(|json| format!(r#"{{"request":{json},"is_server_held":true}}"#));
    fuzz_decoder("page tokens", &samples, |input| {
        parse_json("page_token", input)
            .and_then(|open: OpenRead| plan_request(open.request))
            .is_ok()
    });
}

#[test]
fn fuzz_write_commands() {
    let samples = [
        r#"{"mode":"upsert","table":"photos","request_id":"abc"}"#,
        r#"{"mode":"create","table":"a","vector_column":"b","dimension":2,"blob_columns":["c"]}"#,
    ];
    fuzz_decoder("write commands", &samples, |input| {
        parse_json::<WriteCommand>("command", input).is_ok()
    });
}

#[test]
fn fuzz_predicates() {
    let samples = [
        "id IN (1, -2, 3.5e1, NULL) AND NOT (price BETWEEN 0.005 AND 1e10 OR weight <> 0.1)",
        r#"caption ILIKE 'h!_r%' ESCAPE '!' OR "caption" NOT LIKE '%\%_' OR digest = X'abcd'"#,
        "day >= DATE '2020-02-29' AND taken_at < TIMESTAMP '2021-01-01 10:00:00.123+02:00'",
        "hour = '12:30:00.5' OR array_has(tags, 'a') OR rights.year > 7 OR image IS NULL",
        "(is_public IS NOT TRUE) AND weight <= price AND day != taken_at AND 1 = 1 -- comment",
    ];
    let (schema, rows) = create_stored_table();
    fuzz_decoder("predicates", &samples, |input| {
        let predicate = Predicate::parse(&String::from_utf8_lossy(input), &schema);
        predicate.map(|predicate| predicate.evaluate(&rows).unwrap()).is_ok()
    });
}

#[test]
fn fuzz_update_values() {
    let samples = [
        r#""vector":[1.5,2],"image":null,"price":"10.25","weight":1e-3,"is_public":false"#,
        r#""day":"2020-02-29","hour":"01:02:03.4","taken_at":"2021-01-01T10:00:00Z""#,
        r#""digest":"AAE=","tags":["a",null],"rights":{"owner":"b","year":65535},"price":7"#,
    ];
    let samples = samples.map(|json| format!(r#"{{"table":"a","ids":[1],"values":{{{json}}}}}"#));
    let (schema, rows) = create_stored_table();
    fuzz_decoder("update values", &samples, |input| {
        parse_json("update", input)
            .and_then(|update: Update| Assignments::parse(&update.values, &schema))
            .map(|assignments| assignments.apply(&rows).unwrap())
            .is_ok()
    });
}

#[test]
fn fuzz_column_types() {
    let samples = [
        "FixedSizeList(200 x FixedSizeBinary(30))",
        r#"Struct("a": non-null Decimal64(12, 2), "b": List(Timestamp(s, "+01:00")))"#,
        r#"Map("pairs": non-null Struct("k": non-null Utf8, "v": Time32(s)), unsorted)"#,
    ];
    let (schema, _) = create_table();
    fuzz_decoder("column types", &samples, |input| {
        let Ok(data_type) = String::from_utf8_lossy(input).parse() else { return false };
        let Ok(schema) = schema.add_columns(&[Field::new("added", data_type, true)]) else {
            return false;
        };
        let field = schema.stored_schema().fields().last().unwrap();
        new_null_array(field.data_type(), 2).null_count() == 2
    });
}

#[test]
fn fuzz_written_rows() {
    let (schema, rows) = create_table();
    fuzz_decoder("written rows", &[encode_batch(&rows).unwrap()], |input| {
        // As in `DoPut`, a panic of Arrow's own reader only refuses the message.
        let decode = || decode_batch(Bytes::copy_from_slice(input));
        let Ok(Ok(rows)) = std::panic::catch_unwind(decode) else { return false };
        validate_array_lengths(&rows).and_then(|()| schema.normalize_batch(&rows, 0)).is_ok()
    });
}

#[test]
fn a_length_without_data_is_refused() {
    let ids: ArrayRef = Arc::new(NullArray::new(1 << 50));
    let error = validate_array_lengths(&RecordBatch::try_from_iter([("id", ids)]).unwrap());
    assert!(error.unwrap_err().message.contains("column 'id' declares 1125899906842624 values"));
}

#[test]
fn long_lists_are_refused_before_they_fill_the_memory() {
    const LENGTH: usize = 8 << 20;
    let format_json = |prefix: &str, element: &str, suffix: &str| {
        format!("{{{prefix}[{}{element}]{suffix}}}", format!("{element},").repeat(LENGTH)).into()
    };
    let encode_request = |request: ReadRequest| encode_message(&request).unwrap().to_vec();
    let is_json_read: fn(&[u8]) -> bool = |input| parse_json::<ReadRequest>("", input).is_ok();
    let is_update: fn(&[u8]) -> bool = |input| parse_json::<Update>("", input).is_ok();
    let is_read: fn(&[u8]) -> bool = |input| decode_message::<ReadRequest>(input).is_ok();
    let (vectors, ids) = (Some(vec![Vec::new(); LENGTH]), Some(vec![0; LENGTH].into()));
    let cases = [
        (is_json_read, format_json(r#""vectors":"#, "[]", "")),
        (is_json_read, format_json(r#""columns":"#, r#""""#, "")),
        (is_json_read, format_json(r#""ids":["#, "0", "]")),
        (is_update, format_json(r#""table":"a","values":{"b":"#, "0", "}")),
        (is_read, encode_request(ReadRequest { vectors, ..Default::default() })),
        (is_read, encode_request(ReadRequest { ids, ..Default::default() })),
    ];
    let outcomes = cases.map(|(is_valid, input)| {
        let (is_accepted, peak_bytes) = measure_peak_bytes(|| is_valid(&input));
        (is_accepted, peak_bytes / input.len())
    });
    assert!(outcomes.iter().all(|outcome| matches!(outcome, (false, 0..=2))), "{outcomes:?}");
}
