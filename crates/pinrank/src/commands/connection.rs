//! The options of every client command: which cluster to call, and how to print its answer.

use std::path::PathBuf;

use anyhow::{Context, Result};
use clap::Args;
use pinrank_client::{Client, ClientOptions, ClientTls};
use pinrank_core::api::Action;

use super::output::print_result;
use crate::cluster::find_local_cluster;

/// Not an option, because other users can read the arguments of a process.
const TOKEN_VARIABLE: &str = "PINRANK_TOKEN";

#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct CommonOptions {
    /// Coordinators, as grpc[+tls]://HOST:PORT,...; requires PINRANK_TOKEN [default: the local cluster]
    #[arg(long, global = true, env = "PINRANK_URL", value_delimiter = ',')]
    url: Vec<String>,
    /// The --data-dir of the local cluster to use; overrides --url
    #[arg(long, global = true, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// The authority that signed the nodes' certificates [default: the system's authorities]
    #[arg(long, global = true, env = "PINRANK_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Print JSON instead of a table
    #[arg(long = "json", global = true)]
    pub is_json: bool,
}

impl CommonOptions {
    /// A local cluster's token is only ever sent to the URLs in its own manifest.
    pub async fn connect(&self) -> Result<Client> {
        let token =
            std::env::var_os(TOKEN_VARIABLE).map(|token| token.to_string_lossy().into_owned());
        let (urls, token, tls_ca) = if self.url.is_empty() || self.cluster.is_some() {
            let manifest = find_local_cluster(self.cluster.as_deref())?;
            let urls = manifest.nodes.into_iter().map(|node| node.flight).collect();
            (urls, token.unwrap_or(manifest.token), self.tls_ca.clone().or(manifest.tls_ca))
        } else {
            let token = token
                .with_context(|| format!("a URL is given, but {TOKEN_VARIABLE} is not set"))?;
            (self.url.clone(), token, self.tls_ca.clone())
        };
        let tls = tls_ca.map(|path| ClientTls::load(Some(&path))).transpose()?;
        Ok(Client::connect(&urls, ClientOptions { tls, ..ClientOptions::new(token) }).await?)
    }

    /// Connects, performs `action` and prints its result.
    pub async fn run_action(&self, action: impl Action) -> Result<()> {
        print_result(&self.connect().await?.call_action(&action).await?, self.is_json)
    }
}
