//! A resumed import neither skips rows nor undoes takedowns.

use std::fs::read_to_string;

use pinrank_catalog::{Catalog, Credential, EmbeddedServer, encode_value};
use pinrank_core::api::IMPORT_REQUEST_ID_PREFIX;
use serde_json::Value;

use crate::harness::{Shell, create_photo, wait_until};

const IMPORT: &str = "import photos photos.jsonl --blob-from image=path --blob-root images";

/// Runs an import of 10 rows that fails at row 6, and then deletes row 1 and updates row 2.
async fn start_interrupted_import() -> Shell {
    let shell = Shell::start().await;
    shell.write_json_lines("photos.jsonl", (0..10).map(create_photo));
    (0..6).for_each(|id| shell.write_file(&format!("images/{id}.jpg"), [id; 1000]));
    shell.assert_failure(&format!("{IMPORT} --chunk-size 1500"), "row 6: cannot read '6.jpg'");
    (6..10).for_each(|id| shell.write_file(&format!("images/{id}.jpg"), [id; 1000]));
    shell.run_command("delete photos --ids 1");
    shell.run_command("update photos --ids 2 --set caption=revoked");
    shell
}

fn assert_takedowns_remain(shell: &Shell) {
    let mut ids = shell.read_ids("scan photos --where caption<>'revoked'");
    ids.sort();
    assert_eq!(ids, [0, 3, 4, 5, 6, 7, 8, 9]);
}

/// Leaves the progress file as a crash would, `age_seconds` ago and before any acknowledgment.
fn remove_acknowledgments(shell: &Shell, age_seconds: u64) {
    let [path] = &shell.list_directory("state/pinrank/imports")[..] else {
        panic!("no progress file")
    };
    let mut text = String::new();
    for line in read_to_string(path).unwrap().lines().filter(|line| !line.contains("\"finish\"")) {
        let mut event: Value = line.parse().unwrap();
        if let Some(seconds) = event.pointer_mut("/chunk/start_seconds") {
            *seconds = (seconds.as_u64().unwrap() - age_seconds).into();
        }
        text += &format!("{event}\n");
    }
    std::fs::write(path, text + r#"{"event":"fini"#).unwrap();
}

/// Gives the chunks request IDs of an earlier release, and returns those.
fn convert_request_ids(shell: &Shell) -> Vec<String> {
    let path = &shell.list_directory("state/pinrank/imports")[0];
    let text = read_to_string(path).unwrap().replace(IMPORT_REQUEST_ID_PREFIX, "import-");
    std::fs::write(path, &text).unwrap();
    let events = text.lines().filter_map(|line| line.parse::<Value>().ok());
    events.filter_map(|event| Some(event["chunk"]["request_id"].as_str()?.to_owned())).collect()
}

#[tokio::test]
async fn committed_chunks_are_skipped() {
    let shell = start_interrupted_import().await;
    std::fs::remove_file(shell.get_path("images/1.jpg")).unwrap();
    let summary = shell.read_result(IMPORT);
    assert_eq!([&summary["row_count"], &summary["skipped_row_count"]], [4, 6]);
    assert_takedowns_remain(&shell);
    assert!(shell.list_directory("state/pinrank/imports").is_empty());
}

#[tokio::test]
async fn unconfirmed_chunks_are_not_applied_twice() {
    let shell = start_interrupted_import().await;
    remove_acknowledgments(&shell, 0);
    shell.run_command(IMPORT);
    assert_takedowns_remain(&shell);
}

#[tokio::test]
async fn chunks_that_a_restore_undid_are_written_again() {
    for is_acknowledged in [true, false] {
        let shell = start_interrupted_import().await;
        shell.run_command("table restore photos 2");
        shell.run_command("table set-retention photos --versions 1 --seconds 0");
        let retained_count = shell.read_ids("scan photos").len();
        if !is_acknowledged {
            remove_acknowledgments(&shell, 0);
        }
        let skipped_count = if is_acknowledged { retained_count } else { 0 };
        assert_eq!(shell.read_result(IMPORT)["skipped_row_count"], skipped_count);
        assert_eq!(shell.read_ids("scan photos").len(), 10);
    }
}

#[tokio::test]
async fn chunks_that_a_second_restore_brought_back_are_skipped() {
    let shell = start_interrupted_import().await;
    let version = &shell.read_result("table describe photos")["version"];
    shell.run_command("table restore photos 1");
    shell.run_command(&format!("table restore photos {version}"));
    assert_eq!(shell.read_result(IMPORT)["skipped_row_count"], 6);
    assert_takedowns_remain(&shell);
}

#[tokio::test]
async fn unconfirmed_chunk_with_changed_contents_needs_a_restart() {
    let shell = start_interrupted_import().await;
    remove_acknowledgments(&shell, 0);
    shell.write_file("images/0.jpg", "changed");
    shell.assert_failure(IMPORT, "other contents");
}

#[tokio::test]
async fn unconfirmed_chunks_are_not_applied_twice_on_the_next_day() {
    for option in ["", " --repeat-unconfirmed"] {
        let shell = start_interrupted_import().await;
        remove_acknowledgments(&shell, 24 * 3600);
        shell.run_command(&format!("{IMPORT}{option}"));
        assert_takedowns_remain(&shell);
    }
}

#[tokio::test]
async fn expired_unconfirmed_chunks_of_an_earlier_release_need_an_option() {
    let shell = start_interrupted_import().await;
    remove_acknowledgments(&shell, 3600);
    convert_request_ids(&shell);
    shell.assert_failure(IMPORT, "--repeat-unconfirmed");
    shell.run_command(&format!("{IMPORT} --repeat-unconfirmed"));
    assert_eq!(shell.read_ids("get photos 0 9"), [0, 9]);
}

#[tokio::test]
async fn unconfirmed_chunks_with_request_records_of_format_1_are_not_applied_twice() {
    let mut shell = Shell::start().await;
    let mut photos = Vec::from_iter((0..3).map(create_photo));
    // An omitted key makes the resume test whether the table's rows are its own.
    photos[2]["rights"] = "cleared".into();
    shell.write_json_lines("photos.jsonl", photos.into_iter());
    (0..2).for_each(|id| shell.write_file(&format!("images/{id}.jpg"), [id; 1000]));
    shell.assert_failure(&format!("{IMPORT} --chunk-size 1500"), "row 2: cannot read '2.jpg'");
    shell.write_file("images/2.jpg", "image");
    shell.run_command("delete photos --ids 1");
    remove_acknowledgments(&shell, 0);
    let [request_id] = &convert_request_ids(&shell)[..] else { panic!("expected one chunk") };
    let description = shell.read_result("table describe photos");
    shell.cluster.take().unwrap().stop().await.unwrap();

    let (path, address) = (shell.get_path("data/catalog.db"), "127.0.0.1:0".parse().unwrap());
    let credential = Credential { user: "user".into(), password: "password".into() };
    let server = EmbeddedServer::start(&path, address, credential).await.unwrap();
    let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
    let key = format!("requests/{}/{request_id}", description["table_id"].as_str().unwrap());
    let (version, sequence, row_count, cluster_time_ms) = (2_u64, 0_u32, 2_u64, 0_u64);
    catalog
        .put(&key, encode_value(&(version, sequence, row_count, cluster_time_ms)))
        .await
        .unwrap();
    drop(catalog);
    server.stop().await;

    let shell = shell.start_cluster(1, &[]).await;
    shell.run_command(IMPORT);
    assert_eq!(shell.read_ids("get photos 0 1 2"), [0, 2]);
}

#[tokio::test]
async fn changed_input_needs_a_restart() {
    let shell = start_interrupted_import().await;
    shell.write_json_lines("photos.jsonl", (0..9).rev().map(create_photo));
    shell.assert_failure(IMPORT, "--restart");
    assert_eq!(shell.read_result(&format!("{IMPORT} --restart"))["row_count"], 9);
    assert_eq!(shell.read_ids("scan photos").len(), 9);
}

#[tokio::test]
async fn killed_import_resumes() {
    let shell = Shell::start().await;
    shell.write_json_lines("photos.jsonl", (0..20_000).map(create_photo));
    let line = "import photos photos.jsonl --progress-file progress";
    let mut process = shell.create_command(&format!("{line} --chunk-size 500")).spawn().unwrap();
    wait_until(|| {
        read_to_string(shell.get_path("progress")).is_ok_and(|text| text.contains("\"finish\""))
    });
    process.kill().unwrap();
    assert!(!process.wait().unwrap().success());

    let deleted_ids = shell.read_ids("scan photos");
    shell.write_json_lines("ids.txt", deleted_ids.iter().map(|&id| id.into()));
    shell.run_command("delete photos --ids-file ids.txt");
    shell.run_command(line);
    let mut ids = [shell.read_ids("scan photos"), deleted_ids].concat();
    ids.sort();
    assert!(ids.into_iter().eq(0..20_000));
}
