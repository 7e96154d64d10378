//! The endpoints of the catalog: the configured seeds, and the addresses that etcd's members advertise.
//!
//! An address identifies no member, because it may be an alias or a load balancer. Only the member ID
//! in a reply does. See journal/bugs/damaged-running-etcd-member.md.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use futures::future::join_all;
use parking_lot::RwLock;
use tokio::time::{Instant, sleep};

use super::failover::Endpoint;
use super::{ATTEMPT_TIMEOUT, Catalog, create_probe_query};
use crate::backend::{Backend, MemberList, Request};

/// The age at which the next call refreshes the member list in the background.
const REFRESH_INTERVAL: Duration = Duration::from_secs(10);
/// The time between two refreshes while a reply waits for its confirmation.
const URGENT_REFRESH_INTERVAL: Duration = Duration::from_millis(500);
/// A member that rejoins as a learner is missing from the list for a shorter time. A refresh may show
/// its return [`REFRESH_INTERVAL`] later.
const REMOVAL_DELAY: Duration = Duration::from_secs(5);

/// Creates the backend for an advertised address, given the ID of the etcd cluster that it must reach.
pub(super) type Connector = Box<dyn Fn(&str, u64) -> Option<Arc<dyn Backend>> + Send + Sync>;

/// The endpoints for one member list. A call uses one set, so that its indexes stay valid.
pub(super) struct EndpointSet {
    /// The seeds come first, and are in every set.
    pub endpoints: Vec<Arc<Endpoint>>,
    seed_count: usize,
    list: MemberList,
    installation_time: Instant,
    /// The endpoint that calls try first.
    preferred_index: AtomicUsize,
    /// The endpoint that confirmations try first.
    pub confirming_index: AtomicUsize,
    /// Rotates the third call of concurrent reads over the other endpoints.
    spare_index: AtomicUsize,
}

impl EndpointSet {
    /// Returns whether every quorum has a second member, which must then confirm each reply.
    pub fn has_several_voters(&self) -> bool {
        self.list.members.iter().filter(|member| member.is_voter).count() > 1
    }

    pub fn get_preferred_index(&self) -> usize {
        self.preferred_index.load(Ordering::Relaxed)
    }

    pub fn get_preferred_endpoint(&self) -> Arc<Endpoint> {
        self.endpoints[self.get_preferred_index()].clone()
    }

    /// Does nothing if a concurrent call has already replaced `old_index`.
    pub fn replace_preferred(&self, old_index: usize, new_index: usize) {
        let order = Ordering::Relaxed;
        let _ = self.preferred_index.compare_exchange(old_index, new_index, order, order);
    }

    /// Returns up to three distinct endpoints, so that no single slow one delays a pair of replies.
    pub fn select_concurrent_indexes(&self) -> Vec<usize> {
        let mut indexes =
            vec![self.get_preferred_index(), self.confirming_index.load(Ordering::Relaxed)];
        indexes.dedup();
        while indexes.len() < self.endpoints.len().min(3) {
            let index = self.spare_index.fetch_add(1, Ordering::Relaxed) % self.endpoints.len();
            if !indexes.contains(&index) {
                indexes.push(index);
            }
        }
        indexes
    }

    /// Makes later calls use the two endpoints that have answered a concurrent read first.
    pub fn prefer_pair(&self, mut first_index: usize, mut second_index: usize) {
        if second_index == self.get_preferred_index() {
            (first_index, second_index) = (second_index, first_index);
        }
        self.preferred_index.store(first_index, Ordering::Relaxed);
        self.confirming_index.store(second_index, Ordering::Relaxed);
    }

    /// Lists each voter's ID and advertised addresses, for an error message.
    pub fn describe_voters(&self) -> String {
        let voters = self.list.members.iter().filter(|member| member.is_voter);
        let descriptions = voters.map(|voter| format!("{:x} at {:?}", voter.id, voter.addresses));
        Vec::from_iter(descriptions).join(", ")
    }
}

/// The current [`EndpointSet`], which all handles of one connection share.
pub(super) struct EndpointDirectory {
    current_set: RwLock<Arc<EndpointSet>>,
    /// `None` if the endpoints are fixed.
    connector: Option<Connector>,
    /// The start of the last refresh. It is locked during one, so that lists are installed in order.
    refresh_time: tokio::sync::Mutex<Instant>,
}

impl EndpointDirectory {
    /// Calls first try the seed at `preferred_index`.
    pub fn new(seeds: Vec<Endpoint>, preferred_index: usize, connector: Option<Connector>) -> Self {
        let set = EndpointSet {
            seed_count: seeds.len(),
            endpoints: seeds.into_iter().map(Arc::new).collect(),
            list: MemberList::default(),
            installation_time: Instant::now(),
            preferred_index: preferred_index.into(),
            confirming_index: preferred_index.into(),
            spare_index: 0.into(),
        };
        Self { current_set: Arc::new(set).into(), connector, refresh_time: Instant::now().into() }
    }

    pub fn get_set(&self) -> Arc<EndpointSet> {
        self.current_set.read().clone()
    }

    pub fn get_member_list(&self) -> MemberList {
        self.current_set.read().list.clone()
    }

    /// Replaces the set if `list` differs from its list. An address keeps its connection.
    pub fn install_list(&self, list: MemberList) {
        let old_set = self.get_set();
        if old_set.list == list {
            return;
        }
        let mut endpoints = old_set.endpoints[..old_set.seed_count].to_vec();
        let find_index = |endpoints: &[Arc<Endpoint>], address: &str| {
            endpoints.iter().position(|endpoint| endpoint.address == address)
        };
        for address in list.members.iter().flat_map(|member| &member.addresses) {
            if find_index(&endpoints, address).is_some() {
                continue;
            }
            if let Some(index) = find_index(&old_set.endpoints, address) {
                endpoints.push(old_set.endpoints[index].clone());
            // A single member is reached already, and often advertises `localhost`.
            } else if let Some(connect) = self.connector.as_ref().filter(|_| list.members.len() > 1)
                && let Some(backend) = connect(address, list.cluster_id)
            {
                endpoints.push(Arc::new(Endpoint::new(address, backend)));
            }
        }
        let convert_index = |index: &AtomicUsize| {
            let endpoint = &old_set.endpoints[index.load(Ordering::Relaxed)];
            let new_index = endpoints.iter().position(|other| Arc::ptr_eq(other, endpoint));
            AtomicUsize::new(new_index.unwrap_or(0))
        };
        *self.current_set.write() = Arc::new(EndpointSet {
            preferred_index: convert_index(&old_set.preferred_index),
            confirming_index: convert_index(&old_set.confirming_index),
            spare_index: 0.into(),
            seed_count: old_set.seed_count,
            endpoints,
            list,
            installation_time: Instant::now(),
        });
    }

    /// Starts a refresh at `endpoint`, which has just answered, if the list is due for one.
    pub fn refresh_in_background(self: &Arc<Self>, endpoint: &Arc<Endpoint>) {
        if self.connector.is_some()
            && self.refresh_time.try_lock().is_ok_and(|time| time.elapsed() >= REFRESH_INTERVAL)
        {
            let (directory, endpoint) = (self.clone(), endpoint.clone());
            tokio::spawn(async move { directory.refresh_list(&endpoint, REFRESH_INTERVAL).await });
        }
    }

    /// Polls the member list at `endpoint` until `set` has been replaced.
    pub async fn wait_for_change(&self, set: &Arc<EndpointSet>, endpoint: &Endpoint) {
        while Arc::ptr_eq(set, &self.get_set()) {
            sleep(URGENT_REFRESH_INTERVAL).await;
            self.refresh_list(endpoint, URGENT_REFRESH_INTERVAL).await;
        }
    }

    async fn refresh_list(&self, endpoint: &Endpoint, max_age: Duration) {
        let mut refresh_time = self.refresh_time.lock().await;
        if self.connector.is_none() || refresh_time.elapsed() < max_age {
            return;
        }
        *refresh_time = Instant::now();
        if let Ok(response) = endpoint.call(&Request::ListMembers, ATTEMPT_TIMEOUT).await {
            self.install_list(response.into_members());
        }
    }
}

impl Catalog {
    /// Lists the seeds that fail a linearizable read, which only a voter with a quorum answers, and an
    /// address of each other member that answers it at no endpoint. It omits the seeds of removed members.
    pub async fn list_failing_endpoints(&self) -> Vec<String> {
        let (set, probe) = (self.shared.pool.get_set(), &Request::Read(create_probe_query()));
        let probes = set.endpoints.iter().map(async |endpoint| {
            endpoint.call(probe, ATTEMPT_TIMEOUT).await.ok()?.get_member_id()
        });
        let member_ids = join_all(probes).await;
        let seeds = std::iter::zip(&set.endpoints[..set.seed_count], &member_ids);
        let is_removed = |seed: &Endpoint| {
            !set.list.members.is_empty()
                && set.installation_time.elapsed() >= REMOVAL_DELAY + REFRESH_INTERVAL
                && !set.list.members.iter().any(|member| member.addresses.contains(&seed.address))
        };
        let failing_seeds =
            seeds.filter(|(seed, member_id)| member_id.is_none() && !is_removed(seed));
        let mut addresses = Vec::from_iter(failing_seeds.map(|(seed, _)| seed.address.clone()));
        for member in &set.list.members {
            let is_listed = member.addresses.iter().any(|address| addresses.contains(address));
            if !is_listed && !member_ids.contains(&Some(member.id)) {
                addresses.extend(member.addresses.first().cloned());
            }
        }
        addresses
    }
}
