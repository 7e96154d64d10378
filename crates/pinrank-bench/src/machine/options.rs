//! The options of `machine`, and one machine's share of the load that they describe.

use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Result, ensure};
use clap::{Args, value_parser};

use super::hosts::{Hosts, Port};
use crate::barrier::Barrier;
use crate::clock::{Timestamp, parse_seconds};
use crate::options::{BinaryOption, Shard, StreamLimits, parse_fraction};
use crate::random::RandomKey;
use crate::timeline::{EVENT_INTERVAL_SECONDS, Event, Fault, Role, WINDOW_SECONDS};
use crate::{DatasetOptions, LoadOptions, RunOptions};

#[derive(Args)]
#[command(
    mut_arg("duration", |argument| argument.default_value("60").help("How long to run before the first event")),
    mut_arg("progress_interval", |argument| argument.default_value("30")),
    mut_arg("batch_jobs", |argument| argument.default_value("60")),
    mut_arg("editor_rate", |argument| argument.default_value("2640")),
    mut_arg("ingest_interval", |argument| argument.default_value("10")),
    mut_arg("takedown_rate", |argument| argument.default_value("5")),
    mut_args(|argument| {
        let derived_names = ["start_at", "output", "monitor", "batch_count", "shard"];
        let is_derived = derived_names.contains(&argument.get_id().as_str());
        argument.hide(is_derived)
    })
)]
pub struct MachineOptions {
    /// Lines of HOST[:PORT] ROLE[,ROLE...] [NODE_OPTION...]. The roles are those of pinrank host,
    /// and editor, batch and writer. The first machine collects the results
    #[arg(long, value_name = "FILE")]
    pub(super) hosts: PathBuf,
    /// This machine's line in that file
    #[arg(long, value_name = "HOST[:PORT]")]
    pub(super) host: String,
    /// A directory with the file `secret`, which all machines share
    #[arg(long, value_name = "DIR")]
    pub(super) credentials: PathBuf,
    /// Where to write this machine's logs and, on the first machine, the results
    #[arg(long, value_name = "DIR")]
    pub(super) output_dir: PathBuf,
    /// Where to create the temporary data directory
    #[arg(long, value_name = "DIR", default_value_os_t = std::env::temp_dir())]
    pub(super) temp_dir: PathBuf,
    #[command(flatten)]
    pub(super) binary: BinaryOption,
    /// How long to wait for a route to every machine, and then for the cluster to start
    #[arg(long, value_name = "SECONDS", default_value = "180", value_parser = parse_seconds)]
    pub(super) start_timeout: Duration,
    /// Shorten --duration after a slow load, so that the events end by this time, in seconds since
    /// the Unix epoch. The earliest value of any machine applies
    #[arg(long, value_name = "TIME", value_parser = parse_seconds)]
    deadline: Option<Timestamp>,
    /// The events after --duration, 20 s each: pause, kill, cut-off or slow, then `:`, then search,
    /// fetch, coordinator or etcd; burst:FACTOR, which multiplies --editor-rate; capacity,
    /// which raises it until the cluster is saturated; or overload, which sends 3 times that capacity
    #[arg(long, value_name = "EVENT,...", value_delimiter = ',')]
    events: Vec<Event>,
    /// The share of each role's nodes that lose 15 to 50% of their time throughout
    #[arg(long, value_name = "FRACTION", default_value_t = 0.1, value_parser = parse_fraction)]
    pub(super) slow_share: f64,
    /// The batch machines that read the partitions of one job
    #[arg(long, value_name = "N", default_value_t = 2, value_parser = value_parser!(u64).range(1..))]
    machines_per_job: u64,
    /// How long to run afterwards with only the first machine of each job, without events
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    one_machine_duration: u64,
    /// Generate the rows on the workers instead of the client machines, if they are more numerous
    #[arg(long)]
    pub(super) load_on_workers: bool,
    /// How long to measure raw TCP from the workers to the batch machines after each run
    #[arg(long, value_name = "SECONDS", default_value_t = 0)]
    pub(super) tcp_duration: u16,
    /// Leave the oracle to `verify`, so that the machines can be released sooner
    #[arg(long)]
    pub(super) no_oracle: bool,
    /// Options for `pinrank node`
    #[arg(last = true)]
    pub(super) node_options: Vec<String>,
    #[command(flatten, next_help_heading = "Load, for each loading machine")]
    pub(super) load: LoadOptions,
    #[command(flatten, next_help_heading = "Traffic, for all machines together")]
    run: RunOptions,
    #[command(flatten)]
    pub(super) stream: StreamLimits,
    #[command(flatten)]
    pub(super) dataset: DatasetOptions,
}

/// One run of the traffic, which has its own report.
pub(super) struct Stage {
    machines_per_job: u64,
    pub follows_load: bool,
    pub seconds: u64,
    /// Each event with its start, in seconds from that of the stage.
    pub events: Vec<(u64, Event)>,
}

impl Stage {
    pub fn get_name(&self) -> String {
        format!("machines-per-job-{}", self.machines_per_job)
    }
}

impl MachineOptions {
    pub(super) fn check_hosts(&self, hosts: &Hosts) -> Result<()> {
        let (machine_count, per_job) =
            (hosts.list_hosts(&[Role::Batch]).len() as u64, self.machines_per_job);
        ensure!(
            machine_count.is_multiple_of(per_job),
            "the {machine_count} batch machines are not a multiple of --machines-per-job {per_job}"
        );
        let query_count = self.run.batch_queries;
        ensure!(
            per_job <= query_count.into(),
            "--machines-per-job {per_job} exceeds --batch-queries {query_count}"
        );
        ensure!(
            per_job > 1 || self.one_machine_duration == 0,
            "--one-machine-duration needs a --machines-per-job above 1"
        );
        let earlier_events = self.events.iter().take_while(|&&event| event != Event::Overload);
        ensure!(
            !self.events.contains(&Event::Overload) || earlier_events.copied().any(Event::is_load),
            "the event overload needs an earlier capacity or burst in --events"
        );
        let has_cut_off =
            self.events.iter().any(|event| matches!(event, Event::Fault(Fault::CutOff, _)));
        ensure!(
            !(has_cut_off && hosts.get_local_host().is_loopback()),
            "the event cut-off needs separate machines, but --host {} is a loopback address",
            self.host
        );
        Ok(())
    }

    /// Returns the seconds before the first event, of which `--deadline` leaves at least one window.
    pub(super) fn limit_steady_seconds(&self, start_time: Timestamp) -> u64 {
        let event_seconds = self.events.len() as u64 * EVENT_INTERVAL_SECONDS;
        let remaining_time = self.deadline.unwrap_or(Timestamp::MAX).saturating_sub(start_time);
        let window_count = remaining_time.as_secs().saturating_sub(event_seconds) / WINDOW_SECONDS;
        self.run.duration.unwrap_or_default().as_secs().min(window_count.max(1) * WINDOW_SECONDS)
    }

    pub(super) fn list_stages(&self, mut seconds: u64) -> Vec<Stage> {
        if !self.events.is_empty() {
            // Events are aligned with the report's windows.
            seconds = seconds.next_multiple_of(WINDOW_SECONDS);
        }
        let offsets = (seconds..).step_by(EVENT_INTERVAL_SECONDS as usize);
        let main_stage = Stage {
            machines_per_job: self.machines_per_job,
            follows_load: true,
            seconds: seconds + self.events.len() as u64 * EVENT_INTERVAL_SECONDS,
            events: offsets.zip(self.events.iter().copied()).collect(),
        };
        let one_machine_stage = (self.one_machine_duration > 0).then(|| Stage {
            machines_per_job: 1,
            follows_load: false,
            seconds: self.one_machine_duration,
            events: Vec::new(),
        });
        [main_stage].into_iter().chain(one_machine_stage).collect()
    }

    /// Returns this machine's share of the jobs and its partition of their batches, if it reads any.
    pub(super) fn find_job_shards(&self, hosts: &Hosts, stage: &Stage) -> Option<(Shard, Shard)> {
        let (Shard { index, count }, per_job) =
            (hosts.find_local_shard(&[Role::Batch])?, self.machines_per_job);
        let jobs = Shard { index: index / per_job, count: count / per_job };
        let partition = Shard { index: index % per_job, count: stage.machines_per_job };
        (partition.index < partition.count).then_some((jobs, partition))
    }

    /// Returns this machine's part of the traffic.
    pub(super) fn select_run_options(&self, hosts: &Hosts, stage: &Stage) -> RunOptions {
        let is_writer = hosts.find_local_shard(&[Role::Writer]).is_some();
        let key = RandomKey(self.run.query_seed.unwrap_or(self.dataset.seed))
            .derive_key(stage.machines_per_job);
        let editors = hosts.find_local_shard(&[Role::Editor]);
        let mut options = RunOptions {
            duration: Some(Duration::from_secs(stage.seconds)),
            monitor: is_writer,
            query_seed: Some(key.derive_key(hosts.local_index as u64).0),
            editor_rate: editors.map_or(0.0, |shard| self.run.editor_rate / shard.count as f64),
            ingest_interval: self.run.ingest_interval.filter(|_| is_writer),
            takedown_rate: if is_writer { self.run.takedown_rate } else { 0.0 },
            events: stage.events.clone(),
            batch_jobs: 0,
            batch_count: None,
            output: None,
            ..self.run.clone()
        };
        if let Some((jobs, partition)) = self.find_job_shards(hosts, stage) {
            options.batch_jobs = jobs.select_range(self.run.batch_jobs.into()).count() as u16;
            options.job_seed = Some(key.derive_key(!jobs.index).0);
            options.job_barrier = (partition.count > 1).then(|| Barrier {
                address: hosts.hosts[0].get_address(Port::Barrier),
                participant: partition,
            });
        }
        options
    }
}

#[cfg(test)]
mod tests {
    use clap::{Command, FromArgMatches};

    use super::*;

    #[test]
    fn deadline_shortens_only_the_time_before_the_events() -> Result<()> {
        let arguments = "machine --hosts=h --host=a --credentials=c --output-dir=o \
            --duration=300 --events=pause:search,kill:etcd --deadline=1000";
        let command = MachineOptions::augment_args(Command::new("machine"));
        let matches = command.try_get_matches_from(arguments.split_whitespace())?;
        let options = MachineOptions::from_arg_matches(&matches)?;
        for (start_second, expected) in [(0, 300), (660, 300), (661, 290), (2000, 10)] {
            assert_eq!(options.limit_steady_seconds(Duration::from_secs(start_second)), expected);
        }
        Ok(())
    }
}
