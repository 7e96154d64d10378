//! Reads after a table's columns have changed.

use serde_json::json;

use crate::harness::Shell;

/// An unquoted name prefers an exact match, so one filter can mean two columns of one segment.
#[tokio::test]
async fn a_cached_filter_is_not_used_with_another_schema_of_equal_width() {
    let shell = Shell::start().await;
    shell.write_json_lines("photos.jsonl", [json!({"id": 1, "embedding": [1], "Caption": "a"})]);
    shell.run_command("import photos photos.jsonl");
    let version = &shell.read_result("table describe photos")["version"];
    let search = r#"search photos --vector 1 -k 1 --where "caption IS NULL""#;

    shell.run_command("table add-columns photos caption=Utf8");
    assert_eq!(shell.read_ids(search), [1]);
    shell.run_command(&format!("table restore photos {version}"));
    shell.run_command("table add-columns photos credit=Utf8");
    assert_eq!(shell.read_ids(search), [0; 0]);
}
