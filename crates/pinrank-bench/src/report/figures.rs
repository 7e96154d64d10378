//! Computes the figures of a report.

use std::collections::BTreeMap;
use std::time::Duration;

use itertools::Itertools;

use super::Report;
use super::targets::find_worst_p99;
use super::windows::Traffic;
use crate::record::{
    DistinctCounter, Histogram, JobRecord, Measurement, RequestKind, ResourceUsage, RunOutput,
    Second, Series,
};
use crate::timeline::format_name;
use crate::workload::{Writer, get_takedown_kind};

const MEBIBYTE: f64 = (1 << 20) as f64;

impl Report {
    pub(super) fn add_figures(&mut self, measurement: &Measurement, traffic: &Traffic) {
        let (runs, (start_time, end_time)) = (&measurement.runs, measurement.get_time_range());
        let tcp_rate = measurement.tcp_bytes_per_second / 1e9;
        if tcp_rate > 0.0 {
            self.add_figure("raw TCP throughput", tcp_rate, "GB/s");
        }
        if runs.is_empty() {
            return;
        }
        let seconds = (end_time - start_time).as_secs_f64();
        self.add_figure("duration", seconds, "s");
        for (kind, series) in traffic.series.iter().rev() {
            self.add_request_figures(*kind, series, seconds);
        }
        self.add_takedown_figures(measurement);
        self.add_load_figures(measurement, traffic);
        let jobs = runs.iter().flat_map(|run| &run.jobs).collect_vec();
        if !jobs.is_empty() {
            self.add_job_figures(&jobs, tcp_rate);
        }
        self.add_usage_figures(runs, jobs.iter().map(|job| job.batch_count).sum(), seconds);

        let sum_counts =
            |get_count: fn(&RunOutput) -> u64| runs.iter().map(get_count).sum::<u64>() as f64;
        let verified_count: u64 = measurement.oracles.iter().map(|oracle| oracle.query_count).sum();
        self.add_figure(
            "versions read",
            runs.iter().flat_map(|run| run.versions.keys()).unique().count() as f64,
            "",
        );
        self.add_figure("rows checked", sum_counts(|run| run.checked_row_count), "");
        self.add_figure("blobs compared in full", sum_counts(|run| run.full_blob_count), "");
        self.add_figure("oracle queries sampled", sum_counts(|run| run.samples.len() as u64), "");
        self.add_figure("oracle queries verified", verified_count as f64, "");
        self.add_figure("wrong answers", self.violations.len() as f64, "");
    }

    fn add_request_figures(&mut self, kind: RequestKind, series: &Series, seconds: f64) {
        let Second { latencies, lateness, .. } = series.sum_seconds(..);
        self.add_figure(format!("{kind} successes"), latencies.count_successes() as f64, "");
        self.add_figure(format!("{kind} errors"), latencies.count_failures() as f64, "");
        for (code, (count, message)) in &series.errors {
            self.add_figure(format!("{kind} errors {}", code.as_str()), *count as f64, "");
            self.error_messages.push(format!("first {kind} error {}: {message}", code.as_str()));
        }
        if kind != RequestKind::Batch {
            self.add_figure(
                format!("{kind} rate"),
                latencies.count_successes() as f64 / seconds,
                "/s",
            );
            self.add_figure(
                format!("{kind} sender lateness p99"),
                lateness.get_quantile_ms(0.99),
                "ms",
            );
        }
        let tail = if kind == RequestKind::Batch { ("p95", 0.95) } else { ("p99", 0.99) };
        for (name, quantile) in [("p50", 0.5), tail, ("max", 1.0)] {
            self.add_figure(format!("{kind} {name}"), latencies.get_quantile_ms(quantile), "ms");
        }
        self.add_figure(
            format!("{kind} longest outage"),
            series.find_longest_outage(..).as_millis() as f64,
            "ms",
        );
    }

    /// Adds the count of each kind of takedown, and its time from sending to the acknowledgment.
    fn add_takedown_figures(&mut self, measurement: &Measurement) {
        let Some(identity) = &measurement.identity else { return };
        let mut latencies = BTreeMap::<String, Histogram>::new();
        for write in measurement.runs.iter().flat_map(|run| &run.writes) {
            if let Some((time, _)) =
                write.acknowledgment.filter(|_| write.step.writer != Writer::Ingest)
            {
                let kind = format_name(&get_takedown_kind(&identity.dataset, write.step.index));
                latencies.entry(kind).or_default().add_latency(time - write.send_time);
            }
        }
        for (kind, latencies) in latencies {
            self.add_figure(format!("{kind} takedowns"), latencies.count_successes() as f64, "");
            self.add_figure(format!("{kind} takedown p50"), latencies.get_quantile_ms(0.5), "ms");
        }
    }

    /// Adds the figures that show whether the load was as intended.
    fn add_load_figures(&mut self, measurement: &Measurement, traffic: &Traffic) {
        let (runs, mut batch_rows) = (&measurement.runs, DistinctCounter::default());
        runs.iter().for_each(|run| batch_rows.merge(&run.batch_rows));
        let to_percent = |count: f64| 100.0 * count / batch_rows.row_count as f64;
        let distinct_row_sum = runs.iter().map(|run| run.distinct_row_sum).sum();
        let worst_steal = (traffic.windows.iter())
            .map(|window| measurement.find_worst_steal(window.seconds.clone()))
            .fold(f64::NAN, f64::max);
        let slow_count =
            measurement.machines.iter().map(|machine| f64::from(machine.slowdown > 0.0)).sum1();
        for (name, value, unit) in [
            (
                "editor p99 of worst 10 s",
                find_worst_p99(traffic, RequestKind::Editor, &traffic.windows),
                "ms",
            ),
            ("distinct rows in a stream", to_percent(distinct_row_sum), "%"),
            ("distinct rows in all batches", to_percent(batch_rows.estimate_count()), "%"),
            (
                "work done / work asked for",
                measurement.compute_work_ratio(traffic, 0..u64::MAX),
                "",
            ),
            ("CPU steal of worst 10 s", worst_steal, "%"),
            ("slowed machines", slow_count.unwrap_or(f64::NAN), ""),
        ] {
            if !value.is_nan() {
                self.add_figure(name, value, unit);
            }
        }
    }

    fn add_job_figures(&mut self, jobs: &[&JobRecord], tcp_rate: f64) {
        let batch_rate: f64 =
            jobs.iter().map(|job| job.batch_count / job.duration.as_secs_f64()).sum();
        let compute_rate =
            |job: &&JobRecord| job.byte_count as f64 / 1e9 / job.duration.as_secs_f64();
        let rates = jobs.iter().map(compute_rate).sorted_by(f64::total_cmp).collect_vec();
        let total_rate: f64 = rates.iter().sum();
        let first_rows: Histogram = jobs.iter().map(|job| &job.first_row_latencies).sum();
        let longest_gap = jobs.iter().map(|job| job.longest_gap).max().unwrap_or_default();
        let sum_counts =
            |get_count: fn(&&JobRecord) -> u64| jobs.iter().map(get_count).sum::<u64>() as f64;

        self.add_figure("batch rate", batch_rate * 3600.0, "/h");
        self.add_figure("batch throughput", total_rate, "GB/s");
        if tcp_rate > 0.0 {
            self.add_figure("batch share of raw TCP", 100.0 * total_rate / tcp_rate, "%");
        }
        let sum_seconds = |get_duration: fn(&&JobRecord) -> Duration| {
            jobs.iter().map(get_duration).sum::<Duration>().as_secs_f64()
        };
        let streaming_share =
            sum_seconds(|job| job.streaming_duration) / sum_seconds(|job| job.duration);
        self.add_figure("batch time streaming", 100.0 * streaming_share, "%");
        self.add_figure("batch first row p50", first_rows.get_quantile_ms(0.5), "ms");
        self.add_figure("batch first row p95", first_rows.get_quantile_ms(0.95), "ms");
        self.add_figure("batch longest gap", longest_gap.as_secs_f64() * 1e3, "ms");
        self.add_figure("slowest job / median job", 100.0 * rates[0] / rates[rates.len() / 2], "%");
        let peak_bytes = jobs.iter().map(|job| job.peak_buffer_bytes).max().unwrap_or_default();
        self.add_figure("stream peak buffers", peak_bytes as f64 / MEBIBYTE, "MiB");
        self.add_figure("blobs hedged", sum_counts(|job| job.hedged_blob_count), "");
        self.add_figure("blobs retried", sum_counts(|job| job.retried_blob_count), "");
        self.add_figure("streams reopened", sum_counts(|job| job.reopen_count), "");
    }

    fn add_usage_figures(&mut self, runs: &[RunOutput], batch_count: f64, seconds: f64) {
        let mut add_group = |name: &str, group: Vec<ResourceUsage>| {
            let cpu_seconds = || group.iter().map(|usage| usage.cpu_seconds);
            let peak_bytes = group.iter().map(|usage| usage.peak_resident_bytes).max().unwrap_or(0);
            self.add_figure(format!("{name} processes"), group.len() as f64, "");
            self.add_figure(format!("{name} CPU"), cpu_seconds().sum::<f64>() / seconds, "cores");
            if group.len() > 1 {
                self.add_figure(
                    format!("{name} CPU of busiest"),
                    cpu_seconds().fold(0.0, f64::max) / seconds,
                    "cores",
                );
            }
            if batch_count > 0.0 {
                self.add_figure(
                    format!("{name} CPU per batch"),
                    cpu_seconds().sum::<f64>() / batch_count,
                    "core-s",
                );
            }
            self.add_figure(format!("{name} peak memory"), peak_bytes as f64 / MEBIBYTE, "MiB");
        };
        if let Some(nodes) = runs.iter().map(|run| &run.node_usage).find(|nodes| !nodes.is_empty())
        {
            add_group("server", nodes.values().map(|(_, usage)| *usage).collect());
            let groups = nodes.values().cloned().into_group_map();
            if groups.len() > 1 {
                let sorted = groups.into_iter().sorted_by(|left, right| left.0.cmp(&right.0));
                sorted.for_each(|(roles, group)| add_group(&roles, group));
            }
        }
        add_group("client", runs.iter().map(|run| run.client_usage).collect());
    }
}
