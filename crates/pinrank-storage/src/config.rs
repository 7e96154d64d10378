//! Storage settings of one node.

use std::fmt;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::str::FromStr;
use std::time::Duration;

use pinrank_core::{Error, Result};

use crate::{CacheKey, StoreGate, ephemeral};

/// Where the durable copy of each file is kept: the parsed value of `--store`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub enum StoreLocation {
    /// No store: the fetch workers' replicas are the durable copies.
    None,
    /// A directory that every node can access. Files are read in place.
    Directory(PathBuf),
    /// An S3 bucket. Fetch workers keep a disk cache.
    S3 {
        /// The bucket's name.
        bucket: String,
        /// The key prefix, without leading or trailing slashes.
        prefix: String,
    },
}

impl StoreLocation {
    /// Returns whether workers keep files on their own disks, as replicas or as a cache.
    pub(crate) fn has_worker_copies(&self) -> bool {
        !matches!(self, Self::Directory(_))
    }
}

impl FromStr for StoreLocation {
    type Err = Error;

    fn from_str(text: &str) -> Result<Self> {
        match text.split_once("://") {
            None if text == "none" => Ok(Self::None),
            None if !text.is_empty() => Ok(Self::Directory(text.into())),
            Some(("file", path)) if path.starts_with('/') => Ok(Self::Directory(path.into())),
            Some(("s3", path)) if !path.is_empty() && !path.starts_with('/') => {
                let (bucket, prefix) = path.split_once('/').unwrap_or((path, ""));
                Ok(Self::S3 { bucket: bucket.into(), prefix: prefix.trim_matches('/').into() })
            }
            _ => Err(Error::invalid_argument(format!(
                "store '{text}' is not s3://BUCKET/PREFIX, a directory or none"
            ))),
        }
    }
}

impl fmt::Display for StoreLocation {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::None => formatter.write_str("none"),
            Self::Directory(path) => path.display().fmt(formatter),
            Self::S3 { bucket, prefix } => write!(formatter, "s3://{bucket}/{prefix}"),
        }
    }
}

/// Storage settings of one node.
#[derive(Clone)]
pub struct StorageConfig {
    /// The node's data directory. Replicas and cached files are in its `files` subdirectory.
    pub data_directory: PathBuf,
    /// Where durable copies are kept. Its kind must be the same on every node.
    pub store: StoreLocation,
    /// The number of fetch workers for each file. `None` adopts the cluster's value, or 3 in a
    /// new cluster. Without a store, a value that differs from the cluster's is refused.
    pub replica_count: Option<usize>,
    /// The size limit of this node's replicas. `None` allows the whole file system.
    pub capacity_bytes: Option<u64>,
    /// The size limit of this node's S3 cache, and that of its cache of referenced objects.
    pub cache_bytes: u64,
    /// The S3 prefixes and absolute directories whose objects reference columns may name.
    pub reference_prefixes: Vec<StoreLocation>,
    /// Free space that only small files and repair may use, capped at a tenth of the capacity.
    pub reserved_bytes: u64,
    /// How long a worker may be offline before its replicas are rebuilt on other workers.
    pub replacement_delay: Duration,
    /// Groups are not moved between workers whose stored bytes differ by less than this.
    pub rebalance_threshold_bytes: u64,
    /// The rate at which this worker copies files that it lacks.
    pub repair_bytes_per_second: u64,
    /// The least rate at which this worker verifies its replicas. 0 disables scrubbing.
    pub scrub_bytes_per_second: u64,
    /// The worker raises that rate as far as needed to verify every replica in this time.
    pub scrub_period: Option<Duration>,
    /// The period of the controller's checks. Its other periods are multiples of this one.
    pub maintenance_interval: Duration,
    /// S3 settings, named like the `AWS_*` environment variables that are their default.
    pub s3_variables: Vec<(String, String)>,
    /// Lets the S3 client ask the instance metadata service, if no variable gives it keys or a role.
    /// Off because that contacts an address which the operator did not name. Turn it on where
    /// machines have an IAM role. See journal/object-stores.md.
    pub allow_instance_credentials: bool,
    /// Encrypts all caches on the disk: `--ephemeral-disk`. Off because a restart then begins with
    /// empty caches, and cached blobs are sent without `sendfile`. Turn it on where disks do not
    /// outlive their processes. See journal/ephemeral-disks.md.
    pub cache_key: Option<CacheKey>,
    /// The node's `--listen`, which no other running process of its network namespace can have.
    pub listen_address: Option<SocketAddr>,
    /// Closed while the node has not been able to verify its bucket.
    pub store_gate: StoreGate,
}

impl StorageConfig {
    /// Returns the default settings.
    pub fn new(data_directory: PathBuf, store: StoreLocation) -> Self {
        let s3_variables = std::env::vars_os()
            .filter_map(|(name, value)| Some((name.into_string().ok()?, value.into_string().ok()?)))
            .filter(|(name, _)| name.starts_with("AWS_"))
            .collect();
        Self {
            data_directory,
            store,
            replica_count: None,
            capacity_bytes: None,
            cache_bytes: 10 << 30,
            reference_prefixes: Vec::new(),
            reserved_bytes: 1 << 30,
            replacement_delay: Duration::from_secs(60),
            rebalance_threshold_bytes: 128 << 20,
            repair_bytes_per_second: 48 << 20,
            scrub_bytes_per_second: 2 << 20,
            scrub_period: Some(Duration::from_hours(14 * 24)),
            maintenance_interval: Duration::from_secs(1),
            s3_variables,
            allow_instance_credentials: false,
            cache_key: None,
            listen_address: None,
            store_gate: StoreGate::default(),
        }
    }

    /// Returns the parent of the caches' directories. Encrypted files have their own.
    pub fn get_cache_directory(&self) -> PathBuf {
        match self.cache_key {
            Some(_) => self.data_directory.join(ephemeral::DIRECTORY_NAME),
            None => self.data_directory.clone(),
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_store_locations() {
        assert_eq!("none".parse(), Ok(StoreLocation::None));
        assert_eq!("file:///a".parse(), Ok(StoreLocation::Directory("/a".into())));
        assert_eq!("a/b".parse(), Ok(StoreLocation::Directory("a/b".into())));
        let expected = StoreLocation::S3 { bucket: "photos".into(), prefix: "a/b".into() };
        assert_eq!("s3://photos/a/b/".parse(), Ok(expected));
        for text in ["", "s3://", "s3:///prefix", "gs://photos"] {
            assert!(text.parse::<StoreLocation>().is_err(), "{text}");
        }
    }
}
