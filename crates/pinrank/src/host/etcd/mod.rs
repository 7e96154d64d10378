//! Supervises this host's etcd member: starts it when [`decision`] allows, and watches it.

mod agreement;
mod bolt;
mod clean_stop;
mod client;
mod config;
mod database;
mod decision;
mod host_list;
mod leadership;
mod member_delays;
mod monitor;
mod peer_port;
mod peer_sockets;
mod reservation;
mod startup;
#[cfg(test)]
mod tests;
mod trial;
mod verification;
mod wal;
mod witness;

use std::convert::Infallible;
use std::fs::File;
use std::io;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::select_ok;
use parking_lot::Mutex;
use tokio::process::Child;
use tokio::time::{Instant, sleep, timeout};

use self::client::EtcdClient;
pub use self::config::MemberConfig;
use self::decision::{PeerUrl, QuorumState};
use self::host_list::HostList;
use self::peer_port::PeerPort;
use super::hosts::Address;
use super::start::{spawn_child, terminate_child};
use super::tls::MutualTls;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESTART_DELAY: Duration = Duration::from_secs(1);
/// A starting etcd reports each earlier membership while it replays its log. After this time, an
/// unexpected membership counts as a later one.
const REPLAY_TIMEOUT: Duration = Duration::from_secs(20);
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
/// How long a host whose node has failed keeps running to complete a rejoin.
const REJOIN_TIMEOUT: Duration = Duration::from_secs(60);
const LOG_REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// A disk is suspect after this many consecutive starts in which etcd failed before it voted.
const MAX_FAILED_STARTS: u32 = 3;

pub struct Supervisor {
    member: LocalMember,
    process: Option<Child>,
    directory_lock: Option<File>,
}

/// This host's member, and its connections to the others.
struct LocalMember {
    config: MemberConfig,
    peer_url: PeerUrl,
    hosts: Mutex<Arc<HostList>>,
    /// The hosts that the operator has declared lost, and that have not voted since.
    lost_urls: Mutex<Vec<PeerUrl>>,
    local_client: EtcdClient,
    peer_port: PeerPort,
    /// Whether the current etcd process has answered a linearizable read.
    has_voted: AtomicBool,
    /// Whether this host has begun to give up its vote, and has not voted since.
    is_rejoining: AtomicBool,
    last_message: Mutex<(String, Instant)>,
}

impl Supervisor {
    /// Validates `config`, and changes nothing in its directory. `addresses` are all etcd members.
    pub async fn new(
        config: MemberConfig,
        addresses: &[Address],
        tls: Option<MutualTls>,
    ) -> Result<Self> {
        config.validate().await?;
        let format_url = |address| config.format_peer_url(address);
        let member = LocalMember {
            peer_url: format_url(&config.address),
            hosts: Mutex::new(Arc::new(HostList::new(&config, addresses)?)),
            lost_urls: Mutex::new(config.lost_members.iter().map(format_url).collect()),
            local_client: EtcdClient::new(&config.address, config.credentials.as_ref())?,
            peer_port: PeerPort::new(tls)?,
            has_voted: AtomicBool::new(false),
            is_rejoining: AtomicBool::new(false),
            last_message: Mutex::new((String::new(), Instant::now())),
            config,
        };
        Ok(Self { member, process: None, directory_lock: None })
    }

    /// Runs the member until `node` completes. If that fails, a rejoin that has begun is completed
    /// first, so that a refused node does not leave etcd with one voter less.
    pub async fn run(&mut self, node: impl Future<Output = Result<()>>) -> Result<()> {
        let Self { member, process, directory_lock } = self;
        *directory_lock = Some(member.config.lock_directory()?);
        let wait_for_node = async {
            let (outcome, deadline) = (node.await, Instant::now() + REJOIN_TIMEOUT);
            while outcome.is_err()
                && member.is_rejoining.load(Ordering::Relaxed)
                && Instant::now() < deadline
            {
                sleep(POLL_INTERVAL).await;
            }
            outcome
        };
        tokio::select! {
            never = member.supervise_etcd(process) => match never {},
            outcome = wait_for_node => outcome,
            never = member.follow_hosts_file() => match never {},
        }
    }

    /// Hands over the leadership, stops etcd, and records that a voter's disk is current.
    pub async fn stop(self) {
        let Some(mut process) = self.process else { return };
        let is_voter =
            matches!(process.try_wait(), Ok(None)) && self.member.has_voted.load(Ordering::Relaxed);
        let stop_process = async {
            if is_voter {
                self.member.hand_over_leadership().await;
            }
            terminate_child(&mut process).await
        };
        // etcd waits for its connections to a silent host. Its log is synced before each of its
        // votes and acknowledgments, so the disk is current after a kill too.
        let has_exited =
            timeout(STOP_TIMEOUT, stop_process).await.is_ok() || process.kill().await.is_ok();
        if has_exited
            && is_voter
            && let Err(error) = self.member.record_clean_stop().await
        {
            tracing::warn!("cannot record the clean stop of the etcd member: {error:#}");
        }
    }
}

impl LocalMember {
    /// Restarts etcd whenever it exits, because a corrupted or removed member recovers by
    /// rejoining.
    async fn supervise_etcd(&self, process: &mut Option<Child>) -> Infallible {
        let config = &self.config;
        let mut is_bootstrap = config.is_bootstrap || config.bootstrap_marker.exists();
        let mut failure_count = if config.is_disk_restored { MAX_FAILED_STARTS } else { 0 };
        loop {
            match self
                .run_etcd(process, &mut is_bootstrap, failure_count >= MAX_FAILED_STARTS)
                .await
            {
                Ok(_) if self.has_voted.swap(false, Ordering::Relaxed) => failure_count = 0,
                Ok(has_failed) => failure_count += u32::from(has_failed),
                Err(error) => self.log_progress(format!("cannot start etcd: {error:#}")),
            }
            sleep(RESTART_DELAY).await;
        }
    }

    /// Runs one etcd process to its end, and returns whether it exited with an error status.
    async fn run_etcd(
        &self,
        process: &mut Option<Child>,
        is_bootstrap: &mut bool,
        is_suspect: bool,
    ) -> Result<bool> {
        let launch = self.wait_for_start(*is_bootstrap, is_suspect).await?;
        self.config.consume_bootstrap_marker()?;
        *is_bootstrap = false;
        let mut command = self.config.create_command(&launch.initial_cluster);
        let process = process.insert(spawn_child(&mut command)?);
        let process_id = process.id().context("etcd has no process ID")?;
        let wait_for_stop_cause = async {
            tokio::select! {
                cause = self.monitor_membership(&launch, process_id) => cause,
                cause = self.wait_for_database_mismatch() => cause,
            }
        };
        tokio::select! {
            status = process.wait() => {
                let status = status?;
                tracing::warn!("etcd exited with {status}");
                Ok(status.code().is_some_and(|code| code != 0))
            }
            cause = wait_for_stop_cause => {
                tracing::warn!("stopping etcd member {}, because {cause}", self.config.address);
                process.kill().await?;
                Ok(false)
            }
            never = self.monitor_disk_latency() => match never {},
            never = self.monitor_leader_delay() => match never {},
            never = self.end_silent_connections(process_id) => match never {},
            never = self.run_witness() => match never {},
        }
    }

    /// Returns the client of another member that answers a linearizable read, and its answer.
    async fn find_quorum(&self) -> Option<(EtcdClient, QuorumState)> {
        let hosts = self.get_hosts();
        if hosts.other_hosts.is_empty() {
            return None;
        }
        let checks = hosts.other_hosts.iter().map(|(_, client)| {
            Box::pin(
                async move { client.check_quorum().await.map(|quorum| (client.clone(), quorum)) },
            )
        });
        Some(select_ok(checks).await.ok()?.0)
    }

    /// Logs `message`, unless it has just been logged.
    fn log_progress(&self, message: String) {
        let mut last_message = self.last_message.lock();
        if last_message.0 != message || last_message.1.elapsed() > LOG_REPEAT_INTERVAL {
            tracing::info!("{message}");
            *last_message = (message, Instant::now());
        }
    }
}

fn describe_damage(message: impl Into<String>) -> io::Error {
    io::Error::new(io::ErrorKind::InvalidData, message.into())
}

fn parse_member_id(text: &[u8]) -> Option<u64> {
    u64::from_str_radix(str::from_utf8(text).ok()?, 16).ok()
}
