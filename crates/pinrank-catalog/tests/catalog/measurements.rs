//! The measurements quoted in the journal. Run with `--ignored --nocapture --test-threads=1`.

use std::time::Duration;

use futures::future::{join_all, try_join_all};
use pinrank_catalog::*;
use rustix::process::Signal;
use tokio::time::{Instant, sleep};

use crate::servers::*;

/// Sends 500 reads a second for 3 s, and prints their latencies from the scheduled start.
async fn print_read_latency(label: &str, clients: &[Catalog]) {
    let start = Instant::now();
    let reads = (0..1500).zip(clients.iter().cycle()).map(async |(index, client)| {
        let scheduled = start + Duration::from_millis(2 * index);
        tokio::time::sleep_until(scheduled).await;
        client.get("key").await.unwrap();
        scheduled.elapsed()
    });
    let mut latencies = join_all(reads).await;
    latencies.sort();
    let [p50, p99, maximum] = [750, 1485, 1499].map(|index| latencies[index]);
    println!("{label}: p50 {p50:.1?}, p99 {p99:.1?}, maximum {maximum:.1?}");
}

fn read_cpu_seconds(cluster: &EtcdCluster) -> f64 {
    let read_ticks = |process_id| -> f64 {
        let status = std::fs::read_to_string(format!("/proc/{process_id}/stat")).unwrap();
        status.split(' ').skip(13).take(2).map(|ticks| ticks.parse::<f64>().unwrap()).sum()
    };
    cluster.list_process_ids().into_iter().map(read_ticks).sum::<f64>() / 100.0
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measurement"]
async fn measure_read_failover() {
    let Some(cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    let clients = join_all((0..16).map(|_| cluster.connect_client())).await;
    print_read_latency("healthy", &clients).await;
    for (label, offset) in [("follower paused", 1), ("leader paused", 0)] {
        let member_index = (cluster.find_leader().await + offset) % 3;
        cluster.send_signal(member_index, Signal::STOP);
        print_read_latency(label, &clients).await;
        cluster.send_signal(member_index, Signal::CONT);
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measurement"]
async fn measure_embedded_writes() {
    let directory = tempfile::tempdir().unwrap();
    let server = start_embedded(&directory.path().join("catalog.db"), 0).await.unwrap();
    let catalog = Catalog::connect(server.get_client_config()).await.unwrap();
    for writer_count in [1, 64] {
        let start = Instant::now();
        join_all((0..writer_count).map(async |index| {
            for _ in 0..200 {
                catalog.put(&format!("key/{index}"), vec![0; 256]).await.unwrap();
            }
        }))
        .await;
        let rate = f64::from(200 * writer_count) / start.elapsed().as_secs_f64();
        println!("{writer_count} writers: {rate:.0} writes/s");
    }
}

#[tokio::test(flavor = "multi_thread")]
#[ignore = "measurement"]
async fn measure_simultaneous_start() {
    let Some(cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    let catalog = cluster.connect_client().await;
    let watcher_count = std::env::var("WATCHER_COUNT").map_or(300, |text| text.parse().unwrap());
    let start = Instant::now();
    let tasks = (0..1000).map(|index| {
        let roles = Roles { search: index < watcher_count, fetch: true, coordinator: false };
        let config = cluster.config.clone();
        tokio::spawn(async move {
            let catalog = Catalog::connect(config).await.unwrap();
            let clock = ClusterClock::start(catalog.clone()).await.unwrap();
            (Membership::join(catalog, create_node(index, roles)).await.unwrap(), clock)
        })
    });
    let nodes = try_join_all(tasks).await.unwrap();
    for (membership, _) in &nodes[..watcher_count.into()] {
        membership.subscribe().wait_for(|nodes| nodes.len() == 1000).await.unwrap();
    }
    let (duration, start_cpu_seconds) = (start.elapsed(), read_cpu_seconds(&cluster));
    sleep(Duration::from_secs(5)).await;
    let idle_cores = (read_cpu_seconds(&cluster) - start_cpu_seconds) / 5.0;
    let revision = catalog.get_revision().await.unwrap();
    println!(
        "{watcher_count} watchers: complete after {duration:.1?} and {start_cpu_seconds} s of \
         etcd CPU, then {idle_cores:.2} cores; revision {revision}"
    );
}

/// 400 fetch workers and 65 other members renew their leases, with each TTL of the workers in turn.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "measurement"]
async fn measure_renewal_load() {
    let Some(cluster) = EtcdCluster::start(3, "http", &[]) else { return };
    let clients = join_all((0..8).map(|_| cluster.connect_client())).await;
    for worker_ttl_seconds in [3, 15, 3, 15, 3, 15] {
        let _members = join_all((0..465).map(async |index| {
            let roles = Roles { search: index < 65, fetch: index >= 65, coordinator: false };
            let member_ttl = Duration::from_secs(if roles.fetch { worker_ttl_seconds } else { 3 });
            let catalog = Catalog::connect(CatalogConfig { member_ttl, ..cluster.config.clone() });
            Membership::join(catalog.await.unwrap(), create_node(index, roles)).await.unwrap()
        }))
        .await;
        sleep(Duration::from_secs(3)).await;
        let start_cpu_seconds = read_cpu_seconds(&cluster);
        sleep(Duration::from_secs(9)).await;
        let cores = (read_cpu_seconds(&cluster) - start_cpu_seconds) / 9.0;
        let label = format!("worker TTL {worker_ttl_seconds} s: {cores:.2} cores; reads");
        print_read_latency(&label, &clients).await;
    }
}

/// Each client knows only one surviving member, so no hedge hides a member whose reads are blocked.
#[tokio::test(flavor = "multi_thread")]
#[ignore = "measurement"]
async fn measure_read_outage_of_each_member() {
    let Some(cluster) = EtcdCluster::start(3, "http", &["--pre-vote".to_owned()]) else { return };
    cluster.connect_client().await.put("key", "value").await.unwrap();
    let leader_index = cluster.find_leader().await;
    let clients = try_join_all([1, 2].map(|offset| {
        let endpoints = vec![cluster.config.endpoints[(leader_index + offset) % 3].clone()];
        Catalog::connect(CatalogConfig { endpoints, ..cluster.config.clone() })
    }));
    let clients = clients.await.unwrap();
    cluster.send_signal(leader_index, Signal::STOP);
    let start = Instant::now();
    let outages = clients.iter().map(async |client| {
        let reads = (0..2000).map(async |index| {
            let scheduled = start + Duration::from_millis(2 * index);
            tokio::time::sleep_until(scheduled).await;
            assert_eq!(
                retry_until_ok(async || client.get("key").await).await.unwrap().value,
                "value"
            );
            scheduled.elapsed()
        });
        join_all(reads).await.into_iter().max().unwrap()
    });
    println!("longest read on each survivor: {:.1?}", join_all(outages).await);
}
