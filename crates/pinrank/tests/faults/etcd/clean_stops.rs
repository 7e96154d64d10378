//! Clean restarts of an etcd member while another member's host is gone.

use std::fs;

use anyhow::Result;

use crate::deployment::Deployment;
use crate::harness::*;

const CONFIRMATION: &str = "confirmed the clean stop";

#[tokio::test(flavor = "multi_thread")]
async fn two_etcd_members_restart_in_turn_while_the_third_host_is_gone() -> Result<()> {
    let Some(mut deployment) = Deployment::start(None).await? else { return Ok(()) };
    let recorder = start_recorder(&deployment.connect_client().await?).await?;
    deployment.kill_hosts(&[2]).await?;
    for index in [0, 1, 0] {
        wait_for_progress(&recorder).await;
        deployment.stop_host(index).await?;
        deployment.start_host(index, &[])?;
        deployment.wait_for_host(index).await;
        assert!(deployment.read_log(index).contains(CONFIRMATION));
    }
    deployment.start_host(2, &[])?;
    deployment.wait_for_host(2).await;
    check_recorded_history(recorder).await
}

/// Starts three members without nodes, and stops member 0 cleanly while only member 1 runs.
async fn stop_beside_one_member() -> Result<Option<Deployment>> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(None) };
    deployment.start_voters(&[0, 1, 2], &["--bootstrap"]).await?;
    deployment.kill_hosts(&[2]).await?;
    deployment.stop_host(0).await?;
    Ok(Some(deployment))
}

async fn check_member_waits(deployment: &mut Deployment) -> Result<()> {
    deployment.start_host(0, &["--only=etcd"])?;
    deployment.wait_for_log(0, "a recovery needs the log of").await;
    assert!(deployment.run_etcdctl(&["get", "key", "--command-timeout=3s"]).await.is_err());
    assert!(!deployment.read_log(0).contains(CONFIRMATION));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_that_reverts_to_its_clean_stop_does_not_vote() -> Result<()> {
    let Some(mut deployment) = stop_beside_one_member().await? else { return Ok(()) };
    back_up_directory(&deployment.get_data_directory(0))?;
    deployment.start_voters(&[0], &[]).await?;
    wait_until(async || deployment.run_etcdctl(&["put", "key", "later"]).await.is_ok()).await;
    deployment.kill_hosts(&[0]).await?;
    restore_directory(&deployment.get_data_directory(0))?;
    check_member_waits(&mut deployment).await?;

    deployment.start_voters(&[2], &[]).await?;
    deployment.wait_for_etcd_health().await;
    assert!(deployment.run_etcdctl(&["get", "key"]).await?.contains("later"));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn older_files_beside_an_unused_ticket_do_not_vote() -> Result<()> {
    let Some(mut deployment) = stop_beside_one_member().await? else { return Ok(()) };
    let member_directory = deployment.get_data_directory(0).join("etcd/member");
    back_up_directory(&member_directory)?;
    deployment.start_voters(&[0], &[]).await?;
    deployment.stop_host(0).await?;
    restore_directory(&member_directory)?;
    check_member_waits(&mut deployment).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_database_that_is_damaged_after_a_clean_stop_does_not_vote() -> Result<()> {
    let Some(mut deployment) = stop_beside_one_member().await? else { return Ok(()) };
    deployment.start_voters(&[0], &[]).await?;
    wait_until(async || deployment.run_etcdctl(&["put", "key", "revoked"]).await.is_ok()).await;
    deployment.stop_host(0).await?;
    let path = deployment.get_data_directory(0).join("etcd/member/snap/db");
    let mut bytes = fs::read(&path)?;
    for offset in 0..bytes.len() {
        bytes[offset] ^= u8::from(bytes[offset..].starts_with(b"revoked"));
    }
    fs::write(path, bytes)?;
    check_member_waits(&mut deployment).await
}
