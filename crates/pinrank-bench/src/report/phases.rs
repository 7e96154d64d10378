//! Where the time of a run on many machines went: when the machines finished each phase, how they
//! spent the time until then, and what distinguished the last ones.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use itertools::Itertools;

use super::diagnosis::ROLES;
use super::table::{Cell, create_cell, format_table};
use super::windows::Traffic;
use crate::clock::Timestamp;
use crate::record::{LoadTimes, MachineLoad, Measurement};
use crate::timeline::format_name;

/// The number of last machines that are described for each phase.
const LAST_MACHINE_COUNT: usize = 3;

/// One machine's part in a phase.
struct Completion<'a> {
    name: &'a str,
    duration: Duration,
    loads: &'a BTreeMap<u64, MachineLoad>,
}

struct Phase<'a> {
    name: &'static str,
    start_time: Timestamp,
    /// Sorted by duration, and not empty.
    completions: Vec<Completion<'a>>,
}

impl<'a> Phase<'a> {
    fn new(
        name: &'static str,
        start_time: Timestamp,
        completions: impl Iterator<Item = Completion<'a>>,
    ) -> Option<Self> {
        let completions = completions.sorted_by_key(|completion| completion.duration).collect_vec();
        (!completions.is_empty()).then_some(Self { name, start_time, completions })
    }

    /// Returns the machine with which `share` of them had finished.
    fn get_completion(&self, share: f64) -> &Completion<'a> {
        &self.completions[(self.completions.len() as f64 * share).ceil() as usize - 1]
    }

    fn get_seconds(&self, completion: &Completion) -> Range<u64> {
        self.start_time.as_secs()..(self.start_time + completion.duration).as_secs() + 1
    }

    fn list_completion_rows(&self) -> impl Iterator<Item = Vec<Cell>> {
        let quantiles = [("50%", 0.5), ("90%", 0.9)]
            .map(|(rank, share)| (rank, self.get_completion(share)))
            .into_iter();
        let last = self.completions.iter().tail(LAST_MACHINE_COUNT).map(|last| ("last", last));
        quantiles.chain(last).map(|(rank, completion)| {
            let mut row =
                create_labels([("phase", self.name), ("rank", rank), ("machine", completion.name)]);
            row.push(create_cell("s", completion.duration.as_secs_f64(), 1));
            let seconds = self.get_seconds(completion);
            row.extend(list_load_cells(completion.loads.range(seconds).collect()));
            row
        })
    }
}

impl Measurement {
    /// Returns the lines of the tables. Only `machine` records their data.
    pub(super) fn format_phases(&self, traffic: &Traffic) -> Vec<String> {
        let phases = [
            self.find_load_phase("load", |times| times.rows_end_time),
            self.find_load_phase("load and feed", |times| times.end_time),
            self.find_first_batch_phase(),
        ];
        let phases = phases.into_iter().flatten().collect_vec();
        let mut periods = (phases.iter())
            .map(|phase| (phase.name, phase.get_seconds(phase.get_completion(0.9))))
            .collect_vec();
        let steady_windows = traffic.windows.iter().take_while(|window| window.is_steady());
        let steady_seconds = steady_windows.map(|window| window.seconds.clone());
        let steady_seconds = steady_seconds.reduce(|first, last| first.start..last.end);
        periods.extend(steady_seconds.map(|seconds| ("without events", seconds)));
        [
            format_table(
                "when the machines finished each phase, with their CPU % and MB/s until then",
                phases.iter().flat_map(Phase::list_completion_rows),
            ),
            format_table(
                "the mean CPU % and MB/s of each role, until 90% of the machines had finished",
                periods.iter().flat_map(|(name, seconds)| self.list_role_rows(name, seconds)),
            ),
        ]
        .concat()
    }

    fn find_load_phase(
        &self,
        name: &'static str,
        get_end_time: fn(&LoadTimes) -> Timestamp,
    ) -> Option<Phase<'_>> {
        let loaders =
            || self.machines.iter().filter_map(|machine| Some((machine, machine.load_times?)));
        let start_time = loaders().map(|(_, times)| times.start_time).min()?;
        let completions = loaders().map(|(machine, times)| Completion {
            name: &machine.name,
            duration: get_end_time(&times) - start_time,
            loads: &machine.loads,
        });
        Phase::new(name, start_time, completions)
    }

    /// Only the first batches of all jobs start together.
    fn find_first_batch_phase(&self) -> Option<Phase<'_>> {
        let completions = self.runs.iter().filter_map(|run| {
            let duration = run.jobs.iter().filter_map(|job| job.first_batch_duration).max()?;
            Some(Completion { name: &run.name, duration, loads: &run.machine_loads })
        });
        Phase::new("first batch", self.get_time_range().0, completions)
    }

    fn list_role_rows(&self, phase: &str, seconds: &Range<u64>) -> Vec<Vec<Cell>> {
        let create_row = |role| {
            let machines = self.list_machines(role).collect_vec();
            let mut row = create_labels([("phase", phase), ("role", &format_name(&role))]);
            row.push(create_cell("machines", machines.len() as f64, 0));
            let loads = machines.iter().flat_map(|machine| machine.loads.range(seconds.clone()));
            row.extend(list_load_cells(loads.collect()));
            (!machines.is_empty()).then_some(row)
        };
        ROLES.into_iter().filter_map(create_row).collect()
    }
}

fn create_labels<const N: usize>(labels: [(&str, &str); N]) -> Vec<Cell> {
    labels.map(|(heading, text)| (heading.to_owned(), text.to_owned())).into()
}

/// Each of `loads` covers one second of one machine.
fn list_load_cells(loads: Vec<(&u64, &MachineLoad)>) -> impl Iterator<Item = Cell> {
    let (second_count, load) = (loads.len() as f64, MachineLoad::sum_loads(loads.into_iter()));
    let rates = [
        ("received", load.received_bytes),
        ("sent", load.sent_bytes),
        ("read", load.disk_read_bytes),
        ("written", load.disk_written_bytes),
    ]
    .map(|(heading, byte_count)| (heading, byte_count as f64 / 1e6 / second_count));
    let values = load.list_time_shares().into_iter().chain(rates);
    values.map(|(heading, value)| create_cell(heading, value, 0))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::MachineOutput;

    #[test]
    fn phase_lists_the_median_the_ninth_decile_and_the_last_machines() {
        let create_machine = |index: u64| {
            let [start_time, rows_end_time, end_time] =
                [100, 101 + index, 200].map(Duration::from_secs);
            let load_times = Some(LoadTimes { start_time, rows_end_time, end_time });
            MachineOutput { name: index.to_string(), load_times, ..MachineOutput::default() }
        };
        let machines = (0..100).rev().map(create_machine).collect();
        let measurement = Measurement { machines, ..Measurement::default() };
        let phase = measurement.find_load_phase("load", |times| times.rows_end_time).unwrap();
        let durations = phase.list_completion_rows().map(|row| row[3].1.clone()).collect_vec();
        assert_eq!(durations, ["50.0", "90.0", "98.0", "99.0", "100.0"]);
    }
}
