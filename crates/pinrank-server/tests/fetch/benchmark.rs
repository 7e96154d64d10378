//! Times one stream, with the workers in the same process. docs/design/fetch.md has the command.

use std::time::Duration;

use futures::TryStreamExt;
use pinrank_client::{Client, StreamOptions};
use pinrank_rpc::{Role, Router, RpcClient, Stream};
use sysinfo::{ProcessRefreshKind, ProcessesToUpdate, System, get_current_pid};
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};

use crate::cluster::{Cluster, ClusterConfig, create_search};
use crate::proxy::{Condition, Link};

const STORED_BYTES: usize = 1 << 30;
const RUN_COUNT: usize = 3;
/// The assembler checks every blob's checksum. Full bytes are compared on one batch in this many.
const VERIFICATION_INTERVAL: usize = 64;

struct Benchmark {
    cluster: Cluster,
    client: Client,
    blob_bytes: usize,
    consumer_bytes_per_second: f64,
}

impl Benchmark {
    async fn start<const BLOB_BYTES: usize>(result_bytes: usize, config: ClusterConfig) -> Self {
        let config = ClusterConfig {
            get_lengths: |_| [Some(BLOB_BYTES), None],
            stored_row_count: STORED_BYTES / BLOB_BYTES.max(64 << 10),
            result_row_count: result_bytes / BLOB_BYTES,
            uses_proxies: config.link.is_some(),
            ..config
        };
        let cluster = Cluster::start(config).await;
        cluster.plan.lock().block_row_count = 4096;
        let options = StreamOptions { reuse_blobs: false, ..StreamOptions::default() };
        let client = cluster.connect().await.with_stream_options(options);
        Self { cluster, client, blob_bytes: BLOB_BYTES, consumer_bytes_per_second: f64::INFINITY }
    }

    async fn time_stream(&self, name: &str) {
        let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
        let mut stream = create_search(&self.client).await.unwrap();
        let (mut arrival_times, mut row_count) = (Vec::new(), 0);
        while let Some(batch) = stream.try_next().await.unwrap() {
            if arrival_times.len() % VERIFICATION_INTERVAL == 0 {
                self.cluster.verify_batch(&batch, row_count);
            }
            arrival_times.push(start_time.elapsed());
            row_count += batch.num_rows();
            if self.consumer_bytes_per_second.is_finite() {
                let seconds = (row_count * self.blob_bytes) as f64 / self.consumer_bytes_per_second;
                sleep_until(start_time + Duration::from_secs_f64(seconds)).await;
            }
        }
        let (gigabytes, statistics) =
            ((row_count * self.blob_bytes) as f64 / 1e9, stream.get_statistics());
        println!(
            "{name}: {:.3} GB/s, {:.2} CPU s/GB, first row {:.0?}, longest gap {:.0?}, {:.1} blobs a request, {:.2}% hedged",
            gigabytes / start_time.elapsed().as_secs_f64(),
            (get_cpu_seconds() - start_cpu_seconds) / gigabytes,
            arrival_times[0],
            arrival_times.windows(2).map(|pair| pair[1] - pair[0]).max().unwrap(),
            row_count as f64 / statistics.request_count as f64,
            100.0 * statistics.hedged_blob_count as f64 / row_count as f64,
        );
    }

    /// Keeps one worker paused at all times, each for 50 to 100 ms.
    async fn stall_each_worker(&self) {
        for worker in self.cluster.workers.iter().cycle() {
            worker.set_condition(Condition::Paused);
            sleep(Duration::from_millis(rand::random_range(50..=100))).await;
            worker.set_condition(Condition::Healthy);
        }
    }

    /// Repeatedly stalls all workers for 80 ms, as congestion does, and one of them for 300 ms.
    async fn simulate_congestion(&self) {
        for slow_worker in self.cluster.workers.iter().cycle() {
            for (condition, duration_ms) in [(Condition::Paused, 80), (Condition::Healthy, 20)] {
                self.cluster.workers.iter().for_each(|worker| worker.set_condition(condition));
                sleep(Duration::from_millis(duration_ms)).await;
            }
            slow_worker.set_condition(Condition::Paused);
            sleep(Duration::from_millis(300)).await;
        }
    }

    async fn time_runs(&self, name: &str) {
        for _ in 0..RUN_COUNT {
            self.time_stream(name).await;
        }
    }
}

fn get_cpu_seconds() -> f64 {
    let (mut system, pid) = (System::new().unwrap(), get_current_pid().unwrap());
    let fields = ProcessRefreshKind::nothing().with_cpu();
    system.refresh_processes_specifics(ProcessesToUpdate::Some(&[pid]), false, fields);
    system.process(pid).unwrap().accumulated_cpu_time() as f64 / 1e3
}

fn create_config(worker_count: usize) -> ClusterConfig {
    ClusterConfig { worker_count, ..Default::default() }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_local_workers() {
    Benchmark::start::<65536>(16 << 30, create_config(8)).await.time_runs("64 KiB").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_other_blob_sizes() {
    Benchmark::start::<1024>(1 << 30, create_config(8)).await.time_runs("1 KiB").await;
    Benchmark::start::<200_000>(8 << 30, create_config(8)).await.time_runs("200 KB").await;
    Benchmark::start::<5_000_000>(8 << 30, create_config(8)).await.time_runs("5 MB").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_tls() {
    const RESULT_BYTES: usize = 4 << 30;
    let config = ClusterConfig { uses_tls: true, ..create_config(8) };
    let mut benchmark = Benchmark::start::<65536>(RESULT_BYTES, config).await;
    for _ in 0..RUN_COUNT {
        benchmark.time_stream("TLS").await;
        time_raw_transport(&mut benchmark.cluster, RESULT_BYTES).await;
    }
}

/// Times the cluster's transport alone: each connection repeats a MiB from memory.
async fn time_raw_transport(cluster: &mut Cluster, byte_count: usize) {
    const CONNECTION_COUNT: usize = 32;
    const CHUNK_BYTES: usize = 1 << 20;
    let (mut router, mut receivers) = (Router::new(), JoinSet::new());
    router.add_stream_service("raw", Role::Read, async |mut stream: Stream| {
        let chunk = vec![1; CHUNK_BYTES];
        while stream.write_all(&chunk).await.is_ok() {}
    });
    let (address, options) = (cluster.start_server(router), cluster.create_options());
    let client = RpcClient::new(options.token, options.tls);
    let (start_time, start_cpu_seconds) = (Instant::now(), get_cpu_seconds());
    for _ in 0..CONNECTION_COUNT {
        let mut stream = client.open_stream(&address, "raw").await.unwrap();
        receivers.spawn(async move {
            let mut chunk = vec![0; CHUNK_BYTES];
            for _ in 0..byte_count / CONNECTION_COUNT / CHUNK_BYTES {
                stream.read_exact(&mut chunk).await.unwrap();
            }
        });
    }
    receivers.join_all().await;
    let gigabytes = byte_count as f64 / 1e9;
    println!(
        "transport alone: {:.3} GB/s, {:.2} CPU s/GB",
        gigabytes / start_time.elapsed().as_secs_f64(),
        (get_cpu_seconds() - start_cpu_seconds) / gigabytes,
    );
}

#[cfg(target_os = "linux")]
#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_cold_page_cache() {
    fn evict_pages(path: &std::path::Path) {
        match std::fs::read_dir(path) {
            Ok(entries) => entries.for_each(|entry| evict_pages(&entry.unwrap().path())),
            Err(_) => rustix::fs::fadvise(
                std::fs::File::open(path).unwrap(),
                0,
                None,
                rustix::fs::Advice::DontNeed,
            )
            .unwrap(),
        }
    }
    let benchmark = Benchmark::start::<65536>(STORED_BYTES / 4, create_config(8)).await;
    for _ in 0..RUN_COUNT {
        evict_pages(benchmark.cluster.directory.path());
        benchmark.time_stream("cold page cache").await;
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_many_workers() {
    let mut benchmark = Benchmark::start::<65536>(4 << 30, create_config(400)).await;
    benchmark.time_runs("400 workers").await;
    benchmark.consumer_bytes_per_second = 1e9;
    benchmark.time_runs("400 workers, 1 GB/s consumer").await;
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_saturated_link() {
    for (worker_count, rate) in [(8, 300e6), (37, 160e6), (37, 300e6), (400, 300e6), (400, 500e6)] {
        let config = ClusterConfig { link: Some(Link::new(rate)), ..create_config(worker_count) };
        let benchmark = Benchmark::start::<65536>(4 * rate as usize, config).await;
        let name = format!("{worker_count} workers, {} MB/s link", rate / 1e6);
        benchmark.time_stream(&name).await;
        let pause_worker = async {
            for (delay_seconds, condition) in [(1, Condition::Paused), (2, Condition::Healthy)] {
                sleep(Duration::from_secs(delay_seconds)).await;
                benchmark.cluster.workers[0].set_condition(condition);
            }
        };
        let pause_name = format!("{name}, 2 s pause");
        tokio::join!(benchmark.time_stream(&pause_name), pause_worker);
        let stall_name = format!("{name}, brief stalls");
        tokio::select! {
            () = benchmark.time_stream(&stall_name) => {}
            () = benchmark.stall_each_worker() => {}
        }
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "benchmark"]
async fn time_congested_link() {
    let config = ClusterConfig { link: Some(Link::new(430e6)), ..create_config(37) };
    let benchmark = Benchmark::start::<65536>(2 << 30, config).await;
    tokio::select! {
        () = benchmark.time_runs("37 workers, congested 430 MB/s link") => {}
        () = benchmark.simulate_congestion() => {}
    }
}
