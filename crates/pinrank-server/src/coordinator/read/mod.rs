//! The life of a read: pin a snapshot, fix the order of its rows, and hand out plan blocks.

mod aggregated;
mod barred_rows;
mod cursor;
mod cursors;
mod excluded_rows;
mod health_probe;
mod lease;
mod opening;
mod plan;
mod rank_request;
mod ranked;
mod read_ahead;
mod selected;
mod service;
mod shared_pin;
mod speculation;
mod stream_memory;
#[cfg(test)]
mod tests;

use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::RecordBatch;
use futures::future::BoxFuture;
use futures::{FutureExt, TryStreamExt, poll};
use pinrank_client::{ResultStream, StreamOptions};
use pinrank_core::api::ReadRequest;
use pinrank_core::{CursorId, Error, ErrorCode, LeaseId, Result, TableId};
use pinrank_rpc::Caller;
use pinrank_rpc::plan::{
    CloseRead, KeepRead, LeaseGrant, NextBlock, OpenRead, PlanBlock, ReadHeader, ReadSession,
};
use pinrank_table::{Pin, SnapshotSelector};
use tokio::time::timeout;

use self::barred_rows::BarredRows;
pub(crate) use self::cursor::count_batch_bytes;
use self::cursor::{Cursor, FIRST_ID_BLOCK_ROW_COUNT};
pub(super) use self::cursors::Cursors;
pub(crate) use self::lease::LeasePolicy;
use self::lease::{LeaseGuard, NewLease, SessionGuard};
pub(super) use self::opening::Speculations;
use self::plan::{count_blob_bytes, create_plan_block};
use self::read_ahead::BlockReader;
use self::service::CallerService;
pub(super) use self::stream_memory::StreamMemory;
use super::Coordinator;
use super::metrics::{observe_phase, observe_request};

/// A read that takes longer gets its own lease, because its pin holds back all later versions.
const SHORT_READ_DURATION: Duration = Duration::from_secs(5);
const STREAM_LEASE_POLICY: LeasePolicy =
    LeasePolicy { ttl: Duration::from_secs(60), is_page: false, is_shared: false };
/// Outlasts a catalog failover, so that blobs keep flowing while leases cannot be confirmed.
const GRANT_TTL_MS: u64 = 30_000;
/// How long a heartbeat waits for its renewal, which then continues in the background.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(1);
/// The buffers of a stream that this node assembles for a Flight or HTTP client.
const MAX_STREAM_BUFFER_BYTES: usize = 32 << 20;
const STREAM_BUFFER_BYTES_PER_ROW: usize = 32 << 10;
const MIN_STREAM_BUFFER_BYTES: usize = 1 << 20;
/// Stays below the 4 MiB that gRPC clients accept by default. See journal/flight-streams.md.
pub(super) const STREAM_BATCH_BYTES: usize = 3 << 20;

pub(super) fn create_selector(
    version: Option<u64>,
    tag: Option<String>,
    lease: Option<LeaseId>,
) -> Result<SnapshotSelector> {
    match (version, tag, lease) {
        (None, None, None) => Ok(SnapshotSelector::Latest),
        (Some(version), None, None) => Ok(SnapshotSelector::Version(version)),
        (None, Some(tag), None) => Ok(SnapshotSelector::Tag(tag)),
        (None, None, Some(lease)) => Ok(SnapshotSelector::Lease(lease)),
        _ => Err(Error::invalid_argument("at most one of version, lease and tag is allowed")),
    }
}

/// The calls on an open read. Its cursor and lease IDs are random, so they authorize these calls.
impl Coordinator {
    pub async fn next_block(&self, request: NextBlock) -> Result<PlanBlock> {
        let reader = self.cursors.get_cursor(request.cursor)?;
        match reader.read_block(request.offset).await {
            Ok(block) => Ok(block),
            // If the lease was lost, that is the cause to report.
            Err(error) => self.context.tables.check_lease(reader.lease).await.and(Err(error)),
        }
    }

    /// A stream under another token's lease also ends with the caller's own token.
    pub async fn keep_read(
        &self,
        caller: &Caller,
        KeepRead(session): KeepRead,
    ) -> Result<LeaseGrant> {
        self.cursors.renew_cursor(session.cursor);
        tokio::try_join!(biased; self.confirm_token(caller), self.keep_lease(session))?;
        Ok(self.sign_grant(session.table_id, session.lease))
    }

    /// A catalog that refuses writes expires no lease, so a read continues while its lease exists.
    async fn keep_lease(
        &self,
        ReadSession { lease, is_server_held, .. }: ReadSession,
    ) -> Result<()> {
        if is_server_held {
            let tables = self.context.tables.clone();
            let renewal = tokio::spawn(async move { tables.renew_lease(lease).await });
            if let Ok(Ok(outcome)) = timeout(RENEWAL_TIMEOUT, renewal).await
                && !outcome.as_ref().is_err_and(Error::is_retryable)
            {
                return outcome;
            }
        }
        self.context.tables.check_lease(lease).await.map(drop)
    }

    pub async fn close_read(&self, CloseRead { session, release_lease }: CloseRead) -> Result<()> {
        self.cursors.remove_cursor(session.cursor);
        let tables = &self.context.tables;
        if !(release_lease && session.is_server_held) {
            return tables.check_lease(session.lease).await.map(drop);
        }
        tables.check_lease_owner(session.lease, None).await?;
        tables.release_lease(session.lease).await
    }
}

impl Coordinator {
    /// Runs the assembler on this node. The caller keeps the memory until the rows are sent.
    /// Unless `release_lease` is set, the stream leaves its lease for a resume, even after its last
    /// row, which the client may never receive.
    pub async fn open_stream(
        self: &Arc<Self>,
        caller: &Caller,
        request: ReadRequest,
        release_lease: bool,
    ) -> Result<(ResultStream, Arc<StreamMemory>)> {
        let memory = StreamMemory::new(self.reserve_memory(caller.token_id, 0)?, 0);
        self.open_stream_in(memory, caller, request, release_lease).await
    }

    /// Like [`Self::open_stream`], as a part of the request that owns `memory`. It stalls and is evicted
    /// with that request.
    pub(super) async fn open_stream_in(
        self: &Arc<Self>,
        memory: StreamMemory,
        caller: &Caller,
        request: ReadRequest,
        release_lease: bool,
    ) -> Result<(ResultStream, Arc<StreamMemory>)> {
        let buffer_bytes = (request.max_row_count().saturating_mul(STREAM_BUFFER_BYTES_PER_ROW))
            .clamp(MIN_STREAM_BUFFER_BYTES, MAX_STREAM_BUFFER_BYTES);
        let memory = Arc::new(memory);
        let options = StreamOptions {
            buffer_bytes,
            max_batch_bytes: STREAM_BATCH_BYTES,
            release_lease_on_drop: release_lease,
            ..StreamOptions::default()
        };
        let service = Arc::new(CallerService {
            coordinator: self.clone(),
            caller: caller.clone(),
            memory: memory.clone(),
            buffer_bytes,
            header: Default::default(),
        });
        Ok((ResultStream::open(service, self.fetcher.clone(), request, options).await?, memory))
    }

    /// Returns a finished stream with the schema, snapshot and row counts of `request`'s result.
    pub async fn describe_result(
        self: &Arc<Self>,
        caller: &Caller,
        request: ReadRequest,
    ) -> Result<ResultStream> {
        let (mut stream, _) =
            self.open_stream(caller, ReadRequest { limit: Some(0), ..request }, true).await?;
        while stream.try_next().await?.is_some() {}
        Ok(stream)
    }

    /// Leases the snapshot that `request` selects, for a result that is read in several requests.
    pub async fn lease_snapshot(
        &self,
        caller: &Caller,
        request: &ReadRequest,
        ttl: Duration,
    ) -> Result<(LeaseId, LeaseGuard)> {
        caller.check_table(&request.table)?;
        request.validate()?;
        let pin = self.pin_for_caller(caller, request).await?;
        Cursor::validate_request(&pin.snapshot().schema, request)?;
        self.grant_read_lease(caller, &pin, ttl).await
    }

    /// The grant runs in a task, because its transaction may commit after the read is cancelled.
    async fn grant_read_lease(
        &self,
        caller: &Caller,
        pin: &Pin,
        ttl: Duration,
    ) -> Result<(LeaseId, LeaseGuard)> {
        let requester = self.create_lease_requester(caller, true);
        let (tables, pin) = (self.context.tables.clone(), pin.clone());
        let grant = tokio::spawn(async move {
            let lease = tables.grant_lease_to(Some(requester), &pin, ttl).await?.lease;
            Ok((lease, LeaseGuard::new(NewLease::Exclusive(tables, lease))))
        });
        grant.await.map_err(Error::internal)?
    }

    /// Like [`Self::grant_read_lease`], for a lease that other reads share.
    async fn share_read_lease(&self, pin: &Pin, ttl: Duration) -> Result<(LeaseId, LeaseGuard)> {
        let (tables, pin) = (self.context.tables.clone(), pin.clone());
        let grant = tokio::spawn(async move {
            let share = tables.share_lease(&pin, ttl).await?;
            Ok((share.id(), LeaseGuard::new(NewLease::Shared(tables, share))))
        });
        grant.await.map_err(Error::internal)?
    }

    pub async fn start_read(
        self: &Arc<Self>,
        caller: &Caller,
        open: OpenRead,
        policy: LeasePolicy,
    ) -> Result<(ReadHeader, PlanBlock, SessionGuard)> {
        caller.check_table(&open.request.table)?;
        let zone = open.zone.as_deref().map(str::parse).transpose()?;
        let (mut header, block, guard) =
            observe_request("read", self.open_cursor(caller, open, policy)).await?;
        header.zone_workers = plan::list_zone_workers(&self.context, zone, &header, &block);
        Ok((header, block, guard))
    }

    /// Returns the first rows of a result, with stored blob handles that the pin keeps readable.
    pub async fn read_first_block(
        &self,
        caller: &Caller,
        mut request: ReadRequest,
    ) -> Result<(Pin, RecordBatch)> {
        caller.check_table(&request.table)?;
        request.validate()?;
        let reservation = self.reserve_memory(caller.token_id, Cursor::estimate_bytes(&request))?;
        let pin = self.pin_for_caller(caller, &request).await?;
        request.convert_ids(pin.snapshot().schema.id_type())?;
        let barred_rows = BarredRows::load(caller, &pin).await?;
        let (_, rows) = Cursor::open(
            self.search.for_token(caller.token_id),
            pin.snapshot().clone(),
            barred_rows,
            request,
            reservation,
        )
        .await?;
        Ok((pin, rows))
    }

    async fn open_cursor(
        self: &Arc<Self>,
        caller: &Caller,
        OpenRead { request, is_server_held, max_unleased_bytes, .. }: OpenRead,
        policy: LeasePolicy,
    ) -> Result<(ReadHeader, PlanBlock, SessionGuard)> {
        let search_size = request.query_count().zip(request.k);
        let (caller_lease, limit) = (request.lease, request.limit.unwrap_or(u64::MAX));
        let reads_latest = request.version.is_none() && request.tag.is_none();
        let (pin, opening) = self.start_opening(caller, request).await?;
        let (table_id, mut opening) = (pin.snapshot().id.table_id, pin!(opening));
        let expected_row_count = search_size.map_or(0, |(query_count, k)| {
            limit.min(query_count as u64 * pin.snapshot().summary.row_count.min(k as u64))
        });
        if expected_row_count > FIRST_ID_BLOCK_ROW_COUNT as u64 {
            // One poll validates the request and starts the ranking, during which the lease is granted.
            let _ = poll!(opening.as_mut());
        } else {
            let _ = timeout(SHORT_READ_DURATION, opening.as_mut()).await;
        }
        pin.confirm().await?;
        let outcome = opening.as_mut().output_mut().map(|outcome| outcome.as_ref());
        if let Some((cursor, rows)) = outcome.transpose().map_err(Error::clone)?
            && cursor.is_last_block(rows)
            && !(policy.is_page && cursor.header().has_next_page())
        {
            let (mut header, rows) = (cursor.header().clone(), rows.clone());
            if header.blob_columns.is_empty() {
                let block = PlanBlock { rows, locations: Default::default() };
                return Ok((header, block, SessionGuard::default()));
            }
            let lease = if caller_lease.is_some() {
                None
            } else if policy.is_page && reads_latest {
                // A shared lease on an older version would evade the token's maximum lease age.
                Some(self.context.tables.share_lease(&pin, policy.ttl).await?.id())
            } else {
                let blob_bytes = count_blob_bytes(&rows, &header.blob_columns);
                // The ID of no lease ties the handles to their grant just as well.
                (!policy.is_page && Some(blob_bytes) <= max_unleased_bytes).then(LeaseId::generate)
            };
            if let Some(lease) = lease {
                let block =
                    create_plan_block(&self.context, rows, &header.blob_columns, lease).await?;
                header.blob_grant = Some(self.sign_grant(table_id, lease));
                return Ok((header, block, SessionGuard::default()));
            }
        }

        let (lease, guard) = match caller_lease {
            Some(lease) => (lease, LeaseGuard::default()),
            None if policy.is_shared => self.share_read_lease(&pin, policy.ttl).await?,
            None => self.grant_read_lease(caller, &pin, policy.ttl).await?,
        };
        drop(pin);
        opening.as_mut().await;
        let (mut cursor, rows) = opening.take_output().expect("the future has completed")?;
        if !policy.is_page {
            // Unlike a page, a stream keeps its reservations until its consumer has finished.
            cursor.reservation.mark_bulk()?;
        }
        let block = create_plan_block(&self.context, rows, cursor.blob_columns(), lease).await?;
        cursor.first_block_reservation = None;
        let is_server_held = is_server_held || caller_lease.is_none();
        let session = ReadSession { cursor: CursorId::generate(), table_id, lease, is_server_held };
        let header = ReadHeader {
            session: Some((session, self.sign_grant(table_id, lease))),
            ..cursor.header().clone()
        };
        self.cursors
            .insert_cursor(session.cursor, BlockReader::new(self.context.clone(), cursor, lease));
        Ok((header, block, SessionGuard::new(&self.cursors, session.cursor, guard)))
    }

    fn pin_for_caller<'a>(
        &'a self,
        caller: &'a Caller,
        request: &'a ReadRequest,
    ) -> BoxFuture<'a, Result<Pin>> {
        let pinning = self.confirm_token_during(caller, &request.table, self.pin_request(request));
        observe_phase("pin", pinning).boxed()
    }

    async fn pin_request(&self, request: &ReadRequest) -> Result<Pin> {
        let (tables, name) = (&self.context.tables, &request.table);
        let check_table_id = |actual: TableId| match request.table_id {
            Some(expected) if expected != actual => {
                Err(Error::not_found(format!("table '{name}' has ID {actual}, not {expected}")))
            }
            _ => Ok(()),
        };
        let selector = create_selector(request.version, request.tag.clone(), request.lease)?;
        let pin = match self.pin_ticket_lease(request).await? {
            Some(pin) => Ok(pin),
            None => tables.pin(name, selector).await,
        };
        if pin.as_ref().is_err_and(|error| !error.is_retryable()) && request.lease.is_none() {
            // The versions of a table that replaced the expected one are irrelevant.
            check_table_id(tables.read_head(name).await?.table_id)?;
        }
        let id = pin.as_ref().map_err(Error::clone)?.snapshot().id;
        check_table_id(id.table_id)?;
        match request.commit_id {
            Some(expected) if expected != id.commit_id => Err(Error::not_found(format!(
                "version {} of table '{name}' has commit ID {}, not {expected}",
                id.version, id.commit_id
            ))),
            _ => pin,
        }
    }

    /// Returns `None` if the lease has ended, after which the ticket is an ordinary read by version.
    async fn pin_ticket_lease(&self, request: &ReadRequest) -> Result<Option<Pin>> {
        let (Some(lease), Some(version)) = (request.ticket_lease, request.version) else {
            return Ok(None);
        };
        match self.context.tables.pin(&request.table, SnapshotSelector::Lease(lease)).await {
            Err(error) if error.code == ErrorCode::LeaseLost => Ok(None),
            pin => Ok(Some(pin?).filter(|pin| pin.snapshot().id.version == version)),
        }
    }

    fn sign_grant(&self, table_id: TableId, lease: LeaseId) -> LeaseGrant {
        let expiry_ms = self.context.tables.clock().now_ms() + GRANT_TTL_MS;
        LeaseGrant::sign(self.context.authenticator.secret(), table_id, lease, expiry_ms)
    }
}
