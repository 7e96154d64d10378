//! In-process nodes that share an in-memory catalog and storage.

use std::collections::{BTreeMap, BTreeSet};
use std::pin::Pin;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicI64, AtomicU64, Ordering};
use std::time::Duration;

use arrow::array::{
    Array, ArrayRef, AsArray, FixedSizeListArray, Int64Array, LargeBinaryArray, RecordBatch,
};
use arrow::datatypes::{Float32Type, Int64Type};
use async_trait::async_trait;
use futures::stream;
use pinrank_catalog::{
    Catalog, ClusterClock, FaultConfig, FaultInjector, FormatLevel, Membership, NodeInfo, Roles,
};
use pinrank_core::api::{
    Acknowledgment, AddColumns, ColumnDefinition, Delete, Erase, ErasureState, LiftTakedown,
    RestoreVersion, Retention, TakeDown, Update, WriteRows,
};
use pinrank_core::{
    BlobHandle, Error, ErrorCode, FileId, FileRef, Metric, NodeId, Result, RowIds, TableId,
    TableSchema,
};
use pinrank_rpc::{Router, RpcClient, Secret};
use pinrank_storage::{LiveFiles, Storage};
use pinrank_table::{
    LocalRowSource, Preloader, Readiness, RowAddress, RowCondition, RowSource, SegmentRef,
    Snapshot, TableWriter, Tables, WriterContext,
};
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use roaring::RoaringBitmap;
use serde_json::json;
use tokio::sync::Notify;
use tokio::time::sleep;

use crate::model::{NO_LABEL, Row, Rows, Selector, Write};

pub const TABLE: &str = "photos";
pub const MAX_FORWARDED_ROW_COUNT: usize = 400_000;
const COORDINATOR_ADDRESS: &str = "coordinator";
pub const COORDINATOR_ROLE: Roles = Roles { coordinator: true, search: false, fetch: false };

pub struct Cluster {
    pub catalog: Catalog,
    pub storage: Storage,
    /// Reads without injected faults.
    pub tables: Tables,
    /// The secret of the nodes that are added.
    pub secret: Secret,
}

impl Cluster {
    pub async fn start() -> Self {
        Self::start_at(FormatLevel::NEWEST).await
    }

    pub async fn start_at(level: FormatLevel) -> Self {
        let catalog = Catalog::in_memory_at(level);
        let storage = Storage::in_memory(catalog.clone());
        let clock = ClusterClock::start(catalog.clone()).await.unwrap();
        Self {
            tables: Tables::new(catalog.clone(), storage.clone(), clock),
            catalog,
            storage,
            secret: pinrank_rpc::testing::get_secret(),
        }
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
            zone: None,
        };
        let tables = Tables::new(catalog, self.storage.clone(), self.tables.clock().clone());
        let source = Arc::new(InstrumentedSource {
            inner: LocalRowSource::new(self.storage.clone()),
            delay_ms: AtomicU64::new(0),
            failure_interval: AtomicU64::new(0),
            failure_code: ErrorCode::DataCorrupted.into(),
            call_count: AtomicU64::new(0),
            bulk_delay_ms: AtomicU64::new(0),
            searched_segment_count: AtomicU64::new(0),
            taken_row_count: AtomicU64::new(0),
            preloaded_patch_count: AtomicU64::new(0),
            is_full: AtomicBool::new(false),
            max_row_count: AtomicU64::new(u64::MAX),
            capacity_delay_ms: AtomicU64::new(0),
            preload_started: Notify::new(),
            read_started: Notify::new(),
        });
        let rpc_client = pinrank_rpc::testing::create_client();
        let writer = TableWriter::new(WriterContext {
            tables: tables.clone(),
            membership: Membership::join(self.catalog.clone(), info).await.unwrap(),
            rpc_client: rpc_client.clone(),
            secret: self.secret.clone(),
            row_source: source.clone(),
            preloader: source.clone(),
            max_forwarded_row_count: MAX_FORWARDED_ROW_COUNT,
        });
        Node { writer, tables, source, faults, rpc_client, fault_free_tables: self.tables.clone() }
    }

    /// Adds the coordinator of every table. Nodes that `route_to` it call its routes in this process.
    pub async fn add_coordinator(&self, fault_seed: u64) -> (Node, Arc<Router>) {
        let node =
            self.add_node_with_roles(fault_seed, COORDINATOR_ROLE, COORDINATOR_ADDRESS).await;
        let mut router = Router::new();
        node.writer.add_routes(&mut router);
        (node, Arc::new(router))
    }

    pub async fn get_head(&self) -> Arc<Snapshot> {
        self.tables.get_head(TABLE).await.unwrap()
    }

    pub async fn read_head_rows(&self) -> Rows {
        self.read_rows(&*self.get_head().await).await
    }

    /// Reads every live row from storage, and checks its uniqueness and its blob.
    pub async fn read_rows(&self, snapshot: &Snapshot) -> Rows {
        let mut rows = Rows::new();
        let (source, columns) = (LocalRowSource::new(self.storage.clone()), Vec::from_iter(0..5));
        for entry in &snapshot.segments {
            let addresses = Vec::from_iter(RowAddress::list_rows(
                entry.segment.file.id,
                &entry.list_live_positions(),
            ));
            let batch = source.take_rows(snapshot, &addresses, &columns).await.unwrap();
            for index in 0..batch.num_rows() {
                let get_integer = |name: &str| batch[name].as_primitive::<Int64Type>().value(index);
                let vector = batch["vector"].as_fixed_size_list().value(index);
                let row = Row {
                    label: if batch["label"].is_null(index) {
                        NO_LABEL
                    } else {
                        get_integer("label")
                    },
                    token: get_integer("token"),
                    component: vector.as_primitive::<Float32Type>().value(0) as i64,
                };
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
        self.stores_bytes(&create_blob(row.token)).await
    }

    pub async fn stores_bytes(&self, value: &[u8]) -> bool {
        for file in self.list_live_files().await {
            let bytes = self.storage.read_file(&file).await.unwrap();
            if bytes.windows(value.len()).any(|window| window == value) {
                return true;
            }
        }
        false
    }

    /// Lists the live files, and checks that storage holds exactly those.
    pub async fn list_live_files(&self) -> Vec<FileRef> {
        let files = self.tables.list_live_files().await.unwrap().file_lists.concat();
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
    rpc_client: RpcClient,
    fault_free_tables: Tables,
}

impl Node {
    pub fn route_to(&self, coordinator: &Arc<Router>) {
        self.rpc_client.set_local_router(COORDINATOR_ADDRESS, coordinator);
    }

    pub async fn create_table(
        &self,
        rows: &Rows,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        self.create_named_table(TABLE, rows, request_id).await
    }

    pub async fn create_named_table(
        &self,
        name: &str,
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
                name,
                Arc::new(schema),
                retention,
                batches,
                request_id.map(str::to_owned),
                None,
            )
            .await
    }

    /// Erases `ids`, without any other maintenance. This node must coordinate the table.
    pub async fn erase_rows(&self, ids: &[i64]) {
        let (table, ids, reason) = (TABLE.to_owned(), ids.to_vec(), String::new());
        let erasure = Erase { table, ids: ids.into(), reason, request_id: None };
        let erasure_id = self.writer.start_erasure(erasure, None).await.unwrap().erasure_id;
        let wait_until_finished = async {
            let mut status = None;
            for _ in 0..600 {
                sleep(Duration::from_secs(1)).await;
                let current = self.tables.describe_erasure(TABLE, &erasure_id).await.unwrap();
                if status.insert(current).state == ErasureState::Finished {
                    return;
                }
            }
            panic!("the erasure has not finished: {status:?}");
        };
        tokio::select! {
            () = self.writer.run_erasures() => unreachable!(),
            () = wait_until_finished => {}
        }
    }

    pub async fn commit(&self, write: Write) -> Acknowledgment {
        self.try_commit(&write, None).await.unwrap()
    }

    pub async fn try_commit(
        &self,
        write: &Write,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        let command = create_command(request_id);
        let Write::BasedOn(version, write) = write else {
            return self.send_command(command, write).await;
        };
        let table_id = Some(self.fault_free_tables.read_head(TABLE).await?.table_id);
        self.send_command(WriteRows { table_id, base_version: Some(*version), ..command }, write)
            .await
    }

    /// Sends `write` with the parameters of `command`.
    pub async fn send_command(&self, command: WriteRows, write: &Write) -> Result<Acknowledgment> {
        let WriteRows { table, request_id, base_version, table_id } = command.clone();
        let writer = &self.writer;
        let select_columns = |rows: &Rows, columns: &[usize]| {
            stream::iter([Ok(create_batch(rows).project(columns).unwrap())])
        };
        let create_feed = |values: &BTreeMap<i64, i64>| {
            Rows::from_iter(
                values
                    .iter()
                    .map(|(&id, &value)| (id, Row { label: value, token: 0, component: value })),
            )
        };
        let create_update = |selector, column: &str, value| {
            let ((ids, filter), values) =
                (split_selector(selector), [(column.to_owned(), value)].into_iter().collect());
            Update {
                table: table.clone(),
                ids: ids.map(RowIds::from),
                filter,
                values,
                request_id: request_id.clone(),
                base_version,
                table_id,
                dry_run: false,
            }
        };
        match write {
            Write::Upsert(rows) => {
                writer.upsert(command, select_columns(rows, &[0, 1, 2, 3, 4])).await
            }
            Write::UpsertWithoutLabel(rows) => {
                writer.upsert(command, select_columns(rows, &[0, 1, 3, 4])).await
            }
            Write::MergeLabels(values) => {
                writer.merge(command, select_columns(&create_feed(values), &[0, 2])).await
            }
            Write::MergeComponents(values) => {
                writer.merge(command, select_columns(&create_feed(values), &[1, 0])).await
            }
            Write::SetLabel(selector, label) => {
                writer.update(create_update(selector, "label", json!(label))).await
            }
            Write::SetComponent(selector, value) => {
                writer.update(create_update(selector, "vector", json!([value, 1]))).await
            }
            Write::Delete(selector) => {
                let (ids, filter) = split_selector(selector);
                writer
                    .delete(Delete {
                        table,
                        ids: ids.map(RowIds::from),
                        filter,
                        request_id,
                        base_version,
                        table_id,
                        dry_run: false,
                    })
                    .await
            }
            Write::TakeDown(ids) => {
                writer
                    .take_down(TakeDown {
                        table,
                        ids: ids.clone().into(),
                        reason: "court order".to_owned(),
                        request_id,
                        base_version,
                        table_id,
                    })
                    .await
            }
            Write::LiftTakedown(ids) => {
                writer
                    .lift_takedown(
                        LiftTakedown { table, ids: ids.clone().into(), request_id },
                        table_id,
                    )
                    .await
            }
            &Write::Restore(version) => {
                writer
                    .restore_version(RestoreVersion {
                        table,
                        version,
                        request_id,
                        base_version,
                        table_id,
                    })
                    .await
            }
            Write::AddColumn(name, data_type) => {
                let columns =
                    vec![ColumnDefinition { name: name.clone(), data_type: data_type.clone() }];
                writer
                    .add_columns(AddColumns {
                        table,
                        columns,
                        blob_columns: Vec::new(),
                        reference_columns: Vec::new(),
                        request_id,
                        base_version,
                        table_id,
                    })
                    .await
            }
            Write::MergeColumn(name, id, value) => {
                let columns = [("id", Some(*id)), (name.as_str(), *value)]
                    .map(|(name, value)| (name, Arc::new(Int64Array::from(vec![value])) as _));
                let batch = RecordBatch::try_from_iter(columns).unwrap();
                writer.merge(command, stream::iter([Ok(batch)])).await
            }
            Write::BasedOn(..) => panic!("a write has one base version"),
        }
    }

    pub async fn add_column(
        &self,
        name: &str,
        data_type: &str,
        request_id: Option<&str>,
    ) -> Result<Acknowledgment> {
        self.try_commit(&Write::AddColumn(name.to_owned(), data_type.to_owned()), request_id).await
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

fn split_selector(selector: &Selector) -> (Option<Vec<i64>>, Option<String>) {
    match selector {
        Selector::Ids(ids) => (Some(ids.clone()), None),
        Selector::Label(label) => (None, Some(format!("label = {label}"))),
        Selector::IdsAndLabel(ids, label) => (Some(ids.clone()), Some(format!("label = {label}"))),
    }
}

/// Returns the command of an upsert or a merge.
pub fn create_command(request_id: Option<&str>) -> WriteRows {
    WriteRows {
        table: TABLE.to_owned(),
        request_id: request_id.map(str::to_owned),
        ..WriteRows::default()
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
    /// On average, one call in this many fails with an error that is not retryable. With 0, none does.
    pub failure_interval: AtomicU64,
    pub failure_code: parking_lot::Mutex<ErrorCode>,
    pub call_count: AtomicU64,
    /// Added to the delay of predicates and preloads, which are slow on a busy search node.
    pub bulk_delay_ms: AtomicU64,
    pub searched_segment_count: AtomicU64,
    pub taken_row_count: AtomicU64,
    pub preloaded_patch_count: AtomicU64,
    /// Whether the capacity check fails.
    pub is_full: AtomicBool,
    /// The capacity check refuses a larger table.
    pub max_row_count: AtomicU64,
    pub capacity_delay_ms: AtomicU64,
    preload_started: Notify,
    read_started: Notify,
}

impl InstrumentedSource {
    async fn delay_bulk_call(&self) {
        let delay_ms = self.bulk_delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
    }

    async fn record_call(&self, counter: &AtomicU64, count: usize) -> Result<()> {
        counter.fetch_add(count as u64, Ordering::Relaxed);
        self.read_started.notify_waiters();
        let delay_ms = self.delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let call_count = self.call_count.fetch_add(1, Ordering::Relaxed) + 1;
        // With a fixed period, a lone write that needs that many calls would never succeed.
        let draw = StdRng::seed_from_u64(call_count).random_range(1..=u64::MAX);
        if draw.is_multiple_of(self.failure_interval.load(Ordering::Relaxed)) {
            return Err(Error {
                code: *self.failure_code.lock(),
                message: "an injected read failure".into(),
            });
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
        selector: &RowCondition,
    ) -> Result<Vec<RoaringBitmap>> {
        self.record_call(&self.searched_segment_count, segments.len()).await?;
        self.delay_bulk_call().await;
        self.inner.find_rows(snapshot, segments, selector).await
    }

    async fn find_stored_rows(
        &self,
        snapshot: &Snapshot,
        segments: &[SegmentRef],
        ids: &RowIds,
    ) -> Result<Vec<RoaringBitmap>> {
        self.record_call(&self.searched_segment_count, segments.len()).await?;
        self.inner.find_stored_rows(snapshot, segments, ids).await
    }

    async fn find_ids(
        &self,
        snapshot: &Snapshot,
        excluded: &[FileId],
        ids: &RowIds,
    ) -> Result<Vec<(usize, RowAddress)>> {
        self.record_call(&self.searched_segment_count, snapshot.segments.len() - excluded.len())
            .await?;
        self.inner.find_ids(snapshot, excluded, ids).await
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

    async fn take_rows_within(
        &self,
        snapshot: &Snapshot,
        addresses: &[RowAddress],
        columns: &[usize],
        max_bytes: usize,
    ) -> Result<Option<RecordBatch>> {
        self.record_call(&self.taken_row_count, addresses.len()).await?;
        self.inner.take_rows_within(snapshot, addresses, columns, max_bytes).await
    }
}

#[async_trait]
impl Preloader for InstrumentedSource {
    async fn check_capacity(
        &self,
        _: TableId,
        _: &TableSchema,
        retained: &[SegmentRef],
        added: &[SegmentRef],
    ) -> Result<()> {
        let delay_ms = self.capacity_delay_ms.load(Ordering::Relaxed);
        if delay_ms > 0 {
            sleep(Duration::from_millis(delay_ms)).await;
        }
        let row_counts = retained.iter().chain(added).map(|segment| u64::from(segment.row_count));
        let is_too_large = row_counts.sum::<u64>() > self.max_row_count.load(Ordering::Relaxed);
        match is_too_large || self.is_full.load(Ordering::Relaxed) {
            true => Err(Error::invalid_argument("the search nodes are full")),
            false => Ok(()),
        }
    }

    async fn preload_segments(
        &self,
        _: TableId,
        _: &Arc<TableSchema>,
        _: &[SegmentRef],
        _: Readiness,
    ) -> Result<()> {
        self.preload_started.notify_waiters();
        // `pause_before_commit` can stop a write only where it is pending.
        tokio::task::yield_now().await;
        self.delay_bulk_call().await;
        Ok(())
    }

    async fn preload_patch_files(&self, snapshot: &Snapshot, files: &[(FileId, FileRef)]) {
        let found = files.iter().filter(|(id, _)| snapshot.find_segment(*id).is_some());
        self.preloaded_patch_count.fetch_add(found.count() as u64, Ordering::Relaxed);
    }
}

/// Returns rows with new tokens.
pub fn create_rows(ids: impl IntoIterator<Item = i64>, label: i64) -> Rows {
    static NEXT_TOKEN: AtomicI64 = AtomicI64::new(0);
    let tokens = std::iter::repeat_with(|| NEXT_TOKEN.fetch_add(1, Ordering::Relaxed));
    ids.into_iter()
        .zip(tokens)
        .map(|(id, token)| (id, Row { label, token, component: token % 1000 }))
        .collect()
}

pub fn select_ids(ids: impl IntoIterator<Item = i64>) -> Selector {
    Selector::Ids(ids.into_iter().collect())
}

fn create_blob(token: i64) -> Vec<u8> {
    format!("<blob {token:020}>").into_bytes()
}

pub fn create_batch(rows: &Rows) -> RecordBatch {
    let vectors = rows.values().map(|row| Some([Some(row.component as f32), Some(1.0)]));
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
    RecordBatch::try_from_iter_with_nullable(
        columns.map(|(name, array)| (name, array, name == "label")),
    )
    .unwrap()
}
