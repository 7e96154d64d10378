//! The servers' counters and the machines' load in each window, which explain a missed target.

use std::ops::Range;

use itertools::Itertools;

use super::table::{Cell, create_cell, format_table};
use super::windows::Traffic;
use crate::record::{MachineLoad, MachineOutput, Measurement, Processor};
use crate::timeline::{Role, format_name};

pub(super) const ROLES: [Role; 7] = [
    Role::Search,
    Role::Coordinator,
    Role::Fetch,
    Role::Etcd,
    Role::Editor,
    Role::Batch,
    Role::Writer,
];
const RANKINGS_COUNTER: &str = "pinrank_scatter_rankings_total";
const PART_SECONDS: &str = "pinrank_search_part_seconds";
const PHASE_PREFIX: &str = "pinrank_read_phase_seconds_count{phase=\"";

impl Measurement {
    /// Returns the lines of the tables and of the CPU families. Only `machine` records their data.
    pub(super) fn format_diagnosis(&self, traffic: &Traffic) -> Vec<String> {
        if self.machines.is_empty() {
            return Vec::new();
        }
        let start_second = self.get_time_range().0.as_secs();
        let format_windows = |title: &str, list_cells: &dyn Fn(&Range<u64>) -> Vec<Cell>| {
            let rows = traffic.windows.iter().map(|window| {
                let start =
                    ("from s".to_owned(), (window.seconds.start - start_second).to_string());
                std::iter::once(start).chain(list_cells(&window.seconds)).collect()
            });
            format_table(title, rows)
        };
        [
            format_windows(
                "for each interactive search: parts to failovers; mean queries of a segment's scan, and ms of a part; mean ms of each phase of a read",
                &|seconds| self.list_search_cells(seconds),
            ),
            format_windows(
                "the highest CPU % / steal % in each role, and the search node with the longest mean part",
                &|seconds| self.list_machine_cells(seconds),
            ),
            self.format_phases(traffic),
            self.format_processors(),
        ]
        .concat()
    }

    pub(super) fn list_machines(&self, role: Role) -> impl Iterator<Item = &MachineOutput> {
        self.machines.iter().filter(move |machine| machine.roles.contains(&role))
    }

    pub(super) fn sum_counter(&self, name: &str, seconds: &Range<u64>) -> f64 {
        self.machines.iter().map(|machine| machine.sum_counter(name, seconds.clone())).sum()
    }

    fn list_search_cells(&self, seconds: &Range<u64>) -> Vec<Cell> {
        let sum_counter = |name: &str| self.sum_counter(name, seconds);
        let compute_mean = |name: &str, labels: &str| {
            sum_counter(&format!("{name}_sum{labels}"))
                / sum_counter(&format!("{name}_count{labels}"))
        };
        let divide_by_searches = |name| {
            sum_counter(&format!("pinrank_scatter_{name}_total")) / sum_counter(RANKINGS_COUNTER)
        };
        let segment_counts =
            self.runs.iter().flat_map(|run| run.segment_counts.range(seconds.clone()));
        let segment_count = segment_counts.last().map_or(f64::NAN, |(_, &count)| count as f64);
        let mut cells = vec![
            create_cell("segs", segment_count, 0),
            create_cell("loads", sum_counter("pinrank_search_load_seconds_count"), 0),
            create_cell("moves", sum_counter("pinrank_search_shard_moves_total"), 0),
            create_cell("parts", divide_by_searches("parts"), 1),
            create_cell("hedges", divide_by_searches("hedges"), 3),
            create_cell("takes", divide_by_searches("takes"), 3),
            create_cell("2nd", divide_by_searches("second_rounds"), 3),
            create_cell("refusals", divide_by_searches("refusals"), 3),
            create_cell("failovers", divide_by_searches("failovers"), 3),
            create_cell("queries", compute_mean("pinrank_search_segment_scan_queries", ""), 1),
            create_cell("ms", 1e3 * compute_mean(PART_SECONDS, ""), 1),
        ];
        cells.extend(self.list_read_phases().map(|phase| {
            let mean =
                compute_mean("pinrank_read_phase_seconds", &format!("{{phase=\"{phase}\"}}"));
            create_cell(phase, 1e3 * mean, 1)
        }));
        cells
    }

    fn list_read_phases(&self) -> impl Iterator<Item = &str> {
        let windows =
            self.list_machines(Role::Coordinator).flat_map(|machine| machine.counters.values());
        let phases = windows
            .flatten()
            .filter_map(|(name, _)| name.strip_prefix(PHASE_PREFIX)?.strip_suffix("\"}"));
        phases.unique().sorted()
    }

    fn list_machine_cells(&self, seconds: &Range<u64>) -> Vec<Cell> {
        let create_load_cell = |role| {
            let loads = (self.list_machines(role))
                .map(|machine| MachineLoad::sum_loads(machine.loads.range(seconds.clone())))
                .collect_vec();
            let [busy, steal] = [MachineLoad::get_busy_percent, MachineLoad::get_steal_percent]
                .map(|get_percent| loads.iter().copied().map(get_percent).fold(f64::NAN, f64::max));
            (!loads.is_empty()).then(|| (format_name(&role), format!("{busy:.0}/{steal:.0}")))
        };
        let measure_part = |machine: &MachineOutput| {
            let [sum, count] = ["sum", "count"].map(|suffix| {
                machine.sum_counter(&format!("{PART_SECONDS}_{suffix}"), seconds.clone())
            });
            1e3 * sum / count.max(1.0)
        };
        let slowest = (self.list_machines(Role::Search))
            .map(|machine| (measure_part(machine), machine))
            .max_by(|left, right| left.0.total_cmp(&right.0));
        let part_cells = slowest.into_iter().flat_map(|(part_ms, machine)| {
            [
                create_cell("part ms", part_ms, 1),
                ("node".to_owned(), machine.name.clone()),
                create_cell("slowed %", 100.0 * machine.slowdown, 0),
            ]
        });
        ROLES.into_iter().filter_map(create_load_cell).chain(part_cells).collect()
    }

    fn format_processors(&self) -> Vec<String> {
        let format_role = |role| {
            let processors = self.list_machines(role).map(|machine| &machine.processor).sorted();
            let mut groups = processors.dedup_with_count().map(|(count, processor)| {
                let Processor { family, core_count, has_avx512_vnni } = processor;
                let vnni = if *has_avx512_vnni { "with" } else { "without" };
                format!("{count} x {core_count} cores of {family} {vnni} AVX-512 VNNI")
            });
            format!("{} CPUs: {}", format_name(&role), groups.join("; "))
        };
        Role::NODE_ROLES.map(format_role).into()
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::record::RunOutput;

    #[test]
    fn counters_of_all_machines_are_divided_by_the_searches() {
        let counters = [
            (RANKINGS_COUNTER, 100.0),
            ("pinrank_scatter_parts_total", 1700.0),
            ("pinrank_scatter_takes_total", 2.0),
            ("pinrank_read_phase_seconds_sum{phase=\"pin\"}", 0.3),
            ("pinrank_read_phase_seconds_count{phase=\"pin\"}", 100.0),
        ];
        let counters =
            [(100, counters.map(|(name, value)| (name.to_owned(), value)).into())].into();
        let machine =
            MachineOutput { roles: vec![Role::Coordinator], counters, ..MachineOutput::default() };
        let run = RunOutput {
            segment_counts: [(101, 9), (108, 7), (110, 5)].into(),
            ..RunOutput::default()
        };
        let [start_time, end_time] = [100, 110].map(Duration::from_secs);
        let runs = vec![RunOutput { start_time, end_time, ..run }];
        let measurement =
            Measurement { runs, machines: vec![machine; 2], ..Measurement::default() };
        let cells = measurement.list_search_cells(&(100..110));
        for (heading, expected) in
            [("segs", "7"), ("parts", "17.0"), ("takes", "0.020"), ("ms", "-"), ("pin", "3.0")]
        {
            assert!(cells.contains(&(heading.to_owned(), expected.to_owned())), "{cells:?}");
        }
    }
}
