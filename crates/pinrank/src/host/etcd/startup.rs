//! Carries out the start decision while the member is stopped.

use std::collections::BTreeMap;
use std::io::{self, ErrorKind};
use std::sync::atomic::Ordering;
use std::time::Duration;

use anyhow::{Context, Result};
use itertools::Itertools;
use tokio::sync::watch;
use tokio::task::block_in_place;
use tokio::time::{Instant, sleep, timeout};

use super::agreement::is_proven_damaged;
use super::client::EtcdClient;
use super::config::InitialCluster;
use super::database::Database;
use super::decision::{
    LogSummary, Member, Observation, PeerUrl, RecoveryPlan, RejoinStep, Report, StartDecision,
    decide_rejoin, decide_start, is_same_membership, list_voters,
};
use super::peer_port::{PeerPort, TicketExchange};
use super::reservation::Reservations;
use super::{LocalMember, POLL_INTERVAL, REPLAY_TIMEOUT, wal};

/// How long a host keeps serving its report for the other members of an accepted plan.
const PLAN_ANNOUNCEMENT_TIMEOUT: Duration = Duration::from_secs(10);
/// How long an emptied member waits until the resumed members have opened their databases.
const RESUME_TIMEOUT: Duration = Duration::from_secs(120);

/// How to start etcd.
pub(super) struct Launch {
    pub initial_cluster: InitialCluster,
    /// `None` in a new cluster, where etcd chooses the ID.
    pub member_id: Option<u64>,
    /// In a recovery, the host with the newest log. After a clean stop, this host.
    pub newest_url: Option<PeerUrl>,
    /// The membership with which etcd starts.
    pub members: Vec<Member>,
    /// The membership in the log of `newest_url`.
    pub newest_members: Option<Vec<Member>>,
}

/// The start that the other members have allowed.
enum Permission {
    /// This membership includes the new learner.
    Learner(Vec<Member>),
    /// The plan, and the membership in the log of each host that has one.
    Recovery(RecoveryPlan, BTreeMap<PeerUrl, Vec<Member>>),
    /// A witness has confirmed the clean stop.
    Resume,
}

impl LocalMember {
    /// Waits until the member may start, and prepares its directory.
    pub(super) async fn wait_for_start(
        &self,
        is_bootstrap: bool,
        is_suspect: bool,
    ) -> Result<Launch> {
        let listener = PeerPort::bind(&self.config.listen_address).await;
        let listener = listener.with_context(|| format!("cannot listen for {}", self.peer_url))?;
        let mut report =
            Report { nonce: rand::random(), is_suspect, is_bootstrap, ..Report::default() };
        let database = self.read_disk(&mut report)?;
        let member_id = report.log.as_ref().map(|log| log.member_id);
        let stored_members = report.log.as_ref().map_or(Vec::new(), |log| log.members.clone());
        let exchange = TicketExchange::new(self.create_ticket_request(&report, database.as_ref()));
        let report = watch::Sender::new(report);
        let permission = tokio::select! {
            permission = self.wait_for_permission(&report, database, &exchange) => permission,
            never = self.peer_port.serve_requests(&listener, Some(report.subscribe()), &exchange) => match never {},
        };
        drop(listener);

        let (newest_url, newest_members) = match &permission {
            Permission::Recovery(plan, memberships) => {
                let url = plan.resumed_members.first();
                url.map(|url| (url.clone(), memberships[url].clone())).unzip()
            }
            Permission::Resume => (Some(self.peer_url.clone()), Some(stored_members.clone())),
            Permission::Learner(_) => (None, None),
        };
        let members = match permission {
            Permission::Recovery(plan, _) if plan.is_bootstrap() => {
                tracing::info!("starting a member of a new etcd cluster");
                self.set_data_aside()?;
                return Ok(Launch {
                    initial_cluster: InitialCluster::New {
                        token: plan.format_cluster_token(),
                        urls: self.get_hosts().urls.clone(),
                    },
                    member_id: None,
                    newest_url,
                    newest_members,
                    members: Vec::new(),
                });
            }
            Permission::Learner(members) => members,
            Permission::Recovery(plan, memberships)
                if !plan.resumed_members.contains(&self.peer_url) =>
            {
                tracing::info!("recovering etcd with an empty log");
                let members =
                    timeout(RESUME_TIMEOUT, self.wait_for_resumed_members(&plan, &memberships))
                        .await;
                members.context("the other members of the recovery did not start")??
            }
            Permission::Recovery(..) | Permission::Resume => {
                tracing::info!(
                    "recovering etcd from the log in {}",
                    self.config.directory.display()
                );
                let initial_cluster = InitialCluster::Existing(self.get_hosts().urls.clone());
                return Ok(Launch {
                    initial_cluster,
                    member_id,
                    newest_url,
                    newest_members,
                    members: stored_members,
                });
            }
        };
        self.set_data_aside()?;
        let local_member = members.iter().find(|member| member.peer_url == self.peer_url);
        let member_id = local_member.map(|member| member.id);
        let urls = members.iter().map(|member| member.peer_url.clone()).collect();
        Ok(Launch {
            initial_cluster: InitialCluster::Existing(urls),
            member_id,
            newest_url,
            newest_members,
            members,
        })
    }

    fn set_data_aside(&self) -> Result<()> {
        block_in_place(|| self.config.set_data_aside()).context("cannot set the etcd data aside")
    }

    /// Describes the disk in `report`. Returns `None` for an empty or damaged disk; one that cannot
    /// be read may be intact, and is an error.
    pub(super) fn read_disk(&self, report: &mut Report) -> Result<Option<Database>> {
        let directory = self.config.get_member_directory();
        let read_files = || -> io::Result<Option<(LogSummary, Database)>> {
            let Some(log) = wal::read_log(&directory)? else { return Ok(None) };
            let database = Database::read(&directory, log.snapshot_index)?;
            Ok(Some((log, database)))
        };
        let (log, database) = match block_in_place(read_files) {
            Err(error) if error.kind() == ErrorKind::InvalidData => {
                tracing::warn!("ignoring the etcd log and database: {error}");
                report.is_damaged = true;
                return Ok(None);
            }
            files => files.with_context(|| format!("cannot read {}", directory.display()))?.unzip(),
        };
        // Several members compare their databases instead.
        if log.as_ref().is_some_and(|log| list_voters(&log.members).count() == 1)
            && let Some(key) = database.as_ref().and_then(|database| database.damaged_keys.first())
        {
            anyhow::bail!(
                "catalog key {:?} in {} is damaged, and no other member has a copy; restore a backup",
                String::from_utf8_lossy(key),
                directory.display()
            );
        }
        report.log = log;
        report.database = database.as_ref().map(|database| database.summarize(std::iter::empty()));
        Ok(database)
    }

    async fn wait_for_permission(
        &self,
        report: &watch::Sender<Report>,
        mut database: Option<Database>,
        exchange: &TicketExchange,
    ) -> Permission {
        loop {
            let hosts = self.get_hosts();
            let (quorum, mut inspection) = tokio::join!(
                self.find_quorum(),
                self.peer_port.collect_reports(hosts.list_other_urls())
            );
            if let Some(database) = &database {
                let others =
                    inspection.reports.values().filter_map(|report| report.database.as_ref());
                let summary = database.summarize(others.map(|other| other.range));
                report.send_modify(|report| report.database = Some(summary));
            }
            inspection.reports.insert(self.peer_url.clone(), report.borrow().clone());
            if quorum.is_none() && is_proven_damaged(&self.peer_url, &inspection.reports) {
                tracing::warn!(
                    "ignoring the etcd log and database: it has a damaged record, and differs from \
                     a database that has none"
                );
                database = None;
                let nonce = rand::random();
                report.send_replace(Report { nonce, is_damaged: true, ..Report::default() });
                continue;
            }
            let lost_urls = self.lost_urls.lock().clone();
            let decision = decide_start(Observation {
                local_url: &self.peer_url,
                host_urls: &hosts.urls,
                lost_urls: &lost_urls,
                quorum: quorum.as_ref().map(|(_, state)| *state),
                reports: &inspection.reports,
                is_disk_current: database.is_some()
                    && exchange.get_answer().is_some()
                    && !self.is_rejoining.load(Ordering::Relaxed),
            });
            match decision {
                StartDecision::Rejoin => {
                    match self.register_learner(&quorum.expect("a rejoin has a quorum").0).await {
                        Ok(Some(members)) => return Permission::Learner(members),
                        Ok(None) => {}
                        Err(error) => {
                            self.log_progress(format!("cannot rejoin etcd yet: {error:#}"))
                        }
                    }
                }
                StartDecision::Accept(plan) => {
                    let urls = plan.list_members().join(" and ");
                    self.log_progress(format!("waiting for a quorum, which {urls} will restore"));
                    report.send_modify(|report| report.accepted_plan = Some(plan));
                }
                StartDecision::Recover(plan) => {
                    report.send_modify(|report| report.is_starting = true);
                    let _ = timeout(PLAN_ANNOUNCEMENT_TIMEOUT, self.announce_plan(&plan)).await;
                    let reports = inspection.reports.into_iter();
                    let memberships =
                        reports.filter_map(|(url, report)| Some((url, report.log?.members)));
                    return Permission::Recovery(plan, memberships.collect());
                }
                StartDecision::Resume => {
                    tracing::info!("another host has confirmed the clean stop of this etcd member");
                    return Permission::Resume;
                }
                StartDecision::Wait(blocker) => {
                    let causes =
                        std::iter::once(blocker.to_string()).chain(inspection.failures).join("; ");
                    self.log_progress(format!("waiting for a quorum of etcd: {causes}"));
                }
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Replaces this host's member with a learner, and returns the new membership. Returns `None`
    /// if it is another host's turn.
    async fn register_learner(&self, client: &EtcdClient) -> Result<Option<Vec<Member>>> {
        let mut is_verified = false;
        loop {
            let reservations = Reservations::read(client).await?;
            let members = client.list_members().await?;
            let find_reserved_id = |is_local: bool| {
                let is_match = |member: &&Member| {
                    reservations.contains(member.id)
                        && (member.peer_url == self.peer_url) == is_local
                };
                members.iter().find(is_match).map(|member| member.id)
            };
            let (local_id, other_id) = (find_reserved_id(true), find_reserved_id(false));
            let decide_step =
                |id| decide_rejoin(&self.peer_url, &self.get_hosts().urls, &members, id);
            // This host's reservation counts only while no other host is in its way.
            let step = match decide_step(other_id) {
                RejoinStep::Reserve(_) => decide_step(local_id),
                step => step,
            };
            match step {
                RejoinStep::WaitFor(url) => {
                    if let Some(id) = local_id {
                        reservations.release_member(id).await?;
                    }
                    self.log_progress(format!("waiting until {url} has rejoined etcd"));
                    return Ok(None);
                }
                // The learner will copy the leader's database, in exchange for this host's.
                _ if !is_verified => {
                    self.verify_databases(client, false).await?;
                    is_verified = true;
                    self.is_rejoining.store(true, Ordering::Relaxed);
                    self.delete_clean_stop()?;
                }
                RejoinStep::Reserve(id) => reservations.reserve_member(id).await?,
                RejoinStep::Remove(id) => client.remove_member(id).await?,
                RejoinStep::AddLearner => {
                    self.log_progress("rejoining etcd as a learner".to_owned());
                    return client.add_learner(&self.peer_url).await.map(Some);
                }
            }
        }
    }

    /// Waits until the plan's other members have seen this host's report, which etcd will replace.
    async fn announce_plan(&self, plan: &RecoveryPlan) {
        let hosts = self.get_hosts();
        loop {
            let urls =
                hosts.list_other_urls().filter(|url| plan.list_members().contains(&url.as_str()));
            let reports = self.peer_port.collect_reports(urls).await.reports;
            let is_undecided = |report: &Report| {
                !report.is_starting && report.accepted_plan.as_ref() == Some(plan)
            };
            if !reports.values().any(is_undecided) {
                return;
            }
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns the membership that etcd will compare with its flags: that of the first URL.
    async fn wait_for_resumed_members(
        &self,
        plan: &RecoveryPlan,
        memberships: &BTreeMap<PeerUrl, Vec<Member>>,
    ) -> Result<Vec<Member>> {
        let url = plan.resumed_members.iter().min().expect("a plan resumes a member");
        let replay_deadline = Instant::now() + REPLAY_TIMEOUT;
        loop {
            if let Ok(members) = self.peer_port.list_members(url).await {
                let expected_id = plan.emptied_members[&self.peer_url];
                let has_replayed = is_same_membership(&members, &memberships[url])
                    || Instant::now() >= replay_deadline;
                if has_replayed && members.iter().any(|member| member.id == expected_id) {
                    return Ok(members);
                }
            }
            let reports = self.peer_port.collect_reports(std::iter::once(url)).await.reports;
            let has_restarted = reports.values().any(|report| report.nonce != plan.nonces[url]);
            anyhow::ensure!(!has_restarted, "{url} stopped during the recovery");
            sleep(POLL_INTERVAL).await;
        }
    }
}
