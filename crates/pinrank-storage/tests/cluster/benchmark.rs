//! Measurements of the write path:
//! `cargo test --release -p pinrank-storage --test cluster -- --ignored --nocapture --test-threads 1`

use std::fs::File;
use std::io::Write;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use pinrank_storage::Upload;
use tempfile::TempDir;
use tokio::task::spawn_blocking;

use crate::harness::{Cluster, generate_bytes};

const PACK_BYTES: usize = 64 << 20;
const PACK_COUNT: usize = 16;
const CONCURRENT_PACK_COUNT: usize = 2;
const REPLICA_COUNT: usize = 2;

pub fn read_cpu_seconds() -> f64 {
    let time = rustix::time::clock_gettime(rustix::time::ClockId::ProcessCPUTime);
    time.tv_sec as f64 + time.tv_nsec as f64 / 1e9
}

async fn measure_throughput(label: &str, writes: impl Future<Output = ()>) {
    let (start_time, start_cpu_seconds) = (Instant::now(), read_cpu_seconds());
    writes.await;
    let gigabytes = (PACK_BYTES * PACK_COUNT * REPLICA_COUNT) as f64 / 1e9;
    let (rate, cpu_cost) = (
        gigabytes / start_time.elapsed().as_secs_f64(),
        (read_cpu_seconds() - start_cpu_seconds) / gigabytes,
    );
    println!("{label}: {rate:.2} GB/s to disk, {cpu_cost:.2} CPU s/GB");
}

async fn write_plain_files(directory: &Path, pack: &Bytes) {
    let write_file = |index: usize| {
        let (mut file, pack) =
            (File::create(directory.join(index.to_string())).unwrap(), pack.clone());
        let write = spawn_blocking(move || file.write_all(&pack).and_then(|()| file.sync_all()));
        async { write.await.unwrap().unwrap() }
    };
    let indexes = stream::iter(0..PACK_COUNT * REPLICA_COUNT);
    indexes.for_each_concurrent(CONCURRENT_PACK_COUNT * REPLICA_COUNT, write_file).await;
}

async fn time_small_write(upload: &Upload) -> Duration {
    let start_time = Instant::now();
    upload.write_file(generate_bytes(4096)).await.unwrap();
    start_time.elapsed()
}

fn print_latencies(label: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [median, p99, maximum] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!(
        "{label}: {} writes, p50 {median:.1?}, p99 {p99:.1?}, max {maximum:.1?}",
        latencies.len()
    );
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_bulk_upload() {
    let (cluster, pack) =
        (Cluster::start_replicated(4, REPLICA_COUNT).await, generate_bytes(PACK_BYTES));
    // In a virtual machine, the first use of a page cache page costs several times as much.
    for label in ["warm-up", "write and fsync"] {
        let directory = TempDir::new().unwrap();
        measure_throughput(label, write_plain_files(directory.path(), &pack)).await;
    }

    let upload = &cluster.get_storage().begin_upload().await.unwrap();
    let write_pack = |pack| async move {
        assert_eq!(upload.write_file(pack).await.unwrap().length, PACK_BYTES as u64)
    };
    let writes = stream::repeat(pack)
        .take(PACK_COUNT)
        .for_each_concurrent(CONCURRENT_PACK_COUNT, write_pack);
    let mut latencies = Vec::new();
    let write_small_files = async {
        loop {
            latencies.push(time_small_write(upload).await);
            tokio::time::sleep(Duration::from_millis(5)).await;
        }
    };
    tokio::select! {
        () = measure_throughput("replicated upload", writes) => {}
        () = write_small_files => {}
    }
    print_latencies("4 KiB files during the upload", latencies);
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
#[ignore = "a measurement"]
async fn measure_small_writes_with_a_paused_worker() {
    let cluster = Cluster::start_replicated(4, 3).await;
    let upload = cluster.get_storage().begin_upload().await.unwrap();
    let [mut before_pause, mut first_in_pause, mut later_in_pause] = [const { Vec::new() }; 3];
    for worker in cluster.workers.iter().cycle().take(40) {
        before_pause.push(time_small_write(&upload).await);
        let pause = worker.pause_process();
        first_in_pause.push(time_small_write(&upload).await);
        for _ in 0..10 {
            later_in_pause.push(time_small_write(&upload).await);
        }
        drop(pause);
        tokio::time::sleep(Duration::from_millis(20)).await;
    }
    print_latencies("before the pause", before_pause);
    print_latencies("first write of a pause", first_in_pause);
    print_latencies("later writes of a pause", later_in_pause);
}
