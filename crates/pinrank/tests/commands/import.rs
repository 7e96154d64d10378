//! The formats that `import` reads, and the input that it refuses.

use std::sync::Arc;

use arrow::array::{ArrayRef, DictionaryArray, Int32Array, ListArray, RecordBatch};
use arrow::datatypes::{Float64Type, Int8Type};
use arrow::ipc::writer::{FileWriter, StreamWriter};
use npyz::WriterBuilder;
use serde_json::json;

use crate::harness::{Shell, create_photo};

fn create_batch(id: i32) -> RecordBatch {
    let columns: [(_, ArrayRef); 3] = [
        (
            "vector",
            Arc::new(ListArray::from_iter_primitive::<Float64Type, _, _>([Some([
                Some(1.0),
                Some(id.into()),
            ])])),
        ),
        ("id", Arc::new(Int32Array::from(vec![id]))),
        ("agency", Arc::new(DictionaryArray::<Int8Type>::from_iter(["north"]))),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}

/// Writes the rows 1 to 5 to `input/`.
fn write_arrow_files(shell: &Shell) {
    let schema = create_batch(0).schema();
    let mut file = FileWriter::try_new(Vec::new(), &schema).unwrap();
    let mut stream = StreamWriter::try_new(Vec::new(), &schema).unwrap();
    for id in [1, 2] {
        file.write(&create_batch(id)).unwrap();
        stream.write(&create_batch(id + 2)).unwrap();
    }
    shell.write_file("input/a.arrow", file.into_inner().unwrap());
    shell.write_file("input/nested/b.arrows", stream.into_inner().unwrap());
    shell.write_parquet("input/c.parquet", &create_batch(5));
}

fn write_matrix(shell: &Shell, name: &str, components: [f64; 4]) {
    let mut bytes = Vec::new();
    let mut writer = npyz::WriteOptions::new()
        .default_dtype()
        .shape(&[2, 2])
        .writer(&mut bytes)
        .begin_nd()
        .unwrap();
    writer.extend(components).unwrap();
    writer.finish().unwrap();
    shell.write_file(name, bytes);
}

#[tokio::test]
async fn directory_of_mixed_formats_becomes_one_table() {
    let shell = Shell::start().await;
    write_arrow_files(&shell);
    shell.write_json_lines(
        "input/d.jsonl",
        [json!({"agency": "north", "id": "6", "vector": [1, 6]})],
    );
    shell.write_file("input/_temporary/e.parquet", "unfinished");
    assert_eq!(shell.read_result("import photos input input/a.arrow")["row_count"], 6);
    let expected = (1..=6)
        .map(|id| json!({"id": id.to_string(), "vector": [1.0, f64::from(id)], "agency": "north"}));
    assert_eq!(shell.read_rows("get photos 1,2,3,4,5,6 --columns *"), Vec::from_iter(expected));
    shell.assert_failure("import photos input --metric dot", "the existing table has cosine");
}

#[tokio::test]
async fn npy_rows_get_consecutive_ids() {
    let shell = Shell::start().await;
    write_matrix(&shell, "a.npy", [0.0, 0.0, 1.0, 1.0]);
    write_matrix(&shell, "b.npy", [2.0, 2.0, 3.0, 3.0]);
    shell.run_command("import vectors a.npy b.npy --metric l2");
    shell.assert_failure("import vectors b.npy", "--first-id");
    shell.run_command("import vectors b.npy --first-id 10");
    assert_eq!(shell.read_ids("search vectors --vectors-file b.npy -k 2"), [2, 10, 3, 11]);
}

#[tokio::test]
async fn json_is_decoded_exactly_with_the_types_of_the_table() {
    let shell = Shell::start().await;
    shell.run_command("table create photos --dimension 1 --column day=Date32 --column count=Int16 --column fee=Decimal128(20,2) --blob-column image");
    let row = json!({"id": i64::MAX.to_string(), "embedding": [2.0], "day": "2024-02-29", "count": 3, "fee": 1.25, "image": "AP8="});
    shell.write_file(
        "rows.jsonl",
        format!("\u{feff}{row}\r\n\r\n{}", json!({"id": 1, "embedding": [1], "count": 4.0})),
    );
    shell.run_command("import photos rows.jsonl");
    let sparse_row =
        json!({"id": "1", "embedding": [1.0], "day": null, "count": 4, "fee": null, "image": null});
    assert_eq!(shell.read_rows("scan photos --columns *"), [row.clone(), sparse_row.clone()]);

    for (column, value) in [
        ("id", json!(1.5)),
        ("count", json!(1.5)),
        ("count", json!(40_000)),
        ("fee", json!(0.125)),
        ("day", json!("01/02/2024")),
        ("image", json!("a.jpg")),
    ] {
        let mut invalid_row = sparse_row.clone();
        invalid_row[column] = value;
        shell.write_json_lines("rows.jsonl", [row.clone(), invalid_row]);
        shell.assert_failure("import photos rows.jsonl", "rows.jsonl: line 2");
    }
    shell.write_json_lines("rows.jsonl", [json!({"id": 1, "count": 1})]);
    shell.assert_failure("import photos rows.jsonl", "column 'embedding' is missing");
    assert_eq!(shell.read_result("table describe photos")["version"], 2);
}

#[tokio::test]
async fn invalid_input_is_refused_before_the_table_is_created() {
    let shell = Shell::start().await;
    shell.write_json_lines("a.jsonl", (0..8).map(create_photo));
    shell.write_json_lines("b.jsonl", (7..9).map(create_photo));
    shell.assert_failure("import photos a.jsonl b.jsonl", "ID 7 is repeated");
    shell.assert_failure("import photos a.jsonl --id-column key", "ID column 'key'");
    shell.assert_failure("import photos missing.parquet", "missing.parquet");
    for (line, message) in [
        (r#"{"id": 1, "embedding": [1]}"#, "row 1, column 'embedding'"),
        (r#"{"id": 1, "embedding": [1, 2], "year": "new"}"#, "line 2: 'year'"),
        (r#"{"id": 1, "embedding": [1, 2], "box": [3]}"#, "--vector-column"),
        (r#"{"id": 1, "embe"#, "line 2: expected one JSON object"),
    ] {
        shell.write_file("c.jsonl", format!("{}\n{line}", create_photo(0)));
        shell.assert_failure("import photos c.jsonl", message);
    }
    write_arrow_files(&shell);
    write_matrix(&shell, "d.npy", [1.0; 4]);
    for name in ["input/a.arrow", "input/nested/b.arrows", "input/c.parquet", "d.npy"] {
        let bytes = std::fs::read(shell.get_path(name)).unwrap();
        for length in [0, 9, bytes.len() - 16] {
            shell.write_file(name, &bytes[..length]);
            shell.assert_failure(&format!("import photos {name}"), name);
        }
    }
    assert_eq!(shell.run_command("table list"), "");
}
