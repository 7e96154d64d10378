//! Decides whether and how an etcd member starts. Every function is pure.
//!
//! Raft assumes that a voter remembers its votes and log entries, and an old disk looks the same
//! as a current one. A stopped member therefore votes again in only three ways:
//!
//! - If the others have a quorum, it rejoins as an empty learner with a new ID.
//! - Otherwise all members stop, exchange [`Report`]s, and accept one [`RecoveryPlan`].
//! - If a host is missing for that, it resumes from a disk that a [`super::witness`] proves current.
//!
//! A new cluster needs such a plan too. A rejoin and a plan must first pass [`super::agreement`].
//! journal/etcd-rejoin.md has the argument and the alternatives.

use std::cmp::Reverse;
use std::collections::BTreeMap;
use std::fmt;

use itertools::Itertools;
use serde::{Deserialize, Serialize};

use super::agreement::{DatabaseSummary, check_disk_agreement, check_quorum_agreement};

/// Identifies a host, whose member ID changes with each rejoin.
pub type PeerUrl = String;

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub id: u64,
    pub peer_url: PeerUrl,
    pub is_learner: bool,
}

/// The last entry of a log. Positions are ordered as in a Raft election.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct LogPosition {
    pub term: u64,
    pub index: u64,
}

/// What the disk of a stopped member holds.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct LogSummary {
    /// etcd's ID of the cluster. `None` in the report of a release that did not read it.
    pub cluster_id: Option<u64>,
    pub member_id: u64,
    /// The highest term that the member has seen.
    pub term: u64,
    pub position: LogPosition,
    #[serde(skip)]
    pub snapshot_index: u64,
    /// Covers all records, including the votes.
    #[serde(skip)]
    pub checksum: u32,
    /// The membership after the entries that are known to be committed. Elections use it.
    pub members: Vec<Member>,
    /// The membership after all entries.
    pub pending_members: Vec<Member>,
}

/// What a host publishes while its member is stopped.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(default)]
pub struct Report {
    /// Drawn anew whenever the member stops, so it identifies one state of the disk.
    pub nonce: u64,
    /// `None` for an empty or corrupted disk.
    pub log: Option<LogSummary>,
    /// `None` without a log, and in the report of a release that did not read it.
    pub database: Option<DatabaseSummary>,
    /// Whether the disk has a log or a database that is corrupted.
    pub is_damaged: bool,
    /// Whether the operator has asked this host for a new cluster.
    pub is_bootstrap: bool,
    /// Whether etcd keeps failing on this disk, or the operator distrusts it.
    pub is_suspect: bool,
    pub accepted_plan: Option<RecoveryPlan>,
    /// Whether the member is about to start under `accepted_plan`.
    pub is_starting: bool,
}

/// The members that restore the quorum.
///
/// They are exactly a quorum, so an election needs the vote of each. One of them has the most
/// recent log of all voters, which holds every committed entry while only a minority of the disks
/// is old or lost. The new leader therefore holds them too, however old the other disks are.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct RecoveryPlan {
    /// The hosts that must accept the plan, each with the nonce of its report.
    pub nonces: BTreeMap<PeerUrl, u64>,
    /// The members that start from their disks. The first has the most recent log. A plan without
    /// any creates a new cluster of all hosts.
    pub resumed_members: Vec<PeerUrl>,
    /// The members that start with an empty log, and the ID under which each votes.
    pub emptied_members: BTreeMap<PeerUrl, u64>,
}

/// The answer of a running member to a linearizable read.
#[derive(Clone, Copy, Debug)]
pub struct QuorumState {
    pub cluster_id: u64,
    pub revision: u64,
}

/// What a host knows while its member is stopped.
#[derive(Clone, Copy)]
pub struct Observation<'a> {
    pub local_url: &'a str,
    /// The etcd members in the hosts file.
    pub host_urls: &'a [PeerUrl],
    /// The hosts that the operator has declared lost.
    pub lost_urls: &'a [PeerUrl],
    /// `None` if no other member has answered a linearizable read.
    pub quorum: Option<QuorumState>,
    /// The reports of this host and of the others that answered.
    pub reports: &'a BTreeMap<PeerUrl, Report>,
    /// Whether a witness has confirmed the ticket of this disk to the nonce of this report, and no
    /// rejoin has begun.
    pub is_disk_current: bool,
}

#[derive(Debug, PartialEq)]
pub enum StartDecision {
    /// Follow [`decide_rejoin`].
    Rejoin,
    /// Publish the plan, and observe again.
    Accept(RecoveryPlan),
    /// Start as the plan says. A host that has decided this accepts no other plan, so two plans
    /// never run at once.
    Recover(RecoveryPlan),
    /// Start from the disk. To the other members, this one was only paused.
    Resume,
    Wait(Blocker),
}

#[derive(Debug, PartialEq)]
pub enum Blocker {
    NoLog,
    MissingReports(Vec<PeerUrl>),
    TooManyLostDisks(Vec<PeerUrl>),
    /// These voters are declared lost, and too few others remain for a quorum, as during a rejoin.
    MissingVoters(Vec<PeerUrl>),
    UnresolvedPromotion(PeerUrl),
    /// The cluster ID on each disk.
    DifferentClusters(Vec<(PeerUrl, u64)>),
    DifferentDatabases(Vec<(PeerUrl, PeerUrl)>),
    DifferentFromQuorum,
    MissingDigests,
}

pub fn decide_start(observation: Observation) -> StartDecision {
    let Observation { local_url, reports, .. } = observation;
    if let Some(quorum) = observation.quorum {
        let agreement = check_quorum_agreement(&reports[local_url], quorum);
        return agreement.map_or_else(StartDecision::Wait, |()| StartDecision::Rejoin);
    }
    // Others may have started under an accepted plan, which needs this member to stay stopped.
    let may_resume = observation.is_disk_current && reports[local_url].accepted_plan.is_none();
    let plan = match plan_recovery(observation) {
        Ok(plan) => plan,
        Err(Blocker::MissingReports(_)) if may_resume => return StartDecision::Resume,
        Err(blocker) => return StartDecision::Wait(blocker),
    };
    let is_accepted =
        plan.nonces.keys().all(|url| reports[url].accepted_plan.as_ref() == Some(&plan));
    if is_accepted && plan.list_members().contains(&local_url) {
        return StartDecision::Recover(plan);
    }
    StartDecision::Accept(plan)
}

fn plan_recovery(observation: Observation) -> Result<RecoveryPlan, Blocker> {
    let Observation { reports, lost_urls, host_urls, .. } = observation;
    // A host that does not answer may be running, or hold the only intact copy of a commit. That
    // includes one that the answers list as a learner, because they may come from old disks.
    let newest = list_logs(reports)
        .filter(|(url, log)| {
            list_voters(&log.members)
                .any(|voter| voter.id == log.member_id && voter.peer_url == **url)
        })
        .max_by_key(|(url, log)| (log.position, !reports[*url].is_suspect));
    let possible_voters = newest
        .iter()
        .flat_map(|(_, log)| list_voters(&log.members).chain(list_voters(&log.pending_members)));
    let missing_urls: Vec<_> = host_urls
        .iter()
        .chain(possible_voters.clone().map(|voter| &voter.peer_url))
        .filter(|url| !reports.contains_key(*url) && !lost_urls.contains(url))
        .unique()
        .cloned()
        .collect();
    if !missing_urls.is_empty() {
        return Err(Blocker::MissingReports(missing_urls));
    }
    let nonces = reports.iter().map(|(url, report)| (url.clone(), report.nonce)).collect();
    let mut plan =
        RecoveryPlan { nonces, resumed_members: Vec::new(), emptied_members: BTreeMap::new() };
    // An old image of a disk may still have the bootstrap marker, so one host's request is no proof.
    let request_count = reports.values().filter(|report| report.is_bootstrap).count();
    if request_count > host_urls.len() / 2 && reports.values().all(Report::is_blank) {
        return Ok(plan);
    }
    check_disk_agreement(reports)?;
    let (newest_url, newest) = newest.ok_or(Blocker::NoLog)?;

    let find_log = |voter: &Member| {
        reports.get(&voter.peer_url)?.log.as_ref().filter(|log| log.member_id == voter.id)
    };
    // Such a voter believes that it is still a learner, so it cannot be elected.
    let is_ahead =
        |voter: &&Member| find_log(voter).is_some_and(|log| log.position > newest.position);
    if let Some(voter) = possible_voters.clone().find(is_ahead) {
        return Err(Blocker::UnresolvedPromotion(voter.peer_url.clone()));
    }

    let quorum_size = get_quorum_size(&newest.members);
    let is_retained = |voter: &Member| newest.pending_members.contains(voter);
    let lost_voters = list_voters(&newest.members)
        .filter(|voter| is_retained(voter) && find_log(voter).is_none());
    let lost_voter_urls = Vec::from_iter(lost_voters.map(|voter| voter.peer_url.clone()));
    let find_usable_log =
        |voter: &Member| find_log(voter).filter(|_| !reports[&voter.peer_url].is_suspect);
    // The highest terms come first, so that the new leader does not reuse a term.
    let others = list_voters(&newest.members)
        .filter(|voter| voter.peer_url != *newest_url && reports.contains_key(&voter.peer_url))
        .sorted_by_key(|voter| {
            let progress = find_usable_log(voter).map(|log| (log.term, log.position));
            Reverse((progress.is_some(), is_retained(voter), progress))
        });
    if lost_voter_urls.len() >= quorum_size {
        return Err(Blocker::TooManyLostDisks(lost_voter_urls));
    }
    if others.len() + 1 < quorum_size {
        let urls = list_voters(&newest.members).map(|voter| voter.peer_url.clone());
        return Err(Blocker::MissingVoters(
            urls.filter(|url| !reports.contains_key(url)).collect(),
        ));
    }

    plan.resumed_members.push(newest_url.clone());
    for voter in others.take(quorum_size - 1) {
        if find_usable_log(voter).is_some() {
            plan.resumed_members.push(voter.peer_url.clone());
        } else {
            plan.emptied_members.insert(voter.peer_url.clone(), voter.id);
        }
    }
    Ok(plan)
}

/// Returns whether a running member must stop for a recovery, because so many voters are stopped
/// that the rest cannot form a quorum.
///
/// `members` is the membership on the host `reference_url`, if it answered. That is the member's
/// own host, or during a recovery the one with the newest log, because the others' may be outdated.
pub fn is_recovery_needed(
    reference_url: &str,
    members: Option<&[Member]>,
    reports: &BTreeMap<PeerUrl, Report>,
) -> bool {
    let may_be_running = |url: &str| reports.get(url).is_none_or(|report| report.is_starting);
    !may_be_running(reference_url)
        || members.is_some_and(|members| {
            let voters = list_voters(members).filter(|voter| may_be_running(&voter.peer_url));
            voters.count() < get_quorum_size(members)
        })
}

/// The next step of a stopped member while the others have a quorum.
#[derive(Debug, PartialEq)]
pub enum RejoinStep {
    /// Reserve the removal of this ID by a compare-and-swap.
    Reserve(u64),
    Remove(u64),
    /// Add a learner, and set the data aside once it has been accepted.
    AddLearner,
    /// Another host is rejoining, or has been removed.
    WaitFor(PeerUrl),
}

/// Lets one host at a time give up its vote. Two of five would leave three voters, and a commit
/// on only two disks. `members` must have been read after `reserved_id`.
pub fn decide_rejoin(
    local_url: &str,
    host_urls: &[PeerUrl],
    members: &[Member],
    reserved_id: Option<u64>,
) -> RejoinStep {
    let local_member = members.iter().find(|member| member.peer_url == local_url);
    let rejoining_member = members.iter().find(|member| {
        member.peer_url != local_url && (member.is_learner || Some(member.id) == reserved_id)
    });
    let removed_url =
        host_urls.iter().find(|url| members.iter().all(|member| member.peer_url != **url));
    match (local_member, rejoining_member, removed_url) {
        (Some(local), ..) if Some(local.id) == reserved_id => RejoinStep::Remove(local.id),
        (None, None | Some(Member { is_learner: false, .. }), _) => RejoinStep::AddLearner,
        (_, Some(other), _) => RejoinStep::WaitFor(other.peer_url.clone()),
        (Some(local), None, Some(url)) if !local.is_learner => RejoinStep::WaitFor(url.clone()),
        (Some(local), None, _) => RejoinStep::Reserve(local.id),
    }
}

impl Report {
    /// Returns whether the disk shows no sign of a cluster that has run.
    pub fn is_blank(&self) -> bool {
        // The first leader has term 2. A restored snapshot has term 1, and a database.
        !self.is_damaged
            && self.log.as_ref().is_none_or(|log| log.position.term < 2)
            && self.database.as_ref().is_none_or(|database| database.range.last == 0)
    }
}

impl RecoveryPlan {
    pub fn is_bootstrap(&self) -> bool {
        self.resumed_members.is_empty()
    }

    pub fn list_members(&self) -> impl Iterator<Item = &str> {
        let new_members = self.nonces.keys().filter(|_| self.is_bootstrap());
        let members = self.resumed_members.iter().chain(self.emptied_members.keys());
        members.chain(new_members).map(String::as_str)
    }

    /// Returns a token that is the same on all hosts, and differs from that of every other plan.
    pub fn format_cluster_token(&self) -> String {
        self.nonces.values().map(|nonce| format!("{nonce:016x}")).join("")
    }
}

impl fmt::Display for Blocker {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::NoLog => {
                write!(
                    formatter,
                    "no member has a log; a new cluster needs --bootstrap on every host, and disks without etcd data"
                )
            }
            Self::MissingReports(urls) => {
                write!(formatter, "a recovery needs the log of {}", urls.join(" and "))
            }
            Self::TooManyLostDisks(urls) => write!(
                formatter,
                "committed entries may be lost, because {} have no log; restore their disks",
                urls.join(" and ")
            ),
            Self::MissingVoters(urls) => write!(
                formatter,
                "a quorum needs the vote of {}; start a replacement with that address and an empty disk",
                urls.join(" or ")
            ),
            Self::UnresolvedPromotion(url) => write!(
                formatter,
                "only {url} holds the newest entries, and it stopped during its promotion; \
                 delete its etcd directory if no other member's disk was lost or restored"
            ),
            Self::DifferentClusters(cluster_ids) => {
                let mut disks = cluster_ids.iter().map(|(url, id)| format!("{url} has ID {id:x}"));
                write!(formatter, "the disks belong to different clusters: {}", disks.join(", "))
            }
            Self::DifferentDatabases(pairs) => {
                let mut pairs =
                    pairs.iter().map(|(url, other_url)| format!("{url} and {other_url}"));
                write!(formatter, "the databases differ between {}", pairs.join(", and between "))
            }
            Self::DifferentFromQuorum => write!(
                formatter,
                "this disk belongs to another cluster than the running members, or has revisions \
                 that they lack"
            ),
            Self::MissingDigests => write!(formatter, "the hosts are comparing their databases"),
        }
    }
}

fn list_logs(reports: &BTreeMap<PeerUrl, Report>) -> impl Iterator<Item = (&PeerUrl, &LogSummary)> {
    reports.iter().filter_map(|(url, report)| Some((url, report.log.as_ref()?)))
}

pub fn is_same_membership(members: &[Member], other_members: &[Member]) -> bool {
    members.len() == other_members.len()
        && members.iter().all(|member| other_members.contains(member))
}

pub fn list_voters(members: &[Member]) -> impl Iterator<Item = &Member> + Clone {
    members.iter().filter(|member| !member.is_learner)
}

pub fn get_quorum_size(members: &[Member]) -> usize {
    list_voters(members).count() / 2 + 1
}
