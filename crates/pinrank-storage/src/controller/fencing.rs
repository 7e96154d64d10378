//! Fences the uploads that no process will commit. A fence is always safe: at worst, the writer's
//! commit is refused. Time decides only when to fence, never whether a file can be deleted.

use std::collections::{HashMap, HashSet};
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use pinrank_core::{NodeId, Result, UploadId};

use crate::context::{Context, FAN_OUT_CONCURRENCY};
use crate::protocol::ListOpenUploads;
use crate::upload::{FencedUpload, InterruptedUpload, UploadListing};
use crate::{UploadTicket, tombstone};

const INTERVALS_BETWEEN_CHECKS: u32 = 10;
const OWNER_TIMEOUT: Duration = Duration::from_secs(5);

/// An upload survives this many consecutive checks that find its owner offline, so that a short
/// pause or a catalog outage does not fail a bulk load.
const MAX_OFFLINE_CHECKS: u32 = 2;

/// An upload may delay a group's move for this many consecutive checks: an hour by default.
const MAX_BLOCKING_CHECKS: u32 = 360;

/// What consecutive checks have observed of one upload.
#[derive(Default)]
struct Observation {
    offline_count: u32,
    blocking_count: u32,
}

pub(super) async fn fence_abandoned_uploads(context: &Context) {
    let (mut observations, mut listing_times) = (HashMap::new(), HashMap::new());
    loop {
        if let Err(error) = check_uploads(context, &mut observations).await {
            tracing::warn!(%error, "cannot check for abandoned uploads");
        }
        if let Err(error) = check_fenced_uploads(context).await {
            tracing::warn!(%error, "cannot check the fenced uploads");
        }
        if let Err(error) = InterruptedUpload::expire_records(context, &mut listing_times).await {
            tracing::warn!(%error, "cannot check the interrupted uploads");
        }
        context.sleep_intervals(INTERVALS_BETWEEN_CHECKS).await;
    }
}

async fn check_uploads(
    context: &Context,
    observations: &mut HashMap<UploadId, Observation>,
) -> Result<()> {
    let records = UploadListing::read(&context.catalog).await?.records;
    observations.retain(|upload_id, _| records.contains_key(upload_id));
    // Only the owners of uploads that the previous check saw too are asked.
    let owners: HashSet<_> =
        observations.keys().map(|upload_id| records[upload_id].owner).collect();
    let replies = stream::iter(owners)
        .map(|owner| async move { (owner, list_open_uploads(context, owner).await) });
    let open_uploads: HashMap<_, _> = replies.buffer_unordered(FAN_OUT_CONCURRENCY).collect().await;
    let map = context.placement.get_map();
    let last_move_epoch =
        map.groups.values().filter(|group| group.target.is_some()).map(|group| group.epoch).max();

    for (upload_id, record) in records {
        let Some(observation) = observations.get_mut(&upload_id) else {
            observations.insert(upload_id, Observation::default());
            continue;
        };
        let is_offline = context.get_address(record.owner).is_none();
        let is_blocking = last_move_epoch > Some(record.epoch);
        observation.offline_count = if is_offline { observation.offline_count + 1 } else { 0 };
        observation.blocking_count = if is_blocking { observation.blocking_count + 1 } else { 0 };
        let is_dropped = open_uploads[&record.owner]
            .as_ref()
            .is_some_and(|upload_ids| !upload_ids.contains(&upload_id));
        let is_abandoned = is_dropped
            || observation.offline_count > MAX_OFFLINE_CHECKS
            || observation.blocking_count > MAX_BLOCKING_CHECKS;
        if !is_abandoned {
            continue;
        }
        if !is_dropped {
            let (owner, owner_address) = (record.owner, record.owner_address);
            FencedUpload { upload_id, owner, owner_address }.write_record(&context.catalog).await?;
        }
        if UploadTicket::new(upload_id, Vec::new()).fence_upload(context, true).await? {
            tracing::info!(%upload_id, owner = %record.owner, "fenced an abandoned upload");
            // The next round finds the upload's files as orphans.
            context.controller.request_round();
        }
    }
    Ok(())
}

/// Removes the records of the fenced uploads that can gain no more files. An offline owner may be
/// paused or cut off for any time, so its absence is no evidence. Nor is a refused connection or
/// another node at its address, which a firewall or a reassigned address also causes.
async fn check_fenced_uploads(context: &Context) -> Result<()> {
    let uploads = FencedUpload::list_records(&context.catalog).await?;
    let checks = stream::iter(uploads).map(Ok);
    checks
        .try_for_each_concurrent(FAN_OUT_CONCURRENCY, |upload| async move {
            let upload_ids = list_open_uploads(context, upload.owner).await;
            if upload_ids.is_some_and(|ids| !ids.contains(&upload.upload_id))
                || tombstone::is_discarded(context, &context.placement.get_map(), upload.owner)
            {
                upload.remove_record(context).await?;
                context.controller.request_round();
            }
            Ok(())
        })
        .await
}

/// Returns `None` if `owner` does not answer.
async fn list_open_uploads(context: &Context, owner: NodeId) -> Option<Vec<UploadId>> {
    if owner == context.node_id {
        return Some(context.open_uploads.lock().iter().copied().collect());
    }
    context.call_node(&context.get_address(owner)?, &ListOpenUploads, OWNER_TIMEOUT).await.ok()
}
