//! Real coordinators that send open-loop searches to modelled search nodes.

use std::fmt;
use std::ops::Range;
use std::sync::Arc;
use std::time::Duration;

use arrow::datatypes::{DataType, Field, Schema};
use parking_lot::Mutex;
use pinrank_catalog::{Catalog, Operation, Transaction, encode_value};
use pinrank_core::{
    CommitId, ErrorCode, FileId, FileRef, GroupId, Metric, NodeId, TableId, TableSchema,
};
use pinrank_rpc::testing::create_client;
use pinrank_table::{LogEntry, Preloader, SHARD_COUNT, SegmentRef, Snapshot};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep_until};

use super::model::{Machine, SearchMachine};
use crate::SearchConfig;
use crate::placement::{ASSIGNMENT_KEY, Assignment, ClusterView, ShardMap, plan_assignment};
use crate::scatter::{Priority, RankRequest, SearchCluster};
use crate::testing::cluster::{create_mock_report, join_node};

/// The target's rows for each search node, and its searches a second for each group of two.
const ROWS_PER_NODE: u64 = 3_030_000;
pub const PEAK_RATE: f64 = 2640.0;
const SEGMENT_ROW_COUNT: u32 = 262_144;
const COORDINATOR_COUNT: usize = 4;

pub struct Machines {
    pub nodes: Vec<Arc<SearchMachine>>,
    pub coordinators: Vec<Arc<Machine>>,
    /// The searches that arrive in a second.
    pub rate: f64,
    pub rng: StdRng,
}

/// The outcome of the searches that arrived in some period.
pub struct Report {
    pub p50: Duration,
    pub p99: Duration,
    pub answered_per_second: f64,
    pub refused_count: usize,
    /// The scanned pairs divided by those that the admitted searches asked for.
    pub work_ratio: f64,
    messages_per_search: f64,
}

impl fmt::Debug for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { p50, p99, answered_per_second, refused_count, work_ratio, messages_per_search } =
            self;
        write!(
            formatter,
            "p50 {p50:.0?}, p99 {p99:.0?}, {answered_per_second:.0}/s, {refused_count} refused, \
             work {work_ratio:.3}, {messages_per_search:.1} messages"
        )
    }
}

/// When a search arrived and, unless it was refused, its latency.
type Outcome = (Duration, Option<Duration>);

pub struct History {
    outcomes: Vec<Outcome>,
    /// At the start of each second: the scanned pairs in units of one search, and the messages.
    totals: Vec<(f64, u64)>,
}

impl History {
    pub fn summarize(&self, seconds: Range<usize>) -> Report {
        let is_selected = |time: Duration| seconds.contains(&(time.as_secs() as usize));
        let outcomes = self.outcomes.iter().filter(|(arrival, _)| is_selected(*arrival));
        let mut latencies = Vec::from_iter(outcomes.clone().filter_map(|outcome| outcome.1));
        latencies.sort();
        let (start, end, count) =
            (self.totals[seconds.start], self.totals[seconds.end], latencies.len());
        let completions = self.outcomes.iter().filter(|(arrival, latency)| {
            latency.is_some_and(|latency| is_selected(*arrival + latency))
        });
        Report {
            p50: latencies[count / 2],
            p99: latencies[count * 99 / 100],
            answered_per_second: completions.count() as f64 / seconds.len() as f64,
            refused_count: outcomes.count() - count,
            work_ratio: (end.0 - start.0) / count as f64,
            messages_per_search: (end.1 - start.1) as f64 / count as f64,
        }
    }
}

fn create_snapshot(row_count: u64, assignment: &Assignment, rng: &mut StdRng) -> Arc<Snapshot> {
    let schema = Schema::new(vec![
        Field::new("id", DataType::Int64, false),
        Field::new("vector", DataType::new_fixed_size_list(DataType::Float32, 1, true), false),
    ]);
    let schema = TableSchema::new(&schema, "id", "vector", None, Metric::Dot, &[]).unwrap();
    let mut row_counts = vec![0; SHARD_COUNT];
    let mut choose_shard = || {
        let shard = assignment.choose_shard(&row_counts, Default::default());
        row_counts[shard.get_index()] += u64::from(SEGMENT_ROW_COUNT);
        shard
    };
    let create_segment = |_| SegmentRef {
        shard: choose_shard(),
        file: FileRef { id: FileId(rng.random()), group: GroupId(0), length: 0, checksum: 0 },
        pack_list: None,
        row_count: SEGMENT_ROW_COUNT,
        min_id: 0,
        max_id: 0,
        blob_bytes: 0,
        memory_bytes: 0,
    };
    let entry = LogEntry {
        schema: Some(Arc::new(schema)),
        added_segments: (0..row_count / u64::from(SEGMENT_ROW_COUNT)).map(create_segment).collect(),
        commit_id: CommitId([1; 16]),
        ..LogEntry::new("create")
    };
    Arc::new(Snapshot::create(TableId([1; 16]), &entry).unwrap())
}

/// Runs two groups for `duration_seconds`. `apply_faults` gets the elapsed milliseconds, once for each.
pub async fn simulate_cluster(
    seed: u64,
    node_count: usize,
    duration_seconds: usize,
    mut apply_faults: impl FnMut(u64, &mut Machines),
) -> History {
    let (catalog, mut rng) = (Catalog::in_memory(), StdRng::seed_from_u64(seed));
    let node_ids = Vec::from_iter((0..node_count).map(|_| NodeId(rng.random())));
    let live_nodes = node_ids.iter().map(|&id| (id, (None, create_mock_report()))).collect();
    let assignment = plan_assignment(
        &Assignment::default(),
        &ClusterView { live_nodes, ..ClusterView::default() },
    );
    let put = Operation::put(ASSIGNMENT_KEY, encode_value(&assignment));
    catalog.transact(Transaction::new([], [put])).await.unwrap();
    let snapshot = create_snapshot(ROWS_PER_NODE * node_count as u64 / 2, &assignment, &mut rng);
    let shards = Arc::new(ShardMap::new(&snapshot, 0..snapshot.segments.len() as u32));
    let (mut nodes, mut memberships) = (Vec::new(), Vec::new());
    for (index, node_id) in node_ids.into_iter().enumerate() {
        nodes.push(SearchMachine::start(shards.clone()));
        memberships.push(join_node(&catalog, node_id, &index.to_string(), None).await);
    }
    memberships[0].refresh().await.unwrap();
    let coordinators = Vec::from_iter((0..COORDINATOR_COUNT).map(|_| Machine::new()));
    let mut routers = Vec::new();
    let clusters = Vec::from_iter(coordinators.iter().map(|coordinator| {
        let client = create_client();
        for (index, node) in nodes.iter().enumerate() {
            routers.push(Arc::new(node.create_router(coordinator)));
            client.set_local_router(&index.to_string(), routers.last().unwrap());
        }
        SearchCluster::new(
            catalog.clone(),
            memberships[0].clone(),
            client,
            &SearchConfig::default(),
        )
    }));
    for cluster in &clusters {
        cluster.locate_shards().await;
    }
    let request = RankRequest {
        snapshot: snapshot.clone(),
        vectors: vec![vec![1.0]],
        k: 50,
        min_score: None,
        filter: None,
        priority: Priority::Interactive,
        columns: Arc::default(),
    };

    let mut arrival_rng = StdRng::seed_from_u64(rng.random());
    let mut machines = Machines { nodes, coordinators, rate: PEAK_RATE, rng };
    let (origin, outcomes, mut searches) =
        (Instant::now(), Arc::new(Mutex::new(Vec::new())), JoinSet::new());
    let (mut totals, mut next_arrival_ms) = (Vec::new(), 0.0);
    for elapsed_ms in 0..=duration_seconds as u64 * 1000 {
        let arrival = Duration::from_millis(elapsed_ms);
        sleep_until(origin + arrival).await;
        if elapsed_ms % 1000 == 0 {
            let pair_count: u64 =
                machines.nodes.iter().map(|node| *node.scanned_pairs.lock()).sum();
            let message_count = machines.nodes.iter().map(|node| node.message_count.lock().1).sum();
            totals.push((pair_count as f64 / snapshot.summary.row_count as f64, message_count));
        }
        apply_faults(elapsed_ms, &mut machines);
        while next_arrival_ms <= elapsed_ms as f64 {
            next_arrival_ms -= (1.0 - arrival_rng.random::<f64>()).ln() * 1000.0 / machines.rate;
            let cluster = clusters[arrival_rng.random_range(0..COORDINATOR_COUNT)].clone();
            let (request, outcomes) = (request.clone(), outcomes.clone());
            searches.spawn(async move {
                let latency = match cluster.admit_search(1, request.k) {
                    Ok(_permit) => Some(
                        cluster.rank(request).await.map(|_| origin.elapsed() - arrival).unwrap(),
                    ),
                    Err(error) => (error.code != ErrorCode::Overloaded).then(|| panic!("{error}")),
                };
                outcomes.lock().push((arrival, latency));
            });
        }
    }
    searches.join_all().await;
    History { outcomes: std::mem::take(&mut outcomes.lock()), totals }
}
