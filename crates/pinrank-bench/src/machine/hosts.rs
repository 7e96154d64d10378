//! The machines of a run: a hosts file of `pinrank host` that also has client roles.

use std::path::Path;

use anyhow::{Context, Result, ensure};
use itertools::Itertools;

use crate::options::Shard;
use crate::timeline::{Role, format_name, parse_name};

const DEFAULT_PORT: u16 = 7400;

/// The offset of each service from a machine's port.
#[derive(Clone, Copy)]
pub enum Port {
    Node = 0,
    Http = 1,
    Etcd = 2,
    EtcdPeer = 3,
    Barrier = 4,
    RawTcp = 5,
}

#[derive(Clone, Debug)]
pub struct Host {
    pub name: String,
    port: u16,
    pub roles: Vec<Role>,
    node_options: String,
}

impl Host {
    fn parse(line: &str) -> Result<Self> {
        let mut fields = line.split_whitespace();
        let (address, roles) =
            fields.next_tuple().context("expected HOST[:PORT] ROLE[,ROLE...]")?;
        let (name, port) = split_address(address)?;
        let roles = roles.split(',').map(parse_name).try_collect()?;
        Ok(Self { name: name.to_owned(), port, roles, node_options: fields.join(" ") })
    }

    pub fn get_port(&self, port: Port) -> u16 {
        self.port + port as u16
    }

    pub fn get_address(&self, port: Port) -> String {
        format!("{}:{}", self.name, self.get_port(port))
    }

    pub fn is_loopback(&self) -> bool {
        self.name == "localhost" || self.name.starts_with("127.")
    }

    pub fn get_listen_address(&self, port: Port) -> String {
        let name = if self.is_loopback() { &self.name } else { "0.0.0.0" };
        format!("{name}:{}", self.get_port(port))
    }

    pub fn has_any_role(&self, roles: &[Role]) -> bool {
        self.roles.iter().any(|role| roles.contains(role))
    }
}

fn split_address(address: &str) -> Result<(&str, u16)> {
    let Some((name, port)) = address.split_once(':') else { return Ok((address, DEFAULT_PORT)) };
    let port =
        port.parse::<u16>().ok().filter(|port| port.checked_add(Port::RawTcp as u16).is_some());
    Ok((name, port.with_context(|| format!("{address} has no valid port"))?))
}

/// All machines, as one of them sees them.
pub struct Hosts {
    pub hosts: Vec<Host>,
    pub local_index: usize,
}

impl Hosts {
    pub fn read_file(path: &Path, local_address: &str) -> Result<Self> {
        let parse_file = || Self::parse(&std::fs::read_to_string(path)?, local_address);
        parse_file().with_context(|| format!("cannot use --hosts {}", path.display()))
    }

    fn parse(text: &str, local_address: &str) -> Result<Self> {
        let lines = text.lines().map(|line| line.split('#').next().unwrap_or_default()).zip(1..);
        let hosts: Vec<_> = lines
            .filter(|(line, _)| !line.trim().is_empty())
            .map(|(line, number)| Host::parse(line).with_context(|| format!("line {number}")))
            .try_collect()?;
        let address = split_address(local_address)?;
        let local_index = hosts.iter().position(|host| (&*host.name, host.port) == address);
        let local_index =
            local_index.with_context(|| format!("no line has --host {local_address}"))?;
        let hosts = Self { hosts, local_index };
        for role in [Role::Etcd, Role::Writer].into_iter().chain(Role::NODE_ROLES) {
            ensure!(
                !hosts.list_hosts(&[role]).is_empty(),
                "no line has the role {}",
                format_name(&role)
            );
        }
        ensure!(hosts.list_hosts(&[Role::Writer]).len() == 1, "several lines have the role writer");
        Ok(hosts)
    }

    pub fn get_local_host(&self) -> &Host {
        &self.hosts[self.local_index]
    }

    pub fn list_hosts(&self, roles: &[Role]) -> Vec<&Host> {
        self.hosts.iter().filter(|host| host.has_any_role(roles)).collect()
    }

    /// Returns this machine's position among those with any of `roles`, if it is one of them.
    pub fn find_local_shard(&self, roles: &[Role]) -> Option<Shard> {
        let count_hosts =
            |hosts: &[Host]| hosts.iter().filter(|host| host.has_any_role(roles)).count() as u64;
        let (index, count) =
            (count_hosts(&self.hosts[..self.local_index]), count_hosts(&self.hosts));
        self.get_local_host().has_any_role(roles).then_some(Shard { index, count })
    }

    /// Returns the file for `pinrank host`, which has only the servers.
    pub fn format_server_file(&self) -> String {
        let format_line = |host: &Host| {
            let server_roles = host.roles.iter().filter(|role| !Role::CLIENT_ROLES.contains(role));
            let roles = server_roles.map(format_name).join(",");
            (!roles.is_empty()).then(|| {
                format!("{} {roles} {}\n", host.get_address(Port::Node), host.node_options)
            })
        };
        self.hosts.iter().filter_map(format_line).collect()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const TEXT: &str =
        "# comment\na writer,editor\nb:7500 etcd,editor\nc coordinator,search,fetch --replicas 1";

    #[test]
    fn client_roles_are_numbered_and_hidden_from_the_servers() -> Result<()> {
        let hosts = Hosts::parse(TEXT, "b:7500")?;
        assert!(matches!(
            hosts.find_local_shard(&[Role::Editor]),
            Some(Shard { index: 1, count: 2 })
        ));
        assert!(hosts.find_local_shard(&[Role::Writer]).is_none());
        assert_eq!(
            hosts.format_server_file(),
            "b:7500 etcd \nc:7400 coordinator,search,fetch --replicas 1\n"
        );
        Ok(())
    }

    #[test]
    fn errors_name_their_cause() {
        for (text, address, expected) in [
            (TEXT.to_owned(), "b", "no line has --host b"),
            (TEXT.replace("etcd", "ectd"), "a", "line 3: `ectd` is not one of"),
            (TEXT.replace("7500", "65535"), "a", "b:65535 has no valid port"),
            (TEXT.replace(",fetch", ""), "a", "no line has the role fetch"),
        ] {
            let message = format!("{:#}", Hosts::parse(&text, address).err().unwrap());
            assert!(message.contains(expected), "{message}");
        }
    }
}
