//! The resource limits of a search node, and of a coordinator's requests to search nodes.

use std::num::NonZeroUsize;
use std::path::PathBuf;
use std::time::Duration;

use crate::Priority;
use crate::placement::count_automatic_groups;
use pinrank_core::memory_limit::get_memory_limit;
use pinrank_rpc::policy::HedgeBudget;

/// A machine whose cores all scan delays its messages. See journal/search-scheduling.md.
const MAX_RESERVED_CORE_COUNT: usize = 2;
const PART_MEMORY_DIVISOR: usize = 16;

/// The resource limits of a [`SearchNode`](super::SearchNode).
#[derive(Clone, Debug)]
pub struct SearchConfig {
    /// The number of scan threads. Default: the available cores, less a quarter of them
    /// but at most two, which serve messages, filters and background work.
    pub thread_count: usize,
    /// The memory for segments, indexes and masks. Default: 60% of the machine or container.
    pub memory_budget_bytes: usize,
    /// The memory for running parts is this, plus a sixteenth of `memory_budget_bytes`. It is beside
    /// that budget.
    pub min_part_memory_bytes: usize,
    /// Where scan structures and the rows that exceed the memory budget are kept. A node sets it
    /// from its data directory. Without it, all rows must fit in memory.
    pub local_directory: Option<LocalDirectory>,
    /// The standing delay of interactive rankings above which coordinators refuse new ones. The
    /// node itself refuses them at twelve times this much estimated scan time.
    pub interactive_queue_budget: Duration,
    /// The estimated scan time of waiting batch queries above which the node refuses new ones.
    pub batch_queue_budget: Duration,
    /// Whether prefilters are added to flat indexes in the background.
    pub optimizes_indexes: bool,
    /// Whether the node, as a coordinator, uses other search groups than the first only on a
    /// fault. If all groups share the same cores, that doubles the queries that share a scan. It is
    /// off because it would idle groups on separate machines. See journal/search-overload.md.
    pub prefers_first_group: bool,
    /// The budgets of the node as a coordinator.
    pub routing: RoutingConfig,
    /// Called with the bytes that a large load or optimization is about to allocate. It may block.
    pub prepare_allocation: fn(u64),
}

impl Default for SearchConfig {
    fn default() -> Self {
        let memory_bytes = get_memory_limit();
        Self {
            thread_count: count_cores() - (count_cores() / 4).min(MAX_RESERVED_CORE_COUNT),
            memory_budget_bytes: (memory_bytes / 10 * 6) as usize,
            min_part_memory_bytes: 48 << 20,
            local_directory: None,
            interactive_queue_budget: Duration::from_millis(100),
            batch_queue_budget: Duration::from_secs(30),
            optimizes_indexes: true,
            prefers_first_group: false,
            routing: RoutingConfig::default(),
            prepare_allocation: |_| (),
        }
    }
}

fn count_cores() -> usize {
    std::thread::available_parallelism().map_or(1, usize::from)
}

impl SearchConfig {
    /// Returns the defaults for each of `node_count` nodes that share this machine. A query goes to
    /// one search group, so each group gets all cores. The memory is divided among all nodes.
    pub fn for_shared_machine(node_count: NonZeroUsize) -> Self {
        let defaults = Self::default();
        let group_size = node_count.get() / count_automatic_groups(node_count.get());
        Self {
            thread_count: count_cores().div_ceil(group_size),
            memory_budget_bytes: defaults.memory_budget_bytes / node_count,
            ..defaults
        }
    }

    /// Returns the estimated waiting work above which the node refuses a part.
    pub(crate) fn get_max_backlog(&self, priority: Priority) -> Duration {
        match priority {
            Priority::Interactive => self.interactive_queue_budget * 12,
            Priority::Batch => self.batch_queue_budget,
        }
    }

    /// Returns the capacity of the pool from which parts reserve memory.
    pub(crate) fn get_part_memory_bytes(&self) -> usize {
        self.min_part_memory_bytes + self.memory_budget_bytes / PART_MEMORY_DIVISOR
    }

    /// Returns how many large segments are loaded at the same time.
    pub(crate) fn get_load_concurrency(&self) -> usize {
        self.thread_count.clamp(2, 8)
    }
}

/// Where a search node keeps its files.
#[derive(Clone, Debug)]
pub struct LocalDirectory {
    /// A directory that holds nothing else.
    pub path: PathBuf,
    /// The storage's reserve on the same file system. The files leave twice as much free.
    pub reserved_bytes: u64,
    /// Encrypts the files.
    pub cache_key: Option<pinrank_storage::CacheKey>,
}

/// How much extra work and how many messages a coordinator may cause.
#[derive(Clone, Copy, Debug)]
pub struct RoutingConfig {
    /// The share of the requested work that hedges may repeat.
    pub hedge_ratio: f64,
    /// The least mean time between messages. The default spends under one core where a message
    /// costs 150 µs. See journal/search-capacity.md.
    pub message_interval: Duration,
    /// A fixed limit on the waiting and running interactive searches of one token. Default: none.
    pub max_concurrent_searches: usize,
    /// The limit on the blobs of the queries of a batch that are ranked at once. A consumer needs
    /// about a second for the default. Ranking further ahead would only concentrate the scans of
    /// batches that start together. See journal/search-capacity.md.
    pub max_slice_blob_bytes: usize,
}

impl Default for RoutingConfig {
    fn default() -> Self {
        Self {
            hedge_ratio: HedgeBudget::DEFAULT_RATIO,
            message_interval: Duration::from_micros(200),
            max_concurrent_searches: usize::MAX,
            max_slice_blob_bytes: 256 << 20,
        }
    }
}
