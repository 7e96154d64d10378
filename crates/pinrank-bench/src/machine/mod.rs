//! An unattended run on many machines, each of which is given the same command.
//!
//! Every machine derives its part from its own options. They exchange only barrier state and results.

mod hosts;
mod load;
mod options;
mod results;
mod routes;
mod servers;
mod service;

use std::time::Duration;

use anyhow::{Context, Result, anyhow, ensure};
use clap::Parser;
use futures::future::OptionFuture;
use itertools::Itertools;
use pinrank_client::Client;
use tokio::net::TcpListener;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use tokio_util::task::AbortOnDropHandle;

use self::hosts::{Hosts, Port};
pub use self::options::MachineOptions;
use self::options::Stage;
use self::results::Results;
use self::servers::Servers;
use crate::LoadDriver;
use crate::barrier::{Barrier, sample_clock, serve_barriers};
use crate::clock::{Timestamp, get_time, set_time, sleep_until};
use crate::options::Shard;
use crate::record::{MachineOutput, Output, Processor};
use crate::run::record_machine_loads;
use crate::tcp::{SinkOptions, SourceOptions};
use crate::timeline::Role;
use crate::workload::Progress;

const CLOCK_SAMPLE_COUNT: usize = 20;
const ATTEMPT_TIMEOUT: Duration = Duration::from_secs(10);
const RETRY_DELAY: Duration = Duration::from_millis(250);
/// The least time from the last arrival at a barrier to the start that follows it.
const START_DELAY: Duration = Duration::from_secs(1);
/// How long the barrier server outlives a failure, so that the waiting machines learn its cause.
const ABORT_DELAY: Duration = Duration::from_secs(1);

struct Machine<'a> {
    options: &'a MachineOptions,
    hosts: &'a Hosts,
    barrier: Barrier,
}

impl MachineOptions {
    /// Runs this machine's part, and removes its servers and their data afterwards.
    pub async fn run(&self, stop_signal: impl Future<Output = ()>) -> Result<()> {
        let hosts = &Hosts::read_file(&self.hosts, &self.host)?;
        self.check_hosts(hosts)?;
        std::fs::create_dir_all(&self.output_dir)
            .with_context(|| format!("cannot create --output-dir {}", self.output_dir.display()))?;
        let address = hosts.get_local_host().get_listen_address(Port::Barrier);
        let listener = TcpListener::bind(&address)
            .await
            .with_context(|| format!("cannot listen on {address}"))?;
        let _server = AbortOnDropHandle::new(tokio::spawn(serve_barriers(listener)));
        let participant =
            Shard { index: hosts.local_index as u64, count: hosts.hosts.len() as u64 };
        let barrier = Barrier { address: hosts.hosts[0].get_address(Port::Barrier), participant };
        let machine = Machine { options: self, hosts, barrier };
        let outcome = tokio::select! {
            outcome = machine.run_phases() => outcome,
            () = stop_signal => Err(anyhow!("interrupted by a signal")),
        };
        if let Err(error) = &outcome {
            let abort = machine.barrier.abort(format!("{}: {error:#}", self.host));
            let _ = timeout(ATTEMPT_TIMEOUT, abort).await;
            sleep(ABORT_DELAY).await;
        }
        let mut results = outcome?;
        if hosts.local_index > 0 {
            return Ok(());
        }
        if !self.no_oracle {
            tokio::task::block_in_place(|| results.run_oracle())?;
        }
        results.print_reports()
    }
}

impl<'a> Machine<'a> {
    /// Only the first machine gets results.
    async fn run_phases(&self) -> Result<Results<'a>> {
        self.check_all_routes().await?;
        let clock_error = self.synchronize_clock().await?;
        let servers = Servers::start(self.options, self.hosts)?;
        let has_loaded = CancellationToken::new();
        let load_table = async {
            let _guard = has_loaded.drop_guard_ref();
            self.keep_routes_open(self.load_table()).await
        };
        let (outcome, loads) =
            tokio::join!(load_table, record_machine_loads(has_loaded.cancelled()));
        let (client, load_times) = outcome?;
        let host = self.hosts.get_local_host();
        let mut machine = MachineOutput {
            name: host.get_address(Port::Node),
            roles: host.roles.clone(),
            processor: Processor::detect(),
            clock_error,
            load_times,
            loads,
            ..MachineOutput::default()
        };
        let mut results = Results::new(&self.options.output_dir);
        let seconds = self.options.limit_steady_seconds(get_time());
        let limits = self.barrier.exchange_values("duration", &seconds).await?;
        for stage in self.options.list_stages(limits.into_iter().fold(seconds, u64::min)) {
            let mut outputs =
                self.run_stage(&stage, &servers, client.clone(), machine.clone()).await?;
            (machine.load_times, machine.loads) = Default::default();
            outputs.extend(self.measure_raw_tcp(&stage).await?);
            let name = stage.get_name();
            let outputs = self.barrier.gather_values(&format!("{name} results"), &outputs).await?;
            if self.hosts.local_index == 0 {
                results.add_stage(&name, outputs)?;
            }
        }
        // The first machine stays until every other has had its reply.
        let outcome = self.barrier.exchange_values("end", &()).await;
        if self.hosts.local_index == 0 {
            outcome?;
        }
        Ok(results)
    }

    async fn run_stage(
        &self,
        stage: &Stage,
        servers: &Servers<'_>,
        client: Option<Client>,
        machine: MachineOutput,
    ) -> Result<Vec<Output>> {
        let prepare_driver = |client| {
            let run_options = self.options.select_run_options(self.hosts, stage);
            LoadDriver::prepare(client, &self.options.dataset, run_options)
        };
        let driver = OptionFuture::from(client.map(prepare_driver)).await.transpose()?;
        ensure!(
            !stage.follows_load
                || driver
                    .as_ref()
                    .is_none_or(|driver| driver.get_progress() == Progress::default()),
            "rows were lost: the new table has the effect of a write that nobody sent"
        );
        let start_time = self.agree_on_start(&format!("{} run", stage.get_name())).await?;
        println!("the run started at Unix time {}", start_time.as_secs());

        let seconds = start_time.as_secs()..start_time.as_secs() + stage.seconds;
        let events =
            stage.events.iter().map(|&(offset, event)| (seconds.start + offset, event)).collect();
        let slowdown = servers.slow_some_nodes(self.options.slow_share);
        let run_clients =
            OptionFuture::from(driver.as_ref().map(|driver| driver.record_run(start_time)));
        let (run, events, counters, loads) = tokio::try_join!(
            async { run_clients.await.transpose() },
            servers.inject_faults(&events),
            async { Ok(servers.record_counters(seconds.clone()).await) },
            async { Ok(record_machine_loads(sleep_until(Duration::from_secs(seconds.end))).await) },
        )?;
        let loads = machine.loads.into_iter().chain(loads).collect();
        let machine = MachineOutput { slowdown, events, loads, counters, ..machine };
        Ok(run.into_iter().chain([Output::Machine(machine)]).collect())
    }

    /// Adopts the first machine's clock, and returns the largest possible error.
    async fn synchronize_clock(&self) -> Result<Duration> {
        if self.hosts.local_index == 0 {
            return Ok(Duration::ZERO);
        }
        let mut best = sample_clock(&self.barrier.address).await?;
        for _ in 1..CLOCK_SAMPLE_COUNT {
            let sample = sample_clock(&self.barrier.address).await?;
            best = std::cmp::min_by_key(best, sample, |sample| sample.round_trip);
        }
        set_time(best.remote_time + get_time().saturating_sub(best.local_time));
        Ok(best.round_trip / 2)
    }

    /// Waits for all machines, and then until the whole second on which they agree.
    async fn agree_on_start(&self, name: &str) -> Result<Timestamp> {
        let times = self.barrier.exchange_values(name, &get_time()).await?;
        let earliest_time = times.into_iter().max().unwrap_or_default() + START_DELAY;
        let start_time = Duration::from_secs(earliest_time.as_secs() + 1);
        sleep_until(start_time).await;
        Ok(start_time)
    }

    async fn measure_raw_tcp(&self, stage: &Stage) -> Result<Option<Output>> {
        let (host, duration) = (self.hosts.get_local_host(), self.options.tcp_duration);
        if duration == 0 {
            return Ok(None);
        }
        let _source = host.has_any_role(&[Role::Fetch]).then(|| {
            let address = host.get_listen_address(Port::RawTcp);
            AbortOnDropHandle::new(tokio::spawn(SourceOptions::serve_address(address)))
        });
        self.agree_on_start(&format!("{} tcp", stage.get_name())).await?;
        let mut output = None;
        if self.options.find_job_shards(self.hosts, stage).is_some() {
            let workers = self.hosts.list_hosts(&[Role::Fetch]);
            let sources = workers.iter().map(|host| host.get_address(Port::RawTcp)).join(",");
            let arguments = [
                "sink".to_owned(),
                format!("--sources={sources}"),
                format!("--duration={duration}"),
            ];
            let bytes_per_second =
                SinkOptions::try_parse_from(arguments)?.measure_throughput().await?;
            output = Some(Output::Tcp { bytes_per_second });
        }
        self.barrier.exchange_values(&format!("{} tcp end", stage.get_name()), &()).await?;
        Ok(output)
    }

    async fn retry_until_timeout<T, F: Future<Output = Result<T>>>(
        &self,
        attempt: impl Fn() -> F,
    ) -> Result<T> {
        let deadline = Instant::now() + self.options.start_timeout;
        loop {
            let outcome =
                timeout(ATTEMPT_TIMEOUT, attempt()).await.unwrap_or_else(|error| Err(error.into()));
            if outcome.is_ok() || Instant::now() >= deadline {
                return outcome;
            }
            sleep(RETRY_DELAY).await;
        }
    }
}
