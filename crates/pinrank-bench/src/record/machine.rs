//! The load and the metrics of a machine.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use serde::{Deserialize, Serialize};

use crate::timeline::{Event, Role};

/// The share of its peak scan rate that a core has without AVX-512 VNNI.
const WEIGHT_WITHOUT_VNNI: f64 = 0.4;

/// The record of one `machine` process. The maps are keyed by Unix time in seconds.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct MachineOutput {
    /// The machine's address.
    pub name: String,
    pub roles: Vec<Role>,
    pub processor: Processor,
    /// The largest possible difference from the first machine's clock.
    pub clock_error: Duration,
    /// The share of the time for which the node was stopped throughout the run.
    pub slowdown: f64,
    /// The events that took place on this machine.
    pub events: BTreeMap<u64, Event>,
    pub loads: BTreeMap<u64, MachineLoad>,
    /// The increase of each of the node's counters in each window.
    pub counters: BTreeMap<u64, BTreeMap<String, f64>>,
}

impl MachineOutput {
    /// Returns the increase of the counter `name` in the windows that start within `seconds`.
    pub fn sum_counter(&self, name: &str, seconds: Range<u64>) -> f64 {
        let increases = self.counters.range(seconds).filter_map(|(_, counters)| counters.get(name));
        increases.fold(0.0, |total, increase| total + increase)
    }
}

/// The CPU of a machine.
#[derive(Clone, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Processor {
    pub family: String,
    pub core_count: usize,
    pub has_avx512_vnni: bool,
}

impl Processor {
    pub fn detect() -> Self {
        let text = std::fs::read_to_string("/proc/cpuinfo").unwrap_or_default();
        Self::parse(&text, std::thread::available_parallelism().map_or(1, usize::from))
    }

    pub fn parse(text: &str, core_count: usize) -> Self {
        let get_field = |name| {
            let mut fields = text.lines().filter_map(|line| line.split_once(':'));
            fields.find(|(key, _)| key.trim() == name).map_or("?", |(_, value)| value.trim())
        };
        let [name, family, model, flags] =
            ["model name", "cpu family", "model", "flags"].map(get_field);
        let has_avx512_vnni = flags.split(' ').any(|flag| flag == "avx512_vnni");
        Self {
            family: format!("{name} (family {family}, model {model})"),
            core_count,
            has_avx512_vnni,
        }
    }

    /// Returns the cores as the target counts them.
    pub fn count_weighted_cores(&self) -> f64 {
        self.core_count as f64 * if self.has_avx512_vnni { 1.0 } else { WEIGHT_WITHOUT_VNNI }
    }
}

/// The CPU time of all cores in clock ticks, and the TCP segments that were sent again.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize)]
pub struct MachineLoad {
    total_ticks: u64,
    idle_ticks: u64,
    steal_ticks: u64,
    pub retransmit_count: u64,
}

impl MachineLoad {
    /// Returns the totals since the boot, or `None` on a system without Linux's /proc.
    pub fn read_totals() -> Option<Self> {
        let read_file = |path| std::fs::read_to_string(path).ok();
        Self::parse(&read_file("/proc/stat")?, &read_file("/proc/net/snmp")?)
    }

    fn parse(cpu_text: &str, network_text: &str) -> Option<Self> {
        let fields = cpu_text.split_whitespace().skip(1).take(8);
        let ticks: Vec<u64> = fields.map(|field| field.parse().ok()).collect::<Option<_>>()?;
        let &[.., idle, io_wait, _, _, steal_ticks] = &ticks[..] else { return None };
        let mut lines = network_text.lines().filter(|line| line.starts_with("Tcp:"));
        let mut counters = lines.next()?.split(' ').zip(lines.next()?.split(' '));
        let retransmit_count = counters.find(|(name, _)| *name == "RetransSegs")?.1.parse().ok()?;
        let total_ticks = ticks.iter().sum();
        Some(Self { total_ticks, idle_ticks: idle + io_wait, steal_ticks, retransmit_count })
    }

    /// Applies `operation` to each pair of fields.
    pub fn combine(self, other: Self, operation: fn(u64, u64) -> u64) -> Self {
        Self {
            total_ticks: operation(self.total_ticks, other.total_ticks),
            idle_ticks: operation(self.idle_ticks, other.idle_ticks),
            steal_ticks: operation(self.steal_ticks, other.steal_ticks),
            retransmit_count: operation(self.retransmit_count, other.retransmit_count),
        }
    }

    pub fn sum_loads<'a>(loads: impl Iterator<Item = (&'a u64, &'a Self)>) -> Self {
        loads.fold(Self::default(), |total, (_, &load)| total.combine(load, u64::saturating_add))
    }

    /// Returns the percentage of CPU time that the host gave to other virtual machines.
    pub fn get_steal_percent(self) -> f64 {
        100.0 * self.steal_ticks as f64 / self.total_ticks as f64
    }

    /// Stolen time counts as busy.
    pub fn get_busy_percent(self) -> f64 {
        100.0 - 100.0 * self.idle_ticks as f64 / self.total_ticks as f64
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn load_is_read_from_the_kernel_counters() {
        let network_text = "Ip: Forwarding\nIp: 2\nTcp: OutSegs RetransSegs InErrs\nTcp: 900 7 0\n";
        let load =
            MachineLoad::parse("cpu  80 0 10 45 5 0 10 50 3 0\ncpu0 1", network_text).unwrap();
        assert_eq!((load.get_steal_percent(), load.get_busy_percent()), (25.0, 75.0));
        assert_eq!(load.retransmit_count, 7);
    }
}
