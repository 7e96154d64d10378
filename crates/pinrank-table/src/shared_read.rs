//! Linearizable reads that concurrent requests share. See journal/catalog-round-trips.md.
//!
//! One transaction reads the keys of all waiting callers. Transactions overlap, but start at a rate
//! that depends only on the catalog's latency.

use std::collections::{BTreeSet, VecDeque};
use std::sync::OnceLock;
use std::time::Duration;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use pinrank_catalog::{Catalog, KeyValue, MAX_TRANSACTION_OPERATIONS};
use pinrank_core::{Error, ErrorCode, Result};
use serde::de::DeserializeOwned;
use tokio::sync::{mpsc, oneshot};
use tokio::time::{Instant, sleep_until};

/// The shortest time between the starts of two reads that overlap.
const MIN_START_INTERVAL: Duration = Duration::from_millis(5);
/// The next read waits for this fraction of the time that the catalog is behind. So about this many
/// are in flight if the catalog is slow, and logarithmically more while it does not answer.
const OVERLAP_FACTOR: u32 = 4;

struct Waiter {
    keys: Vec<String>,
    reply: oneshot::Sender<Result<Vec<Option<KeyValue>>>>,
}

/// The queue of a node's reads. Its task starts with the first read, and ends with this value.
pub(crate) struct SharedReader {
    catalog: Catalog,
    queue: OnceLock<mpsc::UnboundedSender<Waiter>>,
}

impl SharedReader {
    pub fn new(catalog: Catalog) -> Self {
        Self { catalog, queue: OnceLock::new() }
    }

    /// Like [`Self::read_entries`], for the value of one key.
    pub async fn read_value<T: DeserializeOwned>(&self, key: String) -> Result<Option<T>> {
        let [entry] = self.read_entries([key]).await?;
        entry.map(|entry| entry.decode()).transpose()
    }

    /// Returns `keys` at one revision, from a read that starts after this call. Joining a read that
    /// is already in flight could miss a write that was acknowledged before the call.
    pub async fn read_entries<const N: usize>(
        &self,
        keys: [String; N],
    ) -> Result<[Option<KeyValue>; N]> {
        let queue = self.queue.get_or_init(|| {
            let (sender, receiver) = mpsc::unbounded_channel();
            tokio::spawn(serve_waiters(self.catalog.clone(), receiver));
            sender
        });
        let (reply, receiver) = oneshot::channel();
        let _ = queue.send(Waiter { keys: keys.into(), reply });
        let entries =
            receiver.await.map_err(|_| Error::unavailable("the node is shutting down"))??;
        Ok(entries.try_into().expect("each key has one entry"))
    }
}

async fn serve_waiters(catalog: Catalog, mut queue: mpsc::UnboundedReceiver<Waiter>) {
    let (mut reads, mut waiters) = (FuturesUnordered::new(), Vec::new());
    // The start times of the reads in flight that no later read has overtaken, in ascending order.
    let mut start_times = VecDeque::<Instant>::new();
    loop {
        let next_start_time = start_times
            .front()
            .zip(start_times.back())
            .map(|(&first, &last)| last + MIN_START_INTERVAL.max((last - first) / OVERLAP_FACTOR));
        let receive_waiters = async {
            if let Some(time) = next_start_time {
                sleep_until(time).await;
            }
            queue.recv_many(&mut waiters, usize::MAX).await
        };
        tokio::select! {
            biased;
            Some(start_time) = reads.next() => start_times.retain(|&time| time > start_time),
            waiter_count = receive_waiters => {
                if waiter_count == 0 {
                    return;
                }
                let (start_time, batches) = (Instant::now(), split_waiters(waiters.drain(..)));
                let answers = join_all(batches.into_iter().map(|batch| answer_batch(&catalog, batch)));
                start_times.push_back(start_time);
                reads.push(async move { answers.await; start_time });
            }
        }
    }
}

/// The waiters of one transaction, and their distinct keys.
#[derive(Default)]
struct Batch {
    keys: BTreeSet<String>,
    waiters: Vec<Waiter>,
}

fn split_waiters(waiters: impl Iterator<Item = Waiter>) -> Vec<Batch> {
    let mut batches = Vec::<Batch>::new();
    for waiter in waiters {
        let has_room =
            |batch: &Batch| batch.keys.len() + waiter.keys.len() <= MAX_TRANSACTION_OPERATIONS;
        if !batches.last().is_some_and(has_room) {
            batches.push(Batch::default());
        }
        let batch = batches.last_mut().expect("there is a batch");
        batch.keys.extend(waiter.keys.iter().cloned());
        batch.waiters.push(waiter);
    }
    batches
}

async fn answer_batch(catalog: &Catalog, Batch { keys, waiters }: Batch) {
    let keys = &Vec::from_iter(keys.iter().map(String::as_str));
    let result = &catalog.get_many(keys).await;
    let answers = waiters.into_iter().map(async |Waiter { keys: own_keys, reply }| {
        let own_keys = Vec::from_iter(own_keys.iter().map(String::as_str));
        let find_index = |key| keys.binary_search(key).expect("the batch has each waiter's keys");
        let own_result = match result {
            Ok(entries) => {
                Ok(own_keys.iter().map(|key| entries[find_index(key)].clone()).collect())
            }
            // A key that is damaged on every member must fail only its own readers.
            Err(error) if error.code == ErrorCode::DataCorrupted && own_keys.len() < keys.len() => {
                Box::pin(catalog.get_many(&own_keys)).await
            }
            Err(error) => Err(error.clone()),
        };
        // The caller may have been cancelled.
        let _ = reply.send(own_result);
    });
    join_all(answers).await;
}

#[cfg(test)]
mod tests {
    use pinrank_catalog::{FaultConfig, encode_value};
    use tokio::time::sleep;

    use super::*;

    const MAX_ROUND_TRIP: Duration = Duration::from_millis(40);

    /// Starts `reads_per_tick` reads of distinct keys each millisecond for 1 s of simulated time.
    /// Returns their longest duration, and the number of catalog calls.
    async fn run_reads(reads_per_tick: u64, is_partitioned: bool) -> (Duration, usize) {
        let server = Catalog::in_memory();
        for key in 0..reads_per_tick {
            server.put(&key.to_string(), encode_value(&key)).await.unwrap();
        }
        let config = FaultConfig { max_delay: MAX_ROUND_TRIP / 2, ..FaultConfig::default() };
        let (catalog, injector) = server.with_faults(0, config);
        injector.set_partitioned(is_partitioned);
        let reader = &SharedReader::new(catalog);
        let reads = (0..1000 * reads_per_tick).map(async |index| {
            sleep(Duration::from_millis(index / reads_per_tick)).await;
            let (key, start_time) = (index % reads_per_tick, Instant::now());
            assert_eq!(reader.read_value(key.to_string()).await, Ok(Some(key)));
            start_time.elapsed()
        });
        let count_calls = async {
            sleep(Duration::from_secs(1)).await;
            injector.set_partitioned(false);
            injector.count_calls()
        };
        let (durations, call_count) = tokio::join!(join_all(reads), count_calls);
        (durations.into_iter().max().unwrap(), call_count)
    }

    #[tokio::test(start_paused = true)]
    async fn reads_overlap_and_their_number_does_not_grow_with_the_callers() {
        for reads_per_tick in [1, 20] {
            let (max_duration, call_count) = run_reads(reads_per_tick, false).await;
            assert!(max_duration <= MAX_ROUND_TRIP * 5 / 4, "{max_duration:?}");
            assert!(call_count <= 201, "{call_count}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_silent_catalog_gets_few_reads() {
        let (_, call_count) = run_reads(1, true).await;
        assert!(call_count <= 25, "{call_count}");
    }

    #[tokio::test(start_paused = true)]
    async fn more_keys_than_a_transaction_holds_are_read() {
        let catalog = Catalog::in_memory();
        catalog.put("key", "value").await.unwrap();
        let reader = SharedReader::new(catalog);
        let reads = (0..300).map(|index| reader.read_entries([index.to_string(), "key".into()]));
        for entries in join_all(reads).await {
            assert!(matches!(entries, Ok([None, Some(_)])));
        }
    }
}
