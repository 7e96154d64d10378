//! Drives the start decision on a model of Raft, under seeded partitions, restarts and bad disks.

use std::collections::BTreeMap;
use std::rc::Rc;

use rand::rngs::StdRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};

use super::raft::{Disk, Entry, Raft};
use crate::host::etcd::decision::*;
use crate::host::etcd::witness::{TicketRequest, Witness};

const SEED_COUNT: u64 = 200;
/// These found faults in earlier designs.
const REGRESSION_SEEDS: [u64; 5] = [2065, 12_843, 17_679, 18_088, 18_222];
const FAULT_STEP_COUNT: usize = 3000;
const RECOVERY_STEP_COUNT: usize = 20_000;

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    Current,
    /// Release 0.1.0: a member that sees no quorum starts from its disk.
    ResumeWithoutQuorum,
    /// Release 0.1.0: a member that sees a quorum removes itself at once.
    RemoveWithoutReservation,
    /// Hosts compare only their logs.
    IgnoreDatabases,
    /// A host with the bootstrap marker and no log starts unless it reaches a cluster.
    BootstrapAlone,
    /// A host trusts the record of a clean stop without its witness.
    TrustCleanStops,
    /// A witness keeps its tickets when its member restarts.
    KeepTickets,
}

/// The faults of disks that a run draws.
#[derive(Clone, Copy, PartialEq)]
enum DiskFaults {
    OldOrEmpty,
    /// Also a corrupted database, another cluster's disk, and an image with the bootstrap marker.
    All,
    /// Like `OldOrEmpty`, with clean stops, to which disks may revert.
    WithCleanStops,
}

#[derive(Debug, PartialEq)]
enum Failure {
    LostEntry,
    TooFewVoters,
    /// A member has started from a corrupted database, or from another cluster's.
    WrongDatabase,
    SecondCluster,
    NoRecovery,
}

#[derive(Default)]
struct Host {
    /// Set while the supervisor runs and its member does not.
    report: Option<Report>,
    /// The reports that it has collected, each at another time.
    inspection: BTreeMap<PeerUrl, Report>,
    /// The host with the newest log, from the start of a recovery until this member votes.
    newest_index: Option<usize>,
    initial_members: Vec<Member>,
    backups: Vec<Disk>,
    /// Set from a disk fault until the member holds every acknowledged entry again.
    has_bad_disk: bool,
    has_bootstrap_marker: bool,
    witness: Witness,
    /// The nonce of the report to which a witness has confirmed a ticket.
    confirmed_nonce: Option<u64>,
}

struct Simulation {
    rule: Rule,
    disk_faults: DiskFaults,
    raft: Raft,
    hosts: Vec<Host>,
    urls: Vec<PeerUrl>,
    random: StdRng,
    is_operator_needed: bool,
    has_second_cluster: bool,
}

impl Simulation {
    fn run(
        rule: Rule,
        disk_faults: DiskFaults,
        host_count: usize,
        seed: u64,
    ) -> Result<(), Failure> {
        let mut simulation = Self {
            rule,
            disk_faults,
            has_second_cluster: false,
            raft: Raft::bootstrap(host_count),
            hosts: (0..host_count).map(|_| Host::default()).collect(),
            urls: (0..host_count).map(|index| index.to_string()).collect(),
            random: StdRng::seed_from_u64(seed),
            is_operator_needed: false,
        };
        let fault_probability = [0.01, 0.03, 0.1][seed as usize % 3];
        for _ in 0..FAULT_STEP_COUNT {
            if simulation.random.random_bool(fault_probability) {
                simulation.inject_fault();
            }
            simulation.run_step()?;
        }
        simulation.raft.sides.fill(0);
        simulation.is_operator_needed = false;
        for _ in 0..RECOVERY_STEP_COUNT {
            simulation.run_step()?;
            if simulation.is_healthy() {
                return Ok(());
            }
        }
        if simulation.is_operator_needed { Ok(()) } else { Err(Failure::NoRecovery) }
    }

    fn is_healthy(&self) -> bool {
        self.raft.replicas.iter().all(|replica| replica.is_running)
            && self.find_leader(0).is_some_and(|leader| {
                let disk = self.raft.get_disk(leader);
                (0..self.hosts.len())
                    .all(|index| disk.is_voter(self.raft.get_disk(index).member_id))
            })
    }

    fn draw_host(&mut self) -> usize {
        self.random.random_range(0..self.hosts.len())
    }

    fn kill_host(&mut self, index: usize) {
        self.raft.stop_replica(index);
        self.hosts[index].report = None;
    }

    fn inject_fault(&mut self) {
        let (index, host_count) = (self.draw_host(), self.hosts.len());
        let bad_disk_count = self.hosts.iter().filter(|host| host.has_bad_disk).count();
        if self.disk_faults == DiskFaults::WithCleanStops && self.random.random_bool(0.3) {
            return self.stop_host_cleanly(index);
        }
        match self.random.random_range(0..12) {
            0..3 => self.raft.sides.fill_with(|| self.random.random_bool(0.35).into()),
            3..5 => self.raft.sides.fill(0),
            5 => self.kill_host(index),
            6 => (0..host_count).for_each(|index| self.kill_host(index)),
            7 | 8 => self.hosts[index].backups.extend(self.raft.replicas[index].disk.clone()),
            kind if bad_disk_count < host_count / 2 => {
                self.kill_host(index);
                let current_disk = self.raft.replicas[index].disk.take();
                // An empty disk and a corrupted one both have no log.
                let backup = self.hosts[index].backups.choose(&mut self.random);
                self.raft.replicas[index].disk = backup.filter(|_| kind != 9).cloned();
                self.hosts[index].has_bad_disk = true;
                if self.disk_faults == DiskFaults::All {
                    self.draw_disk_content(index, current_disk);
                }
            }
            _ => {}
        }
    }

    fn stop_host_cleanly(&mut self, index: usize) {
        if self.raft.replicas[index].is_running {
            self.kill_host(index);
            let (nonce, disk) = (self.random.random(), self.raft.get_disk(index).clone());
            let request = TicketRequest { nonce, member_id: disk.member_id, ticket: None };
            let disk = Disk { stop_ticket: self.ask_witnesses(index, request), ..disk };
            self.hosts[index].backups.push(disk.clone());
            self.raft.replicas[index].disk = Some(disk);
        }
    }

    /// Returns the first answer that arrives.
    fn ask_witnesses(&mut self, index: usize, request: TicketRequest) -> Option<u64> {
        let mut first_answer = None;
        for (peer, host) in self.hosts.iter_mut().enumerate() {
            if self.raft.replicas[peer].is_running
                && self.raft.sides[peer] == self.raft.sides[index]
            {
                let (url, members) = (&self.urls[index], self.raft.get_disk(peer).get_members());
                let answer =
                    host.witness.answer_request(url, request, members, self.random.random());
                first_answer = first_answer.or(answer.filter(|_| self.random.random_bool(0.8)));
            }
        }
        first_answer
    }

    /// Returns whether the ticket on the disk is confirmed to `nonce`.
    fn confirm_ticket(&mut self, index: usize, nonce: u64) -> bool {
        // A host may decide before a witness has polled it.
        if let Some(Disk { member_id, stop_ticket: ticket @ Some(_), .. }) =
            self.raft.replicas[index].disk
            && self.random.random_bool(0.3)
            && (self.rule == Rule::TrustCleanStops
                || self.ask_witnesses(index, TicketRequest { nonce, member_id, ticket }).is_some())
        {
            self.hosts[index].confirmed_nonce = Some(nonce);
        }
        self.hosts[index].confirmed_nonce == Some(nonce)
    }

    fn draw_disk_content(&mut self, index: usize, current_disk: Option<Disk>) {
        let disk = &mut self.raft.replicas[index].disk;
        match self.random.random_range(0..4) {
            0 => (*disk, self.hosts[index].has_bootstrap_marker) = (None, true),
            1 => {
                let disk_with_data = current_disk.filter(|disk| disk.commit_count > 0);
                *disk = disk_with_data.map(|disk| Disk { damage: self.random.random(), ..disk });
            }
            2 => {
                // The same hosts and member IDs, and a log that may be newer than any other.
                let (term, serial) = (self.random.random_range(2..50), self.random.random());
                let first_entry = Entry::clone(&self.raft.committed_entries[0]);
                let entries = vec![Rc::new(Entry { term, serial, ..first_entry })];
                let member_id = index as u64;
                *disk = Some(Disk {
                    cluster_id: 1,
                    member_id,
                    term,
                    entries,
                    commit_count: 1,
                    ..Disk::default()
                });
            }
            _ => {}
        }
    }

    /// Acts as the operator when the disks disagree.
    fn remove_wrong_disks(&mut self) {
        for index in 0..self.hosts.len() {
            if self.raft.replicas[index].disk.take_if(|disk| disk.is_wrong()).is_some() {
                self.kill_host(index);
            }
        }
    }

    fn run_step(&mut self) -> Result<(), Failure> {
        let (index, peer) = (self.draw_host(), self.draw_host());
        let is_leader = self.raft.replicas[index].match_counts.is_some();
        match (self.raft.replicas[index].is_running, self.random.random_range(0..10)) {
            (false, _) => self.run_stopped_host(index),
            (true, 0) => self.raft.run_election(index),
            (true, 1 | 2) => self.monitor_member(index),
            (true, 3) if is_leader => self.raft.append_entry(index, |_| {}),
            (true, _) => self.raft.replicate_log(index, peer),
        }
        let last_entry = self.raft.committed_entries.last().unwrap();
        let entry_count = self.raft.committed_entries.len();
        if self.raft.replicas[index].is_running && self.find_leader(index).is_some() {
            let disk = self.raft.get_disk(index);
            let is_current = disk.entries.get(entry_count - 1) == Some(last_entry)
                && list_voters(&last_entry.members).any(|voter| voter.id == disk.member_id);
            self.hosts[index].has_bad_disk &= !is_current;
        }
        if self.raft.replicas[index].is_running && self.raft.get_disk(index).is_wrong() {
            return Err(Failure::WrongDatabase);
        }
        if self.has_second_cluster {
            return Err(Failure::SecondCluster);
        }
        if self.raft.has_lost_entry {
            return Err(Failure::LostEntry);
        }
        if get_quorum_size(&last_entry.members) <= self.hosts.len() / 2 {
            return Err(Failure::TooFewVoters);
        }
        Ok(())
    }

    fn find_leader(&self, index: usize) -> Option<usize> {
        let sides = &self.raft.sides;
        (0..sides.len()).find(|&peer| sides[peer] == sides[index] && self.raft.has_quorum(peer))
    }

    fn fetch_report(&self, index: usize, peer: usize) -> Option<(PeerUrl, Report)> {
        let report = self.hosts[peer].report.clone();
        let report = report.filter(|_| self.raft.sides[peer] == self.raft.sides[index])?;
        Some((self.urls[peer].clone(), report))
    }

    fn monitor_member(&mut self, index: usize) {
        let disk = self.raft.get_disk(index);
        let id = disk.member_id;
        let Some(leader) = self.find_leader(index) else {
            let reports = (0..self.hosts.len()).filter_map(|peer| self.fetch_report(index, peer));
            let host = &self.hosts[index];
            let is_unchanged = disk.get_members() == host.initial_members;
            let reference = host.newest_index.filter(|_| is_unchanged).unwrap_or(index);
            let members = (self.raft.replicas[reference].is_running
                && self.raft.sides[reference] == self.raft.sides[index])
                .then(|| self.raft.get_disk(reference).get_members());
            if self.rule != Rule::ResumeWithoutQuorum
                && is_recovery_needed(&self.urls[reference], members, &reports.collect())
            {
                self.raft.stop_replica(index);
            }
            return;
        };
        let has_entries = !disk.entries.is_empty();
        if disk.commit_count == self.raft.get_disk(leader).commit_count {
            self.hosts[index].newest_index = None;
        }
        match self.raft.get_disk(leader).get_members().iter().find(|member| member.id == id) {
            None => self.raft.stop_replica(index),
            Some(member) if member.is_learner && has_entries => {
                self.raft.append_entry(leader, |entry| {
                    entry
                        .members
                        .iter_mut()
                        .for_each(|member| member.is_learner &= member.id != id);
                })
            }
            Some(_) => self.raft.append_entry(leader, |entry| {
                entry.reserved_id.take_if(|reserved_id| *reserved_id == id);
            }),
        }
    }

    fn run_stopped_host(&mut self, index: usize) {
        let Some(report) = self.hosts[index].report.clone() else {
            if self.random.random_bool(0.3) {
                let log = self.raft.replicas[index].disk.as_ref().map(Disk::summarize);
                let (nonce, is_bootstrap) =
                    (self.random.random(), self.hosts[index].has_bootstrap_marker);
                let report = Report { nonce, log, is_bootstrap, ..Report::default() };
                self.hosts[index].report = Some(report);
                self.hosts[index].inspection.clear();
                self.publish_digests(index);
            }
            return;
        };
        if let Some(plan) = report.accepted_plan.as_ref().filter(|_| report.is_starting) {
            return self.follow_plan(index, plan);
        }
        // An inspection is not atomic: some of its answers are older than others.
        for peer in 0..self.hosts.len() {
            if peer == index || self.random.random_bool(0.7) {
                let report = self.fetch_report(index, peer);
                self.hosts[index].inspection.remove(&self.urls[peer]);
                self.hosts[index].inspection.extend(report);
            }
        }
        let leader = self.find_leader(index);
        if self.rule == Rule::ResumeWithoutQuorum && leader.is_none() && report.log.is_some() {
            return self.start_member(index, None);
        }
        if self.rule == Rule::BootstrapAlone
            && report.is_bootstrap
            && leader.is_none()
            && self.hosts[index].inspection.values().all(Report::is_blank)
        {
            return self.start_member(index, Some(index as u64));
        }
        self.publish_digests(index);
        let is_disk_current = self.confirm_ticket(index, report.nonce);
        let get_state = |leader| {
            let disk = self.raft.get_disk(leader);
            QuorumState { cluster_id: disk.cluster_id, revision: disk.commit_count as u64 }
        };
        let decision = decide_start(Observation {
            local_url: &self.urls[index],
            host_urls: &self.urls,
            lost_urls: &[],
            quorum: leader.map(get_state),
            reports: &self.hosts[index].inspection,
            is_disk_current,
        });
        let report = self.hosts[index].report.as_mut().unwrap();
        match decision {
            StartDecision::Rejoin => self.rejoin_cluster(index, leader.unwrap()),
            StartDecision::Accept(plan) => report.accepted_plan = Some(plan),
            StartDecision::Recover(plan) if plan.is_bootstrap() => self.has_second_cluster = true,
            StartDecision::Resume => self.start_member(index, None),
            StartDecision::Recover(_) => report.is_starting = true,
            StartDecision::Wait(
                Blocker::DifferentClusters(_)
                | Blocker::DifferentDatabases(_)
                | Blocker::DifferentFromQuorum,
            ) => self.remove_wrong_disks(),
            StartDecision::Wait(blocker) => {
                self.is_operator_needed = matches!(blocker, Blocker::UnresolvedPromotion(_));
            }
        }
    }

    fn publish_digests(&mut self, index: usize) {
        // Without digests a plan needs one inspection less, which the regression seeds depend on.
        if self.disk_faults != DiskFaults::All || self.rule == Rule::IgnoreDatabases {
            return;
        }
        let Host { report: Some(report), inspection, .. } = &mut self.hosts[index] else { return };
        let get_range = |report: &Report| Some(report.database.as_ref()?.range);
        let ranges = Vec::from_iter(inspection.values().filter_map(get_range));
        let disk = self.raft.replicas[index].disk.as_ref();
        report.database = disk.map(|disk| disk.summarize_database(&ranges));
        inspection.insert(self.urls[index].clone(), report.clone());
    }

    fn follow_plan(&mut self, index: usize, plan: &RecoveryPlan) {
        let peers = plan.list_members().map(|url| url.parse().unwrap());
        let is_announcing = peers
            .filter_map(|peer| self.fetch_report(index, peer))
            .any(|(_, report)| !report.is_starting && report.accepted_plan.as_ref() == Some(plan));
        // The announcement can time out.
        if !is_announcing || self.random.random_bool(0.05) {
            self.start_member(index, plan.emptied_members.get(&self.urls[index]).copied());
            self.hosts[index].newest_index = plan.resumed_members[0].parse().ok();
        }
    }

    /// Starts from the disk, or with an empty log as the member `empty_id`.
    fn start_member(&mut self, index: usize, empty_id: Option<u64>) {
        if let Some(member_id) = empty_id {
            self.raft.replicas[index].disk = Some(Disk { member_id, ..Disk::default() });
        }
        self.raft.replicas[index].is_running = true;
        self.raft.replicas[index].disk.as_mut().unwrap().stop_ticket = None;
        if self.rule != Rule::KeepTickets {
            self.hosts[index].witness = Witness::default();
        }
        self.hosts[index].initial_members = self.raft.get_disk(index).get_members().to_vec();
        self.hosts[index].newest_index = None;
        self.hosts[index].has_bootstrap_marker = false;
        self.hosts[index].report = None;
    }

    fn rejoin_cluster(&mut self, index: usize, leader: usize) {
        self.raft.replicas[index].disk.iter_mut().for_each(|disk| disk.stop_ticket = None);
        self.hosts[index].confirmed_nonce = None;
        let (url, disk) = (self.urls[index].clone(), self.raft.get_disk(leader));
        let state = disk.entries[disk.commit_count - 1].clone();
        let local_member = state.members.iter().find(|member| member.peer_url == url);
        // A learner's ID is the nonce of the report under which the host asked for it.
        let learner_id = self.hosts[index].report.as_ref().unwrap().nonce;
        let step = match local_member {
            Some(member) if member.id == learner_id => {
                return self.start_member(index, Some(learner_id));
            }
            Some(member) if self.rule == Rule::RemoveWithoutReservation => {
                RejoinStep::Remove(member.id)
            }
            _ => decide_rejoin(&url, &self.urls, &state.members, state.reserved_id),
        };
        self.raft.append_entry(leader, |entry| match step {
            RejoinStep::Reserve(id) if entry.reserved_id == state.reserved_id => {
                entry.reserved_id = Some(id);
            }
            RejoinStep::Remove(id) => entry.members.retain(|member| member.id != id),
            RejoinStep::AddLearner if entry.members.iter().all(|member| !member.is_learner) => {
                entry.members.push(Member { id: learner_id, peer_url: url, is_learner: true });
            }
            _ => {}
        });
    }
}

fn list_failures(
    rule: Rule,
    disk_faults: DiskFaults,
    host_count: usize,
) -> impl Iterator<Item = (u64, Failure)> {
    let seed_count =
        std::env::var("PINRANK_SEED_COUNT").map_or(SEED_COUNT, |text| text.parse().unwrap());
    (0..seed_count).chain(REGRESSION_SEEDS).filter_map(move |seed| {
        Some((seed, Simulation::run(rule, disk_faults, host_count, seed).err()?))
    })
}

#[test]
fn three_members_lose_no_entry_and_recover() {
    assert_eq!(Vec::from_iter(list_failures(Rule::Current, DiskFaults::OldOrEmpty, 3)), []);
}

#[test]
fn five_members_lose_no_entry_and_recover() {
    assert_eq!(Vec::from_iter(list_failures(Rule::Current, DiskFaults::OldOrEmpty, 5)), []);
}

#[test]
fn no_member_starts_from_a_wrong_database_or_a_bootstrap_marker() {
    for host_count in [3, 5] {
        assert_eq!(Vec::from_iter(list_failures(Rule::Current, DiskFaults::All, host_count)), []);
    }
}

#[test]
fn clean_stops_and_their_old_disks_lose_no_entry() {
    for host_count in [3, 5] {
        let failures = list_failures(Rule::Current, DiskFaults::WithCleanStops, host_count);
        assert_eq!(Vec::from_iter(failures), []);
    }
}

#[test]
fn the_simulation_catches_tickets_that_outlast_a_start() {
    for rule in [Rule::TrustCleanStops, Rule::KeepTickets] {
        let run = |seed| Simulation::run(rule, DiskFaults::WithCleanStops, 3, seed);
        assert!((0..1000).any(|seed| run(seed) == Err(Failure::LostEntry)));
    }
}

#[test]
fn the_simulation_catches_rules_that_trust_a_disk() {
    for (rule, expected) in [
        (Rule::IgnoreDatabases, Failure::WrongDatabase),
        (Rule::BootstrapAlone, Failure::LostEntry),
    ] {
        let mut failures = list_failures(rule, DiskFaults::All, 3);
        assert!(failures.any(|(_, failure)| failure == expected), "{expected:?}");
    }
}

#[test]
fn the_simulation_catches_the_rules_of_the_first_release() {
    for (rule, host_count, expected) in [
        (Rule::ResumeWithoutQuorum, 3, Failure::LostEntry),
        (Rule::ResumeWithoutQuorum, 5, Failure::LostEntry),
        (Rule::RemoveWithoutReservation, 5, Failure::TooFewVoters),
    ] {
        assert!(
            list_failures(rule, DiskFaults::OldOrEmpty, host_count)
                .any(|(_, failure)| failure == expected),
            "{expected:?}"
        );
    }
}
