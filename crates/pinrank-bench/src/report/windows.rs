//! Divides a measurement into windows of 10 s.

use std::collections::BTreeMap;
use std::ops::Range;

use crate::record::{MachineLoad, Measurement, RequestKind, Second, Series};
use crate::timeline::{Event, WINDOW_SECONDS};

/// Search nodes count the pairs of a row and a query that they were asked to scan.
pub const SCANNED_PAIRS_COUNTER: &str = "pinrank_search_scanned_pairs_total";

pub struct Window {
    /// In Unix time.
    pub seconds: Range<u64>,
    pub event: Option<Event>,
    /// Whether the previous window had an event.
    pub is_recovery: bool,
}

impl Window {
    pub fn is_steady(&self) -> bool {
        self.event.is_none() && !self.is_recovery
    }
}

/// The requests of all machines.
pub struct Traffic {
    pub series: BTreeMap<RequestKind, Series>,
    pub windows: Vec<Window>,
}

impl Traffic {
    pub fn sum_seconds(&self, kind: RequestKind, seconds: Range<u64>) -> Second {
        self.series.get(&kind).map(|series| series.sum_seconds(seconds)).unwrap_or_default()
    }

    /// Returns NaN if there was no such request.
    pub fn get_p99(&self, kind: RequestKind, seconds: Range<u64>) -> f64 {
        self.sum_seconds(kind, seconds).latencies.get_quantile_ms(0.99)
    }

    pub fn count_failures(&self, seconds: Range<u64>) -> u64 {
        let totals = self.series.values().map(|series| series.sum_seconds(seconds.clone()));
        totals.map(|total| total.latencies.count_failures()).sum()
    }
}

impl Measurement {
    pub(super) fn merge_traffic(&self) -> Traffic {
        let mut series = BTreeMap::<_, Series>::new();
        for (&kind, own_series) in self.runs.iter().flat_map(|run| &run.series) {
            series.entry(kind).or_default().merge(own_series);
        }
        let events: BTreeMap<_, _> =
            self.machines.iter().flat_map(|machine| &machine.events).collect();
        let (start_time, end_time) = self.get_time_range();
        let duration = (end_time - start_time).as_secs_f64();
        let count = ((duration / WINDOW_SECONDS as f64).round() as u64).max(1);
        // The last window takes the remainder, so that no window has only a few requests.
        let create_window = |index: u64| {
            let start = start_time.as_secs() + index * WINDOW_SECONDS;
            let end =
                if index + 1 == count { end_time.as_secs() + 1 } else { start + WINDOW_SECONDS };
            let is_recovery = events.contains_key(&start.saturating_sub(WINDOW_SECONDS));
            Window {
                seconds: start..end,
                event: events.get(&start).map(|&&event| event),
                is_recovery,
            }
        };
        Traffic { series, windows: (0..count).map(create_window).collect() }
    }

    /// Returns the CPU steal of the most affected machine, or NaN if none was measured.
    pub(super) fn find_worst_steal(&self, seconds: Range<u64>) -> f64 {
        (self.runs.iter().map(|run| &run.machine_loads))
            .chain(self.machines.iter().map(|machine| &machine.loads))
            .map(|loads| MachineLoad::sum_loads(loads.range(seconds.clone())).get_steal_percent())
            .fold(f64::NAN, f64::max)
    }

    /// Returns the scanned pairs for each pair that an answered query needs, or NaN if not counted.
    pub(super) fn compute_work_ratio(&self, traffic: &Traffic, seconds: Range<u64>) -> f64 {
        let pair_count = self.sum_counter(SCANNED_PAIRS_COUNTER, &seconds);
        let query_count: f64 = traffic
            .series
            .values()
            .map(|series| series.sum_seconds(seconds.clone()).query_count)
            .sum();
        let row_count = self.identity.as_ref().map_or(0, |identity| identity.dataset.row_count);
        if pair_count > 0.0 { pair_count / (query_count * row_count as f64) } else { f64::NAN }
    }

    pub(super) fn format_windows(&self, traffic: &Traffic) -> Vec<String> {
        let mut lines = vec![
            "                           editors                takedowns      batch  sender  worst  work".to_owned(),
            "from s event                  /s errors  p50  p99  p50  p99  max  MB/s  p99 ms steal% ratio".to_owned(),
        ];
        let (start_time, end_time) = self.get_time_range();
        for Window { seconds, event, is_recovery } in &traffic.windows {
            let [editors, takedowns, batches] =
                [RequestKind::Editor, RequestKind::Takedown, RequestKind::Batch]
                    .map(|kind| traffic.sum_seconds(kind, seconds.clone()));
            let duration = (seconds.end as f64).min(end_time.as_secs_f64())
                - (seconds.start as f64).max(start_time.as_secs_f64());
            let recovery = if *is_recovery { "(recovery)" } else { "" };
            let line = format!(
                "{:6} {:<19} {:5.0} {:6} {:4.0} {:4.0} {:4.0} {:4.0} {:4.0} {:5.0} {:7.1} {:6.0} {:5.2}",
                seconds.start - start_time.as_secs(),
                event.map_or(recovery.to_owned(), |event| event.to_string()),
                editors.latencies.count_successes() as f64 / duration,
                editors.latencies.count_failures(),
                editors.latencies.get_quantile_ms(0.5),
                editors.latencies.get_quantile_ms(0.99),
                takedowns.latencies.get_quantile_ms(0.5),
                takedowns.latencies.get_quantile_ms(0.99),
                takedowns.latencies.get_quantile_ms(1.0),
                batches.byte_count as f64 / 1e6 / duration,
                editors.lateness.get_quantile_ms(0.99),
                self.find_worst_steal(seconds.clone()),
                self.compute_work_ratio(traffic, seconds.clone()),
            );
            lines.push(line.replace("NaN", "  -"));
        }
        lines
    }
}
