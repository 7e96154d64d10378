//! A model of etcd's Raft, with pre-votes, learners, and membership changes that apply on commit.

use std::collections::BTreeMap;
use std::rc::Rc;

use crate::host::etcd::agreement::{DatabaseSummary, RevisionRange};
use crate::host::etcd::decision::{LogPosition, LogSummary, Member, get_quorum_size, list_voters};

#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Entry {
    pub term: u64,
    /// Unique, so that a replaced entry is recognized.
    pub serial: u64,
    /// The state after this entry.
    pub members: Vec<Member>,
    pub reserved_id: Option<u64>,
}

#[derive(Clone, Debug, Default)]
pub struct Disk {
    /// 0 in the cluster under test.
    pub cluster_id: u64,
    /// The database holds the committed entries. If this is not 0, the first of them is corrupted.
    pub damage: u64,
    pub member_id: u64,
    pub term: u64,
    pub voted_id: Option<u64>,
    pub entries: Vec<Rc<Entry>>,
    pub commit_count: usize,
    /// Set from a clean stop until the next start.
    pub stop_ticket: Option<u64>,
}

#[derive(Default)]
pub struct Replica {
    pub disk: Option<Disk>,
    pub is_running: bool,
    /// On a leader, the number of entries that each member has acknowledged.
    pub match_counts: Option<BTreeMap<u64, usize>>,
}

/// A host's peer URL is its index.
pub struct Raft {
    pub replicas: Vec<Replica>,
    /// Hosts reach each other if they are on the same side.
    pub sides: Vec<u8>,
    /// Every entry that any leader has acknowledged.
    pub committed_entries: Vec<Rc<Entry>>,
    /// Whether a leader has committed an entry in the position of an acknowledged one.
    pub has_lost_entry: bool,
    next_serial: u64,
}

impl Disk {
    pub fn get_members(&self) -> &[Member] {
        self.entries[..self.commit_count].last().map_or(&[], |entry| &entry.members)
    }

    pub fn get_position(&self) -> LogPosition {
        let term = self.entries.last().map_or(0, |entry| entry.term);
        LogPosition { term, index: self.entries.len() as u64 }
    }

    pub fn is_wrong(&self) -> bool {
        self.cluster_id != 0 || self.damage != 0
    }

    pub fn is_voter(&self, id: u64) -> bool {
        list_voters(self.get_members()).any(|voter| voter.id == id)
    }

    pub fn summarize_database(&self, other_ranges: &[RevisionRange]) -> DatabaseSummary {
        let range = RevisionRange { first: 0, last: self.commit_count as u64 };
        // By Raft's log matching, an entry identifies all earlier ones.
        let compute_digest = |overlap: RevisionRange| {
            let last_entry = self.entries[..overlap.last as usize].last();
            (overlap, last_entry.map_or(0, |entry| entry.serial ^ self.damage))
        };
        let overlaps = other_ranges.iter().filter_map(|other_range| range.intersect(*other_range));
        let digests = overlaps.map(compute_digest).collect();
        DatabaseSummary { range, catalog_id: None, digests, has_damaged_record: false }
    }

    pub fn summarize(&self) -> LogSummary {
        LogSummary {
            cluster_id: Some(self.cluster_id),
            snapshot_index: 0,
            checksum: 0,
            member_id: self.member_id,
            term: self.term,
            position: self.get_position(),
            members: self.get_members().to_vec(),
            pending_members: self.entries.last().map_or(Vec::new(), |entry| entry.members.clone()),
        }
    }
}

impl Raft {
    pub fn bootstrap(count: usize) -> Self {
        let create_member = |id| Member { id, peer_url: id.to_string(), is_learner: false };
        let members = (0..count as u64).map(create_member).collect();
        let entries = vec![Rc::new(Entry { term: 1, serial: 0, members, reserved_id: None })];
        let create_replica = |member_id| {
            let entries = entries.clone();
            let disk = Disk { member_id, term: 1, entries, commit_count: 1, ..Disk::default() };
            Replica { disk: Some(disk), is_running: true, match_counts: None }
        };
        Self {
            replicas: (0..count as u64).map(create_replica).collect(),
            sides: vec![0; count],
            committed_entries: entries,
            has_lost_entry: false,
            next_serial: count as u64,
        }
    }

    fn generate_serial(&mut self) -> u64 {
        self.next_serial += 1;
        self.next_serial
    }

    pub fn get_disk(&self, index: usize) -> &Disk {
        self.replicas[index].disk.as_ref().unwrap()
    }

    fn get_disk_mut(&mut self, index: usize) -> &mut Disk {
        self.replicas[index].disk.as_mut().unwrap()
    }

    pub fn stop_replica(&mut self, index: usize) {
        (self.replicas[index].is_running, self.replicas[index].match_counts) = (false, None);
    }

    /// Lists the running members that `index` reaches and knows by their present IDs.
    fn list_peers(&self, index: usize) -> Vec<usize> {
        let members = self.get_disk(index).get_members().iter();
        let peers = members.map(|member| (member.id, member.peer_url.parse::<usize>().unwrap()));
        let is_reachable = |&(id, peer): &(u64, usize)| {
            self.replicas[peer].is_running
                && self.sides[peer] == self.sides[index]
                && self.get_disk(peer).member_id == id
        };
        peers.filter(is_reachable).map(|(_, peer)| peer).collect()
    }

    fn is_quorum(&self, index: usize, is_counted: impl Fn(&Disk) -> bool) -> bool {
        let disk = self.get_disk(index);
        let peers = self.list_peers(index).into_iter().map(|peer| self.get_disk(peer));
        let count = peers.filter(|peer| disk.is_voter(peer.member_id) && is_counted(peer)).count();
        disk.is_voter(disk.member_id) && count >= get_quorum_size(disk.get_members())
    }

    /// Returns whether `index` is a leader that can answer a linearizable read.
    pub fn has_quorum(&self, index: usize) -> bool {
        self.replicas[index].match_counts.is_some() && {
            let disk = self.get_disk(index);
            disk.entries[disk.commit_count - 1].term == disk.term
                && self.is_quorum(index, |peer| peer.term == disk.term)
        }
    }

    fn observe_term(&mut self, index: usize, term: u64) {
        let disk = self.get_disk_mut(index);
        if term > disk.term {
            (disk.term, disk.voted_id) = (term, None);
            self.replicas[index].match_counts = None;
        }
    }

    pub fn run_election(&mut self, index: usize) {
        let peers = self.list_peers(index);
        if peers.iter().any(|&peer| self.has_quorum(peer)) {
            return;
        }
        let terms = peers.iter().map(|&peer| self.get_disk(peer).term);
        self.observe_term(index, terms.max().unwrap_or(0));
        let disk = self.get_disk(index);
        let (id, term, position) = (disk.member_id, disk.term + 1, disk.get_position());
        if !self.is_quorum(index, |peer| peer.get_position() <= position) {
            return;
        }
        for peer in peers {
            self.observe_term(peer, term);
            self.get_disk_mut(peer).voted_id = Some(id);
        }
        self.replicas[index].match_counts = Some(BTreeMap::new());
        self.append_entry(index, |_| {});
    }

    /// Appends an entry on the leader `index`. Only one membership change is pending at a time.
    pub fn append_entry(&mut self, index: usize, change_state: impl FnOnce(&mut Entry)) {
        let serial = self.generate_serial();
        let disk = self.get_disk_mut(index);
        let last_entry = disk.entries.last().unwrap();
        let mut entry = Entry { term: disk.term, serial, ..Entry::clone(last_entry) };
        change_state(&mut entry);
        if entry.members == last_entry.members || last_entry.members == disk.get_members() {
            disk.entries.push(Rc::new(entry));
        }
    }

    /// Sends the log of the leader `index` to `peer`, and advances the leader's commit index.
    pub fn replicate_log(&mut self, index: usize, peer: usize) {
        if self.replicas[index].match_counts.is_none() || !self.list_peers(index).contains(&peer) {
            return;
        }
        let Disk { term, entries, commit_count, member_id, .. } = self.get_disk(index).clone();
        if self.get_disk(peer).term > term {
            return self.observe_term(index, self.get_disk(peer).term);
        }
        self.observe_term(peer, term);
        let follower = self.get_disk_mut(peer);
        let peer_id = follower.member_id;
        follower.commit_count = follower.commit_count.max(commit_count).min(entries.len());
        follower.entries.clone_from(&entries);
        let match_counts = self.replicas[index].match_counts.as_mut().unwrap();
        match_counts.extend([(member_id, entries.len()), (peer_id, entries.len())]);

        let match_counts = match_counts.clone();
        let disk = self.get_disk_mut(index);
        for count in commit_count + 1..=entries.len() {
            let members = disk.get_members();
            let has_entry = |voter: &&Member| match_counts.get(&voter.id) >= Some(&count);
            if entries[count - 1].term == term
                && list_voters(members).filter(has_entry).count() >= get_quorum_size(members)
            {
                disk.commit_count = count;
            }
        }
        if disk.commit_count > commit_count {
            let committed = &entries[..disk.commit_count];
            let known_count = self.committed_entries.len().min(committed.len());
            self.has_lost_entry |=
                committed[..known_count] != self.committed_entries[..known_count];
            self.committed_entries.extend_from_slice(&committed[known_count..]);
        }
    }
}
