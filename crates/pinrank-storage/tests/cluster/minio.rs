//! A MinIO server on loopback.

use std::io::Write;
use std::process::Stdio;

use pinrank_storage::StorageConfig;
use tempfile::TempDir;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::net::{TcpSocket, TcpStream};
use tokio::process::{Child, Command};

use crate::harness::wait_until;

pub const ACCESS_KEY: &str = "pinrank-test";
pub const SECRET_KEY: &str = "pinrank-test-secret";

pub struct Minio {
    pub address: String,
    _process: Child,
    _directory: TempDir,
    /// The kernel assigns a bound port to no other socket. MinIO can still bind it, because both
    /// sockets set `SO_REUSEADDR` and this one does not listen.
    _port_reservation: TcpSocket,
}

impl Minio {
    /// Returns `None`, and says so, if `minio` is not on PATH.
    pub async fn start() -> Option<Self> {
        let directory = TempDir::new().unwrap();
        std::fs::create_dir_all(directory.path().join("data/photos")).unwrap();
        let socket = TcpSocket::new_v4().unwrap();
        socket.set_reuseaddr(true).unwrap();
        socket.bind(([127, 0, 0, 1], 0).into()).unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let process = Command::new("minio")
            .args(["server", "--quiet", "--address", &address, "--certs-dir", "certs", "data"])
            .current_dir(directory.path())
            .envs([("MINIO_ROOT_USER", ACCESS_KEY), ("MINIO_ROOT_PASSWORD", SECRET_KEY)])
            .envs([
                ("MINIO_UPDATE", "off"),
                ("MINIO_CALLHOME_ENABLE", "off"),
                ("MINIO_BROWSER", "off"),
                ("MINIO_CI_CD", "1"),
            ])
            .stdout(Stdio::null())
            .kill_on_drop(true)
            .spawn();
        let Ok(process) = process else {
            std::io::stderr().write_all(b"SKIPPED: an S3 test; minio is not on PATH\n").unwrap();
            return None;
        };
        let server =
            Self { address, _process: process, _directory: directory, _port_reservation: socket };
        wait_until(async || server.get_health().await.is_ok_and(|reply| reply.contains("200 OK")))
            .await;
        Some(server)
    }

    pub fn configure_store(&self, config: &mut StorageConfig) {
        config.store = "s3://photos/archive".parse().unwrap();
        let variables = [
            ("AWS_ENDPOINT", &format!("http://{}", self.address)[..]),
            ("AWS_ALLOW_HTTP", "true"),
            ("AWS_ACCESS_KEY_ID", ACCESS_KEY),
            ("AWS_SECRET_ACCESS_KEY", SECRET_KEY),
        ];
        config.s3_variables =
            variables.map(|(name, value)| (name.to_owned(), value.to_owned())).into();
    }

    async fn get_health(&self) -> std::io::Result<String> {
        let mut stream = TcpStream::connect(&self.address).await?;
        stream.write_all(b"GET /minio/health/cluster HTTP/1.0\r\nHost: localhost\r\n\r\n").await?;
        let mut reply = String::new();
        stream.read_to_string(&mut reply).await?;
        Ok(reply)
    }
}
