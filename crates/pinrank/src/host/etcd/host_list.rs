//! The etcd members in the hosts file, which an operator may change while this host runs.

use std::convert::Infallible;
use std::sync::Arc;

use anyhow::{Result, ensure};
use itertools::Itertools;
use tokio::task::block_in_place;
use tokio::time::sleep;

use super::client::EtcdClient;
use super::decision::PeerUrl;
use super::{LocalMember, MemberConfig, POLL_INTERVAL};
use crate::host::hosts::{Address, HostsFile, Role};

pub(super) struct HostList {
    /// Includes this host.
    pub urls: Vec<PeerUrl>,
    pub other_hosts: Vec<(PeerUrl, EtcdClient)>,
}

impl HostList {
    pub fn new(config: &MemberConfig, addresses: &[Address]) -> Result<Self> {
        let other_hosts =
            addresses.iter().filter(|address| **address != config.address).map(|address| {
                Ok((
                    config.format_peer_url(address),
                    EtcdClient::new(address, config.credentials.as_ref())?,
                ))
            });
        Ok(Self {
            urls: addresses.iter().map(|address| config.format_peer_url(address)).collect(),
            other_hosts: other_hosts.collect::<Result<_>>()?,
        })
    }

    pub fn list_other_urls(&self) -> impl Iterator<Item = &PeerUrl> {
        self.other_hosts.iter().map(|(url, _)| url)
    }
}

impl LocalMember {
    pub(super) fn get_hosts(&self) -> Arc<HostList> {
        self.hosts.lock().clone()
    }

    /// Adopts each valid list that two consecutive reads return, because one read may see a file
    /// that is partly written.
    pub(super) async fn follow_hosts_file(&self) -> Infallible {
        let (mut previous_addresses, mut is_valid) = (Vec::new(), true);
        loop {
            sleep(POLL_INTERVAL).await;
            let outcome = block_in_place(|| self.reload_hosts(&mut previous_addresses));
            if let (true, Err(error)) = (is_valid, &outcome) {
                tracing::warn!("keeping the previous etcd hosts: {error:#}");
            }
            is_valid = outcome.is_ok();
        }
    }

    fn reload_hosts(&self, previous_addresses: &mut Vec<Address>) -> Result<()> {
        let MemberConfig { hosts_path, address, .. } = &self.config;
        let addresses =
            Vec::from_iter(HostsFile::read(hosts_path)?.list_addresses(Role::Etcd).cloned());
        ensure!(
            addresses.contains(address),
            "{address} lacks the role etcd in {}",
            hosts_path.display()
        );
        let urls =
            Vec::from_iter(addresses.iter().map(|address| self.config.format_peer_url(address)));
        if addresses == *previous_addresses && urls != self.get_hosts().urls {
            *self.hosts.lock() = Arc::new(HostList::new(&self.config, &addresses)?);
            tracing::info!("the etcd hosts have changed to {}", addresses.iter().join(", "));
        }
        *previous_addresses = addresses;
        Ok(())
    }
}
