//! Waits for the cluster, and loads the table from several machines.

use anyhow::{Context, Result, ensure};
use itertools::Itertools;
use pinrank_client::api::GetClusterStatus;
use pinrank_client::{Client, ClientOptions};
use tokio::process::Command;

use super::Machine;
use super::hosts::Port;
use crate::record::LoadTimes;
use crate::timeline::Role;
use crate::{LoadOptions, load_table};

impl Machine<'_> {
    /// Returns when the whole table is loaded. Client machines return their connection, and loaders
    /// their times.
    pub(super) async fn load_table(&self) -> Result<(Option<Client>, Option<LoadTimes>)> {
        let (options, host) = (self.options, self.hosts.get_local_host());
        let loader_roles: &[_] =
            if options.load_on_workers { &[Role::Fetch] } else { &Role::CLIENT_ROLES };
        let (shard, is_client) =
            (self.hosts.find_local_shard(loader_roles), host.has_any_role(&Role::CLIENT_ROLES));
        let client = if is_client || shard.is_some() { Some(self.connect().await?) } else { None };
        if let Some(client) = client.as_ref().filter(|_| host.has_any_role(&[Role::Writer])) {
            let outcome = self.retry_until_timeout(|| self.check_readiness(client)).await;
            outcome.context("the cluster is not ready within --start-timeout")?;
        }
        self.barrier.exchange_values("ready", &()).await?;
        let mut times = None;
        if let Some((client, shard)) = client.as_ref().zip(shard) {
            let load_options = LoadOptions { shard, ..options.load.clone() };
            let summary = load_table(client, &options.dataset, &load_options).await?;
            println!("{summary}");
            times = Some(summary.times);
        }
        self.barrier.exchange_values("load", &()).await?;
        Ok((client.filter(|_| is_client), times))
    }

    async fn connect(&self) -> Result<Client> {
        let hosts = self.hosts.list_hosts(&[Role::Coordinator]).into_iter();
        let urls =
            hosts.map(|host| format!("grpc://{}", host.get_address(Port::Node))).collect_vec();
        let stream = self.options.stream.create_stream_options();
        let host = self.hosts.get_local_host();
        let local_worker = host.has_any_role(&[Role::Fetch]).then(|| host.get_address(Port::Node));
        let options = ClientOptions::new(self.create_token().await?);
        let options = ClientOptions { stream, local_worker, ..options };
        let connect = || async { Ok(Client::connect(&urls, options.clone()).await?) };
        self.retry_until_timeout(connect)
            .await
            .context("no coordinator started within --start-timeout")
    }

    async fn create_token(&self) -> Result<String> {
        let output = Command::new(self.options.binary.get_path()?)
            .args(["token", "create", "--role=admin", "--secret-file"])
            .arg(self.options.credentials.join("secret"))
            .output()
            .await
            .context("cannot run pinrank")?;
        ensure!(
            output.status.success(),
            "cannot create a token: {}",
            String::from_utf8_lossy(&output.stderr)
        );
        Ok(String::from_utf8(output.stdout)?.trim().to_owned())
    }

    async fn check_readiness(&self, client: &Client) -> Result<()> {
        let status = client.call_action(&GetClusterStatus {}).await?;
        let nodes = status["nodes"].as_array().into_iter().flatten();
        let ready_count = nodes.filter(|node| node["status"]["is_ready"] == true).count();
        let node_count = self.hosts.list_hosts(&Role::NODE_ROLES).len();
        ensure!(ready_count == node_count, "{ready_count} of {node_count} nodes are ready");
        Ok(())
    }
}
