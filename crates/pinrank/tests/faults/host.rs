//! The options, directories and credentials of `pinrank host`, and etcd's alarms.

use std::fs;
use std::os::unix::fs::{PermissionsExt, symlink};

use anyhow::{Context, Result};
use pinrank_client::api::GetClusterStatus;
use tokio::time::timeout;
use tonic::client::Grpc;
use tonic::transport::Endpoint;
use tonic_prost::ProstCodec;

use crate::deployment::{Deployment, run_command};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_rejoin_keeps_the_etcd_directory_on_its_own_disk() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    let disks = [tempfile::tempdir()?, tempfile::tempdir()?];
    let [link, default_directory] =
        [0, 1].map(|index| deployment.get_data_directory(index).join("etcd"));
    fs::create_dir(deployment.get_data_directory(0))?;
    symlink(&disks[0], &link)?;
    let option = format!("--etcd-dir={}", disks[1].path().display());
    let options = ["--only=etcd", &option, "--only=etcd"];
    for (index, option) in options.into_iter().enumerate() {
        deployment.start_host(index, &["--bootstrap", option])?;
    }
    wait_until(async || deployment.run_etcdctl(&["endpoint", "health"]).await.is_ok()).await;

    for (index, disk) in disks.iter().enumerate() {
        deployment.kill_hosts(&[index]).await?;
        deployment.start_host(index, &[options[index]])?;
        deployment.wait_for_log(index, "is a voter").await;
        assert!(disk.path().join("member/wal").is_dir());
    }
    assert!(link.is_symlink() && !default_directory.exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_invalid_configuration_is_refused_before_anything_changes() -> Result<()> {
    let Some(deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    let directory = tempfile::tempdir()?;
    let path = directory.path().display();
    fs::write(directory.path().join("hosts.txt"), "other.example etcd")?;
    let arguments = [format!("{path}/hosts.txt"), path.to_string()];
    run_command(deployment.create_command("create-credentials").args(arguments)).await?;
    symlink("unmounted", directory.path().join("link"))?;
    let other_credentials = format!("--credentials={path}/hosts/other.example");
    let dangling_link = format!("--etcd-dir={path}/link");

    for (options, variable, expected) in [
        (&[][..], Some(("ETCD_WAL_DIR", "wal")), "use --etcd-dir"),
        (&[], Some(("ETCD_QUOTA_BACKEND_BYTES", "1")), "ETCD_QUOTA_BACKEND_BYTES conflicts"),
        (&[], Some(("ETCD_HEARTBEAT_INTERVAL", "fast")), "ETCD_HEARTBEAT_INTERVAL"),
        (&[], Some(("ETCD_ELECTION_TIMEOUT", "1")), "election-timeout"),
        (&[other_credentials.as_str()], None, "not a valid certificate of host 127.0.0.2"),
        (&[dangling_link.as_str()], None, "dangling symbolic link"),
        (&["--host=unlisted"], None, "unlisted:7400 is not in hosts"),
        (&["--", "--replicas=0"], None, "--replicas"),
        (&[], Some(("PINRANK_KERNEL", "unknown")), "PINRANK_KERNEL"),
        (&[], Some(("ETCD_LOG_OUTPUTS", "/nonexistent/etcd.log")), "ETCD_LOG_OUTPUTS"),
        (&[], Some(("ETCD_AUTO_COMPACTION_RETENTION", "1day")), "1day"),
        (&[], Some(("ETCD_CIPHER_SUITES", "TLS_UNKNOWN")), "TLS_UNKNOWN"),
        (&[], Some(("ETCD_AUTH_TOKEN", "unknown")), "ETCD_AUTH_TOKEN"),
        (&["--insecure", "--credentials=/nonexistent"], None, "/nonexistent/secret"),
        (
            &["--store=s3://bucket"],
            Some(("AWS_ENDPOINT", "http://127.0.0.1:1")),
            "AWS_ACCESS_KEY_ID",
        ),
        (&["--only=node", "--listen-ip=192.0.2.1"], None, "cannot listen on 192.0.2.1"),
        (&["--only=etcd", "--listen-ip=192.0.2.1"], None, "cannot listen on 192.0.2.1"),
        (&["--", "--reference-prefix=relative"], None, "must be an absolute path"),
        (&["--", "--reference-prefix=/nonexistent"], None, "--reference-prefix /nonexistent"),
    ] {
        let mut command = deployment.create_start_command(0, options);
        command.env_remove("AWS_ACCESS_KEY_ID").envs(variable).kill_on_drop(true);
        let output = timeout(RECOVERY_TIMEOUT, command.output()).await.context(expected)??;
        let message = String::from_utf8(output.stderr)?;
        // An address may be assigned later, so systemd must start the host again.
        let expected_code = if expected.starts_with("cannot listen") { 1 } else { 2 };
        assert!(
            output.status.code() == Some(expected_code) && message.contains(expected),
            "{message}"
        );
        assert!(!deployment.get_data_directory(0).exists());
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_release_with_stale_reads_is_refused() -> Result<()> {
    let Some(deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    let directory = tempfile::tempdir()?;
    let path = directory.path().join("etcd");
    fs::write(&path, "#!/bin/sh\necho etcd Version: 3.5.27\n")?;
    fs::set_permissions(&path, fs::Permissions::from_mode(0o700))?;
    let mut command = deployment.create_start_command(0, &[]);
    let output = command.env("PATH", directory.path()).output().await?;
    let message = String::from_utf8(output.stderr)?;
    assert!(output.status.code() == Some(2) && message.contains("stale reads"), "{message}");
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn an_existing_authority_signs_the_certificate_of_a_new_host() -> Result<()> {
    let Some(mut deployment) = Deployment::create(1, None).await? else { return Ok(()) };
    let directory = deployment.get_credentials_directory();
    let read_shared_files =
        || ["ca.pem", "secret"].map(|name| fs::read(directory.join(name)).unwrap());
    let expected_files = read_shared_files();
    fs::remove_dir_all(&directory)?;
    run_command(deployment.create_command("create-credentials").args(["hosts", "credentials"]))
        .await?;
    assert_eq!(read_shared_files(), expected_files);

    // A single member needs no other host to restart.
    for options in [&["--bootstrap"][..], &[]] {
        deployment.start_host(0, options)?;
        deployment.wait_for_host(0).await;
        deployment.kill_hosts(&[0]).await?;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn credentials_are_not_replaced_if_one_of_their_files_is_missing() -> Result<()> {
    let Some(deployment) = Deployment::create(1, None).await? else { return Ok(()) };
    let directory = deployment.get_hosts_path().with_file_name("credentials");
    let expected_key = fs::read(directory.join("ca.key"))?;
    let mut command = deployment.create_command("create-credentials");
    command.args(["hosts", "credentials"]);
    for name in ["ca.pem", "secret"] {
        fs::remove_file(directory.join(name))?;
        let message = run_command(&mut command).await.unwrap_err().to_string();
        assert!(message.contains(&format!("{name} is missing")), "{message}");
        fs::copy(deployment.get_credentials_directory().join(name), directory.join(name))?;
    }
    fs::remove_file(directory.join("ca.pem"))?;
    fs::remove_dir_all(directory.join("hosts"))?;
    run_command(&mut command).await?;
    assert_eq!(fs::read(directory.join("ca.key"))?, expected_key);
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_etcd_directory_of_a_running_host_is_refused() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    deployment.start_voters(&[0, 1, 2], &["--bootstrap"]).await?;
    deployment.kill_hosts(&[1]).await?;
    let option = format!("--data-dir={}", deployment.get_data_directory(0).display());
    let mut command = deployment.create_start_command(1, &["--only=etcd", &option]);
    let output = timeout(RECOVERY_TIMEOUT, command.kill_on_drop(true).output()).await??;
    let message = String::from_utf8(output.stderr)?;
    assert!(output.status.code() == Some(2) && message.contains("another host"), "{message}");
    Ok(())
}

#[derive(prost::Message)]
struct AlarmRequest {
    #[prost(int32, tag = "1")]
    action: i32,
    #[prost(uint64, tag = "2")]
    member_id: u64,
    #[prost(int32, tag = "3")]
    alarm: i32,
}

/// etcd raises the alarm itself only when its database exceeds 8 GiB.
const ACTIVATE_NOSPACE: AlarmRequest = AlarmRequest { action: 1, member_id: 1, alarm: 1 };

async fn raise_nospace_alarm(deployment: &Deployment) -> Result<()> {
    let tls = deployment.get_catalog_tls().load_files()?;
    let endpoint = Endpoint::from_shared(format!("https://{}", deployment.get_endpoint(0, 2)))?;
    let mut grpc = Grpc::new(endpoint.tls_config(tls)?.connect().await?);
    grpc.ready().await?;
    let (request, path) =
        (tonic::Request::new(ACTIVATE_NOSPACE), "/etcdserverpb.Maintenance/Alarm");
    grpc.unary(request, path.parse()?, ProstCodec::<_, ()>::default()).await?;
    Ok(())
}

/// Fails with the host's log if the alarm prevents the rejoin.
async fn rejoin_during_nospace_alarm(deployment: &mut Deployment) -> Result<()> {
    raise_nospace_alarm(deployment).await?;
    deployment.kill_hosts(&[0]).await?;
    deployment.start_host(0, &["--only=etcd"])?;
    let has_logged = |text| deployment.read_log(0).contains(text);
    wait_until(async || has_logged("is a voter") || has_logged("database space exceeded")).await;
    anyhow::ensure!(has_logged("is a voter"), deployment.read_log(0));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn one_of_three_etcd_members_rejoins_during_the_alarm_nospace() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    deployment.start_voters(&[0, 1, 2], &["--bootstrap"]).await?;
    rejoin_during_nospace_alarm(&mut deployment).await?;
    assert!(deployment.run_etcdctl(&["alarm", "list"]).await?.contains("NOSPACE"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn five_etcd_members_rejoin_one_at_a_time_during_the_alarm_nospace() -> Result<()> {
    let Some(mut deployment) = Deployment::create(5, None).await? else { return Ok(()) };
    deployment.start_voters(&[0, 1, 2, 3, 4], &["--bootstrap"]).await?;
    rejoin_during_nospace_alarm(&mut deployment).await?;

    // Host 1 dies just after it has reserved its removal.
    let statuses = deployment.run_etcdctl(&["endpoint", "status"]).await?;
    let member_id = statuses.lines().nth(1).unwrap().split(", ").nth(1).unwrap();
    deployment.run_etcdctl(&["role", "add", &format!("replaced-member-{member_id}")]).await?;
    deployment.kill_hosts(&[1, 2]).await?;
    deployment.start_host(2, &["--only=etcd"])?;
    deployment.wait_for_log(2, "has rejoined etcd").await;
    deployment.start_voters(&[1], &[]).await?;
    deployment.wait_for_log(2, "is a voter").await;

    deployment.kill_hosts(&[3, 4]).await?;
    deployment.start_voters(&[3, 4], &[]).await?;
    assert_eq!(deployment.run_etcdctl(&["role", "list"]).await?, "");
    assert!(deployment.run_etcdctl(&["alarm", "list"]).await?.contains("NOSPACE"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn no_node_is_ready_while_etcd_has_an_alarm() -> Result<()> {
    let Some(deployment) = Deployment::start(None).await? else { return Ok(()) };
    let (client, tls) = (deployment.connect_client().await?, deployment.get_catalog_tls());
    raise_nospace_alarm(&deployment).await?;

    let authority = reqwest::Certificate::from_pem(&fs::read(tls.ca_path)?)?;
    let http_client = reqwest::Client::builder().no_proxy().tls_certs_only([authority]).build()?;
    let url = format!("https://{}/readyz", deployment.get_endpoint(3, 1));
    let wait_for_state = async |expected_status: u16, expected_alarms: serde_json::Value| {
        wait_until(async || {
            let response = http_client.get(&url).send().await;
            let status = client.call_action(&GetClusterStatus {}).await;
            response.is_ok_and(|response| response.status() == expected_status)
                && status.is_ok_and(|status| status["catalog_alarms"] == expected_alarms)
        })
        .await
    };
    wait_for_state(503, serde_json::json!(["NOSPACE"])).await;
    deployment.run_etcdctl(&["alarm", "disarm"]).await?;
    wait_for_state(200, serde_json::json!([])).await;
    Ok(())
}
