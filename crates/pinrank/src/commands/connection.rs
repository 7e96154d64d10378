//! The options of every client command: which cluster to call, and how to print its answer.

use std::path::PathBuf;

use anyhow::{Context, Result, ensure};
use clap::Args;
use pinrank_client::{Client, ClientOptions, ClientTls};
use pinrank_core::api::Action;

use super::output::print_result;
use crate::cluster::find_local_cluster;

/// Not an option, because other users can read the arguments of a process.
const TOKEN_VARIABLE: &str = "PINRANK_TOKEN";
/// Not read by clap, because a default does not conflict with other options.
const URL_VARIABLE: &str = "PINRANK_URL";
const TLS_CA_VARIABLE: &str = "PINRANK_TLS_CA";

#[derive(Args)]
#[command(next_help_heading = "Common options")]
pub struct CommonOptions {
    /// Coordinators, as grpc[+tls]://HOST:PORT,..., or a proxy, as flight[+tls]://HOST:PORT; requires PINRANK_TOKEN [default: PINRANK_URL, else the local cluster]
    #[arg(long, global = true, value_delimiter = ',')]
    url: Vec<String>,
    /// The --data-dir of the local cluster to use
    #[arg(long, global = true, value_name = "DIR")]
    cluster: Option<PathBuf>,
    /// The authority that signed the nodes' certificates [default: PINRANK_TLS_CA, else the system's authorities]
    #[arg(long, global = true, value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Print JSON instead of a table
    #[arg(long = "json", global = true)]
    pub is_json: bool,
}

impl CommonOptions {
    fn names_cluster(&self) -> bool {
        !self.url.is_empty() || self.cluster.is_some()
    }

    /// Refuses the options that select a cluster, because a command with `option` calls none.
    pub fn refuse_connection_options(&self, option: &str) -> Result<()> {
        ensure!(
            !self.names_cluster() && self.tls_ca.is_none(),
            "with {option} no cluster is contacted; omit --url, --cluster and --tls-ca"
        );
        Ok(())
    }

    pub async fn connect(&self) -> Result<Client> {
        let (urls, options) = self.resolve_connection()?;
        Ok(Client::connect(&urls, options).await?)
    }

    /// Returns the arguments of [`Client::connect`]. A local cluster's token is only ever sent to the
    /// URLs in its own manifest.
    pub fn resolve_connection(&self) -> Result<(Vec<String>, ClientOptions)> {
        ensure!(
            self.url.is_empty() || self.cluster.is_none(),
            "pass only one of --url and --cluster"
        );
        let token =
            std::env::var_os(TOKEN_VARIABLE).map(|token| token.to_string_lossy().into_owned());
        let urls = match std::env::var_os(URL_VARIABLE) {
            Some(urls) if !self.names_cluster() => {
                urls.to_string_lossy().split(',').map(str::to_owned).collect()
            }
            _ => self.url.clone(),
        };
        let (urls, token, local_ca): (Vec<String>, _, _) = if urls.is_empty() {
            let manifest = find_local_cluster(self.cluster.as_deref())?;
            let urls = manifest.nodes.into_iter().map(|node| node.flight).collect();
            (urls, token.unwrap_or(manifest.token), manifest.tls_ca)
        } else {
            let token = token
                .with_context(|| format!("a URL is given, but {TOKEN_VARIABLE} is not set"))?;
            (urls, token, None)
        };
        let uses_tls = urls.iter().any(|url| url.contains("+tls://"));
        let default_ca = std::env::var_os(TLS_CA_VARIABLE).map(PathBuf::from).or(local_ca);
        let tls_ca = self.tls_ca.clone().or(default_ca.filter(|_| uses_tls));
        let tls = tls_ca.map(|path| ClientTls::load(Some(&path))).transpose()?;
        Ok((urls, ClientOptions { tls, ..ClientOptions::new(token) }))
    }

    /// Connects, performs `action` and prints its result.
    pub async fn run_action(&self, action: impl Action) -> Result<()> {
        print_result(&self.connect().await?.call_action(&action).await?, self.is_json)
    }
}
