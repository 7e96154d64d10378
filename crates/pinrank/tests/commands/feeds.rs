//! `merge`, `take-down`, and the options of conditional writes.

use std::sync::Arc;

use arrow::array::{ArrayRef, Int32Array, RecordBatch, StringArray};
use serde_json::{Value, json};

use crate::harness::Shell;

async fn start_with_table() -> Shell {
    let shell = Shell::start().await;
    let create_row = |id| json!({"id": id, "embedding": [1, id], "rights": "cleared", "fee": 5});
    shell.write_json_lines("photos.jsonl", (0..4).map(create_row));
    shell.run_command("import photos photos.jsonl");
    shell
}

fn read_column(shell: &Shell, name: &str) -> Vec<Value> {
    shell.read_rows("get photos 0,1,2,3").iter().map(|row| row[name].clone()).collect()
}

#[tokio::test]
async fn merge_applies_a_feed_of_any_format_in_one_commit() {
    let shell = start_with_table().await;
    shell.write_file("feed.csv", "id,rights\n0,007\n9,absent\n");
    shell.write_json_lines("feed.jsonl", [json!({"rights": null, "id": 1})]);
    let columns: [(_, ArrayRef); 2] = [
        ("rights", Arc::new(StringArray::from(vec!["hold"]))),
        ("id", Arc::new(Int32Array::from(vec![2]))),
    ];
    shell.write_parquet("feed.parquet", &RecordBatch::try_from_iter(columns).unwrap());
    let expected =
        json!({"version": 3, "sequence": 0, "row_count": 3, "absent_count": 1, "absent_ids": [9]});
    assert_eq!(shell.read_result("merge photos feed.csv feed.jsonl feed.parquet"), expected);
    assert_eq!(
        read_column(&shell, "rights"),
        [json!("007"), json!(null), json!("hold"), json!("cleared")]
    );
    assert_eq!(read_column(&shell, "fee"), [5; 4]);

    shell.write_json_lines(
        "sparse.jsonl",
        [json!({"id": 0, "rights": "a"}), json!({"id": 1, "fee": 1})],
    );
    shell.write_file("fees.csv", "id,fee\n3,1\n");
    shell.write_file("invalid.csv", "id,fee\n1,1\n2,free\n");
    for (arguments, expected_message) in [
        ("photos sparse.jsonl", "some rows lack column"),
        ("photos feed.csv fees.csv", "columns"),
        ("photos fees.csv invalid.csv", "invalid.csv"),
        ("photos feed.csv --base-version 2", "CONFLICT"),
        ("missing feed.csv", "NOT_FOUND"),
    ] {
        shell.assert_failure(&format!("merge {arguments}"), expected_message);
    }
    assert_eq!(shell.read_result("table describe photos")["version"], 3);
}

#[tokio::test]
async fn an_older_export_keeps_new_columns_and_brings_back_no_barred_row() {
    let shell = start_with_table().await;
    shell.run_command("export photos backup");
    shell.run_command("table add-columns photos credit=Utf8");
    assert_eq!(
        shell.read_result("update photos --ids 0,1 --where id>0 --set credit=AP")["row_count"],
        1
    );
    shell.run_command("take-down photos --ids 2 --reason lawsuit");
    assert_eq!(shell.read_result("list-takedowns photos")["takedowns"][0]["reason"], "lawsuit");

    let summary = shell.read_result("import photos backup");
    assert_eq!((&summary["row_count"], &summary["barred_ids"]), (&json!(3), &json!([2])));
    assert_eq!(read_column(&shell, "credit"), [json!(null), json!("AP"), json!(null)]);
    assert_eq!(shell.read_result("table restore photos 2")["barred_ids"], json!([2]));
    shell.run_command("lift-takedown photos --ids 2");
    assert_eq!(shell.read_result("import photos backup")["row_count"], 4);
}
