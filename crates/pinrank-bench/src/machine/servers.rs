//! This machine's servers during a run: their faults, and the record of their counters.

use std::collections::BTreeMap;
use std::ffi::OsString;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use tempfile::TempDir;

use super::MachineOptions;
use super::hosts::{Hosts, Port};
use super::service::Service;
use crate::clock::sleep_until;
use crate::metrics::read_metrics;
use crate::random::{Permutation, RandomKey};
use crate::timeline::{Event, Fault, Role, WINDOW_SECONDS};

const SLOWDOWN_RANGE: [f64; 2] = [0.15, 0.5];
/// A fault begins within its window, so that it does not affect the previous window's requests.
const FAULT_DELAY: Duration = Duration::from_secs(1);
const HOSTS_FILE_NAME: &str = "hosts";
const FIREWALL_TABLE: &str = "inet pinrank_bench";

pub struct Servers<'a> {
    options: &'a MachineOptions,
    hosts: &'a Hosts,
    /// The same on all machines, so that they agree on which of them a fault affects.
    key: RandomKey,
    node: Option<Service>,
    etcd: Option<Service>,
    /// Declared last, so that it is removed after the processes are killed.
    directory: TempDir,
}

impl<'a> Servers<'a> {
    /// Starts a new cluster's node and etcd member, as far as this machine has those roles.
    pub fn start(options: &'a MachineOptions, hosts: &'a Hosts) -> Result<Self> {
        let directory = TempDir::with_prefix_in("pinrank-bench-", &options.temp_dir)
            .with_context(|| format!("cannot use --temp-dir {}", options.temp_dir.display()))?;
        std::fs::write(directory.path().join(HOSTS_FILE_NAME), hosts.format_server_file())?;
        let key = RandomKey(1).derive_key(options.dataset.seed);
        let mut servers = Self { options, hosts, key, node: None, etcd: None, directory };
        if hosts.get_local_host().has_any_role(&[Role::Etcd]) {
            servers.etcd = Some(servers.start_service("etcd")?);
        }
        if hosts.get_local_host().has_any_role(&Role::NODE_ROLES) {
            servers.node = Some(servers.start_service("node")?);
        }
        Ok(servers)
    }

    fn start_service(&self, name: &str) -> Result<Service> {
        let (options, directory) = (self.options, self.directory.path());
        let mut command: Vec<OsString> = vec![
            options.binary.get_path()?.into(),
            "--insecure".into(),
            format!("--only={name}").into(),
            format!("--host={}", self.hosts.get_local_host().get_address(Port::Node)).into(),
        ];
        for (option, path) in [
            ("--hosts", &directory.join(HOSTS_FILE_NAME)),
            ("--credentials", &options.credentials),
            ("--data-dir", &directory.join(name)),
        ] {
            command.extend([option.into(), path.into()]);
        }
        command.push("--".into());
        command.extend(options.node_options.iter().map(Into::into));
        let service = Service::new(command, options.output_dir.join(format!("{name}.log")));
        service.start(&["--bootstrap"]).map(|()| service)
    }

    /// Slows `slow_share` of the nodes of each role, rounded at random. Returns this one's slowdown.
    pub fn slow_some_nodes(&self, slow_share: f64) -> f64 {
        let is_slow = |&role: &Role| {
            let key = self.key.derive_key(role as u64);
            self.hosts.find_local_shard(&[role]).is_some_and(|shard| {
                let slow_count = (shard.count as f64 * slow_share + key.get_fraction(0)) as u64;
                Permutation::new(key, shard.count).map_value(shard.index) < slow_count
            })
        };
        let Some(node) = self.node.as_ref().filter(|_| Role::NODE_ROLES.iter().any(is_slow)) else {
            return 0.0;
        };
        let [minimum, maximum] = SLOWDOWN_RANGE;
        let slowdown =
            minimum + (maximum - minimum) * self.key.get_fraction(self.hosts.local_index as u64);
        node.replace_slowdown(slowdown);
        slowdown
    }

    /// Injects the faults that fall on this machine, and returns the events that took place here.
    pub async fn inject_faults(
        &self,
        events: &BTreeMap<u64, Event>,
    ) -> Result<BTreeMap<u64, Event>> {
        let mut local_events = BTreeMap::new();
        for (index, (&second, &event)) in events.iter().enumerate() {
            if let Event::Fault(fault, role) = event {
                sleep_until(Duration::from_secs(second) + FAULT_DELAY).await;
                let Some(service) = self.find_victim(role, index as u64).await else { continue };
                eprintln!("injecting {event}");
                let end_time = Duration::from_secs(second + WINDOW_SECONDS);
                self.apply_fault(service, fault, sleep_until(end_time)).await?;
            }
            local_events.insert(second, event);
        }
        Ok(local_events)
    }

    async fn find_victim(&self, role: Role, event_index: u64) -> Option<&Service> {
        let shard = self.hosts.find_local_shard(&[role])?;
        if role == Role::Etcd {
            let is_leader =
                self.read_metrics(Port::Etcd).await?.get("etcd_server_is_leader") == Some(&1.0);
            return self.etcd.as_ref().filter(|_| is_leader);
        }
        let victim_index = self.key.derive_key(u64::MAX).get_word(event_index) % shard.count;
        self.node.as_ref().filter(|_| shard.index == victim_index)
    }

    async fn apply_fault(
        &self,
        service: &Service,
        fault: Fault,
        end: impl Future<Output = ()>,
    ) -> Result<()> {
        match fault {
            Fault::Kill => {
                service.kill();
                end.await;
                service.start(&[])?;
            }
            Fault::Pause | Fault::Slow => {
                let previous =
                    service.replace_slowdown(if fault == Fault::Pause { 1.0 } else { 0.5 });
                end.await;
                service.replace_slowdown(previous);
            }
            Fault::CutOff => {
                let _rules = FirewallRules::drop_cluster_packets(self.hosts)?;
                end.await;
            }
        }
        Ok(())
    }

    /// Returns the increase of each of the node's counters in each window of `seconds`.
    pub async fn record_counters(
        &self,
        seconds: std::ops::Range<u64>,
    ) -> BTreeMap<u64, BTreeMap<String, f64>> {
        let mut windows = BTreeMap::new();
        if self.node.is_none() {
            return windows;
        }
        let mut previous = self.read_metrics(Port::Http).await.unwrap_or_default();
        for second in seconds.step_by(WINDOW_SECONDS as usize) {
            sleep_until(Duration::from_secs(second + WINDOW_SECONDS)).await;
            let Some(values) = self.read_metrics(Port::Http).await else { continue };
            // A counter falls only when the node restarts, and then counts from 0.
            let compute_increase = |(name, &value): (&String, &f64)| {
                let increase =
                    value - previous.get(name).filter(|&&old| old <= value).unwrap_or(&0.0);
                let family = name.split('{').next()?;
                let is_counter =
                    ["_total", "_sum", "_count"].iter().any(|end| family.ends_with(end));
                (is_counter && increase > 0.0).then(|| (name.clone(), increase))
            };
            windows.insert(second, values.iter().filter_map(compute_increase).collect());
            previous = values;
        }
        windows
    }

    /// Returns `None` if the server does not answer, as during a fault.
    async fn read_metrics(&self, port: Port) -> Option<BTreeMap<String, f64>> {
        let url = format!("http://{}", self.hosts.get_local_host().get_address(port));
        read_metrics(&url).await
    }
}

/// Drops this machine's packets to and from the cluster's ports for as long as it lives.
struct FirewallRules;

impl FirewallRules {
    fn drop_cluster_packets(hosts: &Hosts) -> Result<Self> {
        let ports = (hosts.hosts.iter())
            .flat_map(|host| {
                [Port::Node, Port::Http, Port::Etcd, Port::EtcdPeer].map(|port| host.get_port(port))
            })
            .unique()
            .join(",");
        let chains = [("input", "iif"), ("output", "oif")].map(|(hook, interface)| {
            format!(
                "chain {hook} {{ type filter hook {hook} priority 0; {interface} lo accept; \
                 tcp dport {{ {ports} }} drop; tcp sport {{ {ports} }} drop; }};"
            )
        });
        run_nft(&format!("table {FIREWALL_TABLE} {{ {} }}", chains.join(" ")))?;
        Ok(Self)
    }
}

impl Drop for FirewallRules {
    fn drop(&mut self) {
        if let Err(error) = run_nft(&format!("delete table {FIREWALL_TABLE}")) {
            eprintln!("warning: {error:#}");
        }
    }
}

fn run_nft(command: &str) -> Result<()> {
    let status =
        std::process::Command::new("nft").arg(command).status().context("cannot run nft")?;
    ensure!(status.success(), "`nft {command}` failed ({status}); a cut-off needs root");
    Ok(())
}
