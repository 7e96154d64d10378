//! The catalog client.

mod alarms;
mod checksum;
mod concurrent_read;
mod confirmation;
mod confirmed_watch;
mod evidence_requests;
mod failover;
mod format_level;
mod guard;
mod lease;
mod log_offset;
mod logged_read;
mod members;
mod metrics;
mod range_copy;
#[cfg(test)]
mod tests;
mod watch;

use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU32, Ordering};
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::{Notify, SetOnce};
use tokio::time::{Instant, sleep};

#[cfg(test)]
pub(crate) use self::checksum::encode_stored_value;
pub use self::checksum::{decode_stored_value, has_checksum_mismatch};
use self::evidence_requests::EvidenceClient;
pub(crate) use self::evidence_requests::{EvidenceRequest, EvidenceWork};
pub(crate) use self::failover::ATTEMPT_TIMEOUT;
use self::failover::{Endpoint, EndpointPool, Policy, classify_failure};
pub(crate) use self::format_level::FORMAT_LEVEL_KEY;
pub use self::format_level::FormatLevel;
pub(crate) use self::guard::EntryCheck;
use self::guard::Guard;
pub(crate) use self::log_offset::LogOffset;
use self::members::{Connector, EndpointDirectory};
pub use self::range_copy::RangeCopy;
use crate::backend::{Request, Response};
use crate::etcd::EtcdConnector;
use crate::local::LocalBackend;
use crate::{
    CatalogConfig, FaultConfig, FaultInjector, KeyRange, KeyValue, Operation, RangeQuery,
    RangeResult, Revision, Transaction, TransactionResult,
};

const PAGE_KEY_COUNT: usize = 1024;
const LARGE_VALUE_PAGE_KEY_COUNT: usize = 48;
/// A key that never exists.
const PROBE_KEY: &str = "cluster/probe";

/// A handle to the catalog. Clones share connections.
///
/// Every read is linearizable. Calls that are safe to repeat are hedged across the endpoints and
/// retried for 5 s before they fail with `UNAVAILABLE`. Once a reply shows that the catalog was
/// rolled back, every call fails. Every value is stored with a checksum, and a read is
/// `DATA_CORRUPTED` if no endpoint has its values intact. If etcd has several voters, a second
/// member confirms which keys a reply has and lacks.
#[derive(Clone)]
pub struct Catalog {
    shared: Arc<Shared>,
}

struct Shared {
    pool: EndpointPool,
    member_ttl: Duration,
    /// Whether a connection can outlive its etcd member, so that any reply may follow a restore.
    may_use_proxy: bool,
    highest_revision: AtomicI64,
    /// The highest [`FormatLevel`] that this handle has seen.
    format_level: AtomicU32,
    /// Set when the catalog turns out to be replaced or rolled back.
    mismatch: SetOnce<Error>,
    guard: Mutex<Option<Guard>>,
    log_offset: SetOnce<LogOffset>,
    /// Notified when this handle has changed a key outside `cluster/`.
    data_written: Notify,
    evidence_client: Mutex<Option<Arc<EvidenceClient>>>,
}

impl Catalog {
    /// Connects to etcd or to an embedded server, verifies that it answers a read, and lists its members.
    pub async fn connect(config: CatalogConfig) -> Result<Self> {
        if config.endpoints.is_empty() {
            return Err(Error::invalid_argument("the list of catalog endpoints is empty"));
        }
        let connector = EtcdConnector::new(&config)?;
        let seeds = config.endpoints.iter().map(|address| {
            Ok(Endpoint::new(address, Arc::new(connector.create_backend(address, None)?)))
        });
        let seeds = seeds.collect::<Result<Vec<_>>>()?;
        let connect: Connector = Box::new(move |address, cluster_id| {
            Some(Arc::new(connector.create_backend(address, Some(cluster_id)).ok()?))
        });
        // A random first endpoint spreads the clients.
        let first_index = rand::random_range(0..seeds.len());
        let directory = Arc::new(EndpointDirectory::new(seeds, first_index, Some(connect)));
        let random = StdRng::from_os_rng();
        let catalog =
            Self::from_directory(directory, config.member_ttl, config.may_use_proxy, random);
        catalog.call(&Request::Read(create_probe_query()), Policy::CONNECT).await?;
        let list = catalog.call(&Request::ListMembers, Policy::BACKGROUND).await?.into_members();
        catalog.shared.pool.directory.install_list(list);
        Ok(catalog)
    }

    /// Creates an empty catalog in this process. It follows tokio's clock, also when paused.
    pub fn in_memory() -> Self {
        Self::in_memory_at(FormatLevel::NEWEST)
    }

    /// Like [`Self::in_memory`], for a cluster at `level`.
    pub fn in_memory_at(level: FormatLevel) -> Self {
        let endpoint = Endpoint::new("memory", Arc::new(LocalBackend::in_memory()));
        Self::new(vec![endpoint], CatalogConfig::DEFAULT_MEMBER_TTL, 0).with_format_level(level)
    }

    /// Returns another handle to the same catalog whose calls suffer faults drawn from `seed`.
    pub fn with_faults(&self, seed: u64, config: FaultConfig) -> (Self, FaultInjector) {
        let injector = FaultInjector::new(seed, config);
        let set = self.shared.pool.get_set();
        let endpoints = set.endpoints.iter().map(|endpoint| {
            Endpoint::new(&endpoint.address, injector.wrap_backend(endpoint.backend.clone()))
        });
        let catalog = Self::new(endpoints.collect(), self.get_member_ttl(), seed);
        catalog.shared.pool.directory.install_list(self.shared.pool.directory.get_member_list());
        (catalog.with_format_level(self.get_format_level()), injector)
    }

    fn with_format_level(self, level: FormatLevel) -> Self {
        self.shared.format_level.store(level.0, Ordering::Release);
        self
    }

    /// Returns a handle to the same catalog that has observed nothing, so that it works after a
    /// mismatch.
    pub(crate) fn create_unchecked_handle(&self) -> Self {
        let random = StdRng::seed_from_u64(self.get_highest_revision() as u64);
        Self::from_directory(
            self.shared.pool.directory.clone(),
            self.get_member_ttl(),
            true,
            random,
        )
    }

    #[cfg(test)]
    pub(crate) fn from_backend(backend: Arc<dyn crate::backend::Backend>, seed: u64) -> Self {
        Self::new(vec![Endpoint::new("test", backend)], CatalogConfig::DEFAULT_MEMBER_TTL, seed)
    }

    fn new(endpoints: Vec<Endpoint>, member_ttl: Duration, seed: u64) -> Self {
        let mut random = StdRng::seed_from_u64(seed);
        let first_index = random.random_range(0..endpoints.len());
        let directory = EndpointDirectory::new(endpoints, first_index, None);
        Self::from_directory(Arc::new(directory), member_ttl, true, random)
    }

    fn from_directory(
        directory: Arc<EndpointDirectory>,
        member_ttl: Duration,
        may_use_proxy: bool,
        random: StdRng,
    ) -> Self {
        let shared = Arc::new_cyclic(|owner| Shared {
            pool: EndpointPool::new(owner.clone(), directory, random),
            member_ttl,
            may_use_proxy,
            highest_revision: AtomicI64::new(0),
            format_level: AtomicU32::new(FormatLevel::RELEASE_0_2.0),
            mismatch: SetOnce::new(),
            guard: Mutex::default(),
            log_offset: SetOnce::new(),
            data_written: Notify::new(),
            evidence_client: Mutex::default(),
        });
        Self { shared }
    }

    /// Reads `key`.
    pub async fn get(&self, key: &str) -> Result<Option<KeyValue>> {
        Ok(self.read_small_range(RangeQuery::new(KeyRange::key(key))).await?.entries.pop())
    }

    /// Reads a range of a few keys in one call, which is hedged as early as [`get`](Self::get).
    pub async fn read_small_range(&self, query: RangeQuery) -> Result<RangeResult> {
        self.read_page(query, Policy::POINT_READ).await
    }

    /// Like [`get`](Self::get), for a read that no query waits for. It is hedged later, which
    /// spares a busy catalog.
    pub(crate) async fn get_in_background(&self, key: &str) -> Result<Option<KeyValue>> {
        Ok(self.read_range(RangeQuery::new(KeyRange::key(key))).await?.entries.pop())
    }

    /// Returns the current revision.
    pub async fn get_revision(&self) -> Result<Revision> {
        Ok(self.read_small_range(create_probe_query()).await?.revision)
    }

    /// Reads every key that starts with `prefix`, in pages, at one revision.
    pub async fn list(&self, prefix: &str) -> Result<RangeResult> {
        self.read_range(RangeQuery::new(KeyRange::prefix(prefix))).await
    }

    /// Reads a range, in pages, at one revision. A compacted revision is `UNAVAILABLE`.
    pub async fn read_range(&self, query: RangeQuery) -> Result<RangeResult> {
        self.read_pages(query, PAGE_KEY_COUNT).await
    }

    /// Like [`Self::read_range`], for values of up to 330 KiB. No reply then exceeds 16 MiB, which must
    /// arrive within the timeout of one attempt.
    pub async fn read_large_values(&self, query: RangeQuery) -> Result<RangeResult> {
        self.read_pages(query, LARGE_VALUE_PAGE_KEY_COUNT).await
    }

    async fn read_pages(
        &self,
        mut query: RangeQuery,
        page_key_count: usize,
    ) -> Result<RangeResult> {
        let limit = query.limit.unwrap_or(usize::MAX);
        query.limit = Some(limit.min(page_key_count));
        let mut result = self.read_page(query.clone(), Policy::BACKGROUND).await?;
        result.revision = *query.revision.get_or_insert(result.revision);
        let entry_count = limit.min(result.key_count as usize);
        for offset in (page_key_count..entry_count).step_by(page_key_count) {
            let Some(previous) = result.entries.get(offset - 1) else { break };
            query.range.start = KeyRange::key(&previous.key).end;
            query.limit = Some(page_key_count.min(entry_count - offset));
            result.entries.extend(self.read_page(query.clone(), Policy::BACKGROUND).await?.entries);
        }
        if result.entries.len() != entry_count {
            return Err(Error::internal(format!(
                "the catalog returned {} of {entry_count} entries",
                result.entries.len()
            )));
        }
        Ok(result)
    }

    /// Runs `transaction` at most once. After `COMMIT_UNKNOWN` it may have been applied, or may
    /// be applied later; after any other error it never is. A transaction without writes is
    /// hedged and retried like [`get`](Self::get).
    pub async fn transact(&self, transaction: Transaction) -> Result<TransactionResult> {
        self.send_transaction(transaction, Policy::WRITE).await
    }

    /// Like [`transact`](Self::transact), but repeats `transaction` after an unknown outcome.
    /// The result may report failed compares because an earlier attempt succeeded, and an
    /// earlier attempt may still be applied after this returns.
    pub async fn transact_idempotent(&self, transaction: Transaction) -> Result<TransactionResult> {
        self.send_transaction(transaction, Policy::IDEMPOTENT_WRITE).await
    }

    /// Writes `key` in one unconditional [`transact`](Self::transact), and returns its revision.
    pub async fn put(&self, key: &str, value: impl Into<Bytes>) -> Result<Revision> {
        Ok(self.transact(Transaction::new([], [Operation::put(key, value)])).await?.revision)
    }

    /// Deletes `key` in one unconditional [`transact`](Self::transact), and returns its revision.
    pub async fn delete(&self, key: &str) -> Result<Revision> {
        Ok(self.transact(Transaction::new([], [Operation::delete(key)])).await?.revision)
    }

    /// Discards the history before `revision`. It is `UNAVAILABLE` if that was already done.
    pub async fn compact_history(&self, revision: Revision) -> Result<()> {
        self.call(&Request::Compact(revision), Policy::WRITE).await.map(drop)
    }

    async fn read_page(&self, query: RangeQuery, policy: Policy) -> Result<RangeResult> {
        Ok(self.call(&Request::Read(query), policy).await?.into_range())
    }

    async fn send_transaction(
        &self,
        mut transaction: Transaction,
        write_policy: Policy,
    ) -> Result<TransactionResult> {
        transaction.validate()?;
        let success_revisions = list_read_revisions(&transaction.success);
        let failure_revisions = list_read_revisions(&transaction.failure);
        if transaction.success.is_empty() && transaction.failure.is_empty() {
            // etcd evaluates a transaction without operations on one member's possibly stale state.
            transaction.failure.push(Operation::Get(create_probe_query()));
        }
        if self.has_several_voters() {
            confirmation::add_outcome_reads(&mut transaction);
        }
        let policy = if transaction.is_read_only() { Policy::POINT_READ } else { write_policy };
        let writes_data = transaction.success.iter().any(is_data_write);
        let request = Request::Transact(transaction);
        let mut result = self.call(&request, policy).await?.into_transaction();
        if writes_data && result.succeeded {
            self.schedule_checkpoint();
        }
        let revisions = if result.succeeded { success_revisions } else { failure_revisions };
        result.reads.truncate(revisions.len());
        for (read, revision) in result.reads.iter_mut().zip(revisions) {
            read.revision = revision.unwrap_or(result.revision);
        }
        Ok(result)
    }

    async fn call(&self, request: &Request, policy: Policy) -> Result<Response> {
        if let Some(error) = self.shared.mismatch.get() {
            return Err(error.clone());
        }
        if matches!(request, Request::Transact(_)) && !request.is_read() {
            self.check_guard(false).await?;
        }
        // Linearizability orders this call only after those that completed before it started.
        let minimum_revision = self.get_highest_revision();
        let start = Instant::now();
        let result = self.call_endpoints(request, policy, minimum_revision).await;
        metrics::CALL_SECONDS
            .with_label_values(&[request.name(), if result.is_ok() { "ok" } else { "error" }])
            .observe(start.elapsed().as_secs_f64());
        let response = result?;
        if let Some(revision) = response.get_revision() {
            if let Err(error) = check_revision(revision, minimum_revision) {
                self.report_mismatch(error.clone());
                return Err(classify_failure(request, error, true));
            }
            let guard_outcome = self.check_guard_after_reply(revision).await;
            guard_outcome.map_err(|error| classify_failure(request, error, true))?;
            self.observe_revision(revision);
        }
        Ok(response)
    }

    async fn call_endpoints(
        &self,
        request: &Request,
        policy: Policy,
        minimum_revision: Revision,
    ) -> Result<Response> {
        let pool = &self.shared.pool;
        if !request.is_read() {
            return pool.call(request, policy).await;
        }
        let response = match policy.is_concurrent {
            true => Box::pin(self.read_concurrently(request)).await?,
            false => pool.read_with_fallback(request, policy).await?,
        };
        if response.get_revision() >= Some(minimum_revision) {
            return Ok(response);
        }
        // After a pause, etcd before 3.4.42, 3.5.28 and 3.6.9 can answer a read from an old state.
        // Only a logged read distinguishes that from a rollback.
        tracing::warn!(minimum_revision, "the catalog returned a stale read; repeating it");
        Box::pin(pool.read_through_log(request)).await
    }

    /// Returns whether a second member confirms each reply.
    pub(crate) fn has_several_voters(&self) -> bool {
        self.shared.pool.get_set().has_several_voters()
    }

    /// Returns the TTL of this node's membership.
    pub fn get_member_ttl(&self) -> Duration {
        self.shared.member_ttl
    }

    pub(crate) fn get_highest_revision(&self) -> Revision {
        self.shared.highest_revision.load(Ordering::Acquire)
    }

    /// Records that the catalog has reached `revision`.
    pub(crate) fn observe_revision(&self, revision: Revision) {
        self.shared.highest_revision.fetch_max(revision, Ordering::AcqRel);
    }

    /// Makes every later call fail with `error`.
    pub(crate) fn report_mismatch(&self, error: Error) {
        if self.shared.mismatch.set(error.clone()).is_ok() {
            tracing::error!(%error, "refusing the catalog");
        }
    }

    pub(crate) async fn wait_for_mismatch(&self) -> Error {
        self.shared.mismatch.wait().await.clone()
    }

    /// Has this node write a checkpoint soon, as after a write of data.
    pub(crate) fn schedule_checkpoint(&self) {
        self.shared.data_written.notify_one();
    }

    /// Returns once this handle has changed a key outside `cluster/` since the last return.
    pub(crate) async fn wait_for_data_write(&self) {
        self.shared.data_written.notified().await;
    }

    /// Sleeps for 75% to 100% of `interval`, so that nodes that started together drift apart.
    pub(crate) async fn sleep_with_jitter(&self, interval: Duration) {
        self.sleep_between(interval * 3 / 4, interval).await;
    }

    pub(crate) async fn sleep_between(&self, minimum: Duration, maximum: Duration) {
        sleep(self.shared.pool.draw_duration(minimum, maximum)).await;
    }
}

/// Refuses a catalog whose current `revision` is below one that was observed earlier.
fn check_revision(revision: Revision, observed_revision: Revision) -> Result<()> {
    if revision >= observed_revision {
        return Ok(());
    }
    Err(Error::data_corrupted(format!(
        "the catalog is at revision {revision}, but this node has seen revision \
         {observed_revision}: the catalog was rolled back or replaced"
    )))
}

/// Keys under `cluster/` coordinate the running nodes; a rollback of those alone loses nothing.
fn is_data_write(operation: &Operation) -> bool {
    match operation {
        Operation::Get(_) => false,
        Operation::Put { key, .. } => !key.starts_with("cluster/"),
        Operation::Delete(range) => !range.start.starts_with("cluster/"),
    }
}

/// Returns the cheapest linearizable read.
fn create_probe_query() -> RangeQuery {
    RangeQuery::new(KeyRange::key(PROBE_KEY)).with_limit(0)
}

fn list_read_revisions(operations: &[Operation]) -> Vec<Option<Revision>> {
    let revisions = operations.iter().filter_map(|operation| match operation {
        Operation::Get(query) => Some(query.revision),
        _ => None,
    });
    revisions.collect()
}
