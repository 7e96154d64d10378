//! Stores seeded blobs, starts the servers, and verifies streams.

use std::ops::Range;
use std::path::Path;
use std::sync::Arc;
use std::time::Duration;

use arrow::array::{Array, AsArray, RecordBatch};
use arrow::datatypes::UInt64Type;
use bytes::Bytes;
use futures::TryStreamExt;
use parking_lot::Mutex;
use pinrank_catalog::{Catalog, ClusterClock, Membership, NodeInfo, Roles};
use pinrank_client::{Client, ClientOptions, Query, ResultStream, StreamOptions, Table};
use pinrank_core::{BlobHandle, ClusterId, GroupId, NodeId, Result, TokenId, compute_checksum};
use pinrank_rpc::testing::{bind_loopback, create_client, get_secret};
use pinrank_rpc::{Authenticator, ClientTls, Role, Router, RpcServer, ServerTls, Stream};
use pinrank_storage::{PreparedStorage, Storage, StorageConfig, StoreLocation};
use rand::rngs::SmallRng;
use rand::{Rng, RngCore, SeedableRng};
use tempfile::TempDir;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use crate::coordinator::{Plan, QUERY_COUNT, add_table_route, create_router};
use crate::proxy::{Link, Proxy};

const CERTIFICATE_FILE: &str = "certificate.pem";
const KEY_FILE: &str = "key.pem";
const PACK_ROW_COUNT: usize = 256;

#[derive(Clone)]
pub struct ClusterConfig {
    /// The lengths of each stored row's two blobs.
    pub get_lengths: fn(usize) -> [Option<usize>; 2],
    pub stored_row_count: usize,
    /// Result rows are random stored rows.
    pub result_row_count: usize,
    pub worker_count: usize,
    pub replica_count: usize,
    pub uses_tls: bool,
    /// Whether packs are in an object store instead of on the workers' disks.
    pub uses_object_store: bool,
    /// Whether clients reach workers through their proxies.
    pub uses_proxies: bool,
    pub link: Option<Arc<Link>>,
}

impl Default for ClusterConfig {
    fn default() -> Self {
        Self {
            get_lengths: |row| {
                [(row % 7 != 0).then_some(row % 11 * 9001), (row % 3 == 0).then_some(row % 5 * 300)]
            },
            stored_row_count: 300,
            result_row_count: 1000,
            worker_count: 4,
            replica_count: 3,
            uses_tls: false,
            uses_object_store: false,
            uses_proxies: true,
            link: None,
        }
    }
}

type StoredRow = [Option<(Bytes, BlobHandle)>; 2];

pub struct Cluster {
    pub directory: TempDir,
    pub plan: Arc<Mutex<Plan>>,
    pub workers: Vec<Proxy>,
    pub coordinators: Vec<Proxy>,
    /// The connections to the coordinators that speak gRPC.
    pub grpc_connections: Option<mpsc::Receiver<Stream>>,
    expected_rows: Vec<[Option<Bytes>; 2]>,
    config: ClusterConfig,
    clock: ClusterClock,
    grpc_sender: mpsc::Sender<Stream>,
    servers: JoinSet<()>,
}

impl Cluster {
    pub async fn start(config: ClusterConfig) -> Self {
        let (directory, catalog) = (TempDir::new().unwrap(), Catalog::in_memory());
        let identity = rcgen::generate_simple_self_signed(["127.0.0.1".to_owned()]).unwrap();
        std::fs::write(directory.path().join(CERTIFICATE_FILE), identity.cert.pem()).unwrap();
        std::fs::write(directory.path().join(KEY_FILE), identity.signing_key.serialize_pem())
            .unwrap();
        let storage = match config.uses_object_store {
            true => Storage::in_memory(catalog.clone()),
            false => start_directory_storage(directory.path(), &catalog).await,
        };
        let rows = generate_result(&storage, &config).await;
        let handles = rows.iter().map(|row| row.clone().map(|blob| blob.unzip().1)).collect();
        let (grpc_sender, grpc_connections) = mpsc::channel(16);
        let mut cluster = Self {
            directory,
            plan: Arc::new(Mutex::new(Plan::new(handles, Vec::new()))),
            workers: Vec::new(),
            coordinators: Vec::new(),
            grpc_connections: Some(grpc_connections),
            expected_rows: rows.into_iter().map(|row| row.map(|blob| blob.unzip().0)).collect(),
            config: config.clone(),
            clock: ClusterClock::start(catalog).await.unwrap(),
            grpc_sender,
            servers: JoinSet::new(),
        };
        let addresses: Vec<_> =
            (0..config.worker_count).map(|_| cluster.start_worker(storage.clone())).collect();
        let list_replicas = |group| {
            addresses.iter().cycle().skip(group).take(config.replica_count).cloned().collect()
        };
        cluster.plan.lock().replicas = (0..config.worker_count).map(list_replicas).collect();
        for _ in 0..3 {
            let address = cluster.start_server(create_router(&cluster.plan));
            cluster.coordinators.push(Proxy::start(address, None));
        }
        cluster
    }

    /// Returns the address under which clients reach the new worker.
    pub fn start_worker(&mut self, storage: Storage) -> String {
        let mut router = Router::new();
        add_table_route(&mut router);
        pinrank_server::fetch::add_routes(&mut router, storage, get_secret(), self.clock.clone());
        let server_address = self.start_server(router);
        let proxy = Proxy::start(server_address.clone(), self.config.link.clone());
        let address = if self.config.uses_proxies { proxy.address.clone() } else { server_address };
        self.workers.push(proxy);
        address
    }

    pub fn start_server(&mut self, router: Router) -> String {
        let [certificate_path, key_path] =
            [CERTIFICATE_FILE, KEY_FILE].map(|name| self.directory.path().join(name));
        let server = RpcServer {
            router,
            authenticator: Authenticator::new(get_secret()),
            tls: self
                .config
                .uses_tls
                .then(|| ServerTls::load(&certificate_path, &key_path).unwrap()),
            grpc_connections: self.grpc_sender.clone(),
        };
        let (listener, address) = bind_loopback();
        self.servers.spawn(server.serve(listener));
        address
    }

    /// Returns options whose window is much smaller than the result.
    pub fn create_options(&self) -> ClientOptions {
        ClientOptions {
            tls: self.config.uses_tls.then(|| {
                ClientTls::load(Some(&self.directory.path().join(CERTIFICATE_FILE))).unwrap()
            }),
            stream: StreamOptions {
                buffer_bytes: 4 << 20,
                max_batch_bytes: 256 << 10,
                ..StreamOptions::default()
            },
            ..ClientOptions::new(get_secret().create_token(Role::Write, TokenId::generate()))
        }
    }

    pub async fn connect_with(&self, options: ClientOptions) -> Result<Client> {
        let scheme = if self.config.uses_tls { "grpc+tls" } else { "grpc" };
        let urls: Vec<_> =
            self.coordinators.iter().map(|proxy| format!("{scheme}://{}", proxy.address)).collect();
        Client::connect(&urls, options).await
    }

    pub async fn connect(&self) -> Client {
        self.connect_with(self.create_options()).await.unwrap()
    }

    pub async fn connect_without_reuse(&self) -> Client {
        let mut options = self.create_options();
        options.stream.reuse_blobs = false;
        self.connect_with(options).await.unwrap()
    }

    /// Opens the whole result and verifies its first batch. Returns the remaining rows too.
    pub async fn start_stream(&self) -> (ResultStream, Range<usize>) {
        let mut stream = create_search(&self.connect().await).await.unwrap();
        let batch = stream.try_next().await.unwrap().unwrap();
        self.verify_batch(&batch, 0);
        (stream, batch.num_rows()..self.expected_rows.len())
    }

    pub fn verify_batch(&self, batch: &RecordBatch, first_row: usize) {
        for (index, &row) in batch["row"].as_primitive::<UInt64Type>().values().iter().enumerate() {
            assert_eq!(row as usize, first_row + index);
            for (column, expected) in
                batch.columns()[1..].iter().zip(&self.expected_rows[row as usize])
            {
                let blob = column.is_valid(index).then(|| column.as_binary::<i64>().value(index));
                assert!(blob == expected.as_deref(), "row {row} has a wrong blob");
            }
        }
    }

    /// Checks that the stream yields exactly `rows`, or a prefix of them and then an error.
    pub async fn verify_stream(
        &self,
        stream: &mut ResultStream,
        mut rows: Range<usize>,
    ) -> Result<()> {
        while let Some(batch) = stream.try_next().await? {
            assert_eq!(batch.schema(), stream.schema());
            self.verify_batch(&batch, rows.start);
            rows.start += batch.num_rows();
        }
        assert_eq!(rows.start, rows.end, "the stream ended at the wrong row");
        Ok(())
    }

    pub async fn verify_result(&self, client: &Client) -> Result<ResultStream> {
        let mut stream = create_search(client).await?;
        self.verify_stream(&mut stream, 0..self.expected_rows.len()).await?;
        Ok(stream)
    }

    pub fn get_worker_reply_bytes(&self) -> usize {
        self.workers.iter().map(Proxy::get_reply_bytes).sum()
    }
}

pub fn create_search(client: &Client) -> Query {
    Table::new(client.clone(), "photos").search(vec![vec![1.0]; QUERY_COUNT], 100)
}

pub async fn wait_until(condition: impl Fn() -> bool) {
    let poll_condition = async {
        while !condition() {
            sleep(Duration::from_millis(5)).await;
        }
    };
    timeout(Duration::from_secs(30), poll_condition).await.expect("the condition holds in time");
}

async fn start_directory_storage(directory: &Path, catalog: &Catalog) -> Storage {
    let node = NodeInfo {
        id: NodeId::generate(),
        address: String::new(),
        http_url: String::new(),
        roles: Roles::ALL,
        search_group: None,
        zone: None,
    };
    let store = StoreLocation::Directory(directory.join("store"));
    let config = StorageConfig::new(directory.join("node"), store);
    let (cluster_id, client) = (ClusterId::generate(), create_client());
    let prepared =
        PreparedStorage::open(config, cluster_id, node.id, node.roles, catalog.clone(), &client)
            .await
            .unwrap();
    let membership = Membership::join(catalog.clone(), node).await.unwrap();
    Storage::start(prepared, membership, create_client()).await.unwrap()
}

/// Stores random blobs and draws the result's rows from them.
async fn generate_result(storage: &Storage, config: &ClusterConfig) -> Vec<StoredRow> {
    let random = &mut SmallRng::seed_from_u64(1);
    let lengths: Vec<_> = (0..config.stored_row_count).map(config.get_lengths).collect();
    let upload = storage.begin_upload().await.unwrap();
    let mut stored_rows = Vec::new();
    for lengths in lengths.chunks(PACK_ROW_COUNT) {
        let mut contents = vec![0; lengths.iter().flatten().flatten().sum()];
        random.fill_bytes(&mut contents);
        let (contents, mut end) = (Bytes::from(contents), 0);
        let pack = upload.write_file(contents.clone()).await.unwrap().id;
        let mut create_blob = |length: usize| {
            let (blob, offset) = (contents.slice(end..end + length), end as u32);
            end += length;
            // Any worker can serve any pack of a store, so groups are arbitrary.
            let group = GroupId(random.random_range(0..config.worker_count as u32));
            let handle = BlobHandle {
                pack,
                group,
                offset,
                length: length as u32,
                checksum: compute_checksum(&blob),
            };
            (blob, if length == 0 { BlobHandle::EMPTY } else { handle })
        };
        stored_rows
            .extend(lengths.iter().map(|row| row.map(|length| length.map(&mut create_blob))));
    }
    upload.mark_committed();
    (0..config.result_row_count)
        .map(|_| stored_rows[random.random_range(0..stored_rows.len())].clone())
        .collect()
}
