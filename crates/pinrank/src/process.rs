//! Signals, resource limits and the state directory of this process.

use std::fs::DirBuilder;
use std::os::unix::fs::DirBuilderExt;
use std::path::PathBuf;

use anyhow::{Context, Result};
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use tokio::signal::unix::{SignalKind, signal};

/// Ends a command that has printed its result with this exit status, and without an error message.
#[derive(Debug)]
pub struct ExitStatus(pub u8);

impl std::fmt::Display for ExitStatus {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        write!(formatter, "exit status {}", self.0)
    }
}

impl std::error::Error for ExitStatus {}

/// Installs handlers for SIGINT and SIGTERM, and returns a future that completes on either.
pub fn listen_for_stop_signal() -> std::io::Result<impl Future<Output = ()>> {
    let (mut interrupt, mut terminate) =
        (signal(SignalKind::interrupt())?, signal(SignalKind::terminate())?);
    Ok(async move {
        tokio::select! {
            _ = interrupt.recv() => {}
            _ = terminate.recv() => {}
        }
    })
}

/// Nodes and clients keep connections to every worker, which exceeds the usual soft limit of 1,024
/// descriptors in a large cluster. If the system refuses, the soft limit stays.
pub fn raise_file_limit() {
    let maximum = getrlimit(Resource::Nofile).maximum;
    let _ = setrlimit(Resource::Nofile, Rlimit { current: maximum, maximum });
}

/// Creates the private directory `$XDG_STATE_HOME/pinrank/{name}`, and returns its path.
pub fn create_state_directory(name: &str) -> Result<PathBuf> {
    let path = find_state_directory(name).context("neither XDG_STATE_HOME nor HOME is set")?;
    let outcome = DirBuilder::new().recursive(true).mode(0o700).create(&path);
    outcome.with_context(|| format!("cannot create {}", path.display()))?;
    Ok(path)
}

/// Returns the path of [`create_state_directory`], which need not exist.
pub fn find_state_directory(name: &str) -> Option<PathBuf> {
    let state_home = std::env::var_os("XDG_STATE_HOME")
        .map(PathBuf::from)
        .filter(|path| path.is_absolute())
        .or_else(|| Some(std::env::home_dir()?.join(".local/state")))?;
    Some(state_home.join("pinrank").join(name))
}
