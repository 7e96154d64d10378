//! Writes a file to every member of one group, and hedges to other groups.

use std::collections::{HashMap, HashSet};
use std::iter::repeat;
use std::time::Duration;

use futures::future::try_join_all;
use parking_lot::Mutex;
use pinrank_core::{Error, ErrorCode, FileId, FileRef, GroupId, NodeId, Result};
use pinrank_rpc::{Recovery, hedge};
use tokio::time::{Instant, sleep, timeout};

use super::select::select_group;
use crate::contents::{split_chunks, split_shared_chunks};
use crate::context::Context;
use crate::placement::Group;
use crate::protocol::{
    DeleteFiles, SMALL_FILE_BYTES, WRITE_SERVICE, WriteReplica, receive_message, send_message,
    send_slices,
};
use crate::worker::IncomingReplica;
use crate::{FileContents, UploadKind};

/// A member without progress for this long is stalled, and the write is hedged to another group.
/// The delay of large files is long, because their hedges add load to a busy cluster.
const SMALL_FILE_HEDGE_DELAY: Duration = Duration::from_millis(40);
const MIN_LARGE_FILE_HEDGE_DELAY: Duration = Duration::from_secs(2);
const MAX_LARGE_FILE_HEDGE_DELAY: Duration = Duration::from_secs(10);
const MAX_CONCURRENT_ATTEMPTS: usize = 3;

/// A member without progress for this long has failed.
const PROGRESS_TIMEOUT: Duration = Duration::from_secs(20);

/// How long a write waits for enough workers, for example during a restart.
const AVAILABILITY_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(100);

/// Adapts one upload's hedge delays to the load: where every transfer is slow, a hedge gains nothing.
#[derive(Default)]
pub(super) struct HedgeDelays {
    /// The duration of the successful attempt of the last large file.
    last_transfer_duration: Mutex<Duration>,
}

impl HedgeDelays {
    fn get_delay(&self, length: u64) -> Duration {
        let duration = *self.last_transfer_duration.lock();
        if length <= SMALL_FILE_BYTES {
            return (duration / 2).clamp(SMALL_FILE_HEDGE_DELAY, MIN_LARGE_FILE_HEDGE_DELAY);
        }
        (duration * 2).clamp(MIN_LARGE_FILE_HEDGE_DELAY, MAX_LARGE_FILE_HEDGE_DELAY)
    }

    fn record_transfer(&self, length: u64, duration: Duration) {
        if length > SMALL_FILE_BYTES {
            *self.last_transfer_duration.lock() = duration;
        }
    }
}

/// Frees the space of large attempts that no commit can reference, without waiting for the end of
/// their upload. The tombstones that close the upload cover any failure.
pub(super) fn delete_abandoned_replicas(context: &Context, files: &[FileRef]) {
    let map = context.placement.get_map();
    for file in files.iter().filter(|file| file.length > SMALL_FILE_BYTES) {
        for node_id in map.groups.get(&file.group).into_iter().flat_map(Group::iter_holders) {
            let Some(address) = context.get_address(node_id) else { continue };
            let request = DeleteFiles { node_id, file_ids: vec![file.id] };
            let rpc_client = context.rpc_client.clone();
            tokio::spawn(
                async move { rpc_client.call(&address, &request, PROGRESS_TIMEOUT).await },
            );
        }
    }
}

/// Returns the file of the first attempt that every member of its group has made durable.
pub(super) async fn write_replicas(
    context: &Context,
    contents: FileContents,
    kind: UploadKind,
    allocate_file: &(dyn Fn(GroupId) -> FileRef + Sync),
    hedge_delays: &HedgeDelays,
) -> Result<FileRef> {
    let hedge_delay = hedge_delays.get_delay(contents.content_length() as u64);
    let write = ReplicatedWrite {
        context,
        contents,
        kind,
        allocate_file,
        hedge_delay,
        hedge_delays,
        failures: Mutex::default(),
        progress_times: Mutex::default(),
    };
    let deadline = Instant::now() + AVAILABILITY_TIMEOUT;
    loop {
        if let Some(file) = write.run_attempts().await? {
            let stalled_addresses = write
                .list_stalls()
                .into_iter()
                .filter_map(|(_, member)| context.get_address(member));
            stalled_addresses.for_each(|address| context.rpc_client.mark_suspect(&address));
            return Ok(file);
        }
        // Waiting does not help if full disks are the only failures.
        let failures = std::mem::take(&mut *write.failures.lock()).into_values();
        let error = failures
            .min_by_key(|error| error.code == ErrorCode::Overloaded)
            .unwrap_or_else(|| Error::unavailable("too few fetch workers are online"));
        if error.code == ErrorCode::Overloaded || Instant::now() >= deadline {
            return Err(
                error.with_context(format_args!("cannot write {} replicas", context.replica_count))
            );
        }
        sleep(RETRY_DELAY).await;
    }
}

enum AttemptFailure {
    MemberFailed,
    TooFewWorkers,
    Other(Error),
}

struct ReplicatedWrite<'a> {
    context: &'a Context,
    contents: FileContents,
    kind: UploadKind,
    allocate_file: &'a (dyn Fn(GroupId) -> FileRef + Sync),
    hedge_delay: Duration,
    hedge_delays: &'a HedgeDelays,
    failures: Mutex<HashMap<NodeId, Error>>,
    /// The time of the last progress of each unfinished transfer.
    progress_times: Mutex<HashMap<(FileId, NodeId), Instant>>,
}

impl ReplicatedWrite<'_> {
    /// Starts an attempt whenever all others have failed or stalled. Returns `None` when too few
    /// workers are left.
    async fn run_attempts(&self) -> Result<Option<FileRef>> {
        let wait_for_stalls = |(), running_count| async move {
            loop {
                sleep(self.hedge_delay / 4).await;
                let stalls = self.list_stalls().into_iter().map(|(file_id, _)| file_id);
                let stalled_count = stalls.collect::<HashSet<_>>().len();
                if stalled_count == running_count && running_count < MAX_CONCURRENT_ATTEMPTS {
                    return;
                }
            }
        };
        let mut lacks_workers = false;
        let classify_failure = |(), failure, _| {
            lacks_workers = matches!(failure, AttemptFailure::TooFewWorkers);
            match failure {
                AttemptFailure::Other(error) => (Recovery::Wait, error),
                AttemptFailure::TooFewWorkers => (Recovery::Wait, Error::unavailable("no group")),
                AttemptFailure::MemberFailed => (Recovery::TryNext, Error::unavailable("no reply")),
            }
        };
        let attempt = |()| self.run_attempt();
        let outcome = hedge(repeat(()), wait_for_stalls, attempt, classify_failure).await;
        if outcome.is_err() && lacks_workers { Ok(None) } else { outcome.map(Some) }
    }

    async fn run_attempt(&self) -> Result<FileRef, AttemptFailure> {
        let mut avoided_workers: HashSet<_> = self.failures.lock().keys().copied().collect();
        avoided_workers.extend(self.list_stalls().into_iter().map(|(_, member)| member));
        let selection =
            select_group(self.context, self.contents.content_length() as u64, &avoided_workers);
        let (group_id, group) = (selection.await.map_err(AttemptFailure::Other)?)
            .ok_or(AttemptFailure::TooFewWorkers)?;
        let (file, epoch) = ((self.allocate_file)(group_id), group.epoch);
        let transfers = group.members.into_iter().map(|node_id| async move {
            let outcome =
                self.send_replica(WriteReplica { node_id, epoch, file, kind: self.kind }).await;
            self.progress_times.lock().remove(&(file.id, node_id));
            outcome.map_err(|error| (node_id, error))
        });
        let start_time = Instant::now();
        let Err((node_id, error)) = try_join_all(transfers).await else {
            self.hedge_delays.record_transfer(file.length, start_time.elapsed());
            return Ok(file);
        };
        tracing::debug!(%node_id, %error, "a replica write failed");
        self.progress_times.lock().retain(|(file_id, _), _| *file_id != file.id);
        if error.code == ErrorCode::Conflict {
            // The upload is fenced, so no other group can help.
            return Err(AttemptFailure::Other(Error::unavailable(error.message)));
        }
        self.failures.lock().insert(node_id, error.with_context(format_args!("worker {node_id}")));
        Err(AttemptFailure::MemberFailed)
    }

    async fn send_replica(&self, request: WriteReplica) -> Result<()> {
        let rpc_client = &self.context.rpc_client;
        let address = self
            .context
            .get_address(request.node_id)
            .ok_or_else(|| Error::unavailable("it is offline"))?;
        if request.file.length <= SMALL_FILE_BYTES {
            let call = rpc_client.call_with_payload(
                &address,
                &request,
                self.contents.clone().into(),
                PROGRESS_TIMEOUT,
            );
            return self.track_step(&request, call).await.map(drop);
        }
        if request.node_id == self.context.node_id {
            return self.write_local_replica(&request).await;
        }
        let mut stream =
            self.track_step(&request, rpc_client.open_stream(&address, WRITE_SERVICE)).await?;
        self.track_step(&request, send_message(&mut stream, &request)).await?;
        self.track_step(&request, receive_message::<Result<()>>(&mut stream)).await??;
        for mut chunk in split_chunks(self.contents.as_ref()) {
            self.track_step(&request, send_slices(&mut stream, &mut chunk)).await?;
        }
        self.track_step(&request, receive_message(&mut stream)).await?
    }

    /// Writes this node's own replica without the two copies of a loopback connection.
    async fn write_local_replica(&self, request: &WriteReplica) -> Result<()> {
        let mut replica =
            self.track_step(request, IncomingReplica::create(self.context, request)).await?;
        for chunk in split_shared_chunks(&self.contents) {
            (replica, _) = self.track_step(request, replica.append_buffers(chunk)).await?;
        }
        self.track_step(request, replica.publish_file()).await
    }

    /// Records progress of the transfer for `request`, then runs its next `step`.
    async fn track_step<T>(
        &self,
        request: &WriteReplica,
        step: impl Future<Output = Result<T>>,
    ) -> Result<T> {
        self.progress_times.lock().insert((request.file.id, request.node_id), Instant::now());
        let outcome = timeout(PROGRESS_TIMEOUT, step).await;
        outcome.map_err(|_| Error::unavailable(format!("no progress for {PROGRESS_TIMEOUT:?}")))?
    }

    fn list_stalls(&self) -> Vec<(FileId, NodeId)> {
        let progress_times = self.progress_times.lock();
        let stalls = progress_times.iter().filter(|(_, time)| time.elapsed() >= self.hedge_delay);
        stalls.map(|(&transfer, _)| transfer).collect()
    }
}
