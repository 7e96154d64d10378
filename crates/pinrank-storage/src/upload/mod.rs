//! Uploads: the files that a writer stores before its commit.

mod confirm;
mod interrupted;
mod record;
mod replicate;
mod select;
mod zone_failure;

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::{Duration, Instant};

use bytes::Bytes;
pub(crate) use confirm::confirm_replicas;
pub(crate) use interrupted::InterruptedUpload;
use parking_lot::Mutex;
use pinrank_catalog::Transaction;
use pinrank_core::blocking::run_computation;
use pinrank_core::{
    Error, ErrorCode, FileId, FileRef, GroupId, Result, TableId, TableTag, UploadId,
    extend_checksum,
};
use pinrank_rpc::ReferenceGrant;
pub use record::UploadTicket;
pub(crate) use record::{
    FencedUpload, OpenUploads, UploadListing, close_uploads, get_start_revision,
};
use tokio::sync::{RwLock, oneshot};

use self::confirm::ReplicatedFiles;
use self::replicate::HedgeDelays;
use crate::context::{Context, MAX_INLINE_CHECKSUM_BYTES};
use crate::disk::WritePurpose;
use crate::store::{InterruptionFlag, Store};
use crate::store_loss::wait_for_local_loss;
use crate::{FileContents, UploadKind, metrics, placement, tombstone};

/// The files that one writer stores before a commit. Dropping it fences the upload, unless it has
/// committed, and only after a successful fence are its files deleted.
pub struct Upload {
    context: Arc<Context>,
    id: UploadId,
    kind: UploadKind,
    table_tag: Option<TableTag>,
    reference_grant: ReferenceGrant,
    /// Every file that may exist on some disk.
    attempted_files: Mutex<Vec<FileRef>>,
    /// The attempts that `write_file` did not return, so that no commit can reference them.
    abandoned_files: Mutex<Vec<FileRef>>,
    replicated_files: Mutex<ReplicatedFiles>,
    is_closed: AtomicBool,
    hedge_delays: HedgeDelays,
    /// Each write to the store holds a read lock until it ends. The value is whether one was
    /// interrupted and could not record that.
    store_writes: Arc<RwLock<AtomicBool>>,
}

impl Upload {
    pub(crate) async fn begin(context: Arc<Context>, table_tag: Option<TableTag>) -> Result<Self> {
        let id = record::register_upload(&context).await?;
        context.open_uploads.lock().insert(id);
        Ok(Self {
            context,
            id,
            kind: UploadKind::Insert,
            table_tag,
            reference_grant: ReferenceGrant::default(),
            attempted_files: Mutex::default(),
            abandoned_files: Mutex::default(),
            replicated_files: Mutex::default(),
            is_closed: AtomicBool::new(false),
            hedge_delays: HedgeDelays::default(),
            store_writes: Arc::default(),
        })
    }

    /// Sets the kind of this upload's files, which is [`UploadKind::Insert`] by default.
    pub fn with_kind(mut self, kind: UploadKind) -> Self {
        self.kind = kind;
        self
    }

    /// Has the effect of [`Storage::for_table`](crate::Storage::for_table) on the later files.
    pub fn with_table(mut self, table_id: TableId) -> Self {
        self.table_tag = Some(table_id.into());
        self
    }

    /// Sets the objects that this upload may reference, which are none by default.
    pub fn with_reference_grant(mut self, grant: ReferenceGrant) -> Self {
        self.reference_grant = grant;
        self
    }

    /// Returns the prefix of this upload's file IDs.
    pub fn id(&self) -> UploadId {
        self.id
    }

    /// Stores a file, which is durable on return. Calls may be concurrent. They hold no buffer but
    /// `contents`, and without a fault make no catalog request. A full disk or store is `OVERLOADED`.
    pub async fn write_file(&self, contents: impl Into<FileContents>) -> Result<FileRef> {
        let contents: FileContents = contents.into();
        let (length, buffers) = (contents.content_length() as u64, contents.clone());
        let checksum = run_computation(length > MAX_INLINE_CHECKSUM_BYTES as u64, move || {
            Ok(buffers.iter().fold(0, |checksum, buffer| extend_checksum(checksum, buffer)))
        })
        .await?;
        let attempts = Mutex::new(Vec::new());
        // Each attempt has its own ID, so the tombstone of a failed one cannot hit the stored file.
        let allocate_file = |group: GroupId| {
            let mut attempted_files = self.attempted_files.lock();
            let id = FileId::with_table_tag(self.id, attempted_files.len() as u32, self.table_tag);
            let file = FileRef { id, group, length, checksum };
            attempted_files.push(file);
            attempts.lock().push(file);
            file
        };
        let outcome = match &self.context.store {
            Some(store) => {
                let file = allocate_file(placement::choose_store_group());
                store
                    .limit_wait(self.write_to_store(store.clone(), file.id, contents))
                    .await
                    .flatten()
                    .inspect_err(|error| self.record_refusal(store, error))
                    .map(|()| file)
            }
            None => {
                replicate::write_replicas(
                    &self.context,
                    contents,
                    self.kind,
                    &allocate_file,
                    &self.hedge_delays,
                )
                .await
            }
        };
        let mut abandoned_files = attempts.into_inner();
        abandoned_files.retain(|file| outcome.as_ref() != Ok(file));
        metrics::ABANDONED_WRITES.inc_by(abandoned_files.len() as u64);
        replicate::delete_abandoned_replicas(&self.context, &abandoned_files);
        self.abandoned_files.lock().extend(abandoned_files);
        let file = outcome.inspect_err(log_full_disk)?;
        metrics::UPLOADED_BYTES.inc_by(length);
        if self.context.store.is_none() {
            self.replicated_files.lock().add_file(file, &self.context.placement.get_map());
        }
        Ok(file)
    }

    fn record_refusal(&self, store: &Store, error: &Error) {
        if let Some(directory) = &store.directory
            && error.code == ErrorCode::Overloaded
        {
            let sum_bytes = || self.attempted_files.lock().iter().map(|file| file.length).sum();
            directory.last_refusal.record_upload(WritePurpose::Upload(self.kind), sum_bytes);
        }
    }

    /// The write continues if this call is cancelled, because only its end shows that it can create
    /// no file after the upload's tombstones. An S3 request beyond the store's limit on cancelled
    /// writes is aborted instead, and recorded as interrupted. So is one of a node that has lost the
    /// store, unlike another coordinator. For a directory, that ends only this call.
    async fn write_to_store(
        &self,
        store: Store,
        file_id: FileId,
        contents: FileContents,
    ) -> Result<()> {
        store.admit_write().await;
        let has_unrecorded_interruption = self.store_writes.clone().read_owned().await;
        let (context, kind) = (self.context.clone(), self.kind);
        let is_abortable = store.directory.is_none();
        let (_cancellation_guard, cancellation) = oneshot::channel::<()>();
        let write = tokio::spawn(async move {
            let interruption = InterruptionFlag::default();
            let byte_count = contents.content_length();
            let abort = async {
                let _ = cancellation.await;
                store.limit_cancelled_write(byte_count).await
            };
            let (outcome, is_interrupted) = tokio::select! {
                outcome = store.write_file(file_id, contents, kind, &interruption) => {
                    (outcome, interruption.is_set())
                }
                error = abort => (Err(error), true),
                error = wait_for_local_loss(&context), if is_abortable => (Err(error), true),
            };
            if !is_interrupted {
                return outcome;
            }
            let record = InterruptedUpload::create_record(file_id.upload_id());
            let result = context.catalog.transact_idempotent(Transaction::new([], [record])).await;
            has_unrecorded_interruption.fetch_or(result.is_err(), Ordering::SeqCst);
            outcome.and(result.map(drop))
        });
        tokio::select! {
            biased;
            outcome = write => outcome.map_err(Error::internal)?,
            error = wait_for_local_loss(&self.context), if !is_abortable => Err(error),
        }
    }

    /// Checks the objects that the `values` of a reference column name. Returns the record of each,
    /// with the object's length.
    pub async fn resolve_references(&self, values: Vec<Bytes>) -> Result<Vec<(Bytes, u32)>> {
        self.context.references.resolve_values(values, &self.reference_grant).await
    }

    /// Returns the ticket that commits the upload. The commit must follow the last `write_file`.
    pub fn create_ticket(&self) -> UploadTicket {
        let mut ticket = UploadTicket::new(self.id, self.abandoned_files.lock().clone());
        ticket.replicated_files = self.replicated_files.lock().clone();
        ticket
    }

    /// Records that the ticket was committed, which saves the catalog transaction on drop.
    pub fn mark_committed(&self) {
        self.is_closed.store(true, Ordering::Relaxed);
    }

    /// Fences the upload unless it has committed. After `Ok`, no transaction can commit it.
    pub async fn discard(self) -> Result<()> {
        let files = self.attempted_files.lock().clone();
        discard_upload(&self.context, self.id, files, &self.store_writes).await?;
        self.is_closed.store(true, Ordering::Relaxed);
        Ok(())
    }
}

impl Drop for Upload {
    fn drop(&mut self) {
        let (context, upload_id) = (self.context.clone(), self.id);
        if let Some(store) = &context.store
            && !self.attempted_files.get_mut().is_empty()
        {
            // A generation does not cover an upload that is still open.
            store.schedule_generation();
        }
        // If this fence does not run or fails, the controller fences the upload.
        let runtime = tokio::runtime::Handle::try_current().ok();
        let Some(runtime) = runtime.filter(|_| !*self.is_closed.get_mut()) else {
            context.open_uploads.lock().remove(&upload_id);
            return;
        };
        let files = std::mem::take(self.attempted_files.get_mut());
        let store_writes = self.store_writes.clone();
        runtime.spawn(async move {
            // The controller takes an upload's absence from this set for the end of its writes.
            drop(store_writes.write().await);
            context.open_uploads.lock().remove(&upload_id);
            if let Err(error) = discard_upload(&context, upload_id, files, &store_writes).await {
                tracing::warn!(%upload_id, %error, "cannot discard an upload");
            }
        });
    }
}

/// Logs a write that was refused for lack of space, at most once a minute in this process.
fn log_full_disk(error: &Error) {
    static LAST_LOG_TIME: Mutex<Option<Instant>> = Mutex::new(None);
    let mut last_log_time = LAST_LOG_TIME.lock();
    if error.code == ErrorCode::Overloaded
        && last_log_time.is_none_or(|time| time.elapsed() >= Duration::from_secs(60))
    {
        *last_log_time = Some(Instant::now());
        tracing::warn!(%error, "writes are refused; add disk space, or delete rows or tables");
    }
}

async fn discard_upload(
    context: &Context,
    upload_id: UploadId,
    files: Vec<FileRef>,
    store_writes: &RwLock<AtomicBool>,
) -> Result<()> {
    let has_unrecorded_interruption = *store_writes.write().await.get_mut();
    let has_unlisted_files =
        has_unrecorded_interruption || files.len() > tombstone::FILES_PER_TOMBSTONE;
    let has_files = !files.is_empty();
    let (ticket, catalog) = (UploadTicket::new(upload_id, files), &context.catalog);
    // Most of these uploads were committed, and a read costs the catalog less than a failed write.
    if ticket.is_open(catalog).await?
        && ticket.fence_upload(context, has_unlisted_files).await?
        && has_files
        && let Err(error) = tombstone::apply_tombstones(context).await
    {
        tracing::warn!(%upload_id, %error, "the controller will delete the upload's files");
    }
    Ok(())
}
