//! Has search nodes load the files of a version before it is published. If a node does not answer,
//! queries load them on demand. The write fails if the nodes lack the space, or cannot reach its files.

use std::collections::HashSet;
use std::sync::Arc;
use std::time::Duration;

use async_trait::async_trait;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use itertools::{Either, Itertools};
use pinrank_catalog::FormatLevel;
use pinrank_core::blocking::run_blocking;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, Result, TableId, TableSchema};
use pinrank_rpc::Request;
use pinrank_rpc::trace::continue_request;
use pinrank_table::{
    LogEntry, PatchedTable, PayloadFormat, Preloader, Readiness, SegmentRef, ShardId, Snapshot,
};
use tokio::task::JoinHandle;
use tokio::time::{Instant, timeout, timeout_at};

use super::SearchCluster;
use super::capacity::{defer_refusal, release_segments};
use super::routes::Routes;
use crate::protocol::LoadPriority;
use crate::protocol::{PreloadFilterCodes, PreloadPatchFiles, PreloadSegments};

/// How long a write waits to read the assignment, or for the first one of a new cluster.
const ASSIGNMENT_TIMEOUT: Duration = Duration::from_secs(5);
/// A compaction waits this long for a node that answers pings. Publishing sooner costs only speed.
const COMPACTION_TIMEOUT: Duration = Duration::from_secs(600);
/// The same, from when another replica has loaded the segments.
const OTHER_REPLICAS_TIMEOUT: Duration = Duration::from_secs(60);

#[async_trait]
impl Preloader for SearchCluster {
    async fn locate_shards(&self) {
        let mut assignments = self.state.routes.assignment.subscribe();
        let assigned = async {
            while self.state.routes.find_assignment().is_none()
                && assignments.changed().await.is_ok()
            {}
        };
        timeout(ASSIGNMENT_TIMEOUT, assigned).await.ok();
    }

    fn count_group_nodes(&self) -> usize {
        let assignment = self.state.routes.assignment.get_assignment().unwrap_or_default();
        assignment.groups.iter().map(|group| group.members.len()).max().unwrap_or(0)
    }

    fn choose_shard(
        &self,
        head: Option<&Snapshot>,
        segment: &SegmentRef,
        row_counts: &[u64],
    ) -> ShardId {
        let assignment = self.state.routes.assignment.get_assignment().unwrap_or_default();
        let limits = head.map(|head| self.estimate_row_limits(&assignment, head, segment));
        let first_candidate = ShardId::from_segment(segment.file.id);
        assignment.choose_shard(row_counts, &limits.unwrap_or_default(), first_candidate)
    }

    async fn check_capacity(
        &self,
        table_id: TableId,
        schema: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        self.check_groups(table_id, schema, retained, added).await
    }

    async fn check_patch_capacity(&self, table: PatchedTable<'_>) -> Result<()> {
        self.check_full_disks(table).await
    }

    async fn preload_segments(
        &self,
        table_id: TableId,
        schema: &Arc<TableSchema>,
        added: &[SegmentRef],
        readiness: Readiness,
    ) -> Result<()> {
        let load_priority = match readiness {
            Readiness::OneReplica | Readiness::OneReplicaOrNoRoom => LoadPriority::NewRows,
            Readiness::AllReplicas => LoadPriority::Background,
        };
        let (mut requested, mut loaded, start_time) =
            (HashSet::new(), HashSet::new(), Instant::now());
        let mut unreachable_files = Vec::new();
        // A shard can get another owner during a long load.
        while let Ok(routes) = self.state.routes.get_routes() {
            // The target of a move may be the owner by the time of the commit. Only a compaction waits
            // for it, because it does not serve new rows yet.
            let (loads, target_loads): (Vec<_>, Vec<_>) = (added.iter())
                .flat_map(|&segment| {
                    routes.list_holders(segment.shard).map(move |node| (node, segment))
                })
                .map(|(node, segment)| {
                    let is_awaited = readiness == Readiness::AllReplicas
                        || routes.list_owners(segment.shard).contains(&node);
                    (node, segment, is_awaited)
                })
                .filter(|&(node, segment, is_awaited)| {
                    requested.insert((routes.nodes[node].id, segment.file.id, is_awaited))
                })
                .partition_map(|(node, segment, is_awaited)| match is_awaited {
                    true => Either::Left((node, segment)),
                    false => Either::Right((node, segment)),
                });
            let attempted = HashSet::<_>::from_iter(loads.iter().map(|(_, segment)| *segment));
            let mut unloaded = attempted.clone();
            if unloaded.is_empty() {
                break;
            }
            let create_request = |segments: Vec<SegmentRef>| {
                let shards = segments.iter().map(|segment| segment.shard).collect();
                PreloadSegments {
                    table_id,
                    schema: schema.clone(),
                    segments,
                    shards,
                    load_priority,
                }
            };
            drop(start_preloads(&routes, target_loads, create_request));
            let mut calls = start_preloads(&routes, loads, create_request);
            let mut failures = Vec::new();
            let first_loads = async {
                while !unloaded.is_empty()
                    && let Some(outcome) = calls.next().await
                {
                    let Ok((request, outcome, is_serving)) = outcome else { continue };
                    if let Err(error) = &outcome
                        && is_serving
                        && error.code == ErrorCode::Unavailable
                    {
                        unreachable_files.push((request.segments.clone(), error.clone()));
                    }
                    match outcome {
                        Ok(()) => {
                            request.segments.iter().for_each(|item| _ = unloaded.remove(item))
                        }
                        Err(error) => failures.push((request.segments, error)),
                    }
                }
            };
            if readiness != Readiness::AllReplicas {
                first_loads.await;
                loaded.extend(attempted.difference(&unloaded).copied());
                failures.retain(|(segments, _)| !segments.iter().all(|item| loaded.contains(item)));
                if let Some(error) = find_refusal(failures.iter().map(|(_, error)| error)) {
                    release_segments(routes.nodes.iter(), added).await;
                    return match readiness {
                        Readiness::OneReplicaOrNoRoom => Ok(()),
                        _ => Err(defer_refusal(error, &routes)),
                    };
                }
            } else {
                let outcome = timeout_at(start_time + COMPACTION_TIMEOUT, first_loads).await;
                loaded.extend(attempted.difference(&unloaded).copied());
                if outcome.is_err() || timeout(OTHER_REPLICAS_TIMEOUT, calls.count()).await.is_err()
                {
                    tracing::warn!(%table_id, "a search node is too slow to load a compacted segment");
                    break;
                }
            }
        }
        unreachable_files
            .retain(|(segments, _)| !segments.iter().all(|item| loaded.contains(item)));
        let Some((_, error)) = unreachable_files.pop() else { return Ok(()) };
        if let Ok(routes) = self.state.routes.get_routes() {
            release_segments(routes.nodes.iter(), added).await;
        }
        Err(error.with_context("nothing was committed, because the new rows cannot be loaded"))
    }

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let Ok(routes) = self.state.routes.get_routes() else { return };
        let shards = files
            .iter()
            .filter_map(|&item| Some((snapshot.find_segment(item.0)?.segment.shard, item)));
        let loads = shards
            .flat_map(|(shard, item)| routes.list_holders(shard).map(move |node| (node, item)));
        start_preloads(&routes, loads.unique().collect(), |files| PreloadPatchFiles {
            schema: snapshot.schema.clone(),
            files,
        })
        .count()
        .await;
    }

    async fn preload_filter_codes(&self, base: &Snapshot, entry: LogEntry) {
        let Ok(routes) = self.state.routes.get_routes() else { return };
        if self.state.catalog.get_format_level() < FormatLevel::RELEASE_0_3_1 {
            return;
        }
        let patched =
            entry.patch_edits.iter().filter_map(|edit| base.find_segment(edit.segment_id));
        let segments = patched.map(|entry| &entry.segment).chain(&entry.added_segments);
        let nodes = segments.flat_map(|segment| routes.list_holders(segment.shard)).unique();
        let loads = nodes.map(|node| (node, ())).collect();
        let Ok(entry) = run_blocking(move || Ok(entry.encode())).await else { return };
        let create_request = |_| PreloadFilterCodes { base: base.id, entry: entry.clone() };
        start_preloads(&routes, loads, create_request).count().await;
    }
}

/// Returns the error of a write whose segments no node has loaded for these `errors`, if one of them is a
/// lack of space. It is final only if all are.
fn find_refusal<'a>(errors: impl Iterator<Item = &'a Error>) -> Option<Error> {
    let (refusals, others): (Vec<_>, Vec<_>) =
        errors.partition(|error| error.code == ErrorCode::InvalidArgument);
    let message = format!("the write was refused by {}", refusals.first()?.message);
    Some(match others.first() {
        None => Error::invalid_argument(message),
        Some(other) => Error::unavailable(format!("{}; {message}", other.message)),
    })
}

/// Sends each node one request for its items. `loads` pairs node indexes with items. A call returns
/// its request, its outcome and whether the node still serves: a silent or disconnected one gets a
/// substitute. The call continues if it is dropped.
fn start_preloads<T, R: Request<Response = ()>>(
    routes: &Routes,
    loads: Vec<(usize, T)>,
    create_request: impl Fn(Vec<T>) -> R,
) -> FuturesUnordered<JoinHandle<(R, Result<()>, bool)>> {
    let calls = loads.into_iter().into_group_map().into_iter().map(|(index, items)| {
        let (node, request) = (routes.nodes[index].clone(), create_request(items));
        let health = routes.health.clone().expect("routes with nodes have a watch");
        tokio::spawn(continue_request(async move {
            let (outcome, is_serving) = tokio::select! {
                biased;
                () = health.wait_until(|view| view.should_avoid_search_node(node.id)) => {
                    (Err(Error::unavailable("it has lost the store or the workers")), false)
                }
                outcome = node.preload(&request) => (outcome, !node.rpc_client.is_suspect(&node.address)),
            };
            let outcome = outcome.map_err(|error| {
                tracing::debug!(%error, "preloading failed");
                error.with_context(format_args!("search node {}", node.address))
            });
            (request, outcome, is_serving)
        }))
    });
    calls.collect()
}
