//! `pinrank host`: runs one machine's share of a cluster. docs/operations/deployment.md is the manual.

mod credentials;
mod etcd;
mod hosts;
mod start;
mod tls;

use std::ffi::OsString;
use std::os::unix::process::CommandExt;
use std::path::PathBuf;
use std::process::Command;

use anyhow::{Context, Result};
use clap::{Args, Subcommand};
use itertools::Itertools;

use self::credentials::Credentials;
use self::hosts::{HostsFile, Role};
use crate::commands::print_message;

/// The systemd unit does not restart a process that exits with this status.
const CONFIGURATION_ERROR_STATUS: i32 = 2;

#[derive(Subcommand)]
pub enum HostCommand {
    /// Run this host's node and etcd member.
    Start(Box<start::StartCommand>),
    /// Print the value of PINRANK_URL.
    Urls(ClusterOptions),
    /// Run etcdctl on the cluster's etcd.
    Etcdctl {
        #[command(flatten)]
        cluster: ClusterOptions,
        /// Passed to etcdctl
        #[arg(last = true, value_name = "ARGUMENT")]
        arguments: Vec<OsString>,
    },
    /// Create the secret, a certificate authority and each host's certificate. Existing files are kept.
    CreateCredentials {
        /// The hosts file
        hosts_file: PathBuf,
        /// The directory to create or complete
        output_directory: PathBuf,
    },
}

#[derive(Args)]
pub struct ClusterOptions {
    /// Lines of HOST[:PORT] ROLE[,ROLE...] [NODE_OPTION...]
    #[arg(long, value_name = "FILE", default_value = "/etc/pinrank/hosts")]
    hosts: PathBuf,
    /// This host's directory from create-credentials
    #[arg(long, value_name = "DIR", default_value = "/etc/pinrank/credentials")]
    credentials: PathBuf,
    /// Use no TLS and no etcd authentication; --credentials needs only `secret`
    #[arg(long)]
    insecure: bool,
}

impl HostCommand {
    pub async fn run(self) -> Result<()> {
        match self {
            Self::Start(command) => {
                let host = command.validate().await.unwrap_or_else(|error| {
                    print_message(format_args!("error: {error:#}"));
                    // An address may be assigned after the start, so a restart can succeed.
                    let kind = error.downcast_ref::<std::io::Error>().map(std::io::Error::kind);
                    let is_transient = kind == Some(std::io::ErrorKind::AddrNotAvailable);
                    std::process::exit(if is_transient { 1 } else { CONFIGURATION_ERROR_STATUS })
                });
                host.run().await
            }
            Self::Urls(cluster) => {
                let scheme = if cluster.insecure { "grpc" } else { "grpc+tls" };
                let hosts = HostsFile::read(&cluster.hosts)?;
                let addresses = hosts.list_addresses(Role::Coordinator);
                println!("{}", addresses.map(|address| format!("{scheme}://{address}")).join(","));
                Ok(())
            }
            Self::Etcdctl { cluster, arguments } => cluster.exec_etcdctl(&arguments),
            Self::CreateCredentials { hosts_file, output_directory } => {
                credentials::create_credentials(&HostsFile::read(&hosts_file)?, &output_directory)?;
                let directory = output_directory.display();
                println!(
                    "Copy {directory}/hosts/HOST to each host. Clients need only \
                     {directory}/ca.pem and a token."
                );
                Ok(())
            }
        }
    }
}

impl ClusterOptions {
    /// Returns `None` with `--insecure`.
    fn get_credentials(&self) -> Option<Credentials> {
        (!self.insecure).then(|| Credentials::in_directory(&self.credentials))
    }

    fn exec_etcdctl(&self, arguments: &[OsString]) -> Result<()> {
        let hosts = HostsFile::read(&self.hosts)?;
        let addresses = hosts.list_addresses(Role::Etcd);
        let mut urls = addresses.map(|address| address.format_client_url(!self.insecure));
        let mut command = Command::new("etcdctl");
        command.arg(format!("--endpoints={}", urls.join(",")));
        if let Some(credentials) = self.get_credentials() {
            command.args(credentials.format_flags("--", ["cacert", "cert", "key"]));
        }
        Err(command.args(arguments).exec()).context("cannot run etcdctl")
    }
}
