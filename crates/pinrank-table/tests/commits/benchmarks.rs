//! Measurements of the commit protocol, with files in memory and a catalog whose requests and
//! replies are each delayed by up to 2 ms. Run them with
//! `cargo test -p pinrank-table --test commits -- --ignored --nocapture --test-threads 1`.

use std::collections::HashMap;
use std::sync::Arc;
use std::sync::atomic::Ordering;
use std::time::Duration;

use arrow::array::RecordBatch;
use async_trait::async_trait;
use futures::future::{join_all, try_join_all};
use pinrank_catalog::{FaultConfig, Membership, NodeInfo, Roles, Transaction};
use pinrank_core::{Error, FileId, NodeId, Result, RowIds};
use pinrank_rpc::testing::bind_loopback;
use pinrank_table::RowCondition;
use pinrank_table::{
    LogEntry, RowAddress, RowSource, SegmentRef, Snapshot, TableWriter, WriterContext,
};
use roaring::RoaringBitmap;
use tokio::task::JoinHandle;
use tokio::time::{Instant, sleep};

use crate::harness::{COORDINATOR_ROLE, Cluster, Node, TABLE, create_rows, select_ids};
use crate::model::{Rows, Selector, Write};

fn add_latency(node: &Node) {
    node.source.delay_ms.store(1, Ordering::Relaxed);
    node.faults
        .set_config(FaultConfig { max_delay: Duration::from_millis(2), ..FaultConfig::default() });
}

fn spawn_timed_write(node: &Node, write: Write) -> JoinHandle<Duration> {
    let (node, start_time) = (node.clone(), Instant::now());
    tokio::spawn(async move {
        node.commit(write).await;
        start_time.elapsed()
    })
}

fn print_latencies(subject: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{subject}: {} writes, p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}", latencies.len());
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn measure_concurrent_deletes() {
    let (cluster, node) = Cluster::start_with_table(&create_rows(0..1281, 0)).await;
    add_latency(&node);
    let start_time = Instant::now();
    let latencies = join_all((0..64).map(async |client| {
        let mut latencies = Vec::new();
        for id in 20 * client..20 * client + 20 {
            latencies
                .push(spawn_timed_write(&node, Write::Delete(select_ids([id]))).await.unwrap());
        }
        latencies
    }))
    .await;
    print_latencies(&format!("64 clients, {:.2?}", start_time.elapsed()), latencies.concat());
    assert_eq!(cluster.read_head_rows().await.len(), 1);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn measure_takedowns_with_an_unresponsive_coordinator() {
    let (cluster, _) = Cluster::start_with_table(&create_rows([0], 0)).await;
    let (_listener, address) = bind_loopback();
    let _coordinator = cluster.add_node_with_roles(0, COORDINATOR_ROLE, &address).await;
    let mut latencies = [Vec::new(), Vec::new()];
    for selector in [select_ids([0]), Selector::Label(0)].iter().cycle().take(10) {
        let node = cluster.add_node(0).await;
        add_latency(&node);
        for latencies in &mut latencies {
            latencies.push(
                spawn_timed_write(&node, Write::SetLabel(selector.clone(), 0)).await.unwrap(),
            );
        }
    }
    let [first, second] = latencies;
    print_latencies("a node's first update", first);
    print_latencies("its second update", second);
    assert_eq!(cluster.get_head().await.id.version, 21);
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark; needs 6 GB of memory"]
async fn measure_takedowns_during_large_writes() {
    const SEGMENT_ROWS: i64 = 250_000;
    let (cluster, node) = Cluster::start_with_table(&Rows::new()).await;
    let loaders = (0..8).map(|loader| {
        let node = node.clone();
        tokio::spawn(async move {
            for segment in (loader..200).step_by(8) {
                let mut rows = create_rows(segment * SEGMENT_ROWS..(segment + 1) * SEGMENT_ROWS, 0);
                rows.iter_mut().for_each(|(id, row)| row.label = id % 10);
                node.commit(Write::Upsert(rows)).await;
            }
        })
    });
    try_join_all(loaders).await.unwrap();
    add_latency(&node);
    for (write, label) in
        [(Write::SetLabel(Selector::Label(1), 10), 1), (Write::Delete(Selector::Label(2)), 2)]
    {
        let large_write = spawn_timed_write(&node, write.clone());
        let mut takedowns = Vec::new();
        while !large_write.is_finished() && takedowns.len() < 1500 {
            // Each takedown patches the filtered column of a row that the large write matches.
            let id = 10 * takedowns.len() as i64 + label;
            takedowns.push(spawn_timed_write(&node, Write::SetLabel(select_ids([id]), label)));
            sleep(Duration::from_millis(20)).await;
        }
        let subject = format!("{write:?} took {:.2?}; takedowns", large_write.await.unwrap());
        print_latencies(&subject, try_join_all(takedowns).await.unwrap());
    }
    assert_eq!(cluster.get_head().await.summary.row_count, 45_000_000);
}

/// Stands in for search nodes at no cost: it knows the address of every row.
struct AddressMap(HashMap<i64, RowAddress>);

#[async_trait]
impl RowSource for AddressMap {
    async fn find_ids(
        &self,
        _: &Snapshot,
        _: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        Ok(ids.to_integers().iter().map(|id| self.0[id]).enumerate().collect())
    }

    async fn find_rows(
        &self,
        _: &Snapshot,
        _: &[SegmentRef],
        _: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        Err(Error::internal("a takedown evaluates no predicate"))
    }

    async fn find_stored_rows(
        &self,
        _: &Snapshot,
        _: &[SegmentRef],
        _: &RowIds,
    ) -> Result<Vec<RoaringBitmap>> {
        Err(Error::internal("a takedown looks for no deleted row"))
    }

    async fn take_rows(&self, _: &Snapshot, _: &[RowAddress], _: &[usize]) -> Result<RecordBatch> {
        Err(Error::internal("a takedown reads no row"))
    }

    async fn take_rows_within(
        &self,
        _: &Snapshot,
        _: &[RowAddress],
        _: &[usize],
        _: usize,
    ) -> Result<Option<RecordBatch>> {
        Err(Error::internal("a takedown reads no row"))
    }
}

/// The CPU time of the committing node and of the in-memory catalog. Every segment spans all IDs.
#[tokio::test]
#[ignore = "benchmark"]
async fn measure_takedowns_by_segment_count() {
    const ROWS_PER_SEGMENT: i64 = 1000;
    for segment_count in [8, 200, 8000] {
        let (cluster, loader) = Cluster::start_with_table(&Rows::new()).await;
        let template = create_rows(0..ROWS_PER_SEGMENT, 0);
        loader.commit(Write::Upsert(template)).await;
        let head = cluster.get_head().await;
        // No takedown reads a segment, so the files need not exist.
        let (mut entry, mut addresses) = (LogEntry::new("upsert"), HashMap::new());
        for index in 0..segment_count {
            let mut segment =
                SegmentRef { min_id: 0, max_id: i64::MAX, ..head.segments[0].segment };
            segment.file.id = FileId::generate();
            entry.added_segments.push(segment);
            let address =
                |position| RowAddress { segment: segment.file.id, position: position as u32 };
            addresses.extend(
                (0..ROWS_PER_SEGMENT)
                    .map(|position| (position * segment_count + index, address(position))),
            );
        }
        let append = cluster.tables.prepare_append(TABLE, &head, entry).await.unwrap();
        cluster
            .catalog
            .transact(Transaction::new(append.list_compares(), append.list_operations()))
            .await
            .unwrap();
        cluster.tables.publish(append);
        drop(loader);
        let mut node = cluster.add_node(0).await;
        let info = NodeInfo {
            id: NodeId::generate(),
            address: String::new(),
            http_url: String::new(),
            roles: Roles::default(),
            search_group: None,
            zone: None,
        };
        node.writer = TableWriter::new(WriterContext {
            max_forwarded_row_count: usize::MAX,
            tables: node.tables.clone(),
            membership: Membership::join(cluster.catalog.clone(), info).await.unwrap(),
            rpc_client: pinrank_rpc::testing::create_client(),
            secret: pinrank_rpc::testing::get_secret(),
            row_source: Arc::new(AddressMap(addresses)),
            preloader: node.source.clone(),
        });
        let mut latencies = Vec::new();
        for index in 0..600 {
            let ids = select_ids(3 * index..3 * index + 3);
            let write = if index % 2 == 0 { Write::Delete(ids) } else { Write::SetLabel(ids, 1) };
            latencies.push(spawn_timed_write(&node, write).await.unwrap());
        }
        print_latencies(&format!("{segment_count} segments"), latencies);
    }
}
