//! Drives one process's part of the mixed load, and records what happens.

mod answer;
mod arrivals;
mod batches;
mod monitor;
mod options;
mod probe;
mod query_split;
mod readers;
mod traffic;
mod writers;

use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pinrank_client::{Client, SnapshotId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

pub(crate) use self::arrivals::SATURATED_SHARE;
pub(crate) use self::monitor::record_machine_loads;
use self::monitor::{NodeMonitor, get_process_usage};
pub use self::options::RunOptions;
use self::probe::probe_initial_state;
use crate::clock::{Timestamp, get_time, sleep_until, wait_for_start};
use crate::dataset::{DatasetOptions, Profile};
use crate::random::RandomKey;
use crate::record::{
    Measurement, Output, RequestKind, RunOutput, Sampler, Series, WorkloadIdentity,
};
use crate::workload::{Progress, StepSet, Workload, Writer};

/// One run of the mixed load.
pub struct LoadDriver {
    client: Client,
    options: RunOptions,
    workload: Workload,
    initial_snapshot: SnapshotId,
    /// The steps that this process knows to be committed. Some queries are aimed at the next ones.
    applied_steps: Mutex<StepSet>,
    output: Mutex<RunOutput>,
    sampler: Mutex<Sampler>,
    batch_row_count: watch::Sender<u64>,
    stop: CancellationToken,
}

impl LoadDriver {
    /// Finds out which writes the table already has, so that runs can follow each other.
    pub async fn prepare(
        client: Client,
        dataset: &DatasetOptions,
        options: RunOptions,
    ) -> Result<Arc<Self>> {
        let workload = Workload::open(dataset, options.query_file.as_deref())?;
        if let Some(path) = &options.output {
            std::fs::write(path, [])
                .with_context(|| format!("cannot write --output {}", path.display()))?;
        }
        let (initial_snapshot, output) = probe_initial_state(&client, &workload).await?;
        Ok(Arc::new(Self {
            client,
            workload,
            initial_snapshot,
            applied_steps: Mutex::new(output.initial_steps.clone()),
            output: Mutex::new(output),
            sampler: Mutex::new(Sampler::new(options.oracle_samples)),
            batch_row_count: watch::Sender::new(0),
            stop: CancellationToken::new(),
            options,
        }))
    }

    /// Ends the run. Batches are interrupted; editors' searches and writes in flight complete.
    pub fn stop(&self) {
        self.stop.cancel();
    }

    pub(crate) fn is_stopped(&self) -> bool {
        self.stop.is_cancelled()
    }

    /// Waits until the batch jobs have received `row_count` rows in total.
    pub async fn wait_for_batch_rows(&self, row_count: u64) {
        let _ = self.batch_row_count.subscribe().wait_for(|&count| count >= row_count).await;
    }

    /// Runs the load to its end, and writes the output file if the options name one.
    pub async fn run(self: &Arc<Self>) -> Result<Measurement> {
        let start_time = self.stop.run_until_cancelled(wait_for_start(self.options.start_at)).await;
        let output =
            self.record_run(start_time.context("the run was stopped before --start-at")?).await?;
        if let Some(path) = &self.options.output {
            output.write_file(path)?;
        }
        let mut measurement = Measurement::default();
        measurement.add_output(output, "this process")?;
        Ok(measurement)
    }

    /// Runs the load from `start_time`, which has just passed.
    pub(crate) async fn record_run(self: &Arc<Self>, start_time: Timestamp) -> Result<Output> {
        let options = &self.options;
        let initial_cpu_seconds = get_process_usage()?.cpu_seconds;
        let key = RandomKey(0).derive_key(options.query_seed.unwrap_or_else(rand::random));

        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().follow_progress());
        tasks.spawn(self.clone().print_progress(start_time));
        if options.monitor {
            tasks.spawn(NodeMonitor::default().run(self.clone()));
        }
        if options.editor_rate > 0.0 {
            tasks.spawn(self.clone().run_editors(key.derive_key(0), start_time));
        }
        for (writer, interval) in [
            (Writer::Ingest, options.ingest_interval),
            (Writer::Takedown, Duration::try_from_secs_f64(options.takedown_rate.recip()).ok()),
        ] {
            if let Some(interval) = interval {
                tasks.spawn(self.clone().run_writer(
                    writer,
                    key.derive_key(u64::MAX),
                    start_time,
                    interval,
                ));
            }
        }
        let job_key = options.job_seed.map_or(key, RandomKey);
        let spawn_job =
            |index: u16| tokio::spawn(self.clone().run_batch_job(job_key.derive_key(index.into())));
        let run_jobs = async {
            let jobs = try_join_all((1..=options.batch_jobs).map(spawn_job)).await;
            if options.batch_count.is_some() {
                self.stop();
            }
            jobs
        };
        let wait_for_end = async {
            match options.duration {
                Some(duration) => {
                    self.stop.run_until_cancelled(sleep_until(start_time + duration)).await;
                }
                None => self.stop.cancelled().await,
            }
            self.stop();
            get_time()
        };
        let (jobs, end_time, machine_loads) =
            tokio::join!(run_jobs, wait_for_end, record_machine_loads(self.stop.cancelled()));
        tasks.join_all().await;
        self.check_final_progress().await;

        let mut client_usage = get_process_usage()?;
        client_usage.cpu_seconds -= initial_cpu_seconds;
        let (samples, recorded) =
            (self.sampler.lock().list_samples(), std::mem::take(&mut *self.output.lock()));
        let run = RunOutput {
            machine_loads,
            start_time,
            end_time,
            jobs: jobs?,
            samples,
            client_usage,
            ..recorded
        };
        let identity = WorkloadIdentity {
            dataset: self.workload.dataset.options.clone(),
            query_file: self.options.query_file.clone(),
            table_id: self.initial_snapshot.table_id.to_string(),
        };
        Ok(Output::Run(Box::new((identity, run))))
    }

    fn get_table_name(&self) -> &str {
        &self.workload.dataset.options.table
    }

    fn is_realistic(&self) -> bool {
        self.workload.dataset.options.profile == Profile::Realistic
    }

    pub(crate) fn get_progress(&self) -> Progress {
        self.applied_steps.lock().progress
    }

    fn lock_series(&self, kind: RequestKind) -> MappedMutexGuard<'_, Series> {
        MutexGuard::map(self.output.lock(), |output| output.series.entry(kind).or_default())
    }

    fn record_violation(&self, message: String) {
        self.output.lock().record_violation(message);
    }
}
