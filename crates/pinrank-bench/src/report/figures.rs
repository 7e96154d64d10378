//! Computes the figures of a report.

use itertools::Itertools;

use super::Report;
use crate::record::{
    Histogram, JobRecord, Measurement, RequestKind, ResourceUsage, RunOutput, Series,
};

const WINDOW_SECONDS: u64 = 60;
const MEBIBYTE: f64 = (1 << 20) as f64;

impl Report {
    pub(super) fn add_figures(&mut self, measurement: &Measurement) {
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
        for (kind, series) in measurement.merge_series().iter().rev() {
            self.add_request_figures(*kind, series, seconds);
            if *kind == RequestKind::Editor {
                self.add_window_figures(series, start_time.as_secs(), seconds.round() as u64);
            }
        }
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
        let latencies = series.sum_latencies(..);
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
        }
        let tail = if kind == RequestKind::Batch { ("p95", 0.95) } else { ("p99", 0.99) };
        for (name, quantile) in [("p50", 0.5), tail, ("max", 1.0)] {
            self.add_figure(format!("{kind} {name}"), latencies.get_quantile_ms(quantile), "ms");
        }
        self.add_figure(
            format!("{kind} longest outage"),
            series.find_longest_outage().as_millis() as f64,
            "ms",
        );
    }

    fn add_window_figures(&mut self, series: &Series, first_second: u64, second_count: u64) {
        let mut worst_p99 = f64::NAN;
        for offset in (0..second_count).step_by(WINDOW_SECONDS as usize) {
            // The last window includes the fraction of a second at the end of the run.
            let is_last = offset + WINDOW_SECONDS >= second_count;
            let end_second =
                if is_last { u64::MAX } else { first_second + offset + WINDOW_SECONDS };
            let latencies = series.sum_latencies(first_second + offset..end_second);
            self.add_figure(
                format!("editor p50 from {offset} s"),
                latencies.get_quantile_ms(0.5),
                "ms",
            );
            self.add_figure(
                format!("editor p99 from {offset} s"),
                latencies.get_quantile_ms(0.99),
                "ms",
            );
        }
        for second in
            first_second..=first_second + (second_count + 1).saturating_sub(WINDOW_SECONDS)
        {
            worst_p99 = worst_p99
                .max(series.sum_latencies(second..second + WINDOW_SECONDS).get_quantile_ms(0.99));
        }
        self.add_figure("editor p99 of worst 60 s", worst_p99, "ms");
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
        self.add_figure("batch first row p95", first_rows.get_quantile_ms(0.95), "ms");
        self.add_figure("batch longest gap", longest_gap.as_secs_f64() * 1e3, "ms");
        self.add_figure("slowest job / median job", 100.0 * rates[0] / rates[rates.len() / 2], "%");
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
            add_group("server", nodes.iter().map(|(_, usage)| *usage).collect());
            let groups = nodes.iter().cloned().into_group_map();
            if groups.len() > 1 {
                let sorted = groups.into_iter().sorted_by(|left, right| left.0.cmp(&right.0));
                sorted.for_each(|(roles, group)| add_group(&roles, group));
            }
        }
        add_group("client", runs.iter().map(|run| run.client_usage).collect());
    }
}
