//! Restored catalogs, copied and moved directories, and wrong secrets.

use std::fs;
use std::path::Path;
use std::time::Duration;

use anyhow::{Context, Result};
use pinrank_bench::ClusterHarness;
use pinrank_catalog::Membership;
use pinrank_client::api::{PinSnapshot, PinnedSnapshot, ReleaseLease, RowSelector};
use pinrank_client::{Client, Table};
use pinrank_core::TokenId;
use pinrank_rpc::load::SampleWorkers;
use pinrank_rpc::{Request, Role, RpcClient, Secret};
use tokio::process::Command;
use tokio::time::timeout;

use crate::harness::*;

const BINARY: &str = env!("CARGO_BIN_EXE_pinrank");
/// Only a process that is not refused reaches it.
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(60);

/// Runs `command`, which must fail, and returns its standard error.
async fn read_refusal(command: &mut Command) -> Result<String> {
    let output = timeout(REFUSAL_TIMEOUT, command.kill_on_drop(true).output()).await;
    let output = output.context("the process was not refused")??;
    assert!(!output.status.success());
    Ok(String::from_utf8(output.stderr)?)
}

async fn read_cluster_refusal(directory: &Path, store_option: &str) -> Result<String> {
    let mut command = Command::new(BINARY);
    command.args(["cluster", "up", "--port=0", "--nodes=1", store_option, "--data-dir"]);
    read_refusal(command.arg(directory).env("XDG_STATE_HOME", directory)).await
}

/// Starts node 0's command on other ports and `directory`, and with `secret_path` if it is given.
async fn read_node_refusal(
    cluster: &ClusterHarness,
    directory: &Path,
    secret_path: Option<&Path>,
) -> Result<String> {
    let mut options = vec![
        format!("--data-dir={}", directory.display()),
        "--listen=127.0.0.1:0".to_owned(),
        "--http-listen=127.0.0.1:0".to_owned(),
    ];
    options.extend(secret_path.map(|path| format!("--secret-file={}", path.display())));
    let is_replaced = |argument: &String| {
        options.iter().any(|option| option.split('=').next() == argument.split('=').next())
    };
    let arguments = cluster.manifest().nodes[0].command[1..].iter();
    let arguments = arguments.filter(|argument| !is_replaced(argument));
    read_refusal(Command::new(BINARY).args(arguments).args(&options)).await
}

async fn start_with_options(directory: &Path, options: &[&str]) -> Result<ClusterHarness> {
    ClusterHarness::start(Path::new(BINARY), directory, 1, options).await
}

async fn count_rows(cluster: &ClusterHarness, table_name: &str) -> Result<usize> {
    let table = cluster.connect().await?.open_table(table_name).await?;
    Ok(read_all_rows(table.scan()).await?.num_rows())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_store_disproves_a_restored_directory_until_it_is_accepted() -> Result<()> {
    let root = tempfile::tempdir()?;
    let directory = root.path().join("cluster");
    let store_option = &format!("--store={}", root.path().join("store").display());
    let cluster = start_with_options(&directory, &[store_option]).await?;
    let name = load_photos(&cluster.connect().await?).await?.name().to_owned();
    cluster.stop().await?;
    back_up_directory(&directory)?;
    let cluster = start_with_options(&directory, &[store_option]).await?;
    cluster.connect().await?.open_table(&name).await?.delete(RowSelector::Ids(vec![7])).await?;
    cluster.stop().await?;

    restore_directory(&directory)?;
    let message = read_cluster_refusal(&directory, store_option).await?;
    fs::remove_dir_all(directory.join("node-0"))?;
    let acceptance = message.split_whitespace().last().context("the message is empty")?;
    assert!(acceptance.starts_with("--accept-rollback="), "{message}");
    assert!(read_cluster_refusal(&directory, store_option).await?.contains(acceptance));
    start_with_options(&directory, &[store_option, acceptance]).await?.stop().await?;
    let cluster = start_with_options(&directory, &[store_option]).await?;
    assert_eq!(count_rows(&cluster, &name).await?, 1000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_cluster_directory_on_a_shared_store_can_be_moved_but_not_copied() -> Result<()> {
    let root = tempfile::tempdir()?;
    let [original, moved] = ["original", "moved"].map(|name| root.path().join(name));
    let store_option = &format!("--store={}", root.path().join("store").display());
    let cluster = start_with_options(&original, &[store_option]).await?;
    let name = load_photos(&cluster.connect().await?).await?.name().to_owned();
    cluster.stop().await?;
    back_up_directory(&original)?;
    let copy = original.with_extension("backup");
    let message = read_cluster_refusal(&copy, store_option).await?;
    assert!(message.contains("is a copy of"), "{message}");

    fs::rename(&original, &moved)?;
    let cluster = start_with_options(&moved, &[store_option]).await?;
    // The copy now looks moved too, but the store has evidence of the other one.
    let message = read_cluster_refusal(&copy, store_option).await?;
    assert!(message.contains("according to the store"), "{message}");
    assert_eq!(count_rows(&cluster, &name).await?, 1000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_start_with_another_store_does_not_disable_the_check_for_a_copy() -> Result<()> {
    let root = tempfile::tempdir()?;
    let [original, store] = ["original", "store"].map(|name| root.path().join(name));
    let format_option = |store: &Path| format!("--store={}", store.display());
    let store_option = &format_option(&store);
    start_with_options(&original, &[store_option]).await?.stop().await?;
    back_up_directory(&original)?;
    back_up_directory(&store)?;
    let copy = original.with_extension("backup");
    for directory in [&copy, &original] {
        read_cluster_refusal(directory, &format_option(&root.path().join("mistyped"))).await?;
        let message = read_cluster_refusal(&copy, store_option).await?;
        assert!(message.contains("would delete its files"), "{message}");
    }

    let copied_store_option = format_option(&store.with_extension("backup"));
    start_with_options(&copy, &[&copied_store_option]).await?.stop().await?;
    let message = read_cluster_refusal(&copy, store_option).await?;
    assert!(message.contains("would delete its files"), "{message}");
    start_with_options(&original, &[store_option]).await?.stop().await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_cluster_has_a_valid_token_after_its_secret_is_replaced() -> Result<()> {
    let directory = tempfile::tempdir()?;
    start_cluster(directory.path(), 1).await?.stop().await?;
    fs::write(directory.path().join("secret"), "x".repeat(32))?;
    let message = read_cluster_refusal(directory.path(), "--store=none").await?;
    let replacement = message.split_whitespace().last().context("the message is empty")?;
    let cluster = start_cluster_with_options(directory.path(), 1, &[replacement]).await?;
    cluster.connect().await?.call_action(&pinrank_client::api::GetClusterStatus {}).await?;
    let stored_token = fs::read_to_string(directory.path().join("admin-token"))?;
    assert_eq!(stored_token.trim(), cluster.manifest().token);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_of_only_the_last_acknowledged_write_is_detected() -> Result<()> {
    check_rollback_detection(async |_, table, _| {
        Ok(table.delete(RowSelector::Ids(vec![7])).await.map(drop)?)
    })
    .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_of_only_a_pin_is_detected() -> Result<()> {
    check_rollback_detection(async |client, table, _| pin_table(client, table).await.map(drop))
        .await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_rollback_of_only_the_release_of_a_lease_is_detected() -> Result<()> {
    check_rollback_detection(async |client, _, snapshot| {
        Ok(client.call_action(&ReleaseLease { lease: snapshot.lease }).await.map(drop)?)
    })
    .await
}

async fn pin_table(client: &Client, table: &Table) -> Result<PinnedSnapshot> {
    let table = table.name().to_owned();
    let pin = PinSnapshot { table, version: None, tag: None, as_of: None, ttl_seconds: None };
    Ok(client.call_action(&pin).await?)
}

async fn check_rollback_detection(
    change_state: impl AsyncFn(&Client, &Table, PinnedSnapshot) -> Result<()>,
) -> Result<()> {
    let directory = tempfile::tempdir()?;
    let store_option = &format!("--store={}", directory.path().join("store").display());
    let mut cluster = start_with_options(directory.path(), &[store_option]).await?;
    let client = cluster.connect().await?;
    let table = load_photos(&client).await?;
    let snapshot = pin_table(&client, &table).await?;
    table.delete(RowSelector::Ids(vec![6])).await?;
    let paths = ["catalog.db", "catalog.db-wal"].map(|name| directory.path().join(name));
    let read_files = || paths.each_ref().map(|path| fs::read(path).unwrap());
    // Two equal reads show that no checkpoint of SQLite has run between the two files.
    let mut backup = read_files();
    while std::mem::replace(&mut backup, read_files()) != backup {}
    change_state(&client, &table, snapshot).await?;
    cluster.kill_node(0).await?;
    cluster.stop().await?;

    std::iter::zip(&paths, backup).try_for_each(|(path, bytes)| fs::write(path, bytes))?;
    let message = read_cluster_refusal(directory.path(), store_option).await?;
    assert!(message.contains("the catalog was rolled back"), "{message}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_copied_node_and_a_wrong_secret_are_refused_and_fail_no_request() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let mut cluster = start_cluster(directory.path(), 3).await?;
    let original = cluster.manifest().nodes[0].data_dir.clone();
    cluster.kill_node(0).await?;
    back_up_directory(&original)?;
    cluster.restart_node(0).await?;
    let recorder = start_recorder(&cluster.connect().await?).await?;
    let message = read_node_refusal(&cluster, &original.with_extension("backup"), None).await?;
    assert!(message.contains("which is running at"), "{message}");

    let [fresh, secret_path] = ["fresh", "wrong-secret"].map(|name| directory.path().join(name));
    fs::write(&secret_path, "x".repeat(32))?;
    let message = read_node_refusal(&cluster, &fresh, Some(&secret_path)).await?;
    assert!(message.contains("--secret-file has fingerprint"), "{message}");
    check_recorded_history(recorder).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_cluster_starts_with_fewer_nodes_than_it_had() -> Result<()> {
    let directory = tempfile::tempdir()?;
    let cluster = ClusterHarness::start(Path::new(BINARY), directory.path(), 3, &[""; 0]).await?;
    let name = load_photos(&cluster.connect().await?).await?.name().to_owned();
    cluster.stop().await?;
    assert_eq!(count_rows(&start_with_options(directory.path(), &[]).await?, &name).await?, 1000);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_local_cluster_uses_the_given_catalog() -> Result<()> {
    let [first, second] = [tempfile::tempdir()?, tempfile::tempdir()?];
    let cluster = start_cluster(first.path(), 1).await?;
    // The second cluster's node joins the first cluster, through its embedded catalog.
    fs::copy(first.path().join("secret"), second.path().join("secret"))?;
    let arguments = cluster.manifest().nodes[0].command.iter().map(String::as_str);
    let options = arguments.filter(|argument| argument.starts_with("--catalog"));
    let options = Vec::from_iter(options.chain(["--store=none"]));
    let joined = start_with_options(second.path(), &options).await?;
    let status =
        joined.connect().await?.call_action(&pinrank_client::api::GetClusterStatus {}).await?;
    assert_eq!(status["nodes"].as_array().map(Vec::len), Some(2));
    Ok(())
}

/// A node of a copy of the cluster has the secret, and no record in this catalog.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_of_another_catalog_cannot_command_a_node() -> Result<()> {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct DeleteFiles {}

    impl Request for DeleteFiles {
        const METHOD: &'static str = "storage.delete_files";
        type Response = ();
    }

    let directory = tempfile::tempdir()?;
    let cluster = start_cluster(directory.path(), 1).await?;
    let secret = Secret::from_text(&fs::read_to_string(directory.path().join("secret"))?)?;
    let client = RpcClient::new(secret.create_token(Role::Node, TokenId([1; 8])), None);
    let address = cluster.manifest().nodes[0].flight.trim_start_matches("grpc://");
    let error = client.call(address, &DeleteFiles {}, RECOVERY_TIMEOUT).await.unwrap_err();
    assert!(error.message.contains("not in this node's catalog"), "{error}");
    Ok(())
}

/// A copy has the original's secret, and its member records until they expire.
#[tokio::test(flavor = "multi_thread")]
async fn a_copy_does_not_send_large_writes_to_a_worker_of_the_original() -> Result<()> {
    let (directory, copy_directory) = (tempfile::tempdir()?, tempfile::tempdir()?);
    let original = start_cluster(directory.path(), 1).await?;
    fs::copy(directory.path().join("secret"), copy_directory.path().join("secret"))?;
    let copy = start_cluster(copy_directory.path(), 1).await?;
    let worker = Membership::list_members(&original.connect_catalog().await?).await?.remove(0);
    let _membership = Membership::join(copy.connect_catalog().await?, worker).await?;

    let client = RpcClient::new(copy.manifest().token.clone(), None);
    let address = copy.manifest().nodes[0].flight.trim_start_matches("grpc://");
    let mut workers = Vec::new();
    for _ in 0..200 {
        workers.extend(client.call(address, &SampleWorkers {}, RECOVERY_TIMEOUT).await?);
    }
    workers.dedup();
    assert_eq!(workers, [address]);
    Ok(())
}

/// Without this answer, a node of a copy starts among the original's members.
#[tokio::test(flavor = "multi_thread")]
async fn a_process_of_another_catalog_can_compare_its_store() -> Result<()> {
    #[derive(serde::Serialize, serde::Deserialize)]
    struct FindStoreProbe {
        node_id: pinrank_core::NodeId,
        nonce: u64,
    }

    impl Request for FindStoreProbe {
        const METHOD: &'static str = pinrank_storage::STORE_PROBE_METHOD;
        type Response = bool;
    }

    let directory = tempfile::tempdir()?;
    let cluster =
        ClusterHarness::start(Path::new(BINARY), directory.path(), 1, &["--search-threads=1"])
            .await?;
    let node = Membership::list_members(&cluster.connect_catalog().await?).await?.remove(0);
    let secret = Secret::from_text(&fs::read_to_string(directory.path().join("secret"))?)?;
    let client = RpcClient::new(secret.create_token(Role::Node, TokenId([1; 8])), None);
    let request = FindStoreProbe { node_id: node.id, nonce: 1 };
    assert!(!client.call(&node.address, &request, RECOVERY_TIMEOUT).await?);
    Ok(())
}
