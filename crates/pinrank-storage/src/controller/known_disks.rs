//! A coordinator's file of the nodes whose disks may hold rows.
//!
//! A restored catalog lacks the nodes that joined after its backup, so only this file can make an
//! erasure wait for them.

use std::collections::BTreeMap;
use std::fs::{self, File};
use std::io::{self, ErrorKind, Write};
use std::path::Path;

use pinrank_catalog::{Mirror, decode_value, encode_value};
use pinrank_core::blocking::run_blocking;
use pinrank_core::{NodeId, Result, compute_checksum};
use serde::{Deserialize, Serialize};

use super::rollback::read_history_id;
use crate::OfflineNode;
use crate::caches::DISK_CACHES_PREFIX;
use crate::context::Context;
use crate::disk::{convert_io_error, sync_directory};
use crate::placement::PlacementMap;
use crate::tombstone::MARKERS_PREFIX;

/// It has the CRC-32C of a catalog value, followed by that value.
const FILE_NAME: &str = "known-disks";
const INTERVALS_BETWEEN_ATTEMPTS: u32 = 10;

pub(super) type NodeAddresses = BTreeMap<NodeId, String>;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(super) struct KnownDisks {
    /// The history of the catalog that listed the nodes. `None` before the first rollback.
    pub history_id: Option<u64>,
    /// The workers that may have replicas or cached packs.
    pub workers: NodeAddresses,
    /// The nodes with another cache on their disks.
    pub caches: NodeAddresses,
}

impl KnownDisks {
    /// Returns `None` if this node has no intact file.
    pub async fn read(context: &Context) -> Result<Option<Self>> {
        let path = context.config.data_directory.join(FILE_NAME);
        run_blocking(move || {
            let bytes = match fs::read(&path) {
                Err(error) if error.kind() == ErrorKind::NotFound => return Ok(None),
                outcome => outcome.map_err(|error| convert_io_error(&path, error))?,
            };
            match bytes.split_first_chunk() {
                Some((checksum, value)) if *checksum == compute_checksum(value).to_le_bytes() => {
                    decode_value(value).map(Some)
                }
                _ => {
                    tracing::warn!(path = %path.display(), "ignoring a damaged file");
                    Ok(None)
                }
            }
        })
        .await
    }

    /// Replaces this node's file atomically and durably.
    pub async fn write(&self, context: &Context) -> Result<()> {
        let Some(directory) = context.data_directory.clone() else { return Ok(()) };
        let value = encode_value(self);
        run_blocking(move || {
            directory.verify_path()?;
            replace_file(&directory.path, &value)
                .map_err(|error| convert_io_error(&directory.path, error))
        })
        .await
    }
}

fn replace_file(directory: &Path, value: &[u8]) -> io::Result<()> {
    let path = directory.join(FILE_NAME);
    let temporary_path = path.with_extension("tmp");
    let mut file = File::create(&temporary_path)?;
    file.write_all(&[&compute_checksum(value).to_le_bytes(), value].concat())?;
    file.sync_all()?;
    fs::rename(temporary_path, path)?;
    sync_directory(directory)
}

/// Lists the workers that `map` lets keep or receive files. Without a store, a drained worker
/// that has left its groups has files only while it is marked.
pub(super) fn list_eligible_workers(context: &Context, map: &PlacementMap) -> NodeAddresses {
    let groups_by_holder = map.index_groups_by_holder();
    let workers = map.workers.iter().filter(|&(&id, _)| {
        !map.is_discarded(id)
            && (context.store.is_some()
                || !map.is_draining(id)
                || groups_by_holder.contains_key(&id))
    });
    workers.map(|(&id, worker)| (id, worker.address.clone())).collect()
}

/// Keeps the file current on a coordinator, where it never returns.
pub(crate) async fn record_known_disks(context: &Context) {
    while context.is_coordinator
        && let Err(error) = follow_catalog(context).await
    {
        tracing::warn!(%error, "cannot update the file {FILE_NAME}");
        context.sleep_intervals(INTERVALS_BETWEEN_ATTEMPTS).await;
    }
}

async fn follow_catalog(context: &Context) -> Result<()> {
    let history_id = read_history_id(&context.catalog).await?;
    let markers = Mirror::start(context.catalog.clone(), MARKERS_PREFIX).await?;
    let caches = Mirror::start(context.catalog.clone(), DISK_CACHES_PREFIX).await?;
    let (mut marker_updates, mut cache_updates) = (markers.subscribe(), caches.subscribe());
    let mut written_disks = None;
    loop {
        let map = context.placement.get_map();
        let mut workers = list_nodes(&markers);
        workers.extend(list_eligible_workers(context, &map));
        let disks = KnownDisks { history_id, workers, caches: list_nodes(&caches) };
        if written_disks.as_ref() != Some(&disks) {
            disks.write(context).await?;
            written_disks = Some(disks);
        }
        tokio::select! {
            Ok(()) = marker_updates.changed() => {}
            Ok(()) = cache_updates.changed() => {}
            () = context.placement.wait_for_change(&map) => {}
        }
    }
}

fn list_nodes(mirror: &Mirror<OfflineNode>) -> NodeAddresses {
    let state = mirror.get_state();
    state.entries.values().map(|entry| (entry.value.node_id, entry.value.address.clone())).collect()
}
