//! `pinrank host start`: validates the configuration, then runs the node and the etcd member.

use std::ffi::OsString;
use std::net::{Ipv4Addr, TcpListener};
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::pin::pin;

use anyhow::{Context, Result, bail, ensure};
use clap::{Args, ValueEnum};
use itertools::Itertools;
use rustix::fs::Mode;
use rustix::process::{Pid, Signal, kill_process};
use tokio::process::{Child, Command};

use super::ClusterOptions;
use super::credentials::format_flag;
use super::etcd::{MemberConfig, Supervisor};
use super::hosts::{Address, HostEntry, HostsFile, Role};
use super::tls::MutualTls;
use crate::node::{LogFormat, initialize_logging};
use crate::process::listen_for_stop_signal;

#[derive(Args)]
#[command(args_override_self = true)]
pub struct StartCommand {
    #[command(flatten)]
    cluster: ClusterOptions,
    /// This host's line in the hosts file [default: the host name]
    #[arg(long, value_name = "HOST[:PORT]")]
    host: Option<Address>,
    /// The parent of the node's and etcd's directories
    #[arg(long, value_name = "DIR", default_value = "/var/lib/pinrank")]
    data_dir: PathBuf,
    /// etcd's directory, best on a disk of its own [default: DATA_DIR/etcd]
    #[arg(long, value_name = "DIR")]
    etcd_dir: Option<PathBuf>,
    /// s3://BUCKET/PREFIX, a shared directory, or none
    #[arg(long, value_name = "URL", default_value = "none")]
    store: String,
    /// The address to bind [default: 0.0.0.0, or loopback for a loopback host]
    #[arg(long, value_name = "IP")]
    listen_ip: Option<String>,
    /// Start only one of the two
    #[arg(long, value_name = "SERVICE")]
    only: Option<Service>,
    /// Create a new etcd cluster; pass it on the first start only
    #[arg(long)]
    bootstrap: bool,
    /// Use the etcd data on this disk only if no other member's is as recent
    #[arg(long, conflicts_with = "bootstrap")]
    restored_disk: bool,
    /// Recover etcd without this member, which is switched off and whose disk is lost for good
    #[arg(long, value_name = "HOST[:PORT]")]
    lost_host: Vec<Address>,
    /// Passed to `pinrank node`
    #[arg(last = true, value_name = "NODE_OPTION")]
    node_options: Vec<OsString>,
}

#[derive(Clone, Copy, PartialEq, ValueEnum)]
enum Service {
    Node,
    Etcd,
}

/// A valid configuration, with a node, an etcd member or both.
pub struct Host {
    node: Option<Command>,
    supervisor: Option<Supervisor>,
}

impl StartCommand {
    /// Changes nothing on disk.
    pub async fn validate(self) -> Result<Host> {
        let (hosts, path) = (HostsFile::read(&self.cluster.hosts)?, self.cluster.hosts.display());
        let address = match &self.host {
            Some(address) => address.clone(),
            None => sysinfo::System::host_name().context("cannot read the host name")?.parse()?,
        };
        let entry = hosts
            .find_entry(&address)
            .with_context(|| format!("{address} is not in {path}; select a line with --host"))?;
        let members = Vec::from_iter(hosts.list_addresses(Role::Etcd).cloned());
        ensure!(!members.is_empty(), "no host in {path} has the role etcd");
        for lost in &self.lost_host {
            let is_valid = members.contains(lost) && *lost != address;
            ensure!(is_valid, "--lost-host {lost} is not another etcd member in {path}");
        }
        let credentials = self.cluster.get_credentials();
        let tls = match &credentials {
            Some(credentials) => Some(MutualTls::load(credentials, &address.host).await?),
            None => None,
        };
        let listen_host = self.listen_ip.clone().unwrap_or_else(|| choose_listen_ip(&address.host));
        // A port that is in use may become free, so only the address is checked.
        TcpListener::bind(format!("{listen_host}:0"))
            .with_context(|| format!("cannot listen on {listen_host}; check --listen-ip"))?;
        let listen_address = Address { host: listen_host, port: address.port };

        let has_node = entry.roles.iter().any(|role| *role != Role::Etcd);
        let mut node = (has_node && self.only != Some(Service::Etcd))
            .then(|| self.create_node_command(entry, &listen_address, &members))
            .transpose()?;
        if !entry.roles.contains(&Role::Etcd) || self.only == Some(Service::Node) {
            ensure!(node.is_some(), "{address} has no role in {path} that --only selects");
            return Ok(Host { node, supervisor: None });
        }
        if let Some(node) = &mut node {
            node.arg("--exit-stops-etcd");
        }
        let config = MemberConfig {
            address,
            listen_address,
            hosts_path: self.cluster.hosts,
            lost_members: self.lost_host,
            credentials,
            directory: self.etcd_dir.unwrap_or_else(|| self.data_dir.join("etcd")),
            bootstrap_marker: self.data_dir.join("bootstrap"),
            is_bootstrap: self.bootstrap,
            is_disk_restored: self.restored_disk,
        };
        Ok(Host { node, supervisor: Some(Supervisor::new(config, &members, tls).await?) })
    }

    fn create_node_command(
        &self,
        entry: &HostEntry,
        listen_address: &Address,
        members: &[Address],
    ) -> Result<Command> {
        let endpoints = members.iter().map(Address::format_client_endpoint).join(",");
        let roles = entry.roles.iter().filter(|role| **role != Role::Etcd);
        let mut roles =
            roles.filter_map(|role| Some(role.to_possible_value()?.get_name().to_owned()));
        let mut command = Command::new(std::env::current_exe()?);
        command
            .args(["node", "--no-catalog-proxy"])
            .args([format!("--catalog=etcd://{endpoints}"), format!("--store={}", self.store)])
            .arg(format_flag("--data-dir", &self.data_dir.join("node")))
            .arg(format_flag("--secret-file", &self.cluster.credentials.join("secret")))
            .arg(format!("--listen={listen_address}"))
            .arg(format!("--advertise={}", entry.address.host))
            .arg(format!("--roles={}", roles.join(",")));
        match self.cluster.get_credentials() {
            Some(credentials) => command
                .args(credentials.format_flags("--tls-", ["ca", "cert", "key"]))
                .args(credentials.format_flags("--catalog-", ["ca", "cert", "key"])),
            None => command.arg("--insecure"),
        };
        command.args(&entry.node_options).args(&self.node_options);
        crate::check_arguments(command.as_std()).context("the node's options are invalid")?;
        Ok(command)
    }
}

fn choose_listen_ip(host: &str) -> String {
    let ip = match host.parse::<Ipv4Addr>() {
        Ok(ip) if ip.is_loopback() => ip,
        _ if host == "localhost" => Ipv4Addr::LOCALHOST,
        _ => Ipv4Addr::UNSPECIFIED,
    };
    ip.to_string()
}

impl Host {
    /// Runs until a stop signal arrives or the node exits.
    pub async fn run(mut self) -> Result<()> {
        rustix::process::umask(Mode::RWXG | Mode::RWXO);
        let Some(mut supervisor) = self.supervisor else {
            let node = self.node.as_mut().expect("a host without etcd has a node");
            return Err(node.as_std_mut().exec()).context("cannot run the node");
        };
        let _log_guard = initialize_logging(LogFormat::Text);
        let stop_signal = listen_for_stop_signal()?;
        let node =
            self.node.as_mut().map(spawn_child).transpose().context("cannot run the node")?;
        // The member keeps running while the node stops, so that the node can leave the cluster.
        let outcome = supervisor.run(wait_for_node(node, stop_signal)).await;
        supervisor.stop().await;
        outcome
    }
}

/// Waits until `node` exits by itself, or has been stopped after `stop_signal`.
async fn wait_for_node(node: Option<Child>, stop_signal: impl Future<Output = ()>) -> Result<()> {
    let stop_signal = pin!(stop_signal);
    let Some(mut node) = node else {
        stop_signal.await;
        return Ok(());
    };
    tokio::select! {
        biased;
        () = stop_signal => terminate_child(&mut node).await,
        status = node.wait() => {
            let status = status?;
            if !status.success() {
                bail!("the node ended with {status}");
            }
        }
    }
    Ok(())
}

/// Starts a process that does not outlive its handle or, on Linux, the calling thread.
pub(super) fn spawn_child(command: &mut Command) -> std::io::Result<Child> {
    #[cfg(target_os = "linux")]
    // SAFETY: The closure makes one system call, and neither allocates nor takes a lock.
    unsafe {
        command
            .pre_exec(|| Ok(rustix::process::set_parent_process_death_signal(Some(Signal::KILL))?));
    }
    command.kill_on_drop(true).spawn()
}

/// Sends SIGTERM, and waits until `child` has exited.
pub(super) async fn terminate_child(child: &mut Child) {
    if let Some(process_id) = child.id().and_then(|id| Pid::from_raw(id as i32)) {
        // Both calls fail only if the process has already ended.
        let _ = kill_process(process_id, Signal::TERM);
        let _ = child.wait().await;
    }
}
