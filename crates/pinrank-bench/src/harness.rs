//! Starts `pinrank cluster up`, and kills, pauses and restarts its nodes.

use std::ffi::OsStr;
use std::fs::File;
use std::path::{Path, PathBuf};
use std::process::Stdio;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;
use pinrank_catalog::{Catalog, CatalogConfig, Credential};
use pinrank_client::{Client, ClientOptions, ClientTls};
use serde::Deserialize;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const START_TIMEOUT: Duration = Duration::from_secs(120);
const EXIT_TIMEOUT: Duration = Duration::from_secs(30);
const POLL_INTERVAL: Duration = Duration::from_millis(10);

/// The contents of `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct Manifest {
    /// An admin token.
    pub token: String,
    /// The authority that signed the nodes' certificates.
    pub tls_ca: Option<PathBuf>,
    /// The nodes.
    pub nodes: Vec<ManifestNode>,
}

/// One node in `cluster.json`.
#[derive(Clone, Deserialize)]
pub struct ManifestNode {
    /// The present process, or `None` after [`ClusterHarness::kill_node`].
    pub pid: Option<u32>,
    /// The URL for clients.
    pub flight: String,
    /// The URL of the HTTP interface.
    pub http: String,
    /// The node's data directory.
    pub data_dir: PathBuf,
    /// The program and the arguments that restart the node.
    pub command: Vec<String>,
}

/// A local cluster of separate processes. Dropping it kills them.
pub struct ClusterHarness {
    supervisor: Child,
    manifest: Manifest,
    /// The process of each node that this harness has restarted.
    restarted_nodes: Vec<Option<Child>>,
}

impl ClusterHarness {
    /// Runs the `pinrank` executable at `binary` on free ports, and waits until all nodes serve.
    /// `extra_options` are passed to `cluster up`. An existing `data_directory` is reopened.
    pub async fn start(
        binary: &Path,
        data_directory: &Path,
        node_count: usize,
        extra_options: &[impl AsRef<OsStr>],
    ) -> Result<Self> {
        let manifest_path = data_directory.join("cluster.json");
        // A cluster that was killed leaves its manifest behind.
        let stale_manifest = std::fs::read(&manifest_path).ok();
        let mut supervisor = Command::new(binary)
            .args(["cluster", "up", "--port=0", &format!("--nodes={node_count}"), "--data-dir"])
            .arg(data_directory)
            .args(extra_options)
            // Hides the cluster from the user's client commands.
            .env("XDG_STATE_HOME", std::path::absolute(data_directory)?)
            .stdin(Stdio::null())
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn()
            .with_context(|| format!("cannot run {}", binary.display()))?;
        let read_manifest = || async {
            std::fs::read(&manifest_path)
                .ok()
                .filter(|bytes| Some(bytes) != stale_manifest.as_ref())
        };
        let bytes = wait_for_startup(&mut supervisor, read_manifest)
            .await
            .context("`cluster up` failed")?;
        let manifest: Manifest = serde_json::from_slice(&bytes)?;
        Ok(Self {
            supervisor,
            restarted_nodes: manifest.nodes.iter().map(|_| None).collect(),
            manifest,
        })
    }

    /// Returns the token and the nodes.
    pub fn manifest(&self) -> &Manifest {
        &self.manifest
    }

    /// Connects to all nodes with the admin token.
    pub async fn connect(&self) -> Result<Client> {
        self.connect_to_nodes(0..self.manifest.nodes.len()).await
    }

    /// Connects with only the nodes at `indexes` as coordinators.
    pub async fn connect_to_nodes(
        &self,
        indexes: impl IntoIterator<Item = usize>,
    ) -> Result<Client> {
        let Manifest { token, tls_ca, nodes } = &self.manifest;
        let urls: Vec<_> = indexes.into_iter().map(|index| nodes[index].flight.clone()).collect();
        let tls = tls_ca.as_deref().map(|path| ClientTls::load(Some(path))).transpose()?;
        Ok(Client::connect(&urls, ClientOptions { tls, ..ClientOptions::new(token) }).await?)
    }

    /// Sends SIGSTOP to a node.
    pub fn pause_node(&self, index: usize) -> Result<()> {
        send_signal(self.manifest.nodes[index].pid, Some(Signal::SIGSTOP))
    }

    /// Sends SIGCONT to a node.
    pub fn resume_node(&self, index: usize) -> Result<()> {
        send_signal(self.manifest.nodes[index].pid, Some(Signal::SIGCONT))
    }

    /// Sends SIGKILL to a node, and waits until it has exited.
    pub async fn kill_node(&mut self, index: usize) -> Result<()> {
        self.end_node(index, Signal::SIGKILL).await
    }

    /// Sends SIGTERM to a node, and waits until it has exited.
    pub async fn terminate_node(&mut self, index: usize) -> Result<()> {
        self.end_node(index, Signal::SIGTERM).await
    }

    /// Starts an ended node on its old ports, and waits until it accepts a client.
    pub async fn restart_node(&mut self, index: usize) -> Result<()> {
        self.restart_nodes(&[index]).await
    }

    /// Starts all of `indexes` before it waits for any, as a cluster without a running node needs.
    pub async fn restart_nodes(&mut self, indexes: &[usize]) -> Result<()> {
        let children = indexes.iter().map(|&index| self.spawn_node(index));
        for (&index, mut child) in std::iter::zip(indexes, children.collect::<Result<Vec<_>>>()?) {
            let connect = || async { self.connect_to_nodes([index]).await.ok() };
            let log_path = self.manifest.nodes[index].data_dir.with_extension("log");
            wait_for_startup(&mut child, connect).await.with_context(|| {
                format!("node {index} did not restart; its log is {}", log_path.display())
            })?;
            self.manifest.nodes[index].pid = child.id();
            self.restarted_nodes[index] = Some(child);
        }
        Ok(())
    }

    fn spawn_node(&self, index: usize) -> Result<Child> {
        let ManifestNode { pid, command, data_dir, .. } = &self.manifest.nodes[index];
        ensure!(pid.is_none(), "node {index} is still running");
        let log = File::options().create(true).append(true).open(data_dir.with_extension("log"))?;
        Ok(Command::new(&command[0])
            .args(&command[1..])
            .stdin(Stdio::null())
            .stdout(log.try_clone()?)
            .stderr(log)
            .kill_on_drop(true)
            .spawn()?)
    }

    /// Stops all processes, and waits until they have exited.
    pub async fn stop(mut self) -> Result<()> {
        for child in self.restarted_nodes.iter_mut().flatten() {
            child.kill().await?;
        }
        send_signal(self.supervisor.id(), Some(Signal::SIGTERM))?;
        timeout(EXIT_TIMEOUT, self.supervisor.wait())
            .await
            .context("`cluster up` did not exit")??;
        Ok(())
    }

    /// Sends SIGKILL to every running node and to the catalog, and waits until they have exited.
    pub async fn kill_all_processes(mut self) -> Result<()> {
        while let Some(index) = self.manifest.nodes.iter().position(|node| node.pid.is_some()) {
            self.kill_node(index).await?;
        }
        Ok(self.supervisor.kill().await?)
    }

    async fn end_node(&mut self, index: usize, signal: Signal) -> Result<()> {
        let pid = self.manifest.nodes[index].pid.take();
        send_signal(pid, Some(signal))?;
        let wait_for_exit = async {
            match self.restarted_nodes[index].take() {
                Some(mut child) => drop(child.wait().await),
                // The supervisor reaps its own children.
                None => {
                    while send_signal(pid, None).is_ok() {
                        sleep(POLL_INTERVAL).await;
                    }
                }
            }
        };
        timeout(EXIT_TIMEOUT, wait_for_exit)
            .await
            .with_context(|| format!("node {index} did not exit on {signal}"))
    }

    /// Connects to the embedded catalog with the arguments of a node.
    pub async fn connect_catalog(&self) -> Result<Catalog> {
        let get_argument = |prefix: &str| {
            let mut arguments = self.manifest.nodes[0].command.iter();
            let value = arguments.find_map(|argument| argument.strip_prefix(prefix));
            value.with_context(|| format!("the nodes have no argument {prefix}"))
        };
        let password = std::fs::read_to_string(get_argument("--catalog-password-file=")?)?;
        let user = get_argument("--catalog-user=")?.to_owned();
        let credential = Some(Credential { user, password: password.trim().to_owned() });
        let config = CatalogConfig::parse_url(get_argument("--catalog=")?)?;
        Ok(Catalog::connect(CatalogConfig { credential, ..config }).await?)
    }
}

/// Without a `signal`, only checks that the process exists.
fn send_signal(pid: Option<u32>, signal: Option<Signal>) -> Result<()> {
    let pid = pid.context("the process is not running")?;
    kill(Pid::from_raw(pid.try_into()?), signal)
        .with_context(|| format!("cannot send {signal:?} to process {pid}"))
}

/// Calls `poll` until it returns a value, and fails if `child` exits first.
async fn wait_for_startup<T, F: Future<Output = Option<T>>>(
    child: &mut Child,
    poll: impl Fn() -> F,
) -> Result<T> {
    let wait = async {
        loop {
            if let Some(value) = poll().await {
                return Ok(value);
            }
            if let Some(status) = child.try_wait()? {
                bail!("the process exited ({status})");
            }
            sleep(POLL_INTERVAL).await;
        }
    };
    timeout(START_TIMEOUT, wait)
        .await
        .with_context(|| format!("not ready after {START_TIMEOUT:?}"))?
}
