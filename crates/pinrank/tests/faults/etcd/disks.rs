//! etcd disks that disagree: a corrupted database, and a disk of another cluster.

use std::fs;
use std::os::unix::fs::FileExt;
use std::path::PathBuf;

use anyhow::Result;
use rustix::process::Signal;

use crate::deployment::Deployment;
use crate::harness::*;

const KEY: &str = "test/licence";
const VALUE: &str = "the-licence-is-revoked";
const MEMBER_INDEXES: [usize; 3] = [0, 1, 2];

/// Starts a new etcd cluster without nodes, and waits until every database file holds `VALUE`.
async fn bootstrap_members(deployment: &mut Deployment) -> Result<()> {
    start_members(deployment, &MEMBER_INDEXES, &["--bootstrap"])?;
    wait_for_members(deployment, "is a voter").await;
    // Enough records for branch pages, and a compaction that deletes some.
    let catalog = deployment.connect_catalog().await?;
    for index in 0..40 {
        catalog.put(&format!("test/{}", index % 25), vec![index; 3000]).await?;
    }
    deployment.run_etcdctl(&["del", "test/7"]).await?;
    deployment.run_etcdctl(&["put", KEY, VALUE]).await?;
    deployment.run_etcdctl(&["compact", "35", "--physical"]).await?;
    wait_for_text(deployment, VALUE).await;
    // A later transaction in a file shows that the earlier one is complete.
    deployment.run_etcdctl(&["put", "test/later", "a-later-value"]).await?;
    wait_for_text(deployment, "a-later-value").await;
    Ok(())
}

fn start_members(deployment: &mut Deployment, indexes: &[usize], options: &[&str]) -> Result<()> {
    let options = [&["--only=etcd"], options].concat();
    indexes.iter().try_for_each(|&index| deployment.start_host(index, &options))
}

async fn wait_for_members(deployment: &Deployment, text: &str) {
    for index in MEMBER_INDEXES {
        deployment.wait_for_log(index, text).await;
    }
}

async fn wait_for_text(deployment: &Deployment, text: &str) {
    for index in MEMBER_INDEXES {
        wait_until(async || !find_offsets(deployment, index, text).is_empty()).await;
    }
}

fn get_etcd_path(deployment: &Deployment, index: usize, path: &str) -> PathBuf {
    deployment.get_data_directory(index).join("etcd").join(path)
}

/// Searches a database file. Free pages may hold further copies of `text`.
fn find_offsets(deployment: &Deployment, index: usize, text: &str) -> Vec<u64> {
    let bytes = fs::read(get_etcd_path(deployment, index, "member/snap/db")).unwrap();
    let windows = (0..).zip(bytes.windows(text.len()));
    windows.filter(|(_, window)| *window == text.as_bytes()).map(|(offset, _)| offset).collect()
}

fn flip_value_bit(deployment: &Deployment, index: usize) -> Result<()> {
    let path = get_etcd_path(deployment, index, "member/snap/db");
    let file = fs::File::options().write(true).open(path)?;
    let mut offsets = find_offsets(deployment, index, VALUE).into_iter();
    Ok(offsets.try_for_each(|offset| file.write_all_at(&[VALUE.as_bytes()[0] ^ 1], offset))?)
}

/// Removes the wrong disk as an operator would. Every member must then have the original value.
async fn check_recovery_without_disk(deployment: &mut Deployment, index: usize) -> Result<()> {
    deployment.kill_hosts(&[index]).await?;
    fs::remove_dir_all(get_etcd_path(deployment, index, "member"))?;
    start_members(deployment, &[index], &[])?;
    wait_for_members(deployment, "is a voter").await;
    wait_until(async || deployment.run_etcdctl(&["endpoint", "health"]).await.is_ok()).await;
    assert!(deployment.run_etcdctl(&["get", KEY]).await?.contains(VALUE));
    wait_for_text(deployment, VALUE).await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_corrupted_etcd_database_is_not_served_after_a_power_loss() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.kill_hosts(&MEMBER_INDEXES).await?;
    flip_value_bit(&deployment, 2)?;
    start_members(&mut deployment, &MEMBER_INDEXES, &[])?;
    wait_for_members(&deployment, "the databases differ between").await;
    assert!(deployment.run_etcdctl(&["get", KEY, "--command-timeout=1s"]).await.is_err());
    check_recovery_without_disk(&mut deployment, 2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_running_member_with_a_corrupted_database_is_not_copied() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.kill_hosts(&[0]).await?;
    deployment.send_etcd_signal(2, Signal::STOP).await?;
    flip_value_bit(&deployment, 2)?;
    deployment.send_etcd_signal(2, Signal::CONT).await?;
    start_members(&mut deployment, &[0], &[])?;
    deployment.wait_for_log(0, "cannot rejoin etcd yet: the databases differ").await;
    assert!(!find_offsets(&deployment, 0, VALUE).is_empty());
    check_recovery_without_disk(&mut deployment, 2).await
}

#[tokio::test(flavor = "multi_thread")]
async fn members_that_lose_their_logs_just_after_bootstrapping_do_not_bootstrap_again() -> Result<()>
{
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    for index in MEMBER_INDEXES {
        fs::create_dir(deployment.get_data_directory(index))?;
        fs::write(deployment.get_data_directory(index).join("bootstrap"), "")?;
    }
    start_members(&mut deployment, &MEMBER_INDEXES, &["--bootstrap"])?;
    for index in MEMBER_INDEXES {
        wait_until(async || get_etcd_path(&deployment, index, "member/wal").exists()).await;
    }

    deployment.kill_hosts(&MEMBER_INDEXES).await?;
    for index in MEMBER_INDEXES {
        fs::remove_dir_all(deployment.get_data_directory(index).join("etcd"))?;
    }
    start_members(&mut deployment, &MEMBER_INDEXES, &[])?;
    wait_for_members(&deployment, "no member has a log").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_of_an_earlier_cluster_replaces_no_other_and_is_kept() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.run_etcdctl(&["put", KEY, "granted"]).await?;
    deployment.kill_hosts(&MEMBER_INDEXES).await?;
    back_up_directory(&deployment.get_data_directory(0))?;
    for index in MEMBER_INDEXES {
        fs::remove_dir_all(deployment.get_data_directory(index))?;
    }
    bootstrap_members(&mut deployment).await?;

    deployment.kill_hosts(&[0]).await?;
    restore_directory(&deployment.get_data_directory(0))?;
    start_members(&mut deployment, &[0], &[])?;
    deployment.wait_for_log(0, "belongs to another cluster").await;

    deployment.kill_hosts(&[1, 2]).await?;
    start_members(&mut deployment, &[1, 2], &[])?;
    wait_for_members(&deployment, "the disks belong to different clusters").await;
    check_recovery_without_disk(&mut deployment, 0).await
}

#[tokio::test(flavor = "multi_thread")]
async fn a_disk_from_before_an_upgrade_and_a_compaction_agrees_with_the_others() -> Result<()> {
    const LEGACY_ID: &str = "\x01an-id-without-a-checksum";
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.run_etcdctl(&["put", "cluster/id", LEGACY_ID]).await?;
    wait_for_text(&deployment, LEGACY_ID).await;
    deployment.run_etcdctl(&["put", "test/later", "the-last-value"]).await?;
    wait_for_text(&deployment, "the-last-value").await;
    deployment.kill_hosts(&[0]).await?;

    let catalog = deployment.connect_catalog().await?;
    wait_until(async || catalog.put("cluster/id", LEGACY_ID).await.is_ok()).await;
    let revision = catalog.get("cluster/id").await?.unwrap().mod_revision;
    // Like a node, compacts an earlier revision than the current one.
    catalog.put("test/later", "").await?;
    deployment.run_etcdctl(&["compact", &revision.to_string(), "--physical"]).await?;
    deployment.kill_hosts(&[1, 2]).await?;
    start_members(&mut deployment, &MEMBER_INDEXES, &[])?;
    wait_for_members(&deployment, "is a voter").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn replaced_etcd_data_is_kept_until_its_replacement_is_verified() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.kill_hosts(&[0]).await?;
    let database = fs::read(get_etcd_path(&deployment, 0, "member/snap/db"))?;
    // Each replacement fails, because its client port is taken.
    let listener = std::net::TcpListener::bind(deployment.get_endpoint(0, 2))?;
    start_members(&mut deployment, &[0], &[])?;
    deployment.wait_for_log(0, "set-aside/first").await;
    // Stands for the files of a replacement that failed later.
    fs::create_dir_all(get_etcd_path(&deployment, 0, "member"))?;
    deployment.wait_for_log(0, "set-aside/last").await;
    assert!(fs::read(get_etcd_path(&deployment, 0, "set-aside/first/snap/db"))? == database);

    drop(listener);
    deployment.wait_for_log(0, "is a voter").await;
    assert!(!get_etcd_path(&deployment, 0, "set-aside").exists());
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn a_member_whose_database_is_damaged_while_it_runs_is_replaced() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.send_etcd_signal(2, Signal::STOP).await?;
    flip_value_bit(&deployment, 2)?;
    deployment.send_etcd_signal(2, Signal::CONT).await?;
    wait_until(async || deployment.read_log(2).matches("is a voter").count() == 2).await;
    wait_for_text(&deployment, VALUE).await;
    assert!((0..2).all(|index| !deployment.read_log(index).contains("stopping etcd member")));
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_serves_with_a_damaged_and_a_dead_member_and_recovers_when_that_returns() -> Result<()>
{
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    bootstrap_members(&mut deployment).await?;
    deployment.kill_hosts(&[1]).await?;
    // Only this copy of `VALUE` has a checksum, and the dead member lacks it.
    let catalog = deployment.connect_catalog().await?;
    for value in [VALUE, "the-second-value", "the-third-value"] {
        wait_until(async || catalog.put("test/checked", value).await.is_ok()).await;
        wait_until(async || !find_offsets(&deployment, 2, value).is_empty()).await;
    }
    deployment.send_etcd_signal(2, Signal::STOP).await?;
    flip_value_bit(&deployment, 2)?;
    deployment.send_etcd_signal(2, Signal::CONT).await?;
    let has_stopped = || deployment.read_log(0).contains("stopping etcd member");
    let count_comparisons = || deployment.read_log(0).matches("differ at revision").count();
    wait_until(async || has_stopped() || count_comparisons() >= 2).await;
    assert!(!has_stopped(), "the intact member has stopped");
    assert_eq!(catalog.get("test/checked").await?.unwrap().value, "the-third-value");

    deployment.start_voters(&[1], &[]).await?;
    deployment.wait_for_etcd_health().await;
    wait_for_text(&deployment, VALUE).await;
    wait_for_text(&deployment, "the-third-value").await;
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn the_only_member_does_not_start_with_a_damaged_key() -> Result<()> {
    let Some(mut deployment) = Deployment::create(1, None).await? else { return Ok(()) };
    deployment.start_voters(&[0], &["--bootstrap"]).await?;
    let catalog = deployment.connect_catalog().await?;
    catalog.put("test/live", "").await?;
    catalog.put("test/deleted", "").await?;
    catalog.delete("test/deleted").await?;
    // A later transaction in the file shows that the earlier one is complete.
    for value in [VALUE, "a-later-value"] {
        deployment.run_etcdctl(&["put", KEY, value]).await?;
        wait_until(async || !find_offsets(&deployment, 0, value).is_empty()).await;
    }
    deployment.kill_hosts(&[0]).await?;

    let path = get_etcd_path(&deployment, 0, "member/snap/db");
    let bytes = fs::read(&path)?;
    for (key, is_deletion) in [("test/live", false), ("test/deleted", true)] {
        let mut damaged_bytes = bytes.clone();
        for offset in find_offsets(&deployment, 0, key).into_iter().map(|offset| offset as usize) {
            // Except in a deletion, the tag of `create_revision` follows the key.
            if (bytes[offset + key.len()] != 0x10) == is_deletion {
                damaged_bytes[offset] ^= 1;
            }
        }
        fs::write(&path, damaged_bytes)?;
        start_members(&mut deployment, &[0], &[])?;
        deployment.wait_for_log(0, "no other member has a copy").await;
        deployment.kill_hosts(&[0]).await?;
        fs::write(&path, &bytes)?;
    }
    deployment.start_voters(&[0], &[]).await
}
