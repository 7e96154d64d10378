//! In-process nodes that share an in-memory catalog and storage.

use std::collections::BTreeSet;
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::{
    ArrayRef, AsArray, FixedSizeListArray, Int64Array, LargeBinaryArray, RecordBatch,
};
use arrow::datatypes::{Float32Type, Int64Type};
use async_trait::async_trait;
use futures::stream;
use pinrank_catalog::{
    Catalog, ClusterClock, FaultConfig, FaultInjector, Membership, NodeInfo, Roles,
};
use pinrank_core::api::{
    Acknowledgment, AddColumns, ColumnDefinition, Delete, RestoreVersion, Retention, RowSelector,
    Update,
};
use pinrank_core::{BlobHandle, Error, FileRef, Metric, NodeId, Result, TableId, TableSchema};
use pinrank_rpc::RpcClient;
use pinrank_storage::{LiveFiles, Storage};
use pinrank_table::{
    LocalRowSource, Preloader, RowAddress, RowSource, Segment, SegmentRef, Snapshot, TableWriter,
    Tables, WriterContext,
};
use roaring::RoaringBitmap;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::model::{Row, Rows, Selector, Write};

pub const TABLE: &str = "photos";
pub const COORDINATOR_ROLE: Roles = Roles { coordinator: true, search: false, fetch: false };

pub struct Cluster {
    pub catalog: Catalog,
    pub storage: Storage,
    /// Reads without injected faults.
    pub tables: Tables,
}

impl Cluster {
    pub async fn start() -> Self {
        let catalog = Catalog::in_memory();
        let storage = Storage::in_memory(catalog.clone());
        let clock = ClusterClock::start(catalog.clone()).await.unwrap();
        Self { tables: Tables::new(catalog.clone(), storage.clone(), clock), catalog, storage }
    }

    /// Starts a cluster and one node, and creates the table with `rows`.
    pub async fn start_with_table(rows: &Rows) -> (Self, Node) {
        let cluster = Self::start().await;
        let node = cluster.add_node(0).await;
        node.create_table(rows, None).await.unwrap();
        (cluster, node)
    }

    /// Adds a node without roles. It commits by itself unless the cluster has a coordinator.
    pub async fn add_node(&self, fault_seed: u64) -> Node {
        self.add_node_with_roles(fault_seed, Roles::default(), "").await
    }

    pub async fn add_node_with_roles(&self, fault_seed: u64, roles: Roles, address: &str) -> Node {
        let (catalog, faults) = self.catalog.with_faults(fault_seed, FaultConfig::default());
        let info = NodeInfo {
            id: NodeId::generate(),
            address: address.to_owned(),
            http_url: String::new(),
            roles,
            search_group: None,
        };
        let tables = Tables::new(catalog, self.storage.clone(), self.tables.clock().clone());
        let source = Arc::new(InstrumentedSource {
            inner: LocalRowSource::new(self.storage.clone()),
            delay_ms: AtomicU64::new(0),
            failure_interval: AtomicU64::new(0),
            call_count: AtomicU64::new(0),
            searched_segment_count: AtomicU64::new(0),
            taken_row_count: AtomicU64::new(0),
            preload_started: Notify::new(),
            read_started: Notify::new(),
        });
        let rpc_client = pinrank_rpc::testing::create_client();
        let writer = TableWriter::new(WriterContext {
            tables: tables.clone(),
            membership: Membership::join(self.catalog.clone(), info).await.unwrap(),
            rpc_client: rpc_client.clone(),
            row_source: source.clone(),
            preloader: source.clone(),
        });
        Node { writer, tables, source, faults, rpc_client }
    }

    pub async fn get_head(&self) -> Arc<Snapshot> {
        self.tables.get_head(TABLE).await.unwrap()
    }

    pub async fn read_head_rows(&self) -> Rows {
        self.read_rows(&*self.get_head().await).await
    }

    /// Reads every live row from storage, and checks its uniqueness, its vector and its blob.
    pub async fn read_rows(&self, snapshot: &Snapshot) -> Rows {
        let mut rows = Rows::new();
        for entry in &snapshot.segments {
            let batch = Segment::load(&self.storage, &entry.segment)
                .await
                .unwrap()
                .get_rows(&snapshot.schema);
            for index in
                (0..batch.num_rows()).filter(|&index| !entry.deleted.contains(index as u32))
            {
                let get_integer = |name: &str| batch[name].as_primitive::<Int64Type>().value(index);
                let row = Row { label: get_integer("label"), token: get_integer("token") };
                let vector = batch["vector"].as_fixed_size_list().value(index);
                assert_eq!(vector.as_primitive::<Float32Type>().value(0), row.token as f32);
                let handle =
                    BlobHandle::from_bytes(batch["image"].as_fixed_size_binary().value(index));
                assert_eq!(
                    self.storage.read_blobs(&[handle]).await.unwrap(),
                    [create_blob(row.token)]
                );
                assert_eq!(rows.insert(get_integer("id"), row), None, "an ID is live twice");
            }
        }
        assert_eq!(snapshot.summary.row_count, rows.len() as u64);
        rows
    }

    /// Deletes every file that the head does not need. Call it with the clock paused.
    pub async fn collect_old_versions(&self) {
        self.tables.set_retention(TABLE, Some(1), Some(0)).await.unwrap();
        // Lets the nodes' range leases advance, and dropped uploads be fenced.
        sleep(Duration::from_secs(10)).await;
        self.tables.collect_garbage(TABLE).await.unwrap();
        self.storage.apply_tombstones().await.unwrap();
    }

    /// Returns whether any stored file contains the blob of `row`.
    pub async fn stores_blob(&self, row: &Row) -> bool {
        let blob = create_blob(row.token);
        for file in self.list_live_files().await {
            let bytes = self.storage.read_file(&file).await.unwrap();
            if bytes.windows(blob.len()).any(|window| window == blob) {
                return true;
            }
        }
        false
    }

    /// Lists the live files, and checks that storage holds exactly those.
    pub async fn list_live_files(&self) -> Vec<FileRef> {
        let files = self.tables.list_live_files().await.unwrap().files;
        let stored_ids = BTreeSet::from_iter(self.storage.list_stored_files().await.unwrap());
        assert_eq!(stored_ids, files.iter().map(|file| file.id).collect());
        files
    }
}

#[derive(Clone)]
pub struct Node {
    pub writer: TableWriter,
    pub tables: Tables,
    pub source: Arc<InstrumentedSource>,
    pub faults: FaultInjector,
    pub rpc_client: RpcClient,
}

impl Node {
    pub async fn create_table(
        &self,
        rows: &Rows,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        let batch = create_batch(rows);
        let schema = TableSchema::new(
            &batch.schema(),
            "id",
            "vector",
            None,
            Metric::Dot,
            &["image".to_owned()],
        )?;
        let retention = Retention { versions: 6, seconds: 0 };
        let batches = stream::iter([Ok(batch)]);
        self.writer
            .create_table(
                TABLE,
                Arc::new(schema),
                retention,
                batches,
                request_id.map(str::to_owned),
            )
            .await
    }

    pub async fn commit(&self, write: Write) -> Acknowledgment {
        self.try_commit(&write, None).await.unwrap()
    }

    pub async fn try_commit(
        &self,
        write: &Write,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        let (table, request_id) = (TABLE.to_owned(), request_id.map(str::to_owned));
        let split_selector = |selector: &Selector| match selector {
            Selector::Ids(ids) => (Some(ids.clone()), None),
            Selector::Label(label) => (None, Some(format!("label = {label}"))),
        };
        match write {
            Write::Upsert(rows) => {
                self.writer.upsert(TABLE, stream::iter([Ok(create_batch(rows))]), request_id).await
            }
            Write::SetLabel(selector, label) => {
                let (ids, filter) = split_selector(selector);
                let values = [("label".to_owned(), (*label).into())].into_iter().collect();
                self.writer
                    .update(Update { table, ids, filter, values, request_id, dry_run: false })
                    .await
            }
            Write::Delete(selector) => {
                let (ids, filter) = split_selector(selector);
                self.writer.delete(Delete { table, ids, filter, request_id, dry_run: false }).await
            }
            &Write::Restore(version) => {
                self.writer.restore_version(RestoreVersion { table, version, request_id }).await
            }
        }
    }

    pub async fn add_column(
        &self,
        name: &str,
        data_type: &str,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        let columns =
            vec![ColumnDefinition { name: name.to_owned(), data_type: data_type.to_owned() }];
        self.writer
            .add_columns(AddColumns {
                table: TABLE.to_owned(),
                columns,
                request_id: request_id.map(str::to_owned),
            })
            .await
    }

    /// Runs `write` until it has uploaded its files. Awaiting the result resumes it.
    pub async fn pause_before_commit<F: Future>(&self, write: F) -> Pin<Box<F>> {
        run_until_notified(write, &self.source.preload_started).await
    }

    /// Runs `write` until it next reads rows. Awaiting the result resumes it.
    pub async fn pause_in_rebase<F: Future>(&self, write: F) -> Pin<Box<F>> {
        self.source.delay_ms.fetch_max(1, Ordering::Relaxed);
        run_until_notified(write, &self.source.read_started).await
    }
}

async fn run_until_notified<F: Future>(write: F, event: &Notify) -> Pin<Box<F>> {
    let mut write = Box::pin(write);
    tokio::select! {
        biased;
        () = event.notified() => write,
        _ = &mut write => panic!("the write finished before it could be paused"),
    }
}

/// Replaces the search nodes: it adds latency and counts the work requested.
pub struct InstrumentedSource {
    inner: LocalRowSource,
    pub delay_ms: AtomicU64,
    /// One call in this many fails with an error that is not retryable. With 0, none does.
    pub failure_interval: AtomicU64,
    call_count: AtomicU64,
    pub searched_segment_count: AtomicU64,
    pub taken_row_count: AtomicU64,
    preload_started: Notify,
    read_started: Notify,
}

impl InstrumentedSource {
    async fn record_call(&self, counter: &AtomicU64, count: usize) -> Result<()> {
        counter.fetch_add(count as u64, Ordering::Relaxed);
        self.read_started.notify_waiters();
        let delay_ms = self.delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let call_count = self.call_count.fetch_add(1, Ordering::Relaxed) + 1;
        if call_count.is_multiple_of(self.failure_interval.load(Ordering::Relaxed)) {
            return Err(Error::data_corrupted("an injected read failure"));
        }
        Ok(())
    }
}

#[async_trait]
impl RowSource for InstrumentedSource {
    async fn find_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        selector: &RowSelector,
    ) -> Result<Vec<RoaringBitmap>> {
        self.record_call(&self.searched_segment_count, segments.len()).await?;
        self.inner.find_rows(snapshot, segments, selector).await
    }

    async fn take_rows(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
    ) -> Result<RecordBatch> {
        self.record_call(&self.taken_row_count, addresses.len()).await?;
        self.inner.take_rows(snapshot, addresses, columns).await
    }
}

#[async_trait]
impl Preloader for InstrumentedSource {
    async fn preload_segments(
        &self,
        _: TableId,
        _: &Arc<TableSchema>,
        _: &[SegmentRef],
        _: &[SegmentRef],
    ) {
        self.preload_started.notify_waiters();
    }
}

/// Returns rows with new tokens.
pub fn create_rows(ids: impl IntoIterator<Item = i64>, label: i64) -> Rows {
    static NEXT_TOKEN: AtomicI64 = AtomicI64::new(0);
    ids.into_iter()
        .map(|id| (id, Row { label, token: NEXT_TOKEN.fetch_add(1, Ordering::Relaxed) }))
        .collect()
}

pub fn select_ids(ids: impl IntoIterator<Item = i64>) -> Selector {
    Selector::Ids(ids.into_iter().collect())
}

fn create_blob(token: i64) -> Vec<u8> {
    format!("<blob {token:020}>").into_bytes()
}

pub fn create_batch(rows: &Rows) -> RecordBatch {
    let vectors = rows.values().map(|row| Some([Some(row.token as f32), Some(1.0)]));
    let columns: [(&str, ArrayRef); 5] = [
        ("id", Arc::new(Int64Array::from_iter_values(rows.keys().copied()))),
        (
            "vector",
            Arc::new(FixedSizeListArray::from_iter_primitive::<Float32Type, _, _>(vectors, 2)),
        ),
        ("label", Arc::new(Int64Array::from_iter_values(rows.values().map(|row| row.label)))),
        ("token", Arc::new(Int64Array::from_iter_values(rows.values().map(|row| row.token)))),
        (
            "image",
            Arc::new(LargeBinaryArray::from_iter_values(
                rows.values().map(|row| create_blob(row.token)),
            )),
        ),
    ];
    RecordBatch::try_from_iter(columns).unwrap()
}
