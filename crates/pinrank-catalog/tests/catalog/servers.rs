//! Catalog servers on loopback, and shared assertions.

use std::fmt::Debug;
use std::io::Write;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::path::Path;
use std::process::Stdio;
use std::sync::atomic::{AtomicU8, Ordering};
use std::time::Duration;

use futures::StreamExt;
use pinrank_catalog::*;
use pinrank_core::{ErrorCode, Result};
use rustix::process::{Pid, Signal, kill_process};
use tempfile::TempDir;
use tokio::process::{Child, Command};
use tokio::time::{sleep, timeout};

const TEST_TIMEOUT: Duration = Duration::from_secs(30);
static NEXT_CLUSTER_NUMBER: AtomicU8 = AtomicU8::new(100);

#[track_caller]
pub fn assert_error<T>(result: Result<T>, expected_code: ErrorCode, expected_text: &str) {
    let error = result.err().expect("the call must fail");
    assert!(error.code == expected_code && error.message.contains(expected_text), "{error}");
}

pub async fn retry_until_ok<T, E: Debug>(mut call: impl AsyncFnMut() -> Result<T, E>) -> T {
    let start = tokio::time::Instant::now();
    loop {
        match call().await {
            Ok(value) => return value,
            Err(error) => assert!(start.elapsed() < TEST_TIMEOUT, "{error:?}"),
        }
        sleep(Duration::from_millis(10)).await;
    }
}

pub async fn receive_events(updates: &mut WatchStream, last_revision: Revision) -> Vec<Event> {
    let mut events: Vec<Event> = Vec::new();
    while events.last().is_none_or(|event| event.revision() < last_revision) {
        match timeout(TEST_TIMEOUT, updates.next()).await {
            Ok(Some(WatchUpdate::Events(batch))) => events.extend(batch),
            other => panic!("expected events, received {other:?}"),
        }
    }
    events
}

pub fn create_credential() -> Credential {
    Credential { user: "root".into(), password: "test-password".into() }
}

pub fn create_node(index: u16, roles: Roles) -> NodeInfo {
    let id = pinrank_core::NodeId(u128::from(index).to_be_bytes());
    let address = format!("127.0.0.1:{index}");
    NodeInfo {
        id,
        http_url: format!("http://{address}"),
        address,
        roles,
        search_group: None,
        zone: None,
    }
}

pub async fn start_embedded(path: &Path, port: u16) -> Result<EmbeddedServer> {
    EmbeddedServer::start(path, (Ipv4Addr::LOCALHOST, port).into(), create_credential()).await
}

/// The members are killed on drop.
pub struct EtcdCluster {
    pub config: CatalogConfig,
    members: Vec<(Command, Child)>,
    pub directory: TempDir,
}

impl EtcdCluster {
    /// Returns `None`, and reports the skipped test, if etcd is not installed.
    pub fn start(member_count: usize, scheme: &str, arguments: &[String]) -> Option<Self> {
        let path = std::env::var_os("PATH").unwrap_or_default();
        let is_installed = |name| std::env::split_paths(&path).any(|path| path.join(name).exists());
        if !is_installed("etcd") || !is_installed("etcdctl") {
            let test = std::thread::current().name().unwrap_or_default().to_owned();
            // Unlike `eprintln!`, this is not captured by the test harness.
            let _ = writeln!(std::io::stderr(), "SKIPPED: {test}; etcd or etcdctl is not on PATH");
            return None;
        }
        let directory = tempfile::tempdir().unwrap();
        // The ports are free until etcd binds them, so only an address of its own keeps other tests'
        // servers and clients away. The TLS test's certificate names 127.0.0.1.
        let [.., high, low] = std::process::id().to_be_bytes();
        let ip = match scheme {
            "http" => {
                Ipv4Addr::new(127, high, low, NEXT_CLUSTER_NUMBER.fetch_add(1, Ordering::Relaxed))
            }
            _ => Ipv4Addr::LOCALHOST,
        };
        let listeners =
            Vec::from_iter((0..2 * member_count).map(|_| TcpListener::bind((ip, 0)).unwrap()));
        let mut endpoints: Vec<_> =
            listeners.into_iter().map(|socket| socket.local_addr().unwrap().to_string()).collect();
        let peers = endpoints.split_off(member_count);
        let peer_urls =
            peers.iter().enumerate().map(|(index, peer)| format!("m{index}=http://{peer}"));
        let initial_cluster = Vec::from_iter(peer_urls).join(",");
        let start_member = |index: usize| {
            let mut command = Command::new("etcd");
            command
                .current_dir(&directory)
                .arg(format!("--name=m{index}"))
                .arg(format!("--listen-client-urls={scheme}://{}", endpoints[index]))
                .arg(format!("--advertise-client-urls={scheme}://{}", endpoints[index]))
                .arg(format!("--listen-peer-urls=http://{}", peers[index]))
                .arg(format!("--initial-advertise-peer-urls=http://{}", peers[index]))
                .arg(format!("--initial-cluster={initial_cluster}"))
                .args(arguments)
                .stdout(Stdio::null())
                .stderr(Stdio::null())
                .kill_on_drop(true);
            let child = command.spawn().unwrap();
            (command, child)
        };
        let members = (0..member_count).map(start_member).collect();
        let config = CatalogConfig {
            endpoints,
            credential: None,
            tls: None,
            member_ttl: CatalogConfig::DEFAULT_MEMBER_TTL,
            may_use_proxy: true,
        };
        Some(Self { config, members, directory })
    }

    pub async fn connect_client(&self) -> Catalog {
        retry_until_ok(async || Catalog::connect(self.config.clone()).await).await
    }

    /// Connects with the member at `member_index` as the only seed.
    pub async fn connect_through(&self, member_index: usize) -> Catalog {
        let endpoints = vec![self.config.endpoints[member_index].clone()];
        let config = CatalogConfig { endpoints, ..self.config.clone() };
        retry_until_ok(async || Catalog::connect(config.clone()).await).await
    }

    pub async fn run_etcdctl(&self, arguments: &[&str]) -> Vec<u8> {
        let endpoints = format!("--endpoints={}", self.config.endpoints.join(","));
        let output = Command::new("etcdctl").arg(endpoints).args(arguments).output().await.unwrap();
        assert!(output.status.success(), "{}", String::from_utf8_lossy(&output.stderr));
        output.stdout
    }

    pub async fn find_leader(&self) -> usize {
        let output = self.run_etcdctl(&["endpoint", "status", "--write-out=json"]).await;
        let members: Vec<serde_json::Value> = serde_json::from_slice(&output).unwrap();
        let mut statuses = members.iter().map(|member| &member["Status"]);
        statuses.position(|status| status["leader"] == status["header"]["member_id"]).unwrap()
    }

    pub fn list_process_ids(&self) -> Vec<u32> {
        self.members.iter().map(|(_, child)| child.id().unwrap()).collect()
    }

    pub fn send_signal(&self, member_index: usize, signal: Signal) {
        let process_id = Pid::from_raw(self.list_process_ids()[member_index] as i32).unwrap();
        kill_process(process_id, signal).unwrap();
    }

    pub async fn kill_member(&mut self, member_index: usize) {
        self.members[member_index].1.kill().await.unwrap();
    }

    /// Restarts a member with its client port at `endpoint`. It advertises the same address as before.
    pub async fn move_client_port(&mut self, member_index: usize, endpoint: &str) {
        self.members[member_index].0.arg(format!("--listen-client-urls=http://{endpoint}"));
        self.restart_member(member_index).await;
    }

    /// Restarts a member with a client port that it has never advertised.
    pub async fn advertise_new_port(&mut self, member_index: usize) {
        let old_address: SocketAddr = self.config.endpoints[member_index].parse().unwrap();
        let listener = TcpListener::bind((old_address.ip(), 0));
        let endpoint = listener.unwrap().local_addr().unwrap().to_string();
        self.members[member_index].0.arg(format!("--advertise-client-urls=http://{endpoint}"));
        self.move_client_port(member_index, &endpoint).await;
        self.config.endpoints[member_index] = endpoint;
    }

    pub async fn restart_member(&mut self, member_index: usize) {
        self.kill_member(member_index).await;
        let (command, child) = &mut self.members[member_index];
        *child = command.spawn().unwrap();
    }
}
