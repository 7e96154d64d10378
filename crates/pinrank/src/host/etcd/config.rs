//! The settings of an etcd member: its command line, its environment and its directory.

use std::fs::{self, File, TryLockError};
use std::io::{self, ErrorKind};
use std::path::{Path, PathBuf};

use anyhow::{Context, Result, bail, ensure};
use itertools::Itertools;
use pinrank_catalog::check_etcd_version;
use tokio::process::Command;

use super::decision::PeerUrl;
use crate::host::credentials::{Credentials, format_flag};
use crate::host::hosts::Address;

const QUOTA_BYTES: u64 = 8 << 30;
/// The releases whose files [`super::wal`] and [`super::database`] read.
const SUPPORTED_VERSIONS: [&str; 3] = ["3.4.", "3.5.", "3.6."];
const SET_ASIDE_DIRECTORY: &str = "set-aside";
const LOG_LEVELS: [&str; 6] = ["debug", "info", "warn", "error", "panic", "fatal"];
/// In milliseconds, and half of etcd's defaults. An election starts after 1 to 2 timeouts, and a split
/// vote doubles that. See journal/etcd-elections.md.
const ELECTION_VARIABLES: [(&str, &str); 2] =
    [("ETCD_HEARTBEAT_INTERVAL", "50"), ("ETCD_ELECTION_TIMEOUT", "500")];
/// These would move the log, replace the flags, or bypass the start decision.
const REFUSED_VARIABLES: [&str; 8] = [
    "ETCD_WAL_DIR",
    "ETCD_CONFIG_FILE",
    "ETCD_FORCE_NEW_CLUSTER",
    "ETCD_UNSAFE_NO_FSYNC",
    "ETCD_DISCOVERY",
    "ETCD_DISCOVERY_SRV",
    "ETCD_MAX_LEARNERS",
    "ETCD_EXPERIMENTAL_MAX_LEARNERS",
];

pub struct MemberConfig {
    pub address: Address,
    pub listen_address: Address,
    pub hosts_path: PathBuf,
    pub lost_members: Vec<Address>,
    pub credentials: Option<Credentials>,
    pub directory: PathBuf,
    pub bootstrap_marker: PathBuf,
    pub is_bootstrap: bool,
    pub is_disk_restored: bool,
}

/// What etcd does if it finds no log.
pub enum InitialCluster {
    /// etcd derives the IDs of the cluster and of its members from `token`, and refuses the
    /// messages of a peer that has another cluster ID.
    New { token: String, urls: Vec<PeerUrl> },
    /// It takes its ID from a running member, whose membership must have these URLs.
    Existing(Vec<PeerUrl>),
}

impl MemberConfig {
    pub fn format_peer_url(&self, address: &Address) -> PeerUrl {
        address.format_peer_url(self.credentials.is_some())
    }

    /// Returns the directory that etcd creates, and that holds all of its data.
    pub fn get_member_directory(&self) -> PathBuf {
        self.directory.join("member")
    }

    pub fn create_command(&self, initial_cluster: &InitialCluster) -> Command {
        let peer_url = self.format_peer_url(&self.address);
        let (state, token, urls) = match initial_cluster {
            InitialCluster::Existing(urls) => ("existing", "unused", urls),
            InitialCluster::New { token, urls } => ("new", token.as_str(), urls),
        };
        // Each member publishes its own name when it starts.
        let mut named_urls = urls.iter().enumerate().map(|(index, url)| {
            let name = if *url == peer_url { self.address.to_string() } else { index.to_string() };
            format!("{name}={url}")
        });
        let has_tls = self.credentials.is_some();
        let mut command = Command::new("etcd");
        command.arg(format_flag("--data-dir", &self.directory)).args([
            format!("--name={}", self.address),
            format!("--initial-cluster={}", named_urls.join(",")),
            format!("--initial-cluster-state={state}"),
            format!("--initial-cluster-token={token}"),
            format!("--listen-client-urls={}", self.listen_address.format_client_url(has_tls)),
            format!("--advertise-client-urls={}", self.address.format_client_url(has_tls)),
            format!("--listen-peer-urls={}", self.format_peer_url(&self.listen_address)),
            format!("--initial-advertise-peer-urls={peer_url}"),
            format!("--quota-backend-bytes={QUOTA_BYTES}"),
        ]);
        command.args(["--snapshot-count=10000", "--pre-vote", "--enable-grpc-gateway=false"]);
        // The check refuses a new learner while any voter is down, although a learner has no vote.
        command.args(["--logger=zap", "--strict-reconfig-check=false"]);
        if let Some(credentials) = &self.credentials {
            for prefix in ["--", "--peer-"] {
                let names = ["trusted-ca-file", "cert-file", "key-file"];
                command.arg(format!("{prefix}client-cert-auth"));
                command.args(credentials.format_flags(prefix, names));
            }
            // The source address of a connection differs from the host's name behind NAT or with
            // several interfaces. Every certificate of the authority has full control anyway.
            command.arg("--experimental-peer-skip-client-san-verification");
        }
        // etcd checks the ratio of the two, so setting one restores its own default for the other.
        if ELECTION_VARIABLES.iter().all(|(name, _)| std::env::var_os(name).is_none()) {
            command.envs(ELECTION_VARIABLES);
        }
        // At level warn, etcd logs a line for every hedged read that a node cancels.
        if std::env::var_os("ETCD_LOG_LEVEL").is_none() {
            command.env("ETCD_LOG_LEVEL", "error");
        }
        command
    }

    /// Refuses settings with which etcd would fail only after its data has been set aside.
    pub async fn validate(&self) -> Result<()> {
        let output = Command::new("etcd").arg("--version").output().await;
        let output = output.context("cannot run etcd, which must be on PATH")?.stdout;
        let output = String::from_utf8_lossy(&output);
        let version = output.split_whitespace().nth(2).unwrap_or_default();
        ensure!(
            SUPPORTED_VERSIONS.iter().any(|prefix| version.starts_with(prefix)),
            "etcd version '{version}' is not supported; install 3.4, 3.5 or 3.6"
        );
        check_etcd_version(version)?;
        self.validate_environment().await?;

        let directory = self.directory.display();
        let is_usable = self.directory.is_dir() || self.directory.symlink_metadata().is_err();
        ensure!(is_usable, "the etcd directory {directory} is a file or a dangling symbolic link");
        for path in ["member", "member/wal", "member/snap"].map(|name| self.directory.join(name)) {
            let is_link = path.is_symlink();
            ensure!(!is_link, "{} is a symbolic link; use --etcd-dir instead", path.display());
        }
        if self.directory.is_dir() {
            self.lock_directory()?;
        }
        Ok(())
    }

    /// Creates and locks the directory. etcd's own locks do not prevent renaming its files.
    pub fn lock_directory(&self) -> Result<File> {
        let directory = self.directory.display();
        let lock = fs::create_dir_all(&self.directory).and_then(|()| File::open(&self.directory));
        let lock = lock.with_context(|| format!("cannot create {directory}"))?;
        // Some network file systems cannot lock a directory.
        let is_in_use = matches!(lock.try_lock(), Err(TryLockError::WouldBlock));
        ensure!(!is_in_use, "another host is using the etcd directory {directory}");
        Ok(lock)
    }

    /// Returns a command that starts this member as a new cluster of one.
    pub(super) fn create_trial_command(&self) -> Command {
        let urls = vec![self.format_peer_url(&self.address)];
        self.create_command(&InitialCluster::New { token: "trial".to_owned(), urls })
    }

    async fn validate_environment(&self) -> Result<()> {
        let mut command = self.create_trial_command();
        let flag_variables = command.as_std().get_args().map(|argument| {
            let argument = argument.to_string_lossy();
            let flag = argument.split('=').next().unwrap_or_default().trim_start_matches('-');
            format!("ETCD_{}", flag.to_uppercase().replace('-', "_"))
        });
        for name in flag_variables.chain(REFUSED_VARIABLES.map(str::to_owned)) {
            if std::env::var_os(&name).is_some_and(|value| !value.is_empty()) {
                let hint = if name.ends_with("_DIR") { ", and use --etcd-dir" } else { "" };
                bail!("{name} conflicts with the etcd settings of `pinrank host`; unset it{hint}");
            }
        }
        if let Some(level) = std::env::var_os("ETCD_LOG_LEVEL").filter(|level| !level.is_empty()) {
            let is_valid = LOG_LEVELS.iter().any(|name| level == *name);
            ensure!(is_valid, "ETCD_LOG_LEVEL {level:?} is not one of {LOG_LEVELS:?}");
        }
        // etcd has no dry run. It checks its settings first, and then stops at this directory.
        command.envs([("ETCD_LOG_LEVEL", "warn"), ("ETCD_LOG_OUTPUTS", "stderr")]);
        let output = command.arg("--data-dir=/dev/null").output().await?.stderr;
        let output = String::from_utf8_lossy(&output);
        match output.lines().find(|line| line.contains("failed to verify flags")) {
            Some(line) => bail!("etcd refuses its flags or an ETCD_* variable: {line}"),
            None => self.check_variables_by_trial().await,
        }
    }

    /// Moves the member's data out of etcd's way, atomically. `directory` may be a symbolic link or
    /// a mount point.
    ///
    /// `first` stays until a replacement is verified. `last` holds the newest replacement that was
    /// not, which bounds the disk space when etcd keeps failing.
    pub fn set_data_aside(&self) -> io::Result<()> {
        if !self.get_member_directory().try_exists()? {
            return Ok(());
        }
        let parent = self.directory.join(SET_ASIDE_DIRECTORY);
        fs::create_dir_all(&parent)?;
        let path = parent.join(if parent.join("first").try_exists()? { "last" } else { "first" });
        self.delete_directory(&path)?;
        fs::rename(self.get_member_directory(), &path)?;
        tracing::info!(
            "moved the etcd data to {} until its replacement is verified",
            path.display()
        );
        [&parent, &self.directory].into_iter().try_for_each(|path| File::open(path)?.sync_all())
    }

    pub fn delete_set_aside_data(&self) -> io::Result<()> {
        self.delete_directory(&self.directory.join(SET_ASIDE_DIRECTORY))
    }

    /// Renames `path` first, so that a crash leaves no partial directory under its name.
    fn delete_directory(&self, path: &Path) -> io::Result<()> {
        let discarded_directory = self.directory.join("discarded");
        ignore_missing_file(fs::remove_dir_all(&discarded_directory))?;
        ignore_missing_file(fs::rename(path, &discarded_directory))?;
        File::open(&self.directory)?.sync_all()?;
        ignore_missing_file(fs::remove_dir_all(&discarded_directory))
    }

    /// Keeps a cluster that has lost all of its disks from starting again as an empty one.
    pub fn consume_bootstrap_marker(&self) -> io::Result<()> {
        ignore_missing_file(fs::remove_file(&self.bootstrap_marker).and_then(|()| {
            File::open(self.bootstrap_marker.parent().unwrap_or(Path::new(".")))?.sync_all()
        }))
    }
}

pub(super) fn ignore_missing_file(result: io::Result<()>) -> io::Result<()> {
    result.or_else(|error| if error.kind() == ErrorKind::NotFound { Ok(()) } else { Err(error) })
}
