//! Drives one process's part of the mixed load, and records what happens.

mod answer;
mod monitor;
mod options;
mod probe;
mod readers;
mod writers;

use std::sync::Arc;

use anyhow::{Context, Result};
use futures::future::try_join_all;
use parking_lot::{MappedMutexGuard, Mutex, MutexGuard};
use pinrank_client::{Client, SnapshotId};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::sync::CancellationToken;

use self::monitor::{NodeMonitor, get_process_usage};
pub use self::options::RunOptions;
use self::probe::{INITIAL_PROBE_STEPS, probe_progress};
use crate::clock::{get_time, sleep_until, wait_for_start};
use crate::dataset::DatasetOptions;
use crate::random::RandomKey;
use crate::record::{
    Measurement, Output, RequestKind, RunOutput, Sampler, Series, WorkloadIdentity,
};
use crate::workload::{Progress, Workload, Writer};

const MAX_VIOLATION_COUNT: usize = 20;

/// One run of the mixed load.
pub struct LoadDriver {
    client: Client,
    options: RunOptions,
    workload: Workload,
    initial_snapshot: SnapshotId,
    /// The latest known progress of the writers, at which some queries are aimed.
    progress: Mutex<Progress>,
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
        let (initial_snapshot, initial_progress) =
            probe_progress(&client, &workload, [0; 2], INITIAL_PROBE_STEPS).await?;
        Ok(Arc::new(Self {
            client,
            workload,
            initial_snapshot,
            progress: Mutex::new(initial_progress),
            output: Mutex::new(RunOutput { initial_progress, ..RunOutput::default() }),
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
        let options = &self.options;
        let start_time = self.stop.run_until_cancelled(wait_for_start(options.start_at)).await;
        let start_time = start_time.context("the run was stopped before --start-at")?;
        let initial_cpu_seconds = get_process_usage()?.cpu_seconds;
        let key = RandomKey(0).derive_key(options.query_seed.unwrap_or_else(rand::random));

        let mut tasks = JoinSet::new();
        tasks.spawn(self.clone().follow_progress());
        tasks.spawn(self.clone().print_progress(start_time));
        if options.monitor {
            tasks.spawn(NodeMonitor::default().run(self.clone()));
        }
        if let Some(interval) = options.editor_interval {
            tasks.spawn(self.clone().run_editors(key.derive_key(0), start_time, interval));
        }
        for (writer, interval) in
            Writer::ALL.into_iter().zip([options.ingest_interval, options.takedown_interval])
        {
            if let Some(interval) = interval {
                tasks.spawn(self.clone().run_writer(writer, start_time, interval));
            }
        }
        let spawn_job =
            |index: u16| tokio::spawn(self.clone().run_batch_job(key.derive_key(index.into())));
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
        let (jobs, end_time) = tokio::join!(run_jobs, wait_for_end);
        tasks.join_all().await;
        self.check_final_progress().await;

        let mut client_usage = get_process_usage()?;
        client_usage.cpu_seconds -= initial_cpu_seconds;
        let (samples, recorded) =
            (self.sampler.lock().list_samples(), std::mem::take(&mut *self.output.lock()));
        self.save_output(RunOutput {
            start_time,
            end_time,
            jobs: jobs?,
            samples,
            client_usage,
            ..recorded
        })
    }

    fn save_output(&self, run: RunOutput) -> Result<Measurement> {
        let identity = WorkloadIdentity {
            dataset: self.workload.dataset.options.clone(),
            query_file: self.options.query_file.clone(),
            table_id: self.initial_snapshot.table_id.to_string(),
        };
        let output = Output::Run(Box::new((identity, run)));
        if let Some(path) = &self.options.output {
            output.write_file(path)?;
        }
        let mut measurement = Measurement::default();
        measurement.add_output(output, "this process")?;
        Ok(measurement)
    }

    fn lock_series(&self, kind: RequestKind) -> MappedMutexGuard<'_, Series> {
        MutexGuard::map(self.output.lock(), |output| output.series.entry(kind).or_default())
    }

    fn record_violation(&self, message: String) {
        let violations = &mut self.output.lock().violations;
        if violations.len() < MAX_VIOLATION_COUNT {
            eprintln!("WRONG ANSWER: {message}");
            violations.push(message);
        }
    }
}
