//! Releases foreign files: the copies on a worker that is not a holder of their group.
//!
//! The map alone does not show that they are unneeded: it may come from a restored catalog, or the
//! members may have lost their copies. Tombstones do not reach them, so their worker stays marked.

use std::collections::{BTreeMap, BTreeSet, HashSet};
use std::time::Duration;

use futures::{StreamExt, future, stream};
use pinrank_core::{FileId, FileRef, GroupId};

use super::inspection::Inspection;
use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::protocol::ReleaseFiles;

const RELEASE_TIMEOUT: Duration = Duration::from_secs(2);

/// For each group, the addresses of the workers that have foreign files of it.
pub(super) type RepairSources = BTreeMap<GroupId, BTreeSet<String>>;

/// Deletes the foreign files that are orphans or that every member of their group has reported, and
/// removes them from the inspection's `foreign_files`.
pub(super) async fn release_files(context: &Context, inspection: &mut Inspection) {
    let missing_copies: HashSet<_> =
        inspection.iter_missing_files().map(|(worker, file)| (worker, file.id)).collect();
    let is_replicated = |file: &FileRef| {
        let has_copy = |member| {
            inspection.reports.contains_key(member) && !missing_copies.contains(&(*member, file.id))
        };
        inspection.live_files.contains_file(file.id)
            && inspection
                .map
                .groups
                .get(&file.group)
                .is_some_and(|group| group.members.iter().all(has_copy))
    };
    let mut requests = Vec::new();
    for (&node_id, files) in &inspection.foreign_files {
        let mut files = files.clone();
        files.retain(|file| inspection.disk_orphans.contains(file) || is_replicated(file));
        requests.extend((!files.is_empty()).then_some(ReleaseFiles { node_id, files }));
    }
    for ReleaseFiles { node_id, files } in send_releases(context, requests).await {
        let file_ids: HashSet<FileId> = files.iter().map(|file| file.id).collect();
        inspection
            .foreign_files
            .entry(node_id)
            .or_default()
            .retain(|file| !file_ids.contains(&file.id));
    }
    inspection.foreign_files.retain(|_, files| !files.is_empty());
}

/// Returns the `requests` that their workers have confirmed.
pub(super) async fn send_releases(
    context: &Context,
    requests: Vec<ReleaseFiles>,
) -> Vec<ReleaseFiles> {
    let calls = stream::iter(requests).map(|request| async move {
        let address = context.get_address(request.node_id)?;
        context.call_node(&address, &request, RELEASE_TIMEOUT).await.ok().map(|()| request)
    });
    calls.buffer_unordered(FAN_OUT_CONCURRENCY).filter_map(future::ready).collect().await
}

pub(super) fn list_repair_sources(context: &Context, inspection: &Inspection) -> RepairSources {
    let mut sources = RepairSources::new();
    for (&worker, files) in &inspection.foreign_files {
        for group_id in BTreeSet::from_iter(files.iter().map(|file| file.group)) {
            sources.entry(group_id).or_default().extend(context.get_address(worker));
        }
    }
    sources
}
