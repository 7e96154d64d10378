//! Supervises this host's etcd member: starts it when [`decision`] allows, and watches it.

mod agreement;
mod bolt;
mod client;
mod config;
mod database;
mod decision;
mod monitor;
mod peer_port;
mod startup;
#[cfg(test)]
mod tests;
mod verification;
mod wal;

use std::io;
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
use self::peer_port::PeerPort;
use super::start::{spawn_child, terminate_child};
use super::tls::MutualTls;

const POLL_INTERVAL: Duration = Duration::from_millis(250);
const RESTART_DELAY: Duration = Duration::from_secs(1);
const STOP_TIMEOUT: Duration = Duration::from_secs(15);
const LOG_REPEAT_INTERVAL: Duration = Duration::from_secs(30);
/// A disk is suspect after this many consecutive starts in which etcd failed before it voted.
const MAX_FAILED_STARTS: u32 = 3;
/// Holds the ID of the only member that may be removed, in hexadecimal.
const RESERVATION_KEY: &str = "deploy/replaced-member";

pub struct Supervisor {
    member: LocalMember,
    process: Option<Child>,
}

/// This host's member, and its connections to the others.
struct LocalMember {
    config: MemberConfig,
    peer_url: PeerUrl,
    host_urls: Vec<PeerUrl>,
    lost_urls: Vec<PeerUrl>,
    local_client: EtcdClient,
    other_clients: Vec<EtcdClient>,
    peer_port: PeerPort,
    /// Whether the current etcd process has answered a linearizable read.
    has_voted: AtomicBool,
    last_message: Mutex<(String, Instant)>,
}

impl Supervisor {
    /// Validates `config`, and changes nothing on disk.
    pub async fn new(config: MemberConfig, tls: Option<MutualTls>) -> Result<Self> {
        config.validate().await?;
        let create_client = |address| EtcdClient::new(address, config.credentials.as_ref());
        let others = config.members.iter().filter(|address| **address != config.address);
        let format_url = |address| config.format_peer_url(address);
        let member = LocalMember {
            peer_url: format_url(&config.address),
            host_urls: config.members.iter().map(format_url).collect(),
            lost_urls: config.lost_members.iter().map(format_url).collect(),
            local_client: create_client(&config.address)?,
            other_clients: others.map(create_client).collect::<Result<_>>()?,
            peer_port: PeerPort::new(tls)?,
            has_voted: AtomicBool::new(false),
            last_message: Mutex::new((String::new(), Instant::now())),
            config,
        };
        Ok(Self { member, process: None })
    }

    /// Restarts etcd whenever it exits, because a corrupted or removed member recovers by
    /// rejoining. Returns only if the directory cannot be created.
    pub async fn run(&mut self) -> Result<()> {
        let config = &self.member.config;
        std::fs::create_dir_all(&config.directory)
            .with_context(|| format!("cannot create {}", config.directory.display()))?;
        let mut is_bootstrap = config.is_bootstrap || config.bootstrap_marker.exists();
        let mut failure_count = if config.is_disk_restored { MAX_FAILED_STARTS } else { 0 };
        loop {
            match self.run_etcd(&mut is_bootstrap, failure_count >= MAX_FAILED_STARTS).await {
                Ok(_) if self.member.has_voted.swap(false, Ordering::Relaxed) => failure_count = 0,
                Ok(has_failed) => failure_count += u32::from(has_failed),
                Err(error) => self.member.log_progress(format!("cannot start etcd: {error:#}")),
            }
            sleep(RESTART_DELAY).await;
        }
    }

    /// Runs one etcd process to its end, and returns whether it exited with an error status.
    async fn run_etcd(&mut self, is_bootstrap: &mut bool, is_suspect: bool) -> Result<bool> {
        let member = &self.member;
        let launch = member.wait_for_start(*is_bootstrap, is_suspect).await?;
        member.config.consume_bootstrap_marker()?;
        *is_bootstrap = false;
        let mut command = member.config.create_command(&launch.initial_cluster);
        let process = self.process.insert(spawn_child(&mut command)?);
        tokio::select! {
            status = process.wait() => {
                let status = status?;
                tracing::warn!("etcd exited with {status}");
                Ok(status.code().is_some_and(|code| code != 0))
            }
            cause = member.monitor_membership(&launch) => {
                tracing::warn!("stopping etcd member {}, because {cause}", member.config.address);
                process.kill().await?;
                Ok(false)
            }
            never = member.monitor_disk_latency() => match never {},
        }
    }

    /// Stops etcd, which first hands over its leadership.
    pub async fn stop(self) {
        if let Some(mut process) = self.process {
            // After the timeout, dropping the process kills it.
            let _ = timeout(STOP_TIMEOUT, terminate_child(&mut process)).await;
        }
    }
}

impl LocalMember {
    fn list_other_urls(&self) -> impl Iterator<Item = &PeerUrl> {
        self.host_urls.iter().filter(|url| **url != self.peer_url)
    }

    /// Returns the client of another member that answers a linearizable read, and its answer.
    async fn find_quorum(&self) -> Option<(&EtcdClient, QuorumState)> {
        if self.other_clients.is_empty() {
            return None;
        }
        let checks = self.other_clients.iter().map(|client| {
            Box::pin(async move { client.check_quorum().await.map(|quorum| (client, quorum)) })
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
