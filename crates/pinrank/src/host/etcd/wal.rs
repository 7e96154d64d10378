//! Reads the Raft log of a stopped member, in the format of etcd 3.4 to 3.6.
//!
//! No etcd call reports the last entry of a log, and a member that has started may already vote.

use std::collections::{BTreeMap, BTreeSet};
use std::fs::{self, File};
use std::io::{self, BufReader, ErrorKind, Read};
use std::path::{Path, PathBuf};

use itertools::Itertools;
use pinrank_core::extend_checksum;
use prost::Message;
use serde::Deserialize;
use serde_json::Value;

use super::decision::{LogPosition, LogSummary, Member};
use super::{describe_damage, parse_member_id};

const METADATA_RECORD: i64 = 1;
const ENTRY_RECORD: i64 = 2;
const STATE_RECORD: i64 = 3;
const CHECKSUM_RECORD: i64 = 4;
const SNAPSHOT_RECORD: i64 = 5;
const MEMBERSHIP_ENTRY: i32 = 1;
const ADD_VOTER: i32 = 0;
const REMOVE_MEMBER: i32 = 1;
const UPDATE_MEMBER: i32 = 2;
const ADD_LEARNER: i32 = 3;
const SECTOR_BYTES: usize = 512;
/// Far above etcd's limit on a request.
const MAX_RECORD_BYTES: usize = 256 << 20;

#[derive(Message)]
struct Record {
    #[prost(int64, tag = "1")]
    kind: i64,
    /// Covers the data of all records so far.
    #[prost(uint32, tag = "2")]
    checksum: u32,
    #[prost(bytes, tag = "3")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Metadata {
    #[prost(uint64, tag = "1")]
    member_id: u64,
    #[prost(uint64, tag = "2")]
    cluster_id: u64,
}

#[derive(Message)]
struct Entry {
    #[prost(int32, tag = "1")]
    kind: i32,
    #[prost(uint64, tag = "2")]
    term: u64,
    #[prost(uint64, tag = "3")]
    index: u64,
    #[prost(bytes, tag = "4")]
    data: Vec<u8>,
}

#[derive(Message)]
struct HardState {
    #[prost(uint64, tag = "1")]
    term: u64,
    #[prost(uint64, tag = "3")]
    commit_index: u64,
}

#[derive(Message)]
struct SnapshotRecord {
    #[prost(uint64, tag = "1")]
    index: u64,
    #[prost(uint64, tag = "2")]
    term: u64,
}

#[derive(Message)]
struct SnapshotFile {
    #[prost(uint32, tag = "1")]
    checksum: u32,
    /// An encoded [`Snapshot`].
    #[prost(bytes, tag = "2")]
    data: Vec<u8>,
}

#[derive(Message)]
struct Snapshot {
    #[prost(bytes, tag = "1")]
    store_json: Vec<u8>,
}

#[derive(Message)]
struct MembershipChange {
    #[prost(int32, tag = "2")]
    kind: i32,
    #[prost(uint64, tag = "3")]
    member_id: u64,
    #[prost(bytes, tag = "4")]
    member_json: Vec<u8>,
}

/// A member as etcd encodes it in snapshots, in log entries and on its peer port.
#[derive(Default, Deserialize)]
#[serde(default, rename_all = "camelCase")]
pub struct MemberJson {
    pub id: u64,
    #[serde(rename = "peerURLs")]
    peer_urls: Option<Vec<String>>,
    is_learner: bool,
    is_promote: bool,
}

impl MemberJson {
    pub fn to_member(&self, id: u64) -> Member {
        let peer_url = self.peer_urls.as_deref().unwrap_or_default().join(",");
        Member { id, peer_url, is_learner: self.is_learner }
    }
}

/// The state against which etcd validates a [`MembershipChange`].
#[derive(Default)]
struct Membership {
    members: Vec<Member>,
    removed_ids: BTreeSet<u64>,
}

#[derive(Default)]
struct LogReader {
    checksum: Option<u32>,
    metadata: Metadata,
    state: HardState,
    last_entry: LogPosition,
    snapshots: Vec<LogPosition>,
    changes_by_index: BTreeMap<u64, MembershipChange>,
}

/// Summarizes the log in `member_directory`, or returns `None` if there is none. Only an error of
/// the kind `InvalidData` proves that the log is damaged.
pub fn read_log(member_directory: &Path) -> io::Result<Option<LogSummary>> {
    let mut paths: Vec<PathBuf> = match fs::read_dir(member_directory.join("wal")) {
        Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
        entries => entries?.map(|entry| Ok(entry?.path())).collect::<io::Result<_>>()?,
    };
    paths.retain(|path| path.extension().is_some_and(|extension| extension == "wal"));
    paths.sort();
    let Some(last_path) = paths.last() else { return Ok(None) };
    let mut reader = LogReader::default();
    for path in &paths {
        reader.read_file(path, path == last_path)?;
    }
    reader.summarize(member_directory).map(Some)
}

impl LogReader {
    fn read_file(&mut self, path: &Path, is_last: bool) -> io::Result<()> {
        let (mut file, mut offset) = (BufReader::new(File::open(path)?), 0);
        loop {
            let mut header = [0; 8];
            match file.read_exact(&mut header) {
                Err(error) if error.kind() == ErrorKind::UnexpectedEof => return Ok(()),
                result => result?,
            }
            // Files are preallocated with zeros.
            if header == [0; 8] {
                return Ok(());
            }
            offset += header.len();
            let length = (u64::from_le_bytes(header) << 8 >> 8) as usize;
            let frame_length = length + usize::from(header[7] & 7);
            let mut frame = Vec::new();
            file.by_ref()
                .take(frame_length.min(MAX_RECORD_BYTES) as u64)
                .read_to_end(&mut frame)?;
            let record = frame.get(..length).and_then(|bytes| Record::decode(bytes).ok());
            match record.filter(|record| self.verify_checksum(record)) {
                Some(record) => self.add_record(&record)?,
                // A write that a power loss interrupted was never acknowledged, and etcd drops it.
                None if is_last && is_torn(&frame, frame_length, offset) => return Ok(()),
                None => {
                    let path = path.display();
                    return Err(describe_damage(format!("{path} is damaged at offset {offset}")));
                }
            }
            offset += frame_length;
        }
    }

    fn verify_checksum(&mut self, record: &Record) -> bool {
        // Each file starts with the checksum of its predecessors, which may have been deleted.
        let previous =
            self.checksum.or((record.kind == CHECKSUM_RECORD).then_some(record.checksum));
        self.checksum = previous.map(|checksum| extend_checksum(checksum, &record.data));
        self.checksum == Some(record.checksum)
    }

    fn add_record(&mut self, record: &Record) -> io::Result<()> {
        let data = record.data.as_slice();
        match record.kind {
            METADATA_RECORD => self.metadata = Metadata::decode(data)?,
            STATE_RECORD => self.state = HardState::decode(data)?,
            SNAPSHOT_RECORD => {
                let SnapshotRecord { index, term } = SnapshotRecord::decode(data)?;
                self.snapshots.push(LogPosition { term, index });
            }
            ENTRY_RECORD => {
                let Entry { kind, term, index, data } = Entry::decode(data)?;
                // An entry replaces those with the same or a higher index.
                self.changes_by_index.split_off(&index);
                self.last_entry = LogPosition { term, index };
                if kind == MEMBERSHIP_ENTRY {
                    self.changes_by_index.insert(index, MembershipChange::decode(data.as_slice())?);
                }
            }
            _ => {}
        }
        Ok(())
    }

    fn summarize(self, member_directory: &Path) -> io::Result<LogSummary> {
        let HardState { term, commit_index } = self.state;
        // etcd ignores a snapshot that it recorded without the commit index that follows it.
        let snapshots =
            self.snapshots.into_iter().filter(|snapshot| snapshot.index <= commit_index);
        let snapshot = snapshots.max().unwrap_or_default();
        let mut membership = read_snapshot_members(member_directory, snapshot)?;
        let mut members = membership.members.clone();
        for (&index, change) in self.changes_by_index.range(snapshot.index + 1..) {
            apply_change(&mut membership, change);
            if index <= commit_index {
                members.clone_from(&membership.members);
            }
        }
        let position = self.last_entry.max(snapshot);
        Ok(LogSummary {
            cluster_id: Some(self.metadata.cluster_id),
            member_id: self.metadata.member_id,
            term,
            position,
            snapshot_index: snapshot.index,
            checksum: self.checksum.unwrap_or_default(),
            members,
            pending_members: membership.members,
        })
    }
}

/// Returns whether a frame at `offset` is incomplete, or has a sector that was never written.
fn is_torn(frame: &[u8], frame_length: usize, offset: usize) -> bool {
    let (first, rest) = frame.split_at(frame.len().min(SECTOR_BYTES - offset % SECTOR_BYTES));
    let mut sectors = std::iter::once(first).chain(rest.chunks(SECTOR_BYTES));
    frame_length <= MAX_RECORD_BYTES
        && (frame.len() < frame_length
            || sectors.any(|sector| sector.iter().all(|byte| *byte == 0)))
}

/// Ignores a change that etcd's `ValidateConfigurationChange` refuses when it is applied.
fn apply_change(Membership { members, removed_ids }: &mut Membership, change: &MembershipChange) {
    // etcd derives an ID from the peer URL and the current second, so it can draw a removed one.
    if removed_ids.contains(&change.member_id) {
        return;
    }
    let json: MemberJson = serde_json::from_slice(&change.member_json).unwrap_or_default();
    let member = json.to_member(change.member_id);
    let others = members.iter().filter(|other| other.id != member.id);
    let mut other_urls = others.flat_map(|other| other.peer_url.split(','));
    let is_url_taken = other_urls.any(|url| member.peer_url.split(',').contains(&url));
    let has_learner = members.iter().any(|other| other.is_learner);
    match (change.kind, members.iter().position(|other| other.id == member.id)) {
        (REMOVE_MEMBER, Some(index)) => drop(removed_ids.insert(members.remove(index).id)),
        (UPDATE_MEMBER, Some(index)) if !is_url_taken => members[index].peer_url = member.peer_url,
        (ADD_VOTER, Some(index)) if json.is_promote => members[index].is_learner = false,
        (ADD_VOTER, None) if !json.is_promote && !is_url_taken => members.push(member),
        (ADD_LEARNER, None) if !has_learner && !is_url_taken => members.push(member),
        _ => {}
    }
}

fn read_snapshot_members(member_directory: &Path, position: LogPosition) -> io::Result<Membership> {
    let LogPosition { term, index } = position;
    if index == 0 {
        return Ok(Membership::default());
    }
    let path = member_directory.join(format!("snap/{term:016x}-{index:016x}.snap"));
    let members = match fs::read(&path) {
        Err(error) if error.kind() == ErrorKind::NotFound => None,
        bytes => decode_snapshot_members(&bytes?),
    };
    members.ok_or_else(|| describe_damage(format!("{} is missing or damaged", path.display())))
}

fn decode_snapshot_members(bytes: &[u8]) -> Option<Membership> {
    let file = SnapshotFile::decode(bytes).ok();
    let file = file.filter(|file| extend_checksum(0, &file.data) == file.checksum)?;
    let store_json = Snapshot::decode(file.data.as_slice()).ok()?.store_json;
    let store: Value = serde_json::from_slice(&store_json).ok()?;
    let get_nodes =
        |name: &str| store["Root"]["Children"]["0"]["Children"][name]["Children"].as_object();
    let parse_id = |id: &String| parse_member_id(id.as_bytes());
    let decode_member = |(id, node): (&String, &Value)| {
        let json = node.pointer("/Children/raftAttributes/Value")?.as_str()?;
        Some(serde_json::from_str::<MemberJson>(json).ok()?.to_member(parse_id(id)?))
    };
    // This directory exists only after the first removal.
    let removed_nodes = get_nodes("removed_members").into_iter().flatten();
    Some(Membership {
        members: get_nodes("members")?.iter().map(decode_member).collect::<Option<_>>()?,
        removed_ids: removed_nodes.map(|(id, _)| parse_id(id)).collect::<Option<_>>()?,
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns a log with the entries 1 to 3, each of which spans several sectors.
    fn encode_log() -> Vec<u8> {
        let create_entry = |index| Entry { kind: 0, term: 2, index, data: vec![7; 2000] };
        let entries = (1..=3).map(|index| (ENTRY_RECORD, create_entry(index).encode_to_vec()));
        let (mut bytes, mut checksum) = (Vec::new(), 0);
        for (kind, data) in std::iter::once((CHECKSUM_RECORD, Vec::new())).chain(entries) {
            checksum = extend_checksum(checksum, &data);
            let record = Record { kind, checksum, data }.encode_to_vec();
            bytes.extend((record.len() as u64).to_le_bytes().into_iter().chain(record));
        }
        bytes
    }

    #[test]
    fn an_id_that_was_removed_before_the_snapshot_is_not_added_again() {
        let store = serde_json::json!({"Root": {"Children": {"0": {"Children": {
            "members": {"Children": {}},
            "removed_members": {"Children": {"1f": {}}},
        }}}}});
        let data = Snapshot { store_json: store.to_string().into() }.encode_to_vec();
        let file = SnapshotFile { checksum: extend_checksum(0, &data), data };
        let mut membership = decode_snapshot_members(&file.encode_to_vec()).unwrap();
        for member_id in [0x1f, 0x20] {
            let member_json = br#"{"peerURLs": ["a"], "isLearner": true}"#.to_vec();
            let change = MembershipChange { kind: ADD_LEARNER, member_id, member_json };
            apply_change(&mut membership, &change);
        }
        assert_eq!(
            membership.members,
            [Member { id: 0x20, peer_url: "a".into(), is_learner: true }]
        );
    }

    #[test]
    fn a_torn_write_ends_the_log_and_other_damage_is_an_error() {
        let directory = tempfile::tempdir().unwrap();
        assert_eq!(read_log(directory.path()).unwrap(), None);
        fs::create_dir(directory.path().join("wal")).unwrap();
        let read_last_index = |change_log: fn(&mut Vec<u8>)| {
            let mut bytes = encode_log();
            change_log(&mut bytes);
            fs::write(directory.path().join("wal/0.wal"), bytes).unwrap();
            let log = read_log(directory.path()).map_err(|error| error.kind());
            log.map(|log| log.unwrap().position.index)
        };
        assert_eq!(read_last_index(|bytes| bytes.resize(10_000, 0)), Ok(3));
        assert_eq!(read_last_index(|bytes| bytes.truncate(5000)), Ok(2));
        assert_eq!(read_last_index(|bytes| bytes[5120..5632].fill(0)), Ok(2));
        assert_eq!(read_last_index(|bytes| bytes[3000] ^= 1), Err(ErrorKind::InvalidData));
        assert_eq!(read_last_index(|bytes| bytes[..8].fill(0xff)), Err(ErrorKind::InvalidData));
    }
}
