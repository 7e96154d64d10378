//! Tells the files that are lost from those that are only unreachable. See journal/lost-rows.md.
//!
//! Only a [declaration](crate::declaration) shows that a disk will not return.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, stream};
use pinrank_core::{Error, FileId, FileRef, GroupId, NodeId, Result};

use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::placement::{Group, PlacementMap};
use crate::protocol::DescribeFiles;
use crate::{Storage, read, tombstone};

const CALL_TIMEOUT: Duration = Duration::from_secs(5);
const MAX_FILES_PER_CALL: usize = 16_384;

/// What the workers know of a file.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum FileState {
    /// A worker has a copy.
    Stored(FileRef),
    /// A disk that did not answer may have a copy.
    Unreachable,
    /// Its disks are destroyed, and no other worker has a copy.
    Lost,
}

fn is_destroyed(context: &Context, map: &PlacementMap, group: &Group) -> bool {
    group.members.iter().all(|&member| tombstone::is_discarded(context, map, member))
}

fn is_stranded(context: &Context, map: &PlacementMap, group: &Group) -> bool {
    (group.target.is_some() || is_destroyed(context, map, group))
        && group.members.iter().all(|&member| context.get_address(member).is_none())
}

/// Converts the `error` of a read from every holder. No retry helps if all members are destroyed.
pub(crate) fn convert_read_error(
    context: &Context,
    file_id: FileId,
    group_id: GroupId,
    error: Error,
) -> Error {
    let map = context.placement.get_map();
    if !map.groups.get(&group_id).is_some_and(|group| is_destroyed(context, &map, group)) {
        return error.with_context(format_args!("cannot read file {file_id} from any replica"));
    }
    Error::data_corrupted(format!(
        "file {file_id} is lost, because all its disks are declared destroyed; `pinrank table \
         list-lost` shows the affected rows"
    ))
}

impl Storage {
    /// Returns whether all members of `group_id` are offline, and are no longer waited for.
    pub fn is_group_stranded(&self, group_id: GroupId) -> bool {
        let map = self.context.placement.get_map();
        map.groups.get(&group_id).is_some_and(|group| is_stranded(&self.context, &map, group))
    }

    /// Returns whether any group [is stranded](Self::is_group_stranded), without I/O.
    pub fn has_stranded_groups(&self) -> bool {
        let map = self.context.placement.get_map();
        map.groups.values().any(|group| is_stranded(&self.context, &map, group))
    }

    /// Returns whether any file can be [`FileState::Lost`].
    pub async fn has_destroyed_disks(&self) -> Result<bool> {
        Ok(self.context.store.is_none() && !self.list_damaged_groups().await?.is_empty())
    }

    /// Returns the groups with a destroyed member. No file of another group is [`FileState::Lost`].
    pub async fn list_damaged_groups(&self) -> Result<HashSet<GroupId>> {
        if self.context.store.is_some() {
            return Err(Error::invalid_argument(format!(
                "no disk has the only copy of a file with --store {}; restore the files that \
                 `pinrank status` reports as damaged",
                self.context.config.store
            )));
        }
        let map = self.context.placement.refresh_map().await?;
        let is_damaged = |group: &Group| group.members.iter().any(|&id| map.is_discarded(id));
        Ok(map.groups.iter().filter(|(_, group)| is_damaged(group)).map(|(&id, _)| id).collect())
    }

    /// Returns those of `group_ids` whose members are all declared destroyed, without I/O.
    pub fn select_destroyed_groups(
        &self,
        group_ids: impl Iterator<Item = GroupId>,
    ) -> HashSet<GroupId> {
        let map = self.context.placement.get_map();
        let is_selected = |id: &GroupId| {
            map.groups.get(id).is_some_and(|group| is_destroyed(&self.context, &map, group))
        };
        group_ids.filter(is_selected).collect()
    }

    /// Fails like a read if no worker serves the file, which must not be empty.
    pub async fn probe_file(&self, id: FileId, group: GroupId) -> Result<()> {
        let file = FileRef { id, group, length: 1, checksum: 0 };
        Box::pin(read::read_unverified_range(&self.context, &file, 0..1)).await.map(drop)
    }

    /// Searches the workers for the committed `files`.
    pub async fn find_files(
        &self,
        files: &HashMap<FileId, GroupId>,
    ) -> Result<HashMap<FileId, FileState>> {
        let context = &*self.context;
        let map = context.placement.refresh_map().await?;
        let mut requests = HashMap::<_, Vec<_>>::new();
        for (&file_id, group_id) in files {
            for holder in map.groups.get(group_id).into_iter().flat_map(Group::iter_holders) {
                requests.entry(holder).or_default().push(file_id);
            }
        }
        let mut states = HashMap::new();
        let requests = requests.iter().map(|(&worker, file_ids)| (worker, &file_ids[..]));
        ask_workers(context, requests.collect(), &mut states).await;

        // A former holder may have the only copy. It keeps that until the holders have theirs, so a
        // copy that moves between the two calls is found by the second.
        let missing_ids =
            Vec::from_iter(files.keys().copied().filter(|id| !states.contains_key(id)));
        let nodes = context.get_nodes();
        let workers = nodes.iter().filter(|node| node.roles.fetch && !missing_ids.is_empty());
        let requests = workers.map(|node| (node.id, &missing_ids[..])).collect();
        let answered_workers = ask_workers(context, requests, &mut states).await;
        let last_map = context.placement.refresh_map().await?;
        for file_id in missing_ids {
            let group = map.groups.get(&files[&file_id]);
            let is_lost = group.is_some_and(|group| {
                let is_gone =
                    |&holder: &NodeId| tombstone::is_discarded(context, &last_map, holder);
                last_map.groups.get(&files[&file_id]) == Some(group)
                    && group.members.iter().any(is_gone)
                    && group.iter_holders().all(|id| is_gone(&id) || answered_workers.contains(&id))
            });
            let state = if is_lost { FileState::Lost } else { FileState::Unreachable };
            states.entry(file_id).or_insert(state);
        }
        Ok(states)
    }
}

/// Adds the copies that each worker has of its files to `states`. Returns the workers that answered.
async fn ask_workers(
    context: &Context,
    requests: Vec<(NodeId, &[FileId])>,
    states: &mut HashMap<FileId, FileState>,
) -> HashSet<NodeId> {
    let mut calls = Vec::new();
    for (node_id, file_ids) in requests {
        calls.push(async move {
            let (address, mut files) = (context.get_address(node_id)?, Vec::new());
            for file_ids in file_ids.chunks(MAX_FILES_PER_CALL) {
                let request = DescribeFiles { node_id, file_ids: file_ids.to_vec() };
                files.extend(context.rpc_client.call(&address, &request, CALL_TIMEOUT).await.ok()?);
            }
            Some((node_id, files))
        });
    }
    let replies: Vec<_> = stream::iter(calls).buffer_unordered(FAN_OUT_CONCURRENCY).collect().await;
    let mut answered_workers = HashSet::new();
    for (node_id, files) in replies.into_iter().flatten() {
        answered_workers.insert(node_id);
        states.extend(files.into_iter().map(|file| (file.id, FileState::Stored(file))));
    }
    answered_workers
}
