//! `table`, `tag`, `lease`, `token`, `compact`, `gc`, `status` and `drain`.

use serde_json::json;

use crate::harness::{Shell, wait_until};

#[tokio::test]
async fn tags_and_leases_retain_versions_until_they_are_removed() {
    let shell = Shell::start().await;
    shell.import_photos(0..3);
    shell.run_command("tag create photos first");
    let lease =
        shell.read_result("lease create photos --tag first --ttl-seconds 300")["lease"].clone();
    shell.run_command("table set-retention photos --versions 1 --seconds 0");
    shell.run_command("delete photos --ids 0,1");
    shell.run_command("compact photos --purge");
    assert!(shell.run_command("gc photos").contains("first"));
    assert_eq!(shell.run_command("tag list photos"), "tag    version\nfirst  2\n");
    assert_eq!(shell.read_ids("scan photos --tag first"), [0, 1, 2]);
    shell.run_command("tag delete photos first");

    shell.run_command(&format!("lease renew {lease}"));
    assert_eq!(shell.read_result(&format!("lease describe {lease}"))["version"], 2);
    assert!(shell.run_command("lease list photos").contains(lease.as_str().unwrap()));
    assert_eq!(shell.read_ids(&format!("scan photos --lease {lease}")), [0, 1, 2]);
    assert!(shell.run_command("table versions photos").contains("\n2  "));
    shell.run_command("table restore photos 2");
    assert_eq!(shell.read_ids("scan photos"), [0, 1, 2]);
    shell.run_command(&format!("lease release {lease}"));
    shell.assert_failure(&format!("scan photos --lease {lease}"), "LEASE_LOST");
}

#[tokio::test]
async fn tables_are_created_extended_and_dropped() {
    let shell = Shell::start().await;
    shell.run_command(
        "table create photos --dimension 3 --metric l2 --column caption=Utf8 --blob-column image",
    );
    shell.run_command("table add-columns photos tags=List(Utf8)");
    let description = shell.read_result("table describe photos");
    assert_eq!(
        (&description["metric"], &description["blob_columns"]),
        (&json!("l2"), &json!(["image"]))
    );
    assert_eq!(description["columns"][4], json!({"name": "tags", "type": "List(Utf8)"}));
    shell.assert_failure("table drop photos", "--yes");
    assert_eq!(shell.run_command("table list"), "photos\n");
    shell.run_command("table drop photos --yes");
    assert_eq!(shell.run_command("table list"), "");
}

#[tokio::test]
async fn tokens_have_their_role_until_they_are_revoked() {
    let mut shell = Shell::start().await;
    let admin_token = shell.run_command("token create --secret-file data/secret --role admin");
    let read_token = shell.run_command("token create --role read --name editors");
    assert!(shell.run_command("token list").contains("editors"));
    shell.assert_failure("token create --secret-file data/secret --role node", "possible values");
    shell.variables.push(("PINRANK_TOKEN", read_token.clone()));
    shell.run_command("table list");
    shell.assert_failure("token list", "PERMISSION_DENIED");
    shell.variables.push(("PINRANK_TOKEN", admin_token));
    shell.run_command(&format!("token revoke {}", read_token.split('_').nth(2).unwrap()));
    shell.variables.pop();
    shell.assert_failure("table list", "revoked");
}

#[tokio::test]
async fn drain_empties_a_worker_and_can_be_cancelled() {
    let shell = Shell::start_with(3, &["--store=none", "--replicas=2"]).await;
    shell.import_photos(0..3);
    let get_worker = |line| shell.read_result(line)["storage"]["replication"]["workers"][0].clone();
    let wait_command = "status --wait-replicated --timeout-seconds 120";
    let node_id = get_worker(wait_command)["node_id"].clone();
    assert_eq!(shell.run_command("status").matches(node_id.as_str().unwrap()).count(), 2);
    shell.run_command(&format!("drain {node_id}"));
    let worker = get_worker(wait_command);
    assert_eq!((&worker["is_draining"], &worker["group_count"]), (&json!(true), &json!(0)));
    shell.run_command(&format!("drain {node_id} --cancel"));
    wait_until(|| get_worker("status")["is_draining"] == false);
}
