//! The options that `pinrank node` and `pinrank cluster up` share.

use std::num::{NonZeroU64, NonZeroUsize};
use std::path::PathBuf;
use std::time::Duration;

use anyhow::Result;
use bytesize::ByteSize;
use clap::{Args, ValueEnum};
use pinrank_catalog::{CatalogConfig, CatalogTls, Credential, Roles};
use pinrank_core::api::Retention;
use pinrank_core::memory_pool::MemoryPool;
use pinrank_rpc::trace::DEFAULT_SLOW_REQUEST_MS;
use pinrank_server::RoutingConfig;
use pinrank_server::{SearchConfig, TlsPaths};
use pinrank_storage::{CacheKey, StorageConfig, StoreLocation};

use super::read_credential;

/// With less, a stream with its buffers does not fit.
const MIN_REQUEST_BYTES: usize = 256 << 20;
/// A read of the largest rows needs this much. The nodes of one machine rarely all do at once.
const MIN_SHARED_REQUEST_BYTES: usize = 2 << 30;

fn parse_request_memory(text: &str) -> Result<ByteSize, String> {
    let size: ByteSize = text.parse()?;
    (size.as_u64() >= MIN_REQUEST_BYTES as u64)
        .then_some(size)
        .ok_or("the minimum is 256MiB".into())
}

#[derive(Args)]
#[command(next_help_heading = "Node options")]
pub struct NodeOptions {
    /// The number of workers that hold each file [default: 3]
    #[arg(long, value_name = "N")]
    replicas: Option<NonZeroUsize>,
    /// The number of newest versions that a new table retains [default: 6]
    #[arg(long, value_name = "N")]
    retain_versions: Option<NonZeroU64>,
    /// How long a new table retains a superseded version
    #[arg(long, value_name = "SECONDS", default_value_t = Retention::default().seconds)]
    retain_seconds: u64,
    /// The age at which a lease of a token below role admin ends, even if it is renewed
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400, value_parser = clap::value_parser!(u64).range(2..=u64::from(u32::MAX)))]
    pub(super) max_lease_age_seconds: u64,
    /// An s3://BUCKET/PREFIX or an absolute directory whose objects writers may reference, and so
    /// read; may be repeated
    #[arg(long = "reference-prefix", value_name = "LOCATION")]
    reference_prefixes: Vec<StoreLocation>,
    /// The size limit of the disk cache in front of S3, and of that of referenced objects, such as 50GiB
    #[arg(long, value_name = "SIZE")]
    cache_size: Option<ByteSize>,
    /// The size limit of this worker's replicas [default: the free space]
    #[arg(long, value_name = "SIZE")]
    disk_capacity: Option<ByteSize>,
    /// How long a worker may be offline before other workers copy its files
    #[arg(long, value_name = "SECONDS")]
    replace_after_seconds: Option<u64>,
    /// How long this node stays a member without reaching the catalog [default: 3; 15 with the fetch but not the search role]
    #[arg(long, value_name = "SECONDS", value_parser = clap::value_parser!(u64).range(2..=3600))]
    member_ttl_seconds: Option<u64>,
    /// The bytes per second that this worker copies for repair and rebalancing
    #[arg(long, value_name = "SIZE")]
    repair_rate: Option<ByteSize>,
    /// The longest time in which this worker verifies the checksums of all its replicas [default: 14]
    #[arg(long, value_name = "DAYS", value_parser = clap::value_parser!(u64).range(1..=3650))]
    scrub_days: Option<u64>,
    /// A fixed number of bytes per second for that verification, or 0 for none
    #[arg(long, value_name = "SIZE", conflicts_with = "scrub_days")]
    scrub_rate: Option<ByteSize>,
    /// Encrypt this node's caches with a key that is only in its memory, so that no erasure waits
    /// for its disk once its process has ended
    #[arg(long)]
    ephemeral_disk: bool,
    /// Ask the cloud's instance metadata service for S3 credentials
    #[arg(long)]
    allow_instance_credentials: bool,
    /// The number of scan threads [default: 3 of 4 cores, and all but 2 from 8 on; `cluster up`
    /// divides all cores]
    #[arg(long, value_name = "N")]
    search_threads: Option<NonZeroUsize>,
    /// The memory for loaded segments, such as 3GiB [default: 60%; `cluster up` divides it]
    #[arg(long, value_name = "SIZE")]
    search_memory: Option<ByteSize>,
    /// The memory for reads, uploads and their messages, at least 256MiB [default: 50%, or 25% with the
    /// search role; `cluster up` divides it]
    #[arg(long, value_name = "SIZE", value_parser = parse_request_memory)]
    request_memory: Option<ByteSize>,
    /// Use the other search groups only on a fault, for groups that share cores [default: on in
    /// `cluster up` without --search-threads]
    #[arg(long)]
    prefer_first_search_group: bool,
    /// The latency at which a coordinator holds its searches under overload [default: 100]
    #[arg(long, value_name = "MILLISECONDS", value_parser = clap::value_parser!(u64).range(1..=60_000))]
    search_queue_ms: Option<u64>,
    /// The share of the search work that hedges may repeat [default: 5]
    #[arg(long, value_name = "PERCENT", value_parser = clap::value_parser!(u8).range(0..=100))]
    search_hedge_percent: Option<u8>,
    /// The least mean time between a coordinator's messages to search nodes. A longer one saves CPU
    /// time under load and adds latency [default: 200]
    #[arg(long, value_name = "MICROSECONDS", value_parser = clap::value_parser!(u64).range(0..=10_000))]
    search_message_interval_us: Option<u64>,
    /// The most blob bytes of the queries of a batch that are ranked at once [default: 268435456]
    #[arg(long, value_name = "BYTES")]
    search_slice_blob_bytes: Option<NonZeroUsize>,
    /// A fixed limit on the interactive searches of one token on a coordinator [default: none]
    #[arg(long, value_name = "N")]
    max_concurrent_searches: Option<NonZeroUsize>,
    /// The node's PEM certificate chain
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    tls_cert: Option<PathBuf>,
    /// The PEM private key of --tls-cert
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_key: Option<PathBuf>,
    /// The authority that signed the nodes' certificates [default: the system's authorities]
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    tls_ca: Option<PathBuf>,
    /// Allow plaintext on an address other than loopback
    #[arg(long)]
    pub(super) insecure: bool,
    /// The etcd user
    #[arg(long, value_name = "NAME", requires = "catalog_password_file")]
    catalog_user: Option<String>,
    /// A file with the password of --catalog-user
    #[arg(long, value_name = "FILE", requires = "catalog_user")]
    catalog_password_file: Option<PathBuf>,
    /// The authority that signed etcd's certificates; enables TLS to etcd
    #[arg(long, value_name = "FILE")]
    catalog_ca: Option<PathBuf>,
    /// The client certificate for etcd
    #[arg(long, value_name = "FILE", requires_all = ["catalog_ca", "catalog_key"])]
    catalog_cert: Option<PathBuf>,
    /// The private key of --catalog-cert
    #[arg(long, value_name = "FILE", requires = "catalog_cert")]
    catalog_key: Option<PathBuf>,
    /// Log each request that takes this long, with the time in each of its phases
    #[arg(long, value_name = "MILLISECONDS", default_value_t = DEFAULT_SLOW_REQUEST_MS)]
    pub(super) slow_request_ms: u64,
    /// The format of the log on standard error; RUST_LOG sets its level
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub(super) log_format: LogFormat,
}

#[derive(Clone, Copy, ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

impl NodeOptions {
    pub fn get_tls_paths(&self) -> Option<TlsPaths> {
        Some(TlsPaths {
            certificate: self.tls_cert.clone()?,
            key: self.tls_key.clone()?,
            authority: self.tls_ca.clone(),
        })
    }

    pub(super) fn get_retention(&self) -> Retention {
        let versions = self.retain_versions.map_or(Retention::default().versions, u64::from);
        Retention { versions, seconds: self.retain_seconds }
    }

    pub fn create_catalog_config(&self, url: &str, roles: Roles) -> Result<CatalogConfig> {
        let password = self.catalog_password_file.as_deref().map(read_credential).transpose()?;
        Ok(CatalogConfig {
            credential: self
                .catalog_user
                .clone()
                .zip(password)
                .map(|(user, password)| Credential { user, password }),
            tls: self.catalog_ca.clone().map(|ca_path| CatalogTls {
                ca_path,
                certificate_path: self.catalog_cert.clone(),
                key_path: self.catalog_key.clone(),
            }),
            member_ttl: self
                .member_ttl_seconds
                .map_or(roles.get_default_member_ttl(), Duration::from_secs),
            ..CatalogConfig::parse_url(url)?
        })
    }

    pub(super) fn create_storage_config(
        &self,
        data_directory: PathBuf,
        store: StoreLocation,
    ) -> StorageConfig {
        let defaults = StorageConfig::new(data_directory, store);
        let get_bytes = |size: Option<ByteSize>| size.map(|size| size.as_u64());
        StorageConfig {
            replica_count: self.replicas.map(usize::from),
            capacity_bytes: get_bytes(self.disk_capacity),
            cache_bytes: get_bytes(self.cache_size).unwrap_or(defaults.cache_bytes),
            reference_prefixes: self.reference_prefixes.clone(),
            replacement_delay: self
                .replace_after_seconds
                .map_or(defaults.replacement_delay, Duration::from_secs),
            repair_bytes_per_second: get_bytes(self.repair_rate)
                .unwrap_or(defaults.repair_bytes_per_second),
            scrub_bytes_per_second: get_bytes(self.scrub_rate)
                .unwrap_or(defaults.scrub_bytes_per_second),
            scrub_period: (self.scrub_days.map(|days| Duration::from_hours(24 * days)))
                .or(defaults.scrub_period.filter(|_| self.scrub_rate.is_none())),
            cache_key: self.ephemeral_disk.then(CacheKey::generate),
            allow_instance_credentials: self.allow_instance_credentials,
            ..defaults
        }
    }

    /// Returns the arguments that give each of `node_count` nodes its share of this machine, for
    /// the limits that the user has not set.
    pub fn format_resource_shares(&self, node_count: NonZeroUsize) -> impl Iterator<Item = String> {
        let SearchConfig { thread_count, memory_budget_bytes, .. } =
            SearchConfig::for_shared_machine(node_count);
        let total_bytes = MemoryPool::compute_default_capacity(true);
        let request_bytes = (total_bytes / node_count)
            .max(total_bytes.min(MIN_SHARED_REQUEST_BYTES))
            .max(MIN_REQUEST_BYTES);
        let arguments = [
            self.search_threads.is_none().then(|| format!("--search-threads={thread_count}")),
            (self.search_threads.is_none() && !self.prefer_first_search_group)
                .then(|| "--prefer-first-search-group".to_owned()),
            self.search_memory.is_none().then(|| format!("--search-memory={memory_budget_bytes}")),
            self.request_memory.is_none().then(|| format!("--request-memory={request_bytes}")),
        ];
        arguments.into_iter().flatten()
    }

    /// Returns the capacity of the node's [`MemoryPool`].
    pub(super) fn get_request_memory(&self, has_search_role: bool) -> usize {
        let compute_default = || MemoryPool::compute_default_capacity(has_search_role);
        self.request_memory.map_or_else(compute_default, |size| size.as_u64() as usize)
    }

    pub(super) fn create_search_config(&self) -> SearchConfig {
        let defaults = SearchConfig::default();
        SearchConfig {
            thread_count: self.search_threads.map_or(defaults.thread_count, usize::from),
            memory_budget_bytes: self
                .search_memory
                .map_or(defaults.memory_budget_bytes, |size| size.as_u64() as usize),
            prepare_allocation: crate::allocator::prepare_allocation,
            prefers_first_group: self.prefer_first_search_group,
            interactive_queue_budget: self
                .search_queue_ms
                .map_or(defaults.interactive_queue_budget, Duration::from_millis),
            routing: RoutingConfig {
                hedge_ratio: self
                    .search_hedge_percent
                    .map_or(defaults.routing.hedge_ratio, |percent| f64::from(percent) / 100.0),
                max_concurrent_searches: self
                    .max_concurrent_searches
                    .map_or(defaults.routing.max_concurrent_searches, usize::from),
                max_slice_blob_bytes: self
                    .search_slice_blob_bytes
                    .map_or(defaults.routing.max_slice_blob_bytes, usize::from),
                message_interval: self
                    .search_message_interval_us
                    .map_or(defaults.routing.message_interval, Duration::from_micros),
            },
            ..defaults
        }
    }
}
