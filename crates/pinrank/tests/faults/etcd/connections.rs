//! etcd members that are down or disconnected while the others have a quorum.

use anyhow::Result;
use pinrank_client::api::GetClusterStatus;
use pinrank_core::TokenId;
use pinrank_rpc::{Role, Secret};
use tokio::process::Command;

use crate::deployment::{Deployment, run_command};
use crate::harness::*;

#[tokio::test(flavor = "multi_thread")]
async fn status_is_degraded_and_a_rolling_restart_waits_while_an_etcd_member_is_down() -> Result<()>
{
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    deployment.start_voters(&[0, 1, 2], &["--bootstrap"]).await?;
    let store = tempfile::tempdir()?;
    deployment.start_host(3, &[&format!("--store={}", store.path().display())])?;
    deployment.wait_for_host(3).await;
    let client = deployment.connect_client().await?;
    let wait_for_state = async |expected: &str| {
        wait_until(async || {
            let status = client.call_action(&GetClusterStatus {}).await;
            status.is_ok_and(|status| status["state"] == expected)
        })
        .await
    };
    wait_for_state("healthy").await;
    deployment.kill_hosts(&[2]).await?;
    wait_for_state("degraded").await;
    let problems = client.call_action(&GetClusterStatus {}).await?["problems"].to_string();
    assert!(problems.contains("catalog_member_down"), "{problems}");
    assert!(problems.contains(&deployment.get_endpoint(2, 2)), "{problems}");

    let credentials = deployment.get_credentials_directory();
    let secret = Secret::from_text(&std::fs::read_to_string(credentials.join("secret"))?)?;
    let url = format!("grpc+tls://{}", deployment.get_endpoint(3, 0));
    let wait_for_replicas = async |timeout_seconds: u64| {
        let mut command = Command::new(env!("CARGO_BIN_EXE_pinrank"));
        command
            .args(["status", "--wait-replicated", &format!("--timeout-seconds={timeout_seconds}")])
            .arg("--tls-ca")
            .arg(credentials.join("ca.pem"))
            .env("PINRANK_URL", &url)
            .env("PINRANK_TOKEN", secret.create_token(Role::Admin, TokenId::generate()));
        run_command(&mut command).await
    };
    assert!(wait_for_replicas(3).await.unwrap_err().to_string().contains("after 3 s"));
    deployment.start_voters(&[2], &[]).await?;
    wait_for_replicas(RECOVERY_TIMEOUT.as_secs()).await?;
    wait_for_state("healthy").await;
    Ok(())
}

/// After a partition, new connections work while the old ones wait for their next retransmission.
#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
async fn an_etcd_member_replaces_peer_connections_that_lose_all_packets() -> Result<()> {
    use rustix::process::{Pid, PidfdFlags, PidfdGetfdFlags, pidfd_getfd, pidfd_open};

    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    deployment.start_voters(&[0, 1, 2], &["--bootstrap"]).await?;
    let follower = (deployment.find_leader().await? + 1) % 3;
    let process_id = deployment.list_process_ids(follower, "etcd").await?[0];
    let process = pidfd_open(Pid::from_raw(process_id).unwrap(), PidfdFlags::empty())?;
    if let Err(error) = pidfd_getfd(&process, 2, PidfdGetfdFlags::empty()) {
        return crate::deployment::report_skipped_test(&format!("pidfd_getfd fails: {error}"));
    }
    // The instruction `ret #0` drops every incoming packet.
    let filter = [socket2::SockFilter::new(0x06, 0, 0, 0)];
    let descriptors =
        (0..256).flat_map(|number| pidfd_getfd(&process, number, PidfdGetfdFlags::empty()));
    for socket in descriptors.map(socket2::Socket::from) {
        if socket.peer_addr().is_ok_and(|address| address.as_socket().is_some()) {
            socket.attach_filter(&filter)?;
        }
    }
    deployment.wait_for_etcd_health().await;
    assert!(!deployment.read_log(follower).contains("rejoining"));
    Ok(())
}
