//! What a process writes to its output file. The size grows with the run's duration and with the
//! number of writes, but not with the number of searches.

mod distinct;
mod histogram;
mod machine;
mod machine_load;
mod sampler;
mod series;

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};

pub use self::distinct::DistinctCounter;
pub use self::histogram::Histogram;
pub use self::machine::{LoadTimes, MachineOutput, Processor};
pub use self::machine_load::MachineLoad;
pub use self::sampler::{QuerySample, Sampler};
pub use self::series::{Second, Series};
use crate::check::CommitBounds;
use crate::clock::Timestamp;
use crate::dataset::DatasetOptions;
use crate::workload::{Step, StepSet};

/// Starts every output file, and names the version of its format.
const FILE_HEADER: &[u8] = b"pinrank-bench 4\n";
const FILE_EXTENSION: &str = "bench";
const MAX_VIOLATION_COUNT: usize = 20;

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum RequestKind {
    Batch,
    Editor,
    Ingest,
    Takedown,
}

impl std::fmt::Display for RequestKind {
    fn fmt(&self, formatter: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        formatter.write_str(&format!("{self:?}").to_lowercase())
    }
}

/// The record of one `run` process.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct RunOutput {
    /// Names the process in messages.
    #[serde(skip)]
    pub name: String,
    pub start_time: Timestamp,
    pub end_time: Timestamp,
    /// The version and the writes that the table had when the process connected.
    pub initial_version: u64,
    pub initial_steps: StepSet,
    pub series: BTreeMap<RequestKind, Series>,
    pub jobs: Vec<JobRecord>,
    pub writes: Vec<WriteRecord>,
    pub versions: BTreeMap<u64, VersionObservation>,
    /// The strongest evidence among all rows that one step writes.
    pub steps: BTreeMap<Step, CommitBounds>,
    pub samples: Vec<QuerySample>,
    pub batch_rows: DistinctCounter,
    /// The sum of the distinct rows within each batch.
    pub distinct_row_sum: f64,
    /// The load of the process's machine in each second of Unix time.
    pub machine_loads: BTreeMap<u64, MachineLoad>,
    /// The table's segments at each poll of `--monitor`, by Unix time.
    pub segment_counts: BTreeMap<u64, usize>,
    pub checked_row_count: u64,
    pub full_blob_count: u64,
    /// The first violations that the process found by itself.
    pub violations: Vec<String>,
    pub client_usage: ResourceUsage,
    /// The roles and the usage of each node, by its address.
    pub node_usage: BTreeMap<String, (String, ResourceUsage)>,
}

impl RunOutput {
    pub fn record_violation(&mut self, message: String) {
        if self.violations.len() < MAX_VIOLATION_COUNT {
            eprintln!("WRONG ANSWER: {message}");
            self.violations.push(message);
        }
    }

    /// Records an answer whose rows need `version` to include or lack each of `required_steps`.
    pub fn observe_version(
        &mut self,
        version: u64,
        observation: VersionObservation,
        required_steps: impl IntoIterator<Item = (Step, bool)>,
    ) {
        for (step, is_applied) in required_steps {
            let merged = self.steps.entry(step).or_insert(CommitBounds::ANY);
            *merged = merged.intersect(CommitBounds::from_observation(version, is_applied));
        }
        let merged = self.versions.entry(version).or_insert(observation);
        merged.last_send_time = merged.last_send_time.max(observation.last_send_time);
        merged.first_reply_time = merged.first_reply_time.min(observation.first_reply_time);
    }
}

/// The strongest evidence among all answers that named one version.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct VersionObservation {
    pub last_send_time: Timestamp,
    pub first_reply_time: Timestamp,
}

#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct WriteRecord {
    pub step: Step,
    /// The time of the first attempt.
    pub send_time: Timestamp,
    /// The time and the version of the acknowledgment, or `None` if the outcome is unknown.
    pub acknowledgment: Option<(Timestamp, u64)>,
}

/// The totals of one closed-loop batch job.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct JobRecord {
    pub duration: Duration,
    /// The received share of each batch that completed or that the end of the run interrupted.
    pub batch_count: f64,
    pub byte_count: u64,
    /// Whether the consumer limited its own rate.
    pub is_paced: bool,
    /// Whether other machines read the rest of each batch.
    pub is_partition: bool,
    pub first_row_latencies: Histogram,
    /// `None` on the other machines of a job, and if the first batch did not complete.
    pub first_batch_duration: Option<Duration>,
    /// The time from the first to the last row of each stream.
    pub streaming_duration: Duration,
    pub longest_gap: Duration,
    pub hedged_blob_count: u64,
    pub retried_blob_count: u64,
    pub reopen_count: u64,
    /// The most that any of its streams held.
    pub peak_buffer_bytes: u64,
}

#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct ResourceUsage {
    pub cpu_seconds: f64,
    pub peak_resident_bytes: u64,
}

/// The result of one `verify` process.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct OracleOutput {
    pub query_count: u64,
    pub violations: Vec<String>,
}

/// What all `run` processes of one measurement must agree on.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct WorkloadIdentity {
    pub dataset: DatasetOptions,
    pub query_file: Option<PathBuf>,
    pub table_id: String,
}

/// The contents of one output file.
#[derive(Serialize, Deserialize)]
pub enum Output {
    Run(Box<(WorkloadIdentity, RunOutput)>),
    Oracle(OracleOutput),
    Tcp { bytes_per_second: f64 },
    Machine(MachineOutput),
}

impl Output {
    pub fn write_file(&self, path: &Path) -> Result<()> {
        std::fs::write(path, postcard::to_extend(self, FILE_HEADER.to_vec())?)
            .with_context(|| format!("cannot write {}", path.display()))
    }

    fn read_file(path: &Path) -> Result<Self> {
        let bytes = std::fs::read(path)?;
        ensure!(!bytes.is_empty(), "the file is empty, because its process has not finished");
        let body = bytes
            .strip_prefix(FILE_HEADER)
            .context("not an output of this version of pinrank-bench")?;
        Ok(postcard::from_bytes(body)?)
    }
}

/// The outputs of all processes of one measurement.
#[derive(Default)]
pub struct Measurement {
    pub(crate) identity: Option<WorkloadIdentity>,
    pub(crate) runs: Vec<RunOutput>,
    pub(crate) oracles: Vec<OracleOutput>,
    pub(crate) machines: Vec<MachineOutput>,
    pub(crate) tcp_bytes_per_second: f64,
}

impl Measurement {
    /// Reads the files at `paths`, and the `*.bench` files under those that are directories.
    pub fn read_files(paths: &[PathBuf]) -> Result<Self> {
        let (mut measurement, mut file_count) = (Self::default(), 0);
        for entry in paths.iter().flat_map(|path| walkdir::WalkDir::new(path).sort_by_file_name()) {
            let entry = entry?;
            let (path, name) = (entry.path(), entry.path().display().to_string());
            if path.is_file()
                && (entry.depth() == 0
                    || path.extension().is_some_and(|text| text == FILE_EXTENSION))
            {
                let outcome = Output::read_file(path)
                    .and_then(|output| measurement.add_output(output, &name));
                outcome.with_context(|| format!("cannot use {name}"))?;
                file_count += 1;
            }
        }
        ensure!(file_count > 0, "found no *.{FILE_EXTENSION} file in {paths:?}");
        Ok(measurement)
    }

    pub(crate) fn add_output(&mut self, output: Output, name: &str) -> Result<()> {
        match output {
            Output::Run(contents) => {
                let (identity, run) = *contents;
                let expected = self.identity.get_or_insert_with(|| identity.clone());
                ensure!(
                    identity == *expected,
                    "it has {identity:?}, but another output has {expected:?}"
                );
                self.runs.push(RunOutput { name: name.to_owned(), ..run });
            }
            Output::Oracle(oracle) => self.oracles.push(oracle),
            Output::Machine(machine) => self.machines.push(machine),
            Output::Tcp { bytes_per_second } => self.tcp_bytes_per_second += bytes_per_second,
        }
        Ok(())
    }
}
