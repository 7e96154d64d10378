//! Result streams while workers and coordinators fail.

use std::time::Duration;

use futures::future::join_all;
use futures::{StreamExt, TryStreamExt};
use pinrank_catalog::Catalog;
use pinrank_core::{CommitId, Error, ErrorCode};
use pinrank_storage::Storage;
use rand::rngs::SmallRng;
use rand::seq::IndexedRandom;
use rand::{Rng, SeedableRng};
use tokio::time::sleep;

use crate::cluster::{Cluster, ClusterConfig, create_search, wait_until};
use crate::proxy::Condition::{self, Congested, Corrupting, Healthy, Killed, Paused};
use crate::proxy::Proxy;

fn set_conditions(proxies: &[Proxy], condition: Condition) {
    proxies.iter().for_each(|proxy| proxy.set_condition(condition));
}

#[tokio::test]
async fn replies_in_reverse_order_are_emitted_in_rank_order() {
    let config = ClusterConfig { result_row_count: 30, replica_count: 1, ..Default::default() };
    let cluster = Cluster::start(config).await;
    for (row, handles) in cluster.plan.lock().rows.iter_mut().enumerate() {
        handles.iter_mut().flatten().for_each(|handle| handle.group.0 = row as u32 / 10);
    }
    set_conditions(&cluster.workers, Paused);
    let resume_workers =
        cluster.workers.iter().zip([300, 200, 100]).map(async |(worker, delay_ms)| {
            sleep(Duration::from_millis(delay_ms)).await;
            worker.set_condition(Healthy);
        });
    let client = cluster.connect().await;
    tokio::join!(cluster.verify_result(&client), join_all(resume_workers)).0.unwrap();
}

#[tokio::test]
async fn stream_completes_with_one_worker_paused_and_another_killed() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    let (mut stream, rows) = cluster.start_stream().await;
    cluster.workers[0].set_condition(Paused);
    cluster.workers[1].set_condition(Killed);
    cluster.verify_stream(&mut stream, rows).await.unwrap();
}

#[tokio::test]
async fn paused_worker_is_hedged_before_its_transfers_time_out() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    cluster.workers[0].set_condition(Paused);
    let statistics =
        cluster.verify_result(&cluster.connect().await).await.unwrap().get_statistics();
    assert!(
        statistics.hedged_blob_count > 0 && statistics.retried_blob_count == 0,
        "{statistics:?}"
    );
}

#[tokio::test]
async fn corrupt_and_missing_copies_are_read_from_another_replica() {
    let mut cluster =
        Cluster::start(ClusterConfig { worker_count: 2, replica_count: 2, ..Default::default() })
            .await;
    let empty_worker = cluster.start_worker(Storage::in_memory(Catalog::in_memory()));
    cluster
        .plan
        .lock()
        .replicas
        .iter_mut()
        .for_each(|addresses| addresses.push(empty_worker.clone()));
    cluster.workers[0].set_condition(Corrupting);
    // The intact replica waits, or hedges could complete the stream without meeting the faults.
    cluster.workers[1].set_condition(Paused);
    let mut stream = create_search(&cluster.connect().await).await.unwrap();
    wait_until(|| stream.get_statistics().retried_blob_count > 0).await;
    wait_until(|| cluster.workers[0].get_reply_bytes() > 100_000).await;
    cluster.workers[1].set_condition(Healthy);
    cluster.verify_stream(&mut stream, 0..1000).await.unwrap();
}

#[tokio::test]
async fn blob_that_is_corrupt_on_every_replica_fails_the_stream() {
    let cluster =
        Cluster::start(ClusterConfig { get_lengths: |_| [Some(1024), None], ..Default::default() })
            .await;
    cluster.plan.lock().rows[600][0].as_mut().unwrap().checksum ^= 1;
    let error = cluster.verify_result(&cluster.connect().await).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::DataCorrupted, "{error}");
}

#[tokio::test]
async fn blobs_are_located_again_after_all_their_replicas_moved() {
    for condition in [Killed, Paused] {
        let cluster = Cluster::start(ClusterConfig::default()).await;
        let [first, second, third] = [0, 1, 2].map(|index| cluster.workers[index].address.clone());
        cluster.plan.lock().replicas.fill(vec![first, second]);
        let (mut stream, rows) = cluster.start_stream().await;
        set_conditions(&cluster.workers[..2], condition);
        let move_replicas = async {
            wait_until(|| cluster.plan.lock().open_count > 1).await;
            cluster.plan.lock().replicas.fill(vec![third]);
        };
        tokio::join!(cluster.verify_stream(&mut stream, rows), move_replicas).0.unwrap();
    }
}

#[tokio::test]
async fn read_without_a_lease_starts_again_with_one_only_if_a_blob_is_unavailable() {
    let mut cluster =
        Cluster::start(ClusterConfig { result_row_count: 10, ..Default::default() }).await;
    let empty_worker = cluster.start_worker(Storage::in_memory(Catalog::in_memory()));
    let [healthy_worker, paused_worker] =
        [0, 1].map(|index| cluster.workers[index].address.clone());
    cluster.workers[1].set_condition(Paused);
    for (replicas, expected_reopen_count) in [
        (vec![empty_worker.clone(), paused_worker.clone(), healthy_worker], 0),
        (vec![empty_worker], 1),
        (vec![paused_worker], 1),
    ] {
        cluster.plan.lock().unleased_replicas = Some(replicas);
        let stream = cluster.verify_result(&cluster.connect().await).await.unwrap();
        assert_eq!(stream.get_statistics().reopen_count, expected_reopen_count);
    }
}

#[tokio::test]
async fn read_without_a_lease_waits_for_a_late_replica_whose_hedges_fail() {
    let mut cluster =
        Cluster::start(ClusterConfig { result_row_count: 10, ..Default::default() }).await;
    let empty_worker = cluster.start_worker(Storage::in_memory(Catalog::in_memory()));
    let late_worker = &cluster.workers[0];
    cluster.plan.lock().unleased_replicas = Some(vec![empty_worker, late_worker.address.clone()]);
    // The first replica is chosen at random, and only the late one is hedged.
    for _ in 0..10 {
        let client = cluster.connect().await;
        late_worker.set_condition(Paused);
        let resume_worker = async {
            sleep(Duration::from_millis(150)).await;
            late_worker.set_condition(Healthy);
        };
        let stream = tokio::join!(cluster.verify_result(&client), resume_worker).0.unwrap();
        assert_eq!(stream.get_statistics().reopen_count, 0);
    }
}

#[tokio::test]
async fn stream_without_progress_fails_and_names_the_cause() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    set_conditions(&cluster.workers, Killed);
    let mut options = cluster.create_options();
    options.stream.progress_timeout = Duration::from_secs(2);
    let error =
        cluster.verify_result(&cluster.connect_with(options).await.unwrap()).await.unwrap_err();
    assert_eq!(error.code, ErrorCode::Unavailable);
    assert!(
        error.message.contains("no progress") && error.message.contains("fetch worker"),
        "{error}"
    );
}

#[tokio::test]
async fn stalled_stream_cancels_the_transfers_that_compete_with_its_first_blob() {
    let config = ClusterConfig {
        worker_count: 1,
        replica_count: 1,
        result_row_count: 90,
        ..ClusterConfig::default()
    };
    let cluster = Cluster::start(config).await;
    set_conditions(&cluster.workers, Congested);
    let mut options = cluster.create_options();
    options.stream.progress_timeout = Duration::from_secs(8);
    cluster.verify_result(&cluster.connect_with(options).await.unwrap()).await.unwrap();
}

#[tokio::test]
async fn open_is_retried_for_a_retry_timeout_above_the_progress_timeout() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    let mut options = cluster.create_options();
    options.stream.progress_timeout = Duration::from_secs(2);
    options.retry_timeout = Duration::from_secs(60);
    let client = cluster.connect_with(options).await.unwrap();
    set_conditions(&cluster.coordinators, Killed);
    let end_outage = async {
        sleep(Duration::from_secs(3)).await;
        set_conditions(&cluster.coordinators, Healthy);
    };
    tokio::join!(create_search(&client).into_future(), end_outage).0.unwrap();
}

#[tokio::test]
async fn stream_resumes_after_its_coordinator_is_lost() {
    for condition in [Killed, Paused] {
        let cluster = Cluster::start(ClusterConfig::default()).await;
        let (mut stream, rows) = cluster.start_stream().await;
        let owner = cluster.coordinators.iter().max_by_key(|proxy| proxy.get_reply_bytes());
        owner.unwrap().set_condition(condition);
        cluster.verify_stream(&mut stream, rows).await.unwrap();
        assert!(stream.get_statistics().reopen_count > 0);
        assert!(cluster.plan.lock().leases.is_empty());
    }
}

#[tokio::test]
async fn open_that_loses_to_its_hedge_leaves_no_cursor_or_lease() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    let client = cluster.connect().await;
    // The paused coordinator receives a read only if it is connected and next in the rotation.
    for read_index in 0.. {
        assert!(read_index < 30, "no read was hedged");
        cluster.coordinators[0].set_condition(Paused);
        let mut stream = create_search(&client).await.unwrap();
        let is_hedged = cluster.plan.lock().leases.len() > 1;
        cluster.coordinators[0].set_condition(Healthy);
        cluster.verify_stream(&mut stream, 0..1000).await.unwrap();
        if is_hedged {
            break;
        }
    }
    wait_until(|| cluster.plan.lock().cursors.is_empty()).await;
    assert!(cluster.plan.lock().leases.is_empty());
}

#[tokio::test]
async fn resume_on_another_history_is_refused() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    let (mut stream, rows) = cluster.start_stream().await;
    cluster.plan.lock().snapshot.commit_id = CommitId([9; 16]);
    cluster.plan.lock().cursors.clear();
    let error = cluster.verify_stream(&mut stream, rows).await.unwrap_err();
    assert!(error.message.contains("different result"), "{error}");
}

#[tokio::test]
async fn lost_lease_ends_the_stream_before_its_buffered_rows() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    let (mut stream, _) = cluster.start_stream().await;
    cluster.plan.lock().leases.clear();
    wait_until(|| cluster.plan.lock().cursors.is_empty()).await;
    assert_eq!(stream.try_next().await.unwrap_err().code, ErrorCode::LeaseLost);
    assert!(stream.next().await.is_none());
}

#[tokio::test]
async fn lost_lease_is_reported_whether_or_not_the_blobs_are_readable() {
    for condition in [Healthy, Killed] {
        let cluster = Cluster::start(ClusterConfig::default()).await;
        let (mut stream, rows) = cluster.start_stream().await;
        cluster.plan.lock().leases.clear();
        set_conditions(&cluster.workers, condition);
        assert_eq!(
            cluster.verify_stream(&mut stream, rows).await.unwrap_err().code,
            ErrorCode::LeaseLost
        );
    }
}

#[tokio::test]
async fn overload_of_every_coordinator_is_returned_after_one_round() {
    let cluster = Cluster::start(ClusterConfig::default()).await;
    cluster.plan.lock().refusal = Some(Error::overloaded("the queue is full"));
    assert_eq!(
        create_search(&cluster.connect().await).await.unwrap_err().code,
        ErrorCode::Overloaded
    );
    assert!(cluster.plan.lock().open_count <= cluster.coordinators.len());
}

#[tokio::test(flavor = "multi_thread", worker_threads = 4)]
async fn concurrent_streams_stay_exact_under_random_faults() {
    let cluster =
        Cluster::start(ClusterConfig { result_row_count: 5000, ..Default::default() }).await;
    let client = cluster.connect().await;
    let inject_faults = async |proxies: &[Proxy], conditions: &[Condition], seed| {
        let random = &mut SmallRng::seed_from_u64(seed);
        loop {
            let proxy = proxies.choose(random).unwrap();
            proxy.set_condition(*conditions.choose(random).unwrap());
            sleep(Duration::from_millis(random.random_range(1..100))).await;
            proxy.set_condition(Healthy);
        }
    };
    tokio::select! {
        outcomes = join_all((0..4).map(|_| cluster.verify_result(&client))) => {
            outcomes.into_iter().for_each(|outcome| drop(outcome.unwrap()));
        }
        _ = inject_faults(&cluster.workers, &[Paused, Killed, Corrupting], 1) => unreachable!(),
        _ = inject_faults(&cluster.workers, &[Paused, Killed], 2) => unreachable!(),
        _ = inject_faults(&cluster.coordinators, &[Paused, Killed], 3) => unreachable!(),
    }
}
