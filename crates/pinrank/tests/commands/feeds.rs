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
    shell.write_json_lines("fees.jsonl", [json!({"id": 3, "rights": "hold", "fee": 1})]);
    shell.write_file("invalid.csv", "id,fee\n1,1\n2,free\n");
    let table_id = shell.read_result("table describe photos")["table_id"].clone();
    let [stale_version, other_table] = [table_id.as_str().unwrap(), &"0".repeat(32)]
        .map(|table_id| format!("photos feed.csv --base-version 2 --table-id {table_id}"));
    for (arguments, expected_message) in [
        ("photos sparse.jsonl", "some rows lack column"),
        ("photos feed.csv fees.csv", "has column 'fee'"),
        ("photos feed.jsonl fees.jsonl", "has column 'fee'"),
        ("photos feed.parquet fees.jsonl", "has column 'fee'"),
        ("photos fees.csv invalid.csv", "invalid.csv"),
        (&stale_version, "CONFLICT"),
        (&other_table, "NOT_FOUND"),
        ("missing feed.csv", "NOT_FOUND"),
    ] {
        shell.assert_failure(&format!("merge {arguments}"), expected_message);
    }
    assert_eq!(shell.read_result("table describe photos")["version"], 3);
}

#[tokio::test]
async fn import_erases_no_value_that_a_row_omits() {
    let shell = start_with_table().await;
    let rows = [
        json!({"id": 0, "embedding": [1, 0], "rights": "hold"}),
        json!({"id": 1, "embedding": [1, 1], "fee": 6}),
    ];
    shell.write_json_lines("shards/0.jsonl", [rows[0].clone()]);
    shell.write_json_lines("shards/1.json", [rows[1].clone()]);
    shell.write_file("shards/2.csv", "id,embedding\n2,\"[1,2]\"\n");
    shell.write_file("shards/empty.jsonl", "");
    shell.run_command("import photos shards");
    assert_eq!(read_column(&shell, "rights"), ["hold", "cleared", "cleared", "cleared"]);
    assert_eq!(read_column(&shell, "fee"), [5, 6, 5, 5]);
    shell.run_command("merge photos shards/empty.jsonl shards/1.json");

    shell.write_json_lines("sparse.jsonl", rows);
    shell.assert_failure("import photos sparse.jsonl", "some rows lack column 'rights'");
    assert_eq!(read_column(&shell, "rights")[1], "cleared");
    shell.run_command("import photos sparse.jsonl --omitted-as-null");
    assert_eq!(read_column(&shell, "rights")[1], json!(null));
    assert_eq!(shell.read_result("import new sparse.jsonl")["row_count"], 2);
}

#[tokio::test]
async fn ambiguous_feed_is_refused_until_an_option_selects_its_reading() {
    let shell = start_with_table().await;
    let (point, trim, keep) = ("--decimal-point", "--whitespace trim", "--whitespace keep");
    for (text, expected_message, option, column, expected) in [
        (
            "id;fee\n0;800\n1;7.000\n",
            "line 3: column 'fee': the point in '7.000'",
            point,
            "fee",
            json!(7),
        ),
        ("id,fee\n0,8.0\n1,\"-250.000\"\n", "'-250.000' may be", point, "fee", json!(-250)),
        ("id,fee\n1.000,9\n", "column 'id': the point in '1.000'", point, "fee", json!(9)),
        (
            "id,rights\n1, revoked\n",
            "line 2: column 'rights': the unquoted cell ' revoked'",
            trim,
            "rights",
            json!("revoked"),
        ),
        ("id\trights\r\n1\thold\u{a0}\r\n", "whitespace", keep, "rights", json!("hold\u{a0}")),
        ("id,rights\n1, \n", "whitespace", trim, "rights", json!(null)),
        ("id, rights\n1, \"hold\"\n", "before its opening quote", "", "rights", json!(null)),
        (
            "id,rights,fee\n1,\"a,1\n2,12\",0\n",
            "line 2: the quotes of cell 2 join",
            "--multiline-cells",
            "rights",
            json!("a,1\n2,12"),
        ),
        (
            "rights;id\r\n\"a;0\r\nb;2\r\n12\";1\r\n",
            "the quotes of cell 1 join",
            "",
            "rights",
            json!("a,1\n2,12"),
        ),
    ] {
        shell.write_file("feed.csv", text);
        shell.assert_failure("merge photos feed.csv", expected_message);
        if !option.is_empty() {
            shell.run_command(&format!("merge photos feed.csv {option}"));
        }
        assert_eq!(read_column(&shell, column)[1], expected, "{text}");
    }
    shell.write_json_lines("feed.jsonl", [json!({"id": 1, "fee": "5.000"})]);
    shell.assert_failure("merge photos feed.jsonl", "thousands separator");
}

#[tokio::test]
async fn feed_with_one_reading_needs_no_option() {
    let shell = start_with_table().await;
    for (text, expected) in [
        ("id, fee, rights\n1, 5, revoked \n", "revoked"),
        ("id,fee,rights\n 1, 5.0 ,\" hold \"\n", " hold "),
        ("id;rights\n1;5.000\n", "5.000"),
        ("id,rights\n1,\"pier\nParis, France\"\n", "pier\nParis, France"),
        ("rights,id\n\"pier\nParis\",1\n", "pier\nParis"),
        ("id,rights\n1,12\" print\n2,7\" print\n", "12\" print"),
    ] {
        shell.write_file("feed.csv", text);
        shell.run_command("merge photos feed.csv");
        assert_eq!(read_column(&shell, "rights")[1], expected, "{text}");
    }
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
