//! A cluster started by `pinrank host`, with TLS, real etcd and real MinIO.

use std::fs::{self, File};
use std::io::Write;
use std::net::{TcpListener, UdpSocket};
use std::path::PathBuf;
use std::sync::LazyLock;
use std::sync::atomic::{AtomicU16, Ordering};

use anyhow::{Context, Result, ensure};
use pinrank_catalog::{Catalog, CatalogConfig, CatalogTls};
use pinrank_client::{Client, ClientOptions, ClientTls};
use pinrank_core::TokenId;
use pinrank_rpc::{Role, Secret};
use pinrank_storage::StorageConfig;
use rustix::process::{Pid, Signal, kill_process, kill_process_group};
use tempfile::TempDir;
use tokio::process::{Child, Command};

use crate::harness::*;
use crate::minio::Minio;

/// Connections to it come from 127.0.0.1, which the hosts' certificates do not name.
pub const HOST: &str = "127.0.0.2";
pub const HOST_COUNT: usize = 4;
const MEMBER_COUNT: usize = 3;
const PORTS_PER_HOST: u16 = 4;

/// Hosts with all node roles, of which the first `member_count` are etcd members.
pub struct Deployment {
    directory: TempDir,
    member_count: usize,
    ports: Vec<u16>,
    _port_locks: Vec<Vec<UdpSocket>>,
    /// Each process leads its own process group.
    hosts: Vec<Option<Child>>,
    storage: StorageConfig,
}

impl Deployment {
    /// Returns `None`, and reports the skipped test, if a program is missing.
    pub async fn start(minio: Option<&Minio>) -> Result<Option<Self>> {
        Self::start_with_members(MEMBER_COUNT, minio).await
    }

    pub async fn start_with_members(
        member_count: usize,
        minio: Option<&Minio>,
    ) -> Result<Option<Self>> {
        let Some(mut deployment) = Self::create(member_count, minio).await? else {
            return Ok(None);
        };
        deployment.start_all_hosts(&["--bootstrap"]).await?;
        Ok(Some(deployment))
    }

    /// Writes the hosts file and the credentials, and starts nothing.
    pub async fn create(member_count: usize, minio: Option<&Minio>) -> Result<Option<Self>> {
        for program in ["etcd", "etcdctl", "pgrep"] {
            if Command::new(program).arg("--help").output().await.is_err() {
                return report_skipped_test(&format!("{program} is not on PATH")).map(|()| None);
            }
        }
        let (directory, host_count) = (tempfile::tempdir()?, member_count.max(HOST_COUNT));
        let (ports, _port_locks): (Vec<_>, _) = (0..host_count).map(|_| find_free_ports()).unzip();
        let format_host = |(index, port)| {
            format!(
                "{HOST}:{port} coordinator,search,fetch{}\n",
                if index < member_count { ",etcd" } else { "" }
            )
        };
        fs::write(
            directory.path().join("hosts"),
            String::from_iter(ports.iter().enumerate().map(format_host)),
        )?;
        let mut storage = StorageConfig::new(PathBuf::new(), "none".parse()?);
        minio.inspect(|minio| minio.configure_store(&mut storage));
        let hosts = (0..host_count).map(|_| None).collect();
        let deployment = Self { directory, member_count, ports, _port_locks, hosts, storage };
        run_command(deployment.create_command("create-credentials").args(["hosts", "credentials"]))
            .await?;
        Ok(Some(deployment))
    }

    pub async fn start_all_hosts(&mut self, options: &[&str]) -> Result<()> {
        (0..self.hosts.len()).try_for_each(|index| self.start_host(index, options))?;
        for index in 0..self.hosts.len() {
            self.wait_for_host(index).await;
        }
        Ok(())
    }

    pub fn create_command(&self, subcommand: &str) -> Command {
        let mut command = Command::new(env!("CARGO_BIN_EXE_pinrank"));
        command
            .args(["host", subcommand])
            .current_dir(&self.directory)
            .envs(self.storage.s3_variables.clone());
        command
    }

    fn create_host_command(&self, subcommand: &str) -> Command {
        let mut command = self.create_command(subcommand);
        command.arg("--hosts=hosts");
        command.arg(format!("--credentials=credentials/hosts/{HOST}"));
        command
    }

    pub fn get_hosts_path(&self) -> PathBuf {
        self.directory.path().join("hosts")
    }

    /// Starts only the etcd members of these hosts, and waits until they vote.
    pub async fn start_voters(&mut self, indexes: &[usize], options: &[&str]) -> Result<()> {
        let options = [&["--only=etcd"], options].concat();
        indexes.iter().try_for_each(|&index| self.start_host(index, &options))?;
        for &index in indexes {
            self.wait_for_log(index, "is a voter").await;
        }
        Ok(())
    }

    /// Waits until every member in the hosts file answers a linearizable read.
    pub async fn wait_for_etcd_health(&self) {
        wait_until(async || self.run_etcdctl(&["endpoint", "health"]).await.is_ok()).await;
    }

    pub fn get_data_directory(&self, index: usize) -> PathBuf {
        self.directory.path().join(format!("host-{index}"))
    }

    pub fn create_start_command(&self, index: usize, options: &[&str]) -> Command {
        let mut command = self.create_host_command("start");
        command
            .arg(format!("--host={}", self.get_endpoint(index, 0)))
            .arg(format!("--store={}", self.storage.store))
            .arg("--data-dir")
            .arg(self.get_data_directory(index))
            .args(options)
            .args((!options.contains(&"--")).then_some("--"))
            .arg("--search-threads=1");
        command
    }

    pub fn start_host(&mut self, index: usize, options: &[&str]) -> Result<()> {
        let log = File::create(self.get_data_directory(index).with_extension("log"))?;
        let mut command = self.create_start_command(index, options);
        self.hosts[index] =
            Some(command.stdout(log.try_clone()?).stderr(log).process_group(0).spawn()?);
        Ok(())
    }

    /// Returns the output of a host since its last start.
    pub fn read_log(&self, index: usize) -> String {
        fs::read_to_string(self.get_data_directory(index).with_extension("log")).unwrap_or_default()
    }

    pub async fn wait_for_log(&self, index: usize, text: &str) {
        wait_until(async || self.read_log(index).contains(text)).await;
    }

    pub async fn wait_for_host(&self, index: usize) {
        self.wait_for_log(index, "node started").await;
        if index < self.member_count {
            self.wait_for_log(index, "is a voter").await;
        }
    }

    pub fn send_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let process_id =
            self.hosts[index].as_ref().and_then(|host| Pid::from_raw(host.id()? as i32));
        Ok(kill_process_group(process_id.context("the host is not running")?, signal)?)
    }

    /// Lists the IDs of a host's processes whose whole names match `pattern`.
    pub async fn list_process_ids(&self, index: usize, pattern: &str) -> Result<Vec<i32>> {
        let group_id = self.hosts[index].as_ref().and_then(Child::id).context("no such host")?;
        let arguments = ["-x", "-g", &group_id.to_string(), pattern];
        let output = run_command(Command::new("pgrep").args(arguments)).await?;
        Ok(output.lines().map(str::parse).collect::<Result<_, _>>()?)
    }

    /// Signals only the etcd member of a host.
    pub async fn send_etcd_signal(&self, index: usize, signal: Signal) -> Result<()> {
        let process_id = Pid::from_raw(self.list_process_ids(index, "etcd").await?[0]);
        Ok(kill_process(process_id.context("etcd is not running")?, signal)?)
    }

    /// Sends SIGTERM only to `pinrank host`, as systemd does, and waits for its exit.
    pub async fn stop_host(&mut self, index: usize) -> Result<()> {
        let mut host = self.hosts[index].take().context("the host is not running")?;
        let process_id = host.id().and_then(|id| Pid::from_raw(id as i32));
        kill_process(process_id.context("the host has exited")?, Signal::TERM)?;
        ensure!(host.wait().await?.success(), "host {index} failed");
        Ok(())
    }

    pub async fn kill_hosts(&mut self, indexes: &[usize]) -> Result<()> {
        indexes.iter().try_for_each(|&index| self.send_signal(index, Signal::KILL))?;
        for &index in indexes {
            self.hosts[index].take().unwrap().wait().await?;
            wait_until(async || are_ports_free(self.ports[index])).await;
        }
        Ok(())
    }

    pub async fn run_etcdctl(&self, arguments: &[&str]) -> Result<String> {
        run_command(self.create_host_command("etcdctl").arg("--").args(arguments)).await
    }

    pub async fn find_leader(&self) -> Result<usize> {
        let statuses = self.run_etcdctl(&["endpoint", "status"]).await?;
        statuses
            .lines()
            .position(|line| line.contains(", true, false, "))
            .context("etcd has no leader")
    }

    pub fn get_credentials_directory(&self) -> PathBuf {
        self.directory.path().join("credentials/hosts").join(HOST)
    }

    /// Returns `HOST:PORT` for one of the four ports of a host.
    pub fn get_endpoint(&self, index: usize, port_offset: u16) -> String {
        format!("{HOST}:{}", self.ports[index] + port_offset)
    }

    pub fn get_catalog_tls(&self) -> CatalogTls {
        let directory = self.get_credentials_directory();
        CatalogTls {
            ca_path: directory.join("ca.pem"),
            certificate_path: Some(directory.join("host.pem")),
            key_path: Some(directory.join("host.key")),
        }
    }

    pub async fn connect_catalog(&self) -> Result<Catalog> {
        let endpoints =
            Vec::from_iter((0..self.member_count).map(|index| self.get_endpoint(index, 2)));
        let config = CatalogConfig::parse_url(&format!("etcd://{}", endpoints.join(",")))?;
        Ok(Catalog::connect(CatalogConfig { tls: Some(self.get_catalog_tls()), ..config }).await?)
    }

    pub async fn connect_client(&self) -> Result<Client> {
        let credentials = self.directory.path().join("credentials");
        let secret = Secret::from_text(&fs::read_to_string(credentials.join("secret"))?)?;
        let tls = Some(ClientTls::load(Some(&credentials.join("ca.pem")))?);
        let options = ClientOptions {
            tls,
            ..ClientOptions::new(secret.create_token(Role::Admin, TokenId::generate()))
        };
        let urls = run_command(&mut self.create_host_command("urls")).await?;
        Ok(Client::connect(&Vec::from_iter(urls.trim().split(',')), options).await?)
    }
}

impl Drop for Deployment {
    fn drop(&mut self) {
        for index in 0..self.hosts.len() {
            self.send_signal(index, Signal::KILL).ok();
            // The test harness shows this output only after a failure.
            println!("log of host {index}:\n{}", self.read_log(index));
        }
    }
}

pub fn report_skipped_test(cause: &str) -> Result<()> {
    // Unlike `eprintln!`, this is not captured by the test harness.
    Ok(writeln!(std::io::stderr(), "SKIPPED: a deployment test; {cause}")?)
}

pub async fn run_command(command: &mut Command) -> Result<String> {
    let output = command.output().await?;
    ensure!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
    Ok(String::from_utf8(output.stdout)?)
}

fn are_ports_free(first_port: u16) -> bool {
    (first_port..first_port + PORTS_PER_HOST).all(|port| TcpListener::bind((HOST, port)).is_ok())
}

/// Stays above the ports of `cluster up --port 0` and below the ephemeral range, so that nothing
/// takes the ports of a stopped host. The UDP sockets reserve them against other test processes.
fn find_free_ports() -> (u16, Vec<UdpSocket>) {
    static NEXT_PORT: LazyLock<AtomicU16> =
        LazyLock::new(|| rand::random_range(32_000..32_600).into());
    loop {
        let first_port = NEXT_PORT.fetch_add(PORTS_PER_HOST, Ordering::Relaxed);
        let ports = first_port..first_port + PORTS_PER_HOST;
        if let Ok(locks) = ports.map(|port| UdpSocket::bind((HOST, port))).collect()
            && are_ports_free(first_port)
        {
            return (first_port, locks);
        }
    }
}
