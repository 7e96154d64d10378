//! Checks that the machines reach each other.

use std::convert::Infallible;
use std::time::Duration;

use anyhow::{Result, ensure};
use futures::future::join_all;
use itertools::Itertools;
use tokio::time::sleep;

use super::Machine;
use super::hosts::{Host, Port};
use crate::barrier::sample_clock;
use crate::timeline::Role;

/// Overlay networks close a route that has been idle for about twice as long.
const REFRESH_INTERVAL: Duration = Duration::from_secs(15);

impl Machine<'_> {
    /// Waits until every machine has had a reply from every other.
    pub(super) async fn check_all_routes(&self) -> Result<()> {
        self.check_routes(&self.hosts.hosts.iter().collect_vec()).await?;
        self.barrier.exchange_values("routes", &()).await.map(drop)
    }

    /// Runs `work` while clients and coordinators keep their routes to the servers open. It opens no
    /// connection to pinrank. Returns an error if a route is lost.
    pub(super) async fn keep_routes_open<T>(
        &self,
        work: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        let host = self.hosts.get_local_host();
        if !host.has_any_role(&Role::CLIENT_ROLES) && !host.has_any_role(&[Role::Coordinator]) {
            return work.await;
        }
        tokio::select! {
            outcome = work => outcome,
            Err(error) = self.refresh_routes() => Err(error),
        }
    }

    async fn refresh_routes(&self) -> Result<Infallible> {
        let servers = self.hosts.list_hosts(&Role::NODE_ROLES);
        // The machines take turns, so that a server gets no burst of connections.
        let phase = self.hosts.local_index as f64 / self.hosts.hosts.len() as f64;
        sleep(REFRESH_INTERVAL.mul_f64(phase)).await;
        loop {
            tokio::join!(self.check_routes(&servers), sleep(REFRESH_INTERVAL)).0?;
        }
    }

    async fn check_routes(&self, hosts: &[&Host]) -> Result<()> {
        let check_route = async |address: String| {
            let outcome = self.retry_until_timeout(|| sample_clock(&address)).await;
            outcome.err().map(|error| format!("{address} ({error:#})"))
        };
        let addresses = hosts.iter().map(|host| host.get_address(Port::Barrier));
        let failures =
            join_all(addresses.map(check_route)).await.into_iter().flatten().collect_vec();
        ensure!(failures.is_empty(), "no route within --start-timeout to {}", failures.join(", "));
        Ok(())
    }
}
