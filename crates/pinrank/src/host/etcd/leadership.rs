//! Moves etcd's leadership away from a member whose disk or machine is slow. Every read and write waits
//! for the leader, and etcd keeps one for as long as it sends heartbeats. See journal/slow-catalog.md.

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::os::unix::fs::FileExt;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};

use super::LocalMember;
use super::client::StatusProbe;
use super::member_delays::{MemberDelays, TRANSFER_INTERVAL, Transfer};

const DISK_PROBE_INTERVAL: Duration = Duration::from_secs(1);
/// A disk is slow if two synchronous writes take longer than this.
const DISK_PROBE_TIMEOUT: Duration = Duration::from_millis(400);
/// The interval is random, so that the probes do not keep one phase of a periodic stall.
const STATUS_PROBE_INTERVAL_MS: std::ops::Range<u64> = 30..70;

impl LocalMember {
    /// Compares the other members. This host's own stalls and link then delay all samples alike.
    pub(super) async fn monitor_leader_delay(&self) -> Infallible {
        loop {
            let hosts = self.get_hosts();
            let clients = Vec::from_iter(hosts.other_hosts.iter().map(|(_, client)| client));
            let mut probes = Vec::from_iter(clients.iter().copied().map(StatusProbe::new));
            let mut delays = MemberDelays::new(probes.len());
            while Arc::ptr_eq(&hosts, &self.get_hosts()) {
                sleep(Duration::from_millis(rand::random_range(STATUS_PROBE_INTERVAL_MS))).await;
                if probes.len() < 2 {
                    continue;
                }
                let samples = join_all(probes.iter_mut().map(StatusProbe::measure_status)).await;
                let Some(transfer) = delays.record_round(&samples, Instant::now()) else {
                    continue;
                };
                let Transfer { leader, successor, successor_id } = transfer;
                let [leader_url, successor_url] =
                    [leader, successor].map(|member| &hosts.other_hosts[member.index].0);
                match clients[leader.index].transfer_leadership(successor_id).await {
                    Ok(()) => tracing::warn!(
                        "transferred the etcd leadership from {leader_url}, whose replies are \
                         {:.1?} late, to {successor_url}, whose replies are {:.1?} late",
                        leader.delay,
                        successor.delay
                    ),
                    Err(error) => tracing::warn!("cannot transfer the etcd leadership: {error:#}"),
                }
            }
        }
    }

    pub(super) async fn monitor_disk_latency(&self) -> Infallible {
        loop {
            sleep(DISK_PROBE_INTERVAL).await;
            let path = self.config.directory.join("disk-probe");
            let mut probe = spawn_blocking(move || probe_disk(&path));
            if timeout(DISK_PROBE_TIMEOUT, &mut probe).await.is_ok() {
                continue;
            }
            if let Some(successor_id) = self.find_successor().await {
                match self.local_client.transfer_leadership(successor_id).await {
                    Ok(()) => {
                        let directory = self.config.directory.display();
                        tracing::warn!(
                            "transferred the etcd leadership, because {directory} is slow"
                        );
                        sleep(TRANSFER_INTERVAL).await;
                    }
                    Err(error) => tracing::warn!("cannot transfer the etcd leadership: {error:#}"),
                }
            }
            let _ = probe.await;
        }
    }

    /// A stopping etcd may choose a silent successor, and accepts no write until that has timed out.
    pub(super) async fn hand_over_leadership(&self) {
        if let Some(successor_id) = self.find_successor().await
            && let Err(error) = self.local_client.transfer_leadership(successor_id).await
        {
            tracing::warn!("cannot transfer the etcd leadership: {error:#}");
        }
    }

    /// Returns the most current other voter, if this member is the leader. It asks only the
    /// others, because the local member's reply may wait for the slow disk.
    async fn find_successor(&self) -> Option<u64> {
        let hosts = self.get_hosts();
        let requests = FuturesUnordered::from_iter(
            hosts.other_hosts.iter().map(|(_, client)| client.get_status()),
        );
        let statuses = requests.filter_map(async |status| status.ok());
        let statuses: Vec<_> = statuses.take_until(sleep(DISK_PROBE_TIMEOUT)).collect().await;
        let voters = statuses.iter().filter(|status| !status.is_learner);
        let successor = voters.max_by_key(|status| status.commit_index)?;
        let is_other_leader =
            statuses.iter().any(|status| status.header.member_id == successor.leader_id);
        (!is_other_leader).then_some(successor.header.member_id)
    }
}

fn probe_disk(path: &Path) -> io::Result<()> {
    let file = File::options().write(true).create(true).truncate(false).open(path)?;
    (0..2).try_for_each(|_| file.write_all_at(&[0; 512], 0).and_then(|()| file.sync_data()))
}
