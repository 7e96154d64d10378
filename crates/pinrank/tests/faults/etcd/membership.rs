//! Changes of etcd's membership, and of the hosts file.

use anyhow::Result;

use super::describe_member;
use crate::deployment::Deployment;
use crate::harness::*;

/// Starts only the etcd members of these hosts, and waits until they vote.
pub async fn start_voters(
    deployment: &mut Deployment,
    indexes: &[usize],
    options: &[&str],
) -> Result<()> {
    let options = [&["--only=etcd"], options].concat();
    indexes.iter().try_for_each(|&index| deployment.start_host(index, &options))?;
    for &index in indexes {
        deployment.wait_for_log(index, "is a voter").await;
    }
    Ok(())
}

#[tokio::test(flavor = "multi_thread")]
async fn etcd_recovers_from_a_power_loss_after_it_refused_a_removed_id() -> Result<()> {
    let Some(mut deployment) = Deployment::create(3, None).await? else { return Ok(()) };
    start_voters(&mut deployment, &[0, 1, 2], &["--bootstrap"]).await?;
    // etcd derives the ID from the URL and the current second, and logs an addition that it refuses.
    let peer_url = format!("--peer-urls=https://{}", deployment.get_endpoint(3, 3));
    wait_until(async || {
        if let Some(learner) = describe_member(&deployment, "true").await {
            deployment.run_etcdctl(&["member", "remove", &learner[0]]).await.ok();
        }
        let addition = ["member", "add", "learner", "--learner", &peer_url];
        deployment.run_etcdctl(&addition).await.is_err()
            && deployment.read_log(0).contains("ID removed")
            && describe_member(&deployment, "true").await.is_none()
    })
    .await;
    for index in 0..3 {
        deployment.kill_hosts(&[index]).await?;
        start_voters(&mut deployment, &[index], &[]).await?;
    }
    deployment.run_etcdctl(&["put", "test/key", "committed"]).await?;

    deployment.kill_hosts(&[0, 1, 2]).await?;
    start_voters(&mut deployment, &[0, 1, 2], &[]).await?;
    assert!(deployment.run_etcdctl(&["get", "test/key"]).await?.contains("committed"));
    Ok(())
}
