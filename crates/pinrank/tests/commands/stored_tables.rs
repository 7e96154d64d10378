//! Cluster directories written by earlier versions, which every later version must open.
//! `tests/fixtures/README.md` says when and how to add one.

use std::fs;
use std::path::{Path, PathBuf};

use base64::prelude::*;
use serde_json::{Value, json};
use walkdir::WalkDir;

use crate::harness::{Shell, wait_until};

const FIXTURES_DIRECTORY: &str = concat!(env!("CARGO_MANIFEST_DIR"), "/tests/fixtures");
/// The subdirectories of each fixture, with their options of `cluster up`.
const VARIANTS: [(&str, &[&str]); 2] =
    [("directory-store", &[]), ("no-store", &["--store=none", "--replicas=1"])];
/// Everything else in a cluster's directory is a credential, a lock or a log.
const STORED_PATHS: [&str; 4] = ["catalog.db", "store", "node-0/identity.json", "node-0/files"];
/// The catalog records the fingerprint of the cluster's secret, so all fixtures use this public one.
const SECRET: &str = "0000000000000000000000000000000000000000000000000000000000000000";
const DELETE: &str = "delete photos --ids 2,5 --request-id takedown";
/// So many takedowns are moved into bar files.
const TAKEDOWN_COUNT: usize = 256;

/// The captions are so long that the first segment has its pack list in a separate file.
fn create_row(id: i64) -> Value {
    json!({
        "id": id,
        "embedding": [id as f64, 0.5],
        "caption": format!("photo {id} ").repeat(2500),
        "tags": [format!("tag {id}"), null],
        "path": (id != 3).then(|| format!("{id}.jpg")),
    })
}

fn create_blob(id: i64) -> Vec<u8> {
    (0..id * 20).map(|index| (index * id) as u8).collect()
}

fn import_rows(shell: &Shell, ids: &[i64]) {
    ids.iter().for_each(|&id| shell.write_file(&format!("images/{id}.jpg"), create_blob(id)));
    shell.write_json_lines("rows.jsonl", ids.iter().copied().map(create_row));
    shell.run_command(
        "import photos rows.jsonl --metric dot --blob-from image=path --blob-root images",
    );
}

fn write_history(shell: &Shell) {
    import_rows(shell, &[0, 1, 2, 3, 4, 5, 6, 7]);
    for line in [
        "tag create photos original",
        DELETE,
        // This replaces the log so far by checkpoints of the tagged version and of the head.
        "table set-retention photos --versions 1 --seconds 0",
        "gc photos",
        "table set-retention photos --versions 6 --seconds 3600",
        "lease create photos --ttl-seconds 86400",
        "token create --role read --name editors",
    ] {
        shell.run_command(line);
    }
    import_rows(shell, &[7, 8]);
    shell.run_command("table add-columns photos credit=Utf8");
    // A long value is stored in a patch file, and the short one that replaces it in the log.
    shell.run_command(&format!("update photos --ids 4 --set credit={}", "agency".repeat(20)));
    shell.run_command("take-down photos --ids 99 --reason expired");
    shell.run_command("update photos --ids 4 --set credit=agency");
}

/// Checks every value of the rows `ids`, which are in descending order.
fn check_rows(shell: &Shell, options: &str, ids: &[i64], has_credit: bool) {
    let rows = shell.read_rows(&format!("search photos --vector 1,0 -k 99 --columns * {options}"));
    assert_eq!(rows.len(), ids.len());
    for (rank, (row, &id)) in rows.iter().zip(ids).enumerate() {
        let mut expected = create_row(id);
        expected["id"] = json!(id.to_string());
        expected["image"] = json!((id != 3).then(|| BASE64_STANDARD.encode(create_blob(id))));
        (expected["_query_index"], expected["_rank"]) = (json!(0), json!(rank));
        expected["_score"] = json!(id as f64);
        if has_credit {
            expected["credit"] = json!((id == 4).then_some("agency"));
        }
        assert_eq!(row, &expected);
    }
}

fn check_history(shell: &Shell, format_version: u32) {
    let has_takedown = format_version >= 2;
    let takedowns = shell.read_result("list-takedowns photos").to_string();
    assert_eq!(takedowns.contains("expired"), has_takedown, "{takedowns}");
    check_rows(shell, "", &[8, 7, 6, 4, 3, 1, 0], true);
    let leases = shell.read_result("lease list photos");
    let lease = leases["leases"][0]["lease"].as_str().unwrap();
    check_rows(shell, &format!("--lease {lease}"), &[7, 6, 4, 3, 1, 0], false);
    match format_version >= 5 {
        true => assert_eq!(shell.read_result(DELETE)["row_count"], 2, "the first acknowledgment"),
        // A request record before format 5 cannot tell a repeat from another write.
        false => shell.assert_failure(DELETE, "was acknowledged at version"),
    }
    assert_eq!(shell.read_result("token list")["tokens"][0]["name"], "editors");

    // A table of format 1 or 2 gets its value key from the first update that changes a row.
    let update = |id, credit| {
        shell.read_result(&format!("update photos --ids {id} --set credit={credit}"))["version"]
            .clone()
    };
    let version = shell.read_result("delete photos --ids 6")["version"].clone();
    assert_eq!(update(6, "agency"), version);
    assert_ne!(update(4, "other"), version);
    update(4, "agency");
    check_rows(shell, "", &[8, 7, 4, 3, 1, 0], true);
    shell.run_command("table set-retention photos --versions 1 --seconds 0");
    shell.run_command("compact photos --purge");
    shell.run_command("gc photos");
    check_rows(shell, "", &[8, 7, 4, 3, 1, 0], true);
    check_rows(shell, "--tag original", &[7, 6, 5, 4, 3, 2, 1, 0], false);
}

/// Garbage collection and erasures wait for the history, which starts with the finalization.
fn check_finalization(shell: &Shell) {
    shell.run_command("upgrade finalize");
    shell.run_command("take-down photos --ids 8");
    let writes = shell.read_rows("history photos --ids 8");
    assert_eq!(writes.last().unwrap()["operation"], "take_down");
    shell.run_command("gc photos");
    check_rows(shell, "", &[7, 4, 3, 1, 0], true);
}

/// Writes the table `works`, which has the formats of level 2. Fixtures have it from format 6 on.
fn write_works(shell: &Shell) {
    let create_work = |id| json!({"id": id, "embedding": [1.0, 0.5], "credit": "agency"});
    shell.write_json_lines("works.jsonl", ["007", "7", "barred-0"].map(create_work));
    shell.run_command("import works works.jsonl --id-type string");
    for index in 0..TAKEDOWN_COUNT {
        shell.run_command(&format!("take-down works --ids barred-{index} --reason expired"));
    }
    let vectors = [("007", 1), ("7", 2)].map(|(id, x)| json!({"id": id, "second": [x, 0, 0]}));
    shell.write_json_lines("vectors.jsonl", vectors);
    for line in [
        "table add-vector-column works second --dimension 3 --metric dot",
        "merge works vectors.jsonl",
        "table drop-columns works credit",
        "compact works --purge",
        "table set-retention works --versions 1 --seconds 0",
        "gc works",
    ] {
        shell.run_command(line);
    }
}

fn check_works(shell: &Shell) {
    let expected = [(0, "7", 2.0), (1, "007", 1.0)].map(|(rank, id, score)| {
        json!({
            "_query_index": 0, "_rank": rank, "_score": score,
            "id": id, "embedding": [1.0, 0.5], "second": [score, 0.0, 0.0],
        })
    });
    let search = "search works --vector-column second --vector 1,0,0 --columns *";
    assert_eq!(shell.read_rows(search), expected);
    assert_eq!(shell.read_result("list-takedowns works")["id_count"], TAKEDOWN_COUNT);
    let writes = shell.read_rows("history works --ids barred-0");
    let operations = Vec::from_iter(writes.iter().map(|write| &write["operation"]));
    assert_eq!(operations, ["upsert", "take_down"]);

    shell.write_json_lines("barred.jsonl", [json!({"id": "barred-0", "embedding": [1.0, 0.5]})]);
    assert_eq!(shell.read_result("import works barred.jsonl")["row_count"], 0);
    assert_eq!(shell.read_rows(search), expected);
}

fn copy_stored_files(source: &Path, destination: &Path) {
    for entry in WalkDir::new(source) {
        let path = entry.unwrap().into_path();
        let name = path.strip_prefix(source).unwrap();
        if path.is_file() && STORED_PATHS.iter().any(|prefix| name.starts_with(prefix)) {
            fs::create_dir_all(destination.join(name).parent().unwrap()).unwrap();
            fs::copy(&path, destination.join(name)).unwrap();
        }
    }
}

#[tokio::test]
async fn every_fixture_opens_with_all_its_rows() {
    let paths = fs::read_dir(FIXTURES_DIRECTORY).unwrap().map(|entry| entry.unwrap().path());
    let fixtures: Vec<PathBuf> = paths.filter(|path| path.is_dir()).collect();
    assert!(!fixtures.is_empty());
    for fixture in fixtures {
        for (variant, options) in VARIANTS {
            println!("opening {}", fixture.join(variant).display());
            let shell = Shell::without_cluster();
            shell.write_file("data/secret", SECRET);
            copy_stored_files(&fixture.join(variant), &shell.get_path("data"));
            let (_, version) = fixture.to_str().unwrap().rsplit_once("format-").unwrap();
            let (shell, version) =
                (shell.start_cluster(1, options).await, version.parse().unwrap());
            check_history(&shell, version);
            check_finalization(&shell);
            if version >= 6 {
                check_works(&shell);
            }
        }
    }
}

#[tokio::test]
#[ignore = "writes to the source tree"]
async fn create_fixture() {
    let name = std::env::var("PINRANK_FIXTURE").expect("PINRANK_FIXTURE names the new fixture");
    let fixture = Path::new(FIXTURES_DIRECTORY).join(name);
    fs::create_dir(&fixture).expect("an existing fixture is never replaced");
    for (variant, options) in VARIANTS {
        let shell = Shell::without_cluster();
        shell.write_file("data/secret", SECRET);
        let mut shell = shell.start_cluster(1, options).await;
        write_history(&shell);
        write_works(&shell);
        shell.cluster.take().unwrap().stop().await.unwrap();
        // A restart replaces the archive's hundreds of objects by one.
        let mut shell = shell.start_cluster(1, options).await;
        wait_until(|| shell.list_directory("data/store/pinrank-archive").len() < 10);
        shell.cluster.take().unwrap().stop().await.unwrap();
        copy_stored_files(&shell.get_path("data"), &fixture.join(variant));
    }
}
