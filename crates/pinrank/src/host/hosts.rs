//! The hosts file. Each line is `HOST[:PORT] ROLE[,ROLE...] [NODE_OPTION...]`.

use std::fmt;
use std::path::Path;
use std::str::FromStr;

use anyhow::{Context, Result, anyhow, ensure};
use clap::ValueEnum;

const DEFAULT_PORT: u16 = 7400;
/// The node uses PORT and PORT + 1.
const ETCD_CLIENT_PORT_OFFSET: u16 = 2;
const ETCD_PEER_PORT_OFFSET: u16 = 3;
const MAX_PORT: u16 = u16::MAX - ETCD_PEER_PORT_OFFSET;

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Role {
    Etcd,
    Coordinator,
    Search,
    Fetch,
}

/// A host and the first of its four ports.
#[derive(Clone, Debug, PartialEq)]
pub struct Address {
    pub host: String,
    pub port: u16,
}

#[derive(Debug)]
pub struct HostEntry {
    pub address: Address,
    pub roles: Vec<Role>,
    pub node_options: Vec<String>,
}

#[derive(Debug)]
pub struct HostsFile {
    pub entries: Vec<HostEntry>,
}

impl Address {
    pub fn get_peer_port(&self) -> u16 {
        self.port + ETCD_PEER_PORT_OFFSET
    }

    /// Returns the `HOST:PORT` on which etcd serves clients.
    pub fn format_client_endpoint(&self) -> String {
        format!("{}:{}", self.host, self.port + ETCD_CLIENT_PORT_OFFSET)
    }

    pub fn format_client_url(&self, has_tls: bool) -> String {
        format!("{}://{}", get_scheme(has_tls), self.format_client_endpoint())
    }

    pub fn format_peer_url(&self, has_tls: bool) -> String {
        format!("{}://{}:{}", get_scheme(has_tls), self.host, self.get_peer_port())
    }
}

pub fn get_scheme(has_tls: bool) -> &'static str {
    if has_tls { "https" } else { "http" }
}

impl fmt::Display for Address {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}:{}", self.host, self.port)
    }
}

impl FromStr for Address {
    type Err = anyhow::Error;

    fn from_str(text: &str) -> Result<Self> {
        let (host, port) = match text.split_once(':') {
            Some((host, port)) => (host, port.parse().unwrap_or(0)),
            None => (text, DEFAULT_PORT),
        };
        ensure!(
            host.starts_with(|first: char| first.is_ascii_alphanumeric())
                && host.bytes().all(|byte| byte.is_ascii_alphanumeric() || b".-".contains(&byte))
                && (1..=MAX_PORT).contains(&port),
            "'{text}' is not HOST[:PORT] with a port from 1 to {MAX_PORT}"
        );
        Ok(Self { host: host.to_owned(), port })
    }
}

impl HostsFile {
    pub fn read(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path)
            .with_context(|| format!("cannot read the hosts file '{}'", path.display()))?;
        Self::parse(&String::from_utf8_lossy(&bytes), path)
    }

    fn parse(text: &str, path: &Path) -> Result<Self> {
        let mut file = Self { entries: Vec::new() };
        for (index, line) in text.trim_start_matches('\u{feff}').lines().enumerate() {
            file.add_line(line).with_context(|| format!("{}:{}", path.display(), index + 1))?;
        }
        Ok(file)
    }

    fn add_line(&mut self, line: &str) -> Result<()> {
        let mut fields = line.split_once('#').map_or(line, |(code, _)| code).split_whitespace();
        let Some(address) = fields.next() else { return Ok(()) };
        let address = address.parse()?;
        ensure!(self.find_entry(&address).is_none(), "{address} is listed twice");
        let list = fields.next().unwrap_or_default();
        let roles = list.split(',').map(|role| Role::from_str(role, false));
        let roles = roles.collect::<Result<_, _>>().map_err(|_| {
            anyhow!("'{list}' is not a comma-separated list of etcd, coordinator, search and fetch")
        })?;
        let node_options = fields.map(str::to_owned).collect();
        self.entries.push(HostEntry { address, roles, node_options });
        Ok(())
    }

    pub fn find_entry(&self, address: &Address) -> Option<&HostEntry> {
        self.entries.iter().find(|entry| entry.address == *address)
    }

    /// Lists the hosts with `role`, in file order.
    pub fn list_addresses(&self, role: Role) -> impl Iterator<Item = &Address> {
        let entries = self.entries.iter().filter(move |entry| entry.roles.contains(&role));
        entries.map(|entry| &entry.address)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_comments_ports_and_options() {
        let text = "\u{feff}# hosts\r\n\r\n a etcd,fetch --replicas 2 # note\r\nb:80\tsearch";
        let file = HostsFile::parse(text, Path::new("hosts")).unwrap();
        let [first, second] = &file.entries[..] else { panic!("{file:?}") };
        assert_eq!(first.address.format_peer_url(true), "https://a:7403");
        assert_eq!(first.roles, [Role::Etcd, Role::Fetch]);
        assert_eq!(first.node_options, ["--replicas", "2"]);
        assert_eq!(second.address.format_client_url(false), "http://b:82");
    }

    #[test]
    fn an_error_names_its_line() {
        for (line, expected) in [
            ("a:7400 search", "a:7400 is listed twice"),
            ("b", "'' is not a comma-separated list"),
            ("b etcd,", "'etcd,' is not a comma-separated list"),
            ("b:65533 etcd", "'b:65533' is not HOST[:PORT]"),
            ("../b etcd", "'../b' is not HOST[:PORT]"),
        ] {
            let error =
                HostsFile::parse(&format!("a etcd\n{line}"), Path::new("hosts")).unwrap_err();
            assert!(format!("{error:#}").starts_with(&format!("hosts:2: {expected}")), "{error:#}");
        }
    }
}
