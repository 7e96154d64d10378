//! The work that fetch workers do for backups and restores, and its distribution.

use std::collections::HashMap;
use std::time::Duration;

use futures::stream::BoxStream;
use futures::{StreamExt, TryStreamExt, stream};
use parking_lot::Mutex;
use pinrank_core::{Error, Result};
use pinrank_rpc::{Request, Router};
use tokio::sync::Semaphore;

use crate::TableWriter;

/// Probes detect a failed worker long before.
const CALL_TIMEOUT: Duration = Duration::from_secs(6 * 3600);
const TASKS_PER_WORKER: usize = 2;
const MAX_ATTEMPT_COUNT: usize = 4;
/// Bounds the work that a failure repeats.
const MAX_TASK_BYTES: u64 = 1 << 30;
const MIN_TASK_BYTES: u64 = 8 << 20;
/// What the requests for one file cost, so that a task has a limited number of files.
const FILE_OVERHEAD_BYTES: u64 = 256 << 10;
const CONCURRENT_FILE_COUNT: usize = 16;
const MAX_CONCURRENT_KIB: u64 = 192 << 10;

/// Bounds the files that all tasks of this process hold in memory. A larger file runs alone.
static FILE_PERMITS: Semaphore = Semaphore::const_new(MAX_CONCURRENT_KIB as usize);

/// Runs `process` for each of `items`, which holds `get_bytes` meanwhile. The outputs keep the order.
pub(super) async fn process_files<I: Send, T: Send, F: Future<Output = Result<T>> + Send>(
    items: Vec<I>,
    get_bytes: fn(&I) -> u64,
    process: impl Fn(I) -> F + Send + Sync,
) -> Result<Vec<T>> {
    let process = &process;
    let mut calls = Vec::new();
    for item in items {
        calls.push(async move {
            let permit_count = (get_bytes(&item) >> 10).min(MAX_CONCURRENT_KIB) as u32;
            let _permit = FILE_PERMITS.acquire_many(permit_count).await;
            process(item).await
        });
    }
    stream::iter(calls).buffered(CONCURRENT_FILE_COUNT).try_collect().await
}

impl TableWriter {
    /// Registers the handlers of all tasks.
    pub(crate) fn add_backup_routes(&self, router: &mut Router) {
        let tables = &self.context.tables;
        macro_rules! add_routes {
            ($($task:ty),*) => {$(
                let clone = tables.clone();
                router.add(move |task: $task| task.run(clone.clone()));
            )*};
        }
        add_routes!(
            super::copying::CopyFiles,
            super::references::VerifyObjects,
            super::restore::RestoreFiles,
            super::takedown_commit::FindRows
        );
    }

    /// Returns the workers without another role, if there are any.
    fn list_backup_workers(&self) -> Vec<String> {
        let mut nodes = self.list_rewriters();
        if nodes.is_empty() {
            nodes = self.context.membership.get_nodes().to_vec();
        }
        nodes.into_iter().filter(|node| node.roles.fetch).map(|node| node.address).collect()
    }

    /// Splits `items` so that every worker gets several tasks.
    pub(super) fn split_tasks<I>(&self, items: Vec<I>, get_bytes: fn(&I) -> u64) -> Vec<Vec<I>> {
        let get_cost = |item: &I| get_bytes(item) + FILE_OVERHEAD_BYTES;
        let task_count = (2 * TASKS_PER_WORKER * self.list_backup_workers().len()).max(1) as u64;
        let total_bytes: u64 = items.iter().map(get_cost).sum();
        let task_bytes = (total_bytes / task_count).clamp(MIN_TASK_BYTES, MAX_TASK_BYTES);
        let (mut tasks, mut byte_count) = (Vec::<Vec<I>>::new(), task_bytes);
        for item in items {
            if byte_count >= task_bytes {
                tasks.push(Vec::new());
                byte_count = 0;
            }
            byte_count += get_cost(&item);
            tasks.last_mut().expect("a task is open").push(item);
        }
        tasks
    }

    /// Yields the replies to `tasks` in any order. Dropping the stream cancels the others.
    pub(super) fn run_tasks<'a, R: Request>(
        &'a self,
        tasks: impl Iterator<Item = R> + Send + 'a,
    ) -> BoxStream<'a, Result<R::Response>> {
        let loads = std::sync::Arc::new(Mutex::new(HashMap::new()));
        let calls = stream::iter(tasks).map(move |task| {
            let loads = loads.clone();
            async move { self.run_task(task, &loads).await }
        });
        calls.buffer_unordered((TASKS_PER_WORKER * self.list_backup_workers().len()).max(1)).boxed()
    }

    /// `loads` has the number of running tasks of each worker.
    async fn run_task<R: Request>(
        &self,
        task: R,
        loads: &Mutex<HashMap<String, usize>>,
    ) -> Result<R::Response> {
        let (client, mut failed_addresses) = (&self.context.rpc_client, Vec::new());
        let storage = self.context.tables.storage();
        loop {
            let workers = self.list_backup_workers();
            let address = {
                let mut loads = loads.lock();
                let address = workers.iter().cloned().min_by_key(|address| {
                    let load = loads.get(address).copied().unwrap_or(0);
                    let is_avoided =
                        client.is_suspect(address) || storage.is_worker_excluded(address);
                    (failed_addresses.contains(address), is_avoided, load)
                });
                let address = address.ok_or_else(|| Error::unavailable("no fetch worker runs"))?;
                *loads.entry(address.clone()).or_default() += 1;
                address
            };
            let call = async {
                storage.check_worker(&address, &workers).await?;
                client.call(&address, &task, CALL_TIMEOUT).await
            };
            let outcome = tokio::select! {
                outcome = call => outcome,
                error = storage.wait_for_lost_worker(&address, &workers) => Err(error),
            };
            loads.lock().entry(address.clone()).and_modify(|load| *load -= 1);
            match outcome {
                Err(error)
                    if error.is_retryable() && failed_addresses.len() + 1 < MAX_ATTEMPT_COUNT =>
                {
                    tracing::warn!(address, %error, task = R::METHOD, "repeating a worker's task");
                    failed_addresses.push(address);
                }
                outcome => {
                    return outcome
                        .map_err(|error| error.with_context(format_args!("worker {address}")));
                }
            }
        }
    }
}
