//! Compares a measurement with each row of the performance target in docs/benchmarks.md.
//!
//! A limit is judged at the measured scale and rates, which the figures state.

use std::fmt;

use itertools::Itertools;

use super::Report;
use super::windows::{Traffic, Window};
use crate::record::RequestKind::{Batch, Editor, Takedown};
use crate::record::{Histogram, MachineOutput, Measurement};
use crate::run::SATURATED_SHARE;
use crate::timeline::{EVENT_INTERVAL_SECONDS, Event, OVERLOAD_FACTOR, Role, WINDOW_SECONDS};

const EDITOR_P99_MS: f64 = 100.0;
/// The time after a burst in which latency may still be high.
const BURST_RECOVERY_SECONDS: u64 = 2;

/// One row of the target.
#[derive(Debug)]
pub struct Target {
    pub name: String,
    conditions: Vec<Condition>,
}

#[derive(Debug)]
struct Condition {
    name: &'static str,
    /// NaN if the run did not measure it.
    value: f64,
    limit: Limit,
    /// Whether a value beyond the limit shows only that the run cannot judge the row.
    is_precondition: bool,
}

#[derive(Clone, Copy, Debug)]
enum Limit {
    AtMost(f64),
    AtLeast(f64),
}

use Limit::{AtLeast, AtMost};

impl Condition {
    fn is_beyond_limit(&self) -> bool {
        match self.limit {
            AtMost(limit) => self.value > limit,
            AtLeast(limit) => self.value < limit,
        }
    }
}

impl Target {
    fn new(name: impl ToString, conditions: &[(&'static str, f64, Limit)]) -> Self {
        let create_condition =
            |&(name, value, limit)| Condition { name, value, limit, is_precondition: false };
        Self {
            name: name.to_string(),
            conditions: conditions.iter().map(create_condition).collect(),
        }
    }

    fn add_precondition(mut self, name: &'static str, value: f64, limit: Limit) -> Self {
        self.conditions.insert(0, Condition { name, value, limit, is_precondition: true });
        self
    }

    /// A row is met only if all its conditions were measured.
    pub fn get_verdict(&self) -> &'static str {
        let is_missed =
            |condition: &Condition| condition.is_beyond_limit() && !condition.is_precondition;
        if self.conditions.iter().any(is_missed) {
            "MISSED"
        } else if self
            .conditions
            .iter()
            .any(|condition| condition.value.is_nan() || condition.is_beyond_limit())
        {
            "not judged"
        } else {
            "met"
        }
    }
}

impl fmt::Display for Target {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut conditions = self.conditions.iter().map(|condition| {
            let Condition { name, value, limit, .. } = condition;
            match limit {
                _ if value.is_nan() => format!("{name} not measured"),
                _ if !condition.is_beyond_limit() => format!("{name} {value:.0}"),
                AtMost(limit) => format!("{name} {value:.0} > {limit}"),
                AtLeast(limit) => format!("{name} {value:.0} < {limit}"),
            }
        });
        write!(formatter, "{:<10} {:<19} {}", self.get_verdict(), self.name, conditions.join("; "))
    }
}

impl Report {
    pub(super) fn list_targets(&self, measurement: &Measurement, traffic: &Traffic) -> Vec<Target> {
        let get_figure = |name| self.get_figure(name).unwrap_or(f64::NAN);
        let steady_windows =
            traffic.windows.iter().filter(|window| window.is_steady()).collect_vec();
        let sum_steady = |kind| {
            steady_windows
                .iter()
                .map(|window| traffic.sum_seconds(kind, window.seconds.clone()))
                .collect_vec()
        };
        let takedowns: Histogram = sum_steady(Takedown).iter().map(|total| &total.latencies).sum();
        let worst_p99 = find_worst_p99(traffic, Editor, steady_windows.iter().copied());

        // A paced consumer measures latency, but not what the cluster can deliver.
        let jobs = || measurement.runs.iter().flat_map(|run| &run.jobs);
        let get_unpaced =
            |name| if jobs().any(|job| job.is_paced) { f64::NAN } else { get_figure(name) };
        let is_partitioned = jobs().any(|job| job.is_partition);
        let mut batch_conditions = vec![
            (
                "% of raw TCP",
                get_unpaced("batch share of raw TCP"),
                AtLeast(if is_partitioned { 90.0 } else { 95.0 }),
            ),
            ("first row p95 ms", get_figure("batch first row p95"), AtMost(1000.0)),
            ("failures", get_figure("batch errors"), AtMost(0.0)),
        ];
        if is_partitioned {
            batch_conditions.push(("per hour", get_unpaced("batch rate"), AtLeast(3600.0)));
            batch_conditions.push(("p95 s", get_unpaced("batch p95") / 1e3, AtMost(75.0)));
        }
        let mut targets = vec![
            Target::new("batches", &batch_conditions),
            Target::new("editors", &[("p99 ms of worst window", worst_p99, AtMost(EDITOR_P99_MS))]),
            Target::new(
                "takedowns",
                &[
                    ("p99 ms", takedowns.get_quantile_ms(0.99), AtMost(150.0)),
                    ("max ms", takedowns.get_quantile_ms(1.0), AtMost(500.0)),
                ],
            ),
            judge_search_cores(measurement),
            judge_memory(measurement),
            Target::new(
                "stream buffers",
                &[("MiB of largest stream", get_figure("stream peak buffers"), AtMost(256.0))],
            ),
        ];
        let steady_bytes =
            sum_steady(Batch).iter().map(|total| total.byte_count as f64).sum::<f64>()
                / steady_windows.len() as f64;
        for (window, recovery) in traffic.windows.iter().tuple_windows() {
            if let Some(event @ Event::Fault(_, role)) = window.event {
                targets.push(judge_fault(traffic, event, role, [window, recovery], steady_bytes));
            }
        }
        targets.extend(judge_overload(traffic));
        targets
    }
}

fn judge_memory(measurement: &Measurement) -> Target {
    let divide_by_cores = |machine: &MachineOutput| {
        let (_, usage) =
            measurement.runs.iter().find_map(|run| run.node_usage.get(&machine.name))?;
        Some((usage.peak_resident_bytes >> 20) as f64 / machine.processor.core_count as f64)
    };
    let largest = measurement.machines.iter().filter_map(divide_by_cores).fold(f64::NAN, f64::max);
    Target::new("memory", &[("most MiB of a node for each core", largest, AtMost(3072.0))])
}

fn judge_search_cores(measurement: &Measurement) -> Target {
    let machines = measurement.list_machines(Role::Search);
    let core_count = machines.map(|machine| machine.processor.count_weighted_cores()).sum1();
    let is_random =
        measurement.identity.as_ref().is_some_and(|identity| identity.dataset.vectors == "random");
    let limit = AtMost(if is_random { 200.0 } else { 132.0 });
    Target::new(
        "search cores",
        &[("counting 0.4 without AVX-512 VNNI", core_count.unwrap_or(f64::NAN), limit)],
    )
}

pub(super) fn find_worst_p99<'a>(
    traffic: &Traffic,
    kind: crate::record::RequestKind,
    windows: impl IntoIterator<Item = &'a Window>,
) -> f64 {
    windows
        .into_iter()
        .map(|window| traffic.get_p99(kind, window.seconds.clone()))
        .fold(f64::NAN, f64::max)
}

/// The limits hold while the fault lasts, and while the machine returns.
fn judge_fault(
    traffic: &Traffic,
    event: Event,
    role: Role,
    windows: [&Window; 2],
    steady_bytes: f64,
) -> Target {
    let seconds = windows[0].seconds.start..windows[0].seconds.start + EVENT_INTERVAL_SECONDS;
    let failures = ("failures", traffic.count_failures(seconds.clone()) as f64, AtMost(0.0));
    if role == Role::Etcd {
        let outages = [Editor, Takedown].iter().filter_map(|kind| traffic.series.get(kind));
        let outage = outages.map(|series| series.find_longest_outage(seconds.clone())).max();
        let outage_ms = outage.map_or(f64::NAN, |outage| outage.as_millis() as f64);
        return Target::new(event, &[failures, ("outage ms", outage_ms, AtMost(3000.0))]);
    }
    let byte_count = traffic.sum_seconds(Batch, windows[0].seconds.clone()).byte_count;
    Target::new(
        event,
        &[
            failures,
            ("editor p99 ms", find_worst_p99(traffic, Editor, windows), AtMost(250.0)),
            ("takedown p99 ms", find_worst_p99(traffic, Takedown, windows), AtMost(500.0)),
            ("% of batch rate", 100.0 * byte_count as f64 / steady_bytes, AtLeast(90.0)),
        ],
    )
}

/// Judges the window that offered the most searches. Capacity is the peak rate of any other window
/// whose event saturated the cluster, or the judged window's own rate if that is higher.
fn judge_overload(traffic: &Traffic) -> Option<Target> {
    let mut windows = (traffic.windows.iter())
        .filter(|window| window.event.is_some_and(Event::is_load))
        .map(|window| (window, traffic.sum_seconds(Editor, window.seconds.clone())))
        .sorted_by_key(|(_, total)| total.lateness.count_successes());
    let (series, (window, total)) = (traffic.series.get(&Editor)?, windows.next_back()?);
    let offered_rate = total.lateness.count_successes() as f64 / WINDOW_SECONDS as f64;
    let answered_rate = total.query_count / WINDOW_SECONDS as f64;
    let capacity = windows
        .filter(|(_, total)| {
            total.query_count < SATURATED_SHARE * total.lateness.count_successes() as f64
        })
        .map(|(window, _)| series.find_peak_rate(window.seconds.clone()).max(answered_rate))
        .fold(f64::NAN, f64::max);
    let end = window.seconds.end;
    let later_p99 = traffic.get_p99(Editor, end + BURST_RECOVERY_SECONDS..end + WINDOW_SECONDS);
    let conditions = [
        ("% of capacity answered", 100.0 * answered_rate / capacity, AtLeast(90.0)),
        ("refusal p99 ms", total.failure_latencies.get_quantile_ms(0.99), AtMost(EDITOR_P99_MS)),
        ("takedown p99 ms", traffic.get_p99(Takedown, window.seconds.clone()), AtMost(250.0)),
        ("editor p99 ms afterwards", later_p99, AtMost(EDITOR_P99_MS)),
    ];
    let target = Target::new(window.event?, &conditions)
        .add_precondition(
            "% of capacity offered",
            100.0 * offered_rate / capacity,
            AtLeast(100.0 * OVERLOAD_FACTOR),
        )
        .add_precondition("capacity /s", capacity, AtLeast(0.0));
    Some(target)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use pinrank_client::Error;

    use super::*;
    use crate::record::{MachineOutput, Processor, RunOutput, Series};
    use crate::timeline::Fault;

    /// Returns a verdict on 40 s of searches, of which those in `slow_second` take 200 ms or fail.
    fn find_verdict(name: &str, slow_second: u64, error: Option<&Error>) -> &'static str {
        let mut series = Series::default();
        for second in 100..140 {
            let (start_time, is_slow) = (Duration::from_secs(second), second == slow_second);
            let end_time = start_time + Duration::from_millis(if is_slow { 200 } else { 20 });
            series.record_request(start_time, end_time, error.filter(|_| is_slow));
            series.record_delivery(end_time, 1000, 1.0);
        }
        let [start_time, end_time] = [100, 140].map(Duration::from_secs);
        let series = [Editor, Takedown, Batch].map(|kind| (kind, series.clone())).into();
        let events = [(120, Event::Fault(Fault::Pause, Role::Search))].into();
        let measurement = Measurement {
            runs: vec![RunOutput { start_time, end_time, series, ..RunOutput::default() }],
            machines: vec![MachineOutput { events, ..MachineOutput::default() }],
            ..Measurement::default()
        };
        judge_row(&measurement, name)
    }

    fn judge_row(measurement: &Measurement, name: &str) -> &'static str {
        let targets = measurement.create_report(Duration::ZERO).targets;
        targets.iter().find(|target| target.name == name).unwrap().get_verdict()
    }

    #[test]
    fn each_window_is_judged_by_its_own_limits() {
        assert_eq!(find_verdict("editors", 115, None), "MISSED");
        assert_eq!(find_verdict("editors", 125, None), "met");
        assert_eq!(find_verdict("pause:search", 125, None), "met");
        assert_eq!(find_verdict("pause:search", 135, Some(&Error::unavailable(""))), "MISSED");
        assert_eq!(find_verdict("memory", 0, None), "not judged");
    }

    fn create_measurement(series: Series, machine: MachineOutput) -> Measurement {
        let [start_time, end_time] = [100, 150].map(Duration::from_secs);
        let series = [Editor, Takedown].map(|kind| (kind, series.clone())).into();
        let runs = vec![RunOutput { start_time, end_time, series, ..RunOutput::default() }];
        Measurement { runs, machines: vec![machine], ..Measurement::default() }
    }

    #[test]
    fn one_slow_takedown_misses_its_row() {
        for (slowest_ms, expected) in [(490, "met"), (510, "MISSED")] {
            let (mut series, time) = (Series::default(), Duration::from_secs(100));
            for latency_ms in [20; 200].into_iter().chain([slowest_ms]) {
                series.record_request(time, time + Duration::from_millis(latency_ms), None);
            }
            let measurement = create_measurement(series, MachineOutput::default());
            assert_eq!(judge_row(&measurement, "takedowns"), expected);
        }
    }

    #[test]
    fn search_core_without_vnni_counts_less() {
        for (flags, expected) in [("avx2 avx_vnni", "met"), ("avx2 avx512_vnni", "MISSED")] {
            let processor = Processor::parse(&format!("flags\t: {flags}"), 320);
            let machine =
                MachineOutput { roles: vec![Role::Search], processor, ..MachineOutput::default() };
            assert_eq!(
                judge_row(&create_measurement(Series::default(), machine), "search cores"),
                expected
            );
        }
    }

    #[test]
    fn overload_is_judged_against_the_measured_capacity() {
        let error = Error::unavailable("");
        for (offered_count, answered_count, expected) in
            [(300, 95, "met"), (300, 85, "MISSED"), (250, 95, "not judged")]
        {
            let (mut series, mut takedowns) = (Series::default(), Series::default());
            for second in 100..150 {
                let (offered_count, answered_count) = match second {
                    110..120 => (120, 100),
                    130..140 => (offered_count, answered_count),
                    _ => (50, 50),
                };
                let time = Duration::from_secs(second);
                for index in 0..offered_count {
                    series.record_sending(time, time);
                    series.record_request(time, time, (index >= answered_count).then_some(&error));
                }
                series.record_delivery(time, 0, answered_count.into());
                takedowns.record_request(time, time, None);
            }
            let events = [(110, Event::Capacity), (130, Event::Overload)].into();
            let mut measurement =
                create_measurement(series, MachineOutput { events, ..MachineOutput::default() });
            measurement.runs[0].series.insert(Takedown, takedowns);
            assert_eq!(judge_row(&measurement, "overload"), expected);
        }
    }
}
