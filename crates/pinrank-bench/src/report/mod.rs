//! Merges the outputs of all machines into figures and a verdict.

mod csv;
mod diagnosis;
mod figures;
mod phases;
mod table;
mod targets;
mod windows;

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result, ensure};

use self::targets::Target;
use crate::check::{History, verify_samples};
use crate::clock::Timestamp;
use crate::options::Shard;
use crate::record::{Measurement, OracleOutput};
use crate::workload::Workload;

const MAX_PRINTED_VIOLATIONS: usize = 20;
const MAX_MESSAGE_CHARACTERS: usize = 300;

/// The figures of a measurement, and every wrong answer in it.
#[derive(Debug, Default)]
pub struct Report {
    figures: Vec<Figure>,
    /// The lines of the tables of windows.
    windows: Vec<String>,
    targets: Vec<Target>,
    /// The first message of each kind of error.
    error_messages: Vec<String>,
    violations: Vec<String>,
}

#[derive(Debug)]
struct Figure {
    name: String,
    value: f64,
    unit: &'static str,
}

impl Report {
    /// Returns the figure that is printed as `name`, such as `editor p99` or `batch errors`.
    pub fn get_figure(&self, name: &str) -> Result<f64> {
        let figure = self.figures.iter().find(|figure| figure.name == name);
        Ok(figure.with_context(|| format!("the report has no figure `{name}`"))?.value)
    }

    /// Fails if any answer was wrong.
    pub fn check_answers(&self) -> Result<()> {
        check_violations(&self.violations)
    }

    /// Fails unless at least `expected_count` requests of `kind` succeeded and none failed.
    pub(crate) fn check_requests(&self, kind: &str, expected_count: u16) -> Result<()> {
        let success_count = self.get_figure(&format!("{kind} successes"))?;
        let error_count = self.get_figure(&format!("{kind} errors"))?;
        ensure!(
            success_count >= expected_count.into() && error_count == 0.0,
            "{success_count} {kind} requests succeeded and {error_count} failed: {:?}",
            self.error_messages
        );
        Ok(())
    }

    /// Returns the figures as one JSON object. A quantile that falls on a failed request is null.
    pub fn to_json(&self) -> serde_json::Value {
        self.figures.iter().map(|figure| (figure.name.clone(), figure.value)).collect()
    }

    fn add_figure(&mut self, name: impl Into<String>, value: f64, unit: &'static str) {
        self.figures.push(Figure { name: name.into(), value, unit });
    }
}

impl fmt::Display for Report {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.error_messages
            .iter()
            .try_for_each(|message| writeln!(formatter, "{message:.MAX_MESSAGE_CHARACTERS$}"))?;
        for Figure { name, value, unit } in &self.figures {
            let precision = match value {
                _ if value.fract() == 0.0 => 0,
                ..10.0 => 3,
                _ => 1,
            };
            writeln!(formatter, "{}", format!("{name:<28} {value:.precision$} {unit}").trim_end())?;
        }
        self.windows.iter().try_for_each(|line| writeln!(formatter, "{line}"))?;
        self.targets.iter().try_for_each(|target| writeln!(formatter, "{target}"))
    }
}

pub(crate) fn check_violations(violations: &[String]) -> Result<()> {
    let printed = violations[..violations.len().min(MAX_PRINTED_VIOLATIONS)].join("\n");
    ensure!(violations.is_empty(), "found {} wrong answers:\n{printed}", violations.len());
    Ok(())
}

impl Measurement {
    /// Runs the oracle on all samples and creates the report, for a measurement by one process.
    pub async fn verify_and_report(mut self) -> Result<Report> {
        tokio::task::spawn_blocking(move || {
            self.oracles = vec![self.run_oracle(Shard::WHOLE)?];
            Ok(self.create_report(Duration::ZERO))
        })
        .await?
    }

    pub(crate) fn run_oracle(&self, shard: Shard) -> Result<OracleOutput> {
        let identity = self.identity.as_ref().context("no file is an output of `run`")?;
        let workload = Workload::open(&identity.dataset, identity.query_file.as_deref())?;
        Ok(verify_samples(&workload, &self.runs, shard))
    }

    /// Creates the report. Clocks of different machines may differ by `clock_tolerance`.
    pub fn create_report(&self, clock_tolerance: Duration) -> Report {
        let mut violations = Vec::new();
        for run in &self.runs {
            violations
                .extend(run.violations.iter().map(|message| format!("{}: {message}", run.name)));
        }
        violations.extend(History::new(&self.runs).find_violations(clock_tolerance));
        violations.extend(self.oracles.iter().flat_map(|oracle| oracle.violations.clone()));
        let mut report = Report { violations, ..Report::default() };
        let traffic = self.merge_traffic();
        report.add_figures(self, &traffic);
        if !self.runs.is_empty() {
            report.windows =
                [self.format_windows(&traffic), self.format_diagnosis(&traffic)].concat();
            report.targets = report.list_targets(self, &traffic);
        }
        report
    }

    /// Returns the first start time and the last end time.
    fn get_time_range(&self) -> (Timestamp, Timestamp) {
        let start_time = self.runs.iter().map(|run| run.start_time).min();
        let end_time = self.runs.iter().map(|run| run.end_time).max();
        start_time.zip(end_time).unwrap_or_default()
    }
}
