//! `pinrank cluster up`: runs a cluster of node processes on this machine.

mod discovery;
mod forwarded;
mod local;
mod location;
mod manifest;
mod ports;
mod unused_nodes;

use std::path::PathBuf;
use std::pin::pin;

use anyhow::Result;
use clap::{Parser, Subcommand, value_parser};

pub use self::discovery::find_local_cluster;
use self::forwarded::ForwardedOptions;
pub use self::local::LocalCluster;
use crate::node::RecoveryOptions;
use crate::process::listen_for_stop_signal;

#[derive(Subcommand)]
pub enum ClusterCommand {
    /// Start the nodes, and stay in the foreground until SIGINT or SIGTERM.
    Up(Box<ClusterOptions>),
}

#[derive(Parser)]
pub struct ClusterOptions {
    /// The number of node processes, each with all roles
    #[arg(long, value_name = "N", default_value_t = 4, value_parser = value_parser!(u16).range(1..=1000))]
    nodes: u16,
    /// The directory for all data; an existing one is reopened
    #[arg(long, value_name = "DIR")]
    data_dir: PathBuf,
    /// The first of the consecutive ports to use, or 0 for free ones
    #[arg(long, default_value_t = 7400)]
    port: u16,
    /// The catalog: etcd://HOST:PORT,... [default: DIR/catalog.db]
    #[arg(long, value_name = "URL")]
    catalog: Option<String>,
    /// Where files are durable: s3://BUCKET/PREFIX, a directory, or `none` [default: DIR/store]
    #[arg(long, value_name = "URL")]
    store: Option<pinrank_storage::StoreLocation>,
    /// The zones that the nodes get in turn, such as a,b,c
    #[arg(long, value_name = "NAMES", value_delimiter = ',')]
    zones: Vec<pinrank_catalog::Zone>,
    #[command(flatten)]
    node_options: ForwardedOptions,
    #[command(flatten)]
    recovery: RecoveryOptions,
}

impl ClusterCommand {
    pub async fn run(self) -> Result<()> {
        let Self::Up(options) = self;
        let mut stop_signal = pin!(listen_for_stop_signal()?);
        let mut cluster = tokio::select! {
            cluster = LocalCluster::start(&options) => cluster?,
            () = &mut stop_signal => return Ok(()),
        };
        for node in &cluster.manifest().nodes {
            println!("node {}: {} {}", node.pid, node.flight, node.http);
        }
        println!("The cluster is ready. Its token is in {}.", cluster.manifest_path().display());
        tokio::select! {
            () = cluster.report_exits() => {}
            () = stop_signal => {}
        }
        cluster.stop().await;
        Ok(())
    }
}
