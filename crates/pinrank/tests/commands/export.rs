//! `export` as a backup.

use std::sync::Arc;

use arrow::array::{
    ArrayRef, BinaryArray, Int64Array, ListArray, RecordBatch, TimestampSecondArray,
};
use arrow::datatypes::Float32Type;
use itertools::Itertools;
use serde_json::{Value, json};

use crate::harness::{Shell, wait_until};

const FIRST_PART_NAME: &str = "part-000000000000.parquet";

/// Creates table `source`, in which no column has a default name or role.
fn import_source(shell: &Shell) {
    let ids = || 0..3000_i64;
    let vectors = Arc::new(ListArray::from_iter_primitive::<Float32Type, _, _>(
        ids().map(|id| Some([Some(id as f32 / 7.0)])),
    ));
    let blobs = Arc::new(BinaryArray::from_iter(
        ids().map(|id| (id % 3 > 0).then(|| vec![id as u8; id as usize % 5])),
    ));
    let columns: [(_, ArrayRef); 6] = [
        ("image", blobs.clone()),
        ("colors", vectors.clone()),
        ("clip.v1", vectors),
        ("key", Arc::new(Int64Array::from_iter_values(ids()))),
        (
            "taken_at",
            Arc::new(TimestampSecondArray::from_iter_values(ids()).with_timezone("Europe/Paris")),
        ),
        ("digest", blobs),
    ];
    shell.write_parquet("source.parquet", &RecordBatch::try_from_iter(columns).unwrap());
    shell.run_command("import source source.parquet --id-column key --vector-column clip.v1 --metric l2 --blob-column image");
}

/// Returns the definition and the sorted rows of one version.
fn read_table(shell: &Shell, selector: &str) -> (Vec<Value>, Vec<Value>) {
    let description = shell.read_result(&format!("table describe {selector}"));
    let definition = ["id_column", "vector_column", "metric", "blob_columns", "columns"]
        .map(|name| description[name].clone());
    let mut rows = shell.read_rows(&format!("scan {selector} --columns *"));
    rows.sort_by_cached_key(Value::to_string);
    (definition.into(), rows)
}

#[tokio::test]
async fn import_restores_an_export_without_options() {
    let shell = Shell::start().await;
    import_source(&shell);
    shell.run_command("delete source --where key<10");
    shell.run_command("tag create source backup");
    let expected = read_table(&shell, "source");
    assert_eq!(expected.1.len(), 2990);
    shell.run_command("delete source --where key>=0");

    for (table, destination, file_count) in
        [("first", "backup", 2), ("second", "backup.parquet", 1)]
    {
        assert_eq!(
            shell.read_result(&format!("export source {destination} --tag backup"))["file_count"],
            file_count
        );
        shell.assert_failure(&format!("export source {destination}"), "already exists");
        shell.run_command(&format!("import {table} {destination}"));
        assert!(read_table(&shell, table) == expected, "{destination}");
    }
    shell.run_command("export source empty");
    shell.run_command("import empty empty");
    assert_eq!(read_table(&shell, "empty"), (expected.0, Vec::new()));
}

#[tokio::test]
async fn export_with_a_missing_file_is_refused() {
    let shell = Shell::start().await;
    import_source(&shell);
    shell.run_command("export source backup");
    std::fs::remove_file(&shell.list_directory("backup")[0]).unwrap();
    shell.assert_failure("import restored backup", "2000 of its 3000 rows");
    assert_eq!(shell.read_result("import restored backup --allow-partial")["row_count"], 2000);
}

/// Returns the reason and the IDs of each takedown, ordered by reason.
fn list_takedowns(shell: &Shell, table: &str) -> Vec<(String, Vec<i64>)> {
    let list = shell.read_result(&format!("list-takedowns {table}"));
    let list: pinrank_core::api::TakedownList = serde_json::from_value(list).unwrap();
    let pairs = list.takedowns.into_iter().flat_map(|takedown| {
        takedown.ids.to_integers().into_iter().map(move |id| (takedown.reason.clone(), id))
    });
    pairs.sorted().into_group_map().into_iter().sorted().collect()
}

#[tokio::test]
async fn import_restores_all_takedowns_of_an_export() {
    let shell = Shell::start().await;
    shell.import_photos(0..4);
    shell.run_command("tag create photos before");
    let bulk_ids = Vec::from_iter((100..60_100).chain([1 << 60]));
    shell.write_file("ids.txt", bulk_ids.iter().join("\n"));
    shell.run_command("take-down photos --ids-file ids.txt --reason agency/7");
    shell.run_command("take-down photos --ids 2,3 --reason lawsuit");
    shell.run_command("lift-takedown photos --ids 2");
    let expected = [("agency/7".to_owned(), bulk_ids), ("lawsuit".to_owned(), vec![3])];
    assert!(list_takedowns(&shell, "photos") == expected);

    for (table, destination, selector, expected_ids) in [
        ("latest", "backup", "", vec![0, 1]),
        ("tagged", "backup.parquet", "--tag before", vec![0, 1, 2]),
    ] {
        let summary = shell.read_result(&format!("export photos {destination} {selector}"));
        assert_eq!(summary["barred_count"], 60_002);
        let summary = shell.read_result(&format!("import {table} {destination}"));
        assert_eq!(summary["restored_bar_count"], 60_002);
        assert!(list_takedowns(&shell, table) == expected, "{table}");
        assert_eq!(shell.read_ids(&format!("get {table} 0,1,2,3")), expected_ids);
        let summary = shell.read_result(&format!("import {table} photos.jsonl"));
        assert_eq!(summary["barred_ids"], json!([3]));
    }

    shell.run_command("lift-takedown photos --ids 3");
    shell.import_photos(3..4);
    shell.assert_failure("import photos backup", "the export bars ID 3");
    shell.run_command("import photos backup --omit-takedowns");
    assert_eq!(shell.read_ids("get photos 3"), [3]);
}

#[tokio::test]
async fn export_of_format_1_is_imported() {
    let shell = Shell::start().await;
    shell.write_file("backup.parquet", include_bytes!("../fixtures/export-1.parquet"));
    shell.run_command("import photos backup.parquet");
    let expected =
        [json!({"id": "1", "rights": "cleared"}), json!({"id": "2", "rights": "revoked"})];
    assert_eq!(shell.read_rows("get photos 1,2"), expected);
}

#[tokio::test]
async fn export_of_format_1_with_lance_descriptors_is_imported() {
    let shell = Shell::start().await;
    shell.write_file("backup.parquet", include_bytes!("../fixtures/export-1-lance.parquet"));
    shell.run_command("import photos backup.parquet");
    assert_eq!(shell.read_result("get photos 1")["image"], json!({"position": 0, "size": 3}));
}

#[tokio::test]
async fn exports_of_formats_2_to_4_are_imported_with_their_takedowns() {
    let shell = Shell::start().await;
    shell.write_file("second.parquet", include_bytes!("../fixtures/export-2.parquet"));
    shell.write_file("third.parquet", include_bytes!("../fixtures/export-3.parquet"));
    shell.write_file("fourth.parquet", include_bytes!("../fixtures/export-4.parquet"));
    let last_time = "+292277026596-12-04T15:30:07";
    for (table, expires_at) in
        [("second", "9999-12-31T23:59:59"), ("third", last_time), ("fourth", last_time)]
    {
        shell.run_command(&format!("import {table} {table}.parquet"));
        let expected = json!({
            "id": "1", "embedding": [1.0, 2.0], "image": "AP8=", "day": "2024-01-02T03:04:05",
            "expires_at": expires_at,
        });
        assert_eq!(shell.read_result(&format!("scan {table} --columns *")), expected);
        assert_eq!(list_takedowns(&shell, table), [("lawsuit".to_owned(), vec![2, 1 << 60])]);
    }
}

#[tokio::test]
async fn read_token_exports_only_if_it_omits_takedowns() {
    let mut shell = Shell::start().await;
    shell.import_photos(0..4);
    let token = shell.read_result("token create --role read")["token"].as_str().unwrap().to_owned();
    shell.variables.push(("PINRANK_TOKEN", token));
    shell.assert_failure("export photos backup", "--omit-takedowns");
    shell.run_command("export photos backup --omit-takedowns");
    shell.variables.pop();
    shell.assert_failure("import restored backup", "it was made with --omit-takedowns");
    assert_eq!(shell.read_result("import restored backup --omit-takedowns")["row_count"], 4);
}

#[tokio::test]
async fn killed_export_leaves_no_destination() {
    let shell = Shell::start().await;
    import_source(&shell);
    // Without the packs, the export retries its reads until it is killed.
    for path in shell.list_directory("data/store/files") {
        if std::fs::read(&path).unwrap().starts_with(b"PRP\x02") {
            std::fs::remove_file(path).unwrap();
        }
    }
    std::fs::create_dir(shell.get_path("output")).unwrap();
    let mut process = shell.create_command("export source output/backup").spawn().unwrap();
    wait_until(|| {
        shell.list_directory("output").iter().any(|path| path.join(FIRST_PART_NAME).exists())
    });
    process.kill().unwrap();
    process.wait().unwrap();
    assert!(!shell.get_path("output/backup").exists());
    shell.assert_failure(
        &format!("import restored {:?}", shell.list_directory("output")[0]),
        "part-",
    );
}
