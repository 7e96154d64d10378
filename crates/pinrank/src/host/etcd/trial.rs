//! Checks the `ETCD_*` variables by starting a temporary etcd, which parses many of them only then.

use std::process::Stdio;
use std::time::Duration;

use anyhow::{Result, bail};
use tokio::io::AsyncReadExt;
use tokio::net::UnixDatagram;
use tokio::time::timeout;

use super::MemberConfig;
use crate::host::credentials::format_flag;
use crate::host::hosts::get_scheme;
use crate::host::start::spawn_child;

/// etcd refuses a variable long before this.
const TRIAL_TIMEOUT: Duration = Duration::from_secs(30);

impl MemberConfig {
    /// Fails if etcd starts without the variables, but not with them. A trial that fails for
    /// another cause, such as a full temporary directory, must not keep the member from starting.
    pub(super) async fn check_variables_by_trial(&self) -> Result<()> {
        let names = std::env::vars_os().filter_map(|(name, _)| name.into_string().ok());
        let names = Vec::from_iter(names.filter(|name| name.starts_with("ETCD_")));
        if !names.is_empty()
            && let Ok(Some(output)) = self.run_trial(&[]).await
            && let Ok(None) = self.run_trial(&names).await
        {
            bail!("etcd does not start with the values of {}: {output:.2000}", names.join(", "));
        }
        Ok(())
    }

    /// Returns etcd's output if it exits before it is ready. No other member or node can reach it.
    async fn run_trial(&self, removed_variables: &[String]) -> Result<Option<String>> {
        let directory = tempfile::tempdir()?;
        let socket_path = directory.path().join("ready");
        let socket = UnixDatagram::bind(&socket_path)?;
        let url = format!("{}://127.0.0.1:0", get_scheme(self.credentials.is_some()));
        let mut command = self.create_trial_command();
        command
            .arg(format_flag("--data-dir", &directory.path().join("etcd")))
            .args([format!("--listen-client-urls={url}"), format!("--listen-peer-urls={url}")])
            .env("NOTIFY_SOCKET", socket_path)
            .stderr(Stdio::piped());
        for name in removed_variables {
            command.env_remove(name);
        }
        let mut process = spawn_child(&mut command)?;
        let (mut pipe, mut output) = (process.stderr.take().expect("it is piped"), Vec::new());
        let has_exited = tokio::select! {
            outcome = pipe.read_to_end(&mut output) => outcome.is_ok(),
            _ = timeout(TRIAL_TIMEOUT, socket.recv(&mut [])) => false,
        };
        process.kill().await?;
        Ok(has_exited.then(|| String::from_utf8_lossy(&output).trim().to_owned()))
    }
}
