//! The outputs and reports that the first machine stores.

use std::path::{Path, PathBuf};
use std::time::Duration;

use anyhow::Result;

use crate::Measurement;
use crate::options::Shard;
use crate::record::Output;
use crate::report::Report;

/// Covers the drift of the clocks during a run.
const CLOCK_DRIFT: Duration = Duration::from_millis(20);

/// The measurement of each stage so far, with the directory of its files.
pub struct Results<'a> {
    output_directory: &'a Path,
    stages: Vec<(PathBuf, Measurement)>,
}

impl<'a> Results<'a> {
    pub fn new(output_directory: &'a Path) -> Self {
        Self { output_directory, stages: Vec::new() }
    }

    /// Stores the outputs of all machines. The report is written at once, because a later stage may
    /// fail and the oracle can take minutes.
    pub fn add_stage(&mut self, name: &str, outputs: Vec<Vec<Output>>) -> Result<()> {
        let (directory, mut measurement) =
            (self.output_directory.join(name), Measurement::default());
        std::fs::create_dir_all(&directory)?;
        for (host_index, outputs) in outputs.into_iter().enumerate() {
            for (index, output) in outputs.into_iter().enumerate() {
                let name = format!("machine-{host_index}-{index}.bench");
                output.write_file(&directory.join(&name))?;
                measurement.add_output(output, &name)?;
            }
        }
        self.stages.push((directory, measurement));
        self.write_reports().map(drop)
    }

    pub fn run_oracle(&mut self) -> Result<()> {
        for (directory, measurement) in &mut self.stages {
            let oracle = measurement.run_oracle(Shard::WHOLE)?;
            Output::Oracle(oracle.clone()).write_file(&directory.join("oracle.bench"))?;
            measurement.oracles.push(oracle);
        }
        Ok(())
    }

    /// Prints the reports, and fails if any answer was wrong.
    pub fn print_reports(&self) -> Result<()> {
        let (text, reports) = self.write_reports()?;
        print!("{text}");
        reports.iter().try_for_each(Report::check_answers)
    }

    fn write_reports(&self) -> Result<(String, Vec<Report>)> {
        let (mut text, mut reports) = (String::new(), Vec::new());
        for (directory, measurement) in &self.stages {
            let clock_error = measurement.machines.iter().map(|machine| machine.clock_error).max();
            let report =
                measurement.create_report(2 * clock_error.unwrap_or_default() + CLOCK_DRIFT);
            text += &format!("== {}\n{report}", directory.display());
            reports.push(report);
        }
        std::fs::write(self.output_directory.join("report.txt"), &text)?;
        Ok((text, reports))
    }
}
